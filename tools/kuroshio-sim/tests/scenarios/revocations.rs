//! Token fences and leases. Each request keeps the authentication that its token had before the revocation.

use futures::future;
use kuroshio_catalog::{
    Access, Credential, DatabaseScope, Grant, MembershipChange, Survive, TokenDefinition,
};
use kuroshio_proto::UnknownReason::{Unauthenticated, Unavailable};
use kuroshio_proto::*;
use kuroshio_sim::{LinkFault, Simulation};

use crate::old_disks::{kill_nodes, start_managed_cluster, start_nodes};
use crate::outdated_topologies::{start_on_images, take_images};
use crate::scenario::*;

const REGION: RegionId = RegionId(0);
const REMOTE_REGION: RegionId = RegionId(1);

struct Token {
    id: String,
    text: String,
    authentication: Authentication,
}

impl Token {
    fn create(simulation: &mut Simulation) -> Self {
        let catalog = simulation.get_catalog(A).unwrap();
        simulation.block_on(async move {
            let definition = TokenDefinition::new(vec![DatabaseScope::Prefix(String::new())], Access::Write);
            let issued = catalog.create_token(None, definition).await.unwrap();
            catalog.resolve_token(&issued.token).await.unwrap();
            let authentication = catalog.build_authentication(&Credential::from_token(&issued.token));
            Self { id: issued.record.id.clone(), text: issued.token, authentication }
        })
    }

    /// Returns the unconfirmed nodes.
    fn revoke_through(&self, simulation: &mut Simulation, node: NodeId) -> Vec<String> {
        let (catalog, id) = (simulation.get_catalog(node).unwrap(), self.id.clone());
        simulation.block_on(async move { catalog.revoke_token(&id).await }).unwrap().unwrap()
    }

    fn build_commit_call(
        &self,
        simulation: &Simulation,
        gateway: NodeId,
        route: Route,
    ) -> impl Future<Output = OperationResult> + use<> {
        let route = FencedRoute { authentication: Some(self.authentication), ..route.into() };
        let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add(key!["gold"], 1)] };
        let commit = Operation::new_commit(simulation.get_time_us().to_string().parse().unwrap(), bundle);
        let handle = simulation.get_handle();
        async move { handle.call_operation(gateway, route, &commit, 10 * SECOND).await }
    }

    fn commit_increment(
        &self,
        simulation: &mut Simulation,
        gateway: NodeId,
        route: Route,
    ) -> OperationResult {
        simulation.block_on(self.build_commit_call(simulation, gateway, route))
    }

    fn acquire_lease(&self, simulation: &mut Simulation, node: NodeId) -> Result<(), UnknownReason> {
        let (catalog, authentication) = (simulation.get_catalog(node).unwrap(), Some(self.authentication));
        simulation
            .block_on(async move { catalog.acquire_token_lease(authentication, None).await })
            .map_err(|error| error.reason)
    }
}

/// Returns a cluster, the route of a database in `home` that is not on the control shard, and a token.
fn start_cluster(node_counts: &[u16], home: RegionId) -> (Simulation, Route, Token) {
    let mut simulation = start_managed_cluster(node_counts);
    simulation.create_database("other", home, Survive::Zone);
    let route = simulation.create_database("game", home, Survive::Zone).get_route();
    let token = Token::create(&mut simulation);
    simulation.run_for(SECOND);
    (simulation, route, token)
}

fn read_gold(simulation: &mut Simulation, gateway: NodeId, route: Route, consistency: Consistency) -> i64 {
    let (handle, read) = (simulation.get_handle(), build_gold_read(consistency));
    get_counters(&expect_read(
        simulation.block_on(async move { handle.call_operation(gateway, route, &read, SECOND).await }),
    ))[0]
}

fn list_remote_nodes(simulation: &Simulation) -> Vec<NodeId> {
    simulation.list_nodes().into_iter().filter(|node| node.get_region() == REMOTE_REGION).collect()
}

/// Revokes a token whose commit has timed out under `set_fault(simulation, shard, leader, true)`. Asserts that the
/// revocation is confirmed only once the fault has ended and the commit is visible.
fn assert_revocation_waits(set_fault: impl Fn(&mut Simulation, ShardId, NodeId, bool)) {
    let (mut simulation, route, token) = start_cluster(&[3], REGION);
    let leader = simulation.find_leader(route.shard).unwrap();
    set_fault(&mut simulation, route.shard, leader, true);
    token.commit_increment(&mut simulation, leader, route).unwrap_err();

    let leader_name = simulation.fetch_topology().get_node_name(leader);
    let unconfirmed_nodes = token.revoke_through(&mut simulation, A);
    assert!(unconfirmed_nodes.contains(&leader_name), "unconfirmed_nodes is {unconfirmed_nodes:?}");
    assert_eq!(read_gold(&mut simulation, leader, route, Consistency::Eventual), 0);

    set_fault(&mut simulation, route.shard, leader, false);
    assert_eq!(token.revoke_through(&mut simulation, A), [""; 0]);
    assert_eq!(read_gold(&mut simulation, leader, route, Consistency::Strong), 1);
}

