//! No write of a stock client applies twice: directly, or through a load balancer.

use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::common::{TestCluster, wait_until};
use crate::load_balancer::{BalancerKind, LoadBalancer};
use crate::resetting_proxy::ResettingProxy;
use crate::{CLUSTER_FLAGS, Runtime, build_script_command, expect_success};

const ALL_RUNTIMES: [Runtime; 3] = [Runtime::Deno, Runtime::NpmOnDeno, Runtime::Node];

async fn start_cluster(flags: &[&str]) -> TestCluster {
    let cluster = TestCluster::start(&[CLUSTER_FLAGS, flags].concat()).await;
    cluster.create_database("game", &cluster.file.regions[0]).await;
    cluster
}

async fn check_write_policy(
    cluster: &TestCluster,
    runtime: Runtime,
    url: &str,
    expected_refusal: Option<&str>,
) {
    let mut command = build_script_command(runtime, "write_policy.mjs", url, cluster);
    command.env("KEY_PREFIX", rand::random::<u64>().to_string());
    command.env("EXPECTED_REFUSAL", expected_refusal.unwrap_or_default());
    expect_success(runtime, command.spawn().unwrap()).await;
}

#[tokio::test]
async fn write_that_could_be_resent_requires_a_request_id() {
    let cluster = start_cluster(&[]).await;
    for kind in BalancerKind::ALL {
        let balancer = LoadBalancer::start(kind, &cluster.file.nodes[0].url).await;
        for runtime in ALL_RUNTIMES {
            println!("{runtime:?} through {kind:?}");
            let can_resend = kind != BalancerKind::HaproxyTcp || matches!(runtime, Runtime::NpmOnDeno);
            let expected_refusal =
                can_resend.then_some("through an HTTP proxy or from a client that may re-send");
            check_write_policy(&cluster, runtime, &balancer.get_url(runtime), expected_refusal).await;
        }
    }
}

#[tokio::test]
async fn node_without_no_http_proxy_requires_a_request_id() {
    let mut cluster = start_cluster(&[]).await;
    let node = cluster.file.nodes[0].clone();
    let config_path = cluster.get_log_path(&node.name).with_file_name("node.toml");
    let config = std::fs::read_to_string(&config_path).unwrap();
    std::fs::write(&config_path, config.replace("no_http_proxy = true", "")).unwrap();
    cluster.kill_node(&node.name).await;
    cluster.restart_node(&node.name);
    cluster.wait_until_ready().await;
    for runtime in [Runtime::Deno, Runtime::Node] {
        check_write_policy(&cluster, runtime, &node.url, Some("an HTTP proxy may be in front")).await;
    }
}

/// A limit: see `journal/bugs/fixed/proxied-kv-write-applies-twice.md`. The nodes of `kuroshio dev` have `no_http_proxy = true`.
#[tokio::test]
#[should_panic(expected = "uses_request_ids is false, and the total 200")]
async fn sum_applies_once_behind_an_undeclared_proxy() {
    let cluster = start_cluster(&[]).await;
    for uses_request_ids in [true, false] {
        let mut command =
            build_script_command(Runtime::Node, "resent_sum.mjs", &cluster.file.nodes[0].url, &cluster);
        let output = command.env("USE_REQUEST_IDS", uses_request_ids.to_string()).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
        let total = String::from_utf8(output.stdout).unwrap();
        assert!(total.trim() == "100", "uses_request_ids is {uses_request_ids}, and the total {total}");
    }
}

#[tokio::test]
async fn nginx_does_not_buffer_an_event_stream() {
    let cluster = start_cluster(&[]).await;
    let balancer = LoadBalancer::start(BalancerKind::NginxHttp10, &cluster.file.nodes[0].url).await;
    let url = format!("{}/v1/databases/game/changes?after=now", balancer.get_url(Runtime::Node));
    let request = cluster.http.get(url).bearer_auth(&cluster.file.admin_token);
    let mut response = request.header("accept", "text/event-stream").send().await.unwrap();
    let chunk = response.chunk().await.unwrap().unwrap();
    assert!(chunk.starts_with(b"event: position"), "chunk {chunk:?}");
}

