//! The fetches from partitions: their number, and what their delays and failures affect.

use std::collections::BTreeMap;

use kuroshio_proto::transfer::EXPORT_FEED_PREFIX;
use kuroshio_proto::*;
use kuroshio_state::format::layout::Section;
use kuroshio_storage::Table;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::checkpoints::{read_keys, start_offloaded_host};
use super::host::Host;
use super::partitions::offload_config;
use super::purges::fetch_status;
use super::scenarios::{DATABASE, build_pop, build_set, get_unknown_reason, start_host};
use crate::PipelineConfig;

/// Returns a host whose partitions have `row_count` rows under each of `"queue"` and `"other"`, and whose leader has none.
fn start_cold_host(row_count: u32) -> Host {
    let mut host = start_offloaded_host();
    for index in 0..row_count {
        host.send_mutations(
            DATABASE,
            [key!["queue", index], key!["other", index]].map(|key| build_set(key, 10, None)).to_vec(),
        );
    }
    host.run_until_idle();
    host.replies.clear();
    host.change_epoch(0);
    host
}

fn build_row_range(prefix: &Key) -> KeyRange {
    let KeyRange { start, end } = KeyRange::from_prefix(prefix);
    KeyRange { start: Section::Rows.build_base_key(&start), end: Section::Rows.build_base_key(&end) }
}

fn build_scan(range: KeyRange, limit: u32, reverse: bool) -> RangeRead {
    RangeRead { range, limit, reverse, count_only: false }
}

fn get_sequence(result: &OperationResult) -> Result<u64, UnknownReason> {
    get_unknown_reason(result)
        .map_or_else(|| Ok(result.as_ref().unwrap().get_outcome().unwrap().get_sequence()), Err)
}

/// Performs `operation`, and returns its result with the number of consecutive rounds of fetches.
fn count_rounds(host: &mut Host, operation: Operation) -> (Response, usize) {
    let (token, mut round_count) = (host.send_request(DATABASE, operation), 0);
    while !host.replies.contains_key(&token) {
        let fetches = host.run_without_fetches();
        round_count += usize::from(!fetches.is_empty());
        host.partitions.fetches = fetches;
        while host.answer_fetch() {}
    }
    (host.replies.remove(&token).unwrap().unwrap(), round_count)
}

impl Host {
    /// Like [`Self::run_until_idle`], but returns the fetches unanswered.
    fn run_without_fetches(&mut self) -> Vec<BaseFetch> {
        let mut fetches = Vec::new();
        loop {
            self.advance_pipeline();
            fetches.append(&mut self.partitions.fetches);
            if self.is_idle() {
                return fetches;
            }
            self.complete_pending_steps();
        }
    }
}

#[test]
fn bundle_that_waits_for_a_partition_delays_no_other() {
    let mut host = start_cold_host(10);
    assert_eq!(read_keys(&mut host, vec![key!["other", 1]]), Ok(vec![true]));
    let tokens = [key!["queue", 1], key!["other", 1]]
        .map(|key| host.send_mutations(DATABASE, vec![Mutation::Delete { key }]));
    host.partitions.is_driver_stopped = true;
    let fetches = host.run_without_fetches();
    assert_eq!(tokens.map(|token| host.replies.get(&token).map(get_sequence)), [None, Some(Ok(11))]);
    host.partitions.fetches = fetches;
    host.run_until_idle();
    assert_eq!(get_sequence(&host.replies[&tokens[0]]), Ok(12));
}

