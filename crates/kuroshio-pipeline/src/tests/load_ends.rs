//! The conditions under which the end of a restore or import opens a database, and the horizon that it leaves.

use kuroshio_proto::transfer::LoadEnd;
use kuroshio_proto::{DatabaseSettings, Operation, Response, UnknownReason};

use super::host::Host;
use super::scenarios::{DATABASE, build_add, start_host};
use crate::PipelineConfig;

fn start_load() -> Host {
    start_host(PipelineConfig::default(), DatabaseSettings { load_id: Some(7), ..Default::default() })
}

/// Returns the resulting load id.
fn request_load_id(host: &mut Host, revision: u64, load_id: Option<u64>) -> Option<u64> {
    let settings = DatabaseSettings { load_id, ..Default::default() };
    match host.execute_operation(Operation::Configure { revision, settings }) {
        Ok(Response::Database(status)) => status.settings.load_id,
        result => panic!("the result is {result:?}, expected a status"),
    }
}

#[test]
fn load_ends_only_in_its_term_and_with_its_horizon() {
    let mut host = start_load();
    let horizon_s = (host.now.wall_ms / 1000 + 3600) as u32;
    let [first_id, second_id] = [1, 2].map(|term| Some(LoadEnd { term, horizon_s }.encode_load_id()));
    host.change_epoch(0);
    assert_eq!(request_load_id(&mut host, 2, first_id), first_id);
    assert_eq!(request_load_id(&mut host, 3, second_id), None);
    host.send_mutations(DATABASE, vec![build_add()]);
    host.run_until_idle();
    assert_eq!(host.count_replies(UnknownReason::RequestIdExpired), 1);
}

#[test]
fn update_after_a_lost_end_keeps_the_database_incomplete() {
    assert_eq!(request_load_id(&mut start_load(), 3, None), Some(7));
}
