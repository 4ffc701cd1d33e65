//! Decides which reads and feed pages a committed state can serve, for leaders, followers and read replicas alike.
//!
//! Nothing here depends on the role of the replica. The leader refuses or holds every other request, and a copy
//! redirects it. [`SnapshotRead`] executes a request on a [`CommittedView`], without a pipeline.

use std::sync::{Arc, OnceLock};

use kuroshio_admission::ResultLimit;
use kuroshio_proto::{
    BaseFetch, BasePage, ChangesRequest, DatabaseId, FeedPosition, Key, Operation, ReadRequest, ShardId,
    ShardReply, StateEvidence,
};
use kuroshio_storage::{Prefetch, ReadError, ReadMode, StorageError, StoreSnapshot};

use crate::feed::{FeedRead, Selection};
use crate::format::descriptor::{Descriptor, Header};
use crate::format::entry::DatabasePosition;
use crate::format::layout::{KeySpace, Section, StoreView};
use crate::partitioned_snapshot::{PartitionedSnapshot, ShardBaseCache};
use crate::read::CapturedRead;
use crate::request_export::find_first_request_id;
use crate::unapplied_index::{UnappliedFeed, UnappliedIndex};

/// The size of the feed records whose page costs as much as one point read.
const FEED_BYTES_PER_READ: usize = 1024;

fn is_readable(header: &Header) -> bool {
    header.is_active() && header.conflicting_shard.is_none()
}

/// Returns whether the state of `header` can serve `request`, provided that it is fresh enough.
pub fn can_serve_read(header: &Header, request: &ReadRequest) -> bool {
    is_readable(header)
        && header.revision >= request.min_revision
        && request.is_permitted_during(header.settings.load_id)
}

/// The feed pages that one or more consecutive states of a database can serve.
#[derive(Clone, Copy)]
pub struct FeedBounds {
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

/// One committed state of a database.
#[derive(Clone)]
pub struct CommittedView {
    key_space: KeySpace,
    snapshot: Arc<dyn StoreSnapshot>,
    /// Unless it is given, the first read loads it from `snapshot`.
    descriptor: Arc<OnceLock<Descriptor>>,
}

impl CommittedView {
    /// Returns the state that a `snapshot` of the store holds.
    pub fn from_snapshot(shard: ShardId, database: DatabaseId, snapshot: Arc<dyn StoreSnapshot>) -> Self {
        Self { key_space: KeySpace { shard, database }, snapshot, descriptor: Arc::default() }
    }

    /// Returns the state of `descriptor`. It serves no feed page, so `snapshot` needs only the rows.
    pub fn from_descriptor(
        key_space: KeySpace,
        snapshot: Arc<dyn StoreSnapshot>,
        descriptor: Descriptor,
    ) -> Self {
        Self { key_space, snapshot, descriptor: Arc::new(descriptor.into()) }
    }

    /// Returns the lookups of the point reads among `reads`, and makes this view use their results.
    pub fn attach_prefetch<'a>(
        &mut self,
        reads: impl Iterator<Item = &'a SnapshotRead>,
    ) -> Option<Arc<Prefetch>> {
        let keys = reads.flat_map(|read| match &read.kind {
            ReadKind::Rows(RowRead { request, .. }) if request.has_only_keys() => &request.keys[..],
            _ => &[],
        });
        let prefetch = build_prefetch(self.key_space.shard, &self.snapshot, self.key_space.database, keys)?;
        self.snapshot = prefetch.clone();
        Some(prefetch)
    }

    fn load_state(&self, mode: ReadMode) -> Result<(StoreView<'_>, &Descriptor), ReadError> {
        let view = StoreView { snapshot: &*self.snapshot, key_space: self.key_space, mode };
        if let Some(descriptor) = self.descriptor.get() {
            return Ok((view, descriptor));
        }
        let descriptor = Descriptor::load_record(view)?;
        Ok((view, self.descriptor.get_or_init(|| descriptor)))
    }
}

