//! Keeps the polls of a database's change feed on as few gateways as possible.
//!
//! A gateway fetches a feed once for all of its subscribers. Polls that rotated over the gateways would make each of them
//! fetch it (`journal/measurements/message-cost.md`). The first gateway is random for each client and database, and concurrent polls
//! fill the next ones in groups, so many subscribers of one database are still spread evenly. A gateway that has failed
//! a poll is avoided for that database, because its heartbeats do not show whether it reaches the shard.

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::HashMap;

const POLLS_PER_GROUP: usize = 8;
const MIN_PRUNED_ENTRY_COUNT: usize = 1024;
const AVOIDANCE_DURATION_MS: u64 = 300_000;

/// Counts one poll toward its gateway, until it is dropped.
#[derive(Clone, Default)]
pub(crate) struct PollGuard(Arc<()>);

impl PollGuard {
    fn count_polls(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }
}

pub(crate) struct FeedAffinity {
    gateway_count: usize,
    /// By the hash of the database's name, and the index of the gateway.
    guards: HashMap<(usize, usize), PollGuard>,
    /// The times until which gateways are avoided, with the keys of `guards`.
    avoidance_ends_ms: HashMap<(usize, usize), u64>,
    /// The size at which the entries without a poll and the expired ones are removed.
    max_entry_count: usize,
}

impl FeedAffinity {
    pub(crate) fn new(gateway_count: usize) -> Self {
        Self {
            gateway_count,
            guards: HashMap::default(),
            avoidance_ends_ms: HashMap::default(),
            max_entry_count: MIN_PRUNED_ENTRY_COUNT,
        }
    }

    fn hash_name(&self, database: &str) -> usize {
        self.guards.hasher().hash_one(database) as usize
    }

    fn count_entries(&self) -> usize {
        self.guards.len() + self.avoidance_ends_ms.len()
    }

    /// Records that gateway `index` has refused a poll of `database`, or has not answered it in time.
    pub(crate) fn record_failure(&mut self, now_ms: u64, database: &str, index: usize) {
        self.avoidance_ends_ms.insert((self.hash_name(database), index), now_ms + AVOIDANCE_DURATION_MS);
    }

    pub(crate) fn record_answer(&mut self, database: &str, index: usize) {
        self.avoidance_ends_ms.remove(&(self.hash_name(database), index));
    }

    /// Returns the index of the gateway for a new poll of `database`.
    pub(crate) fn start_poll(&mut self, now_ms: u64, database: &str) -> (usize, PollGuard) {
        if self.count_entries() >= self.max_entry_count {
            self.guards.retain(|_, guard| guard.count_polls() > 0);
            self.avoidance_ends_ms.retain(|_, end_ms| *end_ms > now_ms);
            self.max_entry_count = MIN_PRUNED_ENTRY_COUNT.max(2 * self.count_entries());
        }
        let hash = self.hash_name(database);
        let first_index = hash % self.gateway_count;
        let index = ((first_index..self.gateway_count).chain(0..first_index))
            .min_by_key(|&index| {
                let is_avoided =
                    self.avoidance_ends_ms.get(&(hash, index)).is_some_and(|&end_ms| end_ms > now_ms);
                (
                    is_avoided,
                    self.guards.get(&(hash, index)).map_or(0, PollGuard::count_polls) / POLLS_PER_GROUP,
                )
            })
            .expect("a client has a gateway");
        (index, self.guards.entry((hash, index)).or_default().clone())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn many_subscribers_are_spread_evenly_and_keep_their_gateways() {
        let mut affinity = FeedAffinity::new(5);
        let polls: Vec<_> = (0..10 * POLLS_PER_GROUP).map(|_| affinity.start_poll(0, "game")).collect();
        assert!(polls[..POLLS_PER_GROUP].iter().all(|poll| poll.0 == polls[0].0));
        assert!(
            (0..5).all(|index| polls.iter().filter(|poll| poll.0 == index).count() == 2 * POLLS_PER_GROUP)
        );
        let mut next_guards = Vec::new();
        for (index, guard) in polls {
            drop(guard);
            let (next_index, next_guard) = affinity.start_poll(0, "game");
            assert_eq!(next_index, index);
            next_guards.push(next_guard);
        }
    }

    #[test]
    fn databases_use_all_gateways_and_bounded_memory() {
        let mut affinity = FeedAffinity::new(5);
        let indexes: BTreeSet<_> =
            (0..10_000).map(|number| affinity.start_poll(0, &number.to_string()).0).collect();
        assert_eq!(indexes.len(), 5);
        assert!(affinity.guards.len() <= MIN_PRUNED_ENTRY_COUNT);
    }
}
