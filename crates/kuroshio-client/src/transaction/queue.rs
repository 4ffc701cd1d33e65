//! Keeps the transactions of one client from conflicting with each other.
//!
//! A commit in flight claims the footprint of its bundle. A run that conflicts with no claim and no waiting call commits
//! at once. Any other run is discarded, and its call waits. When a claim ends, the calls that it blocked form a group:
//! they run again, one turn each, and their runs commit as one [`Batch`].
//!
//! A task of the client drives each group, so a call that is dropped, slow or no longer polled blocks no other. The
//! checks of the bundle alone make a commit serializable; claims only avoid rejections.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use kuroshio_proto::limits::MAX_CHECK_COUNT;
use kuroshio_proto::{Bundle, Mutation, ReadRequest, Rejection, RejectionReason, UnknownReason};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::batch::{Batch, BatchView, Run, RunIndexes};
use super::footprint::{Footprint, KeySet};
use super::read_set::CheckedRead;
use crate::{CommitOutcome, Database, NotCommitted};

/// The time after which a group starts no further turn, and the initial limit of one turn.
const TURN_TIMEOUT: Duration = Duration::from_secs(1);
/// From this `deferral_count`, a call gets protected turns.
const PROTECTED_DEFERRAL_COUNT: u32 = 8;
/// From this one, they claim the whole database, so that nothing is left to defer the call.
pub(super) const EXCLUSIVE_DEFERRAL_COUNT: u32 = 16;

/// The scheduling parameters of a call.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    /// Calls take their turns in this order.
    start_time: Instant,
    /// Doubles when it is exceeded, so that a slow function completes a turn.
    pub(super) turn_timeout: Duration,
    /// The runs since the last counted conflict that were repeated because of the client's other calls.
    pub(super) deferral_count: u32,
}

