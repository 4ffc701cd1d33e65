//! Other mutations cannot damage a ranked set, and the damage that an earlier release has left is reported.

use kuroshio_proto::transfer::build_load_key;
use kuroshio_proto::*;

use super::host::Host;
use super::scenarios::{DATABASE, build_set, get_unknown_reason, start_host};
use crate::PipelineConfig;

const MEMBER_COUNT: u32 = 100;

fn build_score(member: u32, score: i64) -> Mutation {
    Mutation::SetScore {
        prefix: key!["game", "board"],
        member: Member::new(member),
        score,
        mode: ScoreMode::Set,
    }
}

fn build_key(suffix: Key) -> Key {
    key!["game", "board"].append_bytes(&suffix)
}

fn build_prefix_range(suffix: Key) -> KeyRange {
    KeyRange::from_prefix(&build_key(suffix))
}

fn build_member_range(member: u32) -> KeyRange {
    KeyRange { start: build_key(key!["$member", member]), end: build_key(key!["$member", member + 1]) }
}

fn build_row_write(entry: &Entry) -> Mutation {
    Mutation::Set { key: entry.key.clone(), value: entry.value.clone(), expiry: None }
}

fn build_pop(prefix: Key, count: u32, into: Option<Key>) -> Mutation {
    Mutation::Pop { prefix, count, min_count: 0, into }
}

/// Returns a new leader of a set with several leaves, in which each member has its name as its score. No row is cached.
fn start_cold_host() -> Host {
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    host.execute_mutations((0..MEMBER_COUNT).map(|member| build_score(member, member.into())).collect())
        .unwrap();
    host.change_epoch(0);
    host.replica.store.set_not_cached_probability(1.0);
    host
}

fn read_rows(host: &mut Host) -> Vec<Entry> {
    let range =
        RangeRead { range: build_prefix_range(key![]), limit: 1000, reverse: false, count_only: false };
    let request = ReadRequest { ranges: vec![range], ..ReadRequest::default() };
    host.execute_operation(Operation::Read(request)).unwrap().get_read().unwrap().ranges[0].entries.clone()
}

fn list_scores(host: &mut Host, prefix: Key) -> Result<Vec<i64>, Option<UnknownReason>> {
    let request = ReadRequest { ranks: vec![RankRead::for_ranks(prefix, 1, 1000)], ..ReadRequest::default() };
    let result = host.execute_operation(Operation::Read(request));
    let response = result.as_ref().map_err(|_| get_unknown_reason(&result))?;
    let members = response.get_read().unwrap().ranks[0].members.iter().flatten();
    Ok(members.map(|(_, standing)| standing.score).collect())
}

fn assert_scores(host: &mut Host, prefix: Key, member_count: u32) {
    assert_eq!(list_scores(host, prefix), Ok((0..member_count.into()).rev().collect()));
}

#[test]
fn mutation_of_some_rows_is_rejected() {
    let (member_key, root_key) = (build_key(key!["$member", 5]), build_key(key!["$rank", BigInt::ZERO]));
    let operation = CounterOperation::Add(1, Bounds::default());
    let mut mutations = vec![
        Mutation::Delete { key: member_key.clone() },
        Mutation::Delete { key: root_key.clone() },
        build_set(member_key.clone(), 1, Some(Expiry::AfterMs(1))),
        build_set(root_key, 1, None),
        build_set(build_key(key!["$member", "new"]), 1, None),
        Mutation::Counter { key: build_key(key!["$member", "new"]), operation, expiry: None },
        Mutation::Patch { key: member_key.clone(), operations: Vec::new() },
        Mutation::Push { prefix: build_key(key!["$member"]), value: Value::Int(1), expiry: None },
        build_pop(key!["game"], 1, None),
        build_pop(build_key(key!["$rank"]), 1000, Some(key!["archive"])),
        build_pop(key!["queue"], 1, Some(build_key(key!["$member"]))),
        Mutation::Claim { prefix: key!["game"], count: 3, min_count: 0, lease_ms: 1000 },
    ];
    let ranges = [
        build_member_range(5),
        build_prefix_range(key!["$member"]),
        build_prefix_range(key!["$rank"]),
        KeyRange { start: key!["a"], end: member_key.get_successor() },
        KeyRange { start: member_key.append_bytes(&[0xfe]), end: key!["p"] },
        KeyRange { start: key!["a"], end: build_key(key!["$n"]) },
        KeyRange { start: build_key(Key::copy_from_slice(b"\x02$r")), end: key!["p"] },
    ];
    for range in ranges {
        mutations.extend([Mutation::DeleteRange { range: range.clone() }, Mutation::PurgeRange { range }]);
    }
    for mutation in mutations {
        let mut host = start_cold_host();
        // The first attempt finds the set in the store, and the second follows a score of its own bundle.
        for first_mutation in [build_set(key!["other"], 1, None), build_score(0, -1)] {
            let push = build_set(key!["queue", "entry"], 1, None);
            let mutations = vec![first_mutation, push.clone(), mutation.clone(), push];
            let token = host.send_mutations(DATABASE, mutations);
            host.run_until_idle();
            let outcome = host.replies[&token].as_ref().unwrap().get_outcome().unwrap();
            let Outcome::NotCommitted(Rejection { reason, mutation_index, .. }) = outcome else {
                panic!("{mutation:?} has committed");
            };
            assert_eq!((*reason, *mutation_index), (RejectionReason::TypeMismatch, Some(2)), "{mutation:?}");
        }
        assert_scores(&mut host, key!["game", "board"], MEMBER_COUNT);
    }
}