#[test]
fn unavailable_range_fails_only_its_requests_and_leaves_their_ids_usable() {
    let mut host = start_cold_host(10);
    host.partitions.unavailable_range = Some(build_row_range(&key!["queue"]));
    let build_commit = |id: &str, mutation| {
        Operation::new_commit(id.parse().unwrap(), Bundle { checks: Vec::new(), mutations: vec![mutation] })
    };
    let operations = [
        build_commit("named", Mutation::Delete { key: key!["queue", 5] }),
        build_commit("pop", build_pop(1, None)),
        build_commit("other", Mutation::Delete { key: key!["other", 5] }),
    ];
    let tokens = operations.clone().map(|operation| host.send_request(DATABASE, operation));
    host.run_until_idle();
    // Only the pop had its number before its fetch, and that became an empty event.
    let results = tokens.map(|token| get_sequence(&host.replies[&token]));
    assert_eq!(results, [Err(UnknownReason::Unavailable), Err(UnknownReason::Unavailable), Ok(12)]);
    assert_eq!(
        read_keys(&mut host, vec![key!["other", 4], key!["queue", 4]]),
        Err(UnknownReason::Unavailable)
    );
    assert_eq!(read_keys(&mut host, vec![key!["other", 4], key!["other", 5]]), Ok(vec![true, false]));

    host.partitions.unavailable_range = None;
    assert_eq!(
        operations.map(|operation| get_sequence(&host.execute_operation(operation))),
        [Ok(13), Ok(14), Ok(12)]
    );
    assert_eq!(
        read_keys(&mut host, Vec::from_iter([0, 1, 5].map(|index| key!["queue", index]))),
        Ok(vec![false, true, false])
    );
    assert_eq!(host.budget.get_in_flight_bytes(), 0);
}

#[test]
fn unavailable_string_id_is_not_executed_again_and_fails_no_other() {
    let mut host = start_offloaded_host();
    let operations =
        ["first", "second"].map(|id| Operation::new_commit(id.parse().unwrap(), Bundle::default()));
    operations.iter().for_each(|operation| _ = host.execute_operation(operation.clone()));
    let start = Section::PermanentRequests.build_base_key(b"first");
    host.partitions.unavailable_range = Some(KeyRange { end: start.get_successor(), start });
    let tokens = operations.map(|operation| host.send_request(DATABASE, operation));
    host.run_until_idle();
    assert_eq!(
        tokens.map(|token| get_sequence(&host.replies[&token])),
        [Err(UnknownReason::Unavailable), Ok(2)]
    );
    assert_eq!(
        get_sequence(&host.execute_operation(Operation::Lookup("first".parse().unwrap()))),
        Err(UnknownReason::Unavailable)
    );
}

#[test]
fn purge_waits_for_a_failed_partition_while_the_feed_is_trimmed() {
    // The scan for the purged keys fails, or only the fetch of the system bundle that removes them.
    for fails_scan in [true, false] {
        let mut host = start_cold_host(10);
        let settings = DatabaseSettings { feed_retention_ms: 1000, ..DatabaseSettings::default() };
        host.execute_operation(Operation::Configure { revision: 2, settings }).unwrap();
        host.send_mutations(
            DATABASE,
            vec![Mutation::PurgeRange { range: KeyRange::from_prefix(&key!["queue"]) }],
        );
        let mut failure_count = 0;
        for _ in 0..100 {
            host.advance_time(50);
            for fetch in host.run_without_fetches() {
                if fetch.ranges.is_empty() != fails_scan {
                    host.pipeline.handle_base_result(
                        host.now,
                        fetch.id,
                        Err(BaseError::Unavailable(String::new())),
                    );
                    failure_count += 1;
                } else {
                    host.partitions.fetches.push(fetch);
                    host.answer_fetch();
                }
            }
        }
        assert!(
            (2..30).contains(&failure_count),
            "failure_count is {failure_count}, expected a round per second"
        );
        let status = fetch_status(&mut host);
        assert!(status.purge_count == 1 && status.feed_trimmed_time_ms.is_some(), "{status:?}");
        assert_eq!(read_keys(&mut host, vec![key!["queue", 0]]), Ok(vec![false]));
        for _ in 0..3 {
            host.advance_time(1000);
            host.run_until_idle();
        }
        assert_eq!((fetch_status(&mut host).purge_count, host.list_all_records(Table::Data).len()), (0, 10));
    }
}

