//! The removal of expired keys does not use up a disk's reserve.

use kuroshio_proto::*;
use kuroshio_storage::Table;

use super::host::Host;
use super::scenarios::start_host;
use crate::{DiskState, PipelineConfig};

const KEY_COUNT: usize = 1000;

fn start_host_with_overdue_keys(disk_state: DiskState) -> Host {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    host.fill_queue(KEY_COUNT as u32, 10, Some(Expiry::AfterMs(1000)));
    host.pipeline.set_follower_disk_state(disk_state);
    host.advance_time(2000);
    host
}

#[test]
fn expired_keys_on_a_low_disk_are_absent_and_are_removed_once_space_returns() {
    for disk_state in [DiskState::WithoutCompactionSpace, DiskState::Low, DiskState::Exhausted] {
        let mut host = start_host_with_overdue_keys(disk_state);
        host.run_evaluation();
        assert_eq!(host.proposed.len(), 0);
        let read = ReadRequest { keys: vec![key!["queue", 0]], ..ReadRequest::default() };
        let Ok(Response::Read(response)) = host.execute_operation(Operation::Read(read)) else {
            panic!("expected a read")
        };
        assert_eq!(response.entries, [None]);

        // Trimming continues.
        host.advance_time(10 * DatabaseSettings::default().feed_retention_ms);
        host.run_until_idle();
        let count_records = |host: &Host, table| host.replica.list_records(table).len();
        assert_eq!([Table::Data, Table::History].map(|table| count_records(&host, table)), [KEY_COUNT, 0]);

        host.pipeline.set_follower_disk_state(DiskState::AtReserve);
        host.advance_time(1000);
        host.run_until_idle();
        assert_eq!([Table::Data, Table::Requests].map(|table| count_records(&host, table)), [0, 0]);
    }
}

#[test]
fn expiry_at_the_disk_reserve_has_one_bundle_in_flight() {
    let mut host = start_host_with_overdue_keys(DiskState::AtReserve);
    host.run_evaluation();
    assert_eq!(host.pipeline.get_metrics().speculated_bundle_count, 1);
}
