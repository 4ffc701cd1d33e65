//! The random run in which a region fills its disks, loses a node, and is emptied again, all under faults.
//!
//! The controller must found shards and keep them below their limit, repair the node, and then remove the surplus shards. No
//! client may notice any of it, although some keep using the routes of removed shards.

use std::time::Duration;

use kuroshio_catalog::{ShardState, Survive, Topology};
use kuroshio_checker::Summary;
use kuroshio_placement::PlacementConfig;
use kuroshio_proto::{
    Bundle, DatabaseId, DatabaseSettings, KeyRange, Mutation, Operation, RegionId, RequestId, Route, ShardId,
    Value, is_revision_sealed, key,
};
use rand::Rng;

use crate::random::{Draw, Random};
use crate::{
    DatabaseClient, Load, LoadOptions, PlacementDisk, RarePath, Simulation, SimulationConfig,
    build_fast_placement,
};

const HOME: RegionId = RegionId(0);
const NODE_COUNT: u16 = 9;
/// A shard may hold 64 KiB of simulated rows.
const DISK: PlacementDisk = PlacementDisk { total_bytes: 16 << 30, size_factor: 1 << 15 };
const DATABASE_COUNT: usize = 36;
/// The databases that also serve random operations, and those that are deleted in the end.
const LOADED_COUNT: usize = 2;
const DELETED_COUNT: usize = 8;
const STEP_COUNT: u32 = 3;
/// The mean size that a step adds to a database. All steps fill about 40% of the disks.
const STEP_BYTES: usize = 5_600;
const TIMEOUT: Duration = Duration::from_secs(1);
/// The id of the database that tests a seal.
const PROBE_DATABASE: DatabaseId = DatabaseId(1 << 40);

fn get_name(index: usize) -> String {
    format!("database-{index}")
}

fn count_shards(topology: &Topology) -> usize {
    topology
        .iter_region_shards(HOME)
        .filter(|shard| shard.id != ShardId::CATALOG && !shard.is_discarded())
        .count()
}

impl Simulation {
    /// Commits one mutation on each of `clients` while faults occur.
    fn commit_under_faults(
        &mut self,
        clients: &[DatabaseClient],
        random: &mut Random,
        build_mutation: impl Fn(&mut Random) -> Mutation,
    ) {
        let tasks = Vec::from_iter(clients.iter().map(|client| {
            let request_id = RequestId::from_time(self.get_handle().get_wall_ms(), &random.random());
            let bundle = Bundle { checks: Vec::new(), mutations: vec![build_mutation(random)] };
            self.spawn_task(
                None,
                client.clone().retry_operation(Operation::new_commit(request_id, bundle), TIMEOUT),
            )
        }));
        self.run_faults(random);
        tasks.into_iter().for_each(|task| drop(self.wait_for_task(task)));
    }

    fn run_faults(&mut self, random: &mut Random) {
        self.start_fault_schedule();
        self.run_for(Duration::from_millis(random.random_range(500..=3_000)));
        self.end_faults();
    }

    /// Fails if a replica exceeds the limit of its shard.
    fn check_shard_sizes(&self) -> Result<(), String> {
        for node in self.list_nodes() {
            let replicas = self.get_process(node).map(|process| process.sample_replicas(Some(DISK)));
            if let Some((shard, replica)) =
                replicas.into_iter().flatten().find(|(_, replica)| replica.size_bytes > DISK.total_bytes / 8)
            {
                return Err(format!(
                    "shard limit: shard {shard} has {} bytes on node {node}",
                    replica.size_bytes
                ));
            }
        }
        Ok(())
    }

    /// Asserts that no shard of `topology` that has committed its seal creates a database.
    fn probe_seals(&mut self, topology: &Topology, random: &mut Random) {
        let sealed_shards = topology.shards.values().filter(|shard| is_revision_sealed(shard.revision));
        for shard in sealed_shards.filter(|shard| shard.state == ShardState::Stable) {
            let (handle, gateway) = (self.get_handle(), random.choose_value(&shard.members));
            let route = Route { shard: shard.id, database: PROBE_DATABASE };
            let operation = Operation::Configure { revision: 1, settings: DatabaseSettings::default() };
            let result = self
                .block_on(async move { handle.call_operation(gateway, route, &operation, TIMEOUT).await });
            let is_sealed = is_revision_sealed(self.fetch_topology().shards[&shard.id].revision);
            assert!(
                result.is_err() || !is_sealed,
                "empty removal: the sealed shard {} has created a database",
                shard.id
            );
        }
    }
}

