//! One region is cut off, or crashes, in each phase of `backup` and `restore`. The other databases must finish meanwhile, and its own afterwards.

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;

use futures::future::join_all;
use kuroshio_backup::{Location, Manifest};
use kuroshio_client::{Client, DatabaseDefinition};
use rustix::process::Signal;
use serde_json::json;
use tokio::process::Child;

use crate::backup_locations::{push_value, start_follower, stop_follower};
use crate::backup_outages::wait_for_lines;
use crate::common::{TestCluster, send_signal, wait_until};
use crate::model::*;
use crate::program::*;

async fn start_regions() -> TestCluster {
    TestCluster::start(&["--regions=3", "--nodes-per-region=1", "--rtt-ms=10"]).await
}

/// Blocks the messages between the region `index` and the others, or none. Clients reach every node.
async fn isolate_region(cluster: &TestCluster, index: Option<usize>) {
    let is_isolated = |region: &String| index.is_some_and(|index| cluster.file.regions[index] == *region);
    for node in &cluster.file.nodes {
        let peers =
            cluster.file.nodes.iter().filter(|peer| is_isolated(&peer.region) != is_isolated(&node.region));
        let body = json!({"blocked_peers": Vec::from_iter(peers.map(|peer| &peer.name))});
        let (status_code, reply) =
            cluster.send_request(&node.name, "PUT", "/v1/node/faults", Some(body)).await;
        assert_eq!(status_code, 200, "{reply}");
    }
}

/// A fault of the last region. A partition spares the requests that the command sends directly to it.
#[derive(Clone, Copy)]
enum Outage {
    Partition,
    Crash,
}

impl Outage {
    /// Pauses `process` meanwhile, so that it stays in its phase.
    async fn start_outage(self, cluster: &TestCluster, process: Option<&Child>) {
        process.iter().for_each(|process| send_signal(process.id().unwrap(), Signal::STOP));
        match self {
            Self::Partition => isolate_region(cluster, Some(2)).await,
            Self::Crash => cluster.kill_node(&cluster.file.nodes[2].name).await,
        }
        process.iter().for_each(|process| send_signal(process.id().unwrap(), Signal::CONT));
    }

    async fn end_outage(self, cluster: &mut TestCluster) {
        match self {
            Self::Partition => isolate_region(cluster, None).await,
            Self::Crash => cluster.restart_node(&cluster.file.nodes[2].name.clone()),
        }
    }
}

/// Creates `database_count` databases in the first region, and as many in the last. Their names alternate.
async fn create_fleet(cluster: &TestCluster, database_count: usize) -> [Vec<String>; 2] {
    let client = cluster.connect_client(REGION).await;
    let regions = [0, 2].map(|index| &cluster.file.regions[index]);
    let names = regions
        .map(|region| Vec::from_iter((0..database_count).map(|index| format!("game-{index}-{region}"))));
    for (names, region) in names.iter().zip(regions) {
        let definitions = names.iter().map(|name| DatabaseDefinition::new(name, region)).collect();
        client.create_databases(definitions).await.unwrap();
    }
    names
}

/// Commits to each of `names`, and returns the sequence numbers.
async fn push_to_databases(client: &Client, names: &[String]) -> HashMap<String, u64> {
    let commits = names.iter().map(async |name| (name.clone(), push_value(&client.get_database(name)).await));
    join_all(commits).await.into_iter().collect()
}

async fn wait_for_commits(location: &str, sequences: &HashMap<String, u64>) {
    wait_until("the backup has the commits", async || {
        let manifest = Manifest::load(&Location::open(location).ok()?, None).await.unwrap()?;
        let has_commit = |(name, &sequence): (&String, _)| {
            manifest.require_chain(name, None).is_ok_and(|chain| chain.last_point.sequence >= sequence)
        };
        sequences.iter().all(has_commit).then_some(())
    })
    .await;
}

