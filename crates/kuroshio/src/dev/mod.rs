//! `kuroshio dev`: a whole cluster on loopback, with emulated delay and loss between its regions.

mod supervisor;

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kuroshio_catalog::{NodeSpec, RegionSpec};
use kuroshio_client::{ClusterFile, ClusterNode};
use kuroshio_node::files::{read_toml_file, write_private_file};
use kuroshio_node::{MIN_MEMORY_MIB, NodeConfig, migrate_directories};
use kuroshio_progress::print_notice;
use kuroshio_proto::{DiskId, NodeId, ProtocolVersion, RegionId};

use crate::founding::{
    CLUSTER_FILE, CONFIG_FILE, DATA_DIRECTORY, Founding, NodeSettings, choose_event_loop_count,
    get_node_directory, lock_directory, merge_table,
};
use crate::region_matrix::RegionMatrix;

const DEFAULT_REGION_COUNT: usize = 3;
const DEFAULT_NODES_PER_REGION: u16 = 3;
const ZONE_NAMES: [&str; 3] = ["a", "b", "c"];
const DEFAULT_BASE_PORT: u16 = 4500;
/// Node `i` serves clients on `base_port + i` and peers on `base_port + MAX_NODE_COUNT + i`.
const MAX_NODE_COUNT: u16 = 1000;
/// More event loop threads than this only add wake-ups at the load that one machine can generate.
const MAX_DEFAULT_THREAD_COUNT: usize = 4;
const MAX_DEFAULT_MEMORY_MIB: usize = 4096;

#[derive(clap::Args)]
pub struct DevArguments {
    /// The directory of the cluster. An existing cluster is reopened.
    #[arg(long, value_name = "DIR", default_value = ".kuroshio")]
    data_dir: PathBuf,
    /// The number of regions, named after the first N of regions.toml [default: 3]
    #[arg(long, value_name = "N")]
    regions: Option<usize>,
    /// The number of nodes in each region [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    nodes_per_region: Option<u16>,
    /// The round-trip time between any two regions.
    #[arg(long, value_name = "MS", default_value_t = 150.0, conflicts_with = "rtt_matrix")]
    rtt_ms: f64,
    /// The regions and their round-trip times, in the form of regions.toml.
    #[arg(long, value_name = "FILE")]
    rtt_matrix: Option<PathBuf>,
    /// The packet loss between regions, each way.
    #[arg(long, value_name = "P", default_value_t = 0.0)]
    loss_percent: f64,
    /// Lose packets in outages of this length instead of independently.
    #[arg(long, value_name = "MS", default_value_t = 0.0)]
    loss_burst_ms: f64,
    /// The time added to every log fsync.
    #[arg(long, value_name = "MS", default_value_t = 0.0)]
    fsync_delay_ms: f64,
    /// The first of the 2,000 ports that the cluster may use [default: 4500]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..=63536))]
    base_port: Option<u16>,
    /// The number of shards that each node leads [default: 1]
    #[arg(long, value_name = "N")]
    shards_per_node: Option<usize>,
    /// A line for every node.toml, such as `memory_mib = 512` or `tuning.speculation = false`.
    #[arg(long = "set", value_name = "TOML")]
    overrides: Vec<toml::Table>,
}

fn build_address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

fn has_dev_addresses(node: &NodeSpec) -> bool {
    let peer_address = node.peer_address.parse::<SocketAddr>().ok();
    let client_port = peer_address.and_then(|address| address.port().checked_sub(MAX_NODE_COUNT));
    client_port.is_some_and(|port| node.client_url == format!("http://{}", build_address(port)))
}

/// Adds the data directory and the command of a node that runs on this machine.
pub fn describe_local_node(directory: &Path, node: &mut ClusterNode) -> Result<()> {
    let node_directory = get_node_directory(directory, &node.name);
    let [program, config_path] =
        [std::env::current_exe()?, node_directory.join(CONFIG_FILE)].map(|path| path.display().to_string());
    node.data_directory = Some(node_directory.join(DATA_DIRECTORY));
    node.command = Some(vec![program, "node".into(), "--config".into(), config_path]);
    Ok(())
}

