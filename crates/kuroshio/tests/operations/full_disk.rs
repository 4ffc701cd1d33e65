//! A node on a small file system that really fills.

use std::cell::Cell;
use std::fs::{self, File};
use std::io;
use std::time::Duration;

use kuroshio_client::{
    BundleBuilder, Client, ClientConfig, CommitOutcome, Database, UnknownReason, Value, key,
};
use rand::RngCore;
use rustix::process::{Resource, Rlimit, Signal, setrlimit};

use crate::common::{SmallFileSystem, wait_until};
use crate::deployment::Deployment;
use crate::load::{assert_committed, increment_counter, read_counter};
use crate::volatile_disk::VolatileDisk;

const FILE_SYSTEM_MIB: u32 = 768;
const VALUE_BYTES: usize = 60_000;
const VALUES_PER_BUNDLE: u32 = 16;

fn deploy_on_small_file_system() -> (SmallFileSystem, Deployment) {
    let deployment = Deployment::found_cluster(&["east"], "");
    (
        SmallFileSystem::adopt_directory(&deployment.get_machine_directory(0).join("data"), FILE_SYSTEM_MIB),
        deployment,
    )
}

async fn write_values(database: &Database, bundle_index: u32) -> CommitOutcome {
    let set_value = |bundle: BundleBuilder, index: u32| {
        let mut bytes = vec![0; VALUE_BYTES];
        rand::rng().fill_bytes(&mut bytes);
        bundle.set_value(key!["blob", bundle_index, index], Value::Bytes(bytes.into()))
    };
    database.commit((0..VALUES_PER_BUNDLE).fold(BundleBuilder::new(), set_value)).await
}

/// Connects a client that reports a refusal soon, instead of retrying it.
async fn connect_with_short_timeout(deployment: &Deployment) -> Client {
    let config = deployment.load_cluster_file().build_client_config("east");
    Client::connect(ClientConfig { total_timeout: Duration::from_secs(2), ..config }).await.unwrap()
}

/// Writes to the database `archive` until the node refuses growth.
async fn fill_to_reserve(deployment: &Deployment) {
    // The flush at the reserve releases log space, so growth may resume after the first refusal.
    let filled_database = connect_with_short_timeout(deployment).await.get_database("archive");
    let mut refused_index = None;
    for bundle_index in 1.. {
        assert!(bundle_index < FILE_SYSTEM_MIB * 2, "the node accepted more than its disk holds");
        match write_values(&filled_database, bundle_index).await {
            CommitOutcome::Unknown { cause, .. } if cause.reason == UnknownReason::DiskFull => {
                if refused_index.replace(bundle_index) == Some(bundle_index - 1) {
                    break;
                }
            }
            CommitOutcome::Unknown { cause, .. } => {
                assert_eq!(cause.reason, UnknownReason::Timeout, "{cause}")
            }
            outcome => assert_committed(outcome),
        }
    }
}

#[tokio::test]
async fn records_of_rejected_deletes_leave_space_to_delete_the_database() {
    let (file_system, mut deployment) = deploy_on_small_file_system();
    deployment.start_cluster().await;
    deployment.create_database("archive").await;
    fill_to_reserve(&deployment).await;

    // The record of each rejection holds the values of all its checks.
    let archive = connect_with_short_timeout(&deployment).await.get_database("archive");
    let add_check =
        |bundle: BundleBuilder, index: u32| bundle.check_versionstamp(key!["blob", 1, index], None);
    for bundle_index in 0.. {
        let free_block_count = rustix::fs::statvfs(&file_system.path).unwrap().f_bavail;
        assert!(free_block_count > 256 && bundle_index < FILE_SYSTEM_MIB, "the records have filled the disk");
        let bundle =
            (0..VALUES_PER_BUNDLE).fold(BundleBuilder::new(), add_check).delete_key(key!["blob", 1, 0]);
        match archive.commit(bundle).await {
            CommitOutcome::Unknown { cause, .. } if cause.reason == UnknownReason::DiskFull => break,
            CommitOutcome::Unknown { cause, .. } => {
                assert_eq!(cause.reason, UnknownReason::Timeout, "{cause}")
            }
            _ => {}
        }
    }
    deployment.connect_client("east").await.delete_database("archive").await.unwrap();
    deployment.wait_until_healthy().await;
}

