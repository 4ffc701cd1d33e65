//! Divides the keys of a database among concurrent page reads, without knowing their distribution.
//!
//! The unread part of a range is split at the middle of its bounds. The first page of the lower half is short, and read backward.
//! After one page each, both halves have real keys as bounds, so their splits have keys on both sides, however long the common prefix is.

use kuroshio_proto::limits::{MAX_BOUND_BYTES, MAX_READ_ENTRY_COUNT};
use kuroshio_proto::{Entry, Key, KeyRange, RangeRead};

/// A saturated voter answers a page after hundreds of milliseconds, although it reads one in a few.
const MAX_CONCURRENT_PAGE_COUNT: usize = 8;
/// The size at which a page aims. The rows of the previous page predict the size of the next ones.
const PAGE_BYTES: usize = 2 << 20;
const FIRST_PAGE_ROW_COUNT: usize = 2;
const PAGE_GROWTH_FACTOR: usize = 32;

fn build_page(range: KeyRange, row_count: usize, reverse: bool) -> RangeRead {
    let limit = row_count.clamp(1, MAX_READ_ENTRY_COUNT as usize) as u32;
    RangeRead { range, limit, reverse, count_only: false }
}

pub(crate) fn plan_first_page() -> RangeRead {
    build_page(KeyRange::from_prefix(&Key::default()), FIRST_PAGE_ROW_COUNT, false)
}

/// Returns the rows of the page after one with `entries`.
fn plan_row_count(entries: &[Entry]) -> usize {
    let size_bytes: usize = entries.iter().map(|entry| entry.key.len() + entry.value.get_size_bytes()).sum();
    (PAGE_BYTES * entries.len() / size_bytes.max(1)).min(PAGE_GROWTH_FACTOR * entries.len())
}

/// Returns the read that continues with the `remainder` of a page with `entries`.
pub(crate) fn plan_next_page(entries: &[Entry], remainder: KeyRange) -> RangeRead {
    build_page(remainder, plan_row_count(entries), false)
}

/// Returns the reads that cover the `remainder` of a page with `entries`, while `other_page_count` pages are in flight.
pub(crate) fn plan_next_pages(
    entries: &[Entry],
    remainder: KeyRange,
    other_page_count: usize,
) -> Vec<RangeRead> {
    let row_count = plan_row_count(entries);
    match find_midpoint(&remainder).filter(|_| other_page_count + 2 <= MAX_CONCURRENT_PAGE_COUNT) {
        Some(midpoint) => vec![
            // The store reads ahead only in a forward scan.
            build_page(
                KeyRange { start: remainder.start, end: midpoint.clone() },
                row_count / PAGE_GROWTH_FACTOR,
                true,
            ),
            build_page(KeyRange { start: midpoint, end: remainder.end }, row_count, false),
        ],
        None => vec![build_page(remainder, row_count, false)],
    }
}

/// Returns a key strictly between `start` and `end`, from the mean of the 8 bytes that follow their common prefix.
fn find_midpoint(KeyRange { start, end }: &KeyRange) -> Option<Key> {
    let prefix_bytes = start.iter().zip(end.iter()).take_while(|(left, right)| left == right).count();
    let [low, high] = [start, end].map(|bound| {
        u64::from_be_bytes(std::array::from_fn(|index| bound.get(prefix_bytes + index).copied().unwrap_or(0)))
    });
    let midpoint = Key([&start[..prefix_bytes], &low.midpoint(high).to_be_bytes()].concat().into());
    (*start < midpoint && midpoint < *end && midpoint.len() <= MAX_BOUND_BYTES).then_some(midpoint)
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, VecDeque};

    use kuroshio_proto::limits::MAX_KEY_BYTES;
    use kuroshio_proto::{Value, Versionstamp, key};

    use super::*;

    /// Asserts that the pages return each of `keys` once, and returns the longest chain of consecutive pages.
    fn count_round_trips(keys: BTreeSet<Key>) -> usize {
        let value = Value::Bytes(vec![0; 16 << 10].into());
        let versionstamp = Versionstamp { sequence: 1, term: 1 };
        let build_entry =
            |key: &Key| Entry { key: key.clone(), value: value.clone(), versionstamp, expires_at_ms: None };
        let (mut pages, mut loaded_keys, mut max_depth) =
            (VecDeque::from([(1, plan_first_page())]), Vec::new(), 0);
        while let Some((depth, RangeRead { range, limit, reverse, .. })) = pages.pop_front() {
            assert!(
                pages.len() < MAX_CONCURRENT_PAGE_COUNT
                    && range.start.len().max(range.end.len()) <= MAX_BOUND_BYTES
            );
            let mut rows = keys.range(range.start.clone()..range.end.clone());
            let next_row = || if reverse { rows.next_back() } else { rows.next() };
            let entries: Vec<_> =
                std::iter::from_fn(next_row).take(limit as usize).map(build_entry).collect();
            if let Some(last) = entries.last().filter(|_| rows.next().is_some()) {
                let remainder = match reverse {
                    true => KeyRange { end: last.key.clone(), ..range },
                    false => KeyRange { start: last.key.get_successor(), ..range },
                };
                let next_pages = plan_next_pages(&entries, remainder, pages.len());
                pages.extend(next_pages.into_iter().map(|page| (depth + 1, page)));
            }
            loaded_keys.extend(entries.into_iter().map(|entry| entry.key));
            max_depth = depth;
        }
        loaded_keys.sort();
        assert!(
            loaded_keys.iter().eq(&keys),
            "the pages have {} keys, expected {}",
            loaded_keys.len(),
            keys.len()
        );
        max_depth
    }

    #[test]
    fn pages_cover_each_key_once_and_overlap_for_any_form_of_keys() {
        let key_forms: [fn(i32) -> Key; 4] = [
            |index| key!["player", index],
            |index| key!["title", "season", format!("player-{index}"), "inventory"],
            |index| {
                key![
                    ["guild", "player", "zone"][usize::from(index > 10) + usize::from(index > 12_790)],
                    index * index
                ]
            },
            |index| Key([&[7; MAX_KEY_BYTES - 12][..], &index.to_be_bytes(), &[7; 8]].concat().into()),
        ];
        for build_key in key_forms {
            // They fill 100 pages.
            let round_trip_count = count_round_trips((0..12_800).map(build_key).collect());
            assert!(round_trip_count <= 40, "round_trip_count is {round_trip_count}, expected at most 40");
        }
    }
}
