//! One turn performs bounded work, whatever the requests, their outcomes, the stored rows and the number of databases.
//!
//! The tests count finished requests, and not the pipeline's own estimates or time.

use kuroshio_admission::NodeBudget;
use kuroshio_proto::limits::*;
use kuroshio_proto::*;
use kuroshio_storage::MemoryStore;

use super::host::Host;
use super::json_bundles::parse_bundle;
use super::scenarios::{DATABASE, build_add, build_set};
use crate::PipelineConfig;

const NEIGHBOR: DatabaseId = DatabaseId(DATABASE.0 + 1_000_000);
/// The databases, and the requests of each.
const SPREADS: [(u64, usize); 2] = [(1, 200), (1000, 1)];

fn iter_databases(count: u64) -> impl Iterator<Item = DatabaseId> {
    (0..count).map(|index| DatabaseId(DATABASE.0 + index))
}

/// Returns a host whose databases have each committed `bundles`.
fn start_loaded_host(database_count: u64, bundles: &[Vec<Mutation>]) -> Host {
    let mut host = Host::new(MemoryStore::new(), NodeBudget::new(8 << 30), PipelineConfig::default());
    for database in iter_databases(database_count).chain([NEIGHBOR]) {
        host.send_request(database, Operation::Configure { revision: 1, settings: Default::default() });
    }
    host.run_until_idle();
    for mutations in bundles {
        iter_databases(database_count)
            .for_each(|database| _ = host.send_mutations(database, mutations.clone()));
        host.run_until_idle();
    }
    host.send_mutations(NEIGHBOR, vec![build_add()]);
    host.run_until_idle();
    assert!(std::mem::take(&mut host.replies).values().all(Result::is_ok));
    host
}

impl Host {
    /// Runs one turn and its jobs, and commits without an apply. Returns the number of new replies.
    fn run_turn(&mut self) -> usize {
        let reply_count = self.replies.len();
        self.advance_pipeline();
        while !self.jobs.is_empty() {
            self.finish_jobs();
            self.jobs.extend(std::iter::from_fn(|| self.pipeline.poll_job()));
        }
        self.proposed.extend(std::iter::from_fn(|| self.pipeline.poll_entry()));
        while self.commit_entry().is_some() || self.confirm_barrier().is_some() {}
        self.collect_replies();
        self.replies.len() - reply_count
    }

    /// Requires that the queued requests advance, that a turn finishes at most `max_turn_count` of them, and that a small
    /// commit of another database waits for at most `max_wait_count`.
    fn assert_bounded_turns(&mut self, max_turn_count: usize, max_wait_count: usize) {
        let mut finished_count = 0;
        for _ in 0..1000 {
            let (token, mut wait_count) = (self.send_mutations(NEIGHBOR, vec![build_add()]), 0);
            while !self.replies.contains_key(&token) {
                let turn_count = self.run_turn() - usize::from(self.replies.contains_key(&token));
                wait_count += turn_count;
                assert!(turn_count <= max_turn_count, "a turn finished {turn_count} requests");
                assert!(wait_count <= max_wait_count, "the neighbor waited for {wait_count} requests");
            }
            finished_count += wait_count;
            if finished_count >= 10 * max_turn_count {
                return assert!(self.replies.values().all(Result::is_ok));
            }
        }
        panic!("only {finished_count} requests finished");
    }
}

/// Sends `mutations` in each spread, to databases that have committed `setup`. At most 3 finish in one turn.
fn assert_bounded_bundles(spreads: [(u64, usize); 2], setup: &[Vec<Mutation>], mutations: &[Mutation]) {
    for (database_count, bundle_count) in spreads {
        let mut host = start_loaded_host(database_count, setup);
        for database in iter_databases(database_count) {
            (0..bundle_count).for_each(|_| _ = host.send_mutations(database, mutations.to_vec()));
        }
        host.assert_bounded_turns(3, 12);
    }
}

fn build_failing_pop() -> Mutation {
    Mutation::Pop { prefix: key!["empty"], count: 1, min_count: 1, into: None }
}

