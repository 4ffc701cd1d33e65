//! Real-time order. An answer that names sequence number n shows that all numbers up to n were durable when
//! it arrived. A request first sent later must take a higher number, and a strong read must see at least n.

use crate::{Call, History};

/// For each sequence number, the first call whose answer showed it to be durable.
pub(crate) struct Timeline<'a> {
    /// Increasing in both sequence number and `end_us`.
    frontier: Vec<(u64, &'a Call)>,
}

impl<'a> Timeline<'a> {
    pub(crate) fn new(history: &'a History) -> Self {
        let mut frontier: Vec<_> = history
            .calls
            .iter()
            .chain(&history.acknowledgments)
            .filter_map(|call| Some((call.get_observed_sequence()?, call)))
            .collect();
        frontier.sort_by_key(|(_, call)| call.end_us);
        frontier.dedup_by(|(later_sequence, _), (sequence, _)| later_sequence <= sequence);
        Self { frontier }
    }

    /// Returns the first call to end among those that observed `sequence` or a higher number.
    pub(crate) fn find_first_observer(&self, sequence: u64) -> Option<&'a Call> {
        let index = self.frontier.partition_point(|(observed_sequence, _)| *observed_sequence < sequence);
        self.frontier.get(index).map(|(_, call)| *call)
    }

    /// Returns the highest sequence number that an answer showed before `time_us`.
    pub(crate) fn find_sequence_before(&self, time_us: u64) -> u64 {
        let count = self.frontier.partition_point(|(_, call)| call.end_us < time_us);
        self.frontier[..count].last().map_or(0, |(sequence, _)| *sequence)
    }

    /// Returns a call that ended before `start_us` and observed `sequence` or a higher number.
    pub(crate) fn find_earlier_observer(&self, sequence: u64, start_us: u64) -> Option<&'a Call> {
        self.find_first_observer(sequence).filter(|call| call.end_us < start_us)
    }
}

/// Describes a call for a message, without the content of its answer, which can be megabytes.
pub(crate) fn describe_call(call: &Call) -> String {
    let answer = match &call.result {
        Ok(_) => format!("sequence {}", call.get_observed_sequence().unwrap_or_default()),
        Err(error) => format!("{error:?}"),
    };
    let request_id = call.get_request_id().map(|request_id| format!(" {request_id}")).unwrap_or_default();
    format!(
        "[call{request_id} during {}..{} us: {:?} -> {answer}]",
        call.start_us, call.end_us, call.operation
    )
}
