//! The highest sequence number that a client has seen of each database, which its eventual reads pass as `min_sequence`.

use std::sync::Arc;

use foldhash::HashMap;
use kuroshio_proto::{Outcome, Response};
use parking_lot::Mutex;

/// The most recently used databases that keep their numbers. The table holds up to twice as many.
const RETAINED_DATABASE_COUNT: usize = 100_000;

#[derive(Default)]
pub(crate) struct SequenceTable {
    /// The recently used databases, and the others.
    generations: Mutex<[HashMap<Arc<str>, u64>; 2]>,
}

impl SequenceTable {
    pub(crate) fn get_sequence(&self, database: &str) -> Option<u64> {
        self.generations.lock().iter().find_map(|sequences| sequences.get(database).copied())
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
        self.update_sequence(database, |known_sequence| {
            if min_sequence == Some(known_sequence) { sequence } else { known_sequence.max(sequence) }
        });
    }

    fn update_sequence(&self, database: &Arc<str>, update: impl FnOnce(u64) -> u64) {
        let [recent, older] = &mut *self.generations.lock();
        if let Some(sequence) = recent.get_mut(database) {
            *sequence = update(*sequence);
            return;
        }
        recent.insert(database.clone(), update(older.remove(database).unwrap_or(0)));
        if recent.len() == RETAINED_DATABASE_COUNT {
            *older = std::mem::take(recent);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_forgets_only_unused_databases() {
        let (table, used_name) = (SequenceTable::default(), Arc::from("used"));
        table.update_sequence(&used_name, |_| 9);
        for index in 0..3 * RETAINED_DATABASE_COUNT {
            table.update_sequence(&index.to_string().into(), |_| 1);
            table.update_sequence(&used_name, |sequence| sequence);
        }
        assert_eq!([table.get_sequence("used"), table.get_sequence("0")], [Some(9), None]);
    }
}
