//! Each shard's committed position, kept by control shards so that it outlasts a rollback of the shard's own machines.
//!
//! A leader writes it to the control shards of the home region and of one other region: once per interval while it changes, and
//! at once in a new term, which follows every start of a voter. A node reads both for each replica that needs them.
//! Before the first write of a term to a control shard, the leader compares its history with the watermark there.
//!
//! The topology of a restarted node may be an image's, which lacks the later regions and nodes. So without the answer of another
//! region, the node first waits for peers to connect, and for the topology of those that it does not know.
//!
//! The key has the shard and the term, and the value is the maximum of the indexes. So the last key of a shard holds its highest
//! position, in whatever order the writes arrive.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future;
use kuroshio_catalog::{
    RegionalDatabase, ShardRecord, Topology, build_response_type_error, get_control_shard,
};
use kuroshio_proto::{
    Bundle, CounterOperation, EntryPosition, Key, KeyPart, KeyRange, Mutation, Operation, OperationResult,
    Outcome, RangeRead, ReadRequest, RegionId, RequestError, RequestId, Response, ShardId, UnknownReason,
    Value,
};

use super::Placement;

/// The interval at which a node looks for new terms and for recovering replicas.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// It covers an election and a round trip to any region.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The first read has opened the links. A silent region delays each further answer of the home region by this time.
const REPEATED_READ_TIMEOUT: Duration = Duration::from_secs(2);
/// The time for which a write waits for a replica's comparison. A stalled one must not delay the other shards for long.
const COMPARISON_TIMEOUT: Duration = Duration::from_millis(500);
/// The intervals after which unchanged positions are written again, because a control shard may have lost them.
const REFRESH_INTERVAL_COUNT: u64 = 15;
/// The time after the start within which running peers connect.
const DISCOVERY_DELAY_MS: u64 = 2_000;
/// The time after the start at which an unknown peer no longer delays a recovery. It may have no copy of the catalog.
const DISCOVERY_TIMEOUT_MS: u64 = 15_000;
/// The shards of one write. They fit in a bundle.
const MAX_SHARD_COUNT: usize = 256;

/// Returns the regions whose control shards keep the remote watermark of `shard`: its home and the preceding region, or for the
/// first region the following one. The addition of a third region therefore changes none.
pub fn list_watermark_regions(topology: &Topology, shard: ShardId) -> Vec<RegionId> {
    let home = shard.get_region();
    let is_founded =
        |region| topology.shards.get(&get_control_shard(region)).is_some_and(ShardRecord::is_founded);
    let iter_other_regions =
        || topology.regions.keys().copied().filter(|&region| region != home && is_founded(region));
    let other_region =
        iter_other_regions().rfind(|&region| region < home).or_else(|| iter_other_regions().next());
    let home = Some(home).filter(|&home| shard != get_control_shard(home) && is_founded(home));
    home.into_iter().chain(other_region).collect()
}

fn build_key(shard: ShardId, term: u64) -> Key {
    let [shard, term] = [shard.0.into(), term].map(|number| KeyPart::Bytes(number.to_be_bytes().into()));
    Key::from_parts(&["watermark".into(), shard, term])
}

/// Returns the keys of `shard` whose term is below `end_term`.
fn build_range(shard: ShardId, end_term: u64) -> KeyRange {
    KeyRange { start: build_key(shard, 0), end: build_key(shard, end_term) }
}

