//! The user and system CPU time of server processes and their descendants, from `/proc`.

use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result};
use procfs::process::{Stat, all_processes};

/// Returns the CPU time used during `window`, or `None` if `server_pids` is empty.
pub async fn measure_cpu_seconds(server_pids: &[i32], window: Range<Instant>) -> Result<Option<f64>> {
    if server_pids.is_empty() {
        return Ok(None);
    }
    tokio::time::sleep_until(window.start.into()).await;
    let start_ticks = read_cpu_ticks(server_pids)?;
    tokio::time::sleep_until(window.end.into()).await;
    Ok(Some((read_cpu_ticks(server_pids)? - start_ticks) as f64 / procfs::ticks_per_second() as f64))
}

fn read_cpu_ticks(server_pids: &[i32]) -> Result<i64> {
    // A process that exits during the scan has no `stat`.
    let processes: Vec<Stat> = all_processes()?.filter_map(|process| process.ok()?.stat().ok()).collect();
    let mut ticks = 0;
    for &pid in server_pids {
        let server = processes.iter().find(|process| process.pid == pid);
        ticks +=
            sum_tree_ticks(server.with_context(|| format!("server pid {pid} is not running"))?, &processes);
    }
    Ok(ticks)
}

/// `cutime` and `cstime` hold the time of the descendants that have exited.
fn sum_tree_ticks(root: &Stat, processes: &[Stat]) -> i64 {
    let children = processes.iter().filter(|process| process.ppid == root.pid);
    let child_ticks: i64 = children.map(|child| sum_tree_ticks(child, processes)).sum();
    (root.utime + root.stime) as i64 + root.cutime + root.cstime + child_ticks
}
