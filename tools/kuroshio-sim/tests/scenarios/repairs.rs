//! Lasting failures that the leaders and the controllers must repair. Node `N` of a region is in zone `N % 3`.

use kuroshio_catalog::{MembershipChange, Survive, get_control_shard};
use kuroshio_placement::PlacementConfig;
use kuroshio_proto::{Consistency, NodeId, RegionId, ShardId};
use kuroshio_replica::Role;
use kuroshio_sim::{LinkFault, Simulation, SimulationConfig, build_fast_placement};

use crate::scenario::*;

pub const HOME: RegionId = RegionId(0);

pub fn start_placed_cluster(node_counts: &[u16], repair_delay_ms: u32) -> Simulation {
    let mut config = SimulationConfig::new(node_counts, 80.0);
    config.add_placement(PlacementConfig { repair_delay_ms, ..build_fast_placement() });
    let mut simulation = Simulation::new(config, 0);
    simulation.wait_until_placed();
    simulation
}

#[test]
fn learner_whose_promotion_waits_for_a_dead_node_is_ready() {
    let mut scenario = Scenario::start(|setup| setup.founders = vec![A, B, C, GATEWAY, SPARE]);
    for node in [GATEWAY, SPARE] {
        scenario.simulation.kill_node(node);
        scenario.wait_for_status(A, |status| !status.members.contains(&node));
    }
    scenario.simulation.run_for(SECOND);
    scenario.simulation.start_node(SPARE);
    scenario.simulation.run_for(2 * SECOND);
    // As a voter it would give its zone 2 of 4.
    let status = scenario.get_status(SPARE);
    assert_eq!((status.role, status.is_ready), (Role::Learner, true));
    scenario.commit_increments(1);
    scenario.finish();
}

#[test]
fn drain_beside_a_dead_node_without_a_replacement_restores_three_voters() {
    let mut simulation = start_placed_cluster(&[3], 10_000);
    simulation.kill_node(C);
    simulation.run_for(2 * SECOND);
    let replacement = simulation.join_node(HOME, "zone-0");
    let name = simulation.fetch_topology().get_node_name(A);
    simulation.change_membership(MembershipChange::DrainNode(name)).unwrap();
    let has_role = |simulation: &Simulation, role| {
        simulation.get_status(get_control_shard(HOME), replacement).is_some_and(|status| status.role == role)
    };
    simulation.run_for(4 * SECOND);
    assert!(has_role(&simulation, Role::Learner));
    simulation.wait_until("the replacement is a voter", |simulation| has_role(simulation, Role::Follower));

    simulation.start_node(C);
    simulation.remove_node(A);
    simulation.wait_until_placed();
}

#[test]
fn node_with_a_stalled_disk_leaves_its_idle_shards_too_and_is_replaced() {
    for stalled in [A, B, C] {
        let mut simulation = start_placed_cluster(&[4], 20_000);
        let shards: Vec<_> =
            simulation.fetch_topology().iter_node_shards(stalled).map(|shard| shard.id).collect();
        assert!(shards.len() > 2 && shards.contains(&get_control_shard(HOME)), "{shards:?}");
        simulation.stall_log(stalled, 60 * SECOND);
        for (delay, voter_count) in [(13 * SECOND, 2), (25 * SECOND, 3)] {
            simulation.run_for(delay);
            for &shard in &shards {
                let voters =
                    &simulation.get_status(shard, simulation.find_leader(shard).unwrap()).unwrap().voters;
                assert!(
                    voters.len() == voter_count && !voters.contains(&stalled),
                    "shard {shard}: {voters:?}"
                );
            }
        }
        simulation.run_for(25 * SECOND);
        assert!(!simulation.wait_until_placed().nodes[&stalled].is_dead);
    }
}

/// Partitions the leader of `shard` from the other nodes of its region, and returns it.
fn partition_leader_from_its_region(simulation: &mut Simulation, shard: ShardId) -> NodeId {
    let leader = simulation.find_leader(shard).unwrap();
    partition_node_from_its_region(simulation, leader);
    leader
}

fn partition_node_from_its_region(simulation: &mut Simulation, node: NodeId) {
    let mut peers = simulation.list_nodes();
    peers.retain(|&peer| peer != node && peer.get_region() == node.get_region());
    simulation.disrupt_links(&[node], &peers, LinkFault::Drop);
    simulation.disrupt_links(&peers, &[node], LinkFault::Drop);
}

#[test]
fn every_node_reaches_a_leader_that_is_partitioned_from_its_region() {
    let mut simulation = start_placed_cluster(&[3, 3, 3], 600_000);
    let client = simulation.create_database("game", RegionId(1), Survive::Region);
    simulation.wait_until_placed();
    let shard = client.get_route().shard;
    let leader = partition_leader_from_its_region(&mut simulation, shard);
    for gateway in simulation.list_nodes() {
        let read = build_gold_read(Consistency::Strong);
        expect_read(simulation.block_on(client.clone().call_operation(gateway, read, 3 * SECOND)));
    }
    assert_eq!(simulation.find_leader(shard), Some(leader));
}

#[test]
fn leader_that_is_partitioned_from_its_region_is_replaced() {
    let mut simulation = start_placed_cluster(&[3, 3, 3], 5_000);
    let leader = partition_leader_from_its_region(&mut simulation, ShardId::CATALOG);
    simulation.wait_until("another node of the region leads without it", |simulation| {
        simulation.find_leader(ShardId::CATALOG).is_some_and(|node| {
            let status = simulation.get_status(ShardId::CATALOG, node).unwrap();
            node.get_region() == leader.get_region() && !status.members.contains(&leader)
        })
    });
    simulation.heal_network();
    simulation.wait_until_placed();
}

#[test]
fn busy_gateway_bypasses_an_ingress_that_is_partitioned_from_its_region() {
    let mut simulation = start_placed_cluster(&[3, 3, 3], 600_000);
    let client = simulation.create_database("game", RegionId(1), Survive::Zone);
    let other_client = simulation.create_database("other", RegionId(0), Survive::Zone);
    simulation.wait_until_placed();
    let [gateway, ingress] = [0, 1].map(|region| NodeId::new(RegionId(region), 0));
    partition_node_from_its_region(&mut simulation, ingress);
    simulation.run_for(5 * SECOND);
    // Only the first reads wait for the detection.
    for timeout in [3 * SECOND, 500 * MILLISECOND] {
        let tasks = Vec::from_iter((0..100).map(|_| {
            // These requests enter through `gateway`, for which `ingress` is therefore never silent.
            let read = build_gold_read(Consistency::Strong);
            let other_task = simulation
                .spawn_task(None, other_client.clone().call_operation(ingress, read.clone(), timeout));
            simulation.run_for(30 * MILLISECOND);
            [other_task, simulation.spawn_task(None, client.clone().call_operation(gateway, read, timeout))]
        }));
        for task in tasks.into_iter().flatten() {
            expect_read(simulation.wait_for_task(task));
        }
    }
}
