//! The prefix of every message between nodes, which names its recipient on the receiving node.
//!
//! A new kind of message needs a [`ServiceId`], and a handler in each host that runs the service.

use bytes::Bytes;
use kuroshio_proto::ShardId;
use kuroshio_proto::codec::{self, DecodeError};
use serde::{Deserialize, Serialize};

use crate::message::{Header, RouterMessage};

/// A component that exchanges messages of its own format with the same component of other nodes. Append new variants.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ServiceId {
    /// The node's copy of the catalog.
    Catalog,
    /// The status survey.
    Status,
    /// The node's clock.
    Clock,
    /// The relays of change feeds.
    Feed,
    /// The monitor of the node's speed.
    Speed,
}

/// `H` is a [`Header`] or a reference to one.
#[derive(Serialize, Deserialize)]
pub(crate) enum Envelope<H = Header> {
    Replica(ShardId),
    Router(H),
    Service(ServiceId),
    /// A request that `is_traced`. From cluster version 9.
    TracedRequest(H),
}

/// A received message, by its recipient.
pub enum Message {
    /// For the replica of the shard.
    Replica(ShardId, Bytes),
    /// For a router.
    Router(RouterMessage),
    /// For the service.
    Service(ServiceId, Bytes),
}

/// Decodes the envelope of `message`.
pub fn decode_message(mut message: Bytes) -> Result<Message, DecodeError> {
    let (envelope, payload) = codec::decode_prefix(&message)?;
    let envelope_bytes = message.len() - payload.len();
    bytes::Buf::advance(&mut message, envelope_bytes);
    Ok(match envelope {
        Envelope::Replica(shard) => Message::Replica(shard, message),
        Envelope::Router(header) => Message::Router(RouterMessage(header, message)),
        Envelope::TracedRequest(mut header) => {
            if let Header::Request { request, .. } = &mut header {
                request.is_traced = true;
            }
            Message::Router(RouterMessage(header, message))
        }
        Envelope::Service(service) => Message::Service(service, message),
    })
}

/// Wraps a replica's `message`, so that the receiving node delivers it to its replica of `shard`.
pub fn encode_replica_message(shard: ShardId, message: &impl Serialize) -> Bytes {
    codec::encode(&(<Envelope>::Replica(shard), message))
}

/// Wraps `message`, so that the receiving node delivers it to `service`.
pub fn encode_service_message(service: ServiceId, message: &[u8]) -> Bytes {
    [&codec::encode(&<Envelope>::Service(service)), message].concat().into()
}
