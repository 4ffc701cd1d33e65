//! The load, in rounds. A round offers generated operations to fresh databases, open loop and from every
//! region. Its histories are closed and checked, and its databases deleted, while the next round runs.
//!
//! In each round one database is backed up and restored, one reuses a deleted name, and some move. In a long round one
//! has bursts, which give it a dedicated shard for a while.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use kuroshio_checker::{Generator, GeneratorOptions, HistoryOptions, ViolationKind};
use kuroshio_client::{DatabaseDefinition, Survive};
use kuroshio_proto::{FeedFilter, RequestError, UnknownReason};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::task::{JoinSet, block_in_place};
use tokio_util::sync::CancellationToken;

use crate::application::Application;
use crate::backups::{back_up_database, check_restore};
use crate::client_process::ClientProcess;
use crate::moves::{Move, fetch_description};
use crate::recorder::RecordedDatabase;
use crate::recreation::DeletedDatabase;
use crate::run::Run;

const TICK_INTERVAL: Duration = Duration::from_millis(5);
/// A database whose unanswered calls amount to this much of its load is offered no more.
const MAX_BACKLOG_S: f64 = 5.0;
/// The load pauses while this many rounds are unchecked, which bounds memory.
const MAX_UNCHECKED_ROUND_COUNT: usize = 4;
/// Each client process makes one in this many calls.
const CALLS_PER_APPLICATION_CALL: usize = 12;
const SHORT_RETENTION_MS: u64 = 5000;
/// The indexes within a round of the databases that have these roles.
const BACKED_UP_INDEX: usize = 0;
const RECREATED_INDEX: usize = 1;
const BURSTING_INDEX: usize = 2;
/// The bursts of that database. Between them it is idle for long enough to lose a dedicated shard.
const BURST_PERIOD_S: f64 = 40.0;
const BURST_DURATION_S: f64 = 6.0;

/// One sequence of rounds.
pub(crate) struct Workload {
    pub(crate) run: Arc<Run>,
    /// Distinguishes its databases from those of other workloads.
    pub(crate) name: &'static str,
    pub(crate) rate: f64,
    /// The additional rate of one database during its bursts.
    pub(crate) burst_rate: f64,
    pub(crate) round_duration: Duration,
    pub(crate) random: SmallRng,
    /// The database whose name the next round reuses.
    pub(crate) deleted: Option<DeletedDatabase>,
}

/// The load on one database.
struct DatabaseLoad {
    run: Arc<Run>,
    database: Arc<RecordedDatabase>,
    generator: Mutex<Generator>,
    index: usize,
    seed: u64,
    rate: f64,
    burst_rate: f64,
    /// A time of the `RunClock` before the first call.
    start_us: u64,
    /// The moves of earlier databases with this name.
    earlier_move_count: u64,
    incarnation: u64,
    has_event_stream: bool,
    /// A write without a request id is known only from the feed, and could reach a later database of the same name.
    has_applications: bool,
    /// The times after the start of the round at which the backup and the move begin.
    backup_delay: Option<Duration>,
    move_delay: Option<Duration>,
}

impl Workload {
    /// Runs rounds until the run stops, and returns once all are checked.
    pub(crate) async fn run_rounds(mut self) -> Result<()> {
        let run = self.run.clone();
        let database_count = run.arguments.databases as usize;
        let mut tasks = JoinSet::new();
        let mut loads = self.create_databases(0).await?;
        for round_index in 1.. {
            let round_end = run.stop.child_token();
            for load in loads.drain(..) {
                tasks.spawn(load.run_round(round_end.clone()));
            }
            let round_timer = tokio::time::sleep(self.round_duration);
            while let Some(result) = tasks.try_join_next() {
                self.deleted = result?.or(self.deleted);
            }
            loads = self.create_databases(round_index).await?;
            run.stop.run_until_cancelled(round_timer).await;
            round_end.cancel();
            let max_task_count =
                if run.stop.is_cancelled() { 0 } else { (MAX_UNCHECKED_ROUND_COUNT - 1) * database_count };
            while tasks.len() > max_task_count {
                self.deleted = tasks.join_next().await.expect("the set is not empty")?.or(self.deleted);
            }
            if max_task_count == 0 {
                break;
            }
        }
        let deletions = loads.iter().map(|load| run.delete_database(load.database.get_name()));
        futures::future::try_join_all(deletions).await.map(drop)
    }

