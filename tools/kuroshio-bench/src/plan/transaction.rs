//! The derivation of a transaction's keys, operands, values and requests from its id.

use std::fmt;
use std::ops::Range;

use kuroshio_proto::{
    Bounds, Bundle, Check, CounterOperation, Expiry, KeyRange, Member, Mutation, PatchAction, PatchOperation,
    RangeRead, RankRead, ReadRequest, ReadResponse, Value,
};
use rand::Rng;
use rand::rngs::SmallRng;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::bid::{build_bid_mutation, build_bid_scope, derive_lot_key};
use super::{DatabaseIndex, Popularity, RandomStream, TenantPlan, derive_random};
use crate::keys::{BOARD_PREFIX, KeyCode, KeySpace};
use crate::workload::{CheckStep, CounterFunction, MutationStep, Program, ReadStep, Slot};

/// One attempt of one transaction: a generator (12 bits), a phase (8 bits), the generator's transaction
/// number (34 bits) and the attempt (10 bits). The highest phase marks a bundle of preloaded scores.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct TransactionId(pub u64);

impl TransactionId {
    pub const MAX_GENERATOR_COUNT: usize = 1 << 12;
    pub const MAX_PHASE_COUNT: usize = (1 << 8) - 1;
    pub const MAX_ATTEMPT_COUNT: u32 = 1 << 10;
    const MAX_NUMBER: u64 = (1 << 34) - 1;

    /// Returns the id of a first attempt.
    pub fn new(generator: usize, phase: usize, number: u64) -> Self {
        assert!(number <= Self::MAX_NUMBER, "transaction number {number} exceeds {}", Self::MAX_NUMBER);
        Self(((generator as u64) << 52) | ((phase as u64) << 44) | (number << 10))
    }

    /// Returns the id of a database's preload bundle number `bundle_index`.
    pub fn new_preload(bundle_index: u32) -> Self {
        Self::new(0, Self::MAX_PHASE_COUNT, bundle_index.into())
    }

    /// Returns the id of the attempt with index `attempt` of the same transaction.
    pub fn with_attempt(self, attempt: u32) -> Self {
        Self(self.0 - u64::from(self.get_attempt()) + u64::from(attempt))
    }

    /// Returns the index of the preload bundle, if this id is one.
    pub fn get_preload_index(self) -> Option<u32> {
        (self.get_phase() == Self::MAX_PHASE_COUNT).then_some(self.get_number() as u32)
    }

    fn get_phase(self) -> usize {
        usize::from((self.0 >> 44) as u8)
    }

    fn get_number(self) -> u64 {
        (self.0 >> 10) & Self::MAX_NUMBER
    }

    fn get_attempt(self) -> u32 {
        self.0 as u32 % Self::MAX_ATTEMPT_COUNT
    }
}

impl fmt::Display for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(bundle_index) = self.get_preload_index() {
            return write!(formatter, "preload bundle {bundle_index}");
        }
        write!(
            formatter,
            "transaction {}.{} (attempt {})",
            self.0 >> 52,
            self.get_number(),
            self.get_attempt()
        )
    }
}

/// A stored value, from which [`TenantPlan::derive_value`] builds the content.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ValueId {
    Counter(i64),
    /// Pseudo-random bytes with this seed.
    Random(u64),
    /// The document with this seed, after this number of patches.
    Patched(u64, u32),
}

/// A transaction type with its random choices, which all attempts share.
#[derive(Debug)]
pub struct Transaction<'plan> {
    pub program: &'plan Program,
    tenant: &'plan TenantPlan,
    database: DatabaseIndex,
    /// One element per placeholder.
    keys: SmallVec<[KeyCode; 4]>,
    /// One element per mutation; 0 unless it updates a counter or a score.
    operands: SmallVec<[i64; 4]>,
}

impl TenantPlan {
    fn draw_program(&self, id: TransactionId) -> (&Program, SmallRng) {
        let mut random = derive_random(self.run_seed, RandomStream::Transactions, id.with_attempt(0).0);
        (&self.programs[random.sample(&self.program_weights)], random)
    }

