//! Carries the catalog's feed across the WAN once per region, and not once per node.
//!
//! The leader of a region's control shard follows the catalog, and writes each page of events into the relay
//! database, also an empty one. The nodes follow that database's feed. Each chunk names the catalog's sequence
//! numbers, so duplicates and several writers are harmless. A node that finds a gap, or hears nothing, reads the
//! catalog itself.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kuroshio_proto::limits::{MAX_BUNDLE_BYTES, MAX_VALUE_BYTES};
use kuroshio_proto::{
    Bundle, ChangesRequest, Mutation, Operation, RegionId, RequestError, Response, ShardId, Value, codec, key,
};
use serde::{Deserialize, Serialize};

use crate::catalog_client::{CatalogClient, LOOKUP_TIMEOUT};
use crate::record::{CatalogUpdate, RecordChange};
use crate::regional::RegionalDatabase;
use crate::replication::{FEED_EVENT_LIMIT, FEED_WAIT_MS, fetch_events};
use crate::{Catalog, PlacementHost, get_control_shard};

const FORMAT_VERSION: u8 = 1;
/// The time without a chunk after which a node reads the catalog itself. A working relay is never this silent.
const SILENCE_TIMEOUT_MS: u32 = FEED_WAIT_MS + 1_500;
/// The timeout of a request to the control shard, beyond its wait.
const REGIONAL_TIMEOUT: Duration = Duration::from_secs(1);
const LEADERSHIP_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The size of the events in a chunk. The rest of a value is left for the header.
const MAX_CHUNK_BYTES: usize = MAX_VALUE_BYTES - 64;
const MAX_BUNDLE_CHUNK_COUNT: usize = MAX_BUNDLE_BYTES / MAX_VALUE_BYTES - 1;

/// The changes of the consecutive events that follow the sequence number `after`.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Chunk {
    after: u64,
    events: Vec<Vec<RecordChange>>,
}

impl Chunk {
    /// Adds the events that `update` lacks. Returns false if there is a gap before them.
    fn extend_update(self, update: &mut CatalogUpdate) -> bool {
        let Some(known_count) = update.sequence.checked_sub(self.after) else { return false };
        for changes in self.events.into_iter().skip(known_count as usize) {
            update.changes.extend(changes);
            update.sequence += 1;
        }
        true
    }
}

/// Returns at least one chunk. An event that exceeds a chunk is omitted, and nodes find the gap.
fn split_events(after: u64, events: Vec<Vec<RecordChange>>) -> Vec<Chunk> {
    let (mut chunks, mut chunk, mut size_bytes) = (Vec::new(), Chunk { after, events: Vec::new() }, 0);
    for (sequence, changes) in (after + 1..).zip(events) {
        let event_bytes = codec::encode(&changes).len();
        let is_omitted = event_bytes > MAX_CHUNK_BYTES;
        if size_bytes + event_bytes > MAX_CHUNK_BYTES {
            let after = if is_omitted { sequence } else { sequence - 1 };
            chunks.push(std::mem::replace(&mut chunk, Chunk { after, events: Vec::new() }));
            size_bytes = 0;
        }
        if !is_omitted {
            size_bytes += event_bytes;
            chunk.events.push(changes);
        }
    }
    chunks.push(chunk);
    chunks
}

/// Writes the catalog's events into the relay database of `region` whenever `host` leads its shard.
pub(crate) async fn run_relay(catalog: &Catalog, region: RegionId, host: &dyn PlacementHost) {
    loop {
        catalog.client.cluster.sleep_for(LEADERSHIP_POLL_INTERVAL).await;
        if host.is_shard_leader(get_control_shard(region))
            && let Some(sequence) = catalog.get_replicated_sequence()
            && let Err(error) = relay_events(catalog, region, host, sequence).await
        {
            tracing::debug!(%error, "cannot relay the catalog");
        }
    }
}

