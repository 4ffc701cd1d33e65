//! Cut links and slow ingresses under load: the path that requests take, and how soon.

use std::ops::Range;
use std::time::Duration;

use kuroshio_catalog::Survive;
use kuroshio_proto::{DatabaseId, DatabaseSettings, NodeId, RegionId, Route};
use kuroshio_sim::{
    DatabaseClient, FixedRateLoad, FixedRateOptions, LinkFault, OperationKind, Simulation, SimulationConfig,
};

use crate::repairs::{HOME, start_placed_cluster};
use crate::scenario::*;

const REMOTE: RegionId = RegionId(1);
/// The third region of the shortest detour. That through region 2 is longer.
const NEAR: RegionId = RegionId(3);
const REMOTE_GATEWAY: NodeId = NodeId::new(REMOTE, 3);
/// The first ingress of `REMOTE_GATEWAY`. It has no replica.
const INGRESS: NodeId = GATEWAY;
const REMOTE_MEMBERS: [NodeId; 2] = [NodeId::new(REMOTE, 0), NodeId::new(RegionId(2), 0)];
const RTTS_MS: [[f64; 4]; 4] = [
    [0.0, 235.0, 150.0, 70.0],
    [235.0, 0.0, 170.0, 177.0],
    [150.0, 170.0, 0.0, 140.0],
    [70.0, 177.0, 140.0, 0.0],
];
const DIRECT_RTT_MS: u64 = 235;
const DETOUR_RTT_MS: u64 = 70 + 177;
/// The time that the home region needs for a commit.
const COMMIT_MS: u64 = 20;
/// Whether the messages to the home region, and those from it, are lost.
const CUT_DIRECTIONS: [[bool; 2]; 3] = [[true, false], [false, true], [true, true]];

fn start_regions(adjust_setup: impl FnOnce(&mut Setup)) -> Scenario {
    Scenario::start(|setup| {
        setup.config = SimulationConfig::new(&[6, 4, 3, 3], 0.0);
        for (region, rtts_ms) in setup.config.spec.regions.iter_mut().zip(RTTS_MS) {
            region.rtt_ms = rtts_ms.into();
        }
        adjust_setup(setup);
    })
}

/// Commits that began 2 s before `fault_us`, and continue for 30 s after it.
struct Commits {
    load: FixedRateLoad,
    fault_us: u64,
}

impl Commits {
    fn start(simulation: &mut Simulation, client: &DatabaseClient, gateway: NodeId, rate_per_s: u64) -> Self {
        let options = FixedRateOptions {
            kind: OperationKind::Commit,
            operations_per_s: rate_per_s,
            duration: 32 * SECOND,
            gateways: vec![gateway],
            timeout: 10 * SECOND,
            max_attempt_count: 1,
        };
        let load = FixedRateLoad::start(simulation, client.clone(), Duration::ZERO, options);
        simulation.run_for(2 * SECOND);
        Self { load, fault_us: simulation.get_time_us() }
    }

    /// Asserts that all commits succeed, and the p99 of those that start in each interval, in seconds after the fault.
    #[track_caller]
    fn assert_latencies(self, mut scenario: Scenario, max_latencies_ms: &[(Range<u64>, u64)]) {
        self.load.wait_until_finished(&mut scenario.simulation);
        let statistics = self.load.compute_statistics(0..u64::MAX);
        assert_eq!((statistics.error_count, statistics.refusal_count), (0, 0));
        for (interval_s, max_ms) in max_latencies_ms {
            for second in interval_s.clone() {
                let start_us = self.fault_us + second * 1_000_000;
                let p99_ms =
                    self.load.compute_statistics(start_us..start_us + 1_000_000).p99_success_us / 1000;
                assert!(
                    p99_ms <= *max_ms,
                    "p99 is {p99_ms} ms in second {second}, expected at most {max_ms}"
                );
            }
        }
        scenario.finish();
    }
}

fn start_remote_commits(scenario: &mut Scenario, rate_per_s: u64) -> Commits {
    Commits::start(&mut scenario.simulation, &scenario.client, REMOTE_GATEWAY, rate_per_s)
}

