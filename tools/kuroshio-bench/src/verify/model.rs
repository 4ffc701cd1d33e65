//! A serial model of one database, for the operations of the workload format. Its answers share no code with the
//! cluster's evaluator. It stores the seed of each value, and builds the bytes only for an answer.
//! It stores a preloaded row only once the run changes it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use foldhash::HashMap;
use itertools::Itertools;
use kuroshio_proto::limits::MAX_RESULT_BYTES;
use kuroshio_proto::{
    Change, Commit, Entry, FailedCheck, Key, MutationResult, Outcome, Rejection, RejectionReason, ScoreMode,
    Value, Versionstamp,
};

use super::board::Board;
use super::board_rows::{BoardRows, Move};
use super::ttl_delays::TtlDelays;
use crate::keys::{KEY_SPACES, KeyCode, KeySpace};
use crate::plan::{
    DatabaseIndex, LOT_PRICE_UNIT, MAX_LOT_PRICE, TenantPlan, Transaction, TransactionId, ValueId,
    derive_lot_key,
};
use crate::workload::{BidPart, CheckStep, CounterFunction, MutationStep};

/// The deadline that a key gets when it is purged.
const PURGED_DEADLINE: Option<Deadline> = Some(Deadline { earliest_ms: 0, sequence: 0 });

/// A lease ends by the time that a quorum has confirmed, which may lag behind the commit time by this much.
const MAX_LEASE_LAG_MS: u64 = 5000;

/// The end of a lease, and the key that its entry had in the queue.
type Lease = (u64, KeyCode);

/// The sequence number, term and commit time of a bundle.
#[derive(Debug, Clone, Copy)]
pub struct Stamp {
    pub sequence: u32,
    pub term: u16,
    pub time_ms: u64,
    /// The time by which leases have ended.
    pub confirmed_ms: u64,
}

impl Stamp {
    /// Builds the outcome of a bundle that is rejected at this stamp.
    pub fn build_rejection(self, reason: RejectionReason, mutation_index: Option<usize>) -> Rejection {
        Rejection {
            sequence: self.sequence.into(),
            time_ms: self.time_ms,
            reason,
            mutation_index: mutation_index.map(|index| index as u32),
            failed_checks: Vec::new(),
            patch_failure: None,
        }
    }

    fn build_commit(self, results: Vec<MutationResult>) -> Outcome {
        let versionstamp = Versionstamp { sequence: self.sequence.into(), term: self.term };
        Outcome::Committed(Commit { versionstamp, time_ms: self.time_ms, results })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Deadline {
    /// The commit time plus the TTL.
    earliest_ms: u64,
    /// The bundle that set the TTL.
    sequence: u32,
}

#[derive(Debug, Clone, Copy)]
struct StoredValue {
    value: ValueId,
    sequence: u32,
    term: u16,
    deadline: Option<Deadline>,
}

impl StoredValue {
    fn get_counter(self) -> i64 {
        let ValueId::Counter(counter) = self.value else { unreachable!("the counter space holds {self:?}") };
        counter
    }
}

/// The changes that the feed must show for the latest bundle.
#[derive(Debug, Clone, Default)]
pub struct ExpectedChanges {
    pub required: Vec<Change>,
    /// Deletions of keys that were absent before the bundle, which the feed may show or omit.
    pub optional: Vec<Change>,
}

impl ExpectedChanges {
    /// `was_live` tells whether `key` had an entry before the bundle.
    pub fn add_change(&mut self, key: Key, value: Option<Value>, expires_at_ms: Option<u64>, was_live: bool) {
        let changes = if value.is_some() || was_live { &mut self.required } else { &mut self.optional };
        changes.push(Change { key, value, expires_at_ms });
    }
}

/// The state of one database.
pub struct Model<'plan> {
    tenant: &'plan TenantPlan,
    database: DatabaseIndex,
    /// Includes expired keys until they are removed. `None` is a preloaded key that was removed.
    values: HashMap<KeyCode, Option<StoredValue>>,
    /// The keys of `values` that are not preloaded. An overwrite, the most frequent operation, does not touch this tree.
    ordered_keys: BTreeSet<KeyCode>,
    /// The keys that the latest bundle wrote, in order, each with its previous content.
    undo_log: Vec<(KeyCode, Option<StoredValue>)>,
    pub board: Board,
    /// The same for the members of `board`.
    board_undo_log: Vec<Move>,
    /// Kept only if the feed is verified, with the changes that the latest bundle made to them.
    board_rows: Option<(BoardRows, ExpectedChanges)>,
    claims: BTreeMap<Lease, ValueId>,
    claim_undo_log: Vec<(Lease, Option<ValueId>)>,
    pub ttl_delays: TtlDelays,
}

impl<'plan> Model<'plan> {
    /// Creates a database that has its preloaded rows, with the version 0.
    pub fn new(tenant: &'plan TenantPlan, database: DatabaseIndex, has_feed_events: bool) -> Self {
        Self {
            tenant,
            database,
            values: HashMap::default(),
            ordered_keys: BTreeSet::new(),
            undo_log: Vec::new(),
            board: Board::default(),
            board_undo_log: Vec::new(),
            board_rows: has_feed_events.then(Default::default),
            claims: BTreeMap::new(),
            claim_undo_log: Vec::new(),
            ttl_delays: TtlDelays::default(),
        }
    }