#[test]
fn keys_and_ranges_of_a_request_share_their_rounds() {
    let mut host = start_cold_host(2000);
    let keys = Vec::from_iter((0..500).map(|index| key!["other", index * 4]));
    let ranges = (0..20).map(|index| {
        build_scan(
            KeyRange { start: key!["queue", index * 100], end: key!["queue", index * 100 + 99] },
            5,
            index % 2 == 0,
        )
    });
    let read = ReadRequest { keys: keys.clone(), ranges: ranges.collect(), ..ReadRequest::default() };
    let (response, round_count) = count_rounds(&mut host, Operation::Read(read));
    // A range may cross the end of a partition.
    assert!(
        response.get_read().unwrap().count_entries() == 600 && round_count <= 2,
        "round_count is {round_count}"
    );

    let bundle = Bundle {
        checks: Vec::new(),
        mutations: Vec::from_iter(keys.into_iter().map(|key| Mutation::Delete { key })),
    };
    let operation = Operation::new_commit(host.generate_id(), bundle);
    assert_eq!(count_rounds(&mut host, operation).1, 1);
}

#[test]
fn short_ranges_fetch_short_pages_in_every_round() {
    let mut host = start_cold_host(5000);
    // The largest row decides how many pages a round requests.
    host.execute_mutations(vec![build_set(key!["large"], limits::MAX_VALUE_BYTES, None)]).unwrap();
    let ranges = (0..40).map(|index| {
        build_scan(KeyRange { start: key!["queue", index * 100], end: key!["queue", 5000] }, 20, false)
    });
    host.partitions.scanned_record_count = 0;
    let (response, round_count) = count_rounds(
        &mut host,
        Operation::Read(ReadRequest { ranges: ranges.collect(), ..ReadRequest::default() }),
    );
    let record_count = host.partitions.scanned_record_count;
    assert!(response.get_read().unwrap().count_entries() == 800 && round_count > 10);
    assert!(record_count < 1200, "record_count is {record_count}");
}

#[test]
fn burst_of_cold_requests_takes_slices_and_no_job_each() {
    let mut host = start_cold_host(2000);
    host.run_until_idle();
    for index in 0..2000 {
        host.send_mutations(DATABASE, vec![Mutation::Delete { key: key!["queue", index] }]);
        host.send_request(
            DATABASE,
            Operation::Read(ReadRequest { keys: vec![key!["other", index]], ..ReadRequest::default() }),
        );
    }
    host.advance_pipeline();
    let fetch_count = host.partitions.fetches.len();
    assert!((100..500).contains(&fetch_count), "one turn has started {fetch_count} fetches");
    host.run_until_idle();
    let job_count = host.pipeline.get_metrics().job_count;
    assert!(
        host.replies.values().filter(|result| result.is_ok()).count() == 4000 && job_count < 100,
        "job_count is {job_count}"
    );
}

#[test]
fn leader_keeps_the_rows_that_it_has_fetched_for_a_read() {
    let mut host = start_cold_host(10);
    let read = Operation::Read(ReadRequest { keys: vec![key!["queue", 1]], ..ReadRequest::default() });
    assert_eq!([(); 2].map(|()| count_rounds(&mut host, read.clone()).1), [1, 0]);
}

#[test]
fn export_of_the_feed_equals_that_of_a_database_without_partitions() {
    let pages = [PipelineConfig::default(), offload_config(PipelineConfig::default())].map(|config| {
        let mut host = start_host(config, DatabaseSettings::default());
        for index in 0..100 {
            let bundle =
                Bundle { checks: Vec::new(), mutations: vec![build_set(key!["row", index], 10, None)] };
            host.execute_operation(Operation::new_commit(format!("id-{index}").parse().unwrap(), bundle))
                .unwrap();
        }
        let request = ChangesRequest {
            after: Some(0),
            limit: 1000,
            prefix: Some(EXPORT_FEED_PREFIX),
            ..ChangesRequest::default()
        };
        count_rounds(&mut host, Operation::Changes(request))
    });
    assert!(matches!(&pages[0].0, Response::Changes(page) if page.events.len() == 100));
    assert_eq!(pages[1], (pages[0].0.clone(), 1));
}

#[test]
fn only_the_first_read_behind_popped_rows_fetches_them() {
    let mut host = start_cold_host(45_000);
    host.partitions.is_driver_stopped = true;
    // The first pop is frozen, and the others stay in the active buffer.
    (0..44).for_each(|_| _ = host.execute_mutations(vec![build_pop(1000, None)]).unwrap());
    let ranges = vec![build_scan(KeyRange::from_prefix(&key!["queue"]), 1, false)];
    let read = Operation::Read(ReadRequest { ranges, ..ReadRequest::default() });
    host.change_epoch(0);
    for max_round_count in [30, 1, 1] {
        let (response, round_count) = count_rounds(&mut host, read.clone());
        assert_eq!(response.get_read().unwrap().ranges[0].entries[0].key, key!["queue", 44_000]);
        assert!(
            round_count <= max_round_count,
            "round_count is {round_count}, expected at most {max_round_count}"
        );
    }
}