    /// Returns the type of the transaction `id`, without drawing its keys.
    pub fn derive_program(&self, id: TransactionId) -> &Program {
        self.draw_program(id).0
    }

    /// Returns the transaction that `id` stands for.
    pub fn derive_transaction(&self, database: DatabaseIndex, id: TransactionId) -> Transaction<'_> {
        let (program, mut random) = self.draw_program(id);
        let (layout, shuffle) = (self.get_key_layout(database), self.shuffles[id.get_phase()]);
        let popularity = Popularity::new(layout.key_count, self.settings.key_zipf);
        let mut used_ranks: [SmallVec<[u32; 4]>; 3] = Default::default();
        let keys = program.slot_spaces.iter().map(|&space| {
            let rank = popularity.draw_distinct_rank(&mut random, &used_ranks[space as usize]);
            used_ranks[space as usize].push(rank);
            let index = if shuffle.is_initial {
                layout.get_initial_index(shuffle.keys, rank)
            } else {
                shuffle.keys.get_index(rank, layout.key_count)
            };
            KeyCode::from_index(space, index)
        });
        let keys = keys.collect();
        let operands = program.mutations.iter().map(|step| match step {
            MutationStep::Counter { operands, .. } | MutationStep::Score { operands, .. } => {
                random.random_range(operands.clone())
            }
            _ => 0,
        });
        Transaction { program, tenant: self, database, keys, operands: operands.collect() }
    }

    /// Returns the content of `value`.
    pub fn derive_value(&self, value: ValueId) -> Value {
        match value {
            ValueId::Counter(counter) => Value::Int(counter),
            ValueId::Random(value_seed) => self.values.build_value(value_seed, 0),
            ValueId::Patched(value_seed, patch_count) => self.values.build_value(value_seed, patch_count),
        }
    }
}

