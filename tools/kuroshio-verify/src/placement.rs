//! Observes the controllers, so that the report shows which of their actions the run has covered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};
use kuroshio_catalog::{ShardPurpose, ShardRecord, Topology};
use rand::seq::IteratorRandom;

use crate::run::Run;

pub(crate) const PARTITION_LABEL: &str = "partitions";
const POLL_INTERVAL: Duration = Duration::from_millis(500);

fn list_dedicated_names(topology: &Topology) -> BTreeSet<&String> {
    let purposes = topology.shards.values().map(|shard| &shard.purpose);
    purposes
        .filter_map(|purpose| if let ShardPurpose::Dedicated(name) = purpose { Some(name) } else { None })
        .collect()
}

fn count_changes(run: &Run, previous: &Topology, current: &Topology) {
    let names = list_dedicated_names(current);
    for name in names.symmetric_difference(&list_dedicated_names(previous)) {
        if run.loaded_databases.lock().contains_key(*name) {
            run.count_event(if names.contains(name) { "dedicated shards" } else { "released shards" });
        }
    }
    let has_home_member =
        |shard: &ShardRecord| shard.members.iter().any(|node| node.get_region() == shard.id.get_region());
    for shard in current.shards.values().filter(|shard| shard.is_founded()) {
        if let Some(earlier) = previous.shards.get(&shard.id)
            && shard.members.iter().any(|node| !earlier.members.contains(node))
        {
            let is_adopted = has_home_member(earlier) && !has_home_member(shard);
            run.count_event(if is_adopted { "adopted shards" } else { "replica moves" });
        }
    }
}

/// Counts the read replicas and the partitions that a random database reports for the first time.
async fn sample_database(
    run: &Run,
    known_replicas: &mut BTreeSet<(String, String)>,
    partition_counts: &mut BTreeMap<String, u64>,
) -> Option<()> {
    let name = run.loaded_databases.lock().keys().choose(&mut rand::rng())?.clone();
    let description =
        tokio::time::timeout(POLL_INTERVAL, run.clients[0].describe_database(&name)).await.ok()?.ok()?;
    let known_count = partition_counts.entry(name.clone()).or_default();
    while Some(*known_count) < description.partition_count {
        *known_count += 1;
        run.count_event(PARTITION_LABEL);
    }
    for node in description.read_replicas {
        if known_replicas.insert((name.clone(), node)) {
            run.count_event("read replicas");
        }
    }
    Some(())
}

/// Counts the changes of dedicated shards and of members, and samples the read replicas and partitions. It never returns.
pub(crate) async fn count_placement_changes(run: &Run) {
    let (mut previous, mut read_replicas, mut partition_counts) = <(Topology, _, _)>::default();
    loop {
        // A fault may have stopped the node or the catalog.
        if let Ok(current) = run.http_client.fetch_topology().await {
            count_changes(run, &previous, &current);
            previous = current;
        }
        sample_database(run, &mut read_replicas, &mut partition_counts).await;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Checks liveness: the controllers notice that every node runs again.
pub(crate) async fn wait_until_no_node_is_dead(run: &Run) -> Result<()> {
    let is_alive = |topology: Topology| topology.nodes.values().all(|node| !node.is_dead);
    let poll_topology = async {
        while !run.http_client.fetch_topology().await.is_ok_and(is_alive) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let timeout = run.get_recovery_timeout();
    let result = tokio::time::timeout(timeout, poll_topology).await;
    result.with_context(|| format!("a running node is still marked dead {timeout:?} after the faults ended"))
}
