//! The life of the node process: start, reload on SIGHUP, and graceful stop.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use kuroshio_core::TopologyView;
use kuroshio_gateway::{GatewayContext, GatewayLimits, serve_clients};
use kuroshio_transport::{Transport, TransportConfig};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::admin::build_admin_routes;
use crate::config::NodeConfig;
use crate::node::{Node, exit_process};
use crate::scheduling::{ThreadClass, set_thread_class};
use crate::shutdown::listen_for_stop_signal;
use crate::tick::Ticker;
use crate::watchdog::start_watchdog;

/// The threads for jobs. Cold reads wait for the disk, so there are more threads than cores.
const MAX_JOB_THREAD_COUNT: usize = 64;
/// The file descriptors that client connections cannot take, besides those of RocksDB.
const RESERVED_FILE_COUNT: u64 = 2560;

/// Runs the node that the file at `config_path` configures, and ends the process after SIGINT, SIGTERM or a panic.
/// It returns only if the node cannot start. `release_freed_memory` makes the allocator return its free memory to the
/// operating system.
pub fn run_node(config_path: &Path, release_freed_memory: fn()) -> Result<Infallible> {
    install_panic_hook();
    let config = NodeConfig::load_file(config_path)?;
    let file_limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: file_limit.maximum, ..file_limit })?;
    let ticker = Ticker::new(config.worker_thread_count.get(), config.tuning.tick_us);
    let runtime = ticker
        .create_runtime_builder()
        .on_thread_start(|| set_thread_class(ThreadClass::Latency))
        .max_blocking_threads(MAX_JOB_THREAD_COUNT)
        .enable_all()
        .build()?;
    if let Err(error) = runtime.block_on(serve_node(config, ticker, release_freed_memory)) {
        // A task may be waiting for a transport that failed to start.
        runtime.shutdown_background();
        return Err(error);
    }
    // A shard's loop on a dedicated thread would panic at its next timer if the runtime were shut down first.
    exit_process(0)
}

/// Makes a panic end the process, as `panic = "abort"` does. Tokio would otherwise end only the task, and the node would
/// keep accepting requests that its shard loop or its router timer no longer answers.
fn install_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        crate::log_output::flush_before_exit(1);
        print_panic(panic);
        if cfg!(panic = "unwind") {
            exit_process(1)
        }
    }));
}