fn disrupt_region(simulation: &mut Simulation, region: RegionId, directions: [bool; 2], fault: LinkFault) {
    let sides = [region, HOME].map(|region| simulation.list_region_nodes(region));
    for index in (0..2).filter(|&index| directions[index]) {
        simulation.disrupt_links(&sides[index], &sides[1 - index], fault);
    }
}

fn list_detour_regions(simulation: &Simulation) -> Vec<RegionId> {
    simulation.list_detours(REMOTE_GATEWAY).iter().map(|detour| detour.relay.get_region()).collect()
}

#[test]
fn commits_take_the_shortest_detour_within_a_second_and_return_after_the_cut() {
    for directions in CUT_DIRECTIONS {
        let mut scenario = start_regions(|setup| setup.config.router_count = 3.try_into().unwrap());
        let commits = start_remote_commits(&mut scenario, 200);
        let simulation = &mut scenario.simulation;
        disrupt_region(simulation, REMOTE, directions, LinkFault::Drop);
        simulation.run_for(15 * SECOND);
        assert_eq!(list_detour_regions(simulation), [NEAR]);
        simulation.heal_network();
        simulation.run_for(7 * SECOND);
        assert_eq!(list_detour_regions(simulation), []);
        commits.assert_latencies(
            scenario,
            &[(1..15, DETOUR_RTT_MS + COMMIT_MS), (16..30, DIRECT_RTT_MS + COMMIT_MS)],
        );
    }
}

#[test]
fn detour_that_doubles_the_latency_of_a_hot_database_is_no_overload() {
    for rtt_ms in [20, 150] {
        let mut scenario =
            start_regions(|setup| setup.config = SimulationConfig::new(&[5, 4, 3], rtt_ms as f64));
        let commits = start_remote_commits(&mut scenario, 1500);
        disrupt_region(&mut scenario.simulation, REMOTE, [true; 2], LinkFault::Drop);
        scenario.simulation.schedule_action(15 * SECOND, Simulation::heal_network);
        commits
            .assert_latencies(scenario, &[(1..15, 2 * rtt_ms + 2 * COMMIT_MS), (16..30, rtt_ms + COMMIT_MS)]);
    }
}

#[test]
fn detour_avoids_a_third_region_that_is_also_cut_and_needs_no_retransmissions() {
    let mut scenario = start_regions(|_| {});
    let commits = start_remote_commits(&mut scenario, 100);
    let simulation = &mut scenario.simulation;
    [REMOTE, NEAR]
        .into_iter()
        .for_each(|region| disrupt_region(simulation, region, [true; 2], LinkFault::Drop));
    let retransmitted_counts = [5, 25].map(|duration_s| {
        simulation.run_for(duration_s * SECOND);
        simulation.get_router_metrics(REMOTE_GATEWAY).retransmitted_count
    });
    assert_eq!(retransmitted_counts[0], retransmitted_counts[1]);
    commits.assert_latencies(scenario, &[(3..30, 170 + 150 + COMMIT_MS)]);
}

#[test]
fn gateway_that_alone_is_cut_from_a_region_uses_a_neighbor() {
    let mut scenario =
        start_regions(|setup| setup.config = SimulationConfig::new(&[5, 4], DIRECT_RTT_MS as f64));
    let commits = start_remote_commits(&mut scenario, 50);
    let home_nodes = scenario.simulation.list_region_nodes(HOME);
    scenario.simulation.disrupt_links(&[REMOTE_GATEWAY], &home_nodes, LinkFault::Drop);
    commits.assert_latencies(scenario, &[(2..30, DIRECT_RTT_MS + COMMIT_MS)]);
}

fn assert_commits_leave_path(seed: u64, fault: LinkFault, reaction_s: u64) {
    for directions in CUT_DIRECTIONS {
        let mut scenario = start_regions(|setup| setup.seed = seed);
        let commits = start_remote_commits(&mut scenario, 100);
        disrupt_region(&mut scenario.simulation, REMOTE, directions, fault);
        commits.assert_latencies(scenario, &[(reaction_s..30, DETOUR_RTT_MS + COMMIT_MS)]);
    }
}

