//! The task that encodes the large appends, and routes the many results, of a shard with a dedicated thread.
//!
//! That thread is the serial section of the shard's databases. It performs small outputs itself, because on a busy node they
//! would wait for an event loop longer than they take.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use kuroshio_proto::ShardReply;
use kuroshio_replica::{MessagePriority, ReplicaOutput};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinHandle;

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
pub(crate) fn spawn_output_task(
    perform_outputs: impl Fn(Vec<ReplicaOutput>) + Send + 'static,
) -> (OutputSender, JoinHandle<()>) {
    let ((sender, mut receiver), queued_append_count) = (unbounded_channel(), Arc::new(AtomicUsize::new(0)));
    let sender = OutputSender { sender, queued_append_count: queued_append_count.clone() };
    let task = tokio::spawn(async move {
        while let Some(replica_outputs) = receiver.recv().await {
            let append_count = count_appends(&replica_outputs);
            perform_outputs(replica_outputs);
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

#[cfg(test)]
mod tests {
    use kuroshio_admission::NodeBudget;
    use kuroshio_proto::{DiskId, NodeId, Now, ReplyAddress, ShardId};
    use kuroshio_replica::{Replica, ReplicaConfig};
    use kuroshio_storage::{LogOptions, LogRecord, MemoryFileSystem, MemoryStore};

    use super::*;

    const SHARD: ShardId = ShardId(1);

    /// Returns a message to node `number`. Only a replica creates messages, so it is the first one of a new replica.
    fn build_message(priority: MessagePriority, number: u32) -> ReplicaOutput {
        let (store, founders) =
            (Arc::new(MemoryStore::new()), [0, 1].map(|id| (NodeId(id), DiskId(id.into()))));
        let file_system = Arc::new(MemoryFileSystem::new(0));
        let (log, _) = Replica::open_log(file_system, LogOptions::default(), &*store).unwrap();
        let (config, budget) = (ReplicaConfig::new(SHARD, NodeId(0), DiskId(0), 0), NodeBudget::new(1 << 20));
        let (now, mut outputs) = (Now::default(), Vec::new());
        let replica = Replica::open(config, &founders, &[], None, store, log.get_reader(), budget, now);
        replica.unwrap().poll_outputs(now, &mut outputs).unwrap();
        let message = outputs.into_iter().find_map(|output| match output {
            ReplicaOutput::Send { message, .. } => Some(message),
            _ => None,
        });
        ReplicaOutput::Send { to: NodeId(number), priority, message: message.unwrap() }
    }

    fn build_append(number: u32) -> ReplicaOutput {
        build_message(MessagePriority::Replication, number)
    }

    fn build_large_write() -> ReplicaOutput {
        let record =
            LogRecord::Entry { shard: SHARD, index: 1, payload: vec![0; MIN_OFFLOADED_ENTRY_BYTES].into() };
        ReplicaOutput::AppendLog { write_id: 1, records: vec![record], needs_sync: true }
    }

    fn build_replies(result_count: usize, last_reply: Option<ShardReply>) -> ReplicaOutput {
        let replies = (0..result_count).map(|_| ShardReply::Done(Default::default())).chain(last_reply);
        ReplicaOutput::Replies(
            replies.map(|reply| (ReplyAddress { node: NodeId(0), token: 0 }, reply)).collect(),
        )
    }

    fn describe_output(output: ReplicaOutput) -> String {
        match output {
            ReplicaOutput::Send { to, .. } => format!("message {}", to.0),
            ReplicaOutput::Replies(replies) => format!("{} replies", replies.len()),
            ReplicaOutput::AppendLog { .. } => "write".into(),
            output => format!("{output:?}"),
        }
    }

    /// Returns the outputs that the shard's thread keeps.
    fn run_turn(sender: &OutputSender, mut outputs: Vec<ReplicaOutput>) -> Vec<String> {
        sender.offload_outputs(&mut outputs);
        outputs.into_iter().map(describe_output).collect()
    }

    /// Also returns the outputs that the task has performed. It runs only while the test awaits.
    fn start_task() -> (OutputSender, JoinHandle<()>, std::sync::mpsc::Receiver<String>) {
        let (recorder, performed) = std::sync::mpsc::channel();
        let (sender, task) = spawn_output_task(move |outputs| {
            outputs.into_iter().for_each(|output| recorder.send(describe_output(output)).unwrap());
        });
        (sender, task, performed)
    }

    #[tokio::test]
    async fn control_messages_overtake_a_queued_append_and_later_appends_do_not() {
        let (sender, _task, performed) = start_task();
        assert_eq!(run_turn(&sender, vec![build_append(1)]), ["message 1"]);
        assert_eq!(run_turn(&sender, vec![build_append(2), build_large_write()]), ["write"]);
        let heartbeat = build_message(MessagePriority::Control, 4);
        assert_eq!(run_turn(&sender, vec![build_append(3), heartbeat]), ["message 4"]);
        for _ in 0..10 {
            tokio::task::yield_now().await;
        }
        assert_eq!(Vec::from_iter(performed.try_iter()), ["message 2", "message 3"]);
        assert_eq!(run_turn(&sender, vec![build_append(5)]), ["message 5"]);
    }

    #[tokio::test]
    async fn results_are_delivered_after_a_removal_and_redirects_are_never_offloaded() {
        let (sender, task, performed) = start_task();
        let redirects = build_replies(100, Some(ShardReply::NotLeader(None)));
        let outputs =
            vec![build_replies(64, None), build_replies(63, None), redirects, ReplicaOutput::Removed];
        assert_eq!(run_turn(&sender, outputs), ["63 replies", "101 replies", "Removed"]);
        drop(sender);
        task.await.unwrap();
        assert_eq!(Vec::from_iter(performed), ["64 replies"]);
    }
}