    fn get_expiry_ms(&self, stored: &StoredValue) -> Option<u64> {
        stored.deadline.map(|deadline| deadline.earliest_ms + self.ttl_delays.get_delay_ms(deadline.sequence))
    }

    fn is_live(&self, stored: &StoredValue, time_ms: u64) -> bool {
        self.get_expiry_ms(stored).is_none_or(|expiry_ms| expiry_ms > time_ms)
    }

    fn get_stored_value(&self, key: KeyCode) -> Option<StoredValue> {
        self.values.get(&key).copied().unwrap_or_else(|| {
            let value = self.tenant.get_preloaded_value(self.database, key)?;
            Some(StoredValue { value, sequence: 0, term: 0, deadline: None })
        })
    }

    fn get_live_value(&self, key: KeyCode, time_ms: u64) -> Option<StoredValue> {
        self.get_stored_value(key).filter(|stored| self.is_live(stored, time_ms))
    }

    /// Returns the sequence number that last wrote `key`, if it is live at `time_ms`.
    pub fn get_version(&self, key: KeyCode, time_ms: u64) -> Option<u32> {
        self.get_live_value(key, time_ms).map(|stored| stored.sequence)
    }

    /// Returns the entry of `key`, if it is live at `time_ms`.
    pub fn get_entry(&self, key: KeyCode, time_ms: u64) -> Option<Entry> {
        self.get_live_value(key, time_ms).map(|stored| Entry {
            key: key.encode_key(),
            value: self.tenant.derive_value(stored.value),
            versionstamp: Versionstamp { sequence: stored.sequence.into(), term: stored.term },
            expires_at_ms: self.get_expiry_ms(&stored),
        })
    }

    fn list_live_keys(&self, range: Range<KeyCode>, time_ms: u64) -> impl Iterator<Item = KeyCode> {
        let preloaded_keys =
            KEY_SPACES.map(|space| self.tenant.list_preloaded_keys(self.database, space, &range));
        self.ordered_keys
            .range(range)
            .copied()
            .merge(preloaded_keys.into_iter().flatten())
            .filter(move |&key| self.get_live_value(key, time_ms).is_some())
    }

    /// Returns the first `limit` live entries in `range`, and whether another one follows.
    pub fn scan_range(&self, range: Range<KeyCode>, limit: usize, time_ms: u64) -> (Vec<Entry>, bool) {
        let mut keys = self.list_live_keys(range, time_ms);
        let entries = keys.by_ref().take(limit).filter_map(|key| self.get_entry(key, time_ms)).collect();
        (entries, keys.next().is_some())
    }

