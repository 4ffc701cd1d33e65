//! Properties that random schedules do not reach or do not measure: costs, capacities and size limits.

use bytes::Bytes;
use kuroshio_admission::NodeBudget;
use kuroshio_proto::limits::{MAX_KEY_BYTES, MAX_RANGE_KEY_COUNT};
use kuroshio_proto::*;
use kuroshio_state::Applier;
use kuroshio_storage::{MemoryStore, StateStore, StorageError, Table, WriteBatch};

use super::full_disk::{AVAILABLE_BYTES, NO_GROWTH_BYTES};
use super::host::{Host, SHARD, START_MS};
use crate::PipelineConfig;

pub const DATABASE: DatabaseId = DatabaseId::FIRST_TENANT;
pub const OTHER_DATABASE: DatabaseId = DatabaseId(DATABASE.0 + 1);

pub fn start_host(config: PipelineConfig, settings: DatabaseSettings) -> Host {
    let mut host = Host::new(MemoryStore::new(), NodeBudget::new(192 << 20), config);
    for database in [DATABASE, OTHER_DATABASE] {
        host.send_request(database, Operation::Configure { revision: 1, settings: settings.clone() });
    }
    host.run_until_idle();
    host.replies.clear();
    host
}

fn start_default_host() -> Host {
    start_host(PipelineConfig::default(), DatabaseSettings::default())
}

pub fn build_add() -> Mutation {
    Mutation::Counter {
        key: key!["total"],
        operation: CounterOperation::Add(1, Bounds::default()),
        expiry: None,
    }
}

pub fn build_set(key: Key, value_bytes: usize, expiry: Option<Expiry>) -> Mutation {
    Mutation::Set { key, value: Value::Bytes(Bytes::from(vec![7; value_bytes])), expiry }
}

pub fn build_pop(count: u32, into: Option<Key>) -> Mutation {
    Mutation::Pop { prefix: key!["queue"], count, min_count: count, into }
}

fn build_commit(id: RequestId, mutations: Vec<Mutation>) -> Operation {
    Operation::new_commit(id, Bundle { checks: Vec::new(), mutations })
}

pub fn build_changes(after: u64) -> Operation {
    Operation::Changes(ChangesRequest {
        after: Some(after),
        limit: 10_000,
        wait_ms: 0,
        prefix: None,
        ..ChangesRequest::default()
    })
}

pub fn get_unknown_reason(result: &OperationResult) -> Option<UnknownReason> {
    if let Err(RequestError::Unknown(unknown)) = result { Some(unknown.reason) } else { None }
}

impl Host {
    pub fn generate_id(&mut self) -> RequestId {
        RequestId::from_time(self.now.wall_ms, &rand::Rng::random(&mut self.random))
    }

    pub fn send_mutations(&mut self, database: DatabaseId, mutations: Vec<Mutation>) -> u64 {
        let id = self.generate_id();
        self.send_request(database, build_commit(id, mutations))
    }

    pub fn execute_operation(&mut self, operation: Operation) -> OperationResult {
        let token = self.send_request(DATABASE, operation);
        self.run_until_idle();
        self.replies.remove(&token).unwrap()
    }

    pub fn execute_mutations(
        &mut self,
        mutations: Vec<Mutation>,
    ) -> Result<Vec<MutationResult>, RejectionReason> {
        let id = self.generate_id();
        match self.execute_operation(build_commit(id, mutations)) {
            Ok(Response::Outcome(Outcome::Committed(commit))) => Ok(commit.results),
            Ok(Response::Outcome(Outcome::NotCommitted(rejection))) => Err(rejection.reason),
            other => panic!("unexpected reply {other:?}"),
        }
    }

    pub fn fill_queue(&mut self, key_count: u32, value_bytes: usize, expiry: Option<Expiry>) {
        for index in 0..key_count {
            self.send_mutations(DATABASE, vec![build_set(key!["queue", index], value_bytes, expiry)]);
        }
        self.run_until_idle();
        self.replies.clear();
    }

    pub fn count_replies(&self, reason: UnknownReason) -> usize {
        self.replies.values().filter(|result| get_unknown_reason(result) == Some(reason)).count()
    }
}