/// The result of one slice of a [`SnapshotRead`].
#[derive(Debug, PartialEq, Eq)]
pub enum ReadProgress {
    /// The read has ended with this reply.
    Answered(ShardReply),
    /// The read continues in [`SnapshotRead::read_slice`], on the same view.
    Suspended,
    /// The state is too old: a read needs a read index, and a long poll a further event.
    Stale,
    /// The read continues on the same view once all of [`SnapshotRead::plan_fetches`] have their pages.
    NeedsBase,
    /// The state cannot serve the request, or the read has met an overdue key or passed one slice of expired rows.
    NeedsLeader,
}

/// A read or a feed request that a [`CommittedView`] may serve, with its progress.
pub struct SnapshotRead {
    kind: ReadKind,
    max_revision: Option<u64>,
    min_loss_count: u64,
    base_cache: Option<Arc<ShardBaseCache>>,
    /// The view with the fetched records, if the database has partitions.
    partitioned: Option<Box<PartitionedSnapshot>>,
}

enum ReadKind {
    Rows(RowRead),
    Feed { request: ChangesRequest, unapplied: Option<UnappliedFeed> },
}

struct RowRead {
    request: ReadRequest,
    /// That of the read index, once the state includes one.
    current_time_ms: Option<u64>,
    suspended: Option<Box<CapturedRead>>,
}

impl From<ReadRequest> for SnapshotRead {
    fn from(request: ReadRequest) -> Self {
        let read = RowRead { request, current_time_ms: None, suspended: None };
        Self {
            kind: ReadKind::Rows(read),
            max_revision: None,
            min_loss_count: 0,
            base_cache: None,
            partitioned: None,
        }
    }
}

impl SnapshotRead {
    /// Returns the read or the feed request in `operation`. No state above `max_revision` serves it.
    pub fn from_operation(operation: Operation, max_revision: Option<u64>) -> Option<Self> {
        let kind = match operation {
            Operation::Read(request) => Self::from(request).kind,
            Operation::Changes(request) => ReadKind::Feed { request, unapplied: None },
            _ => return None,
        };
        Some(Self { kind, max_revision, min_loss_count: 0, base_cache: None, partitioned: None })
    }

    /// Leaves the read to the leader if `database` has had no batch since the last accepted loss of commits up to `term`.
    pub fn require_current_history(&mut self, database: DatabaseId, term: u64) {
        if !database.is_system() {
            self.min_loss_count = term / kuroshio_proto::TERMS_PER_ACCEPTED_LOSS;
        }
    }

    /// Lets the read share `cache` with the other reads of its replica.
    pub fn attach_base_cache(&mut self, cache: &Arc<ShardBaseCache>) {
        self.base_cache = Some(cache.clone());
    }

    /// Returns whether this is a feed request.
    pub fn is_feed_request(&self) -> bool {
        matches!(self.kind, ReadKind::Feed { .. })
    }

    /// Returns whether this is a read with ranges or ranks.
    pub fn is_scan(&self) -> bool {
        matches!(&self.kind, ReadKind::Rows(read) if !read.request.has_only_keys())
    }

    /// Returns whether every state is [`ReadProgress::Stale`] before [`Self::confirm_state`].
    pub fn requires_read_index(&self) -> bool {
        matches!(&self.kind, ReadKind::Rows(read) if read.request.get_freshness().requires_read_index())
    }

    /// States that all later views include a read index with `current_time_ms`, which was requested after this read arrived.
    pub fn confirm_state(&mut self, current_time_ms: u64) {
        if let ReadKind::Rows(read) = &mut self.kind {
            read.current_time_ms = Some(current_time_ms);
        }
    }

    /// Copies the unapplied events that a feed request needs. Its view must be a snapshot of the store that includes
    /// every entry before those of `index`, and may include more.
    pub fn capture_unapplied_events(&mut self, index: &UnappliedIndex, database: DatabaseId) {
        if let ReadKind::Feed { request, unapplied } = &mut self.kind {
            *unapplied = index.select_feed(database, request);
        }
    }

    /// Reads one slice. It blocks.
    pub fn read_slice(
        &mut self,
        view: &CommittedView,
        limit: &ResultLimit,
    ) -> Result<ReadProgress, StorageError> {
        self.execute_read(view, limit, None).map_err(ReadError::into_storage_error)
    }