#[test]
fn commits_leave_a_slow_or_lossy_path_and_stay_away() {
    for (fault, reaction_s) in [
        (LinkFault::Delay(80 * MILLISECOND), 2),
        (LinkFault::Delay(SECOND), 3),
        (LinkFault::DropPercent(40), 3),
    ] {
        assert_commits_leave_path(0, fault, reaction_s);
    }
}

#[test]
fn commits_leave_a_lossy_path_within_6_seconds_with_other_seeds() {
    (1..7).for_each(|seed| assert_commits_leave_path(seed, LinkFault::DropPercent(40), 6));
}

#[test]
fn commits_leave_a_lossy_path_within_3_seconds_with_every_seed() {
    (1..50).for_each(|seed| assert_commits_leave_path(seed, LinkFault::DropPercent(40), 3));
}

#[test]
fn region_survivable_database_commits_from_a_cut_region_with_and_without_a_replica() {
    let replica = NodeId::new(REMOTE, 0);
    for gateway in [replica, REMOTE_GATEWAY] {
        for directions in CUT_DIRECTIONS {
            let mut scenario = start_regions(|setup| setup.founders = vec![A, replica, NodeId::new(NEAR, 1)]);
            let commits = Commits::start(&mut scenario.simulation, &scenario.client, gateway, 50);
            disrupt_region(&mut scenario.simulation, REMOTE, directions, LinkFault::Drop);
            commits.assert_latencies(scenario, &[(1..30, DETOUR_RTT_MS + 70 + 2 * COMMIT_MS)]);
        }
    }
}

#[test]
fn member_that_reaches_no_other_region_commits_through_a_neighbor() {
    let founders = [A, NodeId::new(REMOTE, 0), NodeId::new(NEAR, 1)];
    for (gateway, leader) in [(A, A), (A, founders[2]), (founders[2], A), (founders[2], founders[2])] {
        for directions in CUT_DIRECTIONS {
            let mut scenario = start_regions(|setup| setup.founders = founders.into());
            scenario.make_leader(leader);
            let commits = Commits::start(&mut scenario.simulation, &scenario.client, gateway, 20);
            let mut remote_nodes = scenario.simulation.list_nodes();
            remote_nodes.retain(|node| node.get_region() != gateway.get_region());
            let sides = [vec![gateway], remote_nodes];
            for index in (0..2).filter(|&index| directions[index]) {
                scenario.simulation.disrupt_links(&sides[index], &sides[1 - index], LinkFault::Drop);
            }
            commits.assert_latencies(scenario, &[(4..30, 70 + 2 * DIRECT_RTT_MS + 2 * COMMIT_MS)]);
        }
    }
}

fn cut_node_links(simulation: &mut Simulation, nodes: &[NodeId], peers: &[NodeId]) {
    simulation.disrupt_links(nodes, peers, LinkFault::Drop);
    simulation.disrupt_links(peers, nodes, LinkFault::Drop);
}

/// Commits through `gateway` while it is cut from the shard's other members, which are all in its region of `node_count` nodes.
fn assert_commits_bypass_local_cut(node_count: u16, gateway: NodeId) {
    let mut scenario = Scenario::start(|setup| setup.config = SimulationConfig::new(&[node_count, 3], 60.0));
    let commits = Commits::start(&mut scenario.simulation, &scenario.client, gateway, 20);
    let other_members = Vec::from_iter([A, B, C].into_iter().filter(|&member| member != gateway));
    cut_node_links(&mut scenario.simulation, &[gateway], &other_members);
    commits.assert_latencies(scenario, &[(6..30, 2 * 60 + 2 * COMMIT_MS)]);
}

/// An open bug: see `journal/bugs/open/gateway-cut-from-local-voters-takes-no-relay.md`.
#[test]
#[should_panic(expected = "left == right")]
fn gateway_that_is_cut_from_the_members_in_its_region_commits_through_another_region() {
    [A, B].into_iter().for_each(|gateway| assert_commits_bypass_local_cut(3, gateway));
}

