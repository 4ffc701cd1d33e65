//! The items of one flow, in one FIFO lane per source. The lanes take turns, with one item each.

use std::collections::VecDeque;

struct Lane<T> {
    source: u64,
    /// Never empty.
    items: VecDeque<T>,
}

/// See the module documentation. A flow has few sources, so a lane is found by a linear search.
pub(crate) struct Lanes<T> {
    /// In the order of their turns.
    lanes: VecDeque<Lane<T>>,
    item_count: usize,
}

impl<T> Default for Lanes<T> {
    fn default() -> Self {
        Self { lanes: VecDeque::new(), item_count: 0 }
    }
}

impl<T> Lanes<T> {
    pub fn count_items(&self) -> usize {
        self.item_count
    }

    /// Inserts `item` into the lane of `source`, behind the items that satisfy `is_older`. Those must be the first ones.
    pub fn insert_item(&mut self, source: u64, item: T, is_older: impl Fn(&T) -> bool) {
        self.item_count += 1;
        match self.lanes.iter_mut().find(|lane| lane.source == source) {
            Some(lane) if lane.items.back().is_some_and(&is_older) => lane.items.push_back(item),
            Some(lane) => lane.items.insert(lane.items.partition_point(is_older), item),
            None => self.lanes.push_back(Lane { source, items: VecDeque::from([item]) }),
        }
    }

    /// Returns the item that follows after `index` turns, if no lane becomes empty before.
    pub fn peek_item(&self, index: usize) -> Option<&T> {
        self.lanes[index.checked_rem(self.lanes.len())?].items.get(index / self.lanes.len())
    }

    /// Returns the index of the first lane whose oldest item satisfies `is_match`.
    pub fn find_lane(&self, mut is_match: impl FnMut(&T) -> bool) -> Option<usize> {
        self.lanes.iter().position(|lane| is_match(&lane.items[0]))
    }

    /// Returns the oldest item of the lane at `lane_index`. It is the turn of lane 0.
    pub fn get_head(&self, lane_index: usize) -> &T {
        &self.lanes[lane_index].items[0]
    }

    /// Removes the oldest item of the lane at `lane_index`. With `ends_turn`, that must be the first lane.
    pub fn pop_item(&mut self, lane_index: usize, ends_turn: bool) -> T {
        self.item_count -= 1;
        let items = &mut self.lanes[lane_index].items;
        let item = items.pop_front().expect("no lane is empty");
        if items.is_empty() {
            self.lanes.remove(lane_index);
        } else if ends_turn {
            self.lanes.rotate_left(1);
        }
        item
    }

    pub fn into_items(self) -> impl Iterator<Item = T> {
        self.lanes.into_iter().flat_map(|lane| lane.items)
    }
}
