//! Deletes and creates one database again and again, under load and at a small size quota.
//!
//! The history checker models neither deletion nor quotas. This workload checks that sequence numbers continue, that
//! no key outlives a deletion, that no outcome outlives a creation, and that the outcome of a request
//! changes only by an erasure, or if its id is permanent and a deletion lies in between. No value outlives its erasure.
//! A deletion may proceed only once a following backup has stored every acknowledged commit.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use kuroshio_checker::{Generator, GeneratorOptions, are_equal_except_for_erasures, has_covered_value};
use kuroshio_proto::{
    BackupPass, Bundle, Consistency, DatabaseSettings, Operation, OperationResult, Outcome, RequestId,
    Response, Route,
};
use rand::Rng;

use crate::random::{Draw, Random};
use crate::{ClusterHandle, DatabaseClient, Simulation, TaskResult};

const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_SIZE_BYTES: u64 = 600;
/// The time after the start of a listing for which every leader must wait for its backup.
const LISTING_INTERVAL_US: u64 = 4_000_000;
const MAX_LISTING_COUNT: u64 = 8;

pub(crate) struct LifecycleWorkload {
    is_stopped: Rc<Cell<bool>>,
    task: TaskResult<()>,
}

struct Lifecycle {
    client: DatabaseClient,
    handle: ClusterHandle,
    random: RefCell<Random>,
    generator: RefCell<Generator>,
    /// The highest sequence number in any answer.
    last_sequence: Cell<u64>,
    /// The sequence numbers of the acknowledged deletions, in order.
    deletion_sequences: RefCell<Vec<u64>>,
    /// The last of `deletion_sequences` at the last acknowledged creation.
    creation_sequence: Cell<u64>,
    outcomes: RefCell<BTreeMap<RequestId, Outcome>>,
    sent_commits: RefCell<Vec<(RequestId, Bundle)>>,
    /// The acknowledged commits, each with its sequence number.
    committed_bundles: RefCell<Vec<(u64, Bundle)>>,
}

impl LifecycleWorkload {
    pub fn start(simulation: &mut Simulation, route: Route) -> Self {
        let (handle, is_stopped) = (simulation.get_handle(), Rc::new(Cell::new(false)));
        let mut random = handle.fork_random();
        let lifecycle = Lifecycle {
            client: DatabaseClient::new(simulation, route, DatabaseSettings::default()),
            // Without a model of the rows, the test of erasures cannot know a computed key.
            generator: RefCell::new(Generator::new(
                random.random(),
                GeneratorOptions { uses_expressions: false, ..GeneratorOptions::default() },
            )),
            random: RefCell::new(random),
            handle,
            last_sequence: Cell::new(0),
            deletion_sequences: RefCell::default(),
            creation_sequence: Cell::new(0),
            outcomes: RefCell::default(),
            sent_commits: RefCell::default(),
            committed_bundles: RefCell::default(),
        };
        Self { task: simulation.spawn_task(None, lifecycle.run_cycles(is_stopped.clone())), is_stopped }
    }

    /// Waits for the end of the current cycle, which liveness requires.
    pub fn finish_cycle(self, simulation: &mut Simulation) {
        self.is_stopped.set(true);
        simulation.wait_for_task(self.task);
    }
}

impl Lifecycle {
    async fn run_cycles(self, is_stopped: Rc<Cell<bool>>) {
        for revision in (1..).step_by(2).take_while(|_| !is_stopped.get()) {
            let settings = DatabaseSettings { max_size_bytes: MAX_SIZE_BYTES, ..DatabaseSettings::default() };
            join(self.change_state(Operation::Configure { revision, settings }), self.send_burst()).await;
            for _ in 0..3 {
                self.send_burst().await;
                let delay_us = self.random.borrow_mut().draw_logarithmic(10_000..=1_000_000);
                self.handle.sleep_for(Duration::from_micros(delay_us)).await;
            }
            if revision % 4 == 1 {
                self.close_followed_database(revision).await;
            }
            join(self.send_burst(), self.change_state(Operation::Delete { revision: revision + 1 })).await;
        }
    }

    /// Alternates between the listings of a backup, commits, and the `Close` of a deletion, until that succeeds.
    async fn close_followed_database(&self, revision: u64) {
        let database = self.client.get_route().database;
        let mut pass = BackupPass { backup_id: revision, number: 0, stored_number: 0, partition: None };
        let (mut stored_sequence, mut lease_end_us) = (0, 0);
        for number in 1..=MAX_LISTING_COUNT {
            pass.number = number;
            let (listing, start_us) =
                (Operation::FollowHeads { databases: vec![database], pass }, self.handle.get_time_us());
            if let Ok(Response::FollowedHeads { heads, .. }) =
                self.client.call_head_operation(listing, ATTEMPT_TIMEOUT).await
                && let [Some(head)] = heads[..]
            {
                (pass.stored_number, stored_sequence) = (number, head.position.sequence);
                lease_end_us = start_us + LISTING_INTERVAL_US;
            }
            self.send_burst().await;
            let (closure, last_sequence) =
                (Operation::Close { database, name: "game".into(), revision }, self.last_sequence.get());
            if self.client.call_head_operation(closure, ATTEMPT_TIMEOUT).await
                == Ok(Response::Closure { is_stored: true })
            {
                return assert!(
                    stored_sequence >= last_sequence || self.handle.get_time_us() > lease_end_us,
                    "lifecycle: a deletion proceeds at sequence {last_sequence}, but the backup ends at {stored_sequence}"
                );
            }
        }
    }

