//! The descriptor: the per-database state that every batch replaces atomically with its effects.
//!
//! The fields with `serde(skip)` are [optional](super::descriptor_encoding).

use kuroshio_proto::{
    CopyStatus, DatabaseHead, DatabaseId, DatabaseSettings, DatabaseStatus, ExportHistory, FeedPosition,
    Forwarding, HistoryId, LastDeletion, Lineage, MoveStatus, REVISIONS_PER_INCARNATION, RequestId,
    Residence, SEQUENCES_PER_ACCEPTED_LOSS, ShardId,
};
use kuroshio_storage::ReadError;
use serde::{Deserialize, Serialize};

use super::buffers::{BufferLayout, BufferState};
use super::erasure::ErasureQueue;
use super::layout::{Section, StoreView};
use super::purge::PurgeSet;
use super::row_bounds::RowBounds;
use super::stamped_key::PresetSequences;
use crate::feed_retention::EarlyTrim;
use crate::{DatabaseLoad, DatabaseUsage};

/// The life cycle of a database on a shard.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DatabaseState {
    /// No descriptor is stored.
    #[default]
    Absent,
    Active,
    /// Only the descriptor and the records of UUIDv7s remain.
    Deleted,
}

/// The part of a descriptor that the sequencer decides, before evaluation.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The latest move known to have activated its target. With the Raft term it forms the epoch.
    pub generation: u64,
    /// The latest move in which this shard has begun to take part. The steps of earlier ones have no effect.
    pub move_generation: u64,
    pub residence: Residence,
    pub state: DatabaseState,
    pub revision: u64,
    /// Its `initial_sequence` is the number at the latest creation. Outcomes up to it are a deleted database's.
    pub settings: DatabaseSettings,
    pub sequence: u64,
    /// The commit time of `sequence`. It changes only together with `sequence`.
    pub time_ms: u64,
    /// The id of the epoch that issued `sequence`, or 0 if it is unknown.
    pub epoch_id: u16,
    /// A UUIDv7 with an earlier time and no record is never executed. It never decreases.
    pub horizon_ms: u64,
    /// No recorded UUIDv7 carries this time or a later one.
    pub id_time_limit_ms: u64,
    /// The accepted losses of this shard that `sequence` has skipped, or that preceded the database's arrival here.
    pub loss_count: u64,
    /// The numbers that those skips have added since the latest event.
    pub skipped_sequence_count: u64,
    /// The number at which a move brought the database here.
    pub arrival_sequence: Option<u64>,
    /// See [`MoveStatus::conflicting_shard`].
    pub conflicting_shard: Option<ShardId>,
    /// See [`DatabaseStatus::creation_time_ms`].
    pub creation_time_ms: u64,
    /// See [`CopyStatus::lineage`].
    #[serde(skip)]
    pub lineage: Lineage,
    /// See [`CopyStatus::last_deletion`].
    #[serde(skip)]
    pub last_deletion: Option<LastDeletion>,
    /// Whether the database refuses requests until the catalog has confirmed its route (`route_confirmation`).
    #[serde(skip)]
    pub has_unconfirmed_route: bool,
    /// The time at which a leader confirmed a `Close`, until the next request or the deletion.
    #[serde(skip)]
    pub closure_time_ms: Option<u64>,
}

impl Header {
    /// Skips the numbers that `loss_count` lost histories may have issued. The batch must trim the whole feed.
    pub fn skip_sequences(&mut self, loss_count: u64) {
        self.sequence += loss_count * SEQUENCES_PER_ACCEPTED_LOSS;
        self.skipped_sequence_count += loss_count * SEQUENCES_PER_ACCEPTED_LOSS;
    }

    pub fn get_position(&self) -> FeedPosition {
        let Self { sequence, time_ms, epoch_id, .. } = *self;
        FeedPosition { sequence, history_id: HistoryId { time_ms, epoch_id } }
    }

    pub fn get_last_event(&self) -> FeedPosition {
        FeedPosition { sequence: self.sequence - self.skipped_sequence_count, ..self.get_position() }
    }

    pub fn is_active(&self) -> bool {
        self.state == DatabaseState::Active && self.get_forwarding().is_none()
    }

