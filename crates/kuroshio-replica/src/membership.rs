//! The members of a shard, and what a replica knows of their history.
//!
//! A membership is a log entry that takes effect when it is appended. A leader proposes one only after it has committed
//! the predecessor and an entry of its own term. So committed memberships have increasing versions, and a log holds at
//! most one uncommitted one. The only other author of a membership is the survivor of a lost quorum (`recovery::survivor`).
//!
//! The high half of a version is its *generation*. The history of an override's sole voter begins one with the first membership
//! that may acknowledge commits, so a membership of another generation may be of another history (`recovery::live_quorum`).
//! From its highest bit, a generation consists of the number of its ancestors, the tag of its parent, and its own random tag.
//!
//! The quorums of consecutive memberships intersect: either they differ by at most one voter, or one of them is joint.
//! A quorum of a joint membership is a majority of its predecessor's voters together with a majority of its target, and
//! its only possible successor has the target as its voters.

mod encoding;

use kuroshio_proto::NodeId;
use serde::{Deserialize, Serialize};

/// The largest number of nodes in a target membership.
pub(crate) const MAX_TARGET_COUNT: usize = 9;
/// The fewest voters on each side of a joint membership. Each side must have a majority without one lost replica, because
/// `recovery::survivor` does not apply to it.
const MIN_JOINT_VOTER_COUNT: usize = 3;
const VERSIONS_PER_GENERATION: u64 = 1 << 32;
const GENERATION_TAG_COUNT: u64 = 1 << 11;
const MAX_GENERATION_DEPTH: u64 = 510;
/// Marks the versions of a history that had a quorum when it learned of a later generation with several voters.
const CONTESTED_FLAG: u64 = 1 << 31;

/// A Raft id. A founder's derives from its node; every other is random, and is admitted at most once.
pub(crate) type ReplicaId = u64;

/// The destination or the source of a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Address {
    pub node: NodeId,
    pub id: ReplicaId,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Membership {
    /// 0 if the replica knows no membership, 1 for the founders, and at least one more with each change.
    pub version: u64,
    /// In a joint membership, the voters of both sides.
    pub voters: Vec<Address>,
    pub learners: Vec<Address>,
    /// The nodes that should be voters, in order of preference for the leadership.
    pub target: Vec<NodeId>,
    /// The revision of the `SetMembers` that set `target`.
    pub revision: u64,
    /// The voters of the predecessor if this membership is joint, and otherwise empty.
    pub previous_voters: Vec<Address>,
}

impl Membership {
    pub fn from_founders(nodes: Vec<NodeId>) -> Self {
        let voters = nodes.iter().map(|&node| Address { node, id: Identity::for_founder(node).id }).collect();
        Self { version: u64::from(!nodes.is_empty()), voters, target: nodes, ..Self::default() }
    }

    pub fn get_generation(&self) -> u64 {
        self.version / VERSIONS_PER_GENERATION
    }

    pub fn is_contested(&self) -> bool {
        self.version & CONTESTED_FLAG != 0
    }

    /// Returns the lowest of the `GENERATION_TAG_COUNT` children of this generation.
    fn find_first_child_generation(&self) -> Option<u64> {
        let generation = self.get_generation();
        let (depth, tag) = (generation / GENERATION_TAG_COUNT.pow(2), generation % GENERATION_TAG_COUNT);
        (depth < MAX_GENERATION_DEPTH)
            .then(|| ((depth + 1) * GENERATION_TAG_COUNT + tag) * GENERATION_TAG_COUNT)
    }

    /// Moves the version to the child generation that `random_number` selects.
    pub fn begin_generation(&mut self, random_number: u64) {
        if let Some(first_child) = self.find_first_child_generation() {
            self.version = (first_child + random_number % GENERATION_TAG_COUNT) * VERSIONS_PER_GENERATION;
        }
    }

    /// Returns whether the generation of `later`, which is higher, is known to descend from this one.
    pub fn is_known_ancestor_of(&self, later: &Self) -> bool {
        let first_sibling = later.get_generation() / GENERATION_TAG_COUNT * GENERATION_TAG_COUNT;
        self.get_generation() == 0 || self.find_first_child_generation() == Some(first_sibling)
    }