#[test]
fn bundle_may_remove_all_rows_and_start_the_set_again() {
    let [members, tree] = ["$member", "$rank"].map(|part| build_prefix_range(key![part]));
    let rows = read_rows(&mut start_cold_host());
    let removals = [
        vec![Mutation::PurgeRange { range: build_prefix_range(key![]) }],
        vec![Mutation::DeleteRange { range: KeyRange::from_prefix(&key!["game"]) }],
        vec![Mutation::PurgeRange {
            range: KeyRange { start: members.start.clone(), end: tree.end.clone() },
        }],
        vec![Mutation::PurgeRange { range: tree }, Mutation::DeleteRange { range: members }],
        vec![build_pop(key!["game"], 1000, None)],
        rows.into_iter().map(|entry| Mutation::Delete { key: entry.key }).collect(),
    ];
    for mutations in removals {
        let mut host = start_cold_host();
        host.execute_mutations([mutations.clone(), vec![build_score(7, 0)]].concat()).unwrap();
        assert_scores(&mut host, key!["game", "board"], 1);
        let mut host = start_cold_host();
        host.execute_mutations(mutations).unwrap();
        assert_eq!(read_rows(&mut host), []);
    }
}

#[test]
fn removed_set_is_empty_before_and_after_the_apply() {
    let range = build_prefix_range(key![]);
    let [members, tree] = ["$member", "$rank"].map(|part| build_prefix_range(key![part]));
    for mutations in [
        vec![Mutation::DeleteRange { range: range.clone() }],
        vec![Mutation::PurgeRange { range }],
        vec![Mutation::PurgeRange { range: tree }, Mutation::DeleteRange { range: members }],
    ] {
        let mut host = start_cold_host();
        host.replica.store.set_not_cached_probability(0.0);
        host.send_mutations(DATABASE, mutations);
        host.run_evaluation();
        while host.commit_entry().is_some() {}
        let ranks = vec![RankRead::for_ranks(key!["game", "board"], 1, 10)];
        let request = ReadRequest { ranks, consistency: Consistency::Eventual, ..ReadRequest::default() };
        let token = host.send_request(DATABASE, Operation::Read(request));
        host.run_evaluation();
        assert_eq!(
            host.replies[&token].as_ref().unwrap().get_read().unwrap().ranks[0].members,
            Some(Vec::new())
        );
        host.run_until_idle();
        assert_scores(&mut host, key!["game", "board"], 0);
    }
}

#[test]
fn whole_set_may_be_moved_or_claimed() {
    let mut host = start_cold_host();
    host.execute_mutations(vec![build_pop(key!["game"], 1000, Some(key!["archive"]))]).unwrap();
    assert_scores(&mut host, key!["archive", "board"], MEMBER_COUNT);
    let claim = Mutation::Claim { prefix: key!["archive"], count: 1000, min_count: 1, lease_ms: 1000 };
    let [MutationResult::Entries(entries)] = &host.execute_mutations(vec![claim]).unwrap()[..] else {
        panic!()
    };
    host.execute_mutations(vec![Mutation::Delete { key: entries[0].key.clone() }]).unwrap();
}

