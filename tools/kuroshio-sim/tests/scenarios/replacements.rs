//! Founders that never start, nodes that return during their replacement, and silent zones.

use std::collections::BTreeSet;

use kuroshio_catalog::{ShardState, Survive, get_control_shard};
use kuroshio_placement::{PlacementConfig, Task};
use kuroshio_proto::{Bundle, Mutation, NodeId, Operation, RequestId, ShardId, Value, key};
use kuroshio_replica::Role;
use kuroshio_sim::{DatabaseClient, Simulation, SimulationConfig, build_fast_placement};

use crate::repairs::{HOME, start_placed_cluster};
use crate::scenario::*;

fn build_config(node_count: u16, placement: PlacementConfig) -> SimulationConfig {
    let mut config = SimulationConfig::new(&[node_count], 0.0);
    config.add_placement(placement);
    config
}

fn write_rows(simulation: &mut Simulation, client: &DatabaseClient, indexes: std::ops::Range<u8>) {
    for index in indexes {
        let (key, value) = (key!["row", u32::from(index)], Value::Bytes(vec![index; 10_000].into()));
        let bundle =
            Bundle { checks: Vec::new(), mutations: vec![Mutation::Set { key, value, expiry: None }] };
        let request_id = RequestId::from_time(simulation.get_handle().get_wall_ms(), &[index; 10]);
        simulation
            .block_on(client.clone().retry_operation(Operation::new_commit(request_id, bundle), SECOND))
            .unwrap();
    }
}

#[test]
fn shards_of_a_founder_that_never_starts_are_founded_without_it() {
    let config = build_config(13, build_fast_placement());
    let list_founders = |id| {
        BTreeSet::from_iter(config.spec.shards.iter().find(|shard| shard.id == id).unwrap().founders.clone())
    };
    let (catalog_nodes, control_nodes) =
        (list_founders(ShardId::CATALOG), list_founders(get_control_shard(HOME)));
    let other_node =
        (0..13).map(NodeId).find(|node| !catalog_nodes.contains(node) && !control_nodes.contains(node));
    for absent_node in [other_node.unwrap(), *control_nodes.difference(&catalog_nodes).next().unwrap()] {
        let mut simulation = Simulation::new(config.clone(), 0);
        simulation.destroy_node(absent_node);
        let topology = simulation.wait_until_placed();
        assert!(topology.iter_node_shards(absent_node).next().is_none() && topology.shards.len() == 14);
    }
}

#[test]
fn founders_on_their_first_disks_do_not_found_a_used_shard_again() {
    let mut simulation = Simulation::new(build_config(9, build_fast_placement()), 0);
    let images = Vec::from_iter((0..9).map(|index| simulation.take_disk_image(NodeId(index))));
    let topology = simulation.wait_until_placed();
    let system_nodes =
        [ShardId::CATALOG, get_control_shard(HOME)].map(|shard| &topology.shards[&shard].members);
    let spares_system_shards = |members: &[NodeId]| {
        system_nodes.iter().all(|nodes| nodes.iter().filter(|node| members.contains(node)).count() <= 1)
    };
    let clients =
        (0..9).map(|index| simulation.create_database(&format!("game-{index}"), HOME, Survive::Zone));
    let client = Vec::from_iter(clients)
        .into_iter()
        .find(|client| spares_system_shards(&topology.shards[&client.get_route().shard].members))
        .unwrap();
    write_rows(&mut simulation, &client, 0..1);

    let (shard, members) = (client.get_route().shard, &topology.shards[&client.get_route().shard].members);
    members.iter().for_each(|&node| simulation.kill_node(node));
    for &node in &members[..2] {
        simulation.roll_back_disk(
            node,
            images[node.0 as usize].clone(),
            kuroshio_sim::RollbackScope::Directory,
        );
        simulation.start_node(node);
    }
    simulation.run_for(60 * SECOND);
    assert!(
        members[..2].iter().all(|&node| simulation.get_status(shard, node).unwrap().role == Role::Recovering)
    );
}

