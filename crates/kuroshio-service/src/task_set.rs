//! Tasks that end with their owner. Unlike those of a `JoinSet`, they free their memory without a poll of the owner.

use std::sync::Arc;

use futures::FutureExt;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::ServiceHost;

pub struct TaskSet {
    host: Arc<dyn ServiceHost>,
    tracker: TaskTracker,
    cancellation: CancellationToken,
}

impl TaskSet {
    pub fn new(host: Arc<dyn ServiceHost>) -> Self {
        Self { host, tracker: TaskTracker::new(), cancellation: CancellationToken::new() }
    }

    pub fn count_tasks(&self) -> usize {
        self.tracker.len()
    }

    pub fn spawn_task(&self, future: impl Future<Output = ()> + Send + 'static) {
        // Boxed, because the wrapper would have room for two copies of `future`.
        let task = self.cancellation.clone().run_until_cancelled_owned(Box::pin(future));
        self.host.spawn_task(self.tracker.track_future(task).map(drop).boxed());
    }
}

impl Drop for TaskSet {
    fn drop(&mut self) {
        self.cancellation.cancel();
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn task_leaves_the_set_when_it_ends_and_ends_with_the_set() {
        let (tasks, (sender, receiver)) =
            (TaskSet::new(Arc::new(crate::TokioHost)), oneshot::channel::<()>());
        tasks.spawn_task(async {});
        tasks.spawn_task(async move {
            let _sender = sender;
            std::future::pending().await
        });
        kuroshio_testing::wait_until("one task remains", async || tasks.count_tasks() == 1).await;
        drop(tasks);
        receiver.await.unwrap_err();
    }
}
