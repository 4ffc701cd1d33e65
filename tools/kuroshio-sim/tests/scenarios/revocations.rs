//! The confirmation of a revocation while a shard or an ingress holds a write of the token, whose request has ended.

use kuroshio_catalog::{Access, Credential, DatabaseScope, Survive, TokenDefinition};
use kuroshio_proto::{Bundle, Consistency, NodeId, Operation, RegionId, ShardId, key};
use kuroshio_sim::{LinkFault, Simulation};

use crate::old_disks::start_managed_cluster;
use crate::scenario::*;

const REGION: RegionId = RegionId(0);

/// Revokes a token whose commit has timed out under `set_fault(simulation, shard, leader, true)`. Asserts that the
/// revocation is confirmed only once the fault has ended and the commit is visible.
fn assert_revocation_waits(set_fault: impl Fn(&mut Simulation, ShardId, NodeId, bool)) {
    let mut simulation = start_managed_cluster(&[3]);
    // The first database is on the control shard, which the nodes' reports need.
    simulation.create_database("other", REGION, Survive::Zone);
    let client = simulation.create_database("game", REGION, Survive::Zone);
    let shard =
        simulation.call_catalog(async |catalog| catalog.resolve_database("game").await).unwrap().route.shard;
    let catalog = simulation.get_catalog(A).unwrap();
    let token = simulation.block_on(async move {
        let scopes = vec![DatabaseScope::Name("game".into())];
        let definition = TokenDefinition::new(scopes, Access::Write);
        let token = catalog.create_token(None, definition).await.unwrap();
        assert_eq!(catalog.confirm_replication().await, Ok(Vec::new()));
        token
    });

    let leader = simulation.find_leader(shard).unwrap();
    set_fault(&mut simulation, shard, leader, true);
    let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add(key!["gold"], 1)] };
    let commit = Operation::new_commit("reward/1".parse().unwrap(), bundle);
    let call = client.clone().call_operation(leader, commit, 10 * SECOND);
    let (catalog, credential) =
        (simulation.get_catalog(leader).unwrap(), Credential::from_token(&token.token));
    simulation.block_on(async move { catalog.run_change(&credential, call).await.unwrap().unwrap_err() });

    let revoke_token = |simulation: &mut Simulation| {
        let (catalog, id) = (simulation.get_catalog(A).unwrap(), token.record.id.clone());
        simulation.block_on(async move { catalog.revoke_token(&id).await }).unwrap().unwrap()
    };
    let read_gold = |simulation: &mut Simulation, consistency| {
        let call = client.clone().call_operation(leader, build_gold_read(consistency), SECOND);
        get_counters(&expect_read(simulation.block_on(call)))[0]
    };
    let leader_name = simulation.fetch_topology().get_node_name(leader);
    let unconfirmed_nodes = revoke_token(&mut simulation);
    assert!(unconfirmed_nodes.contains(&leader_name), "unconfirmed_nodes is {unconfirmed_nodes:?}");
    assert_eq!(read_gold(&mut simulation, Consistency::Eventual), 0);

    set_fault(&mut simulation, shard, leader, false);
    assert_eq!(revoke_token(&mut simulation), Vec::<String>::new());
    assert_eq!(read_gold(&mut simulation, Consistency::Strong), 1);
}

#[test]
fn revocation_waits_for_an_entry_in_a_log_without_a_quorum() {
    assert_revocation_waits(|simulation, shard, leader, is_faulty| {
        if !is_faulty {
            return simulation.run_for(5 * SECOND);
        }
        for node in [A, B, C].into_iter().filter(|&node| node != leader) {
            simulation.stall_replica(shard, node, 20 * SECOND);
        }
    });
}

#[test]
fn revocation_waits_for_a_write_at_a_leader_that_passes_read_barriers() {
    assert_revocation_waits(Simulation::set_writer_paused);
}

/// Asserts that a confirmation follows the commit that an ingress holds for a restarted gateway. If `is_commit_late`, it
/// reaches the ingress when only the gateway's permit delays the first round.
fn assert_confirmation_waits_for_ingress(is_commit_late: bool) {
    let mut simulation = start_managed_cluster(&[3, 3]);
    simulation.create_database("other", REGION, Survive::Zone);
    let client = simulation.create_database("game", REGION, Survive::Zone);
    let shard =
        simulation.call_catalog(async |catalog| catalog.resolve_database("game").await).unwrap().route.shard;
    let leader = simulation.find_leader(shard).unwrap();
    let ingress = [C, B].into_iter().find(|&node| node != leader).unwrap();
    let has_ingress = |node: &NodeId| node.get_region() != REGION && node.get_index() == ingress.get_index();
    let gateway = simulation.list_nodes().into_iter().find(has_ingress).unwrap();
    let credential = Credential::from_token("revoked");
    let _permit = simulation.get_catalog(gateway).unwrap().acquire_change_permit(&credential);
    let start_confirmation = |simulation: &mut Simulation| {
        let catalog = simulation.get_catalog(leader).unwrap();
        simulation.spawn_task(None, async move { catalog.confirm_replication().await })
    };

    let early_confirmation = is_commit_late.then(|| start_confirmation(&mut simulation));
    simulation.run_for(SECOND);
    simulation.disrupt_links(&[ingress], &[A, B, C], LinkFault::Drop);
    simulation.disrupt_links(&[A, B, C], &[ingress], LinkFault::Drop);
    let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add(key!["gold"], 1)] };
    let commit = Operation::new_commit("reward/1".parse().unwrap(), bundle);
    simulation.spawn_task(None, client.clone().call_operation(gateway, commit, 10 * SECOND));
    simulation.run_for(50 * MILLISECOND);
    simulation.kill_node(gateway);
    // The links drop the ingress's retransmissions after 1 s and 3 s. The next one follows after 7 s.
    simulation.run_for(3200 * MILLISECOND);
    // The leader answers first, so that the ingress has no reason to use the other member.
    simulation.restore_links(&[ingress, leader], &[ingress, leader]);
    simulation.run_for(600 * MILLISECOND);
    simulation.heal_network();
    simulation.start_node(gateway);

    let confirmation = early_confirmation.unwrap_or_else(|| start_confirmation(&mut simulation));
    assert_eq!(simulation.wait_for_task(confirmation), Ok(Vec::new()));
    let counters = [(); 2].map(|()| {
        let call = client.clone().call_operation(leader, build_gold_read(Consistency::Strong), SECOND);
        let counter = get_counters(&expect_read(simulation.block_on(call)))[0];
        simulation.run_for(10 * SECOND);
        counter
    });
    assert_eq!(counters, [1, 1], "the counter at the confirmation and 10 s later");
}

#[test]
#[should_panic(expected = "left: [0, 1]")]
fn revocation_waits_for_a_commit_that_an_ingress_holds_for_a_restarted_gateway() {
    assert_confirmation_waits_for_ingress(false);
}

#[test]
#[should_panic(expected = "left: [0, 1]")]
fn revocation_waits_for_a_commit_that_reaches_an_ingress_after_its_first_report() {
    assert_confirmation_waits_for_ingress(true);
}
