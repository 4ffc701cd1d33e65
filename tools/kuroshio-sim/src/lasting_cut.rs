//! A run with one partial cut that lasts. Every node still reaches every other through a third, so every gateway must commit,
//! also after a restart.

use std::time::Duration;

use kuroshio_checker::Summary;
use kuroshio_proto::{
    Bundle, Mutation, NodeId, Operation, Outcome, RegionId, RequestId, Response, Value, key,
};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::lasting_fault::create_databases;
use crate::random::{Draw, Random};
use crate::{
    DatabaseClient, FaultKind, FixedRateLoad, FixedRateOptions, LinkFault, OperationKind, Simulation,
    SimulationConfig,
};

/// It covers the detection of the cut and a failover.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(4);
/// It covers the removal of the members beyond the cut.
const REMOVAL_DELAY: Duration = Duration::from_secs(4);
/// The commits that such a member then lacks. They take it seconds at `CAPPED_BYTES_PER_S`.
const BACKLOG_COMMIT_COUNT: u8 = 8;
const BACKLOG_VALUE_BYTES: usize = 50_000;
const CAPPED_BYTES_PER_S: u64 = 200_000;
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(8);
/// It covers a recovery through a relay, and the removal of a member that the next leader does not reach.
const RESTART_TIMEOUT: Duration = Duration::from_secs(20);

/// Cuts the leaders of two shards, or their regions, from each other, in one direction or both. Each side thus also receives
/// requests from the other, unless that direction is cut.
pub(crate) fn simulate_lasting_cut(random: &mut Random) -> (Simulation, Summary) {
    let mut config = SimulationConfig::new(&[4, 3, 2], random.choose_value(&[20.0, 80.0, 200.0]));
    config.router_count = config.router_count.saturating_add(random.random_range(0..3));
    let zone_founders = [0, 1, 2].map(NodeId);
    let region_founders = [0, 1, 2].map(|region| NodeId::new(RegionId(region), 0));
    let near_founders = [random.choose_value(&[1, 3]), 2, 0].map(NodeId);
    let distant_founders = [0, 1, 2].map(|index| NodeId::new(RegionId(1), index));
    let shards = [[zone_founders, region_founders], [near_founders, distant_founders]]
        .map(|choices| config.add_shard(random.choose_value(&choices).into()));
    let mut simulation = Simulation::new(config, random.random());
    let clients = create_databases(&mut simulation, shards);

    let leaders = shards.map(|shard| simulation.find_leader(shard).expect("a settled shard has a leader"));
    let mut sides = match leaders[0].get_region() != leaders[1].get_region() && random.random_ratio(3, 4) {
        true => leaders.map(|leader| simulation.list_region_nodes(leader.get_region())),
        false => leaders.map(|leader| vec![leader]),
    };
    sides.shuffle(random);
    let fault = random.choose_value(&[LinkFault::Drop, LinkFault::Hold]);
    for index in 0..random.random_range(1..=2) {
        simulation.disrupt_links(&sides[index], &sides[1 - index], fault);
    }
    simulation.environment.coverage.record_fault(FaultKind::PartialCut);

    let options = FixedRateOptions {
        kind: OperationKind::Commit,
        operations_per_s: random.choose_value(&[4, 40, 40]),
        duration: 2 * COMMIT_TIMEOUT,
        gateways: [simulation.list_nodes(), leaders.repeat(9)].concat(),
        timeout: COMMIT_TIMEOUT,
        max_attempt_count: 1,
    };
    let loads = clients
        .clone()
        .map(|client| FixedRateLoad::start(&mut simulation, client, Duration::ZERO, options.clone()));
    for load in loads {
        load.wait_until_finished(&mut simulation);
        let statistics = load.compute_statistics(0..u64::MAX);
        assert!(
            statistics.error_count + statistics.refusal_count == 0,
            "fault isolation: the commits during a cut between {sides:?} had {statistics:?}, expected no failure"
        );
    }

    let node = random.choose_value(&leaders);
    restart_beside_backlog(&mut simulation, &clients, node, random);

    simulation.end_faults();
    let mut history = Summary::default();
    clients.into_iter().for_each(|client| history.merge_counts(&client.check_history(&mut simulation)));
    simulation.wait_until_settled();
    (simulation, history)
}

/// Restarts `node`, after a handover or a crash, while the next leader may be adding a member that `node` does not reach.
fn restart_beside_backlog(
    simulation: &mut Simulation,
    clients: &[DatabaseClient; 2],
    node: NodeId,
    random: &mut Random,
) {
    let is_graceful: bool = random.random();
    let mut commit_values = |simulation: &mut Simulation, value_bytes: usize, description: &str| {
        for client in clients {
            let value = Value::Bytes(vec![0; value_bytes].into());
            let mutations = vec![Mutation::Set { key: key!["document"], value, expiry: None }];
            let request_id = RequestId::from_time(simulation.get_handle().get_wall_ms(), &random.random());
            let operation = Operation::new_commit(request_id, Bundle { checks: Vec::new(), mutations });
            let gateway = random.choose_value(&simulation.list_nodes());
            let result =
                simulation.block_on(client.clone().call_operation(gateway, operation, RESTART_TIMEOUT));
            assert!(
                matches!(result, Ok(Response::Outcome(Outcome::Committed(_)))),
                "fault isolation: during a cut, a commit {description} of node {node} returned {result:?}"
            );
        }
    };
    simulation.run_for(REMOVAL_DELAY);
    for _ in 0..BACKLOG_COMMIT_COUNT {
        commit_values(simulation, BACKLOG_VALUE_BYTES, "before a restart");
    }
    for other in simulation.list_nodes() {
        simulation.set_link_rate(other, Some(CAPPED_BYTES_PER_S));
    }
    let shards = clients.each_ref().map(|client| client.get_route().shard);
    if is_graceful {
        simulation.environment.coverage.record_fault(FaultKind::GracefulRestart);
        simulation.begin_handover(node);
        simulation.run_until(HANDOVER_TIMEOUT, |simulation| {
            let mut statuses = shards.iter().filter_map(|&shard| simulation.get_status(shard, node));
            statuses.all(|status| status.can_stop && status.leader != Some(node))
        });
    } else {
        for shard in shards {
            let voters =
                simulation.get_status(shard, node).map_or_else(Vec::new, |status| status.voters.clone());
            if let Some(successor) = voters.into_iter().find(|&voter| voter != node) {
                simulation.transfer_leadership(shard, successor);
            }
        }
    }
    simulation.run_for(Duration::from_secs(1));
    simulation.kill_node(node);
    simulation.start_node(node);
    commit_values(simulation, 1, "after a restart");
}
