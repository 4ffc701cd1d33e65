//! Keeps a node's copy of the catalog current and durable.
//!
//! A node without a copy, or with one that is older than the retained feed, reads the catalog in pages. The
//! pages come from different sequence numbers, so it adds the feed from the first page's number to the last
//! page's, and installs the result as a whole. Then it follows the feed, through its region's relay while that
//! works. The copy therefore only passes through states that the catalog had, in order.

use std::io;
use std::sync::{Arc, OnceLock};

use futures::channel::mpsc::UnboundedSender;
use kuroshio_proto::limits::MAX_READ_ENTRY_COUNT;
use kuroshio_proto::{
    Change, ChangesRequest, FeedEvent, Key, KeyRange, Operation, RegionId, RequestError, Response, Unknown,
    UnknownReason, codec,
};

use crate::bootstrap::bootstrap_catalog;
use crate::cache::CatalogCache;
use crate::catalog_client::{
    CATALOG_ROUTE, CatalogClient, LOOKUP_TIMEOUT, build_catalog_error, build_response_type_error,
};
use crate::record::{CatalogUpdate, Record, RecordChange};
use crate::relay::RelayFollower;
use crate::{ClusterSpec, ControlStorage};

/// Short enough that a lost reply delays a revocation by much less than 10 s.
pub(crate) const FEED_WAIT_MS: u32 = 3_000;
pub(crate) const FEED_EVENT_LIMIT: u32 = 1_000;
/// The stored copy is rewritten once the appended frames exceed both this size and that of the snapshot.
const MIN_COMPACTION_BYTES: usize = 1 << 20;

/// The number of events to request. After a bulk creation, full pages for all nodes can take the catalog's leader longer
/// than the timeout to send. If every node then asked for a full page again, none would ever arrive in time.
struct PageLimit(u32);

impl PageLimit {
    /// A page of one event would not show that more may follow.
    const MIN_EVENT_COUNT: u32 = 2;

    /// Takes the length of a page, or `None` after a failure.
    fn record_page(&mut self, event_count: Option<usize>) {
        self.0 = match event_count {
            None => Self::MIN_EVENT_COUNT,
            Some(event_count) if event_count < self.0 as usize => self.0,
            Some(_) => (2 * self.0).min(FEED_EVENT_LIMIT),
        };
    }
}

pub(crate) struct Replicator {
    client: CatalogClient,
    cache: Arc<CatalogCache>,
    spec: Arc<ClusterSpec>,
    storage: Arc<dyn ControlStorage>,
    relay: RelayFollower,
    /// Whether the latest page from the catalog itself had several events, so that more may follow.
    is_catching_up: bool,
    page_limit: PageLimit,
    /// The bytes that may be appended before a rewrite, or `None` if the stored copy may differ from the cache.
    append_budget_bytes: Option<usize>,
    confirmation_sender: UnboundedSender<u64>,
    /// Whether the cache has a `ConfirmationRequest` that the stored copy lacks.
    is_confirmation_due: bool,
}

/// Fills `cache` from the stored copy. A damaged copy is ignored, and the first snapshot replaces it.
pub(crate) fn load_stored_copy(storage: &dyn ControlStorage, cache: &CatalogCache) {
    let updates = storage.load_frames().and_then(|frames| {
        let updates = frames.iter().map(|frame| codec::decode(frame).map_err(io::Error::other));
        updates.collect::<io::Result<Vec<CatalogUpdate>>>()
    });
    match updates {
        Ok(updates) => updates.into_iter().for_each(|update| cache.apply_update(update)),
        Err(error) => tracing::warn!(%error, "discarding the stored copy of the catalog"),
    }
}

/// Returns the changes of each event in the page of the catalog's feed that follows `after`.
pub(crate) async fn fetch_events(
    client: &CatalogClient,
    after: u64,
    limit: u32,
    wait_ms: u32,
) -> Result<Vec<Vec<RecordChange>>, Unknown> {
    let request = ChangesRequest { after: Some(after), limit, wait_ms, prefix: None, min_revision: 0 };
    let page = match client
        .cluster
        .call_operation(CATALOG_ROUTE, &Operation::Changes(request), LOOKUP_TIMEOUT)
        .await
    {
        Ok(Response::Changes(page)) => page,
        Ok(_) => return Err(build_response_type_error()),
        Err(RequestError::Unknown(error)) if error.reason == UnknownReason::FeedTrimmed => return Err(error),
        Err(error) => return Err(build_catalog_error(error)),
    };
    let decode_change = |change: Change| match change.value {
        Some(value) => Ok(Record::decode_value(&value)?.map(RecordChange::Put)),
        None => Ok(Some(RecordChange::Remove(change.key))),
    };
    let decode_event = |event: FeedEvent| {
        event.changes.into_iter().map(decode_change).filter_map(Result::transpose).collect()
    };
    page.events.into_iter().map(decode_event).collect()
}

