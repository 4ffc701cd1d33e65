//! The tests of features again, on databases whose every record reaches the partitions as soon as it is written.

#![expect(clippy::duplicate_mod, reason = "the same tests run with another `start_host`")]

use super::{full_disk, host, oracle};

mod scenarios {
    use kuroshio_proto::DatabaseSettings;

    use crate::PipelineConfig;
    use crate::tests::host::Host;
    use crate::tests::partitions::offload_config;
    pub use crate::tests::scenarios::*;

    pub fn start_host(config: PipelineConfig, settings: DatabaseSettings) -> Host {
        crate::tests::scenarios::start_host(offload_config(config), settings)
    }
}

#[path = "claims.rs"]
mod claims;
#[path = "commit_reads.rs"]
mod commit_reads;
#[path = "erasures.rs"]
mod erasures;
#[path = "expressions.rs"]
mod expressions;
#[path = "imports.rs"]
mod imports;
#[path = "lease_removals.rs"]
mod lease_removals;
#[path = "load_ends.rs"]
mod load_ends;
#[path = "purges.rs"]
mod purges;
#[path = "ranked_sets.rs"]
mod ranked_sets;
#[path = "record_uploads.rs"]
mod record_uploads;
#[path = "set_protection.rs"]
mod set_protection;
