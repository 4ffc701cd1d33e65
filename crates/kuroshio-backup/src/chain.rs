//! A chain: one snapshot of one database, and its change feed without a gap from before that snapshot.

use std::ops::{Range, RangeInclusive};

use anyhow::{Context, Result, bail, ensure};
use kuroshio_client::DatabaseDefinition;
use kuroshio_proto::transfer::hash_database_name;
use kuroshio_proto::{FeedEvent, FeedPosition, HistoryId};
use serde::{Deserialize, Serialize};

use crate::RestorePoint;
use crate::binding_history::Pass;
use crate::record::ChainStart;
use crate::restore::{MAX_CLOCK_WAIT_MS, compute_event_horizon_ms};
use crate::settings::{SettingsChange, SourceSettings};

/// The high 32 bits of the hash of a name, and 32 random bits. In the backup of one database it is 0.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ChainId(pub u64);

impl ChainId {
    pub const SOLE: Self = Self(0);

    /// Returns the ids that the chains of `name` can have in a backup of all databases.
    pub fn get_name_range(name: &str) -> RangeInclusive<Self> {
        let (hash, mask) = (hash_database_name(name), u64::from(u32::MAX));
        Self(hash & !mask)..=Self(hash | mask)
    }

    pub fn generate_id(name: &str) -> Self {
        Self(Self::get_name_range(name).start().0 | u64::from(rand::random::<u32>()))
    }

    pub fn get_block(self) -> u16 {
        (self.0 >> 56) as u16
    }
}

/// A position in the history of the source database.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Point {
    /// The sequence number.
    pub sequence: u64,
    /// Its commit time.
    pub time_ms: u64,
}

impl From<FeedPosition> for Point {
    fn from(position: FeedPosition) -> Self {
        Self { sequence: position.sequence, time_ms: position.history_id.time_ms }
    }
}

impl From<&FeedEvent> for Point {
    fn from(event: &FeedEvent) -> Self {
        event.get_position().into()
    }
}

/// The objects of one kind, whose indexes start at 0.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct ObjectSeries {
    /// Their number.
    pub object_count: u64,
    /// Their total size.
    pub size_bytes: u64,
}

impl ObjectSeries {
    pub(crate) fn add_object(&mut self, size_bytes: u64) {
        self.object_count += 1;
        self.size_bytes += size_bytes;
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ChainState {
    /// It cannot be restored yet.
    Scanning,
    #[default]
    Open,
    /// It gets no further event.
    Ended,
    /// The same, and its database did not exist at this time.
    DeletedAtMs(u64),
}

/// The description of a chain. It is also the whole manifest of format versions 1 and 2.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Chain {
    #[serde(default)]
    pub(crate) id: ChainId,
    /// It is higher in each later chain of the name.
    #[serde(default)]
    pub(crate) generation: u64,
    #[serde(default)]
    pub(crate) state: ChainState,
    /// The name of the source database.
    pub database: String,
    /// The source database did not exist at this time: that before its creation, or of the last listing without it.
    #[serde(default)]
    pub(crate) absent_at_ms: u64,
    /// The source's `DatabaseHead.unique_id`. The log does not have it, and an earlier release removes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) unique_id: Option<u64>,
    /// The source's creation time, if an extension has confirmed it; see [`ListedIdentity`]. In a chain of `3fea47d4`,
    /// `absent_at_ms` can be later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) creation_time_ms: Option<u64>,
    /// An identity whose position follows `last_point`.
    #[serde(skip)]
    pending_identity: Option<ListedIdentity>,
    /// The settings before the first of `settings_changes`.
    settings: SourceSettings,
    #[serde(default)]
    pub(crate) settings_changes: Vec<SettingsChange>,
    /// No page of the snapshot is older, and the feed objects hold every event after it.
    pub(crate) start_sequence: u64,
    /// The earliest point that can be restored, which is that of the newest page.
    pub first_point: Point,
    /// The latest point that can be restored.
    pub last_point: Point,
    /// It completes the feed position of `last_point`. It is 0 if an earlier release wrote the manifest.
    #[serde(default)]
    last_epoch_id: u16,
    /// No event after `last_point` has an earlier commit time.
    #[serde(default)]
    pub(crate) min_next_time_ms: u64,
    /// The first `min_next_time_ms`, or 0. The source had the chain's history just before it.
    #[serde(default)]
    pub(crate) first_bound_ms: u64,
    /// The last pass that has brought the chain up to date, in a backup with tokens.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) last_pass: Option<Pass>,
    /// The events whose commit times are before an earlier `min_next_time_ms`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) backdated_events: Vec<BackdatedEvent>,
    /// Whether the chain has ended before the deletion of its database.
    #[serde(default)]
    pub(crate) is_interrupted: bool,
    /// The commit time at the start, if it was ahead of the source's clocks. A restore waits for it only if a horizon
    /// requires that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) leading_time_ms: Option<u64>,
    /// The snapshot omits only UUIDv7s with an earlier time. It is 0 if an earlier release served or wrote the backup.
    #[serde(default)]
    pub(crate) snapshot_horizon_ms: u64,
    /// The same for the feed. Only [`Self::require_restorable_end`] uses it; a restore computes it from the events.
    #[serde(default)]
    feed_horizon_ms: u64,
    /// The pages of keys and of permanent request ids.
    pub snapshot: ObjectSeries,
    /// No other feed object has events of the chain.
    #[serde(default)]
    pub(crate) feed_indexes: Range<u64>,
}

/// An event that contradicts a time bound of the source. Either its clocks were slow, or those of the bound were fast.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BackdatedEvent {
    pub sequence: u64,
    /// From its commit time to the bound. It is unknown whether the event precedes these times.
    pub times_ms: Range<u64>,
}

