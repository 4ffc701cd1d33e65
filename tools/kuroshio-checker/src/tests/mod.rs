//! Tests of the checker: the model against literal examples, valid histories, and each kind of violation.

mod application;
mod lifetimes;
mod positions;
mod rank_rows;
mod semantics;
mod server;
mod terms;
mod violations;
