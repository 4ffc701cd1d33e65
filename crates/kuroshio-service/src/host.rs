//! The clock, the timers and the tasks of a service, so that the simulator can run it in virtual time.

use std::future::poll_fn;
use std::hash::{BuildHasher, DefaultHasher, Hasher};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use kuroshio_routing::ClusterClient;
use tokio::runtime::Handle;

/// What a [`Service`](crate::Service) needs from its event loops.
pub trait ServiceHost: Send + Sync + 'static {
    /// Reads the monotonic clock.
    fn read_time(&self) -> Instant;

    /// Completes at `deadline`.
    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()>;

    /// Runs `task` until it ends or the node stops.
    fn spawn_task(&self, task: BoxFuture<'static, ()>);

    /// Completes once the event loop has run its other ready tasks and polled its sockets.
    fn wait_for_pass(&self) -> BoxFuture<'static, ()>;

    /// Returns the number of event loops.
    fn count_loops(&self) -> usize;
}

impl dyn ServiceHost {
    /// Returns the output of `future`, or `None` at `deadline`. A future that is ready at once costs no timer.
    pub(crate) fn run_until<F: Future + Unpin>(
        &self,
        deadline: Instant,
        mut future: F,
    ) -> impl Future<Output = Option<F::Output>> {
        let mut timer = Timer::new(deadline);
        poll_fn(move |context| match Pin::new(&mut future).poll(context) {
            Poll::Ready(output) => Poll::Ready(Some(output)),
            Poll::Pending => timer.poll_deadline(self, context).map(|()| None),
        })
    }

    /// Like [`Self::run_until`], for `timeout` from now.
    pub(crate) fn run_for<F: Future + Unpin>(
        &self,
        timeout: Duration,
        future: F,
    ) -> impl Future<Output = Option<F::Output>> {
        self.run_until(self.read_time() + timeout, future)
    }

    /// Returns the time since `start_time`.
    pub(crate) fn measure_elapsed(&self, start_time: Instant) -> Duration {
        self.read_time().saturating_duration_since(start_time)
    }
}

/// A timer that starts with its first poll, and whose deadline can be postponed at no cost.
pub(crate) struct Timer {
    pub deadline: Instant,
    /// Ends at an earlier value of `deadline`.
    sleep: Option<BoxFuture<'static, ()>>,
}

impl Timer {
    pub fn new(deadline: Instant) -> Self {
        Self { deadline, sleep: None }
    }

    pub fn poll_deadline(&mut self, host: &dyn ServiceHost, context: &mut Context<'_>) -> Poll<()> {
        loop {
            ready!(self.sleep.get_or_insert_with(|| host.sleep_until(self.deadline)).poll_unpin(context));
            self.sleep = None;
            if host.read_time() >= self.deadline {
                return Poll::Ready(());
            }
        }
    }
}

/// Hashes under a secret key, which derives from the seed in the simulator.
pub(crate) struct KeyedHasher([u8; 16]);

impl KeyedHasher {
    pub fn new(cluster: &dyn ClusterClient) -> Self {
        let mut key = [0; 16];
        cluster.fill_random(&mut key);
        Self(key)
    }
}

impl BuildHasher for KeyedHasher {
    type Hasher = DefaultHasher;

    fn build_hasher(&self) -> DefaultHasher {
        let mut hasher = DefaultHasher::new();
        hasher.write(&self.0);
        hasher
    }
}

/// The current Tokio runtime.
pub struct TokioHost;

impl ServiceHost for TokioHost {
    fn read_time(&self) -> Instant {
        tokio::time::Instant::now().into_std()
    }

    fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        tokio::time::sleep_until(deadline.into()).boxed()
    }

    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        // A destructor can call this after the runtime has stopped.
        if let Ok(runtime) = Handle::try_current() {
            runtime.spawn(task);
        }
    }

    fn wait_for_pass(&self) -> BoxFuture<'static, ()> {
        tokio::task::yield_now().boxed()
    }

    fn count_loops(&self) -> usize {
        Handle::current().metrics().num_workers()
    }
}
