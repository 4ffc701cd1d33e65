//! Proof that every node's copy of the catalog durably includes all changes up to some moment.
//!
//! 1. The requester writes `Record::ConfirmationRequest` to the catalog, whose feed carries it to every node.
//! 2. A node that has stored it writes its copy's sequence number to its region's reports database.
//! 3. The requester reads the reports database of each region until every node has reached the request's number.
//!
//! So the catalog's leader performs one commit and one read, a control shard one commit per node of its region, and
//! the requester addresses one shard per region.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::channel::mpsc;
use futures::{StreamExt, future};
use kuroshio_proto::limits::MAX_READ_KEY_COUNT;
use kuroshio_proto::{
    Bundle, CounterOperation, Entry, Key, KeyPart, Mutation, NodeId, Operation, ReadRequest, RegionId,
    RequestError, Response, Unknown, Value,
};

use crate::Catalog;
use crate::catalog_client::build_response_type_error;
use crate::record::Record;
use crate::regional::RegionalDatabase;

/// Covers a node's change from a silent parent to another.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(7);
pub(crate) const REGIONAL_TIMEOUT: Duration = Duration::from_millis(1500);

/// Carries the sequence numbers of stored copies with an unanswered request, from the replicator to the reporter.
pub(crate) struct ConfirmationQueue {
    pub(crate) sender: mpsc::UnboundedSender<u64>,
    receiver: futures::lock::Mutex<mpsc::UnboundedReceiver<u64>>,
}

impl ConfirmationQueue {
    pub(crate) fn new() -> Self {
        let (sender, receiver) = mpsc::unbounded();
        Self { sender, receiver: receiver.into() }
    }
}

fn build_confirmation_key(node: NodeId) -> Key {
    Key::from_parts(&["catalog".into(), KeyPart::Bytes(node.0.to_be_bytes().into())])
}

impl Catalog {
    /// Reports the progress of the copy of `node` to its region. It never returns. `run_placement` includes it.
    pub async fn run_confirmation(&self, node: NodeId) {
        future::join(self.answer_confirmation_requests(node), self.report_topology_versions()).await;
    }

    /// Performs step 2.
    async fn answer_confirmation_requests(&self, node: NodeId) {
        let mut receiver = self.confirmations.receiver.lock().await;
        while let Some(mut sequence) = receiver.next().await {
            for attempt_index in 0.. {
                while let Ok(later_sequence) = receiver.try_recv() {
                    sequence = later_sequence;
                }
                let Err(error) = self.raise_regional_counter(build_confirmation_key(node), sequence).await
                else {
                    break;
                };
                tracing::debug!(%error, sequence, "cannot confirm the copy of the catalog");
                self.client.sleep_backoff(attempt_index).await;
            }
        }
    }

    pub(crate) async fn raise_regional_counter(&self, key: Key, value: u64) -> Result<(), RequestError> {
        let (client, region) = (&self.client, self.node.get_region());
        RegionalDatabase::Reports.create_database(client, region, REGIONAL_TIMEOUT).await?;
        // A maximum, so that a delayed attempt cannot undo a later one.
        let operation = CounterOperation::UnsignedMax(value);
        let mutations = vec![Mutation::Counter { key, operation, expiry: None }];
        let commit = client.build_commit(Bundle { checks: Vec::new(), mutations });
        let route = RegionalDatabase::Reports.get_route(region);
        client.cluster.call_operation(route, &commit, REGIONAL_TIMEOUT).await.map(drop)
    }

    /// Waits until every node has stored all changes to the catalog that precede this call. Returns the names of the
    /// nodes that have not confirmed that in time.
    pub async fn confirm_replication(&self) -> Result<Vec<String>, Unknown> {
        self.collect_confirmations(self.request_confirmation().await?).await
    }

    /// Performs step 1, and returns the sequence number of the request.
    pub(crate) async fn request_confirmation(&self) -> Result<u64, Unknown> {
        let mutations = vec![Record::ConfirmationRequest.build_mutation()];
        let commit = self.client.commit_bundle(Bundle { checks: Vec::new(), mutations }).await?;
        Ok(commit.ok_or_else(build_response_type_error)?.versionstamp.sequence)
    }

    /// Performs step 3 for the request at `sequence`, and returns the names of the unconfirmed nodes.
    pub(crate) async fn collect_confirmations(&self, sequence: u64) -> Result<Vec<String>, Unknown> {
        let deadline_us =
            self.client.cluster.read_clock().monotonic_us + CONFIRMATION_TIMEOUT.as_micros() as u64;
        // A node that joins after this read starts with a later copy.
        let topology = self.fetch_topology().await?;
        let mut regions = BTreeMap::<_, BTreeSet<_>>::new();
        for &node in topology.nodes.keys() {
            regions.entry(node.get_region()).or_default().insert(node);
        }
        let polls =
            regions.into_iter().map(|(region, nodes)| self.poll_region(region, nodes, sequence, deadline_us));
        let unconfirmed_nodes = future::join_all(polls).await.into_iter().flatten();
        Ok(unconfirmed_nodes.map(|node| topology.get_node_name(node)).collect())
    }

    /// Returns those `nodes` of `region` that have not reported `sequence` by `deadline_us`.
    async fn poll_region(
        &self,
        region: RegionId,
        mut nodes: BTreeSet<NodeId>,
        sequence: u64,
        deadline_us: u64,
    ) -> BTreeSet<NodeId> {
        let (cluster, route) = (&self.client.cluster, RegionalDatabase::Reports.get_route(region));
        for attempt_index in 0.. {
            for chunk in Vec::from_iter(nodes.iter().copied()).chunks(MAX_READ_KEY_COUNT) {
                let keys = chunk.iter().copied().map(build_confirmation_key).collect();
                let read = Operation::Read(ReadRequest { keys, ..ReadRequest::default() });
                let result = cluster.call_operation(route, &read, REGIONAL_TIMEOUT).await;
                let Ok(Response::Read(response)) = result else { break };
                for (node, entry) in chunk.iter().zip(response.entries) {
                    if matches!(entry, Some(Entry { value: Value::Int(stored), .. }) if stored as u64 >= sequence)
                    {
                        nodes.remove(node);
                    }
                }
            }
            if nodes.is_empty() || cluster.read_clock().monotonic_us >= deadline_us {
                break;
            }
            self.client.sleep_backoff(attempt_index).await;
        }
        nodes
    }
}
