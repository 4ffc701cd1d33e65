//! Clients that increment one counter until they are stopped, and fail the test on any error.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

use kuroshio_client::{BundleBuilder, CommitOutcome, Database, Value, generate_request_id, key};
use serde_json::{Value as Json, json};
use tokio::task::JoinSet;

use crate::common::wait_until;
use crate::deployment::Deployment;

#[derive(Default)]
struct Progress {
    is_stopping: AtomicBool,
    commit_count: AtomicI64,
}

#[derive(Default)]
pub struct Load {
    progress: Arc<Progress>,
    clients: JoinSet<()>,
}

#[track_caller]
pub fn assert_committed(outcome: CommitOutcome) {
    assert!(matches!(outcome, CommitOutcome::Committed(_)), "{outcome:?}");
}

pub fn build_large_bundle() -> BundleBuilder {
    let set_value =
        |bundle: BundleBuilder, index| bundle.set_value(key![index], Value::Bytes(vec![7; 60_000].into()));
    (0..16).fold(BundleBuilder::new(), set_value)
}

pub async fn increment_counter(database: &Database) -> CommitOutcome {
    database.commit(BundleBuilder::new().add_to_counter(key!["counter"], 1)).await
}

pub async fn read_counter(database: &Database) -> Value {
    database.get_entry(key!["counter"]).await.unwrap().unwrap().value
}

impl Load {
    /// Starts `clients_per_node` clients of each kind on the database `game`.
    pub async fn start_on_all_nodes(deployment: &Deployment, clients_per_node: usize) -> Self {
        let (cluster, mut load) = (deployment.load_cluster_file(), Self::default());
        for region in &cluster.regions {
            let client = deployment.connect_client(region).await;
            let urls = cluster.get_gateway_urls(region);
            let mut urls: Vec<_> = urls.iter().map(|url| format!("{url}/v1/databases/game/commit")).collect();
            for _ in 0..clients_per_node * urls.len() {
                urls.rotate_left(1);
                load.add_sdk_client(client.get_database("game"));
                load.add_http_client(urls.clone(), cluster.admin_token.clone());
            }
        }
        load
    }

    pub fn add_sdk_client(&mut self, database: Database) {
        let progress = self.progress.clone();
        self.clients.spawn(async move {
            while !progress.is_stopping.load(Relaxed) {
                assert_committed(increment_counter(&database).await);
                progress.commit_count.fetch_add(1, Relaxed);
            }
        });
    }

    /// Adds an HTTP/1.1 client with keep-alive and no retries. Like a client of a DNS name with several addresses,
    /// it tries the next of `commit_urls` only if a connection is refused.
    pub fn add_http_client(&mut self, commit_urls: Vec<String>, token: String) {
        let progress = self.progress.clone();
        let http = reqwest::Client::builder().no_proxy().http1_only().build().unwrap();
        self.clients.spawn(async move {
            for url in commit_urls.iter().cycle() {
                loop {
                    if progress.is_stopping.load(Relaxed) {
                        return;
                    }
                    let mutation = json!({"op": "add", "key": ["counter"], "amount": 1});
                    let bundle =
                        json!({"request_id": generate_request_id().to_string(), "mutations": [mutation]});
                    let outcome: Json = match http.post(url).bearer_auth(&token).json(&bundle).send().await {
                        Err(error) if error.is_connect() => break,
                        response => response.unwrap().json().await.unwrap(),
                    };
                    assert_eq!(outcome["status"], "committed", "{outcome}");
                    progress.commit_count.fetch_add(1, Relaxed);
                }
            }
        });
    }

    /// Waits for more commits than there are clients.
    pub async fn wait_for_commits(&mut self) {
        let expected_count = self.progress.commit_count.load(Relaxed) + 3 * self.clients.len() as i64;
        wait_until("the clients commit", async || {
            assert!(self.clients.try_join_next().is_none(), "a client has failed");
            self.progress.commit_count.load(Relaxed) >= expected_count
        })
        .await;
    }

    /// Stops the clients, and checks that the counter equals the number of their commits.
    pub async fn verify_counter(self, database: &Database) {
        self.progress.is_stopping.store(true, Relaxed);
        self.clients.join_all().await;
        assert_eq!(read_counter(database).await, Value::Int(self.progress.commit_count.load(Relaxed)));
    }
}
