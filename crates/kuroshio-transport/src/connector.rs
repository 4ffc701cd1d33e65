//! Opens outbound connections.
//!
//! A channel has a connector task while it has no connection and has queued messages, was requested or
//! is kept warm. The task resolves the address for every attempt, and retries with exponential backoff.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use crate::context::Context;
use crate::error::ConnectionError;
use crate::peer::{Channel, Peer, PeerState};
use crate::{Priority, tcp, wan};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Returns the channel for a message of `priority`, and requests the connection that a later one would use.
pub(crate) fn select_channel(
    context: &Arc<Context>,
    peer: &Arc<Peer>,
    state: &mut PeerState,
    priority: Priority,
) -> Channel {
    let channel = match priority {
        _ if !peer.is_same_region => return Channel::Primary,
        Priority::Normal => return Channel::Primary,
        Priority::Bulk => Channel::Bulk,
        Priority::Urgent => Channel::Urgent,
        Priority::Large => Channel::Large,
    };
    let can_wait = channel != Channel::Urgent && state.address.is_some();
    if can_wait || !state.get_channel(channel).connections.is_empty() {
        return channel;
    }
    state.get_channel(channel).is_requested = true;
    resume_channel(context, peer, state, channel);
    Channel::Primary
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
    let is_required = has_messages
        || state.get_channel(channel).is_requested
        || (state.is_warm && channel == Channel::Primary);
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
        {
            let mut state = peer.state.lock();
            let channel_state = state.get_channel(channel);
            channel_state.retry_delay = (delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            channel_state.is_requested = false;
        }
        if let Err(error) = connect_to_host(&context, &peer, channel, &address).await {
            context.report_failure(&peer, channel, &error);
        }
    }
}

/// Tries each address of `host_and_port` that has the IP version of the local sockets.
async fn connect_to_host(
    context: &Arc<Context>,
    peer: &Arc<Peer>,
    channel: Channel,
    host_and_port: &str,
) -> Result<(), ConnectionError> {
    let message = format!("{host_and_port:?} has no address with the IP version of listen_address");
    let mut result = Err(io::Error::other(message).into());
    for address in tokio::net::lookup_host(host_and_port).await? {
        if result.is_err() && address.is_ipv4() == context.local_address.is_ipv4() {
            result = if peer.is_same_region {
                tcp::connect_to_peer(context, peer, channel, address).await
            } else {
                wan::connect_to_peer(context, peer, address).await
            };
        }
    }
    result
}