    /// Returns whether the database is active at `min_revision` or later. An earlier state may be a deleted database's.
    pub fn is_active_since(&self, min_revision: u64) -> bool {
        self.is_active() && self.revision >= min_revision
    }

    /// Returns whether the database is active, although `revision` belongs to a later database of its name.
    pub fn is_active_predecessor(&self, revision: u64) -> bool {
        self.is_active() && self.revision / REVISIONS_PER_INCARNATION < revision / REVISIONS_PER_INCARNATION
    }

    /// Returns where requests go, if this shard does not serve the database.
    pub fn get_forwarding(&self) -> Option<Forwarding> {
        match self.residence {
            Residence::Resident | Residence::Exporting { .. } => None,
            Residence::Sealed { target } => {
                Some(Forwarding { shard: target, generation: self.move_generation })
            }
            Residence::Importing { source: shard, .. } | Residence::Departed { successor: shard } => {
                Some(Forwarding { shard, generation: self.generation })
            }
        }
    }

    pub fn is_sealed(&self) -> bool {
        matches!(self.residence, Residence::Sealed { .. })
    }

    pub fn has_move_log(&self) -> bool {
        matches!(self.residence, Residence::Exporting { .. } | Residence::Sealed { .. })
    }

    /// Returns whether a move is unfinished on this shard.
    pub fn is_moving(&self) -> bool {
        !matches!(self.residence, Residence::Resident | Residence::Departed { .. })
    }

    pub fn is_behind_horizon(&self, request_id: &RequestId) -> bool {
        request_id.get_time_ms().is_some_and(|time_ms| time_ms < self.horizon_ms)
    }

    /// Returns the lowest horizon that excludes `request_id`, if that id is older than the retention at `now_ms`.
    pub fn find_expiring_horizon_ms(&self, request_id: &RequestId, now_ms: u64) -> Option<u64> {
        let horizon_ms = request_id.get_time_ms()? + 1;
        (horizon_ms <= now_ms.saturating_sub(self.settings.request_retention_ms)).then_some(horizon_ms)
    }
}

/// The part of a descriptor that follows from evaluation and trimming.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The size of the rows and of the permanent request records.
    pub size_bytes: u64,
    pub feed_bytes: u64,
    /// The feed holds exactly the events after this number.
    pub feed_trimmed_sequence: u64,
    /// A lower bound of the feed's commit times. `None` if the feed is empty.
    pub oldest_feed_time_ms: Option<u64>,
    /// No UUIDv7 record has an earlier time bucket. Trimming starts here, and so skips tombstones.
    pub request_floor_ms: u64,
    /// The time from which the retention of the next UUIDv7 record to trim counts. `None` if there is none.
    pub oldest_request_time_ms: Option<u64>,
    /// A lower bound of the rows' deadlines, at which an expiry scan starts. `None` if no row has one.
    pub earliest_deadline_ms: Option<u64>,
    /// The time by which removals are deferred, so that one system bundle removes many keys.
    pub expiry_delay_ms: u64,
    pub move_log_bytes: u64,
    /// The net growth of `size_bytes` above the quota, which only request records cause. It excludes an excess that
    /// a lowered quota caused.
    pub excess_growth_bytes: u64,
    pub timed_records: TimedRecords,
    pub preset_sequences: PresetSequences,
    /// The commit time of the event `feed_trimmed_sequence`, if `max_feed_bytes` trimmed it before its retention ended.
    pub feed_early_trim_time_ms: Option<u64>,
    /// The history of the event `feed_trimmed_sequence`.
    pub feed_trimmed_history_id: HistoryId,
    pub purges: PurgeSet,
    /// The largest key and value that were written.
    pub row_bounds: RowBounds,
    pub erasure_queue: ErasureQueue,
    /// See [`CopyStatus::export_history`].
    #[serde(skip)]
    pub export_history: ExportHistory,
    /// During an import, the source's encoded descriptor if the records are exactly that state.
    #[serde(skip)]
    pub source_descriptor: Option<Box<[u8]>>,
    /// Set from the first freeze until the deletion. It needs cluster version 9.
    #[serde(skip)]
    pub buffers: Option<Box<BufferState>>,
}

