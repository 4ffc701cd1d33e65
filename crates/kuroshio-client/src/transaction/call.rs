//! The runs of one call of `transact`. Every repetition increments `conflict_count` or `deferral_count`, and both are bounded.

use std::ops::ControlFlow::{self, Break, Continue};

use futures::future::Abortable;
use kuroshio_proto::{ReadRequest, Rejection, RequestError};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::footprint::Footprint;
use super::queue::{
    CallRegistration, EXCLUSIVE_DEFERRAL_COUNT, RunDecision, Ticket, Turn, TurnKind, request_turn, submit_run,
};
use super::{Transaction, TransactionError, TransactionOutput};
use crate::retry::draw_backoff;
use crate::{CommitOutcome, Database, NotCommitted};

/// A stale cache explains the first conflict. Later ones mean contention, which a random delay reduces.
const UNDELAYED_RUN_COUNT: u32 = 3;

type CallResult<T, E> = Result<TransactionOutput<T>, TransactionError<E>>;

/// The reason that a run has not decided its call.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    /// The client's other calls, which count as no conflict.
    Deferral,
    Commit,
    Validation,
}

struct Repetition {
    cause: Cause,
    footprint: Footprint,
    /// The next turn, if the call already waits for one.
    turn: Option<oneshot::Receiver<Turn>>,
}

impl Repetition {
    fn new(cause: Cause, footprint: Footprint) -> Self {
        Self { cause, footprint, turn: None }
    }
}

/// What the runs of one call share.
struct Call<'a> {
    database: &'a Database,
    transaction: Transaction,
    registration: CallRegistration,
    ticket: Ticket,
    conflict_count: u32,
    /// The claim and the ticket at the start of the current run, if its turn is protected.
    protection: Option<(Footprint, Ticket)>,
}

