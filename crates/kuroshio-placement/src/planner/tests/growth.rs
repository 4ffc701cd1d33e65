//! Regions of small disks that fill.

use kuroshio_proto::ProtocolVersion;
use rand::seq::SliceRandom;

use super::*;

pub(super) const DISK_BYTES: u64 = 25_000_000_000;
const LIMIT_BYTES: u64 = DISK_BYTES / 8;

/// Returns a region of small disks with empty databases, and the sizes that fill `disk_use` of it. The sizes follow a Zipf
/// distribution with `exponent`, and a database above half of the shard limit has partitions of that size.
pub(super) fn create_databases(
    node_count: u16,
    database_count: usize,
    exponent: f64,
    disk_use: f64,
) -> (Model, Vec<u64>) {
    let mut model = Model::new(&[node_count]);
    (model.disk_bytes, model.compression_ratio) = (DISK_BYTES, 3);
    model.config.large_database_mib = u32::MAX;
    let weights = Vec::from_iter((1..=database_count).map(|rank| (rank as f64).powf(-exponent)));
    let unit_bytes = disk_use * f64::from(node_count) * DISK_BYTES as f64 / 3.0 / weights.iter().sum::<f64>();
    let mut sizes_bytes = Vec::from_iter(weights.iter().flat_map(|weight| {
        let size_bytes = (weight * unit_bytes) as u64;
        let partition_count = size_bytes.div_ceil(LIMIT_BYTES / 2);
        vec![3 * size_bytes / partition_count; partition_count as usize]
    }));
    sizes_bytes.shuffle(&mut model.random);
    (0..node_count).cycle().take(sizes_bytes.len()).for_each(|index| model.add_database(1 + index, 0.0, 0));
    (model, sizes_bytes)
}

/// Like [`create_databases`], after a load and the balance that follows it.
pub(super) fn create_loaded_region(node_count: u16, disk_use: f64) -> Model {
    let (mut model, sizes_bytes) = create_databases(node_count, 40 * usize::from(node_count), 0.7, disk_use);
    load_databases(&mut model, &sizes_bytes, 200);
    model.run_until_stable();
    (model.move_count, model.transfer_count) = (0, 0);
    model
}

fn measure_excess_use(model: &Model) -> f64 {
    let uses = model.list_disk_uses();
    uses.iter().copied().fold(0.0, f64::max) - uses.iter().sum::<f64>() / uses.len() as f64
}

/// Grows all databases to `sizes_bytes` in `round_count` rounds, and returns the highest excess of a disk over the mean.
fn load_databases(model: &mut Model, sizes_bytes: &[u64], round_count: u64) -> f64 {
    let excesses = (1..=round_count).map(|round| {
        for ((.., size_bytes), final_bytes) in model.databases.iter_mut().zip(sizes_bytes) {
            *size_bytes = final_bytes * round / round_count;
        }
        model.run_round();
        measure_excess_use(model)
    });
    excesses.fold(0.0, f64::max)
}

fn measure_largest_shard_bytes(model: &Model) -> u64 {
    model.statuses.keys().map(|&shard| model.get_shard_bytes(shard)).max().unwrap()
}

#[test]
fn quick_load_of_40_000_databases_keeps_115_disks_even_and_the_shards_small() {
    // Each node gets 15 MB/s on disk, and a source of moves or a new replica copies 10 MB/s.
    let (mut model, sizes_bytes) = create_databases(115, 40_000, 1.0, 0.7);
    model.round_copy_bytes = 20_000_000;
    let excess_use = load_databases(&mut model, &sizes_bytes, 580);
    model.run_for(400_000);
    let moved_fraction = 3.0 * model.total_moved_bytes as f64 / sizes_bytes.iter().sum::<u64>() as f64;
    let summary = format!(
        "excess {excess_use:.3} during the load and {:.3} after it; {} shards of up to {} MB; {} moves of {moved_fraction:.2} of \
         the data; {} copied replicas",
        measure_excess_use(&model),
        model.count_shared_shards(),
        measure_largest_shard_bytes(&model) / 1_000_000,
        model.move_count,
        model.transfer_count
    );
    println!("{summary}");
    assert!(excess_use <= 0.1 && measure_excess_use(&model) <= 0.06, "{summary}");
    assert!(
        measure_largest_shard_bytes(&model) <= LIMIT_BYTES && model.count_shared_shards() <= 4 * 115,
        "{summary}"
    );
    assert!(moved_fraction <= 1.0 && model.transfer_count <= 115, "{summary}");
    model.assert_no_deficit();
}

#[test]
fn loads_of_any_skew_reach_a_fixed_point_with_even_disks() {
    for (database_count, exponent) in [(240, 0.3), (240, 1.2), (4_000, 0.0)] {
        let (mut model, sizes_bytes) = create_databases(18, database_count, exponent, 0.7);
        model.round_copy_bytes = 40_000_000;
        let excess_use = load_databases(&mut model, &sizes_bytes, 580);
        model.run_until_stable();
        let summary = format!("exponent {exponent}: excess {excess_use}, disks {:?}", model.list_disk_uses());
        assert!(excess_use <= 0.1 && measure_excess_use(&model) <= 0.07, "{summary}");
        assert!(measure_largest_shard_bytes(&model) <= LIMIT_BYTES, "{summary}");
        assert_eq!(model.status, PlacementStatus::default());
    }
}

