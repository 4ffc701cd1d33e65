//! The true history of one shard: its committed entries, its memberships, and its state after each entry.

use bytes::Bytes;
use foldhash::HashMap;
use kuroshio_proto::{
    DatabaseId, EntryPosition, NodeId, OperationResult, ReadRequest, ReadResponse, Response, Route, ShardId,
};
use kuroshio_replica::{EntryContent, decode_log_entry};
use kuroshio_state::{list_move_statuses, list_request_sizes, list_written_deadlines};
use kuroshio_storage::{StateStore, StoreSnapshot};

use super::moves::MoveBatch;
use super::partitions::BufferBatch;
use super::reference::{ReferenceState, compute_checksum};
use crate::node::ProcessId;

struct CommittedEntry {
    payload: Bytes,
    /// The checksum of the state after the entry.
    checksum: u64,
}

/// A membership entry that may still commit.
struct Proposal {
    term: u64,
    index: u64,
    voters: Vec<NodeId>,
    learners: Vec<NodeId>,
    voter_sets: Vec<Vec<NodeId>>,
}

pub(crate) struct ShardAudit {
    shard: ShardId,
    /// The voters, the learners and the target of the last committed membership.
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    pub target: Vec<NodeId>,
    /// The result of `list_voter_sets` for that membership.
    voter_sets: Vec<Vec<NodeId>>,
    /// The nodes that have ever been the only voter.
    pub sole_voters: Vec<NodeId>,
    proposals: Vec<Proposal>,
    /// By index. Index 0 holds the empty state.
    committed_entries: Vec<CommittedEntry>,
    /// By term and index: the payload, and the nodes that have synced it.
    durable_entries: HashMap<(u64, u64), (Bytes, Vec<NodeId>)>,
    /// The process that sequenced in each term, and the highest index that it has proposed.
    sequencers: HashMap<u64, (ProcessId, u64)>,
    commit_position: EntryPosition,
    reference: ReferenceState,
    /// A lower bound of the committed sequence number of each database.
    known_sequences: HashMap<DatabaseId, u64>,
    /// The database, the sequence number and the deadline of each committed row that expires.
    pub written_deadlines: Vec<(DatabaseId, u64, u64)>,
    /// The committed batches that the audit of moves has yet to take.
    pub move_batches: Vec<MoveBatch>,
    /// The same for the audit of partitions.
    pub(super) buffer_batches: Vec<BufferBatch>,
    /// Whether the run has left the fault model. The shard may then have several histories, and nothing is checked.
    pub is_ended: bool,
}

fn decode_entry(index: u64, payload: Bytes) -> (u64, EntryContent) {
    decode_log_entry(payload).unwrap_or_else(|| panic!("the log entry at index {index} is malformed"))
}

/// Returns the sets of which a quorum needs a majority: one, or two if `content` is a joint membership.
pub(crate) fn list_voter_sets(content: &EntryContent) -> Vec<Vec<NodeId>> {
    let EntryContent::Membership { voters, previous_voters, target, .. } = content else { return Vec::new() };
    if previous_voters.is_empty() {
        vec![voters.clone()]
    } else {
        vec![previous_voters.clone(), target.clone()]
    }
}

impl ShardAudit {
    pub fn has_tenant_commit(&self) -> bool {
        self.known_sequences.keys().any(|database| !database.is_system())
    }

    /// Iterates over the tenants' databases that have had a sequence number here.
    pub fn iter_used_databases(&self) -> impl Iterator<Item = DatabaseId> {
        let sequences = self.known_sequences.iter();
        sequences
            .filter(|&(database, &sequence)| !database.is_system() && sequence > 0)
            .map(|(&database, _)| database)
    }

