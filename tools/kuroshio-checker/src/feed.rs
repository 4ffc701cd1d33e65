//! Merges the recorded feed pages into one sequence of events, and checks that they are gapless and agree.

use std::collections::BTreeMap;

use kuroshio_proto::{
    ChangesRequest, ChangesResponse, FeedEvent, KeyRange, Operation, Outcome, RequestError, Response,
    UnknownReason,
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
    pages.sort_by_key(|(_, request, _)| request.prefix.is_some());
    let mut events = BTreeMap::new();
    for (call, request, page) in pages {
        check_page_bounds(call, request, page)?;
        let filter = request.prefix.as_ref().map(KeyRange::from_prefix);
        for event in &page.events {
            let sequence = event.versionstamp.sequence;
            if filter.is_none() {
                events.entry(sequence).or_insert(event);
            }
            let Some(&known) = events.get(&sequence) else { continue };
            let expected_changes = (known.changes.iter())
                .filter(|change| filter.as_ref().is_none_or(|range| range.contains_key(&change.key)));
            require!(
                (event.versionstamp, event.time_ms) == (known.versionstamp, known.time_ms)
                    && expected_changes.eq(&event.changes),
                WrongFeed,
                "{} returned {event:?}, but another page has {known:?}",
                describe_call(call)
            );
            summary.feed_event_count += 1;
        }
    }
    Ok(events)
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
    for (event, expected_sequence) in page.events.iter().zip(after + 1..) {
        require!(
            event.versionstamp.sequence == expected_sequence,
            WrongFeed,
            "{} has an event with sequence {}, expected {expected_sequence}",
            describe_call(call),
            event.versionstamp.sequence
        );
    }
    let event_count = page.events.len() as u64;
    require!(
        event_count <= request.limit.into()
            && [page.next_after, page.position.sequence] == [after + event_count; 2],
        WrongFeed,
        "{} has {event_count} events and next_after {}",
        describe_call(call),
        page.next_after
    );
    Ok(())
}

/// Checks that a page without events misses none that was visible before its call started.
pub(crate) fn check_empty_pages(history: &History, timeline: &Timeline) -> Result<(), Violation> {
    for call in &history.calls {
        if let Ok(Response::Changes(page)) = &call.result
            && page.events.is_empty()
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
