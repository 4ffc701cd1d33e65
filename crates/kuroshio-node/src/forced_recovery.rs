//! `POST /v1/node/force-recovery`: the conditions under which a node passes an override to its replicas.
//!
//! An override can discard commits and make the node grant its own token leases. So it needs more than a token that an old
//! image of the machine accepts: a token lease, which the gateway checks, or a proof that the caller has the node's key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use bytes::Bytes;
use kuroshio_core::ShardInput;
use kuroshio_gateway::{HttpError, NODE_PROOF_HEADER};
use kuroshio_proto::{InvalidRequest, NodeId, ShardId, Unknown, UnknownReason};
use ring::hmac;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};

use crate::admin::parse_body;
use crate::node::Node;
use crate::status::NodeStatus;
use crate::status_survey::SurveyQuery;

/// What the proof of a request for a status covers in place of a body. No override has this body.
pub const INSPECTION_MESSAGE: &[u8] = b"status";

/// The body of `POST /v1/node/force-recovery`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForcedRecovery {
    /// The names of the nodes for which this node's replicas stop waiting.
    pub absent_nodes: Vec<String>,
    /// Whether replicas continue although they are known to lack commits.
    #[serde(default)]
    pub accept_data_loss: bool,
    /// The shards to which the override applies, or all.
    #[serde(default, deserialize_with = "deserialize_shards", skip_serializing_if = "Option::is_none")]
    pub shards: Option<Vec<String>>,
    /// Whether replicas that are no voters continue their shards instead, if those have no voter left.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub replace_voters: bool,
    /// Whether leaders that have lost commits serve reads until the catalog answers, instead of the override.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_catalog_lost: bool,
}

/// Refuses `null`, which would select all shards.
fn deserialize_shards<'de, D: serde::Deserializer<'de>>(input: D) -> Result<Option<Vec<String>>, D::Error> {
    Vec::deserialize(input).map(Some)
}

/// The private key of a node's `[peer_tls]`, as the key of an HMAC.
pub struct NodeProofKey(hmac::Key);

impl NodeProofKey {
    /// Parses the text of the key file.
    pub fn from_pem(key_pem: &str) -> Result<Self> {
        let key = PrivateKeyDer::from_pem_slice(key_pem.as_bytes())?;
        Ok(Self(hmac::Key::new(hmac::HMAC_SHA256, key.secret_der())))
    }

    /// Returns the value of the proof's header for `body`. Only the process with `override_nonce` accepts it.
    pub fn compute_proof(&self, override_nonce: &str, body: &[u8]) -> String {
        hex::encode(hmac::sign(&self.0, &[override_nonce.as_bytes(), body].concat()))
    }

    fn verify_proof(&self, override_nonce: &str, body: &[u8], proof: &[u8]) -> bool {
        let message = [override_nonce.as_bytes(), body].concat();
        hex::decode(proof).is_ok_and(|tag| hmac::verify(&self.0, &message, &tag).is_ok())
    }
}

