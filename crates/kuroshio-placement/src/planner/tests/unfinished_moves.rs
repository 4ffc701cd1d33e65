//! Placement during a long move.

use super::*;

#[test]
fn balance_keeps_the_members_of_the_target_of_a_move() {
    let mut model = Model::new(&[9]);
    model.stalls_moves = true;
    model.add_database(1, 1.1 * f64::from(model.config.hot_requests_per_s), 1 << 30);
    model.add_database(1, 0.0, 1);
    assert!((0..100).any(|_| model.run_round() && model.move_count > 0), "no move began");
    let target = model.databases[0].0.move_target.as_ref().unwrap().shard;
    let list_members = |model: &Model| BTreeSet::from_iter(model.topology.shards[&target].members.clone());
    let founders = list_members(&model);

    for zone_index in 0..3 {
        model.add_node(&format!("zone-{zone_index}"), 64);
    }
    model.run_for(600_000);
    assert_eq!(list_members(&model), founders, "balance replaced a member of the target");
}
