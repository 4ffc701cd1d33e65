//! A database in memory that executes requests on the [`Model`], for tests that need a correct server.

use kuroshio_proto::{
    Bundle, Change, FeedEvent, FeedPosition, Key, KeyRange, Outcome, RangeRead, RangeResult, RangeToken,
    ReadRequest, ReadResponse, Versionstamp,
};

use crate::Model;

/// Assigns consecutive sequence numbers, and keeps the whole feed. It does not deduplicate requests.
#[derive(Debug, Clone)]
pub struct SerialDatabase {
    /// The state at the latest sequence number.
    pub model: Model,
    /// One event for each sequence number, from 1.
    pub feed: Vec<FeedEvent>,
    pub(crate) term: u16,
}

impl SerialDatabase {
    /// Creates an empty database whose versionstamps have `term`.
    pub fn new(term: u16) -> Self {
        Self { model: Model::default(), feed: Vec::new(), term }
    }

    /// Returns the latest sequence number.
    pub fn get_sequence(&self) -> u64 {
        self.feed.len() as u64
    }

    /// Returns the position after the event `sequence`.
    pub fn get_position(&self, sequence: u64) -> FeedPosition {
        self.feed[..sequence as usize].last().map(FeedEvent::get_position).unwrap_or_default()
    }

    fn begin_sequence(&mut self, time_ms: u64) -> Versionstamp {
        self.model.time_ms = time_ms;
        Versionstamp { sequence: self.get_sequence() + 1, term: self.term }
    }

    /// Sequences `bundle`, or a cancellation if it is `None`, with the commit time `time_ms`.
    pub fn execute_request(&mut self, bundle: Option<&Bundle>, time_ms: u64) -> Outcome {
        let versionstamp = self.begin_sequence(time_ms);
        let (outcome, changes) = self.model.execute_request(bundle, versionstamp);
        self.feed.push(FeedEvent { versionstamp, time_ms, changes });
        outcome
    }

    /// Sequences a system bundle that removes `keys`, whether or not they have expired.
    pub fn remove_keys(&mut self, mut keys: Vec<Key>, time_ms: u64) {
        let versionstamp = self.begin_sequence(time_ms);
        keys.sort();
        let changes: Vec<_> =
            keys.into_iter().map(|key| Change { key, value: None, expires_at_ms: None }).collect();
        self.model.apply_changes(&changes, versionstamp);
        self.feed.push(FeedEvent { versionstamp, time_ms, changes });
    }

    /// Reads the latest state. A page ends after `max_page_length` entries, as it does at the server's size limit.
    pub fn serve_read(&mut self, request: &ReadRequest, max_page_length: Option<usize>) -> ReadResponse {
        ReadResponse {
            sequence: self.get_sequence(),
            time_ms: self.model.time_ms,
            position: self.get_position(self.get_sequence()),
            entries: request.keys.iter().map(|key| self.model.get_entry(key).cloned()).collect(),
            ranks: request.ranks.iter().map(|read| self.model.read_ranks(read)).collect(),
            ranges: request.ranges.iter().map(|read| self.serve_range(read, max_page_length)).collect(),
        }
    }

    fn serve_range(&mut self, read: &RangeRead, max_page_length: Option<usize>) -> RangeResult {
        let mut entries = self.model.list_entries(&read.range);
        if read.reverse {
            entries.reverse();
        }
        let page_length =
            max_page_length.filter(|_| !read.count_only).unwrap_or(usize::MAX).min(read.limit as usize);
        let (mut covered, mut remainder) = (read.range.clone(), None);
        if entries.len() > page_length {
            entries.truncate(page_length);
            let last_key = &entries[page_length - 1].key;
            let boundary = if read.reverse { last_key.clone() } else { last_key.get_successor() };
            let low = KeyRange { start: read.range.start.clone(), end: boundary.clone() };
            let high = KeyRange { start: boundary, end: read.range.end.clone() };
            (covered, remainder) = if read.reverse { (high, Some(low)) } else { (low, Some(high)) };
        }
        let count = entries.len() as u32;
        let entries = if read.count_only { Vec::new() } else { entries.into_iter().cloned().collect() };
        let content_hash = self.model.compute_content_hash(&covered);
        let token = RangeToken { range: covered, digest: u128::from(content_hash).to_le_bytes() };
        self.model.register_token(&token, content_hash);
        RangeResult { entries, count, remainder, token }
    }
}
