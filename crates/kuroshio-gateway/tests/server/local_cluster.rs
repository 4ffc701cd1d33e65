//! A `ClusterClient` that runs one real pipeline per shard, and commits and applies each entry at once.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use kuroshio_admission::NodeBudget;
use kuroshio_pipeline::{Pipeline, PipelineConfig};
use kuroshio_proto::*;
use kuroshio_routing::{CallerMemory, ClusterClient, Delivery, ResultSink, Submission};
use kuroshio_state::Applier;
use kuroshio_storage::{MemoryStore, StateStore, WriteBatch};
use parking_lot::Mutex;

pub const NODE: NodeId = NodeId(0);
const TERM: u64 = 1;

#[derive(Default)]
pub struct ClusterState {
    /// The timeout of each element of `operations`.
    pub timeouts: Vec<Duration>,
    /// The free memory that the gateway reported with each element of `operations`.
    pub caller_memories: Vec<CallerMemory>,
    /// Every operation that the gateway has sent to a tenant database.
    pub operations: Vec<Operation>,
    /// The request of each element of `operations`.
    pub requests: Vec<ShardRequest>,
    /// Every key that a read has requested from a system database.
    pub system_read_keys: BTreeSet<Key>,
    /// Each element replaces the reply to one commit to a tenant database, which takes effect all the same.
    pub commit_failures: Vec<UnknownReason>,
    /// Whether each injected `Unavailable` has `Shortage::Caller`.
    pub is_silent_share_full: bool,
    /// Whether new feed requests that may wait are lost, as on a link that has failed.
    pub drops_long_polls: bool,
    /// Whether every reply of a system database is replaced by `Unavailable`.
    pub is_catalog_unavailable: bool,
    /// The same for tenant databases.
    pub are_tenants_unavailable: bool,
    /// What the node reports about itself.
    pub is_node_cut_off: bool,
    /// An event that a lagging follower still serves.
    pub follower_event: Option<FeedEvent>,
    pipelines: BTreeMap<ShardId, (Pipeline, Applier, Arc<MemoryStore>)>,
    waiters: HashMap<u64, Waiter>,
    next_token: u64,
    /// While this is `Some`, it takes the results of tenant databases.
    held_results: Option<Vec<(Waiter, Bytes)>>,
}

struct Waiter {
    tag: u64,
    sink: Arc<dyn ResultSink>,
    failure: Option<UnknownReason>,
    is_tenant: bool,
}

pub struct LocalCluster {
    pub state: Mutex<ClusterState>,
    started_at: Instant,
    frozen_time: Mutex<Option<Now>>,
}

impl LocalCluster {
    pub fn start() -> Arc<Self> {
        let cluster = Arc::new(Self {
            state: Mutex::default(),
            started_at: Instant::now(),
            frozen_time: Mutex::default(),
        });
        tokio::spawn(cluster.clone().run_pipelines());
        cluster
    }

    pub fn count_operations(&self, predicate: impl Fn(&Operation) -> bool) -> usize {
        self.state.lock().operations.iter().filter(|operation| predicate(operation)).count()
    }

    /// Delivers the held results, and holds later results of tenant databases if `is_paused`.
    pub fn set_paused(&self, is_paused: bool) {
        let held_results = std::mem::replace(&mut self.state.lock().held_results, is_paused.then(Vec::new));
        deliver_held_results(held_results);
    }

    /// Ends a pause, except that the held results wait for a call of the returned function.
    pub fn detach_held_results(&self) -> impl FnOnce() + use<> {
        let held_results = self.state.lock().held_results.take();
        || deliver_held_results(held_results)
    }

    /// While `is_frozen` holds, the clocks keep their present values. Timers continue.
    pub fn set_clock_frozen(&self, is_frozen: bool) {
        let now = self.read_clock();
        *self.frozen_time.lock() = is_frozen.then_some(now);
    }

    /// Advances both frozen clocks by `duration_ms`, and returns the new wall time.
    pub fn advance_frozen_clock(&self, duration_ms: u64) -> u64 {
        let mut frozen_time = self.frozen_time.lock();
        let now = frozen_time.as_mut().expect("the clock is frozen");
        now.monotonic_us += duration_ms * 1000;
        now.wall_ms += duration_ms;
        now.wall_ms
    }

    pub fn count_held_results(&self) -> usize {
        self.state.lock().held_results.as_ref().map_or(0, Vec::len)
    }

    async fn run_pipelines(self: Arc<Self>) {
        loop {
            tokio::time::sleep(Duration::from_millis(1)).await;
            let now = self.read_clock();
            let ClusterState { pipelines, waiters, held_results, is_silent_share_full, .. } =
                &mut *self.state.lock();
            for (address, reply) in pipelines
                .values_mut()
                .flat_map(|(pipeline, applier, store)| advance_pipeline(pipeline, applier, store, now))
            {
                let (ShardReply::Done(result) | ShardReply::DoneInPlace { result, .. }) = reply else {
                    panic!("unexpected reply {reply:?}")
                };
                let waiter = waiters.remove(&address.token).unwrap();
                let encode_failure = |reason| {
                    let mut failure = Unknown::new(reason, "injected");
                    if *is_silent_share_full && reason == UnknownReason::Unavailable {
                        failure = failure.mark_shortage(Shortage::Caller);
                    }
                    codec::encode(&OperationResult::Err(failure.into()))
                };
                let result = waiter.failure.map_or(result, encode_failure);
                match held_results {
                    Some(held_results) if waiter.is_tenant => held_results.push((waiter, result)),
                    _ => waiter.sink.deliver_results(vec![Delivery::new(waiter.tag, result)]),
                }
            }
        }
    }
}

