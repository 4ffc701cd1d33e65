//! Runs the planner against a model of a cluster.

mod disk_space;
mod drains;
mod growth;
mod hot_shards;
mod model;
mod removal;
mod repairs;
mod unfinished_moves;

use kuroshio_catalog::MembershipChange;
use kuroshio_catalog::fixtures::build_topology;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::model::{HOME, Model, ROUND_MS};
use super::*;
use crate::{Obstacle, Subject, Task};

#[test]
fn founding_placement_is_a_fixed_point() {
    for node_counts in [&[1][..], &[2], &[3], &[9], &[3, 3], &[3, 3, 3], &[30, 30, 30, 30]] {
        let expected = build_topology(node_counts);
        // The controller only publishes the space of its region.
        let mut actual = Model::new(node_counts).topology;
        (actual.region_spaces, actual.placement_versions) =
            (expected.region_spaces.clone(), expected.placement_versions.clone());
        assert_eq!(actual, expected, "{node_counts:?}");
    }
}

#[test]
fn silent_node_is_replaced_in_its_zone_only_after_the_delay() {
    let (mut model, failed_node) = (Model::new(&[9]), NodeId(4));
    let replica_count = model.count_replicas(failed_node);
    for _ in 0..3 {
        model.stopped_nodes.insert(failed_node);
        model.run_for(28_000);
        model.stopped_nodes.clear();
        model.run_for(2_000);
    }
    assert_eq!(model.transfer_count, 0);
    model.stopped_nodes.insert(failed_node);
    model.run_for(50_000);
    assert!(model.topology.nodes[&failed_node].is_dead);
    assert_eq!(
        (model.count_replicas(failed_node), model.transfer_count, model.count_min_zones()),
        (0, replica_count, 3)
    );
}

#[test]
fn member_that_its_leaders_have_removed_does_not_delay_its_drain() {
    let (mut model, failed_node) = (Model::new(&[9]), NodeId(4));
    model.stopped_nodes.insert(failed_node);
    model.statuses.values_mut().for_each(|status| status.voters.retain(|&voter| voter != failed_node));
    model.topology.nodes.get_mut(&failed_node).unwrap().is_draining = true;
    model.run_for(10_000);
    assert!(!model.topology.nodes[&failed_node].is_dead && model.transfer_count > 0);
    model.run_until_stable();
    assert_eq!((model.count_replicas(failed_node), model.count_min_zones()), (0, 3));
}

#[test]
fn member_that_its_leader_hears_is_kept_without_reports() {
    let mut model = Model::new(&[6]);
    let mut observation = model.observe_cluster();
    observation.reports.remove(&NodeId(1));
    model.topology.nodes.get_mut(&NodeId(1)).unwrap().is_dead = true;
    let (plan, _) = plan_round(&model.topology, HOME, 1, &model.config, &observation, &mut model.hysteresis);
    assert_eq!(plan, Plan::default());
}

#[test]
fn lost_zone_is_replaced_and_used_again_when_it_returns() {
    let mut model = Model::new(&[111]);
    model.config.zone_repair_delay_ms = 0;
    model.stopped_nodes.extend((0..111).step_by(3).map(NodeId));
    model.run_for(50_000);
    assert!(model.stopped_nodes.iter().all(|&node| model.count_replicas(node) == 0));
    assert!(model.statuses.values().all(|status| status.healthy_nodes == status.voters));
    assert_eq!(model.count_min_zones(), 2);
    assert_eq!(model.list_deficient_shards().len(), model.topology.shards.len());
    model.stopped_nodes.clear();
    model.run_until_stable();
    model.assert_no_deficit();
    assert_eq!(model.count_min_zones(), 3);
    assert!(
        model
            .topology
            .nodes
            .iter()
            .all(|(&id, node)| !node.is_dead && (2..=4).contains(&model.count_replicas(id)))
    );
}

