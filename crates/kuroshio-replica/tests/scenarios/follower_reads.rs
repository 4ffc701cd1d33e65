//! Strong reads, reads with `min_sequence` and long polls on followers.

use kuroshio_proto::*;
use kuroshio_replica::JobKind;

use crate::cluster::*;

const REDIRECTION: ShardReply = ShardReply::NotLeader(Some(NodeId(0)));

/// Starts a shard whose follower 1 applies nothing for 900 ms.
fn start_cluster(voter_count: usize) -> Cluster {
    let mut cluster = Cluster::start(voter_count, disable_quiescence);
    cluster.commit_many(2);
    cluster.assert_convergence(&Vec::from_iter(0..voter_count));
    cluster.nodes[1].job_durations_us.insert(JobKind::Apply, 900 * MS);
    cluster
}

fn call_follower(cluster: &mut Cluster, operation: &Operation) -> ShardReply {
    let token = cluster.send_request(1, operation);
    cluster.wait_for_reply(token)
}

#[track_caller]
fn expect_read(reply: ShardReply) -> ReadResponse {
    let Some(Ok(Response::Read(read))) = decode_result(&reply) else { panic!("{reply:?} is not a read") };
    read
}

fn commit_mutations(cluster: &mut Cluster, mutations: Vec<Mutation>) {
    cluster.is_checking_history = false;
    let request_id = format!("at-{}", cluster.time_us).parse().unwrap();
    let result =
        cluster.call_leader(&Operation::new_commit(request_id, Bundle { checks: Vec::new(), mutations }));
    assert!(matches!(result, Ok(Response::Outcome(Outcome::Committed(_)))), "{result:?}");
}

fn build_bounded_read(min_sequence: u64) -> Operation {
    Operation::Read(ReadRequest {
        keys: vec![key!["counter"]],
        consistency: Consistency::Eventual,
        min_sequence: Some(min_sequence),
        ..ReadRequest::default()
    })
}

#[test]
fn concurrent_strong_reads_share_one_round_trip_with_three_voters_and_two_with_five() {
    for (voter_count, round_trip_count) in [(3, 1), (5, 2)] {
        let mut cluster = start_cluster(voter_count);
        let sequence = cluster.commit_once().0.get_sequence();
        let start_us = cluster.time_us;
        for token in [(); 50].map(|()| cluster.send_request(1, &build_read(Consistency::Strong))) {
            assert_eq!(expect_read(cluster.wait_for_reply(token)).sequence, sequence);
            if cluster.get_metrics(1).follower_read_count == 1 {
                assert_eq!(cluster.time_us - start_us, round_trip_count * cluster.round_trip_us);
            }
        }
        let metrics = cluster.get_metrics(1);
        // This host gives each request a turn, so the first has a read index of its own.
        assert_eq!((metrics.confirmed_follower_read_count, metrics.read_index_count), (50, 2));
    }
}

#[test]
fn strong_read_of_a_quiescent_shard_starts_no_election() {
    for voter_count in [3, 5] {
        let mut cluster = Cluster::start(voter_count, |_| {});
        for _ in 0..10 {
            cluster.run_for(1700 * MS);
            expect_read(call_follower(&mut cluster, &build_read(Consistency::Strong)));
        }
        assert_eq!(cluster.get_metrics(1).campaign_count, 0);
    }
}

#[test]
fn keys_scans_counts_and_ranks_of_unapplied_rows_equal_the_leaders() {
    let mut cluster = start_cluster(3);
    let build_range = |reverse, count_only| RangeRead {
        range: KeyRange::from_prefix(&key!["item"]),
        limit: 4,
        reverse,
        count_only,
    };
    let read = Operation::Read(ReadRequest {
        keys: vec![key!["counter"], key!["item", 3]],
        ranges: vec![build_range(false, false), build_range(true, false), build_range(false, true)],
        ranks: vec![RankRead::for_ranks(key!["board"], 1, 10)],
        ..ReadRequest::default()
    });
    let applied_index = cluster.get_status(1).applied_index;
    for index in 0..8_i32 {
        let mutations = vec![
            Mutation::Delete { key: key!["counter"] },
            Mutation::Delete { key: key!["item", index / 2] },
            Mutation::Set { key: key!["item", index], value: Value::Int(index.into()), expiry: None },
            Mutation::SetScore {
                prefix: key!["board"],
                member: Member::new(index % 5),
                score: i64::from(index) * 7 % 4,
                mode: ScoreMode::Set,
            },
        ];
        commit_mutations(&mut cluster, mutations);
        let reply = call_follower(&mut cluster, &read);
        assert_eq!(Ok(Response::Read(expect_read(reply))), cluster.call_leader(&read));
    }
    assert_eq!(cluster.get_status(1).applied_index, applied_index);
}

#[test]
fn follower_of_a_deposed_leader_serves_no_strong_read() {
    let mut cluster = start_cluster(5);
    for (first, second) in [0, 1].into_iter().flat_map(|first| [2, 3, 4].map(|second| (first, second))) {
        cluster.blocked_links.extend([(first, second), (second, first)]);
        cluster.nodes[first].paused_until_us = cluster.time_us + 3 * SECOND;
    }
    cluster.wait_until(|cluster| cluster.find_leader() != Some(0));
    cluster.commit_once();
    let reply = call_follower(&mut cluster, &build_read(Consistency::Strong));
    assert_eq!((reply, cluster.get_metrics(1).read_index_count), (REDIRECTION, 1));
}

