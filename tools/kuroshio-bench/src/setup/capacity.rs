//! The refusal of a preload that cannot fit on the cluster's disks, before it has filled them.

use anyhow::{Result, ensure};
use indicatif::DecimalBytes;
use serde::Deserialize;

use crate::plan::Plan;
use crate::server_cpu::MetricsEndpoints;

/// A smaller preload is not worth a request to every node.
const MIN_CHECKED_BYTES: u64 = 1 << 30;
const REPLICA_COUNT: usize = 3;
/// The most by which JSON values without a `compression_ratio` compress.
const MAX_FLAT_DOCUMENT_RATIO: f64 = 3.0;

/// The part of the reply to `GET /v1/cluster/status` that is needed here.
#[derive(Deserialize)]
struct ClusterStatus {
    nodes: Vec<NodeAnswer>,
}

#[derive(Deserialize)]
struct NodeAnswer {
    region: String,
    status: Option<NodeStatus>,
}

#[derive(Deserialize)]
struct NodeStatus {
    disk: DiskReport,
}

#[derive(Deserialize)]
struct DiskReport {
    total_bytes: u64,
}

/// Fails if the compressed replicas of a region's rows exceed its disks. A region with a node that does not answer passes.
pub async fn check_disk_capacity(plan: &Plan, endpoints: &MetricsEndpoints) -> Result<()> {
    let Some((_, url)) =
        endpoints.nodes.first().filter(|_| plan.estimate_preloaded_bytes() >= MIN_CHECKED_BYTES)
    else {
        return Ok(());
    };
    let url = format!("{}/v1/cluster/status", url.trim_end_matches('/'));
    let request = endpoints.build_client()?.get(url).bearer_auth(&endpoints.token);
    let Ok(body) = async { request.send().await?.error_for_status()?.bytes().await }.await else {
        return Ok(());
    };
    compare_with_disks(plan, &serde_json::from_slice(&body)?)
}

fn compare_with_disks(plan: &Plan, status: &ClusterStatus) -> Result<()> {
    for (region, name) in plan.topology.region_names.iter().enumerate() {
        let nodes = status.nodes.iter().filter(|node| node.region == *name);
        let disks: Option<Vec<_>> = nodes.map(|node| Some(node.status.as_ref()?.disk.total_bytes)).collect();
        let Some(disks) = disks else { continue };
        let databases = plan.list_databases().filter(|&database| plan.get_home_region(database) == region);
        let sizes = databases.map(|database| {
            let tenant = plan.get_tenant(database);
            let min_ratio = if tenant.settings.json_values { MAX_FLAT_DOCUMENT_RATIO } else { 1.0 };
            // Keys and counters may compress to almost nothing.
            let value_bytes =
                f64::from(tenant.get_row_layout(database).preloaded_count) * tenant.values.get_mean_bytes();
            value_bytes / tenant.settings.compression_ratio.max(min_ratio)
        });
        let replica_count = disks.len().min(REPLICA_COUNT);
        let (stored_bytes, disk_bytes) =
            ((sizes.sum::<f64>() * replica_count as f64) as u64, disks.iter().sum());
        ensure!(
            stored_bytes <= disk_bytes,
            "key_count, preload_fraction and value_bytes give region {name} {} in {replica_count} compressed replicas, expected at most the {} of its disks",
            DecimalBytes(stored_bytes),
            DecimalBytes(disk_bytes)
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::tests::create_topology;
    use crate::workload::Workload;

    #[test]
    fn refuses_the_main_job_on_small_disks_only() {
        let workload = Workload::parse_toml(include_str!("../../../../workloads/fleet.toml")).unwrap();
        let plan = Plan::new(workload, create_topology(), "test", None).unwrap();
        let compare_with_nodes = |node_count| {
            let node = json!({"region": "west", "status": {"disk": {"total_bytes": 25_000_000_000u64}}});
            compare_with_disks(
                &plan,
                &serde_json::from_value(json!({"nodes": vec![node; node_count]})).unwrap(),
            )
        };
        compare_with_nodes(130).unwrap();
        let error = compare_with_nodes(80).unwrap_err().to_string();
        assert!(
            error.contains("key_count") && error.contains("region west") && error.contains("2.00 TB"),
            "{error}"
        );
    }
}
