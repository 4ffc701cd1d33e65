//! A gRPC server whose `Exchange` requests the test answers one by one.

use std::convert::Infallible;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use axum::http::StatusCode;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::{StreamExt, TryStreamExt};
use kuroshio_client::{Client, ClientConfig, Commit, Outcome, Unknown, UnknownReason, Versionstamp};
use kuroshio_grpc::v1::{ReplyBatch, StreamReply};
use kuroshio_grpc::{PENALTY_HEADER, RequestBatch, convert_to_status, decode_stream_request};
use kuroshio_proto::{Operation, OperationResult, Response};
pub use kuroshio_testing::{WAIT_TIMEOUT, wait_until};
use tokio::runtime::Runtime;
use tonic::transport::{Identity, Server, ServerTlsConfig, server::TcpIncoming};
use tonic::{Request, Status, Streaming};

pub const TOKEN: &str = "test-token";
/// Longer than any test, so that a timer with this duration never decides a result.
pub const NEVER: Duration = Duration::from_secs(3600);

/// One received attempt of a call.
pub struct Attempt {
    pub gateway_index: usize,
    pub operation: Operation,
    pub incarnation: Option<u64>,
    tag: u64,
    batches: UnboundedSender<Result<ReplyBatch, Status>>,
}

impl Attempt {
    pub fn send_result(&self, result: OperationResult) {
        self.send_reply(StreamReply::new(self.tag, result));
    }

    /// The id of each gateway is its index.
    fn send_reply(&self, reply: StreamReply) {
        let batch = ReplyBatch {
            replies: vec![reply],
            gateway_id: Some(self.gateway_index as u32),
            ..Default::default()
        };
        let _ = self.batches.unbounded_send(Ok(batch));
    }

    pub fn send_commit_with_preference(&self, gateway_index: usize) {
        let reply = StreamReply::new(self.tag, Ok(Response::Outcome(Outcome::Committed(build_commit(1)))));
        self.send_reply(StreamReply { preferred_gateway_id: Some(gateway_index as u32), ..reply });
    }

    pub fn send_commit(&self, sequence: u64) {
        self.send_result(Ok(Response::Outcome(Outcome::Committed(build_commit(sequence)))));
    }

    pub fn send_unknown(&self, reason: UnknownReason) {
        self.send_result(Err(Unknown::new(reason, "from the mock").into()));
    }

    pub fn send_malformed_reply(&self) {
        self.send_reply(StreamReply { tag: self.tag, ..Default::default() });
    }

    pub fn send_unready_heartbeat(&self) {
        let _ = self.batches.unbounded_send(Ok(ReplyBatch { is_unready: true, ..Default::default() }));
    }

    pub fn end_stream(&self, status: Status) {
        let _ = self.batches.unbounded_send(Err(status));
    }
}

pub fn build_commit(sequence: u64) -> Commit {
    Commit { versionstamp: Versionstamp { sequence, term: 1 }, time_ms: 0, results: Vec::new() }
}

/// The `/readyz` and `/healthz` routes of one gateway.
#[derive(Default)]
pub struct Readiness {
    pub is_unready: AtomicBool,
    pub probe_count: AtomicUsize,
    pub delay_ms: AtomicU64,
    pub penalty_ms: AtomicU64,
}

/// Gateways that pass their requests to one queue.
pub struct MockCluster {
    pub addresses: Vec<SocketAddr>,
    pub readiness: Vec<Arc<Readiness>>,
    /// Each gateway has its own runtime, so that stopping it closes its sockets as a crash does.
    runtimes: Vec<Option<Runtime>>,
    identity: Option<Identity>,
    sender: UnboundedSender<Attempt>,
    attempts: UnboundedReceiver<Attempt>,
    pub open_stream_count: Arc<AtomicUsize>,
}

impl MockCluster {
    pub fn start(gateway_count: usize, identity: Option<Identity>) -> Self {
        let (sender, attempts) = unbounded();
        let (addresses, runtimes) = (Vec::new(), Vec::new());
        let mut cluster = Self {
            addresses,
            readiness: Vec::new(),
            runtimes,
            identity,
            sender,
            attempts,
            open_stream_count: Arc::default(),
        };
        (0..gateway_count).for_each(|_| cluster.start_gateway());
        cluster
    }

