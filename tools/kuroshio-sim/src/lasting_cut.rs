//! A run with one partial cut that lasts. Every node still reaches every other through a third, so every gateway must commit.

use std::time::Duration;

use kuroshio_checker::Summary;
use kuroshio_proto::{NodeId, RegionId};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::lasting_fault::create_databases;
use crate::random::{Draw, Random};
use crate::{
    FaultKind, FixedRateLoad, FixedRateOptions, LinkFault, OperationKind, Simulation, SimulationConfig,
};

/// It covers the detection of the cut and a failover.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(4);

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

    simulation.end_faults();
    let mut history = Summary::default();
    clients.into_iter().for_each(|client| history.merge_counts(&client.check_history(&mut simulation)));
    simulation.wait_until_settled();
    (simulation, history)
}
