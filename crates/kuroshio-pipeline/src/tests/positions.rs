//! A feed position names its database.

use kuroshio_proto::*;

use super::scenarios::{DATABASE, OTHER_DATABASE, build_add, get_unknown_reason, start_host};
use crate::PipelineConfig;

#[test]
fn position_of_a_simultaneous_commit_to_another_database_is_refused() {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    let tokens = [DATABASE, OTHER_DATABASE].map(|database| host.send_mutations(database, vec![build_add()]));
    host.run_until_idle();
    let [own, foreign] = tokens.map(|token| match &host.replies[&token] {
        Ok(Response::Outcome(Outcome::Committed(commit))) => {
            FeedPosition::from_event(commit.versionstamp, commit.time_ms)
        }
        result => panic!("the commit returned {result:?}"),
    });
    assert_eq!((own.sequence, own.history_id.time_ms), (foreign.sequence, foreign.history_id.time_ms));
    for (position, expected) in [(own, None), (foreign, Some(UnknownReason::FeedTrimmed))] {
        let result =
            host.execute_operation(Operation::Changes(ChangesRequest::default().with_position(position)));
        assert_eq!(get_unknown_reason(&result), expected, "{result:?}");
    }
}