pub fn list_pages(location: &str) -> Vec<PathBuf> {
    let list_directory = |path| fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
    let paths = list_directory(location.into()).flat_map(list_directory);
    paths.filter(|path| path.to_string_lossy().contains("/snapshot-")).collect()
}

/// Replaces a page with a named pipe, which blocks its reader. The returned function serves the page.
pub fn withhold_page(path: PathBuf) -> impl FnOnce() {
    let content = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    move || _ = std::thread::spawn(move || fs::write(path, content).unwrap())
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Start,
    Snapshot,
    Feed,
}

async fn check_backup(phase: Phase, outage: Outage) {
    let mut cluster = start_regions().await;
    let (client, location) = (cluster.connect_client(REGION).await, build_path(&cluster, "backup"));
    let [local_names, remote_names] = create_fleet(&cluster, 200).await;
    let remote_sequences = push_to_databases(&client, &remote_names).await;
    push_to_databases(&client, &local_names).await;
    if phase == Phase::Start {
        outage.start_outage(&cluster, None).await;
    }
    let mut follower =
        build_command(&cluster, &format!("backup --all --to {location} --follow --json")).spawn().unwrap();
    if phase != Phase::Start {
        while phase == Phase::Snapshot && list_pages(&location).is_empty() {
            assert!(follower.try_wait().unwrap().is_none());
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
        if phase == Phase::Feed {
            wait_for_lines(&mut follower.stdout, "database_count", 1).await;
        }
        outage.start_outage(&cluster, Some(&follower)).await;
    }
    wait_for_commits(&location, &push_to_databases(&client, &local_names).await).await;
    wait_for_lines(&mut follower.stdout, r#""lagging_count":200"#, 1).await;
    send_signal(follower.id().unwrap(), Signal::STOP);
    let sequences = push_to_databases(&client, &local_names).await;
    send_signal(follower.id().unwrap(), Signal::TERM);
    send_signal(follower.id().unwrap(), Signal::CONT);
    wait_for_commits(&location, &sequences).await;
    outage.end_outage(&mut cluster).await;
    expect_exit_code(&wait_for_output(follower).await, 0);
    wait_for_commits(&location, &remote_sequences).await;
}

#[tokio::test]
async fn region_that_fails_at_the_start_of_a_backup_delays_no_other() {
    tokio::join!(check_backup(Phase::Start, Outage::Partition), check_backup(Phase::Start, Outage::Crash));
}

#[tokio::test]
async fn region_that_fails_during_the_scans_of_a_backup_delays_no_other() {
    tokio::join!(
        check_backup(Phase::Snapshot, Outage::Partition),
        check_backup(Phase::Snapshot, Outage::Crash)
    );
}

#[tokio::test]
async fn region_that_fails_while_a_backup_follows_delays_no_other() {
    tokio::join!(check_backup(Phase::Feed, Outage::Partition), check_backup(Phase::Feed, Outage::Crash));
}

async fn check_restore(phase: Phase, outage: Outage) {
    let (source, mut target) = tokio::join!(start_regions(), start_regions());
    let (source_client, client) = (source.connect_client(REGION).await, target.connect_client(REGION).await);
    let (location, [local_names, remote_names]) =
        (build_path(&source, "backup"), create_fleet(&source, 10).await);
    let names = [&local_names[..], &remote_names].concat();
    for _ in 0..5 {
        push_to_databases(&source_client, &names).await;
        run_json_command(&source, &format!("backup --all --to {location}")).await;
    }
    if phase == Phase::Start {
        outage.start_outage(&target, None).await;
    }
    let withheld_pages = if phase == Phase::Snapshot { list_pages(&location) } else { Vec::new() };
    let page_servers = Vec::from_iter(withheld_pages.into_iter().map(withhold_page));
    let restore = build_command(&target, &format!("restore --all --from {location} --json")).spawn().unwrap();
    if phase != Phase::Start {
        let has_reached_phase = async || {
            let description = client.describe_database(&remote_names[0]).await;
            description.is_ok_and(|description| phase == Phase::Snapshot || description.size_bytes > Some(0))
        };
        tokio::time::timeout(crate::common::WAIT_TIMEOUT, async { while !has_reached_phase().await {} })
            .await
            .unwrap();
        outage.start_outage(&target, Some(&restore)).await;
    }
    page_servers.into_iter().for_each(|serve_page| serve_page());
    for name in &local_names {
        wait_until("the database is complete", async || {
            client
                .describe_database(name)
                .await
                .is_ok_and(|description| description.record.settings.load_id.is_none())
        })
        .await;
    }
    outage.end_outage(&mut target).await;
    assert_eq!(parse_lines(&wait_for_output(restore).await, 0)[0]["restored_count"], 20);
    for name in &names {
        let expected = read_state(&source_client.get_database(name)).await;
        assert_equal_states(&read_state(&client.get_database(name)).await, &expected);
    }
}

#[tokio::test]
async fn region_that_fails_at_the_start_of_a_restore_delays_no_other() {
    tokio::join!(check_restore(Phase::Start, Outage::Partition), check_restore(Phase::Start, Outage::Crash));
}

#[tokio::test]
async fn region_that_fails_during_the_snapshots_of_a_restore_delays_no_other() {
    tokio::join!(
        check_restore(Phase::Snapshot, Outage::Partition),
        check_restore(Phase::Snapshot, Outage::Crash)
    );
}

#[tokio::test]
async fn region_that_fails_during_the_feeds_of_a_restore_delays_no_other() {
    tokio::join!(check_restore(Phase::Feed, Outage::Partition), check_restore(Phase::Feed, Outage::Crash));
}

#[tokio::test]
async fn both_commands_leave_the_region_that_they_use_when_it_is_cut_off() {
    let cluster = start_regions().await;
    let other_region = &cluster.file.regions[1];
    let client = cluster.connect_client(other_region).await;
    run_json_command(&cluster, &format!("db create game --home-region {REGION} --survive region")).await;
    cluster.create_database("other", other_region).await;
    let [sole_location, location] = ["sole", "all"].map(|name| build_path(&cluster, name));
    let sole_follower = start_follower(&cluster, &sole_location).await;
    let mut follower =
        build_command(&cluster, &format!("backup --all --to {location} --follow --json")).spawn().unwrap();
    wait_for_lines(&mut follower.stdout, r#""database_count":2"#, 1).await;

    isolate_region(&cluster, Some(0)).await;
    let mut sequences = push_to_databases(&client, &["game".into()]).await;
    wait_for_commits(&sole_location, &sequences).await;
    sequences.extend(push_to_databases(&client, &["other".into()]).await);
    wait_for_commits(&location, &sequences).await;
    join_all([sole_follower, follower].map(stop_follower)).await;

    let new_cluster = start_regions().await;
    isolate_region(&new_cluster, Some(0)).await;
    let restore =
        format!("restore --all --from {location} --keep-tokens --home-region {other_region} --survive zone");
    assert_eq!(run_json_command(&new_cluster, &restore).await["restored_count"], 2);
}

#[tokio::test]
async fn follower_leaves_a_paused_region_without_a_search() {
    let cluster = start_regions().await;
    let location = build_path(&cluster, "backup");
    run_json_command(&cluster, &format!("db create game --home-region {REGION} --survive region")).await;
    let mut follower =
        build_command(&cluster, &format!("backup --all --to {location} --follow --json")).spawn().unwrap();
    wait_for_lines(&mut follower.stdout, r#""database_count":1"#, 1).await;
    cluster.signal_node(&cluster.file.nodes[0].name, Signal::STOP);
    wait_for_lines(&mut follower.stderr, "no node of the region answers", 1).await;
    let client = cluster.connect_client(&cluster.file.regions[1]).await;
    wait_for_commits(&location, &push_to_databases(&client, &["game".into()]).await).await;
    cluster.signal_node(&cluster.file.nodes[0].name, Signal::CONT);
    stop_follower(follower).await;
}
