//! The time from a commit to its arrival at a remote subscriber, above half of the round trip.
//!
//! A bundle counts as committed half a round trip before its own client received the outcome. Both times come from the clock of
//! one worker, so the clocks of the nodes and of other workers have no effect.

use crate::plan::{Plan, Target};
use crate::report::latency::Latencies;

/// One sequence number in this many is a sample.
pub const SAMPLE_INTERVAL: u32 = 31;

/// The last sequence number of a page, or that of a commit, with its time.
pub type TimedSequence = (u64, u64);

pub fn get_one_way_us(plan: &Plan, Target { database, client_region }: Target) -> u64 {
    (plan.topology.rtt_ms[client_region][plan.get_home_region(database)] * 500.0) as u64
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