#[test]
fn large_shards_of_an_earlier_release_are_divided_after_the_finalization() {
    let (mut model, sizes_bytes) = create_databases(18, 2_000, 0.7, 0.55);
    (model.topology.cluster_version.active, model.topology.region_spaces) =
        (ProtocolVersion::V8, BTreeMap::new());
    load_databases(&mut model, &sizes_bytes, 100);
    model.run_until_stable();
    assert!(model.count_shared_shards() == 18 && model.topology.region_spaces.is_empty());
    (model.topology.cluster_version.active, model.round_copy_bytes) = (ProtocolVersion::V9, 40_000_000);
    model.run_until_stable();
    assert!(measure_largest_shard_bytes(&model) <= LIMIT_BYTES && measure_excess_use(&model) <= 0.07);
    assert_eq!(model.topology.get_shard_limit_bytes(HOME), Some(LIMIT_BYTES));
}

#[test]
fn databases_that_exceed_the_limit_by_themselves_cause_few_moves() {
    let mut model = Model::new(&[9]);
    (model.disk_bytes, model.config.large_database_mib) = (DISK_BYTES, u32::MAX);
    [2 * LIMIT_BYTES, 3 * LIMIT_BYTES / 2]
        .into_iter()
        .for_each(|size_bytes| model.add_database(2, 0.0, size_bytes));
    (0..90).for_each(|index| model.add_database(1 + index % 9, 0.0, LIMIT_BYTES / 20));
    model.run_until_stable();
    assert!(model.get_shard(0).id.get_index() == 2 && model.get_shard(1).id.get_index() != 2);
    assert!(model.move_count <= 40 && model.count_shared_shards() <= 11, "{} moves", model.move_count);
    assert!(!model.run_for(3_600_000));
}

#[test]
fn new_databases_avoid_large_shards_and_full_nodes() {
    let mut model = Model::new(&[9]);
    model.disk_bytes = DISK_BYTES;
    model.add_database(2, 0.0, 7 * LIMIT_BYTES / 10);
    model.run_for(20_000);
    assert_eq!(model.topology.region_spaces[&HOME].full_shards, [ShardId::new(HOME, 2)].into());
    model.full_nodes.insert(NodeId(5));
    model.run_for(20_000);
    let full_shards = &model.topology.region_spaces[&HOME].full_shards;
    let mut shards = model.topology.iter_node_shards(NodeId(5)).filter(|shard| shard.id != ShardId::CATALOG);
    assert!(shards.all(|shard| full_shards.contains(&shard.id)) && full_shards.len() <= 5);
}

#[test]
fn founded_shards_share_packets_and_leave_a_repair_several_sources() {
    let model = create_loaded_region(60, 0.7);
    let (mut link_count, mut peer_count) = (0, 0);
    for &node in model.topology.nodes.keys() {
        let shards = Vec::from_iter(model.topology.iter_node_shards(node));
        let peers = shards.iter().flat_map(|shard| {
            if shard.members[0] == node { &shard.members[1..] } else { &shard.members[..1] }
        });
        (link_count, peer_count) =
            (link_count + peers.clone().count(), peer_count + BTreeSet::from_iter(peers).len());
        let sources = BTreeSet::from_iter(shards.iter().flat_map(|shard| &shard.members));
        assert!(sources.len() > 5, "node {node} shares its {} shards with {sources:?}", shards.len());
    }
    println!("{link_count} links between a leader and a follower on {peer_count} pairs of nodes");
    assert!(10 * peer_count <= 7 * link_count, "{link_count} links on {peer_count} pairs");
}

#[test]
fn shard_that_cannot_shrink_is_reported_with_the_missing_bytes() {
    let mut model = Model::new(&[3]);
    model.disk_bytes = DISK_BYTES;
    (0..3).for_each(|_| model.add_database(2, 0.0, LIMIT_BYTES / 2));
    model.capacities_bytes.insert(NodeId(1), 3 * LIMIT_BYTES / 2 + 1);
    model.run_until_stable();
    let [Obstacle { task: Task::Move, subject, missing_bytes, .. }] = model.status.obstacles[..] else {
        panic!("{:?}", model.status)
    };
    assert_eq!(
        (subject, missing_bytes, model.move_count),
        (Subject::Shard(ShardId::new(HOME, 2)), LIMIT_BYTES / 2, 0)
    );
}

#[test]
fn small_zone_causes_no_flood_of_shards_and_its_excess_is_reported() {
    let (mut model, sizes_bytes) = create_databases(7, 400, 0.5, 0.5);
    (0..3).for_each(|_| _ = model.add_node("zone-1", 1));
    model.round_copy_bytes = 40_000_000;
    load_databases(&mut model, &sizes_bytes, 300);
    model.run_until_stable();
    assert!(measure_largest_shard_bytes(&model) <= LIMIT_BYTES && model.count_shared_shards() <= 20);
    let subjects =
        BTreeSet::from_iter(model.status.obstacles.iter().map(|obstacle| (obstacle.task, obstacle.subject)));
    assert_eq!(subjects, [2, 5].map(|index| (Task::Balance, Subject::Node(NodeId(index)))).into());
}

#[test]
fn node_receives_no_replica_for_balance_until_it_has_collected_its_garbage() {
    let mut model = create_loaded_region(9, 0.4);
    let node = model.add_node("zone-0", 1);
    model.garbage_bytes.insert(node, DISK_BYTES / 2);
    model.run_until_stable();
    assert_eq!(model.count_replicas(node), 0);
    model.garbage_bytes.clear();
    model.run_until_stable();
    assert!(model.count_replicas(node) >= 3);
}

#[test]
fn very_quick_load_founds_no_more_shards_than_the_disks_can_fill() {
    let (mut model, sizes_bytes) = create_databases(18, 1_000, 0.5, 0.6);
    load_databases(&mut model, &sizes_bytes, 100);
    assert!(model.count_shared_shards() <= 4 * 18, "{} shards", model.count_shared_shards());
}