/// The same open bug.
#[test]
#[should_panic(expected = "left == right")]
fn gateway_that_is_cut_from_the_members_in_its_region_commits_through_a_neighbor() {
    [GATEWAY, A, B].into_iter().for_each(|gateway| assert_commits_bypass_local_cut(5, gateway));
}

fn assert_cut_member_commits(seed: u64, reaction_s: u64, max_latency_ms: u64) {
    let founders = [A, NodeId::new(REMOTE, 0), NodeId::new(NEAR, 1)];
    for (gateway, leader) in [(A, A), (A, founders[2]), (founders[2], A), (founders[2], founders[2])] {
        let mut scenario = start_regions(|setup| (setup.founders, setup.seed) = (founders.into(), seed));
        scenario.make_leader(leader);
        let commits = Commits::start(&mut scenario.simulation, &scenario.client, gateway, 20);
        let other_members = Vec::from_iter(founders.into_iter().filter(|&member| member != gateway));
        cut_node_links(&mut scenario.simulation, &[gateway], &other_members);
        commits.assert_latencies(scenario, &[(reaction_s..30, max_latency_ms)]);
    }
}

#[test]
fn member_that_is_cut_from_the_other_members_commits_through_their_regions() {
    // The longest path has a round trip each to the relay, to the home region, to the leader, and to its follower.
    assert_cut_member_commits(0, 4, 3 * DIRECT_RTT_MS + 177 + COMMIT_MS);
}

/// An open bug: see `journal/bugs/open/cut-member-takes-long-detour.md`.
#[test]
#[should_panic(expected = "expected at most 580")]
fn member_that_is_cut_from_the_other_members_takes_a_short_detour() {
    (0..16).for_each(|seed| assert_cut_member_commits(seed, 6, 70 + 2 * DIRECT_RTT_MS + 2 * COMMIT_MS));
}

#[test]
fn member_that_is_cut_from_the_other_members_refuses_no_commit() {
    (0..64).for_each(|seed| assert_cut_member_commits(seed, 0, u64::MAX));
}

/// Commits through `gateway` while the home member `A` is cut from the other members, and its neighbor `B` from
/// `peers_of_neighbor`. Region 3 has no member.
fn assert_commits_bypass_ingresses(gateway: NodeId, peers_of_neighbor: &[NodeId]) {
    let mut scenario = Scenario::start(|setup| {
        setup.config = SimulationConfig::new(&[2; 4], 60.0);
        setup.founders = [&[A], &REMOTE_MEMBERS[..]].concat();
    });
    let commits = Commits::start(&mut scenario.simulation, &scenario.client, gateway, 20);
    cut_node_links(&mut scenario.simulation, &[A], &REMOTE_MEMBERS);
    cut_node_links(&mut scenario.simulation, &[B], peers_of_neighbor);
    commits.assert_latencies(scenario, &[(4..30, 3 * 60 + 2 * COMMIT_MS)]);
}

#[test]
fn gateway_whose_ingresses_reach_no_leader_commits_through_a_member() {
    for gateway in [NodeId::new(REMOTE, 1), NodeId::new(RegionId(3), 1)] {
        assert_commits_bypass_ingresses(gateway, &[gateway]);
    }
    assert_commits_bypass_ingresses(NodeId::new(REMOTE, 1), &REMOTE_MEMBERS);
}

#[test]
fn gateway_in_a_region_without_a_member_bypasses_a_stalled_ingress_without_a_replica() {
    assert_commits_bypass_ingresses(NodeId::new(RegionId(3), 1), &REMOTE_MEMBERS);
}

/// Starts commits through a gateway of region 3, which has no member. None of its ingresses has a replica.
fn start_commits_without_a_member_as_ingress() -> (Scenario, Commits) {
    let mut scenario = Scenario::start(|setup| {
        setup.config = SimulationConfig::new(&[4; 4], 60.0);
        setup.founders = [&[A], &REMOTE_MEMBERS[..]].concat();
    });
    let commits = Commits::start(&mut scenario.simulation, &scenario.client, NodeId::new(RegionId(3), 1), 20);
    (scenario, commits)
}

