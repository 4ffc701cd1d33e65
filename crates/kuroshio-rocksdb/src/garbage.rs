//! Weighs the obsolete data of a table against the cost of its compaction. Both are in bytes of rewritten files.

use rocksdb::LiveFile;
use serde::{Deserialize, Serialize};

/// A compaction also flushes the memtables of all tables, however small its input.
const MIN_COST_BYTES: u64 = 10 << 20;
/// Above it, neighboring ranges are merged.
const MAX_RANGE_COUNT: usize = 256;

/// The keys from `start` through `end`, and the cost at which compacting them is still worthwhile.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct GarbageRange {
    pub start: Vec<u8>,
    pub end: Vec<u8>,
    pub benefit_bytes: u64,
}

impl GarbageRange {
    fn merge_ranges(ranges: &[Self]) -> Option<Self> {
        Some(Self {
            start: ranges.iter().map(|range| &range.start).min()?.clone(),
            end: ranges.iter().map(|range| &range.end).max()?.clone(),
            benefit_bytes: ranges.iter().map(|range| range.benefit_bytes).sum(),
        })
    }
}

/// Ranges that may overlap, in bounded memory.
#[derive(Default)]
pub(crate) struct GarbageList(pub Vec<GarbageRange>);

impl GarbageList {
    pub fn add_range(&mut self, start: &[u8], end: &[u8], benefit_bytes: u64) {
        self.0.push(GarbageRange { start: start.into(), end: end.into(), benefit_bytes });
        if self.0.len() > MAX_RANGE_COUNT {
            self.0.sort();
            self.0 = self.0.chunks(2).filter_map(GarbageRange::merge_ranges).collect();
        }
    }

    pub fn take_ranges(&mut self, source: &mut Self) {
        source.0.drain(..).for_each(|range| self.add_range(&range.start, &range.end, range.benefit_bytes));
    }

    /// Returns the removed ranges.
    pub fn remove_covered_ranges(&mut self, compacted: &GarbageRange) -> Self {
        let is_covered =
            |range: &mut GarbageRange| compacted.start <= range.start && range.end <= compacted.end;
        Self(self.0.extract_if(.., is_covered).collect())
    }
}

pub(crate) fn get_file_bounds(file: &LiveFile) -> (&[u8], &[u8]) {
    (file.start_key.as_deref().unwrap_or_default(), file.end_key.as_deref().unwrap_or_default())
}

/// Returns the size of the files that a compaction of `range` reads. `files` are ordered by level.
///
/// Files are rewritten whole, each together with all that it overlaps in the next level. A file of level 0 usually
/// spans all keys.
pub(crate) fn estimate_cost_bytes(files: &[&LiveFile], range: &GarbageRange) -> u64 {
    let overlaps = |first: (&[u8], &[u8]), second: (&[u8], &[u8])| first.0 <= second.1 && second.0 <= first.1;
    let range = (&range.start[..], &range.end[..]);
    let (mut cost_bytes, mut span) = (0, range);
    for level_files in files.chunk_by(|first, second| first.level == second.level) {
        let upper_span = std::mem::replace(&mut span, range);
        for file in level_files.iter().filter(|file| overlaps(get_file_bounds(file), upper_span)) {
            cost_bytes += file.size as u64;
            let bounds = get_file_bounds(file);
            if overlaps(bounds, range) {
                span = (span.0.min(bounds.0), span.1.max(bounds.1));
            }
        }
    }
    cost_bytes
}

/// Returns the span whose benefit exceeds its cost by most, if any does. The candidates are the span of all `ranges`,
/// those of their halves, and so on, because neighbors share the cost of their files. `has_space` takes a span and the size
/// of its input files.
pub(crate) fn select_compaction(
    files: &[&LiveFile],
    mut ranges: Vec<GarbageRange>,
    has_space: impl Fn(&GarbageRange, u64) -> bool,
) -> Option<GarbageRange> {
    ranges.sort();
    let (mut candidates, mut best) = (vec![&ranges[..]], None);
    while let Some(group) = candidates.pop() {
        let span = GarbageRange::merge_ranges(group).filter(|span| span.benefit_bytes >= MIN_COST_BYTES);
        let Some(span) = span else { continue };
        if group.len() > 1 {
            candidates.extend(group.chunks(group.len().div_ceil(2)));
        }
        let cost_bytes = estimate_cost_bytes(files, &span);
        let gain_bytes = span
            .benefit_bytes
            .checked_sub(cost_bytes.max(MIN_COST_BYTES))
            .filter(|_| has_space(&span, cost_bytes));
        best = best.max(gain_bytes.map(|gain_bytes| (gain_bytes, span)));
    }
    best.map(|(_, span)| span)
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) fn build_file(level: i32, start: u8, end: u8, size_mib: usize) -> LiveFile {
        LiveFile {
            column_family_name: String::new(),
            name: String::new(),
            size: size_mib << 20,
            level,
            start_key: Some(vec![start]),
            end_key: Some(vec![end]),
            num_entries: 0,
            num_deletions: 0,
        }
    }

    /// Selects among single keys with a benefit in MiB. One costs 530 MiB, and all files have 1,030.
    fn select_span(benefits: &[(u8, u64)]) -> Option<(u8, u8)> {
        let mut files = vec![build_file(0, 0, 99, 10), build_file(5, 0, 49, 10), build_file(5, 50, 99, 10)];
        files.extend((0..10).map(|index| build_file(6, 10 * index, 10 * index + 9, 100)));
        let mut list = GarbageList::default();
        benefits.iter().for_each(|&(key, benefit_mib)| list.add_range(&[key], &[key], benefit_mib << 20));
        select_compaction(&Vec::from_iter(&files), list.0, |_, _| true)
            .map(|span| (span.start[0], span.end[0]))
    }

    #[test]
    fn range_is_selected_once_its_benefit_covers_the_rewritten_files() {
        assert_eq!(select_span(&[]), None);
        assert_eq!(select_span(&[(5, 529)]), None);
        assert_eq!(select_span(&[(5, 530)]), Some((5, 5)));
    }

    #[test]
    fn neighbors_share_the_cost_and_distant_ranges_do_not_raise_it() {
        assert_eq!(select_span(&[(95, 1), (5, 300), (45, 300), (90, 1)]), Some((5, 45)));
        assert_eq!(select_span(&[(5, 300), (95, 300)]), None);
        assert_eq!(select_span(&[(5, 520), (95, 520)]), Some((5, 95)));
    }

    #[test]
    fn full_list_keeps_its_span_and_its_benefit() {
        let mut list = GarbageList::default();
        (0..10_000_u16).map(u16::to_be_bytes).for_each(|key| list.add_range(&key, &key, 3));
        assert!(list.0.len() <= MAX_RANGE_COUNT);
        let expected =
            GarbageRange { start: vec![0, 0], end: 9999_u16.to_be_bytes().into(), benefit_bytes: 30_000 };
        assert_eq!(GarbageRange::merge_ranges(&list.0), Some(expected));
    }
}