#[test]
fn freeze_and_later_reads_leave_a_read_the_hidden_ranges_of_its_snapshot() {
    let mut host = start_cold_host(3000);
    host.partitions.is_driver_stopped = true;
    let ranges = vec![build_scan(KeyRange::from_prefix(&key!["queue"]), 1, false)];
    let read = Operation::Read(ReadRequest { ranges, ..ReadRequest::default() });
    (0..3).for_each(|_| _ = host.execute_mutations(vec![build_pop(900, None)]).unwrap());
    count_rounds(&mut host, read.clone());

    // The first read waits for its page, while a second one extends the hidden range in a later state.
    host.execute_mutations(vec![build_pop(1, None)]).unwrap();
    let token = host.send_request(DATABASE, read.clone());
    let fetches = host.run_without_fetches();
    host.execute_mutations(vec![build_pop(40, None)]).unwrap();
    count_rounds(&mut host, read.clone());
    (host.partitions.fetches, host.partitions.scanned_record_count) = (fetches, 0);
    host.run_until_idle();
    assert_eq!(
        host.replies[&token].as_ref().unwrap().get_read().unwrap().ranges[0].entries[0].key,
        key!["queue", 2701]
    );

    // The markers are now frozen, and the partitions still have their rows.
    host.partitions.is_driver_stopped = false;
    let checkpoint_count = host.partitions.checkpoint_count;
    while host.partitions.checkpoint_count == checkpoint_count {
        host.complete_pending_steps();
        host.advance_pipeline();
    }
    host.partitions.is_driver_stopped = true;
    let (response, _) = count_rounds(&mut host, read);
    assert_eq!(response.get_read().unwrap().ranges[0].entries[0].key, key!["queue", 2741]);
    let record_count = host.partitions.scanned_record_count;
    assert!(record_count < 200, "record_count is {record_count}, expected none of the popped rows");
}

#[test]
fn reads_of_a_draining_queue_share_their_pages() {
    let mut host = start_cold_host(10_000);
    host.partitions.is_driver_stopped = true;
    let ranges = vec![build_scan(KeyRange::from_prefix(&key!["queue"]), 1, false)];
    let (read, mut round_count) = (Operation::Read(ReadRequest { ranges, ..ReadRequest::default() }), 0);
    for pop_count in [1000, 1000, 1000].into_iter().chain([20; 50]) {
        host.execute_mutations(vec![build_pop(pop_count, None)]).unwrap();
        let (_, read_round_count) = count_rounds(&mut host, read.clone());
        round_count += if pop_count == 20 { read_round_count } else { 0 };
    }
    assert!(round_count < 40, "round_count is {round_count}, expected less than one per read");
}

#[test]
fn expiry_of_rows_with_one_deadline_fetches_each_once() {
    let (mut host, row_count) = (start_offloaded_host(), 100_000);
    let expiry = Some(Expiry::AtMs(host.now.wall_ms + 1000));
    for start in (0..row_count).step_by(1000) {
        host.send_mutations(
            DATABASE,
            Vec::from_iter((start..start + 1000).map(|index| build_set(key!["row", index], 1, expiry))),
        );
    }
    host.run_until_idle();
    // Each run starts at that deadline, behind the markers of the earlier runs.
    host.partitions.is_driver_stopped = true;
    host.partitions.scanned_record_count = 0;
    host.advance_time(2000);
    host.run_until_idle();
    assert_eq!(fetch_status(&mut host).size_bytes, 0);
    let record_count = host.partitions.scanned_record_count;
    assert!(record_count < 3 * row_count as usize, "record_count is {record_count}");
}

