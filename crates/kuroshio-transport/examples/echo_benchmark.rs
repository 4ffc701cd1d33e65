//! Measures latency, packets and CPU of request/reply traffic in a mesh of transports on loopback.
//!
//! Each node has its own thread and single-threaded runtime. It sends requests to uniformly random peers
//! with exponential intervals (checked every millisecond), and answers each request immediately. Nothing
//! is retried, so an unanswered request counts as an infinite latency. CPU is that of the whole process,
//! including load generation and emulation.

use std::sync::{Arc, Barrier, OnceLock};
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use clap::Parser;
use hdrhistogram::Histogram;
use kuroshio_proto::{NodeId, RegionId};
use kuroshio_transport::{
    ClusterAuthority, Emulation, MessageHandler, Priority, RedundancyConfig, Transport, TransportConfig,
};
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::time::{ClockId, clock_gettime};

const REPLY_BYTES: usize = 60;
const CONNECT_DURATION: Duration = Duration::from_secs(2);
const DRAIN_DURATION: Duration = Duration::from_millis(1500);
const UNANSWERED_LATENCY_US: u64 = 1 << 40;
const KIND_REQUEST: u8 = 0;
const KIND_REPLY: u8 = 1;

#[derive(Parser)]
struct Arguments {
    /// With 1 region, the nodes use TCP. Otherwise each node sends to the nodes of the other regions.
    #[arg(long, default_value_t = 9)]
    regions: u16,
    #[arg(long, default_value_t = 3)]
    nodes_per_region: u16,
    /// Requests per second of all nodes together. 0 measures idle links.
    #[arg(long, default_value_t = 50_000.0)]
    rate: f64,
    #[arg(long, default_value_t = 300)]
    request_bytes: usize,
    #[arg(long, default_value_t = 150.0)]
    rtt_ms: f64,
    #[arg(long, default_value_t = 1.0)]
    loss_percent: f64,
    #[arg(long, default_value_t = 0.0)]
    loss_burst_ms: f64,
    #[arg(long)]
    bandwidth_mbit_per_s: Option<f64>,
    /// A `RedundancyConfig` in TOML, such as 'mode = "fixed"'.
    #[arg(long, default_value = "", value_parser = |text: &str| toml::from_str::<RedundancyConfig>(text))]
    redundancy: RedundancyConfig,
    #[arg(long, default_value_t = 2)]
    warm_up_s: u64,
    #[arg(long, default_value_t = 10)]
    duration_s: u64,
}

struct EchoNode {
    transport: OnceLock<Transport>,
    /// The start of the measurement. A message carries its send time relative to it; 0 means earlier.
    measured_from: Instant,
    latencies_us: Mutex<Histogram<u64>>,
}

fn build_message(kind: u8, sent_at_us: u64, length: usize) -> Bytes {
    let mut message = Vec::with_capacity(length);
    message.put_u8(kind);
    message.put_u64(sent_at_us);
    let header_bytes = message.len();
    message.resize(length.max(header_bytes), 0);
    // The transport would compress zeros.
    rand::fill(&mut message[header_bytes..]);
    message.into()
}

impl MessageHandler for EchoNode {
    fn handle_messages(&self, from: NodeId, messages: Vec<Bytes>) {
        let mut replies = Vec::new();
        for mut message in messages {
            match (message.get_u8(), message.get_u64()) {
                (KIND_REQUEST, sent_at_us) => {
                    replies.push(build_message(KIND_REPLY, sent_at_us, REPLY_BYTES))
                }
                (_, 0) => {}
                (_, sent_at_us) => *self.latencies_us.lock() += self.get_time_us() - sent_at_us,
            }
        }
        if !replies.is_empty() {
            self.transport.wait().send_messages(from, Priority::Normal, replies);
        }
    }

    fn handle_disconnect(&self, peer: NodeId) {
        let error = self.transport.wait().get_link_status(peer).and_then(|link| link.last_error);
        eprintln!("disconnected from {peer} after {} us of measurement: {error:?}", self.get_time_us());
    }
}

#[derive(Default)]
struct Counts {
    request_count: u64,
    refused_count: u64,
    packet_count: u64,
    sent_bytes: u64,
}

impl EchoNode {
    fn get_time_us(&self) -> u64 {
        self.measured_from.elapsed().as_micros() as u64
    }

    /// Sends requests until `end`, and returns the counts of that period.
    async fn generate_load(&self, peers: &[NodeId], rate: f64, request_bytes: usize, end: Instant) -> Counts {
        let transport = self.transport.wait();
        let sum_links = || {
            let links = transport.list_links().into_iter();
            links.fold((0, 0), |sum, (_, link)| (sum.0 + link.sent_packet_count, sum.1 + link.sent_bytes))
        };
        let before = sum_links();
        let mut counts = Counts::default();
        let mut random = rand::rng();
        let mut next_request_at = Instant::now();
        while rate > 0.0 && next_request_at < end {
            if next_request_at > Instant::now() {
                tokio::time::sleep_until(next_request_at.into()).await;
            }
            next_request_at += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / rate);
            let peer = *peers.choose(&mut random).expect("the mesh has at least two nodes");
            if transport.get_link_status(peer).is_some_and(|link| link.is_congested) {
                counts.refused_count += 1;
            } else {
                counts.request_count += 1;
                let request = build_message(KIND_REQUEST, self.get_time_us(), request_bytes);
                transport.send_messages(peer, Priority::Normal, vec![request]);
            }
        }
        tokio::time::sleep_until(end.into()).await;
        let after = sum_links();
        Counts { packet_count: after.0 - before.0, sent_bytes: after.1 - before.1, ..counts }
    }
}

