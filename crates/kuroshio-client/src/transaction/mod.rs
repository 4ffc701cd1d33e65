//! Optimistic read-then-write transactions on top of one-shot bundles.
//!
//! A run of the caller's function reads from the client's cache where it can, and buffers its writes. It then
//! commits once, with a check for everything that it read. A failed check carries the key's current value, so
//! the next run needs no read. A run that has nothing to commit validates its reads instead. Hence every result
//! that the caller sees, errors included, comes from a run whose reads were one snapshot that was current
//! during the call. The [`queue`] orders and combines the commits that would conflict with each other.

mod batch;
mod cache;
mod call;
mod footprint;
mod queue;
mod read_set;
mod write_set;

use std::time::Duration;

use futures::future::{self, AbortHandle, AbortRegistration};
use kuroshio_proto::limits::{MAX_CHECK_COUNT, MAX_READ_ENTRY_COUNT};
use kuroshio_proto::{
    Bounds, Bundle, Commit, CounterOperation, Expiry, InvalidRequest, Key, KeyRange, Mutation, RangeRead,
    RequestError, RequestId, Unknown, Value,
};

use batch::Run;
use cache::parse_value;
pub(crate) use cache::{CacheUpdate, ValueCache};
use footprint::Footprint;
pub(crate) use queue::TransactionQueues;
use queue::{Turn, TurnKind};
use read_set::{CheckedRead, ReadSet};
use write_set::WriteSet;

use crate::builder::convert_to_expiry;
use crate::{Database, NotCommitted};

/// A run's reads are validated after this many, and whenever their number has doubled, because a function may loop for
/// ever on values that no committed state has.
const FIRST_VALIDATION_READ_COUNT: u64 = 256;

/// The result of a successful [`Database::transact`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TransactionOutput<T> {
    /// What the last run returned.
    pub value: T,
    /// The commit of its writes, or `None` if it wrote nothing. Combined calls have the same versionstamp.
    pub commit: Option<Commit>,
}

/// The reason that [`Database::transact`] failed. Only after `Unknown` can its writes have taken effect.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TransactionError<E> {
    /// The function returned this error, from reads that were current.
    #[error("{0}")]
    Aborted(E),
    /// A read failed.
    #[error("a read of the transaction failed: {0}")]
    Read(RequestError),
    /// The writes are invalid, or were rejected for a reason other than a conflict.
    #[error("the transaction was not committed: {0}")]
    NotCommitted(NotCommitted),
    /// Each of the `max_transaction_run_count` runs met a conflict with a write from outside the client's transactions.
    #[error("the transaction met a conflict in each of its {0} runs")]
    TooManyConflicts(u32),
    /// The writes may have committed, or may still commit. Resolve this with [`Database::cancel`].
    #[error("the outcome of request {request_id} is unknown: {cause}")]
    Unknown {
        /// The id of the commit, which combined calls share.
        request_id: RequestId,
        /// The reason that there is no final answer.
        cause: Unknown,
    },
}

/// One run of a transaction. Its reads see its own writes, except those of [`Transaction::push_value`].
pub struct Transaction {
    reads: ReadSet,
    writes: WriteSet,
    /// Whether `writes` began with those of the earlier runs of a batch.
    has_earlier_writes: bool,
    mutations: Vec<Mutation>,
    /// The first set whose value a gateway would refuse. A batch drops an overwritten set, so none might see it.
    value_error: Option<InvalidRequest>,
    /// What the run had read at its latest validation.
    validated_reads: Vec<CheckedRead>,
    /// Whether a counter update fails on the value that the client has last seen.
    expects_rejection: bool,
    /// Ends the transaction even if the function ignores the error.
    read_error: Option<RequestError>,
    read_count: u64,
    /// Drops the future of the run.
    abort_handle: AbortHandle,
}