    /// Creates databases whose rates follow a Zipf distribution, with a mix of settings.
    async fn create_databases(&mut self, round_index: u32) -> Result<Vec<Arc<DatabaseLoad>>> {
        let (run, random) = (&self.run, &mut self.random);
        let mut weights: Vec<_> = (1..=run.arguments.databases).map(|rank| 1.0 / f64::from(rank)).collect();
        weights.shuffle(random);
        let total_weight: f64 = weights.iter().sum();
        let (mut definitions, mut history_options) = (Vec::new(), Vec::new());
        for (index, region) in run.regions.iter().cycle().take(weights.len()).enumerate() {
            let name = format!("{}-{}-{round_index}-{index}", run.database_prefix, self.name);
            let mut definition = match self.deleted.as_ref().filter(|_| index == RECREATED_INDEX) {
                Some(deleted) => {
                    DatabaseDefinition::new(&deleted.name, run.regions.choose(random).unwrap_or(region))
                }
                None => DatabaseDefinition::new(name, region),
            };
            let mut options = HistoryOptions { clock: Some(run.clock_bounds), ..HistoryOptions::default() };
            // The checker cannot recover an effect whose outcome and feed event are both gone.
            match random.random_range(0..6) {
                0 => {
                    options.request_retention_ms = SHORT_RETENTION_MS;
                    definition.settings.request_retention_ms = Some(SHORT_RETENTION_MS);
                }
                1 if index != BACKED_UP_INDEX => {
                    options.feed_retention_ms = SHORT_RETENTION_MS;
                    definition.settings.feed_retention_ms = Some(SHORT_RETENTION_MS);
                }
                _ => {}
            }
            if run.can_survive_region() && random.random_ratio(1, 6) {
                definition.survive = Some(Survive::Region);
            }
            definitions.push(definition);
            history_options.push(options);
        }
        run.create_databases(definitions.clone()).await?;
        let (mut earlier_move_count, mut incarnation) = (0, 0);
        if let Some(deleted) = self.deleted.take() {
            earlier_move_count = fetch_description(run, &deleted.name).await?.move_count;
            incarnation = run
                .retry_until_recovered(|client| client.describe_database(&deleted.name))
                .await?
                .incarnation;
            history_options[RECREATED_INDEX].initial_sequence = deleted.check_successor(run).await?;
        }
        let mut loads = Vec::new();
        for (index, (definition, options)) in definitions.into_iter().zip(history_options).enumerate() {
            let burst_rate = if index == BURSTING_INDEX { self.burst_rate } else { 0.0 };
            let generator_options = GeneratorOptions {
                key_count: [2, 8, 200][random.random_range(0..3)],
                max_ttl_ms: random.random_bool(0.5).then_some(3000),
                initial_sequence: options.initial_sequence,
                uses_large_values: random.random_ratio(1, 3) && burst_rate == 0.0,
                uses_expressions: true,
            };
            let is_moved = run.regions.len() > 1 && random.random_ratio(1, 6);
            loads.push(Arc::new(DatabaseLoad {
                run: run.clone(),
                has_event_stream: !options.has_short_feed_retention() && random.random_ratio(1, 4),
                has_applications: !options.has_short_feed_retention() && index != RECREATED_INDEX,
                backup_delay: (index == BACKED_UP_INDEX)
                    .then(|| self.round_duration.mul_f64(random.random())),
                move_delay: is_moved.then(|| self.round_duration.mul_f64(random.random())),
                index,
                burst_rate,
                start_us: run.clock.read_elapsed_us(),
                earlier_move_count: if index == RECREATED_INDEX { earlier_move_count } else { 0 },
                incarnation: if index == RECREATED_INDEX { incarnation } else { 0 },
                database: Arc::new(RecordedDatabase::new(definition.name, run.clock, options)),
                generator: Mutex::new(Generator::new(random.random(), generator_options)),
                seed: random.random(),
                rate: self.rate * weights[index] / total_weight,
            }));
        }
        Ok(loads)
    }
}

