//! The request counts and sizes from which the placement controller balances shards.

use kuroshio_proto::{DatabaseSettings, Mutation, Operation, Value, key};
use kuroshio_state::DatabaseLoad;

use super::scenarios::{DATABASE, start_host};
use crate::PipelineConfig;

#[test]
fn new_leader_reports_the_sizes_of_databases_without_requests() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    let value = Value::Bytes(vec![7; 10_000].into());
    host.send_mutations(DATABASE, vec![Mutation::Set { key: key!["item"], value, expiry: None }]);
    host.run_until_idle();
    let loads = host.pipeline.take_database_loads().unwrap();
    let load = *loads.iter().find(|load| load.database == DATABASE).unwrap();
    assert!(
        load.usage.request_count == 2
            && load.usage.work_unit_count > 30
            && load.size_bytes > 10_000
            && load.feed_bytes > 0,
        "{load:?}"
    );

    host.change_epoch(0);
    assert_eq!(host.pipeline.take_database_loads(), None);
    host.run_until_idle();
    assert_eq!(host.pipeline.get_metrics().loaded_database_count, 0);
    assert_eq!(
        host.pipeline.take_database_loads(),
        Some(vec![DatabaseLoad { usage: Default::default(), ..load }])
    );
    host.send_request(DATABASE, Operation::Delete { revision: 2 });
    host.run_until_idle();
    assert_eq!(host.pipeline.take_database_loads(), Some(Vec::new()));
}