    /// Returns whether a commit would be on one disk, although the target or `requires_second_voter` asks for several.
    pub fn lacks_second_voter(&self, requires_second_voter: bool) -> bool {
        self.voters.len() == 1 && (requires_second_voter || self.target.len() > 1)
    }

    /// Returns whether an override may separate this membership from `later`, whose history may then lack entries of this one.
    fn may_diverge_from(&self, later: &Self) -> bool {
        self.get_generation() != later.get_generation()
            || (later.lacks_second_voter(false) && self.voters != later.voters)
            || (self.lacks_second_voter(false) && !later.has_voter(self.voters[0].id))
    }

    pub fn compute_contested_version(&self) -> u64 {
        self.version | CONTESTED_FLAG
    }

    pub fn iter_members(&self) -> impl Iterator<Item = Address> + Clone {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn find_member(&self, id: ReplicaId) -> Option<Address> {
        self.iter_members().find(|member| member.id == id)
    }

    pub fn has_node(&self, node: NodeId) -> bool {
        self.iter_members().any(|member| member.node == node)
    }

    /// Returns whether `node` is neither a member nor a target.
    pub fn excludes_node(&self, node: NodeId) -> bool {
        !self.has_node(node) && !self.target.contains(&node)
    }

    /// Iterates over the target nodes that have no member.
    pub fn iter_absent_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.target.iter().copied().filter(|&node| !self.has_node(node))
    }

    pub fn has_voter(&self, id: ReplicaId) -> bool {
        self.voters.iter().any(|voter| voter.id == id)
    }

    pub fn is_sole_voter(&self, id: ReplicaId) -> bool {
        self.voters.len() == 1 && self.has_voter(id)
    }

    /// Returns this membership without `member`.
    pub fn remove_member(&self, member: Address) -> Self {
        let mut next = self.clone();
        next.voters.retain(|&voter| voter != member);
        next.learners.retain(|&learner| learner != member);
        next
    }

    pub fn is_joint(&self) -> bool {
        !self.previous_voters.is_empty()
    }

    /// Returns the joint successor, if every target node has a member, every learner is a target, and more than one
    /// voter must change.
    pub fn enter_joint(&self) -> Option<Self> {
        let voters: Vec<_> = self.iter_members().collect();
        let departing_count = voters.iter().filter(|voter| !self.target.contains(&voter.node)).count();
        let joint =
            Self { voters, learners: Vec::new(), previous_voters: self.voters.clone(), ..self.clone() };
        (self.learners.len() + departing_count > 1 && joint.is_valid()).then_some(joint)
    }

    /// Returns the successor of this joint membership.
    pub fn leave_joint(&self) -> Self {
        let voters = self.voters.iter().copied().filter(|voter| self.target.contains(&voter.node)).collect();
        Self { voters, previous_voters: Vec::new(), ..self.clone() }
    }

    /// Returns whether `predicate` holds for a majority of the voters, or of each side if the membership is joint.
    pub fn has_quorum(&self, predicate: impl Fn(Address) -> bool) -> bool {
        let has_majority =
            |voters: &[Address]| 2 * voters.iter().filter(|&&voter| predicate(voter)).count() > voters.len();
        match self.is_joint() {
            true => has_majority(&self.previous_voters) && has_majority(&self.leave_joint().voters),
            false => has_majority(&self.voters),
        }
    }

    /// Returns whether `next` depends more on one of the failure `domains` than both these voters and the target do.
    /// With half of the voters, a domain's loss stops the shard. With more, it also commits alone. A voter in none of
    /// `domains` may be in any.
    pub fn concentrates_voters(&self, next: &Self, domains: &[Vec<NodeId>]) -> bool {
        let (nodes, next_nodes) = (list_nodes(&self.voters), list_nodes(&next.voters));
        next_nodes.iter().any(|node| !domains.iter().any(|domain| domain.contains(node)))
            || domains.iter().any(|domain| {
                let compare_with_half = |nodes: &[NodeId]| {
                    (2 * nodes.iter().filter(|node| domain.contains(node)).count()).cmp(&nodes.len())
                };
                compare_with_half(&next_nodes)
                    > compare_with_half(&nodes).max(compare_with_half(&self.target))
            })
    }

