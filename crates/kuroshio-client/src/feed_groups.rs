//! Lets the feed streams of one client share their polls.
//!
//! Each stream is a member of one *group*, whose task polls for the union of the members' filters, from the earliest of their positions.
//! A stream starts in a group of its own. Before each poll, a group absorbs the smaller ones that are at about its position, and ends their polls.
//! A member that lets its queue fill leaves for a group of its own, so it neither delays the others nor makes the client buffer events.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use futures::stream::{self, Stream, StreamExt, TryStreamExt};
use kuroshio_proto::{
    ChangesRequest, ChangesResponse, FeedEvent, FeedFilter, FeedPosition, RequestError, SubscriberIndex,
    limits,
};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::dispatcher::Deadline;
use crate::retry::draw_backoff;
use crate::{Database, EncodedChanges};

/// Short, because a poll leaves a gateway that cannot reach the shard only after this time and the attempt timeout.
const WAIT_MS: u32 = 5000;
const MAX_QUEUED_PAGE_COUNT: usize = 8;
/// A shorter key or prefix counts as this size, which limits a shared poll to 256. Each poll sends all of them.
const MIN_KEY_BYTES: usize = FeedFilter::MAX_BYTES / 256;
/// The span of commit times that a group may fetch again when it absorbs another.
const MAX_DISTANCE_MS: u64 = 100;

type Page = Result<Vec<Arc<FeedEvent>>, RequestError>;

struct Member {
    filter: FeedFilter,
    position: FeedPosition,
    queue: mpsc::Sender<Page>,
    /// Set from the refusal of a shared poll until the next page, because the cause may be the filter of any member.
    must_poll_alone: bool,
}

struct Group {
    members: Vec<Member>,
    /// Whether the cluster has accepted the position of every member.
    is_verified: bool,
}

struct PollingGroup {
    group: Group,
    position: FeedPosition,
    /// The sum of [`measure_filter`] over the members.
    filter_bytes: usize,
    start_time: Instant,
    /// Dropping it ends the poll.
    _cancellation: oneshot::Sender<()>,
}

/// The groups that wait for a page, by database and id.
#[derive(Default)]
pub(crate) struct FeedGroups {
    databases: HashMap<Arc<str>, BTreeMap<u64, PollingGroup>>,
    next_id: u64,
}

impl FeedGroups {
    /// Adds the absorbed groups to `polling`, and registers it. Returns its id, the start of its poll, and its members' filters.
    /// It merges no filters, because all streams of the client wait for this lock.
    fn start_poll(
        &mut self,
        name: &Arc<str>,
        mut polling: PollingGroup,
    ) -> (u64, FeedPosition, Vec<FeedFilter>) {
        let groups = self.databases.entry(name.clone()).or_default();
        groups.retain(|_, other| {
            if !polling.can_absorb(other) {
                return true;
            }
            polling.group.is_verified |= other.group.is_verified;
            polling.group.members.append(&mut other.group.members);
            polling.filter_bytes += other.filter_bytes;
            polling.position = polling.position.min(other.position);
            false
        });
        let filters = polling.group.members.iter().map(|member| member.filter.clone()).collect();
        self.next_id += 1;
        (self.next_id, groups.entry(self.next_id).or_insert(polling).position, filters)
    }

    /// Returns the group `id`, unless another has absorbed it.
    fn finish_poll(&mut self, name: &str, id: u64) -> Option<Group> {
        let groups = self.databases.get_mut(name)?;
        let polling = groups.remove(&id)?;
        if groups.is_empty() {
            self.databases.remove(name);
        }
        Some(polling.group)
    }

    /// Returns the queue of a member of the group `id` whose stream still exists.
    fn find_open_queue(&self, name: &str, id: u64) -> Option<mpsc::Sender<Page>> {
        let members = &self.databases.get(name)?.get(&id)?.group.members;
        members.iter().map(|member| &member.queue).find(|queue| !queue.is_closed()).cloned()
    }
}

impl PollingGroup {
    fn can_absorb(&self, other: &Self) -> bool {
        // A poll that waits has passed only omitted events.
        let is_near = |behind: &Self, ahead: &Self| {
            behind.position.history_id.time_ms
                + behind.start_time.elapsed().as_millis() as u64
                + MAX_DISTANCE_MS
                >= ahead.position.history_id.time_ms
        };
        other.group.members.len() <= self.group.members.len()
            && self.filter_bytes + other.filter_bytes <= FeedFilter::MAX_BYTES
            && (self.position == other.position
                || (self.group.is_verified
                    && other.group.is_verified
                    && is_near(self, other)
                    && is_near(other, self)))
    }
}

fn measure_filter(Member { filter, must_poll_alone, .. }: &Member) -> usize {
    if *must_poll_alone {
        return FeedFilter::MAX_BYTES + 1;
    }
    filter.get_keys().iter().chain(filter.get_prefixes()).map(|key| key.len().max(MIN_KEY_BYTES)).sum()
}

fn merge_filters<'a>(filters: impl Iterator<Item = &'a FeedFilter> + Clone) -> FeedFilter {
    let omit_empty = filters.clone().all(FeedFilter::omits_empty_events);
    if filters.clone().any(FeedFilter::selects_all_keys) {
        return FeedFilter::for_all_keys(omit_empty);
    }
    let keys = filters.clone().flat_map(FeedFilter::get_keys).cloned().collect();
    FeedFilter::new(keys, filters.flat_map(FeedFilter::get_prefixes).cloned().collect(), omit_empty)
}

