//! Decides which reads and feed pages a committed state can serve, for the leader and the followers alike.
//!
//! Nothing here depends on the role of the replica. The leader refuses or holds every other request, and a follower
//! redirects it. [`SnapshotRead`] executes a request without a pipeline.

use std::task::Poll;

use kuroshio_proto::{
    ChangesRequest, DatabaseId, FeedPosition, Key, Operation, ReadRequest, ShardId, ShardReply,
};
use kuroshio_storage::{ReadError, ReadMode, StorageError, StoreSnapshot};

use crate::feed::{FeedRead, Selection};
use crate::follower_feed::{FeedIndex, UnappliedFeed};
use crate::format::descriptor::{Descriptor, Header};
use crate::format::entry::DatabasePosition;
use crate::format::layout::{KeySpace, StoreView};
use crate::job::convert_blocking_error;
use crate::read::CapturedRead;
use crate::result_meter::ResultLimit;

fn is_readable(header: &Header) -> bool {
    header.is_active() && header.conflicting_shard.is_none()
}

/// Returns whether the state of `header` can serve `request`, provided that it is fresh enough.
pub(crate) fn can_serve_read(header: &Header, request: &ReadRequest) -> bool {
    is_readable(header)
        && header.revision >= request.min_revision
        && request.is_permitted_during(header.settings.load_id)
}

/// The feed pages that one or more consecutive states of a database can serve.
#[derive(Clone, Copy)]
pub(crate) struct FeedBounds {
    pub is_servable: bool,
    revision: u64,
    pub trimmed: FeedPosition,
    pub last_sequence: u64,
}

impl FeedBounds {
    pub fn new(Descriptor { header, contents, .. }: &Descriptor) -> Self {
        Self {
            is_servable: is_readable(header) && header.settings.load_id.is_none(),
            revision: header.revision,
            trimmed: contents.get_trimmed_position(),
            last_sequence: header.sequence,
        }
    }

    /// Adds the events of the `later` states, and their restrictions.
    pub fn append_bounds(&mut self, later: Self) {
        self.is_servable &= later.is_servable;
        self.revision = self.revision.min(later.revision);
        self.trimmed = self.trimmed.max(later.trimmed);
        self.last_sequence = later.last_sequence;
    }

    /// Returns the position of `request`, if a servable event follows it.
    pub fn find_page_start(self, request: &ChangesRequest) -> Option<FeedPosition> {
        request.get_position().filter(|after| {
            self.is_servable
                && self.revision >= request.min_revision
                && (self.trimmed.sequence..self.last_sequence).contains(&after.sequence)
        })
    }
}

/// An eventual read or a feed request that a store snapshot may serve, with its progress.
pub struct SnapshotRead {
    kind: ReadKind,
    max_revision: Option<u64>,
}

enum ReadKind {
    Rows { request: ReadRequest, suspended: Option<Box<CapturedRead>> },
    Feed { request: ChangesRequest, unapplied: Option<UnappliedFeed> },
}

impl From<ReadRequest> for SnapshotRead {
    /// Ignores the consistency of `request`.
    fn from(request: ReadRequest) -> Self {
        Self { kind: ReadKind::Rows { request, suspended: None }, max_revision: None }
    }
}

impl SnapshotRead {
    /// Returns the read in `operation`, unless it requires the leader. No state above `max_revision` serves it.
    pub fn from_operation(operation: Operation, max_revision: Option<u64>) -> Option<Self> {
        let kind = match operation {
            Operation::Read(request) if !request.get_freshness().requires_read_index() => {
                ReadKind::Rows { request, suspended: None }
            }
            Operation::Changes(request) => ReadKind::Feed { request, unapplied: None },
            _ => return None,
        };
        Some(Self { kind, max_revision })
    }

    /// Returns whether this is a feed request.
    pub fn is_feed_request(&self) -> bool {
        matches!(self.kind, ReadKind::Feed { .. })
    }

