//! One random run: load under faults, then recovery without faults, then the checks of the histories.

use std::panic::{self, AssertUnwindSafe};
use std::time::Duration;

use kuroshio_checker::{GeneratorOptions, Summary};
use kuroshio_proto::{DatabaseId, DatabaseSettings, Route, ShardId};
use rand::{Rng, SeedableRng};
use xxhash_rust::xxh3::xxh3_64;

use crate::large_outcomes::simulate_large_outcomes;
use crate::lasting_cut::simulate_lasting_cut;
use crate::lasting_fault::simulate_lasting_fault;
use crate::late_relay::simulate_late_relays;
use crate::lost_history::simulate_lost_history;
use crate::placement::{draw_managed_config, simulate_managed_cluster};
use crate::random::{Draw, Random};
use crate::rolling_upgrade::simulate_rolling_upgrade;
use crate::slow_leader::simulate_slow_leader;
use crate::small_disks::simulate_small_disks;
use crate::workload::{CatalogWorkload, LifecycleWorkload, MoveWorkload};
use crate::{
    Coverage, DatabaseClient, FixedRateLoad, FixedRateOptions, Load, LoadOptions, OperationKind, Simulation,
    SimulationConfig, trace,
};

/// The first id of a database that the catalog does not know. The catalog's ids stay far below it.
const FIRST_DATABASE_ID: u64 = 1 << 40;
/// A retention that no clock jump reaches.
const LONG_RETENTION_MS: u64 = 24 * 3_600_000;

/// One seed in this many runs a cluster with controllers, which takes several times as long as another.
const MANAGED_SEED_INTERVAL: u64 = 32;
/// One seed in this many has a single fault, which lasts.
const LASTING_FAULT_SEED_INTERVAL: u64 = 64;
/// One seed in this many takes every machine back to an image.
const LOST_HISTORY_SEED_INTERVAL: u64 = 32;
/// One seed in this many writes more than its disks hold.
const SMALL_DISK_SEED_INTERVAL: u64 = 32;
/// One seed in this many fills a region and empties it again, which takes as long as a managed one.
const GROWTH_SEED_INTERVAL: u64 = 128;
/// One seed in this many has a single partial cut, which lasts.
const LASTING_CUT_SEED_INTERVAL: u64 = 32;
/// One seed in this many hedges commits under a rate limit.
const LATE_RELAY_SEED_INTERVAL: u64 = 64;
/// One seed in this many has a slow or silent leader.
const SLOW_LEADER_SEED_INTERVAL: u64 = 32;
/// One seed in this many upgrades the nodes.
const ROLLING_UPGRADE_SEED_INTERVAL: u64 = 64;
/// One seed in this many retries more outcomes than fit in memory.
const LARGE_OUTCOME_SEED_INTERVAL: u64 = 128;
/// One seed in this many overloads a database.
const OVERLOAD_SEED_INTERVAL: u64 = 16;
/// With it, a node of one core commits about 500 bundles per second.
const OVERLOAD_CPU_SLOWDOWN: u64 = 100;

/// What a run without a violation did.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RunReport {
    /// The virtual duration.
    pub duration_us: u64,
    /// The number of events.
    pub event_count: u64,
    /// A hash of the times of all events and of all messages.
    pub digest: u64,
    /// The faults and the rare paths.
    pub coverage: Coverage,
    /// What the history checker verified.
    pub history: Summary,
}

/// Runs `seed`, and returns the message of the first violation or panic, with its virtual time and node.
pub fn run_seed(seed: u64) -> Result<RunReport, String> {
    panic::catch_unwind(AssertUnwindSafe(|| simulate_seed(seed))).map_err(|payload| {
        let message =
            payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
        format!("{}: {}", trace::format_position(), message.unwrap_or("a panic without a message"))
    })
}

