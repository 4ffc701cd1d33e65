//! Proof that every node's copy of the catalog durably includes all changes up to some moment. It lets a deletion
//! return before the read leases have expired, and shows that no node still uses a history that the catalog has lost.
//!
//! 1. The requester writes `Record::ConfirmationRequest` to the catalog, whose feed carries it to every node.
//! 2. A node that has stored it writes its copy's sequence number to its region's reports database.
//! 3. The requester reads the reports database of each region until every node has reached the request's number.
//!
//! So the catalog's leader performs one commit and one read, a control shard one commit per node of its region, and
//! the requester addresses one shard per region.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::channel::mpsc;
use futures::{StreamExt, future};
use kuroshio_proto::limits::MAX_READ_KEY_COUNT;
use kuroshio_proto::{
    Bundle, CounterOperation, Entry, Key, KeyPart, Mutation, NodeId, Operation, ReadRequest, RegionId,
    RequestError, Response, Unknown, UnknownReason, Value,
};

use crate::Catalog;
use crate::catalog_client::{build_response_type_error, get_counter_result};
use crate::coalesced_reader::Requester;
use crate::record::Record;
use crate::regional::RegionalDatabase;

/// Covers a node's change from a silent parent to another.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(7);
pub(crate) const REGIONAL_TIMEOUT: Duration = Duration::from_millis(1500);

/// A state of the catalog that includes a confirmation request.
#[derive(Clone, Copy)]
pub(crate) struct CopyPosition {
    pub(crate) sequence: u64,
    /// Its `Record::MaxTime`. A report from a history that the catalog has lost can have a higher `sequence`.
    pub(crate) time_ms: u64,
}

/// Carries the positions of stored copies with an unanswered request, from the replicator to the reporter.
pub(crate) struct ConfirmationQueue {
    pub(crate) sender: mpsc::UnboundedSender<CopyPosition>,
    receiver: futures::lock::Mutex<mpsc::UnboundedReceiver<CopyPosition>>,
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

fn build_time_key(node: NodeId) -> Key {
    Key::from_parts(&["time".into(), KeyPart::Bytes(node.0.to_be_bytes().into())])
}

impl Catalog {
    /// Reports the progress of the copy of `node` to its region. It never returns. `run_placement` includes it.
    pub async fn run_confirmation(&self, node: NodeId) {
        future::join(self.answer_confirmation_requests(node), self.report_topology_versions()).await;
    }

    /// Performs step 2.
    async fn answer_confirmation_requests(&self, node: NodeId) {
        let mut receiver = self.confirmations.receiver.lock().await;
        while let Some(mut position) = receiver.next().await {
            for attempt_index in 0.. {
                while let Ok(later_position) = receiver.try_recv() {
                    position = later_position;
                }
                let Err(error) = self.write_confirmation(node, position).await else { break };
                tracing::debug!(%error, position.sequence, "cannot confirm the copy of the catalog");
                self.client.sleep_backoff(attempt_index).await;
            }
        }
    }

    async fn write_confirmation(&self, node: NodeId, position: CopyPosition) -> Result<(), RequestError> {
        let CopyPosition { sequence, time_ms } = position;
        if !self.cache.list_undelivered_sequences().is_empty() {
            self.verify_history().await?;
        }
        self.raise_regional_counters([
            (build_confirmation_key(node), sequence),
            (build_time_key(node), time_ms),
        ])
        .await
    }

    /// Waits until the copy includes the latest confirmation request in the catalog.
    pub(crate) async fn wait_for_latest_request(&self) -> Result<(), Unknown> {
        let read =
            self.database_reader.read_record(Requester::LocalNode, Record::ConfirmationRequest.build_key());
        let (request, _) = future::try_join(read, self.verify_history()).await?;
        self.wait_for_copy(request.map_or(0, |request| request.versionstamp.sequence)).await
    }

    /// Returns the counter under each of `keys` in the reports database of `region`, or 0 for an absent one.
    pub(crate) async fn read_regional_counters(
        &self,
        region: RegionId,
        keys: Vec<Key>,
    ) -> Result<Vec<u64>, RequestError> {
        let (route, key_count) = (RegionalDatabase::Reports.get_route(region), keys.len());
        let read = Operation::Read(ReadRequest { keys, ..ReadRequest::default() });
        let decode_counter = |entry| match entry {
            Some(Entry { value: Value::Int(counter), .. }) => counter as u64,
            _ => 0,
        };
        match self.client.cluster.call_operation(route, &read, REGIONAL_TIMEOUT).await {
            Ok(Response::Read(response)) if response.entries.len() == key_count => {
                Ok(response.entries.into_iter().map(decode_counter).collect())
            }
            Ok(_) => Err(build_response_type_error().into()),
            Err(RequestError::Unknown(error)) if error.reason == UnknownReason::DatabaseNotFound => {
                Ok(vec![0; key_count])
            }
            Err(error) => Err(error),
        }
    }

