//! A run in which one ingress after another is late, while a rate limit refuses about half of the attempts.
//!
//! A hedge and its original thus often get different results. No client repeats a commit, so the checker sees every refusal that
//! wrongly excludes an effect.

use std::time::Duration;

use kuroshio_checker::Summary;
use kuroshio_proto::{DatabaseId, DatabaseSettings, NodeId, RegionId, Route};
use rand::Rng;

use crate::random::{Draw, Random};
use crate::{
    DatabaseClient, FixedRateLoad, FixedRateOptions, LinkFault, OperationKind, Simulation, SimulationConfig,
};

const FAULT_COUNT: u32 = 4;
const FAULT_INTERVAL: Duration = Duration::from_millis(1_500);

pub(crate) fn simulate_late_relays(random: &mut Random) -> (Simulation, Summary) {
    let mut config = SimulationConfig::new(&[4, 2], random.choose_value(&[20.0, 80.0, 200.0]));
    config.router_count = config.router_count.saturating_add(random.random_range(0..3));
    let route =
        Route { shard: config.add_shard([0, 1, 2].map(NodeId).into()), database: DatabaseId::FIRST_TENANT };
    let mut simulation = Simulation::new(config, random.random());
    let settings = DatabaseSettings { max_commits_per_s: Some(40), ..DatabaseSettings::default() };
    let client = DatabaseClient::new(&simulation, route, settings);
    simulation.block_on(client.clone().create_database());

    let [ingresses, gateways] = [0, 1].map(|region| simulation.list_region_nodes(RegionId(region)));
    let options = FixedRateOptions {
        kind: OperationKind::Commit,
        operations_per_s: 80,
        duration: FAULT_COUNT * FAULT_INTERVAL,
        gateways: gateways.clone(),
        timeout: Duration::from_secs(4),
        max_attempt_count: 1,
    };
    let load = FixedRateLoad::start(&mut simulation, client.clone(), Duration::ZERO, options);
    for _ in 0..FAULT_COUNT {
        let mut sides = [vec![random.choose_value(&ingresses)], gateways.clone()];
        sides.rotate_left(random.random_range(0..2));
        let delay = Duration::from_millis(random.random_range(100..700));
        simulation.run_for(FAULT_INTERVAL - delay);
        simulation.disrupt_links(&sides[0], &sides[1], LinkFault::Delay(delay));
        simulation.run_for(delay);
        simulation.heal_network();
    }
    load.wait_until_finished(&mut simulation);

    simulation.end_faults();
    let history = client.check_history(&mut simulation);
    simulation.wait_until_settled();
    (simulation, history)
}