#[test]
fn gateway_without_a_member_as_ingress_commits_through_the_region_of_a_member() {
    let (mut scenario, commits) = start_commits_without_a_member_as_ingress();
    let home_nodes = scenario.simulation.list_region_nodes(HOME);
    cut_node_links(&mut scenario.simulation, &home_nodes, &REMOTE_MEMBERS);
    commits.assert_latencies(scenario, &[(7..30, 3 * 60 + 2 * COMMIT_MS)]);
}

#[test]
fn gateway_without_a_member_as_ingress_commits_after_an_outage_of_the_shard() {
    let (mut scenario, commits) = start_commits_without_a_member_as_ingress();
    cut_node_links(&mut scenario.simulation, &[A], &REMOTE_MEMBERS);
    cut_node_links(&mut scenario.simulation, &REMOTE_MEMBERS[..1], &REMOTE_MEMBERS[1..]);
    scenario.simulation.schedule_action(4 * SECOND, Simulation::heal_network);
    commits.assert_latencies(scenario, &[(7..30, 3 * 60 + 2 * COMMIT_MS)]);
}

#[test]
fn requests_of_the_leaders_node_do_not_hide_a_one_way_failure_of_its_link() {
    for (gateway, cut_node, rtt_ms) in
        [(B, B, 0), (GATEWAY, GATEWAY, 0), (REMOTE_GATEWAY, INGRESS, DIRECT_RTT_MS)]
    {
        let mut other_shard = None;
        let mut scenario = start_regions(|setup| other_shard = Some(setup.config.add_shard(vec![cut_node])));
        let simulation = &mut scenario.simulation;
        let route =
            Route { shard: other_shard.unwrap(), database: DatabaseId(DatabaseId::FIRST_TENANT.0 + 1) };
        let other_client = DatabaseClient::new(simulation, route, DatabaseSettings::default());
        simulation.block_on(other_client.clone().create_database());
        let other_commits = Commits::start(simulation, &other_client, A, 20);
        let commits = Commits::start(simulation, &scenario.client, gateway, 50);
        simulation.disrupt_links(&[cut_node], &[A], LinkFault::Drop);
        other_commits.load.wait_until_finished(simulation);
        commits.assert_latencies(scenario, &[(1..30, rtt_ms + COMMIT_MS)]);
    }
}

#[test]
fn feed_and_catalog_updates_cross_a_cut() {
    for directions in CUT_DIRECTIONS {
        let mut simulation = start_placed_cluster(&[3, 3, 3], 600_000);
        let client = simulation.create_database("game", HOME, Survive::Zone);
        let remote_nodes = simulation.list_region_nodes(REMOTE);
        let poll = client.clone().call_operation(remote_nodes[1], build_changes(0, 1, 20_000), SECOND);
        let poll = simulation.spawn_task(None, poll);
        simulation.run_for(SECOND);
        disrupt_region(&mut simulation, REMOTE, directions, LinkFault::Drop);
        let catalog = simulation.get_catalog(A).unwrap();
        let definitions = vec![kuroshio_catalog::DatabaseDefinition::new("later", "region-0")];
        simulation.spawn_task(None, async move { catalog.create_databases(definitions).await.unwrap() });
        Commits::start(&mut simulation, &client, A, 1);
        simulation.run_for(5 * SECOND);
        assert_eq!(expect_page(poll.take_result().expect("the poll has ended")).events.len(), 1);
        for node in remote_nodes {
            assert!(
                simulation.get_catalog(node).unwrap().get_cached_database("later").is_some(),
                "node {node}"
            );
        }
    }
}