#[test]
fn region_on_images_has_the_fences_of_a_third_region_before_its_shards_resume() {
    let (mut simulation, _, token) = start_cluster(&[6, 6, 3], REMOTE_REGION);
    let imaged_nodes = list_remote_nodes(&simulation);
    let images = take_images(&mut simulation, &imaged_nodes);
    assert_eq!(token.revoke_through(&mut simulation, A), [""; 0]);
    let nodes = simulation.list_nodes().into_iter().filter(|node| node.get_region() <= REMOTE_REGION);
    kill_nodes(&mut simulation, &Vec::from_iter(nodes));
    start_on_images(&mut simulation, images);
    simulation.run_for(200 * MILLISECOND);
    for &node in &imaged_nodes {
        let catalog = simulation.get_catalog(node).unwrap();
        catalog.authenticate_token(&token.text).unwrap();
        simulation.spawn_task(Some(node), async move { catalog.run_lease_renewal().await });
    }
    // Without their remote watermarks, the shards wait for at least 3 s.
    simulation.run_for(2500 * MILLISECOND);
    for node in imaged_nodes {
        let result = simulation.get_catalog(node).unwrap().authenticate_token(&token.text);
        assert_eq!(result.map_err(|error| error.reason), Err(Unauthenticated), "{node}");
    }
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

#[test]
fn commit_that_an_ingress_holds_for_a_restarted_gateway_has_no_effect_after_a_revocation() {
    // The revocation starts before the commit, after the gateway's restart, or never.
    for (revocation_delay_ms, expected) in [(Some(0), [0, 0]), (Some(4300), [0, 0]), (None, [0, 1])] {
        let (mut simulation, route, token) = start_cluster(&[3, 3], REGION);
        let leader = simulation.find_leader(route.shard).unwrap();
        let ingress = [C, B].into_iter().find(|&node| node != leader).unwrap();
        let gateway = NodeId::new(REMOTE_REGION, ingress.get_index());
        let revocation = revocation_delay_ms.map(|delay_ms| {
            let (catalog, id) = (simulation.get_catalog(leader).unwrap(), token.id.clone());
            let delay = simulation.get_handle().sleep_for(delay_ms * MILLISECOND);
            simulation.spawn_task(None, async move {
                delay.await;
                catalog.revoke_token(&id).await
            })
        });
        simulation.run_for(SECOND);
        simulation.disrupt_links(&[ingress], &[A, B, C], LinkFault::Drop);
        simulation.disrupt_links(&[A, B, C], &[ingress], LinkFault::Drop);
        simulation.spawn_task(None, token.build_commit_call(&simulation, gateway, route));
        simulation.run_for(50 * MILLISECOND);
        simulation.kill_node(gateway);
        simulation.run_for(3200 * MILLISECOND);
        simulation.start_node(gateway);
        simulation.run_for(2 * SECOND);
        let earlier_counter = read_gold(&mut simulation, leader, route, Consistency::Strong);
        simulation.heal_network();

        if let Some(revocation) = revocation {
            assert_eq!(simulation.wait_for_task(revocation), Ok(Some(Vec::new())));
        }
        simulation.run_for(10 * SECOND);
        let counters = [earlier_counter, read_gold(&mut simulation, leader, route, Consistency::Strong)];
        assert_eq!(counters, expected, "revocation_delay_ms {revocation_delay_ms:?}");
    }
}

#[test]
fn revocation_during_a_hedge_neither_hides_a_commit_nor_permits_a_later_one() {
    // The result of the original attempt is delayed, or its request.
    for is_result_delayed in [true, false] {
        let (mut simulation, route, token) = start_cluster(&[3, 3], REGION);
        let leader = simulation.find_leader(route.shard).unwrap();
        let ingress = [C, B].into_iter().find(|&node| node != leader).unwrap();
        let gateway = NodeId::new(REMOTE_REGION, ingress.get_index());
        let other_ingresses = Vec::from_iter([A, B, C].into_iter().filter(|&node| node != ingress));
        simulation.disrupt_links(&[gateway], &other_ingresses, LinkFault::Delay(200 * MILLISECOND));
        let (sender, receiver) = if is_result_delayed { (ingress, gateway) } else { (gateway, ingress) };
        simulation.disrupt_links(&[sender], &[receiver], LinkFault::Delay(370 * MILLISECOND));
        let hedged_count = simulation.get_router_metrics(gateway).hedged_count;
        let commit = simulation.spawn_task(None, token.build_commit_call(&simulation, gateway, route));
        simulation.wait_until("the commit is hedged", |simulation| {
            simulation.get_router_metrics(gateway).hedged_count > hedged_count
        });

        assert_eq!(token.revoke_through(&mut simulation, leader), [""; 0]);
        let result = simulation.wait_for_task(commit);
        match is_result_delayed {
            true => drop(expect_commit(result)),
            false => assert_eq!(expect_unknown(result), Unauthenticated),
        }
        simulation.run_for(SECOND);
        assert_eq!(
            read_gold(&mut simulation, leader, route, Consistency::Strong),
            i64::from(is_result_delayed)
        );
    }
}

#[test]
fn revocation_is_confirmed_beside_a_cut_off_node_once_its_lease_has_expired() {
    let (mut simulation, _, token) = start_cluster(&[3], REGION);
    assert_eq!(token.acquire_lease(&mut simulation, C), Ok(()));
    simulation.partition_nodes(&[C], LinkFault::Drop);
    assert_eq!(token.revoke_through(&mut simulation, A), [""; 0]);
    assert_eq!(token.acquire_lease(&mut simulation, C), Err(Unavailable));
    simulation.heal_network();
    assert_eq!(token.acquire_lease(&mut simulation, C), Err(Unauthenticated));
}

#[test]
fn cut_off_region_commits_and_renews_leases_and_fences_a_token_that_is_revoked_inside_it() {
    let (mut simulation, route, token) = start_cluster(&[3, 3], REMOTE_REGION);
    let (valid_token, remote_nodes) = (Token::create(&mut simulation), list_remote_nodes(&simulation));
    simulation.partition_nodes(&remote_nodes, LinkFault::Drop);
    simulation.run_for(10 * SECOND);
    expect_commit(token.commit_increment(&mut simulation, remote_nodes[1], route));

    assert_ne!(token.revoke_through(&mut simulation, remote_nodes[0]), [""; 0]);
    for &node in &remote_nodes {
        assert_eq!(expect_unknown(token.commit_increment(&mut simulation, node, route)), Unauthenticated);
        assert_eq!(token.acquire_lease(&mut simulation, node), Err(Unauthenticated));
        expect_commit(valid_token.commit_increment(&mut simulation, node, route));
        assert_eq!(valid_token.acquire_lease(&mut simulation, node), Ok(()));
    }

    simulation.heal_network();
    simulation.run_for(5 * SECOND);
    let catalog = simulation.get_catalog(A).unwrap();
    simulation.block_on(async move {
        assert!(catalog.describe_token(&token.id).await.unwrap().is_some());
        assert_eq!(catalog.confirm_fences().await, Ok(Vec::new()));
        assert_eq!(catalog.describe_token(&token.id).await, Ok(None));
    });
}

#[test]
fn shards_of_a_later_region_have_the_fences() {
    let (mut simulation, _, token) = start_cluster(&[3], REGION);
    assert_eq!(token.revoke_through(&mut simulation, A), [""; 0]);
    let region = simulation.add_region(20.0);
    for zone in ["zone-0", "zone-1", "zone-2"] {
        simulation.join_node(region, zone);
    }
    simulation.wait_until_placed();
    for name in ["first", "second", "third"] {
        let route = simulation.create_database(name, region, Survive::Zone).get_route();
        assert_eq!(expect_unknown(token.commit_increment(&mut simulation, A, route)), Unauthenticated);
    }
}

#[test]
fn move_carries_a_fence_that_only_its_source_has() {
    let (mut simulation, route, token) = start_cluster(&[3, 3], REGION);
    let fences =
        FenceSet::new(0, [(FenceSubject::InvalidSecret(token.authentication.secret), UNRECORDED_SEQUENCE)]);
    let (handle, merge) = (simulation.get_handle(), Operation::MergeFences { fences, known_checksum: 0 });
    let fence_route = Route { database: DatabaseId::TOKEN_FENCES, ..route };
    simulation.block_on(async move { handle.call_operation(A, fence_route, &merge, SECOND).await }).unwrap();

    simulation.move_database("game", REMOTE_REGION).unwrap();
    let catalog = simulation.get_catalog(A).unwrap();
    let get_route = || catalog.get_cached_database("game").unwrap().route;
    simulation.wait_until("the move is published", |_| get_route() != route);
    simulation.kill_node(simulation.find_leader(get_route().shard).unwrap());
    assert_eq!(expect_unknown(token.commit_increment(&mut simulation, A, get_route())), Unauthenticated);
}

#[test]
fn floor_refuses_a_token_whose_fence_is_no_longer_listed() {
    let (mut simulation, route, token) = start_cluster(&[3], REGION);
    assert_eq!(token.revoke_through(&mut simulation, A), [""; 0]);
    let later_ids: Vec<_> = (0..MAX_FENCE_COUNT).map(|_| Token::create(&mut simulation).id).collect();
    let catalog = simulation.get_catalog(A).unwrap();
    let results = simulation
        .block_on(async move { future::join_all(later_ids.iter().map(|id| catalog.revoke_token(id))).await });
    assert_eq!(results, vec![Ok(Some(Vec::new())); MAX_FENCE_COUNT]);
    assert_eq!(expect_unknown(token.commit_increment(&mut simulation, B, route)), Unavailable);
    assert_eq!(token.acquire_lease(&mut simulation, B), Err(Unavailable));
    expect_commit(Token::create(&mut simulation).commit_increment(&mut simulation, B, route));
}

fn change_node(simulation: &mut Simulation, node: NodeId, build_change: fn(String) -> MembershipChange) {
    let change = build_change(simulation.fetch_topology().get_node_name(node));
    simulation.poll_until(|simulation| {
        simulation.change_membership(change.clone()).map(drop).map_err(|error| error.to_string())
    });
}

#[test]
fn copy_from_two_removed_nodes_authorizes_nothing() {
    let ((mut simulation, route, token), removed_nodes) = (start_cluster(&[5], REGION), [GATEWAY, SPARE]);
    for node in removed_nodes {
        change_node(&mut simulation, node, MembershipChange::DrainNode);
    }
    simulation.wait_until_placed();
    kill_nodes(&mut simulation, &removed_nodes);
    for node in removed_nodes {
        change_node(&mut simulation, node, MembershipChange::RemoveNode);
    }
    assert_eq!(token.revoke_through(&mut simulation, A), [""; 0]);
    simulation.partition_nodes(&[B, C], LinkFault::Drop);
    simulation.erase_disk(A);
    start_nodes(&mut simulation, &[A, GATEWAY, SPARE]);
    simulation.run_for(20 * SECOND);
    for node in [A, GATEWAY, SPARE] {
        assert_eq!(token.acquire_lease(&mut simulation, node), Err(Unavailable));
        token.commit_increment(&mut simulation, node, route).unwrap_err();
    }

    simulation.heal_network();
    simulation.run_for(5 * SECOND);
    assert_eq!(token.acquire_lease(&mut simulation, A), Err(Unauthenticated));
    assert_eq!(simulation.get_catalog(A).unwrap().list_fenced_nodes(), removed_nodes.into());
    assert_eq!(read_gold(&mut simulation, B, route, Consistency::Strong), 0);
}

#[test]
fn deletion_waits_for_the_lease_of_a_removed_node_until_its_fence_is_confirmed() {
    let (mut simulation, _, token) = start_cluster(&[4], REGION);
    change_node(&mut simulation, GATEWAY, MembershipChange::DrainNode);
    simulation.wait_until_placed();
    let (catalog, removed_catalog) =
        (simulation.get_catalog(A).unwrap(), simulation.get_catalog(GATEWAY).unwrap());
    let record = removed_catalog.get_cached_database("game").unwrap();
    let mut database = removed_catalog.authorize_database(&Grant::ClusterAdmin, &record).unwrap();
    database.route.authentication = Some(token.authentication);
    let measure_deletion_us = |simulation: &mut Simulation, name: &'static str| {
        let (catalog, start_us) = (catalog.clone(), simulation.get_time_us());
        let revision = catalog.get_cached_database(name).unwrap().revision;
        let deletion = async move { catalog.delete_database_as(&Grant::ClusterAdmin, name, revision).await };
        simulation.block_on(deletion).unwrap();
        simulation.get_time_us() - start_us
    };
    let lessee = removed_catalog.clone();
    let timeout = std::time::Duration::from_secs(1);
    simulation.block_on(async move { lessee.acquire_read_lease(&database, timeout).await }).unwrap();
    simulation.partition_nodes(&[GATEWAY], LinkFault::Drop);
    // `change_node` may draw the isolated node, whose call outlasts the lease.
    let (remover, change) =
        (catalog.clone(), MembershipChange::RemoveNode(catalog.get_topology().get_node_name(GATEWAY)));
    simulation.block_on(async move { remover.change_membership(&change).await }).unwrap();
    assert!(removed_catalog.has_read_lease(&database));
    measure_deletion_us(&mut simulation, "game");
    assert!(!removed_catalog.has_read_lease(&database));

    assert_eq!(token.revoke_through(&mut simulation, A), [""; 0]);
    let duration_us = measure_deletion_us(&mut simulation, "other");
    assert!(duration_us < 3_000_000, "duration_us is {duration_us}");
}
