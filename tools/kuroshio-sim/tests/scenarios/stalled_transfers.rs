//! Replicas on nodes that report to their controller, but are full or unreachable. Node `N` of a region is in zone `N % 3`.

use kuroshio_catalog::{MembershipChange, ShardState, Survive};
use kuroshio_proto::{NodeId, RegionId};
use kuroshio_sim::{LinkFault, Simulation, SimulationConfig, build_fast_placement};

use crate::new_regions::drain_and_remove_node;
use crate::repairs::{HOME, start_placed_cluster};
use crate::scenario::*;

fn wait_until_without_replicas(simulation: &mut Simulation, node: NodeId) {
    simulation.poll_until(|simulation| match simulation.fetch_topology().iter_node_shards(node).next() {
        Some(shard) => Err(format!("node {node} is still in {shard:?}")),
        None => Ok(()),
    });
}

#[test]
fn learner_whose_snapshot_is_paused_is_replaced() {
    for (is_drained, repair_delay_ms) in [(true, u32::MAX), (false, 2_000)] {
        let (mut config, mut placement) = (SimulationConfig::new(&[4], 0.0), build_fast_placement());
        placement.repair_delay_ms = repair_delay_ms;
        config.add_placement(placement);
        (config.replica.flush_interval_us, config.replica.log_retention_bytes) = (50_000, 0);
        config.replica.snapshot_chunk_bytes = 512;
        let mut simulation = Simulation::new(config, 0);
        simulation.wait_until_placed();
        simulation.run_for(10 * SECOND);
        simulation.erase_disk(A);
        simulation.start_node(A);
        simulation.fill_disk_reserve(A);
        simulation.run_for(5 * SECOND);
        if is_drained {
            let name = simulation.fetch_topology().get_node_name(A);
            simulation.change_membership(MembershipChange::DrainNode(name)).unwrap();
        }
        wait_until_without_replicas(&mut simulation, A);
        simulation.wait_until_placed();
    }
}

#[test]
fn full_node_gives_up_the_replicas_of_other_regions() {
    let mut simulation = start_placed_cluster(&[3, 6, 3], 2_000);
    let shard = simulation.create_database("game", HOME, Survive::Region).get_route().shard;
    let members = simulation.fetch_topology().shards[&shard].members.clone();
    let full_node = members.into_iter().find(|node| node.get_region() == RegionId(1)).unwrap();
    simulation.fill_disk_reserve(full_node);
    wait_until_without_replicas(&mut simulation, full_node);
    simulation.wait_until_placed();
}

#[test]
fn drain_passes_over_receivers_that_the_leader_cannot_reach() {
    let mut simulation = start_placed_cluster(&[3, 6, 3], 2_000);
    let shard = simulation.create_database("game", HOME, Survive::Region).get_route().shard;
    let topology = simulation.fetch_topology();
    let find_remote_member =
        |members: &[NodeId]| *members.iter().find(|node| node.get_region() == RegionId(1)).unwrap();
    let drained_node = find_remote_member(&topology.shards[&shard].members);
    simulation.change_membership(MembershipChange::DrainNode(topology.get_node_name(drained_node))).unwrap();
    let get_record =
        |simulation: &Simulation| simulation.get_catalog(A).unwrap().get_topology().shards[&shard].clone();
    simulation.wait_until("a receiver is chosen", |simulation| {
        get_record(simulation).state == ShardState::Changing
    });
    let receiver = find_remote_member(&get_record(&simulation).members);
    assert_ne!(receiver, drained_node);
    simulation.disrupt_links(&[A, B, C], &[receiver], LinkFault::Drop);
    drain_and_remove_node(&mut simulation, drained_node);
}