    fn replace_value(&mut self, key: KeyCode, stored: Option<StoredValue>) -> Option<StoredValue> {
        let previous = self.get_stored_value(key);
        let is_preloaded = self.tenant.get_preloaded_value(self.database, key).is_some();
        if stored.is_some() || is_preloaded {
            self.values.insert(key, stored);
        } else {
            self.values.remove(&key);
        }
        match (previous, stored) {
            _ if is_preloaded => false,
            (None, Some(_)) => self.ordered_keys.insert(key),
            (Some(_), None) => self.ordered_keys.remove(&key),
            _ => false,
        };
        previous
    }

    fn write_key(&mut self, key: KeyCode, value: ValueId, deadline: Option<Deadline>, stamp: Stamp) {
        let stored = StoredValue { value, sequence: stamp.sequence, term: stamp.term, deadline };
        let previous = self.replace_value(key, Some(stored));
        self.undo_log.push((key, previous));
    }

    /// Removes `key` as a part of the current bundle.
    pub fn delete_key(&mut self, key: KeyCode) {
        let previous = self.replace_value(key, None);
        self.undo_log.push((key, previous));
    }

    /// Starts a bundle, which has no changes yet.
    pub fn begin_bundle(&mut self) {
        self.undo_log.clear();
        self.board_undo_log.clear();
        self.claim_undo_log.clear();
        self.finish_bundle();
    }

    /// Ends a bundle, which cannot be reverted afterwards.
    pub fn finish_bundle(&mut self) {
        if let Some((rows, changes)) = &mut self.board_rows {
            *changes = ExpectedChanges::default();
            rows.apply_moves(&self.board_undo_log, changes);
        }
    }

    /// Returns the next lower `confirmed_ms` at which `transaction` would take fewer ended leases, if that is permitted.
    pub fn find_earlier_confirmed_ms(&self, transaction: &Transaction<'_>, stamp: Stamp) -> Option<u64> {
        let counts = transaction.program.mutations.iter().map(|step| match step {
            MutationStep::Claim { count, .. } => *count as usize,
            _ => 0,
        });
        let deadlines_ms = self.claims.keys().take(counts.sum()).map(|(deadline_ms, _)| *deadline_ms);
        let deadline_ms = deadlines_ms.take_while(|&deadline_ms| deadline_ms <= stamp.confirmed_ms).last()?;
        (deadline_ms + MAX_LEASE_LAG_MS > stamp.time_ms).then(|| deadline_ms - 1)
    }

    fn replace_claim(&mut self, lease: Lease, value: Option<ValueId>) {
        self.claim_undo_log.push((lease, self.claims.remove(&lease)));
        self.claims.extend(value.map(|value| (lease, value)));
    }

    /// Reverts the changes of the current bundle.
    pub fn revert_bundle(&mut self) {
        while let Some((lease, previous)) = self.claim_undo_log.pop() {
            self.claims.remove(&lease);
            self.claims.extend(previous.map(|value| (lease, value)));
        }
        while let Some((member, previous, _)) = self.board_undo_log.pop() {
            self.board.replace_position(member, previous);
        }
        while let Some((key, previous)) = self.undo_log.pop() {
            self.replace_value(key, previous);
        }
    }

    /// Applies bundle number `bundle_index` of the preloaded scores, and returns its outcome.
    pub fn apply_preload(&mut self, bundle_index: u32, stamp: Stamp) -> Outcome {
        let mut results = Vec::new();
        for (member, score) in self.tenant.list_preload_scores(self.database, bundle_index) {
            results.push(self.write_score(member, score, results.len(), stamp));
        }
        stamp.build_commit(results)
    }

    fn write_score(
        &mut self,
        member: u32,
        score: i64,
        mutation_index: usize,
        stamp: Stamp,
    ) -> MutationResult {
        if self.board.get_score(member) != Some(score) {
            let position = (Reverse(score), stamp.sequence, mutation_index as u16);
            self.board_undo_log.push((member, self.board.replace_position(member, Some(position)), position));
        }
        MutationResult::Score(score)
    }

