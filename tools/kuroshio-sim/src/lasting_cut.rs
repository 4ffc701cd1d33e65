//! A run with one partial cut that lasts. Every node still reaches every other through a third, so every gateway must commit.

use std::time::Duration;

use kuroshio_checker::Summary;
use kuroshio_proto::{DatabaseId, DatabaseSettings, NodeId, RegionId, Route};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::random::{Draw, Random};
use crate::{
    DatabaseClient, FaultKind, FixedRateLoad, FixedRateOptions, LinkFault, OperationKind, Simulation,
    SimulationConfig,
};

/// It covers the detection of the cut and a failover.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(4);

/// Cuts two of three regions, or two nodes, from each other, in one direction or both.
pub(crate) fn simulate_lasting_cut(random: &mut Random) -> (Simulation, Summary) {
    let mut config = SimulationConfig::new(&[4, 2, 2], random.choose_value(&[20.0, 80.0, 200.0]));
    config.router_count = config.router_count.saturating_add(random.random_range(0..3));
    let zone_founders = [0, 1, 2].map(NodeId);
    let region_founders = [0, 1, 2].map(|region| NodeId::new(RegionId(region), 0));
    let shard = config.add_shard(random.choose_value(&[zone_founders, region_founders]).into());
    let mut simulation = Simulation::new(config, random.random());
    let route = Route { shard, database: DatabaseId::FIRST_TENANT };
    let client = DatabaseClient::new(&simulation, route, DatabaseSettings::default());
    simulation.block_on(client.clone().create_database());
    simulation.wait_until_settled();

    let leader = simulation.find_leader(shard).expect("a settled shard has a leader");
    let mut sides = match random.random() {
        true => [0, 1].map(|region| simulation.list_region_nodes(RegionId(region))),
        false => [vec![leader], vec![random.choose_value(&simulation.list_other_nodes(&[leader]))]],
    };
    sides.shuffle(random);
    let fault = random.choose_value(&[LinkFault::Drop, LinkFault::Hold]);
    for index in 0..random.random_range(1..=2) {
        simulation.disrupt_links(&sides[index], &sides[1 - index], fault);
    }
    simulation.environment.coverage.record_fault(FaultKind::PartialCut);

    let options = FixedRateOptions {
        kind: OperationKind::Commit,
        operations_per_s: random.choose_value(&[4, 40]),
        duration: 2 * COMMIT_TIMEOUT,
        gateways: simulation.list_nodes(),
        timeout: COMMIT_TIMEOUT,
        max_attempt_count: 1,
    };
    let load = FixedRateLoad::start(&mut simulation, client.clone(), Duration::ZERO, options);
    load.wait_until_finished(&mut simulation);
    let statistics = load.compute_statistics(0..u64::MAX);
    assert!(
        statistics.error_count + statistics.refusal_count == 0,
        "fault isolation: the commits during a cut between {sides:?} had {statistics:?}, expected no failure"
    );

    simulation.end_faults();
    let history = client.check_history(&mut simulation);
    simulation.wait_until_settled();
    (simulation, history)
}