#[test]
fn shard_without_a_leader_or_a_spare_node_is_left_alone() {
    for (node_count, stopped_count) in [(3, 1), (4, 3)] {
        let mut model = Model::new(&[node_count]);
        model.stopped_nodes.extend((0..stopped_count).map(NodeId));
        let shards = model.topology.shards.clone();
        model.run_until_stable();
        assert_eq!(model.topology.shards, shards);
    }
}

#[test]
fn single_node_grows_to_three_replicas_and_founders_have_their_reported_disks() {
    let mut model = Model::new(&[1, 1]);
    let nodes = [NodeId(0), model.add_node("zone-1", 1), model.add_node("zone-2", 1)];
    model.run_until_stable();
    // The other region has the catalog's third replica.
    assert_eq!(nodes.map(|node| model.count_replicas(node)).iter().sum::<usize>(), 11);
    assert!(model.topology.iter_region_shards(HOME).all(|shard| shard.members.len() == 3));
    assert!(nodes.iter().all(|&node| model.count_leaders(node) >= 1));
    let founders = &model.topology.shards[&ShardId::new(HOME, 3)].founders;
    assert!(founders.len() == 3 && founders.iter().all(|(node, disk)| disk.0 == u64::from(node.0) + 1000));
}

#[test]
fn founding_ends_only_once_every_founder_is_healthy() {
    for (delay_ms, expected_state) in [(10_000, ShardState::Stable), (40_000, ShardState::Abandoned)] {
        let (mut model, shard) = (Model::new(&[3]), ShardId::new(HOME, 4));
        model.add_node("zone-0", 1);
        model.run_for(ROUND_MS);
        let late_founder = model.topology.shards[&shard].members[2];
        model.stopped_nodes.insert(late_founder);
        model.run_for(delay_ms);
        assert!(!model.topology.shards[&shard].is_founded());
        model.stopped_nodes.clear();
        model.run_until_stable();
        assert_eq!(model.topology.shards[&shard].state, expected_state);
    }
}

#[test]
fn foundings_that_keep_failing_abandon_few_shards() {
    let mut model = Model::new(&[3]);
    model.blocks_foundings = true;
    model.add_node("zone-0", 1);
    model.run_for(3_600_000);
    let count_shards =
        |model: &Model, state| model.topology.shards.values().filter(|shard| shard.state == state).count();
    let abandoned_count = count_shards(&model, ShardState::Abandoned);
    assert!((1..20).contains(&abandoned_count), "abandoned_count is {abandoned_count}");

    // The death of a founder ends the backoff.
    let founder = model.topology.shards.values().last().unwrap().members[0];
    model.stopped_nodes.insert(founder);
    model.run_for(40_000);
    assert_eq!(count_shards(&model, ShardState::Abandoned), abandoned_count + 1);
}

#[test]
fn larger_node_gets_more_replicas() {
    let mut model = Model::new(&[9]);
    let large_node = model.add_node("zone-0", 4);
    model.run_until_stable();
    assert!(model.count_replicas(large_node) >= 2 * model.count_replicas(NodeId(0)));
    assert_eq!(model.count_min_zones(), 3);
}

#[test]
fn draining_and_full_nodes_lose_their_replicas() {
    let mut model = Model::new(&[9]);
    model.change_membership(&MembershipChange::DrainNode("node-0.0".into()));
    model.full_nodes.insert(NodeId(1));
    model.run_until_stable();
    assert_eq!([NodeId(0), NodeId(1)].map(|node| model.count_replicas(node)), [0, 0]);
    assert_eq!(model.count_min_zones(), 3);
}

#[test]
fn full_node_keeps_its_other_replicas_if_one_frees_enough_space() {
    let mut model = Model::new(&[9]);
    let replica_count = model.count_replicas(NodeId(1));
    model.full_nodes.insert(NodeId(1));
    model.run_for(100_000);
    assert_eq!(model.count_replicas(NodeId(1)), replica_count - 1);
}

