//! An added region whose first node is alone or fails.

use kuroshio_catalog::{DatabaseDefinition, MembershipChange, Survive, get_control_shard};
use kuroshio_proto::{NodeId, RegionId};
use kuroshio_sim::Simulation;

use crate::repairs::start_placed_cluster;
use crate::scenario::SECOND;

pub fn drain_and_remove_node(simulation: &mut Simulation, node: NodeId) {
    let name = simulation.fetch_topology().get_node_name(node);
    simulation.change_membership(MembershipChange::DrainNode(name)).unwrap();
    simulation.remove_node(node);
}

pub fn join_three_nodes(simulation: &mut Simulation, region: RegionId) -> [NodeId; 3] {
    ["zone-0", "zone-1", "zone-2"].map(|zone| simulation.join_node(region, zone))
}

#[test]
fn region_is_founded_without_its_first_node() {
    let mut simulation = start_placed_cluster(&[3], 2_000);
    let region = simulation.add_region(20.0);
    let first_node = simulation.register_node(region, "zone-0");
    simulation.destroy_node(first_node);
    join_three_nodes(&mut simulation, region);
    simulation.wait_until_placed();
    simulation.create_database("game", region, Survive::Zone);
    drain_and_remove_node(&mut simulation, first_node);
}

#[test]
fn first_node_founds_its_region_on_an_empty_disk() {
    let mut simulation = start_placed_cluster(&[3], 2_000);
    let region = simulation.add_region(20.0);
    let first_node = simulation.register_node(region, "zone-0");
    simulation.erase_disk(first_node);
    simulation.start_node(first_node);
    simulation.wait_until("the founder leads", |simulation| {
        simulation.find_leader(get_control_shard(region)).is_some()
    });
    join_three_nodes(&mut simulation, region);
    simulation.wait_until_placed();
    simulation.create_database("game", region, Survive::Zone);
}

#[test]
fn founder_that_fails_during_the_founding_is_replaced_after_its_removal() {
    let mut simulation = start_placed_cluster(&[3], 2_000);
    let region = simulation.add_region(20.0);
    let first_node = simulation.join_node(region, "zone-0");
    simulation.wait_until("the founder leads", |simulation| {
        simulation.find_leader(get_control_shard(region)).is_some()
    });
    simulation.destroy_node(first_node);
    join_three_nodes(&mut simulation, region);
    let name = simulation.fetch_topology().get_node_name(first_node);
    simulation.change_membership(MembershipChange::DrainNode(name.clone())).unwrap();
    simulation.change_membership(MembershipChange::RemoveNode(name)).unwrap();
    simulation.wait_until_placed();
    simulation.create_database("game", region, Survive::Zone);
}

#[test]
fn region_gets_no_database_until_it_has_a_second_disk() {
    let mut simulation = start_placed_cluster(&[3], 2_000);
    let region = simulation.add_region(20.0);
    simulation.join_node(region, "zone-0");
    simulation.run_for(60 * SECOND);
    let definition = DatabaseDefinition::new("game", "region-1");
    let result = simulation.call_catalog(|catalog| {
        let definitions = vec![definition.clone()];
        async move { catalog.create_databases(definitions).await.map(drop) }
    });
    let error = result.unwrap_err().to_string();
    assert!(error.contains("once 2 of its nodes run"), "{error}");

    simulation.join_node(region, "zone-1");
    simulation.run_for(20 * SECOND);
    simulation.create_database("game", region, Survive::Zone);
    let topology = simulation.fetch_topology();
    assert!(topology.iter_region_shards(region).all(|shard| shard.members.len() == 2), "{topology:?}");
}