impl DatabaseLoad {
    /// Offers load until `round_end`, checks the history, and reports a failure to the run. Returns the deleted
    /// database if a later round should reuse its name.
    async fn run_round(self: Arc<Self>, round_end: CancellationToken) -> Option<DeletedDatabase> {
        let (run, database) = (&*self.run, &*self.database);
        if !run.has_cluster_version_9 {
            database.lock_history().record_cluster_version_8();
        }
        let result = async {
            let offer_load = async {
                tokio::try_join!(
                    self.offer_load(&round_end),
                    self.run_backup(&round_end),
                    self.run_move(&round_end)
                )
            };
            let applications: Vec<_> =
                self.list_processes().iter().map(|process| self.build_application(process)).collect();
            let streams = futures::future::try_join_all(applications.iter().map(Application::follow_stream));
            let filter = self.generator.lock().generate_filter();
            let follow_stream = |filter| run.http_client.follow_event_stream(database, filter);
            tokio::select! {
                result = streams, if !applications.is_empty() => drop(result?),
                result = offer_load => drop(result?),
                () = database.follow_feed(&run.clients, FeedFilter::default()) => {}
                () = database.follow_feed(&run.clients, filter.clone()), if self.has_event_stream => {}
                result = follow_stream(FeedFilter::default()), if self.has_event_stream => result?,
                result = follow_stream(filter), if self.has_event_stream => result?,
            }
            for process in self.list_processes() {
                process.send_command("close", database.get_name(), serde_json::json!({}));
            }
            self.check_database().await?;
            if self.backup_delay.is_some() {
                check_restore(run, database).await?;
            }
            let deleted = DeletedDatabase::delete_database(run, database, self.incarnation).await?;
            Ok((self.index == RECREATED_INDEX).then_some(deleted))
        };
        result.await.unwrap_or_else(|error| {
            run.record_result(Err(error));
            None
        })
    }

    fn list_processes(&self) -> &[ClientProcess] {
        if self.has_applications { &self.run.client_processes } else { &[] }
    }

    fn build_application<'a>(&'a self, process: &'a ClientProcess) -> Application<'a> {
        Application { run: &self.run, process, database: &self.database, generator: &self.generator }
    }

    async fn run_backup(&self, round_end: &CancellationToken) -> Result<()> {
        let Some(delay) = self.backup_delay else { return Ok(()) };
        round_end.run_until_cancelled(tokio::time::sleep(delay)).await;
        back_up_database(&self.run, &self.database).await.map(drop)
    }

    async fn run_move(&self, round_end: &CancellationToken) -> Result<()> {
        let Some(delay) = self.move_delay else { return Ok(()) };
        round_end.run_until_cancelled(tokio::time::sleep(delay)).await;
        let planned =
            Move::plan_move(&self.run, self.database.get_name(), &mut SmallRng::seed_from_u64(!self.seed));
        planned.start_move(&self.run).await?;
        planned.wait_for_completion(&self.run).await
    }