#[test]
fn turn_evaluates_few_maximal_patches_whether_or_not_they_commit() {
    const PATCH_COUNT: usize = 32;
    let depth = MAX_JSON_DEPTH - 1;
    let elements = "0,".repeat(MAX_PATCHED_BYTES / PATCH_COUNT / 2 - 100);
    let value = Value::Json(format!("{}{elements}0{}", "[".repeat(depth), "]".repeat(depth)).into());
    let build_patch = |max: i64| {
        let action = PatchAction::Increment { amount: 1.into(), min: None, max: Some(max.into()) };
        Mutation::Patch {
            key: key!["map"],
            operations: vec![PatchOperation::new("/0".repeat(depth), action)],
        }
    };
    for max in [0, i64::MAX] {
        let patches = [vec![build_patch(i64::MAX); PATCH_COUNT - 1], vec![build_patch(max)]].concat();
        let setup = [vec![Mutation::Set { key: key!["map"], value: value.clone(), expiry: None }]];
        assert_bounded_bundles(SPREADS, &setup, &patches);
    }
}

#[test]
fn turn_evaluates_few_maximal_expressions_whether_or_not_they_have_a_value() {
    let value = Value::Json(format!("[{}0]", "0,".repeat(16_000)).into());
    let setup = [vec![Mutation::Set { key: key!["list"], value, expiry: None }]];
    let comparisons = ["small < large"; 50].join(" && ");
    for (source, check_count) in
        [("size(list) > 0", 100), ("size(list + list + list) > 0", 100), (&comparisons, 40)]
    {
        let checks = vec![serde_json::json!({"expression": source}); check_count];
        let parameters = serde_json::json!({"small": 1e-300, "large": 1e300});
        let bundle = parse_bundle(
            serde_json::json!({"rows": {"list": ["list"]}, "parameters": parameters, "checks": checks}),
        );
        for (database_count, bundle_count) in [(1, 40), (40, 1)] {
            let mut host = start_loaded_host(database_count, &setup);
            for database in iter_databases(database_count).flat_map(|database| vec![database; bundle_count]) {
                let id = host.generate_id();
                host.send_request(database, Operation::new_commit(id, bundle.clone()));
            }
            host.assert_bounded_turns(3, 12);
        }
    }
}

#[test]
fn turn_evaluates_few_rejected_bundles_of_scores() {
    let build_score = |index: i64| Mutation::SetScore {
        prefix: key!["board"],
        member: Member::new(format!("{index:470}")),
        score: index,
        mode: ScoreMode::Set,
    };
    let mutations =
        Vec::from_iter((1..MAX_MUTATION_COUNT as i64).map(build_score).chain([build_failing_pop()]));
    assert_bounded_bundles([(1, 40), (200, 1)], &[], &mutations);
}

#[test]
fn turn_evaluates_few_large_range_deletions() {
    let build_rows = |start: u32| (start..start + 1000).map(|index| build_set(key!["row", index], 1, None));
    let setup = Vec::from_iter((0..5000).step_by(1000).map(|start| build_rows(start).collect()));
    let deletion = Mutation::DeleteRange { range: KeyRange::from_prefix(&key!["row"]) };
    assert_bounded_bundles([(1, 40), (40, 1)], &setup, &[deletion, build_failing_pop()]);
}

#[test]
fn turn_evaluates_a_bounded_number_of_small_bundles_of_many_databases() {
    let mut host = start_loaded_host(1000, &[vec![build_add()]]);
    for database in iter_databases(1000) {
        (0..50).for_each(|_| _ = host.send_mutations(database, vec![build_add(); 10]));
    }
    host.assert_bounded_turns(4000, 50_000);
}

#[test]
fn turn_answers_few_large_reads_from_memory() {
    let build_score = |member: u32| Mutation::SetScore {
        prefix: key!["board"],
        member: Member::new(member),
        score: 1,
        mode: ScoreMode::Set,
    };
    let ranks = (0..1000).map(|index| RankRead::for_member(key!["board"], index % 10, None)).collect();
    let request = ReadRequest { ranks, consistency: Consistency::Eventual, ..ReadRequest::default() };
    for (database_count, read_count) in SPREADS {
        let mut host = start_loaded_host(database_count, &[]);
        iter_databases(database_count)
            .for_each(|database| _ = host.send_mutations(database, (0..10).map(build_score).collect()));
        while host.replies.len() < database_count as usize {
            host.run_turn();
        }
        for database in iter_databases(database_count) {
            (0..read_count).for_each(|_| _ = host.send_request(database, Operation::Read(request.clone())));
        }
        host.assert_bounded_turns(3, 12);
    }
}