#[test]
fn founding_is_abandoned_although_no_controller_lasts_for_its_timeout() {
    let mut simulation = start_placed_cluster(&[3], 2_000);
    let founder = simulation.join_node(HOME, "zone-0");
    let find_founding = |simulation: &Simulation| {
        let topology = simulation.get_catalog(B)?.get_topology();
        topology.shards.values().find(|shard| shard.state == ShardState::Founding).map(|shard| shard.id)
    };
    simulation.wait_until("the shard is recorded", |simulation| find_founding(simulation).is_some());
    let shard = find_founding(&simulation).unwrap();
    simulation.destroy_node(founder);
    for _ in 0..8 {
        simulation.wait_until("there is a controller", |simulation| {
            simulation.find_leader(get_control_shard(HOME)).is_some()
        });
        let controller = simulation.find_leader(get_control_shard(HOME)).unwrap();
        simulation.pause_node(controller, false);
        simulation.run_for(2 * SECOND);
        simulation.resume_node(controller);
        simulation.run_for(3 * SECOND);
    }
    assert_eq!(simulation.fetch_topology().shards[&shard].state, ShardState::Abandoned);
}

#[test]
fn node_that_returns_while_its_replacement_gets_a_snapshot_is_readmitted() {
    assert_readmission(500_000);
}

#[test]
fn node_that_returns_while_its_replacement_gets_the_whole_log_is_readmitted() {
    assert_readmission(3_600_000_000);
}

/// A flush truncates the log.
fn assert_readmission(flush_interval_us: u64) {
    let mut config = build_config(6, PlacementConfig { balance_delay_ms: 600_000, ..build_fast_placement() });
    // The copy of the rows takes 50 s.
    (config.replica.max_snapshot_bytes_per_s, config.replica.snapshot_chunk_bytes) = (20_000, 10_000);
    config.replica.flush_interval_us = flush_interval_us;
    let mut simulation = Simulation::new(config, 0);
    let topology = simulation.wait_until_placed();
    simulation.create_database("first", HOME, Survive::Zone);
    let client = simulation.create_database("game", HOME, Survive::Zone);
    write_rows(&mut simulation, &client, 0..100);
    simulation.run_for(3 * SECOND);
    let (shard, node) = (client.get_route().shard, topology.shards[&client.get_route().shard].members[1]);
    simulation.kill_node(node);
    write_rows(&mut simulation, &client, 100..102);
    simulation.run_for(12 * SECOND);
    let status = simulation.get_placement_status(HOME).unwrap();
    let transfer = status.transfers.iter().find(|transfer| transfer.shard == shard).unwrap();
    assert!(
        transfer.task == Task::Repair && transfer.remaining_s.is_some_and(|remaining_s| remaining_s > 20),
        "{transfer:?}"
    );

    simulation.start_node(node);
    simulation.run_for(8 * SECOND);
    let voters = &simulation.get_status(shard, simulation.find_leader(shard).unwrap()).unwrap().voters;
    assert!(voters.len() == 3 && voters.contains(&node), "{voters:?}");
    simulation.wait_until_placed();
    client.check_history(&mut simulation);
}

#[test]
fn zone_that_returns_within_its_delay_keeps_its_replicas() {
    let placement =
        PlacementConfig { zone_repair_delay_ms: 60_000, balance_delay_ms: 600_000, ..build_fast_placement() };
    let mut simulation = Simulation::new(build_config(9, placement), 0);
    let before = simulation.wait_until_placed();
    let zone = [0, 3, 6].map(NodeId);
    zone.into_iter().for_each(|node| simulation.kill_node(node));
    simulation.run_for(30 * SECOND);
    let status = simulation.get_placement_status(HOME).unwrap();
    assert!(status.obstacles.len() == 3 && status.obstacles[0].reason.contains("is silent"), "{status:?}");
    zone.into_iter().for_each(|node| simulation.start_node(node));
    let after = simulation.wait_until_placed();
    let changed_shards = before.shards.values().filter(|shard| after.shards[&shard.id] != **shard);
    assert_eq!(
        Vec::from_iter(changed_shards.map(|shard| shard.id)),
        [ShardId::CATALOG, get_control_shard(HOME)]
    );
}
