//! What the oracle does not model of expressions: erasures, sizes, quotas and the prefetch of computed keys.

use kuroshio_proto::limits::*;
use kuroshio_proto::*;
use kuroshio_state::format::layout::Section;
use serde_json::{Value as Json, json};

use super::host::Host;
use super::scenarios::{get_unknown_reason, start_host};
use crate::PipelineConfig;
use crate::tests::partitions::offload_config;

fn build_set(key: Json, value: Json) -> Json {
    json!({"op": "set", "key": key, "value": value})
}

fn start_default_host() -> Host {
    start_host(PipelineConfig::default(), DatabaseSettings::default())
}

#[test]
fn expressions_see_the_state_before_their_bundle() {
    let mut host = start_default_host();
    host.commit_json(json!({"mutations": [build_set(json!(["a"]), json!({"int": 1}))]}));
    let outcome = host.commit_json(json!({"rows": {"a": ["a"]}, "mutations": [
        {"op": "add", "key": ["a"], "amount": 10},
        {"op": "add", "key": ["a"], "compute": {"amount": "a"}},
        {"op": "add", "key": ["a"], "if": "a > 1", "compute": {"amount": "1 / 0"}},
        {"op": "return", "compute": {"int": "a"}}]}));
    assert_eq!(
        outcome["results"],
        json!([{"value": {"int": 11}}, {"value": {"int": 12}}, {"skipped": true}, {"value": {"int": 1}}])
    );
}

#[test]
fn failed_evaluation_is_recorded_and_names_its_expression() {
    let mut host = start_default_host();
    let mut bundle = json!({"rows": {"lot": ["lot"]}, "mutations": [
        build_set(json!(["lot"]), json!({"json": {"price": 5}})),
        {"op": "patch", "key": ["lot"], "patch": [{"op": "remove", "path": "/x"}, {"op": "add", "path": "/p", "compute": "lot.price"}]}]});
    let outcome = host.commit_with_id("bid", &bundle);
    let cause = ["reason", "expression", "error", "mutation_index"].map(|name| outcome[name].clone());
    assert_eq!(json!(cause), json!(["expression_failed", "mutations[1].patch[1].compute", "wrong_type", 1]));
    host.commit_json(json!({"mutations": [bundle["mutations"][0]]}));
    host.change_epoch(0);
    assert_eq!(host.commit_with_id("bid", &bundle), outcome);

    bundle["checks"] = json!([{"expression": "lot.prize > 0"}]);
    assert_eq!(host.commit_json(bundle.clone())["expression"], "checks[0].expression");
    bundle["checks"] = json!([{"expression": "lot.prize > 0"}, {"expression": "lot.price > 5"}, {"key": ["b"], "at_least": 1}]);
    assert_eq!(
        host.commit_json(bundle)["failed_checks"],
        json!([{"index": 1, "entry": null}, {"index": 2, "entry": null}])
    );
}

#[test]
fn erasure_follows_the_lowered_keys_and_the_named_rows() {
    let bundle = json!({"rows": {"a": ["secret", 1], "b": ["other", 1]}, "mutations": [
        {"op": "add", "key": ["public", 1], "amount": 1, "if": "false"},
        {"op": "return", "compute": {"copy": "a"}},
        {"op": "add", "key": [], "amount": 2, "compute": {"key_suffix": "['gold', 1]"}},
        {"op": "pop", "prefix": [], "count": 1, "into": ["moved"], "compute": {"key_suffix": "['queue']"}},
        {"op": "return", "compute": {"int": "size(a)"}},
        {"op": "add", "key": ["public", 1], "amount": 3}]});
    let erasures =
        [("secret", &[1, 4][..]), ("other", &[1, 4]), ("gold", &[2]), ("moved", &[3]), ("public", &[5])];
    for first_index in 0..erasures.len() {
        let mut host = start_default_host();
        let value = json!({"string": "text"});
        host.commit_json(json!({"mutations": [build_set(json!(["secret", 1]), value.clone()), build_set(json!(["queue", 1]), value)]}));
        let mut expected = host.commit_with_id("order", &bundle)["results"].take();
        assert_eq!(expected[1], json!({"value": {"string": "text"}}));
        for &(prefix, indexes) in erasures.iter().cycle().skip(first_index).take(erasures.len()) {
            host.erase_prefix(prefix);
            for &index in indexes {
                expected[index] =
                    if index == 3 { json!({"entries": [], "erased": true}) } else { json!({"erased": true}) };
            }
            assert_eq!(
                host.commit_with_id("order", &bundle)["results"],
                expected,
                "after the erasure of {prefix}"
            );
        }
    }
}

#[test]
fn named_rows_and_computed_values_share_the_limit_of_patches() {
    let mut host = start_default_host();
    let text = "a".repeat(MAX_VALUE_BYTES);
    host.commit_json(json!({"mutations": [build_set(json!(["large"]), json!({"string": text}))]}));
    let mut commit_copies = |row_count: usize, copy_count: usize| {
        host.change_epoch(0);
        let rows = Json::from_iter((0..row_count).map(|index| (format!("r{index}"), json!(["large"]))));
        let copies =
            (0..copy_count).map(|index| json!({"op": "set", "key": [index], "compute": {"copy": "r0"}}));
        let outcome = host.commit_json(json!({"rows": rows, "mutations": Json::from_iter(copies)}));
        json!([outcome["status"], outcome["reason"], outcome["error"]])
    };
    assert_eq!(commit_copies(1, 3), json!(["committed", null, null]));
    assert_eq!(commit_copies(2, 3), json!(["not_committed", "expression_failed", "too_large"]));
    assert_eq!(commit_copies(MAX_NAMED_ROW_COUNT, 0), json!(["not_committed", "result_too_large", null]));
}

