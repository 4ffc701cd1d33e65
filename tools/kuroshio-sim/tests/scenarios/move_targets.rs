//! Moves beside targets that are dead or full.

use std::sync::Arc;

use futures::future::join_all;
use kuroshio_catalog::{Catalog, DatabaseDefinition};
use kuroshio_proto::*;
use kuroshio_sim::{Simulation, SimulationConfig};

use crate::scenario::*;

/// Each is the only member of a shard.
const TARGET_NODES: [NodeId; 2] = [NodeId::new(RegionId(1), 0), NodeId::new(RegionId(1), 1)];

/// Returns the target shards and the names of `database_count` databases in the first region.
fn start_cluster(database_count: usize) -> (Simulation, Arc<Catalog>, [ShardId; 2], Vec<String>) {
    let mut config = SimulationConfig::new(&[5, 2], 150.0);
    config.add_shard(vec![A, B, C]);
    let targets = TARGET_NODES.map(|node| config.add_shard(vec![node]));
    config.add_catalog(vec![GATEWAY]);
    let mut simulation = Simulation::new(config, 0);
    let catalog = simulation.get_catalog(SPARE).unwrap();
    simulation.wait_until("the catalog is ready", |_| catalog.is_ready());
    let names: Vec<_> = (0..database_count).map(|index| format!("game-{index}")).collect();
    let definitions = names.iter().map(|name| DatabaseDefinition::new(name, "region-0")).collect();
    let requester = catalog.clone();
    simulation.block_on(async move { requester.create_databases(definitions).await.unwrap() });
    (simulation, catalog, targets, names)
}

#[test]
fn moves_to_a_dead_target_free_their_slots_and_abort_together() {
    let (mut simulation, catalog, [dead_shard, live_shard], mut names) = start_cluster(41);
    let (last_name, requester, stalled_names) = (names.pop().unwrap(), catalog.clone(), names.clone());
    simulation.block_on(async move {
        let moves = stalled_names.iter().map(|name| requester.move_database_to_shard(name, dead_shard));
        join_all(moves).await.into_iter().for_each(Result::unwrap);
    });
    simulation.cut_power(TARGET_NODES[0]);
    let handle = simulation.get_handle();
    let start_us = handle.get_time_us();
    simulation.block_on(async move {
        let measure_elapsed_s = || (handle.get_time_us() - start_us) / 1_000_000;
        catalog.move_database_to_shard(&last_name, live_shard).await.unwrap();
        assert_eq!(catalog.wait_for_move(&last_name).await.unwrap().route.shard, live_shard);
        assert!(measure_elapsed_s() < 25, "the move took {} s", measure_elapsed_s());
        for name in names {
            assert_ne!(catalog.wait_for_move(&name).await.unwrap().route.shard, dead_shard);
        }
        assert!(measure_elapsed_s() < 90, "the aborts took {} s", measure_elapsed_s());
    });
}

#[test]
fn move_to_a_region_avoids_its_shard_without_disk_space() {
    let (mut simulation, catalog, [_, free_shard], names) = start_cluster(12);
    simulation.fill_disk_reserve(TARGET_NODES[0]);
    simulation.block_on(async move {
        for name in names {
            catalog.move_database(&name, "region-1", None).await.unwrap();
            assert_eq!(catalog.wait_for_move(&name).await.unwrap().route.shard, free_shard);
        }
    });
}
