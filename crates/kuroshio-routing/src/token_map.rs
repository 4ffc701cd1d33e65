//! A map for keys that this process issues consecutively.
//!
//! The values are in a slab, and a small hash table holds their indexes in pages of consecutive tokens. Requests are
//! answered in about the order of their tokens, so the accesses are sequential. A hash table of the values themselves
//! would hold the router's lock for milliseconds whenever it grows or removes its tombstones.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ops::Index;

use foldhash::fast::FixedState;
use kuroshio_proto::OrderedSlab;

const PAGE_TOKEN_COUNT: u64 = 32;
const NO_INDEX: u32 = u32::MAX;

struct Page {
    indexes: [u32; PAGE_TOKEN_COUNT as usize],
    token_count: u32,
}

pub(crate) struct TokenMap<V> {
    /// No page is empty.
    pages: HashMap<u64, Page, FixedState>,
    entries: OrderedSlab<(u64, V)>,
}

impl<V> Default for TokenMap<V> {
    fn default() -> Self {
        Self { pages: HashMap::default(), entries: OrderedSlab::default() }
    }
}

/// Returns the number of the page of `token`, and its offset in that page.
fn split_token(token: u64) -> (u64, usize) {
    (token / PAGE_TOKEN_COUNT, (token % PAGE_TOKEN_COUNT) as usize)
}

impl<V> TokenMap<V> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// `token` must be absent.
    pub fn insert(&mut self, token: u64, value: V) {
        let (page_number, offset) = split_token(token);
        let page =
            self.pages.entry(page_number).or_insert_with(|| Page { indexes: [NO_INDEX; _], token_count: 0 });
        assert_eq!(page.indexes[offset], NO_INDEX, "token {token} is already present");
        page.indexes[offset] = self.entries.insert((token, value)) as u32;
        page.token_count += 1;
    }

    pub fn get(&self, token: &u64) -> Option<&V> {
        self.find_index(*token).map(|index| &self.entries[index].1)
    }

    pub fn get_mut(&mut self, token: &u64) -> Option<&mut V> {
        self.find_index(*token).map(|index| &mut self.entries[index].1)
    }

    pub fn remove(&mut self, token: &u64) -> Option<V> {
        let (page_number, offset) = split_token(*token);
        let Entry::Occupied(mut entry) = self.pages.entry(page_number) else { return None };
        let page = entry.get_mut();
        let index = std::mem::replace(&mut page.indexes[offset], NO_INDEX);
        let (_, value) = self.entries.try_remove(index as usize)?;
        page.token_count -= 1;
        if page.token_count == 0 {
            entry.remove();
        }
        Some(value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&u64, &V)> {
        self.entries.iter_values().map(|(token, value)| (token, value))
    }

    fn find_index(&self, token: u64) -> Option<usize> {
        let (page_number, offset) = split_token(token);
        let index = self.pages.get(&page_number)?.indexes[offset];
        (index != NO_INDEX).then_some(index as usize)
    }
}

impl<V> Index<&u64> for TokenMap<V> {
    type Output = V;

    fn index(&self, token: &u64) -> &V {
        self.get(token).expect("the token is present")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_an_ordered_map(steps in prop::collection::vec((0..100u64, any::<bool>()), 0..500)) {
            let (mut map, mut expected) = (TokenMap::default(), BTreeMap::new());
            for (value, (token, is_insertion)) in steps.into_iter().enumerate() {
                prop_assert_eq!(map.get(&token), expected.get(&token));
                prop_assert_eq!(map.remove(&token), expected.remove(&token));
                if is_insertion {
                    map.insert(token, value);
                    expected.insert(token, value);
                }
            }
            prop_assert_eq!(BTreeMap::from_iter(map.iter()), BTreeMap::from_iter(&expected));
            for (token, value) in expected {
                prop_assert_eq!(map.remove(&token), Some(value));
            }
            prop_assert!(map.pages.is_empty());
        }
    }
}