fn simulate_seed(seed: u64) -> RunReport {
    let mut random = Random::seed_from_u64(seed);
    if seed % LASTING_FAULT_SEED_INTERVAL == 2 {
        let (simulation, history) = simulate_lasting_fault(&mut random);
        return build_report(simulation, history);
    }
    if seed % LASTING_CUT_SEED_INTERVAL == 18 {
        let (simulation, history) = simulate_lasting_cut(&mut random);
        return build_report(simulation, history);
    }
    if seed % LATE_RELAY_SEED_INTERVAL == 28 {
        let (simulation, history) = simulate_late_relays(&mut random);
        return build_report(simulation, history);
    }
    if seed % SLOW_LEADER_SEED_INTERVAL == 23 {
        let (simulation, history) = simulate_slow_leader(seed / SLOW_LEADER_SEED_INTERVAL, &mut random);
        return build_report(simulation, history);
    }
    if seed % LOST_HISTORY_SEED_INTERVAL == 11 {
        let (simulation, history) = simulate_lost_history(draw_settings(&mut random), &mut random);
        return build_report(simulation, history);
    }
    if seed % ROLLING_UPGRADE_SEED_INTERVAL == 40 {
        let (simulation, history) = simulate_rolling_upgrade(&mut random);
        return build_report(simulation, history);
    }
    if seed % LARGE_OUTCOME_SEED_INTERVAL == 14 {
        let (simulation, history) = simulate_large_outcomes(&mut random);
        return build_report(simulation, history);
    }
    if seed % GROWTH_SEED_INTERVAL == 78 {
        let (simulation, history) = crate::growth::simulate_growth(&mut random);
        return build_report(simulation, history);
    }
    if seed % SMALL_DISK_SEED_INTERVAL == 5 {
        return build_report(simulate_small_disks(&mut random), Summary::default());
    }
    let mut config = SimulationConfig::draw_config(&mut random);
    let has_overload = seed % OVERLOAD_SEED_INTERVAL == 1;
    if has_overload {
        (config.core_count, config.cpu_slowdown) = (1, OVERLOAD_CPU_SLOWDOWN);
    }
    // The hash is independent of the intervals, and a generator of its own leaves the other draws as they are.
    if !xxh3_64(&seed.to_le_bytes()).is_multiple_of(3) {
        config.draw_partition_sizes(&mut Random::seed_from_u64(!seed));
    }
    if seed % MANAGED_SEED_INTERVAL == MANAGED_SEED_INTERVAL - 1 {
        let mut simulation = Simulation::new(draw_managed_config(config, &mut random), random.random());
        let history = simulate_managed_cluster(&mut simulation, &mut random);
        return build_report(simulation, history);
    }
    tracing::info!(shards = ?config.spec.shards, config.spec.regions = config.spec.regions.len(), ?config.network);
    tracing::info!(?config.replica.pipeline, ?config.checkpoints, ?config.replica.timing);
    let shards: Vec<_> =
        config.spec.shards.iter().map(|shard| shard.id).filter(|&id| id != ShardId::CATALOG).collect();
    let runs_catalog = config.runs_catalog;
    let mut simulation = Simulation::new(config, random.random());

    let duration_s = random.choose_value(&[4, 8, 16]);
    let database_count = random.random_range(shards.len()..=shards.len() + 1);
    let operations_per_s = random.choose_value(&[100, 300, 700]) / (duration_s * database_count as u64);
    let (mut creations, mut loads, mut movers) = (Vec::new(), Vec::new(), Vec::new());
    let mut overload = None;
    for (id, &shard) in (FIRST_DATABASE_ID..).zip(shards.iter().cycle()).take(database_count) {
        let route = Route { shard, database: DatabaseId(id) };
        let client = DatabaseClient::new(&simulation, route, draw_settings(&mut random));
        creations.push(simulation.spawn_task(None, client.clone().create_database()));
        if shards.len() > 1 && random.random() {
            movers.push(MoveWorkload::start(&mut simulation, client.clone(), shards.clone()));
        }
        if has_overload && id == FIRST_DATABASE_ID {
            overload = Some(start_overload(&mut simulation, client.clone(), &mut random));
        }
        loads.push(Load::start(&mut simulation, client, draw_load_options(operations_per_s, &mut random)));
    }
    let catalog_workload = runs_catalog.then(|| CatalogWorkload::start(&mut simulation));

    let lifecycle_route = Route { shard: shards[0], database: DatabaseId(FIRST_DATABASE_ID - 1) };
    let lifecycle_workload =
        random.random_ratio(1, 5).then(|| LifecycleWorkload::start(&mut simulation, lifecycle_route));

    // Some runs found the cluster under faults.
    simulation.run_for(Duration::from_millis(random.choose_value(&[0, 500, 500])));
    simulation.start_fault_schedule();
    simulation.run_for(Duration::from_secs(duration_s));
    simulation.end_faults();
    loads.iter().for_each(Load::stop_operations);
    movers.iter().for_each(MoveWorkload::stop_moves);
    catalog_workload.iter().for_each(CatalogWorkload::stop_operations);

    creations.into_iter().for_each(|creation| simulation.wait_for_task(creation));
    simulation.wait_until("every SetMembers is acknowledged", Simulation::are_members_acknowledged);
    if let Some(workload) = lifecycle_workload {
        workload.finish_cycle(&mut simulation);
    }
    movers.into_iter().for_each(|mover| mover.wait_until_ended(&mut simulation));
    overload.iter().for_each(|load| load.wait_until_finished(&mut simulation));
    let mut history = Summary::default();
    for load in loads {
        history.merge_counts(&load.check_history(&mut simulation));
    }
    if let Some(workload) = catalog_workload {
        workload.check_convergence(&mut simulation);
    }
    simulation.check_last_checkpoints();
    simulation.wait_until_settled();
    build_report(simulation, history)
}

