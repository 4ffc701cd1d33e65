//! Decides whether this node is slower than the others of its region.
//!
//! Each *round* queries two of them, through the event loops and the connections that requests use. Its sample is the time
//! from the planned start of the round to the first answer. So it includes this node's pauses and the delays of its network,
//! but not those of one slow peer. The node is slow once its samples have been late for long enough, unless most peers report
//! late samples too, or its own work explains them. `journal/decisions/slow-nodes.md` has the alternatives.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;

use kuroshio_catalog::Topology;
use kuroshio_proto::{NodeId, Now, codec};
use kuroshio_replica::{MessagePriority, NodeSpeed, Slowness};
use kuroshio_routing::{ServiceId, encode_service_message};
use serde::{Deserialize, Serialize};

use crate::{NodeCore, Outputs, ShardInput};

/// A node that is not in doubt has one round per this many messages and requests, within the range of the interval.
const INPUTS_PER_ROUND: u64 = 100;
const MIN_ROUND_INTERVAL_US: u64 = 50_000;
const MAX_ROUND_INTERVAL_US: u64 = 500_000;
const DOUBTFUL_ROUND_INTERVAL_US: u64 = 25_000;
/// Between rounds, a timer of this interval finds every pause of 100 ms. An idle node needs it too, because its peers
/// compare themselves with it.
const PAUSE_CHECK_INTERVAL_US: u64 = 70_000;
const QUERIED_PEER_COUNT: usize = 2;
const LATE_SAMPLE_US: u64 = 25_000;
/// A late sample adds its duration to the lateness, up to this limit, so one long pause does not make a node slow.
const MAX_SAMPLE_WEIGHT_US: u64 = 150_000;
/// The other samples subtract their interval, divided by this. A node that is late for a sixth of the time breaks even.
const RECOVERY_DIVISOR: u64 = 5;
/// The node is slow from this lateness until it has returned to 0.
const SLOW_LATENESS_US: u64 = 400_000;
/// From this lateness, a node tells its peers for that duration that it is late. Any node has single late samples.
const REPORTED_LATENESS_US: u64 = 70_000;
const LATE_REPORT_DURATION_US: u64 = 1_000_000;
/// A common cause of late samples has reached the other nodes after this time.
const COMMON_CAUSE_DELAY_US: u64 = 200_000;
/// The time constant of the samples' moving average.
const MEAN_DELAY_WINDOW_US: u64 = 500_000;
const SUSTAINED_DELAY_WINDOW_US: u64 = 1_000_000;
/// The duration of `Slowness::Recent`. It doubles if the slowness returns within `RELAPSE_INTERVAL_US`.
const MIN_PROBATION_US: u64 = 10_000_000;
const MAX_PROBATION_US: u64 = 60_000_000;
const RELAPSE_INTERVAL_US: u64 = 300_000_000;
/// The node is saturated while an event loop or all cores are this busy with its own work, over at least that window.
const SATURATED_PERCENT: u64 = 75;
const CPU_WINDOW_US: u64 = 200_000;
/// It stays saturated for this long after such a window, because a queue outlasts the gaps between them.
const SATURATION_HOLD_US: u64 = 1_000_000;
/// A query and its answer wait for at most this many passes over the run queue, and the timer of a round for one.
const PASSES_PER_SAMPLE: u64 = 8;
/// The sync time is the lowest mean of this many rounds with syncs, and is unknown after this time without one.
const SYNC_ROUND_COUNT: usize = 3;
const MAX_SYNC_AGE_US: u64 = 30_000_000;

/// The host's counters since the start of the process.
#[derive(Debug, Clone, Default)]
pub struct HostUsage {
    /// The CPU time of the process divided by its number of cores, and then that of each event loop.
    pub cpu_times_us: Vec<u64>,
    /// The number of completed syncs of the log.
    pub sync_count: u64,
    /// Their total duration.
    pub sync_time_us: u64,
}

#[derive(Serialize, Deserialize)]
enum SpeedMessage {
    /// With `needs_comparison`, the recipient takes frequent samples too.
    Query { round_us: u64, needs_comparison: bool },
    /// `timely_age_us` is the age of the sender's last sample, unless it is late.
    Answer { round_us: u64, timely_age_us: Option<u64> },
}

