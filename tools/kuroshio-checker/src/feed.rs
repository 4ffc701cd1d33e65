//! Merges the recorded feed pages into one sequence of events, and checks that they are gapless and agree.

use std::collections::BTreeMap;

use kuroshio_proto::{
    ChangesRequest, ChangesResponse, FeedEvent, KeyRange, Operation, RequestError, Response, UnknownReason,
};

use crate::report::require;
use crate::timeline::describe_call;
use crate::{Call, History, Summary, Violation};

/// Returns the unfiltered events by sequence number.
pub(crate) fn merge_feed_pages<'a>(
    history: &'a History,
    summary: &mut Summary,
) -> Result<BTreeMap<u64, &'a FeedEvent>, Violation> {
    let mut pages = Vec::new();
    for call in &history.calls {
        let Operation::Changes(request) = &call.operation else { continue };
        match &call.result {
            Ok(Response::Changes(page)) => pages.push((call, request, page)),
            Err(RequestError::Unknown(unknown)) if unknown.reason == UnknownReason::FeedTrimmed => {
                let positions = request.after.zip(unknown.oldest_sequence);
                require!(
                    history.options.allows_feed_trimming
                        && positions.is_some_and(|(after, oldest)| after + 1 < oldest),
                    WrongFeed,
                    "{} reports trimming, but the next event must be retained",
                    describe_call(call)
                );
            }
            _ => {}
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
        event_count <= request.limit.into() && page.next_after == after + event_count,
        WrongFeed,
        "{} has {event_count} events and next_after {}",
        describe_call(call),
        page.next_after
    );
    Ok(())
}
