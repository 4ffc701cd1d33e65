//! Decides when the leader removes a member that does not answer.
//!
//! A restarted replica needs an answer from every other voter, so a dead voter would block it. The leader therefore
//! removes such a member within seconds, but never below two voters. The node stays in the target, and returns with
//! its data as a learner. Outages are measured on the age clock and travel in heartbeats, so neither quiescence nor
//! a change of the leader extends them.

use std::collections::BTreeMap;

use kuroshio_proto::NodeId;

use crate::Timing;

/// A failure of the connection to a node, as the host reports it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum ConnectionFailure {
    /// Within a region. The process has probably ended, and must recover in any case.
    Reset,
    /// Between regions, where the end of a process cannot be told from a short interruption of the path.
    Stall,
}

pub(crate) struct Outages {
    pub timing: Timing,
    /// The age at the last message from another leader. Until then, that leader watched the members.
    leader_contact_us: u64,
    /// The age at which each member last answered this replica as its leader, or was added by it.
    reply_times_us: BTreeMap<NodeId, u64>,
    /// The same for the members that were silent at the last heartbeat of another leader.
    inherited_reply_times_us: BTreeMap<NodeId, u64>,
    /// The failures that no message has disproved, each with the age at its report.
    failures: BTreeMap<NodeId, (ConnectionFailure, u64)>,
}

impl Outages {
    pub fn new(timing: Timing) -> Self {
        let (reply_times_us, inherited_reply_times_us, failures) = Default::default();
        Self { timing, leader_contact_us: 0, reply_times_us, inherited_reply_times_us, failures }
    }

    pub fn record_leader_contact(&mut self, age_us: u64) {
        self.leader_contact_us = age_us;
        self.reply_times_us.clear();
        // Followers exchange no messages that would end a failure.
        self.failures.retain(|_, (_, report_us)| age_us - *report_us < self.timing.stalled_member_timeout_us);
    }

    pub fn inherit_silences(&mut self, silences_us: &[(NodeId, u64)], age_us: u64) {
        self.inherited_reply_times_us =
            silences_us.iter().map(|&(node, silence_us)| (node, age_us.saturating_sub(silence_us))).collect();
    }

    pub fn record_reply(&mut self, node: NodeId, age_us: u64) {
        self.inherited_reply_times_us.remove(&node);
        self.reply_times_us.insert(node, age_us);
    }

    pub fn record_failure(&mut self, node: NodeId, failure: ConnectionFailure, age_us: u64) {
        self.failures.insert(node, (failure, age_us));
    }

    /// Ends the failure of `node`, unless the message may have been in flight when that was reported.
    pub fn record_message(&mut self, node: NodeId, age_us: u64) {
        let max_delay_us = self.timing.retransmit_timeout_us;
        if self.failures.get(&node).is_some_and(|(_, report_us)| age_us - report_us > max_delay_us) {
            self.failures.remove(&node);
        }
    }

    pub fn get_failure(&self, node: NodeId) -> Option<ConnectionFailure> {
        self.failures.get(&node).map(|&(failure, _)| failure)
    }

    pub fn measure_silence_us(&self, node: NodeId, age_us: u64) -> u64 {
        let reply_us = self.reply_times_us.get(&node).or(self.inherited_reply_times_us.get(&node));
        age_us - reply_us.unwrap_or(&self.leader_contact_us)
    }

    /// Returns whether the outage of `node` has reached its timeout. A voter that is stopping shortens each timeout.
    pub fn has_timed_out(&self, node: NodeId, age_us: u64, is_voter_stopping: bool) -> bool {
        let (timing, silence_us) = (self.timing, self.measure_silence_us(node, age_us));
        match self.failures.get(&node) {
            _ if silence_us >= timing.silent_member_timeout_us => true,
            Some((ConnectionFailure::Reset, report_us)) => {
                is_voter_stopping || silence_us.min(age_us - report_us) >= timing.reset_member_timeout_us
            }
            _ if is_voter_stopping => silence_us >= timing.reset_member_timeout_us,
            Some((ConnectionFailure::Stall, _)) => silence_us >= timing.stalled_member_timeout_us,
            None => false,
        }
    }
}