impl Transaction {
    fn new(database: Database) -> Self {
        Self {
            reads: ReadSet::new(database),
            writes: WriteSet::default(),
            has_earlier_writes: false,
            mutations: Vec::new(),
            value_error: None,
            validated_reads: Vec::new(),
            expects_rejection: false,
            read_error: None,
            read_count: 0,
            abort_handle: AbortHandle::new_pair().0,
        }
    }

    /// Counts a read. It does not return if it discards the run.
    async fn begin_read(&mut self) -> Result<(), RequestError> {
        self.read_count += 1;
        if self.read_count < FIRST_VALIDATION_READ_COUNT || !self.read_count.is_power_of_two() {
            return Ok(());
        }
        self.validated_reads = self.reads.list_checked_reads();
        // No read can tell whether the writes of earlier runs will commit, and so whether they form a valid state.
        if self.has_earlier_writes
            || !self
                .reads
                .validate_reads()
                .await
                .inspect_err(|error| self.read_error = Some(error.clone()))?
        {
            self.abort_handle.abort();
            future::pending().await
        }
        Ok(())
    }

    /// Returns the value of `key`.
    pub async fn get_value(&mut self, key: Key) -> Result<Option<Value>, RequestError> {
        Ok(self.get_values(&[key]).await?.remove(0))
    }

    /// Returns the values of `keys`, in at most one round trip.
    pub async fn get_values(&mut self, keys: &[Key]) -> Result<Vec<Option<Value>>, RequestError> {
        self.begin_read().await?;
        let stored_keys = keys.iter().filter(|key| !self.writes.is_replaced(key)).cloned().collect();
        self.reads.load_keys(stored_keys).await.inspect_err(|error| self.read_error = Some(error.clone()))?;
        Ok(keys.iter().map(|key| self.writes.apply_to_value(key, self.reads.get_value(key))).collect())
    }

    /// Returns the first `limit` entries of `range`, or the last ones in descending order if `reverse`. A
    /// concurrent insertion, change or removal in the part that was read is a conflict.
    pub async fn list_values(
        &mut self,
        range: KeyRange,
        limit: usize,
        reverse: bool,
    ) -> Result<Vec<(Key, Value)>, RequestError> {
        self.begin_read().await?;
        let (mut values, mut stored_count) = (Vec::new(), 0_usize);
        let mut remainder = Some(range);
        while let Some(mut range) = remainder.filter(|_| values.len() < limit) {
            let stored_range = self.writes.skip_deleted_ranges(range.clone(), reverse);
            let (mut entries, is_deleted) = (Vec::new(), stored_range.is_empty() && !range.is_empty());
            remainder = None;
            if !is_deleted {
                // The keys that earlier pages had in vain double the size of the next.
                let deleted_count =
                    self.writes.count_deleted_keys(&stored_range) + stored_count.saturating_sub(values.len());
                let page_limit =
                    (limit - values.len()).saturating_add(deleted_count).min(MAX_READ_ENTRY_COUNT as usize);
                let read =
                    RangeRead { range: stored_range, limit: page_limit as u32, reverse, count_only: false };
                let page = self
                    .reads
                    .load_page(read)
                    .await
                    .inspect_err(|error| self.read_error = Some(error.clone()))?;
                (entries, remainder) = (page.entries, page.remainder);
            }
            stored_count += entries.len();
            match &remainder {
                Some(remainder) if reverse => range.start = remainder.end.clone(),
                Some(remainder) => range.end = remainder.start.clone(),
                None => {}
            }
            let mut page_values = self.writes.apply_to_range(&range, entries);
            if reverse {
                page_values.reverse();
            }
            values.extend(page_values);
        }
        values.truncate(limit);
        Ok(values)
    }

    /// Writes `value` without an expiry.
    pub fn set_value(&mut self, key: Key, value: impl Into<Value>) {
        self.append_set(key, value.into(), None);
    }