    fn start_gateway(&mut self) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let (index, sender, stream_count) =
            (self.addresses.len(), self.sender.clone(), self.open_stream_count.clone());
        self.addresses.push(listener.local_addr().unwrap());
        let exchange = tower::service_fn(move |request| {
            std::future::ready(open_exchange(index, sender.clone(), stream_count.clone(), request))
        });
        let handler = tower::service_fn(move |request: axum::extract::Request| {
            let (exchange, codec) = (exchange.clone(), tonic_prost::ProstCodec::default());
            async move { Ok::<_, Infallible>(tonic::server::Grpc::new(codec).streaming(exchange, request).await) }
        });
        let router = axum::Router::new().route_service("/kuroshio.v1.Kuroshio/Exchange", handler);
        let readiness = Arc::<Readiness>::default();
        self.readiness.push(readiness.clone());
        let liveness = readiness.clone();
        let get_liveness = move || async move {
            tokio::time::sleep(Duration::from_millis(liveness.delay_ms.load(Ordering::SeqCst))).await;
            [(PENALTY_HEADER, liveness.penalty_ms.load(Ordering::SeqCst))]
        };
        let router = router.route("/healthz", axum::routing::get(get_liveness));
        let get_readiness = move || async move {
            readiness.probe_count.fetch_add(1, Ordering::SeqCst);
            if readiness.is_unready.load(Ordering::SeqCst) {
                StatusCode::SERVICE_UNAVAILABLE
            } else {
                StatusCode::OK
            }
        };
        let router = router.route("/readyz", axum::routing::get(get_readiness));
        let deny_call = move |_: axum::body::Bytes| async move {
            let message = format!("from the mock gateway {index}");
            convert_to_status(Unknown::new(UnknownReason::PermissionDenied, message))
                .into_http::<axum::body::Body>()
        };
        let router = router.route("/kuroshio.v1.Kuroshio/ListTokens", axum::routing::post(deny_call));
        let router = router.route("/kuroshio.v1.Kuroshio/CreateDatabases", axum::routing::post(deny_call));
        let mut server = Server::builder();
        if let Some(identity) = self.identity.clone() {
            server = server.tls_config(ServerTlsConfig::new().identity(identity)).unwrap();
        }
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        runtime.spawn(async move {
            let incoming = TcpIncoming::from(tokio::net::TcpListener::from_std(listener).unwrap());
            server.add_routes(router.into()).serve_with_incoming(incoming.with_nodelay(Some(true))).await
        });
        self.runtimes.push(Some(runtime));
    }

    pub fn kill_gateway(&mut self, index: usize) {
        if let Some(runtime) = self.runtimes[index].take() {
            runtime.shutdown_background();
        }
    }

    /// Returns settings under which no timer causes a retry.
    pub fn build_config(&self) -> ClientConfig {
        let scheme = if self.identity.is_some() { "https" } else { "http" };
        let urls = self.addresses.iter().map(|address| format!("{scheme}://{address}"));
        ClientConfig {
            attempt_timeout: NEVER,
            silence_timeout: NEVER,
            total_timeout: WAIT_TIMEOUT,
            connect_timeout: WAIT_TIMEOUT,
            ..ClientConfig::new(urls, TOKEN)
        }
    }

    /// Connects a client to all gateways, with the settings that `configure` changes.
    pub async fn connect_client(&self, configure: impl FnOnce(&mut ClientConfig)) -> Client {
        let mut config = self.build_config();
        configure(&mut config);
        let client = Client::connect(config).await.unwrap();
        wait_until("the gateways are connected", async || {
            client.get_metrics().connected_gateway_count == self.addresses.len()
        })
        .await;
        client
    }

    pub async fn receive_attempt(&mut self) -> Attempt {
        tokio::time::timeout(WAIT_TIMEOUT, self.attempts.next()).await.expect("no attempt arrived").unwrap()
    }

    /// Passes every further attempt to `handler`.
    pub fn answer_attempts(&mut self, mut handler: impl FnMut(Attempt) + Send + 'static) {
        let mut attempts = std::mem::replace(&mut self.attempts, unbounded().1);
        tokio::spawn(async move {
            while let Some(attempt) = attempts.next().await {
                handler(attempt);
            }
        });
    }
}

impl Drop for MockCluster {
    fn drop(&mut self) {
        (0..self.runtimes.len()).for_each(|index| self.kill_gateway(index));
    }
}

fn open_exchange(
    gateway_index: usize,
    attempts: UnboundedSender<Attempt>,
    open_stream_count: Arc<AtomicUsize>,
    request: Request<Streaming<RequestBatch>>,
) -> Result<tonic::Response<UnboundedReceiver<Result<ReplyBatch, Status>>>, Status> {
    if *request.metadata().get("authorization").unwrap() != format!("Bearer {TOKEN}") {
        return Err(convert_to_status(Unknown::new(
            UnknownReason::Unauthenticated,
            "the token is not valid",
        )));
    }
    let (batches, replies) = unbounded();
    open_stream_count.fetch_add(1, Ordering::SeqCst);
    tokio::spawn(async move {
        let mut requests = request.into_inner();
        while let Ok(Some(batch)) = requests.try_next().await {
            for encoded_request in batch.requests {
                let (tag, request) = decode_stream_request(encoded_request).unwrap();
                let incarnation = request.as_ref().ok().and_then(|request| request.incarnation);
                let result = match request.map(|request| request.operation) {
                    Ok(Operation::Describe) => Ok(Response::Incarnation(0)),
                    Ok(operation) => {
                        let batches = batches.clone();
                        let _ = attempts.unbounded_send(Attempt {
                            gateway_index,
                            operation,
                            incarnation,
                            tag,
                            batches,
                        });
                        continue;
                    }
                    Err(error) => Err(error.into()),
                };
                let replies = vec![StreamReply::new(tag, result)];
                let _ = batches.unbounded_send(Ok(ReplyBatch { replies, ..Default::default() }));
            }
        }
        open_stream_count.fetch_sub(1, Ordering::SeqCst);
    });
    Ok(tonic::Response::new(replies))
}