/// The accounting of the records of UUIDv7s.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimedRecords {
    /// The stored size of the records after `uncounted_sequence`.
    pub size_bytes: u64,
    /// The net growth of `size_bytes` above its limit. It excludes an excess that a lowered quota caused.
    pub excess_growth_bytes: u64,
    /// The records up to this number are those of a deleted database, or older than the accounting.
    pub uncounted_sequence: u64,
    /// The key suffix from which maintenance has yet to remove the outcomes of a deleted database.
    pub purge_suffix: Option<[u8; 16]>,
}

impl TimedRecords {
    /// Returns `size_bytes` without the excess that a lowered quota caused.
    pub fn get_charged_bytes(&self, max_request_bytes: u64) -> u64 {
        self.size_bytes.min(max_request_bytes.saturating_add(self.excess_growth_bytes))
    }

    pub fn add_bytes(&mut self, added_bytes: u64, max_request_bytes: u64) {
        self.excess_growth_bytes =
            (self.get_charged_bytes(max_request_bytes) + added_bytes).saturating_sub(max_request_bytes);
        self.size_bytes += added_bytes;
    }

    pub fn remove_bytes(&mut self, removed_bytes: u64) {
        self.size_bytes = self.size_bytes.strict_sub(removed_bytes);
        self.excess_growth_bytes = self.excess_growth_bytes.saturating_sub(removed_bytes);
    }
}

impl Contents {
    /// Returns the part of `size_bytes` that this shard stores. For buffers it is an upper bound.
    pub fn get_local_bytes(&self) -> u64 {
        self.buffers.as_ref().map_or(self.size_bytes, |buffers| buffers.get_total().size_bytes)
    }

    /// Returns whether maintenance has work of a purge or an erasure left.
    pub fn has_background_ranges(&self) -> bool {
        !self.purges.is_empty() || !self.erasure_queue.erasures.is_empty()
    }

    /// Returns the oldest position that the feed serves.
    pub fn get_trimmed_position(&self) -> FeedPosition {
        FeedPosition { sequence: self.feed_trimmed_sequence, history_id: self.feed_trimmed_history_id }
    }

    pub fn set_trimmed_position(&mut self, position: FeedPosition) {
        (self.feed_trimmed_sequence, self.feed_trimmed_history_id) = (position.sequence, position.history_id);
    }

    /// Returns the growth above `max_size_bytes`, which may have been raised since the last bundle.
    pub fn get_excess_growth_bytes(&self, max_size_bytes: u64) -> u64 {
        self.excess_growth_bytes.min(self.size_bytes.saturating_sub(max_size_bytes))
    }

    /// Adds the `change_bytes` of one bundle and its request record.
    pub fn change_size(&mut self, change_bytes: i64, max_size_bytes: u64) {
        self.excess_growth_bytes =
            self.get_excess_growth_bytes(max_size_bytes).saturating_add_signed(change_bytes);
        self.size_bytes = self.size_bytes.strict_add_signed(change_bytes);
        self.excess_growth_bytes = self.get_excess_growth_bytes(max_size_bytes);
    }
}

/// The state of a database after one of its batches.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descriptor {
    /// The number of batches so far, including those that took no sequence number.
    pub batch_count: u64,
    pub header: Header,
    pub contents: Contents,
}

impl Descriptor {
    /// Returns about the memory of the lists and keys that the descriptor owns.
    pub fn measure_lists(&self) -> usize {
        /// A list element, its own list of ranges, and the allocations of its bounds.
        const BACKGROUND_RANGE_BYTES: usize = 256;
        let Contents { purges, erasure_queue, .. } = &self.contents;
        (purges.get_purges().len() + erasure_queue.erasures.len()) * BACKGROUND_RANGE_BYTES
            + purges.measure_keys()
            + erasure_queue.measure_keys()
            + size_of_val(&self.header.lineage.commits[..])
            + self.contents.source_descriptor.as_deref().map_or(0, size_of_val)
    }

    /// Returns `None` for a database without partitions.
    pub fn get_buffer_layout(&self) -> Option<BufferLayout> {
        self.contents.buffers.as_ref().map(|buffers| buffers.layout)
    }

