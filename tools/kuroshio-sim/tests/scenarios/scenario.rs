//! A shard with one database, and the steps that scenarios share.

use std::time::Duration;

use kuroshio_checker::Summary;
use kuroshio_proto::{
    Bounds, Bundle, ChangesRequest, ChangesResponse, Check, Commit, Consistency, CounterOperation,
    DatabaseId, DatabaseSettings, Key, Mutation, NodeId, Operation, OperationResult, Outcome, ReadRequest,
    ReadResponse, RequestError, RequestId, Response, Route, ShardId, UnknownReason, Value, key,
};
use kuroshio_replica::{ReplicaMetrics, ReplicaStatus};
use kuroshio_sim::{
    DatabaseClient, Load, LoadOptions, Simulation, SimulationConfig, TaskResult, enable_trace,
};

/// The founders of the shard. `A` is its first leader.
pub const A: NodeId = NodeId(0);
pub const B: NodeId = NodeId(1);
pub const C: NodeId = NodeId(2);
/// Nodes without a replica.
pub const GATEWAY: NodeId = NodeId(3);
pub const SPARE: NodeId = NodeId(4);

pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);

pub struct Setup {
    pub config: SimulationConfig,
    pub founders: Vec<NodeId>,
    pub settings: DatabaseSettings,
    pub seed: u64,
}

impl Setup {
    /// Truncates the log promptly, so that a replica that lags needs a snapshot of several chunks.
    pub fn shorten_log(&mut self) {
        let replica = &mut self.config.replica;
        (replica.flush_interval_us, replica.log_retention_bytes, replica.snapshot_chunk_bytes) =
            (50_000, 0, 512);
    }
}

pub struct Scenario {
    pub simulation: Simulation,
    pub shard: ShardId,
    pub client: DatabaseClient,
    request_count: u64,
    load: Option<Load>,
}

impl Scenario {
    /// Starts five nodes with the production tuning, as changed by `adjust_setup`, and creates the database.
    pub fn start(adjust_setup: impl FnOnce(&mut Setup)) -> Self {
        if let Ok(filter) = std::env::var("RUST_LOG") {
            enable_trace(&filter);
        }
        let config = SimulationConfig::new(&[5], 0.0);
        let mut setup =
            Setup { config, founders: vec![A, B, C], settings: DatabaseSettings::default(), seed: 0 };
        adjust_setup(&mut setup);
        let shard = setup.config.add_shard(setup.founders);
        let mut simulation = Simulation::new(setup.config, setup.seed);
        let client = DatabaseClient::new(
            &simulation,
            Route { shard, database: DatabaseId::FIRST_TENANT },
            setup.settings,
        );
        simulation.block_on(client.clone().create_database());
        let mut scenario = Self { simulation, shard, client, request_count: 0, load: None };
        scenario.make_leader(A);
        scenario
    }

    pub fn get_status(&self, node: NodeId) -> ReplicaStatus {
        self.simulation.get_status(self.shard, node).expect("the node has a replica").clone()
    }

    pub fn get_metrics(&self, node: NodeId) -> ReplicaMetrics {
        self.simulation.get_metrics(self.shard, node).expect("the node has a replica")
    }

    /// Waits until the shard is settled and `node` leads it.
    pub fn make_leader(&mut self, node: NodeId) {
        let shard = self.shard;
        self.simulation.wait_until_settled();
        self.simulation.poll_until(|simulation| {
            if simulation.find_leader(shard) == Some(node) {
                return Ok(());
            }
            simulation.transfer_leadership(shard, node);
            Err(format!("node {node} does not lead"))
        });
        self.simulation.wait_until_settled();
    }

    /// Waits until exactly `nodes` are the voters.
    pub fn change_members(&mut self, nodes: &[NodeId]) {
        self.simulation.set_members(self.shard, nodes.to_vec());
        self.simulation.wait_until("SetMembers is acknowledged", Simulation::are_members_acknowledged);
        self.simulation.wait_until_settled();
    }

    /// Waits until a leader has a term above `term`, and returns it.
    pub fn wait_for_leader_after(&mut self, term: u64) -> NodeId {
        let shard = self.shard;
        let find_leader = |simulation: &Simulation| {
            simulation
                .find_leader(shard)
                .filter(|&node| simulation.get_status(shard, node).unwrap().term > term)
        };
        self.simulation.wait_until("a new leader is elected", |simulation| find_leader(simulation).is_some());
        find_leader(&self.simulation).unwrap()
    }

    pub fn wait_for_status(&mut self, node: NodeId, is_expected: impl Fn(&ReplicaStatus) -> bool) {
        let shard = self.shard;
        let is_done = |simulation: &Simulation| simulation.get_status(shard, node).is_some_and(&is_expected);
        self.simulation.wait_until("the replica reaches the status", is_done);
    }

