//! A deficit round-robin queue with deadlines.
//!
//! Within a flow the sources take turns, and each is first in, first out. A flow's turn lasts until it has spent a quantum of cost, and an excess counts against
//! its next turns. A token with many flows takes many turns, so a much lighter token has longer turns.

use std::collections::VecDeque;
use std::hash::Hash;

use crate::{compute_free_bytes, compute_holder_bytes};

use crate::DeterministicMap;
use crate::lanes::Lanes;

/// The cost that a flow spends in one turn.
const QUANTUM_US: i64 = 20;
/// The interval between two searches of all flows for items that have expired.
const SWEEP_INTERVAL_US: u64 = 10_000;

/// The conditions under which an item waits.
#[derive(Debug, Clone, Copy)]
pub struct ItemLimits {
    /// The expected time to serve it.
    pub cost_us: u32,
    /// Its memory.
    pub size_bytes: usize,
    /// The time from which nobody waits for its result.
    pub deadline_us: u64,
    /// Identifies the token of its client, if it has one.
    pub holder: Option<u64>,
    /// Identifies the node that sent it. Each gateway's window then measures its own backlog, and not that of the others.
    pub source: u64,
}

/// What the caller does with an item that leaves the queue.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DequeueDecision {
    /// It performs the work.
    Serve,
    /// It answers `Timeout`.
    Expire,
}

struct Entry<T> {
    item: T,
    limits: ItemLimits,
    arrival_us: u64,
}

struct Flow<T> {
    /// Never empty.
    entries: Lanes<Entry<T>>,
    size_bytes: usize,
    /// The cost that the flow may still spend. It is at most `QUANTUM_US`, and gains that with each round.
    balance_us: i64,
}

/// The waiting items of one [`ItemLimits::holder`].
#[derive(Default)]
struct HolderLoad {
    item_count: usize,
    size_bytes: usize,
}

/// The items of type `T` that wait for one resource, in flows with keys of type `K`. See the module documentation.
pub struct FairQueue<K, T> {
    flows: DeterministicMap<K, Flow<T>>,
    /// The keys of `flows`, in the order of their turns.
    turns: VecDeque<K>,
    /// Has only holders with items.
    holders: DeterministicMap<Option<u64>, HolderLoad>,
    item_count: usize,
    size_bytes: usize,
    next_sweep_us: u64,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        Self {
            flows: DeterministicMap::default(),
            turns: VecDeque::new(),
            holders: DeterministicMap::default(),
            item_count: 0,
            size_bytes: 0,
            next_sweep_us: 0,
        }
    }
}

impl<K: Copy + Eq + Hash, T> FairQueue<K, T> {
    /// Returns whether no item waits.
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// Returns the number of items that wait.
    pub fn count_items(&self) -> usize {
        self.item_count
    }

    /// Returns the keys of the flows that have items, in the order of their turns.
    pub fn iter_keys(&self) -> impl Iterator<Item = K> {
        self.turns.iter().copied()
    }

    /// Returns the item at `index` in the flow whose turn it is.
    pub fn peek_item(&self, index: usize) -> Option<&T> {
        Some(&self.flows[self.turns.front()?].entries.peek_item(index)?.item)
    }

    /// Returns whether the flow of `key` may grow. It may hold twice what is free of `max_bytes`, so that it leaves a third
    /// to the others. The other flows of `holder` count as in [`compute_holder_bytes`].
    pub fn check_capacity(&self, key: K, holder: Option<u64>, max_bytes: usize) -> bool {
        let flow_bytes = self.flows.get(&key).map_or(0, |flow| flow.size_bytes);
        let token_bytes = holder.and(self.holders.get(&holder)).map_or(0, |load| load.size_bytes);
        let holder_bytes = compute_holder_bytes(flow_bytes, token_bytes);
        compute_free_bytes(max_bytes, self.size_bytes, holder_bytes) > 0
    }

    /// Returns whether an item of the flow of `key` waits.
    pub fn has_flow(&self, key: K) -> bool {
        self.flows.contains_key(&key)
    }

    /// Returns the number of items that wait in the flow of `key`.
    pub fn count_flow_items(&self, key: K) -> usize {
        self.flows.get(&key).map_or(0, |flow| flow.entries.count_items())
    }

    /// Adds `item` to the flow of `key`, in the order of `arrival_us`. That is the current time, unless the item returns.
    pub fn push_item(&mut self, arrival_us: u64, key: K, item: T, limits: ItemLimits) {
        let flow = self.flows.entry(key).or_insert_with(|| {
            self.turns.push_back(key);
            Flow { entries: Lanes::default(), size_bytes: 0, balance_us: QUANTUM_US }
        });
        let is_older = |entry: &Entry<T>| entry.arrival_us <= arrival_us;
        flow.entries.insert_item(limits.source, Entry { item, limits, arrival_us }, is_older);
        flow.size_bytes += limits.size_bytes;
        self.size_bytes += limits.size_bytes;
        self.item_count += 1;
        let load = self.holders.entry(limits.holder).or_default();
        load.item_count += 1;
        load.size_bytes += limits.size_bytes;
    }