    /// Returns the stored descriptor, or that of an absent database.
    pub fn load_record(view: StoreView<'_>) -> Result<Self, ReadError> {
        match view.get_record(Section::Descriptor, &[])? {
            Some(record) => Ok(Self::decode_record(&record)?),
            None => Ok(Self::default()),
        }
    }

    pub fn get_move_status(&self, term: u64) -> MoveStatus {
        MoveStatus {
            term,
            generation: self.header.generation,
            move_generation: self.header.move_generation,
            residence: self.header.residence.clone(),
            last_event: self.header.get_last_event(),
            has_own_events: self
                .header
                .arrival_sequence
                .is_some_and(|sequence| sequence < self.header.sequence),
            conflicting_shard: self.header.conflicting_shard,
            log_bytes: self.contents.move_log_bytes,
            is_disk_full: false,
            chunk: None,
        }
    }

    pub fn get_copy_status(&self, term: u64) -> CopyStatus {
        let (header, mut lineage) = (&self.header, self.header.lineage.clone());
        if lineage.commits.is_empty() && header.state != DatabaseState::Absent {
            lineage.commits.push(header.get_last_event());
        }
        CopyStatus {
            moves: self.get_move_status(term),
            revision: header.revision,
            is_deleted: header.state == DatabaseState::Deleted,
            lineage,
            export_history: self.contents.export_history.clone(),
            last_deletion: header.last_deletion,
        }
    }

    /// Returns the load of `database`, which is zero unless this shard serves it.
    pub fn get_load(&self, database: DatabaseId, usage: DatabaseUsage) -> DatabaseLoad {
        let (size_bytes, feed_bytes) = (self.contents.get_local_bytes(), self.contents.feed_bytes);
        match self.header.is_active() {
            true => DatabaseLoad {
                database,
                usage,
                size_bytes,
                total_bytes: self.contents.size_bytes,
                feed_bytes,
                time_ms: self.header.time_ms,
                head: Some(DatabaseHead {
                    revision: self.header.revision,
                    position: self.header.get_position(),
                    creation_time_ms: self.header.creation_time_ms,
                    min_next_time_ms: 0,
                }),
            },
            false => DatabaseLoad {
                database,
                usage: DatabaseUsage::default(),
                size_bytes: 0,
                total_bytes: 0,
                feed_bytes: 0,
                time_ms: 0,
                head: (self.header.state == DatabaseState::Deleted && self.header.get_forwarding().is_none())
                    .then(|| DatabaseHead {
                        revision: self.header.revision,
                        position: self.header.get_last_event(),
                        creation_time_ms: self.header.creation_time_ms,
                        min_next_time_ms: DatabaseHead::DELETED_TIME_MS,
                    }),
            },
        }
    }

    pub fn get_status(&self, now_ms: u64) -> DatabaseStatus {
        let shortened_retention_ms =
            EarlyTrim::from_descriptor(self).and_then(|trim| trim.get_shortened_retention_ms(now_ms));
        let buffered = self.contents.buffers.as_ref().map(|buffers| buffers.get_total()).unwrap_or_default();
        DatabaseStatus {
            sequence: self.header.sequence,
            size_bytes: self.contents.size_bytes,
            request_bytes: self.contents.timed_records.size_bytes,
            feed_bytes: self.contents.feed_bytes,
            effective_feed_retention_ms: shortened_retention_ms
                .unwrap_or(self.header.settings.feed_retention_ms),
            purge_count: self.contents.purges.count_unfinished_purges() as u64 + buffered.purge_count,
            erasure_count: self.contents.erasure_queue.erasures.len() as u64 + buffered.erasure_count,
            revision: self.header.revision,
            move_count: self.header.move_generation,
            creation_time_ms: self.header.creation_time_ms,
            min_next_time_ms: 0,
            feed_trimmed_time_ms: Some(self.contents.feed_trimmed_history_id.time_ms)
                .filter(|&time_ms| time_ms > 0),
            is_deleted: self.header.state == DatabaseState::Deleted,
            settings: Box::new(self.header.settings.clone()),
        }
    }
}

/// Returns the earlier of two times, where `None` means never.
pub fn select_earliest(first_ms: Option<u64>, second_ms: Option<u64>) -> Option<u64> {
    first_ms.into_iter().chain(second_ms).min()
}