    /// Processes exactly `event_count` events.
    pub fn run_events(&mut self, event_count: u64) {
        let last_count = self.simulation.get_digest().0 + event_count;
        self.simulation.wait_until("events occur", |simulation| simulation.get_digest().0 == last_count);
    }

    /// Starts generated load, which `finish` stops.
    pub fn start_load(&mut self) {
        self.load = Some(Load::start(&mut self.simulation, self.client.clone(), LoadOptions::default()));
    }

    /// Returns a commit with a new UUIDv7.
    pub fn build_commit(&mut self, checks: Vec<Check>, mutations: Vec<Mutation>) -> Operation {
        self.request_count += 1;
        let random_bytes = u128::from(self.request_count).to_be_bytes()[6..].try_into().unwrap();
        let request_id = RequestId::from_time(self.simulation.get_handle().get_wall_ms(), &random_bytes);
        Operation::new_commit(request_id, Bundle { checks, mutations })
    }

    /// Returns a commit that adds 1 to the counter of `read_gold`.
    pub fn build_increment(&mut self) -> Operation {
        self.build_commit(Vec::new(), vec![build_add(key!["gold"], 1)])
    }

    /// Starts one attempt.
    pub fn send_operation(
        &mut self,
        gateway: NodeId,
        operation: &Operation,
        timeout: Duration,
    ) -> TaskResult<OperationResult> {
        self.simulation
            .spawn_task(None, self.client.clone().call_operation(gateway, operation.clone(), timeout))
    }

    /// Performs one attempt, which is long enough for a failover.
    pub fn call_operation(&mut self, gateway: NodeId, operation: &Operation) -> OperationResult {
        let task = self.send_operation(gateway, operation, 3 * SECOND);
        self.simulation.wait_for_task(task)
    }

    pub fn commit_mutations(&mut self, mutations: Vec<Mutation>) -> Commit {
        let operation = self.build_commit(Vec::new(), mutations);
        expect_commit(self.call_operation(SPARE, &operation))
    }

    pub fn commit_increments(&mut self, commit_count: usize) {
        for _ in 0..commit_count {
            self.commit_mutations(vec![build_add(key!["gold"], 1)]);
        }
    }

    pub fn read_gold(&mut self) -> i64 {
        get_counters(&expect_read(self.call_operation(SPARE, &build_gold_read(Consistency::Strong))))[0]
    }

    /// Ends the faults, and checks the history, liveness and the equality of the replicas.
    pub fn finish(mut self) -> Summary {
        self.simulation.end_faults();
        let summary = match self.load {
            Some(load) => load.check_history(&mut self.simulation),
            None => self.client.check_history(&mut self.simulation),
        };
        self.simulation.wait_until("every SetMembers is acknowledged", Simulation::are_members_acknowledged);
        self.simulation.wait_until_settled();
        assert!(summary.committed_count > 0, "{summary:?}");
        summary
    }
}

pub fn build_add(key: Key, amount: i64) -> Mutation {
    Mutation::Counter { key, operation: CounterOperation::Add(amount, Bounds::default()), expiry: None }
}

pub fn build_gold_read(consistency: Consistency) -> Operation {
    Operation::Read(ReadRequest { keys: vec![key!["gold"]], consistency, ..ReadRequest::default() })
}

pub fn build_changes(after: u64, limit: u32, wait_ms: u32) -> Operation {
    Operation::Changes(ChangesRequest {
        after: Some(after),
        limit,
        wait_ms,
        prefix: None,
        ..ChangesRequest::default()
    })
}

pub fn get_request_id(operation: &Operation) -> RequestId {
    let Operation::Commit { request_id, .. } = operation else { panic!("{operation:?} is not a commit") };
    request_id.clone()
}

/// Returns the value of each key of `read`. An absent counter is 0.
pub fn get_counters(read: &ReadResponse) -> Vec<i64> {
    let get_counter = |value: Option<&Value>| match value {
        Some(Value::Int(number)) => *number,
        None => 0,
        Some(value) => panic!("{value:?} is not a counter"),
    };
    read.entries.iter().map(|entry| get_counter(entry.as_ref().map(|entry| &entry.value))).collect()
}

#[track_caller]
pub fn expect_commit(result: OperationResult) -> Commit {
    let Ok(Response::Outcome(Outcome::Committed(commit))) = result else {
        panic!("{result:?} is not a commit")
    };
    commit
}

#[track_caller]
pub fn expect_read(result: OperationResult) -> ReadResponse {
    let Ok(Response::Read(read)) = result else { panic!("{result:?} is not a read") };
    read
}

#[track_caller]
pub fn expect_page(result: OperationResult) -> ChangesResponse {
    let Ok(Response::Changes(page)) = result else { panic!("{result:?} is not a feed page") };
    page
}

#[track_caller]
pub fn expect_unknown(result: OperationResult) -> UnknownReason {
    let Err(RequestError::Unknown(unknown)) = result else { panic!("{result:?} is not unknown") };
    unknown.reason
}
