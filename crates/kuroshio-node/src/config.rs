//! The configuration file of a node. `deploy/node.toml` explains every field.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kuroshio_catalog::ClusterSpec;
use kuroshio_gateway::KvWritePolicy;
use kuroshio_placement::PlacementConfig;
use kuroshio_proto::ProtocolVersion;
use kuroshio_routing::{ReadOffloadConfig, RouterConfig};
use kuroshio_transport::{Emulation, RedundancyConfig};
use serde::{Deserialize, Serialize};

use crate::file_sync::read_synced_file;
use crate::files::{parse_toml_file, parse_versioned_file};

/// The smallest `memory_mib` that a node can keep under load.
pub const MIN_MEMORY_MIB: usize = 512;
/// 16 TiB. A larger value is in another unit.
const MAX_MEMORY_MIB: usize = 1 << 24;
const MAX_WORKER_THREAD_COUNT: usize = 1024;
/// With longer ticks, a query between two nodes would be late enough to mark them as slow.
const MAX_TICK_US: u64 = 8_000;

/// The settings of one node. Relative paths start at the directory of the configuration file.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The node's name in the cluster specification.
    pub name: String,
    /// The random id that `init` gave the cluster.
    pub cluster_id: String,
    /// The cluster specification that `init` wrote.
    pub spec_file: PathBuf,
    /// The directory of the log and the state store.
    pub data_directory: PathBuf,
    /// The directory of the files by which the node recognizes an old `data_directory`. It belongs on another disk.
    #[serde(default = "get_default_watermark_directory")]
    pub watermark_directory: PathBuf,
    /// The address for clients: HTTP/JSON, gRPC and KV Connect.
    pub client_listen_address: SocketAddr,
    /// The address for other nodes, on both TCP and UDP.
    pub peer_listen_address: SocketAddr,
    /// The resident memory of the process: caches, the overlay, the request index, queues and results together.
    pub memory_mib: usize,
    /// The number of event loop threads.
    pub worker_thread_count: NonZeroUsize,
    /// Permits clients without TLS on an address other than loopback. It is off because tokens would cross the
    /// network in plain text; turn it on behind a TCP proxy that terminates TLS.
    #[serde(default)]
    pub allow_plaintext_clients: bool,
    /// Declares that clients connect directly or through TCP load balancers, which permits Deno KV writes without a
    /// request id. It is off because a node cannot detect every HTTP proxy, behind which such a write can apply
    /// twice; turn it on if there is none (`journal/decisions/kv-resend-guard.md`). It also lets the SDKs trust
    /// every refusal, whatever address the node sees for them.
    #[serde(default)]
    pub no_http_proxy: bool,
    /// Gives a removed setting an error that explains it.
    #[serde(default, deserialize_with = "refuse_proxied_writes_setting", skip_serializing)]
    pub allow_proxied_kv_writes: (),
    /// Reports a region with fewer than 3 zones as a notice and not as a problem. It is off because the loss of one
    /// zone can destroy that region's databases; turn it on where no third zone exists (`journal/decisions/failure-domains.md`).
    #[serde(default)]
    pub allow_fewer_zones: bool,
    /// The free space that is kept beyond what compaction needs. `None` derives it from the size of the file system.
    pub disk_reserve_mib: Option<u32>,
    /// The time for which a stopping node fails `/readyz` and still accepts clients. It lets a load balancer
    /// withdraw the node before its idle connections close. It is 0 because it prolongs every restart; set it
    /// behind a load balancer (`journal/decisions/operations.md`).
    #[serde(default)]
    pub stop_delay_ms: u16,
    /// The certificates for mutual TLS between nodes.
    pub peer_tls: PeerTlsConfig,
    /// The certificate that clients see. With it, clients must use TLS.
    pub client_tls: Option<ClientTlsConfig>,
    /// The choice of ingresses.
    #[serde(default)]
    pub routing: RouterConfig,
    /// The thresholds of followers' reads and read replicas.
    #[serde(default)]
    pub read_offload: ReadOffloadConfig,
    /// The redundancy of datagrams between regions.
    #[serde(default)]
    pub redundancy: RedundancyConfig,
    /// The delays and thresholds of repair and balance.
    #[serde(default)]
    pub placement: PlacementConfig,
    /// Alternatives to the default pipeline and log behavior.
    #[serde(default)]
    pub tuning: TuningConfig,
    /// Emulated delays and faults, for tests.
    #[serde(default)]
    pub testing: TestingConfig,
}

