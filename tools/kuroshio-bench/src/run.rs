//! The stages of one worker's run: registration, set-up, load and verification.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cpu_time::ProcessTime;
use futures::TryFutureExt;
use futures::future::try_join_all;
use indicatif::HumanCount;
use kuroshio_proto::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::arguments::{BenchArguments, WorkerPosition};
use crate::assignment::{Assignment, WorkerSpec};
use crate::connection::{Connection, ConnectionSettings, Connector, RegionConnections};
use crate::coordinator::Coordinator;
use crate::history::{TickClock, get_unix_time};
use crate::load::watch::Subscribers;
use crate::load::{GeneratorHandle, GeneratorLimits, Observations};
use crate::plan::{DatabaseIndex, Plan, Topology};
use crate::progress::start_progress;
use crate::report::results::{RunResults, StageSpan};
use crate::server_cpu::MetricsEndpoints;
use crate::setup::{Dataset, RunDescription};
use crate::workload::Workload;
use crate::{setup, verify};

/// The settings outside the measurement, where requests are large and must succeed.
const SETUP_SETTINGS: ConnectionSettings = ConnectionSettings {
    attempt_timeout: Duration::from_secs(10),
    total_timeout: Duration::from_secs(180),
    waits_during_overload: true,
    is_traced: false,
};
/// The time from the last worker's arrival at the barrier to the start, in which the others see that arrival.
const START_DELAY: Duration = Duration::from_secs(2);
/// The base sequences of this many databases fit in the value of a barrier.
const DATABASES_PER_BARRIER: u32 = 20_000;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// The cluster that a run uses.
#[derive(Clone)]
pub struct Cluster {
    pub connector: Arc<dyn Connector>,
    pub topology: Topology,
    pub metrics: MetricsEndpoints,
}

/// What every stage of a run needs.
#[derive(Clone)]
pub struct RunContext {
    pub plan: Arc<Plan>,
    pub clock: TickClock,
    pub connections: Arc<RegionConnections>,
    pub max_clock_skew_ms: u64,
    /// The sequence number of each database after the preload of its rows. It is empty until then.
    base_sequences: Arc<[u32]>,
}

impl RunContext {
    pub fn get_base_sequence(&self, database: DatabaseIndex) -> u32 {
        self.base_sequences[database as usize]
    }

    /// Returns the connection that is in the home region of `database`, if this worker has one there.
    pub fn get_home_connection(&self, database: DatabaseIndex) -> &dyn Connection {
        &**self.connections.get_connection(self.plan.get_home_region(database))
    }
}

/// One worker that knows its share of the run.
struct Worker {
    context: RunContext,
    assignment: Assignment,
    /// `None` if the run is not split.
    coordinator: Option<Coordinator>,
    /// The announcements of all workers.
    workers: Vec<WorkerSpec>,
}

