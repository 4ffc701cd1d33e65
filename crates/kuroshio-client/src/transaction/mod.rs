//! Optimistic read-then-write transactions on top of one-shot bundles.
//!
//! A run of the caller's function reads from the client's cache where it can, and buffers its writes. It then
//! commits once, with a check for everything that it read. A failed check carries the key's current value, so
//! the next run needs no read. A run that has nothing to commit validates its reads instead. Hence every result
//! that the caller sees, errors included, comes from a run whose reads were one snapshot that was current
//! during the call. The [`queue`] orders and combines the commits that would conflict with each other.

mod batch;
mod cache;
mod footprint;
mod queue;
mod read_set;
mod write_set;

use std::time::Duration;

use futures::future::{self, AbortHandle, AbortRegistration, Abortable, OptionFuture};
use kuroshio_proto::limits::{MAX_CHECK_COUNT, MAX_READ_ENTRY_COUNT};
use kuroshio_proto::{
    Bounds, Bundle, Commit, CounterOperation, Expiry, InvalidRequest, Key, KeyRange, Mutation, RangeRead,
    Rejection, RequestError, RequestId, Unknown, Value,
};
use tokio::sync::oneshot;
use tokio::time::sleep;

use batch::Run;
use cache::canonicalize_value;
pub(crate) use cache::{CacheUpdate, ValueCache};
use footprint::Footprint;
pub(crate) use queue::TransactionQueues;
use queue::{RunDecision, Ticket, Turn, request_turn, submit_run};
use read_set::ReadSet;
use write_set::WriteSet;

use crate::builder::convert_to_expiry;
use crate::retry::draw_backoff;
use crate::{CommitOutcome, Database, NotCommitted};

/// A stale cache explains the first conflict. Later ones mean contention, which a random delay reduces.
const UNDELAYED_RUN_COUNT: u32 = 3;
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
    mutations: Vec<Mutation>,
    /// Whether a counter update fails on the value that the client has last seen.
    expects_rejection: bool,
    /// Ends the transaction even if the function ignores the error.
    read_error: Option<RequestError>,
    read_count: u64,
    /// Drops the future of the run.
    abort_handle: AbortHandle,
}

impl Transaction {
    /// Counts a read. It does not return if it discards the run.
    async fn begin_read(&mut self) -> Result<(), RequestError> {
        self.read_count += 1;
        if self.read_count >= FIRST_VALIDATION_READ_COUNT
            && self.read_count.is_power_of_two()
            && !self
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
        self.append_mutation(Mutation::Set { key, value: canonicalize_value(value), expiry });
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
        self.reads.start_run(conflict_count);
        self.writes = turn.map(|turn| turn.view.writes.clone()).unwrap_or_default();
        self.mutations.clear();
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
        }
        let (reads, footprint) = (self.reads.list_checked_reads(), Footprint::from_bundle(&bundle));
        Ok(Run { bundle, reads, footprint, expects_rejection: self.expects_rejection })
    }
}