impl Database {
    /// Returns the events after `position`, or the latest one, that `filter` selects. It sends no request before it is polled.
    pub(crate) fn open_feed_stream(
        self,
        position: Option<FeedPosition>,
        filter: FeedFilter,
    ) -> impl Stream<Item = Result<FeedEvent, RequestError>> + Send {
        let start_member = async move {
            filter.validate_limits()?;
            let position = match position {
                Some(position) => position,
                None => self.poll_feed(None, FeedFilter::default()).await?.position,
            };
            let (queue, mut pages) = mpsc::channel(MAX_QUEUED_PAGE_COUNT);
            self.spawn_group(Member { filter: filter.clone(), position, queue, must_poll_alone: false });
            let events = stream::poll_fn(move |context| pages.poll_recv(context))
                .map_ok(|events| stream::iter(events).map(Ok))
                .try_flatten();
            Ok::<_, RequestError>(events.map_ok(move |event| match filter.selects_all_keys() {
                true => Arc::unwrap_or_clone(event),
                false => filter.copy_selected_changes(&event),
            }))
        };
        stream::once(start_member).try_flatten()
    }

    fn spawn_group(&self, member: Member) {
        tokio::spawn(self.clone().run_group(Group { members: vec![member], is_verified: false }));
    }

    async fn run_group(self, mut group: Group) {
        loop {
            if let [member] = &group.members[..] {
                // A sole member has at most one page besides the one that it consumes.
                drop(member.queue.reserve_many(MAX_QUEUED_PAGE_COUNT).await);
            }
            group.members.retain(|member| !member.queue.is_closed());
            group
                .members
                .extract_if(.., |member| member.queue.capacity() == 0)
                .for_each(|member| self.spawn_group(member));
            let Some(position) = group.members.iter().map(|member| member.position).min() else { return };
            let (_cancellation, absorption) = oneshot::channel();
            let filter_bytes = group.members.iter().map(measure_filter).sum();
            let polling =
                PollingGroup { group, position, filter_bytes, start_time: Instant::now(), _cancellation };
            let groups = &self.client.0.feed_groups;
            let (id, start, filters) = groups.lock().start_poll(&self.name, polling);
            let wait_until_unused = async {
                while let Some(queue) = { groups.lock().find_open_queue(&self.name, id) } {
                    queue.closed().await;
                }
            };
            let result = tokio::select! {
                result = self.poll_feed(Some(start), merge_filters(filters.iter())) => Some(result),
                _ = absorption => None,
                () = wait_until_unused => None,
            };
            let Some((polled, result)) = groups.lock().finish_poll(&self.name, id).zip(result) else {
                return;
            };
            group = Group { members: self.distribute_page(polled.members, start, result), is_verified: true };
        }
    }

    /// Polls through any outage.
    async fn poll_feed(
        &self,
        after: Option<FeedPosition>,
        filter: FeedFilter,
    ) -> Result<ChangesResponse, RequestError> {
        let request = ChangesRequest {
            limit: limits::MAX_FEED_EVENT_COUNT,
            wait_ms: WAIT_MS,
            filter,
            ..ChangesRequest::default()
        };
        let request = after.into_iter().fold(request, ChangesRequest::with_position);
        loop {
            // A deadline would discard every page that takes longer to arrive.
            let result = self.request_changes(request.clone(), Deadline::Never).await;
            match result.and_then(EncodedChanges::decode_events) {
                // The call has already backed off, unless the client itself refused it.
                Err(RequestError::Unknown(cause)) if cause.reason.is_retryable() => {
                    sleep(draw_backoff(2)).await
                }
                result => return result,
            }
        }
    }

    /// Queues the `result` of the poll after `start` for `members`, and returns those that stay together.
    fn distribute_page(
        &self,
        mut members: Vec<Member>,
        start: FeedPosition,
        result: Result<ChangesResponse, RequestError>,
    ) -> Vec<Member> {
        if members.len() > 1 && matches!(result, Err(RequestError::Invalid(_))) {
            members
                .into_iter()
                .for_each(|member| self.spawn_group(Member { must_poll_alone: true, ..member }));
            return Vec::new();
        }
        // The result says nothing about a later position than `start`, unless that is in the epoch of its end.
        let epoch_id = result.as_ref().ok().map(|page| page.position.history_id.epoch_id);
        let is_unproven = |member: &mut Member| {
            member.position != start && Some(member.position.history_id.epoch_id) != epoch_id
        };
        members.extract_if(.., is_unproven).for_each(|member| self.spawn_group(member));
        // Every queue had capacity before the poll, so a send fails only if the stream was dropped.
        let page = match result {
            Ok(page) => page,
            Err(error) => {
                members.iter().for_each(|member| drop(member.queue.try_send(Err(error.clone()))));
                return Vec::new();
            }
        };
        let (mut index, mut selections) = (SubscriberIndex::default(), vec![Vec::new(); members.len()]);
        (0..).zip(&members).for_each(|(id, member)| index.insert_subscriber(id, &member.filter));
        for event in page.events.into_iter().map(Arc::new) {
            index
                .find_subscribers(&event)
                .into_iter()
                .for_each(|id| selections[id as usize].push(event.clone()));
        }
        for (member, mut events) in members.iter_mut().zip(selections) {
            events.retain(|event| event.versionstamp.sequence > member.position.sequence);
            member.position = member.position.max(page.position);
            member.must_poll_alone = false;
            if !events.is_empty() {
                drop(member.queue.try_send(Ok(events)));
            }
        }
        members
    }
}
