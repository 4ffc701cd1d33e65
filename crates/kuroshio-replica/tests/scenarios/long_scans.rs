//! Scans that take long on a healthy node. All durations are in virtual time.

use kuroshio_proto::*;
use kuroshio_replica::JobKind;

use crate::cluster::*;

fn build_counts(range_count: usize, consistency: Consistency) -> Operation {
    let range = RangeRead {
        range: KeyRange::from_prefix(&key!["item"]),
        limit: 10_000,
        reverse: false,
        count_only: true,
    };
    Operation::Read(ReadRequest { ranges: vec![range; range_count], consistency, ..ReadRequest::default() })
}

#[test]
fn slow_scan_is_no_stall_but_an_endless_one_is() {
    for (duration_us, expected_stall_count) in [(5 * SECOND, 0), (60 * SECOND, 1)] {
        let mut cluster = Cluster::start(3, |_| {});
        cluster.commit_once();
        cluster.is_checking_history = false;
        cluster.nodes[0].store.set_not_cached_probability(1.0);
        cluster.nodes[0].job_durations_us.insert(JobKind::Evaluate, duration_us);
        cluster.nodes[0].are_scans_progressing = true;
        let mutations = vec![Mutation::Pop { prefix: key!["queue"], count: 1, min_count: 0, into: None }];
        let id = RequestId::from_time(cluster.get_now(0).wall_ms, &Default::default());
        cluster.send_request(0, &Operation::new_commit(id, Bundle { checks: Vec::new(), mutations }));
        cluster.send_request(0, &build_counts(1, Consistency::Strong));
        cluster.run_for(35 * SECOND);
        assert_eq!(cluster.get_metrics(0).stall_count, expected_stall_count);
    }
}

#[test]
fn scan_without_progress_is_a_stall_after_one_second_even_after_a_slow_one() {
    for operation in [build_counts(1, Consistency::Strong), Operation::Lookup("order".parse().unwrap())] {
        let mut cluster = Cluster::start(3, |_| {});
        cluster.commit_once();
        cluster.is_checking_history = false;
        cluster.nodes[0].store.set_not_cached_probability(1.0);
        cluster.nodes[0].job_durations_us.insert(JobKind::Evaluate, 5 * SECOND);
        for (is_progressing, duration_us) in [(true, 6 * SECOND), (false, 1200 * MS)] {
            cluster.nodes[0].are_scans_progressing = is_progressing;
            cluster.send_request(0, &operation);
            cluster.run_for(duration_us);
            assert_eq!(cluster.get_metrics(0).stall_count, u64::from(!is_progressing));
        }
    }
}

#[test]
fn follower_continues_a_limited_number_of_long_reads() {
    let mut cluster = Cluster::start(3, |_| {});
    for id in 1000..1010 {
        cluster.send_commit_with_value(0, id, Value::Bytes(vec![7; 60_000].into()));
    }
    cluster.run_for(5 * SECOND);
    cluster.is_checking_history = false;
    cluster.nodes[1].job_durations_us.insert(JobKind::Read, 10 * MS);
    // The second round needs the capacity that the first has returned.
    for _ in 0..2 {
        let tokens = [(); 20].map(|()| cluster.send_request(1, &build_counts(100, Consistency::Eventual)));
        let results = tokens.map(|token| decode_result(&cluster.wait_for_reply(token)));
        assert_eq!(results.iter().flatten().count(), 16);
        for result in results.into_iter().flatten() {
            let Ok(Response::Read(response)) = result else { panic!("expected a read") };
            assert_eq!(response.ranges.iter().map(|range| range.count).collect::<Vec<_>>(), [10; 100]);
        }
    }
}