fn read_cpu_time_at(time: Instant) -> Duration {
    std::thread::sleep(time.saturating_duration_since(Instant::now()));
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

struct Mesh {
    arguments: Arguments,
    authority: ClusterAuthority,
    nodes: Vec<NodeId>,
    addresses: Mutex<Vec<(NodeId, String)>>,
    startup: Barrier,
    measured_from: Instant,
    measured_until: Instant,
}

impl Mesh {
    #[tokio::main(flavor = "current_thread")]
    async fn run_node(&self, node: NodeId) -> (Counts, Histogram<u64>) {
        let arguments = &self.arguments;
        let config = TransportConfig {
            node,
            listen_address: ([127, 0, 0, 1], 0).into(),
            credentials: self.authority.issue_node_credentials(node).expect("certificate generation failed"),
            redundancy: arguments.redundancy.clone(),
            max_queued_bytes: 128 << 20,
            protocol_versions: vec![kuroshio_proto::ProtocolVersion::LATEST],
            reset_secret: rand::random(),
            revoked_peers: Default::default(),
            emulation: Some(Emulation {
                rtt_ms: vec![arguments.rtt_ms; arguments.regions.into()],
                loss_percent: arguments.loss_percent,
                loss_burst_ms: arguments.loss_burst_ms,
                bandwidth_mbit_per_s: arguments.bandwidth_mbit_per_s,
            }),
        };
        let latencies_us = Mutex::new(Histogram::new(4).expect("4 significant digits are supported"));
        let echo = Arc::new(EchoNode {
            transport: OnceLock::new(),
            measured_from: self.measured_from,
            latencies_us,
        });
        let transport =
            echo.transport.get_or_init(|| Transport::start(config, echo.clone()).expect("startup failed"));
        self.addresses.lock().push((node, transport.get_local_address().to_string()));
        self.startup.wait();

        let mut peers = Vec::new();
        for (peer, address) in self.addresses.lock().clone() {
            if peer != node && (arguments.regions == 1 || peer.get_region() != node.get_region()) {
                transport.set_peer_address(peer, address);
                transport.keep_link_warm(peer);
                peers.push(peer);
            }
        }
        tokio::time::sleep(CONNECT_DURATION).await;
        let rate = arguments.rate / self.nodes.len() as f64;
        echo.generate_load(&peers, rate, arguments.request_bytes, self.measured_from).await;
        let counts = echo.generate_load(&peers, rate, arguments.request_bytes, self.measured_until).await;
        tokio::time::sleep(DRAIN_DURATION).await;
        (counts, echo.latencies_us.lock().clone())
    }

    fn print_report(&self, results: &[(Counts, Histogram<u64>)], cpu_time: Duration) {
        let sum_counts =
            |select: fn(&Counts) -> u64| results.iter().map(|(counts, _)| select(counts)).sum::<u64>();
        let request_count = sum_counts(|counts| counts.request_count);
        let core_count = cpu_time.as_secs_f64() / self.arguments.duration_s as f64;
        print!("cpu_per_node={:.2}%", 100.0 * core_count / self.nodes.len() as f64);
        if request_count > 0 {
            let mut latencies_us: Histogram<u64> =
                results.iter().map(|(_, histogram)| histogram.clone()).sum();
            let unanswered_count = request_count.saturating_sub(latencies_us.len());
            latencies_us.record_n(UNANSWERED_LATENCY_US, unanswered_count).expect("the histogram resizes");
            let rtt_ms = if self.arguments.regions == 1 { 0.0 } else { self.arguments.rtt_ms };
            let [p50, p99, p999] =
                [0.5, 0.99, 0.999].map(|quantile| match latencies_us.value_at_quantile(quantile) {
                    UNANSWERED_LATENCY_US.. => f64::INFINITY,
                    latency_us => latency_us as f64 / 1000.0 - rtt_ms,
                });
            let divide_by_requests = |count: u64| count as f64 / request_count as f64;
            let refused_count = sum_counts(|counts| counts.refused_count);
            print!(
                " excess_ms={p50:.1}/{p99:.1}/{p999:.1} unanswered={:.3}% refused={:.1}% \
                 per_request: packets={:.2} bytes={:.0} cpu_us={:.1}",
                100.0 * divide_by_requests(unanswered_count),
                100.0 * refused_count as f64 / (refused_count + request_count) as f64,
                divide_by_requests(sum_counts(|counts| counts.packet_count)),
                divide_by_requests(sum_counts(|counts| counts.sent_bytes)),
                divide_by_requests(cpu_time.as_micros() as u64),
            );
        }
        println!();
    }
}

fn main() {
    let arguments = Arguments::parse();
    let list_region =
        |region| (0..arguments.nodes_per_region).map(move |index| NodeId::new(RegionId(region), index));
    let nodes: Vec<_> = (0..arguments.regions).flat_map(list_region).collect();
    let measured_from = Instant::now() + CONNECT_DURATION + Duration::from_secs(arguments.warm_up_s);
    let mesh = &Mesh {
        authority: ClusterAuthority::generate().expect("certificate generation failed"),
        addresses: Mutex::default(),
        startup: Barrier::new(nodes.len()),
        measured_from,
        measured_until: measured_from + Duration::from_secs(arguments.duration_s),
        nodes,
        arguments,
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            mesh.nodes.iter().map(|&node| scope.spawn(move || mesh.run_node(node))).collect();
        let cpu_time_before = read_cpu_time_at(mesh.measured_from);
        let cpu_time = read_cpu_time_at(mesh.measured_until) - cpu_time_before;
        let results: Vec<_> =
            threads.into_iter().map(|thread| thread.join().expect("a node panicked")).collect();
        mesh.print_report(&results, cpu_time);
    });
}
