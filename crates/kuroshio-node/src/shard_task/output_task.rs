//! The task that encodes the large appends, and routes the many results, of a shard with a dedicated thread.
//!
//! That thread is the serial section of the shard's databases. It performs small outputs itself, because on a busy node they
//! would wait for an event loop longer than they take.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use kuroshio_core::ShardHandle;
use kuroshio_proto::ShardReply;
use kuroshio_replica::{MessagePriority, ReplicaOutput};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinHandle;

use crate::node::Node;

/// Routing this many replies, or sending entries of this size, costs more than waking another thread.
const MIN_OFFLOADED_REPLY_COUNT: usize = 64;
const MIN_OFFLOADED_ENTRY_BYTES: usize = 32 << 10;

pub(crate) struct OutputSender {
    /// The replica bounds its unacknowledged appends, and the routers their pending requests.
    sender: UnboundedSender<Vec<ReplicaOutput>>,
    /// The offloaded appends that the transport does not have yet. Later ones must not overtake them.
    queued_append_count: Arc<AtomicUsize>,
}

impl OutputSender {
    /// Moves the expensive ones among the `outputs` of a turn to the task. Redirects stay in order.
    pub fn offload_outputs(&self, outputs: &mut Vec<ReplicaOutput>) {
        let has_large_entries =
            outputs.iter().map(ReplicaOutput::measure_log_bytes).sum::<usize>() >= MIN_OFFLOADED_ENTRY_BYTES;
        let offloads_appends = has_large_entries || self.queued_append_count.load(Ordering::Acquire) > 0;
        let is_offloaded = |output: &mut ReplicaOutput| match output {
            ReplicaOutput::Replies(replies) => {
                replies.len() >= MIN_OFFLOADED_REPLY_COUNT
                    && replies.iter().all(|(_, reply)| matches!(reply, ShardReply::Done(_)))
            }
            // The task is woken anyway.
            ReplicaOutput::RunJob(job) => has_large_entries && job.get_flow().is_none(),
            _ => offloads_appends && is_append(output),
        };
        let offloaded_outputs: Vec<_> = outputs.extract_if(.., is_offloaded).collect();
        if !offloaded_outputs.is_empty() {
            self.queued_append_count.fetch_add(count_appends(&offloaded_outputs), Ordering::Relaxed);
            self.sender.send(offloaded_outputs).expect("the output task outlives its sender");
        }
    }
}

/// Starts a task that ends once the sender is dropped and all its outputs are performed.
pub(crate) fn spawn_output_task(node: Arc<Node>, handle: Arc<ShardHandle>) -> (OutputSender, JoinHandle<()>) {
    let ((sender, mut receiver), queued_append_count) = (unbounded_channel(), Arc::new(AtomicUsize::new(0)));
    let sender = OutputSender { sender, queued_append_count: queued_append_count.clone() };
    let task = tokio::spawn(async move {
        while let Some(mut replica_outputs) = receiver.recv().await {
            let append_count = count_appends(&replica_outputs);
            let flow = node.update_core(|core, now, outputs| {
                core.handle_replica_outputs(now, &handle, &mut replica_outputs, outputs)
            });
            assert!(flow.is_continue(), "the removal of shard {} must not be offloaded", handle.shard);
            queued_append_count.fetch_sub(append_count, Ordering::Release);
            // The tasks that write these outputs to their sockets are queued on this thread.
            tokio::task::yield_now().await;
        }
    });
    (sender, task)
}

fn is_append(output: &ReplicaOutput) -> bool {
    matches!(output, ReplicaOutput::Send { priority: MessagePriority::Replication, .. })
}

fn count_appends(outputs: &[ReplicaOutput]) -> usize {
    outputs.iter().filter(|output| is_append(output)).count()
}