    /// Writes `value`, which becomes absent `ttl` after the commit.
    pub fn set_value_with_ttl(&mut self, key: Key, value: impl Into<Value>, ttl: Duration) {
        self.append_set(key, value.into(), Some(convert_to_expiry(ttl)));
    }

    fn append_set(&mut self, key: Key, value: Value, expiry: Option<Expiry>) {
        let value = parse_value(&value).unwrap_or_else(|error| {
            let message = format!("mutations[{}].value: {error}", self.mutations.len());
            self.value_error.get_or_insert(InvalidRequest { message, ..error });
            value
        });
        self.append_mutation(Mutation::Set { key, value, expiry });
    }

    fn append_mutation(&mut self, mutation: Mutation) {
        self.writes.record_mutation(&mutation);
        self.mutations.push(mutation);
    }

    /// Removes `key` if it exists.
    pub fn delete_key(&mut self, key: Key) {
        self.append_mutation(Mutation::Delete { key });
    }

    /// Removes every key in `range`.
    pub fn delete_range(&mut self, range: KeyRange) {
        self.append_mutation(Mutation::DeleteRange { range });
    }

    /// Adds `amount` to a counter. This causes no conflict unless the run also reads the counter.
    pub fn add_to_counter(&mut self, key: Key, amount: i64) {
        self.update_counter(key, CounterOperation::Add(amount, Bounds::default()), None);
    }

    /// Applies a bounded addition, a minimum or a maximum. `ttl` applies only if this creates the key.
    pub fn update_counter(&mut self, key: Key, operation: CounterOperation, ttl: Option<Duration>) {
        let stored_value = self.reads.guess_value(&key);
        if stored_value.is_some() || self.writes.is_replaced(&key) {
            self.expects_rejection |= match self.writes.apply_to_value(&key, stored_value.flatten()) {
                None => operation.compute_result(None).is_err(),
                Some(Value::Int(counter)) => operation.compute_result(Some(counter)).is_err(),
                Some(_) => true,
            };
        }
        self.append_mutation(Mutation::Counter { key, operation, expiry: ttl.map(convert_to_expiry) });
    }

    /// Appends `value` to the queue under `prefix`. The commit generates its key, so the run cannot read it.
    pub fn push_value(&mut self, prefix: Key, value: impl Into<Value>) {
        self.append_mutation(Mutation::Push { prefix, value: value.into(), expiry: None });
    }

    fn start_run(&mut self, conflict_count: u32, turn: Option<&Turn>) -> AbortRegistration {
        self.reads.start_run(conflict_count == 0 && turn.is_none_or(|turn| turn.kind == TurnKind::Shared));
        self.writes = turn.map(|turn| turn.view.writes.clone()).unwrap_or_default();
        self.has_earlier_writes = !self.writes.is_empty();
        self.mutations.clear();
        self.value_error = None;
        (self.expects_rejection, self.read_count, self.read_error) = (false, 0, None);
        let registration;
        (self.abort_handle, registration) = AbortHandle::new_pair();
        registration
    }

    /// Returns the writes with one check for each read, or the limit that they violate.
    fn finish_run(&mut self) -> Result<Run, InvalidRequest> {
        let bundle =
            Bundle { checks: self.reads.build_checks(), mutations: std::mem::take(&mut self.mutations) };
        if !bundle.mutations.is_empty() {
            if bundle.checks.len() > MAX_CHECK_COUNT {
                return Err(InvalidRequest::new_too_large(format!(
                    "the transaction writes and has read {} keys and range pages, expected at most {MAX_CHECK_COUNT}",
                    bundle.checks.len()
                )));
            }
            bundle.validate_limits()?;
            self.value_error.take().map_or(Ok(()), Err)?;
        }
        let (reads, footprint) = (self.reads.list_checked_reads(), Footprint::from_bundle(&bundle));
        Ok(Run { bundle, reads, footprint, expects_rejection: self.expects_rejection })
    }
}