    /// Returns the highest value that a quorum has reached.
    pub fn find_quorum_value(&self, get_value: impl Fn(Address) -> u64) -> u64 {
        let values = self.voters.iter().map(|&voter| get_value(voter));
        values.filter(|&value| self.has_quorum(|voter| get_value(voter) >= value)).max().unwrap_or(0)
    }

    fn has_valid_sides(&self) -> bool {
        self.previous_voters.len().min(self.target.len()) >= MIN_JOINT_VOTER_COUNT
            && self.leave_joint().voters.len() == self.target.len()
            && self.voters.strip_prefix(&self.previous_voters[..]).is_some_and(|promoted_voters| {
                promoted_voters.iter().all(|voter| self.target.contains(&voter.node))
            })
    }

    /// Returns whether there is a voter, no two members share a node or an id, and a joint membership has both sides.
    pub fn is_valid(&self) -> bool {
        let is_unique = |member: Address| {
            self.iter_members().filter(|other| other.id == member.id || other.node == member.node).count()
                == 1
        };
        (1..u64::MAX / 2).contains(&self.version)
            && !self.voters.is_empty()
            && self.target.len() <= 4 * MAX_TARGET_COUNT
            && self.voters.len() + self.learners.len() <= 4 * MAX_TARGET_COUNT
            && self.iter_members().all(|member| member.id != raft::INVALID_ID && is_unique(member))
            && (!self.is_joint() || self.has_valid_sides())
    }
}

pub(crate) fn list_nodes(members: &[Address]) -> Vec<NodeId> {
    members.iter().map(|member| member.node).collect()
}

/// The id under which a replica takes part in Raft.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: ReplicaId,
    /// The only membership version that can add `id`. It is `None` until a leader has invited the replica.
    pub first_version: Option<u64>,
}

impl Identity {
    pub fn for_founder(node: NodeId) -> Self {
        Self { id: u64::from(node.0) + 1, first_version: Some(1) }
    }

    pub fn from_random(random_number: u64, first_version: Option<u64>) -> Self {
        Self { id: random_number | 1 << 63, first_version }
    }

    /// Returns whether the `committed` membership proves that this id will never be a member again.
    pub fn is_retired(&self, committed: &Membership) -> bool {
        self.first_version.is_some_and(|version| version <= committed.version)
            && committed.find_member(self.id).is_none()
    }
}

/// The newest membership that is known to be committed, and its successor in the log.
#[derive(Debug, Default)]
pub(crate) struct MembershipHistory {
    /// It may be newer than the log. The replica then lacks a committed entry, and cannot win an election.
    pub committed: Membership,
    /// The log index and the content of a newer membership.
    pub pending: Option<(u64, Membership)>,
    /// The last membership of the history of the log and the store, if `committed` may be of another history whose leader
    /// has not accepted them. The store records this one, so a start finds it again.
    pub overridden: Option<Membership>,
}

impl MembershipHistory {
    pub fn get_latest(&self) -> &Membership {
        self.pending.as_ref().map_or(&self.committed, |(_, membership)| membership)
    }

    /// Records a membership entry at the end of the log. Its existence proves its predecessor committed.
    pub fn append_entry(&mut self, index: u64, membership: Membership) {
        if membership.version > self.get_latest().version
            && let Some((_, predecessor)) = self.pending.replace((index, membership))
        {
            self.committed = predecessor;
        }
    }

    /// Records that the entries from `index` on were removed.
    pub fn truncate_from(&mut self, index: u64) {
        self.pending.take_if(|(pending_index, _)| *pending_index >= index);
    }

    pub fn commit_through(&mut self, index: u64) {
        if let Some((_, membership)) = self.pending.take_if(|(pending_index, _)| *pending_index <= index) {
            self.committed = membership;
        }
    }

    /// Records a membership that another source knows to be committed.
    pub fn adopt_committed(&mut self, membership: Membership) {
        if membership.version > self.committed.version {
            self.pending.take_if(|(_, pending)| pending.version <= membership.version);
            let previous = std::mem::replace(&mut self.committed, membership);
            if previous.may_diverge_from(&self.committed) {
                self.overridden.get_or_insert(previous);
            }
        }
    }
}