#[test]
fn two_hot_or_large_shards_end_on_different_nodes() {
    let hot = ShardReport { cost: 5.0, ..Default::default() };
    for report in [hot, ShardReport { disk_bytes: 50 << 30, ..Default::default() }] {
        let mut model = Model::new(&[9]);
        let shards: Vec<_> =
            model.topology.iter_node_shards(NodeId(1)).map(|shard| shard.id).take(2).collect();
        model.shard_reports.extend(shards.iter().map(|&shard| (shard, report.clone())));
        assert!(!model.run_for(58_000));
        model.run_until_stable();
        let [first, second] = [0, 1].map(|index| &model.topology.shards[&shards[index]].members);
        assert!(first.iter().all(|node| !second.contains(node)), "{first:?} and {second:?}");
    }
}

#[test]
fn fluctuating_even_load_moves_nothing() {
    let mut model = Model::new(&[9]);
    for round_index in 0..300u32 {
        for &shard in model.topology.shards.keys().filter(|&&shard| shard != ShardId::CATALOG) {
            let requests_per_s = f64::from(10_000 + (round_index * 7 + shard.0 * 13) % 10 * 1_000);
            let cost = requests_per_s / f64::from(model.config.hot_requests_per_s);
            model.shard_reports.insert(shard, ShardReport { cost, ..Default::default() });
        }
        assert!(!model.run_round(), "round {round_index}");
    }
}

#[test]
fn region_survivable_shard_keeps_three_regions_and_its_leader_at_home() {
    let mut model = Model::new(&[3, 3, 3, 3]);
    let list_regions = |model: &Model| -> BTreeSet<u16> {
        model.topology.shards[&ShardId::new(HOME, 4)].members.iter().map(|node| node.get_region().0).collect()
    };
    model.stopped_nodes.extend((0..3).map(|index| NodeId::new(RegionId(1), index)));
    model.run_until_stable();
    assert_eq!(list_regions(&model), [0, 2, 3].into());

    model.stopped_nodes = [model.statuses[&ShardId::new(HOME, 4)].leader].into();
    model.run_until_stable();
    assert_eq!(list_regions(&model), [0, 1, 2].into());
    assert_eq!(model.statuses[&ShardId::new(HOME, 4)].leader.get_region(), HOME);
    model.stopped_nodes.clear();
    model.run_until_stable();
    assert!(!model.observe_cluster().has_remote_reports);
}

#[test]
fn shards_of_a_silent_region_are_adopted_until_it_returns() {
    for (node_counts, expected) in [(&[3, 3, 3][..], [2, 1, 1]), (&[3, 3, 3, 3], [2, 1, 3])] {
        let (mut model, shards) = (Model::new(node_counts), [ShardId::CATALOG, ShardId::new(HOME, 4)]);
        model.stopped_nodes.extend((0..3).map(NodeId));
        model.run_controllers(&[1]);
        assert_eq!(shards.map(|shard| model.list_member_regions(shard)), [[0, 1, 2]; 2]);
        model.run_controllers(&[2]);
        assert_eq!(shards.map(|shard| model.list_member_regions(shard)), [expected; 2]);

        (model.stopped_nodes, model.transfer_count) = (BTreeSet::new(), 0);
        model.run_controllers(&[0]);
        assert_eq!(shards.map(|shard| model.list_member_regions(shard)), [[0, 1, 2]; 2]);
        assert!(shards.iter().all(|shard| model.statuses[shard].leader.get_region() == HOME));
        assert_eq!(model.transfer_count, 2);
    }
}

#[test]
fn shard_is_not_adopted_while_its_home_region_has_a_live_node() {
    let mut model = Model::new(&[3, 3, 3]);
    let catalog = model.topology.shards[&ShardId::CATALOG].clone();
    model.stopped_nodes.insert(catalog.members[0]);
    model.run_controllers(&[1, 2]);
    assert_eq!(model.topology.shards[&ShardId::CATALOG], catalog);
}