impl Transaction<'_> {
    /// Returns the key that was drawn for `slot`.
    pub fn get_key(&self, slot: Slot) -> KeyCode {
        self.keys[slot.0]
    }

    /// Returns the `count` consecutive keys from that of `start`.
    pub fn get_key_range(&self, start: Slot, count: u32) -> Range<KeyCode> {
        let start = self.get_key(start);
        start..KeyCode::from_index(start.get_space(), start.get_index().saturating_add(count))
    }

    /// Returns the operand that was drawn for the counter update at `mutation_index`.
    pub fn get_operand(&self, mutation_index: usize) -> i64 {
        self.operands[mutation_index]
    }

    /// Returns the fresh value that mutation `mutation_index` of attempt `id` writes.
    pub fn get_fresh_value(&self, id: TransactionId, mutation_index: usize) -> ValueId {
        let position = (u128::from(id.0) << 64) | (u128::from(self.database) << 32) | mutation_index as u128;
        ValueId::Random(xxh3_64_with_seed(&position.to_le_bytes(), self.tenant.run_seed as u64))
    }

    /// Builds the strong read of the transaction.
    pub fn build_read(&self) -> ReadRequest {
        let mut request = ReadRequest::default();
        for step in &self.program.reads {
            match *step {
                ReadStep::Get(slot) => request.keys.push(self.get_key(slot).encode_key()),
                ReadStep::Rank { slot, around } => request.ranks.push(RankRead::for_member(
                    BOARD_PREFIX.clone(),
                    self.get_key(slot).get_index(),
                    around,
                )),
                ReadStep::Top { limit } => {
                    request.ranks.push(RankRead::for_ranks(BOARD_PREFIX.clone(), 1, limit))
                }
                ReadStep::Scan { start, limit } => {
                    let range = match start.map(|slot| self.get_key(slot)) {
                        Some(key) => {
                            KeyRange { start: key.encode_key(), end: key.get_space().get_range().end }
                        }
                        None => KeySpace::Queue.get_range(),
                    };
                    request.ranges.push(RangeRead { range, limit, reverse: false, count_only: false });
                }
            }
        }
        request
    }

    /// Builds the bundle of attempt `id`, whose version checks expect the versions in `read`.
    pub fn build_bundle(&self, id: TransactionId, read: Option<&ReadResponse>) -> Bundle {
        let encode_key = |slot| self.get_key(slot).encode_key();
        let encode_range = |start, count| {
            let Range { start, end } = self.get_key_range(start, count);
            KeyRange { start: start.encode_key(), end: end.encode_key() }
        };
        let checks = self.program.checks.iter().map(|step| match *step {
            CheckStep::Version(slot) => {
                let key = encode_key(slot);
                let entry = read.and_then(|read| {
                    let first_entries = read.ranges.iter().filter_map(|range| range.entries.first());
                    read.entries.iter().flatten().chain(first_entries).find(|entry| entry.key == key)
                });
                Check::Versionstamp { key, expected: entry.map(|entry| entry.versionstamp) }
            }
            CheckStep::Absent(slot) => Check::Versionstamp { key: encode_key(slot), expected: None },
            CheckStep::Require { slot, at_least, at_most } => {
                Check::Counter { key: encode_key(slot), at_least, at_most }
            }
        });
        let mutations = self.program.mutations.iter().enumerate().map(|(index, step)| {
            let derive_value = || self.tenant.derive_value(self.get_fresh_value(id, index));
            let get_queue_prefix = || KeySpace::Queue.get_prefix().clone();
            match *step {
                MutationStep::Set { slot, ttl_ms } => Mutation::Set {
                    key: encode_key(slot),
                    value: derive_value(),
                    expiry: ttl_ms.map(Expiry::AfterMs),
                },
                MutationStep::Delete(slot) => Mutation::Delete { key: encode_key(slot) },
                MutationStep::Counter { slot, function, ttl_ms, .. } => Mutation::Counter {
                    key: encode_key(slot),
                    operation: match function {
                        CounterFunction::Add => {
                            CounterOperation::Add(self.operands[index], Bounds::default())
                        }
                        CounterFunction::Min => CounterOperation::Min(self.operands[index]),
                        CounterFunction::Max => CounterOperation::Max(self.operands[index]),
                    },
                    expiry: ttl_ms.map(Expiry::AfterMs),
                },
                MutationStep::DeleteRange { start, count } => {
                    Mutation::DeleteRange { range: encode_range(start, count) }
                }
                MutationStep::Purge { start, count } => {
                    Mutation::PurgeRange { range: encode_range(start, count) }
                }
                MutationStep::Patch(slot) => {
                    let action = PatchAction::Increment { amount: 1.into(), min: None, max: None };
                    Mutation::Patch {
                        key: encode_key(slot),
                        operations: vec![PatchOperation::new("/count", action)],
                    }
                }
                MutationStep::Score { slot, mode, .. } => Mutation::SetScore {
                    prefix: BOARD_PREFIX.clone(),
                    member: Member::new(self.get_key(slot).get_index()),
                    score: self.operands[index],
                    mode,
                },
                MutationStep::Claim { count, lease_ms } => {
                    Mutation::Claim { prefix: get_queue_prefix(), count, min_count: count, lease_ms }
                }
                MutationStep::Bid { part, lot, bidder } => {
                    build_bid_mutation(part, derive_lot_key(self.get_key(lot)), self.get_key(bidder))
                }
                MutationStep::Push => {
                    Mutation::Push { prefix: get_queue_prefix(), value: derive_value(), expiry: None }
                }
                MutationStep::Pop { count } => {
                    Mutation::Pop { prefix: get_queue_prefix(), count, min_count: count, into: None }
                }
            }
        });
        let bundle = Bundle { checks: checks.collect(), mutations: mutations.collect() };
        match self.program.mutations.first() {
            Some(&MutationStep::Bid { lot, bidder, .. }) => {
                bundle.attach_scope(build_bid_scope(derive_lot_key(self.get_key(lot)), self.get_key(bidder)))
            }
            _ => bundle,
        }
    }
}
