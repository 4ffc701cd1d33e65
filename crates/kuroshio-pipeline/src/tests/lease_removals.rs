//! A bundle that both purges and erases a range removes the entries that were claimed from it.

use kuroshio_proto::limits::{MAX_BOUND_BYTES, MAX_PURGE_COUNT, MAX_RANGE_KEY_COUNT};
use kuroshio_proto::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::host::Host;
use super::oracle::State;
use super::purges::fetch_status;
use super::scenarios::{DATABASE, build_set, start_host};
use crate::PipelineConfig;

const LEASE_MS: u64 = 1000;

fn start_default_host() -> Host {
    start_host(PipelineConfig::default(), DatabaseSettings::default())
}

fn build_claim(prefix: Key, count: u32) -> Mutation {
    Mutation::Claim { prefix, count, min_count: 0, lease_ms: LEASE_MS }
}

fn build_purge_and_erasure(range: KeyRange) -> Vec<Mutation> {
    vec![Mutation::PurgeRange { range: range.clone() }, Mutation::Erase { range, before_sequence: None }]
}

fn build_index_range(name: &str, start: u32, end: u32) -> KeyRange {
    KeyRange { start: key![name, start], end: key![name, end] }
}

fn create_leases(host: &mut Host, prefix: &Key, count: u32) {
    for start in (0..count).step_by(500) {
        let indexes = start..count.min(start + 500);
        let sets = indexes.map(|index| build_set(prefix.append_bytes(&key![index]), 1, None));
        host.execute_mutations(sets.chain([build_claim(prefix.clone(), 500)]).collect()).unwrap();
    }
}

fn read_entries(host: &mut Host, prefix: &Key) -> Vec<Entry> {
    let range = KeyRange::from_prefix(prefix);
    let ranges = vec![RangeRead { range, limit: 10_000, reverse: false, count_only: false }];
    match host.execute_operation(Operation::Read(ReadRequest { ranges, ..ReadRequest::default() })) {
        Ok(Response::Read(mut response)) => response.ranges.remove(0).entries,
        other => panic!("the reply is {other:?}, expected a read"),
    }
}

fn count_leases(host: &mut Host) -> usize {
    read_entries(host, &key!["$claim"]).len()
}

#[test]
fn purge_and_erasure_remove_the_claimed_entries_of_their_range() {
    let mut host = start_default_host();
    create_leases(&mut host, &key!["player"], 1);
    let mutations = build_purge_and_erasure(KeyRange::from_prefix(&key!["player"]));
    for mutation in &mutations {
        host.execute_mutations(vec![mutation.clone()]).unwrap();
    }
    assert_eq!(count_leases(&mut host), 1, "a purge or an erasure alone has removed a lease");
    host.execute_mutations(mutations).unwrap();
    host.advance_time(60_000);
    let results = host.execute_mutations(vec![build_claim(key!["player"], 1)]).unwrap();
    assert_eq!(results, [MutationResult::Entries(Vec::new())]);
}

/// Returns up to `max_part_count` parts, of which one is a byte prefix of another.
fn generate_key(random: &mut StdRng, max_part_count: usize) -> Key {
    let parts = [key!["a"], key!["a\0"], key![1], key![true]];
    (0..random.random_range(0..=max_part_count))
        .fold(Key::default(), |key, _| key.append_bytes(parts.choose(random).unwrap()))
}

/// Returns a range whose bounds need not be tuples.
fn generate_range(random: &mut StdRng) -> KeyRange {
    let mut bounds = [(); 2].map(|()| {
        let suffixes: [&[u8]; 6] = [b"", b"", b"\x00", b"\xff", b"\x02a", b"\x21"];
        generate_key(random, 3).append_bytes(suffixes.choose(random).unwrap())
    });
    bounds.sort();
    let [start, end] = bounds;
    KeyRange { end: if start == end { end.get_successor() } else { end }, start }
}

#[test]
fn removed_leases_equal_those_of_the_model_for_any_bounds_and_depths() {
    let (mut removed_count, mut remaining_count) = (0, 0);
    for seed in 0..300 {
        let (mut random, mut host) = (StdRng::seed_from_u64(seed), start_default_host());
        for _ in 0..20 {
            let prefix = generate_key(&mut random, 3);
            let keys =
                [(); 3].map(|()| prefix.append_bytes(&generate_key(&mut random, 2)).append_bytes(&key![1]));
            let mut mutations = Vec::from_iter(keys.map(|key| build_set(key, 1, None)));
            // The empty prefix also claims other leases.
            mutations.push(build_claim(prefix, 2));
            let nested_prefixes = [key!["$claim"], key!["$claim", 1], key!["$claim", 2, "a"]];
            if random.random_ratio(1, 5) {
                mutations.push(build_claim(nested_prefixes.choose(&mut random).unwrap().clone(), 1));
            }
            host.execute_mutations(mutations).unwrap();
        }
        let mut model = State::default();
        model
            .entries
            .extend(read_entries(&mut host, &key![]).into_iter().map(|entry| (entry.key.clone(), entry)));
        let lease_count = count_leases(&mut host);
        let mut mutations = build_purge_and_erasure(generate_range(&mut random));
        for _ in 0..random.random_range(0..3) {
            mutations.insert(
                0,
                build_purge_and_erasure(generate_range(&mut random)).remove(random.random_range(0..2)),
            );
        }
        if random.random() {
            host.change_epoch(0);
        }
        host.execute_mutations(mutations.clone()).unwrap();
        let bundle = Bundle { checks: Vec::new(), mutations };
        model.execute_request(Some(&bundle), Versionstamp { sequence: u64::MAX, term: 0 });
        let entries = read_entries(&mut host, &key![]);
        let expected = model.list_entries(&KeyRange::from_prefix(&key![]));
        assert_eq!(Vec::from_iter(&entries), expected, "seed is {seed}, and the bundle {bundle:?}");
        remaining_count += count_leases(&mut host);
        removed_count += lease_count - count_leases(&mut host);
    }
    assert!(removed_count.min(remaining_count) > 1000, "counts are {removed_count} and {remaining_count}");
}

