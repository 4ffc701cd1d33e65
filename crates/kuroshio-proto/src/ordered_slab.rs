//! A slab that always reuses its lowest vacant index.
//!
//! Requests are added and removed in about the same order. The free list of the `slab` crate is a stack, which soon
//! scatters consecutive requests over all slots, so that every access is a cache miss. Here they get ascending indexes,
//! which the CPU prefetches.

use std::ops::{Index, IndexMut};

use crate::prefetch_later_element;

const WORD_BIT_COUNT: usize = u64::BITS as usize;

/// A list of values whose indexes are stable until their removal.
#[derive(Debug)]
pub struct OrderedSlab<T> {
    slots: Vec<Option<T>>,
    /// One bit per slot.
    occupancy_words: Vec<u64>,
    /// Every word before this index is full.
    first_vacant_word_index: usize,
    value_count: usize,
}

impl<T> Default for OrderedSlab<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), occupancy_words: Vec::new(), first_vacant_word_index: 0, value_count: 0 }
    }
}

impl<T> OrderedSlab<T> {
    /// Returns the number of values.
    pub fn len(&self) -> usize {
        self.value_count
    }

    /// Returns whether there is no value.
    pub fn is_empty(&self) -> bool {
        self.value_count == 0
    }

    /// Returns the number of allocated slots.
    pub fn capacity(&self) -> usize {
        self.slots.capacity()
    }

    /// Adds `value`, and returns its index.
    #[inline]
    pub fn insert(&mut self, value: T) -> usize {
        let words = &self.occupancy_words[self.first_vacant_word_index..];
        self.first_vacant_word_index += words.iter().take_while(|&&word| word == u64::MAX).count();
        if self.first_vacant_word_index == self.occupancy_words.len() {
            self.occupancy_words.push(0);
        }
        let word = &mut self.occupancy_words[self.first_vacant_word_index];
        let index = self.first_vacant_word_index * WORD_BIT_COUNT + word.trailing_ones() as usize;
        *word |= 1 << (index % WORD_BIT_COUNT);
        self.value_count += 1;
        self.slots.get(index).inspect(|slot| prefetch_later_element(*slot));
        match self.slots.get_mut(index) {
            // An assignment would first load the vacant slot, to drop it.
            Some(slot) => std::mem::forget(slot.replace(value)),
            None => self.slots.push(Some(value)),
        }
        index
    }

    /// Removes the value at `index`, if there is one.
    #[inline]
    pub fn try_remove(&mut self, index: usize) -> Option<T> {
        prefetch_later_element(self.slots.get(index)?);
        let value = self.slots[index].take()?;
        self.occupancy_words[index / WORD_BIT_COUNT] &= !(1 << (index % WORD_BIT_COUNT));
        self.first_vacant_word_index = self.first_vacant_word_index.min(index / WORD_BIT_COUNT);
        self.value_count -= 1;
        Some(value)
    }

    /// Removes the value at `index`. Panics if there is none.
    #[inline]
    pub fn remove(&mut self, index: usize) -> T {
        self.try_remove(index).unwrap_or_else(|| panic!("index {index} is vacant"))
    }

    /// Iterates over the values in the order of their indexes.
    pub fn iter_values(&self) -> impl Iterator<Item = &T> {
        self.slots.iter().flatten()
    }
}

impl<T> Index<usize> for OrderedSlab<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        self.slots[index].as_ref().unwrap_or_else(|| panic!("index {index} is vacant"))
    }
}

impl<T> IndexMut<usize> for OrderedSlab<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        self.slots[index].as_mut().unwrap_or_else(|| panic!("index {index} is vacant"))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn insertion_takes_the_lowest_vacant_index(
            removed_indexes in prop::collection::vec(prop::option::weighted(0.4, 0..300usize), 0..800),
        ) {
            let (mut slab, mut expected) = (OrderedSlab::default(), BTreeMap::new());
            for (value, removed_index) in removed_indexes.into_iter().enumerate() {
                if let Some(index) = removed_index {
                    prop_assert_eq!(slab.try_remove(index), expected.remove(&index));
                } else {
                    let index = (0..=expected.len()).find(|index| !expected.contains_key(index)).unwrap();
                    prop_assert_eq!((slab.insert(value), slab[index]), (index, value));
                    expected.insert(index, value);
                }
                prop_assert_eq!(slab.len(), expected.len());
            }
            prop_assert!(slab.iter_values().eq(expected.values()));
        }
    }
}
