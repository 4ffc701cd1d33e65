//! Collects the status of every node over the links between nodes, for the status page.
//!
//! A survey sends one query to each node and waits for the answers. It involves no shard, so it also works when no
//! quorum exists. One survey runs at a time and its result is reused briefly, so the cost does not grow with the
//! number of viewers, and is zero without any.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kuroshio_proto::NodeId;
use kuroshio_routing::ServiceId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::node::Node;
use crate::status::{ClusterStatus, NodeAnswer, NodeStatus};

/// Covers a handshake and a round trip to the most distant region.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const RESULT_LIFETIME: Duration = Duration::from_secs(1);

/// Each variant holds the survey's random id.
#[derive(Serialize, Deserialize)]
enum SurveyMessage {
    Query(u64),
    Answer(u64, Box<NodeStatus>),
}

#[derive(Default)]
pub(crate) struct StatusSurvey {
    /// The last result and its expiry. The lock is held during a survey.
    result: tokio::sync::Mutex<Option<(Arc<ClusterStatus>, Instant)>>,
    /// The id of the latest survey, and its answers.
    answers: watch::Sender<(u64, BTreeMap<NodeId, NodeStatus>)>,
}

impl Node {
    pub(crate) async fn survey_cluster(&self) -> Arc<ClusterStatus> {
        let mut result = self.survey.result.lock().await;
        if let Some((status, _)) = result.as_ref().filter(|(_, expiry)| Instant::now() < *expiry) {
            return status.clone();
        }
        let (topology, survey_id) = (self.get_catalog().get_topology(), rand::random());
        self.survey.answers.send_replace((survey_id, BTreeMap::from([(self.id, self.collect_status())])));
        for &peer in topology.nodes.keys().filter(|&&peer| peer != self.id) {
            self.send_survey_message(peer, &SurveyMessage::Query(survey_id));
        }
        let mut receiver = self.survey.answers.subscribe();
        let completion =
            receiver.wait_for(|(_, answers)| topology.nodes.keys().all(|id| answers.contains_key(id)));
        // After a timeout, the nodes without an answer are reported as unreachable.
        drop(tokio::time::timeout(ANSWER_TIMEOUT, completion).await);
        let (_, mut answers) = self.survey.answers.send_replace(Default::default());
        let nodes = topology.nodes.iter().map(|(id, node)| {
            let describe_timeout =
                || format!("it did not answer {} within {ANSWER_TIMEOUT:?}", self.config.name);
            let region = topology.get_region_name(id.get_region());
            NodeAnswer::new(node.spec.name.clone(), region, answers.remove(id).ok_or_else(describe_timeout))
        });
        let status =
            Arc::new(ClusterStatus::new(topology.regions.values().cloned().collect(), nodes.collect()));
        *result = Some((status.clone(), Instant::now() + RESULT_LIFETIME));
        status
    }

    pub(crate) fn handle_survey_message(&self, sender: NodeId, message: &[u8]) {
        match serde_json::from_slice(message) {
            Ok(SurveyMessage::Query(survey_id)) => {
                self.send_survey_message(
                    sender,
                    &SurveyMessage::Answer(survey_id, Box::new(self.collect_status())),
                );
            }
            Ok(SurveyMessage::Answer(survey_id, status)) => {
                self.survey.answers.send_modify(|(latest_id, answers)| {
                    answers.extend((survey_id == *latest_id).then_some((sender, *status)));
                })
            }
            Err(error) => tracing::warn!(%sender, %error, "dropping a malformed status message"),
        }
    }

    fn send_survey_message(&self, peer: NodeId, message: &SurveyMessage) {
        let payload = serde_json::to_vec(message).expect("every map key is a string");
        self.send_service_message(peer, ServiceId::Status, &payload);
    }
}
