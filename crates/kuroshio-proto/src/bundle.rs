//! Bundles: the checks and mutations of one transaction.
//!
//! All checks are evaluated against the state that earlier sequence numbers left. If they pass, the
//! mutations apply in order, and each sees the ones before it. A bundle applies entirely or not at all.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::{
    ComputedMutation, Expression, Key, KeyRange, Member, PatchOperation, RangeToken, Scope, ScoreMode, Value,
    Versionstamp, codec,
};

/// A buffer of this size holds the encoding of most bundles without growing.
const TYPICAL_BUNDLE_BYTES: usize = 1024;

/// One transaction.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle {
    /// The conditions that must all hold.
    pub checks: Vec<Check>,
    /// The writes, in order.
    pub mutations: Vec<Mutation>,
}

/// The hash of a canonical bundle, which detects the reuse of a request id for a different bundle.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BundleHash(pub [u8; 16]);

impl BundleHash {
    pub(crate) fn from_encoding(encoded_bundle: &[u8]) -> Self {
        Self(xxh3_128(encoded_bundle).to_le_bytes())
    }
}

impl Bundle {
    /// Returns a hash that is independent of the API through which the bundle arrived.
    pub fn compute_hash(&self) -> BundleHash {
        let mut encoding = Vec::with_capacity(TYPICAL_BUNDLE_BYTES);
        codec::encode_into(self, &mut encoding);
        BundleHash::from_encoding(&encoding)
    }

    /// Iterates over the operations of each patch.
    pub fn iter_patches(&self) -> impl Iterator<Item = &[PatchOperation]> {
        self.mutations.iter().filter_map(|mutation| match mutation.get_template() {
            Mutation::Patch { operations, .. } => Some(&operations[..]),
            _ => None,
        })
    }

    /// Iterates over the ranges of the purges, each with the index of its mutation.
    pub fn iter_purges(&self) -> impl Iterator<Item = (usize, &KeyRange)> {
        self.mutations.iter().enumerate().filter_map(|(index, mutation)| match mutation {
            Mutation::PurgeRange { range } => Some((index, range)),
            _ => None,
        })
    }

    /// Iterates over the ranges of the purges and erasures, which the database stores until their work is done.
    pub fn iter_background_ranges(&self) -> impl Iterator<Item = &KeyRange> {
        self.mutations.iter().filter_map(|mutation| match mutation {
            Mutation::PurgeRange { range } | Mutation::Erase { range, .. } => Some(range),
            _ => None,
        })
    }

    /// Iterates over the expiries of the mutations, and of their leases and delays.
    pub fn iter_expiries(&self) -> impl Iterator<Item = Expiry> {
        let list_expiries = |mutation: &Mutation| match mutation.get_template() {
            Mutation::Set { expiry, .. }
            | Mutation::Counter { expiry, .. }
            | Mutation::Push { expiry, .. }
            | Mutation::SetVersionstamped { expiry, .. } => [*expiry, None],
            Mutation::DelayedPush { expiry, delay_ms, .. } => [*expiry, Some(Expiry::AfterMs(*delay_ms))],
            Mutation::Claim { lease_ms, .. } => [Some(Expiry::AfterMs(*lease_ms)), None],
            Mutation::Delete { .. }
            | Mutation::DeleteRange { .. }
            | Mutation::PurgeRange { .. }
            | Mutation::Erase { .. }
            | Mutation::Pop { .. }
            | Mutation::Patch { .. }
            | Mutation::SetScore { .. }
            | Mutation::RemoveScore { .. }
            | Mutation::Computed(_)
            | Mutation::Return { .. } => [None, None],
        };
        self.mutations.iter().flat_map(list_expiries).flatten()
    }
}

/// A condition on the state before the bundle.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Check {
    /// The key has the given version.
    Versionstamp {
        /// The checked key.
        key: Key,
        /// `None` requires the key to be absent.
        expected: Option<Versionstamp>,
    },
    /// The key holds the given value.
    Equals {
        /// The checked key.
        key: Key,
        /// The required type and content.
        expected: Value,
    },
    /// The counter lies within inclusive bounds. A missing counter is 0; any other type fails the check.
    Counter {
        /// The checked key.
        key: Key,
        /// The lower bound.
        at_least: Option<i64>,
        /// The upper bound.
        at_most: Option<i64>,
    },
    /// The range that a read covered holds the same keys and versionstamps.
    RangeUnchanged(RangeToken),
    /// The range holds at most `count` keys.
    CountAtMost {
        /// The checked range.
        range: KeyRange,
        /// The inclusive upper bound.
        count: u32,
    },
    /// The expression is true.
    Expression(Expression),
    /// Declares the names that the bundle's expressions use, and always passes. It must be the last check.
    Scope(Box<Scope>),
}

impl Check {
    /// Returns the check that marks a bundle of the catalog as the creation of databases or of a token, which its leader
    /// refuses at the disk reserve. The catalog never has this key, so the check passes, also in earlier releases.
    pub fn for_catalog_growth() -> Self {
        Self::Versionstamp { key: crate::key!["growth"], expected: None }
    }
}

/// The time at which a written key becomes absent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    /// A time to live, relative to the commit time. It starts later if the replicas' clocks disagree.
    AfterMs(u64),
    /// A Unix time.
    AtMs(u64),
}

/// The inclusive bounds on the result of an addition.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// The lower bound.
    pub min: Option<i64>,
    /// The upper bound.
    pub max: Option<i64>,
    /// Whether a result outside the bounds is clamped instead of rejected.
    pub clamp: bool,
}

