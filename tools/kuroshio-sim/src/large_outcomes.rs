//! A run in which the retries of two shards need several times the memory that their leader has for outcomes.
//!
//! They wait in the node's memory queue, and a release for one shard may grant a claim of the other. The cluster has no fault, so
//! a retry that times out has lost its wake-up.

use std::time::Duration;

use kuroshio_checker::Summary;
use kuroshio_proto::{
    Bundle, Check, DatabaseId, DatabaseSettings, Mutation, NodeId, Operation, RequestId, Route, Value, key,
};
use rand::Rng;

use crate::random::{Draw, Random};
use crate::{DatabaseClient, RarePath, Simulation, SimulationConfig};

const KEY_COUNT: u32 = 8;
const VALUE_BYTES: usize = 5_000;
const COMMIT_COUNT: usize = 12;
const ROUND_COUNT: usize = 3;
/// It ends before the first retransmission, which would replace a lost wake-up.
const CALL_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) fn simulate_large_outcomes(random: &mut Random) -> (Simulation, Summary) {
    let (mut config, nodes) = (SimulationConfig::new(&[3], 0.0), [0, 1, 2].map(NodeId));
    // Outcomes get half of it, which holds 2 to 5 of the largest.
    config.max_in_flight_bytes = random.choose_value(&[256 << 10, 512 << 10]);
    let routes = [0, 1].map(|index| Route {
        shard: config.add_shard(nodes.into()),
        database: DatabaseId(DatabaseId::FIRST_TENANT.0 + index),
    });
    let mut simulation = Simulation::new(config, random.random());
    let clients = routes.map(|route| DatabaseClient::new(&simulation, route, DatabaseSettings::default()));
    let mut commits = Vec::new();
    for client in &clients {
        simulation.block_on(client.clone().create_database());
        commits.extend(record_large_outcomes(&mut simulation, client, random));
    }
    simulation.wait_until_settled();

    for _ in 0..ROUND_COUNT {
        let mut tasks = Vec::new();
        for (client, operation) in &commits {
            let call =
                client.clone().call_operation(random.choose_value(&nodes), operation.clone(), CALL_TIMEOUT);
            tasks.push(simulation.spawn_task(None, call));
        }
        let budget = simulation.get_process(nodes[0]).expect("no node stops").budget.clone();
        if simulation.run_until(Duration::from_millis(100), |_| budget.get_result_budget().has_claims()) {
            simulation.environment.coverage.record_path(RarePath::MemoryClaimQueued);
        }
        for task in tasks {
            let result = simulation.wait_for_task(task);
            assert!(result.is_ok(), "memory queue: a retry returned {result:?}, expected its outcome");
        }
    }

    simulation.end_faults();
    let mut history = Summary::default();
    for client in clients {
        history.merge_counts(&client.check_history(&mut simulation));
    }
    simulation.wait_until_settled();
    (simulation, history)
}

/// Writes large values, and returns commits whose failed checks have returned some of them.
fn record_large_outcomes(
    simulation: &mut Simulation,
    client: &DatabaseClient,
    random: &mut Random,
) -> Vec<(DatabaseClient, Operation)> {
    let mut commit_bundle = |checks, mutations, random: &mut Random| {
        let request_id = RequestId::from_time(simulation.get_handle().get_wall_ms(), &random.random());
        let operation = Operation::new_commit(request_id, Bundle { checks, mutations });
        let result = simulation.block_on(client.clone().retry_operation(operation.clone(), CALL_TIMEOUT));
        assert!(result.is_ok(), "memory queue: a commit returned {result:?}, expected its outcome");
        (client.clone(), operation)
    };
    for index in 0..KEY_COUNT {
        let value = Value::Bytes(vec![1; VALUE_BYTES].into());
        commit_bundle(Vec::new(), vec![Mutation::Set { key: key![index], value, expiry: None }], random);
    }
    let commit_failing_checks = |_| {
        let indexes = 0..random.random_range(1..=KEY_COUNT);
        let checks = indexes.map(|index| Check::Versionstamp { key: key![index], expected: None });
        commit_bundle(checks.collect(), Vec::new(), random)
    };
    (0..COMMIT_COUNT).map(commit_failing_checks).collect()
}
