//! Opens outbound connections.
//!
//! A channel has a connector task while it has no connection and has queued messages or is kept warm.
//! The task resolves the address for every attempt, and retries with exponential backoff.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use crate::context::Context;
use crate::error::ConnectionError;
use crate::peer::{Channel, Peer, PeerState, QueueKind};
use crate::{Priority, tcp, wan};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
/// Between regions, a message up to this size overtakes a larger one that is partly sent.
const MAX_MEDIUM_MESSAGE_BYTES: usize = 128 << 10;
/// A request or reply up to this size overtakes larger ones.
const MAX_SMALL_MESSAGE_BYTES: usize = 2 << 10;

/// Returns the queue for a message of `priority` and `message_bytes`.
pub(crate) fn select_queue(
    peer: &Peer,
    channel: Channel,
    priority: Priority,
    message_bytes: usize,
) -> QueueKind {
    let is_large = !peer.is_same_region && message_bytes > MAX_MEDIUM_MESSAGE_BYTES;
    match priority {
        _ if channel != Channel::Primary => peer.get_queue_kinds(channel)[0],
        Priority::Control | Priority::Replication if is_large => QueueKind::LargeReplication,
        Priority::Control => QueueKind::Control,
        Priority::Replication => QueueKind::Replication,
        Priority::Bulk if !peer.is_same_region => QueueKind::Bulk,
        _ if is_large => QueueKind::Large,
        _ if message_bytes > MAX_SMALL_MESSAGE_BYTES => QueueKind::Medium,
        _ => QueueKind::Normal,
    }
}

/// Returns the channel for a message of `priority`. Without an address, only the peer can open a connection.
pub(crate) fn select_channel(peer: &Peer, state: &mut PeerState, priority: Priority) -> Channel {
    let channel = match priority {
        Priority::Bulk if peer.is_same_region => Channel::Bulk,
        Priority::Large if peer.is_same_region => Channel::Large,
        _ => return Channel::Primary,
    };
    let is_usable = state.address.is_some() || !state.get_channel(channel).connections.is_empty();
    if is_usable { channel } else { Channel::Primary }
}

/// Signals the selected connection of `channel`, or starts a connector if one is required.
pub(crate) fn resume_channel(
    context: &Arc<Context>,
    peer: &Arc<Peer>,
    state: &mut PeerState,
    channel: Channel,
) {
    if let Some(selected) = state.get_channel(channel).connections.last() {
        selected.raise_signal();
    } else if !state.get_channel(channel).has_connector && get_dial_address(peer, state, channel).is_some() {
        state.get_channel(channel).has_connector = true;
        context.spawn_task(run_connector(context.clone(), peer.clone(), channel));
    }
}

/// Returns the address of `peer` if `channel` requires a new connection.
fn get_dial_address(peer: &Peer, state: &mut PeerState, channel: Channel) -> Option<String> {
    peer.drop_expired(state, channel);
    let has_messages =
        peer.get_queue_kinds(channel).iter().any(|&kind| state.get_queue(kind).get_size_bytes() > 0);
    let is_required = has_messages || (state.is_warm && channel == Channel::Primary);
    let can_dial = !state.is_removed && state.get_channel(channel).connections.is_empty();
    if is_required && can_dial { state.address.clone() } else { None }
}

async fn run_connector(context: Arc<Context>, peer: Arc<Peer>, channel: Channel) {
    let mut has_waited = false;
    loop {
        let (address, delay) = {
            let mut state = peer.state.lock();
            let address = get_dial_address(&peer, &mut state, channel);
            let channel_state = state.get_channel(channel);
            let Some(address) = address else {
                channel_state.has_connector = false;
                return;
            };
            (address, channel_state.retry_delay)
        };
        if !has_waited && !delay.is_zero() {
            tokio::time::sleep(delay).await;
            has_waited = true;
            continue;
        }
        has_waited = false;
        peer.state.lock().get_channel(channel).retry_delay =
            (delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        if let Err(error) = connect_to_host(&context, &peer, channel, &address).await {
            context.report_failure(&peer, channel, &error);
        }
    }
}

async fn connect_to_host(
    context: &Arc<Context>,
    peer: &Arc<Peer>,
    channel: Channel,
    host_and_port: &str,
) -> Result<(), ConnectionError> {
    let addresses = context.resolver.resolve_host(host_and_port).await?;
    let connect_to_address = |address| async move {
        if peer.is_same_region {
            tcp::connect_to_peer(context, peer, channel, address).await
        } else {
            wan::connect_to_peer(context, peer, address).await
        }
    };
    try_addresses(context, addresses, connect_to_address).await.map_err(|mut errors| {
        let message = format!("{host_and_port:?} has no address with the IP version of listen_address");
        errors.pop().unwrap_or_else(|| io::Error::other(message).into())
    })
}

/// Tries each of `addresses` that has the IP version of the local sockets. Returns the first success, or all errors.
pub(crate) async fn try_addresses<T, F: Future<Output = Result<T, ConnectionError>>>(
    context: &Context,
    mut addresses: Vec<SocketAddr>,
    connect_to_address: impl Fn(SocketAddr) -> F,
) -> Result<T, Vec<ConnectionError>> {
    addresses.retain(|address| address.is_ipv4() == context.local_address.is_ipv4());
    let mut errors = Vec::new();
    for address in addresses {
        match connect_to_address(address).await {
            Ok(value) => return Ok(value),
            Err(error) => errors.push(error),
        }
    }
    Err(errors)
}
