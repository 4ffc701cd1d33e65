//! The load, in rounds. A round offers generated operations to fresh databases, open loop and from every
//! region. Its histories are closed and checked, and its databases deleted, while the next round runs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use kuroshio_checker::{Generator, GeneratorOptions, HistoryOptions, ViolationKind};
use kuroshio_client::{DatabaseDefinition, Survive};
use kuroshio_proto::{RequestError, UnknownReason};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::task::{JoinSet, block_in_place};
use tokio_util::sync::CancellationToken;

use crate::recorder::RecordedDatabase;
use crate::run::Run;

const TICK_INTERVAL: Duration = Duration::from_millis(5);
/// A database whose unanswered calls amount to this much of its load is offered no more.
const MAX_BACKLOG_S: f64 = 5.0;
/// The load pauses while this many rounds are unchecked, which bounds memory.
const MAX_UNCHECKED_ROUND_COUNT: usize = 4;
/// The moves that the placement controller may make in one round. Clients cannot observe them.
const AUTOMATIC_MOVE_COUNT: usize = 2;
const SHORT_RETENTION_MS: u64 = 5000;

/// One sequence of rounds.
pub(crate) struct Workload {
    pub(crate) run: Arc<Run>,
    /// Distinguishes its databases from those of other workloads.
    pub(crate) name: &'static str,
    pub(crate) rate: f64,
    pub(crate) round_duration: Duration,
    pub(crate) random: SmallRng,
}

/// The load on one database.
struct DatabaseLoad {
    run: Arc<Run>,
    database: Arc<RecordedDatabase>,
    generator: Mutex<Generator>,
    seed: u64,
    rate: f64,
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
            loads = self.create_databases(round_index).await?;
            run.stop.run_until_cancelled(round_timer).await;
            round_end.cancel();
            let max_task_count =
                if run.stop.is_cancelled() { 0 } else { (MAX_UNCHECKED_ROUND_COUNT - 1) * database_count };
            while tasks.len() > max_task_count {
                tasks.join_next().await.expect("the set is not empty")?;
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
        let (mut definitions, mut loads) = (Vec::new(), Vec::new());
        for (index, (weight, region)) in weights.iter().zip(run.regions.iter().cycle()).enumerate() {
            let name = format!("{}-{}-{round_index}-{index}", run.database_prefix, self.name);
            let mut definition = DatabaseDefinition::new(&name, region);
            let mut options = HistoryOptions {
                clock: Some(run.clock_bounds),
                max_move_count: AUTOMATIC_MOVE_COUNT,
                ..HistoryOptions::default()
            };
            // The checker cannot recover an effect whose outcome and feed event are both gone.
            match random.random_range(0..6) {
                0 => {
                    options.request_retention_ms = SHORT_RETENTION_MS;
                    definition.settings.request_retention_ms = Some(SHORT_RETENTION_MS);
                }
                1 => {
                    options.allows_feed_trimming = true;
                    definition.settings.feed_retention_ms = Some(SHORT_RETENTION_MS);
                }
                _ => {}
            }
            if run.can_survive_region() && random.random_ratio(1, 6) {
                definition.survive = Some(Survive::Region);
            }
            let generator_options = GeneratorOptions {
                key_count: [2, 8, 200][random.random_range(0..3)],
                max_ttl_ms: random.random_bool(0.5).then_some(3000),
            };
            definitions.push(definition);
            loads.push(Arc::new(DatabaseLoad {
                run: run.clone(),
                database: Arc::new(RecordedDatabase::new(name, run.clock, options)),
                generator: Mutex::new(Generator::new(random.random(), generator_options)),
                seed: random.random(),
                rate: self.rate * weight / total_weight,
            }));
        }
        run.create_databases(definitions).await?;
        Ok(loads)
    }
}

impl DatabaseLoad {
    /// Offers load until `round_end`, checks the history, and reports a failure to the run.
    async fn run_round(self: Arc<Self>, round_end: CancellationToken) {
        let result = async {
            tokio::select! {
                result = self.offer_load(&round_end) => result?,
                () = self.database.follow_feed(&self.run.clients) => {}
            }
            self.check_database().await
        };
        self.run.record_result(result.await);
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
            let due_count = (start_time.elapsed().as_secs_f64() * self.rate).ceil() as usize;
            let free_count = ((self.rate * MAX_BACKLOG_S).ceil() as usize).saturating_sub(calls.len());
            for _ in 0..free_count.min(due_count - scheduled_count) {
                let clients = if random.random_ratio(1, 10) {
                    &self.run.short_timeout_clients
                } else {
                    &self.run.clients
                };
                let client = clients.choose(&mut random).expect("a cluster has a region").clone();
                let load = self.clone();
                calls.spawn(async move { load.run_call(&client).await });
            }
            scheduled_count = due_count;
        }
        self.run.loaded_databases.lock().remove(self.database.get_name());
        calls.join_all().await.into_iter().collect()
    }

    async fn run_call(&self, client: &kuroshio_client::Client) -> Result<()> {
        let operation = self.generator.lock().generate_operation(self.run.clock.read_unix_ms());
        let result = self.database.run_operation(client, operation).await;
        self.generator.lock().observe_result(&result);
        use UnknownReason::{DatabaseNotFound, PermissionDenied, Unauthenticated};
        match result {
            Err(RequestError::Unknown(cause))
                if matches!(cause.reason, DatabaseNotFound | Unauthenticated | PermissionDenied) =>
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
        let closing_result = self.database.close_history(&run.clients[0], run.get_recovery_timeout()).await;
        let violation = match block_in_place(|| self.database.check_history()) {
            Ok(summary) => {
                run.summary.lock().merge_counts(&summary);
                return run.delete_database(name).await;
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
