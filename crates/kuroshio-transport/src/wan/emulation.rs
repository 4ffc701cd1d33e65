//! An emulated wide-area network. Performs no I/O.
//!
//! Each remote region has one path. The sender applies a bandwidth limit with a drop-tail queue, and then loss. The
//! receiver adds a constant delay from the packet's arrival in the kernel, so that a packet waits for one event loop
//! after its due time, as on a real network. A packet is never released early, and a path never reorders packets.
//! Outages have a constant length, and the intervals between them are exponentially distributed.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant, SystemTime};

use foldhash::HashMap;
use kuroshio_proto::RegionId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::endpoint::parse_initiator;
use super::socket::{Packet, ReceivedPacket};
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
    received_packets: VecDeque<(Instant, ReceivedPacket)>,
}

pub(super) struct Emulator {
    paths: Vec<Path>,
    peer_regions: HashMap<SocketAddr, RegionId>,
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
            received_packets: VecDeque::new(),
        };
        Self {
            paths: config.rtt_ms.iter().map(create_path).collect(),
            peer_regions: HashMap::default(),
            loss_fraction: config.loss_percent / 100.0,
            outage_s: config.loss_burst_ms / 1000.0,
            bytes_per_s: config.bandwidth_mbit_per_s.map(|mbit_per_s| mbit_per_s * 1e6 / 8.0),
            started_at: now,
            random: SmallRng::seed_from_u64(seed),
        }
    }

    /// Queues or drops `packet`. Returns it if the path to `region` is not emulated.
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
            path.packets.push_back((path.busy_until, packet));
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

    /// Records the region of the peer at `address`.
    pub fn record_peer(&mut self, address: SocketAddr, region: RegionId) {
        if usize::from(region.0) < self.paths.len() {
            self.peer_regions.insert(address, region);
        }
    }

    /// Replaces the newly received `packets` by those that are due at `now`, when the wall clock shows `wall_time`.
    pub fn delay_received_packets(
        &mut self,
        now: Instant,
        wall_time: SystemTime,
        packets: &mut Vec<ReceivedPacket>,
    ) {
        if self.paths.is_empty() {
            return;
        }
        for packet in std::mem::take(packets) {
            let region = self.peer_regions.get(&packet.source).copied();
            let region = region.or_else(|| Some(parse_initiator(&packet.payload)?.get_region()));
            let Some(path) = region.and_then(|region| self.paths.get_mut(usize::from(region.0))) else {
                packets.push(packet);
                continue;
            };
            let age = packet.arrived_at.and_then(|arrived_at| wall_time.duration_since(arrived_at).ok());
            path.received_packets
                .push_back((now + path.delay.saturating_sub(age.unwrap_or_default()), packet));
        }
        for path in &mut self.paths {
            while let Some((_, packet)) = path.received_packets.pop_front_if(|(due_at, _)| *due_at <= now) {
                packets.push(packet);
            }
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let send_times = self.paths.iter().filter_map(|path| Some(path.packets.front()?.0));
        send_times.chain(self.paths.iter().filter_map(|path| Some(path.received_packets.front()?.0))).min()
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
        let mut sent_packets = Vec::new();
        emulator.release_packets(start, &mut sent_packets);
        assert_eq!(sent_packets.len(), 1);

        // The packets are read 4 ms after their arrival, and only the first is from an emulated region.
        let (wall_start, read_delay) = (SystemTime::UNIX_EPOCH, Duration::from_millis(4));
        let receive_packet = |region| {
            let source = ([127, 0, 0, 1], region).into();
            emulator.record_peer(source, RegionId(region));
            ReceivedPacket {
                source,
                destination_ip: None,
                arrived_at: Some(wall_start),
                payload: [0; 30][..].into(),
            }
        };
        let mut packets = Vec::from([1, 2].map(receive_packet));
        let mut release_ports = |now| {
            emulator.delay_received_packets(now, wall_start + (now - start), &mut packets);
            (
                packets.drain(..).map(|packet| packet.source.port()).collect::<Vec<_>>(),
                emulator.get_next_deadline(),
            )
        };
        let due_at = start + Duration::from_micros(62_500);
        assert_eq!(release_ports(start + read_delay), (vec![2], Some(due_at)));
        assert_eq!(release_ports(due_at - Duration::from_nanos(1)), (vec![], Some(due_at)));
        assert_eq!(release_ports(due_at), (vec![1], None));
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
