//! Compares the positions that voters report with the events that a copy has applied.
//!
//! A shard that resumes from old disks issues sequence numbers again, so a number alone does not show that the copy has the
//! leader's state.

use std::collections::VecDeque;

use kuroshio_proto::FeedPosition;

use crate::source::CopyError;

/// Events with one commit time form a run, so these cover several seconds at any rate.
const MAX_RUN_COUNT: usize = 8192;

pub(crate) struct History {
    /// The first position of each recent run of events with one history id. It is never empty.
    runs: VecDeque<FeedPosition>,
    position: FeedPosition,
    /// The reported positions beyond `position`.
    expected_positions: Vec<FeedPosition>,
}

impl History {
    pub fn new(position: FeedPosition) -> Self {
        Self { runs: [position].into(), position, expected_positions: Vec::new() }
    }

    /// Returns the position after the latest event.
    pub fn get_position(&self) -> FeedPosition {
        self.position
    }

    /// Returns whether the events have reached every reported position.
    pub fn has_reached_reports(&self) -> bool {
        self.expected_positions.is_empty()
    }

    pub fn append_event(&mut self, position: FeedPosition) -> Result<(), CopyError> {
        let previous = std::mem::replace(&mut self.position, position);
        assert_eq!(position.sequence, previous.sequence + 1, "the feed has a gap");
        if position.history_id != previous.history_id {
            self.runs.drain(..usize::from(self.runs.len() == MAX_RUN_COUNT));
            self.runs.push_back(position);
        }
        let mut reached =
            self.expected_positions.extract_if(.., |expected| expected.sequence == position.sequence);
        reached.try_for_each(|reported| compare_positions(reported, position))
    }

    /// Checks a `reported` position, now or when the events reach it. Its request was sent after the event `min_sequence`.
    pub fn check_report(&mut self, reported: FeedPosition, min_sequence: u64) -> Result<(), CopyError> {
        if reported.sequence > self.position.sequence {
            self.expected_positions.push(reported);
            return Ok(());
        }
        let sequence = reported.sequence.max(min_sequence);
        let run = self.runs.iter().rfind(|run| run.sequence <= sequence);
        compare_positions(reported, run.map_or(self.position, |&run| FeedPosition { sequence, ..run }))
    }
}

fn compare_positions(reported: FeedPosition, expected: FeedPosition) -> Result<(), CopyError> {
    if reported.matches_position(expected) {
        Ok(())
    } else {
        Err(CopyError::OtherHistory { reported, expected })
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::Versionstamp;

    use super::*;

    fn build_position(sequence: u64, term: u16) -> FeedPosition {
        FeedPosition::from_event(Versionstamp { sequence, term }, 1000)
    }

    #[test]
    fn report_must_be_an_event_of_the_copy_that_is_not_older_than_its_request() {
        let mut history = History::new(build_position(4, 1));
        for (sequence, term) in [(5, 1), (6, 2), (7, 2)] {
            history.append_event(build_position(sequence, term)).unwrap();
        }
        for (sequence, term, min_sequence, is_valid) in
            [(5, 1, 4, true), (7, 2, 7, true), (6, 1, 4, false), (5, 2, 4, false), (6, 2, 7, false)]
        {
            let result = history.check_report(build_position(sequence, term), min_sequence);
            assert_eq!(
                result.is_ok(),
                is_valid,
                "sequence {sequence}, term {term}, min_sequence {min_sequence}"
            );
        }
    }

    #[test]
    fn later_report_is_compared_when_the_events_reach_it() {
        for (term, is_valid) in [(1, true), (2, false)] {
            let mut history = History::new(build_position(4, 1));
            history.check_report(build_position(6, term), 4).unwrap();
            history.append_event(build_position(5, 1)).unwrap();
            assert!(!history.has_reached_reports());
            assert_eq!(history.append_event(build_position(6, 1)).is_ok(), is_valid);
            assert!(history.has_reached_reports());
        }
    }
}
