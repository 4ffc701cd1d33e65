//! Values by tag, in memory that shrinks with their number.

use std::collections::BTreeMap;

use kuroshio_proto::OrderedSlab;

/// The capacity that a collection may keep while it is empty.
const MAX_IDLE_CAPACITY: usize = 16;
const MIN_LOAD_DIVISOR: usize = 4;

/// Returns whether a collection with `length` elements should release its `capacity`.
pub fn is_sparse(length: usize, capacity: usize) -> bool {
    capacity > MAX_IDLE_CAPACITY && length < capacity / MIN_LOAD_DIVISOR
}

/// One long poll can occupy the last slot of a slab. A sparse slab is therefore replaced, and its values move to a map.
pub struct TagTable<T> {
    /// The tag of index 0 of `slab`.
    first_tag: u64,
    slab: OrderedSlab<T>,
    older_values: BTreeMap<u64, T>,
}

impl<T> TagTable<T> {
    pub fn new() -> Self {
        Self { first_tag: 0, slab: OrderedSlab::default(), older_values: BTreeMap::new() }
    }

    pub fn count_values(&self) -> usize {
        self.slab.len() + self.older_values.len()
    }

    /// Returns the tag of `value`.
    pub fn insert_value(&mut self, value: T) -> u64 {
        self.first_tag + self.slab.insert(value) as u64
    }

    /// Panics if `tag` has no value.
    pub fn get_value_mut(&mut self, tag: u64) -> &mut T {
        match tag.checked_sub(self.first_tag) {
            Some(index) => &mut self.slab[index as usize],
            None => self.older_values.get_mut(&tag).expect("tag has a value"),
        }
    }

    /// Panics if `tag` has no value.
    pub fn remove_value(&mut self, tag: u64) -> T {
        match tag.checked_sub(self.first_tag) {
            Some(index) => self.slab.remove(index as usize),
            None => self.older_values.remove(&tag).expect("tag has a value"),
        }
    }

    pub fn release_sparse_slab(&mut self) {
        if is_sparse(self.slab.len(), self.slab.capacity()) {
            let mut slab = std::mem::take(&mut self.slab);
            for index in 0..slab.capacity() {
                self.older_values.extend(slab.try_remove(index).map(|value| (self.first_tag, value)));
                self.first_tag += 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn last_value_keeps_its_tag_but_not_the_slab() {
        let mut table = TagTable::new();
        let last_tags = [1000, 2000].map(|value_count| {
            let mut tags: Vec<_> = (1..=value_count).map(|value| table.insert_value(value)).collect();
            let last_tag = tags.pop().unwrap();
            assert!(tags.into_iter().map(|tag| table.remove_value(tag)).eq(1..value_count));
            table.release_sparse_slab();
            assert_eq!((table.slab.capacity(), *table.get_value_mut(last_tag)), (0, value_count));
            last_tag
        });
        assert_eq!(table.count_values(), 2);
        assert_eq!(last_tags.map(|tag| table.remove_value(tag)), [1000, 2000]);
    }
}
