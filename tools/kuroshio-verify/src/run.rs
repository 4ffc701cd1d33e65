//! One run: its shared state, the order of its phases, and its report.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use kuroshio_checker::{ClockBounds, Summary};
use kuroshio_client::{Client, ClientConfig, ClusterFile, CommitOutcome, DatabaseDefinition};
use kuroshio_proto::{Bundle, ProtocolVersion, RequestError, Unknown, UnknownReason};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::VerifyArguments;
use crate::client_process::ClientProcess;
use crate::clock_jumps::ClockJumps;
use crate::dev_cluster::DevCluster;
use crate::fault_kind::FaultKind;
use crate::http_client::HttpClient;
use crate::injector::Injector;
use crate::moves::allow_deleted;
use crate::nodes::NodeControl;
use crate::placement::{PARTITION_LABEL, count_placement_changes};
use crate::quotas::run_quota_checks;
use crate::recorder::{RecordedDatabase, RunClock};
use crate::workload::Workload;

/// The share of the load that goes to long rounds, whose databases live through many more faults.
const LONG_ROUND_RATE_SHARE: f64 = 0.02;
/// The rate of a burst, and that of a hot database in the temporary cluster, as shares of the load.
const BURST_RATE_SHARE: f64 = 0.25;
const HOT_RATE_SHARE: f64 = 0.16;
const LONG_ROUND_FACTOR: u32 = 30;
const PROBE_DATABASES_PER_REGION: usize = 6;
/// The most by which a commit time may trail correct clocks: the delay of a clock reading between distant regions.
const MAX_QUORUM_LAG_MS: u64 = 1000;
/// The replicas of a `survive = "region"` database need this many regions.
const MIN_SURVIVING_REGION_COUNT: usize = 3;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);

/// The state that all tasks of a run share.
pub(crate) struct Run {
    pub(crate) arguments: VerifyArguments,
    pub(crate) seed: u64,
    pub(crate) clock: RunClock,
    pub(crate) clock_bounds: ClockBounds,
    pub(crate) clock_jumps: Mutex<ClockJumps>,
    /// The end of the last lasting partition, or the start of the run. It is `None` during such a partition.
    pub(crate) partition_end_time: Mutex<Option<Instant>>,
    /// Holds disk images, histories with a violation, and the temporary cluster.
    pub(crate) directory: PathBuf,
    pub(crate) database_prefix: String,
    pub(crate) regions: Vec<String>,
    /// Whether a node reported at least that version before the first request.
    pub(crate) has_cluster_version_9: bool,
    /// One client per region.
    pub(crate) clients: Vec<Client>,
    /// One client per region that repeats requests before they can be answered, and has a short timeout.
    pub(crate) short_timeout_clients: Vec<Client>,
    pub(crate) http_client: HttpClient,
    pub(crate) client_processes: Vec<ClientProcess>,
    /// The results of each process's calls, by the name of its library and the label in the report.
    pub(crate) application_counts: Mutex<BTreeMap<&'static str, BTreeMap<&'static str, u64>>>,
    /// Ends the load and the faults.
    pub(crate) stop: CancellationToken,
    /// The databases that receive load now, by name.
    pub(crate) loaded_databases: Mutex<BTreeMap<String, Arc<RecordedDatabase>>>,
    pub(crate) summary: Mutex<Summary>,
    /// What the run has checked besides the histories, by its label in the report.
    event_counts: Mutex<BTreeMap<&'static str, u64>>,
    failures: Mutex<Vec<anyhow::Error>>,
}