async fn serve_node(config: NodeConfig, ticker: Arc<Ticker>, release_freed_memory: fn()) -> Result<()> {
    let stop_signal = listen_for_stop_signal()?;
    let mut reload_signal = signal(SignalKind::hangup())?;
    let (node, recovered_shards) = Node::open(config, ticker)?;
    kuroshio_storage::enable_space_waits();
    tokio::spawn(node.ticker.clone().run_phases(node.log_writer.clone()));
    let config = &node.config;
    let listener = TcpListener::bind(config.client_listen_address).await.with_context(|| {
        format!("cannot listen on client_listen_address {}", config.client_listen_address)
    })?;

    node.load_watermarks()?;
    let view = TopologyView::from_catalog(node.get_catalog());
    let revoked_peers = node.core.get_watermark_table().record_removed_nodes(&view.topology.removed_nodes);
    let protocol_versions = node.list_protocol_versions(&view.topology);
    node.update_core(|core, _, outputs| core.restore_shards(recovered_shards, view, outputs));
    let credentials = node.credentials.get_peer_credentials();
    let transport_config = TransportConfig {
        node: node.id,
        listen_address: config.peer_listen_address,
        reset_secret: node.directory.load_reset_secret(&credentials.key_pem),
        credentials,
        protocol_versions,
        revoked_peers,
        redundancy: config.redundancy.clone(),
        max_queued_bytes: node.memory.send_queue_bytes,
        emulation: config.testing.network.clone(),
    };
    let transport = Transport::start(transport_config, node.clone())?;
    for (&peer, record) in &node.get_catalog().get_topology().nodes {
        transport.set_peer_address(peer, record.spec.peer_address.clone());
    }
    node.transport.get_or_init(|| transport);
    node.apply_topology();

    start_watchdog()?;
    node.start_history_threads()?;
    node.start_watermark_threads()?;
    spawn_task(&node, |node| async move { node.run_router_timer().await });
    spawn_task(&node, |node| async move { node.run_clock_updates().await });
    spawn_task(&node, |node| async move { node.run_speed_rounds().await });
    spawn_task(&node, |node| async move { node.get_catalog().run_replication().await });
    spawn_task(&node, |node| async move {
        kuroshio_placement::run_placement(
            node.get_catalog(),
            node.id,
            node.config.placement.clone(),
            node.clone(),
        )
        .await
    });
    spawn_task(&node, |node| async move { node.follow_topology().await });
    spawn_task(&node, |node| async move { node.follow_cluster_version().await });
    spawn_task(&node, |node| async move { node.monitor_histories().await });
    spawn_task(&node, |node| async move { node.monitor_disk().await });
    spawn_task(&node, |node| async move { node.monitor_memory(release_freed_memory).await });
    spawn_task(&node, Node::enable_compression);
    spawn_task(&node, |node| async move { node.reclaim_disk_space().await });
    spawn_task(&node, |node| async move { node.activity.rotate_windows().await });
    spawn_task(&node, |node| async move {
        while tokio::select! {
            signal = reload_signal.recv() => signal.is_some(),
            () = node.correct_admin_list() => false,
        } {
            node.reload_credentials().await;
        }
    });
    let version = env!("CARGO_PKG_VERSION");
    tracing::info!(name = config.name, version, id = %node.id, address = %config.client_listen_address, "serving clients");

    let context = GatewayContext {
        cluster_id: config.cluster_id.clone(),
        cluster: node.clone(),
        catalog: node.get_catalog().clone(),
        feeds: node.feeds.wait().clone(),
        inspector: node.clone(),
        allows_anonymous_metrics: config.testing.allow_anonymous_metrics,
        kv_write_policy: config.get_kv_write_policy(),
        tls: node.credentials.build_server_config()?,
        admin_routes: build_admin_routes(node.clone()),
        limits: GatewayLimits {
            memory: node.gateway_memory.clone(),
            max_connection_count: compute_max_connection_count().min(node.memory.max_connection_count),
            max_database_count: node.memory.max_database_count,
            ..Default::default()
        },
    };
    let stopping_node = node.clone();
    let shutdown = async move {
        stop_signal.await;
        stopping_node.prepare_stop().await;
    };
    tokio::spawn(serve_clients(listener, context, shutdown)).await?;
    node.get_transport().shut_down().await;
    tracing::info!("stopped");
    Ok(())
}

/// Leaves file descriptors to the log, the store and the peers, because the node stops if it cannot open a file.
fn compute_max_connection_count() -> usize {
    let file_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let reserved_count =
        (RESERVED_FILE_COUNT + kuroshio_rocksdb::get_max_open_file_count()).min(file_count / 4 * 3);
    GatewayLimits::default().max_connection_count.min((file_count - reserved_count) as usize)
}

fn spawn_task<F: Future<Output = ()> + Send + 'static>(
    node: &Arc<Node>,
    build_task: impl FnOnce(Arc<Node>) -> F,
) {
    tokio::spawn(build_task(node.clone()));
}

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::{env, thread};

    use super::*;

    #[test]
    fn panic_of_one_thread_ends_the_process() {
        const CHILD_VARIABLE: &str = "KUROSHIO_TEST_IS_CHILD";
        if env::var_os(CHILD_VARIABLE).is_some() {
            // The hook outlives a failed start. Without it, this process passes the test and exits with 0.
            run_node(Path::new("absent.toml"), || {}).unwrap_err();
            thread::spawn(|| panic!("injected panic")).join().unwrap_err();
            return;
        }
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--nocapture", "panic_of_one_thread_ends_the_process"]).env(CHILD_VARIABLE, "1");
        let output = command.output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("injected panic"), "{output:?}");
    }
}
