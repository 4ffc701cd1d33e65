//! The fences with which a shard refuses requests that a gateway authenticated from an outdated copy of the catalog.
//!
//! A [`FenceSet`] lists the latest invalidated secrets and removed nodes, and has a floor in place of all earlier
//! ones. Merging only adds refusals, so sets may arrive in any order and any number of times.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{NodeId, Unknown, UnknownReason, codec};

/// The fences with a sequence number that a set lists above its floor.
pub const MAX_FENCE_COUNT: usize = 256;
/// The sequence number of a revocation that the catalog has not recorded, because it was unreachable.
pub const UNRECORDED_SEQUENCE: u64 = u64::MAX;

/// Identifies one secret of a scoped token or of the admin token: the start of its hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SecretId(#[serde(with = "postcard::fixint::le")] pub u64);

/// A gateway's statement that the token of a request was valid.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authentication {
    /// The secret that the client presented.
    pub secret: SecretId,
    /// The sequence number of the copy of the catalog that accepted it.
    pub sequence: u64,
}

/// What a fence refuses. Shards store it, so add variants at the end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FenceSubject {
    /// The requests of a secret that was revoked or replaced.
    InvalidSecret(SecretId),
    /// The clients' requests that the node sends.
    RemovedNode(NodeId),
}

/// The fences that a shard or a node knows. Shards store it, so add no field.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceSet {
    /// An authentication below it may precede a fence that is not listed.
    floor: u64,
    /// The catalog's sequence number of each subject's latest fence. All exceed `floor`.
    sequences: BTreeMap<FenceSubject, u64>,
}

impl FenceSet {
    /// Returns the set of `fences` above `floor`.
    pub fn new(floor: u64, fences: impl IntoIterator<Item = (FenceSubject, u64)>) -> Self {
        let mut set = Self::default();
        set.insert_fences(floor, fences);
        set
    }

    /// Adds the fences of `other`, and returns whether that changed the set.
    pub fn merge_fences(&mut self, other: &Self) -> bool {
        self.insert_fences(other.floor, other.iter_fences())
    }

    fn insert_fences(&mut self, floor: u64, fences: impl IntoIterator<Item = (FenceSubject, u64)>) -> bool {
        let mut has_changed = floor > self.floor;
        self.floor = self.floor.max(floor);
        // A recorded revocation replaces the unrecorded one, so that the floor can pass it.
        let get_rank = |sequence: u64| (sequence != UNRECORDED_SEQUENCE, sequence);
        for (subject, sequence) in fences {
            let known_sequence = self.sequences.get(&subject);
            if known_sequence.map_or(sequence > self.floor, |&known| get_rank(sequence) > get_rank(known)) {
                self.sequences.insert(subject, sequence);
                has_changed = true;
            }
        }
        if has_changed {
            let mut sequences: Vec<_> = self.iter_recorded_sequences().collect();
            sequences.sort_unstable_by(|first, second| second.cmp(first));
            self.floor = self.floor.max(sequences.get(MAX_FENCE_COUNT).copied().unwrap_or(0));
            self.sequences.retain(|_, sequence| *sequence > self.floor);
        }
        has_changed
    }

    /// Iterates over the listed subjects, each with its sequence number.
    pub fn iter_fences(&self) -> impl Iterator<Item = (FenceSubject, u64)> {
        self.sequences.iter().map(|(&subject, &sequence)| (subject, sequence))
    }

    /// Returns whether the set lists `subject`.
    pub fn contains_subject(&self, subject: FenceSubject) -> bool {
        self.sequences.contains_key(&subject)
    }

    fn iter_recorded_sequences(&self) -> impl Iterator<Item = u64> {
        self.sequences.values().copied().filter(|&sequence| sequence != UNRECORDED_SEQUENCE)
    }

    /// Iterates over the secrets with [`UNRECORDED_SEQUENCE`].
    pub fn iter_unrecorded_secrets(&self) -> impl Iterator<Item = SecretId> {
        self.iter_fences().filter_map(|fence| match fence {
            (FenceSubject::InvalidSecret(secret), UNRECORDED_SEQUENCE) => Some(secret),
            _ => None,
        })
    }

    /// Returns the lowest sequence number of an authentication that the set accepts.
    pub fn get_floor(&self) -> u64 {
        self.floor
    }

    /// Returns a hash of the set.
    pub fn compute_checksum(&self) -> u64 {
        xxh3_64(&codec::encode(self))
    }