#[test]
fn retired_region_has_no_nodes_and_its_adopted_shards_are_still_repaired() {
    let (mut model, retirement) =
        (Model::new(&[3, 4, 4, 4]), MembershipChange::RetireRegion("region-0".into()));
    model.stopped_nodes.extend((0..3).map(NodeId));
    assert!(retirement.plan_records(&model.topology).is_err());
    model.run_controllers(&[1, 2, 3]);
    model.change_membership(&retirement);
    assert_eq!(retirement.plan_records(&model.topology), Ok(Vec::new()));
    assert!(
        model.topology.is_region_retired(HOME) && model.topology.iter_region_nodes(HOME).next().is_none()
    );

    let failed_node = model.topology.shards[&ShardId::CATALOG].members[1];
    model.stopped_nodes.insert(failed_node);
    model.run_controllers(&[1, 2, 3]);
    assert_eq!(
        (model.count_replicas(failed_node), model.list_member_regions(ShardId::CATALOG)),
        (0, vec![2, 1, 3])
    );
    model.region = RegionId(1);
    assert!(!model.observe_cluster().has_remote_reports);
}

#[test]
fn control_shard_is_repaired_first() {
    let (mut model, control_shard) = (Model::new(&[6]), get_control_shard(HOME));
    // Two other shards have fewer healthy replicas, and the same leader, which leads three repairs at a time.
    let members = model.topology.shards[&control_shard].members.clone();
    let other_shards = [2, 3].map(|index| ShardId::new(HOME, index));
    for shard in other_shards {
        model.topology.shards.get_mut(&shard).unwrap().members = members[..2].to_vec();
        let status = model.statuses.get_mut(&shard).unwrap();
        (status.leader, status.voters) = (members[0], members[..2].to_vec());
    }
    model.change_membership(&MembershipChange::DrainNode(model.topology.get_node_name(members[2])));
    model.run_round();
    let get_state = |shard| model.topology.shards[&shard].state;
    assert_eq!([control_shard, ShardId::CATALOG].map(get_state), [ShardState::Changing; 2]);
    assert_eq!(other_shards.map(get_state), [ShardState::Changing, ShardState::Stable]);
}

#[test]
fn control_shard_of_a_large_region_tolerates_two_failures_and_shrinks_with_the_region() {
    let (mut model, control_shard) = (Model::new(&[11]), get_control_shard(HOME));
    let get_members = |model: &Model| model.topology.shards[&control_shard].members.clone();
    assert_eq!(get_members(&model).len(), 3);
    model.add_node("zone-2", 1);
    model.run_until_stable();
    model.stopped_nodes.extend(&get_members(&model)[..2]);
    model.run_until_stable();
    assert_eq!(model.statuses[&control_shard].healthy_nodes.len(), 5);

    model.stopped_nodes.clear();
    for index in 0..9 {
        model.change_membership(&MembershipChange::DrainNode(format!("node-0.{index}")));
    }
    model.run_until_stable();
    assert_eq!((get_members(&model).len(), model.count_replicas(NodeId(0))), (3, 0));
}

#[test]
fn control_shard_survives_a_zone_after_any_drain_from_12_nodes() {
    for index in 0..12 {
        let mut model = Model::new(&[12]);
        model.change_membership(&MembershipChange::DrainNode(format!("node-0.{index}")));
        model.run_until_stable();
        assert_eq!(model.count_replicas(NodeId(index)), 0);
        model.assert_no_deficit();
    }
}

#[test]
fn control_shard_has_five_members_only_while_no_zone_would_have_three() {
    let mut model = Model::new(&[3]);
    let count_members = |model: &mut Model| {
        model.run_until_stable();
        model.assert_no_deficit();
        model.topology.shards[&get_control_shard(HOME)].members.len()
    };
    (0..9).for_each(|_| _ = model.add_node("zone-0", 1));
    assert_eq!(count_members(&mut model), 3);
    let node = model.add_node("zone-1", 1);
    assert_eq!(count_members(&mut model), 5);
    model.stopped_nodes.insert(node);
    assert_eq!(count_members(&mut model), 3);
}