#[test]
fn discard_of_sixty_thousand_speculated_bundles_exposes_nothing() {
    let mut host = start_default_host();
    let tokens: Vec<u64> = (0..60_000).map(|_| host.send_mutations(DATABASE, vec![build_add()])).collect();
    host.run_evaluation();
    assert_eq!(host.pipeline.get_metrics().speculated_bundle_count, 60_000);
    assert!(host.replies.is_empty());
    assert_eq!(host.change_epoch(0), tokens);
    assert_eq!(host.budget.get_in_flight_bytes(), 0);
    assert_eq!(host.execute_mutations(vec![build_add()]), Ok(vec![MutationResult::Value(Value::Int(1))]));
}

#[test]
fn overloaded_database_leaves_room_for_another() {
    let mut host = start_default_host();
    for _ in 0..120_000 {
        host.send_mutations(DATABASE, vec![build_add()]);
    }
    host.collect_replies();
    let refused_count = host.count_replies(UnknownReason::Overloaded);
    assert!((1..40_000).contains(&refused_count), "refused_count is {refused_count}");
    for _ in 0..10_000 {
        host.send_mutations(OTHER_DATABASE, vec![build_add()]);
    }
    host.run_until_idle();
    assert_eq!(host.count_replies(UnknownReason::Overloaded), refused_count);
    assert_eq!(host.pipeline.get_metrics().durable_bundle_count as usize, 130_000 - refused_count);
}

#[test]
fn overloaded_token_leaves_room_for_another() {
    for database_count in [1, 10_000] {
        let mut host = start_default_host();
        let mut count_refusals = |secret, indexes: std::ops::Range<u64>, database_count| {
            for index in indexes.clone() {
                let database = DatabaseId(DATABASE.0 + 10_000 * secret + index % database_count);
                let authentication = Some(Authentication { secret: SecretId(secret), sequence: 1 });
                let route = FencedRoute { authentication, ..Route { shard: SHARD, database }.into() };
                let commit = build_commit(host.generate_id(), vec![build_add()]);
                let address = ReplyAddress { node: NodeId(1), token: index };
                host.pipeline.handle_fenced_request(host.now, address, route, u32::MAX, commit);
            }
            host.replies.clear();
            host.collect_replies();
            host.count_replies(UnknownReason::Overloaded)
        };
        assert!(count_refusals(0, 0..200_000, database_count) > 0);
        assert_eq!(count_refusals(1, 200_000..201_000, 1), 0, "{database_count} databases");
    }
}

#[test]
fn small_cached_batch_needs_no_job_no_id_lookup_and_four_store_keys() {
    let mut host = start_default_host();
    let job_count = host.pipeline.get_metrics().job_count;
    host.send_mutations(DATABASE, vec![build_add()]);
    host.advance_pipeline();
    let entries = [(host.term, host.proposed[0].clone())];
    let mut batch = WriteBatch::default();
    Applier::new(SHARD)
        .build_write_batch(&*host.replica.store.take_snapshot(), &entries, &mut batch)
        .unwrap();
    assert_eq!(batch.iter_operations().count(), 4);
    let metrics = host.pipeline.get_metrics();
    assert_eq!((metrics.job_count, metrics.id_lookup_count), (job_count, 0));
}

#[test]
fn id_lookups_stay_rare_after_an_id_from_the_future_and_a_failover() {
    let mut host = start_default_host();
    let future_commit =
        build_commit(RequestId::from_time(host.now.wall_ms + 60_000, &[1; 10]), vec![build_add()]);
    let outcome = host.execute_operation(future_commit.clone());
    host.change_epoch(0);
    for _ in 0..1000 {
        host.execute_mutations(vec![build_add()]).unwrap();
        host.advance_time(1);
    }
    let lookup_count = host.pipeline.get_metrics().id_lookup_count;
    assert!(lookup_count <= 20, "lookup_count is {lookup_count}");

    host.advance_time(59_000);
    for _ in 0..10 {
        host.execute_mutations(vec![build_add()]).unwrap();
    }
    assert_eq!(host.execute_operation(future_commit), outcome);
}

#[test]
fn cold_database_does_not_delay_another_or_exceed_its_job_limit() {
    let mut host = start_default_host();
    for index in 0..2000_u32 {
        host.send_mutations(DATABASE, vec![build_set(key![index], 1, None)]);
    }
    let token = host.send_mutations(OTHER_DATABASE, vec![build_add()]);
    host.advance_pipeline();
    assert_eq!(host.jobs.len(), PipelineConfig::default().max_database_job_count);
    host.commit_entry().unwrap();
    host.collect_replies();
    assert_eq!(host.replies.keys().collect::<Vec<_>>(), [&token]);
}