/// Runs this worker's share of `workload`, and verifies its share of the databases. Before the verification, which
/// may take long or fail, it calls `handle_measurements`.
pub async fn run_workload(
    arguments: &BenchArguments,
    workload: Workload,
    cluster: Cluster,
    handle_measurements: impl FnOnce(&RunResults) -> Result<()>,
) -> Result<RunResults> {
    let run_id = arguments.run_id.clone().unwrap_or_else(|| format!("{:010x}", rand::random::<u64>() >> 24));
    let plan =
        Arc::new(Plan::new(workload, cluster.topology.clone(), &run_id, arguments.dataset.as_deref())?);
    setup::check_disk_capacity(&plan, &cluster.metrics).await?;
    let mut worker = Worker::register_worker(arguments, plan.clone(), &run_id, &cluster).await?;
    let owned_databases = worker.assignment.list_owned_databases(&plan);
    let stages = worker.prepare_databases(arguments, &run_id, &owned_databases).await?;
    worker.context.base_sequences = worker.agree_on_base_sequences(arguments, &owned_databases).await?;
    // The ticks have no range for a long preload.
    worker.context.clock = TickClock::new(&plan);
    let Worker { context, assignment, coordinator, .. } = &worker;
    let mut observations = Observations::new(&plan);
    observations.history = setup::preload_scores(context, &owned_databases).await?;
    let mut generators = worker.spawn_generators(arguments, &cluster).await?;

    let start = worker.agree_on_start().await?;
    let measurement_start = start + Duration::from_secs_f64(plan.workload.warmup_s);
    let end = start + Duration::from_secs_f64(plan.get_end_s());
    let start_time = get_unix_time() + measurement_start.saturating_duration_since(Instant::now());
    generators.iter_mut().for_each(|generator| generator.start_load(start));
    let subscribers = Subscribers::spawn_subscribers(context, assignment);
    let metrics = if assignment.worker == 0 { cluster.metrics } else { MetricsEndpoints::default() };
    let server_cpu = tokio::spawn(metrics.measure_cpu(measurement_start.into(), end.into()));
    show_load_progress("warming up", &generators, measurement_start).await;
    let client_cpu_start = ProcessTime::try_now()?;
    show_load_progress("measuring", &generators, end).await;
    let client_cpu_s = client_cpu_start.try_elapsed()?.as_secs_f64();
    // Merging histories is heavy, so it waits until the last transaction has ended.
    for generated in try_join_all(generators.into_iter().map(GeneratorHandle::wait_for_observations)).await? {
        tokio::task::block_in_place(|| observations.merge_from(generated));
    }
    subscribers.collect_events(&plan, &mut observations).await?;
    let node_cpu_s = server_cpu.await??;

    let mut results = RunResults {
        run_id,
        workload_name: plan.workload.name.clone(),
        tenant_names: plan.workload.tenants.iter().map(|tenant| tenant.name.clone()).collect(),
        region_names: plan.topology.region_names.clone(),
        workers: vec![assignment.worker],
        worker_count: worker.workers.len(),
        start_time_ms: start_time.as_millis() as u64,
        statistics: std::mem::take(&mut observations.statistics),
        findings: std::mem::take(&mut observations.findings),
        is_verified: false,
        stages,
        node_cpu_s,
        client_cpu_s,
    };
    handle_measurements(&results)?;

    verify::resolve_unknown_bundles(context, &mut observations).await;
    worker.pass_barrier("finished", ()).await?;
    let (findings, mut history) = (&mut results.findings, observations.history);
    findings.merge_from(tokio::task::block_in_place(|| verify::check_real_time_order(&plan, &mut history)));
    if let Some(coordinator) = coordinator {
        let _progress = start_progress("exchanging histories", 1);
        coordinator.exchange_history(&plan, assignment, &mut history).await?;
    }
    let full_scan_bytes = u64::from(arguments.full_scan_mib) << 20;
    findings.merge_from(verify::verify_databases(context, owned_databases, history, full_scan_bytes).await?);
    Ok(RunResults { is_verified: true, ..results })
}

impl Worker {
    /// Connects to the cluster and, in a split run, waits for the announcements of all workers.
    async fn register_worker(
        arguments: &BenchArguments,
        plan: Arc<Plan>,
        run_id: &str,
        cluster: &Cluster,
    ) -> Result<Self> {
        let spec = WorkerSpec {
            regions: select_regions(&plan.topology, &arguments.client_regions)?,
            generator_count: arguments.threads.map(usize::from),
            core_count: std::thread::available_parallelism().context("counting the cores")?.get(),
        };
        let regions = spec.regions.iter().map(|&region| (region, 1));
        let connections =
            RegionConnections::connect_regions(&*cluster.connector, &plan.topology, regions, SETUP_SETTINGS)
                .await?;
        let context = RunContext {
            clock: TickClock::new(&plan),
            plan,
            connections: Arc::new(connections),
            max_clock_skew_ms: arguments.max_clock_skew_ms,
            base_sequences: Arc::default(),
        };
        let plan = &context.plan;
        let Some(position @ WorkerPosition { index, count }) = arguments.worker else {
            let workers = vec![spec];
            return Ok(Self {
                assignment: Assignment::new(plan, &workers, 0)?,
                context,
                coordinator: None,
                workers,
            });
        };

        let _progress = start_progress("waiting for workers", 1);
        let worker_region = spec.regions[index % spec.regions.len()];
        let connection = context.connections.get_connection(worker_region).clone();
        let timeout = Duration::from_secs(arguments.barrier_timeout_s.into());
        let home_regions = [0, worker_region].map(|region| plan.topology.region_names[region].as_str());
        let coordinator =
            Coordinator::create_channel(connection, run_id, position, timeout, home_regions).await?;
        let fingerprint = xxh3_64(&codec::encode(&(
            &plan.workload,
            &plan.topology.region_names,
            count,
            &arguments.dataset,
        )));
        let announcements = coordinator.pass_barrier("registered", &(fingerprint, spec)).await?;
        let (fingerprints, workers): (Vec<_>, Vec<_>) = announcements.into_iter().unzip();
        ensure!(
            fingerprints.iter().all(|&other| other == fingerprint),
            "the workers of --run-id {run_id} differ in the workload, its overrides, the regions, --dataset or COUNT"
        );
        Ok(Self {
            assignment: Assignment::new(plan, &workers, index)?,
            context,
            coordinator: Some(coordinator),
            workers,
        })
    }