/// What a listing shows of the database whose feed ends at `position`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ListedIdentity {
    pub position: FeedPosition,
    pub creation_time_ms: u64,
    pub unique_id: Option<u64>,
}

/// Returns the position of the last of `events`, which must directly follow `previous_sequence` without a gap.
pub(crate) fn validate_succession(events: &[FeedEvent], previous_sequence: u64) -> Result<FeedPosition> {
    for (event, expected) in events.iter().zip(previous_sequence + 1..) {
        let sequence = event.versionstamp.sequence;
        ensure!(sequence == expected, "a feed page has the event {sequence}, expected {expected}");
    }
    Ok(events
        .last()
        .with_context(|| format!("the feed has no event after {previous_sequence}"))?
        .get_position())
}

impl Chain {
    pub(crate) fn new(id: ChainId, generation: u64, start: ChainStart) -> Self {
        let ChainStart { name, settings, position, leading_time_ms, absent_at_ms, unique_id } = start;
        Self {
            id,
            generation,
            state: ChainState::Scanning,
            database: name,
            absent_at_ms,
            unique_id,
            creation_time_ms: None,
            pending_identity: None,
            settings,
            settings_changes: Vec::new(),
            start_sequence: position.sequence,
            first_point: position.into(),
            last_point: position.into(),
            last_epoch_id: position.history_id.epoch_id,
            min_next_time_ms: 0,
            first_bound_ms: 0,
            last_pass: None,
            backdated_events: Vec::new(),
            is_interrupted: false,
            leading_time_ms,
            snapshot_horizon_ms: 0,
            feed_horizon_ms: 0,
            snapshot: ObjectSeries::default(),
            feed_indexes: 0..0,
        }
    }

    pub(crate) fn get_last_position(&self) -> FeedPosition {
        let Point { sequence, time_ms } = self.last_point;
        FeedPosition { sequence, history_id: HistoryId { time_ms, epoch_id: self.last_epoch_id } }
    }

    /// Returns whether the chain has neither the id nor the creation time of its source.
    pub(crate) fn lacks_identity(&self) -> bool {
        self.unique_id.is_none() && self.creation_time_ms.is_none()
    }

