//! Runs the core's comparison of this node with its region, and describes the slow nodes of a cluster.

use std::collections::BTreeMap;

use kuroshio_core::HostUsage;
use kuroshio_replica::{NodeSpeed, Slowness};

use crate::cpu_time::read_cpu_time;
use crate::loop_threads::list_loop_cpu_times_us;
use crate::node::Node;
use crate::status::{NodeAnswer, NodeStatus};

/// Returns the size of the calling thread's affinity mask.
fn count_permitted_cores() -> Option<u32> {
    let mut mask = [0u64; 16];
    // SAFETY: `mask` is writable, and has the stated size and the alignment of a `cpu_set_t`.
    let status = unsafe { libc::sched_getaffinity(0, size_of_val(&mask), mask.as_mut_ptr().cast()) };
    (status == 0).then(|| mask.iter().map(|word| word.count_ones()).sum())
}

impl Node {
    pub(crate) async fn run_speed_rounds(&self) {
        // This includes a container's CPU quota. The affinity can also change while the process runs.
        let max_core_count = std::thread::available_parallelism().map_or(1, |count| count.get() as u32);
        loop {
            let core_count = count_permitted_cores().unwrap_or(max_core_count);
            let process_us = (read_cpu_time() / core_count.clamp(1, max_core_count)).as_micros() as u64;
            let log = self.log_writer.get_statistics();
            let usage = HostUsage {
                cpu_times_us: [vec![process_us], list_loop_cpu_times_us()].concat(),
                sync_count: log.sync_count,
                sync_time_us: log.sync_time.as_micros() as u64,
            };
            let deadline = self.update_core(|core, now, outputs| {
                self.clock.convert_deadline(now, core.run_speed_round(now, usage, outputs))
            });
            tokio::time::sleep_until(deadline).await;
        }
    }

    pub(crate) fn is_slow(&self) -> bool {
        self.core.get_node_speed().slowness == Slowness::Current
    }
}

/// Names the nodes that report being slow, and those whose disk is slower than the median of their region.
pub(crate) fn list_slow_node_notices(nodes: &[NodeAnswer]) -> Vec<String> {
    let mut regions = BTreeMap::<_, Vec<_>>::new();
    nodes.iter().for_each(|node| regions.entry(&node.region).or_default().extend(&node.status));
    let mut notices = Vec::new();
    for statuses in regions.into_values() {
        let mut sync_times_us: Vec<_> =
            statuses.iter().filter_map(|status: &&NodeStatus| status.log_sync_us).collect();
        sync_times_us.sort_unstable();
        let median_us = sync_times_us.get(sync_times_us.len() / 2).copied();
        for NodeStatus { name, is_slow, log_sync_us, .. } in statuses {
            if *is_slow {
                notices.push(format!("{name}: its CPU or network is slow, so leaders and clients avoid it"));
            }
            if NodeSpeed::is_sync_slow(*log_sync_us, median_us) {
                let [sync_ms, median_ms] =
                    [*log_sync_us, median_us].map(|time_us| time_us.unwrap_or(0) / 1000);
                notices.push(format!(
                    "{name}: its disk is slow: an fsync takes {sync_ms} ms, and {median_ms} ms on its region's median node"
                ));
            }
        }
    }
    notices
}