impl Call<'_> {
    /// In an outage every earlier turn times out, so a read after each `total_timeout` can fail the call.
    async fn wait_for_turn(&self, turn: oneshot::Receiver<Turn>) -> Result<Option<Turn>, RequestError> {
        let probe_database = async {
            loop {
                sleep(self.database.client.0.config.total_timeout).await;
                self.database.read(ReadRequest::default()).await?;
            }
        };
        tokio::select! {
            biased;
            turn = turn => Ok(turn.ok()),
            result = probe_database => result,
        }
    }

    async fn start_turn(&mut self, turn: &Turn) {
        self.transaction.reads.start_turn(turn);
        if turn.kind == TurnKind::Protected {
            self.protection = Some((turn.footprint.clone(), self.ticket));
        }
        // A later validation of a rejected run would conflict with the next batch.
        if turn.kind != TurnKind::Shared {
            let _ = self.transaction.reads.refresh_reads().await;
        }
    }

    /// Ends `turn` after a validation during the run has discarded it.
    fn discard_run(&mut self, turn: Option<Turn>) -> Repetition {
        let repetition = match &turn {
            Some(turn) if self.transaction.has_earlier_writes => {
                Repetition::new(Cause::Deferral, turn.footprint.clone())
            }
            _ => Repetition::new(Cause::Validation, Footprint::from_reads(&self.transaction.validated_reads)),
        };
        turn.into_iter().for_each(|turn| turn.share_reads(&mut self.ticket, Vec::new()));
        repetition
    }

    /// Commits or validates the run whose function has returned `result`, and ends `turn`.
    async fn finish_run<T, E>(
        &mut self,
        result: Result<T, E>,
        mut turn: Option<Turn>,
    ) -> ControlFlow<CallResult<T, E>, Repetition> {
        let Self { database, transaction, ticket, .. } = self;
        let mut result = match (transaction.read_error.take(), result) {
            // A stale value can lead to an invalid key.
            (Some(error @ RequestError::Invalid(_)), _) => Err(TransactionError::Read(error)),
            (Some(error), _) => return Break(Err(TransactionError::Read(error))),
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
        if run.is_none() && transaction.has_earlier_writes {
            transaction.mutations.clear();
            run = transaction.finish_run().ok();
        }
        let checked_reads = transaction.reads.list_checked_reads();
        if let Some(run) = run {
            let is_outdated = transaction.reads.is_outdated();
            let (outcome, indexes) = match submit_run(database, ticket, turn.take(), run, is_outdated).await {
                RunDecision::Finished(outcome, indexes) => (outcome, indexes),
                RunDecision::Repeat { rejection, is_conflict, mut footprint, turn } => {
                    rejection.inspect(|rejection| transaction.reads.apply_rejection(rejection));
                    footprint.add_footprint(&Footprint::from_reads(&checked_reads));
                    let cause = if is_conflict { Cause::Commit } else { Cause::Deferral };
                    return Continue(Repetition { cause, footprint, turn: Some(turn) });
                }
            };
            let Some(outcome) = transaction.reads.resolve_outcome(outcome).await else {
                return Continue(Repetition::new(Cause::Commit, Footprint::from_reads(&checked_reads)));
            };
            match indexes.select_results(&outcome) {
                CommitOutcome::Committed(commit) => {
                    return Break(result.map(|value| TransactionOutput { value, commit: Some(commit) }));
                }
                CommitOutcome::Unknown { request_id, cause } => {
                    return Break(Err(TransactionError::Unknown { request_id, cause }));
                }
                // A mutation is evaluated only after all checks have held.
                CommitOutcome::NotCommitted(
                    cause @ NotCommitted::Rejected(Rejection { mutation_index: Some(_), .. }),
                ) => return Break(Err(TransactionError::NotCommitted(cause))),
                CommitOutcome::NotCommitted(cause) => result = Err(TransactionError::NotCommitted(cause)),
            }
        } else if let Some(turn) = turn.take_if(|turn| turn.kind == TurnKind::Shared) {
            turn.share_reads(ticket, checked_reads.clone());
        }
        let validation = transaction.reads.validate_reads().await;
        turn.into_iter().for_each(|turn| turn.share_reads(ticket, Vec::new()));
        match validation {
            Ok(true) => Break(result.map(|value| TransactionOutput { value, commit: None })),
            Ok(false) => Continue(Repetition::new(Cause::Validation, Footprint::from_reads(&checked_reads))),
            Err(error) => Break(Err(TransactionError::Read(error))),
        }
    }

    /// Counts `repetition`, and returns the turn of the next run if it needs one.
    async fn plan_next_run<E>(
        &mut self,
        Repetition { cause, footprint, mut turn }: Repetition,
    ) -> Result<Option<oneshot::Receiver<Turn>>, TransactionError<E>> {
        let max_run_count = self.database.client.0.config.max_transaction_run_count.max(1);
        let protection = self.protection.take();
        let may_defer = self.ticket.deferral_count <= EXCLUSIVE_DEFERRAL_COUNT;
        self.ticket.deferral_count += 1;
        if cause == Cause::Deferral && may_defer {
            return Ok(Some(turn.unwrap_or_else(|| request_turn(self.database, self.ticket, footprint))));
        }
        if self.conflict_count + 1 == max_run_count {
            drop(turn);
            let claim = self.plan_last_claim(protection, cause, footprint).filter(|_| may_defer);
            let claim = claim.ok_or(TransactionError::TooManyConflicts(max_run_count))?;
            return Ok(Some(request_turn(self.database, self.ticket, claim)));
        }
        self.conflict_count += 1;
        self.ticket.deferral_count = 0;
        // A stale cache explains the first failed validation, whose result the next run uses.
        let mut is_protected = cause == Cause::Validation && self.conflict_count > 1;
        if let Some(failure_count) = self.conflict_count.checked_sub(UNDELAYED_RUN_COUNT) {
            turn = None;
            is_protected |= self.conflict_count + 1 == max_run_count;
            sleep(draw_backoff(failure_count)).await;
            // What the last rejection carried is stale after the delay. A protected turn reads it again itself.
            if !is_protected {
                self.transaction.reads.refresh_reads().await.map_err(TransactionError::Read)?;
            }
        }
        Ok(turn.or_else(|| is_protected.then(|| request_turn(self.database, self.ticket, footprint))))
    }

    /// Handles the conflict that reaches `max_transaction_run_count`. Unless the client's other calls cannot have caused
    /// it, it returns the claim of a further run, which excludes them.
    fn plan_last_claim(
        &self,
        protection: Option<(Footprint, Ticket)>,
        cause: Cause,
        footprint: Footprint,
    ) -> Option<Footprint> {
        let client = &self.database.client.0;
        let has_concurrent_call = client.transaction_queues.has_concurrent_call(&self.registration);
        let Some((claim, earlier_ticket)) = protection else {
            // With a limit of 1, a stale cache would fail a call that only reads.
            return (has_concurrent_call || cause == Cause::Validation).then_some(footprint);
        };
        if !has_concurrent_call {
            return None;
        }
        if footprint.select_uncovered(&claim).has_reads() {
            return Some(Footprint::new_exclusive());
        }
        let turn_timeout = self.ticket.turn_timeout;
        (turn_timeout > earlier_ticket.turn_timeout && turn_timeout <= client.config.total_timeout)
            .then_some(claim)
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
        let mut call = Call {
            database: self,
            transaction: Transaction::new(self.clone()),
            registration: self.client.0.transaction_queues.register_call(),
            ticket: Ticket::new(),
            conflict_count: 0,
            protection: None,
        };
        let mut turn = None;
        loop {
            let registration = call.transaction.start_run(call.conflict_count, turn.as_ref());
            let repetition = match Abortable::new(function(&mut call.transaction), registration).await {
                Ok(result) => match call.finish_run(result, turn.take()).await {
                    Break(result) => return result,
                    Continue(repetition) => repetition,
                },
                Err(_) => call.discard_run(turn.take()),
            };
            if let Some(next_turn) = call.plan_next_run(repetition).await? {
                turn = call.wait_for_turn(next_turn).await.map_err(TransactionError::Read)?;
            }
            if let Some(turn) = &turn {
                call.start_turn(turn).await;
            }
        }
    }
}
