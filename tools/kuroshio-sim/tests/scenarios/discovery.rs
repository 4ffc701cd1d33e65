//! A node that returns after all nodes that it knows have left.

use kuroshio_catalog::MembershipChange;
use kuroshio_proto::ShardId;

use crate::new_regions::{drain_and_remove_node, join_three_nodes};
use crate::repairs::{HOME, start_placed_cluster};
use crate::scenario::*;

#[test]
fn node_finds_the_cluster_through_its_controller() {
    for is_disk_erased in [false, true] {
        let mut simulation = start_placed_cluster(&[3], 2_000);
        simulation.kill_node(C);
        join_three_nodes(&mut simulation, HOME);
        let name = simulation.fetch_topology().get_node_name(C);
        simulation.change_membership(MembershipChange::DrainNode(name)).unwrap();
        [A, B].into_iter().for_each(|node| drain_and_remove_node(&mut simulation, node));
        if is_disk_erased {
            simulation.erase_disk(C);
        }
        simulation.start_node(C);
        assert!(simulation.run_until(20 * SECOND, |simulation| simulation.is_node_ready(C)));
        simulation.wait_until_placed();
    }
}

#[test]
fn region_without_a_controller_finds_the_cluster_through_a_current_specification() {
    let mut simulation = start_placed_cluster(&[3], 2_000);
    let region = simulation.add_region(20.0);
    let remote_nodes = join_three_nodes(&mut simulation, region);
    simulation.wait_until_placed();
    remote_nodes.into_iter().for_each(|node| simulation.kill_node(node));
    join_three_nodes(&mut simulation, HOME);
    let [.., newest_node] = join_three_nodes(&mut simulation, HOME);
    [A, B, C].into_iter().for_each(|node| drain_and_remove_node(&mut simulation, node));
    // Simulated nodes need no addresses, so a router could otherwise learn the catalog's leader from any peer.
    let catalog_nodes = simulation.fetch_topology().list_replica_peers(ShardId::CATALOG, None);
    catalog_nodes.into_iter().for_each(|node| simulation.kill_node(node));
    for node in remote_nodes {
        simulation.copy_spec(newest_node, node);
        simulation.start_node(node);
    }
    assert!(simulation.run_until(30 * SECOND, |simulation| {
        simulation.get_catalog(remote_nodes[0]).unwrap().get_topology().nodes.contains_key(&newest_node)
    }));
    simulation.end_faults();
    simulation.wait_until_placed();
}