#[test]
fn turn_copies_few_large_values_and_outcomes() {
    let checks = Vec::from_iter((0..4).map(|_| Check::Versionstamp { key: key!["large"], expected: None }));
    let id: RequestId = "order".parse().unwrap();
    let read = ReadRequest { keys: vec![key!["large"]; 4], ..ReadRequest::default() };
    for operation in [Operation::Read(read), Operation::Lookup(id.clone())] {
        let mut host = start_loaded_host(1, &[vec![build_set(key!["large"], MAX_VALUE_BYTES, None)]]);
        let bundle = Bundle { checks: checks.clone(), mutations: Vec::new() };
        host.execute_operation(Operation::new_commit(id.clone(), bundle)).unwrap();
        (0..200).for_each(|_| _ = host.send_request(DATABASE, operation.clone()));
        host.run_evaluation();
        while host.confirm_barrier().is_some() {}
        host.advance_pipeline();
        assert!(host.replies.len() <= 5, "{} replies to {operation:?}", host.replies.len());
        host.run_until_idle();
        assert_eq!(host.replies.values().filter(|reply| reply.is_ok()).count(), 200);
    }
}

/// Returns the request id of a pop of long keys in each database, which nest the keys of claimed entries.
fn pop_nested_leases(host: &mut Host, database_count: u64) -> RequestId {
    let prefix = Key(key!["$claim", 0, 0].repeat(76).into());
    let mut mutations =
        Vec::from_iter((0..200).map(|index| build_set(prefix.append_bytes(&key![index]), 1, None)));
    mutations.push(Mutation::Pop { prefix, count: 200, min_count: 200, into: None });
    let id = host.generate_id();
    for database in iter_databases(database_count) {
        let bundle = Bundle { checks: Vec::new(), mutations: mutations.clone() };
        host.send_request(database, Operation::new_commit(id.clone(), bundle));
    }
    id
}

fn erase_first_entries(host: &mut Host, database_count: u64) {
    let erasure = Bundle::from_erased_range(KeyRange { start: key![0], end: key![50] });
    iter_databases(database_count)
        .for_each(|database| _ = host.send_mutations(database, erasure.mutations.clone()));
    while host.replies.len() < 2 * database_count as usize {
        host.run_turn();
    }
    host.replies.clear();
}

fn count_remaining_entries(reply: &OperationResult) -> usize {
    let Ok(Response::Outcome(Outcome::Committed(commit))) = reply else { panic!("expected a commit") };
    let Some(MutationResult::RemainingEntries(entries)) = commit.results.last() else {
        panic!("expected an erasure")
    };
    entries.len()
}

#[test]
fn turn_filters_few_unapplied_outcomes_for_an_unfinished_erasure() {
    let mut host = start_loaded_host(40, &[]);
    let id = pop_nested_leases(&mut host, 40);
    erase_first_entries(&mut host, 40);
    let tokens = Vec::from_iter(
        iter_databases(40).map(|database| host.send_request(database, Operation::Cancel(id.clone()))),
    );
    host.assert_bounded_turns(3, 12);
    host.run_until_idle();
    assert!(tokens.iter().all(|token| count_remaining_entries(&host.replies[token]) == 150));
}

#[test]
fn lookups_share_the_filtering_of_an_unapplied_outcome_and_filter_a_stored_one_in_a_job() {
    let mut host = start_loaded_host(1, &[]);
    let id = pop_nested_leases(&mut host, 1);
    erase_first_entries(&mut host, 1);
    (0..100).for_each(|_| _ = host.send_request(DATABASE, Operation::Lookup(id.clone())));
    let mut addresses = Vec::new();
    for _ in 0..10 {
        host.pipeline.advance_stages(host.now).unwrap();
        host.barriers.extend(host.pipeline.poll_read_barrier());
        host.confirm_barrier();
        addresses.extend(host.pipeline.take_replies().into_iter().map(|(_, reply)| reply));
    }
    let is_shared = |reply: &ShardReply| matches!((reply, &addresses[0]), (ShardReply::Done(reply), ShardReply::Done(first)) if reply.as_ptr() == first.as_ptr());
    assert!(addresses.len() == 100 && addresses.iter().all(is_shared));

    host.write_entries(host.committed.len());
    host.report_applied_entries();
    let token = host.send_request(DATABASE, Operation::Lookup(id));
    host.advance_pipeline();
    host.confirm_barrier();
    host.advance_pipeline();
    assert!(!host.replies.contains_key(&token));
    host.run_until_idle();
    assert_eq!(count_remaining_entries(&host.replies[&token]), 150);
}

