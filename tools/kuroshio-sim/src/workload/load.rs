//! Open-loop load on one database: bursts of generated operations, and a subscriber of the change feed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::future;
use kuroshio_checker::{Generator, GeneratorOptions, Summary};
use kuroshio_proto::{
    ChangesRequest, FeedFilter, FeedPosition, KeyRange, NodeId, Operation, OperationResult, RangeRead,
    ReadRequest, RequestError, Response, key,
};
use rand::Rng;

use crate::random::{Draw, Random};
use crate::{ClusterHandle, DatabaseClient, Simulation, Subscriber};

/// Above this number of unfinished operations, a new one is attempted only once.
const MAX_RETRYING_COUNT: usize = 32;
const PROBE_READ_COUNT: u64 = 16;
const SUBSCRIBER_TIMEOUT: Duration = Duration::from_secs(1);

/// The shape of a [`Load`].
#[derive(Debug, Clone)]
pub struct LoadOptions {
    /// The keys and their times to live.
    pub generator: GeneratorOptions,
    /// The mean rate.
    pub operations_per_s: u64,
    /// The largest number of operations that start together.
    pub max_burst_count: u64,
    /// The timeout of an operation's first attempt. One below the round trip causes a retry storm.
    pub first_timeout: Duration,
    /// Whether dense strong reads accompany some commits.
    pub has_read_probes: bool,
}

impl Default for LoadOptions {
    fn default() -> Self {
        Self {
            generator: GeneratorOptions::default(),
            operations_per_s: 200,
            max_burst_count: 4,
            first_timeout: Duration::from_millis(500),
            has_read_probes: false,
        }
    }
}

/// The most subscribers that read the feed windows of nodes at one time.
const SUBSCRIBER_COUNT: usize = 4;

struct LoadState {
    client: DatabaseClient,
    options: LoadOptions,
    handle: ClusterHandle,
    generator: RefCell<Generator>,
    running_count: Cell<usize>,
    is_stopped: Cell<bool>,
    /// The position of the subscriber that polls the shard.
    feed_position: Cell<FeedPosition>,
    subscribers: RefCell<[Option<Rc<Subscriber>>; SUBSCRIBER_COUNT]>,
}

/// Running load.
pub struct Load(Rc<LoadState>);

impl Load {
    /// Starts to send operations through `client`.
    pub fn start(simulation: &mut Simulation, client: DatabaseClient, options: LoadOptions) -> Self {
        let handle = simulation.get_handle();
        let mut random = handle.fork_random();
        let generator = RefCell::new(Generator::new(random.random(), options.generator.clone()));
        let (running_count, is_stopped) = (Cell::new(0), Cell::new(false));
        let state = Rc::new(LoadState {
            client,
            options,
            handle,
            generator,
            running_count,
            is_stopped,
            feed_position: Cell::default(),
            subscribers: RefCell::default(),
        });
        state.spawn_task(simulation, state.clone().follow_feed());
        state.spawn_task(simulation, state.clone().list_heads());
        state.clone().replace_subscriber(simulation, state.handle.fork_random());
        state.clone().send_burst(simulation, random);
        Self(state)
    }

    /// Starts no further operation.
    pub fn stop_operations(&self) {
        self.0.is_stopped.set(true);
        self.0.subscribers.take();
    }

    /// Waits until every operation has a final answer, which liveness requires, and checks the history.
    pub fn check_history(self, simulation: &mut Simulation) -> Summary {
        self.stop_operations();
        simulation.wait_until("every retry resolves", |_| self.0.running_count.get() == 0);
        self.0.client.check_history(simulation)
    }
}

impl LoadState {
    fn spawn_task(self: &Rc<Self>, simulation: &mut Simulation, future: impl Future<Output = ()> + 'static) {
        self.running_count.update(|count| count + 1);
        let state = self.clone();
        simulation.spawn_task(None, async move {
            future.await;
            state.running_count.update(|count| count - 1);
        });
    }

