//! Moves under load, with a fault at every step, and with delayed copies of their messages.

use kuroshio_catalog::DatabaseDefinition;
use kuroshio_proto::*;
use kuroshio_sim::{LinkFault, RarePath, Simulation, SimulationConfig};

use crate::scenario::*;

/// The founders of the target shard, which is in another region. The first is its first leader.
const REMOTE_NODES: [NodeId; 3] =
    [NodeId::new(RegionId(1), 0), NodeId::new(RegionId(1), 1), NodeId::new(RegionId(1), 2)];
const RTT_MS: u32 = 150;

/// Returns a scenario whose database has rows, deadlines and permanent request records, and the target shard.
fn start_two_regions(seed: u64) -> (Scenario, ShardId) {
    let mut target = None;
    let mut scenario = Scenario::start(|setup| {
        (setup.config, setup.seed) = (SimulationConfig::new(&[5, 3], RTT_MS.into()), seed);
        (setup.config.moves.chunk_bytes, setup.config.moves.stall_timeout) = (2048, 10 * SECOND);
        target = Some(setup.config.add_shard(REMOTE_NODES.to_vec()));
    });
    for index in 0..20u32 {
        let expiry = Some(Expiry::AfterMs(200 * u64::from(index + 1)));
        let mutations = vec![Mutation::Set { key: key!["item", index], value: Value::Int(1), expiry }];
        let request_id = RequestId::Permanent(format!("item-{index}").into());
        let operation = Operation::new_commit(request_id, Bundle { checks: Vec::new(), mutations });
        expect_commit(scenario.call_operation(SPARE, &operation));
    }
    (scenario, target.unwrap())
}

fn count_steps(scenario: &Scenario, step: RarePath) -> usize {
    scenario.simulation.list_move_steps().iter().filter(|&&other| other == step).count()
}

fn complete_move(scenario: &mut Scenario, generation: u64, target: ShardId) {
    assert!(scenario.simulation.block_on(scenario.client.clone().move_database(generation, target)));
}

fn call_shard(scenario: &mut Scenario, shard: ShardId, operation: Operation) -> OperationResult {
    let (handle, route) = (scenario.simulation.get_handle(), Route { shard, ..scenario.client.get_route() });
    scenario
        .simulation
        .block_on(async move { handle.call_operation(SPARE, route, &operation, 5 * SECOND).await })
}

#[derive(Debug, Clone, Copy)]
enum Fault {
    CrashSourceLeader,
    CrashTargetLeader,
    PauseSourceLeader,
    CutPowerEverywhere,
    PartitionRegions,
}

#[test]
fn move_completes_after_a_fault_at_every_step() {
    use Fault::*;
    for fault in
        [CrashSourceLeader, CrashTargetLeader, PauseSourceLeader, CutPowerEverywhere, PartitionRegions]
    {
        // The delay moves the fault from the commit of a step to the time in which the next is in flight.
        for delay_ms in [0, 3, RTT_MS / 2 + 3] {
            let step_count =
                (1..).find(|&step_count| inject_after_step(fault, step_count, delay_ms)).unwrap();
            assert!(step_count >= 8, "the move had only {step_count} steps");
        }
    }
}

/// Returns whether the fault followed the last step.
fn inject_after_step(fault: Fault, step_count: usize, delay_ms: u32) -> bool {
    let (mut scenario, target) = start_two_regions(step_count as u64);
    scenario.start_load();
    let task = scenario.simulation.spawn_task(None, scenario.client.clone().move_database(1, target));
    let simulation = &mut scenario.simulation;
    let is_released = |steps: &[RarePath]| steps.contains(&RarePath::SourceReleased);
    simulation.wait_until("the step is committed", |simulation| {
        simulation.list_move_steps().len() >= step_count || is_released(simulation.list_move_steps())
    });
    let is_last = is_released(simulation.list_move_steps());
    simulation.run_for(delay_ms * MILLISECOND);
    match fault {
        Fault::CrashSourceLeader => simulation.cut_power(A),
        Fault::CrashTargetLeader => simulation.cut_power(simulation.find_leader(target).unwrap()),
        Fault::PauseSourceLeader => simulation.pause_node(A, false),
        Fault::CutPowerEverywhere => {
            simulation.list_nodes().into_iter().for_each(|node| simulation.cut_power(node))
        }
        Fault::PartitionRegions => simulation.partition_nodes(&REMOTE_NODES, LinkFault::Drop),
    }
    simulation.run_for(2 * SECOND);
    // The loss of one node must not delay the move until the node returns.
    if matches!(fault, Fault::CutPowerEverywhere | Fault::PartitionRegions) {
        simulation.end_faults();
    }
    assert!(
        simulation.wait_for_task(task),
        "{fault:?} {delay_ms} ms after step {step_count} aborted the move"
    );
    scenario.finish();
    is_last
}