pub(crate) async fn force_recovery(
    node: State<Arc<Node>>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Json<NodeStatus>, HttpError> {
    // Without the header, the gateway has required a token lease.
    if let Some(proof) = headers.get(NODE_PROOF_HEADER) {
        node.require_valid_proof(&body, proof.as_bytes())?;
    }
    let ForcedRecovery { absent_nodes, accept_data_loss, shards, replace_voters, is_catalog_lost } =
        parse_body(&body)?;
    for (name, is_set) in [("replace_voters", replace_voters), ("is_catalog_lost", is_catalog_lost)] {
        if is_set && !accept_data_loss {
            return Err(
                InvalidRequest::new(format!("accept_data_loss is false, expected true with {name}")).into()
            );
        }
    }
    if accept_data_loss && shards.is_none() {
        return Err(InvalidRequest::new("shards is missing, expected it with accept_data_loss").into());
    }
    let absent_ids = node.find_absent_nodes(&absent_nodes)?;
    node.require_no_answer(&absent_ids).await?;
    if is_catalog_lost {
        node.permit_unconfirmed_reads(&shards.unwrap_or_default()).await;
        return Ok(Json(node.collect_status()));
    }
    tracing::warn!(?absent_nodes, accept_data_loss, ?shards, "the operator overrides the restart rule");
    node.broadcast_shard_input(|| {
        let (absent_ids, shards) = (absent_ids.clone(), shards.clone());
        ShardInput::from_call(move |replica, now| {
            if shards.is_some_and(|shards| !shards.contains(&replica.get_shard().to_string())) {
                return;
            }
            if replace_voters {
                replica.replace_lost_voters(now, &absent_ids);
            } else if accept_data_loss {
                replica.accept_data_loss(now, &absent_ids);
            } else {
                replica.force_recovery(now, &absent_ids);
            }
        })
    });
    Ok(Json(node.collect_status()))
}

impl Node {
    pub(crate) fn require_valid_proof(&self, body: &[u8], proof: &[u8]) -> Result<(), Unknown> {
        let key = NodeProofKey::from_pem(&self.credentials.get_peer_credentials().key_pem);
        if key.is_ok_and(|key| key.verify_proof(&self.override_nonce, body, proof)) {
            return Ok(());
        }
        let message = format!(
            "{NODE_PROOF_HEADER} is invalid, expected a proof from this node's current key and override_nonce; if \
             the node has missed a rotation, distribute its files first"
        );
        Err(Unknown::new(UnknownReason::PermissionDenied, message))
    }

    /// A replica may wait for a node that is later than this copy of the catalog. The status names that one by its id.
    fn find_absent_nodes(&self, names: &[String]) -> Result<Vec<NodeId>, InvalidRequest> {
        let reports = self.core.list_shard_reports();
        let awaited_nodes = reports.values().flat_map(|report| report.status.waiting_for.iter().copied());
        let mut nodes: Vec<_> = awaited_nodes.filter(|node| names.contains(&node.to_string())).collect();
        let is_id = |name: &String| nodes.iter().any(|node| node.to_string() == *name);
        let other_names: Vec<_> = names.iter().filter(|name| !is_id(name)).cloned().collect();
        nodes.extend(self.find_nodes("absent_nodes", &other_names)?);
        Ok(nodes)
    }

    /// Lets the leaders of `shards` serve reads of the databases that this node's copy of the catalog routes to them. It omits
    /// one that is moving to a shard of which a node answers, because that copy may be active.
    async fn permit_unconfirmed_reads(&self, shards: &[String]) {
        tracing::warn!(?shards, "the operator declares the catalog lost");
        let mut databases = BTreeMap::<ShardId, Vec<_>>::new();
        self.get_catalog().visit_databases(|record| {
            let target = record.move_target.map(|target| target.shard);
            databases.entry(record.route.shard).or_default().push((record.route.database, target));
        });
        databases.retain(|shard, _| shards.contains(&shard.to_string()));
        let topology = self.get_catalog().get_topology();
        let list_nodes = |target: Option<ShardId>| {
            target.map_or_else(Vec::new, |shard| topology.list_replica_peers(shard, None))
        };
        let target_nodes = databases.values().flatten().flat_map(|&(_, target)| list_nodes(target));
        let answers = self.ask_nodes(target_nodes.collect(), SurveyQuery::Status).await;
        let is_running = |node: &NodeId| *node == self.id || answers.contains_key(node);
        for shard in
            self.core.list_shard_reports().into_keys().filter(|shard| shards.contains(&shard.to_string()))
        {
            let ids: BTreeSet<_> = (databases.remove(&shard).into_iter().flatten())
                .filter_map(|(id, target)| (!list_nodes(target).iter().any(is_running)).then_some(id))
                .collect();
            let call = ShardInput::from_call(move |replica, _| replica.permit_unconfirmed_reads(ids));
            self.update_core(|core, _, outputs| core.send_shard_input(shard, call, outputs));
        }
    }

    /// Queries `absent_nodes`, and fails if one answers. It may have a quorum, or commits that this node lacks.
    async fn require_no_answer(&self, absent_nodes: &[NodeId]) -> Result<(), Unknown> {
        let answers = self.ask_nodes(absent_nodes.iter().copied().collect(), SurveyQuery::Status).await;
        let Some(&node) = answers.keys().next() else { return Ok(()) };
        let name = self.get_catalog().get_topology().get_node_name(node);
        let message = format!("absent_nodes contains {name:?}, which answers; expected a node that is down");
        Err(Unknown::new(UnknownReason::Conflict, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn null_does_not_select_all_shards() {
        let parse_request = serde_json::from_str::<ForcedRecovery>;
        assert!(parse_request(r#"{"absent_nodes": []}"#).unwrap().shards.is_none());
        assert!(parse_request(r#"{"absent_nodes": [], "shards": null}"#).is_err());
    }
}
