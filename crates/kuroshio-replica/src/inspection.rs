//! Decodes log entries for code that examines a replica from outside, such as the simulator.

use bytes::Bytes;
use kuroshio_proto::NodeId;

use crate::entry_log::Entry;
use crate::membership::list_nodes;

/// What a log entry holds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum EntryContent {
    /// The first entry of a term.
    Empty,
    /// An entry of the pipeline, for `Applier`.
    Data(Bytes),
    /// A change of the shard's members.
    Membership {
        /// The nodes of the voters.
        voters: Vec<NodeId>,
        /// Empty unless the membership is joint. A quorum is then a majority of these nodes and a majority of `target`.
        previous_voters: Vec<NodeId>,
        /// The nodes of the learners.
        learners: Vec<NodeId>,
        /// The nodes that should be voters.
        target: Vec<NodeId>,
    },
}

/// Returns the term and the content of the `payload` of a `LogRecord::Entry`, or `None` if it is malformed.
pub fn decode_log_entry(payload: Bytes) -> Option<(u64, EntryContent)> {
    let entry = Some(Entry(payload)).filter(Entry::is_valid)?;
    let content = match entry.decode_membership() {
        Some(membership) => EntryContent::Membership {
            voters: list_nodes(&membership.voters),
            previous_voters: list_nodes(&membership.previous_voters),
            learners: list_nodes(&membership.learners),
            target: membership.target,
        },
        None => entry.get_data().map_or(EntryContent::Empty, EntryContent::Data),
    };
    Some((entry.get_term(), content))
}