fn get_default_watermark_directory() -> PathBuf {
    "watermarks".into()
}

/// The PEM files for mutual TLS between nodes.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerTlsConfig {
    /// The certificate of the cluster's authority.
    pub authority_file: PathBuf,
    /// The node's certificate.
    pub certificate_file: PathBuf,
    /// The node's private key.
    pub key_file: PathBuf,
}

/// The PEM files for TLS toward clients.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientTlsConfig {
    /// The certificate chain.
    pub certificate_file: PathBuf,
    /// The private key.
    pub key_file: PathBuf,
}

/// Overrides of the defaults of the pipeline and the replicas.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TuningConfig {
    /// Whether a batch is evaluated before its predecessor is durable.
    pub speculation: Option<bool>,
    /// The store reads of one database that run at the same time.
    pub max_database_job_count: Option<NonZeroUsize>,
    /// The time for which committed entries accumulate before they are applied together.
    pub apply_interval_ms: Option<u16>,
    /// Replaces the tick length that a busy event loop chooses. 0 saves about 2 ms of a remote commit for 50% more CPU
    /// time, and 6,000 saves a fifth of that time for 12 ms. It is unset because the node's choice follows its load and disk; set it
    /// where only latency or only cost matters (`journal/decisions/tick-order.md`).
    pub tick_us: Option<u64>,
    /// Gives two removed settings an error that explains them.
    #[serde(alias = "max_request_interval_us", deserialize_with = "refuse_tick_setting", skip_serializing)]
    pub event_window_us: (),
    /// Gives a removed setting an error that explains it.
    #[serde(deserialize_with = "refuse_sync_setting", skip_serializing)]
    pub max_concurrent_syncs: (),
    /// An upper limit of the total rate at which this node copies the snapshots of moving databases.
    pub move_mib_per_s: Option<std::num::NonZeroU16>,
}

/// Accepts `false`, which describes the present behavior.
fn refuse_proxied_writes_setting<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<(), D::Error> {
    if !bool::deserialize(deserializer)? {
        return Ok(());
    }
    Err(serde::de::Error::custom(
        "allow_proxied_kv_writes was removed, because it let a Deno KV write apply twice; delete it. Then add \
         .check({ key: [\"$request_id\", ID], versionstamp: null }) to each write, or connect without an HTTP proxy and \
         set no_http_proxy = true",
    ))
}

fn refuse_tick_setting<'de, D: serde::Deserializer<'de>>(_: D) -> Result<(), D::Error> {
    Err(serde::de::Error::custom(
        "tuning.event_window_us and tuning.max_request_interval_us were removed, because the node chooses its tick \
         length itself; delete them",
    ))
}

fn refuse_sync_setting<'de, D: serde::Deserializer<'de>>(_: D) -> Result<(), D::Error> {
    Err(serde::de::Error::custom(
        "tuning.max_concurrent_syncs was removed, because the log measures how many syncs should overlap; delete it",
    ))
}

/// Emulation of a wide-area network and a slow disk on one machine.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TestingConfig {
    /// The time added to every log fsync.
    pub fsync_delay_ms: f64,
    /// Enables `PUT /v1/node/faults` for the admin token. It is off because it can stop a node from serving; turn
    /// it on only in tests, such as `kuroshio verify` (`journal/decisions/verify.md`).
    pub allow_fault_injection: bool,
    /// Serves `/metrics` without a token. It is off because the metrics show the version, the topology and the
    /// load of tenants with a dedicated shard; turn it on only on loopback (`journal/decisions/safe-defaults.md`).
    pub allow_anonymous_metrics: bool,
    /// Makes the node state the next protocol version, so that one program can test a rolling upgrade. It is off because a
    /// cluster that is finalized with it can never run without it; turn it on only in tests (`journal/decisions/rolling-upgrades.md`).
    pub emulate_next_version: bool,
    /// Replaces the timeouts after which a leader removes a member that is silent or whose connection was reset, so that a
    /// paused node stays a voter. It is unset because a dead voter blocks the restart of another one; set it only in tests
    /// (`journal/bugs/fixed/paused-voter-is-removed-in-disk-tests.md`).
    pub member_timeout_ms: Option<u32>,
    /// Raises the credits of an idle flow, so that a leader that answers nothing still gets that many requests. It is 0 because such
    /// a leader then collapses under many senders; set it only in tests of speculation (`journal/decisions/credits.md`).
    pub min_credit_allowance: u16,
    /// The delay and loss of packets to other regions.
    pub network: Option<Emulation>,
}

