//! The writes of one bundle during its evaluation.
//!
//! They are the tail of the batch's list of writes, so a typical bundle allocates nothing and moves no row.

use foldhash::HashMap;
use kuroshio_proto::{Key, prefetch_later_element};
use kuroshio_state::format::row::{Row, RowWrite};

/// The number of writes up to which a linear search is faster than an index.
const MAX_UNINDEXED_WRITE_COUNT: usize = 8;

/// Holds the last write of each key.
pub(crate) struct BundleWrites<'a> {
    batch_writes: &'a mut Vec<RowWrite>,
    first_index: usize,
    /// The index in `batch_writes` of each key. Built only for a large bundle.
    indexes: Option<HashMap<Key, usize>>,
}

impl<'a> BundleWrites<'a> {
    pub fn new(batch_writes: &'a mut Vec<RowWrite>) -> Self {
        Self { first_index: batch_writes.len(), batch_writes, indexes: None }
    }

    pub fn get_writes(&self) -> &[RowWrite] {
        &self.batch_writes[self.first_index..]
    }

    /// Returns `None` if the bundle has not written `key`.
    pub fn get_row(&self, key: &[u8]) -> Option<Option<&Row>> {
        Some(self.batch_writes[self.find_index(key)?].1.as_ref())
    }

    /// Prepares for `write_count` more writes. Each growth of the index hashes all keys again.
    pub fn reserve_writes(&mut self, write_count: usize) {
        if write_count > MAX_UNINDEXED_WRITE_COUNT {
            self.indexes.get_or_insert_default().reserve(write_count + MAX_UNINDEXED_WRITE_COUNT);
            self.index_writes();
        }
    }

    pub fn insert_row(&mut self, key: &Key, row: Option<Row>) {
        if let Some(index) = self.find_index(key) {
            self.batch_writes[index].1 = row;
            return;
        }
        self.batch_writes.last().into_iter().for_each(prefetch_later_element);
        self.batch_writes.push((key.clone(), row));
        if self.indexes.is_some() || self.get_writes().len() > MAX_UNINDEXED_WRITE_COUNT {
            self.index_writes();
        }
    }

    fn index_writes(&mut self) {
        let indexes = self.indexes.get_or_insert_default();
        let unindexed = self.first_index + indexes.len()..self.batch_writes.len();
        indexes.extend(unindexed.map(|index| (self.batch_writes[index].0.clone(), index)));
    }

    /// Removes the writes from the batch.
    pub fn discard_writes(self) {
        self.batch_writes.truncate(self.first_index);
    }

    fn find_index(&self, key: &[u8]) -> Option<usize> {
        match &self.indexes {
            Some(indexes) => indexes.get(key).copied(),
            None => Some(self.first_index + self.get_writes().iter().position(|write| write.0[..] == *key)?),
        }
    }
}