#[test]
fn without_speculation_a_batch_waits_for_the_commit_of_the_previous_one() {
    for (speculation, expected_entry_count) in [(true, 3), (false, 1)] {
        let mut host = start_host(PipelineConfig { speculation, ..Default::default() }, Default::default());
        for _ in 0..3 {
            host.send_mutations(DATABASE, vec![build_add()]);
            host.run_evaluation();
        }
        assert_eq!(host.proposed.len(), expected_entry_count);
        host.run_until_idle();
        assert_eq!(host.pipeline.get_metrics().durable_bundle_count, 3);
    }
}

#[test]
fn rate_quota_refuses_new_bundles_but_answers_duplicates() {
    let settings = DatabaseSettings { max_commits_per_s: Some(10), ..Default::default() };
    let mut host = start_host(PipelineConfig::default(), settings);
    let commit = build_commit(host.generate_id(), vec![build_add()]);
    let outcome = host.execute_operation(commit.clone());
    for (wait_ms, expected_refused_count) in [(0, 11), (500, 15)] {
        host.advance_time(wait_ms);
        host.replies.clear();
        for _ in 0..20 {
            host.send_mutations(DATABASE, vec![build_add()]);
        }
        assert_eq!(host.execute_operation(commit.clone()), outcome);
        assert_eq!(host.count_replies(UnknownReason::RateLimited), expected_refused_count);
    }
}

#[test]
fn full_disk_refuses_growth_and_accepts_removals() {
    let mut host = start_default_host();
    host.fill_queue(2, 10, None);
    host.set_free_disk_bytes(NO_GROWTH_BYTES, false);
    let commit = build_commit(host.generate_id(), vec![build_add()]);
    assert_eq!(get_unknown_reason(&host.execute_operation(commit.clone())), Some(UnknownReason::DiskFull));
    host.execute_mutations(vec![build_pop(1, None), Mutation::Delete { key: key!["queue", 1] }]).unwrap();
    host.set_free_disk_bytes(AVAILABLE_BYTES, false);
    assert!(
        matches!(host.execute_operation(commit), Ok(Response::Outcome(outcome)) if outcome.get_sequence() == 4)
    );
}

#[test]
fn request_records_stop_growing_near_the_size_quota_and_removals_still_work() {
    const MAX_SIZE_BYTES: u64 = 100_000;
    const VALUE_BYTES: usize = 60_000;
    let id_builders: [fn(u64) -> RequestId; 2] = [
        |index| format!("request-{index}").parse().unwrap(),
        |index| RequestId::from_time((1 << 47) + index, &[1; 10]),
    ];
    for build_id in id_builders {
        let settings = DatabaseSettings { max_size_bytes: MAX_SIZE_BYTES, ..Default::default() };
        let mut host = start_host(PipelineConfig::default(), settings);
        host.fill_queue(1, VALUE_BYTES, None);
        let delete = Mutation::Delete { key: key!["queue", 0] };
        // The record of each rejection holds the value.
        let build_rejected_commit = |index, mutation: &Mutation| {
            let checks = vec![Check::Versionstamp { key: key!["queue", 0], expected: None }];
            Operation::new_commit(build_id(index), Bundle { checks, mutations: vec![mutation.clone()] })
        };
        let first_outcome = host.execute_operation(build_rejected_commit(0, &build_add()));
        for (margin_count, mutation) in [(1, build_add()), (2, delete.clone())] {
            let mut results = (margin_count * 100..margin_count * 100 + 50)
                .map(|index| host.execute_operation(build_rejected_commit(index, &mutation)));
            assert!(results.next().unwrap().is_ok());
            let last_result = results.reduce(|_, result| result).unwrap();
            assert_eq!(get_unknown_reason(&last_result), Some(UnknownReason::RequestIdQuotaExceeded));
            let Ok(Response::Database(status)) = host.execute_operation(Operation::Describe) else {
                panic!()
            };
            let unused_bytes = (MAX_SIZE_BYTES + (margin_count << 20)).strict_sub(status.size_bytes);
            assert!(unused_bytes < 67 << 10, "unused_bytes is {unused_bytes}");
        }
        assert_eq!(host.execute_operation(build_rejected_commit(0, &build_add())), first_outcome);
        assert_eq!(host.execute_mutations(vec![delete]), Ok(vec![MutationResult::Empty]));
    }
}