    /// Returns the `value` of each worker, once all have reached `stage`.
    async fn pass_barrier<T: Serialize + DeserializeOwned>(&self, stage: &str, value: T) -> Result<Vec<T>> {
        let Some(coordinator) = &self.coordinator else { return Ok(vec![value]) };
        coordinator.pass_barrier(stage, &value).await
    }

    /// Runs a stage of the set-up, which returns the bytes that it wrote, and waits until all workers have finished it.
    async fn run_stage(
        &self,
        stage: &str,
        work: impl Future<Output = Result<u64>>,
    ) -> Result<(String, StageSpan)> {
        let start_time_ms = get_unix_time().as_millis() as u64;
        let written_bytes = match &self.coordinator {
            Some(coordinator) => coordinator.send_heartbeats_during(work).await?,
            None => work.await?,
        };
        let end_time_ms = start_time_ms.max(get_unix_time().as_millis() as u64);
        self.pass_barrier(stage, ()).await?;
        Ok((stage.to_owned(), StageSpan { start_time_ms, end_time_ms, written_bytes }))
    }

    /// Gives all databases their preloaded rows and no others, together with the other workers.
    async fn prepare_databases(
        &self,
        arguments: &BenchArguments,
        run_id: &str,
        owned_databases: &[DatabaseIndex],
    ) -> Result<BTreeMap<String, StageSpan>> {
        let Self { context, assignment, .. } = self;
        let window_bytes = u64::from(arguments.preload_window_mib) << 20;
        let mut dataset = None;
        if let Some(name) = &arguments.dataset {
            dataset = Some(Dataset::open_dataset(context, name).await?);
            // All workers must see the same manifest.
            self.pass_barrier("opened", ()).await?;
        }
        let mut stages = BTreeMap::new();
        if let Some(last_run) = dataset.as_ref().and_then(Dataset::get_last_run) {
            let restoration = setup::restore_databases(context, last_run, owned_databases, window_bytes);
            stages.extend([self.run_stage("restore", restoration).await?]);
        } else {
            let is_resumed = dataset.as_ref().is_some_and(Dataset::is_stored);
            if let Some(dataset) = dataset.as_mut().filter(|_| assignment.worker == 0) {
                dataset.store_manifest(context, None).await?;
            }
            let creation = setup::create_databases(context, owned_databases).map_ok(|()| 0);
            stages.extend([self.run_stage("create", creation).await?]);
            let preload = setup::preload_databases(context, assignment, window_bytes, is_resumed);
            stages.extend([self.run_stage("preload", preload).await?]);
        }
        if let Some(dataset) = dataset.as_mut().filter(|_| assignment.worker == 0) {
            let (workload, workers) = (context.plan.workload.clone(), self.workers.clone());
            dataset
                .store_manifest(
                    context,
                    Some(RunDescription { run_id: run_id.to_owned(), workload, workers }),
                )
                .await?;
        }
        Ok(stages)
    }

