//! In a large region, the Rust SDK sends a database's requests to the node that leads it.

mod common;

use common::{TestCluster, expect_commit, wait_until};
use kuroshio_client::{BundleBuilder, key};

const COMMIT_COUNT: u32 = 30;
const SUBMISSION_METRIC: &str = "kuroshio_router_submitted_requests_total";

#[tokio::test(flavor = "multi_thread")]
async fn sdk_learns_to_use_the_leader_as_its_gateway() {
    let cluster =
        TestCluster::start(&["--regions=1", "--nodes-per-region=9", "--set=memory_mib = 512"]).await;
    let database = cluster.create_database("game", &cluster.file.regions[0]).await;
    // The client first learns the ids of the gateways, and a preferred leader may not lead yet.
    wait_until("the leader is the gateway of a whole series of commits", async || {
        let leader = cluster.find_leader("game").await;
        let initial_count = cluster.read_metric(&leader, SUBMISSION_METRIC).await;
        for _ in 0..COMMIT_COUNT {
            expect_commit(database.commit(BundleBuilder::new().add_to_counter(key!["counter"], 1)).await);
        }
        let submitted_count = cluster.read_metric(&leader, SUBMISSION_METRIC).await - initial_count;
        submitted_count >= COMMIT_COUNT.into()
    })
    .await;
}
