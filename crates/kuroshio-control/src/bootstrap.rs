//! Creates the catalog database and seeds its topology.
//!
//! Every founding node runs the same steps. Step `i` writes its records only if the progress counter equals
//! `i`, and advances the counter. So each step takes effect once, any node finishes a bootstrap that another
//! began, and a late node never overwrites a topology that has since changed.

use kuroshio_proto::{
    Bundle, Check, DatabaseSettings, Entry, Mutation, Operation, ShardRequest, Unknown, Value,
};

use crate::ClusterSpec;
use crate::catalog_client::{CATALOG_ROUTE, CatalogClient, build_catalog_error};
use crate::record::{Record, Table};
use crate::topology::list_founding_records;

/// The value of the progress counter after the last step.
const COMPLETE: i64 = i64::MAX;
/// A topology record has less than 3 KiB, so a step fits in a bundle.
const STEP_RECORD_COUNT: usize = 300;

/// Returns once the catalog exists and is seeded.
pub(crate) async fn bootstrap_catalog(client: &CatalogClient, spec: &ClusterSpec) -> Result<(), Unknown> {
    let configure = Operation::Configure { revision: 1, settings: DatabaseSettings::default() };
    let result = client.call_requests(&[ShardRequest::new(CATALOG_ROUTE, &configure)]).await.remove(0);
    result.map_err(build_catalog_error)?;

    let page = client.read_page(Table::Bootstrap.get_range(), 1).await?;
    if matches!(page.entries[..], [Entry { value: Value::Int(COMPLETE), .. }]) {
        return Ok(());
    }
    let records = list_founding_records(spec);
    let step_count = records.len().div_ceil(STEP_RECORD_COUNT) as i64;
    for (step, records) in (0..).zip(records.chunks(STEP_RECORD_COUNT)) {
        let key = Table::Bootstrap.build_key([]);
        let progress = if step + 1 == step_count { COMPLETE } else { step + 1 };
        let checks = vec![Check::Counter { key: key.clone(), at_least: Some(step), at_most: Some(step) }];
        let advance = Mutation::Set { key, value: Value::Int(progress), expiry: None };
        let mutations = records.iter().map(Record::build_mutation).chain([advance]).collect();
        // The counter is at least `step` here, so a failed check means that another node performed the step.
        client.commit_bundle(Bundle { checks, mutations }).await?;
    }
    Ok(())
}
