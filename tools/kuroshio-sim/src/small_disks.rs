//! A run whose clients write several times what the disks hold, while nodes pause and restart. No disk may fill up, and
//! the database can be deleted at the end.

use std::time::Duration;

use kuroshio_proto::{
    Bundle, DatabaseId, DatabaseSettings, Mutation, NodeId, Operation, RequestId, Route, Value, key,
};
use rand::Rng;

use crate::random::{Draw, Random};
use crate::{DatabaseClient, FaultKind, Simulation, SimulationConfig};

const RESERVE_BYTES: u64 = 1 << 20;
const ROUND_COUNT: u32 = 8;
const ROUND_COMMIT_COUNT: u32 = 40;
const VALUE_BYTES: usize = 8000;
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) fn simulate_small_disks(random: &mut Random) -> Simulation {
    let (mut config, nodes) = (SimulationConfig::new(&[3], 0.0), [0, 1, 2].map(NodeId));
    config.disk_reserve_bytes = RESERVE_BYTES;
    config.log.target_size_bytes = 256 << 10;
    config.replica.snapshot_chunk_bytes = 4 << 10;
    config.replica.flush_threshold_bytes = 64 << 10;
    config.replica.log_retention_bytes = random.choose_value(&[0, 256 << 20]);
    let route = Route { shard: config.add_shard(nodes.into()), database: DatabaseId::FIRST_TENANT };
    let mut simulation = Simulation::new(config, random.random());
    let client = DatabaseClient::new(&simulation, route, DatabaseSettings::default());
    simulation.block_on(client.clone().create_database());
    simulation.wait_until_settled();

    simulation.environment.coverage.record_fault(FaultKind::DiskAtReserve);
    let small_node = simulation
        .find_leader(route.shard)
        .filter(|_| random.random())
        .unwrap_or_else(|| random.choose_value(&nodes));
    for node in nodes {
        let shift = if node == small_node { random.random_range(3..=7) } else { 0 };
        simulation.write_foreign_file(node, (8 * RESERVE_BYTES) >> shift);
    }
    for round in 0..ROUND_COUNT {
        // The shard accepts growth while its small disk is unreachable.
        match random.random_range(0..3) {
            _ if round == 0 => {}
            0 => simulation.pause_node(small_node, false),
            1 => simulation.kill_node(small_node),
            _ => {}
        }
        let gateway = random.choose_value(&simulation.list_other_nodes(&[small_node]));
        let interval = Duration::from_millis(random.choose_value(&[0, 0, 50]));
        let mut tasks = Vec::new();
        for index in 0..ROUND_COMMIT_COUNT {
            let value = Value::Bytes(vec![1; VALUE_BYTES].into());
            let mutations = vec![Mutation::Set { key: key![round, index], value, expiry: None }];
            let request_id = RequestId::from_time(simulation.get_handle().get_wall_ms(), &random.random());
            let operation = Operation::new_commit(request_id, Bundle { checks: Vec::new(), mutations });
            tasks.push(
                simulation
                    .spawn_task(None, client.clone().call_operation(gateway, operation, COMMIT_TIMEOUT)),
            );
            simulation.run_for(interval);
        }
        tasks.into_iter().for_each(|task| drop(simulation.wait_for_task(task)));
        simulation.resume_node(small_node);
        simulation.start_node(small_node);
        simulation.run_for(Duration::from_secs(random.choose_value(&[1, 1, 12])));
    }
    let result =
        simulation.block_on(client.retry_operation(Operation::Delete { revision: 2 }, COMMIT_TIMEOUT));
    assert!(result.is_ok(), "full disk: the deletion of the database returned {result:?}");
    simulation.run_for(Duration::from_secs(12));
    simulation.end_faults();
    simulation.wait_until_settled();
    simulation
}
