//! Collects the status of every node, and the use of the databases, over the links between nodes.
//!
//! A survey sends one query to each node and waits for the answers. It involves no shard, so it also works when no
//! quorum exists. Equal requests share one survey and its result is reused briefly, so the cost grows only with
//! the number of different searches, and is zero without any.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kuroshio_proto::{DatabaseId, NodeId, Route};
use kuroshio_routing::ServiceId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout_at};

use crate::database_ranking::{DatabaseRanking, RankingQuery};
use crate::database_usage::DatabaseUsage;
use crate::node::Node;
use crate::status::{ClusterStatus, NodeAnswer, NodeStatus};

/// Covers a handshake and a round trip to the most distant region.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const RESULT_LIFETIME: Duration = Duration::from_secs(1);
/// The concurrent surveys of one kind. A ranking makes every node pass over all databases.
const MAX_SURVEY_COUNT: usize = 16;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum SurveyQuery {
    Status,
    Candidates(RankingQuery),
    Usages(Vec<Route>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SurveyAnswer {
    Status(Box<NodeStatus>),
    Candidates(Vec<(DatabaseId, f64)>),
    Usages(Vec<DatabaseUsage>),
}

/// Each variant holds the survey's random id.
#[derive(Serialize, Deserialize)]
enum SurveyMessage {
    Query(u64, SurveyQuery),
    Answer(u64, SurveyAnswer),
}

/// A result with its expiry. The lock is held during its survey.
type CacheEntry<T> = Arc<tokio::sync::Mutex<Option<(Arc<T>, Instant)>>>;

/// The recent results and the running surveys, by their parameters.
struct ResultCache<P, T> {
    entries: Mutex<Vec<(P, CacheEntry<T>)>>,
    survey_permits: Semaphore,
}

impl<P, T> Default for ResultCache<P, T> {
    fn default() -> Self {
        Self { entries: Mutex::default(), survey_permits: Semaphore::new(MAX_SURVEY_COUNT) }
    }
}

fn get_current_result<T>(entry: &Option<(Arc<T>, Instant)>) -> Option<Arc<T>> {
    entry.as_ref().filter(|(_, expiry)| Instant::now() < *expiry).map(|(result, _)| result.clone())
}

impl<P: PartialEq, T> ResultCache<P, T> {
    /// Returns the entry of `parameters`, and removes those that have neither a caller nor a current result.
    fn get_entry(&self, parameters: P) -> CacheEntry<T> {
        let mut entries = self.entries.lock();
        entries.retain_mut(|(_, entry)| {
            Arc::get_mut(entry).is_none_or(|entry| get_current_result(entry.get_mut()).is_some())
        });
        let index = entries.iter().position(|entry| entry.0 == parameters).unwrap_or_else(|| {
            entries.push((parameters, CacheEntry::default()));
            entries.len() - 1
        });
        entries[index].1.clone()
    }

    async fn fetch_result(&self, parameters: P, survey: impl Future<Output = T>) -> Arc<T> {
        let mut entry = self.get_entry(parameters).lock_owned().await;
        if let Some(result) = get_current_result(&entry) {
            return result;
        }
        let _permit = self.survey_permits.acquire().await.expect("the semaphore is never closed");
        let result = Arc::new(survey.await);
        *entry = Some((result.clone(), Instant::now() + RESULT_LIFETIME));
        result
    }
}

#[derive(Default)]
pub(crate) struct StatusSurvey {
    status: ResultCache<(), ClusterStatus>,
    ranking: ResultCache<RankingQuery, DatabaseRanking>,
    /// By the id of their survey.
    answer_senders: Mutex<BTreeMap<u64, mpsc::UnboundedSender<(NodeId, SurveyAnswer)>>>,
}

impl Node {
    pub(crate) async fn survey_cluster(&self) -> Arc<ClusterStatus> {
        self.survey.status.fetch_result((), self.collect_statuses()).await
    }

    pub(crate) async fn survey_databases(&self, query: RankingQuery) -> Arc<DatabaseRanking> {
        self.survey.ranking.fetch_result(query.clone(), self.rank_databases(&query)).await
    }

    pub(crate) async fn collect_statuses(&self) -> ClusterStatus {
        let topology = self.get_catalog().get_topology();
        let mut answers = self.ask_nodes(topology.nodes.keys().copied().collect(), SurveyQuery::Status).await;
        let nodes = topology.nodes.iter().map(|(id, node)| {
            let result = match answers.remove(id) {
                Some(SurveyAnswer::Status(status)) => Ok(*status),
                _ => Err(format!("it did not answer {} within {ANSWER_TIMEOUT:?}", self.config.name)),
            };
            NodeAnswer::new(node.spec.name.clone(), topology.get_region_name(id.get_region()), result)
        });
        ClusterStatus::new(topology.regions.values().cloned().collect(), nodes.collect())
    }

    /// Returns the answers of those `nodes` that answer within the timeout.
    pub(crate) async fn ask_nodes(
        &self,
        nodes: BTreeSet<NodeId>,
        query: SurveyQuery,
    ) -> BTreeMap<NodeId, SurveyAnswer> {
        let ((sender, mut receiver), survey_id) = (mpsc::unbounded_channel(), rand::random());
        {
            let mut senders = self.survey.answer_senders.lock();
            senders.retain(|_, sender| !sender.is_closed());
            senders.insert(survey_id, sender);
        }
        nodes
            .iter()
            .for_each(|&node| self.send_survey_message(node, SurveyMessage::Query(survey_id, query.clone())));
        let (deadline, mut answers) = (Instant::now() + ANSWER_TIMEOUT, BTreeMap::new());
        while answers.len() < nodes.len()
            && let Ok(answer @ Some(_)) = timeout_at(deadline, receiver.recv()).await
        {
            answers.extend(answer);
        }
        answers
    }

    /// Runs `work` outside the event loops, because it passes over all databases.
    pub(crate) async fn run_in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let node = self.share_node();
        tokio::task::spawn_blocking(move || work(&node)).await.expect("a panic ends the process")
    }

    pub(crate) fn handle_survey_message(&self, sender: NodeId, message: &[u8]) {
        match serde_json::from_slice(message) {
            Ok(message) => self.dispatch_survey_message(sender, message),
            Err(error) => tracing::warn!(%sender, %error, "dropping a malformed status message"),
        }
    }

    fn dispatch_survey_message(&self, sender: NodeId, message: SurveyMessage) {
        match message {
            SurveyMessage::Query(survey_id, query) => {
                let node = self.share_node();
                tokio::spawn(async move {
                    node.send_survey_message(
                        sender,
                        SurveyMessage::Answer(survey_id, node.answer_survey(query).await),
                    )
                });
            }
            SurveyMessage::Answer(survey_id, answer) => {
                if let Some(answer_sender) = self.survey.answer_senders.lock().get(&survey_id) {
                    // The receiver is gone after its timeout.
                    drop(answer_sender.send((sender, answer)));
                }
            }
        }
    }

    async fn answer_survey(&self, query: SurveyQuery) -> SurveyAnswer {
        match query {
            SurveyQuery::Status => SurveyAnswer::Status(Box::new(self.collect_status())),
            SurveyQuery::Candidates(query) => SurveyAnswer::Candidates(
                self.run_in_background(move |node| node.list_candidates(&query)).await,
            ),
            SurveyQuery::Usages(routes) => {
                SurveyAnswer::Usages(self.run_in_background(move |node| node.list_usages(&routes)).await)
            }
        }
    }

    fn send_survey_message(&self, peer: NodeId, message: SurveyMessage) {
        if peer == self.id {
            return self.dispatch_survey_message(peer, message);
        }
        let payload = serde_json::to_vec(&message).expect("every map key is a string or an integer");
        self.send_service_message(peer, ServiceId::Status, &payload);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn different_surveys_run_concurrently_and_equal_ones_share_a_result() {
        let (cache, start_time, survey_count) = (ResultCache::default(), Instant::now(), Mutex::new(0));
        let fetch_result = |parameter: usize| {
            let survey_count = &survey_count;
            cache.fetch_result(parameter, async move {
                *survey_count.lock() += 1;
                tokio::time::sleep(ANSWER_TIMEOUT).await;
                parameter
            })
        };
        let results = join_all((0..12).map(|index| fetch_result(index % 6))).await;
        assert!(results.iter().enumerate().all(|(index, result)| **result == index % 6));
        assert_eq!((start_time.elapsed(), *survey_count.lock()), (ANSWER_TIMEOUT, 6));
        tokio::time::sleep(RESULT_LIFETIME).await;
        fetch_result(0).await;
        assert_eq!((cache.entries.lock().len(), *survey_count.lock()), (1, 7));
    }
}