/// Runs `kuroshio verify`. Call it outside any Tokio runtime. The exit code is 1 if a promise was broken.
pub fn run_verify(arguments: VerifyArguments) -> Result<ExitCode> {
    let directory = tempfile::Builder::new().prefix("kuroshio-verify-").tempdir()?;
    let has_passed = tokio::runtime::Runtime::new()?.block_on(async {
        if let Some(cluster_path) = arguments.cluster.clone() {
            return verify_cluster(arguments, &cluster_path, directory.path()).await;
        }
        let hot_requests_per_s = (f64::from(arguments.rate) * HOT_RATE_SHARE).ceil() as u32;
        let mut dev_flags = arguments.dev_flags.clone();
        dev_flags.extend(arguments.partitions.then(|| "--set=placement.max_local_database_mib = 0".into()));
        let dev_cluster = DevCluster::start(directory.path(), hot_requests_per_s, &dev_flags).await?;
        let result = verify_cluster(arguments, &dev_cluster.cluster_path, directory.path()).await;
        dev_cluster.stop_cluster().await.and(result)
    })?;
    if has_passed {
        println!("PASSED");
        return Ok(ExitCode::SUCCESS);
    }
    println!("FAILED. The evidence is in {}", directory.keep().display());
    Ok(ExitCode::FAILURE)
}

async fn verify_cluster(arguments: VerifyArguments, cluster_path: &Path, directory: &Path) -> Result<bool> {
    let nodes = (!arguments.no_faults).then(|| NodeControl::attach(cluster_path)).transpose()?;
    let run = Arc::new(Run::connect(arguments, &ClusterFile::load(cluster_path)?, directory).await?);
    let mut injector = nodes.map(|nodes| Injector::new(run.clone(), nodes)).transpose()?;
    run.clock.print_event(format_args!("seed {}, databases {}-*", run.seed, run.database_prefix));
    run.create_databases(run.list_probe_databases()).await?;

    let (rate, round_duration) =
        (f64::from(run.arguments.rate), Duration::from_secs(run.arguments.round_s.into()));
    let run_workload = async |name, rate, burst_rate, round_duration, seed_offset| {
        let random = SmallRng::seed_from_u64(run.seed.wrapping_add(seed_offset));
        run.record_result(
            Workload { run: run.clone(), name, rate, burst_rate, round_duration, random, deleted: None }
                .run_rounds()
                .await,
        );
    };
    let run_injector = async {
        if let Some(injector) = &mut injector {
            run.record_result(injector.run_episodes().await);
        }
    };
    let (load_duration, ..) = tokio::join!(
        run.wait_for_end(),
        run_workload("short", rate * (1.0 - LONG_ROUND_RATE_SHARE), 0.0, round_duration, 1),
        run_workload(
            "long",
            rate * LONG_ROUND_RATE_SHARE,
            rate * BURST_RATE_SHARE,
            round_duration * LONG_ROUND_FACTOR,
            2
        ),
        run_injector,
        run.stop.run_until_cancelled(count_placement_changes(&run)),
        async { run.record_result(run_quota_checks(&run).await) },
    );
    if run.failures.lock().is_empty() {
        run.record_result(run.finish_run().await);
    }
    if let Some(injector) = &injector {
        println!("faults               {:?}", injector.fault_counts);
        if run.arguments.cluster.is_none() {
            injector.kill_all_nodes().await?;
        }
    }
    run.print_report(load_duration);
    Ok(run.failures.lock().is_empty())
}

