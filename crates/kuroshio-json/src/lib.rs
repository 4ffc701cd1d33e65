//! The JSON forms of the HTTP API (`docs/reference/api.md`), for the gateway and the command-line program.
//!
//! Requests implement [`FromJson`], replies implement [`ToJson`], and keys and values implement both. Parsing
//! is strict: an unknown or duplicate field is an error that names its path. It takes linear time, and stops at
//! the first exceeded limit. Field order, whitespace and number spelling never change the result.

mod bundle;
mod error;
mod escapes;
mod expression;
mod feed;
mod key;
mod masked_json;
mod outcome;
mod patch;
mod ranked_set;
mod read;
mod reader;
mod split;
mod value;
mod writer;

pub use bundle::CommitRequest;
pub use error::ErrorReply;
pub use escapes::{MAX_ESCAPE_BYTES, count_escape_bytes, get_escaped_text};
pub use feed::write_event_part;
pub use masked_json::MaskedJson;
pub use outcome::CommitReply;
pub use read::{DEFAULT_RANGE_LIMIT, ReadReply};
pub use reader::{Element, FromJson, MemoryMeter, Object, parse_json, parse_metered_json};
pub use writer::{ObjectWriter, ToJson, convert_to_exact_json, format_json, write_array, write_object};

/// The largest integer that every JSON implementation represents exactly: 2^53 - 1.
pub const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;
