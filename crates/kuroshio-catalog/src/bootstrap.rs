//! Creates the catalog database and seeds its topology.
//!
//! The first founder of the catalog's shard performs the steps, and the other founders only if it is late. Step `i`
//! writes its records only if the progress counter equals `i`, and advances the counter. So each step takes effect once,
//! any founder finishes a bootstrap that another began, and a late one never overwrites a topology that has since changed.

use std::time::Duration;

use kuroshio_proto::{
    Bundle, Check, DatabaseSettings, Entry, Mutation, Operation, ShardId, ShardRequest, Unknown, Value,
};

use crate::catalog_client::{CATALOG_ROUTE, CatalogClient, build_catalog_error};
use crate::record::{Record, Table};
use crate::token_fences::build_log_start;
use crate::topology::list_founding_records;
use crate::{Catalog, ClusterSpec};

/// The value of the progress counter after the last step.
const COMPLETE: i64 = i64::MAX;
/// A topology record has less than 3 KiB, so a step fits in a bundle.
const STEP_RECORD_COUNT: usize = 300;
/// The time for which a founder without a copy waits for each founder before it.
const FOUNDER_DELAY: Duration = Duration::from_secs(3);

/// Returns whether `entry`, the catalog's first, shows that all steps are complete.
pub(crate) fn is_completion_marker(entry: &Entry) -> bool {
    entry.key == Table::Bootstrap.build_key([]) && entry.value == Value::Int(COMPLETE)
}

impl Catalog {
    /// Seeds the catalog if that falls to this node.
    pub(crate) async fn run_bootstrap(&self) {
        let topology = self.get_topology();
        let founders = topology.get_founders(ShardId::CATALOG);
        let Some(index) = founders.iter().position(|&(node, _)| node == self.node) else { return };
        self.client.cluster.sleep_for(FOUNDER_DELAY * index as u32).await;
        let mut attempt_index = 0u32;
        while !self.is_ready() {
            let Err(error) = bootstrap_catalog(&self.client, &self.spec).await else { return };
            tracing::debug!(%error, "cannot seed the catalog");
            self.client.sleep_backoff(attempt_index).await;
            attempt_index = attempt_index.saturating_add(1);
        }
    }
}

/// Returns once the catalog exists and is seeded.
async fn bootstrap_catalog(client: &CatalogClient, spec: &ClusterSpec) -> Result<(), Unknown> {
    let configure = Operation::Configure { revision: 1, settings: DatabaseSettings::default() };
    let result = client.call_requests(&[ShardRequest::new(CATALOG_ROUTE, &configure)]).await.remove(0);
    result.map_err(build_catalog_error)?;

    let page = client.read_page(Table::Bootstrap.get_range(), 1).await?;
    if page.entries.first().is_some_and(is_completion_marker) {
        return Ok(());
    }
    let records = list_founding_records(spec);
    let step_count = records.len().div_ceil(STEP_RECORD_COUNT) as i64;
    for (step, records) in (0..).zip(records.chunks(STEP_RECORD_COUNT)) {
        let key = Table::Bootstrap.build_key([]);
        let progress = if step + 1 == step_count { COMPLETE } else { step + 1 };
        let checks = vec![Check::Counter { key: key.clone(), at_least: Some(step), at_most: Some(step) }];
        let advance = Mutation::Set { key, value: Value::Int(progress), expiry: None };
        let mutations =
            records.iter().map(Record::build_mutation).chain([advance, build_log_start(0)]).collect();
        // The counter is at least `step` here, so a failed check means that another node performed the step.
        client.commit_bundle(Bundle { checks, mutations }).await?;
    }
    Ok(())
}