    async fn offer_load(self: &Arc<Self>, round_end: &CancellationToken) -> Result<()> {
        let mut random = SmallRng::seed_from_u64(self.seed);
        let (start_time, mut scheduled_count) = (Instant::now(), 0);
        let mut calls = JoinSet::new();
        self.run.loaded_databases.lock().insert(self.database.get_name().to_owned(), self.database.clone());
        while round_end.run_until_cancelled(tokio::time::sleep(TICK_INTERVAL)).await.is_some() {
            while let Some(result) = calls.try_join_next() {
                result??;
            }
            let elapsed_s = start_time.elapsed().as_secs_f64();
            let burst_s = elapsed_s.div_euclid(BURST_PERIOD_S) * BURST_DURATION_S
                + elapsed_s.rem_euclid(BURST_PERIOD_S).min(BURST_DURATION_S);
            let due_count = (elapsed_s * self.rate + burst_s * self.burst_rate).ceil() as usize;
            let max_count = ((self.rate + self.burst_rate) * MAX_BACKLOG_S).ceil() as usize;
            let free_count = max_count.saturating_sub(calls.len());
            for _ in 0..free_count.min(due_count.saturating_sub(scheduled_count)) {
                let process_index = random.random_range(0..CALLS_PER_APPLICATION_CALL);
                if process_index < self.list_processes().len() {
                    let (load, selector) = (self.clone(), random.random());
                    calls.spawn(async move {
                        load.build_application(&load.list_processes()[process_index]).run_call(selector).await
                    });
                    continue;
                }
                let clients = if random.random_ratio(1, 10) {
                    &self.run.short_timeout_clients
                } else {
                    &self.run.clients
                };
                let client = clients.choose(&mut random).expect("a cluster has a region").clone();
                let (load, prefers_http) = (self.clone(), random.random_ratio(1, 10));
                calls.spawn(async move { load.run_call(&client, prefers_http).await });
            }
            scheduled_count = due_count;
        }
        self.run.loaded_databases.lock().remove(self.database.get_name());
        calls.join_all().await.into_iter().collect()
    }

    async fn run_call(&self, client: &kuroshio_client::Client, prefers_http: bool) -> Result<()> {
        let operation = self.generator.lock().generate_operation(self.run.clock.read_unix_ms());
        let incarnation = (self.incarnation > 0).then_some(self.incarnation);
        let http_call = prefers_http
            .then(|| self.run.http_client.prepare_call(self.database.get_name(), incarnation, &operation));
        let result = match http_call.flatten() {
            Some(call) => {
                let start_us = self.run.clock.read_elapsed_us();
                let result = call.send_request(&operation).await?;
                self.run.count_event("HTTP calls");
                self.database.record_call(operation, start_us, result)
            }
            None => self.database.run_operation(client, operation).await,
        };
        self.generator.lock().observe_result(&result);
        use UnknownReason::{DatabaseNotFound, PermissionDenied, Unauthenticated};
        match result {
            Err(RequestError::Unknown(cause))
                if matches!(cause.reason, DatabaseNotFound | Unauthenticated | PermissionDenied)
                    || cause.incarnation.is_some() =>
            {
                bail!(
                    "database {} exists and the token is valid, but a call got {cause:?}",
                    self.database.get_name()
                )
            }
            _ => Ok(()),
        }
    }

    async fn check_database(&self) -> Result<()> {
        let (run, name) = (&self.run, self.database.get_name());
        let start_time = std::time::Instant::now();
        let closing_result = loop {
            let result = self.database.close_history(&run.clients[0], run.get_recovery_timeout()).await;
            if result.is_ok() || run.has_recovery_timed_out(start_time) {
                break result;
            }
        };
        if closing_result.is_ok() {
            let description = fetch_description(run, name).await?;
            if run.arguments.partitions || description.partition_count > Some(0) {
                self.database.lock_history().record_failed_fetch();
            }
            for _ in self.earlier_move_count..description.move_count {
                self.database.lock_history().record_move();
                run.count_event("begun moves");
            }
        }
        let skew_ms = run.clock_jumps.lock().compute_skew_ms(self.start_us);
        self.database.add_clock_skew(skew_ms);
        let violation = match block_in_place(|| self.database.check_history()) {
            Ok(summary) => {
                run.summary.lock().merge_counts(&summary);
                return Ok(());
            }
            Err(violation) => violation,
        };
        let path = run.directory.join(format!("{name}.history"));
        block_in_place(|| self.database.write_history(&path))?;
        // A history that could not be closed lacks events, which is no further violation.
        let is_incomplete =
            matches!(violation.kind, ViolationKind::SequenceGap | ViolationKind::IncompleteHistory);
        let error = closing_result.err().filter(|_| is_incomplete).unwrap_or(violation.into());
        Err(error.context(format!("all calls to database {name} are in {}", path.display())))
    }
}
