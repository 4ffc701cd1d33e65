//! The task of one feed on one node. It ends when the feed has had no reader and no child for a while, or when a poll fails.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::mpsc::UnboundedReceiver;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use futures::{FutureExt, StreamExt, select_biased};
use kuroshio_admission::Reservation;
use kuroshio_proto::limits::FEED_PAGE_BYTES;
use kuroshio_proto::{ChangesResponse, FeedPosition, NodeId, RequestError};

use crate::downstream::Downstream;
use crate::hub::SharedFeed;
use crate::message::Header;
use crate::upstream::Upstream;
use crate::window::Wakeups;
use crate::{FeedHub, FeedReader};

/// A long-polling client is no reader between two of its polls, so a feed continues for this long without one.
const LINGER_US: u64 = 200_000;
/// The same for a busy feed, whose start takes several round trips.
const BUSY_LINGER_US: u64 = 2_000_000;
/// The references of the hub and of the task.
const OWN_REFERENCE_COUNT: usize = 2;

type Inbox = UnboundedReceiver<(NodeId, Header, Bytes)>;
/// Returns its start and its result.
type ShardPoll = Fuse<BoxFuture<'static, (FeedPosition, Result<ChangesResponse, RequestError>)>>;

pub(crate) async fn run_feed(
    hub: Arc<FeedHub>,
    feed: Arc<SharedFeed>,
    inbox: Inbox,
    _reservation: Reservation,
) {
    let (mut upstream, mut poll) = (Upstream::new(hub.read_clock_us()), Fuse::terminated());
    let reader = FeedReader { hub, feed };
    if let Err(failure) = follow_sources(&reader, &mut upstream, &mut poll, inbox).await {
        let mut wakeups = Wakeups::default();
        reader.hub.feeds.lock().remove(&reader.feed.id);
        reader.feed.window.lock().record_failure(failure, &mut wakeups);
    }
    upstream.end_subscription(&reader);
    drop((reader, upstream));
    // The router keeps a poll until its answer, even if the caller has gone.
    if !poll.is_terminated() {
        _ = poll.await;
    }
}

fn has_reader(feed: &Arc<SharedFeed>) -> bool {
    feed.has_new_reader.swap(false, Relaxed) || Arc::strong_count(feed) > OWN_REFERENCE_COUNT
}

/// Readers are created under the hub's lock, so none can join a feed that has decided to end.
fn remove_unused_feed(FeedReader { hub, feed }: &FeedReader) -> bool {
    let mut feeds = hub.feeds.lock();
    !has_reader(feed) && feeds.remove(&feed.id).is_some()
}

async fn follow_sources(
    reader: &FeedReader,
    upstream: &mut Upstream,
    mut poll: &mut ShardPoll,
    mut inbox: Inbox,
) -> Result<(), RequestError> {
    let FeedReader { hub, feed } = reader;
    let (mut downstream, mut used_us, mut audit) = (Downstream::default(), 0, Fuse::terminated());
    loop {
        let now_us = hub.read_clock_us();
        feed.window.lock().drop_expired_events(now_us);
        downstream.push_pages(now_us, reader);
        if has_reader(feed) || downstream.has_children() {
            used_us = now_us;
        } else if now_us >= used_us + if reader.is_busy() { BUSY_LINGER_US } else { LINGER_US }
            && remove_unused_feed(reader)
        {
            return Ok(());
        }
        let renewal_us = upstream.update_subscription(now_us, reader, downstream.has_children());
        if poll.is_terminated() && upstream.get_poll_time_us() <= now_us {
            let request = upstream.start_poll(now_us, reader);
            let start = request.get_position().expect("a window has an end");
            let (hub, id, is_large) = (hub.clone(), feed.id, upstream.has_large_pages);
            let expected_bytes = if is_large { FEED_PAGE_BYTES } else { 0 };
            *poll = async move { (start, hub.poll_shard(id, request, expected_bytes).await) }.boxed().fuse();
        }
        if audit.is_terminated()
            && let Some(future) = upstream.start_audit(reader)
        {
            audit = future.boxed().fuse();
        }
        // The timer of a busy feed is its renewal, so that it does not wake for each event.
        let wakeup_us = renewal_us.or_else(|| feed.window.lock().get_expiry_us());
        let deadline_us =
            wakeup_us.into_iter().chain(poll.is_terminated().then(|| upstream.get_poll_time_us())).min();
        let mut timer = deadline_us.map_or_else(Fuse::terminated, |deadline_us| {
            hub.cluster.sleep_for(Duration::from_micros(deadline_us - now_us)).fuse()
        });
        select_biased! {
            (start, result) = poll => upstream.handle_poll_result(hub.read_clock_us(), reader, start, result)?,
            (sender, header, payload) = inbox.select_next_some() => match header {
                Header::Subscribe { subscription_id, after, is_urgent } => {
                    feed.has_urgent_reader.fetch_or(is_urgent, Relaxed);
                    downstream.renew_subscription(hub.read_clock_us(), sender, subscription_id, after)
                }
                Header::Unsubscribe { subscription_id } => downstream.remove_subscription(sender, subscription_id),
                Header::Page { start } => {
                    upstream.handle_pushed_page(hub.read_clock_us(), reader, sender, start, payload)?
                }
            },
            end = audit => upstream.handle_audit_result(reader, end),
            () = timer => {}
        }
    }
}
