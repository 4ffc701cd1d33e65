//! Known issues, in which no reachable node has the evidence of a later change. Each test is expected to fail.

use kuroshio_catalog::{Access, Credential, DatabaseScope, MembershipChange, Survive, TokenDefinition};
use kuroshio_proto::{Bundle, Consistency, NodeId, Operation, RegionId, ShardId, key};
use kuroshio_sim::{LinkFault, RollbackScope, Simulation, SimulationConfig, build_fast_placement};

use crate::old_disks::{assert_no_leader, kill_nodes, start_managed_cluster, start_nodes};
use crate::scenario::*;

const REGION: RegionId = RegionId(0);

/// See `journal/bug-catalog-resumes-from-sole-voter-image.md`.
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

/// See `journal/bug-removed-nodes-supply-catalog-copy.md`.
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

/// See `journal/bug-appended-commit-outlasts-revocation.md`.
#[test]
#[should_panic(expected = "has committed after the confirmed revocation")]
fn entry_of_a_revoked_token_does_not_commit_after_the_confirmation() {
    let mut simulation = start_managed_cluster(&[3]);
    let topology = simulation.fetch_topology();
    // The first database is on the control shard, which the confirmation needs.
    simulation.create_database("other", REGION, Survive::Zone);
    let client = simulation.create_database("game", REGION, Survive::Zone);
    let route =
        simulation.call_catalog(async |catalog| catalog.resolve_database("game").await).unwrap().route;
    let leader = simulation.find_leader(route.shard).unwrap();
    let catalog = simulation.get_catalog(leader).unwrap();
    for &node in topology.shards[&route.shard].members.iter().filter(|&&node| node != leader) {
        simulation.stall_replica(route.shard, node, 15 * SECOND);
    }
    let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add(key!["gold"], 1)] };
    let commit = Operation::new_commit("reward/1".parse().unwrap(), bundle);
    let call = client.clone().call_operation(leader, commit, 10 * SECOND);
    simulation.block_on(async move {
        let scopes = vec![DatabaseScope::Name("game".into())];
        let definition = TokenDefinition { description: String::new(), scopes, access: Access::Write };
        let token = catalog.create_token(None, definition).await.unwrap();
        catalog.confirm_replication().await.unwrap();
        catalog.run_change(&Credential::from_token(&token.token), call).await.unwrap().unwrap_err();
        assert_eq!(catalog.revoke_token(&token.record.id).await, Ok(Some(Vec::new())));
    });
    let read_gold = |simulation: &mut Simulation, consistency| {
        let call = client.clone().call_operation(leader, build_gold_read(consistency), SECOND);
        get_counters(&expect_read(simulation.block_on(call)))[0]
    };
    assert_eq!(read_gold(&mut simulation, Consistency::Eventual), 0);
    simulation.run_for(10 * SECOND);
    let gold = read_gold(&mut simulation, Consistency::Strong);
    assert_eq!(gold, 0, "the entry has committed after the confirmed revocation");
}
