//! The loss of the source's or the target's region at every step of a move, and the guard of a retirement.

use std::collections::BTreeSet;

use kuroshio_catalog::{MembershipChange, Survive, get_control_shard};
use kuroshio_proto::*;
use kuroshio_sim::{RarePath, Simulation, SimulationConfig, build_fast_placement};

use crate::scenario::*;

/// The region of the catalog and of the client.
const SURVIVING: RegionId = RegionId(0);
const DESTROYED: RegionId = RegionId(1);
const RTT_MS: u32 = 100;
const GOLD: i64 = 1000;

fn start_cluster(destroyed_node_count: u16) -> Simulation {
    let mut config = SimulationConfig::new(&[3, destroyed_node_count], RTT_MS.into());
    config.add_placement(build_fast_placement());
    Simulation::new(config, 0)
}

/// Performs `operation` at the route that node `A` has for the database.
fn call_database(simulation: &mut Simulation, operation: Operation) -> OperationResult {
    let (handle, catalog) = (simulation.get_handle(), simulation.get_catalog(A).unwrap());
    simulation.block_on(async move {
        let route = catalog.resolve_database("game").await?.route;
        handle.call_operation(A, route, &operation, 5 * SECOND).await
    })
}

fn read_gold(simulation: &mut Simulation) -> i64 {
    get_counters(&expect_read(call_database(simulation, build_gold_read(Consistency::Strong))))[0]
}

fn has_step(simulation: &Simulation, step: RarePath) -> bool {
    simulation.list_move_steps().contains(&step)
}

/// Starts the move of a database with `GOLD`.
fn start_move(source: RegionId, target: RegionId) -> Simulation {
    let mut simulation = start_cluster(3);
    simulation.create_database("game", source, Survive::Zone);
    simulation.wait_until_placed();
    let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add(key!["gold"], GOLD)] };
    let commit = Operation::new_commit(RequestId::Permanent("first".into()), bundle);
    expect_commit(call_database(&mut simulation, commit));
    let (catalog, home_region) = (simulation.get_catalog(A).unwrap(), format!("region-{}", target.0));
    simulation.spawn_task(Some(A), async move { catalog.move_database("game", &home_region, None).await });
    simulation
}

/// Calls `check` after the destruction of a region at each step of a move, and between the steps.
fn destroy_at_every_step(source: RegionId, target: RegionId, mut check: impl FnMut(&mut Simulation)) {
    for (step_count, delay_ms) in (1..).flat_map(|step_count| [(step_count, RTT_MS / 2), (step_count, 0)]) {
        let mut simulation = start_move(source, target);
        simulation.wait_until("the step is committed", |simulation| {
            simulation.list_move_steps().len() >= step_count
        });
        let is_last = delay_ms == 0 && has_step(&simulation, RarePath::SourceReleased);
        simulation.run_for(delay_ms * MILLISECOND);
        simulation.destroy_region(DESTROYED);
        simulation.run_for(2 * RTT_MS * MILLISECOND);
        check(&mut simulation);
        // This also requires that no remaining shard keeps a move log or a partial copy.
        simulation.wait_until_placed();
        if is_last {
            return;
        }
    }
}

fn retire_and_get_home(simulation: &mut Simulation) -> RegionId {
    let fetch_databases = |simulation: &mut Simulation| {
        simulation
            .call_catalog(|catalog| async move { catalog.fetch_region_databases("region-1").await })
            .unwrap()
    };
    // Until the retirement, the audit of moves permits neither side to free its copy.
    simulation.run_for(30 * SECOND);
    let before = fetch_databases(simulation);
    let catalog = simulation.get_catalog(A).unwrap();
    let get_record = || catalog.get_cached_database("game").unwrap();
    let is_outgoing = before.moving.contains("game") && get_record().home_region == DESTROYED;
    assert_eq!(before.outgoing.contains("game"), is_outgoing, "{before:?}");
    simulation.retire_region(DESTROYED);
    assert!(
        simulation.run_until(30 * SECOND, |_| get_record().move_target.is_none()),
        "the move does not end"
    );
    let (home, after) = (get_record().home_region, fetch_databases(simulation));
    assert_eq!((after.lost.contains("game"), after.moving.len()), (home == DESTROYED, 0));
    assert!(after.lost.is_subset(&(&before.lost | &before.moving)), "{before:?} does not announce the loss");
    home
}

#[test]
fn target_serves_without_its_source_once_it_has_caught_up() {
    let mut results = BTreeSet::new();
    destroy_at_every_step(DESTROYED, SURVIVING, |simulation| {
        let is_activated = has_step(simulation, RarePath::TargetActivated);
        if is_activated {
            simulation.run_for(15 * SECOND);
            assert_eq!(read_gold(simulation), GOLD);
        }
        // The first chunk has the snapshot, and the second the move log.
        let steps = simulation.list_move_steps();
        let is_complete = steps.iter().filter(|&&step| step == RarePath::MoveChunkWritten).count() >= 2;
        assert!(is_complete || !has_step(simulation, RarePath::SourceSealed));
        assert_eq!(retire_and_get_home(simulation), if is_complete { SURVIVING } else { DESTROYED });
        if is_complete {
            let read = expect_read(call_database(simulation, build_gold_read(Consistency::Strong)));
            // The source may have issued further numbers.
            assert_eq!((get_counters(&read)[0], read.sequence > 1 << 32), (GOLD, !is_activated));
            for id in ["first", "second"] {
                let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add(key!["gold"], GOLD)] };
                let commit = Operation::new_commit(RequestId::Permanent(id.into()), bundle);
                expect_commit(call_database(simulation, commit));
            }
            assert_eq!(read_gold(simulation), 2 * GOLD);
        }
        results.insert((is_complete, is_activated));
    });
    assert_eq!(results, [(false, false), (true, false), (true, true)].into());
}