    /// Evaluates the bundle of attempt `id`, and returns its outcome. `read_versions` holds, for each version
    /// check, the result of [`Self::get_version`] at the attempt's read.
    pub fn apply_bundle(
        &mut self,
        transaction: &Transaction<'_>,
        id: TransactionId,
        read_versions: &[Option<u32>],
        stamp: Stamp,
    ) -> Outcome {
        let failed_checks = self.list_failed_checks(transaction, read_versions, stamp.time_ms);
        if !failed_checks.is_empty() {
            let rejection = stamp.build_rejection(RejectionReason::CheckFailed, None);
            return Outcome::NotCommitted(Rejection { failed_checks, ..rejection });
        }
        let mut results = Vec::with_capacity(transaction.program.mutations.len());
        let mut result_bytes = 0;
        for index in 0..transaction.program.mutations.len() {
            match self.apply_mutation(transaction, id, index, stamp, &mut result_bytes) {
                Ok(result) => results.push(result),
                Err(reason) => {
                    self.revert_bundle();
                    return Outcome::NotCommitted(stamp.build_rejection(reason, Some(index)));
                }
            }
        }
        stamp.build_commit(results)
    }

    fn list_failed_checks(
        &self,
        transaction: &Transaction<'_>,
        read_versions: &[Option<u32>],
        time_ms: u64,
    ) -> Vec<FailedCheck> {
        let mut read_versions = read_versions.iter();
        let mut failed_checks = Vec::new();
        for (check, index) in transaction.program.checks.iter().zip(0..) {
            let (CheckStep::Version(slot) | CheckStep::Absent(slot) | CheckStep::Require { slot, .. }) =
                *check;
            let key = transaction.get_key(slot);
            let stored = self.get_live_value(key, time_ms);
            let is_satisfied = match *check {
                CheckStep::Version(_) => read_versions.next() == Some(&stored.map(|stored| stored.sequence)),
                CheckStep::Absent(_) => stored.is_none(),
                CheckStep::Require { at_least, at_most, .. } => {
                    let counter = stored.map_or(0, StoredValue::get_counter);
                    (at_least.unwrap_or(i64::MIN)..=at_most.unwrap_or(i64::MAX)).contains(&counter)
                }
            };
            if !is_satisfied {
                failed_checks.push(FailedCheck {
                    index,
                    entry: self.get_entry(key, time_ms),
                    is_erased: false,
                });
            }
        }
        failed_checks
    }

    fn apply_mutation(
        &mut self,
        transaction: &Transaction<'_>,
        id: TransactionId,
        index: usize,
        stamp: Stamp,
        result_bytes: &mut usize,
    ) -> Result<MutationResult, RejectionReason> {
        let fresh_value = transaction.get_fresh_value(id, index);
        let get_deadline = |ttl_ms: Option<u64>| {
            ttl_ms.map(|ttl_ms| Deadline { earliest_ms: stamp.time_ms + ttl_ms, sequence: stamp.sequence })
        };
        Ok(match transaction.program.mutations[index] {
            MutationStep::Set { slot, ttl_ms } => {
                self.write_key(transaction.get_key(slot), fresh_value, get_deadline(ttl_ms), stamp);
                MutationResult::Empty
            }
            MutationStep::Delete(slot) => {
                self.delete_key(transaction.get_key(slot));
                MutationResult::Empty
            }
            MutationStep::Counter { slot, function, ttl_ms, .. } => {
                let (key, operand) = (transaction.get_key(slot), transaction.get_operand(index));
                self.update_counter(key, function, operand, get_deadline(ttl_ms), stamp)?
            }
            MutationStep::Bid { part, lot, bidder } => self.apply_bid(
                part,
                derive_lot_key(transaction.get_key(lot)),
                transaction.get_key(bidder),
                stamp,
            )?,
            MutationStep::DeleteRange { start, count } => {
                let keys = Vec::from_iter(
                    self.list_live_keys(transaction.get_key_range(start, count), stamp.time_ms),
                );
                keys.into_iter().for_each(|key| self.delete_key(key));
                MutationResult::Empty
            }
            MutationStep::Purge { start, count } => {
                self.purge_range(transaction.get_key_range(start, count), stamp);
                MutationResult::Empty
            }
            MutationStep::Patch(slot) => {
                let key = transaction.get_key(slot);
                let stored = self.get_live_value(key, stamp.time_ms).ok_or(RejectionReason::PatchFailed)?;
                let value = match stored.value {
                    ValueId::Random(seed) if self.tenant.settings.json_values => ValueId::Patched(seed, 1),
                    ValueId::Patched(seed, patch_count) => ValueId::Patched(seed, patch_count + 1),
                    _ => return Err(RejectionReason::TypeMismatch),
                };
                self.write_key(key, value, stored.deadline, stamp);
                MutationResult::Empty
            }
            MutationStep::Score { slot, mode, .. } => {
                let (member, operand) =
                    (transaction.get_key(slot).get_index(), transaction.get_operand(index));
                let score = self.board.get_score(member).map_or(Some(operand), |old| match mode {
                    ScoreMode::Set => Some(operand),
                    ScoreMode::Max => Some(old.max(operand)),
                    ScoreMode::Min => Some(old.min(operand)),
                    ScoreMode::Add => old.checked_add(operand),
                });
                self.write_score(member, score.ok_or(RejectionReason::Overflow)?, index, stamp)
            }
            MutationStep::Claim { count, lease_ms } => {
                MutationResult::Entries(self.claim_entries(count as usize, lease_ms, stamp, result_bytes)?)
            }
            MutationStep::Push => {
                let key = KeyCode::from_push(stamp.sequence, stamp.term, index);
                self.write_key(key, fresh_value, None, stamp);
                MutationResult::Key(key.encode_key())
            }
            MutationStep::Pop { count } => {
                MutationResult::Entries(self.pop_entries(count as usize, stamp.time_ms, result_bytes)?)
            }
        })
    }