/// A function from the old value of a counter to the new one. An addition treats a missing counter as 0;
/// a minimum or maximum of a missing counter is the operand.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CounterOperation {
    /// Signed addition. Overflow rejects the bundle, unless a bound on that side clamps it.
    Add(i64, Bounds),
    /// Signed minimum.
    Min(i64),
    /// Signed maximum.
    Max(i64),
    /// Addition modulo 2^64, for KV Connect.
    WrappingAdd(u64),
    /// Unsigned minimum, for KV Connect.
    UnsignedMin(u64),
    /// Unsigned maximum, for KV Connect.
    UnsignedMax(u64),
}

impl CounterOperation {
    /// Returns whether an existing counter keeps its expiry. The operations of KV Connect replace it, as in Deno KV.
    pub fn keeps_expiry(self) -> bool {
        matches!(self, Self::Add(..) | Self::Min(_) | Self::Max(_))
    }
}

/// A write.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mutation {
    /// Replaces the value and the expiry of a key.
    Set {
        /// The written key.
        key: Key,
        /// The new value.
        value: Value,
        /// The new expiry.
        expiry: Option<Expiry>,
    },
    /// Removes a key if it exists.
    Delete {
        /// The removed key.
        key: Key,
    },
    /// Removes every key in a range.
    DeleteRange {
        /// The removed range.
        range: KeyRange,
    },
    /// Updates a counter and returns its new value. Any other stored type rejects the bundle.
    Counter {
        /// The counter's key.
        key: Key,
        /// The update.
        operation: CounterOperation,
        /// The new expiry, unless the key exists and [`CounterOperation::keeps_expiry`].
        expiry: Option<Expiry>,
    },
    /// Sets and returns the key made of `prefix` and one string part: the versionstamp as 20 hex digits,
    /// then the mutation index as 4 hex digits.
    Push {
        /// The queue's prefix.
        prefix: Key,
        /// The new value.
        value: Value,
        /// The new key's expiry.
        expiry: Option<Expiry>,
    },
    /// Removes and returns the first `count` entries under `prefix`.
    Pop {
        /// The queue's prefix.
        prefix: Key,
        /// The maximum number of entries.
        count: u32,
        /// Fewer entries than this reject the bundle.
        min_count: u32,
        /// If set, each entry is written again with this prefix in place of `prefix`, and keeps its expiry.
        into: Option<Key>,
    },
    /// Like `Push`, but the string part is the versionstamp alone, as KV Connect specifies.
    SetVersionstamped {
        /// The key without its last part.
        prefix: Key,
        /// The new value.
        value: Value,
        /// The new key's expiry.
        expiry: Option<Expiry>,
    },
    /// Changes a JSON value, and keeps its expiry. A missing key or a failed operation rejects the bundle.
    Patch {
        /// The document's key.
        key: Key,
        /// The changes and tests, in order.
        operations: Vec<PatchOperation>,
    },
    /// Adds a member to the ranked set under `prefix`, or updates its score. Returns the resulting score.
    SetScore {
        /// The set.
        prefix: Key,
        /// The member.
        member: Member,
        /// The submitted score.
        score: i64,
        /// Its combination with the member's score. An unchanged score keeps its rank among equal ones.
        mode: ScoreMode,
    },
    /// Removes a member from the ranked set under `prefix`, if it is there.
    RemoveScore {
        /// The set.
        prefix: Key,
        /// The member.
        member: Member,
    },
    /// Leases and returns entries of the queue under `prefix`: first those whose lease has ended, then its first ones. They
    /// move to new keys outside `prefix`, and keep their expiry. A versionstamp check and a deletion acknowledge one.
    Claim {
        /// The queue's prefix.
        prefix: Key,
        /// The maximum number of entries.
        count: u32,
        /// Fewer entries than this reject the bundle.
        min_count: u32,
        /// The time for which no other claim takes them. It starts like a time to live.
        lease_ms: u64,
    },
    /// Makes every key in a range absent, however many there are. Later system bundles remove their rows.
    PurgeRange {
        /// The purged range.
        range: KeyRange,
    },
    /// Removes the values of a range from the recorded outcomes of earlier bundles. It changes no key.
    Erase {
        /// The erased range.
        range: KeyRange,
        /// If set, the outcomes from this sequence number on keep their values. A restore sets it.
        before_sequence: Option<u64>,
    },
    /// A mutation with a condition or with computed fields.
    Computed(Box<ComputedMutation>),
    /// Writes nothing, and returns a value. It is valid only as the template of a mutation that computes the value.
    Return {
        /// The result.
        value: Value,
    },
    /// Like `Push`, but the key is that of a claimed entry, so only a claim takes it, once `delay_ms` have passed.
    DelayedPush {
        /// The queue's prefix.
        prefix: Key,
        /// The new value.
        value: Value,
        /// The new key's expiry, which does not wait for the delay.
        expiry: Option<Expiry>,
        /// At least 1. It starts like a time to live.
        delay_ms: u64,
    },
}

impl Mutation {
    /// Returns a `DelayedPush`, or a `Push` if `delay_ms` is 0.
    pub fn for_push(prefix: Key, value: Value, expiry: Option<Expiry>, delay_ms: u64) -> Self {
        match delay_ms {
            0 => Self::Push { prefix, value, expiry },
            _ => Self::DelayedPush { prefix, value, expiry, delay_ms },
        }
    }
}