    pub fn new(shard: ShardId, founders: Vec<NodeId>) -> Self {
        Self {
            shard,
            sole_voters: if founders.len() == 1 { founders.clone() } else { Vec::new() },
            voters: founders.clone(),
            learners: Vec::new(),
            voter_sets: vec![founders.clone()],
            target: founders,
            proposals: Vec::new(),
            committed_entries: vec![CommittedEntry { payload: Bytes::new(), checksum: 0 }],
            durable_entries: HashMap::default(),
            sequencers: HashMap::default(),
            commit_position: EntryPosition::default(),
            reference: ReferenceState::new(shard),
            known_sequences: HashMap::default(),
            written_deadlines: Vec::new(),
            move_batches: Vec::new(),
            buffer_batches: Vec::new(),
            is_ended: false,
        }
    }

    pub fn get_commit_index(&self) -> u64 {
        self.committed_entries.len() as u64 - 1
    }

    /// Returns whether the entry at `position` is committed.
    pub fn is_committed(&self, EntryPosition { term, index }: EntryPosition) -> bool {
        let entry = self.committed_entries.get(index as usize);
        entry.is_some_and(|entry| index == 0 || decode_entry(index, entry.payload.clone()).0 == term)
    }

    /// Iterates over the voter sets of the committed membership and of each proposal that may still commit.
    fn iter_memberships(&self) -> impl Iterator<Item = &Vec<Vec<NodeId>>> {
        self.proposals.iter().map(|proposal| &proposal.voter_sets).chain([&self.voter_sets])
    }

    /// Iterates over every set of voters of which a quorum may need a majority.
    pub fn iter_voter_sets(&self) -> impl Iterator<Item = &[NodeId]> {
        self.iter_memberships().flatten().map(Vec::as_slice)
    }

    /// Returns whether the committed membership, or a proposal that may still commit, has two voters and `node` as a learner.
    pub fn is_learner_of_two_voters(&self, node: NodeId) -> bool {
        let proposals = self.proposals.iter().map(|proposal| (&proposal.voters, &proposal.learners));
        let mut memberships = proposals.chain([(&self.voters, &self.learners)]);
        memberships.any(|(voters, learners)| voters.len() == 2 && learners.contains(&node))
    }

    /// Records an entry that `process` has queued for its log. The first to do so is its author.
    pub fn record_appended_entry(&mut self, process: ProcessId, index: u64, payload: Bytes) {
        if self.is_ended {
            return;
        }
        let (term, content) = decode_entry(index, payload);
        let voter_sets = list_voter_sets(&content);
        match content {
            EntryContent::Data(_) => {
                let (sequencer, last_index) = self.sequencers.entry(term).or_insert((process, index));
                assert!(
                    index <= *last_index || *sequencer == process,
                    "unique stamps: {sequencer:?} and {process:?} both sequence in term {term} of shard {}",
                    self.shard
                );
                *last_index = index.max(*last_index);
            }
            EntryContent::Membership { voters, learners, .. } if index > self.get_commit_index() => {
                if voters.len() == 1 {
                    self.sole_voters.push(voters[0]);
                }
                self.proposals.push(Proposal { term, index, voters, learners, voter_sets });
            }
            _ => {}
        }
    }

    pub fn record_durable_entry(&mut self, node: NodeId, index: u64, payload: Bytes) {
        if self.is_ended {
            return;
        }
        let (term, _) = decode_entry(index, payload.clone());
        let (first_payload, nodes) =
            self.durable_entries.entry((term, index)).or_insert((payload.clone(), Vec::new()));
        assert!(
            *first_payload == payload,
            "unique stamps: shard {} has two durable entries with term {term} and index {index}",
            self.shard
        );
        nodes.push(node);
    }

