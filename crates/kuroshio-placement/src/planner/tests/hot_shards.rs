//! Placement by measured CPU time: hot leaders, and the nodes of a hot database.

use super::*;

const HOT_SHARD: ShardId = ShardId::new(HOME, 2);
/// Half of `hot_requests_per_s`, which at [`REQUEST_CPU_US`] is three times `hot_cpu_percent`.
const HOT_RATE: f64 = 5_000.0;
const REQUEST_CPU_US: u64 = 60;

/// Returns six one-core nodes, with a hot and an idle database on [`HOT_SHARD`].
fn build_hot_model() -> Model {
    let mut model = Model { request_cpu_us: REQUEST_CPU_US, ..Model::new(&[6]) };
    model.add_database(HOT_SHARD.get_index(), HOT_RATE, 0);
    model.add_database(HOT_SHARD.get_index(), 1.0, 0);
    model
}

fn list_core_counts(model: &Model, shard: &ShardRecord) -> Vec<usize> {
    shard.members.iter().map(|node| model.topology.nodes[node].spec.core_count).collect()
}

#[test]
fn hot_leader_gives_up_its_other_leaderships_within_seconds_and_is_released() {
    let mut model = build_hot_model();
    let leader = model.statuses[&HOT_SHARD].leader;
    let is_movable =
        |shard: &&mut ShardRecord| shard.members.contains(&leader) && shard.id != get_control_shard(HOME);
    for shard in model.topology.shards.values_mut().filter(is_movable) {
        shard.members.sort_by_key(|&node| node != leader);
        model.statuses.get_mut(&shard.id).unwrap().leader = leader;
    }
    assert!(model.count_leaders(leader) > 1);

    model.run_for(2 * ROUND_MS);
    assert_eq!(model.topology.hot_leaders, [(HOT_SHARD, leader)].into());
    // The controller runs these rounds 250 ms apart.
    model.run_for(5 * ROUND_MS);
    assert_eq!((model.count_leaders(leader), model.statuses[&HOT_SHARD].leader), (1, leader));

    model.databases[0].1 = HOT_RATE / 5.0;
    model.run_for(30_000);
    assert!(model.topology.is_hot_leader(leader), "60% of the threshold retains the record");
    model.databases[0].1 = 1.0;
    model.run_for(12_000);
    assert_eq!((model.topology.hot_leaders.len(), model.move_count, model.transfer_count), (0, 0, 0));
}

#[test]
fn same_rate_is_hot_only_with_costly_requests() {
    for (request_cpu_us, expected_count) in [(5, 0), (REQUEST_CPU_US, 1)] {
        let mut model = Model { request_cpu_us, ..build_hot_model() };
        model.run_until_stable();
        assert_eq!((model.topology.hot_leaders.len(), model.move_count), (expected_count, expected_count));
    }
}

#[test]
fn shard_with_30_000_cheap_requests_per_s_makes_a_two_core_node_a_hot_leader() {
    let mut model = Model { request_cpu_us: 4, ..Model::new(&[9]) };
    model.topology.nodes.values_mut().for_each(|node| node.spec.core_count = 2);
    (1..=9).for_each(|index| model.add_database(index, 5_000.0, 0));
    model.add_database(HOT_SHARD.get_index(), 25_000.0, 0);
    model.run_for(2 * ROUND_MS);
    assert_eq!(model.topology.hot_leaders, [(HOT_SHARD, model.statuses[&HOT_SHARD].leader)].into());
}

#[test]
fn evenly_busy_region_has_no_hot_leader_and_a_skewed_one_at_most_a_third() {
    for (busy_shard_count, expected_count) in [(12, 0), (5, 4)] {
        let mut model = Model { request_cpu_us: REQUEST_CPU_US, rate_noise: 0.1, ..Model::new(&[12]) };
        (1..=busy_shard_count).for_each(|index| model.add_database(index, HOT_RATE, 0));
        model.run_until_stable();
        assert_eq!(model.topology.hot_leaders.len(), expected_count);
    }
}

