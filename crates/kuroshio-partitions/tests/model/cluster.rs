//! The network and the virtual clock through which the production driver and fetcher reach the modelled shards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::executor::LocalPool;
use futures::future::{BoxFuture, RemoteHandle, ready};
use futures::task::LocalSpawnExt;
use kuroshio_catalog::PartitionName;
use kuroshio_partitions::{BaseFetcher, CheckpointConfig, CheckpointDriver, PartitionDirectory};
use kuroshio_proto::{
    BaseFetch, BaseResult, CheckpointAssignment, CheckpointId, CheckpointStatus, DatabaseId, Key, NodeId,
    Now, Operation, OperationResult, RequestError, Route, ShardId, ShardRequest, Unknown, UnknownReason,
    codec,
};
use kuroshio_routing::{ClusterClient, Delivery, ResultSink, Submission};
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};

use crate::shards::{OWNER, OwnerState, Partition, PartitionState, get_partition_index, get_partition_route};

enum Event {
    Wake(oneshot::Sender<()>),
    /// A duplicate has no sink.
    Arrival(Submission, Option<Arc<dyn ResultSink>>),
    Reply(Delivery, Arc<dyn ResultSink>),
}

pub struct State {
    pub time_us: u64,
    pub random: StdRng,
    /// Ends with the current state.
    pub owner_states: Vec<OwnerState>,
    pub partitions: Vec<Partition>,
    /// The probability of each of a late duplicate, a lost reply, a lagging replica and a failed creation.
    pub fault_probability: f64,
    /// Selects the requests that time out without an effect.
    pub is_unanswered: fn(&ShardRequest) -> bool,
    pub is_catalog_available: bool,
    events: BTreeMap<(u64, u64), Event>,
    event_count: u64,
}

impl State {
    pub fn get_owner(&self) -> &OwnerState {
        self.owner_states.last().unwrap()
    }

    pub fn change_owner<T>(&mut self, change: impl FnOnce(&mut OwnerState) -> T) -> T {
        self.owner_states.push(self.get_owner().clone());
        change(self.owner_states.last_mut().unwrap())
    }

    pub fn write_record(&mut self, key: Key, value: Option<Bytes>) {
        self.change_owner(|owner| {
            match value.clone() {
                Some(value) => owner.expected.insert(key.clone(), value),
                None => owner.expected.remove(&key),
            };
            owner.active.insert(key, value);
        });
    }

    pub fn freeze_buffer(&mut self) {
        let frozen_id = CheckpointId(self.random.random());
        self.change_owner(|owner| {
            assert_eq!(owner.status.frozen_id.replace(frozen_id), None);
            owner.frozen = std::mem::take(&mut owner.active);
            let sizes =
                owner.frozen.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len));
            owner.status.frozen_bytes = sizes.sum::<usize>() as u64;
        });
    }

    fn draw_fault(&mut self) -> bool {
        self.random.random_bool(self.fault_probability)
    }

    fn schedule_event(&mut self, delay_us: u64, event: Event) {
        self.event_count += 1;
        self.events.insert((self.time_us + delay_us, self.event_count), event);
    }

    fn serve_request(&mut self, request: &ShardRequest) -> OperationResult {
        let operation = codec::decode(&request.operation).unwrap();
        if let Operation::Checkpoint(step) = operation {
            let mut owner = self.get_owner().clone();
            let result = owner.perform_step(*step);
            self.owner_states.extend((owner.status != self.get_owner().status).then_some(owner));
            return result;
        }
        let lag =
            if request.allows_follower && self.draw_fault() { self.random.random_range(1..10) } else { 0 };
        let Partition { states, is_deleted, .. } = &mut self.partitions[get_partition_index(request.route)];
        if *is_deleted && lag == 0 {
            return Err(Unknown::new(UnknownReason::DatabaseNotFound, "the partition is deleted").into());
        }
        let mut state = states[states.len().saturating_sub(1 + lag)].clone();
        Ok(match operation {
            Operation::Read(read) => state.read_rows(read),
            Operation::Describe => state.describe_partition(),
            Operation::Commit { bundle, .. } => {
                let response = state.apply_bundle(bundle);
                states.push(state);
                response
            }
            _ => panic!("{operation:?} is not modelled"),
        })
    }
}

fn encode_timeout(tag: u64) -> Delivery {
    Delivery::new(
        tag,
        codec::encode::<OperationResult>(&Err(Unknown::new(UnknownReason::Timeout, "no reply").into())),
    )
}

struct Client(Mutex<State>);

impl ClusterClient for Client {
    fn submit_requests(&self, submissions: Vec<Submission>, timeout: Duration, sink: Arc<dyn ResultSink>) {
        let mut state = self.0.lock();
        for submission in submissions {
            if (state.is_unanswered)(&submission.request) {
                state.schedule_event(
                    timeout.as_micros() as u64,
                    Event::Reply(encode_timeout(submission.tag), sink.clone()),
                );
                continue;
            }
            if state.draw_fault() {
                let delay_us = state.random.random_range(0..200_000);
                state.schedule_event(delay_us, Event::Arrival(submission.clone(), None));
            }
            let delay_us = state.random.random_range(100..2000);
            state.schedule_event(delay_us, Event::Arrival(submission, Some(sink.clone())));
        }
    }

    fn send_control_message(&self, _: NodeId, _: Bytes) {
        panic!("partitions need no control message");
    }

