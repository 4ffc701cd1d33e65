//! The time from a commit to its arrival at a remote subscriber, above half of the round trip.
//!
//! A bundle counts as committed half a round trip before its own client received the outcome. Both times come from the clock of
//! one worker, so the clocks of the nodes and of other workers have no effect.

use std::ops::Range;

use crate::history::{Record, RecordKind};
use crate::plan::{Plan, Target, TransactionId};
use crate::report::latency::Latencies;
use crate::run::RunContext;

/// One sequence number in this many is a sample.
const SAMPLE_INTERVAL: u32 = 7;

/// The last sequence number of a page, or that of a commit, with its time.
pub type TimedSequence = (u64, u64);

pub fn get_one_way_us(plan: &Plan, Target { database, client_region }: Target) -> u64 {
    (plan.topology.rtt_ms[client_region][plan.get_home_region(database)] * 500.0) as u64
}

/// Returns the sampled commits among the `records` of one database whose outcomes arrived within `ticks`.
pub fn sample_commits(context: &RunContext, records: &[Record], ticks: &Range<u32>) -> Vec<TimedSequence> {
    let samples = records.iter().filter(|record| {
        record.kind == RecordKind::Committed
            && record.sequence % SAMPLE_INTERVAL == 0
            && ticks.contains(&record.interval.end_tick)
    });
    let estimate_commit = |record: &Record| {
        let target = context.plan.derive_transaction(TransactionId(record.subject)).target;
        let outcome_us = context.clock.convert_to_us(record.interval.end_tick);
        (record.sequence.into(), outcome_us.saturating_sub(get_one_way_us(&context.plan, target)))
    };
    samples.map(estimate_commit).collect()
}

/// Records the delay of each of `commits` at a subscriber that has received `pages`.
pub fn record_delays(
    commits: &[TimedSequence],
    pages: &[TimedSequence],
    one_way_us: u64,
    delays: &mut Latencies,
) {
    for &(sequence, commit_us) in commits {
        match pages.get(pages.partition_point(|&(last_sequence, _)| last_sequence < sequence)) {
            Some(&(_, arrival_us)) => {
                delays.record_latency(arrival_us.saturating_sub(commit_us + one_way_us), 1)
            }
            None => delays.record_unanswered(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_that_of_the_page_with_the_event_and_a_missing_event_is_unanswered() {
        let mut delays = Latencies::default();
        let commits = [(14, 100_000), (21, 110_000)];
        record_delays(&commits, &[(13, 176_000), (14, 195_000), (20, 400_000)], 75_000, &mut delays);
        assert_eq!((delays.count_samples(), delays.get_answered_quantile_ms(1.0).round()), (2, 20.0));
        assert!(delays.get_quantile_ms(1.0) > 1000.0);
    }
}
