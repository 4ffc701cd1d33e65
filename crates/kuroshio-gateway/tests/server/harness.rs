//! Starts a gateway with the database `game`.

use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::BoxFuture;
use kuroshio_catalog::{
    Catalog, ClusterSpec, DatabaseDefinition, MemoryControlStorage, NodeSpec, RegionSpec, TokenHash,
};
use kuroshio_feed::{FeedConfig, FeedHost, FeedHub};
use kuroshio_gateway::{
    GatewayContext, GatewayLimits, GatewayMemory, KvWritePolicy, NodeInspector, serve_clients,
};
use kuroshio_proto::{DiskId, NodeId, Operation, ProtocolVersion, RegionId};
pub use kuroshio_testing::{WAIT_TIMEOUT, wait_until};
use reqwest::{Client, Method, RequestBuilder};
use serde_json::{Value as Json, json};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::local_cluster::{LocalCluster, NODE};

pub const ADMIN_TOKEN: &str = "admin";

pub struct RecoveringNode(pub Arc<LocalCluster>);

impl NodeInspector for RecoveringNode {
    fn get_readiness(&self) -> Result<(), String> {
        Err("recovering".into())
    }

    fn is_cut_off(&self) -> bool {
        self.0.state.lock().is_node_cut_off
    }

    fn render_metrics(&self) -> String {
        String::new()
    }

    fn render_health_metrics(&self) -> String {
        String::new()
    }

    fn permits_inspection(&self, _proof: Option<&[u8]>) -> bool {
        false
    }

    fn get_proof_nonce(&self) -> &str {
        "nonce"
    }
}

pub struct TestGateway {
    pub address: SocketAddr,
    pub cluster: Arc<LocalCluster>,
    pub catalog: Arc<Catalog>,
    pub spec: Arc<ClusterSpec>,
    pub client: Client,
    pub shutdown: CancellationToken,
    pub server: JoinHandle<()>,
    /// Aborting it makes the copy of the catalog stale.
    pub replication: JoinHandle<()>,
}

impl TestGateway {
    pub async fn start() -> Self {
        Self::start_with(GatewayLimits::default(), None).await
    }

    /// Also returns the gateway's self-signed certificate.
    #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
    pub async fn start_with_tls() -> (Self, rustls::pki_types::CertificateDer<'static>) {
        let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let key = certified.signing_key.serialize_der().try_into().unwrap();
        let config =
            rustls::ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let config = config.with_single_cert(vec![certified.cert.der().clone()], key).unwrap();
        (
            Self::start_with(GatewayLimits::default(), Some(Arc::new(config))).await,
            certified.cert.der().clone(),
        )
    }

    pub async fn start_with(limits: GatewayLimits, tls: Option<Arc<rustls::ServerConfig>>) -> Self {
        Self::start_in_regions(&["home"], limits, tls).await
    }

    /// Each of `region_names` has one node, of which only the first runs.
    pub async fn start_in_regions(
        region_names: &[&str],
        limits: GatewayLimits,
        tls: Option<Arc<rustls::ServerConfig>>,
    ) -> Self {
        Self::start_at_version(ProtocolVersion::LATEST, region_names, limits, tls).await
    }