    /// Stores `identity` if the chain ends with the listed commit of that database, or once [`Self::add_events`] appends it.
    pub(crate) fn adopt_identity(&mut self, identity: ListedIdentity) {
        self.pending_identity = Some(identity);
        self.confirm_identity(self.get_last_position());
    }

    /// Stores `pending_identity` if it has the `position` of this chain. Every database has had sequence number 0.
    fn confirm_identity(&mut self, position: FeedPosition) {
        if let Some(identity) = self.pending_identity.take_if(|identity| identity.position == position)
            && position.sequence > 0
            && position.history_id.time_ms > 0
            && self.lacks_identity()
        {
            (self.creation_time_ms, self.unique_id) = (Some(identity.creation_time_ms), identity.unique_id);
        }
    }

    /// Appends the `events` of the feed object `object_index`.
    pub(crate) fn add_events(
        &mut self,
        object_index: u64,
        events: &[FeedEvent],
        min_next_time_ms: u64,
    ) -> Result<()> {
        let position = validate_succession(events, self.last_point.sequence)?;
        let times_ms = events[0].time_ms..self.min_next_time_ms;
        if !times_ms.is_empty()
            && self.backdated_events.last().is_none_or(|last| last.times_ms.end < times_ms.end)
        {
            self.backdated_events
                .push(BackdatedEvent { sequence: events[0].versionstamp.sequence, times_ms });
        }
        (self.last_point, self.last_epoch_id) = (position.into(), position.history_id.epoch_id);
        events.iter().for_each(|event| self.confirm_identity(event.get_position()));
        self.set_time_bound(min_next_time_ms);
        self.feed_horizon_ms =
            events.iter().map(compute_event_horizon_ms).fold(self.feed_horizon_ms, u64::max);
        let first_index = if self.feed_indexes.is_empty() { object_index } else { self.feed_indexes.start };
        self.feed_indexes = first_index..object_index + 1;
        Ok(())
    }

    pub(crate) fn set_time_bound(&mut self, min_next_time_ms: u64) {
        self.min_next_time_ms = min_next_time_ms;
        if self.first_bound_ms == 0 {
            self.first_bound_ms = min_next_time_ms;
        }
    }

    /// Returns `None` in format version 1.
    pub(crate) fn get_incarnation(&self) -> Option<u64> {
        self.get_settings(None).get_incarnation()
    }

    /// Returns `first_point` with a time at which its database existed. Before the first commit, `first_point` has the time 0,
    /// or that of a predecessor's deletion.
    pub(crate) fn get_first_state(&self) -> Point {
        let time_ms = match self.first_point.time_ms.max(self.absent_at_ms) {
            0 if self.first_bound_ms > 0 => self.first_bound_ms,
            0 => self.get_time_range().end,
            time_ms => time_ms,
        };
        Point { time_ms, ..self.first_point }
    }

    pub(crate) fn add_settings(&mut self, settings: SourceSettings) {
        if settings.is_successor_of(self.get_settings(None)) {
            let (first_sequence, first_time_ms) = (self.last_point.sequence + 1, self.get_time_range().end);
            self.settings_changes.push(SettingsChange { first_sequence, first_time_ms, settings });
        }
    }

    /// Returns the times up to which the chain is known to have every commit.
    pub(crate) fn get_time_range(&self) -> Range<u64> {
        self.first_point.time_ms..self.last_point.time_ms.max(self.min_next_time_ms)
    }

    /// Returns how far `time_ms` is ahead of the source's clock, if a restore would not wait that long.
    pub(crate) fn find_excessive_lead_ms(&self, time_ms: u64) -> Option<u64> {
        let lead_ms = time_ms.saturating_sub(self.min_next_time_ms);
        (self.min_next_time_ms > 0 && lead_ms > MAX_CLOCK_WAIT_MS).then_some(lead_ms)
    }