#[test]
fn commits_pause_for_one_round_trip_and_retries_return_the_original_outcome() {
    let (mut scenario, target) = start_two_regions(0);
    let first = scenario.build_increment();
    let first_commit = expect_commit(scenario.call_operation(SPARE, &first));
    let task = scenario.simulation.spawn_task(None, scenario.client.clone().move_database(1, target));
    let (mut commit_count, mut max_latency_us) = (1, 0);
    while task.take_result().is_none() {
        let start_us = scenario.simulation.get_time_us();
        scenario.commit_increments(1);
        commit_count += 1;
        max_latency_us = max_latency_us.max(scenario.simulation.get_time_us() - start_us);
    }
    assert!(
        max_latency_us <= u64::from(RTT_MS + 50) * 1000,
        "a commit took {max_latency_us} µs of virtual time"
    );
    assert_eq!(scenario.client.get_route().shard, target);
    assert_eq!(expect_commit(scenario.call_operation(SPARE, &first)), first_commit);
    assert_eq!(scenario.read_gold(), commit_count);
    scenario.finish();
}

#[test]
fn move_progresses_while_its_database_fills_the_router() {
    for seed in 0..8 {
        let mut target = None;
        let mut scenario = Scenario::start(|setup| {
            (setup.config, setup.seed) = (SimulationConfig::new(&[5, 3], RTT_MS.into()), seed);
            (setup.config.moves.chunk_bytes, setup.config.router.max_pending_bytes) = (256, 8 << 10);
            target = Some(setup.config.add_shard(REMOTE_NODES.to_vec()));
        });
        // The window of 32 chunks exceeds the share of `max_pending_bytes` that the router gives one database.
        for index in 0..60u32 {
            let value = Value::Bytes(vec![0; 300].into());
            scenario.commit_mutations(vec![Mutation::Set { key: key!["item", index], value, expiry: None }]);
        }
        let task =
            scenario.simulation.spawn_task(None, scenario.client.clone().move_database(1, target.unwrap()));
        let (mut step_count, mut step_us) = (0, scenario.simulation.get_time_us());
        while count_steps(&scenario, RarePath::SourceReleased) == 0 {
            // This read exceeds `max_pending_bytes` on the driver's node. After the seal it waits for the last chunk.
            let (simulation, route) = (&mut scenario.simulation, scenario.client.get_route());
            let (handle, keys) = (simulation.get_handle(), vec![key!["k".repeat(1024).as_str()]; 8]);
            let read = Operation::Read(ReadRequest { keys, ..Default::default() });
            simulation.spawn_task(None, async move { handle.call_operation(A, route, &read, SECOND).await });
            simulation.run_for(3 * MILLISECOND);
            if simulation.list_move_steps().len() > step_count {
                (step_count, step_us) = (simulation.list_move_steps().len(), simulation.get_time_us());
            }
            assert!(
                simulation.get_time_us() - step_us < 5_000_000,
                "seed {seed}: no progress for 5 s after step {step_count}"
            );
        }
        assert!(scenario.simulation.wait_for_task(task));
        scenario.finish();
    }
}