    /// `deadline` applies if the counter is absent.
    fn update_counter(
        &mut self,
        key: KeyCode,
        function: CounterFunction,
        operand: i64,
        deadline: Option<Deadline>,
        stamp: Stamp,
    ) -> Result<MutationResult, RejectionReason> {
        let stored = self.get_live_value(key, stamp.time_ms);
        let counter = match (stored.map(StoredValue::get_counter), function) {
            (None, _) => operand,
            (Some(old), CounterFunction::Add) => old.checked_add(operand).ok_or(RejectionReason::Overflow)?,
            (Some(old), CounterFunction::Min) => old.min(operand),
            (Some(old), CounterFunction::Max) => old.max(operand),
        };
        let deadline = stored.map_or(deadline, |stored| stored.deadline);
        self.write_key(key, ValueId::Counter(counter), deadline, stamp);
        Ok(MutationResult::Value(Value::Int(counter)))
    }

    fn apply_bid(
        &mut self,
        part: BidPart,
        lot: KeyCode,
        bidder: KeyCode,
        stamp: Stamp,
    ) -> Result<MutationResult, RejectionReason> {
        let previous_bid = self.get_live_value(lot, stamp.time_ms).map(StoredValue::get_counter);
        let price = previous_bid.unwrap_or(0) / LOT_PRICE_UNIT % MAX_LOT_PRICE + 1;
        match (part, previous_bid) {
            (BidPart::Refund, None) => Ok(MutationResult::Skipped),
            (BidPart::Refund, Some(bid)) => {
                let key = KeyCode::from_index(KeySpace::Counters, (bid % LOT_PRICE_UNIT) as u32);
                self.update_counter(key, CounterFunction::Add, bid / LOT_PRICE_UNIT, None, stamp)
            }
            (BidPart::Charge, _) => self.update_counter(bidder, CounterFunction::Add, -price, None, stamp),
            (BidPart::Record, _) => {
                self.write_key(
                    lot,
                    ValueId::Counter(price * LOT_PRICE_UNIT + i64::from(bidder.get_index())),
                    None,
                    stamp,
                );
                Ok(MutationResult::Empty)
            }
        }
    }

    fn purge_range(&mut self, range: Range<KeyCode>, stamp: Stamp) {
        for key in Vec::from_iter(self.list_live_keys(range, stamp.time_ms)) {
            let earlier_value = self.get_stored_value(key).filter(|stored| stored.sequence != stamp.sequence);
            let previous = self.replace_value(
                key,
                earlier_value.map(|stored| StoredValue { deadline: PURGED_DEADLINE, ..stored }),
            );
            self.undo_log.push((key, previous));
        }
    }

