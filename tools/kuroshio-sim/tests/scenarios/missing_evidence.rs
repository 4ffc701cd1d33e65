//! Known issues, in which no reachable node has the evidence of a later change. Each test is expected to fail.

use kuroshio_catalog::MembershipChange;
use kuroshio_proto::{NodeId, RegionId, ShardId};
use kuroshio_sim::{LinkFault, RollbackScope, Simulation, SimulationConfig, build_fast_placement};

use crate::old_disks::{assert_no_leader, kill_nodes, start_managed_cluster, start_nodes};
use crate::scenario::*;

const REGION: RegionId = RegionId(0);

/// See `journal/bugs/open/catalog-resumes-from-sole-voter-image.md`.
#[test]
#[should_panic(expected = "shard 0.0 has a leader")]
fn former_sole_voter_of_the_catalog_does_not_lead_on_an_image_of_its_machine() {
    let mut config = SimulationConfig::new(&[1], 20.0);
    config.add_placement(build_fast_placement());
    let mut simulation = Simulation::new(config, 0);
    simulation.run_for(5 * SECOND);
    let image = simulation.take_disk_image(A);
    let later_nodes = ["zone-1", "zone-2"].map(|zone| simulation.join_node(REGION, zone));
    simulation.wait_until_placed();
    kill_nodes(&mut simulation, &later_nodes);
    simulation.roll_back_disk(A, image, RollbackScope::Directory);
    simulation.start_node(A);
    assert_no_leader(&mut simulation, ShardId::CATALOG);
}

fn change_node(simulation: &mut Simulation, node: NodeId, build_change: fn(String) -> MembershipChange) {
    let change = build_change(simulation.fetch_topology().get_node_name(node));
    simulation.poll_until(|simulation| {
        simulation.change_membership(change.clone()).map(drop).map_err(|error| error.to_string())
    });
}

/// See `journal/bugs/open/removed-nodes-supply-catalog-copy.md`.
#[test]
#[should_panic(expected = "has taken the copy of two removed nodes")]
fn empty_disk_takes_no_copy_from_two_removed_nodes() {
    let (mut simulation, removed_nodes) = (start_managed_cluster(&[5]), [GATEWAY, SPARE]);
    for node in removed_nodes {
        change_node(&mut simulation, node, MembershipChange::DrainNode);
    }
    simulation.wait_until_placed();
    kill_nodes(&mut simulation, &removed_nodes);
    for node in removed_nodes {
        change_node(&mut simulation, node, MembershipChange::RemoveNode);
    }
    simulation.partition_nodes(&[B, C], LinkFault::Drop);
    simulation.erase_disk(A);
    start_nodes(&mut simulation, &[A, GATEWAY, SPARE]);
    simulation.run_for(20 * SECOND);
    assert!(
        !simulation.get_catalog(A).unwrap().is_ready(),
        "node {A} has taken the copy of two removed nodes"
    );
}