fn deliver_held_results(held_results: Option<Vec<(Waiter, Bytes)>>) {
    for (waiter, result) in held_results.into_iter().flatten() {
        waiter.sink.deliver_results(vec![Delivery::new(waiter.tag, result)]);
    }
}

fn advance_pipeline(
    pipeline: &mut Pipeline,
    applier: &mut Applier,
    store: &MemoryStore,
    now: Now,
) -> Vec<(ReplyAddress, ShardReply)> {
    pipeline.set_quorum_time(now.wall_ms);
    pipeline.advance_stages(now).unwrap();
    while let Some(job) = pipeline.poll_job() {
        pipeline.handle_job_result(now, job.perform_work()).unwrap();
    }
    while let Some(entry) = pipeline.poll_entry() {
        pipeline.handle_entry_committed(now);
        let mut batch = WriteBatch::default();
        applier.build_write_batch(&*store.take_snapshot(), &[(TERM, entry)], &mut batch).unwrap();
        store.write_batch(&batch).unwrap();
        pipeline.handle_entries_applied(1);
    }
    if let Some(barrier) = pipeline.poll_read_barrier() {
        pipeline.handle_read_barrier_confirmed(now, barrier);
    }
    pipeline.take_replies()
}

impl ClusterClient for LocalCluster {
    fn submit_requests(&self, submissions: Vec<Submission>, timeout: Duration, sink: Arc<dyn ResultSink>) {
        let (state, now) = (&mut *self.state.lock(), self.read_clock());
        for Submission { tag, request } in submissions {
            let Route { shard, database } = request.route;
            let operation: Operation = codec::decode(&request.operation).unwrap();
            if let (Operation::Changes(changes), Some(event)) = (&operation, &state.follower_event)
                && !database.is_system()
                && changes.after == Some(event.versionstamp.sequence - 1)
            {
                let page = ChangesResponse::new(0.into(), vec![event.clone()]);
                let result = codec::encode(&OperationResult::Ok(Response::Changes(page)));
                sink.deliver_results(vec![Delivery::new(tag, result)]);
                continue;
            }
            if let Operation::Shard(_) = operation {
                let voters = Vec::from([0, 1, 2].map(NodeId));
                let (learners, slow_nodes, healthy_nodes) = (Vec::new(), Vec::new(), voters.clone());
                let status = ShardStatus {
                    leader: voters[0],
                    term: TERM,
                    revision: 0,
                    voters,
                    learners,
                    healthy_nodes,
                    slow_nodes,
                };
                let result = codec::encode(&OperationResult::Ok(Response::Shard(status)));
                sink.deliver_results(vec![Delivery::new(tag, result)]);
                continue;
            }
            let mut failure = None;
            if !database.is_system() {
                state.operations.push(operation.clone());
                state.requests.push(request.clone());
                state.timeouts.push(timeout);
                state.caller_memories.push(sink.get_caller_memory());
                failure = state.commit_failures.pop_if(|_| matches!(operation, Operation::Commit { .. }));
            } else if let Operation::Read(read) = &operation {
                state.system_read_keys.extend(read.keys.iter().cloned());
            }
            let is_unavailable = if database == DatabaseId::TOKEN_FENCES {
                state.is_catalog_unavailable && state.are_tenants_unavailable
            } else if database.is_system() {
                state.is_catalog_unavailable
            } else {
                state.are_tenants_unavailable
            };
            let failure = failure.or(is_unavailable.then_some(UnknownReason::Unavailable));
            state.next_token += 1;
            state.waiters.insert(
                state.next_token,
                Waiter {
                    tag,
                    sink: sink.clone(),
                    failure,
                    is_tenant: !database.is_system() || matches!(operation, Operation::ListHeads(_)),
                },
            );
            if state.drops_long_polls && !database.is_system() && request.wait_ms > 0 {
                continue;
            }
            let (pipeline, ..) = state.pipelines.entry(shard).or_insert_with(|| {
                let (store, budget) = (Arc::new(MemoryStore::default()), NodeBudget::new(4 << 30));
                let pipeline = Pipeline::new(
                    shard,
                    TERM,
                    TERM as u16,
                    store.clone(),
                    budget,
                    PipelineConfig::default(),
                    now,
                );
                (pipeline, Applier::new(shard), store)
            });
            pipeline.set_quorum_time(now.wall_ms);
            pipeline.handle_fenced_request(
                now,
                ReplyAddress { node: NODE, token: state.next_token },
                request.get_fenced_route(),
                request.timeout_ms,
                operation,
            );
        }
    }

    fn send_control_message(&self, peer: NodeId, _: bytes::Bytes) {
        assert!(
            peer.get_region() != NODE.get_region(),
            "peer is {peer}, expected a stopped node of another region"
        );
    }

    fn read_clock(&self) -> Now {
        let wall_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        self.frozen_time.lock().unwrap_or(Now {
            monotonic_us: self.started_at.elapsed().as_micros() as u64,
            wall_ms,
            ..Now::default()
        })
    }

    fn sleep_for(&self, duration: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(duration).boxed()
    }

    fn fill_random(&self, output: &mut [u8]) {
        rand::fill(output);
    }
}
