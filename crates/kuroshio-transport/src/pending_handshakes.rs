//! The choice of the inbound handshake that gives way to a new one at the limit.

use std::cmp::Reverse;
use std::hash::Hash;
use std::time::Instant;

/// Returns the oldest of the `handshakes` of the largest group, so that a client displaces its own handshakes first.
/// Each has an id, a group and a start time.
pub(crate) fn select_evicted_handshake<Id, Group: Hash + Eq>(
    handshakes: impl Iterator<Item = (Id, Group, Instant)> + Clone,
) -> Option<Id> {
    let mut group_sizes = foldhash::HashMap::<Group, usize>::default();
    handshakes.clone().for_each(|(_, group, _)| *group_sizes.entry(group).or_default() += 1);
    let evicted = handshakes.max_by_key(|(_, group, started_at)| (group_sizes[group], Reverse(*started_at)));
    evicted.map(|(id, ..)| id)
}
