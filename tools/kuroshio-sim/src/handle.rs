//! The access of asynchronous tasks to the simulation. A task queues commands, which the event loop performs
//! after it has polled the task.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{self, BoxFuture, Either, FutureExt};
use kuroshio_proto::{
    DatabaseId, FencedRoute, NodeId, Now, Operation, OperationResult, RequestClass, ShardId, Unknown,
    UnknownReason,
};
use kuroshio_routing::{ClusterClient, ResultSink, Submission};
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng};

use crate::node::{Clock, ProcessId, ProcessInput, START_WALL_MS};
use crate::random::Random;

/// The time beyond a request's timeout after which a client stops waiting for a paused gateway.
const GATEWAY_MARGIN: Duration = Duration::from_millis(50);

pub(crate) struct Submissions {
    pub submissions: Vec<Submission>,
    pub timeout: Duration,
    pub sink: Arc<dyn ResultSink>,
}

pub(crate) enum Command {
    /// An input for the current process of the node.
    NodeInput(NodeId, ProcessInput),
    Input(ProcessId, ProcessInput),
    WakeAt(u64, oneshot::Sender<()>),
}

struct SharedState {
    time_us: AtomicU64,
    duplicate_count: AtomicU64,
    commands: Mutex<Vec<Command>>,
    random: Mutex<Random>,
    /// The shards to which each database had moved when a shard was last sealed.
    activations: Mutex<BTreeMap<DatabaseId, Vec<ShardId>>>,
}

/// The view of a party outside the cluster, such as a client or an operator. Its clock is correct, and it
/// reaches every running node without delay.
#[derive(Clone)]
pub struct ClusterHandle(Arc<SharedState>);

impl ClusterHandle {
    pub(crate) fn new(seed: u64) -> Self {
        let random = Mutex::new(Random::seed_from_u64(seed));
        Self(Arc::new(SharedState {
            time_us: AtomicU64::new(0),
            duplicate_count: AtomicU64::new(0),
            commands: Mutex::default(),
            random,
            activations: Mutex::default(),
        }))
    }

    /// Returns the virtual time since the start of the run.
    pub fn get_time_us(&self) -> u64 {
        self.0.time_us.load(Ordering::Relaxed)
    }

    /// Tells the clients of the moves so far, as a gateway's catalog would. They otherwise rely on forwarding.
    pub(crate) fn publish_activations(&self, activations: &BTreeMap<DatabaseId, Vec<ShardId>>) {
        self.0.activations.lock().clone_from(activations);
    }

    pub(crate) fn list_published_activations(&self, database: DatabaseId) -> Vec<ShardId> {
        self.0.activations.lock().get(&database).cloned().unwrap_or_default()
    }

    pub(crate) fn record_duplicate(&self) {
        self.0.duplicate_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns the number of messages that the network has duplicated.
    pub(crate) fn get_duplicate_count(&self) -> u64 {
        self.0.duplicate_count.load(Ordering::Relaxed)
    }

    /// Returns the correct Unix time.
    pub fn get_wall_ms(&self) -> u64 {
        START_WALL_MS + self.get_time_us() / 1000
    }

    /// Returns a new generator that derives from the seed of the run.
    pub fn fork_random(&self) -> Random {
        Random::from_rng(&mut *self.0.random.lock())
    }

    /// Completes after `duration` of virtual time.
    pub fn sleep_for(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (sender, receiver) = oneshot::channel();
        self.push_command(Command::WakeAt(self.get_time_us() + duration.as_micros() as u64, sender));
        receiver.map(drop).boxed()
    }

    /// Performs one attempt of `operation` through the router of `gateway`.
    pub async fn call_operation(
        &self,
        gateway: NodeId,
        route: impl Into<FencedRoute>,
        operation: &Operation,
        timeout: Duration,
    ) -> OperationResult {
        let mut operation = Cow::Borrowed(operation);
        if matches!(&*operation, Operation::Commit { bundle, .. } if bundle.has_expressions()) {
            kuroshio_expression::compile_operation(operation.to_mut())?;
        }
        let (client, operation) = (self.connect_gateway(gateway), &*operation);
        let wait_ms = if let Operation::Changes(changes) = operation { changes.wait_ms } else { 0 };
        let deadline = self.sleep_for(timeout + Duration::from_millis(wait_ms.into()) + GATEWAY_MARGIN);
        match future::select(std::pin::pin!(client.call_operation(route, operation, timeout)), deadline).await
        {
            Either::Left((result, _)) => result,
            Either::Right(_) => {
                Err(Unknown::new(UnknownReason::Timeout, format!("gateway {gateway} did not answer")).into())
            }
        }
    }

    /// Returns the client of `gateway`. Its calls have no deadline but that of the router.
    pub fn connect_gateway(&self, gateway: NodeId) -> Arc<dyn ClusterClient> {
        self.connect_node(gateway, Arc::new(Clock::new(gateway).into()))
    }

    pub(crate) fn connect_node(&self, node: NodeId, clock: Arc<Mutex<Clock>>) -> Arc<NodeClient> {
        Arc::new(NodeClient { node, clock, handle: self.clone() })
    }

    pub(crate) fn send_input(&self, process: ProcessId, input: ProcessInput) {
        self.push_command(Command::Input(process, input));
    }

    pub(crate) fn set_time_us(&self, time_us: u64) {
        self.0.time_us.store(time_us, Ordering::Relaxed);
    }

    pub(crate) fn take_commands(&self) -> Vec<Command> {
        std::mem::take(&mut self.0.commands.lock())
    }

    fn push_command(&self, command: Command) {
        self.0.commands.lock().push(command);
    }
}

/// The [`ClusterClient`] of one simulated node.
pub(crate) struct NodeClient {
    node: NodeId,
    clock: Arc<Mutex<Clock>>,
    handle: ClusterHandle,
}

impl ClusterClient for NodeClient {
    fn submit_requests(
        &self,
        mut submissions: Vec<Submission>,
        timeout: Duration,
        sink: Arc<dyn ResultSink>,
    ) {
        // A trace must change no result, so all checks also cover some traced requests.
        for Submission { request, .. } in &mut submissions {
            let is_traceable = matches!(
                request.class,
                RequestClass::Commit | RequestClass::Read | RequestClass::EventualRead
            );
            request.is_traced =
                is_traceable && !request.route.database.is_system() && request.operation.len() % 8 == 0;
        }
        let input = ProcessInput::Submit(Submissions { submissions, timeout, sink });
        self.handle.push_command(Command::NodeInput(self.node, input));
    }

    fn send_control_message(&self, peer: NodeId, message: Bytes) {
        self.handle
            .push_command(Command::NodeInput(self.node, ProcessInput::SendControlMessage(peer, message)));
    }

    fn read_clock(&self) -> Now {
        self.clock.lock().read_now(self.handle.get_time_us())
    }

    fn sleep_for(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let duration_us = self.clock.lock().convert_duration(duration.as_micros() as u64);
        self.handle.sleep_for(Duration::from_micros(duration_us))
    }

    fn fill_random(&self, output: &mut [u8]) {
        self.handle.0.random.lock().fill_bytes(output);
    }
}
