//! The time up to which a listed head is complete.

use kuroshio_proto::*;

use super::scenarios::{DATABASE, start_host};
use crate::{PipelineConfig, QuorumTime};

#[test]
fn head_of_an_idle_shard_has_the_time_of_its_request() {
    for is_current in [true, false] {
        let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
        let outdated_time = QuorumTime { is_current, ..host.now.wall_ms.into() };
        host.advance_time(900);
        host.pipeline.set_quorum_time(outdated_time);
        let token = host.send_request(DatabaseId::TOKEN_FENCES, Operation::ListHeads(vec![DATABASE]));
        host.advance_pipeline();
        // The answers to the barrier renew the readings.
        host.advance_time(0);
        host.run_until_idle();
        let Ok(Response::Heads(heads)) = &host.replies[&token] else { panic!("expected heads") };
        assert_eq!(heads[0].unwrap().min_next_time_ms, host.now.wall_ms);
    }
}
