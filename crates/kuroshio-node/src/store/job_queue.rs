//! Limits the applies, or the jobs of snapshots, that a node's replicas run at the same time.
//!
//! A write holds four copies of at least one entry or chunk. Concurrent writes also pass the limits of the memtables and of the history's
//! tail together. Without this limit, the memory of both would grow with the number of replicas. A replica whose apply waits
//! withholds its acknowledgments, and its leader admits less.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;

struct QueueState {
    jobs: VecDeque<(Handle, Box<dyn FnOnce() + Send>)>,
    free_thread_count: usize,
}

pub(crate) struct JobQueue(Mutex<QueueState>);

impl JobQueue {
    pub fn new(thread_count: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(QueueState { jobs: VecDeque::new(), free_thread_count: thread_count })))
    }

    /// Runs `work` on the blocking pool of `runtime`. Jobs start in the order of their submission.
    pub fn submit_job(self: &Arc<Self>, runtime: &Handle, work: impl FnOnce() + Send + 'static) {
        let mut state = self.0.lock();
        state.jobs.push_back((runtime.clone(), Box::new(work)));
        self.start_next_job(state);
    }

    fn start_next_job(self: &Arc<Self>, mut state: MutexGuard<'_, QueueState>) {
        if state.free_thread_count > 0
            && let Some((runtime, work)) = state.jobs.pop_front()
        {
            state.free_thread_count -= 1;
            drop(state);
            let queue = self.clone();
            runtime.spawn_blocking(move || {
                work();
                let mut state = queue.0.lock();
                state.free_thread_count += 1;
                queue.start_next_job(state);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;
    use std::time::Duration;

    use super::*;

    #[test]
    fn queued_job_runs_on_its_own_runtime() {
        let (queue, (name_sender, thread_names)) = (JobQueue::new(1), std::sync::mpsc::sync_channel(0));
        let names = ["demoted", "normal"];
        let runtimes = names
            .map(|name| tokio::runtime::Builder::new_current_thread().thread_name(name).build().unwrap());
        for runtime in &runtimes {
            let name_sender = name_sender.clone();
            queue.submit_job(runtime.handle(), move || {
                name_sender.send(std::thread::current().name().unwrap().to_owned()).unwrap()
            });
        }
        assert_eq!(names.map(|_| thread_names.recv_timeout(Duration::from_secs(30)).unwrap()), names);
    }

    #[tokio::test]
    async fn jobs_beyond_thread_count_start_in_order_as_others_end() {
        let (queue, (start_sender, started_indexes)) = (JobQueue::new(2), channel());
        let receive_index = || started_indexes.recv_timeout(Duration::from_secs(30)).unwrap();
        // The second round needs the threads that the first has returned.
        for _ in 0..2 {
            let [first_job, second_job, later_jobs @ ..] = [0, 1, 2, 3].map(|index| {
                let (start_sender, (end_sender, end_receiver)) = (start_sender.clone(), channel::<()>());
                queue.submit_job(&Handle::current(), move || {
                    start_sender.send(index).unwrap();
                    end_receiver.recv().unwrap_err();
                });
                end_sender
            });
            assert_eq!(receive_index() + receive_index(), 1);
            assert!(started_indexes.recv_timeout(Duration::from_millis(100)).is_err());
            drop(second_job);
            assert_eq!(receive_index(), 2);
            drop(first_job);
            assert_eq!(receive_index(), 3);
            drop(later_jobs);
        }
    }
}
