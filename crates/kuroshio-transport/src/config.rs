//! Configuration of a transport.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::net::SocketAddr;

use kuroshio_proto::{NodeId, ProtocolVersion};
use serde::{Deserialize, Serialize};

use crate::{NodeCredentials, TransportError};

/// The highest number of copies that follow the first transmission of a message.
pub(crate) const MAX_COPY_COUNT: usize = 3;

/// The parameters of [`crate::Transport::start`].
#[derive(Clone)]
pub struct TransportConfig {
    /// The local node. `credentials` must have been issued for it.
    pub node: NodeId,
    /// The address of both the TCP listener and the UDP socket. Port 0 selects a free port.
    pub listen_address: SocketAddr,
    /// The certificates and the private key.
    pub credentials: NodeCredentials,
    /// The versions of which a peer must offer one, in the order of preference.
    pub protocol_versions: Vec<ProtocolVersion>,
    /// A secret that is the same in every process of this node. Peers accept a stateless reset only with it.
    pub reset_secret: [u8; 32],
    /// The nodes that are refused from the start.
    pub revoked_peers: BTreeSet<NodeId>,
    /// The parameters of links between regions.
    pub redundancy: RedundancyConfig,
    /// The memory of the send queues of all peers together.
    pub max_queued_bytes: usize,
    /// Delay and loss to apply to packets between regions.
    pub emulation: Option<Emulation>,
}

/// The method that selects the number of copies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RedundancyMode {
    /// Starts at `copy_count`, then follows the loss that the receiver measures.
    Adaptive,
    /// Always uses `copy_count`. This gives constant bandwidth and full protection against the first
    /// outage after a period without loss. It is not the default because it sends about 35% more bytes
    /// under independent loss; use it where outages are rare and bandwidth is cheap. See
    /// `journal/decisions/transport-redundancy.md`.
    Fixed,
}

/// The parameters of links between regions.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RedundancyConfig {
    /// The method that selects the number of copies.
    pub mode: RedundancyMode,
    /// The number of copies after the first transmission: constant in fixed mode, initial otherwise.
    pub copy_count: usize,
    /// The lower bound of the adaptive copy count. 0 halves the bytes on a link without loss. It is not
    /// the default because every loss in the first second of a lossy period then costs a retry; use it
    /// where bandwidth is expensive. See `journal/decisions/transport-redundancy.md`.
    pub min_copy_count: usize,
    /// The earliest time of each copy after the first transmission. A copy survives a shorter outage.
    pub copy_delays_ms: [u64; MAX_COPY_COUNT],
    /// How long a copy waits for a packet that is sent anyway, before it is sent in its own packet. The first copy
    /// does not wait on a link that rarely sends within this time.
    pub piggyback_window_ms: u64,
    /// Whether the first copy of a message larger than a packet is replaced by Reed-Solomon parity.
    pub fragment_parity: bool,
    /// The largest UDP payload. Every path between regions must carry it without fragmentation. The default fits
    /// the smallest MTU of IPv6 and of common tunnels, 1,280 bytes.
    pub max_packet_bytes: u16,
}

impl Default for RedundancyConfig {
    fn default() -> Self {
        Self {
            mode: RedundancyMode::Adaptive,
            copy_count: 2,
            min_copy_count: 1,
            copy_delays_ms: [2, 22, 55],
            piggyback_window_ms: 7,
            fragment_parity: true,
            max_packet_bytes: 1232,
        }
    }
}

/// An emulated wide-area network, applied in-process to the packets of this node.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Emulation {
    /// The round-trip time from this node to each region, indexed by `RegionId`. This node adds half.
    /// A region without an element is not emulated.
    pub rtt_ms: Vec<f64>,
    /// The percentage of packets that are dropped.
    pub loss_percent: f64,
    /// 0 drops packets independently. Otherwise, outages of this length total `loss_percent` of the time.
    pub loss_burst_ms: f64,
    /// The bandwidth from this node to each region, behind a drop-tail queue of 100 ms.
    pub bandwidth_mbit_per_s: Option<f64>,
}

fn validate_value<T: Debug>(
    field: &'static str,
    value: T,
    is_valid: impl Fn(&T) -> bool,
    expected: &'static str,
) -> Result<(), TransportError> {
    if is_valid(&value) {
        return Ok(());
    }
    Err(TransportError::InvalidConfig { field, value: format!("{value:?}"), expected })
}

impl RedundancyConfig {
    /// Returns an error that names the first field outside its range.
    pub fn validate_ranges(&self) -> Result<(), TransportError> {
        validate_value("copy_count", self.copy_count, |&count| count <= MAX_COPY_COUNT, "0..=3")?;
        validate_value("min_copy_count", self.min_copy_count, |&count| count <= MAX_COPY_COUNT, "0..=3")?;
        validate_value(
            "copy_delays_ms",
            self.copy_delays_ms,
            |delays| delays.is_sorted() && delays.iter().all(|delay| (1..=500).contains(delay)),
            "ascending values in 1..=500",
        )?;
        validate_value("piggyback_window_ms", self.piggyback_window_ms, |&ms| ms <= 100, "0..=100")?;
        validate_value(
            "max_packet_bytes",
            self.max_packet_bytes,
            |bytes| (1200..=1472).contains(bytes),
            "1200..=1472",
        )
    }
}

impl Emulation {
    /// Returns an error that names the first field outside its range.
    pub fn validate_ranges(&self) -> Result<(), TransportError> {
        for &rtt_ms in &self.rtt_ms {
            validate_value("rtt_ms", rtt_ms, |ms| (0.0..=1000.0).contains(ms), "0..=1000")?;
        }
        validate_value("loss_percent", self.loss_percent, |loss| (0.0..=100.0).contains(loss), "0..=100")?;
        validate_value(
            "loss_burst_ms",
            self.loss_burst_ms,
            |ms| *ms == 0.0 || (0.1..=60_000.0).contains(ms),
            "0 or 0.1..=60000",
        )?;
        self.bandwidth_mbit_per_s.map_or(Ok(()), |bandwidth| {
            validate_value("bandwidth_mbit_per_s", bandwidth, |&rate| rate >= 0.1, "at least 0.1")
        })
    }
}
