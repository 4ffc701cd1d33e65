//! The event loop of one read replica. It shares its thread with the node's other work, so it yields after each millisecond.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::channel::mpsc;
use futures::future::{BoxFuture, poll_fn};
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use kuroshio_admission::NodeBudget;
use kuroshio_feed::FeedHub;
use kuroshio_proto::{Key, KeyRange, OperationResult, ReplyAddress, Route, ShardId, ShardReply};
use kuroshio_routing::{ClusterClient, READ_REPORT_INTERVAL_US, ReadReplicaState};
use kuroshio_state::DatabaseCopy;
use parking_lot::Mutex;

use crate::registry::{Input, ReadReplicaMetrics};
use crate::server::Server;
use crate::source::{CopyError, Update, Upstream, stream_updates};

/// The time for which a read replica outlives the last message that named it. It covers a failover.
const LIFETIME_US: u64 = 10_000_000;
const SLICE_US: u64 = 1_000;
const ROWS_PER_STEP: usize = 512;

/// What a read replica passes to its node's core.
pub enum ReadReplicaOutput {
    /// The replies to requests for the shard.
    Replies(ShardId, Vec<(ReplyAddress, ShardReply)>),
    /// The state that the leader's router must learn.
    Report(Route, ReadReplicaState),
}

/// A read replica that has an inbox, and that the host has yet to run.
pub struct ReadReplicaTask {
    /// The replicated database.
    pub route: Route,
    pub(crate) inputs: mpsc::UnboundedReceiver<Input>,
    pub(crate) budget: Arc<NodeBudget>,
    pub(crate) metrics: Arc<Mutex<ReadReplicaMetrics>>,
}

impl ReadReplicaTask {
    /// Runs the read replica until it is no longer needed, or its database does not fit into memory.
    pub async fn run_replica(
        self,
        cluster: Arc<dyn ClusterClient>,
        feeds: Arc<FeedHub>,
        send_output: impl FnMut(ReadReplicaOutput) + Send + 'static,
    ) {
        let now_us = cluster.read_clock().monotonic_us;
        let mut replica = ReadReplica {
            route: Arc::new(Mutex::new(self.route)),
            task: self,
            timer: std::future::ready(()).boxed(),
            slices: Slices { cluster: cluster.clone(), end_us: 0 },
            cluster,
            feeds,
            send_output: Box::new(send_output),
            updates: None,
            index_calls: FuturesUnordered::new(),
            current: None,
            reported_state: ReadReplicaState::CatchingUp,
            end_us: now_us + LIFETIME_US,
        };
        while replica.read_time_us() < replica.end_us {
            if let Err(error) = replica.run_turn().await {
                let is_final = matches!(error, CopyError::OutOfMemory);
                if is_final || replica.current.is_some() {
                    tracing::info!(database = replica.task.route.database.0, %error, "discarding the copy of a read replica");
                    replica.task.metrics.lock().discarded_copy_count += 1;
                }
                if is_final {
                    replica.report_state(ReadReplicaState::OutOfMemory);
                    break;
                }
                replica.report_state(ReadReplicaState::CatchingUp);
                replica.discard_copy().await;
            }
        }
        replica.discard_copy().await;
    }
}

enum Event {
    Timer,
    Input(Option<Input>),
    Index(u64, OperationResult),
    Update(Result<Update, CopyError>),
}

struct Slices {
    cluster: Arc<dyn ClusterClient>,
    end_us: u64,
}

impl Slices {
    fn start_slice(&mut self) {
        self.end_us = self.cluster.read_clock().monotonic_us + SLICE_US;
    }

    fn is_slice_over(&self) -> bool {
        self.cluster.read_clock().monotonic_us >= self.end_us
    }

    /// Lets the thread's other tasks run if the slice is over.
    async fn yield_thread(&mut self) {
        if !self.is_slice_over() {
            return;
        }
        let mut has_yielded = false;
        poll_fn(|context| {
            if std::mem::replace(&mut has_yielded, true) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        })
        .await;
        self.start_slice();
    }

    async fn remove_range(&mut self, copy: &mut DatabaseCopy, range: &KeyRange) {
        while copy.remove_rows(range, ROWS_PER_STEP) > 0 {
            self.yield_thread().await;
        }
    }
}

struct ReadReplica {
    task: ReadReplicaTask,
    route: Arc<Mutex<Route>>,
    cluster: Arc<dyn ClusterClient>,
    feeds: Arc<FeedHub>,
    send_output: Box<dyn FnMut(ReadReplicaOutput) + Send>,
    slices: Slices,
    timer: BoxFuture<'static, ()>,
    /// `None` from the end of a copy to the next `Event::Timer`.
    updates: Option<BoxStream<'static, Result<Update, CopyError>>>,
    index_calls: FuturesUnordered<BoxFuture<'static, Event>>,
    current: Option<(Upstream, Server)>,
    reported_state: ReadReplicaState,
    end_us: u64,
}

impl ReadReplica {
    fn read_time_us(&self) -> u64 {
        self.cluster.read_clock().monotonic_us
    }

    fn poll_event(&mut self, context: &mut std::task::Context<'_>) -> Poll<Event> {
        if let Poll::Ready(input) = self.task.inputs.poll_next_unpin(context) {
            Poll::Ready(Event::Input(input))
        } else if let Poll::Ready(Some(event)) = self.index_calls.poll_next_unpin(context) {
            Poll::Ready(event)
        } else if self.timer.poll_unpin(context).is_ready() {
            Poll::Ready(Event::Timer)
        } else if let Some(Poll::Ready(Some(update))) =
            self.updates.as_mut().map(|updates| updates.poll_next_unpin(context))
        {
            Poll::Ready(Event::Update(update))
        } else {
            Poll::Pending
        }
    }