    fn claim_entries(
        &mut self,
        count: usize,
        lease_ms: u64,
        stamp: Stamp,
        result_bytes: &mut usize,
    ) -> Result<Vec<Entry>, RejectionReason> {
        let ended = self
            .claims
            .iter()
            .take(count)
            .take_while(|((deadline_ms, _), _)| *deadline_ms <= stamp.confirmed_ms);
        let mut taken = Vec::new();
        for ((deadline_ms, key), value) in Vec::from_iter(ended.map(|(&lease, &value)| (lease, value))) {
            *result_bytes +=
                key.encode_claimed_key(deadline_ms).len() + self.tenant.derive_value(value).get_size_bytes();
            self.replace_claim((deadline_ms, key), None);
            taken.push((key, value));
        }
        let write_count = self.undo_log.len();
        self.pop_entries(count - taken.len(), stamp.time_ms, result_bytes)?;
        taken.extend(
            self.undo_log[write_count..].iter().filter_map(|&(key, popped)| Some((key, popped?.value))),
        );
        let deadline_ms = stamp.time_ms + self.ttl_delays.get_delay_ms(stamp.sequence) + lease_ms;
        let versionstamp = Versionstamp { sequence: stamp.sequence.into(), term: stamp.term };
        let lease_entry = |(key, value): (KeyCode, _)| {
            self.replace_claim((deadline_ms, key), Some(value));
            let (key, value) = (key.encode_claimed_key(deadline_ms), self.tenant.derive_value(value));
            Entry { key, value, versionstamp, expires_at_ms: None }
        };
        Ok(taken.into_iter().map(lease_entry).collect())
    }

    fn pop_entries(
        &mut self,
        count: usize,
        time_ms: u64,
        result_bytes: &mut usize,
    ) -> Result<Vec<Entry>, RejectionReason> {
        let queue = KeySpace::Queue.get_start_code()..KeySpace::Queue.get_end_code();
        let keys: Vec<_> = self.list_live_keys(queue, time_ms).take(count).collect();
        if keys.len() < count {
            return Err(RejectionReason::TooFewEntries);
        }
        let entries: Vec<_> = keys.iter().filter_map(|&key| self.get_entry(key, time_ms)).collect();
        *result_bytes +=
            entries.iter().map(|entry| entry.key.len() + entry.value.get_size_bytes()).sum::<usize>();
        if *result_bytes > MAX_RESULT_BYTES {
            return Err(RejectionReason::ResultTooLarge);
        }
        keys.into_iter().for_each(|key| self.delete_key(key));
        Ok(entries)
    }

    /// Returns the changes of the current bundle, whose commit time is `time_ms`.
    pub fn list_changes(&self, time_ms: u64) -> ExpectedChanges {
        let mut first_writes = self.undo_log.clone();
        first_writes.sort_by_key(|(key, _)| *key);
        first_writes.dedup_by_key(|(key, _)| *key);
        let mut changes = self.board_rows.as_ref().map(|(_, changes)| changes.clone()).unwrap_or_default();
        // A lease that a bundle begins cannot end in it, so each occurs once.
        for &(lease @ (deadline_ms, key), _) in &self.claim_undo_log {
            let value = self.claims.get(&lease).map(|&value| self.tenant.derive_value(value));
            changes.add_change(key.encode_claimed_key(deadline_ms), value, None, true);
        }
        for (key, previous) in first_writes {
            let stored = self.get_stored_value(key);
            if stored.is_some_and(|stored| stored.deadline == PURGED_DEADLINE) {
                continue;
            }
            changes.add_change(
                key.encode_key(),
                stored.map(|stored| self.tenant.derive_value(stored.value)),
                stored.and_then(|stored| self.get_expiry_ms(&stored)),
                previous.is_some_and(|previous| self.is_live(&previous, time_ms)),
            );
        }
        changes
    }
}