#[test]
fn slow_ingress_is_avoided_until_it_has_recovered() {
    for (rate_per_s, reaction_s) in [(200, 1), (5, 4)] {
        for is_paused in [false, true] {
            let mut scenario = start_regions(|_| {});
            let commits = start_remote_commits(&mut scenario, rate_per_s);
            let simulation = &mut scenario.simulation;
            match is_paused {
                true => simulation.pause_intermittently(INGRESS, 100 * MILLISECOND, 15 * SECOND),
                false => simulation.disrupt_links(
                    &[INGRESS],
                    &simulation.list_nodes(),
                    LinkFault::Delay(60 * MILLISECOND),
                ),
            }
            simulation.run_for(15 * SECOND);
            simulation.heal_network();
            let relayed_count = simulation.get_router_metrics(INGRESS).relayed_count;
            simulation.run_for(14 * SECOND);
            assert!(simulation.get_router_metrics(INGRESS).relayed_count > relayed_count);
            commits.assert_latencies(scenario, &[(reaction_s..30, DIRECT_RTT_MS + COMMIT_MS)]);
        }
    }
}

#[test]
fn hedges_bound_the_first_second_of_a_silent_ingress_and_of_a_cut() {
    const DETECTION_MS: u64 = DIRECT_RTT_MS + 65;
    for (is_cut, max_latency_ms) in
        [(false, DETECTION_MS + DIRECT_RTT_MS), (true, 2 * DETECTION_MS + DETOUR_RTT_MS)]
    {
        let mut scenario = start_regions(|_| {});
        let commits = start_remote_commits(&mut scenario, 200);
        let simulation = &mut scenario.simulation;
        match is_cut {
            true => disrupt_region(simulation, REMOTE, [true; 2], LinkFault::Drop),
            false => simulation.pause_node(INGRESS, false),
        }
        commits.assert_latencies(scenario, &[(0..1, max_latency_ms + COMMIT_MS)]);
    }
}

#[test]
fn healthy_path_needs_no_probes_and_neither_loss_nor_a_slow_leader_changes_it() {
    let mut scenario = start_regions(|setup| setup.config.network.jitter_us = 4_000);
    let commits = start_remote_commits(&mut scenario, 400);
    let simulation = &mut scenario.simulation;
    simulation.run_for(5 * SECOND);
    assert_eq!(simulation.get_router_metrics(REMOTE_GATEWAY).probe_count, 0);
    let count_other_relays = |simulation: &Simulation| -> u64 {
        let nodes = simulation.list_nodes().into_iter().filter(|&node| node != INGRESS);
        nodes.map(|node| simulation.get_router_metrics(node).relayed_count).sum()
    };
    let relayed_count = count_other_relays(simulation);
    disrupt_region(simulation, REMOTE, [true; 2], LinkFault::DropPercent(1));
    simulation.disrupt_links(&[A], &[INGRESS], LinkFault::Delay(50 * MILLISECOND));
    simulation.run_for(24 * SECOND);
    assert_eq!(count_other_relays(simulation), relayed_count);
    commits.assert_latencies(scenario, &[]);
}

#[test]
fn requests_to_a_dead_region_stop_loading_the_others() {
    let mut scenario = start_regions(|_| {});
    let commits = start_remote_commits(&mut scenario, 50);
    let simulation = &mut scenario.simulation;
    simulation.list_region_nodes(HOME).into_iter().for_each(|node| simulation.pause_node(node, false));
    let relayed_counts = [3, 25].map(|duration_s| {
        simulation.run_for(duration_s * SECOND);
        simulation
            .list_nodes()
            .into_iter()
            .map(|node| simulation.get_router_metrics(node).relayed_count)
            .sum::<u64>()
    });
    assert_eq!(relayed_counts[0], relayed_counts[1]);
    commits.load.wait_until_finished(simulation);
    scenario.finish();
}

#[test]
fn graceful_restarts_of_all_ingresses_delay_no_commit() {
    let mut scenario = start_regions(|_| {});
    let commits = Commits::start(&mut scenario.simulation, &scenario.client, REMOTE_GATEWAY, 200);
    for node in [INGRESS, SPARE, NodeId(5), INGRESS] {
        scenario.simulation.begin_handover(node);
        scenario.simulation.run_for(Duration::from_millis(DIRECT_RTT_MS + COMMIT_MS));
        scenario.simulation.kill_node(node);
        scenario.simulation.run_for(SECOND);
        scenario.simulation.start_node(node);
        scenario.simulation.run_for(SECOND);
    }
    commits.assert_latencies(scenario, &[(0..30, DIRECT_RTT_MS + COMMIT_MS)]);
}