#[test]
fn part_of_a_set_may_not_become_another_set() {
    let purge = Mutation::PurgeRange { range: build_prefix_range(key![]) };
    let archive = |count| build_pop(key!["game"], count, Some(key!["archive"]));
    let deletion = Mutation::Delete { key: build_key(key!["$member", 5]) };
    for (mutations, expected_index) in [
        (vec![archive(1), purge.clone()], 0),
        // It moves every member and the root, but no leaf.
        (vec![archive(MEMBER_COUNT + 1), purge.clone()], 0),
        (vec![deletion, archive(1000)], 0),
    ] {
        let mut host = start_cold_host();
        let token = host.send_mutations(DATABASE, mutations.clone());
        host.run_until_idle();
        let outcome = host.replies[&token].as_ref().unwrap().get_outcome().unwrap();
        let Outcome::NotCommitted(Rejection { reason, mutation_index, .. }) = outcome else {
            panic!("{mutations:?} has committed");
        };
        assert_eq!((*reason, *mutation_index), (RejectionReason::TypeMismatch, Some(expected_index)));
        assert_scores(&mut host, key!["game", "board"], MEMBER_COUNT);
    }
    // Rows that become ordinary keys form no set.
    let export = build_pop(build_key(key!["$member"]), 1, Some(key!["winners"]));
    start_cold_host().execute_mutations(vec![export, purge]).unwrap();
}

#[test]
fn member_is_forgotten_by_a_removal_of_its_score_with_a_purge_and_an_erasure() {
    let (mut host, member) = (start_cold_host(), MEMBER_COUNT - 1);
    let mutations = vec![
        Mutation::RemoveScore { prefix: key!["game", "board"], member: Member::new(member) },
        Mutation::Delete { key: build_key(key!["$member", member]) },
        Mutation::PurgeRange { range: build_member_range(member) },
        Mutation::Erase { range: build_member_range(member), before_sequence: None },
    ];
    host.execute_mutations(mutations).unwrap();
    assert_scores(&mut host, key!["game", "board"], member);
}

#[test]
fn keys_beside_a_set_and_reserved_parts_without_one_are_ordinary() {
    let mut host = start_cold_host();
    let keys = [
        build_key(key!["$member"]),
        build_key(key!["$member\0", 1]),
        build_key(key!["$name"]),
        build_key(key!["title"]),
        key!["club", "$member", 1],
        key!["club", "$member", 2],
        key!["club", "$rank", 0],
    ];
    for key in &keys {
        host.execute_mutations(vec![build_set(key.clone(), 1, None)]).unwrap();
    }
    for key in keys {
        let range = KeyRange { end: key.get_successor(), start: key };
        host.execute_mutations(vec![Mutation::PurgeRange { range }]).unwrap();
    }
    assert_scores(&mut host, key!["game", "board"], MEMBER_COUNT);
}

#[test]
fn load_writes_and_removes_single_rows() {
    let rows = read_rows(&mut start_cold_host());
    let mut host =
        start_host(PipelineConfig::default(), DatabaseSettings { load_id: Some(7), ..Default::default() });
    let deletion = Mutation::Delete { key: rows[0].key.clone() };
    for mutation in rows.iter().map(build_row_write).chain([deletion, build_row_write(&rows[0])]) {
        let checks = vec![Check::Versionstamp { key: build_load_key(7), expected: None }];
        let commit = Operation::new_commit(host.generate_id(), Bundle { checks, mutations: vec![mutation] });
        assert!(matches!(host.execute_operation(commit), Ok(Response::Outcome(Outcome::Committed(_)))));
    }
    host.execute_operation(Operation::Configure { revision: 2, settings: DatabaseSettings::default() })
        .unwrap();
    assert_scores(&mut host, key!["game", "board"], MEMBER_COUNT);
}

/// Returns a host with a copy of the set whose rows `change_rows` has changed.
fn start_host_with_copy(change_rows: impl FnOnce(&mut Vec<Entry>)) -> Host {
    let mut rows = read_rows(&mut start_cold_host());
    change_rows(&mut rows);
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    host.execute_mutations(rows.iter().map(build_row_write).collect()).unwrap();
    host
}

