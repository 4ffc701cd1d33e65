//! Constants of the protocol. A request that exceeds one is invalid on every node, which is what makes
//! its `not_committed` outcome final.

/// The size of an encoded key.
pub const MAX_KEY_BYTES: usize = 2048;
/// The size of a range bound or checked key: a key and one byte that makes it exclusive.
pub const MAX_BOUND_BYTES: usize = MAX_KEY_BYTES + 1;
/// The size of a value.
pub const MAX_VALUE_BYTES: usize = 256 * 1024;
/// The size of a value that is written through KV Connect, as in Deno KV.
pub const MAX_KV_CONNECT_VALUE_BYTES: usize = 64 * 1024;
/// The size of a key with its value.
pub const MAX_ENTRY_BYTES: usize = MAX_KEY_BYTES + MAX_VALUE_BYTES;
/// The nesting depth of a JSON value.
pub const MAX_JSON_DEPTH: usize = 64;
/// The checks in a bundle.
pub const MAX_CHECK_COUNT: usize = 100;
/// The mutations in a bundle.
pub const MAX_MUTATION_COUNT: usize = 1000;
/// The total size of the keys and values in a bundle.
pub const MAX_BUNDLE_BYTES: usize = 1024 * 1024;
/// The size of a request id.
pub const MAX_REQUEST_ID_BYTES: usize = 128;
/// A time to live: 100 years.
pub const MAX_TTL_MS: u64 = 100 * 365 * 24 * 3600 * 1000;
/// The entries that one `pop` or `claim` takes.
pub const MAX_POP_COUNT: u32 = 1000;
/// The size that a claim adds to a key: the part `"$claim"` and two numbers.
pub const CLAIM_KEY_BYTES: usize = 26;
/// The live keys that the range checks, range deletions and pops of one bundle visit in total, and the
/// cap of a counting read.
pub const MAX_RANGE_KEY_COUNT: u32 = 10_000;
/// The purges and erasures of one bundle, and the unfinished ones of a database.
pub const MAX_PURGE_COUNT: usize = 100;
/// The total size of their bounds. Every batch of their database stores them.
pub const MAX_PURGE_BYTES: usize = 16 * 1024;
/// The total size of the keys and values that a bundle's pops return.
pub const MAX_RESULT_BYTES: usize = 1024 * 1024;
/// The total size of the keys and values that a bundle's failed checks return.
pub const MAX_FAILED_CHECK_BYTES: usize = 7 * 1024 * 1024;
/// The total size of the values that a bundle writes, its keys as rows and as deadlines, and the entries that it returns.
pub const MAX_OUTPUT_BYTES: usize = 64 * 1024 * 1024;
/// The operations of all patches of a bundle.
pub const MAX_PATCH_OPERATION_COUNT: usize = 2000;
/// The total size of the documents that a bundle patches, of the values that its patches copy or move, and of its named rows
/// and computed values.
pub const MAX_PATCHED_BYTES: usize = 1024 * 1024;
/// The size of the source of one expression. It also bounds the stack of the parser.
pub const MAX_EXPRESSION_BYTES: usize = 1024;
/// The nesting depth of one expression.
pub const MAX_EXPRESSION_DEPTH: usize = 32;
/// The total size of the source of a bundle's expressions.
pub const MAX_SOURCE_BYTES: usize = 64 * 1024;
/// The named rows of a bundle.
pub const MAX_NAMED_ROW_COUNT: usize = 100;
/// The named rows, parameters and definitions of a bundle.
pub const MAX_NAME_COUNT: usize = 255;
/// The size of each of these names.
pub const MAX_NAME_BYTES: usize = 64;
/// The total size of the intermediate values of a bundle's expressions.
pub const MAX_EVALUATED_BYTES: usize = 8 * 1024 * 1024;
/// The total size of the values of a bundle's returns.
pub const MAX_RETURNED_BYTES: usize = 4096;
/// The digits on each side of the decimal point in the operands of an `increment`.
pub const MAX_DECIMAL_DIGIT_COUNT: i64 = 400;
/// The total size of the prefix of a ranked set and one member.
pub const MAX_RANKED_KEY_BYTES: usize = 512;
/// The queries of ranked sets in a read.
pub const MAX_READ_RANK_COUNT: usize = 1000;
/// The ranks on each side of a member that one query lists.
pub const MAX_AROUND_COUNT: u32 = 1000;
/// The point keys in a read.
pub const MAX_READ_KEY_COUNT: usize = 1000;
/// The ranges in a read.
pub const MAX_READ_RANGE_COUNT: usize = 100;
/// The sum of the limits of a read's ranges and member lists.
pub const MAX_READ_ENTRY_COUNT: u32 = 10_000;
/// The size after which the ranges of a read end early and return a continuation.
pub const READ_PAGE_BYTES: usize = 4 * 1024 * 1024;
/// The size of the result of a read.
pub const MAX_READ_RESULT_BYTES: usize = 80 * 1024 * 1024;
/// The size of the result of a commit's read. It holds a whole page of ranges.
pub const MAX_COMMIT_READ_BYTES: usize = READ_PAGE_BYTES + 1024 * 1024;
/// The size above which a request or result yields memory and links to smaller ones.
pub const SMALL_RESULT_BYTES: usize = 128 * 1024;
/// A result up to this size needs no reservation, because the limits on requests also bound such results.
pub const UNRESERVED_RESULT_BYTES: usize = 4096;
/// The events in one page of the change feed.
pub const MAX_FEED_EVENT_COUNT: u32 = 100_000;
/// The definitions in one bulk creation.
pub const MAX_BULK_DATABASE_COUNT: usize = 100_000;
/// The events in one page of the change feed if the request has no `limit`.
pub const DEFAULT_FEED_EVENT_COUNT: u32 = 1000;
/// The size after which a page of the change feed ends early.
pub const FEED_PAGE_BYTES: usize = 4 * 1024 * 1024;
/// The memory that is reserved for a large page of the change feed: the page and one more bundle.
pub const RESERVED_FEED_PAGE_BYTES: usize = FEED_PAGE_BYTES + MAX_BUNDLE_BYTES;
/// The time that a change feed request waits for an event.
pub const MAX_FEED_WAIT_MS: u32 = 60_000;
