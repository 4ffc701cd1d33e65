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
use std::time::Duration;

use foldhash::HashMap;
use futures::future::join_all;
use kuroshio_proto::limits::MAX_CHECK_COUNT;
use kuroshio_proto::{Bundle, KeyRange, Mutation, ReadRequest, Rejection, RejectionReason};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::batch::{Batch, BatchView, Run, RunIndexes};
use super::footprint::Footprint;
use super::read_set::CheckedRead;
use crate::{CommitOutcome, Database, NotCommitted};

/// The time after which a group starts no further turn, and the initial limit of one turn.
const TURN_TIMEOUT: Duration = Duration::from_secs(1);

/// The scheduling parameters of a call.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    /// Calls take their turns in this order.
    start_time: Instant,
    /// Doubles when it is exceeded, so that a slow function completes a turn.
    turn_timeout: Duration,
}

impl Ticket {
    pub(super) fn new() -> Self {
        Self { start_time: Instant::now(), turn_timeout: TURN_TIMEOUT }
    }
}

/// The permission to append one run to a batch. Dropping it passes the turn to the next call.
pub(super) struct Turn {
    pub(super) view: BatchView,
    /// The ranges of the call's previous run in which the client has written since.
    pub(super) stale_ranges: Vec<KeyRange>,
    /// Whether the run gets a bundle of its own, because it may be rejected.
    pub(super) is_separate: bool,
    sender: oneshot::Sender<TurnResult>,
}

enum TurnResult {
    Run(Run, oneshot::Sender<RunDecision>),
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
    fn request_repetition(self, rejection: Option<Rejection>, is_conflict: bool) -> Waiter {
        let (Self { ticket, footprint, sender: decision_sender }, (sender, turn)) =
            (self, oneshot::channel());
        let _ = decision_sender.send(RunDecision::Repeat { rejection, is_conflict, turn });
        Waiter { ticket, footprint, is_separate: false, stale_ranges: Vec::new(), sender }
    }
}

/// A call that awaits its turn.
struct Waiter {
    ticket: Ticket,
    /// That of its latest run with writes, which predicts the next.
    footprint: Footprint,
    /// Whether its next run gets a bundle of its own, because it may be rejected or only reads. Such calls do not block each other.
    is_separate: bool,
    stale_ranges: Vec<KeyRange>,
    sender: oneshot::Sender<Turn>,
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
}

impl Queue {
    fn is_blocked(&self, footprint: &Footprint) -> bool {
        self.claimed.has_conflict(footprint) || self.awaited.has_conflict(footprint)
    }

    fn append_waiter(&mut self, waiter: Waiter) {
        self.awaited.add_footprint(&waiter.footprint);
        self.waiters.push(waiter);
    }

    fn create_group(&mut self, database: &Database, claim: Footprint, is_separate: bool) -> Group {
        self.group_count += 1;
        self.claimed.add_footprint(&claim);
        Group { database: database.clone(), claim, is_separate, batch: Batch::default(), members: Vec::new() }
    }

    /// Starts the waiters that conflict with no claim, and with no earlier waiter that stays blocked.
    fn start_waiters(&mut self, database: &Database) {
        let mut waiters = std::mem::take(&mut self.waiters);
        self.awaited = Footprint::default();
        waiters.retain(|waiter| !waiter.sender.is_closed());
        waiters.sort_by_key(|waiter| waiter.ticket.start_time);
        let is_oldest_separate = waiters.first().is_some_and(|waiter| waiter.is_separate);
        for is_separate in [is_oldest_separate, !is_oldest_separate] {
            let mut unblocked = VecDeque::new();
            for waiter in waiters.extract_if(.., |waiter| waiter.is_separate == is_separate) {
                match self.is_blocked(&waiter.footprint) {
                    true => self.append_waiter(waiter),
                    false => unblocked.push_back(waiter),
                }
            }
            while !unblocked.is_empty() {
                let waiters =
                    VecDeque::from_iter(unblocked.drain(..if is_separate { 1 } else { unblocked.len() }));
                let mut claim = Footprint::default();
                waiters.iter().for_each(|waiter| claim.add_footprint(&waiter.footprint));
                let group = self.create_group(database, claim, is_separate);
                database.client.0.transaction_queues.runtime.spawn(group.grant_turns(waiters));
            }
        }
    }
}

/// The name of a database, and the incarnation to which its handle is bound.
type QueueKey = (Arc<str>, Option<u64>);

pub(crate) struct TransactionQueues {
    queues: Mutex<HashMap<QueueKey, Queue>>,
    runtime: Handle,
}

