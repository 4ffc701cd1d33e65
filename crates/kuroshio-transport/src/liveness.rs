//! Liveness probes between the nodes of a region, on a thread and on connections that carry nothing else.
//!
//! So no backlog and no busy event loop, on either node, delays an answer. A probe is one byte, and its answer is the
//! handler's progress counter, or 0 if it has none. Only the acceptor's handshake runs on an event loop.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use kuroshio_proto::{LivenessProbe, NodeId, PeerLiveness};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::sleep;

use crate::context::Context;
use crate::error::ConnectionError;
use crate::tcp::{LIVENESS_CHANNEL_BYTE, Stream, dial_node};

/// A timeout consists of sleeps of this length, so a pause of the prober's own process counts as one of them.
const TIMEOUT_STEP_US: u64 = 20_000;
const BLOCKED_PEER_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
struct ProbeLink {
    probe_signal: Notify,
    /// The latest answer. `None` while there is no connection.
    answers: watch::Sender<Option<u64>>,
}

pub(crate) struct LivenessThread {
    runtime: Handle,
    /// The links whose connection is open or opening.
    links: Mutex<HashMap<NodeId, Arc<ProbeLink>>>,
    /// The thread ends when this is dropped.
    _stop_sender: oneshot::Sender<()>,
}

impl LivenessThread {
    pub fn start() -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (handle, (stop_sender, stop_receiver)) = (runtime.handle().clone(), oneshot::channel());
        std::thread::Builder::new().name("liveness".into()).spawn(move || runtime.block_on(stop_receiver))?;
        Ok(Self { runtime: handle, links: Mutex::default(), _stop_sender: stop_sender })
    }
}

impl Context {
    /// Opens the connection for the probes of `node`, unless it exists.
    pub(crate) fn prepare_probes(self: &Arc<Self>, node: NodeId) {
        self.get_or_open_link(node);
    }

    fn get_or_open_link(self: &Arc<Self>, node: NodeId) -> Arc<ProbeLink> {
        let open_link = || {
            let (context, link) = (self.clone(), Arc::<ProbeLink>::default());
            let task_link = link.clone();
            self.spawn_task_on(&self.liveness.runtime, async move {
                let error = loop {
                    let probes = context.send_probes(node, &task_link);
                    if let Err(error) =
                        context.run_while_trusted(context.get_trust_generation(), probes).await
                    {
                        break error;
                    }
                };
                tracing::debug!(peer = %node, "the connection for liveness probes ended: {error}");
                context.liveness.links.lock().remove(&node);
                task_link.answers.send_replace(None);
            });
            link
        };
        self.liveness.links.lock().entry(node).or_insert_with(open_link).clone()
    }

    pub(crate) async fn probe_liveness(self: &Arc<Self>, probe: LivenessProbe) -> PeerLiveness {
        let link = self.get_or_open_link(probe.node);
        let mut answers = link.answers.subscribe();
        if answers.borrow().is_none() {
            return PeerLiveness::Inconclusive;
        }
        let (sender, receiver) = oneshot::channel();
        self.spawn_task_on(&self.liveness.runtime, async move {
            link.probe_signal.notify_one();
            let timeout = async {
                for _ in 0..probe.timeout_us.div_ceil(TIMEOUT_STEP_US) {
                    sleep(Duration::from_micros(TIMEOUT_STEP_US)).await;
                }
                // The connection's task first reads an answer that has arrived during the last sleep.
                tokio::task::yield_now().await;
            };
            let liveness = tokio::select! {
                biased;
                _ = answers.changed() => match *answers.borrow() {
                    None | Some(0) => PeerLiveness::Inconclusive,
                    Some(progress) => PeerLiveness::Busy(progress),
                },
                () = timeout => PeerLiveness::Silent,
            };
            // The caller may have dropped its future.
            let _ = sender.send(liveness);
        });
        receiver.await.unwrap_or(PeerLiveness::Inconclusive)
    }

    /// Returns `Ok` if the peer asks for a new handshake.
    async fn send_probes(&self, node: NodeId, link: &ProbeLink) -> Result<(), ConnectionError> {
        let address = self.addresses.read().get(&node).cloned().ok_or(ConnectionError::Closed)?;
        let (mut stream, process_id) =
            dial_node(self, node, LIVENESS_CHANNEL_BYTE, &address).await.ok_or(ConnectionError::Closed)?;
        loop {
            self.write_liveness_message(node, &mut stream, &[0]).await?;
            let progress = stream.read_u64().await?;
            if self.get_or_create_peer(node).state.lock().process_id.is_some_and(|id| id != process_id) {
                return Err(ConnectionError::ReplacedProcess(node));
            }
            link.answers.send_replace(Some(progress));
            tokio::select! {
                () = link.probe_signal.notified() => {}
                result = stream.read_u8() => return result.map(drop).map_err(|_| ConnectionError::Closed),
            }
        }
    }

    /// Moves `stream`, which an event loop has accepted from `node`, to the liveness thread.
    pub(crate) fn accept_probes(self: &Arc<Self>, node: NodeId, mut stream: Stream, trust_generation: u64) {
        let context = self.clone();
        self.spawn_task_on(&self.liveness.runtime, async move {
            let answers = async {
                context.run_while_trusted(trust_generation, context.answer_probes(node, &mut stream)).await?;
                // A byte that answers no probe asks for a new handshake.
                context.write_liveness_message(node, &mut stream, &[0]).await
            };
            if let Err(error) = answers.await {
                tracing::debug!(peer = %node, "the peer's connection for liveness probes ended: {error}");
            }
        });
    }

    async fn answer_probes(&self, node: NodeId, stream: &mut Stream) -> Result<(), ConnectionError> {
        stream.get_mut().0.get_mut().move_to_current_runtime()?;
        loop {
            stream.read_u8().await?;
            let progress = self.handler.read_busy_progress().map_or(0, |progress| progress.max(1));
            self.write_liveness_message(node, stream, &progress.to_be_bytes()).await?;
        }
    }

    /// Writes `message` once the injected faults permit it.
    async fn write_liveness_message(
        &self,
        node: NodeId,
        stream: &mut Stream,
        message: &[u8],
    ) -> Result<(), ConnectionError> {
        self.check_revocation(node)?;
        while self.send_faults.read().blocked_peers.contains(&node) {
            sleep(BLOCKED_PEER_POLL_INTERVAL).await;
        }
        let delay = self.send_faults.read().delay;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        stream.write_all(message).await?;
        Ok(stream.flush().await?)
    }
}