    /// Handles the events that are ready, and then answers the reads that they permit.
    async fn run_turn(&mut self) -> Result<(), CopyError> {
        let mut next_event = Poll::Ready(poll_fn(|context| self.poll_event(context)).await);
        self.slices.start_slice();
        let now_us = self.read_time_us();
        while let Poll::Ready(event) = next_event {
            self.handle_event(now_us, event).await?;
            if self.read_time_us() >= now_us + SLICE_US {
                break;
            }
            next_event = poll_fn(|context| Poll::Ready(self.poll_event(context))).await;
        }
        self.serve_reads().await;
        if self.get_state() != self.reported_state {
            self.report_state(self.get_state());
        }
        self.slices.yield_thread().await;
        Ok(())
    }

    async fn handle_event(&mut self, now_us: u64, event: Event) -> Result<(), CopyError> {
        let server = self.current.as_mut().map(|(_, server)| server);
        match event {
            Event::Input(Some(Input::Request(address, request))) => {
                let server = server.filter(|server| server.is_serving(now_us));
                if server.and_then(|server| server.queue_read(address, &request, &self.task.budget)).is_none()
                {
                    self.send_replies(vec![(address, ShardReply::NotLeader(None))]);
                }
            }
            Event::Input(Some(Input::Keep(route))) => {
                (*self.route.lock(), self.end_us) = (route, now_us + LIFETIME_US)
            }
            // The node has ended.
            Event::Input(None) => std::future::pending().await,
            Event::Index(round_number, result) => {
                server.expect("the calls of a copy end with it").handle_index(round_number, result)?
            }
            Event::Update(update) => self.apply_update(update?).await?,
            Event::Timer => {
                server.into_iter().for_each(|server| server.renew_confirmation(now_us));
                self.timer = self.cluster.sleep_for(Duration::from_micros(READ_REPORT_INTERVAL_US));
                self.report_state(self.get_state());
                self.updates.get_or_insert_with(|| {
                    let free_bytes = self.task.budget.get_copy_budget().get_free_bytes(None);
                    stream_updates(self.cluster.clone(), self.feeds.clone(), self.route.clone(), free_bytes)
                });
            }
        }
        Ok(())
    }

    async fn apply_update(&mut self, update: Update) -> Result<(), CopyError> {
        if let Update::Start(upstream, index) = &update {
            let copy = DatabaseCopy::new(self.task.route, index, &self.task.budget);
            self.current = Some((upstream.clone(), Server::new(copy, index)));
        }
        let (_, server) = self.current.as_mut().expect("the first update is Start");
        match update {
            Update::Start(..) => {}
            Update::Rows(entries) => {
                for chunk in entries.chunks(ROWS_PER_STEP) {
                    chunk.iter().for_each(|entry| server.copy.insert_entry(entry));
                    self.slices.yield_thread().await;
                }
            }
            Update::Events(events) => {
                for shared in events {
                    for range in shared.iter_purged_ranges() {
                        self.slices.remove_range(&mut server.copy, &range).await;
                    }
                    server.apply_event(&shared.event)?;
                    self.slices.yield_thread().await;
                }
            }
            Update::Loaded => {
                server.is_loaded = true;
                self.task.metrics.lock().loaded_copy_count += 1;
            }
        }
        server.copy.try_reserve_memory().then_some(()).ok_or(CopyError::OutOfMemory)
    }

    async fn serve_reads(&mut self) {
        let Some((upstream, mut server)) = self.current.take() else { return };
        server.confirm_reads();
        let view = server.copy.take_view();
        while server.serve_read(&view) {
            if self.slices.is_slice_over() {
                self.flush_outputs(&upstream, &mut server);
                self.slices.yield_thread().await;
            }
        }
        self.flush_outputs(&upstream, &mut server);
        self.current = Some((upstream, server));
    }

    fn flush_outputs(&mut self, upstream: &Upstream, server: &mut Server) {
        if let Some((round_number, operation)) = server.start_round(self.read_time_us()) {
            self.index_calls.push(
                upstream
                    .call_operation(&operation)
                    .map(move |result| Event::Index(round_number, result))
                    .boxed(),
            );
        }
        self.send_replies(std::mem::take(&mut server.replies));
    }

    fn send_replies(&mut self, replies: Vec<(ReplyAddress, ShardReply)>) {
        if !replies.is_empty() {
            let answers = replies.iter().filter(|(_, reply)| !matches!(reply, ShardReply::NotLeader(_)));
            self.task.metrics.lock().read_count += answers.count() as u64;
            (self.send_output)(ReadReplicaOutput::Replies(self.task.route.shard, replies));
        }
    }

    fn get_state(&self) -> ReadReplicaState {
        match &self.current {
            Some((_, server)) if server.is_serving(self.read_time_us()) => ReadReplicaState::Serving,
            _ => ReadReplicaState::CatchingUp,
        }
    }

    fn report_state(&mut self, state: ReadReplicaState) {
        self.reported_state = state;
        let route = *self.route.lock();
        (self.send_output)(ReadReplicaOutput::Report(route, state));
    }

    async fn discard_copy(&mut self) {
        self.updates = None;
        self.index_calls.clear();
        if let Some((_, mut server)) = self.current.take() {
            server.redirect_all_reads();
            self.send_replies(server.replies);
            self.slices.remove_range(&mut server.copy, &KeyRange::from_prefix(&Key::default())).await;
        }
    }
}