#[test]
fn database_far_above_a_lowered_quota_rejects_growth_and_accepts_removals_under_string_ids() {
    let mut host = start_default_host();
    host.fill_queue(100, 60_000, None);
    let settings = DatabaseSettings { max_size_bytes: 1000, ..Default::default() };
    host.execute_operation(Operation::Configure { revision: 2, settings }).unwrap();
    let mut execute_mutation = |id: &str, mutation| match host
        .execute_operation(build_commit(id.parse().unwrap(), vec![mutation]))
    {
        Ok(Response::Outcome(Outcome::Committed(_))) => Ok(()),
        Ok(Response::Outcome(Outcome::NotCommitted(rejection))) => Err(rejection.reason),
        other => panic!("unexpected reply {other:?}"),
    };
    assert_eq!(execute_mutation("add", build_add()), Err(RejectionReason::QuotaExceeded));
    // The record of each pop holds the value, so the size stays far above the quota.
    for index in 0..100 {
        assert_eq!(execute_mutation(&format!("pop-{index}"), build_pop(1, None)), Ok(()));
    }
}

#[test]
fn pops_scan_the_store_only_for_rows_that_they_have_not_seen() {
    let mut host = start_default_host();
    host.fill_queue(500, 100, None);
    host.change_epoch(0);
    for index in 0..500_u32 {
        let results = host.execute_mutations(vec![build_pop(1, None)]).unwrap();
        assert!(
            matches!(&results[0], MutationResult::Entries(entries) if entries[0].key == key!["queue", index])
        );
    }
    for _ in 0..100 {
        let push = Mutation::Push { prefix: key!["queue"], value: Value::Int(1), expiry: None };
        host.execute_mutations(vec![push]).unwrap();
        host.execute_mutations(vec![build_pop(1, None)]).unwrap();
    }
    assert_eq!(host.pipeline.get_metrics().fetched_key_count, 500);
}

#[test]
fn range_key_limit_is_exact() {
    let mut host = start_default_host();
    host.fill_queue(MAX_RANGE_KEY_COUNT + 1, 1, None);
    host.change_epoch(0);
    let delete_queue = Mutation::DeleteRange { range: KeyRange::from_prefix(&key!["queue"]) };
    assert_eq!(host.execute_mutations(vec![delete_queue.clone()]), Err(RejectionReason::ResultTooLarge));
    assert_eq!(
        host.execute_mutations(vec![build_pop(1, None), delete_queue.clone()]),
        Err(RejectionReason::ResultTooLarge)
    );
    host.execute_mutations(vec![build_pop(1, None)]).unwrap();
    host.execute_mutations(vec![delete_queue]).unwrap();
    assert_eq!(host.replica.list_records(Table::Data), []);
}

#[test]
fn large_values_bound_pops_read_pages_and_feed_pages() {
    const VALUE_BYTES: usize = 64 << 10;
    let mut host = start_default_host();
    host.fill_queue(100, VALUE_BYTES, None);
    host.change_epoch(0);
    for (paging, expected_count) in [(Paging::Standard, 64), (Paging::UnaryGrpc, 48), (Paging::Disabled, 100)]
    {
        let range = KeyRange::from_prefix(&key!["queue"]);
        let ranges = vec![RangeRead { range, limit: 1000, reverse: false, count_only: false }];
        let result =
            host.execute_operation(Operation::Read(ReadRequest { ranges, paging, ..Default::default() }));
        let Ok(Response::Read(response)) = result else { panic!("unexpected reply {result:?}") };
        assert_eq!(
            (response.ranges[0].entries.len(), response.ranges[0].remainder.is_none()),
            (expected_count, paging == Paging::Disabled)
        );
    }
    assert!(
        matches!(host.execute_operation(build_changes(0)), Ok(Response::Changes(page)) if page.next_after == 64)
    );

    assert_eq!(host.execute_mutations(vec![build_pop(16, None)]), Err(RejectionReason::ResultTooLarge));
    let long_prefix = Key(Bytes::from(vec![1; MAX_KEY_BYTES]));
    assert_eq!(
        host.execute_mutations(vec![build_pop(1, Some(long_prefix))]),
        Err(RejectionReason::ResultTooLarge)
    );
    for _ in 0..6 {
        let results = host.execute_mutations(vec![build_pop(15, None)]).unwrap();
        let MutationResult::Entries(entries) = &results[0] else {
            panic!("the result is not a list of entries")
        };
        assert_eq!(entries.iter().map(|entry| entry.value.get_size_bytes()).sum::<usize>(), 15 * VALUE_BYTES);
    }
}

