//! Carries a `Recover` and its answer through a third replica, so that a restart needs no link that is cut.
//!
//! The nonce binds an answer to its round, so neither the path nor the delay of a message affects safety.

use bytes::Bytes;
use kuroshio_proto::NodeId;

use crate::Replica;
use crate::membership::Address;
use crate::message::{Body, decode_message};

/// The age of a round from which its requests also go through a node that has answered.
const RELAY_DELAY_US: u64 = 1_000_000;

impl Replica {
    /// Assigns a relay to each of `awaited_nodes`. The nodes that have answered take turns.
    pub(super) fn select_relays(&mut self, awaited_nodes: &[NodeId]) {
        let Some(round) = &self.recovery.round else { return };
        let age_us = self.context.clock.time_us - round.started_us;
        let index = (age_us / RELAY_DELAY_US) as usize % round.answers.len().max(1);
        if age_us >= RELAY_DELAY_US
            && let Some(&relay) = round.answers.keys().nth(index)
        {
            self.context.outbox.relays.extend(awaited_nodes.iter().map(|&node| (node, relay)));
        }
    }

    pub(in crate::replica) fn handle_relayed_message(
        &mut self,
        from: NodeId,
        origin: NodeId,
        destination: NodeId,
        message: Bytes,
    ) {
        let node = self.context.config.node;
        if destination != node && origin == from {
            let body = Body::Relay { origin, destination, message };
            self.context.outbox.send_to_node(destination, self.context.raft.term, &body);
        } else if destination == node
            && origin != node
            && let Ok((header, body)) = decode_message(&message)
        {
            let sender = Address { node: origin, id: header.sender };
            match body {
                Body::Recover(request) => {
                    self.context.outbox.relays.insert(origin, from);
                    self.handle_recover(sender, request);
                }
                Body::RecoverReply(reply) => self.handle_recover_reply(sender, header.term, reply),
                _ => self.context.metrics.invalid_message_count += 1,
            }
        }
    }
}
