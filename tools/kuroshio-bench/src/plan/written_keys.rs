//! The values and counters that some transactions of one database may have changed.

use std::ops::Range;

use itertools::Itertools;

use super::{Transaction, derive_lot_key};
use crate::keys::KeyCode;
use crate::workload::MutationStep;

/// A list is compacted when its length has doubled, and is at least this.
const MIN_COMPACTION_LENGTH: usize = 1024;

#[derive(Debug, Clone, Default)]
pub struct WrittenKeys {
    /// The keys of point mutations.
    pub keys: Vec<KeyCode>,
    /// The ranges of deletions and purges.
    pub ranges: Vec<Range<KeyCode>>,
    compacted_length: usize,
}

impl WrittenKeys {
    pub fn add_transaction(&mut self, transaction: &Transaction<'_>) {
        use MutationStep::*;
        for step in &transaction.program.mutations {
            match *step {
                Set { slot, .. } | Delete(slot) | Counter { slot, .. } | Patch(slot) => {
                    self.keys.push(transaction.get_key(slot))
                }
                DeleteRange { start, count } | Purge { start, count } => {
                    self.ranges.push(transaction.get_key_range(start, count))
                }
                Bid { lot, bidder, .. } => {
                    self.keys.extend([derive_lot_key(transaction.get_key(lot)), transaction.get_key(bidder)])
                }
                Score { .. } | Push | Pop { .. } | Claim { .. } => {}
            }
        }
        if self.keys.len() + self.ranges.len() >= MIN_COMPACTION_LENGTH.max(2 * self.compacted_length) {
            self.compact_lists();
        }
    }

    pub fn merge_from(&mut self, other: Self) {
        self.keys.extend(other.keys);
        self.ranges.extend(other.ranges);
    }

    /// Sorts both lists, removes repeated keys and joins overlapping ranges.
    pub fn compact_lists(&mut self) {
        self.keys.sort_unstable();
        self.keys.dedup();
        self.ranges.sort_unstable_by_key(|range| range.start);
        let ranges = self.ranges.drain(..).coalesce(|left, right| {
            if right.start <= left.end { Ok(left.start..left.end.max(right.end)) } else { Err((left, right)) }
        });
        self.ranges = ranges.collect();
        self.compacted_length = self.keys.len() + self.ranges.len();
    }
}
