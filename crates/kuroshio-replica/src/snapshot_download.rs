//! Decides which source the recipient of a snapshot asks for which range.
//!
//! The missing items are disjoint *parts*, each with at most one request. A chunk replaces its part with what remains of
//! it, which the source divides in two until the window is full. Each request goes to the source that has the fewest, so a
//! faster source serves more. A source that fails costs only the chunks that it was asked for.

use std::collections::VecDeque;
use std::ops::Range;

use kuroshio_proto::NodeId;

use crate::membership::Address;
use crate::message::{Chunk, ChunkRequest};
use crate::snapshot::{Cursor, WINDOW_CHUNK_COUNT};

/// The relative cost of a request. A leader serves fewer, because all commits of the shard wait for it.
const LEADER_COST: u64 = 3;
const FOLLOWER_COST: u64 = 2;

struct Source {
    address: Address,
    /// The unanswered requests, in the order of their numbers.
    requests: Vec<ChunkRequest>,
    last_number: u64,
    /// The time since which it has had a request and has sent no chunk.
    awaited_since_us: Option<u64>,
    /// Whether `requests` must be sent to it.
    needs_message: bool,
}

pub(crate) struct Download {
    sources: Vec<Source>,
    unrequested_parts: VecDeque<Range<Cursor>>,
}

impl Download {
    pub fn new() -> Self {
        Self { sources: Vec::new(), unrequested_parts: [Cursor::build_full_range()].into() }
    }

    pub fn count_requests(&self) -> usize {
        self.sources.iter().map(|source| source.requests.len()).sum()
    }

    fn count_parts(&self) -> usize {
        self.unrequested_parts.len() + self.count_requests()
    }

    pub fn is_complete(&self) -> bool {
        self.count_parts() == 0
    }

    pub fn iter_sources(&self) -> impl ExactSizeIterator<Item = Address> {
        self.sources.iter().map(|source| source.address)
    }

    /// Records that `address` has a view, and has sent a chunk for every request up to `sent_number`.
    pub fn handle_offer(&mut self, address: Address, sent_number: u64, is_idle: bool) {
        let index = self.sources.iter().position(|source| source.address == address).unwrap_or_else(|| {
            let requests = Vec::new();
            self.sources.push(Source {
                address,
                requests,
                last_number: 0,
                awaited_since_us: None,
                needs_message: true,
            });
            self.sources.len() - 1
        });
        let source = &mut self.sources[index];
        let lost_requests = source.requests.extract_if(.., |request| request.number <= sent_number);
        self.unrequested_parts.extend(lost_requests.map(|request| request.range));
        (source.last_number, source.needs_message) = (source.last_number.max(sent_number), true);
        source.awaited_since_us.take_if(|_| is_idle && source.requests.is_empty());
    }

    /// Records that a chunk from `address` is in transit, so that no other source is asked for it.
    pub fn restart_timeout(&mut self, address: Address, time_us: u64) {
        for source in self.sources.iter_mut().filter(|source| source.address == address) {
            source.awaited_since_us = source.awaited_since_us.and(Some(time_us));
        }
    }

    /// Forgets the source on `node` until its next offer. Returns whether there was one.
    pub fn remove_source(&mut self, node: NodeId) -> bool {
        let Some(index) = self.sources.iter().position(|source| source.address.node == node) else {
            return false;
        };
        let Source { requests, .. } = self.sources.remove(index);
        self.unrequested_parts.extend(requests.into_iter().map(|request| request.range));
        true
    }

    /// Returns whether the items of `chunk` were missing. It may answer any request for its range, to any source.
    pub fn accept_chunk(&mut self, sender: Address, chunk: &Chunk, time_us: u64) -> bool {
        let part_count = self.count_parts();
        self.unrequested_parts.retain(|part| *part != chunk.range);
        for source in &mut self.sources {
            source.requests.retain(|request| request.range != chunk.range);
            if source.address == sender {
                source.awaited_since_us = (!source.requests.is_empty()).then_some(time_us);
            }
        }
        if self.count_parts() == part_count {
            return false;
        }
        let max_count = if part_count < WINDOW_CHUNK_COUNT { 2 } else { 1 };
        let starts = chunk.remainder_starts.iter().take(max_count);
        let ends = starts.clone().skip(1).chain([&chunk.range.end]);
        self.unrequested_parts.extend(starts.zip(ends).map(|(start, end)| start.clone()..end.clone()));
        true
    }

    /// Takes the requests from the sources that have sent nothing since `overdue_us`, if another source remains.
    /// Returns their number.
    pub fn withdraw_overdue_requests(&mut self, overdue_us: u64) -> usize {
        let unrequested_count = self.unrequested_parts.len();
        if !self.sources.iter().all(|source| source.is_overdue(overdue_us)) {
            for source in self.sources.iter_mut().filter(|source| source.is_overdue(overdue_us)) {
                self.unrequested_parts.extend(source.requests.drain(..).map(|request| request.range));
            }
        }
        self.unrequested_parts.len() - unrequested_count
    }

    pub fn can_request(&self) -> bool {
        !self.unrequested_parts.is_empty() && !self.sources.is_empty()
    }

    /// Requests the next chunk of one part.
    pub fn add_request(&mut self, leader: Option<NodeId>, time_us: u64, overdue_us: u64) {
        let should_split = self.count_parts() < WINDOW_CHUNK_COUNT;
        let source = self.sources.iter_mut().min_by_key(|source| {
            let cost = if Some(source.address.node) == leader { LEADER_COST } else { FOLLOWER_COST };
            (source.is_overdue(overdue_us), cost * source.requests.len() as u64, cost * source.last_number)
        });
        let (source, range) = source.zip(self.unrequested_parts.pop_front()).expect("`can_request` holds");
        (source.last_number, source.needs_message) = (source.last_number + 1, true);
        source.awaited_since_us.get_or_insert(time_us);
        source.requests.push(ChunkRequest { number: source.last_number, range, should_split });
    }

    /// Returns the sources that have a new request or await an answer to an offer, each with all of its requests.
    pub fn take_messages(&mut self) -> impl Iterator<Item = (Address, Vec<ChunkRequest>)> {
        self.sources.iter_mut().filter_map(|source| {
            std::mem::take(&mut source.needs_message).then(|| (source.address, source.requests.clone()))
        })
    }
}

impl Source {
    fn is_overdue(&self, overdue_us: u64) -> bool {
        self.awaited_since_us.is_some_and(|since_us| since_us < overdue_us)
    }
}