    /// Returns the keys of a read without ranges.
    pub fn get_point_keys(&self) -> &[Key] {
        match &self.kind {
            ReadKind::Rows { request, .. } if request.has_only_keys() => &request.keys,
            _ => &[],
        }
    }

    /// Copies the unapplied events that a feed request needs. The snapshot must include every entry before those of
    /// `index`, and may include more.
    pub fn capture_unapplied_events(&mut self, index: &FeedIndex, database: DatabaseId) {
        if let ReadKind::Feed { request, unapplied } = &mut self.kind {
            *unapplied = index.select_feed(database, request);
        }
    }

    /// Reads one slice. It blocks. After `Pending`, call it again with the same `snapshot`.
    ///
    /// The reply is `None` if the leader must answer: the state cannot serve the request, a feed page would have no
    /// event, or a read has passed one slice of expired rows.
    pub fn read_slice(
        &mut self,
        shard: ShardId,
        snapshot: &dyn StoreSnapshot,
        database: DatabaseId,
        limit: ResultLimit,
    ) -> Result<Poll<Option<ShardReply>>, StorageError> {
        let view = StoreView { snapshot, key_space: KeySpace { shard, database }, mode: ReadMode::Blocking };
        let applied = Descriptor::load_record(view).map_err(convert_blocking_error)?;
        if self.max_revision.is_some_and(|max_revision| applied.header.revision > max_revision) {
            return Ok(Poll::Ready(None));
        }
        let result = match &mut self.kind {
            ReadKind::Rows { request, suspended } => read_rows(view, &applied, request, suspended, limit),
            ReadKind::Feed { request, unapplied } => {
                read_feed_page(view, &applied, request, unapplied.take(), limit).map(Poll::Ready)
            }
        };
        result.map_err(convert_blocking_error)
    }
}

fn read_rows(
    view: StoreView<'_>,
    descriptor: &Descriptor,
    request: &ReadRequest,
    suspended: &mut Option<Box<CapturedRead>>,
    limit: ResultLimit,
) -> Result<Poll<Option<ShardReply>>, ReadError> {
    let header = &descriptor.header;
    if !can_serve_read(header, request) {
        return Ok(Poll::Ready(header.get_forwarding().map(ShardReply::Moved)));
    }
    let mut read = match suspended.take() {
        Some(read) => *read,
        None => CapturedRead::without_overlay(request, descriptor, header.time_ms, limit),
    };
    let output = read.execute_read(request, view)?;
    if read.is_suspended() {
        *suspended = Some(Box::new(read));
        return Ok(Poll::Pending);
    }
    let reply = ShardReply::from_encoding(output.reply, output.reservation);
    Ok(Poll::Ready((!output.is_interrupted).then_some(reply)))
}

fn read_feed_page(
    view: StoreView<'_>,
    applied: &Descriptor,
    request: &ChangesRequest,
    unapplied: Option<UnappliedFeed>,
    limit: ResultLimit,
) -> Result<Option<ShardReply>, ReadError> {
    let (mut bounds, applied_sequence) = (FeedBounds::new(applied), applied.header.sequence);
    let unapplied = unapplied.filter(|feed| feed.has_successor(DatabasePosition::from(applied)));
    if let Some(feed) = &unapplied {
        bounds.append_bounds(feed.bounds);
    }
    if Selection::is_export(request.prefix.as_ref()) {
        // The index has no request records.
        bounds.last_sequence = applied_sequence;
    }
    let Some(after) = bounds.find_page_start(request).filter(|_| request.limit > 0) else { return Ok(None) };
    let mut read = FeedRead::new(request, after, bounds, applied.header.get_position(), limit);
    let records = unapplied.into_iter().flat_map(|feed| feed.records);
    read.unapplied_records.extend(
        records.filter(|&(last_sequence, _)| last_sequence > applied_sequence).map(|(_, record)| record),
    );
    Ok(read.read_page(view)?.map(ShardReply::Done))
}