#[test]
fn unreachable_target_aborts_the_move_and_later_frees_its_copy() {
    let (mut scenario, target) = start_two_regions(0);
    let task = scenario.simulation.spawn_task(None, scenario.client.clone().move_database(1, target));
    let has_chunk = |steps: &[RarePath]| steps.contains(&RarePath::MoveChunkWritten);
    scenario
        .simulation
        .wait_until("a chunk is written", |simulation| has_chunk(simulation.list_move_steps()));
    scenario.simulation.partition_nodes(&REMOTE_NODES, LinkFault::Drop);
    scenario.commit_increments(3);
    scenario.simulation.run_for(20 * SECOND);
    assert_eq!(count_steps(&scenario, RarePath::MoveAborted), 1);
    scenario.commit_increments(3);

    scenario.simulation.heal_network();
    assert!(!scenario.simulation.wait_for_task(task));
    scenario.simulation.wait_until_settled();
    assert_eq!(count_steps(&scenario, RarePath::ImportDiscarded), 1);
    complete_move(&mut scenario, 2, target);
    assert_eq!(scenario.read_gold(), 6);
    scenario.finish();
}

#[test]
fn steps_of_earlier_moves_and_malformed_chunks_have_no_effect() {
    let (mut scenario, remote) = start_two_regions(0);
    let home = scenario.shard;
    scenario.start_load();
    for (generation, target) in [(1, remote), (2, home), (3, remote)] {
        complete_move(&mut scenario, generation, target);
    }
    let build_chunk = |writes: &'static [u8]| {
        let (start, end) = (MoveCursor::Snapshot(Default::default()), MoveCursor::Log(0));
        let (writes, descriptor) = (writes.into(), Default::default());
        MoveStep::WriteChunk(Box::new(MoveChunk {
            start,
            end,
            is_current: false,
            is_sealed: false,
            is_deletion: true,
            fences: Default::default(),
            writes,
            descriptor,
        }))
    };
    let step_count = scenario.simulation.list_move_steps().len();
    for (shard, peer) in [(home, remote), (remote, home)] {
        let result =
            call_shard(&mut scenario, shard, Operation::Move { generation: 0, step: MoveStep::Describe });
        let Ok(Response::Move(status)) = result else { panic!("result is {result:?}, expected a status") };
        for generation in 0..=3 {
            for step in [
                MoveStep::BeginExport { target: peer },
                MoveStep::ReadChunk { start: MoveCursor::Log(0), max_bytes: 1 },
                MoveStep::Seal,
                MoveStep::Abort,
                MoveStep::Release,
                MoveStep::BeginImport { source: peer, source_generation: 0 },
                build_chunk(b""),
                MoveStep::Discard,
                MoveStep::Yield { target: peer, last_event: status.last_event },
                MoveStep::SetConflict((generation < 3).then_some(peer)),
            ] {
                let result = call_shard(&mut scenario, shard, Operation::Move { generation, step });
                assert!(
                    matches!(&result, Ok(Response::Move(status)) if status.chunk.is_none() && status.conflicting_shard.is_none()),
                    "{result:?}"
                );
            }
        }
        for step in
            [build_chunk(b"\x01\xff"), build_chunk(b"\x00\x00\x00"), MoveStep::BeginExport { target: shard }]
        {
            let result = call_shard(&mut scenario, shard, Operation::Move { generation: 4, step });
            assert!(matches!(result, Err(RequestError::Invalid(_))), "{result:?}");
        }
    }
    assert_eq!(scenario.simulation.list_move_steps().len(), step_count);
    scenario.finish();
}

#[test]
fn stale_route_is_served_by_the_source_while_the_database_moves_back() {
    let (mut scenario, remote) = start_two_regions(0);
    let home = scenario.shard;
    complete_move(&mut scenario, 1, remote);
    scenario.commit_increments(1);
    let step = MoveStep::BeginImport { source: remote, source_generation: 1 };
    let task = scenario.simulation.spawn_task(None, scenario.client.clone().move_database(2, home));
    scenario.simulation.wait_until("the export begins", |simulation| {
        simulation.list_move_steps().last() == Some(&RarePath::ExportBegun)
    });
    call_shard(&mut scenario, home, Operation::Move { generation: 2, step }).unwrap();
    for consistency in [Consistency::Strong, Consistency::Eventual] {
        assert_eq!(
            get_counters(&expect_read(call_shard(&mut scenario, home, build_gold_read(consistency)))),
            [1]
        );
        assert_eq!(count_steps(&scenario, RarePath::SourceSealed), 1);
    }
    assert!(scenario.simulation.wait_for_task(task));
    scenario.finish();
}