/// The runs of markers and expired rows are longer here than in the model test, so that scans record and use hidden ranges.
#[test]
fn scans_over_long_runs_of_removed_and_expired_rows_equal_a_map() {
    for seed in 0..40 {
        let (mut host, mut random) = (start_offloaded_host(), StdRng::seed_from_u64(seed));
        let mut deadlines_ms: BTreeMap<Key, u64> = BTreeMap::new();
        for _ in 0..150 {
            let start = random.random_range(0..600_u32);
            let end = start + [1, 40, 150, 600][random.random_range(0..4)];
            let range = KeyRange { start: key!["row", start], end: key!["row", end] };
            match random.random_range(0..20) {
                0..4 => {
                    let ttl_ms = [None, None, Some(20_000), Some(21_000)][random.random_range(0..4)];
                    let keys = Vec::from_iter((start..end).map(|index| key!["row", index]));
                    deadlines_ms.extend(keys.iter().map(|key| {
                        (key.clone(), ttl_ms.map_or(u64::MAX, |ttl_ms| host.now.wall_ms + ttl_ms))
                    }));
                    host.execute_mutations(
                        keys.into_iter().map(|key| build_set(key, 1, ttl_ms.map(Expiry::AfterMs))).collect(),
                    )
                    .unwrap();
                }
                4..7 => {
                    deadlines_ms.retain(|key, _| !range.contains_key(key));
                    host.execute_mutations(vec![Mutation::DeleteRange { range }]).unwrap();
                }
                7 => host.partitions.is_driver_stopped = random.random_bool(0.7),
                8 => host.advance_time([1000, 20_000][random.random_range(0..2)]),
                _ => {
                    let read =
                        build_scan(range.clone(), [1, 10, 1000][random.random_range(0..3)], random.random());
                    let live_rows = deadlines_ms
                        .range(range.start..range.end)
                        .filter(|(_, time_ms)| **time_ms > host.now.wall_ms);
                    let mut expected = Vec::from_iter(live_rows.map(|(key, _)| key));
                    if read.reverse {
                        expected.reverse();
                    }
                    expected.truncate(read.limit as usize);
                    let result = host.execute_operation(Operation::Read(ReadRequest {
                        ranges: vec![read],
                        ..ReadRequest::default()
                    }));
                    let response = result.unwrap();
                    let keys = response.get_read().unwrap().ranges[0].entries.iter().map(|entry| &entry.key);
                    assert!(keys.eq(expected), "seed {seed}");
                }
            }
        }
    }
}

/// The large value raises the bound of all rows, which must not limit the rounds of a ranked set.
#[test]
fn long_rank_lists_and_many_rank_queries_take_few_rounds() {
    let (mut host, member_count) = (start_offloaded_host(), 3000_u32);
    host.execute_mutations(vec![build_set(key!["large"], limits::MAX_VALUE_BYTES, None)]).unwrap();
    for start in (0..member_count).step_by(1000) {
        let build_score = |member: u32| Mutation::SetScore {
            prefix: key!["board"],
            member: Member::new(member),
            score: -i64::from(member),
            mode: ScoreMode::Set,
        };
        host.execute_mutations((start..start + 1000).map(build_score).collect()).unwrap();
    }
    host.run_until_idle();
    let mut read_cold_ranks = |ranks| {
        host.change_epoch(0);
        let (response, round_count) =
            count_rounds(&mut host, Operation::Read(ReadRequest { ranks, ..ReadRequest::default() }));
        (response.get_read().unwrap().ranks.clone(), round_count)
    };
    let build_standing = |member: u32| Standing { score: -i64::from(member), rank: u64::from(member) + 1 };

    let (results, list_round_count) =
        read_cold_ranks(vec![RankRead::for_ranks(key!["board"], 1, member_count)]);
    let expected = (0..member_count).map(|member| (Member::new(member), build_standing(member)));
    assert_eq!(results[0].members, Some(expected.collect()));

    let members = (0..member_count).step_by(10);
    let queries = members.clone().map(|member| RankRead::for_member(key!["board"], member, None));
    let (results, query_round_count) = read_cold_ranks(queries.collect());
    assert!(results.iter().map(|result| result.standing).eq(members.map(build_standing).map(Some)));
    assert!(
        list_round_count <= 12 && query_round_count <= 40,
        "list_round_count is {list_round_count}, and query_round_count is {query_round_count}"
    );
}
