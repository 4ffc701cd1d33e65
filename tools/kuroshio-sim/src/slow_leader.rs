//! A run with one lasting fault of a busy leader's node. The leadership must move if, and only if, that helps.

use std::time::Duration;

use kuroshio_checker::Summary;
use kuroshio_proto::{NodeId, ShardId};
use rand::Rng;

use crate::lasting_fault::create_databases;
use crate::random::{Draw, Random};
use crate::suspended_leader::read_from_suspended_leader;
use crate::{FixedRateLoad, FixedRateOptions, LinkFault, OperationKind, Simulation, SimulationConfig};

const SECOND: Duration = Duration::from_secs(1);
const FAULT_DURATION: Duration = Duration::from_secs(7);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);
/// The longest time without a commit after the leader has fallen silent.
const FAILOVER_TIMEOUT: Duration = Duration::from_millis(200);
const COMMITS_PER_S: u64 = 200;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Slowdown {
    Pauses,
    LateSends,
    LateReceipts,
    ContendedCpu,
    SlowDisk,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Condition {
    SlowLeader(Slowdown),
    SlowRegion(Slowdown),
    /// The load alone saturates whichever node leads.
    HotShard,
    PausedLeader,
    SilentZone,
}

fn slow_down_node(simulation: &mut Simulation, node: NodeId, slowdown: Slowdown) {
    let (others, delay) = (simulation.list_other_nodes(&[node]), Duration::from_millis(60));
    match slowdown {
        Slowdown::Pauses => simulation.pause_intermittently(node, SECOND / 10, FAULT_DURATION),
        Slowdown::LateSends => simulation.disrupt_links(&[node], &others, LinkFault::Delay(delay)),
        Slowdown::LateReceipts => simulation.disrupt_links(&others, &[node], LinkFault::Delay(delay)),
        Slowdown::ContendedCpu => simulation.set_cpu_slowdown(node, 700),
        Slowdown::SlowDisk => simulation.set_sync_delay(node, delay),
    }
}

fn get_term(simulation: &Simulation, shard: ShardId) -> Option<u64> {
    simulation
        .list_nodes()
        .into_iter()
        .filter_map(|node| Some(simulation.get_status(shard, node)?.term))
        .max()
}

/// Consecutive values of `run_number` take turns in the conditions.
pub(crate) fn simulate_slow_leader(run_number: u64, random: &mut Random) -> (Simulation, Summary) {
    use {Condition::*, Slowdown::*};
    let slowdown = random.choose_value(&[Pauses, LateSends, LateReceipts, ContendedCpu, SlowDisk]);
    let silence = random.choose_value(&[PausedLeader, SilentZone]);
    let condition = [SlowLeader(slowdown), silence, SlowRegion(slowdown), SlowLeader(slowdown), HotShard]
        [run_number as usize % 5];
    let mut config = SimulationConfig::new(&[random.choose_value(&[3, 6])], 0.0);
    config.core_count = 1;
    config.cpu_slowdown = if condition == HotShard { 400 } else { 1 };
    let shards = [[0, 1, 2], [0, 2, 1]].map(|founders| config.add_shard(founders.map(NodeId).into()));
    let mut simulation = Simulation::new(config, random.random());
    let [client, _] = create_databases(&mut simulation, shards);
    let leader = simulation.find_leader(shards[0]).expect("a settled shard has a leader");
    let options = FixedRateOptions {
        kind: OperationKind::Commit,
        operations_per_s: COMMITS_PER_S,
        duration: FAULT_DURATION + 2 * SECOND,
        gateways: simulation.list_nodes(),
        timeout: 2 * SECOND,
        max_attempt_count: 1,
    };
    // In half of the runs with a slow leader, both followers have been slow recently.
    if run_number.is_multiple_of(5) {
        for follower in [1, 2].map(NodeId) {
            slow_down_node(&mut simulation, follower, LateSends);
            simulation.run_for(2 * SECOND);
            simulation.heal_network();
        }
        simulation.run_for(SECOND);
    }
    let terms = shards.map(|shard| get_term(&simulation, shard));
    let load = FixedRateLoad::start(&mut simulation, client.clone(), Duration::ZERO, options);
    simulation.run_for(2 * SECOND + Duration::from_millis(random.random_range(0..500)));
    tracing::info!(?condition, %leader, "beginning the fault");

    match condition {
        SlowLeader(slowdown) => {
            slow_down_node(&mut simulation, leader, slowdown);
            // The disk delays no commit of an idle shard, whose leader compares it only every 2 s.
            let shards = &shards[..if slowdown == SlowDisk { 1 } else { 2 }];
            require_departure(&mut simulation, shards, leader, condition);
        }
        SlowRegion(_) | HotShard => {
            for node in simulation.list_nodes().into_iter().filter(|_| condition != HotShard) {
                let delay = Duration::from_millis(random.random_range(0..200));
                simulation
                    .schedule_action(delay, move |simulation| slow_down_node(simulation, node, slowdown));
            }
            simulation.run_for(FAULT_DURATION);
            let later_terms = shards.map(|shard| get_term(&simulation, shard));
            assert!(
                later_terms == terms,
                "leadership: the terms rose from {terms:?} to {later_terms:?} during {condition:?}"
            );
        }
        PausedLeader | SilentZone => require_failover(&mut simulation, shards[0], leader, condition),
    }

    simulation.end_faults();
    load.wait_until_finished(&mut simulation);
    let statistics = load.compute_statistics(0..u64::MAX);
    if condition == SlowLeader(slowdown) && slowdown != ContendedCpu {
        assert!(
            statistics.error_count + statistics.refusal_count == 0,
            "leadership: {condition:?} caused {statistics:?}"
        );
    }
    if condition == silence {
        read_from_suspended_leader(&mut simulation, &client, random);
    }
    let history = client.check_history(&mut simulation);
    simulation.wait_until_settled();
    (simulation, history)
}

/// Requires that `node` gives up `shards`, and gets none back at an operator's request.
fn require_departure(simulation: &mut Simulation, shards: &[ShardId], node: NodeId, condition: Condition) {
    let is_leader =
        |simulation: &Simulation| shards.iter().any(|&shard| simulation.find_leader(shard) == Some(node));
    simulation.run_for(TRANSFER_TIMEOUT);
    assert!(
        !is_leader(simulation),
        "leadership: node {node} leads after {TRANSFER_TIMEOUT:?} of {condition:?}"
    );
    shards.iter().for_each(|&shard| simulation.transfer_leadership(shard, node));
    assert!(
        !simulation.run_until(FAULT_DURATION - TRANSFER_TIMEOUT, is_leader),
        "leadership: node {node} leads again during {condition:?}"
    );
}

fn require_failover(simulation: &mut Simulation, shard: ShardId, leader: NodeId, condition: Condition) {
    let last_index = simulation.get_status(shard, leader).expect("the leader has a replica").last_index;
    let mut zone = simulation.list_nodes();
    zone.retain(|node| node.get_index() % 3 == leader.get_index() % 3);
    match condition {
        Condition::PausedLeader => simulation.pause_node(leader, false),
        _ => zone.iter().for_each(|&node| simulation.cut_power(node)),
    }
    let others = simulation.list_other_nodes(&zone);
    let has_committed = simulation.run_until(FAILOVER_TIMEOUT, |simulation| {
        // The first entry of the new term holds no bundle.
        others
            .iter()
            .filter_map(|&node| simulation.get_status(shard, node))
            .any(|status| status.commit_index > last_index + 1)
    });
    assert!(has_committed, "leadership: no commit within {FAILOVER_TIMEOUT:?} of {condition:?}");
}