impl Ticket {
    pub(super) fn new() -> Self {
        Self { start_time: Instant::now(), turn_timeout: TURN_TIMEOUT, deferral_count: 0 }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TurnKind {
    /// The run joins a batch.
    Shared,
    /// The run gets a bundle of its own, because it may be rejected. Such calls do not block each other.
    Separate,
    /// Likewise, but no other call writes what the call has claimed.
    Protected,
}

/// The permission to append one run to a batch. Dropping it passes the turn to the next call.
pub(super) struct Turn {
    pub(super) view: BatchView,
    /// What the call has claimed for this turn.
    pub(super) footprint: Footprint,
    /// The reads of `footprint` that the client has overwritten since.
    pub(super) stale_reads: KeySet,
    pub(super) kind: TurnKind,
    sender: oneshot::Sender<TurnResult>,
}

enum TurnResult {
    Run(Run, Ticket, oneshot::Sender<RunDecision>),
    Reads(Vec<CheckedRead>),
}

impl Turn {
    /// Ends the turn without a run. `reads` save the next call the same requests.
    pub(super) fn share_reads(self, ticket: &mut Ticket, mut reads: Vec<CheckedRead>) {
        reads.truncate(MAX_CHECK_COUNT);
        if self.sender.send(TurnResult::Reads(reads)).is_err() {
            ticket.turn_timeout *= 2;
        }
    }
}

pub(super) enum RunDecision {
    /// The outcome of the bundle that contained the run. It is a rejection only if the bundle had no other run.
    Finished(Arc<CommitOutcome>, RunIndexes),
    /// The run cannot commit, and its call waits for another turn.
    Repeat {
        /// The rejection, if the run's checks were evaluated.
        rejection: Option<Rejection>,
        /// Whether the run counts toward `max_transaction_run_count`.
        is_conflict: bool,
        footprint: Footprint,
        turn: oneshot::Receiver<Turn>,
    },
}

/// A call that awaits the decision on its run.
struct Member {
    ticket: Ticket,
    footprint: Footprint,
    sender: oneshot::Sender<RunDecision>,
}

impl Member {
    fn request_repetition(self, kind: TurnKind, rejection: Option<Rejection>, is_conflict: bool) -> Waiter {
        let Self { mut ticket, footprint, sender } = self;
        if is_conflict {
            ticket.deferral_count = 0;
        }
        let (waiter, turn) = Waiter::new(ticket, footprint.clone(), kind);
        let _ = sender.send(RunDecision::Repeat { rejection, is_conflict, footprint, turn });
        waiter
    }

    fn defer_run(self, kind: TurnKind) -> Waiter {
        self.request_repetition(kind, None, false)
    }
}

/// A call that awaits its turn.
struct Waiter {
    ticket: Ticket,
    /// What the call claims for its turn: normally that of its latest run with writes, which predicts the next.
    footprint: Footprint,
    kind: TurnKind,
    stale_reads: KeySet,
    sender: oneshot::Sender<Turn>,
}

impl Waiter {
    fn new(ticket: Ticket, footprint: Footprint, kind: TurnKind) -> (Self, oneshot::Receiver<Turn>) {
        let (footprint, kind) = match ticket.deferral_count {
            ..PROTECTED_DEFERRAL_COUNT => (footprint, kind),
            PROTECTED_DEFERRAL_COUNT..EXCLUSIVE_DEFERRAL_COUNT => (footprint, TurnKind::Protected),
            _ => (Footprint::new_exclusive(), TurnKind::Protected),
        };
        let (sender, turn) = oneshot::channel();
        (Self { ticket, footprint, kind, stale_reads: KeySet::default(), sender }, turn)
    }
}

/// The state of one database, which exists while it has a group.
#[derive(Default)]
struct Queue {
    group_count: usize,
    /// The sum of the groups' claims.
    claimed: Footprint,
    /// The sum of the waiters' footprints.
    awaited: Footprint,
    waiters: Vec<Waiter>,
    /// The separate bundles that may have committed in conflict with the claim of another.
    contended_commit_count: u64,
}

impl Queue {
    fn is_blocked(&self, footprint: &Footprint) -> bool {
        self.claimed.has_conflict(footprint) || self.awaited.has_conflict(footprint)
    }

    fn append_waiter(&mut self, waiter: Waiter) {
        self.awaited.add_footprint(&waiter.footprint);
        self.waiters.push(waiter);
    }

    fn create_group(&mut self, database: &Database, claim: Footprint, kind: TurnKind) -> Group {
        self.group_count += 1;
        self.claimed.add_footprint(&claim);
        Group {
            database: database.clone(),
            claim,
            kind,
            contended_commit_count: self.contended_commit_count,
            batch: Batch::default(),
            members: Vec::new(),
        }
    }

    /// Starts the waiters that conflict with no claim, and with no earlier waiter that stays blocked.
    fn start_waiters(&mut self, database: &Database) {
        let mut waiters = std::mem::take(&mut self.waiters);
        self.awaited = Footprint::default();
        waiters.retain(|waiter| !waiter.sender.is_closed());
        waiters.sort_by_key(|waiter| waiter.ticket.start_time);
        while let Some(kind) = waiters.first().map(|waiter| waiter.kind) {
            let mut unblocked = VecDeque::new();
            for waiter in waiters.extract_if(.., |waiter| waiter.kind == kind) {
                match self.is_blocked(&waiter.footprint) {
                    true => self.append_waiter(waiter),
                    false if kind == TurnKind::Protected => self.start_group(database, [waiter].into()),
                    false => unblocked.push_back(waiter),
                }
            }
            while !unblocked.is_empty() {
                let waiter_count = if kind == TurnKind::Separate { 1 } else { unblocked.len() };
                self.start_group(database, unblocked.drain(..waiter_count).collect());
            }
        }
    }

    fn start_group(&mut self, database: &Database, waiters: VecDeque<Waiter>) {
        let mut claim = Footprint::default();
        waiters.iter().for_each(|waiter| claim.add_footprint(&waiter.footprint));
        let group = self.create_group(database, claim, waiters[0].kind);
        database.client.0.transaction_queues.runtime.spawn(group.grant_turns(waiters));
    }
}

/// The name of a database, and the incarnation to which its handle is bound.
type QueueKey = (Arc<str>, Option<u64>);

pub(crate) struct TransactionQueues {
    queues: Mutex<HashMap<QueueKey, Queue>>,
    runtime: Handle,
    call_count: AtomicU64,
    /// Each unfinished call holds a reference.
    open_calls: Arc<()>,
}

/// Exists during one call.
pub(super) struct CallRegistration {
    _open_call: Arc<()>,
    index: u64,
    has_earlier_call: bool,
}

impl TransactionQueues {
    pub(crate) fn new() -> Self {
        Self {
            queues: Mutex::default(),
            runtime: Handle::current(),
            call_count: AtomicU64::new(0),
            open_calls: Arc::default(),
        }
    }

    pub(super) fn register_call(&self) -> CallRegistration {
        // In this order, every unfinished call with a lower index holds its reference.
        let open_call = self.open_calls.clone();
        let index = self.call_count.fetch_add(1, Ordering::SeqCst);
        CallRegistration { has_earlier_call: Arc::strong_count(&open_call) > 2, _open_call: open_call, index }
    }

    /// Returns whether another call of the client has run at any time during that of `registration`.
    pub(super) fn has_concurrent_call(&self, registration: &CallRegistration) -> bool {
        registration.has_earlier_call || self.call_count.load(Ordering::SeqCst) > registration.index + 1
    }
}

fn update_queue<T>(database: &Database, update: impl FnOnce(&mut Queue) -> T) -> T {
    let key = (database.name.clone(), database.incarnation);
    let mut queues = database.client.0.transaction_queues.queues.lock();
    let queue = queues.entry(key.clone()).or_default();
    let result = update(queue);
    if queue.group_count == 0 {
        assert!(queue.waiters.is_empty(), "{} calls wait without a group", queue.waiters.len());
        queues.remove(&key);
    }
    result
}

/// Returns a turn during which the client's other calls write nothing that `footprint` reads.
pub(super) fn request_turn(
    database: &Database,
    ticket: Ticket,
    footprint: Footprint,
) -> oneshot::Receiver<Turn> {
    let (waiter, turn) = Waiter::new(ticket, footprint, TurnKind::Protected);
    update_queue(database, |queue| {
        queue.append_waiter(waiter);
        queue.start_waiters(database);
    });
    turn
}

/// Commits `run`, alone or in the batch of its `turn`. `is_outdated` tells that the cache contradicts its reads. A run without
/// mutations is repeated after the batch that it has read from.
pub(super) async fn submit_run(
    database: &Database,
    ticket: &mut Ticket,
    turn: Option<Turn>,
    run: Run,
    is_outdated: bool,
) -> RunDecision {
    let (sender, decision) = oneshot::channel();
    let has_turn = turn.is_some();
    let must_repeat = is_outdated || turn.as_ref().is_some_and(|turn| !turn.view.writes.is_empty());
    let result = match turn {
        Some(turn) => {
            turn.sender.send(TurnResult::Run(run, *ticket, sender)).inspect_err(|_| ticket.turn_timeout *= 2)
        }
        None => Err(TurnResult::Run(run, *ticket, sender)),
    };
    if let Err(TurnResult::Run(run, _, sender)) = result {
        let member = Member { ticket: *ticket, footprint: run.footprint.clone(), sender };
        update_queue(database, |queue| {
            let is_blocked = queue.is_blocked(&run.footprint);
            if is_blocked || must_repeat {
                queue.append_waiter(member.request_repetition(TurnKind::Shared, None, has_turn));
                if !is_blocked {
                    queue.start_waiters(database);
                }
            } else {
                let mut group = queue.create_group(database, run.footprint.clone(), TurnKind::Shared);
                group.append_run(run, member);
                database.client.0.transaction_queues.runtime.spawn(group.commit_batch());
            }
        });
    }
    decision.await.expect("the runtime of the client has ended during a call")
}

struct Group {
    database: Database,
    claim: Footprint,
    kind: TurnKind,
    /// That of the queue at the start of the group.
    contended_commit_count: u64,
    batch: Batch,
    /// One element per run of `batch`.
    members: Vec<Member>,
}

impl Group {
    fn append_run(&mut self, run: Run, member: Member) {
        self.batch.append_run(run);
        self.members.push(member);
    }

    async fn grant_turns(mut self, mut waiters: VecDeque<Waiter>) {
        let (start_time, mut deferred, mut shared_reads) = (Instant::now(), Vec::new(), Vec::new());
        while (self.members.is_empty() || start_time.elapsed() < TURN_TIMEOUT)
            && let Some(Waiter { ticket, footprint, stale_reads, kind, sender: turn_sender }) =
                waiters.pop_front()
        {
            let (sender, mut receiver) = oneshot::channel();
            let BatchView { reads, writes } = &self.batch.view;
            let view = BatchView { reads: [&shared_reads[..], reads].concat(), writes: writes.clone() };
            let _ = turn_sender.send(Turn { view, footprint: footprint.clone(), stale_reads, kind, sender });
            let result = timeout(ticket.turn_timeout, &mut receiver).await.map(Result::ok);
            receiver.close();
            let (run, ticket, sender) = match result.unwrap_or_else(|_| receiver.try_recv().ok()) {
                Some(TurnResult::Run(run, ticket, sender)) => (run, ticket, sender),
                Some(TurnResult::Reads(reads)) => {
                    shared_reads = reads;
                    continue;
                }
                None => continue,
            };
            shared_reads.clone_from(&run.reads);
            let has_writes = !run.bundle.mutations.is_empty();
            let member = Member {
                ticket,
                footprint: if has_writes { run.footprint.clone() } else { footprint },
                sender,
            };
            if has_writes && run.expects_rejection && self.members.len() + waiters.len() > 0 {
                deferred.push(member.defer_run(TurnKind::Separate));
            } else if has_writes && !self.batch.can_append(&run) {
                deferred.push(member.defer_run(TurnKind::Shared));
                break;
            } else if has_writes && self.extend_claim(&run.footprint) {
                self.append_run(run, member);
            } else {
                deferred.push(member.defer_run(TurnKind::Shared));
            }
        }
        let mut claim = Footprint::default();
        self.members.iter().for_each(|member| claim.add_footprint(&member.footprint));
        update_queue(&self.database, |queue| {
            queue.claimed.add_footprint(&claim);
            queue.claimed.remove_footprint(&std::mem::replace(&mut self.claim, claim));
            queue.waiters.extend(deferred.into_iter().chain(waiters));
            queue.start_waiters(&self.database);
        });
        self.commit_batch().await;
    }

    /// Adds `footprint` to the claim, unless its new part conflicts with that of another group.
    fn extend_claim(&mut self, footprint: &Footprint) -> bool {
        let extension = footprint.select_uncovered(&self.claim);
        update_queue(&self.database, |queue| {
            let is_free = queue.claimed.count_conflicts(&extension) == self.claim.count_conflicts(&extension);
            if is_free {
                queue.claimed.add_footprint(&extension);
                self.claim.add_footprint(&extension);
            }
            is_free
        })
    }

    async fn commit_batch(mut self) {
        let (bundle, indexes) = std::mem::take(&mut self.batch).build_bundle();
        let counter_read = (self.members.len() > 1).then(|| build_counter_read(&bundle));
        let outcome = tokio::select! {
            biased;
            _ = join_all(self.members.iter_mut().map(|member| member.sender.closed())) => None,
            outcome = self.database.commit(bundle) => Some(Arc::new(outcome)),
        };
        if let Some(CommitOutcome::NotCommitted(NotCommitted::Rejected(rejection))) = outcome.as_deref()
            && rejection.mutation_index.is_some()
            && let Some(request) = counter_read
        {
            // With the counters in the cache, the next turns find every run that would be rejected, and not only the first.
            let _ = self.database.read(request).await;
        }
        // After a cancellation, a run that only deletes can be repeated without the others.
        let mut recorded = None;
        if let Some(CommitOutcome::Unknown { request_id, cause }) = outcome.as_deref()
            && matches!(cause.reason, UnknownReason::DiskFull | UnknownReason::RequestIdQuotaExceeded)
            && indexes.iter().any(|indexes| indexes.is_shared && indexes.has_only_deletions)
        {
            recorded = Some(Arc::new(self.database.cancel(request_id.clone()).await));
        }
        update_queue(&self.database, |queue| {
            queue.group_count -= 1;
            queue.claimed.remove_footprint(&self.claim);
            let may_have_committed = !matches!(outcome.as_deref(), Some(CommitOutcome::NotCommitted(_)));
            let is_separate = self.kind == TurnKind::Separate;
            let is_contended = is_separate && queue.claimed.has_conflict(&self.claim);
            let may_have_own_conflict =
                is_contended || is_separate && queue.contended_commit_count > self.contended_commit_count;
            queue.contended_commit_count += u64::from(is_contended && may_have_committed);
            let waiter_count = queue.waiters.len();
            for (member, indexes) in self.members.into_iter().zip(indexes) {
                let recorded = recorded.as_ref().filter(|recorded| match ***recorded {
                    CommitOutcome::Committed(_) => true,
                    CommitOutcome::NotCommitted(_) => indexes.has_only_deletions,
                    CommitOutcome::Unknown { .. } => false,
                });
                let Some(outcome) = recorded.or(outcome.as_ref()) else { break };
                if let Some(waiter) = send_decision(member, outcome, indexes, may_have_own_conflict) {
                    queue.append_waiter(waiter);
                }
            }
            if queue.waiters.len() > waiter_count || queue.awaited.has_conflict(&self.claim) {
                for waiter in queue.waiters.iter_mut().filter(|_| may_have_committed) {
                    waiter.stale_reads.insert_overwritten_reads(&waiter.footprint, &self.claim);
                }
                queue.start_waiters(&self.database);
            }
        });
    }
}

fn build_counter_read(bundle: &Bundle) -> ReadRequest {
    let keys = bundle.mutations.iter().filter_map(|mutation| match mutation {
        Mutation::Counter { key, .. } => Some(key.clone()),
        _ => None,
    });
    ReadRequest { keys: keys.collect(), ..ReadRequest::default() }
}

/// Returns the call of `member` if it needs another turn.
fn send_decision(
    member: Member,
    outcome: &Arc<CommitOutcome>,
    indexes: RunIndexes,
    may_have_own_conflict: bool,
) -> Option<Waiter> {
    match &**outcome {
        CommitOutcome::NotCommitted(NotCommitted::Rejected(rejection))
            if rejection.reason == RejectionReason::CheckFailed =>
        {
            let rejection = indexes.select_failed_checks(rejection);
            let is_conflict = !may_have_own_conflict && !rejection.failed_checks.is_empty();
            Some(member.request_repetition(TurnKind::Shared, Some(rejection), is_conflict))
        }
        // The failure of a shared bundle may follow from the writes of another run, which have not committed.
        CommitOutcome::NotCommitted(cause) if indexes.is_shared => {
            let is_suspect = match cause {
                NotCommitted::Rejected(Rejection { mutation_index: Some(index), .. }) => {
                    indexes.contains_mutation(*index)
                }
                _ => true,
            };
            Some(member.defer_run(if is_suspect { TurnKind::Separate } else { TurnKind::Shared }))
        }
        _ => {
            let _ = member.sender.send(RunDecision::Finished(outcome.clone(), indexes));
            None
        }
    }
}