/// The lock of each data directory proves that all `nodes` have stopped, so no operator has to confirm that.
fn migrate_nodes(directory: &Path, nodes: &[NodeSpec]) -> Result<()> {
    let load_config =
        |node: &NodeSpec| NodeConfig::load_file(&get_node_directory(directory, &node.name).join(CONFIG_FILE));
    let configs: Vec<_> = nodes.iter().map(load_config).collect::<Result<_>>()?;
    if let Some(version) = migrate_directories(&configs)? {
        print_notice!("Migrating the cluster from version {version}. Earlier releases no longer open it.");
    }
    Ok(())
}

impl DevArguments {
    fn select_regions(&self, default_count: usize) -> Result<Vec<RegionSpec>> {
        let matrix = match &self.rtt_matrix {
            Some(path) => read_toml_file(path)?,
            None => RegionMatrix::new_uniform(self.rtt_ms),
        };
        matrix.select_regions(self.regions.unwrap_or(default_count))
    }

    fn plan_founding(&self) -> Result<Founding> {
        let regions = self.select_regions(DEFAULT_REGION_COUNT)?;
        let nodes_per_region = self.nodes_per_region.unwrap_or(DEFAULT_NODES_PER_REGION);
        let node_count = regions.len() * usize::from(nodes_per_region);
        ensure!(
            node_count <= MAX_NODE_COUNT.into(),
            "the node count is {node_count}, expected at most {MAX_NODE_COUNT}"
        );
        let core_count =
            (std::thread::available_parallelism().map_or(1, NonZeroUsize::get) / node_count).max(1);
        let mut nodes = Vec::new();
        for (region_index, region) in (0..).zip(&regions) {
            for index in 0..nodes_per_region {
                let port =
                    self.base_port.unwrap_or(DEFAULT_BASE_PORT) + region_index * nodes_per_region + index;
                nodes.push(NodeSpec {
                    id: NodeId::new(RegionId(region_index), index),
                    name: format!("{}-{}", region.name, index + 1),
                    zone: ZONE_NAMES[usize::from(index) % ZONE_NAMES.len()].to_owned(),
                    peer_address: build_address(port + MAX_NODE_COUNT).to_string(),
                    client_url: format!("http://{}", build_address(port)),
                    disk: DiskId(rand::random()),
                    core_count,
                });
            }
        }
        Founding::plan_founding(regions, nodes, self.shards_per_node.unwrap_or(1))
    }

    /// Checks that the flags agree with the existing cluster, and adopts their round-trip times.
    fn reopen_founding(&self, mut founding: Founding) -> Result<Founding> {
        let spec = &mut founding.spec;
        ensure!(
            spec.nodes.iter().all(has_dev_addresses),
            "--data-dir {} holds a cluster of `kuroshio init`, expected one of `kuroshio dev` or an unused directory",
            self.data_dir.display()
        );
        let list_names =
            |regions: &[RegionSpec]| regions.iter().map(|region| region.name.clone()).collect::<Vec<_>>();
        let regions = self.select_regions(spec.regions.len())?;
        let (names, nodes_per_region) = (list_names(&spec.regions), spec.nodes.len() / spec.regions.len());
        let base_port = spec.nodes[0].peer_address.parse::<SocketAddr>()?.port() - MAX_NODE_COUNT;
        ensure!(
            list_names(&regions) == names
                && self.nodes_per_region.is_none_or(|count| usize::from(count) == nodes_per_region)
                && self.base_port.is_none_or(|port| port == base_port)
                && self.shards_per_node.is_none_or(|count| count == spec.shards_per_node),
            "{} holds a cluster with the regions {names:?}, --nodes-per-region {nodes_per_region}, --shards-per-node {} \
             and --base-port {base_port}; pass the same values or another --data-dir",
            self.data_dir.display(),
            spec.shards_per_node
        );
        spec.regions = regions;
        Ok(founding)
    }