#[test]
fn deletion_and_recreation_at_every_step_reach_the_target() {
    for step_count in 1.. {
        let (mut scenario, target) = start_two_regions(0);
        let (home, old_commit) = (scenario.shard, scenario.build_increment());
        let old_outcome = expect_commit(scenario.call_operation(SPARE, &old_commit));
        let task = scenario.simulation.spawn_task(None, scenario.client.clone().move_database(1, target));
        scenario.simulation.wait_until("the step is committed", |simulation| {
            simulation.list_move_steps().len() >= step_count
        });
        let is_last = count_steps(&scenario, RarePath::SourceReleased) == 1;

        call_shard(&mut scenario, home, Operation::Delete { revision: 2 }).unwrap();
        let configure = Operation::Configure { revision: 3, settings: DatabaseSettings::default() };
        call_shard(&mut scenario, home, configure).unwrap();
        let new_commit = scenario.build_commit(Vec::new(), vec![build_add(key!["gold"], 7)]);
        let new_outcome = expect_commit(call_shard(&mut scenario, home, new_commit));
        assert!(new_outcome.versionstamp.sequence > old_outcome.versionstamp.sequence + 1);
        assert!(scenario.simulation.wait_for_task(task));

        let retry = call_shard(&mut scenario, target, old_commit);
        assert!(
            matches!(&retry, Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::RequestIdExpired),
            "{retry:?}"
        );
        let keys = vec![key!["gold"], key!["item", 19]];
        let read =
            call_shard(&mut scenario, target, Operation::Read(ReadRequest { keys, ..Default::default() }));
        assert_eq!(get_counters(&expect_read(read)), [7, 0]);
        scenario.simulation.wait_until_settled();
        if is_last {
            break;
        }
    }
}

#[test]
fn move_completes_without_the_catalog_which_records_it_later() {
    let mut config = SimulationConfig::new(&[5, 3], RTT_MS.into());
    let (home, remote) = (config.add_shard(vec![A, B, C]), config.add_shard(REMOTE_NODES.to_vec()));
    config.add_catalog(vec![GATEWAY]);
    let mut simulation = Simulation::new(config, 0);
    let catalog = simulation.get_catalog(SPARE).unwrap();
    simulation.wait_until("the catalog is ready", |_| catalog.is_ready());
    let requester = catalog.clone();
    let conflict = simulation.block_on(async move {
        requester.create_databases(vec![DatabaseDefinition::new("game", "region-0")]).await.unwrap();
        requester.move_database("game", "region-1", None).await.unwrap();
        assert_eq!(requester.describe_database("game").await.unwrap().moving_to.unwrap(), "region-1");
        requester.move_database("game", "region-0", None).await
    });
    assert!(matches!(conflict, Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::Conflict));
    assert!(!simulation.list_move_steps().contains(&RarePath::SourceSealed));

    simulation.kill_node(GATEWAY);
    let has_step = |step| move |simulation: &Simulation| simulation.list_move_steps().contains(&step);
    simulation.wait_until("the source is sealed", has_step(RarePath::SourceSealed));
    simulation.cut_power(simulation.find_leader(home).unwrap());
    simulation.wait_until("the source is released", has_step(RarePath::SourceReleased));
    simulation.run_for(30 * SECOND);
    let (handle, route) = (simulation.get_handle(), catalog.get_cached_database("game").unwrap().route);
    assert_eq!(route.shard, home);
    let operation = Operation::new_commit(RequestId::Permanent("first".into()), Bundle::default());
    let result =
        simulation.block_on(async move { handle.call_operation(SPARE, route, &operation, SECOND).await });
    assert_eq!(expect_commit(result).versionstamp.sequence, 2);

    simulation.end_faults();
    simulation.wait_until("the catalog has the new route", |_| {
        catalog.get_cached_database("game").is_some_and(|record| record.route.shard == remote)
    });
    simulation.wait_until_settled();
}