    /// Like [`Self::read_slice`], for an event loop. It subtracts the read's cost in point reads from `allowed_read_count`.
    /// A read that costs more or needs the disk is suspended, and so is a feed page with applied events.
    pub fn read_cached_slice(
        &mut self,
        view: &CommittedView,
        limit: &ResultLimit,
        allowed_read_count: &mut usize,
    ) -> Result<ReadProgress, StorageError> {
        match self.execute_read(view, limit, Some(allowed_read_count)) {
            Err(ReadError::NotCached) => Ok(ReadProgress::Suspended),
            result => result.map_err(ReadError::into_storage_error),
        }
    }

    fn execute_read(
        &mut self,
        view: &CommittedView,
        limit: &ResultLimit,
        allowed_read_count: Option<&mut usize>,
    ) -> Result<ReadProgress, ReadError> {
        let mode = if allowed_read_count.is_some() { ReadMode::CachedOnly } else { ReadMode::Blocking };
        let local = &view.snapshot;
        let (view, descriptor) = view.load_state(mode)?;
        if self.max_revision.is_some_and(|max_revision| descriptor.header.revision > max_revision)
            || descriptor.header.loss_count < self.min_loss_count
            || descriptor.header.has_unconfirmed_route
        {
            return Ok(ReadProgress::NeedsLeader);
        }
        let partitioned = descriptor.contents.buffers.as_ref().map(|_| {
            self.partitioned.take().unwrap_or_else(|| {
                let cache =
                    self.base_cache.as_ref().map(|cache| cache.get_database_cache(view.key_space.database));
                Box::new(
                    PartitionedSnapshot::new(local.clone(), view.key_space, cache.unwrap_or_default())
                        .with_descriptor(descriptor),
                )
            })
        });
        let view = partitioned.as_deref().map_or(view, |snapshot| StoreView { snapshot, ..view });
        let result = match &mut self.kind {
            ReadKind::Rows(read) => read.read_rows(view, descriptor, limit, allowed_read_count),
            ReadKind::Feed { request, unapplied } => {
                read_feed_page(view, descriptor, request, unapplied.as_ref(), limit, allowed_read_count)
            }
        };
        let result = match (result, &self.kind, &partitioned) {
            (
                Err(ReadError::NeedsBase),
                ReadKind::Rows(RowRead { request, suspended, .. }),
                Some(snapshot),
            ) => {
                let result =
                    suspended.iter().try_for_each(|read| read.request_base_records(request, snapshot, view));
                result.map(|()| ReadProgress::NeedsBase)
            }
            // Only a backup that has fallen behind needs the records of old string ids.
            (Err(ReadError::NeedsBase), ..) => Ok(ReadProgress::NeedsLeader),
            (result, ..) => result,
        };
        // A stale read continues on another view.
        self.partitioned = partitioned.filter(|_| result != Ok(ReadProgress::Stale));
        result
    }

    fn get_partitioned_snapshot(&self) -> &PartitionedSnapshot {
        self.partitioned.as_ref().expect("the read has needed the base")
    }

    /// Returns the fetches for which the read waits after [`ReadProgress::NeedsBase`], with consecutive ids from `first_id`, and
    /// an estimate of the most memory that it holds once they return.
    pub fn plan_fetches(&self, first_id: u64, timeout_ms: u32) -> (Vec<BaseFetch>, usize) {
        self.get_partitioned_snapshot().plan_fetches(first_id, timeout_ms)
    }

    /// Accepts the result of the fetch at `index` among those.
    pub fn insert_page(&self, index: usize, page: BasePage) {
        self.get_partitioned_snapshot().insert_page(index, page);
    }
}

