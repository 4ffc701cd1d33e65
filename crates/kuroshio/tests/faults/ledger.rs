//! A recorded database with one counter, whose total the tests know.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::{Duration, Instant};

use kuroshio_checker::{HistoryOptions, Summary};
use kuroshio_client::{
    BundleBuilder, Client, ClientConfig, DatabaseDefinition, Survive, generate_request_id,
};
use kuroshio_node::{Faults, NodeStatus};
use kuroshio_proto::{
    Commit, Consistency, Operation, Outcome, ReadRequest, RequestError, Response, UnknownReason, Value, key,
};
use kuroshio_verify::{RecordedDatabase, RunClock};
use tokio::task::{JoinHandle, JoinSet};

use crate::common::{TestCluster, WAIT_TIMEOUT, wait_until};

pub const DATABASE_NAME: &str = "ledger";
pub const AMOUNT: i64 = 100;
const MAX_BACKLOG_COUNT: usize = 60_000;

pub struct Ledger {
    pub database: RecordedDatabase,
    /// A client of the home region.
    pub client: Client,
    /// Whether a call that ends as `Overloaded`, or as `Unavailable` after a refused retry, is repeated under its request id. It must still commit within `WAIT_TIMEOUT`.
    pub repeats_refusals: AtomicBool,
    expected_total: AtomicI64,
    committed_call_count: AtomicI64,
}

/// Additions at a constant rate.
pub struct Load {
    should_stop: Arc<AtomicBool>,
    task: JoinHandle<()>,
}

impl Load {
    /// Waits until every addition has committed.
    pub async fn finish_load(self) {
        self.should_stop.store(true, Ordering::Relaxed);
        self.task.await.unwrap();
    }
}

impl Ledger {
    /// Creates the database in the first region.
    pub async fn create(cluster: &TestCluster) -> Arc<Self> {
        Self::create_with_survival(cluster, Survive::Zone).await
    }

    pub async fn create_with_survival(cluster: &TestCluster, survive: Survive) -> Arc<Self> {
        let region = &cluster.file.regions[0];
        let client = cluster.connect_client(region).await;
        let definition =
            DatabaseDefinition { survive: Some(survive), ..DatabaseDefinition::new(DATABASE_NAME, region) };
        client.create_databases(vec![definition]).await.unwrap();
        let clock = RunClock::start();
        let options = HistoryOptions { clock: Some(clock.build_bounds(1000)), ..HistoryOptions::default() };
        Arc::new(Self {
            database: RecordedDatabase::new(DATABASE_NAME, clock, options),
            client,
            repeats_refusals: AtomicBool::new(false),
            expected_total: AtomicI64::new(0),
            committed_call_count: AtomicI64::new(0),
        })
    }

    /// Returns an addition under a new request id. It must commit before the ledger is checked.
    pub fn build_addition(&self) -> Operation {
        self.expected_total.fetch_add(AMOUNT, Ordering::Relaxed);
        Operation::new_commit(
            generate_request_id(),
            BundleBuilder::new().add_to_counter(key!["gold"], AMOUNT).into(),
        )
    }

