//! Pushes the events of a window to the nodes that have subscribed to it.
//!
//! A child has only a cursor and a limit on its pages in flight. If the window passes the cursor, the cursor skips to the window's
//! start, and the child polls the gap from the shard. So a slow child delays no other.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use kuroshio_proto::limits::SMALL_RESULT_BYTES;
use kuroshio_proto::{FeedFilter, FeedPosition, MessagePriority, NodeId};

use crate::message::Header;
use crate::upstream::RENEWAL_INTERVAL_US;
use crate::{FeedReader, PAGE_EVENT_COUNT};

/// The time without a renewal after which a subscription ends.
const SUBSCRIPTION_TIMEOUT_US: u64 = 5 * RENEWAL_INTERVAL_US;
/// The excess delay of an acknowledgment that shows a queue on the link.
const QUEUE_DELAY_US: u64 = RENEWAL_INTERVAL_US + 150_000;
/// The time after such a delay for which pages take a stream, which yields to the datagrams of commits.
const CONGESTION_DURATION_US: u64 = 3_000_000;

struct SentPage {
    last_sequence: u64,
    size_bytes: usize,
    sent_us: u64,
}

#[derive(Default)]
struct Child {
    subscription_id: u64,
    renewed_us: u64,
    /// The events up to this one were sent, skipped or acknowledged.
    cursor: u64,
    unacknowledged_pages: VecDeque<SentPage>,
    unacknowledged_bytes: usize,
    /// The shortest time from a page to its acknowledgment.
    min_delay_us: Option<u64>,
    congested_until_us: u64,
}

impl Child {
    fn record_acknowledgment(&mut self, now_us: u64, sequence: u64) {
        (self.renewed_us, self.cursor) = (now_us, self.cursor.max(sequence));
        while let Some(page) = self.unacknowledged_pages.pop_front_if(|page| page.last_sequence <= sequence) {
            self.unacknowledged_bytes -= page.size_bytes;
            self.min_delay_us = Some(self.min_delay_us.unwrap_or(u64::MAX).min(now_us - page.sent_us));
        }
    }

    /// Returns the priority of `page`.
    fn record_page(&mut self, page: SentPage) -> MessagePriority {
        if let Some((oldest, delay_us)) = self.unacknowledged_pages.front().zip(self.min_delay_us)
            && page.sent_us > oldest.sent_us + delay_us + QUEUE_DELAY_US
        {
            self.congested_until_us = page.sent_us + CONGESTION_DURATION_US;
        }
        let needs_stream = page.size_bytes > SMALL_RESULT_BYTES || page.sent_us < self.congested_until_us;
        self.cursor = page.last_sequence;
        self.unacknowledged_bytes += page.size_bytes;
        self.unacknowledged_pages.push_back(page);
        if needs_stream { MessagePriority::Large } else { MessagePriority::Normal }
    }
}

/// The children of one feed on this node.
#[derive(Default)]
pub(crate) struct Downstream(BTreeMap<NodeId, Child>);

impl Downstream {
    pub fn has_children(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn renew_subscription(
        &mut self,
        now_us: u64,
        node: NodeId,
        subscription_id: u64,
        after: FeedPosition,
    ) {
        let child = self.0.entry(node).or_default();
        if child.subscription_id != subscription_id {
            *child = Child { subscription_id, ..Child::default() };
        }
        child.record_acknowledgment(now_us, after.sequence);
    }

    pub fn remove_subscription(&mut self, node: NodeId, subscription_id: u64) {
        self.0.retain(|&other, child| (other, child.subscription_id) != (node, subscription_id));
    }

    /// Sends each child the events after its cursor, as far as its limit and the memory permit.
    pub fn push_pages(&mut self, now_us: u64, reader: &FeedReader) {
        self.0.retain(|_, child| now_us < child.renewed_us + SUBSCRIPTION_TIMEOUT_US);
        let FeedReader { hub, feed } = reader;
        let end_sequence = feed.window.lock().get_end().sequence;
        // By cursor. The children that have caught up get the same message.
        let mut pages = BTreeMap::new();
        for (&node, child) in &mut self.0 {
            while child.cursor < end_sequence
                && child.unacknowledged_bytes < hub.config.max_unacknowledged_bytes
                && let Some((last_sequence, message)) =
                    pages.entry(child.cursor).or_insert_with(|| encode_page(reader, child.cursor)).clone()
            {
                let priority =
                    child.record_page(SentPage { last_sequence, size_bytes: message.len(), sent_us: now_us });
                hub.metrics.pushed_bytes.fetch_add(message.len() as u64, Relaxed);
                hub.host.send_feed_message(node, priority, message);
            }
        }
    }
}

/// Returns the last sequence number and the reserved message of the first page after `cursor`.
fn encode_page(reader: &FeedReader, cursor: u64) -> Option<(u64, Bytes)> {
    let FeedReader { hub, feed } = reader;
    let start = feed.window.lock().find_nearest_position(cursor);
    let page = reader.copy_page(start, &FeedFilter::default(), PAGE_EVENT_COUNT, hub.config.max_push_bytes);
    let page = page.filter(|page| !page.events.is_empty())?;
    let events = Vec::from_iter(page.events.iter().map(|shared| shared.restore_event()));
    let message = Header::Page { start }.encode_message(feed.id, &events);
    let mut reservation = hub.memory.pages.create_reservation(Some(feed.id.route.database.0));
    reservation.resize_to_bulk(message.len()).ok()?;
    Some((page.position.sequence, reservation.attach_to(message)))
}