impl Placement<'_> {
    /// The writes to the home regions do not wait for another region, which may be down.
    pub(super) async fn run_watermark_writer(&self) {
        future::join(self.write_watermarks_periodically(true), self.write_watermarks_periodically(false))
            .await;
    }

    async fn write_watermarks_periodically(&self, is_home: bool) {
        let client = self.catalog.get_client();
        let mut written_positions: BTreeMap<(RegionId, ShardId), EntryPosition> = BTreeMap::new();
        let (mut next_write_ms, mut interval_count) = (0, 0);
        loop {
            client.get_cluster().sleep_for(POLL_INTERVAL).await;
            let (topology, time_ms) = (self.catalog.get_topology(), self.read_time_ms());
            let is_due = time_ms >= next_write_ms;
            if is_due {
                next_write_ms = time_ms + u64::from(self.config.interval_ms);
                interval_count += 1;
                if interval_count % REFRESH_INTERVAL_COUNT == 0 {
                    written_positions.values_mut().for_each(|position| position.index = 0);
                }
            }
            let mut updates: BTreeMap<RegionId, Vec<_>> = BTreeMap::new();
            let mut positions = self.host.list_led_positions();
            // The founding of a control shard can be repeated under the same id.
            positions.retain(|(shard, _)| topology.shards.get(shard).is_some_and(ShardRecord::is_founded));
            for (shard, position) in positions {
                let regions = list_watermark_regions(&topology, shard).into_iter();
                for region in regions.filter(|&region| (region == shard.get_region()) == is_home) {
                    let written = written_positions.get(&(region, shard)).copied().unwrap_or_default();
                    let is_new_term = position.term > written.term;
                    if is_new_term || (is_due && position > written) {
                        updates.entry(region).or_default().push((shard, position, is_new_term));
                    }
                }
            }
            let writes = updates.iter().flat_map(|(&region, updates)| {
                updates.chunks(MAX_SHARD_COUNT).map(move |updates| async move {
                    let checks = updates.iter().map(|&update @ (shard, _, is_new_term)| async move {
                        (!is_new_term || self.may_overwrite_watermark(region, shard).await).then_some(update)
                    });
                    let updates = Vec::from_iter(future::join_all(checks).await.into_iter().flatten());
                    (!updates.is_empty() && self.write_watermarks(region, &updates).await)
                        .then_some((region, updates))
                })
            });
            for (region, updates) in future::join_all(Vec::from_iter(writes)).await.into_iter().flatten() {
                written_positions
                    .extend(updates.iter().map(|&(shard, position, _)| ((region, shard), position)));
            }
        }
    }

    /// Returns whether the watermark of `shard` in `region` is known to be no evidence of a loss.
    async fn may_overwrite_watermark(&self, region: RegionId, shard: ShardId) -> bool {
        let Some(position) = self.read_watermark(region, shard, CALL_TIMEOUT).await else { return false };
        let comparison = self.host.verify_remote_watermark(shard, position);
        self.catalog.get_client().run_with_timeout(COMPARISON_TIMEOUT, comparison).await == Some(true)
    }

    /// Returns whether the write has committed. Each of `updates` tells whether its term is new.
    async fn write_watermarks(&self, region: RegionId, updates: &[(ShardId, EntryPosition, bool)]) -> bool {
        let mut mutations = Vec::new();
        for &(shard, EntryPosition { term, index }, is_new_term) in updates {
            let operation = CounterOperation::UnsignedMax(index);
            mutations.push(Mutation::Counter { key: build_key(shard, term), operation, expiry: None });
            mutations.extend(is_new_term.then(|| Mutation::DeleteRange { range: build_range(shard, term) }));
        }
        let result = self.commit_idempotent_bundle(region, Bundle { checks: Vec::new(), mutations }).await;
        let is_committed = matches!(result, Ok(Response::Outcome(Outcome::Committed(_))));
        if !is_committed {
            tracing::debug!(?region, ?result, "cannot write the remote watermarks");
        }
        is_committed
    }

    /// Commits `bundle` to the reports of `region`, even if that database does not exist yet, or its time is ahead of this node's.
    async fn commit_idempotent_bundle(&self, region: RegionId, bundle: Bundle) -> OperationResult {
        let (client, route) = (self.catalog.get_client(), RegionalDatabase::Reports.get_route(region));
        let call_operation =
            async |operation| client.get_cluster().call_operation(route, &operation, CALL_TIMEOUT).await;
        let commit = match call_operation(client.build_commit(bundle.clone())).await {
            Err(RequestError::Unknown(error)) if error.reason == UnknownReason::DatabaseNotFound => {
                RegionalDatabase::Reports.create_database(client, region, CALL_TIMEOUT).await?;
                client.build_commit(bundle)
            }
            Err(RequestError::Unknown(error)) if error.reason == UnknownReason::RequestIdExpired => {
                let Response::Read(read) = call_operation(Operation::Read(ReadRequest::default())).await?
                else {
                    return Err(build_response_type_error().into());
                };
                let random_bytes = std::array::from_fn(|_| client.generate_random_below(256) as u8);
                Operation::new_commit(RequestId::from_time(read.time_ms, &random_bytes), bundle)
            }
            result => return result,
        };
        call_operation(commit).await
    }

    pub(super) async fn run_watermark_reader(&self) {
        let start_ms = self.read_time_ms();
        future::join(self.discover_peers(start_ms), self.read_watermarks_periodically(start_ms)).await;
    }

    async fn discover_peers(&self, start_ms: u64) {
        while self.read_time_ms() < start_ms + DISCOVERY_TIMEOUT_MS {
            self.catalog.set_connected_peers(self.host.list_connected_peers().await);
            self.catalog.get_client().get_cluster().sleep_for(POLL_INTERVAL).await;
        }
        self.catalog.set_connected_peers(Vec::new());
    }

    async fn read_watermarks_periodically(&self, start_ms: u64) {
        let cluster = self.catalog.get_client().get_cluster();
        let (mut topology, mut is_repeated) = (self.catalog.get_topology(), false);
        loop {
            let (known_topology, shards) = (&*topology, self.host.list_unverified_shards());
            let timeout = if is_repeated { REPEATED_READ_TIMEOUT } else { CALL_TIMEOUT };
            is_repeated = !shards.is_empty();
            let lookups = shards.into_iter().map(|shard| async move {
                let regions = list_watermark_regions(known_topology, shard);
                let reads = regions.iter().map(|&region| self.read_watermark(region, shard, timeout));
                let positions = future::join_all(reads).await;
                let is_conclusive = known_topology.nodes.len() == 1
                    || (regions.iter().zip(&positions))
                        .any(|(&region, position)| region != shard.get_region() && position.is_some());
                if !is_conclusive {
                    let delay_ms = (start_ms + DISCOVERY_DELAY_MS).saturating_sub(self.read_time_ms());
                    cluster.sleep_for(Duration::from_millis(delay_ms)).await;
                }
                if is_conclusive || self.catalog.list_unknown_peers(known_topology).is_empty() {
                    self.host.deliver_remote_watermark(
                        shard,
                        positions.into_iter().flatten().max(),
                        is_conclusive,
                    );
                }
            });
            future::join_all(lookups).await;
            // The replicas receive this topology during the sleep, and so before a result that relies on it.
            topology = self.catalog.get_topology();
            cluster.sleep_for(POLL_INTERVAL).await;
        }
    }

    /// Returns `None` if the control shard of `region` does not answer.
    pub(super) async fn read_watermark(
        &self,
        region: RegionId,
        shard: ShardId,
        timeout: Duration,
    ) -> Option<EntryPosition> {
        let ranges = vec![RangeRead {
            range: build_range(shard, u64::MAX),
            limit: 1,
            reverse: true,
            count_only: false,
        }];
        let read = Operation::Read(ReadRequest { ranges, ..ReadRequest::default() });
        let route = RegionalDatabase::Reports.get_route(region);
        let entry = match self.catalog.get_client().get_cluster().call_operation(route, &read, timeout).await
        {
            Ok(Response::Read(mut response)) => response.ranges.pop()?.entries.pop(),
            Err(RequestError::Unknown(error)) if error.reason == UnknownReason::DatabaseNotFound => None,
            _ => return None,
        };
        let Some(entry) = entry else { return Some(EntryPosition::default()) };
        match (entry.key.decode_parts().ok()?.pop()?, entry.value) {
            (KeyPart::Bytes(term), Value::Int(index)) => Some(EntryPosition {
                term: u64::from_be_bytes(term[..].try_into().ok()?),
                index: index as u64,
            }),
            _ => None,
        }
    }
}
