//! The node's part in databases that are larger than a disk: the sizes of their buffers, and the report of their checkpoints.

use kuroshio_partitions::CheckpointConfig;
use kuroshio_pipeline::BufferConfig;
use kuroshio_placement::PlacementConfig;

use crate::node::Node;

fn get_local_limit_bytes(config: &PlacementConfig) -> u64 {
    config.max_local_database_mib.map_or(u64::MAX, |limit_mib| u64::from(limit_mib) << 20)
}

pub(crate) fn build_buffer_config(config: &PlacementConfig) -> BufferConfig {
    BufferConfig::from_local_limit(get_local_limit_bytes(config))
}

pub(crate) fn build_checkpoint_config(config: &PlacementConfig) -> CheckpointConfig {
    CheckpointConfig::from_local_limit(get_local_limit_bytes(config))
}

impl Node {
    /// Returns a warning for each database whose checkpoint this node keeps attempting.
    pub(crate) fn describe_stalled_checkpoints(&self) -> Vec<String> {
        let stalls = self.checkpoint_driver.wait().list_stalled_checkpoints();
        let describe_stall = |(database, cause): (kuroshio_proto::DatabaseId, String)| {
            let name = self.get_catalog().find_database_names(&[database]).remove(&database);
            let name = name.unwrap_or_else(|| database.0.to_string());
            format!(
                "database {name:?} cannot write its buffer to its partitions, and refuses bundles once that is full: {cause}"
            )
        };
        stalls.into_iter().map(describe_stall).collect()
    }
}