#[tokio::test]
async fn growth_stops_at_the_reserve_and_resumes_after_a_deletion() {
    let (file_system, mut deployment) = deploy_on_small_file_system();
    deployment.start_cluster().await;
    let (game, archive) =
        (deployment.create_database("game").await, deployment.create_database("archive").await);
    assert_committed(increment_counter(&game).await);

    fill_to_reserve(&deployment).await;
    deployment.wait_for_problem("its shards refuse writes that grow a database").await;
    assert_committed(archive.commit(BundleBuilder::new().delete_key(key!["blob", 1, 0])).await);
    assert_eq!(read_counter(&game).await, Value::Int(1));

    deployment.connect_client("east").await.delete_database("archive").await.unwrap();
    wait_until("half of the disk is free", async || {
        let space = rustix::fs::statvfs(&file_system.path).unwrap();
        space.f_bavail > space.f_blocks / 2
    })
    .await;
    assert_committed(write_values(&game, 0).await);
    deployment.wait_until_healthy().await;
}

#[tokio::test]
async fn node_without_any_space_stops_and_recovers_every_commit() {
    let (file_system, mut deployment) = deploy_on_small_file_system();
    deployment.start_cluster().await;
    let game = deployment.create_database("game").await;
    assert_committed(increment_counter(&game).await);

    let filler_path = file_system.path.join("filler");
    let error = io::copy(&mut io::repeat(1), &mut File::create(&filler_path).unwrap()).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    // The node stops writing, and still reads.
    deployment.wait_for_problem("its shards refuse writes that grow a database").await;
    let outcome =
        increment_counter(&connect_with_short_timeout(&deployment).await.get_database("game")).await;
    assert!(
        matches!(&outcome, CommitOutcome::Unknown { cause, .. } if cause.reason == UnknownReason::DiskFull),
        "{outcome:?}"
    );
    assert_eq!(read_counter(&game).await, Value::Int(1));
    deployment.signal_node(0, Signal::KILL);
    deployment.wait_for_exit(0).await;
    // Without the space that is kept for it, a start fails.
    let mut filler = File::options().append(true).open(&filler_path).unwrap();
    fs::remove_file(file_system.path.join("startup-space")).unwrap();
    assert_eq!(io::copy(&mut io::repeat(1), &mut filler).unwrap_err().kind(), io::ErrorKind::StorageFull);
    drop(filler);
    deployment.start_node(0);
    assert!(!deployment.wait_for_exit(0).await);
    assert!(deployment.read_log(0).contains("No space left on device"));

    fs::remove_file(filler_path).unwrap();
    deployment.start_cluster().await;
    assert_eq!(read_counter(&game).await, Value::Int(1));
}

#[tokio::test]
async fn node_starts_on_a_disk_that_an_incomplete_history_segment_has_filled() {
    let (file_system, mut deployment) = deploy_on_small_file_system();
    deployment.start_cluster().await;
    deployment.stop_node(0).await;

    let mut segment = File::create(file_system.path.join("store/history/0000000000009999.tmp")).unwrap();
    assert_eq!(io::copy(&mut io::repeat(1), &mut segment).unwrap_err().kind(), io::ErrorKind::StorageFull);
    drop(segment);
    deployment.start_cluster().await;
    assert_committed(increment_counter(&deployment.create_database("game").await).await);
}

