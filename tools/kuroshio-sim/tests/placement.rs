//! The production controllers: a crash at every step of a change, a founding that cannot finish, and a large cluster.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use kuroshio_catalog::{DatabaseDefinition, MembershipChange, ShardState, Survive, get_control_shard};
use kuroshio_placement::PlacementConfig;
use kuroshio_proto::{NodeId, RegionId, ShardId};
use kuroshio_sim::{
    LinkFault, Load, LoadOptions, RarePath, Simulation, SimulationConfig, build_fast_placement, enable_trace,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HOME: RegionId = RegionId(0);
const SECOND: Duration = Duration::from_secs(1);

fn start_cluster(node_counts: &[u16], placement: PlacementConfig) -> Simulation {
    if let Ok(filter) = std::env::var("RUST_LOG") {
        enable_trace(&filter);
    }
    let mut config = SimulationConfig::new(node_counts, 40.0);
    config.add_placement(placement);
    // A new replica then needs a snapshot of several chunks.
    let replica = &mut config.replica;
    (replica.flush_interval_us, replica.log_retention_bytes, replica.snapshot_chunk_bytes) =
        (500_000, 0, 2048);
    Simulation::new(config, 0)
}

fn start_load(simulation: &mut Simulation, name: &str, home: RegionId, survive: Survive) -> Load {
    let client = simulation.create_database(name, home, survive);
    Load::start(simulation, client, LoadOptions { operations_per_s: 20, ..LoadOptions::default() })
}

/// Returns a description of the region that changes with every step of a membership change: each write of the
/// topology that reaches a node, and each change of a replica's role, members or install state.
fn describe_region_progress(simulation: &Simulation, region: RegionId) -> Vec<u64> {
    let mut progress = Vec::new();
    for node in simulation.list_nodes() {
        let topology = simulation.get_catalog(node).expect("the node runs").get_topology();
        progress.push(topology.placement_versions.get(&region).copied().unwrap_or(0));
        for status in (0..8).filter_map(|index| simulation.get_status(ShardId::new(region, index), node)) {
            let (voter_count, member_count) = (status.voters.len() as u64, status.members.len() as u64);
            progress.extend([
                status.role as u64,
                voter_count,
                member_count,
                status.is_installing_snapshot.into(),
            ]);
        }
    }
    progress
}

fn describe_progress(simulation: &Simulation) -> Vec<u64> {
    describe_region_progress(simulation, HOME)
}

/// Runs until `describe` has changed `step_count` times. Returns false if it stays the same for `timeout`.
fn run_to_step(
    simulation: &mut Simulation,
    step_count: usize,
    timeout: Duration,
    describe: impl Fn(&Simulation) -> Vec<u64>,
) -> bool {
    (0..step_count).all(|_| {
        let previous = describe(simulation);
        simulation.run_until(timeout, |simulation| describe(simulation) != previous)
    })
}

/// Joins a node, which founds a shard, and drains the controller's node. At step `crash_step` of that, it cuts the
/// power of the nodes that `choose_failed_nodes` returns. Returns false if the change has fewer steps.
fn crash_during_replacement(
    crash_step: usize,
    choose_failed_nodes: fn(&Simulation, NodeId) -> Vec<NodeId>,
) -> bool {
    let mut simulation = start_cluster(&[3], build_fast_placement());
    let load = start_load(&mut simulation, "game", HOME, Survive::Zone);
    simulation.run_for(SECOND);
    let (old_node, new_node) = (NodeId::new(HOME, 0), simulation.join_node(HOME, "zone-0"));
    start_drain(&mut simulation, old_node);
    simulation.wait_until("a node knows of the drain", |simulation| {
        let knows_drain =
            |node| simulation.get_catalog(node).unwrap().get_topology().nodes[&old_node].is_draining;
        simulation.list_nodes().into_iter().any(knows_drain)
    });
    if !run_to_step(&mut simulation, crash_step, 3 * SECOND, describe_progress) {
        return false;
    }
    let failed_nodes = choose_failed_nodes(&simulation, new_node);
    failed_nodes.iter().for_each(|&node| simulation.cut_power(node));
    simulation.run_for(SECOND / 2 * (1 + 2 * (crash_step as u32 % 3)));
    failed_nodes.iter().for_each(|&node| simulation.start_node(node));
    simulation.remove_node(old_node);
    let topology = simulation.wait_until_placed();
    assert!(topology.shards.values().all(|shard| shard.members.contains(&new_node) || !shard.is_founded()));
    assert!(load.check_history(&mut simulation).committed_count > 0);
    true
}

fn crash_at_every_step(choose_failed_nodes: fn(&Simulation, NodeId) -> Vec<NodeId>) {
    let step_count = (0..).take_while(|&step| crash_during_replacement(step, choose_failed_nodes)).count();
    assert!(step_count > 50, "the change has only {step_count} steps");
}

#[test]
fn controller_crashes_at_every_step_of_a_replacement() {
    crash_at_every_step(|simulation, _| {
        simulation.find_leader(get_control_shard(HOME)).into_iter().collect()
    });
}

#[test]
fn joining_node_crashes_at_every_step_of_a_replacement() {
    crash_at_every_step(|_, new_node| vec![new_node]);
}

#[test]
fn remaining_node_crashes_at_every_step_of_a_replacement() {
    crash_at_every_step(|_, _| vec![NodeId::new(HOME, 1)]);
}

#[test]
fn every_node_crashes_at_every_step_of_a_replacement() {
    crash_at_every_step(|simulation, _| simulation.list_nodes());
}

/// Does not wait for the call, which returns only once the copy of `node` has the change, possibly after many steps.
fn start_drain(simulation: &mut Simulation, node: NodeId) {
    let (catalog, drain) =
        (simulation.get_catalog(node).unwrap(), MembershipChange::DrainNode(format!("node-{node}")));
    simulation.spawn_task(Some(node), async move { catalog.change_membership(&drain).await });
}

#[test]
fn zone_is_destroyed_while_the_catalog_or_the_control_shard_replaces_a_voter_in_it() {
    for shard in [ShardId::CATALOG, get_control_shard(HOME)] {
        let mut simulation = start_cluster(&[6], build_fast_placement());
        let load = start_load(&mut simulation, "game", HOME, Survive::Zone);
        let members = simulation.wait_until_placed().shards[&shard].members.clone();
        start_drain(&mut simulation, members[0]);
        simulation.wait_until("a remaining member knows four voters", |simulation| {
            simulation.get_status(shard, members[1]).unwrap().voters.len() == 4
        });
        let zone = members[0].get_index() % 3;
        [zone, zone + 3].into_iter().for_each(|index| simulation.destroy_node(NodeId::new(HOME, index)));
        simulation.wait_until_placed();
        assert!(load.check_history(&mut simulation).committed_count > 0);
    }
}

/// The replacement of the draining member stays a learner until the controller has replaced the dead member too.
#[test]
fn drain_ends_although_another_member_has_just_died() {
    let placement = PlacementConfig { repair_delay_ms: 15_000, ..build_fast_placement() };
    let mut simulation = start_cluster(&[6], placement);
    let members = simulation.wait_until_placed().shards[&ShardId::CATALOG].members.clone();
    let count_replicas = |simulation: &Simulation| {
        let status = simulation.get_status(ShardId::CATALOG, members[0]).unwrap();
        (status.voters.len(), status.members.len())
    };
    simulation.destroy_node(members[2]);
    simulation.wait_until("the dead member is removed", |simulation| count_replicas(simulation) == (2, 2));
    start_drain(&mut simulation, members[0]);
    simulation.run_for(5 * SECOND);
    assert_eq!(count_replicas(&simulation), (2, 3));
    simulation.remove_node(members[0]);
    simulation.wait_until_placed();
}

/// The third region's first shard grows from one replica, and every region gets a region-survivable shard.
#[test]
fn every_node_crashes_at_every_step_of_adding_a_region() {
    let crash_at_step = |&crash_step: &usize| {
        let mut simulation = start_cluster(&[3, 3], build_fast_placement());
        let load = start_load(&mut simulation, "game", HOME, Survive::Zone);
        let region = simulation.add_region(60.0);
        (0..3).for_each(|index| _ = simulation.join_node(region, &format!("zone-{index}")));
        let has_step = run_to_step(&mut simulation, crash_step, 3 * SECOND, |simulation| {
            [HOME, region].map(|region| describe_region_progress(simulation, region)).concat()
        });
        simulation.list_nodes().into_iter().for_each(|node| simulation.cut_power(node));
        simulation.list_nodes().into_iter().for_each(|node| simulation.start_node(node));
        simulation.poll_until(|simulation| {
            let topology = simulation.fetch_topology();
            let shards = topology
                .shards
                .values()
                .filter(|shard| shard.survive == Survive::Region && shard.is_founded());
            let has_catalog_replica =
                topology.shards[&ShardId::CATALOG].members.iter().any(|node| node.get_region() == region);
            let is_complete = shards.count() == 3 && has_catalog_replica;
            is_complete
                .then_some(())
                .ok_or("a region-survivable shard or a replica of the catalog is missing".into())
        });
        simulation.move_database("game", region).unwrap();
        simulation.wait_until_placed();
        assert!(load.check_history(&mut simulation).committed_count > 0);
        has_step
    };
    let step_count = (0..).take_while(crash_at_step).count();
    assert!(step_count > 50, "the addition has only {step_count} steps");
}

/// Delays the commits of the control shard, and so all reports, for `duration`.
fn delay_reports(simulation: &mut Simulation, duration: Duration) {
    let shard = get_control_shard(HOME);
    let leader = simulation.find_leader(shard).expect("the control shard has a leader");
    simulation.set_writer_paused(shard, leader, true);
    simulation.run_for(duration);
    simulation.set_writer_paused(shard, leader, false);
}

fn list_dead_nodes(simulation: &mut Simulation) -> Vec<NodeId> {
    simulation.fetch_topology().nodes.iter().filter(|(_, node)| node.is_dead).map(|(&id, _)| id).collect()
}

#[test]
fn slow_control_shard_makes_no_node_dead() {
    let mut simulation = start_cluster(&[6], build_fast_placement());
    let version = simulation.wait_until_placed().placement_versions.get(&HOME).copied();
    simulation.run_for(2 * SECOND);
    delay_reports(&mut simulation, 10 * SECOND);
    simulation.run_for(3 * SECOND);
    assert_eq!(simulation.fetch_topology().placement_versions.get(&HOME).copied(), version);
}

#[test]
fn short_failures_of_the_control_shard_do_not_postpone_a_repair() {
    let mut simulation =
        start_cluster(&[6], PlacementConfig { repair_delay_ms: 6_000, ..build_fast_placement() });
    simulation.wait_until_placed();
    let failed_node = NodeId::new(HOME, 5);
    simulation.destroy_node(failed_node);
    for _ in 0..6 {
        delay_reports(&mut simulation, Duration::from_millis(1_200));
        simulation.run_for(SECOND);
    }
    assert_eq!(list_dead_nodes(&mut simulation), [failed_node]);
}

/// Returns the first shard that a cluster of 3 nodes has founded since its start, once any node knows of it.
fn find_later_shard(simulation: &Simulation) -> Option<ShardId> {
    let mut catalogs = simulation.list_nodes().into_iter().filter_map(|node| simulation.get_catalog(node));
    catalogs
        .find_map(|catalog| catalog.get_topology().shards.keys().copied().find(|shard| shard.get_index() > 3))
}

#[test]
fn founding_whose_founder_is_destroyed_is_abandoned() {
    let mut simulation = start_cluster(&[3], build_fast_placement());
    simulation.wait_until_placed();
    let founder = simulation.join_node(HOME, "zone-0");
    simulation.wait_until("the shard is recorded", |simulation| find_later_shard(simulation).is_some());
    let shard = find_later_shard(&simulation).unwrap();
    simulation.destroy_node(founder);
    let topology = simulation.wait_until_placed();
    assert_eq!(topology.shards[&shard].state, ShardState::Abandoned);
    assert!(simulation.list_nodes().into_iter().all(|node| simulation.get_status(shard, node).is_none()));
    for index in 0..4 {
        assert_ne!(
            simulation.create_database(&format!("game-{index}"), HOME, Survive::Zone).get_route().shard,
            shard
        );
    }
}

#[test]
fn founder_is_destroyed_at_every_step_of_a_founding() {
    let describe_founding = |simulation: &Simulation| -> Vec<u64> {
        let Some(shard) = find_later_shard(simulation) else { return Vec::new() };
        let statuses =
            simulation.list_nodes().into_iter().filter_map(|node| simulation.get_status(shard, node));
        statuses.flat_map(|status| [status.role as u64, status.term, status.commit_index]).collect()
    };
    for founder_index in 1..=2 {
        let destroy_at_step = |&step: &usize| {
            let mut simulation = start_cluster(&[3], build_fast_placement());
            simulation.wait_until_placed();
            let (new_node, founder) =
                (simulation.join_node(HOME, "zone-0"), NodeId::new(HOME, founder_index));
            if !run_to_step(&mut simulation, step, 3 * SECOND, describe_founding) {
                return false;
            }
            // `founder` may now miss an answer that its recovery needs, while the other two elect a leader.
            simulation.disrupt_links(&[new_node], &[founder], LinkFault::Drop);
            simulation.run_for(SECOND / 2);
            simulation.destroy_node(new_node);
            simulation.wait_until_placed();
            true
        };
        let step_count = (1..).take_while(destroy_at_step).count();
        assert!(step_count > 8, "the founding has only {step_count} steps");
    }
}

#[test]
fn isolated_region_loses_its_region_survivable_replicas_and_gets_them_back() {
    let mut simulation = start_cluster(&[3, 3, 3, 3], build_fast_placement());
    let load = start_load(&mut simulation, "game", HOME, Survive::Region);
    let before = simulation.wait_until_placed();
    let home_nodes: Vec<_> = before.iter_region_nodes(HOME).map(|node| node.spec.id).collect();
    simulation.partition_nodes(&home_nodes, LinkFault::Drop);
    simulation.run_for(30 * SECOND);

    let during = simulation.get_catalog(NodeId::new(RegionId(1), 0)).unwrap().get_topology();
    assert!(during.iter_region_nodes(HOME).eq(before.iter_region_nodes(HOME)));
    for shard in during.shards.values() {
        match (shard.id.get_region(), shard.survive) {
            (HOME, Survive::Zone) => assert_eq!(*shard, before.shards[&shard.id]),
            _ => assert!(shard.iter_nodes().all(|node| node.get_region() != HOME), "{shard:?}"),
        }
    }
    simulation.heal_network();
    simulation.wait_until_placed();
    assert!(load.check_history(&mut simulation).committed_count > 0);
}

/// Destroys the first region. At each step of the adoption in turn, it restarts every node that the restart rule
/// permits, which includes the new members, and pauses the others.
#[test]
fn nodes_fail_at_every_step_of_an_adoption() {
    let fail_at_step = |&failure_step: &usize| {
        let mut simulation = start_cluster(&[3, 3, 3], build_fast_placement());
        let load = start_load(&mut simulation, "game", HOME, Survive::Region);
        let before = simulation.wait_until_placed();
        simulation.destroy_region(HOME);
        if !run_to_step(&mut simulation, failure_step, 10 * SECOND, describe_progress) {
            return false;
        }
        let is_needed =
            |node: &NodeId| before.iter_node_shards(*node).any(|shard| shard.survive == Survive::Region);
        let (paused_nodes, restarted_nodes): (Vec<_>, Vec<_>) =
            simulation.list_nodes().into_iter().partition(is_needed);
        paused_nodes.iter().for_each(|&node| simulation.pause_node(node, false));
        restarted_nodes.iter().for_each(|&node| simulation.cut_power(node));
        simulation.run_for(SECOND / 2);
        restarted_nodes.iter().for_each(|&node| simulation.start_node(node));
        paused_nodes.iter().for_each(|&node| simulation.resume_node(node));
        simulation.wait_until_evacuated(HOME);
        simulation.retire_region(HOME);
        simulation.move_database("game", RegionId(1)).unwrap();
        simulation.wait_until_placed();
        assert!(load.check_history(&mut simulation).committed_count > 0);
        true
    };
    let step_count = (0..).take_while(fail_at_step).count();
    assert!(step_count > 30, "the adoption has only {step_count} steps");
}

#[test]
fn moves_from_a_retired_region_end_and_its_lost_databases_can_only_be_deleted() {
    let (mut simulation, lost_region) = (start_cluster(&[3, 3, 3], build_fast_placement()), RegionId(2));
    for name in ["resident", "activated"] {
        simulation.create_database(name, lost_region, Survive::Zone);
    }
    let refusal =
        simulation.change_membership(MembershipChange::RetireRegion("region-2".into())).unwrap_err();
    assert!(refusal.to_string().contains("answers, expected all its nodes to be stopped"), "{refusal}");
    let catalog = simulation.get_catalog(NodeId(0)).unwrap();
    let requester = catalog.clone();
    simulation.spawn_task(None, async move { requester.move_database("activated", "region-0", None).await });
    simulation.wait_until("the target is activated", |simulation| {
        simulation.list_move_steps().contains(&RarePath::TargetActivated)
    });
    simulation.destroy_region(lost_region);
    simulation.wait_until_evacuated(lost_region);
    simulation.wait_until("the move is published", |_| {
        catalog.get_cached_database("activated").unwrap().home_region == HOME
    });
    simulation.retire_region(lost_region);

    simulation.block_on(async move {
        assert_eq!(catalog.describe_database("activated").await.unwrap().sequence, Some(1));
        assert_eq!(catalog.confirm_fences().await, Ok(Vec::new()));
        let create_database =
            async |name, region| catalog.create_databases(vec![DatabaseDefinition::new(name, region)]).await;
        let error = create_database("new", "region-2").await.unwrap_err().to_string();
        assert!(error.contains(r#"expected one of ["region-0", "region-1"]"#), "{error}");
        let move_error = catalog.move_database("resident", "region-0", None).await.unwrap_err();
        catalog.delete_database("resident", None).await.unwrap();
        for error in [move_error, create_database("resident", "region-0").await.unwrap_err()] {
            assert!(error.to_string().contains("was lost with the retired region"), "{error}");
        }
    });
}

/// A database becomes hot, and then idle. At each step of its two moves in turn, every node loses power.
#[test]
fn every_node_crashes_at_every_step_of_a_dedication() {
    let crash_at_step = |&crash_step: &usize| {
        let placement = PlacementConfig { hot_requests_per_s: 12, ..build_fast_placement() };
        let mut simulation = start_cluster(&[3], placement);
        simulation.create_neighbor("game", HOME, Survive::Zone);
        let load = start_load(&mut simulation, "game", HOME, Survive::Zone);
        let has_step = run_to_step(&mut simulation, crash_step, 15 * SECOND, |simulation| {
            let move_steps = simulation.list_move_steps();
            if move_steps.contains(&RarePath::SourceReleased) {
                load.stop_operations();
            }
            let step_count = move_steps.iter().filter(|&&step| step != RarePath::MoveChunkWritten).count();
            [describe_progress(simulation), vec![step_count as u64]].concat()
        });
        simulation.list_nodes().into_iter().for_each(|node| simulation.cut_power(node));
        simulation.list_nodes().into_iter().for_each(|node| simulation.start_node(node));
        let count_moves = |simulation: &Simulation| {
            simulation.list_move_steps().iter().filter(|&&step| step == RarePath::SourceReleased).count()
        };
        simulation
            .wait_until("the database has a shard of its own", |simulation| count_moves(simulation) > 0);
        load.stop_operations();
        simulation.wait_until_released();
        assert!(count_moves(&simulation) >= 2 && load.check_history(&mut simulation).committed_count > 0);
        has_step
    };
    let step_count = (0..).take_while(crash_at_step).count();
    assert!(step_count > 20, "the dedication has only {step_count} steps");
}

#[test]
fn fence_admits_one_of_the_concurrent_drains() {
    let mut simulation = start_cluster(&[4], build_fast_placement());
    simulation.wait_until_placed();
    let tasks = simulation.list_nodes().into_iter().map(|node| {
        let (catalog, change) =
            (simulation.get_catalog(node).unwrap(), MembershipChange::DrainNode(format!("node-{node}")));
        simulation.spawn_task(Some(node), async move { catalog.change_membership(&change).await.is_ok() })
    });
    let tasks: Vec<_> = tasks.collect();
    assert_eq!(tasks.into_iter().filter_map(|task| simulation.wait_for_task(task).then_some(())).count(), 1);
    assert_eq!(simulation.wait_until_placed().nodes.values().filter(|node| node.is_draining).count(), 1);
}

#[test]
fn erased_founder_finds_the_catalog_after_all_its_replicas_have_moved() {
    let mut simulation = start_cluster(&[3], build_fast_placement());
    let founders = simulation.list_nodes();
    for (index, founder) in founders.iter().enumerate() {
        simulation.join_node(HOME, &format!("zone-{index}"));
        simulation.change_membership(MembershipChange::DrainNode(format!("node-{founder}"))).unwrap();
    }
    let topology = simulation.wait_until_placed();
    simulation.erase_disk(founders[0]);
    simulation.start_node(founders[0]);
    simulation.wait_until("the node has the topology", |simulation| {
        simulation.get_catalog(founders[0]).unwrap().get_topology().shards == topology.shards
    });
}

#[test]
fn steady_cluster_is_never_changed() {
    for node_counts in [&[3][..], &[4], &[5, 3], &[3, 3, 3], &[12, 7, 3]] {
        let mut simulation = start_cluster(node_counts, build_fast_placement());
        simulation.run_for(15 * SECOND);
        let settled = simulation.wait_until_placed();
        simulation.run_for(15 * SECOND);
        assert_eq!(simulation.fetch_topology(), settled, "{node_counts:?}");
    }
}

/// Creates databases in 9 regions, then destroys a zone and adds nodes under load.
fn run_large_cluster(nodes_per_region: u16, database_count: usize) {
    let start = Instant::now();
    let mut simulation = start_cluster(
        &[nodes_per_region; 9],
        PlacementConfig { repair_delay_ms: 10_000, zone_repair_delay_ms: 10_000, ..Default::default() },
    );
    let print_step = |simulation: &Simulation, step: &str| {
        let (virtual_s, event_count) = (simulation.get_time_us() as f64 / 1e6, simulation.get_digest().0);
        println!(
            "{step}: {virtual_s:.1} s of virtual time, {event_count} events, {:.0?} of real time",
            start.elapsed()
        );
    };
    simulation.wait_until_placed();
    print_step(&simulation, "founded");

    let definitions: Vec<_> = (0..database_count)
        .map(|index| DatabaseDefinition::new(format!("tenant-{index}"), format!("region-{}", index % 9)))
        .collect();
    let creation = simulation.call_catalog(|catalog| {
        let definitions = definitions.clone();
        async move { catalog.create_databases(definitions).await }
    });
    assert_eq!(creation.unwrap().len(), database_count);
    print_step(&simulation, "created the databases");
    let last_name = &definitions[database_count - 1].name;
    simulation.poll_until(|simulation| {
        let has_database =
            |&node: &NodeId| simulation.get_catalog(node).unwrap().get_cached_database(last_name).is_some();
        simulation
            .list_nodes()
            .iter()
            .all(has_database)
            .then_some(())
            .ok_or("a copy of the catalog is behind".into())
    });
    print_step(&simulation, "replicated the catalog");

    let loads: Vec<_> = [(0, Survive::Zone), (1, Survive::Zone), (1, Survive::Region)]
        .map(|(home, survive)| {
            start_load(&mut simulation, &format!("loaded-{home}-{survive}"), RegionId(home), survive)
        })
        .into();
    for index in (0..nodes_per_region).step_by(3) {
        simulation.destroy_node(NodeId::new(RegionId(1), index));
    }
    let new_node = simulation.join_node(HOME, "zone-0");
    let topology = simulation.wait_until_placed();
    print_step(&simulation, "replaced a zone");
    assert!(topology.iter_node_shards(new_node).count() > 0);
    let replica_counts: BTreeSet<_> = topology
        .iter_region_nodes(RegionId(1))
        .filter(|node| node.is_active())
        .map(|node| topology.iter_node_shards(node.spec.id).count())
        .collect();
    assert!(replica_counts.last().unwrap() - replica_counts.first().unwrap() <= 2, "{replica_counts:?}");
    loads.iter().for_each(Load::stop_operations);
    for load in loads {
        assert!(load.check_history(&mut simulation).committed_count > 0);
    }
}

#[test]
fn cluster_of_81_nodes_replaces_a_zone() {
    run_large_cluster(9, 2_000);
}

#[test]
#[ignore = "needs about 30 GB of memory and several minutes"]
fn cluster_of_1000_nodes_with_60000_databases_replaces_a_zone() {
    run_large_cluster(111, 60_000);
}

#[test]
fn estimate_of_the_commit_time_returns_with_the_corrected_clocks() {
    let mut simulation = start_cluster(&[3], build_fast_placement());
    simulation.wait_until_placed();
    for offset_ms in [0, 48 * 3_600_000, 0] {
        simulation.list_nodes().into_iter().for_each(|node| simulation.set_clock_offset(node, offset_ms));
        simulation.run_for(11 * SECOND);
    }
    for node in simulation.list_nodes() {
        let (time_ms, expected_ms) =
            (simulation.get_catalog(node).unwrap().estimate_time_ms(), simulation.get_handle().get_wall_ms());
        assert!(
            time_ms.abs_diff(expected_ms) < 1000,
            "node {node}: time_ms {time_ms}, expected {expected_ms}"
        );
    }
}

#[test]
fn node_with_a_wrong_clock_reports_and_estimates_the_commit_time() {
    for (offset_hours, restarts_node) in [(-2, false), (-2, true), (-48, true), (48, false), (48, true)] {
        let mut simulation = start_cluster(&[3], build_fast_placement());
        simulation.wait_until_placed();
        let (node, correct_node) = (NodeId::new(HOME, 0), NodeId::new(HOME, 1));
        simulation.set_clock_offset(node, offset_hours * 3_600_000);
        if restarts_node {
            simulation.kill_node(node);
            simulation.start_node(node);
        }
        simulation.run_for(20 * SECOND);
        let case = format!("offset_hours {offset_hours}, restarts_node {restarts_node}");
        assert!(!simulation.fetch_topology().nodes[&node].is_dead, "{case}");
        let [time_ms, expected_ms] =
            [node, correct_node].map(|node| simulation.get_catalog(node).unwrap().estimate_time_ms());
        assert!(time_ms.abs_diff(expected_ms) < 1000, "{case}: time_ms {time_ms}, expected {expected_ms}");
    }
}