#[test]
fn new_leader_removes_overdue_keys_of_an_idle_database_in_few_bundles() {
    let mut host = start_default_host();
    host.fill_queue(2500, 1, Some(Expiry::AfterMs(1000)));
    host.change_epoch(0);
    host.run_until_idle();
    host.advance_time(1250);
    assert!(host.pipeline.get_next_deadline_us().is_some());
    host.run_until_idle();
    assert_eq!(host.replica.list_records(Table::Data), []);
    let Ok(Response::Changes(page)) = host.execute_operation(build_changes(2500)) else {
        panic!("no feed page")
    };
    assert_eq!(page.events.iter().map(|event| event.changes.len()).collect::<Vec<_>>(), [250; 10]);
}

#[test]
fn feed_is_trimmed_at_its_retention_without_taking_a_number() {
    let mut host =
        start_host(Default::default(), DatabaseSettings { feed_retention_ms: 1000, ..Default::default() });
    for _ in 0..3 {
        host.execute_mutations(vec![build_add()]).unwrap();
        host.advance_time(550);
    }
    host.run_until_idle();
    for after in [0, 1] {
        let result = host.execute_operation(build_changes(after));
        assert!(
            matches!(result, Err(RequestError::Unknown(Unknown { oldest_sequence: Some(3), .. }))),
            "{result:?}"
        );
    }
    assert!(
        matches!(host.execute_operation(build_changes(2)), Ok(Response::Changes(page)) if page.next_after == 3)
    );
}

pub fn list_feed_records(host: &Host) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut records = host.replica.list_records(Table::History);
    records.retain(|(key, _)| key[12] == kuroshio_state::format::layout::Section::Feed as u8);
    records
}

#[test]
fn feed_is_trimmed_to_its_size_limit() {
    let mut host =
        start_host(Default::default(), DatabaseSettings { max_feed_bytes: 10_000, ..Default::default() });
    for _ in 0..50 {
        host.execute_mutations(vec![build_set(key!["value"], 1000, None)]).unwrap();
        host.run_until_idle();
    }
    let feed_bytes: usize = list_feed_records(&host).iter().map(|(_, record)| record.len()).sum();
    assert!((8000..=10_000).contains(&feed_bytes), "feed_bytes is {feed_bytes}");
}

#[test]
fn status_and_metrics_give_the_retention_that_the_size_limit_leaves() {
    let settings =
        DatabaseSettings { max_feed_bytes: 10_000, feed_retention_ms: 60_000, ..Default::default() };
    let mut host = start_host(Default::default(), settings);
    // Eight events fit after a trim, and nine before the next.
    for (commit_count, idle_s, expected_ms) in
        [(9, 0, None), (1, 0, Some(9000)), (0, 20, Some(29_000)), (0, 31, None)]
    {
        for _ in 0..commit_count {
            host.execute_mutations(vec![build_set(key!["value"], 1020, None)]).unwrap();
            host.run_until_idle();
            host.advance_time(1000);
        }
        host.advance_time(idle_s * 1000);
        let Ok(Response::Database(status)) = host.execute_operation(Operation::Describe) else {
            panic!("no status")
        };
        let feed_bytes: usize = list_feed_records(&host).iter().map(|(_, record)| record.len()).sum();
        assert_eq!(
            (status.feed_bytes, status.effective_feed_retention_ms),
            (feed_bytes as u64, expected_ms.unwrap_or(60_000))
        );
        let metrics = host.pipeline.get_metrics();
        assert_eq!(
            (metrics.shortened_feed_count, metrics.shortest_feed_retention_ms),
            (expected_ms.is_some().into(), expected_ms)
        );
    }
}

#[test]
fn duplicate_is_not_answered_before_the_leadership_is_confirmed() {
    let mut host = start_default_host();
    let addition = build_commit("quest-17".parse().unwrap(), vec![build_add()]);
    let original = host.execute_operation(addition.clone());
    let token = host.send_request(DATABASE, addition);
    host.run_evaluation();
    assert_eq!(host.replies.get(&token), None);
    host.run_until_idle();
    assert_eq!(host.replies.get(&token), Some(&original));
}