    /// Records that a replica regards `payload` as committed at `index`.
    pub fn record_commit(&mut self, index: u64, payload: Bytes) {
        let (shard, (term, content)) = (self.shard, decode_entry(index, payload.clone()));
        if let Some(committed) = self.committed_entries.get(index as usize) {
            assert!(
                committed.payload == payload,
                "committed prefix: shard {shard} commits an entry of term {term} at index {index}, expected term {}",
                decode_entry(index, committed.payload.clone()).0
            );
            return;
        }
        assert_eq!(index, self.get_commit_index() + 1, "committed prefix: shard {shard} skips an index");

        let holders = self.durable_entries.get(&(term, index)).map_or(&[][..], |(_, nodes)| nodes);
        let has_majority = |voters: &Vec<NodeId>| {
            2 * voters.iter().filter(|voter| holders.contains(voter)).count() > voters.len()
        };
        assert!(
            self.iter_memberships().any(|voter_sets| voter_sets.iter().all(has_majority)),
            "quorum durability: shard {shard} commits index {index}, which {holders:?} of {:?} have synced",
            self.voters
        );
        self.proposals.retain(|proposal| proposal.index > index && proposal.term >= term);
        let previous = std::mem::replace(&mut self.commit_position, EntryPosition { term, index });
        self.reference
            .apply_boundary(previous, self.commit_position)
            .expect("the reference store has no fault");

        let voter_sets = list_voter_sets(&content);
        match content {
            EntryContent::Empty => {}
            EntryContent::Membership { voters, learners, target, .. } => {
                self.voter_sets = voter_sets;
                (self.voters, self.learners, self.target) = (voters, learners, target);
            }
            EntryContent::Data(data) => {
                self.reference
                    .apply_entry(term, data.clone())
                    .unwrap_or_else(|error| panic!("unique stamps: index {index} does not apply: {error}"));
                self.written_deadlines.extend(list_written_deadlines(&data).expect("the entry applies"));
                let take_state = || self.reference.store.take_snapshot();
                self.buffer_batches.extend(BufferBatch::list_batches(shard, &data, take_state));
                for (database, status) in list_move_statuses(&data).expect("the entry applies") {
                    let (route, state) = (Route { shard, database }, self.reference.store.take_snapshot());
                    self.move_batches.push(MoveBatch { route, status, state });
                }
            }
        }
        self.committed_entries.push(CommittedEntry { payload, checksum: self.reference.checksum });
    }

    /// Performs the eventual read `request` on the committed state, if this shard serves `database`.
    pub(super) fn read_committed_state(
        &self,
        database: DatabaseId,
        request: ReadRequest,
    ) -> Option<ReadResponse> {
        self.reference.read_database(database, request)
    }

    /// Checks that the reply of a replica about `database` depends on committed sequence numbers only.
    pub fn check_visibility(&mut self, database: DatabaseId, result: &OperationResult) {
        if self.is_ended {
            return;
        }
        let sequence = match result {
            Ok(Response::Outcome(outcome)) => outcome.get_sequence(),
            Ok(Response::OutcomeWithRead(outcome, read)) => {
                outcome.get_sequence().max((**read).as_ref().map_or(0, |read| read.sequence))
            }
            Ok(Response::Read(read)) => read.sequence,
            Ok(Response::Changes(page)) => page.events.last().map_or(0, |event| event.versionstamp.sequence),
            Ok(Response::Database(status)) => status.sequence,
            _ => 0,
        };
        if sequence > self.known_sequences.get(&database).copied().unwrap_or(0)
            && let Some(committed_sequence) = self.reference.read_sequence(database)
        {
            assert!(
                sequence <= committed_sequence,
                "visibility: database {} has committed sequence {committed_sequence}, but a reply is {result:?}",
                database.0
            );
            self.known_sequences.insert(database, committed_sequence);
        }
    }

    /// Checks the `state` of the replica on `node`, which reflects the entries up to `applied_index`.
    pub fn check_state(&self, node: NodeId, applied_index: u64, state: &dyn StoreSnapshot) {
        if self.is_ended {
            return;
        }
        let shard = self.shard;

        assert!(
            compute_checksum(shard, state) == self.committed_entries[applied_index as usize].checksum,
            "equal state: shard {shard} on node {node} differs from the reference at index {applied_index}"
        );
        for (database, request_bytes, stored_bytes) in
            list_request_sizes(shard, state).expect("the state is intact")
        {
            assert!(
                request_bytes == stored_bytes,
                "record accounting: database {} has request_bytes {request_bytes}, expected {stored_bytes}",
                database.0
            );
        }
    }
}