#[derive(Default)]
pub(crate) struct SpeedMonitor {
    /// The other live nodes of the region. The first ones get the next queries.
    peers: Vec<NodeId>,
    round_count: u64,
    last_round_us: u64,
    next_round_us: Option<u64>,
    /// The time of the next call, at most `next_round_us`.
    next_check_us: u64,
    /// The time by which rounds start late. It follows a rise at once, and a fall as a moving average.
    timer_delay_us: u64,
    /// Its highest value for a round since the last sample. The answers to that round may arrive after those to a later one.
    unsampled_delay_us: u64,
    /// The planned start of the round of the last sample, and the time of its answer.
    sampled_round_us: u64,
    sample_us: u64,
    /// The time of each sample within `SUSTAINED_DELAY_WINDOW_US` of the last, and the moving average after it.
    mean_delays_us: VecDeque<(u64, u32)>,
    is_sample_late: bool,
    late_report_end_us: u64,
    comparison_end_us: u64,
    /// Like `lateness_us`, whatever the cause of the late samples.
    total_lateness_us: u64,
    lateness_us: u64,
    /// One bit for each of the latest answers, which is set if that peer was late.
    late_answer_bits: u8,
    /// The same for peers that had a timely sample well after `doubt_start_us`, at which `lateness_us` left 0.
    timely_answer_bits: u8,
    doubt_start_us: u64,
    is_slow: bool,
    /// The end of the last slowness, and the duration of the probation after it.
    recovery_us: u64,
    probation_us: u64,
    cpu_window: (u64, Vec<u64>),
    saturation_end_us: u64,
    sync_totals: (u64, u64),
    sync_means_us: [Option<u32>; SYNC_ROUND_COUNT],
    last_sync_us: u64,
}

impl SpeedMonitor {
    pub fn set_topology(&mut self, node: NodeId, topology: &Topology) {
        let records = topology.iter_region_nodes(node.get_region()).filter(|record| !record.is_dead);
        self.peers = records.map(|record| record.spec.id).filter(|&peer| peer != node).collect();
        self.peers.sort_by_key(|&peer| (peer < node, peer));
    }

    fn record_usage(&mut self, now_us: u64, usage: HostUsage) {
        let window_us = now_us - self.cpu_window.0;
        if window_us >= CPU_WINDOW_US {
            let is_saturated =
                (usage.cpu_times_us.iter().zip(&self.cpu_window.1)).any(|(end_us, &start_us)| {
                    end_us.saturating_sub(start_us) * 100 >= window_us * SATURATED_PERCENT
                });
            if is_saturated {
                self.saturation_end_us = now_us + SATURATION_HOLD_US;
            }
            self.cpu_window = (now_us, usage.cpu_times_us);
        }
        let (sync_count, sync_time_us) =
            std::mem::replace(&mut self.sync_totals, (usage.sync_count, usage.sync_time_us));
        if let Some(mean_us) = (usage.sync_time_us - sync_time_us).checked_div(usage.sync_count - sync_count)
        {
            self.sync_means_us.rotate_right(1);
            (self.sync_means_us[0], self.last_sync_us) =
                (Some(mean_us.try_into().unwrap_or(u32::MAX)), now_us);
        } else if now_us - self.last_sync_us >= MAX_SYNC_AGE_US {
            self.sync_means_us = Default::default();
        }
    }

    /// Returns whether a round is due. A late check makes it due, because sparse rounds could all miss repeated pauses.
    fn check_timer(&mut self, now_us: u64) -> bool {
        let Some(round_us) = &mut self.next_round_us else { return true };
        if now_us >= self.next_check_us + LATE_SAMPLE_US {
            *round_us = self.next_check_us;
        }
        self.next_check_us = (now_us + PAUSE_CHECK_INTERVAL_US).min(*round_us);
        now_us >= *round_us
    }