    pub async fn start_at_version(
        cluster_version: ProtocolVersion,
        region_names: &[&str],
        limits: GatewayLimits,
        tls: Option<Arc<rustls::ServerConfig>>,
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let build_region = |(index, name): (usize, &&str)| {
            let address = SocketAddr::from(([127, 0, 0, 1 + index as u8], address.port()));
            let node = NodeSpec {
                id: NodeId::new(RegionId(index as _), 0),
                name: format!("{name}-1"),
                zone: "a".into(),
                peer_address: address.to_string(),
                client_url: format!("http://{address}"),
                disk: DiskId((index + 1) as _),
                core_count: 1,
            };
            let rtt_ms = (0..region_names.len()).map(|other| (other != index).into()).collect();
            (RegionSpec { name: name.to_string(), rtt_ms }, node)
        };
        let (regions, nodes) = region_names.iter().enumerate().map(build_region).unzip();
        let spec = ClusterSpec::plan_cluster(regions, nodes, 1, ADMIN_TOKEN).unwrap();
        let spec = Arc::new(ClusterSpec { cluster_version, ..spec });
        let cluster = LocalCluster::start();
        let catalog =
            Catalog::new(NODE, spec.clone(), cluster.clone(), Arc::new(MemoryControlStorage::default()));
        let replication = tokio::spawn({
            let catalog = catalog.clone();
            async move {
                tokio::join!(catalog.run_replication(), catalog.run_confirmation(NODE));
            }
        });
        wait_until("the catalog is ready", async || catalog.is_ready()).await;
        catalog.create_databases(vec![DatabaseDefinition::new("game", "home")]).await.unwrap();

        let inspector = Arc::new(RecoveringNode(cluster.clone()));
        let admin_routes =
            axum::Router::new().route("/v1/cluster", axum::routing::post(async |body: String| body));
        let context = GatewayContext {
            cluster_id: "test".into(),
            cluster: cluster.clone(),
            catalog: catalog.clone(),
            feeds: create_feed_hub(&cluster, &catalog, &limits),
            inspector,
            allows_anonymous_metrics: false,
            kv_write_policy: KvWritePolicy::AllowDirectClients,
            tls,
            admin_routes,
            limits,
        };
        let shutdown = CancellationToken::new();
        let server = tokio::spawn(serve_clients(listener, context, shutdown.clone().cancelled_owned()));
        let client = build_direct_http1_client(address);
        Self { address, cluster, catalog, spec, client, shutdown, server, replication }
    }

    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("http://{}{path}", self.address)).bearer_auth(ADMIN_TOKEN)
    }

    pub async fn post_json(&self, path: &str, body: Json) -> (u16, Json) {
        fetch_json(self.build_request(Method::POST, path).json(&body)).await
    }

    pub async fn create_token(&self, scope: &str, access: &str) -> String {
        let (_, issued) = self.post_json("/v1/tokens", json!({"databases": [scope], "access": access})).await;
        issued["token"].as_str().unwrap().to_owned()
    }

    /// Returns the status of the revocation of `token`.
    pub async fn revoke_token(&self, token: &str) -> u16 {
        fetch_json(self.build_request(Method::DELETE, &format!("/v1/tokens/{}", get_token_id(token)))).await.0
    }

    /// Makes `ADMIN_TOKEN` invalid.
    pub fn replace_admin_token(&self) {
        let admin_token_hash = TokenHash::from_token("replacement");
        let retired_admin_token_hashes = Some(vec![self.spec.admin_token_hash]);
        self.catalog.set_admin_tokens(&ClusterSpec {
            admin_token_hash,
            retired_admin_token_hashes,
            ..(*self.spec).clone()
        });
    }

    /// Sets a key of `game` to a string.
    pub async fn set_key(&self, key: Json, text: &str) {
        let mutation = json!({"op": "set", "key": key, "value": {"string": text}});
        let bundle = json!({"request_id": rand::random::<u64>().to_string(), "mutations": [mutation]});
        let (_, outcome) = self.post_json("/v1/databases/game/commit", bundle).await;
        assert_eq!(outcome["status"], "committed", "outcome {outcome}");
    }

    /// Deletes `game`, and creates it again.
    pub async fn recreate_database(&self) {
        let build_request = |method| self.build_request(method, "/v1/databases/game");
        assert_eq!(fetch_json(build_request(Method::DELETE).query(&[("revision", 1)])).await.0, 200);
        let (_, database) =
            fetch_json(build_request(Method::PUT).json(&json!({"home_region": "home"}))).await;
        assert_eq!(database["created"], true, "database {database}");
    }

    pub fn count_commits(&self) -> usize {
        self.cluster.count_operations(|operation| matches!(operation, Operation::Commit { .. }))
    }
}

/// Returns a client with the signature of Bun, whose KV Connect writes need no request id.
fn build_direct_http1_client(address: SocketAddr) -> Client {
    let host = address.to_string();
    let headers = [
        ("connection", "keep-alive"),
        ("user-agent", "Bun/1.4"),
        ("accept-language", "*"),
        ("host", &host),
        ("accept-encoding", "identity"),
    ];
    let headers = headers.into_iter().map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap()));
    Client::builder().no_proxy().timeout(WAIT_TIMEOUT).default_headers(headers.collect()).build().unwrap()
}

/// Returns a client with the signature of `Deno.openKv`, whose writes need no request id.
pub fn build_direct_http2_client() -> Client {
    Client::builder().no_proxy().http2_prior_knowledge().user_agent("Deno/2").build().unwrap()
}

/// Returns limits under which unread streams keep their pages, so that admission alone must keep `memory` within its bounds.
pub fn build_retaining_limits(memory: &GatewayMemory) -> GatewayLimits {
    GatewayLimits { memory: memory.clone(), stream_stall_timeout: WAIT_TIMEOUT, ..GatewayLimits::default() }
}

pub fn get_token_id(token: &str) -> &str {
    token.split('_').nth(1).unwrap()
}

pub async fn fetch_json(request: RequestBuilder) -> (u16, Json) {
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap())
}

/// A host whose peers never answer.
struct IsolatedFeedHost(Arc<Catalog>);

impl FeedHost for IsolatedFeedHost {
    fn get_topology(&self) -> Arc<kuroshio_catalog::Topology> {
        self.0.get_topology()
    }

    fn send_feed_message(&self, _: NodeId, _: kuroshio_proto::MessagePriority, _: bytes::Bytes) {}

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }
}

pub fn create_feed_hub(
    cluster: &Arc<LocalCluster>,
    catalog: &Arc<Catalog>,
    limits: &GatewayLimits,
) -> Arc<FeedHub> {
    let config = FeedConfig { request_timeout: limits.request_timeout, ..FeedConfig::default() };
    FeedHub::new(
        NODE,
        cluster.clone(),
        Arc::new(IsolatedFeedHost(catalog.clone())),
        limits.memory.share_feed_memory(),
        config,
    )
}