    /// Fails if a restore would refuse the end of the chain, because the source's clocks were set back since its start.
    pub fn require_restorable_end(&self) -> Result<()> {
        let is_leading = self.leading_time_ms == Some(self.last_point.time_ms);
        let time_ms = if is_leading { self.feed_horizon_ms } else { self.last_point.time_ms };
        if let Some(lead_ms) = self.find_excessive_lead_ms(time_ms) {
            bail!(
                "the last commit time of database {:?} is {lead_ms} ms ahead of the cluster's clock, and cannot be restored \
                 before then; back up to a new location",
                self.database
            );
        }
        Ok(())
    }

    /// Returns the source's settings at `target`, or at the end of the chain.
    pub(crate) fn get_settings(&self, target: Option<RestorePoint>) -> &SourceSettings {
        let change = (self.settings_changes.iter()).rfind(|change| {
            target.is_none_or(|target| target.has_reached(change.first_sequence, change.first_time_ms))
        });
        change.map_or(&self.settings, |change| &change.settings)
    }

    /// Defines the database `name` with the source's placement and settings at `target`, or at the end of the chain.
    pub fn build_definition(&self, name: &str, target: Option<RestorePoint>) -> DatabaseDefinition {
        self.get_settings(target).build_definition(name)
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_grpc::v1::DatabaseHead;
    use kuroshio_proto::Versionstamp;

    use super::*;

    /// The sequence number, commit time and epoch of a position.
    type PositionFields = (u64, u64, u16);

    /// Returns whether a chain that ends at `stored`, and then gets `appended`, adopts the identity at `listed`.
    fn is_identity_adopted(
        stored: PositionFields,
        listed: PositionFields,
        appended: &[PositionFields],
    ) -> bool {
        let build_position = |(sequence, time_ms, epoch_id)| FeedPosition {
            sequence,
            history_id: HistoryId { time_ms, epoch_id },
        };
        let start = ChainStart {
            name: "game".into(),
            settings: SourceSettings::from_head(DatabaseHead::default()).1,
            position: build_position(stored),
            leading_time_ms: None,
            absent_at_ms: 0,
            unique_id: None,
        };
        let mut chain = Chain::new(ChainId::SOLE, 0, start);
        chain.adopt_identity(ListedIdentity {
            position: build_position(listed),
            creation_time_ms: 50,
            unique_id: Some(9),
        });
        let events = Vec::from_iter(appended.iter().map(|&(sequence, time_ms, term)| FeedEvent {
            versionstamp: Versionstamp { sequence, term },
            time_ms,
            changes: Vec::new(),
        }));
        for page in events.chunks(2) {
            chain.add_events(0, page, 0).unwrap();
        }
        let is_adopted = !chain.lacks_identity();
        assert_eq!(
            (chain.creation_time_ms, chain.unique_id),
            (is_adopted.then_some(50), is_adopted.then_some(9))
        );
        is_adopted
    }

    #[test]
    fn identity_is_adopted_only_from_the_database_with_the_last_commit() {
        for (stored, listed, is_adopted) in [
            ((3, 100, 7), (3, 100, 7), true),
            ((3, 100, 7), (3, 101, 7), false),
            ((3, 100, 7), (3, 100, 8), false),
            ((3, 100, 7), (4, 100, 7), false),
            ((3, 0, 0), (3, 0, 0), false),
            ((0, 100, 7), (0, 100, 7), false),
        ] {
            assert_eq!(
                is_identity_adopted(stored, listed, &[]),
                is_adopted,
                "stored is {stored:?}, listed is {listed:?}"
            );
        }
    }

    #[test]
    fn identity_is_adopted_if_a_page_continues_after_the_listed_commit() {
        let appended = [(4, 110, 7), (5, 110, 7), (6, 120, 7), (7, 120, 7)];
        for (listed, is_adopted) in [
            ((4, 110, 7), true),
            ((6, 120, 7), true),
            ((6, 110, 7), false),
            ((6, 120, 8), false),
            ((2, 100, 7), false),
            ((8, 120, 7), false),
        ] {
            assert_eq!(
                is_identity_adopted((3, 100, 7), listed, &appended),
                is_adopted,
                "listed is {listed:?}"
            );
        }
    }
}
