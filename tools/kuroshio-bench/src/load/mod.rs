//! Load generation. Each generator is a thread with its own runtime, connections, statistics and history, so
//! that generators share no memory while they run. A second, mostly sleeping thread paces its arrivals.
//!
//! The memory of the transactions in flight is bounded. An arrival beyond the bound is shed: it is never sent,
//! and counts as offered and as a transaction without a final outcome.

mod execution;
mod feed_delay;
pub mod schedule;
pub mod watch;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use kuroshio_proto::RequestId;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};

use self::feed_delay::TimedSequence;
use crate::assignment::GeneratorShare;
use crate::connection::{ConnectionSettings, Connector, RegionConnections, SERVER_TIMING};
use crate::history::History;
use crate::plan::{DatabaseIndex, Plan, TransactionId};
use crate::report::statistics::Statistics;
use crate::run::RunContext;
use crate::verify::Findings;
use schedule::{Arrival, Arrivals};

/// The estimated memory of a transaction in flight, without its values.
const TRANSACTION_OVERHEAD_BYTES: usize = 2048;
const QUEUED_BATCH_COUNT: usize = 4;

/// A bundle that was sent and has no outcome.
#[derive(Debug)]
pub struct UnknownBundle {
    pub database: DatabaseIndex,
    pub id: TransactionId,
    pub request_id: RequestId,
    pub send_time: Instant,
    /// Whether its only copy ended as `overloaded`, which promises that it has no effect.
    pub is_refused: bool,
}

/// What generators and subscribers observed.
#[derive(Debug, Default)]
pub struct Observations {
    pub statistics: Statistics,
    pub findings: Findings,
    pub history: History,
    pub unknown_bundles: Vec<UnknownBundle>,
    /// The commits of the measurement whose delay to the subscribers is reported.
    commit_samples: Vec<(DatabaseIndex, TimedSequence)>,
}

impl Observations {
    /// Creates empty observations of a run of `plan`.
    pub fn new(plan: &Plan) -> Self {
        Self {
            statistics: Statistics::new(plan),
            findings: Findings::default(),
            history: History::new(plan),
            unknown_bundles: Vec::new(),
            commit_samples: Vec::new(),
        }
    }

    /// Moves the content of `other` into these observations.
    pub fn merge_from(&mut self, other: Self) {
        self.statistics.merge_from(other.statistics);
        self.findings.merge_from(other.findings);
        self.history.merge_from(other.history);
        self.unknown_bundles.extend(other.unknown_bundles);
        self.commit_samples.extend(other.commit_samples);
    }
}

/// The limits of one generator.
#[derive(Debug, Clone, Copy)]
pub struct GeneratorLimits {
    pub settings: ConnectionSettings,
    pub max_in_flight_bytes: u32,
    pub trace_percent: u8,
}

/// The state that the transactions of one generator share.
struct Generator {
    /// Holds this generator's own connections.
    context: RunContext,
    /// They send `trace_percent` of the transactions.
    traced_connections: RegionConnections,
    trace_percent: u8,
    /// The start of the warm-up.
    start: Instant,
    observations: Arc<Mutex<Observations>>,
}

/// A generator thread that has connected to the cluster.
pub struct GeneratorHandle {
    start_sender: Option<oneshot::Sender<Instant>>,
    finish_receiver: oneshot::Receiver<()>,
    observations: Arc<Mutex<Observations>>,
}