#[test]
fn follower_that_lacks_an_entry_redirects_what_needs_it() {
    let mut cluster = start_cluster(3);
    cluster.blocked_links.insert((0, 1));
    let sequence = cluster.commit_once().0.get_sequence();
    assert_eq!(call_follower(&mut cluster, &build_read(Consistency::Strong)), REDIRECTION);
    assert_eq!(call_follower(&mut cluster, &build_bounded_read(sequence)), REDIRECTION);
    assert_eq!(
        expect_read(call_follower(&mut cluster, &build_bounded_read(sequence - 1))).sequence,
        sequence - 1
    );
}

#[test]
fn min_sequence_needs_a_read_index_only_above_the_known_commits() {
    let mut cluster = start_cluster(3);
    let sequence = cluster.commit_once().0.get_sequence();
    for (min_sequence, read_index_count) in [(sequence, 1), (sequence, 1), (0, 1), (sequence + 100, 2)] {
        let read = expect_read(call_follower(&mut cluster, &build_bounded_read(min_sequence)));
        assert_eq!((read.sequence, cluster.get_metrics(1).read_index_count), (sequence, read_index_count));
    }
    cluster.isolate_node(0);
    let tokens =
        [sequence, sequence + 1].map(|sequence| cluster.send_request(0, &build_bounded_read(sequence)));
    expect_read(cluster.wait_for_reply(tokens[0]));
    assert_eq!(cluster.wait_for_reply(tokens[1]), ShardReply::NotLeader(None));
}

#[test]
fn overdue_key_goes_to_the_leader_whichever_clock_is_slow() {
    for slow_index in [0, 1] {
        let mut cluster = start_cluster(3);
        let expiry = Some(Expiry::AfterMs(50));
        commit_mutations(
            &mut cluster,
            vec![Mutation::Set { key: key!["lock"], value: Value::Int(1), expiry }],
        );
        let read = Operation::Read(ReadRequest { keys: vec![key!["lock"]], ..ReadRequest::default() });
        assert!(expect_read(call_follower(&mut cluster, &read)).entries[0].is_some());
        cluster.nodes[slow_index].clock_offset_ms = -60_000;
        cluster.nodes.iter_mut().for_each(|node| node.fsync_us = 100 * MS);
        cluster.run_for(50 * MS);
        assert_eq!(call_follower(&mut cluster, &read), REDIRECTION);
        expect_read(call_follower(&mut cluster, &build_read(Consistency::Strong)));
    }
}

#[test]
fn strong_read_after_a_deletion_goes_to_the_leader() {
    let mut cluster = start_cluster(3);
    cluster.call_leader(&Operation::Delete { revision: 2 }).unwrap();
    assert_eq!(call_follower(&mut cluster, &build_read(Consistency::Strong)), REDIRECTION);
    cluster.wait_until(|cluster| cluster.get_status(1).applied_index == cluster.get_status(0).last_index);
    assert_eq!(call_follower(&mut cluster, &build_read(Consistency::Strong)), REDIRECTION);
}

fn send_authenticated_read(cluster: &mut Cluster, secret: u64) -> u64 {
    let route = Route { shard: SHARD, database: DatabaseId::FIRST_TENANT };
    let authentication = Some(Authentication { secret: SecretId(secret), sequence: 1 });
    let request = ShardRequest::new(route, &build_read(Consistency::Strong));
    cluster.send_shard_request(1, ShardRequest { authentication, allows_follower: true, ..request })
}

fn revoke_secret(cluster: &mut Cluster, secret: u64) {
    let fences = FenceSet::new(0, [(FenceSubject::InvalidSecret(SecretId(secret)), 5)]);
    let route = Route { shard: SHARD, database: DatabaseId::TOKEN_FENCES };
    let request = ShardRequest::new(route, &Operation::MergeFences { fences, known_checksum: 0 });
    let token = cluster.send_shard_request(0, request);
    decode_result(&cluster.wait_for_reply(token)).unwrap().unwrap();
}

#[test]
fn revoked_token_gets_no_strong_read() {
    let mut cluster = start_cluster(3);
    revoke_secret(&mut cluster, 7);
    // Only the first reply carries the fence.
    for secret in [7, 8, 7] {
        let token = send_authenticated_read(&mut cluster, secret);
        assert_eq!(cluster.wait_for_reply(token) == REDIRECTION, secret == 7);
    }
}

#[test]
fn delayed_read_index_reveals_no_commit_after_a_revocation() {
    let mut cluster = start_cluster(3);
    cluster.recorded_messages = Some(Vec::new());
    cluster.blocked_links.insert((0, 1));
    let token = send_authenticated_read(&mut cluster, 7);
    cluster.run_for(MS);
    let messages = cluster.recorded_messages.take().unwrap();
    cluster.blocked_links.clear();
    revoke_secret(&mut cluster, 7);
    cluster.commit_many(2);
    messages.into_iter().for_each(|(from, to, message)| {
        if to == 1 {
            cluster.deliver_message(from, to, message)
        }
    });
    cluster.run_for(MS);
    assert_eq!(cluster.find_reply(token), Some(&REDIRECTION));
}

#[test]
fn long_poll_waits_briefly_for_an_event_and_gets_no_empty_page() {
    let mut cluster = start_cluster(3);
    let after = Some(cluster.get_last_sequence());
    let poll = Operation::Changes(ChangesRequest { after, wait_ms: 5000, ..ChangesRequest::default() });
    let start_us = cluster.time_us;
    assert_eq!((call_follower(&mut cluster, &poll), cluster.time_us - start_us), (REDIRECTION, 20 * MS));
    let token = cluster.send_request(1, &poll);
    cluster.commit_once();
    cluster.send_commit(0);
    let result = decode_result(&cluster.wait_for_reply(token));
    assert!(matches!(&result, Some(Ok(Response::Changes(page))) if page.events.len() == 1), "{result:?}");
}