    /// Returns the planned start of the round, and the peers to query.
    fn start_round(&mut self, now_us: u64, input_count: u64) -> (u64, Vec<NodeId>) {
        let round_us = self.next_round_us.map_or(now_us, |round_us| round_us.min(now_us));
        let delay_us = now_us - round_us;
        self.timer_delay_us = delay_us.max((3 * self.timer_delay_us + delay_us) / 4);
        self.unsampled_delay_us = self.unsampled_delay_us.max(delay_us);
        let elapsed_us = now_us - std::mem::replace(&mut self.last_round_us, now_us);
        let is_doubtful = (self.lateness_us > 0 || delay_us >= LATE_SAMPLE_US) && !self.are_peers_late();
        let interval_us = match (is_doubtful || now_us < self.comparison_end_us) && !self.peers.is_empty() {
            true => DOUBTFUL_ROUND_INTERVAL_US,
            false => (elapsed_us * INPUTS_PER_ROUND / input_count.max(1))
                .clamp(MIN_ROUND_INTERVAL_US, MAX_ROUND_INTERVAL_US),
        };
        // Equal intervals could all end between the pauses of a periodic fault.
        self.round_count += 1;
        let next_round_us = now_us + interval_us * (75 + self.round_count * 31 % 51) / 100;
        self.next_round_us = Some(next_round_us);
        self.next_check_us = next_round_us.min(now_us + PAUSE_CHECK_INTERVAL_US);
        let peers = Vec::from_iter(self.peers.iter().copied().take(QUERIED_PEER_COUNT));
        self.peers.rotate_left(peers.len());
        (round_us, peers)
    }

    fn are_peers_late(&self) -> bool {
        self.late_answer_bits.count_ones() > u8::BITS / 2
    }

    fn get_mean_delay_us(&self) -> u32 {
        self.mean_delays_us.back().map_or(0, |&(_, mean_us)| mean_us)
    }

    fn record_delay(&mut self, now_us: u64, delay_us: u64, interval_us: u64) {
        let weight_us = interval_us.min(MEAN_DELAY_WINDOW_US);
        let sum =
            u64::from(self.get_mean_delay_us()) * (MEAN_DELAY_WINDOW_US - weight_us) + delay_us * weight_us;
        self.mean_delays_us.retain(|&(time_us, _)| time_us + SUSTAINED_DELAY_WINDOW_US > now_us);
        self.mean_delays_us.push_back((now_us, (sum / MEAN_DELAY_WINDOW_US).try_into().unwrap_or(u32::MAX)));
    }

    fn record_answer(&mut self, now_us: u64, round_us: u64, timely_age_us: Option<u64>) {
        self.late_answer_bits = self.late_answer_bits << 1 | u8::from(timely_age_us.is_none());
        if self.lateness_us == 0 {
            self.doubt_start_us = now_us;
        }
        let timely_sample_us = timely_age_us.and_then(|age_us| round_us.checked_sub(age_us));
        self.timely_answer_bits = self.timely_answer_bits << 1
            | u8::from(timely_sample_us >= Some(self.doubt_start_us + COMMON_CAUSE_DELAY_US));
        // An answer to an earlier process may name any time.
        if round_us <= self.sampled_round_us || round_us > self.last_round_us.min(now_us) {
            return;
        }
        let delay_us = (now_us - round_us).max(std::mem::take(&mut self.unsampled_delay_us));
        let interval_us = now_us.saturating_sub(self.sample_us);
        (self.sampled_round_us, self.sample_us) = (round_us, now_us);
        self.record_delay(now_us, delay_us, interval_us);
        let add_sample = |lateness_us: u64, is_late| match is_late {
            true => SLOW_LATENESS_US.min(lateness_us + delay_us.min(interval_us).min(MAX_SAMPLE_WEIGHT_US)),
            false => lateness_us.saturating_sub(interval_us / RECOVERY_DIVISOR),
        };
        self.is_sample_late = delay_us >= LATE_SAMPLE_US;
        self.total_lateness_us = add_sample(self.total_lateness_us, self.is_sample_late);
        if self.is_sample_late && self.total_lateness_us >= REPORTED_LATENESS_US {
            self.late_report_end_us = now_us + LATE_REPORT_DURATION_US;
        }
        let own_delay_us =
            if now_us < self.saturation_end_us { PASSES_PER_SAMPLE * self.timer_delay_us } else { 0 };
        self.lateness_us = match delay_us >= LATE_SAMPLE_US + own_delay_us {
            true if self.are_peers_late() && !self.is_slow => self.lateness_us / 2,
            is_late => add_sample(self.lateness_us, is_late),
        };
        if self.lateness_us == SLOW_LATENESS_US
            && !self.is_slow
            && self.timely_answer_bits.count_ones() >= u8::BITS / 2
        {
            tracing::warn!(
                delay_us,
                self.timer_delay_us,
                "this node is slower than the others of its region"
            );
            let is_relapse = now_us < self.recovery_us + RELAPSE_INTERVAL_US;
            self.probation_us =
                (2 * self.probation_us * u64::from(is_relapse)).clamp(MIN_PROBATION_US, MAX_PROBATION_US);
            self.is_slow = true;
        } else if self.lateness_us == 0 && self.is_slow {
            tracing::info!("this node is no longer slow");
            (self.is_slow, self.recovery_us) = (false, now_us);
        }
    }