async fn relay_events(
    catalog: &Catalog,
    region: RegionId,
    host: &dyn PlacementHost,
    mut after: u64,
) -> Result<(), RequestError> {
    let (client, route) = (&catalog.client, RegionalDatabase::Relay.get_route(region));
    RegionalDatabase::Relay.create_database(client, region, LOOKUP_TIMEOUT).await?;
    while host.is_shard_leader(route.shard) {
        // The polls of all regions expire together, so that one read barrier of the catalog confirms them.
        let one_way_ms = catalog.get_topology().get_rtt_ms(region, ShardId::CATALOG.get_region()) / 2.0;
        let wait_ms = client.compute_aligned_delay_ms(FEED_WAIT_MS, one_way_ms as u64);
        let events = fetch_events(client, after, FEED_EVENT_LIMIT, wait_ms).await?;
        let next_after = after + events.len() as u64;
        for chunks in split_events(after, events).chunks(MAX_BUNDLE_CHUNK_COUNT) {
            let mutations = (0u32..).zip(chunks).map(|(index, chunk)| {
                let value = Value::Bytes(codec::encode(&(FORMAT_VERSION, chunk)));
                Mutation::Set { key: key![index], value, expiry: None }
            });
            let commit = client.build_commit(Bundle { checks: Vec::new(), mutations: mutations.collect() });
            client.cluster.call_operation(route, &commit, LOOKUP_TIMEOUT).await?;
        }
        after = next_after;
    }
    Ok(())
}

/// A node's position in the feed of its region's relay database.
pub(crate) struct RelayFollower {
    region: Arc<OnceLock<RegionId>>,
    after: Option<u64>,
}

impl RelayFollower {
    pub(crate) fn new(region: Arc<OnceLock<RegionId>>) -> Self {
        Self { region, after: None }
    }

    /// Returns whether the relay answered the latest request.
    pub(crate) fn is_connected(&self) -> bool {
        self.after.is_some()
    }

    /// Adds the next relayed events to `update`. Returns false if the caller must read the catalog itself.
    pub(crate) async fn extend_update(&mut self, client: &CatalogClient, update: &mut CatalogUpdate) -> bool {
        let Some(&region) = self.region.get() else { return false };
        let after = self.after.take();
        let wait_ms = if after.is_some() { SILENCE_TIMEOUT_MS } else { 0 };
        let operation =
            Operation::Changes(ChangesRequest { after, limit: 100, wait_ms, prefix: None, min_revision: 0 });
        let route = RegionalDatabase::Relay.get_route(region);
        let Ok(Response::Changes(page)) =
            client.cluster.call_operation(route, &operation, REGIONAL_TIMEOUT).await
        else {
            return false;
        };
        self.after = Some(page.next_after);
        let mut is_current = false;
        for change in page.events.into_iter().flat_map(|event| event.changes) {
            if let Some(Value::Bytes(bytes)) = change.value {
                is_current = match codec::decode::<(u8, Chunk)>(&bytes) {
                    Ok((FORMAT_VERSION, chunk)) => chunk.extend_update(update),
                    _ => false,
                };
            }
        }
        is_current
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::Key;

    use super::*;

    fn build_events(sizes: &[usize]) -> Vec<Vec<RecordChange>> {
        sizes.iter().map(|&size_bytes| vec![RecordChange::Remove(Key(vec![0; size_bytes].into()))]).collect()
    }

    #[test]
    fn chunks_continue_a_copy_at_any_covered_sequence_number() {
        let events = build_events(&[40_000, 1, 40_001, 40_002, 2]);
        for sequence in 9..=16u64 {
            let chunks = split_events(10, events.clone());
            assert!(
                chunks.len() == 3 && chunks.iter().all(|chunk| codec::encode(chunk).len() < MAX_VALUE_BYTES)
            );
            let mut update = CatalogUpdate { sequence, is_snapshot: false, changes: Vec::new() };
            for chunk in chunks {
                assert_eq!(chunk.extend_update(&mut update), sequence >= 10);
            }
            let expected = if sequence < 10 { &[] } else { &events[(sequence as usize - 10).min(5)..] };
            assert_eq!(
                (update.sequence, update.changes),
                (sequence + expected.len() as u64, expected.concat())
            );
        }
    }

    #[test]
    fn oversized_event_leaves_a_gap() {
        let mut update = CatalogUpdate { sequence: 0, is_snapshot: false, changes: Vec::new() };
        let chunks = split_events(0, build_events(&[1, MAX_VALUE_BYTES]));
        let results: Vec<_> = chunks.into_iter().map(|chunk| chunk.extend_update(&mut update)).collect();
        assert_eq!((results, update.sequence), (vec![true, false], 1));
    }
}
