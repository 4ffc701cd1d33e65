//! Tasks that end with their owner. Unlike those of a `JoinSet`, they free their memory without a poll of the owner.

use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

#[derive(Default)]
pub struct TaskSet {
    tracker: TaskTracker,
    cancellation: CancellationToken,
}

impl TaskSet {
    pub fn count_tasks(&self) -> usize {
        self.tracker.len()
    }

    pub fn spawn_task(&self, future: impl Future<Output = ()> + Send + 'static) {
        // Boxed, because the wrapper would have room for two copies of `future`.
        self.tracker.spawn(self.cancellation.clone().run_until_cancelled_owned(Box::pin(future)));
    }
}

impl Drop for TaskSet {
    fn drop(&mut self) {
        self.cancellation.cancel();
    }
}
