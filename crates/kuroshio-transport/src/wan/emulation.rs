//! An emulated wide-area network on the send path. Performs no I/O.
//!
//! Each destination region has one path: a bandwidth limit with a drop-tail queue, then loss, then a
//! constant delay. A packet is never released before its due time, and a path never reorders packets.
//! Outages have a constant length, and the intervals between them are exponentially distributed.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use kuroshio_proto::RegionId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::socket::Packet;
use crate::Emulation;

const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
/// The IPv4 and UDP headers, which count toward the bandwidth limit.
const PACKET_OVERHEAD_BYTES: usize = 28;

struct Path {
    delay: Duration,
    /// The time at which the bottleneck has transmitted all accepted packets.
    busy_until: Instant,
    /// The end of the current or next outage, in seconds since `Emulator::started_at`.
    outage_end_s: f64,
    packets: VecDeque<(Instant, Packet)>,
}

pub(super) struct Emulator {
    paths: Vec<Path>,
    loss_fraction: f64,
    outage_s: f64,
    bytes_per_s: Option<f64>,
    started_at: Instant,
    random: SmallRng,
}

impl Emulator {
    pub fn new(now: Instant, config: &Emulation, seed: u64) -> Self {
        let create_path = |rtt_ms: &f64| Path {
            delay: Duration::from_secs_f64(rtt_ms / 2000.0),
            busy_until: now,
            outage_end_s: 0.0,
            packets: VecDeque::new(),
        };
        Self {
            paths: config.rtt_ms.iter().map(create_path).collect(),
            loss_fraction: config.loss_percent / 100.0,
            outage_s: config.loss_burst_ms / 1000.0,
            bytes_per_s: config.bandwidth_mbit_per_s.map(|mbit_per_s| mbit_per_s * 1e6 / 8.0),
            started_at: now,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// Delays or drops `packet`. Returns it if the path to `region` is not emulated.
    pub fn submit_packet(&mut self, now: Instant, region: RegionId, packet: Packet) -> Option<Packet> {
        let Some(path) = self.paths.get_mut(usize::from(region.0)) else { return Some(packet) };
        path.busy_until = path.busy_until.max(now);
        if let Some(bytes_per_s) = self.bytes_per_s {
            if path.busy_until > now + MAX_QUEUE_DELAY {
                return None;
            }
            let wire_bytes = packet.payload.len() + PACKET_OVERHEAD_BYTES;
            path.busy_until += Duration::from_secs_f64(wire_bytes as f64 / bytes_per_s);
        }
        let is_lost = if self.outage_s == 0.0 || self.loss_fraction == 0.0 {
            self.random.random_bool(self.loss_fraction)
        } else {
            let time_s = (path.busy_until - self.started_at).as_secs_f64();
            let mean_interval_s = self.outage_s * (1.0 - self.loss_fraction) / self.loss_fraction;
            while path.outage_end_s <= time_s {
                let interval_s = -mean_interval_s * (1.0 - self.random.random::<f64>()).ln();
                path.outage_end_s += interval_s + self.outage_s;
            }
            time_s >= path.outage_end_s - self.outage_s
        };
        if !is_lost {
            path.packets.push_back((path.busy_until + path.delay, packet));
        }
        None
    }

    /// Appends the packets that are due at `now` to `output`.
    pub fn release_packets(&mut self, now: Instant, output: &mut Vec<Packet>) {
        for path in &mut self.paths {
            while let Some((_, packet)) = path.packets.pop_front_if(|(due_at, _)| *due_at <= now) {
                output.push(packet);
            }
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.paths.iter().filter_map(|path| Some(path.packets.front()?.0)).min()
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    fn build_packet() -> Packet {
        Packet {
            destination: ([127, 0, 0, 1], 1).into(),
            source_ip: None,
            payload: vec![0; 1000 - PACKET_OVERHEAD_BYTES],
        }
    }

    /// Submits one packet per millisecond, and returns whether each was accepted.
    fn submit_packets(config: &Emulation, packet_count: u64) -> Vec<bool> {
        let start = Instant::now();
        let mut emulator = Emulator::new(start, &Emulation { rtt_ms: vec![0.0], ..config.clone() }, 1);
        let submit_packet = |index| {
            emulator.submit_packet(start + Duration::from_millis(index), RegionId(0), build_packet());
            emulator.paths[0].packets.pop_front().is_some()
        };
        (0..packet_count).map(submit_packet).collect()
    }

    #[test]
    fn releases_a_packet_after_half_of_the_round_trip() {
        let start = Instant::now();
        let mut emulator =
            Emulator::new(start, &Emulation { rtt_ms: vec![0.0, 125.0], ..Default::default() }, 1);
        assert!(emulator.submit_packet(start, RegionId(1), build_packet()).is_none());
        assert!(emulator.submit_packet(start, RegionId(2), build_packet()).is_some());
        let due_at = start + Duration::from_micros(62_500);
        assert_eq!(emulator.get_next_deadline(), Some(due_at));
        let mut output = Vec::new();
        emulator.release_packets(due_at - Duration::from_nanos(1), &mut output);
        assert_eq!(output.len(), 0);
        emulator.release_packets(due_at, &mut output);
        assert_eq!(output.len(), 1);
    }

    #[test]
    fn drops_the_configured_fraction_independently_or_in_outages() {
        for (loss_burst_ms, expected_run_length) in [(0.0, 1.0..1.1), (20.0, 19.5..21.0)] {
            let results = submit_packets(
                &Emulation { loss_percent: 3.0, loss_burst_ms, ..Default::default() },
                1_000_000,
            );
            let lost_count = results.iter().filter(|&&is_accepted| !is_accepted).count();
            let run_count = results.chunk_by(bool::eq).filter(|run| !run[0]).count();
            assert!((27_000..33_000).contains(&lost_count), "lost_count is {lost_count}");
            assert!(
                expected_run_length.contains(&(lost_count as f64 / run_count as f64)),
                "run_count is {run_count}"
            );
        }
        let total_loss = Emulation { loss_percent: 100.0, loss_burst_ms: 20.0, ..Default::default() };
        assert!(!submit_packets(&total_loss, 1000).contains(&true));
    }

    #[test]
    fn limits_the_bandwidth() {
        let results =
            submit_packets(&Emulation { bandwidth_mbit_per_s: Some(4.0), ..Default::default() }, 10_000);
        // Half of the offered 8 Mbit/s, plus a full queue.
        assert_eq!(results.iter().filter(|&&is_accepted| is_accepted).count(), 5050);
    }
}