    /// Returns the sequence number of every database, as its owner reads it.
    async fn agree_on_base_sequences(
        &self,
        arguments: &BenchArguments,
        owned_databases: &[DatabaseIndex],
    ) -> Result<Arc<[u32]>> {
        let plan = &self.context.plan;
        let may_have_commits = |&database: &DatabaseIndex| {
            arguments.dataset.is_some()
                || plan.get_tenant(database).get_row_layout(database).preloaded_count > 0
        };
        let databases = Vec::from_iter(owned_databases.iter().copied().filter(may_have_commits));
        let own_sequences = setup::read_base_sequences(&self.context, &databases).await?;
        let mut sequences = vec![0; plan.list_databases().len()];
        for part in 0..plan.list_databases().end.div_ceil(DATABASES_PER_BARRIER) {
            let pairs = own_sequences
                .iter()
                .copied()
                .filter(|(database, _)| database / DATABASES_PER_BARRIER == part);
            for (database, sequence) in
                self.pass_barrier(&format!("sequenced-{part}"), Vec::from_iter(pairs)).await?.concat()
            {
                sequences[database as usize] = sequence;
            }
        }
        Ok(sequences.into())
    }

    async fn spawn_generators(
        &self,
        arguments: &BenchArguments,
        cluster: &Cluster,
    ) -> Result<Vec<GeneratorHandle>> {
        let attempt = Duration::from_secs_f64(self.context.plan.workload.client.timeout_ms / 1000.0);
        let settings = ConnectionSettings {
            attempt_timeout: attempt,
            total_timeout: attempt.max(Duration::from_secs(arguments.request_timeout_s)),
            waits_during_overload: false,
            is_traced: false,
        };
        let shares = &self.assignment.generators;
        let max_in_flight_bytes = (u64::from(arguments.max_in_flight_mib) << 20) / shares.len() as u64;
        let limits = GeneratorLimits {
            settings,
            max_in_flight_bytes: max_in_flight_bytes.try_into().unwrap_or(u32::MAX),
            trace_percent: arguments.trace_percent,
        };
        let spawn_generator = |share| {
            GeneratorHandle::spawn_generator(self.context.clone(), cluster.connector.clone(), share, limits)
        };
        try_join_all(shares.iter().cloned().map(spawn_generator)).await
    }

    /// Returns the start of the warm-up, once every worker is ready.
    async fn agree_on_start(&self) -> Result<Instant> {
        let Some(coordinator) = &self.coordinator else { return Ok(Instant::now()) };
        let ready_times = coordinator.pass_barrier("ready", &get_unix_time()).await?;
        let start_time = ready_times.into_iter().max().unwrap_or_default() + START_DELAY;
        // The upper bound keeps one fast clock from delaying the other workers.
        Ok(Instant::now() + start_time.saturating_sub(get_unix_time()).min(START_DELAY))
    }
}

/// Returns the indexes of the regions in `names`, or of all regions if it is empty.
fn select_regions(topology: &Topology, names: &[String]) -> Result<Vec<usize>> {
    let known_names = &topology.region_names;
    for name in names {
        ensure!(known_names.contains(name), "--client-regions has {name:?}, expected one of {known_names:?}");
    }
    Ok((0..known_names.len())
        .filter(|&region| names.is_empty() || names.contains(&known_names[region]))
        .collect())
}

/// Shows the elapsed time and the current throughput until `end`.
async fn show_load_progress(stage: &'static str, generators: &[GeneratorHandle], end: Instant) {
    let count_completions = || generators.iter().map(GeneratorHandle::count_completions).sum::<u64>();
    let progress = start_progress(stage, end.saturating_duration_since(Instant::now()).as_millis() as u64);
    while Instant::now() < end {
        let (interval_start, previous_count) = (Instant::now(), count_completions());
        tokio::time::sleep_until(end.min(interval_start + PROGRESS_INTERVAL).into()).await;
        let rate = (count_completions() - previous_count) as f64 / interval_start.elapsed().as_secs_f64();
        progress.set_position(progress.elapsed().as_millis() as u64);
        progress.set_message(format!("{} transactions/s", HumanCount(rate as u64)));
    }
}
