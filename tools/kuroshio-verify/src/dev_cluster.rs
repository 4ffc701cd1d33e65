//! The temporary cluster that `kuroshio verify` starts when it is given none.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::signal::unix::{SignalKind, signal};

/// Leaves the ports of a default `kuroshio dev` free.
const DEFAULT_BASE_PORT_FLAG: &str = "--base-port=6500";

/// A running `kuroshio dev`.
pub(crate) struct DevCluster {
    process: Child,
    pub(crate) cluster_path: PathBuf,
}

impl DevCluster {
    /// Starts a cluster in `directory`, and waits until it is ready. Its controllers act within seconds.
    pub(crate) async fn start(
        directory: &Path,
        hot_requests_per_s: u32,
        dev_flags: &[String],
    ) -> Result<Self> {
        let log_path = directory.join("dev.log");
        let log_file = File::create(&log_path)?;
        let has_base_port = dev_flags.iter().any(|flag| flag.starts_with("--base-port"));
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("dev").arg("--data-dir").arg(directory);
        command.arg(format!(
            "--set=placement = {{ interval_ms = 500, repair_delay_ms = 5000, balance_delay_ms = 1000, \
             hot_requests_per_s = {hot_requests_per_s} }}"
        ));
        // A read counts as more than 10 microseconds, so a database is busy with reads long before it is hot.
        command.arg(format!(
            "--set=read_offload = {{ busy_us_per_s = {}, server_us_per_s = 1, max_replica_count = 2 }}",
            hot_requests_per_s.max(1)
        ));
        command.args(dev_flags);
        command.args((!has_base_port).then_some(DEFAULT_BASE_PORT_FLAG));
        // Ctrl-C must not reach the nodes, which are still needed to complete the histories.
        command.process_group(0).stdout(log_file.try_clone()?).stderr(log_file);
        let mut interruption = signal(SignalKind::interrupt())?;
        let process = command.spawn().context("cannot start `kuroshio dev`")?;
        let mut cluster = Self { process, cluster_path: directory.join("cluster.json") };
        while !cluster.cluster_path.exists() {
            tokio::select! {
                () = tokio::time::sleep(Duration::from_millis(50)) => {}
                status = cluster.process.wait() => {
                    let log = std::fs::read_to_string(log_path)?;
                    bail!("`kuroshio dev` ended with {}: {}", status?, log.trim_end());
                }
                _ = interruption.recv() => {
                    cluster.stop_cluster().await?;
                    bail!("interrupted before the cluster was ready");
                }
            }
        }
        Ok(cluster)
    }

    /// Stops `kuroshio dev`, and with it the nodes that were never restarted.
    pub(crate) async fn stop_cluster(mut self) -> Result<()> {
        if let Some(pid) = self.process.id().and_then(|pid| Pid::from_raw(pid as i32)) {
            kill_process(pid, Signal::TERM)?;
        }
        self.process.wait().await?;
        Ok(())
    }
}
