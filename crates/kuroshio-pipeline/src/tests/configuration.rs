//! The cost of `Configure`.

use kuroshio_proto::{DatabaseSettings, Operation};

use super::scenarios::{DATABASE, start_host};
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
