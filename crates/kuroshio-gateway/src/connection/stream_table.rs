//! The memory of the tables in which `h2` keeps the streams and the queued frames of one connection. They never
//! shrink, so their peak size stays reserved until the connection closes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use bytes::Bytes;
use h2::SendStream;
use kuroshio_budget::Reservation;
use kuroshio_proto::Unknown;

/// The state of one stream, and its slots in the frame queues.
const ENTRY_BYTES: usize = 1024;
/// The entries of one reservation. The connection's own share covers this many.
const BLOCK_ENTRY_COUNT: usize = 16;
/// The frames that are read while the client accepts no output. A full connection window of DATA fits, because some
/// clients read only between their writes.
const MAX_BACKLOG_FRAME_COUNT: usize = 2048;
/// An idle connection keeps its blocks while less than one part in this many of their budget is reserved.
const RETENTION_DIVISOR: usize = 4;

#[derive(Default)]
struct AbandonedStreams {
    /// The streams that ended while they waited for the client's window. `h2` can keep them until the connection closes.
    total_count: AtomicUsize,
    /// Whether the window has had no room since the latest of them.
    is_window_closed: AtomicBool,
}

pub struct StreamTable {
    /// Each open stream holds a clone.
    abandoned: Arc<AbandonedStreams>,
    blocks: Vec<Reservation>,
    /// An empty reservation of the sender of the latest request, to whom further blocks count.
    latest_share: Reservation,
    is_released: bool,
}

/// One open stream.
pub struct TableEntry {
    abandoned: Arc<AbandonedStreams>,
    /// Whether the stream has requested more of the client's window than it got.
    pub is_waiting: bool,
}

impl TableEntry {
    /// Requests room for `size_bytes`, and returns whether the client has it now.
    pub fn request_capacity(&mut self, stream: &mut SendStream<Bytes>, size_bytes: usize) -> bool {
        stream.reserve_capacity(size_bytes);
        self.is_waiting = stream.capacity() < size_bytes;
        if !self.is_waiting && size_bytes > 0 {
            self.abandoned.is_window_closed.store(false, Relaxed);
        }
        !self.is_waiting
    }
}

impl Drop for TableEntry {
    fn drop(&mut self) {
        if self.is_waiting {
            self.abandoned.total_count.fetch_add(1, Relaxed);
            self.abandoned.is_window_closed.store(true, Relaxed);
        }
    }
}

impl StreamTable {
    pub fn new(anonymous_share: Reservation) -> Self {
        Self {
            abandoned: Arc::default(),
            blocks: Vec::new(),
            latest_share: anonymous_share,
            is_released: false,
        }
    }

    pub fn count_open_streams(&self) -> usize {
        Arc::strong_count(&self.abandoned) - 1
    }

    /// Adds a stream of the holder of `reservation`. It is open until the result is dropped.
    pub fn add_stream(&mut self, reservation: &Reservation) -> Result<TableEntry, Unknown> {
        self.latest_share = reservation.create_sibling();
        self.reserve_entries(1)?;
        Ok(self.create_entry())
    }

    /// Adds a stream for a refusal, unless the client had no room for an earlier stream that has ended.
    pub fn add_refused_stream(&self) -> Option<TableEntry> {
        (!self.abandoned.is_window_closed.load(Relaxed)).then(|| self.create_entry())
    }

    fn create_entry(&self) -> TableEntry {
        TableEntry { abandoned: self.abandoned.clone(), is_waiting: false }
    }

    /// Returns whether further frames may be read after `frame_count` whose answers could not be written.
    pub fn admit_backlog(&mut self, frame_count: usize) -> bool {
        frame_count < MAX_BACKLOG_FRAME_COUNT && self.reserve_entries(frame_count).is_ok()
    }

    /// Returns `true`, at most once, if the idle connection should close to free its tables.
    pub fn begin_release(&mut self) -> bool {
        let is_scarce = |block: &Reservation| {
            block.get_budget().get_reserved_bytes() > block.get_budget().get_max_bytes() / RETENTION_DIVISOR
        };
        (self.blocks.iter().skip(1).next_back().is_some_and(is_scarce)
            || self.abandoned.total_count.load(Relaxed) >= BLOCK_ENTRY_COUNT)
            && !std::mem::replace(&mut self.is_released, true)
    }

    fn reserve_entries(&mut self, additional_count: usize) -> Result<(), Unknown> {
        let entry_count =
            self.count_open_streams() + self.abandoned.total_count.load(Relaxed) + additional_count;
        while entry_count > (self.blocks.len() + 1) * BLOCK_ENTRY_COUNT {
            let mut block = self.latest_share.create_sibling();
            block.add_bytes(BLOCK_ENTRY_COUNT * ENTRY_BYTES)?;
            self.blocks.push(block);
        }
        Ok(())
    }
}
