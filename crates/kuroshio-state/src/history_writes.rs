//! The writes of an apply run to the history. They stay in log order, because range deletions are among them.

use kuroshio_storage::{MAX_HISTORY_KEY_BYTES, Table, WriteBatch};

use crate::format::entry::RecordWrite;
use crate::format::layout::{KeySpace, Section};
use crate::format::request_record::{decode_first_sequence, is_rewritten};

enum Change<'a> {
    Put(&'a [u8], &'a [u8]),
    Delete(&'a [u8]),
    DeleteRange(&'a [u8], &'a [u8]),
    DeleteSection,
}

#[derive(Default)]
pub struct HistoryWrites<'a> {
    changes: Vec<(KeySpace, Section, Change<'a>)>,
    value_bytes: usize,
}

impl<'a> HistoryWrites<'a> {
    /// Adds a write of a batch that follows `previous_sequence`.
    pub fn push_write(&mut self, key_space: KeySpace, write: RecordWrite<'a>, previous_sequence: u64) {
        let (section, change) = match write {
            (Section::FeedTrim, start, end) => {
                (Section::Feed, Change::DeleteRange(start, end.unwrap_or_default()))
            }
            (Section::RequestTrim, start, end) => {
                (Section::TimedRequests, Change::DeleteRange(start, end.unwrap_or_default()))
            }
            (section, suffix, None) => (section, Change::Delete(suffix)),
            (section, suffix, Some(value)) => {
                // The history frees the previous value of a rewritten record only if it is deleted. The target of a
                // move has no sequence number until its activation.
                if section == Section::TimedRequests
                    && (decode_first_sequence(suffix).is_ok_and(|sequence| sequence <= previous_sequence)
                        || (previous_sequence == 0 && is_rewritten(value)))
                {
                    self.changes.push((key_space, section, Change::Delete(suffix)));
                }
                self.value_bytes += value.len();
                (section, Change::Put(suffix, value))
            }
        };
        self.changes.push((key_space, section, change));
    }

    pub fn remove_section(&mut self, key_space: KeySpace, section: Section) {
        self.changes.push((key_space, section, Change::DeleteSection));
    }

    pub fn count_operations(&self) -> usize {
        self.changes.len()
    }

    pub fn estimate_size_bytes(&self) -> usize {
        self.changes.len() * MAX_HISTORY_KEY_BYTES + self.value_bytes
    }

    /// Moves the writes to `write_batch`.
    pub fn drain_writes(&mut self, write_batch: &mut WriteBatch) {
        self.value_bytes = 0;
        for (key_space, section, change) in self.changes.drain(..) {
            let build_key = |suffix| key_space.build_key(section, suffix);
            match change {
                Change::Put(suffix, value) => write_batch.put_key(Table::History, &build_key(suffix), value),
                Change::Delete(suffix) => write_batch.delete_key(Table::History, &build_key(suffix)),
                Change::DeleteRange(start, end) => {
                    write_batch.delete_range(Table::History, &build_key(start), &build_key(end));
                }
                Change::DeleteSection => {
                    write_batch.delete_range(
                        Table::History,
                        &build_key(&[]),
                        &key_space.build_end_key(section),
                    );
                }
            }
        }
    }
}