impl Replicator {
    pub(crate) fn new(
        client: CatalogClient,
        cache: Arc<CatalogCache>,
        spec: Arc<ClusterSpec>,
        storage: Arc<dyn ControlStorage>,
        relay_region: Arc<OnceLock<RegionId>>,
        confirmation_sender: UnboundedSender<u64>,
    ) -> Self {
        let relay = RelayFollower::new(relay_region);
        Self {
            client,
            cache,
            spec,
            storage,
            relay,
            is_catching_up: false,
            page_limit: PageLimit(FEED_EVENT_LIMIT),
            append_budget_bytes: None,
            confirmation_sender,
            is_confirmation_due: false,
        }
    }

    pub(crate) async fn run_forever(mut self) {
        let mut failure_count = 0u32;
        loop {
            match self.fetch_update().await {
                Ok(update) => {
                    if std::mem::take(&mut failure_count) > 0 {
                        tracing::info!(sequence = update.sequence, "catalog replication resumed");
                    }
                    self.install_update(update).await;
                }
                Err(error) => {
                    if failure_count == 0 {
                        tracing::warn!(%error, "catalog replication is interrupted");
                    }
                    self.client.sleep_backoff(failure_count).await;
                    failure_count = failure_count.saturating_add(1);
                }
            }
        }
    }

    async fn fetch_update(&mut self) -> Result<CatalogUpdate, Unknown> {
        let Some(sequence) = self.cache.get_sequence() else {
            bootstrap_catalog(&self.client, &self.spec).await?;
            return self.fetch_snapshot().await;
        };
        let mut update = CatalogUpdate { sequence, is_snapshot: false, changes: Vec::new() };
        if !self.is_catching_up && self.relay.extend_update(&self.client, &mut update).await {
            return Ok(update);
        }
        let wait_ms = if self.is_catching_up || self.relay.is_connected() { 0 } else { FEED_WAIT_MS };
        let previous_sequence = update.sequence;
        let result = self.extend_from_feed(&mut update, wait_ms).await;
        self.is_catching_up = update.sequence > previous_sequence + 1;
        match result {
            Err(error) if error.reason == UnknownReason::FeedTrimmed => self.fetch_snapshot().await,
            result => result.map(|()| update),
        }
    }

    async fn fetch_snapshot(&mut self) -> Result<CatalogUpdate, Unknown> {
        let all_keys = KeyRange { start: Key::default(), end: Key(vec![0xff].into()) };
        let mut page = self.client.read_page(all_keys, MAX_READ_ENTRY_COUNT).await?;
        let mut update = CatalogUpdate { sequence: page.sequence, is_snapshot: true, changes: Vec::new() };
        loop {
            for entry in &page.entries {
                update.changes.extend(Record::decode_value(&entry.value)?.map(RecordChange::Put));
            }
            let Some(remainder) = page.remainder else { break };
            page = self.client.read_page(remainder, MAX_READ_ENTRY_COUNT).await?;
        }
        while update.sequence < page.sequence {
            self.extend_from_feed(&mut update, FEED_WAIT_MS).await?;
        }
        Ok(update)
    }

    /// Adds the next page of the catalog's own feed to `update`.
    async fn extend_from_feed(&mut self, update: &mut CatalogUpdate, wait_ms: u32) -> Result<(), Unknown> {
        let result = fetch_events(&self.client, update.sequence, self.page_limit.0, wait_ms).await;
        self.page_limit.record_page(result.as_ref().ok().map(Vec::len));
        let events = result?;
        update.sequence += events.len() as u64;
        update.changes.extend(events.into_iter().flatten());
        Ok(())
    }

    /// Applies `update` in memory first, so that a slow or failed disk does not delay it.
    async fn install_update(&mut self, update: CatalogUpdate) {
        if update.is_snapshot {
            self.append_budget_bytes = None;
        } else if update.changes.is_empty() && self.append_budget_bytes.is_some() {
            // The stored copy lacks only events without records, which it can read again after a restart.
            return self.cache.apply_update(update);
        }
        self.is_confirmation_due |= update.changes.contains(&RecordChange::Put(Record::ConfirmationRequest));
        let append = self.append_budget_bytes.take().and_then(|budget_bytes| {
            let frame = codec::encode(&update);
            Some((budget_bytes.checked_sub(frame.len())?, frame))
        });
        let sequence = update.sequence;
        self.cache.apply_update(update);
        let (budget_bytes, write) = match append {
            Some((budget_bytes, frame)) => (budget_bytes, self.storage.append_frame(frame)),
            None => {
                let frame = codec::encode(&self.cache.export_snapshot().expect("an update was just applied"));
                (frame.len().max(MIN_COMPACTION_BYTES), self.storage.replace_frames(frame))
            }
        };
        match write.await {
            Ok(()) => {
                self.append_budget_bytes = Some(budget_bytes);
                if std::mem::take(&mut self.is_confirmation_due) {
                    self.confirmation_sender.unbounded_send(sequence).expect("the catalog owns the receiver");
                }
            }
            Err(error) => tracing::warn!(%error, "cannot store the copy of the catalog"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_limit_falls_after_a_failure_and_grows_with_full_pages() {
        let mut limit = PageLimit(FEED_EVENT_LIMIT);
        let limits =
            [Some(1000), None, Some(2), Some(4), Some(0), Some(7), Some(8), None].map(|event_count| {
                limit.record_page(event_count);
                limit.0
            });
        assert_eq!(limits, [1000, 2, 4, 8, 8, 8, 16, 2]);
    }
}
