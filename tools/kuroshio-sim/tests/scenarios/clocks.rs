//! Clock jumps and stopped clocks.

use kuroshio_proto::{Consistency, Expiry, Mutation, Value, key};
use kuroshio_sim::LinkFault;

use crate::scenario::*;

const HOUR_MS: i64 = 3_600_000;

fn set_expiring_gold(scenario: &mut Scenario) {
    let expiry = Some(Expiry::AfterMs(60_000));
    scenario.commit_mutations(vec![Mutation::Set { key: key!["gold"], value: Value::Int(7), expiry }]);
}

#[test]
fn one_wrong_clock_neither_expires_a_key_early_nor_keeps_it() {
    for offset_ms in [HOUR_MS, -HOUR_MS] {
        let mut scenario = Scenario::start(|_| {});
        set_expiring_gold(&mut scenario);
        scenario.simulation.set_clock_offset(A, offset_ms);
        scenario.simulation.run_for(59 * SECOND);
        assert_eq!(scenario.read_gold(), 7);
        scenario.simulation.run_for(1_100 * MILLISECOND);
        assert_eq!(scenario.read_gold(), 0);
        scenario.finish();
    }
}

#[test]
fn expired_key_stays_absent_after_the_clocks_return_and_the_leader_stops() {
    let mut scenario = Scenario::start(|_| {});
    set_expiring_gold(&mut scenario);
    [A, B, C].into_iter().for_each(|node| scenario.simulation.set_clock_offset(node, HOUR_MS / 2));
    scenario.simulation.run_for(200 * MILLISECOND);
    assert_eq!(scenario.read_gold(), 0);

    [A, B, C].into_iter().for_each(|node| scenario.simulation.set_clock_offset(node, -HOUR_MS));
    scenario.simulation.pause_node(A, true);
    scenario.simulation.partition_nodes(&[A], LinkFault::Drop);
    assert_eq!(scenario.read_gold(), 0);
    scenario.commit_increments(1);
    scenario.simulation.resume_node(A);
    expect_unknown(scenario.call_operation(A, &build_gold_read(Consistency::Strong)));
    assert_eq!(scenario.read_gold(), 1);
    scenario.finish();
}