    pub(crate) async fn raise_regional_counters<const N: usize>(
        &self,
        counters: [(Key, u64); N],
    ) -> Result<(), RequestError> {
        let (client, region) = (&self.client, self.node.get_region());
        RegionalDatabase::Reports.create_database(client, region, REGIONAL_TIMEOUT).await?;
        // A maximum, so that a delayed attempt cannot undo a later one.
        let build_mutation = |(key, value)| Mutation::Counter {
            key,
            operation: CounterOperation::UnsignedMax(value),
            expiry: None,
        };
        let mutations = counters.map(build_mutation).into();
        let commit = client.build_commit(Bundle { checks: Vec::new(), mutations });
        let route = RegionalDatabase::Reports.get_route(region);
        client.cluster.call_operation(route, &commit, REGIONAL_TIMEOUT).await.map(drop)
    }

    /// Returns the names of the nodes that do not store all earlier changes to the catalog in time.
    pub async fn confirm_copies(&self) -> Result<Vec<String>, Unknown> {
        self.collect_confirmations(self.request_confirmation().await?).await
    }

    /// Performs step 1, and returns the position of the request.
    pub(crate) async fn request_confirmation(&self) -> Result<CopyPosition, Unknown> {
        let mutations = vec![self.client.build_time_mutation(), Record::ConfirmationRequest.build_mutation()];
        let commit = self.client.commit_bundle(Bundle { checks: Vec::new(), mutations }).await?;
        let commit = commit.ok_or_else(build_response_type_error)?;
        Ok(CopyPosition { sequence: commit.versionstamp.sequence, time_ms: get_counter_result(&commit, 0)? })
    }

    /// Performs step 3 for the request at `position`, and returns the names of the unconfirmed nodes.
    pub(crate) async fn collect_confirmations(&self, position: CopyPosition) -> Result<Vec<String>, Unknown> {
        let deadline_us = self.compute_report_deadline_us();
        // A node that joins after this read starts with a later copy.
        let topology = self.fetch_topology().await?;
        let build_keys = |node| [build_confirmation_key(node), build_time_key(node)];
        let parse_report = |[sequence, time_ms]: [u64; 2]| {
            (sequence >= position.sequence && time_ms >= position.time_ms).then_some(())
        };
        let nodes = topology.nodes.keys().copied().collect();
        let reports = self.collect_reports(nodes, build_keys, parse_report, deadline_us).await;
        let unconfirmed_nodes = topology.nodes.keys().filter(|node| !reports.contains_key(node));
        Ok(unconfirmed_nodes.map(|&node| topology.get_node_name(node)).collect())
    }

    pub(crate) fn compute_report_deadline_us(&self) -> u64 {
        self.client.cluster.read_clock().monotonic_us + CONFIRMATION_TIMEOUT.as_micros() as u64
    }

    /// Reads the counters of each of `nodes` in its region, until `parse_report` accepts them or `deadline_us` has passed.
    pub(crate) async fn collect_reports<const N: usize, T>(
        &self,
        nodes: Vec<NodeId>,
        build_keys: impl Fn(NodeId) -> [Key; N],
        parse_report: impl Fn([u64; N]) -> Option<T>,
        deadline_us: u64,
    ) -> BTreeMap<NodeId, T> {
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for node in nodes {
            regions.entry(node.get_region()).or_default().push(node);
        }
        let polls = (regions.into_iter())
            .map(|(region, nodes)| self.poll_region(region, nodes, &build_keys, &parse_report, deadline_us));
        future::join_all(polls).await.into_iter().flatten().collect()
    }

    /// Performs [`Self::collect_reports`] for the `nodes` of `region`.
    async fn poll_region<const N: usize, T>(
        &self,
        region: RegionId,
        mut nodes: Vec<NodeId>,
        build_keys: &impl Fn(NodeId) -> [Key; N],
        parse_report: &impl Fn([u64; N]) -> Option<T>,
        deadline_us: u64,
    ) -> BTreeMap<NodeId, T> {
        let mut reports = BTreeMap::new();
        for attempt_index in 0.. {
            for chunk in nodes.chunks(MAX_READ_KEY_COUNT / N) {
                let keys = chunk.iter().copied().flat_map(build_keys).collect();
                let Ok(counters) = self.read_regional_counters(region, keys).await else { break };
                for (&node, &counters) in chunk.iter().zip(counters.as_chunks().0) {
                    reports.extend(parse_report(counters).map(|report| (node, report)));
                }
            }
            nodes.retain(|node| !reports.contains_key(node));
            if nodes.is_empty() || self.client.cluster.read_clock().monotonic_us >= deadline_us {
                break;
            }
            self.client.sleep_backoff(attempt_index).await;
        }
        reports
    }
}
