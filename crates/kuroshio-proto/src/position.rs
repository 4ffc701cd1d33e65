//! Feed positions, which name their history.
//!
//! A shard that resumes from old disks issues the lost sequence numbers again. Those events have a later commit time, and
//! the random id of another epoch. So a position holds both, and a replica compares them with its own event.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{InvalidRequest, Versionstamp};

/// Distinguishes the events that different histories have under one sequence number. A field that is 0 is unknown.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HistoryId {
    /// The commit time of the event.
    pub time_ms: u64,
    /// The [`Versionstamp::term`] of the event.
    pub epoch_id: u16,
}

impl HistoryId {
    /// Matches every history.
    pub const UNKNOWN: Self = Self { time_ms: 0, epoch_id: 0 };
}

/// The position after one event of a database's feed. Its text is opaque.
///
/// A position that is converted from a sequence number, or parsed from one, is valid in every history.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FeedPosition {
    /// The sequence number of the event.
    pub sequence: u64,
    /// The history of the event.
    pub history_id: HistoryId,
}

impl FeedPosition {
    /// Returns the position after the event with `versionstamp` and the commit time `time_ms`.
    pub fn from_event(Versionstamp { sequence, term }: Versionstamp, time_ms: u64) -> Self {
        Self { sequence, history_id: HistoryId { time_ms, epoch_id: term } }
    }

    /// Returns whether the positions are equal in every part that both know.
    pub fn matches_position(self, other: Self) -> bool {
        let matches_part = |left: u64, right: u64| left == right || left == 0 || right == 0;
        self.sequence == other.sequence
            && matches_part(self.history_id.time_ms, other.history_id.time_ms)
            && matches_part(self.history_id.epoch_id.into(), other.history_id.epoch_id.into())
    }
}

impl From<u64> for FeedPosition {
    fn from(sequence: u64) -> Self {
        Self { sequence, history_id: HistoryId::UNKNOWN }
    }
}

impl fmt::Display for FeedPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sequence, history_id: HistoryId { time_ms, epoch_id } } = self;
        write!(formatter, "{sequence}-{time_ms:x}-{epoch_id:04x}")
    }
}

impl FromStr for FeedPosition {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let parse_parts = || {
            let Some((sequence, history_id)) = text.split_once('-') else {
                return text.parse::<u64>().ok().map(Self::from);
            };
            let (time_ms, epoch_id) =
                history_id.split_once('-').filter(|(_, epoch_id)| epoch_id.len() == 4)?;
            let history_id = HistoryId {
                time_ms: u64::from_str_radix(time_ms, 16).ok()?,
                epoch_id: u16::from_str_radix(epoch_id, 16).ok()?,
            };
            Some(Self { sequence: sequence.parse().ok()?, history_id })
        };
        parse_parts().ok_or_else(|| InvalidRequest::new("expected a feed position or a sequence number"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_position(sequence: u64, time_ms: u64, term: u16) -> FeedPosition {
        FeedPosition::from_event(Versionstamp { sequence, term }, time_ms)
    }

    #[test]
    fn text_round_trips_and_malformed_text_is_refused() {
        for position in [build_position(7, 1000, 3), build_position(u64::MAX, u64::MAX, u16::MAX), 0.into()] {
            assert_eq!(position.to_string().parse(), Ok(position));
        }
        assert_eq!("7-3e8-0003".parse(), Ok(build_position(7, 1000, 3)));
        assert_eq!("7".parse(), Ok(FeedPosition::from(7)));
        for text in ["", "-1", "7-", "7-3e8", "7-3e8-003", "7--0003", "7-3e8-0003-1", "x-3e8-0003", "7.0"] {
            assert!(text.parse::<FeedPosition>().is_err(), "text is {text:?}");
        }
    }

    #[test]
    fn positions_match_unless_a_known_part_differs() {
        let position = build_position(7, 1000, 3);
        for (other, expected) in [
            (position, true),
            (7.into(), true),
            (build_position(7, 1000, 0), true),
            (8.into(), false),
            (build_position(7, 1001, 0), false),
            (build_position(7, 1001, 3), false),
            (build_position(7, 1000, 4), false),
        ] {
            assert_eq!(position.matches_position(other), expected, "other is {other}");
            assert_eq!(other.matches_position(position), expected, "other is {other}");
        }
    }
}
