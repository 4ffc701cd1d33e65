//! Keeps a node's copy of the catalog current and durable, through a tree of peers.
//!
//! The two roots of each region follow the catalog, and every other node follows its parent's copy (`tree`,
//! `selection`). Both kinds of source give the same pages (`source`), so a transfer continues at another after a failure.
//!
//! A node without a copy, or with one that is older than its source's events, reads the records in pages. The pages
//! come from different sequence numbers, so it adds the events from the first page's number to the highest, and installs
//! the result as a whole. Then it follows the events. The copy therefore only passes through states that the catalog
//! had, in order. [`crate::history`] covers a catalog that has lost some of them.

mod contacts;
mod event_log;
mod message;
mod peer_client;
mod persistence;
mod selection;
mod server;
mod source;
mod tree;

use futures::future;
use kuroshio_proto::{Key, RequestError, UnknownReason};

pub use self::contacts::Contacts;
use self::event_log::EncodedEvent;
pub(crate) use self::event_log::EventLog;
pub(crate) use self::message::{PeerReply, PeerRequest};
pub(crate) use self::peer_client::PeerClient;
use self::persistence::CopyWriter;
pub(crate) use self::persistence::load_stored_copy;
pub(crate) use self::selection::get_initial_source;
use self::selection::{Selection, SourceSelector};
pub(crate) use self::server::PeerServer;
use self::source::Source;
use crate::Catalog;
use crate::history::{continues_history, find_last_digest};
use crate::record::CatalogUpdate;

const FEED_EVENT_LIMIT: u32 = 1_000;

/// The number of events to request. After a bulk creation, a full page can take a slow leader or link longer than the
/// timeout. If the node then asked for a full page again, none would ever arrive in time.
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

/// A snapshot in transfer.
struct PartialSnapshot {
    /// Its `sequence` is the lowest that a page may have. The events after it complete the snapshot.
    update: CatalogUpdate,
    /// The highest sequence number of a page, or `None` before the first.
    target_sequence: Option<u64>,
    /// `None` after the last page.
    next_start: Option<Key>,
}

impl PartialSnapshot {
    fn new(min_sequence: u64) -> Self {
        let update = CatalogUpdate { sequence: min_sequence, is_snapshot: true, changes: Vec::new() };
        Self { update, target_sequence: None, next_start: Some(Key::default()) }
    }
}

struct Replicator<'a> {
    catalog: &'a Catalog,
    page_limit: PageLimit,
    snapshot: Option<PartialSnapshot>,
}

impl Catalog {
    /// Follows, stores and serves the copy. It never returns.
    pub(crate) async fn replicate_copy(&self) {
        let snapshot = (!self.is_ready()).then(|| PartialSnapshot::new(0));
        let replicator = Replicator { catalog: self, page_limit: PageLimit(FEED_EVENT_LIMIT), snapshot };
        future::join3(replicator.run_forever(), self.serve_peers(), CopyWriter::new(self).run_forever())
            .await;
    }
}

impl Replicator<'_> {
    async fn run_forever(mut self) {
        let (mut selector, mut failure_count) = (SourceSelector::new(self.catalog), 0u32);
        loop {
            let selection = selector.select_source().await;
            match self.advance_copy(selection).await {
                Ok(()) => {
                    if std::mem::take(&mut failure_count) > 0 {
                        tracing::info!(source = ?selection.source, "catalog replication resumed");
                    }
                }
                Err(error) => {
                    if failure_count == 0 {
                        tracing::warn!(%error, "catalog replication is interrupted");
                    }
                    selector.record_failure();
                    self.catalog.client.sleep_backoff(failure_count).await;
                    failure_count = failure_count.saturating_add(1);
                }
            }
        }
    }

    /// Performs one request to the source.
    async fn advance_copy(&mut self, selection: Selection) -> Result<(), RequestError> {
        if let Some(snapshot) = &mut self.snapshot
            && let Some(start) = snapshot.next_start.clone()
        {
            let is_first_page = snapshot.target_sequence.is_none();
            let min_sequence =
                snapshot.update.sequence.max(if is_first_page { selection.min_sequence } else { 0 });
            let page = selection.source.fetch_page(self.catalog, start, min_sequence).await?;
            if is_first_page {
                snapshot.update.sequence = page.sequence;
            }
            snapshot.target_sequence = snapshot.target_sequence.max(Some(page.sequence));
            snapshot.update.changes.extend(page.changes);
            snapshot.next_start = page.next_start;
        } else {
            self.follow_events(selection.source).await?;
        }
        let is_complete = |snapshot: &mut PartialSnapshot| {
            snapshot.next_start.is_none() && Some(snapshot.update.sequence) >= snapshot.target_sequence
        };
        if let Some(PartialSnapshot { update, .. }) = self.snapshot.take_if(is_complete) {
            let sequence = update.sequence;
            self.catalog.cache.apply_update(update);
            self.catalog.event_log.reset_events(sequence);
        }
        Ok(())
    }

    async fn follow_events(&mut self, source: Source) -> Result<(), RequestError> {
        let after = self.snapshot.as_ref().map(|snapshot| snapshot.update.sequence);
        let after =
            after.or(self.catalog.get_replicated_sequence()).expect("a node without a copy reads a snapshot");
        match source.fetch_events(self.catalog, after, self.page_limit.0).await {
            Err(RequestError::Unknown(error)) if error.reason == UnknownReason::FeedTrimmed => {
                self.snapshot = Some(PartialSnapshot::new(after + 1));
                Ok(())
            }
            result => {
                self.page_limit.record_page(result.as_ref().ok().map(Vec::len));
                self.apply_events(after, result?).await
            }
        }
    }

    async fn apply_events(&mut self, after: u64, events: Vec<EncodedEvent>) -> Result<(), RequestError> {
        let update = CatalogUpdate::from_events(after, &events)?;
        let digest = match &self.snapshot {
            Some(snapshot) => find_last_digest(&snapshot.update.changes),
            None => self.catalog.cache.get_sequence_and_digest().map(|(_, digest)| digest),
        };
        if !continues_history(digest.unwrap_or(0), &update.changes) {
            self.snapshot = (!self.catalog.is_ready()).then(|| PartialSnapshot::new(0));
            return Err(self.catalog.abandon_history(after).await.into());
        }
        if let Some(snapshot) = &mut self.snapshot {
            snapshot.update.sequence = update.sequence;
            snapshot.update.changes.extend(update.changes);
        } else {
            self.catalog.cache.apply_update(update);
            self.catalog.event_log.append_events(events);
        }
        Ok(())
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
