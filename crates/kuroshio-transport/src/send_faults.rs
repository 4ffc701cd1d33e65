//! The faults that a test injects into the messages of a node.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kuroshio_proto::NodeId;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::Priority;
use crate::context::Context;

type DelayedMessages = (Instant, NodeId, Priority, Vec<Bytes>);

#[derive(Default)]
pub(crate) struct SendFaults {
    pub blocked_peers: BTreeSet<NodeId>,
    pub delay: Duration,
    /// The messages of the latest `delay`, with their send times.
    delay_queue: Option<mpsc::UnboundedSender<DelayedMessages>>,
}

impl SendFaults {
    pub fn set_delay(&mut self, context: &Arc<Context>, delay: Duration) {
        self.delay = delay;
        self.delay_queue = (!delay.is_zero()).then(|| {
            let (sender, mut receiver) = mpsc::unbounded_channel::<DelayedMessages>();
            let task_context = context.clone();
            context.spawn_task(async move {
                while let Some((send_time, to, priority, messages)) = receiver.recv().await {
                    tokio::time::sleep_until(send_time + delay).await;
                    task_context.queue_messages(to, priority, messages);
                }
            });
            sender
        });
    }

    /// Returns `messages` unless a fault drops or delays them.
    pub fn filter_messages(
        &self,
        to: NodeId,
        priority: Priority,
        messages: Vec<Bytes>,
    ) -> Option<Vec<Bytes>> {
        if self.blocked_peers.contains(&to) {
            return None;
        }
        let Some(queue) = &self.delay_queue else { return Some(messages) };
        // The queue is closed only after the shutdown, which drops all messages.
        let _ = queue.send((Instant::now(), to, priority, messages));
        None
    }
}
