//! Gateways that are not ready, and connections that a load balancer has lost.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use kuroshio_client::*;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;

use crate::calls::spawn_commit;
use crate::mock_gateway::{Attempt, MockCluster, NEVER, build_commit, wait_until};

const SHORT_TIMEOUT: Duration = Duration::from_millis(100);

/// A TCP load balancer.
#[derive(Default)]
struct Balancer {
    /// The gateway of new connections.
    target_index: AtomicUsize,
    /// Stops the forwarding on all open connections, without closing them.
    loss_signal: Notify,
    /// Resumes the forwarding that `loss_signal` has stopped.
    resume_signal: Notify,
}

impl Balancer {
    async fn forward_connection(self: Arc<Self>, mut socket: TcpStream, address: SocketAddr) {
        let Ok(mut upstream) = TcpStream::connect(address).await else { return };
        let mut forwarding = std::pin::pin!(tokio::io::copy_bidirectional(&mut socket, &mut upstream));
        tokio::select! {
            biased;
            () = self.loss_signal.notified() => self.resume_signal.notified().await,
            _ = &mut forwarding => return,
        }
        let _ = forwarding.await;
    }
}

/// Returns a client whose `url_count` connections lead to gateway 0. Later connections lead to gateway 1.
async fn connect_through_balancer(cluster: &MockCluster, url_count: usize) -> (Client, Arc<Balancer>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let gateway_urls = vec![format!("http://{}", listener.local_addr().unwrap()); url_count];
    let (balancer, addresses) = (Arc::<Balancer>::default(), cluster.addresses.clone());
    let acceptor = balancer.clone();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let address = addresses[acceptor.target_index.load(Ordering::SeqCst)];
            tokio::spawn(acceptor.clone().forward_connection(socket, address));
        }
    });
    // The keep-alive closes a silent connection after 20 s.
    let total_timeout = Duration::from_secs(18);
    let config = ClientConfig {
        gateway_urls,
        attempt_timeout: SHORT_TIMEOUT,
        total_timeout,
        ..cluster.build_config()
    };
    let client = Client::connect(config).await.unwrap();
    wait_until("the gateways are connected", async || {
        client.get_metrics().connected_gateway_count == url_count
    })
    .await;
    balancer.target_index.store(1, Ordering::SeqCst);
    (client, balancer)
}

/// Starts two gateways. Gateway 1 commits with the sequence number 1, and `handle_attempt` plays gateway 0.
fn start_cluster(handle_attempt: fn(&Attempt)) -> MockCluster {
    let mut cluster = MockCluster::start(2, None);
    cluster.answer_attempts(move |attempt| match attempt.gateway_index {
        0 => handle_attempt(&attempt),
        _ => attempt.send_commit(1),
    });
    cluster
}

/// Returns the sequence number of a new commit.
async fn run_commit(client: &Client) -> u64 {
    match spawn_commit(client).await.unwrap() {
        CommitOutcome::Committed(commit) => commit.versionstamp.sequence,
        outcome => panic!("the outcome is {outcome:?}, expected Committed"),
    }
}

#[tokio::test]
async fn unready_gateway_is_avoided_until_it_is_ready() {
    let mut cluster = MockCluster::start(2, None);
    let (readiness, unanswered_count) = (cluster.readiness[0].clone(), Arc::<AtomicUsize>::default());
    readiness.is_unready.store(true, Ordering::SeqCst);
    let counter = unanswered_count.clone();
    cluster.answer_attempts(move |attempt| {
        if attempt.gateway_index == 0 && readiness.is_unready.load(Ordering::SeqCst) {
            counter.fetch_add(1, Ordering::SeqCst);
        } else {
            attempt.send_commit(attempt.gateway_index as u64);
        }
    });
    let client = cluster.connect_client(|config| config.attempt_timeout = SHORT_TIMEOUT).await;
    wait_until("10 calls in a row avoid gateway 0", async || {
        for _ in 0..10 {
            run_commit(&client).await;
        }
        unanswered_count.swap(0, Ordering::SeqCst) == 0
    })
    .await;
    cluster.readiness[0].is_unready.store(false, Ordering::SeqCst);
    wait_until("a call uses gateway 0", async || run_commit(&client).await == 0).await;
}

#[tokio::test]
async fn unready_gateway_keeps_its_stream_and_gets_retries() {
    let mut cluster = MockCluster::start(2, None);
    cluster.readiness[0].is_unready.store(true, Ordering::SeqCst);
    let client = cluster.connect_client(|_| {}).await;
    let _first_call = spawn_commit(&client);
    for _ in 0..2 {
        cluster.receive_attempt().await.send_unknown(UnknownReason::Unavailable);
    }
    cluster.receive_attempt().await.send_commit(1);
    let readiness = cluster.readiness[0].clone();
    let wait_for_checks = async || {
        readiness.probe_count.store(0, Ordering::SeqCst);
        wait_until("a check has ended", async || readiness.probe_count.load(Ordering::SeqCst) >= 3).await;
    };
    wait_for_checks().await;
    let call = spawn_commit(&client);
    let mut attempt = cluster.receive_attempt().await;
    if attempt.gateway_index == 1 {
        attempt.send_unknown(UnknownReason::Unavailable);
        attempt = cluster.receive_attempt().await;
    }
    assert_eq!(attempt.gateway_index, 0);
    wait_for_checks().await;
    assert_eq!(client.get_metrics().failover_count, 0);
    attempt.send_commit(2);
    assert!(matches!(call.await.unwrap(), CommitOutcome::Committed(_)));
}