    pub async fn commit_operation(&self, client: &Client, operation: Operation) -> Commit {
        let start_time = Instant::now();
        let result = loop {
            match self.database.run_operation(client, operation.clone()).await {
                Err(RequestError::Unknown(cause))
                    if matches!(cause.reason, UnknownReason::Overloaded | UnknownReason::Unavailable)
                        && self.repeats_refusals.load(Ordering::Relaxed) =>
                {
                    assert!(start_time.elapsed() < WAIT_TIMEOUT, "a call has stalled: {cause}");
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
                result => break result,
            }
        };
        let Ok(Response::Outcome(Outcome::Committed(commit))) = result else {
            panic!("not committed: {result:?}")
        };
        self.committed_call_count.fetch_add(1, Ordering::Relaxed);
        commit
    }

    pub fn spawn_additions(self: &Arc<Self>, client: &Client, tasks: &mut JoinSet<Commit>, count: usize) {
        for _ in 0..count {
            let (ledger, client) = (self.clone(), client.clone());
            tasks.spawn(async move { ledger.commit_operation(&client, ledger.build_addition()).await });
        }
    }

    pub async fn commit_additions(self: &Arc<Self>, count: usize) -> Vec<Commit> {
        let mut tasks = JoinSet::new();
        self.spawn_additions(&self.client, &mut tasks, count);
        tasks.join_all().await
    }

    /// Offers `rate` additions per second. A slow machine receives fewer, which bounds the backlog.
    pub fn start_load(self: &Arc<Self>, rate: f64) -> Load {
        let should_stop = Arc::new(AtomicBool::new(false));
        let (ledger, stop_flag) = (self.clone(), should_stop.clone());
        let task = tokio::spawn(async move {
            let (start_time, mut scheduled_count, mut tasks) = (Instant::now(), 0, JoinSet::new());
            while !stop_flag.load(Ordering::Relaxed) {
                tokio::time::sleep(Duration::from_millis(2)).await;
                while let Some(result) = tasks.try_join_next() {
                    result.unwrap();
                }
                let due_count = (start_time.elapsed().as_secs_f64() * rate) as usize;
                let count = (due_count - scheduled_count).min(MAX_BACKLOG_COUNT - tasks.len());
                ledger.spawn_additions(&ledger.client, &mut tasks, count);
                scheduled_count = due_count;
            }
            tasks.join_all().await;
        });
        Load { should_stop, task }
    }

    /// Waits until `count` more calls have committed.
    pub async fn wait_for_commits(&self, count: i64) {
        let read_count = || self.committed_call_count.load(Ordering::Relaxed);
        let target_count = read_count() + count;
        wait_until("more additions have committed", async || read_count() >= target_count).await;
    }

    /// Follows the feed and reads through each of `clients`, to expose any result that is visible too early.
    /// Dropping the set ends that.
    pub fn start_observers(self: &Arc<Self>, clients: Vec<Client>) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        let ledger = self.clone();
        tasks.spawn(async move {
            ledger.database.follow_feed(std::slice::from_ref(&ledger.client), Default::default()).await
        });
        for client in clients {
            for consistency in [Consistency::Strong, Consistency::Eventual] {
                let (ledger, client) = (self.clone(), client.clone());
                tasks.spawn(async move {
                    loop {
                        // The checker validates the answer.
                        let _ = ledger.read_total(&client, consistency).await;
                        tokio::time::sleep(Duration::from_millis(10)).await;
                    }
                });
            }
        }
        tasks
    }

    pub async fn read_total(&self, client: &Client, consistency: Consistency) -> Result<Value, RequestError> {
        let request = ReadRequest { keys: vec![key!["gold"]], consistency, ..ReadRequest::default() };
        let Response::Read(mut response) =
            self.database.run_operation(client, Operation::Read(request)).await?
        else {
            panic!("the response is not a read");
        };
        Ok(response.entries.remove(0).map_or(Value::Int(0), |entry| entry.value))
    }

    /// Asserts that each addition applied exactly once, and that the history breaks no promise.
    pub async fn check_ledger(&self) -> Summary {
        self.database.close_history(&self.client, WAIT_TIMEOUT).await.unwrap();
        let summary = self.database.check_history().unwrap_or_else(|violation| panic!("{violation}"));
        let expected_total = Value::Int(self.expected_total.load(Ordering::Relaxed));
        assert_eq!(self.read_total(&self.client, Consistency::Strong).await, Ok(expected_total));
        summary
    }
}

impl TestCluster {
    pub fn list_node_names(&self) -> Vec<String> {
        self.file.nodes.iter().map(|node| node.name.clone()).collect()
    }

    /// Returns the leader of the ledger and its two followers, which must be the first three nodes.
    pub async fn list_roles(&self) -> [String; 3] {
        let (leader, mut names) = (self.find_leader(DATABASE_NAME).await, self.list_node_names());
        names.truncate(3);
        names.sort_by_key(|name| *name != leader);
        names.try_into().unwrap()
    }

    /// Connects to the gateway of one node only.
    pub async fn connect_gateway(&self, name: &str, total_timeout: Duration) -> Client {
        let config = ClientConfig::new([&self.get_node(name).url], &self.file.admin_token);
        Client::connect(ClientConfig { total_timeout, ..config }).await.unwrap()
    }

    pub async fn connect_each_gateway(&self) -> Vec<Client> {
        let connections = self.file.nodes.iter().map(|node| self.connect_gateway(&node.name, WAIT_TIMEOUT));
        futures::future::join_all(connections).await
    }

    pub async fn inject_faults(&self, name: &str, faults: Faults) {
        let body = serde_json::to_value(faults).unwrap();
        let (status, reply) = self.send_request(name, "PUT", "/v1/node/faults", Some(body)).await;
        assert_eq!(status, 200, "{reply}");
    }

    pub async fn block_peer(&self, sender: &str, receiver: &str) {
        self.inject_faults(sender, Faults { blocked_peers: vec![receiver.into()], ..Faults::default() })
            .await;
    }

    /// Waits until the node listens, and returns its status.
    pub async fn read_status(&self, name: &str) -> NodeStatus {
        let url = format!("{}/v1/node/status", self.get_node(name).url);
        let send_request = || self.http.get(&url).bearer_auth(&self.file.admin_token).send();
        wait_until(&format!("{name} answers"), async || send_request().await.ok()?.json().await.ok()).await
    }
}