    async fn change_state(&self, operation: Operation) {
        let min_sequence = self.last_sequence.get();
        let result = self.client.clone().retry_operation(operation.clone(), ATTEMPT_TIMEOUT).await;
        let Ok(Response::Database(status)) = result else {
            panic!("lifecycle: {operation:?} returned {result:?}")
        };
        assert!(status.sequence >= min_sequence, "lifecycle: {status:?} precedes sequence {min_sequence}");
        self.last_sequence.update(|sequence| sequence.max(status.sequence));
        if matches!(operation, Operation::Delete { .. }) {
            self.deletion_sequences.borrow_mut().push(status.sequence);
        } else {
            self.creation_sequence.set(self.get_deletion_sequence());
        }
    }

    fn get_deletion_sequence(&self) -> u64 {
        self.deletion_sequences.borrow().last().copied().unwrap_or(0)
    }

    async fn send_burst(&self) {
        let operation_count = self.random.borrow_mut().random_range(1..=8);
        join_all((0..operation_count).map(|_| self.send_operation())).await;
    }

    async fn send_operation(&self) {
        let operation = self.generator.borrow_mut().generate_operation(self.handle.get_wall_ms());
        let (min_sequence, deletion_sequence) = (self.last_sequence.get(), self.get_deletion_sequence());
        let creation_sequence = self.creation_sequence.get();
        if let Operation::Commit { request_id, bundle, .. } = &operation {
            self.sent_commits.borrow_mut().push((request_id.clone(), bundle.clone()));
        }
        let result = self.client.clone().attempt_operation(operation.clone(), ATTEMPT_TIMEOUT).await;
        match (&operation, &result) {
            (Operation::Read(request), Ok(Response::Read(read)))
                if request.consistency == Consistency::Strong =>
            {
                let mut entries =
                    read.entries.iter().flatten().chain(read.ranges.iter().flat_map(|range| &range.entries));
                assert!(
                    read.sequence >= min_sequence
                        && entries.all(|entry| entry.versionstamp.sequence > deletion_sequence),
                    "lifecycle: {read:?} follows sequence {min_sequence} and the deletion at {deletion_sequence}"
                );
            }
            (Operation::Commit { request_id, .. } | Operation::Cancel(request_id), _) => {
                self.check_outcome(request_id, &result, creation_sequence)
            }
            _ => {}
        }
        if let Some(outcome) = result.as_ref().ok().and_then(Response::get_outcome) {
            self.check_erased_values(&operation, outcome, min_sequence);
            if let (Operation::Commit { bundle, .. }, Outcome::Committed(_)) = (operation, outcome) {
                self.committed_bundles.borrow_mut().push((outcome.get_sequence(), bundle));
            }
        }
        self.generator.borrow_mut().observe_result(&result);
    }

    /// Requires that `outcome` has no value that a later erasure up to `durable_sequence` covers.
    fn check_erased_values(&self, operation: &Operation, outcome: &Outcome, durable_sequence: u64) {
        // The bundle of a cancellation is unknown. Without it, only failed checks are examined.
        let bundle = match operation {
            Operation::Commit { bundle, .. } => bundle,
            _ => &Bundle::default(),
        };
        for (sequence, later_bundle) in self.committed_bundles.borrow().iter() {
            assert!(
                !(outcome.get_sequence() + 1..=durable_sequence).contains(sequence)
                    || !has_covered_value(outcome, bundle, later_bundle),
                "lifecycle: {operation:?} returned {outcome:?} after the erasure at sequence {sequence}"
            );
        }
    }

    fn check_outcome(&self, request_id: &RequestId, result: &OperationResult, creation_sequence: u64) {
        let Some(outcome) = result.as_ref().ok().and_then(Response::get_outcome) else { return };
        self.last_sequence.update(|sequence| sequence.max(outcome.get_sequence()));
        assert!(
            outcome.get_sequence() > creation_sequence,
            "lifecycle: request {request_id} returned {outcome:?} after the creation at {creation_sequence}"
        );
        // Bursts do not overlap, so `deletion_sequences` has every deletion that a creation has followed.
        let count_earlier_deletions = |outcome: &Outcome| {
            self.deletion_sequences.borrow().partition_point(|sequence| *sequence < outcome.get_sequence())
        };
        let commits = self.sent_commits.borrow();
        let differs_by_erasures = |previous| {
            let sent_bundles = commits.iter().map(|(_, bundle)| bundle);
            (commits.iter().filter(|(id, _)| id == request_id)).any(|(_, bundle)| {
                are_equal_except_for_erasures(previous, outcome, bundle, sent_bundles.clone())
            })
        };
        let previous = self.outcomes.borrow_mut().insert(request_id.clone(), outcome.clone());
        assert!(
            previous.as_ref().is_none_or(|previous| {
                previous == outcome
                    || differs_by_erasures(previous)
                    || (request_id.get_time_ms().is_none()
                        && count_earlier_deletions(previous) != count_earlier_deletions(outcome))
            }),
            "lifecycle: request {request_id} returned {previous:?}, and then {outcome:?}"
        );
    }
}