#[test]
fn quota_judges_the_computed_writes() {
    let mut host = start_host(
        PipelineConfig::default(),
        DatabaseSettings { max_size_bytes: 10_000, ..Default::default() },
    );
    let mut commit_copy = |index: u32, condition: &str| {
        let mutation =
            json!({"op": "set", "key": [index], "if": condition, "compute": {"string": "text + text"}});
        host.commit_json(json!({"parameters": {"text": "a".repeat(2000)}, "mutations": [mutation]}))["reason"]
            .take()
    };
    let reasons =
        [commit_copy(0, "true"), commit_copy(1, "true"), commit_copy(2, "true"), commit_copy(3, "false")];
    assert_eq!(json!(reasons), json!([null, null, "quota_exceeded", null]));
}

#[test]
fn computed_key_cannot_write_a_row_of_a_ranked_set() {
    let mut host = start_default_host();
    host.commit_json(
        json!({"mutations": [{"op": "set_score", "prefix": ["board"], "member": "a", "score": 1}]}),
    );
    let write = json!({"op": "set", "key": ["board"], "value": {"int": 1}, "compute": {"key_suffix": "['$member', 'a']"}});
    assert_eq!(host.commit_json(json!({"mutations": [write]}))["reason"], "type_mismatch");
}

const PLAYER_COUNT: u32 = 500;

/// Returns a new leader of players at level 1, each with an index entry and a score. No row is cached.
fn start_cold_host() -> Host {
    let mut host = start_default_host();
    for id in 0..PLAYER_COUNT {
        host.send_json(json!({"mutations": [
            build_set(json!(["player", id]), json!({"json": {"level": 1, "team": id % 50}})),
            build_set(json!(["by_level", 1, id]), json!({"int": 0})),
            {"op": "set_score", "prefix": ["board", id % 50], "member": id, "score": id}]}));
    }
    host.run_until_idle();
    host.change_epoch(0);
    host.replica.store.set_not_cached_probability(1.0);
    host.replies.clear();
    host
}

fn build_level_up(id: u32) -> Json {
    json!({"rows": {"player": ["player", id]}, "parameters": {"id": id}, "mutations": [
        {"op": "delete", "key": ["by_level"], "compute": {"key_suffix": "[player.level, id]"}},
        {"op": "set", "key": ["by_level"], "value": {"int": 0}, "compute": {"key_suffix": "[player.level + 1, id]"}},
        {"op": "set_score", "prefix": ["board"], "member": id, "compute": {"key_suffix": "[player.team]", "score": "-id"}},
        {"op": "patch", "key": ["player", id], "patch": [{"op": "increment", "path": "/level", "amount": 1}]}]})
}

fn list_index_keys(host: &mut Host) -> Vec<Key> {
    let range = RangeRead {
        range: KeyRange::from_prefix(&key!["by_level"]),
        limit: 10_000,
        reverse: false,
        count_only: false,
    };
    let response = host
        .execute_operation(Operation::Read(ReadRequest { ranges: vec![range], ..Default::default() }))
        .unwrap();
    response.get_read().unwrap().ranges[0].entries.iter().map(|entry| entry.key.clone()).collect()
}

#[test]
fn cold_computed_keys_and_scores_leave_their_batch_whole() {
    let mut host = start_cold_host();
    (0..PLAYER_COUNT).for_each(|id| _ = host.send_json(build_level_up(id)));
    host.run_until_idle();
    // Each slice of work ends a batch. Without the prediction, each bundle would.
    let batch_count = host.pipeline.get_metrics().batch_count;
    assert!(batch_count <= u64::from(PLAYER_COUNT) / 10, "{batch_count} batches");
    assert_eq!(
        list_index_keys(&mut host),
        Vec::from_iter((0..PLAYER_COUNT).map(|id| key!["by_level", 2, id]))
    );
}

#[test]
fn mispredicted_key_is_fetched() {
    let mut host = start_cold_host();
    (0..3).for_each(|_| _ = host.send_json(build_level_up(0)));
    host.run_until_idle();
    let expected = (1..PLAYER_COUNT).map(|id| key!["by_level", 1, id]).chain([key!["by_level", 4, 0]]);
    assert_eq!(list_index_keys(&mut host), Vec::from_iter(expected));
}

#[test]
fn unavailable_partition_of_a_computed_key_refuses_only_its_bundle() {
    let mut host = start_host(offload_config(PipelineConfig::default()), DatabaseSettings::default());
    let rows =
        [build_set(json!(["lot"]), json!({"int": 7})), build_set(json!(["gold", 7]), json!({"int": 1}))];
    host.commit_json(json!({"mutations": rows}));
    host.change_epoch(0);
    host.partitions.unavailable_range =
        Some(KeyRange::from_prefix(&Section::Rows.build_base_key(&key!["gold"])));
    let refund = json!({"op": "add", "key": ["gold"], "amount": 1, "compute": {"key_suffix": "[lot]"}});
    let refused_token = host.send_json(json!({"rows": {"lot": ["lot"]}, "mutations": [refund]}));
    let later_token = host.send_json(json!({"mutations": [{"op": "add", "key": ["lot"], "amount": 0}]}));
    host.run_until_idle();
    assert_eq!(get_unknown_reason(&host.replies[&refused_token]), Some(UnknownReason::Unavailable));
    assert!(host.replies[&later_token].is_ok());
}
