//! Checks what the clients of one database sent and received against Kuroshio's promises.
//!
//! Every answer names a sequence number, so the checker need not search for a serial order. It verifies the
//! order that the server claims:
//!
//! 1. `timeline`: the time at which each sequence number first became visible to a client.
//! 2. `requests`: all answers for one request id agree, and no two ids share a sequence number.
//! 3. `feed`: pages are gapless, and all pages agree on each event.
//! 4. `replay`: a serial model executes the bundles in sequence order. Each outcome, feed event and read must
//!    equal the model's, and the order must agree with real time.
//!
//! `application` adds the calls of client libraries that hide sequence numbers to the same replay, and `lifetimes`
//! checks in it that no key expires early. `erasures` checks which values each answer may and must lack.
//!
//! The model is written from the specification, runs expressions with the interpreter of the `cel` crate,
//! and shares no code with the server's evaluator, except that
//! it lays out the `"$rank"` rows with the server's tree and verifies them with [`decode_rank_rows`]. It does not
//! model size quotas, `MAX_RANGE_KEY_COUNT`, `MAX_RESULT_BYTES` or `READ_PAGE_BYTES`: a workload must stay
//! below them, as that of [`Generator`] does. Time is O(n log n) and memory O(n) in the number of calls, so a
//! long run uses many short-lived databases. Each event of an unresolved request also costs a pass over those
//! requests. This crate performs no I/O and is deterministic.
//!
//! The tests of other crates use the same [`Model`], by itself or in a [`SerialDatabase`].

mod application;
mod erasures;
mod feed;
mod generator;
mod history;
mod lifetimes;
mod matching;
mod model;
mod observations;
mod positions;
mod purges;
mod rank_rows;
mod reads;
mod replay;
mod report;
mod requests;
mod restore;
mod serial_database;
mod terms;
#[cfg(test)]
mod tests;
mod timeline;

pub use application::{ApplicationCall, Exchange, WriteResult};
pub use erasures::{are_equal_except_for_erasures, has_covered_value};
pub use generator::{Generator, GeneratorOptions, NamedRows, add_expressions};
pub use history::{Call, ClockBounds, History, HistoryOptions, build_full_read};
pub use model::{Interpreter, Model};
pub use rank_rows::{RankEntry, decode_rank_rows};
pub use replay::check_history;
pub use report::{Summary, Violation, ViolationKind};
pub use restore::{check_restored_outcomes, check_restored_state};
pub use serial_database::SerialDatabase;
