//! The memory of the tables in which `h2` keeps the streams and the queued frames of one connection. They never
//! shrink, so their peak size stays reserved until the connection closes. Once the unused parts of all tables exceed their
//! limit, a connection is retired. That must be rare: its streams reconnect, and Node.js fails a request that it is just starting.
//!
//! A stream that is reset while it waits for the connection's window stays in a FIFO queue of `h2`. If its handles are
//! gone when `h2` dequeues it, its entry is never freed. So the table keeps a handle until the stream has left the queue.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use h2::SendStream;
use kuroshio_admission::Reservation;
use kuroshio_proto::Unknown;
use parking_lot::Mutex;
use tokio::time::{Sleep, sleep};
use tokio_util::sync::CancellationToken;

/// The state of one stream, and its slots in the frame queues.
const ENTRY_BYTES: usize = 1024;
/// The entries of one reservation. The connection's own share covers this many.
const BLOCK_ENTRY_COUNT: usize = 16;
/// The frames that are read while the client accepts no output. A full connection window of DATA fits, because some
/// clients read only between their writes.
const MAX_BACKLOG_FRAME_COUNT: usize = 2048;
/// The interval between two measurements of the unused blocks.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The consecutive checks above the limit after which a connection without new requests is retired.
const IDLE_CHECK_COUNT: usize = 5;
/// The same for any other connection.
const BUSY_CHECK_COUNT: usize = 15;

/// The streams that were reset while they waited for the client's window.
#[derive(Default)]
struct AbandonedStreams {
    /// Those that can still be in the queue of `h2`, oldest first.
    handles: VecDeque<SendStream<Bytes>>,
    released_count: usize,
}

impl AbandonedStreams {
    fn get_total_count(&self) -> usize {
        self.released_count + self.handles.len()
    }

    /// Frees the entries of the connection's first `total_count` abandoned streams.
    fn release_streams(&mut self, total_count: usize) {
        self.released_count += self.handles.drain(..total_count.saturating_sub(self.released_count)).count();
    }
}

pub struct StreamTable {
    /// Each open stream holds a clone.
    abandoned: Arc<Mutex<AbandonedStreams>>,
    blocks: Vec<Reservation>,
    /// An empty reservation of the sender of the latest request, to whom further blocks count.
    pub latest_share: Reservation,
    /// Counts the unused blocks toward the limit of the node.
    unused_blocks: Reservation,
    retirement: CancellationToken,
    check_timer: Option<Pin<Box<Sleep>>>,
    /// The highest entry count at the arrival of a request since the latest check.
    peak_entry_count: usize,
    /// The consecutive checks without a request, and those above the limit.
    idle_check_count: usize,
    excess_check_count: usize,
}

/// One open stream.
pub struct TableEntry {
    abandoned: Arc<Mutex<AbandonedStreams>>,
    /// Whether the stream has requested more of the client's window than it got.
    is_waiting: bool,
    /// The total count of abandoned streams at the stream's first request for capacity. They precede it in the queue.
    predecessor_count: Option<usize>,
}

impl TableEntry {
    /// Requests room for `size_bytes`, and returns whether the client has it now. All earlier capacity must be used.
    pub fn request_capacity(&mut self, stream: &mut SendStream<Bytes>, size_bytes: usize) -> bool {
        let mut abandoned = self.abandoned.lock();
        let total_count = abandoned.get_total_count();
        self.predecessor_count.get_or_insert(total_count);
        stream.reserve_capacity(size_bytes);
        let capacity = stream.capacity();
        // The connection has unassigned capacity only while the queue is empty.
        if capacity > 0 {
            abandoned.release_streams(total_count);
        }
        self.is_waiting = capacity < size_bytes;
        !self.is_waiting
    }

    /// Returns the capacity of `stream`, which has `missing_bytes` of its request left to send.
    pub fn check_capacity(&mut self, stream: &SendStream<Bytes>, missing_bytes: usize) -> usize {
        let capacity = stream.capacity();
        if self.is_waiting && capacity > 0 {
            self.abandoned.lock().release_streams(self.predecessor_count.unwrap_or(0));
        }
        self.is_waiting = capacity < missing_bytes;
        capacity
    }