#[tokio::test]
async fn connection_to_an_unready_node_is_replaced_after_a_timeout_or_a_refusal() {
    for handle_attempt in
        [|_: &Attempt| {}, |attempt: &Attempt| attempt.send_unknown(UnknownReason::Unavailable)]
    {
        let cluster = start_cluster(handle_attempt);
        let (client, _) = connect_through_balancer(&cluster, 1).await;
        cluster.readiness[0].is_unready.store(true, Ordering::SeqCst);
        assert_eq!(run_commit(&client).await, 1);
        wait_until("the first stream is closed", async || {
            cluster.open_stream_count.load(Ordering::SeqCst) == 1
        })
        .await;
    }
}

#[tokio::test]
async fn stream_to_an_unready_node_is_replaced_although_probes_succeed() {
    let cluster = start_cluster(Attempt::send_unready_heartbeat);
    let (client, _) = connect_through_balancer(&cluster, 1).await;
    assert_eq!(run_commit(&client).await, 1);
}

#[tokio::test]
async fn lost_connections_are_replaced_before_the_keep_alive_closes_them() {
    for url_count in [1, 3] {
        let cluster = start_cluster(|_| {});
        let (client, balancer) = connect_through_balancer(&cluster, url_count).await;
        balancer.loss_signal.notify_waiters();
        assert_eq!(run_commit(&client).await, 1);
    }
}

#[tokio::test]
async fn unary_call_leaves_a_lost_connection() {
    let cluster = start_cluster(|_| {});
    let (client, balancer) = connect_through_balancer(&cluster, 1).await;
    balancer.loss_signal.notify_waiters();
    let error = client.list_tokens().await.unwrap_err();
    assert!(error.to_string().contains("from the mock"), "{error}");
}

#[tokio::test]
async fn large_unary_upload_continues_on_a_replaced_connection() {
    let cluster = start_cluster(|_| {});
    let (client, balancer) = connect_through_balancer(&cluster, 1).await;
    balancer.loss_signal.notify_waiters();
    let definitions = (0..1000).map(|index| DatabaseDefinition::new(format!("tenant-{index:050}"), "tokyo"));
    let resume_upload = async {
        wait_until("a second stream is open", async || cluster.open_stream_count.load(Ordering::SeqCst) >= 2)
            .await;
        assert_eq!(run_commit(&client).await, 1);
        balancer.resume_signal.notify_waiters();
    };
    let (result, ()) = tokio::join!(client.create_databases(definitions.collect()), resume_upload);
    let error = result.unwrap_err();
    assert!(error.to_string().contains("from the mock gateway 0"), "{error}");
}

#[tokio::test]
async fn calls_avoid_their_preferred_gateway_while_it_is_late_or_states_a_penalty() {
    for is_late in [true, false] {
        let mut cluster = MockCluster::start(3, None);
        let client = cluster.connect_client(|_| {}).await;
        let bypass_count = Arc::new(AtomicUsize::new(0));
        let handler_count = bypass_count.clone();
        cluster.answer_attempts(move |attempt| {
            match attempt.gateway_index {
                1 => handler_count.store(0, Ordering::SeqCst),
                _ => _ = handler_count.fetch_add(1, Ordering::SeqCst),
            }
            attempt.send_commit_with_preference(1);
        });
        let count_bypasses = async || {
            futures::future::try_join_all((0..20).map(|_| spawn_commit(&client))).await.unwrap();
            bypass_count.load(Ordering::SeqCst)
        };
        let gateway = &cluster.readiness[1];
        let fault_ms = if is_late { &gateway.delay_ms } else { &gateway.penalty_ms };
        fault_ms.store(400, Ordering::SeqCst);
        wait_until("500 consecutive calls avoid gateway 1", async || count_bypasses().await >= 500).await;
        fault_ms.store(0, Ordering::SeqCst);
        wait_until("a call uses gateway 1", async || count_bypasses().await < 20).await;
    }
}

#[tokio::test]
async fn call_leaves_a_paused_gateway_before_the_silence_timeout() {
    let mut cluster = MockCluster::start(2, None);
    let client = cluster.connect_client(|config| config.detects_pauses = true).await;
    let call = spawn_commit(&client);
    let paused_index = cluster.receive_attempt().await.gateway_index;
    cluster.readiness[paused_index].delay_ms.store(NEVER.as_millis() as u64, Ordering::SeqCst);
    let attempt = cluster.receive_attempt().await;
    assert_ne!(attempt.gateway_index, paused_index);
    attempt.send_commit(1);
    assert_eq!(call.await.unwrap(), CommitOutcome::Committed(build_commit(1)));
}

#[tokio::test]
async fn total_pause_is_detected_once_no_gateway_answers() {
    let cluster = MockCluster::start(2, None);
    let client = cluster.connect_client(|_| {}).await;
    cluster
        .readiness
        .iter()
        .for_each(|readiness| readiness.delay_ms.store(NEVER.as_millis() as u64, Ordering::SeqCst));
    let probe_count = AtomicUsize::new(0);
    let probe_others = || async {
        match probe_count.fetch_add(1, Ordering::SeqCst) {
            0 => Err(()),
            index => Ok(index),
        }
    };
    assert_eq!(client.detect_total_pause(probe_others).await, 1);
}
