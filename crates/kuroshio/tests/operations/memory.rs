//! The resident memory of real nodes under far more large reads than fit in it.

use futures::future::join_all;
use kuroshio_client::{
    BundleBuilder, Database, KeyRange, RangeRead, ReadRequest, RequestError, UnknownReason, key,
};
use serde_json::json;

use crate::common::{TestCluster, expect_commit};

const MEMORY_MIB: u64 = 512;
const DATABASE_COUNT: usize = 12;
/// The rows of a database are one full page of 4 MiB.
const ROW_COUNT: usize = 64;
const VALUE_BYTES: usize = 64 << 10;
const SCAN_COUNT: usize = 600;
const UNREAD_RESPONSE_COUNT: usize = 300;

fn read_peak_memory_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

/// Returns whether the scan completed. It may also be refused or time out.
async fn scan_rows(database: &Database) -> bool {
    let range = KeyRange::from_prefix(&key!["row"]);
    let ranges = vec![RangeRead { range, limit: 1000, reverse: false, count_only: false }];
    match database.read(ReadRequest { ranges, ..ReadRequest::default() }).await {
        Ok(response) => assert_eq!(response.ranges[0].entries.len(), ROW_COUNT),
        Err(RequestError::Unknown(cause))
            if matches!(cause.reason, UnknownReason::Overloaded | UnknownReason::Timeout) =>
        {
            return false;
        }
        Err(error) => panic!("the scan failed: {error}"),
    }
    true
}

#[tokio::test(flavor = "multi_thread")]
async fn large_scans_and_unread_responses_stay_inside_memory_mib() {
    let memory_setting = format!("--set=memory_mib = {MEMORY_MIB}");
    let cluster = TestCluster::start(&["--regions=1", &memory_setting]).await;
    let node = &cluster.file.nodes[0];
    let mut databases = Vec::new();
    for index in 0..DATABASE_COUNT {
        let database = cluster.create_database(&format!("rows-{index}"), &node.region).await;
        for first_row in (0..ROW_COUNT as i32).step_by(8) {
            let set_row =
                |bundle: BundleBuilder, row| bundle.set_value(key!["row", row], vec![7; VALUE_BYTES]);
            expect_commit(
                database.commit((first_row..first_row + 8).fold(BundleBuilder::new(), set_row)).await,
            );
        }
        databases.push(database);
    }

    let scans = join_all((0..SCAN_COUNT).map(|index| scan_rows(&databases[index % DATABASE_COUNT]))).await;
    assert!(scans.into_iter().filter(|&is_complete| is_complete).count() >= DATABASE_COUNT);

    let responses = join_all((0..UNREAD_RESPONSE_COUNT).map(|index| {
        let url = format!("{}/v1/databases/rows-{}/read", node.url, index % DATABASE_COUNT);
        let body = json!({"ranges": [{"prefix": ["row"], "limit": 1000}]});
        cluster.http.post(url).bearer_auth(&cluster.file.admin_token).json(&body).send()
    }));
    let responses: Vec<_> = responses.await.into_iter().map(Result::unwrap).collect();
    let count_responses =
        |status: u16| responses.iter().filter(|response| response.status() == status).count();
    assert!(count_responses(200) > 0 && count_responses(429) > 0);
    expect_commit(databases[0].commit(BundleBuilder::new().set_value(key!["small"], 1)).await);

    for node in &cluster.file.nodes {
        let peak_mib = read_peak_memory_mib(node.pid.unwrap());
        assert!(peak_mib <= MEMORY_MIB * 5 / 4, "{} reached {peak_mib} MiB", node.name);
    }
}