#[test]
fn draining_node_keeps_its_replicas_until_its_zone_has_space() {
    let mut model = Model::new(&[6]);
    let replica_count = model.count_replicas(NodeId(0));
    model.full_nodes.insert(NodeId(3));
    model.change_membership(&MembershipChange::DrainNode("node-0.0".into()));
    model.run_until_stable();
    model.assert_no_deficit();
    assert_eq!(model.count_replicas(NodeId(0)), replica_count);
    model.full_nodes.clear();
    model.run_until_stable();
    model.assert_no_deficit();
    assert_eq!(model.count_replicas(NodeId(0)), 0);
}

#[test]
fn shared_and_dedicated_shards_are_founded_only_once_three_zones_have_space() {
    let mut model = Model::new(&[3]);
    model.full_nodes.insert(NodeId(2));
    model.add_node("zone-0", 1);
    [5 << 30, 0].into_iter().for_each(|size_bytes| model.add_database(1, 0.0, size_bytes));
    model.run_until_stable();
    model.assert_no_deficit();
    assert_eq!((model.topology.shards.len(), model.move_count), (4, 0));
    model.full_nodes.clear();
    model.run_until_stable();
    model.assert_no_deficit();
    assert_eq!((model.topology.shards.len(), model.move_count), (6, 1));
}

#[test]
fn shard_with_an_avoidable_deficit_receives_no_databases() {
    let mut model = Model::new(&[6]);
    model.stopped_nodes.insert(NodeId(5));
    model.full_nodes.insert(NodeId(2));
    model.run_until_stable();
    let deficient_shards: Vec<_> = model.list_deficient_shards().iter().map(|shard| shard.id).collect();
    assert!(!deficient_shards.is_empty());
    (0..60).for_each(|_| model.add_database(3, 1_000.0, 0));
    model.run_until_stable();
    assert!((0..60).all(|index| !deficient_shards.contains(&model.get_shard(index).id)));
}

#[test]
fn catalog_of_two_regions_returns_to_a_remote_zone() {
    let mut model = Model::new(&[1, 4]);
    model.stopped_nodes.extend([1, 2].map(|index| NodeId::new(RegionId(1), index)));
    model.run_until_stable();
    let has_deficit = |model: &Model| model.list_deficient_shards()[0].id == ShardId::CATALOG;
    assert!(has_deficit(&model));
    model.stopped_nodes.clear();
    model.run_until_stable();
    assert!(!has_deficit(&model));
}

#[test]
fn hot_or_large_database_gets_its_own_shard_unless_it_is_alone() {
    for (shard_index, requests_per_s, size_bytes) in [(1, 50_000.0, 0), (1, 1.0, 5 << 30), (4, 50_000.0, 0)] {
        let mut model = Model::new(&[3, 3, 3]);
        model.add_database(shard_index, requests_per_s, size_bytes);
        model.run_until_stable();
        assert_eq!(model.move_count, 0);
        model.add_database(shard_index, 10.0, 0);
        model.run_until_stable();
        assert_eq!(
            (&model.get_shard(0).purpose, model.move_count),
            (&ShardPurpose::Dedicated("database-0".into()), 1)
        );
        assert_eq!(model.get_shard(0).survive, model.get_shard(1).survive);
    }
}