/// Requires that patches of 100 databases with a large document each stay below `max_used_bytes` in flight.
fn assert_bounded_documents(max_in_flight_bytes: usize, max_used_bytes: usize) {
    let value = Value::Json(format!("[0,\"{}\"]", "x".repeat(MAX_VALUE_BYTES - 6)).into());
    let mut host = start_loaded_host(100, &[vec![Mutation::Set { key: key!["map"], value, expiry: None }]]);
    host.budget = NodeBudget::with_limits(max_in_flight_bytes, 1 << 30);
    host.change_epoch(0);
    let patch = Mutation::Patch {
        key: key!["map"],
        operations: vec![PatchOperation::new("/9", PatchAction::Remove)],
    };
    iter_databases(100).for_each(|database| _ = host.send_mutations(database, vec![patch.clone()]));
    while host.replies.len() < 100 {
        host.run_turn();
        assert!(host.budget.get_in_flight_bytes() < max_used_bytes, "{:?}", host.pipeline.get_metrics());
        host.write_entries(host.committed.len());
        host.report_applied_entries();
    }
}

#[test]
fn deferred_bundles_fetch_their_documents_one_after_another() {
    // Without free memory a prefetch omits the values.
    assert_bounded_documents(3 << 20, 3 << 20);
}

#[test]
fn documents_of_waiting_bundles_leave_memory_for_other_databases() {
    assert_bounded_documents(16 << 20, 8 << 20);
}

#[test]
fn counting_reads_copy_a_bounded_number_of_unapplied_rows_in_a_turn() {
    let mut host = start_loaded_host(1, &[]);
    for first_index in (0..5000_u32).step_by(1000) {
        let writes = (first_index..first_index + 1000).map(|index| build_set(key!["row", index], 1, None));
        host.send_mutations(DATABASE, writes.collect());
    }
    while host.replies.len() < 5 {
        host.run_turn();
    }
    let range = KeyRange::from_prefix(&key!["row"]);
    let count = RangeRead { range, limit: MAX_RANGE_KEY_COUNT, reverse: false, count_only: true };
    let read = Operation::Read(ReadRequest { ranges: vec![count; 20], ..ReadRequest::default() });
    let tokens = [(); 3].map(|()| host.send_request(DATABASE, read.clone()));
    for _ in 0..20 {
        let earlier_row_count = host.pipeline.get_metrics().scanned_row_count;
        host.run_turn();
        let row_count = host.pipeline.get_metrics().scanned_row_count - earlier_row_count;
        assert!(row_count < 10_000, "a turn visited {row_count} rows");
    }
    assert!(host.pipeline.is_apply_urgent());
    host.run_until_idle();
    for token in tokens {
        let ranges = &host.replies[&token].as_ref().unwrap().get_read().unwrap().ranges;
        assert!(ranges.len() == 20 && ranges.iter().all(|range| range.count == 5000));
    }
}

#[test]
fn bundle_above_the_maximum_of_work_is_rejected() {
    // Each claim passes the deleted rows of the bundle, which lie in the range of its new leases.
    let build_key = |index: u32| key!["$claim", 1, "queue", 1e15, index];
    let rows = Vec::from_iter((0..500).map(|index| build_set(build_key(index), 1, None)));
    let mut host = start_loaded_host(1, &[rows]);
    let claim = Mutation::Claim { prefix: key!["queue"], count: 1, min_count: 0, lease_ms: 1000 };
    for (claim_count, expected) in [(500, Err(RejectionReason::ResultTooLarge)), (100, Ok(()))] {
        let deletions = (0..500).map(|index| Mutation::Delete { key: build_key(index) });
        let mutations = deletions.chain(vec![claim.clone(); claim_count]).collect();
        assert_eq!(host.execute_mutations(mutations).map(drop), expected);
    }
}