impl GeneratorHandle {
    /// Starts a thread for `share`, and waits until it has connected.
    pub async fn spawn_generator(
        mut context: RunContext,
        connector: Arc<dyn Connector>,
        share: GeneratorShare,
        limits: GeneratorLimits,
    ) -> Result<Self> {
        let (connected_sender, connected_receiver) = oneshot::channel();
        let (start_sender, start_receiver) = oneshot::channel();
        let (finish_sender, finish_receiver) = oneshot::channel();
        let observations = Arc::new(Mutex::new(Observations::new(&context.plan)));
        let handle =
            Self { start_sender: Some(start_sender), finish_receiver, observations: observations.clone() };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let thread = std::thread::Builder::new().name(format!("generator-{}", share.generator));
        // A failed send on any of the channels means that the run has already ended with an error.
        let generate = async move {
            let regions = share.client_counts.iter().copied().enumerate();
            let traced_regions = regions
                .clone()
                .map(|(region, count)| (region, count.min(limits.trace_percent.min(1).into())));
            let (topology, traced_settings) =
                (&context.plan.topology, ConnectionSettings { is_traced: true, ..limits.settings });
            let connections = tokio::try_join!(
                RegionConnections::connect_regions(&*connector, topology, regions, limits.settings),
                RegionConnections::connect_regions(&*connector, topology, traced_regions, traced_settings),
            );
            let (connections, traced_connections) = match connections {
                Ok(connections) => connections,
                Err(error) => return drop(connected_sender.send(Err(error))),
            };
            context.connections = Arc::new(connections);
            let _ = connected_sender.send(Ok(()));
            let Ok(start) = start_receiver.await else { return };
            let generator = Generator {
                context,
                traced_connections,
                trace_percent: limits.trace_percent,
                start,
                observations,
            };
            Arc::new(generator).generate_load(share, limits).await;
            let _ = finish_sender.send(());
        };
        // As a task, the arrival loop waits behind the transactions that it has started. The future of
        // `block_on` would be polled ahead of them, and would starve the connections on a saturated core.
        let task = runtime.spawn(generate);
        thread.spawn(move || runtime.block_on(task))?;
        connected_receiver.await??;
        Ok(handle)
    }

    /// Schedules the warm-up to begin at `start`.
    pub fn start_load(&mut self, start: Instant) {
        if let Some(start_sender) = self.start_sender.take() {
            // `wait_for_observations` reports a thread that has ended.
            let _ = start_sender.send(start);
        }
    }

    /// Returns the number of transactions that have completed, including those of the warm-up.
    pub fn count_completions(&self) -> u64 {
        self.observations.lock().statistics.total_completed_count
    }

    /// Waits until every transaction has completed or timed out.
    pub async fn wait_for_observations(self) -> Result<Observations> {
        self.finish_receiver.await.context("a generator thread ended early")?;
        Ok(std::mem::take(&mut self.observations.lock()))
    }
}

impl Generator {
    async fn generate_load(self: Arc<Self>, share: GeneratorShare, limits: GeneratorLimits) {
        let (batch_sender, mut batch_receiver) = mpsc::channel(QUEUED_BATCH_COUNT);
        let (plan, start) = (self.context.plan.clone(), self.start);
        let pacer = tokio::task::spawn_blocking(move || {
            Arrivals::new(&plan, &share).send_when_due(start, batch_sender)
        });
        let in_flight_bytes = Arc::new(Semaphore::new(limits.max_in_flight_bytes as usize));
        while let Some(batch) = batch_receiver.recv().await {
            let elapsed = self.start.elapsed();
            for arrival in batch {
                self.start_transaction(arrival, elapsed, &in_flight_bytes, limits);
            }
            tokio::task::yield_now().await;
        }
        pacer.await.expect("the pacer does not fail");
        let _all_permits = in_flight_bytes.acquire_many(limits.max_in_flight_bytes).await;
    }

    fn start_transaction(
        self: &Arc<Self>,
        arrival: Arrival,
        elapsed: Duration,
        in_flight_bytes: &Arc<Semaphore>,
        limits: GeneratorLimits,
    ) {
        let plan = &self.context.plan;
        let sample = self.describe_sample(&arrival);
        let tenant = &plan.tenants[sample.tenant];
        let program = tenant.derive_program(arrival.id);
        let value_bytes = program.count_values() * tenant.settings.value_bytes[1] as usize;
        let size_bytes = ((TRANSACTION_OVERHEAD_BYTES + value_bytes) as u32).min(limits.max_in_flight_bytes);
        let mut observations = self.observations.lock();
        observations.statistics.record_arrival(&sample);
        match in_flight_bytes.clone().try_acquire_many_owned(size_bytes) {
            Ok(permit) if elapsed < arrival.offset + limits.settings.total_timeout => {
                tokio::spawn(
                    SERVER_TIMING.scope(None.into(), self.clone().execute_transaction(arrival, permit)),
                );
            }
            _ => {
                observations.statistics.record_unknown(
                    &sample,
                    "shed",
                    program.has_read(),
                    program.has_commit(),
                );
                observations.statistics.shed_count += 1;
            }
        }
    }
}