    /// Returns the set for a party that has merged one with `known_checksum`. It is empty if that is this set.
    pub fn select_unknown_fences(&self, known_checksum: u64) -> Self {
        if self.compute_checksum() == known_checksum { Self::default() } else { self.clone() }
    }

    /// Refuses a request with `authentication` that `sender` passes on, if a fence applies to it.
    #[inline]
    pub fn check_request(&self, authentication: Authentication, sender: NodeId) -> Result<(), Unknown> {
        let Authentication { secret, sequence } = authentication;
        if self.contains_subject(FenceSubject::InvalidSecret(secret)) {
            return Err(build_invalid_token_error());
        }
        let message = if sequence < self.floor {
            format!(
                "the gateway's copy of the catalog has sequence number {sequence}, expected at least {}",
                self.floor
            )
        } else if self.contains_subject(FenceSubject::RemovedNode(sender)) {
            format!("node {sender} was removed from the cluster")
        } else {
            return Ok(());
        };
        Err(Unknown::new(UnknownReason::Unavailable, message))
    }
}

/// Returns the refusal of a token that is unknown, revoked or replaced.
pub fn build_invalid_token_error() -> Unknown {
    Unknown::new(UnknownReason::Unauthenticated, "the bearer token is not valid")
}

#[cfg(test)]
mod tests {
    use super::FenceSubject::*;
    use super::*;
    use crate::UnknownReason::{Unauthenticated, Unavailable};

    fn find_refusal(set: &FenceSet, secret: u64, sequence: u64, sender: u32) -> Option<UnknownReason> {
        let authentication = Authentication { secret: SecretId(secret), sequence };
        set.check_request(authentication, NodeId(sender)).err().map(|error| error.reason)
    }

    #[test]
    fn each_fence_refuses_only_its_subject() {
        let set = FenceSet::new(5, [(InvalidSecret(SecretId(1)), 7), (RemovedNode(NodeId(3)), 9)]);
        for (secret, sequence, sender, expected) in [
            (0, 4, 0, Some(Unavailable)),
            (0, 5, 0, None),
            (1, 6, 0, Some(Unauthenticated)),
            // A copy of a history that the catalog has lost can have any sequence number.
            (1, 9, 0, Some(Unauthenticated)),
            (0, 9, 3, Some(Unavailable)),
        ] {
            assert_eq!(
                find_refusal(&set, secret, sequence, sender),
                expected,
                "secret {secret}, sequence {sequence}"
            );
        }
        assert_eq!(set.select_unknown_fences(set.compute_checksum()), FenceSet::default());
        assert_eq!(set.select_unknown_fences(FenceSet::new(5, []).compute_checksum()), set);
    }

    #[test]
    fn floor_replaces_the_oldest_fences_in_any_order_of_arrival() {
        let last_sequence = MAX_FENCE_COUNT as u64 + 10;
        let build_set = |sequence| FenceSet::new(0, [(InvalidSecret(SecretId(sequence)), sequence)]);
        let (mut ascending, mut descending) = (FenceSet::default(), FenceSet::default());
        for sequence in 1..=last_sequence {
            assert!(ascending.merge_fences(&build_set(sequence)));
            descending.merge_fences(&build_set(last_sequence + 1 - sequence));
        }
        assert_eq!(ascending, descending);
        assert_eq!((ascending.floor, ascending.sequences.len()), (10, MAX_FENCE_COUNT));
        for sequence in 1..=last_sequence {
            assert!(!ascending.merge_fences(&build_set(sequence)));
            assert!(find_refusal(&ascending, sequence, sequence - 1, 0).is_some(), "sequence {sequence}");
        }
    }

    #[test]
    fn unrecorded_revocation_stays_until_the_catalog_has_recorded_it() {
        let [unrecorded, recorded] = [UNRECORDED_SEQUENCE, 20]
            .map(|sequence| FenceSet::new(0, [(InvalidSecret(SecretId(1)), sequence)]));
        let mut set = unrecorded.clone();
        set.merge_fences(&FenceSet::new(10, []));
        assert_eq!((find_refusal(&set, 1, 15, 0), set.get_floor()), (Some(Unauthenticated), 10));
        assert!(set.merge_fences(&recorded) && !set.merge_fences(&unrecorded));
        set.merge_fences(&FenceSet::new(20, []));
        assert_eq!(set, FenceSet::new(20, []));
    }
}