impl Database {
    /// Runs `function` as a strictly serializable transaction, and runs it again after a conflict.
    ///
    /// It costs one round trip if the client's cache holds the current value of each key that it reads, and two
    /// if the cache is cold or stale. A run may see stale or mutually inconsistent values, and is then discarded,
    /// so `function` must have no other effects. It is never run again while an earlier run can still commit.
    /// A run that writes may read at most 100 keys and range pages.
    ///
    /// Calls of one client that would conflict with each other wait, run in turn, and share one commit.
    pub async fn transact<T, E>(
        &self,
        mut function: impl AsyncFnMut(&mut Transaction) -> Result<T, E>,
    ) -> Result<TransactionOutput<T>, TransactionError<E>> {
        let max_run_count = self.client.0.config.max_transaction_run_count.max(1);
        let mut transaction = Transaction {
            reads: ReadSet::new(self.clone()),
            writes: WriteSet::default(),
            mutations: Vec::new(),
            expects_rejection: false,
            read_error: None,
            read_count: 0,
            abort_handle: AbortHandle::new_pair().0,
        };
        let (mut ticket, mut next_turn) = (Ticket::new(), None::<oneshot::Receiver<Turn>>);
        let (mut conflict_count, mut has_conflicted, mut invalidated_checks) = (0, false, None);
        let mut had_separate_turn = false;
        loop {
            if has_conflicted {
                conflict_count += 1;
                if conflict_count == max_run_count {
                    return Err(TransactionError::TooManyConflicts(max_run_count));
                }
                if let Some(failure_count) = conflict_count.checked_sub(UNDELAYED_RUN_COUNT) {
                    next_turn = None;
                    sleep(draw_backoff(failure_count)).await;
                    // What the last rejection carried is stale after the delay.
                    transaction.reads.refresh_reads().await.map_err(TransactionError::Read)?;
                }
            }
            has_conflicted = true;
            if let Some(checks) = invalidated_checks.take() {
                let footprint = Footprint::from_bundle(&Bundle { checks, mutations: Vec::new() });
                next_turn = Some(request_turn(self, ticket, footprint));
            }
            let mut turn = OptionFuture::from(next_turn.take()).await.and_then(Result::ok);
            if let Some(turn) = &turn {
                transaction.reads.start_turn(turn);
                // A later validation of a rejected run would conflict with the next batch.
                if turn.is_separate {
                    had_separate_turn = true;
                    let _ = transaction.reads.refresh_reads().await;
                }
            }
            let registration = transaction.start_run(conflict_count, turn.as_ref());
            let Ok(result) = Abortable::new(function(&mut transaction), registration).await else { continue };
            let mut result = match (transaction.read_error.take(), result) {
                // A stale value can lead to an invalid key.
                (Some(error @ RequestError::Invalid(_)), _) => Err(TransactionError::Read(error)),
                (Some(error), _) => return Err(TransactionError::Read(error)),
                (None, result) => result.map_err(TransactionError::Aborted),
            };
            let mut run = None;
            if result.is_ok() && !transaction.mutations.is_empty() {
                match transaction.finish_run() {
                    Ok(valid_run) => run = Some(valid_run),
                    Err(error) => result = Err(TransactionError::NotCommitted(NotCommitted::Invalid(error))),
                }
            }
            // No read can validate a result that follows from the uncommitted writes of other calls.
            if run.is_none() && turn.as_ref().is_some_and(|turn| !turn.view.writes.is_empty()) {
                transaction.mutations.clear();
                run = transaction.finish_run().ok();
            }
            if let Some(run) = run {
                let is_outdated = transaction.reads.is_outdated();
                let (outcome, indexes) =
                    match submit_run(self, &mut ticket, turn.take(), run, is_outdated).await {
                        RunDecision::Finished(outcome, indexes) => (outcome, indexes),
                        RunDecision::Repeat { rejection, is_conflict, turn } => {
                            rejection.inspect(|rejection| transaction.reads.apply_rejection(rejection));
                            (has_conflicted, next_turn) = (is_conflict, Some(turn));
                            continue;
                        }
                    };
                let Some(outcome) = transaction.reads.resolve_outcome(outcome).await else { continue };
                match indexes.select_results(&outcome) {
                    CommitOutcome::Committed(commit) => {
                        return result.map(|value| TransactionOutput { value, commit: Some(commit) });
                    }
                    CommitOutcome::Unknown { request_id, cause } => {
                        return Err(TransactionError::Unknown { request_id, cause });
                    }
                    // A mutation is evaluated only after all checks have held.
                    CommitOutcome::NotCommitted(
                        cause @ NotCommitted::Rejected(Rejection { mutation_index: Some(_), .. }),
                    ) => return Err(TransactionError::NotCommitted(cause)),
                    CommitOutcome::NotCommitted(cause) => result = Err(TransactionError::NotCommitted(cause)),
                }
            } else if let Some(turn) = turn.take_if(|turn| !turn.is_separate) {
                turn.share_reads(&mut ticket, transaction.reads.list_checked_reads());
            }
            // Only a separate turn excludes the client's own commits, so a call gets one before a validation can fail it.
            has_conflicted = had_separate_turn || conflict_count + 1 < max_run_count;
            // A stale cache explains the first failed validation, whose result the next run uses.
            invalidated_checks =
                (conflict_count > 0 || !has_conflicted).then(|| transaction.reads.build_checks());
            let is_valid = transaction.reads.validate_reads().await.map_err(TransactionError::Read)?;
            turn.into_iter().for_each(|turn| turn.share_reads(&mut ticket, Vec::new()));
            if is_valid {
                return result.map(|value| TransactionOutput { value, commit: None });
            }
        }
    }
}