    fn render_config(&self, founding: &Founding, node: &NodeSpec) -> Result<String> {
        let system = rustix::system::sysinfo();
        let total_memory_mib = (system.totalram as usize * system.mem_unit as usize) >> 20;
        let memory_share_mib = total_memory_mib / 2 / founding.spec.nodes.len();
        let peer_listen_address: SocketAddr = node.peer_address.parse()?;
        let settings = NodeSettings {
            client_listen_address: build_address(peer_listen_address.port() - MAX_NODE_COUNT),
            peer_listen_address,
            memory_mib: memory_share_mib.clamp(MIN_MEMORY_MIB, MAX_DEFAULT_MEMORY_MIB),
            worker_thread_count: choose_event_loop_count(node.core_count).min(MAX_DEFAULT_THREAD_COUNT),
        };
        let Self { fsync_delay_ms, loss_percent, loss_burst_ms, .. } = *self;
        let rtt_ms = founding.spec.regions[usize::from(node.id.get_region().0)].rtt_ms.clone();
        let mut overrides = toml::toml! {
            no_http_proxy = true

            [testing]
            fsync_delay_ms = fsync_delay_ms
            allow_fault_injection = true
            allow_anonymous_metrics = true

            [testing.network]
            rtt_ms = rtt_ms
            loss_percent = loss_percent
            loss_burst_ms = loss_burst_ms
        };
        if founding.spec.nodes.len() < ZONE_NAMES.len() * founding.spec.regions.len() {
            overrides.insert("allow_fewer_zones".into(), true.into());
        }
        for table in &self.overrides {
            merge_table(&mut overrides, table);
        }
        founding.render_config(&node.name, &settings, &overrides)
    }

    /// Founds or reopens the cluster in `directory`, and writes the configuration of its nodes.
    fn prepare_cluster(&self, directory: &Path) -> Result<ClusterFile> {
        let _lock = lock_directory(directory)?;
        let existing_founding = Founding::load_founding(directory)?;
        let is_new = existing_founding.is_none();
        let founding = existing_founding
            .map_or_else(|| self.plan_founding(), |founding| self.reopen_founding(founding))?;
        let configs: Vec<String> = founding
            .spec
            .nodes
            .iter()
            .map(|node| self.render_config(&founding, node))
            .collect::<Result<_>>()?;
        let cluster_path = directory.join(CLUSTER_FILE);
        if cluster_path.exists() {
            fs::remove_file(&cluster_path)
                .with_context(|| format!("cannot remove {}", cluster_path.display()))?;
        }
        if is_new {
            founding.write_founding(directory)?;
        }
        for (node, config) in founding.spec.nodes.iter().zip(configs) {
            write_private_file(
                &get_node_directory(directory, &node.name).join(CONFIG_FILE),
                config.as_bytes(),
            )?;
        }
        if founding.spec.cluster_version < ProtocolVersion::LATEST.get_oldest_supported() {
            migrate_nodes(directory, &founding.spec.nodes)?;
        }
        let mut cluster = founding.build_cluster_file()?;
        cluster.nodes.iter_mut().try_for_each(|node| describe_local_node(directory, node))?;
        Ok(cluster)
    }
}

pub fn run_dev(arguments: DevArguments) -> Result<()> {
    let directory = std::path::absolute(&arguments.data_dir)?;
    let lock_file = kuroshio_node::files::create_directory(&directory)
        .and_then(|()| File::create(directory.join("dev.lock")))
        .with_context(|| format!("cannot open --data-dir {}", directory.display()))?;
    lock_file.try_lock().with_context(|| format!("another `kuroshio dev` uses {}", directory.display()))?;
    let cluster = arguments.prepare_cluster(&directory)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(supervisor::supervise_nodes(cluster, &directory))
}