impl RowRead {
    fn read_rows(
        &mut self,
        view: StoreView<'_>,
        descriptor: &Descriptor,
        limit: &ResultLimit,
        allowed_read_count: Option<&mut usize>,
    ) -> Result<ReadProgress, ReadError> {
        let (request, header) = (&self.request, &descriptor.header);
        // A view may lack the request records of its state, and its forwarding may be that of an earlier residence.
        if !can_serve_read(header, request) || find_first_request_id(request).is_some() {
            return Ok(ReadProgress::NeedsLeader);
        }
        let evidence =
            StateEvidence { sequence: header.sequence, is_confirmed: self.current_time_ms.is_some() };
        if !request.get_freshness().is_satisfied_by(evidence) {
            return Ok(ReadProgress::Stale);
        }
        let mut read = match self.suspended.take() {
            Some(read) => *read,
            None => CapturedRead::without_overlay(
                request,
                descriptor,
                self.current_time_ms.unwrap_or(0),
                limit.clone(),
            ),
        };
        if let Some(read_count) = allowed_read_count {
            let Some(remaining_count) = read_count.checked_sub(read.count_reads(request)) else {
                self.suspended = read.is_suspended().then(|| Box::new(read));
                return Err(ReadError::NotCached);
            };
            *read_count = remaining_count;
        }
        let output = read.execute_read(request, view);
        if read.is_suspended() {
            self.suspended = Some(Box::new(read));
            return output.map(|_| ReadProgress::Suspended);
        }
        let output = output?;
        if output.is_interrupted || !output.overdue_keys.is_empty() {
            return Ok(ReadProgress::NeedsLeader);
        }
        Ok(ReadProgress::Answered(ShardReply::from_encoding(output.reply, output.reservation)))
    }
}

fn read_feed_page(
    view: StoreView<'_>,
    applied: &Descriptor,
    request: &ChangesRequest,
    unapplied: Option<&UnappliedFeed>,
    limit: &ResultLimit,
    allowed_read_count: Option<&mut usize>,
) -> Result<ReadProgress, ReadError> {
    let (mut bounds, applied_sequence) = (FeedBounds::new(applied), applied.header.sequence);
    let unapplied = unapplied.filter(|feed| feed.has_successor(DatabasePosition::from(applied)));
    if let Some(feed) = unapplied {
        bounds.append_bounds(feed.bounds);
    }
    if Selection::is_export(request.prefix.as_ref()) {
        // The index has no request records.
        bounds.last_sequence = applied_sequence;
    } else if bounds.is_servable && request.wait_ms > 0 && request.after >= Some(bounds.last_sequence) {
        return Ok(ReadProgress::Stale);
    }
    let Some(after) = bounds.find_page_start(request).filter(|_| request.limit > 0) else {
        return Ok(ReadProgress::NeedsLeader);
    };
    if view.mode == ReadMode::CachedOnly && after.sequence < applied_sequence {
        return Ok(ReadProgress::Suspended);
    }
    let mut read = FeedRead::new(request, after, bounds, applied.header.get_position(), limit.clone());
    if let Selection::Export(export) = &mut read.selection {
        export.filter = (&applied.contents.erasure_queue).into();
    }
    let records = unapplied.into_iter().flat_map(|feed| &feed.records);
    read.unapplied_records.extend(
        records
            .filter(|(last_sequence, _)| *last_sequence > applied_sequence)
            .map(|(_, record)| record.clone()),
    );
    if let Some(read_count) = allowed_read_count {
        let record_bytes: usize = read.unapplied_records.iter().map(|record| record.len()).sum();
        *read_count =
            read_count.checked_sub(1 + record_bytes / FEED_BYTES_PER_READ).ok_or(ReadError::NotCached)?;
    }
    Ok(read.read_page(view)?.map(ShardReply::Done).map_or(ReadProgress::NeedsLeader, ReadProgress::Answered))
}

/// Returns the lookups of the rows of `keys` in `snapshot`, if there are any.
pub fn build_prefetch<'a>(
    shard: ShardId,
    snapshot: &Arc<dyn StoreSnapshot>,
    database: DatabaseId,
    keys: impl IntoIterator<Item = &'a Key>,
) -> Option<Arc<Prefetch>> {
    let key_space = KeySpace { shard, database };
    let keys: Vec<_> = keys.into_iter().map(|key| key_space.build_key(Section::Rows, key).to_vec()).collect();
    (!keys.is_empty()).then(|| Prefetch::new(snapshot.clone(), keys))
}
