//! The cost and the effects of `Configure`.

use kuroshio_proto::{DatabaseId, DatabaseSettings, Operation, REVISIONS_PER_INCARNATION, Response};

use super::scenarios::{DATABASE, build_add, list_feed_records, start_host};
use crate::PipelineConfig;

#[test]
fn copies_of_an_uncommitted_configuration_share_one_batch() {
    let config = PipelineConfig { speculation: false, ..Default::default() };
    let mut host = start_host(config, DatabaseSettings::default());
    let entry_count = host.pipeline.get_metrics().entry_count;
    for _ in 0..20 {
        host.send_request(
            DATABASE,
            Operation::Configure { revision: 2, settings: DatabaseSettings::default() },
        );
    }
    host.run_until_idle();
    // One entry has the change, and one has the 19 copies.
    assert_eq!((host.replies.len(), host.pipeline.get_metrics().entry_count - entry_count), (20, 2));
}

#[test]
fn creation_deletes_an_active_earlier_incarnation() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    host.send_mutations(DATABASE, vec![build_add()]);
    host.run_until_idle();
    let (revision, settings) = (REVISIONS_PER_INCARNATION + 1, DatabaseSettings::default());
    let result = host.execute_operation(Operation::Configure { revision, settings });
    let Ok(Response::Database(status)) = result else { panic!("expected a status, got {result:?}") };
    assert_eq!((status.revision, status.sequence, status.size_bytes), (revision, 2, 0));
}

#[test]
fn only_the_catalog_skips_to_a_later_initial_sequence() {
    for (database, expected_sequence) in [(DATABASE, 2), (DatabaseId::CATALOG, 101)] {
        let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
        for (revision, initial_sequence) in [(1, 0), (2, 100)] {
            let settings = DatabaseSettings { initial_sequence, ..DatabaseSettings::default() };
            host.send_request(database, Operation::Configure { revision, settings });
            host.run_until_idle();
            host.send_mutations(database, vec![build_add()]);
            host.run_until_idle();
        }
        host.advance_time(2 * DatabaseSettings::default().feed_retention_ms);
        host.run_until_idle();
        let token = host.send_request(database, Operation::Describe);
        host.run_until_idle();
        let Ok(Response::Database(status)) = &host.replies[&token] else { panic!("expected a status") };
        assert_eq!((status.sequence, status.feed_bytes), (expected_sequence, 0));
        assert_eq!(list_feed_records(&host), []);
    }
}