pub(crate) fn simulate_growth(random: &mut Random) -> (Simulation, Summary) {
    let mut config = SimulationConfig::new(&[NODE_COUNT], 0.0);
    config.add_placement(PlacementConfig {
        large_database_mib: u32::MAX,
        balance_delay_ms: 400,
        ..build_fast_placement()
    });
    config.placement_disk = Some(DISK);
    config.replica.log_retention_bytes = random.choose_value(&[0, 256 << 20]);
    (config.replica.flush_interval_us, config.replica.snapshot_chunk_bytes) = (500_000, 4 << 10);
    let mut simulation = Simulation::new(config, random.random());
    let clients = Vec::from_iter(
        (0..DATABASE_COUNT).map(|index| simulation.create_database(&get_name(index), HOME, Survive::Zone)),
    );
    let options = LoadOptions { operations_per_s: 3, ..LoadOptions::default() };
    let (loaded_clients, filled_clients) = clients.split_at(LOADED_COUNT);
    let loads = Vec::from_iter(
        loaded_clients.iter().map(|client| Load::start(&mut simulation, client.clone(), options.clone())),
    );

    for step in 0..STEP_COUNT {
        simulation.commit_under_faults(filled_clients, random, |random| {
            let value =
                Value::Bytes(vec![0; random.random_range(STEP_BYTES / 2..=3 * STEP_BYTES / 2)].into());
            Mutation::Set { key: key!["row", step], value, expiry: None }
        });
    }
    simulation.poll_until(|simulation| simulation.check_shard_sizes());
    simulation.wait_until_placed();
    let failed_node = random.choose_value(&simulation.list_nodes());
    simulation.destroy_node(failed_node);
    simulation.wait_until_placed();

    let (deleted_clients, kept_clients) = filled_clients.split_at(DELETED_COUNT);
    let mut history = Summary::default();
    for (index, client) in (LOADED_COUNT..).zip(deleted_clients) {
        history.merge_counts(&client.check_history(&mut simulation));
        let deletion = simulation
            .call_catalog(|catalog| async move { catalog.delete_database(&get_name(index), None).await });
        deletion.expect("the database exists");
    }
    simulation.commit_under_faults(kept_clients, random, |_| Mutation::DeleteRange {
        range: KeyRange::from_prefix(&key!["row"]),
    });
    // These faults meet the moves out of vacant shards, their seals or their removals.
    for _ in 0..2 {
        simulation.run_for(Duration::from_millis(random.random_range(2_000..=7_000)));
        simulation.run_faults(random);
    }
    simulation.poll_until(|simulation| {
        let topology = simulation.fetch_topology();
        simulation.probe_seals(&topology, random);
        let shard_count = count_shards(&topology);
        (shard_count <= NODE_COUNT.into()).then_some(()).ok_or_else(|| format!("{shard_count} shards remain"))
    });
    let topology = simulation.wait_until_placed();
    for shard in topology.shards.values().filter(|shard| shard.state == ShardState::Removed) {
        simulation.environment.coverage.record_path(RarePath::ShardRemoved);
        simulation.wait_until("no node keeps a removed shard", |simulation| {
            simulation.list_nodes().into_iter().all(|node| simulation.get_status(shard.id, node).is_none())
        });
    }
    // A name can be used again only where its tombstone is.
    simulation.create_database(&get_name(LOADED_COUNT), HOME, Survive::Zone);
    loads.iter().for_each(Load::stop_operations);
    loads.into_iter().for_each(|load| history.merge_counts(&load.check_history(&mut simulation)));
    kept_clients.iter().for_each(|client| history.merge_counts(&client.check_history(&mut simulation)));
    (simulation, history)
}
