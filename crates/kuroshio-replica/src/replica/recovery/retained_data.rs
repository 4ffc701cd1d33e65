//! Keeps the data of a replica that another history has retired after an override, because that history may lack its commits.
//!
//! Only a leader of that history ends that: it admits the replica, or confirms that it has the replica's whole log.
//! Otherwise the data stays until the operator erases it.

use kuroshio_proto::{NodeId, ProtocolVersion};

use crate::Replica;
use crate::entry_log::EntryPosition;
use crate::membership::Address;
use crate::message::Body;

impl Replica {
    pub(in crate::replica) fn retains_overridden_data(&self) -> bool {
        self.context.history.overridden.is_some()
            && self.context.history.committed.find_member(self.context.raft.id).is_none()
            && self.context.get_last_position().index > 0
            && !self.context.store.is_installing
    }

    pub(in crate::replica) fn send_history_query(&mut self, node: NodeId) {
        let (committed, last) = (&self.context.history.committed, self.context.get_last_position());
        if self.retains_overridden_data()
            && committed.excludes_node(self.context.config.node)
            && self.context.config.pipeline.cluster_version >= ProtocolVersion::V8
        {
            let query = Body::HistoryQuery { generation: committed.get_generation(), last };
            self.context.outbox.send_to_node(node, self.context.raft.term, &query);
        }
    }

    pub(in crate::replica) fn handle_history_query(
        &mut self,
        sender: Address,
        generation: u64,
        last: EntryPosition,
    ) {
        if self.role.is_leader()
            && generation == self.context.history.committed.get_generation()
            && last <= self.context.get_commit_position()
            && !self.context.lacks_second_voter()
            && !self.context.lacks_position(last)
        {
            self.context.outbox.send_message(sender, self.context.raft.term, &Body::HistoryConfirmation);
        }
    }
}
