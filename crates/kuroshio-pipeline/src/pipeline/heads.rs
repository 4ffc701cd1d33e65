//! Answers [`Operation::ListHeads`](kuroshio_proto::Operation::ListHeads) from memory, so an idle database is not loaded.

use bytes::Bytes;
use kuroshio_proto::{DatabaseHead, DatabaseId, ProtocolVersion, Response, UnknownReason};

use super::Pipeline;
use crate::gate::{Waiter, encode_result, encode_unknown};

/// A `ListHeads` that has passed its read barrier.
pub(super) struct HeadQuery {
    pub waiter: Waiter,
    pub databases: Vec<DatabaseId>,
    /// The quorum time before the barrier.
    pub start_time_ms: u64,
}

impl Pipeline {
    pub(super) fn answer_head_queries(&mut self) {
        for query in std::mem::take(&mut self.head_queries) {
            let reply = self.encode_heads(&query);
            self.context.gate.send_reply(query.waiter, reply);
        }
    }

    fn encode_heads(&self, query: &HeadQuery) -> Bytes {
        if !self.is_schedule_complete {
            return encode_unknown(
                UnknownReason::Unavailable,
                "the leader has not read all descriptors".into(),
            );
        }
        // A later commit time can be before an estimate, but not before a confirmed time.
        let time_ms = self.context.quorum_time.confirmed_ms.min(query.start_time_ms);
        let find_head = |id: &DatabaseId| {
            let database = self.databases.get(id);
            let load =
                database.and_then(|database| database.get_load()).or_else(|| self.loads.get(id).copied());
            let head = load?.head?;
            if head.is_deleted() {
                return (self.context.config.cluster_version >= ProtocolVersion::V8).then_some(head);
            }
            let uncommitted_time_ms = database.and_then(|database| database.find_uncommitted_time_ms());
            let min_next_time_ms = uncommitted_time_ms.unwrap_or(u64::MAX).min(time_ms);
            Some(DatabaseHead { min_next_time_ms, ..head })
        };
        encode_result(&Ok(Response::Heads(query.databases.iter().map(find_head).collect())))
    }
}
