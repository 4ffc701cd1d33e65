//! A mutation never overwrites a live key that its bundle does not name.

use kuroshio_proto::RejectionReason::KeyExists;
use kuroshio_proto::*;

use super::host::{Host, START_MS};
use super::record_limits::downgrade_descriptors;
use super::scenarios::{DATABASE, start_host};

fn build_set(key: Key, number: i64) -> Mutation {
    Mutation::Set { key, value: number.into(), expiry: None }
}

fn build_move(count: u32, into: Key) -> Mutation {
    Mutation::Pop { prefix: key!["mail"], count, min_count: count, into: Some(into) }
}

/// Commits `mutations`, and starts a new epoch, so that every row must be fetched from the store.
fn start_host_after(mutations: Vec<Mutation>) -> Host {
    let mut host = start_host(Default::default(), DatabaseSettings::default());
    host.execute_mutations(mutations).unwrap();
    host.change_epoch(0);
    host
}

fn list_entries(host: &mut Host) -> Vec<Entry> {
    let range =
        RangeRead { range: KeyRange::from_prefix(&key![]), limit: 10, reverse: false, count_only: false };
    match host.execute_operation(Operation::Read(ReadRequest { ranges: vec![range], ..Default::default() })) {
        Ok(Response::Read(mut response)) => response.ranges.remove(0).entries,
        other => panic!("unexpected reply {other:?}"),
    }
}

#[test]
fn pop_moves_entries_only_onto_absent_keys() {
    let initial_rows =
        vec![(key!["item", 2], 0), (key!["mail", 1], 1), (key!["mail", 2], 2), (key!["mail", 3, 1], 3)];
    let cases = [
        (vec![build_move(2, key!["item"])], Err(KeyExists)),
        (vec![build_set(key!["item", 1], 9), build_move(1, key!["item"])], Err(KeyExists)),
        (
            vec![build_move(1, key!["new"]), build_set(key!["mail", 1], 9), build_move(1, key!["new"])],
            Err(KeyExists),
        ),
        (vec![build_move(1, key!["mail", 3])], Err(KeyExists)),
        (vec![build_move(2, key!["mail"])], Ok(initial_rows.clone())),
        (
            vec![build_move(3, key!["mail", 3])],
            Ok(vec![
                (key!["item", 2], 0),
                (key!["mail", 3, 1], 1),
                (key!["mail", 3, 2], 2),
                (key!["mail", 3, 3, 1], 3),
            ]),
        ),
        (
            vec![Mutation::Delete { key: key!["item", 2] }, build_move(2, key!["item"])],
            Ok(vec![(key!["item", 1], 1), (key!["item", 2], 2), (key!["mail", 3, 1], 3)]),
        ),
    ];
    for (index, (mutations, expected)) in cases.into_iter().enumerate() {
        let mut host = start_host_after(
            initial_rows.iter().map(|(key, number)| build_set(key.clone(), *number)).collect(),
        );
        assert_eq!(host.execute_mutations(mutations).err(), expected.clone().err(), "case {index}");
        let rows: Vec<_> =
            list_entries(&mut host).into_iter().map(|entry| (entry.key, entry.value)).collect();
        let expected_rows = expected.unwrap_or_else(|_| initial_rows.clone());
        let expected_rows: Vec<_> =
            expected_rows.into_iter().map(|(key, number)| (key, Value::Int(number))).collect();
        assert_eq!(rows, expected_rows, "case {index}");
    }
}

#[test]
fn moved_entry_replaces_an_expired_key_and_keeps_its_own_deadline() {
    let build_expiring_set = |key, number: i64, deadline_ms| Mutation::Set {
        key,
        value: number.into(),
        expiry: Some(Expiry::AtMs(deadline_ms)),
    };
    let mut host = start_host_after(vec![
        build_expiring_set(key!["item", 1], 0, START_MS + 1000),
        build_expiring_set(key!["mail", 1], 1, START_MS + 60_000),
    ]);
    assert_eq!(host.execute_mutations(vec![build_move(1, key!["item"])]), Err(KeyExists));
    host.advance_time(1000);
    host.execute_mutations(vec![build_move(1, key!["item"])]).unwrap();
    let entries: Vec<_> = list_entries(&mut host)
        .into_iter()
        .map(|entry| (entry.key, entry.value, entry.expires_at_ms))
        .collect();
    assert_eq!(entries, [(key!["item", 1], Value::Int(1), Some(START_MS + 60_000))]);
}

#[test]
fn push_onto_a_live_key_is_rejected() {
    let mut host = start_host(Default::default(), DatabaseSettings::default());
    host.execute_mutations(vec![build_set(key!["first"], 0)]).unwrap();
    let Versionstamp { sequence, term } = list_entries(&mut host)[0].versionstamp;
    // An application that copies a queue from another database writes such keys.
    let future_key = key!["queue", format!("{}0000", Versionstamp { sequence: sequence + 2, term })];
    host.execute_mutations(vec![build_set(future_key, 1)]).unwrap();
    let push = Mutation::Push { prefix: key!["queue"], value: 2.into(), expiry: None };
    assert_eq!(host.execute_mutations(vec![push.clone()]), Err(KeyExists));
    host.execute_mutations(vec![push]).unwrap();
    let values: Vec<_> = list_entries(&mut host).into_iter().map(|entry| entry.value).collect();
    assert_eq!(values, [0, 1, 2].map(Value::Int));
}

fn build_push() -> Mutation {
    Mutation::Push { prefix: key!["queue"], value: 2.into(), expiry: None }
}

#[test]
fn new_versionstamped_keys_need_no_store_read() {
    // A hex id of this length has the form of a pushed key.
    let mut host = start_host_after(vec![build_set(key!["user", "507f1f77bcf86cd799439011"], 0)]);
    let set = Mutation::SetVersionstamped { prefix: key!["log"], value: 3.into(), expiry: None };
    host.execute_mutations(vec![build_push(), set, build_push()]).unwrap();
    assert_eq!(host.pipeline.get_metrics().fetched_key_count, 0);
    assert_eq!(list_entries(&mut host).len(), 4);
}

#[test]
fn push_finds_a_preset_key_however_it_was_written() {
    for origin in ["set", "pop", "descriptor of version 1", "same batch"] {
        let mut host = start_host(Default::default(), DatabaseSettings::default());
        host.execute_mutations(vec![build_set(key!["first"], 0)]).unwrap();
        let Versionstamp { sequence, term } = list_entries(&mut host)[0].versionstamp;
        let term = term + u16::from(origin != "same batch");
        let prefix = if origin == "pop" { "mail" } else { "queue" };
        let build_preset = |distance: u64| {
            build_set(
                key![prefix, format!("{}0000", Versionstamp { sequence: sequence + distance, term })],
                1,
            )
        };
        let mut mutations = [4, 2, 5].map(build_preset).to_vec();
        mutations.extend((origin == "pop").then(|| build_move(3, key!["queue"])));
        host.send_mutations(DATABASE, mutations);
        if origin != "same batch" {
            host.run_until_idle();
            match origin {
                "descriptor of version 1" => downgrade_descriptors(&mut host),
                _ => drop(host.change_epoch(0)),
            }
        }
        let rejections = [(); 5].map(|()| host.execute_mutations(vec![build_push()]).err());
        assert_eq!(rejections, [Some(KeyExists), None, Some(KeyExists), Some(KeyExists), None], "{origin}");
    }
}