    fn send_burst(self: Rc<Self>, simulation: &mut Simulation, mut random: Random) {
        if self.is_stopped.get() {
            return;
        }
        self.client.follow_automatic_moves(simulation);
        let burst_count = random.draw_logarithmic(1..=self.options.max_burst_count);
        for _ in 0..burst_count {
            let operation = self.generator.borrow_mut().generate_operation(self.handle.get_wall_ms());
            let is_write = matches!(operation, Operation::Commit { .. } | Operation::Cancel(_));
            let is_retried =
                is_write && self.running_count.get() < MAX_RETRYING_COUNT && random.random_ratio(9, 10);
            let is_probe = self.options.has_read_probes && is_write && random.random_ratio(1, 24);
            let probe = is_probe.then(|| {
                (random.choose_value(&simulation.list_nodes()), random.draw_logarithmic(200..=4_000))
            });
            let (state, client) = (self.clone(), self.client.clone());
            self.spawn_task(simulation, async move {
                let result = match probe {
                    Some((gateway, gap_us)) => state.probe_reads(gateway, operation, gap_us).await,
                    None if is_retried => {
                        client.retry_operation(operation, state.options.first_timeout).await
                    }
                    None => client.attempt_operation(operation, 8 * state.options.first_timeout).await,
                };
                state.generator.borrow_mut().observe_result(&result);
            });
        }
        let gap_us = random.random_range(0..=2_000_000 * burst_count / self.options.operations_per_s);
        simulation
            .schedule_action(Duration::from_micros(gap_us), |simulation| self.send_burst(simulation, random));
    }

    /// Attempts `write`, with a strong read every `gap_us` meanwhile and one at its reply. That last one arrives while the
    /// read indexes of the others, which may precede `write`, are in flight.
    async fn probe_reads(&self, gateway: NodeId, write: Operation, gap_us: u64) -> OperationResult {
        let call = |operation| {
            self.client.clone().call_operation(gateway, operation, 8 * self.options.first_timeout)
        };
        let range = RangeRead {
            range: KeyRange::from_prefix(&key!["value"]),
            limit: 4,
            reverse: false,
            count_only: false,
        };
        let read = Operation::Read(ReadRequest { ranges: vec![range], ..ReadRequest::default() });
        let is_answered = Cell::new(false);
        let read_early = async |index| {
            self.handle.sleep_for(Duration::from_micros(index * gap_us)).await;
            if !is_answered.get() {
                let _ = call(read.clone()).await;
            }
        };
        let write_and_read = async {
            let result = call(write).await;
            is_answered.set(true);
            let _ = call(read.clone()).await;
            result
        };
        future::join(write_and_read, future::join_all((0..PROBE_READ_COUNT).map(&read_early))).await.0
    }

    /// Starts a subscriber on a random node in place of an earlier one, at that one's position or at a recent one.
    fn replace_subscriber(self: Rc<Self>, simulation: &mut Simulation, mut random: Random) {
        if self.is_stopped.get() {
            return;
        }
        let (index, node) =
            (random.random_range(0..SUBSCRIBER_COUNT), random.choose_value(&simulation.list_nodes()));
        let predecessor = self.subscribers.borrow_mut()[index].take().filter(|_| random.random());
        let after = predecessor.map_or(self.feed_position.get(), |subscriber| subscriber.position.get());
        let filter = if random.random() {
            self.generator.borrow_mut().generate_filter()
        } else {
            FeedFilter::default()
        };
        self.subscribers.borrow_mut()[index] =
            Subscriber::start(simulation, self.client.clone(), node, after, filter);
        let delay = Duration::from_micros(random.draw_logarithmic(100_000..=4_000_000));
        simulation.schedule_action(delay, |simulation| self.replace_subscriber(simulation, random));
    }

    async fn list_heads(self: Rc<Self>) {
        let mut random = self.handle.fork_random();
        while !self.is_stopped.get() {
            self.client.list_head(SUBSCRIBER_TIMEOUT).await;
            self.handle.sleep_for(Duration::from_micros(random.draw_logarithmic(50_000..=1_000_000))).await;
        }
    }

    /// Resumes the feed through a random gateway after each page.
    async fn follow_feed(self: Rc<Self>) {
        let (mut after, mut random) = (0.into(), self.handle.fork_random());
        while !self.is_stopped.get() {
            let request = ChangesRequest {
                limit: 64,
                wait_ms: 500,
                prefers_follower: random.random(),
                ..ChangesRequest::default()
            }
            .with_position(after);
            match self.client.clone().attempt_operation(Operation::Changes(request), SUBSCRIBER_TIMEOUT).await
            {
                Ok(Response::Changes(page)) => after = page.position,
                Err(RequestError::Unknown(unknown)) => {
                    after = unknown.oldest_sequence.map_or(after, |oldest| (oldest - 1).into())
                }
                _ => {}
            }
            self.feed_position.set(after);
            self.handle.sleep_for(Duration::from_micros(random.draw_logarithmic(4_000..=1_000_000))).await;
        }
    }
}