#[tokio::test]
async fn flush_waits_while_a_foreign_file_has_taken_its_space() {
    let (file_system, mut deployment) = deploy_on_small_file_system();
    // The memtables and the tail of the history then hold all values.
    let config_path = deployment.get_machine_directory(0).join("node.toml");
    let config = fs::read_to_string(&config_path).unwrap();
    assert!(config.contains("memory_mib = 512"), "{config}");
    fs::write(config_path, config.replace("memory_mib = 512", "memory_mib = 4096")).unwrap();
    deployment.start_cluster().await;
    let archive = deployment.create_database("archive").await;
    assert_committed(increment_counter(&archive).await);
    for bundle_index in 0..30 {
        assert_committed(write_values(&archive, bundle_index).await);
    }

    let filler_path = file_system.path.join("filler");
    let filler = File::create(&filler_path).unwrap();
    // A node that saw the disk pass its reserve during the first allocation would begin a flush that still fits.
    deployment.signal_node(0, Signal::STOP);
    // It also takes the space that the log releases.
    for _ in 0..50 {
        let statistics = rustix::fs::statvfs(&file_system.path).unwrap();
        if let size_bytes @ 1.. = (statistics.f_bavail * statistics.f_frsize).saturating_sub(20 << 20) {
            let flags = rustix::fs::FallocateFlags::empty();
            // It fails if the node has written more than 20 MiB meanwhile.
            let _ = rustix::fs::fallocate(&filler, flags, filler.metadata().unwrap().len(), size_bytes);
        }
        deployment.signal_node(0, Signal::CONT);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let log = deployment.read_log(0);
    assert!(!log.contains("No space left on device"), "{log}");
    assert_eq!(read_counter(&archive).await, Value::Int(1));

    drop(filler);
    fs::remove_file(filler_path).unwrap();
    assert_committed(write_values(&archive, 0).await);
}

#[tokio::test]
async fn node_whose_disk_fills_during_a_flush_waits_and_loses_nothing() {
    let (file_system, mut deployment) = deploy_on_small_file_system();
    deployment.start_cluster().await;
    let archive = deployment.create_database("archive").await;
    let is_writing_segment = || {
        let mut entries = fs::read_dir(file_system.path.join("store/history")).unwrap();
        entries.any(|entry| entry.unwrap().path().extension().is_some_and(|extension| extension == "tmp"))
    };
    let (is_finished, bundle_count) = (Cell::new(false), Cell::new(0));
    let write_bundles = async {
        while !is_finished.get() {
            match write_values(&archive, bundle_count.get()).await {
                CommitOutcome::Unknown { .. } => {}
                outcome => {
                    assert_committed(outcome);
                    bundle_count.set(bundle_count.get() + 1);
                }
            }
        }
    };
    let fill_disk = async {
        // The last write of the segment may precede the signal.
        while !deployment.read_log(0).contains("No space left on device") {
            _ = fs::remove_file(file_system.path.join("foreign"));
            while bundle_count.get() < 10 || !is_writing_segment() {
                assert!(bundle_count.get() < FILE_SYSTEM_MIB / 4, "the disk never filled during a write");
                tokio::task::yield_now().await;
            }
            deployment.signal_node(0, Signal::STOP);
            file_system.fill_completely();
            deployment.signal_node(0, Signal::CONT);
            tokio::time::sleep(Duration::from_secs(3)).await;
        }
        deployment.wait_for_problem("its shards refuse writes that grow a database").await;
        file_system.remove_foreign_file();
        assert_committed(increment_counter(&archive).await);
        is_finished.set(true);
    };
    tokio::join!(write_bundles, fill_disk);

    // Only the first process reports success.
    deployment.stop_node(0).await;
    deployment.start_cluster().await;
    assert_eq!(read_counter(&archive).await, Value::Int(1));
    for bundle_index in 0..bundle_count.get() {
        for index in 0..VALUES_PER_BUNDLE {
            assert!(archive.get_entry(key!["blob", bundle_index, index]).await.unwrap().is_some());
        }
    }
    assert!(!deployment.read_log(0).contains("corrupt"));
}

/// A known issue: see `journal/bugs/open/full-disk-fails-fsync.md`.
#[tokio::test]
#[should_panic(expected = "the failed sync has ended the node")]
async fn node_outlasts_a_sync_that_finds_no_space() {
    // The node inherits the limit, so its abort leaves no core file.
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
    let mut deployment = Deployment::found_cluster(&["east"], "");
    let mut disk = VolatileDisk::new(&deployment.get_machine_directory(0));
    disk.sync_files();
    deployment.spawn_node(0, disk.attach_command(deployment.build_node_command(0)));
    deployment.wait_until_healthy().await;
    let game = deployment.create_database("game").await;
    assert_committed(increment_counter(&game).await);

    disk.fail_syncs();
    let has_ended = tokio::select! {
        is_success = deployment.wait_for_exit(0) => !is_success,
        outcome = game.commit(BundleBuilder::new().set_value(key!["unsynced"], 1)) => {
            assert!(matches!(outcome, CommitOutcome::Unknown { .. }), "outcome is {outcome:?}");
            false
        }
    };
    if !has_ended {
        deployment.signal_node(0, Signal::KILL);
        deployment.wait_for_exit(0).await;
    }
    let log = deployment.read_log(0);
    assert!(log.contains("No space left on device"), "{log}");
    disk.discard_unsynced_writes();
    deployment.start_cluster().await;
    assert_eq!(read_counter(&game).await, Value::Int(1));
    assert!(!has_ended, "the failed sync has ended the node");
}