#[test]
fn recreated_database_is_empty_continues_the_numbers_and_returns_no_old_outcome() {
    let mut host = start_default_host();
    let (timed_id, permanent_id): (_, RequestId) = (host.generate_id(), "quest-17".parse().unwrap());
    let build_addition = |id: &RequestId| build_commit(id.clone(), vec![build_add()]);
    for id in [&timed_id, &permanent_id] {
        host.execute_operation(build_addition(id)).unwrap();
    }
    host.execute_operation(Operation::Delete { revision: 2 }).unwrap();
    assert_eq!((host.replica.list_records(Table::Data), list_feed_records(&host)), (vec![], vec![]));
    let mut configure =
        |revision| host.execute_operation(Operation::Configure { revision, settings: Default::default() });
    assert_eq!(
        configure(1),
        Ok(Response::Database(DatabaseStatus {
            sequence: 3,
            size_bytes: 0,
            request_bytes: 0,
            feed_bytes: 0,
            purge_count: 0,
            erasure_count: 0,
            effective_feed_retention_ms: 3_600_000,
            revision: 2,
            move_count: 0,
            creation_time_ms: START_MS,
            min_next_time_ms: 0,
            feed_trimmed_time_ms: Some(START_MS),
            is_deleted: true,
            settings: Box::default(),
        }))
    );
    assert_eq!(
        configure(3),
        Ok(Response::Database(DatabaseStatus {
            sequence: 3,
            size_bytes: 0,
            request_bytes: 0,
            feed_bytes: 0,
            purge_count: 0,
            erasure_count: 0,
            effective_feed_retention_ms: 3_600_000,
            revision: 3,
            move_count: 0,
            creation_time_ms: START_MS,
            min_next_time_ms: 0,
            feed_trimmed_time_ms: Some(START_MS),
            is_deleted: false,
            settings: Box::new(DatabaseSettings { initial_sequence: 3, ..Default::default() }),
        }))
    );
    configure(4).unwrap();
    for (operation, expected_reason) in [
        (build_addition(&timed_id), UnknownReason::RequestIdExpired),
        (Operation::Cancel(timed_id.clone()), UnknownReason::RequestIdExpired),
        (Operation::Lookup(timed_id), UnknownReason::RequestIdExpired),
        (Operation::Lookup(permanent_id.clone()), UnknownReason::NotSeen),
    ] {
        assert_eq!(get_unknown_reason(&host.execute_operation(operation)), Some(expected_reason));
    }
    let outcome = host.execute_operation(build_addition(&permanent_id));
    assert!(matches!(&outcome, Ok(Response::Outcome(outcome)) if outcome.get_sequence() == 4), "{outcome:?}");
    assert_eq!(host.execute_operation(build_addition(&permanent_id)), outcome);
    assert_eq!(host.execute_mutations(vec![build_add()]), Ok(vec![MutationResult::Value(Value::Int(2))]));
}

#[test]
fn caches_stay_within_the_node_budget() {
    let max_cache_bytes = 200_000;
    let mut host =
        Host::new(MemoryStore::new(), NodeBudget::with_limits(1 << 30, max_cache_bytes), Default::default());
    for index in 0..20_000 {
        let database = DatabaseId(DATABASE.0 + index / 40);
        if index % 40 == 0 {
            host.run_until_idle();
            assert!(host.budget.get_cache_bytes() < max_cache_bytes * 5 / 4);
            host.send_request(database, Operation::Configure { revision: 1, settings: Default::default() });
        }
        host.send_mutations(database, vec![build_set(key![index as u32], 100, None)]);
    }
    host.run_until_idle();
    assert_eq!(host.pipeline.get_metrics().durable_bundle_count, 20_000);
}

#[test]
fn applier_rejects_a_batch_without_its_predecessor() {
    let mut host = start_default_host();
    for _ in 0..2 {
        host.send_mutations(DATABASE, vec![build_add()]);
        host.run_evaluation();
    }
    let (snapshot, entries) = (host.replica.store.take_snapshot(), [(host.term, host.proposed[1].clone())]);
    let result = Applier::new(SHARD).build_write_batch(&*snapshot, &entries, &mut WriteBatch::default());
    assert!(matches!(result, Err(StorageError::Corruption(_))), "{result:?}");
}

#[test]
fn repeated_configure_is_answered_without_a_batch() {
    let mut host = start_default_host();
    let batch_count = host.pipeline.get_metrics().batch_count;
    let settings = DatabaseSettings { max_size_bytes: 1, ..DatabaseSettings::default() };
    let result = host.execute_operation(Operation::Configure { revision: 1, settings });
    assert!(matches!(result, Ok(Response::Database(DatabaseStatus { revision: 1, .. }))), "{result:?}");
    assert_eq!(host.pipeline.get_metrics().batch_count, batch_count);
}