impl Run {
    async fn connect(arguments: VerifyArguments, file: &ClusterFile, directory: &Path) -> Result<Self> {
        ensure!(!file.regions.is_empty(), "the cluster file has 0 regions, expected at least 1");
        let connect_clients = |attempt_timeout_ms, total_timeout_ms| {
            try_join_all(file.regions.iter().map(move |region| {
                let (defaults, attempt_timeout) =
                    (file.build_client_config(region), Duration::from_millis(attempt_timeout_ms));
                Client::connect(ClientConfig {
                    attempt_timeout,
                    // Below the interval of the heartbeats, it makes the client send copies to other gateways.
                    silence_timeout: defaults.silence_timeout.min(attempt_timeout),
                    total_timeout: Duration::from_millis(total_timeout_ms),
                    ..defaults
                })
            }))
        };
        let (clock, clock_error_ms) = (RunClock::start(), arguments.get_max_clock_error_ms());
        // A slow clock holds the commit time back while another replica is down. That may also be injected
        // from outside.
        let has_slow_clocks =
            arguments.no_faults || arguments.list_fault_kinds().contains(&FaultKind::ClockJump);
        let mut clock_bounds = clock.build_bounds(clock_error_ms);
        if !has_slow_clocks {
            clock_bounds.max_lag_ms = Some(clock_error_ms + MAX_QUORUM_LAG_MS);
        }
        let http_client = HttpClient::new(file)?;
        let topology = http_client.fetch_topology().await;
        Ok(Self {
            has_cluster_version_9: topology
                .is_ok_and(|topology| topology.cluster_version.active >= ProtocolVersion::V9),
            seed: arguments.seed.unwrap_or_else(rand::random),
            clock,
            clock_bounds,
            clock_jumps: Mutex::default(),
            partition_end_time: Mutex::new(Some(Instant::now())),
            directory: directory.to_owned(),
            database_prefix: format!("verify-{:08x}", rand::random::<u32>()),
            regions: file.regions.clone(),
            clients: connect_clients(2000, 10_000).await?,
            short_timeout_clients: connect_clients(70, 400).await?,
            http_client,
            client_processes: ClientProcess::start_processes(&arguments, file, directory).await?,
            application_counts: Mutex::default(),
            stop: CancellationToken::new(),
            loaded_databases: Mutex::default(),
            summary: Mutex::default(),
            event_counts: Mutex::default(),
            failures: Mutex::default(),
            arguments,
        })
    }

    pub(crate) fn get_recovery_timeout(&self) -> Duration {
        Duration::from_secs(self.arguments.recovery_timeout_s.into())
    }

    /// Returns whether the recovery timeout has passed since `start_time`, and since the end of any lasting partition.
    pub(crate) fn has_recovery_timed_out(&self, start_time: Instant) -> bool {
        let end_time = *self.partition_end_time.lock();
        end_time.is_some_and(|end_time| end_time.max(start_time).elapsed() >= self.get_recovery_timeout())
    }

    pub(crate) fn can_survive_region(&self) -> bool {
        self.regions.len() >= MIN_SURVIVING_REGION_COUNT
    }

    pub(crate) fn count_event(&self, label: &'static str) {
        *self.event_counts.lock().entry(label).or_default() += 1;
    }

    /// Prints an error, and ends the load because of it.
    pub(crate) fn record_result(&self, result: Result<()>) {
        if let Err(error) = result {
            self.clock.print_event(format_args!("VIOLATION: {error:#}"));
            self.failures.lock().push(error);
            self.stop.cancel();
        }
    }

    /// Prints the progress until the duration has passed, a signal arrives or a task fails. Returns the
    /// duration of the load.
    async fn wait_for_end(&self) -> Duration {
        let start_time = Instant::now();
        let mut termination = signal(SignalKind::terminate()).expect("SIGTERM can be handled");
        let print_progress = async {
            loop {
                tokio::time::sleep(PROGRESS_INTERVAL).await;
                self.clock.print_event(format_args!("{} calls checked", self.summary.lock().call_count));
            }
        };
        tokio::select! {
            () = tokio::time::sleep(Duration::from_secs(self.arguments.duration_s.into())) => {}
            () = self.stop.cancelled() => {}
            _ = tokio::signal::ctrl_c() => {}
            _ = termination.recv() => {}
            () = print_progress => {}
        }
        self.stop.cancel();
        self.clock.print_event("the load has ended; checking the last histories");
        start_time.elapsed()
    }

    async fn finish_run(&self) -> Result<()> {
        ensure!(self.summary.lock().committed_count > 0, "committed_count is 0, so the run checked nothing");
        ensure!(
            !self.arguments.partitions || self.event_counts.lock().contains_key(PARTITION_LABEL),
            "no database got a partition, so the run did not check them"
        );
        for name in self.client_processes.iter().map(|process| process.library.get_name()) {
            let has_commit = self
                .application_counts
                .lock()
                .get(name)
                .is_some_and(|counts| counts.contains_key("committed"));
            ensure!(has_commit, "{name} committed 0 writes, so the run did not check it");
        }
        self.probe_regions().await?;
        let definitions = self.list_probe_databases();
        try_join_all(definitions.iter().map(|definition| self.delete_database(&definition.name)))
            .await
            .map(drop)
    }