impl TransactionQueues {
    pub(crate) fn new() -> Self {
        Self { queues: Mutex::default(), runtime: Handle::current() }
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
    let (sender, turn) = oneshot::channel();
    update_queue(database, |queue| {
        queue.append_waiter(Waiter {
            ticket,
            footprint,
            is_separate: true,
            stale_ranges: Vec::new(),
            sender,
        });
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
            turn.sender.send(TurnResult::Run(run, sender)).inspect_err(|_| ticket.turn_timeout *= 2)
        }
        None => Err(TurnResult::Run(run, sender)),
    };
    if let Err(TurnResult::Run(run, sender)) = result {
        let member = Member { ticket: *ticket, footprint: run.footprint.clone(), sender };
        update_queue(database, |queue| {
            let is_blocked = queue.is_blocked(&run.footprint);
            if is_blocked || must_repeat {
                queue.append_waiter(member.request_repetition(None, has_turn));
                if !is_blocked {
                    queue.start_waiters(database);
                }
            } else {
                let mut group = queue.create_group(database, run.footprint.clone(), false);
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
    is_separate: bool,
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
            && let Some(Waiter { ticket, footprint, stale_ranges, is_separate, sender: turn_sender }) =
                waiters.pop_front()
        {
            let (sender, mut receiver) = oneshot::channel();
            let BatchView { reads, writes } = &self.batch.view;
            let view = BatchView { reads: [&shared_reads[..], reads].concat(), writes: writes.clone() };
            let _ = turn_sender.send(Turn { view, stale_ranges, is_separate, sender });
            let result = timeout(ticket.turn_timeout, &mut receiver).await.map(Result::ok);
            receiver.close();
            let (run, sender) = match result.unwrap_or_else(|_| receiver.try_recv().ok()) {
                Some(TurnResult::Run(run, sender)) => (run, sender),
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
            if self.is_separate {
                self.append_run(run, member);
            } else if has_writes && run.expects_rejection {
                deferred.push(Waiter { is_separate: true, ..member.request_repetition(None, false) });
            } else if has_writes && !self.batch.can_append(&run) {
                deferred.push(member.request_repetition(None, false));
                break;
            } else if has_writes && self.extend_claim(&run.footprint) {
                self.append_run(run, member);
            } else {
                deferred.push(member.request_repetition(None, false));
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

    /// Adds `footprint` to the claim, unless it conflicts with that of another group.
    fn extend_claim(&mut self, footprint: &Footprint) -> bool {
        update_queue(&self.database, |queue| {
            let is_free = queue.claimed.count_conflicts(footprint) == self.claim.count_conflicts(footprint);
            if is_free {
                queue.claimed.add_footprint(footprint);
                self.claim.add_footprint(footprint);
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
        update_queue(&self.database, |queue| {
            let waiter_count = queue.waiters.len();
            for (member, indexes) in self.members.into_iter().zip(indexes) {
                let Some(outcome) = &outcome else { break };
                if let Some(waiter) = send_decision(member, outcome, indexes, self.is_separate) {
                    queue.append_waiter(waiter);
                }
            }
            queue.group_count -= 1;
            queue.claimed.remove_footprint(&self.claim);
            if queue.waiters.len() > waiter_count || queue.awaited.has_conflict(&self.claim) {
                if !matches!(outcome.as_deref(), Some(CommitOutcome::NotCommitted(_))) {
                    for waiter in &mut queue.waiters {
                        waiter.stale_ranges.extend(waiter.footprint.iter_overwritten_ranges(&self.claim));
                    }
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
    is_separate: bool,
) -> Option<Waiter> {
    match &**outcome {
        CommitOutcome::NotCommitted(NotCommitted::Rejected(rejection))
            if rejection.reason == RejectionReason::CheckFailed =>
        {
            let rejection = indexes.select_failed_checks(rejection);
            let is_conflict = !is_separate && !rejection.failed_checks.is_empty();
            Some(member.request_repetition(Some(rejection), is_conflict))
        }
        // The failure of a shared bundle may follow from the writes of another run, which have not committed.
        CommitOutcome::NotCommitted(cause) if indexes.is_shared => {
            let is_separate = match cause {
                NotCommitted::Rejected(Rejection { mutation_index: Some(index), .. }) => {
                    indexes.contains_mutation(*index)
                }
                _ => true,
            };
            Some(Waiter { is_separate, ..member.request_repetition(None, false) })
        }
        _ => {
            let _ = member.sender.send(RunDecision::Finished(outcome.clone(), indexes));
            None
        }
    }
}
