//! Records for the unit tests of this crate and of `kuroshio-placement`.

use kuroshio_proto::{DatabaseId, DatabaseSettings, DiskId, NodeId, RegionId, Route, ShardId};

use crate::{ClusterSpec, DatabaseRecord, DatabaseState, NodeSpec, RegionSpec, Survive, Topology};

/// The home region of [`build_record`].
pub const HOME: RegionId = RegionId(1);

/// Returns the record of the database `game`, whose settings differ from the defaults.
pub fn build_record(revision: u64, state: DatabaseState) -> DatabaseRecord {
    DatabaseRecord {
        name: "game".into(),
        route: Route { shard: ShardId::new(HOME, 3), database: DatabaseId::FIRST_TENANT },
        home_region: HOME,
        survive: Survive::Region,
        settings: DatabaseSettings { max_size_bytes: 7, max_commits_per_s: Some(9), ..Default::default() },
        revision,
        state,
        move_count: 0,
        move_target: None,
    }
}

/// Returns a founded cluster with three zones per region. Regions with closer indexes are nearer.
pub fn build_topology(node_counts: &[u16]) -> Topology {
    let region_count = node_counts.len();
    let regions = (0..region_count).map(|region| RegionSpec {
        name: format!("region-{region}"),
        rtt_ms: (0..region_count).map(|other| 50.0 * region.abs_diff(other) as f64).collect(),
    });
    let ids = (0..)
        .zip(node_counts)
        .flat_map(|(region, &count)| (0..count).map(move |index| NodeId::new(RegionId(region), index)));
    let nodes = ids.map(|id| NodeSpec {
        id,
        name: format!("node-{id}"),
        zone: format!("zone-{}", id.get_index() % 3),
        peer_address: format!("node-{id}:1"),
        client_url: String::new(),
        disk: DiskId(id.0.into()),
        core_count: 1,
    });
    Topology::from_spec(&ClusterSpec::plan_cluster(regions.collect(), nodes.collect(), 1, "token").unwrap())
}