#[test]
fn target_at_its_disk_reserve_takes_only_the_chunks_of_a_sealed_source() {
    for step_count in 1.. {
        let (mut scenario, target) = start_two_regions(0);
        scenario.start_load();
        let task = scenario.simulation.spawn_task(None, scenario.client.clone().move_database(1, target));
        let simulation = &mut scenario.simulation;
        simulation.wait_until("the step is committed", |simulation| {
            simulation.list_move_steps().len() >= step_count
        });
        REMOTE_NODES.into_iter().for_each(|node| simulation.fill_disk_reserve(node));
        simulation.run_for(50 * MILLISECOND);
        let earlier_step_count = simulation.list_move_steps().len();
        let is_activated = simulation.wait_for_task(task);
        let steps = simulation.list_move_steps();
        let seal_index = steps.iter().position(|&step| step == RarePath::SourceSealed);
        let mut unsealed_steps = steps[..seal_index.unwrap_or(steps.len())].iter().skip(earlier_step_count);
        assert!(
            !unsealed_steps.any(|&step| step == RarePath::MoveChunkWritten),
            "after step {step_count}: {steps:?}"
        );
        assert_eq!(is_activated, seal_index.is_some());
        scenario.finish();
        if seal_index.is_some_and(|index| index < step_count) {
            break;
        }
    }
}

#[test]
fn target_near_its_disk_reserve_takes_only_a_nearly_empty_database() {
    for (row_count, spare_mib, expected) in [(1u32, 64, true), (50, 64, false), (1, 16, false), (0, 16, true)]
    {
        let mut target = None;
        let mut scenario = Scenario::start(|setup| {
            setup.config = SimulationConfig::new(&[5, 3], RTT_MS.into());
            setup.config.moves.chunk_bytes = 2048;
            target = Some(setup.config.add_shard(REMOTE_NODES.to_vec()));
        });
        for index in 0..row_count {
            let value = Value::Bytes(vec![0; 2048].into());
            scenario.commit_mutations(vec![Mutation::Set { key: key!["item", index], value, expiry: None }]);
        }
        // The reserve is 256 MiB.
        scenario.simulation.write_foreign_file(REMOTE_NODES[1], (256 + spare_mib) << 20);
        scenario.simulation.run_for(SECOND);
        let task =
            scenario.simulation.spawn_task(None, scenario.client.clone().move_database(1, target.unwrap()));
        assert_eq!(scenario.simulation.wait_for_task(task), expected, "row_count is {row_count}");
        scenario.commit_increments(1);
        scenario.finish();
    }
}

#[test]
fn large_move_is_aborted_before_either_shard_reaches_its_disk_reserve() {
    for (full_node, max_full_disk_bytes, expected) in [
        (REMOTE_NODES[1], 8 << 10, false),
        (B, 8 << 10, false),
        (REMOTE_NODES[1], 16 << 20, true),
        (B, 16 << 20, true),
    ] {
        let mut target = None;
        let mut scenario = Scenario::start(|setup| {
            setup.config = SimulationConfig::new(&[5, 3], RTT_MS.into());
            let moves = &mut setup.config.moves;
            (moves.chunk_bytes, moves.max_full_source_bytes, moves.max_full_target_bytes) =
                (2048, max_full_disk_bytes, max_full_disk_bytes);
            target = Some(setup.config.add_shard(REMOTE_NODES.to_vec()));
        });
        let write_rows = |scenario: &mut Scenario| {
            for index in 0..10u32 {
                let value = Value::Bytes(vec![0; 2048].into());
                scenario.commit_mutations(vec![Mutation::Set {
                    key: key!["item", index],
                    value,
                    expiry: None,
                }]);
            }
        };
        write_rows(&mut scenario);
        // The reserve is 256 MiB.
        scenario.simulation.write_foreign_file(full_node, (256 + 64) << 20);
        scenario.simulation.run_for(SECOND);
        let task =
            scenario.simulation.spawn_task(None, scenario.client.clone().move_database(1, target.unwrap()));
        scenario
            .simulation
            .wait_until("the export begins", |simulation| !simulation.list_move_steps().is_empty());
        write_rows(&mut scenario);
        assert_eq!(scenario.simulation.wait_for_task(task), expected, "node {full_node} is nearly full");
        scenario.finish();
    }
}

