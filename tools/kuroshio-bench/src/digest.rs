//! 32-bit digests of answers. The history stores a digest in place of each answer, and the verifier compares
//! it with the digest of the model's answer. A wrong answer escapes with probability 2^-32.
//!
//! The versionstamp of an entry up to the database's `base_sequence` counts as zero: the entry is a preloaded row.

use std::cell::RefCell;

use kuroshio_proto::limits::READ_PAGE_BYTES;
use kuroshio_proto::{Change, Entry, Outcome, RankResult, ReadResponse, Versionstamp, codec};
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
#[derive(Debug)]
pub struct ScanAnswer<'a> {
    pub entries: &'a [Entry],
    /// Whether a live key follows the entries.
    pub has_more: bool,
}

impl<'a> ScanAnswer<'a> {
    fn mask_entries(&self, base_sequence: u32) -> impl Serialize + use<'a> {
        (Vec::from_iter(self.entries.iter().map(|entry| mask_entry(entry, base_sequence))), self.has_more)
    }
}

fn mask_versionstamp(versionstamp: Versionstamp, base_sequence: u32) -> Versionstamp {
    if versionstamp.sequence <= base_sequence.into() {
        Versionstamp { sequence: 0, term: 0 }
    } else {
        versionstamp
    }
}

fn mask_entry(entry: &Entry, base_sequence: u32) -> impl Serialize {
    let Entry { key, value, versionstamp, expires_at_ms } = entry;
    (key, value, mask_versionstamp(*versionstamp, base_sequence), expires_at_ms)
}

/// Returns the digest of every field of `outcome`.
pub fn digest_outcome(outcome: &Outcome, base_sequence: u32) -> u32 {
    // Only a failed check can return a preloaded row.
    let Outcome::NotCommitted(rejection) = outcome else { return compute_digest(outcome) };
    let mut rejection = rejection.clone();
    // The outcome has these details only from cluster version 9.
    rejection.patch_failure = None;
    for entry in rejection.failed_checks.iter_mut().filter_map(|check| check.entry.as_mut()) {
        entry.versionstamp = mask_versionstamp(entry.versionstamp, base_sequence);
    }
    compute_digest(&Outcome::NotCommitted(rejection))
}

/// Returns the digest of the entries of a transaction's read.
///
/// The cluster may end the scans of a read anywhere near `READ_PAGE_BYTES`, so the digest covers only the
/// first half of that size.
pub fn digest_read<'a>(
    entries: &[Option<Entry>],
    scans: impl Iterator<Item = ScanAnswer<'a>>,
    ranks: &[RankResult],
    base_sequence: u32,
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
        let covered_scan = match last_index {
            Some(index) => ScanAnswer { entries: &scan.entries[..=index], has_more: true },
            None => scan,
        };
        covered_scans.push(covered_scan.mask_entries(base_sequence));
    }
    let entries =
        Vec::from_iter(entries.iter().map(|entry| Some(mask_entry(entry.as_ref()?, base_sequence))));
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
pub fn digest_page(page: &ScanAnswer<'_>, base_sequence: u32) -> u32 {
    compute_digest(&page.mask_entries(base_sequence))
}

/// Returns the sum of the digests of `changes`, so that the verifier can add an optional change to it.
pub fn digest_changes<'a>(changes: impl IntoIterator<Item = &'a Change>) -> u32 {
    changes.into_iter().map(compute_digest).fold(0, u32::wrapping_add)
}