    /// Closes the entry of a `stream` that is complete or reset.
    pub fn close_stream(self, stream: SendStream<Bytes>) {
        if self.is_waiting {
            self.abandoned.lock().handles.push_back(stream);
        }
    }
}

impl StreamTable {
    pub fn new(
        anonymous_share: Reservation,
        unused_blocks: Reservation,
        retirement: CancellationToken,
    ) -> Self {
        Self {
            abandoned: Arc::default(),
            blocks: Vec::new(),
            latest_share: anonymous_share,
            unused_blocks,
            retirement,
            check_timer: None,
            peak_entry_count: 0,
            idle_check_count: 0,
            excess_check_count: 0,
        }
    }

    pub fn count_open_streams(&self) -> usize {
        Arc::strong_count(&self.abandoned) - 1
    }

    fn count_abandoned_streams(&self) -> usize {
        self.abandoned.lock().handles.len()
    }

    /// Adds a stream of the holder of `reservation`. It is open until the result is dropped.
    pub fn add_stream(&mut self, reservation: &Reservation) -> Result<TableEntry, Unknown> {
        self.latest_share = reservation.create_sibling();
        self.reserve_entries(1)?;
        Ok(self.create_entry())
    }

    /// Adds a stream for a refusal, unless an abandoned stream can still be queued for the client's window.
    pub fn add_refused_stream(&self) -> Option<TableEntry> {
        (self.count_abandoned_streams() == 0).then(|| self.create_entry())
    }

    fn create_entry(&self) -> TableEntry {
        TableEntry { abandoned: self.abandoned.clone(), is_waiting: false, predecessor_count: None }
    }

    /// Returns whether further frames may be read after `frame_count` whose answers could not be written.
    pub fn admit_backlog(&mut self, frame_count: usize) -> bool {
        frame_count < MAX_BACKLOG_FRAME_COUNT && self.reserve_entries(frame_count).is_ok()
    }

    /// Ends the long-lived streams and is ready, at most once, if the connection should close to free its tables.
    pub fn poll_retirement(&mut self, has_streams: bool, context: &mut Context<'_>) -> Poll<()> {
        if has_streams || self.count_abandoned_streams() < BLOCK_ENTRY_COUNT {
            ready!(self.poll_excess(context));
        }
        if self.retirement.is_cancelled() {
            return Poll::Pending;
        }
        self.retirement.cancel();
        Poll::Ready(())
    }

    fn poll_excess(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while self.blocks.len() > 1 {
            ready!(
                self.check_timer
                    .get_or_insert_with(|| Box::pin(sleep(CHECK_INTERVAL)))
                    .as_mut()
                    .poll(context)
            );
            self.check_timer = None;
            if self.check_unused_blocks() {
                return Poll::Ready(());
            }
        }
        Poll::Pending
    }

    /// Returns whether most blocks have been unused, and above the limit, for long enough.
    fn check_unused_blocks(&mut self) -> bool {
        let peak_count = std::mem::take(&mut self.peak_entry_count);
        let used_count = peak_count.max(self.count_open_streams()) / BLOCK_ENTRY_COUNT;
        let unused_count = self.blocks.len().saturating_sub(used_count);
        self.unused_blocks.take_all();
        let is_excess = unused_count > used_count
            && self.unused_blocks.add_bytes(unused_count * BLOCK_ENTRY_COUNT * ENTRY_BYTES).is_err();
        self.idle_check_count = if peak_count == 0 { self.idle_check_count + 1 } else { 0 };
        self.excess_check_count = if is_excess { self.excess_check_count + 1 } else { 0 };
        self.excess_check_count.min(self.idle_check_count) >= IDLE_CHECK_COUNT
            || self.excess_check_count >= BUSY_CHECK_COUNT
    }

    fn reserve_entries(&mut self, additional_count: usize) -> Result<(), Unknown> {
        let entry_count = self.count_open_streams() + self.count_abandoned_streams() + additional_count;
        self.peak_entry_count = self.peak_entry_count.max(entry_count);
        while entry_count > (self.blocks.len() + 1) * BLOCK_ENTRY_COUNT {
            let mut block = self.latest_share.create_sibling();
            block.add_bytes(BLOCK_ENTRY_COUNT * ENTRY_BYTES)?;
            self.blocks.push(block);
        }
        Ok(())
    }
}