    fn get_speed(&self, now_us: u64) -> NodeSpeed {
        let slowness = match self.is_slow {
            true => Slowness::Current,
            false if now_us < self.recovery_us + self.probation_us => Slowness::Recent,
            false => Slowness::Absent,
        };
        let sustained_delay_us = self.mean_delays_us.iter().map(|&(_, mean_us)| mean_us).min().unwrap_or(0);
        NodeSpeed {
            slowness,
            delay_us: self.get_mean_delay_us(),
            sustained_delay_us,
            sync_us: self.sync_means_us.into_iter().min().flatten(),
        }
    }
}

impl NodeCore {
    /// Returns the latest result of the node's comparison with the others of its region.
    pub fn get_node_speed(&self) -> NodeSpeed {
        self.node_speed.get_speed()
    }

    /// Starts a round of that comparison if one is due, and returns the monotonic time of the next call. An event loop must call it.
    pub fn run_speed_round(&self, now: Now, usage: HostUsage, outputs: &mut Outputs) -> u64 {
        let (mut monitor, now_us) = (self.speed_monitor.lock(), now.monotonic_us);
        if !monitor.check_timer(now_us) {
            return monitor.next_check_us;
        }
        monitor.record_usage(now_us, usage);
        let (round_us, peers) = monitor.start_round(now_us, self.input_count.swap(0, Ordering::Relaxed));
        let needs_comparison = !monitor.is_slow && monitor.lateness_us >= REPORTED_LATENESS_US;
        peers.into_iter().for_each(|peer| {
            send_speed_message(peer, &SpeedMessage::Query { round_us, needs_comparison }, outputs)
        });
        self.publish_speed(monitor.get_speed(now_us), outputs);
        monitor.next_check_us
    }

    pub(crate) fn handle_speed_message(
        &self,
        now: Now,
        sender: NodeId,
        message: &[u8],
        outputs: &mut Outputs,
    ) {
        let (mut monitor, now_us) = (self.speed_monitor.lock(), now.monotonic_us);
        match codec::decode(message) {
            Ok(SpeedMessage::Query { round_us, needs_comparison }) => {
                if needs_comparison {
                    monitor.comparison_end_us = now_us + MAX_ROUND_INTERVAL_US;
                }
                let timely_age_us = (!monitor.is_sample_late && now_us >= monitor.late_report_end_us)
                    .then(|| now_us.saturating_sub(monitor.sampled_round_us));
                send_speed_message(sender, &SpeedMessage::Answer { round_us, timely_age_us }, outputs);
            }
            Ok(SpeedMessage::Answer { round_us, timely_age_us }) => {
                monitor.record_answer(now_us, round_us, timely_age_us);
                // Whatever their cause, late samples show that the node has no spare time for repairs.
                if monitor.is_sample_late {
                    self.budget.get_bulk_rate().record_lateness(now_us);
                }
                self.publish_speed(monitor.get_speed(now_us), outputs);
            }
            Err(_) => {}
        }
    }