#[test]
fn successor_of_a_failed_hot_leader_keeps_the_leadership() {
    let mut model = build_hot_model();
    model.databases.truncate(1);
    model.run_until_stable();
    let leader = model.statuses[&HOT_SHARD].leader;
    model.stopped_nodes.insert(leader);
    model.run_round();
    let successor = model.statuses[&HOT_SHARD].leader;
    assert_eq!(model.topology.hot_leaders, [(HOT_SHARD, successor)].into());
    model.stopped_nodes.clear();
    model.run_until_stable();
    assert_eq!((model.statuses[&HOT_SHARD].leader, model.count_leaders(successor)), (successor, 1));
}

#[test]
fn hotter_shard_replaces_a_recorded_one_only_after_the_balance_delay() {
    let mut model = Model { request_cpu_us: REQUEST_CPU_US, ..Model::new(&[5]) };
    model.add_database(2, 1.1 * HOT_RATE, 0);
    model.add_database(3, HOT_RATE, 0);
    let mut run_at_rate = |requests_per_s, duration_ms| {
        model.databases[0].1 = requests_per_s;
        model.run_for(duration_ms);
        Vec::from_iter(model.topology.hot_leaders.keys().map(|shard| shard.get_index()))
    };
    assert_eq!(run_at_rate(1.1 * HOT_RATE, 20_000), [2]);
    assert_eq!(run_at_rate(0.0, 8_000), [2]);
    assert_eq!(run_at_rate(0.6 * HOT_RATE, 20_000), [2]);
    assert_eq!(run_at_rate(0.4 * HOT_RATE, 60_000), [2]);
    assert_eq!(run_at_rate(0.4 * HOT_RATE, ROUND_MS), [3]);
}

#[test]
fn controller_stays_on_a_hot_leader() {
    let mut model = build_hot_model();
    let controller = model.statuses[&get_control_shard(HOME)].leader;
    model.topology.nodes.get_mut(&controller).unwrap().spec.core_count = 2;
    model.databases.truncate(1);
    model.run_for(50_000);
    assert_eq!(model.topology.hot_leaders, [(HOT_SHARD, controller)].into());
    assert_eq!(model.statuses[&get_control_shard(HOME)].leader, controller);
}

#[test]
fn largest_member_leads_a_hot_shard() {
    let mut model = build_hot_model();
    model.databases.truncate(1);
    let member = model.topology.shards[&HOT_SHARD].members[2];
    model.topology.nodes.get_mut(&member).unwrap().spec.core_count = 2;
    model.run_for(8 * ROUND_MS);
    assert_eq!(model.topology.hot_leaders, [(HOT_SHARD, member)].into());
    model.run_until_stable();
    assert_eq!((model.statuses[&HOT_SHARD].leader, model.move_count), (member, 0));
}

#[test]
fn hot_database_moves_to_the_largest_node_of_each_zone_before_the_balance_delay() {
    for database_count in [1, 2] {
        let mut model = build_hot_model();
        model.databases.truncate(database_count);
        for (zone, core_count) in [("zone-0", 8), ("zone-0", 6), ("zone-1", 4), ("zone-2", 2)] {
            model.add_node(zone, core_count);
        }
        model.run_for(20_000);
        assert_eq!(list_core_counts(&model, model.get_shard(0)), [8, 4, 2]);
        model.run_until_stable();
        model.assert_no_deficit();
        assert_eq!(model.move_count, 1);
    }
}

#[test]
fn vacant_shard_on_small_nodes_is_not_used_for_a_hot_database() {
    let mut model = build_hot_model();
    model.run_until_stable();
    let small_shard = model.get_shard(0).id;
    model.databases[0].1 = 1.0;
    model.run_for(700_000);
    assert_eq!(model.topology.shards[&small_shard].purpose, ShardPurpose::Vacant);
    for zone in ["zone-0", "zone-1", "zone-2"] {
        model.add_node(zone, 4);
    }
    model.databases[0].1 = HOT_RATE;
    model.run_for(24_000);
    assert_eq!(list_core_counts(&model, model.get_shard(0)), [4; 3]);
}

#[test]
fn two_hot_databases_of_one_shard_are_separated_before_the_balance_delay() {
    let mut model = build_hot_model();
    model.databases[1].1 = HOT_RATE;
    model.run_for(24_000);
    let leaders = [0, 1].map(|index| model.topology.hot_leaders[&model.get_shard(index).id]);
    assert_ne!(leaders[0], leaders[1]);
    model.run_until_stable();
    assert_eq!(model.move_count, 1);
}
