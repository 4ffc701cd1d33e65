//! Finds a sequence number for each answer that describes a state but names no number.
//!
//! An observation gets the lowest number at which the model agrees with it, and at which everything that precedes it in
//! real time or in its watch has a number. A lower number never constrains another call more, so this greedy
//! assignment fails only if no strictly serializable one exists.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kuroshio_proto::{Bundle, Consistency, Entry, Key, Outcome, Value, Versionstamp};

use crate::application::ApplicationWrite;
use crate::model::Model;
use crate::report::build_violation;
use crate::timeline::Timeline;
use crate::{ApplicationCall, Exchange, History, Violation, WriteResult};

/// The `end_us` and the index of an observation. Each sorts after those that must precede it.
type ObservationId = (u64, usize);

struct Observation<'a> {
    call: &'a ApplicationCall,
    /// Every answer before this time precedes it. It is 0 for an eventual read.
    start_us: u64,
    min_sequence: u64,
    previous_frame: Option<ObservationId>,
}

pub(crate) struct Observations<'a> {
    observations: Vec<Observation<'a>>,
    /// Those whose `min_sequence` the replay has not reached, in descending order of it.
    waiting: Vec<ObservationId>,
    /// Those that are compared with each state.
    active: BTreeSet<ObservationId>,
    /// The union of `waiting` and `active`.
    unassigned: BTreeSet<ObservationId>,
    sequence: u64,
}

impl<'a> Observations<'a> {
    pub(crate) fn new(history: &'a History, writes: &[ApplicationWrite<'a>], timeline: &Timeline) -> Self {
        let reads = history
            .application_calls
            .iter()
            .filter(|call| !matches!(call.exchange, Exchange::Write { .. } | Exchange::CombinedRun { .. }));
        let failed_writes = writes.iter().filter(|write| write.result == WriteResult::CheckFailed);
        let calls = reads
            .map(|call| (call, call.start_us))
            .chain(failed_writes.map(|write| (write.call, write.start_us)));
        let (mut observations, mut waiting, mut last_frames) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (call, mut start_us) in calls {
            let id = (call.end_us, observations.len());
            let (mut min_sequence, mut previous_frame) = (0, None);
            if let Exchange::Snapshot { request, entries, ranges, watch_id } = &call.exchange {
                if request.consistency == Consistency::Eventual {
                    start_us = 0;
                }
                let entries = entries.iter().flatten().chain(ranges.iter().flatten());
                min_sequence = entries.map(|entry| entry.versionstamp.sequence).max().unwrap_or(0);
                previous_frame = watch_id.and_then(|watch_id| last_frames.insert(watch_id, id));
            }
            min_sequence = min_sequence.max(timeline.find_sequence_before(start_us));
            observations.push(Observation { call, start_us, min_sequence, previous_frame });
            waiting.push(id);
        }
        waiting.sort_by_key(|(_, index)| Reverse(observations[*index].min_sequence));
        let unassigned = waiting.iter().copied().collect();
        Self { observations, waiting, active: BTreeSet::new(), unassigned, sequence: 0 }
    }

    /// Assigns `sequence`, whose state `model` has, to every observation that can have it.
    pub(crate) fn assign_sequence(&mut self, sequence: u64, model: &Model) {
        let Self { observations, waiting, active, unassigned, .. } = self;
        while let Some(id) = waiting.pop_if(|(_, index)| observations[*index].min_sequence <= sequence) {
            active.insert(id);
        }
        active.retain(|id| {
            let Observation { call, start_us, previous_frame, .. } = &observations[id.1];
            let is_assigned = unassigned.first().is_some_and(|(end_us, _)| end_us >= start_us)
                && previous_frame.is_none_or(|frame| !unassigned.contains(&frame))
                && matches_model(&call.exchange, model);
            if is_assigned {
                unassigned.remove(id);
            }
            !is_assigned
        });
        self.sequence = sequence;
    }

    /// Checks that every observation that ended before `time_us` has a sequence number.
    pub(crate) fn check_assigned_before(&self, time_us: u64) -> Result<(), Violation> {
        let Some((_, index)) = self.unassigned.first().filter(|(end_us, _)| *end_us < time_us) else {
            return Ok(());
        };
        let Observation { call, min_sequence, .. } = &self.observations[*index];
        let message = format!(
            "{call:?} agrees with no state at sequence {min_sequence}..={} that follows the earlier reads and frames",
            self.sequence
        );
        Err(match call.exchange {
            Exchange::Write { .. } => build_violation!(WrongOutcome, "{message}"),
            _ => build_violation!(WrongRead, "{message}"),
        })
    }
}

fn matches_model(exchange: &Exchange, model: &Model) -> bool {
    let evaluate_bundle =
        |bundle: &Bundle| model.evaluate_bundle(bundle, Versionstamp { sequence: 0, term: 0 }).0;
    match exchange {
        Exchange::Write { bundle, result, .. } => WriteResult::from(&evaluate_bundle(bundle)) == *result,
        Exchange::CombinedRun { .. } => unreachable!("a combined run names its sequence number"),
        Exchange::ReadOnlyTransaction(checks) => {
            matches!(
                evaluate_bundle(&Bundle { checks: checks.clone(), mutations: Vec::new() }),
                Outcome::Committed(_)
            )
        }
        Exchange::Snapshot { request, entries, ranges, .. } => {
            let expected_entries =
                request.keys.iter().map(|key| model.get_entry(key).map(get_visible_fields));
            expected_entries.eq(entries.iter().map(|entry| entry.as_ref().map(get_visible_fields)))
                && ranges.len() == request.ranges.len()
                && request.ranges.iter().zip(ranges).all(|(read, entries)| {
                    let mut expected = model.list_entries(&read.range);
                    if read.reverse {
                        expected.reverse();
                    }
                    expected.truncate(read.limit as usize);
                    expected.into_iter().map(get_visible_fields).eq(entries.iter().map(get_visible_fields))
                })
        }
    }
}

/// KV Connect does not report deadlines, and a stock client gets a JSON document that is one string as that string.
fn get_visible_fields(entry: &Entry) -> (&Key, Value, Versionstamp) {
    let text = match &entry.value {
        Value::Json(document) => serde_json::from_slice::<String>(document).ok(),
        _ => None,
    };
    (
        &entry.key,
        text.map_or_else(|| entry.value.clone(), |text| Value::String(text.into())),
        entry.versionstamp,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_string_equals_only_the_same_string() {
        let get_value = |value| {
            let versionstamp = Versionstamp { sequence: 1, term: 1 };
            get_visible_fields(&Entry { key: Key::default(), value, versionstamp, expires_at_ms: None }).1
        };
        assert_eq!(get_value(Value::Json(r#""é\n""#.into())), get_value(Value::String("é\n".into())));
        assert_ne!(get_value(Value::Json("1".into())), get_value(Value::String("1".into())));
    }
}