#[test]
fn equal_score_ranks_last_in_a_set_that_is_copied_from_higher_sequence_numbers() {
    let mut source = start_host(PipelineConfig::default(), DatabaseSettings::default());
    for member in 0..MEMBER_COUNT {
        source.execute_mutations(vec![build_score(member, (member % 2).into())]).unwrap();
    }
    let mut host = start_host(PipelineConfig::default(), DatabaseSettings::default());
    host.execute_mutations(read_rows(&mut source).iter().map(build_row_write).collect()).unwrap();
    let mut expected: [Vec<u32>; 2] = [0, 1].map(|score| (score..MEMBER_COUNT).step_by(2).collect());
    // The removals leave separators whose members are gone.
    for member in MEMBER_COUNT..2 * MEMBER_COUNT {
        let members = &mut expected[member as usize % 2];
        let removed = Vec::from_iter(members.drain(members.len() - if member % 5 == 0 { 4 } else { 0 }..));
        let removals = removed
            .into_iter()
            .map(|member| Mutation::RemoveScore { prefix: build_key(key![]), member: Member::new(member) });
        host.execute_mutations(removals.chain([build_score(member, (member % 2).into())]).collect()).unwrap();
        members.push(member);

        let ranks = vec![RankRead::for_ranks(build_key(key![]), 1, 1000)];
        let response = host.execute_operation(Operation::Read(ReadRequest { ranks, ..Default::default() }));
        let response = response.unwrap();
        let listed = response.get_read().unwrap().ranks[0].members.iter().flatten();
        let expected_members = expected.iter().rev().flatten().map(|&member| Member::new(member));
        assert!(listed.map(|(member, _)| member.clone()).eq(expected_members), "after member {member}");
    }
}

#[test]
fn list_with_a_removed_or_changed_member_row_is_refused() {
    let conflict = Err(Some(UnknownReason::Conflict));
    assert_scores(&mut start_host_with_copy(|_| {}), key!["game", "board"], MEMBER_COUNT);
    let mut host = start_host_with_copy(|rows| rows[5].value = rows[6].value.clone());
    assert_eq!(list_scores(&mut host, key!["game", "board"]), conflict);
    let mut host = start_host_with_copy(|rows| drop(rows.remove(5)));
    assert_eq!(list_scores(&mut host, key!["game", "board"]), conflict);
    host.execute_mutations(vec![build_score(5, 1000)]).unwrap();
    assert_eq!(list_scores(&mut host, key!["game", "board"]), conflict);
}

#[test]
fn set_without_its_tree_takes_no_score_until_its_rows_are_removed() {
    let mut host = start_host_with_copy(|rows| rows.truncate(MEMBER_COUNT as usize));
    for member in [1, MEMBER_COUNT] {
        assert_eq!(host.execute_mutations(vec![build_score(member, 0)]), Err(RejectionReason::TypeMismatch));
    }
    let ranks = vec![RankRead::for_member(key!["game", "board"], 1, None)];
    let result = host.execute_operation(Operation::Read(ReadRequest { ranks, ..ReadRequest::default() }));
    assert_eq!(get_unknown_reason(&result), Some(UnknownReason::Conflict));
    assert_eq!(list_scores(&mut host, key!["game", "board"]), Err(Some(UnknownReason::Conflict)));
    host.execute_mutations(vec![Mutation::PurgeRange { range: build_prefix_range(key![]) }]).unwrap();
    host.execute_mutations(vec![build_score(1, 0)]).unwrap();
    assert_scores(&mut host, key!["game", "board"], 1);
}

/// See `journal/bugs/open/removed-member-counts-in-ranks.md`.
#[test]
#[should_panic(expected = "a member without a row counts in a rank")]
fn rank_below_a_removed_member_row_is_exact_or_refused() {
    let read_last_rank = |mut host: Host| {
        let ranks = vec![RankRead::for_member(key!["game", "board"], 0, None)];
        match host.execute_operation(Operation::Read(ReadRequest { ranks, ..ReadRequest::default() })) {
            Ok(Response::Read(response)) => Ok(response.ranks[0].standing.unwrap().rank),
            other => Err(get_unknown_reason(&other)),
        }
    };
    assert_eq!(read_last_rank(start_host_with_copy(|_| {})), Ok(MEMBER_COUNT.into()));
    let rank = read_last_rank(start_host_with_copy(|rows| drop(rows.remove(MEMBER_COUNT as usize - 1))));
    assert!(
        [Ok(u64::from(MEMBER_COUNT) - 1), Err(Some(UnknownReason::Conflict))].contains(&rank),
        "a member without a row counts in a rank, which is {rank:?}"
    );
}
