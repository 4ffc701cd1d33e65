//! Preloads that serve several runs, resume after a failure, or are too large for a whole final scan.

use kuroshio_proto::{Value, key};

use super::*;

/// Returns a workload whose only database has 5,000 preloaded values and counters.
fn create_preloaded_workload(tail: &str) -> String {
    create_workload(5000, tail).replace("key_zipf", "preload_fraction = 1\nkey_zipf")
}

fn run_with_flags(cluster: &MemoryCluster, workload: &str, flags: &str) -> Report {
    Report::new(&run_worker(cluster, workload, flags).unwrap(), false)
}

#[test]
fn a_dataset_serves_runs_after_every_kind_of_change() {
    for workload in [EVERY_OPERATION, GAME_ACTIONS] {
        let cluster = MemoryCluster::new(Fault::None);
        let first_report = run_with_flags(&cluster, workload, "--dataset shared");
        assert_verified(&first_report);
        assert!(first_report.stages["preload"].written_bytes > 0);
        let workers = run_workers(&cluster, workload, &["--dataset shared", "--dataset shared --threads 2"]);
        let second_report = merge_results(&workers.into_iter().collect::<Result<Vec<_>>>().unwrap()).unwrap();
        assert_verified(&second_report);
        assert_eq!(Vec::from_iter(second_report.stages.keys()), ["restore"]);
        assert_verified(&run_with_flags(&cluster, workload, "--dataset shared"));
    }
}

#[test]
fn a_dataset_serves_other_transactions_and_refuses_other_rows() {
    let cluster = MemoryCluster::new(Fault::None);
    let first_workload = create_preloaded_workload("commit = ['delete v0', 'add c0 1']");
    let first_report = run_with_flags(&cluster, &first_workload, "--dataset shared");
    let second_workload = create_preloaded_workload("read = ['scan v0 20', 'get c0']");
    let second_report = run_with_flags(&cluster, &second_workload, "--dataset shared");
    assert_verified(&second_report);
    assert!(
        second_report.stages["restore"].written_bytes < first_report.stages["preload"].written_bytes / 10
    );
    let error =
        run_worker(&cluster, &second_workload.replace("5000", "6000"), "--dataset shared").unwrap_err();
    assert!(error.to_string().contains("tenant[0].key_count is 6000, expected 5000"), "{error}");
}

#[test]
fn an_interrupted_preload_resumes_at_its_incomplete_group() {
    let workload = create_preloaded_workload("read = ['get v0']").replace("[8, 64]", "[4000, 4000]");
    let cluster = MemoryCluster::new(Fault::InvalidCommit);
    let error = run_worker(&cluster, &workload, "--dataset shared").unwrap_err();
    assert!(format!("{error:#}").contains("preloading bench-shared-0-0"), "{error:#}");
    let report = run_with_flags(&cluster, &workload, "--dataset shared");
    assert_verified(&report);
    // The first 36 of the 82 batches are complete.
    assert!((11_000_000..13_000_000).contains(&report.stages["preload"].written_bytes), "{report}");
}

#[test]
fn a_sampled_final_scan_verifies_every_operation() {
    for workload in [EVERY_OPERATION, GAME_ACTIONS] {
        let workload = workload
            .replace("key_count = 40", "key_count = 400")
            .replace("key_count = 20", "key_count = 200");
        let report = run_with_flags(&MemoryCluster::new(Fault::None), &workload, "--full-scan-mib 0");
        assert_verified(&report);
        assert!(report.sampled_database_count > 0 && report.to_string().contains("and a random sample"));
    }
}

#[test]
fn a_sampled_final_scan_finds_each_kind_of_lost_write() {
    for (operation, expected_text) in [
        ("set v0", "written keys of the final state differ"),
        ("delete c0", "written keys of the final state differ"),
        ("delete v0 3", "entries of the final state differ"),
        ("push q", "entries of the final state differ"),
    ] {
        // With this seed, no later transaction overwrites the lost write.
        let workload =
            create_preloaded_workload(&format!("commit = ['{operation}']")).replace("seed = 1", "seed = 2");
        // The second database has almost all pages of the random sample.
        let workload = format!("{workload}\n{OTHER_TENANT}");
        assert_violation(
            &run_with_flags(&MemoryCluster::new(Fault::LostWrites), &workload, "--full-scan-mib 0"),
            expected_text,
        );
    }
}

const OTHER_TENANT: &str = "[[tenant]]\nname = 'other'\nweight = 0\ndatabase_count = 1\ndatabase_zipf = 0\nremote_fraction = 0\n\
    key_count = 32\nkey_zipf = 0\nvalue_bytes = [250000, 250000]\npreload_fraction = 1\n\
    transaction = [{ name = 'only', weight = 1, read = ['get c0'] }]";

#[test]
fn a_changed_row_that_no_transaction_touches_is_found() {
    let workload = create_preloaded_workload("commit = ['add c0 1']");
    let cluster = MemoryCluster::new(Fault::None);
    assert_verified(&run_with_flags(&cluster, &workload, "--dataset shared"));
    let corrupt_values = |indexes: std::ops::Range<u32>| {
        cluster.change_entries("bench-shared-0-0", |entries| {
            indexes.for_each(|index| entries.get_mut(&key!["v", index]).unwrap().value = Value::Int(0))
        })
    };
    corrupt_values(7..8);
    assert_violation(&run_with_flags(&cluster, &workload, "--dataset shared"), "of the final state differ");
    corrupt_values(1000..1100);
    assert_violation(
        &run_with_flags(&cluster, &workload, "--dataset shared --full-scan-mib 0"),
        "of the final state differ",
    );
}