#[test]
fn bursts_move_nothing_and_a_vacant_shard_is_used_again() {
    let mut model = Model::new(&[3]);
    (0..3).for_each(|_| model.add_database(1, 10.0, 0));
    let run_at_rate = |model: &mut Model, index: usize, requests_per_s: f64, duration_ms| {
        model.databases[index].1 = requests_per_s;
        model.run_for(duration_ms);
        model.move_count
    };
    for _ in 0..5 {
        assert_eq!(run_at_rate(&mut model, 0, 90_000.0, 50_000) + run_at_rate(&mut model, 0, 10.0, 4_000), 0);
    }
    assert_eq!(run_at_rate(&mut model, 0, 21_000.0, 80_000), 1);
    let dedicated_shard = model.get_shard(0).id;
    assert_eq!(run_at_rate(&mut model, 0, 6_000.0, 2_000_000), 1);
    assert_eq!(run_at_rate(&mut model, 0, 10.0, 590_000), 1);
    assert_eq!(run_at_rate(&mut model, 0, 10.0, 30_000), 2);
    assert_eq!(model.get_shard(0).purpose, ShardPurpose::Shared);
    assert_eq!(run_at_rate(&mut model, 1, 21_000.0, 100_000), 3);
    assert_eq!(model.get_shard(1).id, dedicated_shard);
}

#[test]
fn dedicated_shards_are_limited_to_one_per_node() {
    let mut model = Model::new(&[3]);
    (0..12).for_each(|index| model.add_database(1 + index % 3, 0.0, 5 << 30));
    model.add_database(1, 0.0, 0);
    model.run_until_stable();
    assert_eq!((model.topology.shards.len(), model.move_count), (7, 3));
}

#[test]
fn busy_or_large_shard_gives_databases_to_the_others() {
    for (requests_per_s, size_bytes) in [(1_000.0, 0), (100.0, 0), (0.0, 100 << 20)] {
        let mut model = Model::new(&[3]);
        (0..60).for_each(|_| model.add_database(1, requests_per_s, size_bytes));
        assert!(!model.run_for(58_000));
        model.run_until_stable();
        let (min, max) = model.measure_spread(Survive::Zone, |_| 1.0);
        assert!(max - min <= 0.45 && model.move_count <= 42, "{min}, {max}, {} moves", model.move_count);
    }
}

#[test]
fn negligible_or_indivisible_load_moves_nothing() {
    for loads in [&[(5.0, 1 << 20); 60][..], &[(7_500.0, 3 << 30), (1.0, 1 << 10), (1.0, 1 << 10)]] {
        let mut model = Model::new(&[3]);
        loads
            .iter()
            .for_each(|&(requests_per_s, size_bytes)| model.add_database(1, requests_per_s, size_bytes));
        model.run_until_stable();
        assert_eq!(model.move_count, 0);
    }
}

#[test]
fn aborted_move_is_repeated_with_exponential_backoff() {
    for rates in [[50_000.0, 10.0], [5_000.0, 5_000.0]] {
        let mut model = Model::new(&[3]);
        rates.into_iter().for_each(|requests_per_s| model.add_database(1, requests_per_s, 0));
        model.aborts_moves = true;
        model.run_for(3_600_000);
        assert!((6..=12).contains(&model.move_count), "{} attempts", model.move_count);
        model.aborts_moves = false;
        model.run_for(1_920_000);
        assert_ne!(model.get_shard(0).id, model.get_shard(1).id);
    }
}

#[test]
fn saturated_nodes_give_load_only_to_added_nodes() {
    let mut model = Model::new(&[6]);
    model.saturated_nodes.extend((0..6).map(NodeId));
    (0..60).for_each(|index| model.add_database(1 + index % 2, 2_000.0, 0));
    assert!(!model.run_for(300_000));
    let nodes = ["zone-0", "zone-1", "zone-2"].map(|zone| model.add_node(zone, 1));
    model.run_for(100_000);
    let moved_shards = (0..60).map(|index| model.get_shard(index)).filter(|shard| shard.id.get_index() > 2);
    let leaders: Vec<_> = moved_shards.map(|shard| shard.members[0]).collect();
    assert!(leaders.len() >= 20 && leaders.iter().all(|leader| nodes.contains(leader)), "{leaders:?}");
}

