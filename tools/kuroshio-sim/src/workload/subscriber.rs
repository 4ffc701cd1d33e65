//! A subscriber that reads the feed window of one node, as a gateway does.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{AbortHandle, Abortable};
use kuroshio_checker::Call;
use kuroshio_feed::{EventPage, FeedHub, FeedId, PAGE_EVENT_COUNT};
use kuroshio_proto::{
    ChangesRequest, ChangesResponse, FeedFilter, FeedPosition, NodeId, Operation, RequestError, Response,
    UnknownReason,
};

use super::database::get_unknown_reason;
use crate::{DatabaseClient, Simulation};

const WAIT_DURATION: Duration = Duration::from_millis(300);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Records its pages in the history of its database, until it is dropped, its node stops, or it gets a final error.
pub struct Subscriber {
    client: DatabaseClient,
    filter: FeedFilter,
    /// The end of the latest page.
    pub position: Cell<FeedPosition>,
    /// The reason of the final error.
    pub failure: Cell<Option<UnknownReason>>,
    /// The time from the commit time of each event to its arrival.
    pub delays_ms: RefCell<Vec<u64>>,
    abort_handle: AbortHandle,
}

impl Drop for Subscriber {
    /// A wait for the next event has no timeout, and would keep the node polling an idle database.
    fn drop(&mut self) {
        self.abort_handle.abort();
    }
}

impl Subscriber {
    /// Starts at `after` on `node`, unless that node is down.
    pub fn start(
        simulation: &mut Simulation,
        client: DatabaseClient,
        node: NodeId,
        after: FeedPosition,
        filter: FeedFilter,
    ) -> Option<Rc<Self>> {
        let hub = simulation.get_feed_hub(node)?;
        let (abort_handle, registration) = AbortHandle::new_pair();
        let subscriber = Rc::new(Self {
            client,
            filter,
            position: Cell::new(after),
            failure: Cell::new(None),
            delays_ms: RefCell::default(),
            abort_handle,
        });
        simulation.spawn_task(
            Some(node),
            Abortable::new(follow_feed(Rc::downgrade(&subscriber), hub), registration),
        );
        Some(subscriber)
    }

    fn record_page(&self, start_us: u64, EventPage { events, position }: EventPage) {
        let (after, handle) = (self.position.replace(position), self.client.get_handle());
        // Unlike the empty page of a poll, a silent window does not state that no event exists. It may add a history id.
        if events.is_empty() && after.matches_position(position) {
            return;
        }
        let events: Vec<_> = events.iter().map(|shared| shared.event.clone()).collect();
        self.delays_ms
            .borrow_mut()
            .extend(events.iter().map(|event| handle.get_wall_ms().saturating_sub(event.time_ms)));
        let request = ChangesRequest {
            limit: PAGE_EVENT_COUNT,
            filter: self.filter.clone(),
            ..ChangesRequest::default()
        };
        self.client.record_call(Call {
            operation: Operation::Changes(request.with_position(after)),
            start_us,
            end_us: handle.get_time_us(),
            result: Ok(Response::Changes(ChangesResponse {
                events,
                next_after: position.sequence,
                position,
            })),
        });
    }
}

async fn follow_feed(subscriber: Weak<Subscriber>, hub: Arc<FeedHub>) -> Option<()> {
    let (client, filter) =
        subscriber.upgrade().map(|subscriber| (subscriber.client.clone(), subscriber.filter.clone()))?;
    let handle = client.get_handle();
    loop {
        let (after, start_us) = (subscriber.upgrade()?.position.get(), handle.get_time_us());
        let reader = hub.follow_feed(FeedId { route: client.get_route(), revision: 1 }, after);
        let mut start = after;
        reader.wait_for_event(&mut start, &filter, handle.sleep_for(WAIT_DURATION)).await;
        let result: Result<_, RequestError> =
            match reader.copy_page(start, &filter, PAGE_EVENT_COUNT, usize::MAX) {
                Some(page) => Ok(page),
                None => reader.read_events(start).await.map(|events| EventPage {
                    position: events.last().expect("read_events returns an event").event.get_position(),
                    events: events.into_iter().filter_map(|shared| shared.apply_filter(&filter)).collect(),
                }),
            };
        match (get_unknown_reason(&result), result) {
            (_, Ok(page)) => subscriber.upgrade()?.record_page(start_us, page),
            (Some(reason), _) if reason.is_retryable() => handle.sleep_for(RETRY_DELAY).await,
            (reason, _) => return subscriber.upgrade().map(|subscriber| subscriber.failure.set(reason)),
        }
    }
}
