//! 32-bit digests of answers. The history stores a digest in place of each answer, and the verifier compares
//! it with the digest of the model's answer. A wrong answer escapes with probability 2^-32.

use std::cell::RefCell;

use kuroshio_proto::limits::READ_PAGE_BYTES;
use kuroshio_proto::{Change, Entry, Outcome, RankResult, ReadResponse, codec};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

fn compute_digest(value: &impl Serialize) -> u32 {
    thread_local! {
        static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    }
    BUFFER.with_borrow_mut(|buffer| {
        buffer.clear();
        codec::encode_into(value, buffer);
        xxh3_64(buffer) as u32
    })
}

/// The entries that one range of a read returned.
#[derive(Debug, Serialize)]
pub struct ScanAnswer<'a> {
    pub entries: &'a [Entry],
    /// Whether a live key follows the entries.
    pub has_more: bool,
}

/// Returns the digest of every field of `outcome`.
pub fn digest_outcome(outcome: &Outcome) -> u32 {
    compute_digest(outcome)
}

/// Returns the digest of the entries of a transaction's read.
///
/// The cluster may end the scans of a read anywhere near `READ_PAGE_BYTES`, so the digest covers only the
/// first half of that size.
pub fn digest_read<'a>(
    entries: &[Option<Entry>],
    scans: impl Iterator<Item = ScanAnswer<'a>>,
    ranks: &[RankResult],
) -> u32 {
    let get_size_bytes = |entry: &Entry| entry.key.len() + entry.value.get_size_bytes();
    let mut size_bytes: usize = entries.iter().flatten().map(get_size_bytes).sum();
    let mut covered_scans = Vec::new();
    for scan in scans {
        if size_bytes > READ_PAGE_BYTES / 2 {
            break;
        }
        let last_index = scan.entries.iter().position(|entry| {
            size_bytes += get_size_bytes(entry);
            size_bytes > READ_PAGE_BYTES / 2
        });
        covered_scans.push(match last_index {
            Some(index) => ScanAnswer { entries: &scan.entries[..=index], has_more: true },
            None => scan,
        });
    }
    compute_digest(&(entries, covered_scans, ranks))
}

/// Returns the ranges of `response` in the form that the digests cover.
pub fn list_scans(response: &ReadResponse) -> impl Iterator<Item = ScanAnswer<'_>> {
    response
        .ranges
        .iter()
        .map(|range| ScanAnswer { entries: &range.entries, has_more: range.remainder.is_some() })
}

/// Returns the digest of one page of a database's final state.
pub fn digest_page(page: &ScanAnswer<'_>) -> u32 {
    compute_digest(page)
}

/// Returns the sum of the digests of `changes`, so that the verifier can add an optional change to it.
pub fn digest_changes<'a>(changes: impl IntoIterator<Item = &'a Change>) -> u32 {
    changes.into_iter().map(compute_digest).fold(0, u32::wrapping_add)
}
