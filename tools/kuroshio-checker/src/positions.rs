//! Checks that the answers agree on the position of each event, and that the feed accepts exactly those positions.

use std::collections::BTreeMap;

use kuroshio_proto::{FeedEvent, FeedPosition, HistoryId, Operation, Outcome, Response};

use crate::report::require;
use crate::timeline::{Timeline, describe_call};
use crate::{Call, History, Violation};

impl Call {
    /// Returns the feed positions that the answer shows.
    pub fn list_positions(&self) -> Vec<FeedPosition> {
        match &self.result {
            Ok(Response::Outcome(Outcome::Committed(commit))) => {
                vec![FeedPosition::from_event(commit.versionstamp, commit.time_ms)]
            }
            Ok(Response::Read(response)) => vec![response.position],
            Ok(Response::Changes(page)) => {
                page.events.iter().map(FeedEvent::get_position).chain([page.position]).collect()
            }
            _ => Vec::new(),
        }
    }
}

pub(crate) struct PositionIndex<'a> {
    /// The positions that the answers show, by sequence number.
    positions: BTreeMap<u64, FeedPosition>,
    history: &'a History,
    timeline: &'a Timeline<'a>,
}

impl<'a> PositionIndex<'a> {
    pub(crate) fn new(history: &'a History, timeline: &'a Timeline<'a>) -> Self {
        let positions = history.calls.iter().flat_map(Call::list_positions);
        Self {
            positions: positions.map(|position| (position.sequence, position)).collect(),
            history,
            timeline,
        }
    }

    /// Returns whether the history had reached `position` before `start_us`.
    pub(crate) fn has_reached(&self, position: FeedPosition, start_us: u64) -> bool {
        let is_own = position.history_id == HistoryId::UNKNOWN
            || self.positions.get(&position.sequence).is_some_and(|own| own.matches_position(position));
        is_own
            && (position.sequence == self.history.options.initial_sequence
                || self.timeline.find_earlier_observer(position.sequence, start_us).is_some())
    }

    /// Checks every position that an answer shows, or at which a page starts.
    pub(crate) fn check_positions(&self) -> Result<(), Violation> {
        let last_sequence = self.history.find_last_sequence();
        for call in &self.history.calls {
            let start = match &call.operation {
                Operation::Changes(request) if call.result.is_ok() => request.get_position(),
                _ => None,
            };
            for position in call.list_positions().into_iter().chain(start) {
                let expected = self.positions.get(&position.sequence).copied().unwrap_or(position);
                require!(
                    position.sequence <= last_sequence && position.matches_position(expected),
                    WrongFeed,
                    "{} has the foreign position {position}, expected {expected} up to sequence {last_sequence}",
                    describe_call(call)
                );
            }
        }
        Ok(())
    }
}
