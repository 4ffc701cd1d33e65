//! A run in which every machine goes back to an image, while consumers keep the feed positions of the lost history.
//!
//! Two simulations with one seed are equal up to a power loss, which is the time of the images. They then continue with
//! different random numbers. No node can tell the second from a restart, and the audits hold for each of the two.

use std::time::Duration;

use kuroshio_checker::Summary;
use kuroshio_proto::{
    Bundle, ChangesRequest, DatabaseId, DatabaseSettings, FeedPosition, NodeId, Operation, Outcome,
    RequestId, Response, Route,
};
use rand::{Rng, SeedableRng};

use crate::random::{Draw, Random};
use crate::{DatabaseClient, FaultKind, Load, LoadOptions, Simulation, SimulationConfig};

const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
const POLLS_PER_EPOCH: u32 = 20;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

struct Branch {
    simulation: Simulation,
    client: DatabaseClient,
    load: Load,
}

pub(crate) fn simulate_lost_history(
    settings: DatabaseSettings,
    random: &mut Random,
) -> (Simulation, Summary) {
    let seed = random.random();
    let [mut lost, mut resumed] = [(); 2].map(|()| Branch::run_until_images(seed, settings.clone()));
    assert_eq!(
        lost.simulation.get_digest(),
        resumed.simulation.get_digest(),
        "the branches differ before the images"
    );
    let lost_epoch_ids = [(); 2].map(|()| lost.run_epoch(&[0.into()], random));

    resumed.simulation.environment.coverage.record_fault(FaultKind::RolledBackDisk);
    // Without this downtime the clocks go back too, so that commit times can repeat.
    if random.random() {
        let downtime_us = lost.simulation.get_time_us() - resumed.simulation.get_time_us();
        resumed.simulation.run_for(Duration::from_micros(downtime_us));
    }
    let epoch_ids = [(); 2].map(|()| resumed.run_epoch(&lost.client.list_positions(), random));
    // One random id repeats once in 65,535 runs, but two do not.
    assert!(epoch_ids != lost_epoch_ids, "unique stamps: both histories have the epoch ids {epoch_ids:?}");

    let Branch { mut simulation, load, .. } = resumed;
    simulation.end_faults();
    let history = load.check_history(&mut simulation);
    simulation.wait_until_settled();
    (simulation, history)
}

impl Branch {
    fn run_until_images(seed: u64, settings: DatabaseSettings) -> Self {
        let mut config = SimulationConfig::new(&[3], 0.0);
        let route = Route {
            shard: config.add_shard([0, 1, 2].map(NodeId).into()),
            database: DatabaseId::FIRST_TENANT,
        };
        let mut simulation = Simulation::new(config, seed);
        let client = DatabaseClient::new(&simulation, route, settings);
        simulation.block_on(client.clone().create_database());
        let options = LoadOptions { operations_per_s: 100, ..LoadOptions::default() };
        let load = Load::start(&mut simulation, client.clone(), options);
        simulation.run_for(Duration::from_millis(seed % 1000));
        let mut branch = Self { simulation, client, load };
        branch.cut_power();
        branch
    }

    fn cut_power(&mut self) {
        self.simulation.list_nodes().into_iter().for_each(|node| self.simulation.cut_power(node));
    }

    /// Starts the nodes, polls the feed from some of `positions`, and cuts the power. Returns the id of the epoch.
    fn run_epoch(&mut self, positions: &[FeedPosition], random: &mut Random) -> u16 {
        self.simulation.environment.random = Random::seed_from_u64(random.random());
        self.simulation.end_faults();
        let request_id = RequestId::Permanent(format!("epoch-{}", random.random::<u64>()).into());
        let commit = Operation::new_commit(request_id, Bundle::default());
        let result = self.simulation.block_on(self.client.clone().retry_operation(commit, ATTEMPT_TIMEOUT));
        let Ok(Response::Outcome(Outcome::Committed(commit))) = result else {
            panic!("history: an empty bundle returned {result:?}, expected a commit")
        };
        for _ in 0..POLLS_PER_EPOCH {
            let request =
                ChangesRequest { wait_ms: random.choose_value(&[0, 100]), ..ChangesRequest::default() };
            let poll = Operation::Changes(request.with_position(random.choose_value(positions)));
            // The history checker judges the answer.
            drop(self.simulation.block_on(self.client.clone().attempt_operation(poll, ATTEMPT_TIMEOUT)));
            self.simulation.run_for(POLL_INTERVAL);
        }
        self.cut_power();
        commit.versionstamp.term
    }
}