    /// Repeats `attempt` through each region in turn, while it fails with a retryable reason.
    pub(crate) async fn retry_until_recovered<'a, T, Attempt: Future<Output = Result<T, RequestError>>>(
        &'a self,
        attempt: impl Fn(&'a Client) -> Attempt,
    ) -> Result<T> {
        let start_time = Instant::now();
        let mut client_index = 0;
        loop {
            match attempt(&self.clients[client_index]).await {
                Err(RequestError::Unknown(cause)) if cause.reason.is_retryable() => {
                    if self.has_recovery_timed_out(start_time) {
                        bail!("no success within {:?}: {cause}", self.get_recovery_timeout());
                    }
                }
                result => return Ok(result?),
            }
            client_index = (client_index + 1) % self.clients.len();
        }
    }

    pub(crate) async fn create_databases(&self, definitions: Vec<DatabaseDefinition>) -> Result<()> {
        let definitions = &definitions;
        let creation = self.retry_until_recovered(|client| async {
            client.create_databases(definitions.clone()).await.map(drop)
        });
        creation.await.context("cannot create databases")
    }

    pub(crate) async fn delete_database(&self, name: &str) -> Result<()> {
        let deletion = self.retry_until_recovered(|client| async {
            match client.delete_database(name).await {
                // A delayed attempt of the creation has created the database again.
                Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::Conflict => {
                    Err(Unknown { reason: UnknownReason::Unavailable, ..cause }.into())
                }
                result => allow_deleted(result).map(drop),
            }
        });
        deletion.await.with_context(|| format!("cannot delete database {name}"))
    }

    pub(crate) fn list_probe_databases(&self) -> Vec<DatabaseDefinition> {
        let regions = self.regions.iter().cycle().take(self.regions.len() * PROBE_DATABASES_PER_REGION);
        let build_definition = |(index, region)| {
            DatabaseDefinition::new(format!("{}-probe-{index}", self.database_prefix), region)
        };
        regions.enumerate().map(build_definition).collect()
    }

    /// Checks liveness: the clients of every region can commit to databases of every region.
    pub(crate) async fn probe_regions(&self) -> Result<()> {
        let probe_database = async |client: &Client, region: &String, name: &String| {
            let probe = self.retry_until_recovered(|_| async {
                match client.get_database(name).commit(Bundle::default()).await {
                    CommitOutcome::Unknown { cause, .. } => Err(cause.into()),
                    _ => Ok(()),
                }
            });
            probe.await.with_context(|| format!("region {region} cannot commit to database {name}"))
        };
        let definitions = self.list_probe_databases();
        let probes = self.clients.iter().zip(&self.regions).flat_map(|(client, region)| {
            definitions.iter().map(|definition| probe_database(client, region, &definition.name))
        });
        try_join_all(probes).await.map(drop)
    }

    fn print_report(&self, load_duration: Duration) {
        let summary = self.summary.lock();
        let answered_count = summary.call_count - summary.unknown_call_count;
        let answered_per_s = answered_count as f64 / load_duration.as_secs_f64();
        println!("answered calls       {answered_count} in {load_duration:.0?} ({answered_per_s:.0}/s)");
        println!("unknown calls        {}", summary.unknown_call_count);
        println!("committed bundles    {}", summary.committed_count);
        println!("rejected bundles     {:?}", summary.rejection_counts);
        println!("repeated outcomes    {}", summary.repeated_outcome_count);
        println!("erased outcomes      {}", summary.erased_outcome_count);
        println!("expired unresolved   {}", summary.unresolved_count);
        println!("reads                {}", summary.read_count);
        println!("feed events          {}", summary.feed_event_count);
        println!("system bundles       {}", summary.system_bundle_count);
        println!("term changes         {}", summary.term_change_count);
        for (label, count) in self.event_counts.lock().iter() {
            println!("{label:20} {count}");
        }
        for (name, counts) in self.application_counts.lock().iter() {
            println!("{name:20} {counts:?}");
        }
        println!("violations           {}", self.failures.lock().len());
    }
}