/// Sends several times the capacity of a node, from clients that may retry without backoff.
fn start_overload(simulation: &mut Simulation, client: DatabaseClient, random: &mut Random) -> FixedRateLoad {
    use OperationKind::*;
    let options = FixedRateOptions {
        kind: random.choose_value(&[Commit, Commit, Scan, Read]),
        operations_per_s: 2_000,
        duration: Duration::from_millis(random.random_range(100..=1_000)),
        gateways: simulation.list_nodes(),
        timeout: Duration::from_millis(random.choose_value(&[50, 500, 4_000])),
        max_attempt_count: random.choose_value(&[1, 4]),
    };
    let delay = Duration::from_millis(random.random_range(500..=3_500));
    tracing::info!(?delay, ?options, "scheduling an overload");
    FixedRateLoad::start(simulation, client, delay, options)
}

fn build_report(simulation: Simulation, history: Summary) -> RunReport {
    let (duration_us, (event_count, digest)) = (simulation.get_time_us(), simulation.get_digest());
    RunReport { duration_us, event_count, digest, coverage: simulation.finish_run(), history }
}

/// The checker recovers an expired request's effect from the feed, so at most one of the two is trimmed.
fn draw_settings(random: &mut Random) -> DatabaseSettings {
    let mut settings = DatabaseSettings {
        max_commits_per_s: random.random_ratio(1, 10).then_some(40),
        request_retention_ms: LONG_RETENTION_MS,
        feed_retention_ms: LONG_RETENTION_MS,
        ..DatabaseSettings::default()
    };
    match random.random_range(0..6) {
        0 | 1 => settings.request_retention_ms = random.choose_value(&[500, 2_000]),
        2 => settings.feed_retention_ms = random.choose_value(&[100, 1_000]),
        3 => settings.max_feed_bytes = 2 << 10,
        _ => {}
    }
    settings
}

fn draw_load_options(operations_per_s: u64, random: &mut Random) -> LoadOptions {
    LoadOptions {
        generator: GeneratorOptions {
            key_count: random.choose_value(&[1, 4, 16]),
            max_ttl_ms: random.choose_value(&[None, Some(500), Some(5_000)]),
            ..GeneratorOptions::default()
        },
        operations_per_s,
        max_burst_count: random.choose_value(&[1, 8, 32]),
        first_timeout: Duration::from_millis(random.choose_value(&[10, 200, 1_000])),
        has_read_probes: true,
    }
}
