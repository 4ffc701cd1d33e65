//! Known issues, in which no reachable node has the evidence of a later change. Each test is expected to fail.

use kuroshio_catalog::MembershipChange;
use kuroshio_proto::NodeId;
use kuroshio_sim::{LinkFault, Simulation};

use crate::old_disks::{kill_nodes, start_managed_cluster, start_nodes};
use crate::scenario::*;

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