#[test]
fn replicas_stay_while_database_moves_remove_the_imbalance() {
    for (first_rate, other_rate) in [(1_000.0, 1_000.0), (50_000.0, 0.0)] {
        let mut model = Model::new(&[9]);
        model.add_database(1, first_rate, 0);
        (0..90).for_each(|_| model.add_database(1, other_rate, 0));
        model.run_for(110_000);
        assert!(model.move_count > 0 && model.transfer_count == 0, "{} transfers", model.transfer_count);
    }
}

#[test]
fn full_shards_receive_no_databases() {
    let mut model = Model::new(&[3]);
    model.full_nodes.insert(NodeId(2));
    (0..60).for_each(|_| model.add_database(1, 0.0, 100 << 20));
    model.run_until_stable();
    assert_eq!(model.move_count, 0);
}

#[test]
fn added_nodes_take_their_share_of_a_moderate_load() {
    let mut model = Model::new(&[6]);
    (0..1_800).for_each(|index| model.add_database(1 + index % 6, 10.0, 1 << 20));
    model.rate_noise = 0.5;
    model.run_until_stable();
    assert_eq!(model.move_count, 0);
    let nodes = ["zone-0", "zone-1", "zone-2"].map(|zone| model.add_node(zone, 1));
    model.run_for(120_000);
    let (min, max) = model.measure_spread(Survive::Zone, |&(_, requests_per_s, _)| requests_per_s);
    assert!(min >= 0.75 && max <= 1.25, "{min}, {max}");
    model.run_until_stable();
    assert!(model.move_count <= 750, "{} moves for a share of 600 databases", model.move_count);
    assert!(nodes.iter().all(|&node| model.count_leaders(node) >= 1 && model.count_replicas(node) >= 3));
}

#[test]
fn skewed_sizes_and_noisy_rates_converge_and_stay() {
    for seed in 0..5 {
        let mut model = Model::new(&[12]);
        (model.random, model.rate_noise) = (StdRng::seed_from_u64(seed), 0.3);
        for index in 0..600 {
            let [rate_rank, size_rank] = [(); 2].map(|()| model.random.random_range(4..604));
            model.add_database(1 + index % 8, 8_000.0 / f64::from(rate_rank), (4 << 30) / size_rank as u64);
        }
        model.run_until_stable();
        let (_, max_rate) = model.measure_spread(Survive::Zone, |&(_, requests_per_s, _)| requests_per_s);
        let (_, max_size) = model.measure_spread(Survive::Zone, |&(_, _, size_bytes)| size_bytes as f64);
        assert!(max_rate <= 1.35 && max_size <= 1.35, "seed {seed}: {max_rate}, {max_size}");
        assert!(model.move_count <= 150, "seed {seed}: {} moves", model.move_count);
        // A difference that is close to the tolerance may still exceed it by chance.
        model.move_count = 0;
        model.run_for(3_600_000);
        assert!(model.move_count <= 6, "seed {seed}: {} moves in an hour", model.move_count);
    }
}

#[test]
fn region_survivable_databases_get_more_shards_as_they_grow() {
    let mut model = Model::new(&[6, 3, 3]);
    (0..8).for_each(|_| model.add_database(7, 100.0, 100 << 20));
    model.run_until_stable();
    assert_eq!(model.move_count, 0);
    assert!(!model.observe_cluster().has_remote_reports);
    (0..27).for_each(|_| model.add_database(7, 100.0, 100 << 20));
    model.run_until_stable();
    assert_eq!(iter_shared_shards(&model.topology, HOME, Survive::Region).count(), 4);
    let (min, max) = model.measure_spread(Survive::Region, |_| 1.0);
    assert!(max - min <= 0.35, "{min}, {max}");
    assert!((0..35).all(|index| model.get_shard(index).survive == Survive::Region));
    assert!(!model.observe_cluster().has_remote_reports);
}
