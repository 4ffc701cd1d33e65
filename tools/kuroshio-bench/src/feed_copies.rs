//! Removes the feed events that several workers have received, so that a database's owner gets each of them once.
//!
//! The workers compare one digest per block of sequence numbers. A block that differs in any event is kept.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use crate::history::{History, Record, RecordKind};
use crate::plan::DatabaseIndex;

const BLOCK_SEQUENCE_COUNT: u32 = 1 << 16;
/// That many digests fit in one value.
const MAX_BLOCK_COUNT: usize = 10_000;

/// The digest of a worker's feed events, by database and block index.
pub type BlockDigests = BTreeMap<(DatabaseIndex, u32), u64>;

fn find_block(database: usize, record: &Record) -> Option<(DatabaseIndex, u32)> {
    (record.kind == RecordKind::FeedEvent)
        .then_some((database as DatabaseIndex, record.sequence / BLOCK_SEQUENCE_COUNT))
}

pub fn compute_block_digests(history: &History) -> BlockDigests {
    let mut digests = BlockDigests::new();
    for (database, records) in history.databases.iter().enumerate() {
        for record in records {
            let Some(block) = find_block(database, record) else { continue };
            let Record { subject, detail, sequence, time_ms, digest, .. } = *record;
            let fields = [subject, detail.into(), sequence.into(), time_ms.into(), digest.into()];
            let sum = digests.entry(block).or_default();
            *sum = sum.wrapping_add(xxh3_64(fields.map(u64::to_le_bytes).as_flattened()));
        }
    }
    digests.into_iter().take(MAX_BLOCK_COUNT).collect()
}

/// Removes the blocks whose digest in `own_digests` equals that of one of the `earlier_workers`.
pub fn remove_copied_blocks(
    history: &mut History,
    mut own_digests: BlockDigests,
    earlier_workers: &[BlockDigests],
) {
    own_digests
        .retain(|block, digest| earlier_workers.iter().any(|digests| digests.get(block) == Some(digest)));
    for (database, records) in history.databases.iter_mut().enumerate() {
        records.retain(|record| {
            find_block(database, record).is_none_or(|block| !own_digests.contains_key(&block))
        });
        records.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_feed_events_of_equal_blocks_are_removed() {
        let [first, second] = [1, BLOCK_SEQUENCE_COUNT]
            .map(|sequence| Record::new(RecordKind::FeedEvent, 1, sequence.into(), 5));
        let (read, wrong_second) =
            (Record { kind: RecordKind::Read, ..first }, Record { digest: 9, ..second });
        let mut history = History::default();
        history.databases = vec![vec![first, second]];
        let earlier_digests = compute_block_digests(&history);
        history.databases = vec![vec![first, read, wrong_second], vec![first]];
        let own_digests = compute_block_digests(&history);
        remove_copied_blocks(&mut history, own_digests, &[earlier_digests]);
        assert_eq!(history.databases, [vec![read, wrong_second], vec![first]]);
    }
}