#[test]
fn target_of_a_lost_source_has_whole_commits_and_none_of_a_deleted_database() {
    for is_deleted in [false, true] {
        let mut simulation = start_move(DESTROYED, SURVIVING);
        let (handle, catalog) = (simulation.get_handle(), simulation.get_catalog(A).unwrap());
        let (route, gateway) =
            (catalog.get_cached_database("game").unwrap().route, NodeId::new(DESTROYED, 0));
        simulation.spawn_task(Some(gateway), async move {
            for number in 0.. {
                let bundle = Bundle { checks: Vec::new(), mutations: vec![build_add(key!["gold"], 1)] };
                let commit =
                    Operation::new_commit(RequestId::Permanent(format!("add-{number}").into()), bundle);
                _ = handle.call_operation(gateway, route, &commit, SECOND).await;
            }
        });
        simulation
            .wait_until("the source is sealed", |simulation| has_step(simulation, RarePath::SourceSealed));
        simulation.destroy_region(DESTROYED);
        if is_deleted {
            simulation.spawn_task(Some(A), async move { catalog.delete_database("game", None).await });
            simulation.run_for(30 * SECOND);
            simulation.retire_region(DESTROYED);
            simulation.run_for(30 * SECOND);
            assert!(has_step(&simulation, RarePath::ImportDiscarded));
        } else {
            assert_eq!(retire_and_get_home(&mut simulation), SURVIVING);
            let read = expect_read(call_database(&mut simulation, build_gold_read(Consistency::Strong)));
            // Each addition takes one sequence number.
            let added_count = read.sequence - SEQUENCES_PER_ACCEPTED_LOSS - 1;
            assert!(added_count > 0);
            assert_eq!(get_counters(&read)[0], GOLD + added_count as i64);
        }
        simulation.wait_until_placed();
    }
}

#[test]
fn source_keeps_the_database_of_a_lost_target_until_its_release() {
    let mut reclaimed_count = 0;
    destroy_at_every_step(SURVIVING, DESTROYED, |simulation| {
        simulation.run_for(30 * SECOND);
        let [is_sealed, is_released] =
            [RarePath::SourceSealed, RarePath::SourceReleased].map(|step| has_step(simulation, step));
        retire_and_get_home(simulation);
        // The catalog may have recorded the activation before the source learned of it.
        simulation.run_for(30 * SECOND);
        let home = simulation.get_catalog(A).unwrap().get_cached_database("game").unwrap().home_region;
        assert_eq!(home == DESTROYED, is_released);
        if !is_released {
            let read = expect_read(call_database(simulation, build_gold_read(Consistency::Strong)));
            // The target may have issued the numbers after the seal.
            assert_eq!((get_counters(&read)[0], read.sequence > 1 << 32), (GOLD, is_sealed));
            reclaimed_count += usize::from(is_sealed);
        }
        simulation
            .call_catalog(|catalog| async move { catalog.delete_database("game", None).await })
            .unwrap();
    });
    assert!(reclaimed_count > 0);
}

#[test]
fn deletion_after_the_retirement_of_the_source_reaches_an_activated_target() {
    let mut unpublished_count = 0;
    destroy_at_every_step(DESTROYED, SURVIVING, |simulation| {
        let catalog = simulation.get_catalog(A).unwrap();
        let move_target = catalog.get_cached_database("game").unwrap().move_target;
        let Some(target) = move_target.filter(|_| has_step(simulation, RarePath::TargetActivated)) else {
            return simulation.retire_region(DESTROYED);
        };
        unpublished_count += 1;
        // The catalog learns of the activation only after the deletion has begun.
        [A, B, C].into_iter().for_each(|node| simulation.stall_replica(target.shard, node, 12 * SECOND));
        simulation.retire_region(DESTROYED);
        simulation.block_on(async move { catalog.delete_database("game", None).await }).unwrap();
        simulation.create_database("game", SURVIVING, Survive::Zone);
        assert_eq!(read_gold(simulation), 0);
    });
    assert!(unpublished_count > 0);
}

#[test]
fn retirement_is_refused_while_any_node_of_the_region_answers() {
    let mut simulation = start_cluster(6);
    let topology = simulation.wait_until_placed();
    let mut nodes: Vec<_> = topology.iter_region_nodes(DESTROYED).map(|node| node.spec.id).collect();
    let is_member = |shard: ShardId, node: &NodeId| topology.shards[&shard].members.contains(node);
    nodes.sort_by_key(|node| {
        !is_member(ShardId::CATALOG, node) && !is_member(get_control_shard(DESTROYED), node)
    });
    let running_node = nodes.pop().unwrap();
    nodes.into_iter().for_each(|node| simulation.destroy_node(node));
    simulation.run_for(30 * SECOND);

    let error = simulation.change_membership(MembershipChange::RetireRegion("region-1".into())).unwrap_err();
    assert!(error.to_string().contains(&topology.get_node_name(running_node)), "{error}");
    simulation.destroy_node(running_node);
    simulation.retire_region(DESTROYED);
}

/// Shows journal/bugs/open/retired-region-blocks-names.md.
#[test]
#[should_panic(expected = "its name cannot be moved or used again")]
fn name_of_a_lost_database_is_created_again_after_its_deletion() {
    let mut simulation = start_cluster(3);
    simulation.create_database("game", DESTROYED, Survive::Zone);
    simulation.wait_until_placed();
    simulation.destroy_region(DESTROYED);
    simulation.retire_region(DESTROYED);
    simulation
        .call_catalog(|catalog| async move { catalog.delete_database("game", None).await })
        .expect("the deletion");
    simulation.create_database("game", SURVIVING, Survive::Zone);
}
