//! Seeded schedules of mixed faults. `REPLICA_SEEDS=FIRST..END` selects other seeds.

use kuroshio_proto::{Consistency, Operation, ShardOperation};
use kuroshio_replica::{JobKind, Role};
use rand::Rng;
use rand::seq::{IndexedRandom, index::sample};

use crate::cluster::*;

fn get_seeds(default_count: u64) -> std::ops::Range<u64> {
    let Ok(range) = std::env::var("REPLICA_SEEDS") else { return 0..default_count };
    let (first, end) = range.split_once("..").expect("REPLICA_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

fn list_leaders(cluster: &Cluster) -> Vec<usize> {
    let is_leader = |&index: &usize| {
        cluster.find_replica(index).is_some_and(|replica| replica.get_role() == Role::Leader)
    };
    (0..cluster.nodes.len()).filter(is_leader).collect()
}

/// Sends commits to every node that considers itself the leader, and strong reads to every replica.
fn run_load(cluster: &mut Cluster) {
    for _ in 0..cluster.random.random_range(1..20) {
        for leader in list_leaders(cluster) {
            cluster.send_commit(leader);
        }
        for index in 0..cluster.nodes.len() {
            if cluster.find_replica(index).is_some() {
                cluster.send_request(index, &build_read(Consistency::Strong));
            }
        }
        let duration_us = cluster.random.random_range(0..40 * MS);
        cluster.run_for(duration_us);
    }
    cluster.replies.clear();
}

fn draw_target(cluster: &mut Cluster) -> Vec<usize> {
    let node_count = cluster.nodes.len();
    sample(&mut cluster.random, node_count, node_count - 2).into_vec()
}

fn inject_fault(cluster: &mut Cluster, revision: &mut u64) {
    let [index, other] = [(); 2].map(|_| cluster.random.random_range(0..cluster.nodes.len()));
    let index = cluster.find_leader().filter(|_| cluster.random.random_bool(0.3)).unwrap_or(index);
    let duration_us = cluster.random.random_range(0..1_500 * MS);
    match cluster.random.random_range(0..15) {
        0 => cluster.power_off(index),
        1 | 2 => cluster.restart_node(index),
        3 => cluster.isolate_node(index),
        4 => cluster.blocked_links.extend([(index, other)]),
        5 => cluster.nodes[index].paused_until_us = cluster.time_us + duration_us,
        6 => cluster.nodes[index].fsync_us = duration_us,
        7 => cluster.nodes[index].job_durations_us.extend([(JobKind::Apply, duration_us)]),
        8 => send_to_leaders(cluster, ShardOperation::TransferLeadership(get_node_id(other))),
        9 | 10 => {
            *revision += 1;
            let nodes = draw_target(cluster).into_iter().map(get_node_id).collect();
            send_to_leaders(cluster, ShardOperation::SetMembers { revision: *revision, nodes });
        }
        11 => {
            (0..cluster.nodes.len()).for_each(|index| cluster.power_off(index));
            end_faults(cluster);
        }
        _ => end_faults(cluster),
    }
}

fn send_to_leaders(cluster: &mut Cluster, operation: ShardOperation) {
    for leader in list_leaders(cluster) {
        cluster.send_request(leader, &Operation::Shard(operation.clone()));
    }
}

fn end_faults(cluster: &mut Cluster) {
    cluster.blocked_links.clear();
    for index in 0..cluster.nodes.len() {
        cluster.nodes[index].fsync_us = cluster.random.random_range(MS..12 * MS);
        cluster.nodes[index].job_durations_us.clear();
        if !cluster.is_running(index) {
            cluster.start_node(index);
        }
    }
}

fn run_schedule(seed: u64) -> Cluster {
    println!("seed {seed}");
    let founder_count = if seed.is_multiple_of(3) { 5 } else { 3 };
    let round_trip_us = if seed % 5 == 4 { 60 * MS } else { 200 };
    let mut cluster = Cluster::start_with(seed, founder_count, round_trip_us, |config| {
        shorten_log(config);
        if config.seed.is_multiple_of(2) {
            (config.max_apply_lag_bytes, config.max_inflight_bytes, config.apply_threshold_bytes) =
                (2_000, 1_000, 500);
            config.max_log_bytes = 20_000;
        }
        config.timing.readmission_timeout_us = 500 * MS;
    });
    let (mut revision, mut old_disks) = (0, Vec::new());
    for _ in 0..4 {
        (cluster.jitter_us, cluster.loss_probability, cluster.duplicate_probability) = (5 * MS, 0.03, 0.05);
        // One disk is damaged between two states of full replication, which is what the restart rule covers.
        let damaged = cluster.random.random_range(0..cluster.nodes.len());
        for step in 0..25 {
            if step == 3 {
                let images = Vec::from_iter(old_disks.iter().filter(|(index, _)| *index == damaged).cloned());
                match images.choose(&mut cluster.random) {
                    Some((_, image)) if cluster.random.random_bool(0.7) => {
                        cluster.restore_disk(damaged, DiskImage::clone(image))
                    }
                    _ => cluster.erase_disk(damaged),
                }
                cluster.start_node(damaged);
            }
            old_disks.push((damaged, cluster.copy_disk(damaged)));
            inject_fault(&mut cluster, &mut revision);
            run_load(&mut cluster);
        }
        end_faults(&mut cluster);
        (cluster.jitter_us, cluster.loss_probability, cluster.duplicate_probability) = (0, 0.0, 0.0);
        revision += 1;
        let voters = draw_target(&mut cluster);
        cluster.set_members(revision, &voters).unwrap();
        cluster.assert_convergence(&voters);
        cluster.wait_until(|cluster| {
            (0..cluster.nodes.len())
                .all(|index| cluster.find_replica(index).is_some() == voters.contains(&index))
        });
    }
    cluster
}

#[test]
fn mixed_faults_lose_no_commit_and_the_shard_recovers() {
    for seed in get_seeds(60) {
        run_schedule(seed);
    }
}

#[test]
fn seed_replays_exactly() {
    let (first, second) = (run_schedule(1), run_schedule(1));
    assert_eq!((first.time_us, first.acknowledged), (second.time_us, second.acknowledged));
}

#[test]
fn corrupted_and_replayed_messages_cause_no_panic() {
    for seed in get_seeds(20) {
        println!("seed {seed}");
        let mut cluster = Cluster::start_with(seed, 3, 200, shorten_log);
        cluster.recorded_messages = Some(Vec::new());
        cluster.commit_many(60);
        cluster.set_members(1, &[1, 2, 3]).unwrap();
        cluster.wait_until_ready(&[1, 2, 3]);
        cluster.restart_node(2);
        cluster.assert_convergence(&[1, 2, 3]);
        let messages = cluster.recorded_messages.take().unwrap();
        for (from, to, message) in &messages {
            cluster.deliver_message(*from, *to, message.clone());
            cluster.deliver_message(*from, *to, message.slice(..message.len() - 1));
        }
        cluster.assert_convergence(&[1, 2, 3]);
        assert!(cluster.get_metrics(1).invalid_message_count > 0);

        // A message that is corrupt but well-formed can forge a vote or an entry, so the history is not checked,
        // and no job runs that would decode the entry.
        cluster.is_checking_history = false;
        for node in &mut cluster.nodes {
            node.job_durations_us
                .extend([(JobKind::Apply, 3_600 * SECOND), (JobKind::Snapshot, 3_600 * SECOND)]);
        }
        cluster.recorded_messages = Some(messages);
        for _ in 0..3_000 {
            let messages = cluster.recorded_messages.as_ref().unwrap();
            let window = if cluster.random.random() { messages.len() - 20 } else { 0 };
            let (from, to, message) = messages[window..].choose(&mut cluster.random).unwrap().clone();
            let mut message = message.to_vec();
            let offset = cluster.random.random_range(0..message.len().min(48));
            message[offset] = message[offset].wrapping_add_signed(cluster.random.random_range(-3..=3));
            if to < cluster.nodes.len() {
                cluster.deliver_message(from, to, message.into());
            }
            cluster.run_for(MS);
        }
    }
}
