//! The HTTP routes that act on one node or on the membership of the cluster. The gateway authorizes them.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::response::Response;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use bytes::Bytes;
use kuroshio_catalog::{Finalization, RegionDatabases};
use kuroshio_gateway::{
    DATABASE_RANKING_PATH, FORCE_RECOVERY_PATH, HttpError, QueryParameters, reply_with_confirmation,
};
use kuroshio_json::convert_to_exact_json;
use kuroshio_proto::{DatabaseId, InvalidRequest, NodeId, Route};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::database_ranking::{DatabaseRanking, RankingQuery};
use crate::forced_recovery::force_recovery;
use crate::node::Node;
use crate::status::{ClusterStatus, NodeStatus};

type StatusResult = Result<Json<NodeStatus>, HttpError>;
type TopologyResult = Result<Json<serde_json::Value>, HttpError>;

/// The body of `POST /v1/cluster/select-copy`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CopySelection {
    database: String,
    shard: String,
    /// A decimal number, which exceeds the integers of JavaScript.
    database_id: Option<String>,
}

pub(crate) fn build_admin_routes(node: Arc<Node>) -> Router {
    Router::new()
        .route("/v1/node/status", get(get_status))
        .route(FORCE_RECOVERY_PATH, post(force_recovery))
        .route("/v1/node/faults", put(inject_faults))
        .route("/v1/cluster", get(get_topology).post(change_membership))
        .route("/v1/cluster/confirm", post(confirm_copies))
        .route("/v1/cluster/finalize", post(finalize_upgrade))
        .route("/v1/cluster/regions/{name}/databases", get(get_region_databases))
        .route("/v1/cluster/select-copy", post(select_copy))
        .route("/v1/cluster/status", get(get_cluster_status))
        .route(DATABASE_RANKING_PATH, get(get_database_ranking))
        .with_state(node)
}

pub(crate) fn parse_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, InvalidRequest> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    serde_json::from_slice(body).map_err(|error| InvalidRequest::new(error.to_string()))
}

async fn get_status(State(node): State<Arc<Node>>) -> StatusResult {
    Ok(Json(node.collect_status()))
}

async fn get_cluster_status(State(node): State<Arc<Node>>) -> Json<Arc<ClusterStatus>> {
    Json(node.survey_cluster().await)
}

async fn get_database_ranking(
    State(node): State<Arc<Node>>,
    QueryParameters(query): QueryParameters<RankingQuery>,
) -> Result<Json<Arc<DatabaseRanking>>, HttpError> {
    query.validate_limits()?;
    Ok(Json(node.survey_databases(query).await))
}

async fn inject_faults(node: State<Arc<Node>>, body: Bytes) -> StatusResult {
    node.inject_faults(&parse_body(&body)?)?;
    get_status(node).await
}

async fn get_topology(node: State<Arc<Node>>) -> TopologyResult {
    Ok(Json(convert_to_exact_json(&node.get_catalog().fetch_topology().await?)))
}

async fn confirm_copies(node: State<Arc<Node>>) -> Result<Response, HttpError> {
    let mut names = node.get_catalog().confirm_copies().await?;
    if names.is_empty() {
        names = node.record_admin_tokens().await?;
    }
    Ok(reply_with_confirmation(names, |_| ()))
}

async fn finalize_upgrade(node: State<Arc<Node>>) -> Result<Json<Finalization>, HttpError> {
    Ok(Json(node.get_catalog().finalize_upgrade().await?))
}

async fn get_region_databases(
    node: State<Arc<Node>>,
    Path(name): Path<String>,
) -> Result<Json<RegionDatabases>, HttpError> {
    Ok(Json(node.get_catalog().fetch_region_databases(&name).await?))
}

async fn change_membership(node: State<Arc<Node>>, body: Bytes) -> TopologyResult {
    Ok(Json(convert_to_exact_json(&node.get_catalog().change_membership(&parse_body(&body)?).await?)))
}

async fn select_copy(node: State<Arc<Node>>, body: Bytes) -> Result<Json<serde_json::Value>, HttpError> {
    let (CopySelection { database, shard, database_id }, catalog) = (parse_body(&body)?, node.get_catalog());
    let id = catalog.get_topology().shards.keys().copied().find(|id| id.to_string() == shard);
    let id =
        id.ok_or_else(|| InvalidRequest::new(format!("shard is {shard:?}, expected the id of a shard")))?;
    match database_id {
        None => catalog.select_copy(&database, id).await?,
        Some(text) => {
            let build_error =
                |_| InvalidRequest::new(format!("database_id is {text:?}, expected a decimal number"));
            let route = Route { shard: id, database: DatabaseId(text.parse().map_err(build_error)?) };
            catalog.adopt_database(&database, route).await?
        }
    }
    Ok(Json(serde_json::json!({})))
}

impl Node {
    /// Returns the ids of the nodes with `names`, which are the value of the request's `field`.
    pub(crate) fn find_nodes(&self, field: &str, names: &[String]) -> Result<Vec<NodeId>, InvalidRequest> {
        let topology = self.get_catalog().get_topology();
        let find_node = |name: &String| {
            topology.find_node(name).map(|record| record.spec.id).ok_or_else(|| {
                InvalidRequest::new(format!("{field} contains {name:?}, expected the name of a node"))
            })
        };
        names.iter().map(find_node).collect()
    }
}
