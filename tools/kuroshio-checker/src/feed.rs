//! Merges the recorded feed pages into one sequence of events, and checks that they are gapless and agree.

use std::collections::BTreeMap;
use std::ops::Bound;

use kuroshio_proto::{
    Change, ChangesRequest, ChangesResponse, FeedEvent, FeedFilter, KeyRange, Operation, Outcome,
    RequestError, Response, UnknownReason,
};

use crate::positions::PositionIndex;
use crate::report::{build_violation, require};
use crate::requests::RequestIndex;
use crate::timeline::{Timeline, describe_call};
use crate::{Call, History, Summary, Violation};

/// Returns the unfiltered events by sequence number.
pub(crate) fn merge_feed_pages<'a>(
    history: &'a History,
    summary: &mut Summary,
) -> Result<BTreeMap<u64, &'a FeedEvent>, Violation> {
    let mut pages = Vec::new();
    for call in &history.calls {
        if let (Operation::Changes(request), Ok(Response::Changes(page))) = (&call.operation, &call.result) {
            pages.push((call, request, page));
        }
    }
    // Unfiltered pages come first, because filtered ones are only compared with them.
    pages.sort_by_key(|(_, request, _)| request.build_filter() != FeedFilter::default());
    let mut events = BTreeMap::new();
    for (call, request, page) in pages {
        check_page_bounds(call, request, page)?;
        let filter = request.build_filter();
        for event in &page.events {
            let sequence = event.versionstamp.sequence;
            if filter == FeedFilter::default() {
                events.entry(sequence).or_insert(event);
            }
            let Some(&known) = events.get(&sequence) else { continue };
            let expected_changes = (known.changes.iter()).filter(|change| is_selected(request, change));
            require!(
                (event.versionstamp, event.time_ms) == (known.versionstamp, known.time_ms)
                    && expected_changes.eq(&event.changes),
                WrongFeed,
                "{} returned {event:?}, but another page has {known:?}",
                describe_call(call)
            );
            summary.feed_event_count += 1;
        }
        if filter.omits_empty_events() {
            check_omitted_events(call, request, page, &events)?;
        }
    }
    Ok(events)
}

/// Does not use [`FeedFilter::selects_key`], which is under test.
fn is_selected(request: &ChangesRequest, change: &Change) -> bool {
    let mut prefixes = request.filter.get_prefixes().iter().chain(&request.prefix).peekable();
    let keys = request.filter.get_keys();
    (keys.is_empty() && prefixes.peek().is_none())
        || keys.contains(&change.key)
        || prefixes.any(|prefix| KeyRange::from_prefix(prefix).contains_key(&change.key))
}

/// Checks that `page` has exactly those of the `events` up to its position that have a selected change.
fn check_omitted_events(
    call: &Call,
    request: &ChangesRequest,
    page: &ChangesResponse,
    events: &BTreeMap<u64, &FeedEvent>,
) -> Result<(), Violation> {
    let after = request.after.unwrap_or(page.next_after);
    for (&sequence, known) in events.range((Bound::Excluded(after), Bound::Included(page.next_after))) {
        let is_present =
            page.events.binary_search_by_key(&sequence, |event| event.versionstamp.sequence).is_ok();
        require!(
            is_present == known.changes.iter().any(|change| is_selected(request, change)),
            WrongFeed,
            "{} {} the event {known:?}",
            describe_call(call),
            if is_present { "does not omit" } else { "omits" }
        );
    }
    Ok(())
}

/// Checks every `FeedTrimmed` answer.
pub(crate) fn check_feed_retention(
    history: &History,
    requests: &RequestIndex,
    positions: &PositionIndex,
) -> Result<(), Violation> {
    for call in &history.calls {
        if let (Operation::Changes(request), Err(RequestError::Unknown(unknown))) =
            (&call.operation, &call.result)
            && unknown.reason == UnknownReason::FeedTrimmed
        {
            let (after, oldest) = request.get_position().zip(unknown.oldest_sequence).unwrap_or_default();
            if after.sequence + 1 < oldest {
                check_trimming(call, oldest, history, requests)?;
            } else {
                require!(
                    !positions.has_reached(after, call.start_us),
                    WrongFeed,
                    "{} reports trimming, but the next event is retained",
                    describe_call(call)
                );
            }
        }
    }
    Ok(())
}

/// Checks that the retention of the events before `oldest` can have passed.
fn check_trimming(
    call: &Call,
    oldest: u64,
    History { options, has_accepted_loss, .. }: &History,
    requests: &RequestIndex,
) -> Result<(), Violation> {
    // An accepted loss trims up to a skipped number, which has no outcome.
    if *has_accepted_loss && !requests.resolved.contains_key(&(oldest - 1)) {
        return Ok(());
    }
    // Commit times never decrease, so the last trimmed event is no older than the last trimmed outcome.
    let last_outcome = requests.resolved.range(..oldest).rev().find_map(|(_, request)| request.outcome);
    let commit_time_ms = last_outcome.map(Outcome::get_time_ms);
    let max_time_ms = options.clock.map(|clock| clock.get_max_time_ms(call.end_us));
    let can_be_trimmed = match commit_time_ms.zip(max_time_ms) {
        Some((commit_time_ms, max_time_ms)) => {
            max_time_ms.saturating_sub(commit_time_ms) >= options.feed_retention_ms
        }
        None => options.has_short_feed_retention(),
    };
    require!(
        can_be_trimmed,
        WrongFeed,
        "{} reports trimming within feed_retention_ms {} of commit_time_ms {commit_time_ms:?}; max_time_ms is {max_time_ms:?}",
        describe_call(call),
        options.feed_retention_ms
    );
    Ok(())
}

fn check_page_bounds(call: &Call, request: &ChangesRequest, page: &ChangesResponse) -> Result<(), Violation> {
    let after = request.after.unwrap_or(page.next_after);
    let max_gap = if request.filter.omits_empty_events() { u64::MAX } else { 0 };
    let is_next =
        |sequence: u64, expected: u64| sequence.checked_sub(expected).is_some_and(|gap| gap <= max_gap);
    let mut last_sequence = after;
    for event in &page.events {
        require!(
            is_next(event.versionstamp.sequence, last_sequence + 1),
            WrongFeed,
            "{} has an event with sequence {}, expected {}",
            describe_call(call),
            event.versionstamp.sequence,
            last_sequence + 1
        );
        last_sequence = event.versionstamp.sequence;
    }
    let event_count = page.events.len() as u64;
    require!(
        event_count <= request.limit.into()
            && page.next_after == page.position.sequence
            && is_next(page.next_after, last_sequence),
        WrongFeed,
        "{} has {event_count} events and next_after {}",
        describe_call(call),
        page.next_after
    );
    Ok(())
}

/// Checks that a page that does not advance its position misses no event that was visible before its call started.
pub(crate) fn check_empty_pages(history: &History, timeline: &Timeline) -> Result<(), Violation> {
    for call in &history.calls {
        if let Ok(Response::Changes(page)) = &call.result
            && page.events.is_empty()
            && matches!(&call.operation, Operation::Changes(request) if request.after.is_none_or(|after| after == page.next_after))
            && let Some(observer) =
                timeline.find_earlier_observer(page.next_after.saturating_add(1), call.start_us)
        {
            return Err(build_violation!(
                RealTimeOrder,
                "{} has no event after {}, although it started after the end of {}",
                describe_call(call),
                page.next_after,
                describe_call(observer)
            ));
        }
    }
    Ok(())
}