    fn read_clock(&self) -> Now {
        Now { monotonic_us: self.0.lock().time_us, ..Now::default() }
    }

    fn sleep_for(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (sender, receiver) = oneshot::channel();
        self.0.lock().schedule_event(duration.as_micros() as u64, Event::Wake(sender));
        receiver.map(drop).boxed()
    }

    fn fill_random(&self, output: &mut [u8]) {
        self.0.lock().random.fill_bytes(output);
    }
}

impl PartitionDirectory for Client {
    fn get_partition_route(&self, _: &str) -> Option<Route> {
        None
    }

    fn get_round_trip(&self, _: ShardId) -> Duration {
        Duration::ZERO
    }

    fn list_partitions(&self, _: DatabaseId) -> Vec<PartitionName> {
        self.0
            .lock()
            .partitions
            .iter()
            .filter(|partition| !partition.is_deleted)
            .map(|partition| partition.name)
            .collect()
    }

    fn create_partitions<'a>(
        &'a self,
        _: ShardId,
        names: &'a [PartitionName],
    ) -> BoxFuture<'a, Result<Vec<Route>, RequestError>> {
        let mut state = self.0.lock();
        let create_partition = |&name| {
            if !state.is_catalog_available || state.draw_fault() {
                return Err(Unknown::new(UnknownReason::Unavailable, "the catalog is unavailable").into());
            }
            let partitions = &mut state.partitions;
            let index = partitions.iter().position(|partition| partition.name == name).unwrap_or_else(|| {
                partitions.push(Partition {
                    name,
                    states: vec![PartitionState::default()],
                    is_deleted: false,
                });
                partitions.len() - 1
            });
            Ok(get_partition_route(index))
        };
        ready(names.iter().map(create_partition).collect()).boxed()
    }

    fn delete_partitions<'a>(
        &'a self,
        names: &'a [PartitionName],
    ) -> BoxFuture<'a, Result<(), RequestError>> {
        self.0
            .lock()
            .partitions
            .iter_mut()
            .for_each(|partition| partition.is_deleted |= names.contains(&partition.name));
        ready(Ok(())).boxed()
    }
}

pub struct Cluster {
    client: Arc<Client>,
    pool: LocalPool,
    pub fetcher: Arc<BaseFetcher>,
    pub config: CheckpointConfig,
}

impl Cluster {
    pub fn new(seed: u64, config: CheckpointConfig) -> Self {
        let status = CheckpointStatus { shard: Some(OWNER.shard), ..CheckpointStatus::default() };
        let client = Arc::new(Client(Mutex::new(State {
            time_us: 0,
            random: StdRng::seed_from_u64(seed),
            owner_states: vec![OwnerState { status, ..OwnerState::default() }],
            partitions: Vec::new(),
            fault_probability: 0.0,
            is_unanswered: |_| false,
            is_catalog_available: true,
            events: BTreeMap::new(),
            event_count: 0,
        })));
        Self {
            fetcher: Arc::new(BaseFetcher::new(client.clone(), client.clone())),
            client,
            pool: LocalPool::new(),
            config,
        }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.client.0.lock()
    }

    /// Starts a driver of the frozen buffer, as on another node. Dropping the handle kills it.
    pub fn start_driver(&self) -> (Arc<CheckpointDriver>, RemoteHandle<()>) {
        let driver =
            Arc::new(CheckpointDriver::new(self.client.clone(), self.client.clone(), self.config.clone()));
        let status = self.lock_state().get_owner().status.clone();
        let assignment =
            CheckpointAssignment { route: OWNER, term: status.term, frozen_id: status.frozen_id.unwrap() };
        let task_driver = driver.clone();
        let task = async move { task_driver.drive_checkpoint(assignment).await };
        (driver, self.pool.spawner().spawn_local_with_handle(task).unwrap())
    }

    pub fn start_fetches(&self, fetches: Vec<BaseFetch>, handle_result: impl Fn(u64, BaseResult) + 'static) {
        let fetcher = self.fetcher.clone();
        let deliver_results =
            move |results: Vec<_>| results.into_iter().for_each(|(id, result)| handle_result(id, result));
        self.pool
            .spawner()
            .spawn_local(async move { fetcher.perform_fetches(fetches, deliver_results).await })
            .unwrap();
    }

    /// Processes events until `is_done` or `timeout`, and returns `is_done`.
    pub fn run_until(&mut self, timeout: Duration, is_done: impl Fn(&State) -> bool) -> bool {
        let end_us = self.lock_state().time_us + timeout.as_micros() as u64;
        loop {
            self.pool.run_until_stalled();
            let mut state = self.lock_state();
            if is_done(&state) {
                return true;
            }
            let Some(entry) = state.events.first_entry().filter(|entry| entry.key().0 <= end_us) else {
                state.time_us = end_us;
                return false;
            };
            let ((time_us, _), event) = entry.remove_entry();
            state.time_us = time_us;
            match event {
                Event::Wake(sender) => drop(sender.send(())),
                Event::Reply(delivery, sink) => sink.deliver_results(vec![delivery]),
                Event::Arrival(Submission { tag, request }, sink) => {
                    let delivery = Delivery::new(tag, codec::encode(&state.serve_request(&request)));
                    let delivery = if state.draw_fault() { encode_timeout(tag) } else { delivery };
                    sink.into_iter()
                        .for_each(|sink| state.schedule_event(500, Event::Reply(delivery.clone(), sink)));
                }
            }
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }
}