/// Starts `command`, and returns its process with the number of lines that it has printed.
fn spawn_with_line_count(command: &mut Command) -> (Child, Arc<AtomicUsize>) {
    let mut script = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let line_count = Arc::new(AtomicUsize::new(0));
    let mut lines = BufReader::new(script.stdout.take().unwrap()).lines();
    tokio::spawn({
        let line_count = line_count.clone();
        async move {
            while lines.next_line().await.unwrap().is_some() {
                line_count.fetch_add(1, Relaxed);
            }
        }
    });
    (script, line_count)
}

/// The clients of `sums_under_faults.mjs`: each of `runtimes` through each of `balancer_kinds`, or through none.
struct SumWorkload<'a> {
    runtimes: &'a [Runtime],
    balancer_kinds: &'a [BalancerKind],
    uses_request_ids: bool,
    /// The writes of each client that are acknowledged between two kills.
    writes_per_kill: usize,
}

const DIRECT_WORKLOAD: SumWorkload =
    SumWorkload { runtimes: &[], balancer_kinds: &[], uses_request_ids: false, writes_per_kill: 2000 };

async fn run_sums_under_faults(workload: SumWorkload<'_>) {
    let mut cluster = start_cluster(&[]).await;
    let (proxy, proxy_url) = ResettingProxy::start(&cluster).await;
    let balancers =
        join_all(workload.balancer_kinds.iter().map(|&kind| LoadBalancer::start(kind, &proxy_url))).await;
    let mut clients = Vec::new();
    for &runtime in workload.runtimes {
        let routes = balancers.iter().map(|balancer| (Some(balancer.kind), balancer.get_url(runtime)));
        for (kind, url) in routes.chain(balancers.is_empty().then(|| (None, proxy_url.clone()))) {
            let mut command = build_script_command(runtime, "sums_under_faults.mjs", &url, &cluster);
            command.env("KEY_PREFIX", format!("{runtime:?} {kind:?}"));
            command.env("USE_REQUEST_IDS", workload.uses_request_ids.to_string());
            let (script, acknowledged_count) = spawn_with_line_count(&mut command);
            clients.push((runtime, script, acknowledged_count));
        }
    }

    // Every node is killed while it is the gateway, and one of them is also the leader.
    for node_index in 0..cluster.file.nodes.len() {
        let read_counts =
            || clients.iter().map(|(_, _, acknowledged_count)| acknowledged_count.load(Relaxed));
        let min_counts: Vec<_> = read_counts().map(|count| count + workload.writes_per_kill).collect();
        let min_reset_count = proxy.reset_count.load(Relaxed) + 10;
        wait_until("writes have succeeded and connections were reset", async || {
            let has_progressed = read_counts().zip(&min_counts).all(|(count, min_count)| count >= *min_count);
            has_progressed && proxy.reset_count.load(Relaxed) >= min_reset_count
        })
        .await;
        let name = cluster.file.nodes[node_index].name.clone();
        cluster.kill_node(&name).await;
        proxy.node_index.store((node_index + 1) % cluster.file.nodes.len(), Relaxed);
        cluster.restart_node(&name);
        cluster.wait_until_ready().await;
    }
    proxy.is_reliable.store(true, Relaxed);
    println!("reset_count {}", proxy.reset_count.load(Relaxed));
    join_all(clients.into_iter().map(|(runtime, mut script, _)| {
        drop(script.stdin.take());
        expect_success(runtime, script)
    }))
    .await;
}

#[tokio::test]
async fn deno_never_applies_a_sum_twice() {
    run_sums_under_faults(SumWorkload { runtimes: &[Runtime::Deno], ..DIRECT_WORKLOAD }).await;
}

#[tokio::test]
async fn npm_client_never_applies_a_sum_twice() {
    run_sums_under_faults(SumWorkload { runtimes: &[Runtime::Node], ..DIRECT_WORKLOAD }).await;
}

#[tokio::test]
async fn sum_never_applies_twice_through_a_tcp_load_balancer() {
    let (runtimes, balancer_kinds) = (&[Runtime::Deno, Runtime::Node], &[BalancerKind::HaproxyTcp]);
    run_sums_under_faults(SumWorkload { runtimes, balancer_kinds, ..DIRECT_WORKLOAD }).await;
}

#[tokio::test]
async fn sum_with_a_request_id_applies_exactly_once_through_every_load_balancer() {
    let (runtimes, balancer_kinds) = (&ALL_RUNTIMES, &BalancerKind::ALL);
    run_sums_under_faults(SumWorkload {
        runtimes,
        balancer_kinds,
        uses_request_ids: true,
        writes_per_kill: 50,
    })
    .await;
}