fn write_large_row(scenario: &mut Scenario) {
    let value = Value::Bytes(vec![0; 100_000].into());
    scenario.commit_mutations(vec![Mutation::Set { key: key!["large"], value, expiry: None }]);
}

/// An open bug: see `journal/bugs/open/move-is-aborted.md`.
#[test]
#[should_panic(expected = "the move was aborted")]
fn move_that_fits_above_the_disk_reserve_of_its_target_finishes() {
    let (mut scenario, target) = start_two_regions(0);
    (0..3).for_each(|_| write_large_row(&mut scenario));
    // The reserve is 256 MiB.
    scenario.simulation.write_foreign_file(REMOTE_NODES[1], (256 + 64) << 20);
    scenario.simulation.run_for(SECOND);
    let is_complete = scenario.simulation.block_on(scenario.client.clone().move_database(1, target));
    assert!(is_complete, "the move was aborted");
}

/// An open bug: see `journal/bugs/open/move-is-aborted.md`. The rates and `max_log_bytes` are scaled down.
#[test]
#[should_panic(expected = "the move was aborted")]
fn move_finishes_although_writes_exceed_the_rate_of_its_transfer() {
    let mut target = None;
    let mut scenario = Scenario::start(|setup| {
        setup.config = SimulationConfig::new(&[5, 3], RTT_MS.into());
        setup.config.moves.max_log_bytes = 8 << 20;
        target = Some(setup.config.add_shard(REMOTE_NODES.to_vec()));
    });
    // The replication of the target limits the transfer.
    REMOTE_NODES.into_iter().for_each(|node| scenario.simulation.set_link_rate(node, Some(400_000)));
    (0..10).for_each(|_| write_large_row(&mut scenario));
    let task =
        scenario.simulation.spawn_task(None, scenario.client.clone().move_database(1, target.unwrap()));
    // 1 MB/s, of which the source may refuse a part.
    for _ in 0..300 {
        let value = Value::Bytes(vec![0; 100_000].into());
        let operation = scenario
            .build_commit(Vec::new(), vec![Mutation::Set { key: key!["large"], value, expiry: None }]);
        scenario.send_operation(SPARE, &operation, SECOND);
        scenario.simulation.run_for(100 * MILLISECOND);
    }
    assert!(scenario.simulation.wait_for_task(task), "the move was aborted");
}

#[test]
fn follower_does_not_forward_an_eventual_read_by_the_state_of_an_earlier_residence() {
    let ([follower, former_home, _], mut target) = (REMOTE_NODES, None);
    let mut scenario = Scenario::start(|setup| {
        (setup.config, setup.founders) = (SimulationConfig::new(&[5, 3], 20.0), vec![A, B, follower]);
        target = Some(setup.config.add_shard(vec![former_home]));
    });
    scenario.commit_increments(1);
    complete_move(&mut scenario, 1, target.unwrap());
    scenario.simulation.run_for(5 * SECOND);
    let route = Route { shard: scenario.shard, ..scenario.client.get_route() };
    scenario.simulation.partition_nodes(&[follower], LinkFault::Drop);
    complete_move(&mut scenario, 2, route.shard);
    scenario.simulation.heal_network();
    // A read that the follower forwards gets no answer.
    scenario.simulation.pause_node(former_home, false);
    let (handle, read) = (scenario.simulation.get_handle(), build_gold_read(Consistency::Eventual));
    let result = scenario
        .simulation
        .block_on(async move { handle.call_operation(follower, route, &read, SECOND).await });
    assert_eq!(get_counters(&expect_read(result)), [1]);
    scenario.finish();
}
