//! The highest sequence number that a client has seen of each database, which its eventual reads pass as `min_sequence`.

use std::sync::Arc;

use foldhash::HashMap;
use kuroshio_proto::{Outcome, Response};
use parking_lot::Mutex;

/// The most recently used databases that keep their numbers. The table holds up to twice as many.
const RETAINED_DATABASE_COUNT: usize = 100_000;

/// No database reaches this `min_sequence`, so the read is strong.
const STRONG_SEQUENCE: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct SequenceTable(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    recent: HashMap<Arc<str>, SeenSequence>,
    older: HashMap<Arc<str>, SeenSequence>,
    /// Whether any database has lost its number.
    has_evicted: bool,
}

#[derive(Clone, Copy)]
struct SeenSequence {
    sequence: u64,
    /// Whether a higher number may have been evicted, and no strong read has replaced it.
    may_be_low: bool,
}

impl Generations {
    fn get_entry(&self, database: &str) -> SeenSequence {
        let entry = self.recent.get(database).or_else(|| self.older.get(database));
        entry.copied().unwrap_or(SeenSequence { sequence: 0, may_be_low: self.has_evicted })
    }
}

impl SequenceTable {
    pub(crate) fn get_sequence(&self, database: &str) -> Option<u64> {
        let SeenSequence { sequence, may_be_low } = self.0.lock().get_entry(database);
        if may_be_low { Some(STRONG_SEQUENCE) } else { (sequence > 0).then_some(sequence) }
    }

    /// Records the `response` to a request with `min_sequence`. A result below that shows the database's latest number.
    pub(crate) fn record_response(
        &self,
        database: &Arc<str>,
        response: &Response,
        min_sequence: Option<u64>,
    ) {
        let read_sequence = response.get_read().map(|read| read.sequence);
        if let Some(sequence) = read_sequence.or(response.get_outcome().map(Outcome::get_sequence)) {
            self.record_sequence(database, sequence, min_sequence);
        }
    }

    /// Like [`Self::record_response`], for the `sequence` of a response.
    pub(crate) fn record_sequence(&self, database: &Arc<str>, sequence: u64, min_sequence: Option<u64>) {
        let generations = &mut *self.0.lock();
        let known = generations.get_entry(database);
        let entry = SeenSequence {
            sequence: if min_sequence == Some(known.sequence) {
                sequence
            } else {
                known.sequence.max(sequence)
            },
            may_be_low: known.may_be_low && min_sequence != Some(STRONG_SEQUENCE),
        };
        if let Some(recent_entry) = generations.recent.get_mut(database) {
            *recent_entry = entry;
            return;
        }
        generations.older.remove(database);
        generations.recent.insert(database.clone(), entry);
        if generations.recent.len() == RETAINED_DATABASE_COUNT {
            generations.has_evicted |= !generations.older.is_empty();
            generations.older = std::mem::take(&mut generations.recent);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_forgets_only_unused_databases_and_then_reads_them_strongly() {
        let (table, used_name) = (SequenceTable::default(), Arc::from("used"));
        table.record_sequence(&used_name, 9, None);
        for index in 0..3 * RETAINED_DATABASE_COUNT {
            table.record_sequence(&index.to_string().into(), 8, None);
            table.record_sequence(&used_name, 1, None);
        }
        assert_eq!(table.get_sequence("used"), Some(9));
        // The outcome of a lookup can be older than the evicted number.
        table.record_sequence(&"0".into(), 2, None);
        assert_eq!(table.get_sequence("0"), Some(STRONG_SEQUENCE));
        table.record_sequence(&"0".into(), 8, Some(STRONG_SEQUENCE));
        assert_eq!(table.get_sequence("0"), Some(8));
    }
}