#[test]
fn any_number_of_leases_of_covered_queues_is_purged_and_later_claims_stay() {
    let mut host = start_default_host();
    create_leases(&mut host, &key!["player", 42, "inbox"], 2 * MAX_RANGE_KEY_COUNT);
    for player in 41..=43 {
        create_leases(&mut host, &key!["player", player], 2);
    }
    host.change_epoch(0);
    let claim_entry = |name| {
        vec![
            build_set(key!["player", 42, "inbox", name], 1, None),
            build_claim(key!["player", 42, "inbox"], 1),
        ]
    };
    // A restore rejects a longer bound than this one.
    let range = build_index_range("player", 42, 43);
    let end = range.end.append_bytes(&vec![0; MAX_BOUND_BYTES - range.end.len()]);
    let removal = build_purge_and_erasure(KeyRange { end, ..range });
    host.execute_mutations([claim_entry("earlier"), removal, claim_entry("later")].concat()).unwrap();
    for expected_purge_count in [1..=2, 0..=0] {
        let purge_count = fetch_status(&mut host).purge_count;
        assert!(expected_purge_count.contains(&purge_count), "purge_count is {purge_count}");
        let leases = read_entries(&mut host, &key!["$claim", 3]);
        assert!(
            matches!(&leases[..], [entry] if entry.key.ends_with(&key!["later"])),
            "leases are {leases:?}"
        );
        assert_eq!(count_leases(&mut host), 5);
        host.change_epoch(0);
        for _ in 0..200 {
            host.advance_time(5);
            host.run_until_idle();
        }
    }
    assert!(fetch_status(&mut host).size_bytes < 500);
}

#[test]
fn bundle_with_the_most_ranges_removes_the_leases_of_each_at_every_depth() {
    let mut host = start_default_host();
    let player_count = MAX_PURGE_COUNT as u32 / 2;
    create_leases(&mut host, &key!["player"], 1000);
    for player in 0..player_count {
        let mut prefix = key!["player", 2 * player];
        for lease_count in [30, 2, 2, 2, 2, 2] {
            create_leases(&mut host, &prefix, lease_count);
            prefix = prefix.append_bytes(&key!["queue"]);
        }
    }
    host.change_epoch(0);
    let ranges = (0..player_count).map(|player| build_index_range("player", 2 * player, 2 * player + 1));
    host.execute_mutations(ranges.flat_map(build_purge_and_erasure).collect()).unwrap();
    assert_eq!(count_leases(&mut host), 1000 - player_count as usize);
}

#[test]
fn rounds_of_fetches_do_not_grow_with_the_number_of_depths() {
    let mut host = start_default_host();
    let (mut prefix, depth_count) = (key!["player"], 100);
    for _ in 0..depth_count {
        // No fetch reads ahead past the leases of one depth.
        create_leases(&mut host, &prefix, 65);
        prefix = prefix.append_bytes(&key![true]);
    }
    create_leases(&mut host, &key!["guild"].append_bytes(&prefix), 1);
    let earlier_count = count_leases(&mut host);
    host.change_epoch(0);
    let earlier_row_count = host.pipeline.get_metrics().scanned_row_count;
    host.execute_mutations(build_purge_and_erasure(KeyRange::from_prefix(&key!["guild"]))).unwrap();
    // Each evaluation visits one row of every known depth.
    let row_count = host.pipeline.get_metrics().scanned_row_count - earlier_row_count;
    assert!(row_count < 10 * depth_count, "row_count is {row_count}");
    assert_eq!(count_leases(&mut host), earlier_count - 1);
}

#[test]
fn divided_queue_with_too_many_leases_rejects_the_bundle() {
    let mut host = start_default_host();
    create_leases(&mut host, &key!["player"], MAX_RANGE_KEY_COUNT + 1);
    let mutations = build_purge_and_erasure(build_index_range("player", 42, 43));
    assert_eq!(host.execute_mutations(mutations.clone()), Err(RejectionReason::ResultTooLarge));
    let key = read_entries(&mut host, &key!["$claim"]).remove(0).key;
    host.send_mutations(DATABASE, vec![Mutation::Delete { key }]);
    host.execute_mutations(mutations).unwrap();
    assert_eq!(count_leases(&mut host), MAX_RANGE_KEY_COUNT as usize - 1);
}