    fn publish_speed(&self, speed: NodeSpeed, outputs: &mut Outputs) {
        let previous = self.node_speed.replace_speed(speed);
        if (previous.slowness, previous.is_starved()) != (speed.slowness, speed.is_starved()) {
            // Quiescent leaders need a turn to notice.
            self.broadcast_shard_input(|| ShardInput::from_call(|_, _| {}), outputs);
        }
    }
}

fn send_speed_message(peer: NodeId, message: &SpeedMessage, outputs: &mut Outputs) {
    let message = encode_service_message(ServiceId::Speed, &codec::encode(message));
    outputs.send_message(peer, MessagePriority::Control, message);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs 5 s of rounds that start `timer_delay_us` late, and that timely peers answer after `round_trip_us`.
    fn run_rounds(cpu_percent: u64, timer_delay_us: u64, round_trip_us: u64) -> Slowness {
        let (mut monitor, mut now_us) = (SpeedMonitor { peers: vec![NodeId(1)], ..Default::default() }, 0);
        while now_us < 5_000_000 {
            now_us = now_us.max(monitor.next_round_us.unwrap_or(0) + timer_delay_us);
            let usage = HostUsage { cpu_times_us: vec![now_us * cpu_percent / 100], ..Default::default() };
            monitor.record_usage(now_us, usage);
            let (round_us, _) = monitor.start_round(now_us, 1_000);
            monitor.record_answer(now_us + round_trip_us, round_us, Some(0));
        }
        monitor.get_speed(now_us).slowness
    }

    #[test]
    fn pause_between_sparse_rounds_starts_a_late_round() {
        let pause_starts_us = (200_000..500_000).step_by(5_000);
        for (pause_start_us, input_count) in
            pause_starts_us.flat_map(|start_us| [(start_us, 50), (start_us, 0)])
        {
            let mut monitor = SpeedMonitor { peers: vec![NodeId(1)], ..Default::default() };
            monitor.start_round(200_000, input_count);
            while monitor.next_check_us < pause_start_us {
                assert!(!monitor.check_timer(monitor.next_check_us));
            }
            let now_us = pause_start_us + 100_000;
            assert!(monitor.check_timer(now_us));
            let delay_us = now_us - monitor.start_round(now_us, 50).0;
            assert!(delay_us >= LATE_SAMPLE_US, "delay_us is {delay_us} at pause_start_us {pause_start_us}");
        }
    }

    #[test]
    fn late_round_counts_if_a_later_one_is_answered_first() {
        let mut monitor = SpeedMonitor { peers: vec![NodeId(1)], ..Default::default() };
        monitor.start_round(200_000, 1_000);
        monitor.start_round(monitor.next_round_us.unwrap() + 80_000, 1_000);
        let (round_us, _) = monitor.start_round(monitor.next_round_us.unwrap(), 1_000);
        monitor.record_answer(round_us + 1_000, round_us, Some(0));
        assert!(monitor.late_report_end_us > round_us);
    }

    /// Each round starts 60 ms late and is answered after 300 ms, and only every third CPU window is saturated.
    #[test]
    fn sudden_load_with_uneven_cpu_windows_is_no_slowness() {
        let mut monitor = SpeedMonitor { peers: vec![NodeId(1)], ..Default::default() };
        let mut cpu_time_us = 0;
        for round_index in 0..20 {
            let now_us = 360_000 * (round_index + 1);
            cpu_time_us += if round_index % 3 == 1 { 360_000 } else { 240_000 };
            monitor.record_usage(now_us, HostUsage { cpu_times_us: vec![cpu_time_us], ..Default::default() });
            if round_index > 0 {
                monitor.next_round_us = Some(now_us - 60_000);
                let (round_us, _) = monitor.start_round(now_us, 1_000);
                monitor.record_answer(round_us + 300_000, round_us, Some(0));
            }
            assert_eq!(monitor.lateness_us, 0, "round_index is {round_index}");
        }
    }

    #[test]
    fn saturation_explains_a_long_run_queue_and_not_a_slow_network() {
        assert_eq!(run_rounds(95, 20_000, 40_000), Slowness::Absent);
        assert_eq!(run_rounds(30, 20_000, 40_000), Slowness::Current);
        assert_eq!(run_rounds(95, 2_000, 60_000), Slowness::Current);
    }
}
