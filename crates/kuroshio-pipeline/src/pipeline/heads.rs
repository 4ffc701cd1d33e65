//! Answers each [`HeadRequest`] from memory, so an idle database is loaded only to store its closure.

use kuroshio_proto::{
    BackupPass, DatabaseHead, DatabaseId, REVISIONS_PER_INCARNATION, Response, UnknownReason,
};
use kuroshio_state::result_meter::encode_result;

use super::Pipeline;
use crate::gate::{HeadRequest, Waiter, encode_closure, encode_unknown};

/// A request that has passed its read barrier.
pub(super) struct HeadQuery {
    pub waiter: Waiter,
    pub request: Box<HeadRequest>,
    /// The quorum time before the barrier.
    pub start_time_ms: u64,
}

impl Pipeline {
    pub(super) fn answer_head_queries(&mut self) {
        for HeadQuery { waiter, request, start_time_ms } in std::mem::take(&mut self.head_queries) {
            let reply = match *request {
                _ if !self.is_schedule_complete => encode_unknown(
                    UnknownReason::Unavailable,
                    "the leader has not read all descriptors".into(),
                ),
                HeadRequest::List(databases, pass) => {
                    encode_result(&Ok(self.list_heads(&databases, pass, start_time_ms)))
                }
                HeadRequest::Close { database, name, revision } => {
                    self.close_database(database, &name, revision, waiter);
                    continue;
                }
            };
            self.context.gate.send_reply(waiter, reply);
        }
    }

    fn find_head(&self, id: DatabaseId) -> Option<DatabaseHead> {
        let load = self.databases.get(&id).and_then(|database| database.get_load());
        load.or_else(|| self.loads.get(&id).copied())?.head
    }

    fn list_heads(
        &mut self,
        databases: &[DatabaseId],
        pass: Option<BackupPass>,
        start_time_ms: u64,
    ) -> Response {
        // A later commit time can be before an estimate, but not before a confirmed time.
        let time_ms = self.context.quorum_time.confirmed_ms.min(start_time_ms);
        let build_head = |id: &DatabaseId| {
            let head = self.find_head(*id)?;
            if head.is_deleted() {
                return Some(head);
            }
            let uncommitted_time_ms =
                self.databases.get(id).and_then(|database| database.find_uncommitted_time_ms());
            let min_next_time_ms = uncommitted_time_ms.unwrap_or(u64::MAX).min(time_ms);
            Some(DatabaseHead { min_next_time_ms, ..head })
        };
        let heads: Vec<_> = databases.iter().map(build_head).collect();
        let Some(pass) = pass else { return Response::Heads(heads) };
        let sequences = (databases.iter().zip(&heads))
            .filter_map(|(&id, head)| Some((id, head.filter(|head| !head.is_deleted())?.position.sequence)));
        let closed_databases =
            self.context.backup_leases.renew_leases(&pass, sequences, self.context.now.monotonic_us);
        Response::FollowedHeads { heads, closed_databases }
    }

    /// Tells `waiter` whether no backup with a lease lacks a commit of the database.
    fn close_database(&mut self, id: DatabaseId, name: &str, revision: u64, waiter: Waiter) {
        let revisions = revision - revision % REVISIONS_PER_INCARNATION..=revision;
        let now_us = self.context.now.monotonic_us;
        let is_stored = match self.find_head(id) {
            // The caller learns the next shard of a database that has departed.
            None => !self.context.backup_leases.may_lack_lease(id, now_us),
            Some(head) if head.is_deleted() || !revisions.contains(&head.revision) => true,
            Some(head) => {
                let stamped_sequence =
                    self.databases.get(&id).map_or(0, |database| database.get_stamped_sequence());
                let last_sequence = head.position.sequence.max(stamped_sequence);
                let is_stored = self.context.backup_leases.close_database(id, name, last_sequence, now_us);
                match self.context.backup_leases.get_closure_start_us(id, now_us) {
                    Some(_) if is_stored => {
                        let (database, context) = self.wake_database(id);
                        return database.store_closure(last_sequence, waiter, context);
                    }
                    Some(start_us) => {
                        let reply = encode_result(&Ok(Response::PendingClosure { start_us }));
                        return self.context.gate.send_reply(waiter, reply);
                    }
                    None => is_stored,
                }
            }
        };
        self.context.gate.send_reply(waiter, encode_closure(is_stored));
    }
}