impl NodeConfig {
    /// Reads, syncs and validates the file at `path`.
    pub fn load_file(path: &Path) -> Result<Self> {
        let mut config: Self = parse_toml_file(path, &read_synced_file(path)?)?;
        config.validate_fields().with_context(|| format!("{} is invalid", path.display()))?;
        let Self { spec_file, data_directory, watermark_directory, peer_tls, client_tls, .. } = &mut config;
        let PeerTlsConfig { authority_file, certificate_file, key_file } = peer_tls;
        let client_files =
            client_tls.iter_mut().flat_map(|tls| [&mut tls.certificate_file, &mut tls.key_file]);
        for file in
            [spec_file, data_directory, watermark_directory, authority_file, certificate_file, key_file]
                .into_iter()
                .chain(client_files)
        {
            *file = path.parent().unwrap_or(path).join(&file);
        }
        Ok(config)
    }

    /// Reads and syncs `spec_file`.
    pub(crate) fn load_spec(&self) -> Result<ClusterSpec> {
        parse_versioned_file(&self.spec_file, &read_synced_file(&self.spec_file)?)
    }

    pub(crate) fn get_protocol_version(&self) -> ProtocolVersion {
        if self.testing.emulate_next_version {
            ProtocolVersion::LATEST.get_next()
        } else {
            ProtocolVersion::LATEST
        }
    }

    pub(crate) fn get_kv_write_policy(&self) -> KvWritePolicy {
        if self.no_http_proxy { KvWritePolicy::AllowDirectClients } else { KvWritePolicy::RequireRequestId }
    }

    /// Checks the values that their types do not constrain.
    pub fn validate_fields(&self) -> Result<()> {
        let Self { memory_mib, worker_thread_count, client_listen_address, .. } = self;
        ensure!(
            (MIN_MEMORY_MIB..=MAX_MEMORY_MIB).contains(memory_mib),
            "memory_mib is {memory_mib}, expected {MIN_MEMORY_MIB}..={MAX_MEMORY_MIB}"
        );
        ensure!(
            worker_thread_count.get() <= MAX_WORKER_THREAD_COUNT,
            "worker_thread_count is {worker_thread_count}, expected 1..={MAX_WORKER_THREAD_COUNT}"
        );
        ensure!(self.routing.ingress_count > 0, "routing.ingress_count is 0, expected at least 1");
        let tick_us = self.tuning.tick_us.unwrap_or(0);
        ensure!(tick_us <= MAX_TICK_US, "tuning.tick_us is {tick_us}, expected 0..={MAX_TICK_US}");
        self.placement.validate_ranges().context("[placement] is invalid")?;
        self.redundancy.validate_ranges().context("[redundancy] is invalid")?;
        self.testing
            .network
            .iter()
            .try_for_each(Emulation::validate_ranges)
            .context("[testing.network] is invalid")?;
        let fsync_delay_ms = self.testing.fsync_delay_ms;
        ensure!(
            (0.0..=60_000.0).contains(&fsync_delay_ms),
            "testing.fsync_delay_ms is {fsync_delay_ms}, expected 0..=60000"
        );
        ensure!(
            self.client_tls.is_some()
                || self.allow_plaintext_clients
                || client_listen_address.ip().is_loopback(),
            "client_listen_address {client_listen_address} is not a loopback address, so tokens would cross the \
             network in plain text; configure [client_tls], or set allow_plaintext_clients = true"
        );
        Ok(())
    }
}

impl TestingConfig {
    pub(crate) fn get_fsync_delay(&self) -> Duration {
        Duration::from_secs_f64(self.fsync_delay_ms / 1000.0)
    }
}
