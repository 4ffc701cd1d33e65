//! A single-threaded executor that polls tasks in the order in which they were woken.
//!
//! A task may belong to a node. It is then suspended while the node is paused, and dropped when the node stops.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures::future::LocalBoxFuture;
use kuroshio_proto::NodeId;
use parking_lot::Mutex;

use crate::trace;

type ReadyQueue = Arc<Mutex<VecDeque<u64>>>;

struct TaskWaker {
    task_id: u64,
    ready_ids: ReadyQueue,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.ready_ids.lock().push_back(self.task_id);
    }
}

struct Task {
    owner: Option<NodeId>,
    future: LocalBoxFuture<'static, ()>,
    waker: Waker,
}

#[derive(Default)]
pub(crate) struct Executor {
    tasks: BTreeMap<u64, Task>,
    spawned_count: u64,
    ready_ids: ReadyQueue,
    /// For each paused node, its tasks that were woken meanwhile.
    suspended_ids: BTreeMap<NodeId, Vec<u64>>,
}

impl Executor {
    pub fn spawn_task(&mut self, owner: Option<NodeId>, future: LocalBoxFuture<'static, ()>) {
        self.spawned_count += 1;
        let task_id = self.spawned_count;
        let waker = Waker::from(Arc::new(TaskWaker { task_id, ready_ids: self.ready_ids.clone() }));
        waker.wake_by_ref();
        self.tasks.insert(task_id, Task { owner, future, waker });
    }

    /// Polls tasks until none is ready.
    pub fn poll_tasks(&mut self) {
        while let Some(task_id) = self.pop_ready_id() {
            let Some(task) = self.tasks.get_mut(&task_id) else { continue };
            if let Some(suspended_ids) = task.owner.and_then(|owner| self.suspended_ids.get_mut(&owner)) {
                suspended_ids.push(task_id);
                continue;
            }
            trace::set_current_node(task.owner);
            if task.future.as_mut().poll(&mut Context::from_waker(&task.waker)).is_ready() {
                self.tasks.remove(&task_id);
            }
        }
    }

    pub fn suspend_tasks(&mut self, owner: NodeId) {
        self.suspended_ids.entry(owner).or_default();
    }

    pub fn resume_tasks(&mut self, owner: NodeId) {
        self.ready_ids.lock().extend(self.suspended_ids.remove(&owner).unwrap_or_default());
    }

    pub fn drop_tasks(&mut self, owner: NodeId) {
        self.suspended_ids.remove(&owner);
        self.tasks.retain(|_, task| task.owner != Some(owner));
    }

    fn pop_ready_id(&self) -> Option<u64> {
        self.ready_ids.lock().pop_front()
    }
}
