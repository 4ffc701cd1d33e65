//! Observes the controllers' dedicated shards, so that the report shows whether the run has covered them.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::run::Run;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Counts the databases under load that get a dedicated shard, and that lose it. It never returns.
pub(crate) async fn count_dedications(run: &Run) {
    let mut previous_names = BTreeSet::new();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        // A fault may have stopped the node or the catalog.
        let Ok(topology) = run.http_client.fetch_topology().await else { continue };
        let shards = topology["shards"].as_object().into_iter().flat_map(|shards| shards.values());
        let names: BTreeSet<_> =
            shards.filter_map(|shard| shard["purpose"]["Dedicated"].as_str().map(str::to_owned)).collect();
        for name in names.symmetric_difference(&previous_names) {
            if run.loaded_databases.lock().contains_key(name) {
                run.count_event(if names.contains(name) { "dedicated shards" } else { "released shards" });
            }
        }
        previous_names = names;
    }
}