    /// Removes the next item of the flows that satisfy `is_ready`.
    pub fn pop_item(
        &mut self,
        now_us: u64,
        mut is_ready: impl FnMut(K) -> bool,
    ) -> Option<(T, DequeueDecision)> {
        self.pop_ready_item(now_us, |key, _| is_ready(key))
    }

    /// Like [`Self::pop_item`], and `is_ready` also gets the next item of the flow. Its last call concerns the returned item.
    pub fn pop_ready_item(
        &mut self,
        now_us: u64,
        mut is_ready: impl FnMut(K, &T) -> bool,
    ) -> Option<(T, DequeueDecision)> {
        loop {
            // The highest balance of a ready flow, if none was positive.
            let mut max_balance_us = None;
            for _ in 0..self.turns.len() {
                let key = self.turns[0];
                let flow = self.flows.get_mut(&key).expect("each key in turns has a flow");
                if is_ready(key, &flow.entries.get_head(0).item) {
                    if flow.balance_us > 0 {
                        return Some(self.remove_head(now_us, 0));
                    }
                    flow.balance_us += QUANTUM_US;
                    max_balance_us = max_balance_us.max(Some(flow.balance_us));
                }
                self.turns.rotate_left(1);
            }
            // All rounds in which no flow could be served pass at once.
            let gain_us = QUANTUM_US - max_balance_us?;
            for key in &self.turns {
                let flow = self.flows.get_mut(key).expect("each key in turns has a flow");
                flow.balance_us = QUANTUM_US.min(flow.balance_us + gain_us);
            }
        }
    }

    /// Adds a measured cost to the flow of `key`, if it still has items.
    pub fn charge_cost(&mut self, key: K, cost_us: u32) {
        if let Some(flow) = self.flows.get_mut(&key) {
            flow.balance_us -= i64::from(cost_us);
        }
    }

    /// Returns the time from which [`Self::sweep_items`] has work, if any item waits.
    pub fn get_sweep_deadline_us(&self) -> Option<u64> {
        (!self.is_empty()).then_some(self.next_sweep_us)
    }

    /// Removes the expired items at the heads of all flows, so that they do not wait for a turn.
    pub fn sweep_items(&mut self, now_us: u64) -> Vec<(T, DequeueDecision)> {
        let mut items = Vec::new();
        if now_us < self.next_sweep_us {
            return items;
        }
        self.next_sweep_us = now_us + SWEEP_INTERVAL_US;
        for _ in 0..self.turns.len() {
            let key = self.turns[0];
            while let Some(flow) = self.flows.get(&key) {
                let Some(lane_index) = flow.entries.find_lane(|entry| entry.is_expired(now_us)) else {
                    self.turns.rotate_left(1);
                    break;
                };
                items.push(self.remove_head(now_us, lane_index));
            }
        }
        items
    }

    /// Removes all items, flow by flow.
    pub fn drain_items(&mut self) -> impl Iterator<Item = T> + use<K, T> {
        let Self { mut flows, turns, .. } = std::mem::take(self);
        let flows = turns.into_iter().filter_map(move |key| flows.remove(&key));
        flows.flat_map(|flow| flow.entries.into_items()).map(|entry| entry.item)
    }

    /// Removes the oldest item of the lane at `lane_index`, in the flow whose turn it is.
    fn remove_head(&mut self, now_us: u64, lane_index: usize) -> (T, DequeueDecision) {
        let key = self.turns[0];
        let head = self.flows[&key].entries.get_head(lane_index);
        let decision = if head.is_expired(now_us) { DequeueDecision::Expire } else { DequeueDecision::Serve };
        let cost_us = self.compute_cost_us(&head.limits);
        let flow = self.flows.get_mut(&key).expect("each key in turns has a flow");
        let entry = flow.entries.pop_item(lane_index, decision == DequeueDecision::Serve);
        let load = self.holders.get_mut(&entry.limits.holder).expect("each item counts toward its holder");
        load.item_count -= 1;
        load.size_bytes -= entry.limits.size_bytes;
        if load.item_count == 0 {
            self.holders.remove(&entry.limits.holder);
        }
        flow.size_bytes -= entry.limits.size_bytes;
        self.size_bytes -= entry.limits.size_bytes;
        self.item_count -= 1;
        if decision == DequeueDecision::Serve {
            flow.balance_us -= cost_us;
        }
        if flow.entries.count_items() == 0 {
            self.flows.remove(&key);
            self.turns.pop_front();
        } else if flow.balance_us <= 0 && decision == DequeueDecision::Serve {
            flow.balance_us += QUANTUM_US;
            self.turns.rotate_left(1);
        }
        (entry.item, decision)
    }

    /// Returns the cost for the item's flow. That of a light holder is divided by the mean number of flows per holder.
    fn compute_cost_us(&self, limits: &ItemLimits) -> i64 {
        let weight =
            if self.is_light_holder(limits.holder) { self.turns.len() / self.holders.len() } else { 1 };
        i64::from(limits.cost_us) / weight.max(1) as i64
    }

    /// Returns whether `holder` has less than half of the mean number of items.
    fn is_light_holder(&self, holder: Option<u64>) -> bool {
        2 * self.holders[&holder].item_count * self.holders.len() < self.item_count
    }
}

impl<T> Entry<T> {
    fn is_expired(&self, now_us: u64) -> bool {
        now_us >= self.limits.deadline_us
    }
}
