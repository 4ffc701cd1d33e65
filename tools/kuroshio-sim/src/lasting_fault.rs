//! A run with one fault that outlasts many truncations of the log. The databases that keep a healthy majority must keep
//! committing and answering reads, and no log may grow with the duration of the fault.

use std::time::Duration;

use kuroshio_checker::Summary;
use kuroshio_proto::{
    Bundle, DatabaseId, DatabaseSettings, Mutation, NodeId, Operation, Outcome, ReadRequest, RequestId,
    Response, Route, ShardId, Value, key,
};
use kuroshio_routing::ReadOffloadConfig;
use kuroshio_storage::{FileSystem, LogOptions};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::random::{Draw, Random};
use crate::{DatabaseClient, FaultKind, LinkFault, Simulation, SimulationConfig};

/// The sizes of the log are those of production, divided by this.
const SCALE_DIVISOR: u64 = 8192;
const COMMIT_COUNT: u32 = 400;
const COMMIT_INTERVAL: Duration = Duration::from_millis(70);
/// It covers a failover.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
/// The busy database commits this many times per commit of the quiet one.
const QUIET_COMMIT_INTERVAL: u32 = 20;
/// The reads before the fault, which start the read replicas of the busy database.
const WARMUP_READ_COUNT: u32 = 30;

/// Runs a busy and a quiet shard on five nodes. Either the disk of a member of both hangs, or a partition separates their
/// only common node from the rest of the quiet shard.
pub(crate) fn simulate_lasting_fault(random: &mut Random) -> (Simulation, Summary) {
    let kind = random.choose_value(&[FaultKind::HungDisk, FaultKind::LastingPartition]);
    let mut config = build_config();
    let max_log_bytes = 3 * config.replica.max_log_bytes;
    let busy_nodes = [0, 1, 2].map(NodeId);
    let quiet_nodes = if kind == FaultKind::HungDisk { busy_nodes } else { [2, 3, 4].map(NodeId) };
    let shards = [busy_nodes, quiet_nodes].map(|mut founders| {
        founders.shuffle(random);
        config.add_shard(founders.into())
    });
    let mut simulation = Simulation::new(config, random.random());
    let [busy_client, quiet_client] = create_databases(&mut simulation, shards);
    let read_document = |simulation: &mut Simulation, gateway: NodeId| {
        let operation =
            Operation::Read(ReadRequest { keys: vec![key!["document"]], ..ReadRequest::default() });
        let result =
            simulation.block_on(busy_client.clone().call_operation(gateway, operation, COMMIT_TIMEOUT));
        assert!(
            result.is_ok(),
            "fault isolation: a read through node {gateway} during {kind:?} returned {result:?}"
        );
    };
    for _ in 0..WARMUP_READ_COUNT {
        read_document(&mut simulation, random.choose_value(&busy_nodes));
        simulation.run_for(COMMIT_INTERVAL);
    }

    simulation.environment.coverage.record_fault(kind);
    match kind {
        FaultKind::HungDisk => simulation.hang_disk(busy_nodes[2], random.random()),
        _ => simulation.partition_nodes(&busy_nodes, LinkFault::Drop),
    }
    let mut unanswered_tasks = Vec::new();
    for commit_index in 0..COMMIT_COUNT {
        let is_quiet = commit_index % QUIET_COMMIT_INTERVAL == 0;
        let (client, value_bytes) = if is_quiet { (&quiet_client, 1) } else { (&busy_client, 2000) };
        let value = Value::Bytes(vec![commit_index as u8; value_bytes].into());
        let mutations = vec![Mutation::Set { key: key!["document"], value, expiry: None }];
        let request_id = RequestId::from_time(simulation.get_handle().get_wall_ms(), &random.random());
        let operation = Operation::new_commit(request_id, Bundle { checks: Vec::new(), mutations });
        let gateway = random.choose_value(&busy_nodes);
        let task =
            simulation.spawn_task(None, client.clone().call_operation(gateway, operation, COMMIT_TIMEOUT));
        if is_quiet && kind == FaultKind::LastingPartition {
            unanswered_tasks.push(task);
        } else {
            let result = simulation.wait_for_task(task);
            assert!(
                matches!(result, Ok(Response::Outcome(Outcome::Committed(_)))),
                "fault isolation: commit {commit_index} during {kind:?} returned {result:?}"
            );
        }
        read_document(&mut simulation, gateway);
        simulation.run_for(COMMIT_INTERVAL);
        for node in simulation.list_nodes() {
            let log_bytes = simulation.measure_log_bytes(node);
            assert!(
                log_bytes <= max_log_bytes,
                "log size: node {node} has {log_bytes} bytes of log during {kind:?}, expected at most {max_log_bytes}"
            );
        }
    }

    simulation.end_faults();
    unanswered_tasks.into_iter().for_each(|task| drop(simulation.wait_for_task(task)));
    let mut history = busy_client.check_history(&mut simulation);
    history.merge_counts(&quiet_client.check_history(&mut simulation));
    simulation.wait_until_settled();
    (simulation, history)
}

/// Creates one database on each of `shards`, and waits until they are settled.
pub(crate) fn create_databases(simulation: &mut Simulation, shards: [ShardId; 2]) -> [DatabaseClient; 2] {
    let clients = [0, 1].map(|index| {
        let route =
            Route { shard: shards[index], database: DatabaseId(DatabaseId::FIRST_TENANT.0 + index as u64) };
        let client = DatabaseClient::new(simulation, route, DatabaseSettings::default());
        simulation.block_on(client.clone().create_database());
        client
    });
    simulation.wait_until_settled();
    clients
}

fn build_config() -> SimulationConfig {
    let mut config = SimulationConfig::new(&[5], 0.0);
    config.read_offload = ReadOffloadConfig::for_any_load(2);
    config.log = LogOptions { segment_bytes: 4 << 10, max_spare_segment_count: 2, ..config.log };
    for size_bytes in [
        &mut config.log.target_size_bytes,
        &mut config.replica.flush_threshold_bytes,
        &mut config.replica.entry_cache_bytes,
        &mut config.replica.log_retention_bytes,
        &mut config.replica.max_log_bytes,
        &mut config.replica.max_inflight_bytes,
    ] {
        *size_bytes /= SCALE_DIVISOR;
    }
    config
}

impl Simulation {
    /// Returns the size of the files in the log's directory on `node`, which must have no I/O fault.
    pub fn measure_log_bytes(&self, node: NodeId) -> u64 {
        let file_system = &self.nodes[&node].disk.file_system;
        let measure_file = |name: String| file_system.open_file(&name)?.get_size_bytes();
        (file_system.list_files().and_then(|names| names.into_iter().map(measure_file).sum()))
            .expect("the node has no I/O fault")
    }
}
