//! The catalog's record of a database, and the rules by which a request changes it.
//!
//! Once created, a name is bound to its id forever: deletion leaves a tombstone. Each change raises `revision` and enters a
//! pending state, which ends once the shard has confirmed that revision.

use kuroshio_proto::limits::MAX_TTL_MS;
use kuroshio_proto::transfer::LoadEnd;
use kuroshio_proto::{
    DatabaseSettings, InvalidRequest, Operation, PARTITION_LOAD_ID, RegionId, RequestError, Route, Unknown,
    UnknownReason, is_first_revision,
};
use serde::{Deserialize, Serialize};

use crate::incarnation::require_spare_revision;
use crate::membership::build_conflict;
use crate::{Binding, Incarnation, MoveTarget, Survive};

/// The length of a database name.
pub const MAX_DATABASE_NAME_BYTES: usize = 128;
/// The highest `initial_sequence`. It leaves room for 2^62 bundles below 2^63.
pub const MAX_INITIAL_SEQUENCE: u64 = 1 << 62;
/// A load starts above its source's last sequence number, so it may use half of that room.
const MAX_LOAD_INITIAL_SEQUENCE: u64 = 3 << 61;

/// Accepts 1 to 128 characters from `A-Z a-z 0-9 - _ .` that begin with a letter or digit. Such a name needs
/// no escaping in a URL path.
pub fn validate_database_name(name: &str) -> Result<(), InvalidRequest> {
    if !(1..=MAX_DATABASE_NAME_BYTES).contains(&name.len()) {
        return Err(InvalidRequest::new(format!(
            "database name has {} bytes, expected 1..={MAX_DATABASE_NAME_BYTES}",
            name.len()
        )));
    }
    let is_valid = name.as_bytes()[0].is_ascii_alphanumeric()
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if !is_valid {
        return Err(InvalidRequest::new(format!(
            "database name is {name:?}, expected an ASCII letter or digit followed by letters, digits, \
             '-', '_' or '.'"
        )));
    }
    Ok(())
}

/// The stage of a database's life. Add variants at the end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum DatabaseState {
    /// The shard may not have the database yet.
    Creating,
    /// The shard has the database at the record's revision.
    Active,
    /// The shard has the database, possibly with the previous settings.
    Updating,
    /// The shard may still have the database.
    Deleting,
    /// The shard has deleted the database. The record is a tombstone.
    Deleted,
    /// The first creation was given up, because its shard had no quorum. The name is as if it had never been used.
    Abandoned,
}

impl DatabaseState {
    /// Returns whether clients see the database.
    pub fn is_visible(self) -> bool {
        matches!(self, Self::Active | Self::Updating)
    }

    /// Returns whether the shard has yet to confirm the record's revision.
    pub fn is_pending(self) -> bool {
        self != self.get_confirmed_state()
    }

    pub(crate) fn get_confirmed_state(self) -> Self {
        match self {
            Self::Creating | Self::Active | Self::Updating => Self::Active,
            Self::Deleting | Self::Deleted => Self::Deleted,
            Self::Abandoned => Self::Abandoned,
        }
    }
}

/// What the catalog stores about one database name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseRecord {
    /// The name that clients use.
    pub name: String,
    /// The shard and the permanent id.
    pub route: Route,
    /// The region of the shard's leader.
    pub home_region: RegionId,
    /// The failure that the database tolerates.
    pub survive: Survive,
    /// The quotas and retentions.
    pub settings: DatabaseSettings,
    /// Increases with every change. The shard ignores operations of earlier revisions.
    pub revision: u64,
    /// The stage of the database's life.
    pub state: DatabaseState,
    /// The number of moves begun, which is the generation of the latest.
    pub move_count: u64,
    /// The destination of the latest move, until it has ended. `route` is its source.
    pub move_target: Option<MoveTarget>,
}

impl DatabaseRecord {
    /// Returns a value that increases with every write of this name's record.
    pub(crate) fn get_version(&self) -> impl Ord + use<> {
        let is_abandoned = self.state == DatabaseState::Abandoned;
        let is_confirmed = !self.state.is_pending() && !is_abandoned;
        let attempt = (self.route.database, is_abandoned);
        (self.revision, is_confirmed, self.move_count, self.move_target.is_none(), attempt)
    }

    /// Returns whether the name's first creation is pending. No node has then sent a client's request to `route`.
    pub(crate) fn is_first_creation(&self) -> bool {
        self.state == DatabaseState::Creating && is_first_revision(self.revision)
    }

    /// Returns whether a [`LoadEnd`] is pending. Only the shard then knows whether the database is open.
    pub fn is_ending_load(&self) -> bool {
        self.state == DatabaseState::Updating
            && self.settings.load_id.and_then(LoadEnd::from_load_id).is_some()
    }

    /// Returns the latest revision that the shard has confirmed. If clients see the database, every state of the
    /// shard from that revision on is later than the deletion of any earlier database of this name.
    pub fn get_confirmed_revision(&self) -> u64 {
        self.revision - u64::from(self.state.is_pending())
    }

    /// Returns which of the databases of this name the record describes.
    pub fn get_incarnation(&self) -> Incarnation {
        Incarnation::from_revision(self.revision)
    }

    /// Returns the incarnation that has the name or, after a deletion, the one that will have it next.
    pub(crate) fn get_current_or_next_incarnation(&self) -> Incarnation {
        match self.state.get_confirmed_state() {
            DatabaseState::Deleted => self.get_incarnation().get_successor(),
            _ => self.get_incarnation(),
        }
    }

    /// Returns whether the catalog has deleted the database of `incarnation`. It may have lost one that precedes a loss.
    pub(crate) fn has_deleted(&self, incarnation: Incarnation) -> bool {
        !self.state.is_pending()
            && incarnation < self.get_current_or_next_incarnation()
            && incarnation.get_loss_count() == self.get_incarnation().get_loss_count()
    }

    /// Returns whether the database has this placement and is not moving.
    pub(crate) fn is_settled_at(&self, home_region: RegionId, survive: Survive) -> bool {
        (self.home_region, self.survive, self.move_target) == (home_region, survive, None)
    }

    /// Returns the operation that brings the shard to this record's revision.
    pub(crate) fn build_shard_operation(&self) -> Operation {
        let revision = self.revision;
        if self.state.get_confirmed_state() == DatabaseState::Deleted {
            Operation::Delete { revision }
        } else {
            Operation::Configure { revision, settings: self.settings.clone() }
        }
    }

    pub(crate) fn build_next_revision(&self, state: DatabaseState, settings: DatabaseSettings) -> Self {
        Self { revision: self.revision + 1, state, settings, ..self.clone() }
    }
}

/// Refuses with `Conflict` unless `current` is the database that had `revision`, and is not deleted.
pub(crate) fn require_same_database(
    name: &str,
    current: Option<&DatabaseRecord>,
    revision: u64,
) -> Result<(), RequestError> {
    let current = current.filter(|record| record.state.is_visible());
    if current.is_some_and(|record| {
        (record.get_incarnation().get_first_revision()..=record.revision).contains(&revision)
    }) {
        return Ok(());
    }
    let state = current.map_or("does not exist".into(), |record| format!("has revision {}", record.revision));
    Err(build_conflict(format!(
        "database {name:?} {state}, expected the database that had revision {revision}"
    )))
}

/// The settings that a request gives. An omitted one keeps its current value, or its default on creation.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct SettingsUpdate {
    /// See [`DatabaseSettings::max_size_bytes`].
    pub max_size_bytes: Option<u64>,
    /// See [`DatabaseSettings::max_commits_per_s`]. `Some(None)` removes the quota.
    pub max_commits_per_s: Option<Option<u32>>,
    /// See [`DatabaseSettings::request_retention_ms`].
    pub request_retention_ms: Option<u64>,
    /// See [`DatabaseSettings::feed_retention_ms`].
    pub feed_retention_ms: Option<u64>,
    /// See [`DatabaseSettings::max_feed_bytes`].
    pub max_feed_bytes: Option<u64>,
    /// See [`DatabaseSettings::initial_sequence`]. It is ignored if the database exists.
    pub initial_sequence: Option<u64>,
    /// See [`DatabaseSettings::load_id`]. An existing database with another one, or none, is not changed at all.
    pub load_id: Option<u64>,
    /// Whether to end the load `load_id` of an existing database.
    pub finishes_load: bool,
    /// Replaces `load_id` in an existing database, which keeps its keys and fences the earlier loader.
    pub next_load_id: Option<u64>,
}

impl SettingsUpdate {
    pub(crate) fn validate_ranges(&self) -> Result<(), InvalidRequest> {
        let max_initial_sequence =
            if self.load_id.is_some() { MAX_LOAD_INITIAL_SEQUENCE } else { MAX_INITIAL_SEQUENCE };
        if [self.load_id, self.next_load_id].contains(&Some(PARTITION_LOAD_ID)) {
            let message = format!("load_id is {PARTITION_LOAD_ID}, which is reserved for partitions");
            return Err(InvalidRequest::new(message));
        }
        let fields = [
            ("max_size_bytes", self.max_size_bytes, 1..=u64::MAX),
            ("max_commits_per_s", self.max_commits_per_s.flatten().map(u64::from), 1..=u64::from(u32::MAX)),
            ("request_retention_ms", self.request_retention_ms, 1..=MAX_TTL_MS),
            ("feed_retention_ms", self.feed_retention_ms, 1..=MAX_TTL_MS),
            ("max_feed_bytes", self.max_feed_bytes, 1..=u64::MAX),
            ("initial_sequence", self.initial_sequence, 0..=max_initial_sequence),
        ];
        for (field, value, range) in fields {
            if let Some(value) = value.filter(|value| !range.contains(value)) {
                return Err(InvalidRequest::new(format!("{field} is {value}, expected {range:?}")));
            }
        }
        Ok(())
    }

    fn build_initial_settings(&self) -> DatabaseSettings {
        let initial_sequence = self.initial_sequence.unwrap_or_default();
        let load_id = self.load_id;
        let defaults = DatabaseSettings { initial_sequence, load_id, ..DatabaseSettings::default() };
        DatabaseSettings { load_id, ..self.apply_update(&defaults) }
    }

    fn apply_update(&self, current: &DatabaseSettings) -> DatabaseSettings {
        if self.load_id.is_some() && self.load_id != current.load_id {
            return current.clone();
        }
        DatabaseSettings {
            max_size_bytes: self.max_size_bytes.unwrap_or(current.max_size_bytes),
            max_commits_per_s: self.max_commits_per_s.unwrap_or(current.max_commits_per_s),
            request_retention_ms: self.request_retention_ms.unwrap_or(current.request_retention_ms),
            feed_retention_ms: self.feed_retention_ms.unwrap_or(current.feed_retention_ms),
            max_feed_bytes: self.max_feed_bytes.unwrap_or(current.max_feed_bytes),
            initial_sequence: current.initial_sequence,
            load_id: match self.load_id {
                None => current.load_id,
                Some(_) if self.finishes_load => None,
                Some(load_id) => Some(self.next_load_id.unwrap_or(load_id)),
            },
        }
    }
}

/// A request that a database exist.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DatabaseDefinition {
    /// See [`validate_database_name`].
    pub name: String,
    /// The name of the home region.
    pub home_region: String,
    /// If omitted, a new database survives the loss of a zone and an existing one keeps its value.
    pub survive: Option<Survive>,
    /// The quotas and retentions to set.
    pub settings: SettingsUpdate,
    /// Limits the request to the database that had this revision. With 0, it changes no existing database.
    pub revision: Option<u64>,
    /// Limits the request to the creation or update of this incarnation.
    pub incarnation: Option<u64>,
}

/// The change that a request makes to a name whose record is not pending.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum PlannedChange {
    /// The record already satisfies the request.
    Keep,
    /// The name is new and needs an id and a shard.
    Insert { home_region: RegionId, survive: Survive, settings: DatabaseSettings },
    /// The record is replaced by this pending one.
    Replace(DatabaseRecord),
}

impl DatabaseDefinition {
    /// Defines a database with default settings.
    pub fn new(name: impl Into<String>, home_region: impl Into<String>) -> Self {
        let (name, home_region) = (name.into(), home_region.into());
        Self {
            name,
            home_region,
            survive: None,
            settings: SettingsUpdate::default(),
            revision: None,
            incarnation: None,
        }
    }

    /// Returns the binding under which the request may make `change` to the `current` incarnation. Only an update can harm
    /// a later database, so a creation may name its incarnation without the losses of the catalog.
    pub(crate) fn get_binding(&self, change: &PlannedChange, current: Incarnation) -> Binding {
        match change {
            PlannedChange::Replace(record)
                if record.state == DatabaseState::Updating && self.revision.is_none() =>
            {
                Binding::for_change(self.incarnation)
            }
            _ => self.get_creation_binding(current),
        }
    }

    /// Returns whether this creates a later database than the active `record`. A description names one if the shard
    /// lacks the database, as after a loss of commits.
    pub(crate) fn presumes_deletion(&self, record: &DatabaseRecord) -> bool {
        record.state == DatabaseState::Active
            && self.revision == Some(0)
            && self.incarnation > Some(record.get_incarnation().0)
    }

    pub(crate) fn get_creation_binding(&self, current: Incarnation) -> Binding {
        let bound = self.incarnation.map(|number| Incarnation(number).skip_losses(current.get_loss_count()));
        bound.map_or(Binding::Any, Binding::Explicit)
    }

    /// Plans the creation or update. `home_region` is the id of `self.home_region`.
    pub(crate) fn plan_change(
        &self,
        home_region: RegionId,
        current: Option<&DatabaseRecord>,
    ) -> Result<PlannedChange, RequestError> {
        if let Some(revision @ 1..) = self.revision {
            require_same_database(&self.name, current, revision)?;
        }
        let Some(current) = current else {
            let (survive, settings) =
                (self.survive.unwrap_or_default(), self.settings.build_initial_settings());
            return Ok(PlannedChange::Insert { home_region, survive, settings });
        };
        if current.state == DatabaseState::Deleted {
            return Ok(self.plan_recreation(home_region, current));
        }
        self.require_same_placement(home_region, current)?;
        let settings = self.settings.apply_update(&current.settings);
        if settings == current.settings {
            return Ok(PlannedChange::Keep);
        }
        // The end of the load would replace them.
        if current.settings.load_id.is_some() && self.settings.load_id.is_none() {
            let message =
                format!("database {:?} is incomplete, so its settings cannot be changed yet", self.name);
            return Err(Unknown::new(UnknownReason::Unavailable, message).into());
        }
        if self.revision == Some(0) {
            return Err(build_conflict(format!(
                "revision is 0, but database {:?} exists with other settings",
                self.name
            )));
        }
        require_spare_revision(&self.name, current.revision)?;
        Ok(PlannedChange::Replace(current.build_next_revision(DatabaseState::Updating, settings)))
    }

    /// Only the tombstone's shard knows the last sequence number, so the name is created there again. A tombstone
    /// with another placement is kept, and the caller moves it first.
    fn plan_recreation(&self, home_region: RegionId, tombstone: &DatabaseRecord) -> PlannedChange {
        if !tombstone.is_settled_at(home_region, self.survive.unwrap_or_default()) {
            return PlannedChange::Keep;
        }
        let mut settings = self.settings.build_initial_settings();
        // A shard that loses the name gets its numbers only from the record. Those of a load follow the clock.
        if settings.load_id.is_none() {
            settings.initial_sequence = settings.initial_sequence.max(tombstone.settings.initial_sequence);
        }
        let revision = tombstone.get_incarnation().get_successor().get_first_revision();
        PlannedChange::Replace(DatabaseRecord {
            revision,
            state: DatabaseState::Creating,
            settings,
            ..tombstone.clone()
        })
    }

    pub(crate) fn require_same_placement(
        &self,
        home_region: RegionId,
        current: &DatabaseRecord,
    ) -> Result<(), Unknown> {
        let difference = if current.home_region != home_region {
            format!("a home_region other than {:?}", self.home_region)
        } else if self.survive.is_some_and(|survive| survive != current.survive) {
            format!("survive \"{}\"", current.survive)
        } else {
            return Ok(());
        };
        let message = format!("database {:?} exists with {difference}", self.name);
        Err(Unknown::new(UnknownReason::Conflict, message))
    }
}

/// A database's record with the current state of its shard.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct DatabaseDescription {
    /// The name that clients use.
    pub name: String,
    /// The name of the home region.
    pub home_region: String,
    /// The failure that the database tolerates.
    pub survive: Survive,
    /// The quotas and retentions.
    pub settings: DatabaseSettings,
    /// The name of the home region that an unfinished move leads to.
    pub moving_to: Option<String>,
    /// The moves that have begun under this name. Each that completes takes one sequence number.
    pub move_count: u64,
    /// Increases with every creation, deletion and change of the settings under this name.
    pub revision: u64,
    /// The name of the leader's node, or `None` if no leader answered.
    pub leader: Option<String>,
    /// The names of the voters' nodes.
    pub replicas: Vec<String>,
    /// The names of the nodes whose read replicas have caught up.
    pub read_replicas: Vec<String>,
    /// The latest durable sequence number, or `None` if no leader answered.
    pub sequence: Option<u64>,
    /// The size that counts toward the quota, or `None` if no leader answered.
    pub size_bytes: Option<u64>,
    /// The size of the retained outcomes of UUIDv7s, if a leader answered.
    pub request_bytes: Option<u64>,
    /// The size that counts toward `max_feed_bytes`, if a leader answered.
    pub feed_bytes: Option<u64>,
    /// The purges that have rows left to remove, if a leader answered.
    pub purge_count: Option<u64>,
    /// The erasures that have stored records left to rewrite.
    pub erasure_count: Option<u64>,
    /// The partitions that hold its records, or 0 for a database without any.
    pub partition_count: Option<u64>,
    /// The size of the writes that its partitions do not have yet.
    pub buffer_bytes: Option<u64>,
    /// The age of the oldest of those writes, or 0.
    pub checkpoint_age_ms: Option<u64>,
    /// `feed_retention_ms`, or the shorter time that `max_feed_bytes` leaves, if a leader answered.
    pub effective_feed_retention_ms: Option<u64>,
    /// The leader gives no bundle after `sequence` an earlier commit time. It is 0 if no leader answered.
    pub min_next_time_ms: u64,
    /// The commit time of the latest trimmed event, if a leader knows it.
    pub feed_trimmed_time_ms: Option<u64>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{HOME, build_record};

    #[test]
    fn names_are_url_safe() {
        for name in ["a", "7", "Game_1.eu-west", &"x".repeat(128)] {
            assert_eq!(validate_database_name(name), Ok(()));
        }
        for name in ["", ".", "..", "-a", "_a", "a/b", "a b", "a%20", "a*", "a\n", "é", &"x".repeat(129)] {
            assert!(validate_database_name(name).is_err(), "{name:?}");
        }
    }

    #[test]
    fn new_name_gets_defaults_for_omitted_settings() {
        let mut definition = DatabaseDefinition::new("game", "europe");
        definition.settings =
            SettingsUpdate { feed_retention_ms: Some(5), initial_sequence: Some(8), ..Default::default() };
        let settings = DatabaseSettings { feed_retention_ms: 5, initial_sequence: 8, ..Default::default() };
        let expected = PlannedChange::Insert { home_region: HOME, survive: Survive::Zone, settings };
        assert_eq!(definition.plan_change(HOME, None), Ok(expected));
    }

    #[test]
    fn existing_database_changes_only_in_the_given_settings() {
        let current = build_record(4, DatabaseState::Active);
        let mut definition = DatabaseDefinition::new("game", "europe");
        definition.settings =
            SettingsUpdate { max_size_bytes: Some(7), initial_sequence: Some(8), ..Default::default() };
        assert_eq!(definition.plan_change(HOME, Some(&current)), Ok(PlannedChange::Keep));

        definition.settings.max_commits_per_s = Some(None);
        let mut expected = build_record(5, DatabaseState::Updating);
        expected.settings.max_commits_per_s = None;
        assert_eq!(definition.plan_change(HOME, Some(&current)), Ok(PlannedChange::Replace(expected)));
    }

    #[test]
    fn update_with_a_revision_changes_only_the_database_that_had_it() {
        use DatabaseState::{Active, Deleted};
        let mut definition = DatabaseDefinition::new("game", "europe");
        definition.settings.feed_retention_ms = Some(1);
        for (revision, current, is_accepted) in [
            (2, Some((4, Active)), true),
            (5, Some((4, Active)), false),
            (2, Some((4, Deleted)), false),
            (2, Some((1_000_000_002, Active)), false),
            (2, None, false),
            (0, Some((4, Active)), false),
            (0, Some((4, Deleted)), true),
            (0, None, true),
            // The last revision of an incarnation is reserved for the deletion.
            (2, Some((999_999_997, Active)), true),
            (2, Some((999_999_998, Active)), false),
        ] {
            definition.revision = Some(revision);
            let record = current.map(|(revision, state)| build_record(revision, state));
            let result = definition.plan_change(HOME, record.as_ref());
            assert_eq!(result.is_ok(), is_accepted, "revision {revision} on {current:?}: {result:?}");
        }
    }

    #[test]
    fn load_begins_only_on_creation_and_ends_only_under_its_id() {
        let build_update = |load_id, finishes_load| SettingsUpdate {
            load_id,
            finishes_load,
            max_size_bytes: Some(1),
            ..Default::default()
        };
        let live = DatabaseSettings::default();
        assert_eq!(build_update(Some(7), false).apply_update(&live), live);

        let loading = build_update(Some(7), true).build_initial_settings();
        assert_eq!(loading.load_id, Some(7));
        for (load_id, expected) in [(Some(8), Some(7)), (None, Some(7)), (Some(7), None)] {
            assert_eq!(build_update(load_id, true).apply_update(&loading).load_id, expected);
        }
        for (load_id, expected) in [(Some(8), 7), (None, 7), (Some(7), 9)] {
            let update = SettingsUpdate { next_load_id: Some(9), ..build_update(load_id, false) };
            assert_eq!(update.apply_update(&loading).load_id, Some(expected));
            assert_eq!(update.apply_update(&live).load_id, None);
        }
    }

    #[test]
    fn only_its_load_changes_the_settings_of_an_incomplete_database() {
        let mut current = build_record(4, DatabaseState::Active);
        current.settings.load_id = Some(7);
        let mut definition = DatabaseDefinition::new("game", "europe");
        assert_eq!(definition.plan_change(HOME, Some(&current)), Ok(PlannedChange::Keep));
        definition.settings.feed_retention_ms = Some(1);
        assert!(matches!(
            definition.plan_change(HOME, Some(&current)),
            Err(RequestError::Unknown(error)) if error.reason == UnknownReason::Unavailable
        ));
        definition.settings.load_id = Some(7);
        assert!(matches!(definition.plan_change(HOME, Some(&current)), Ok(PlannedChange::Replace(_))));
    }

    #[test]
    fn recreation_keeps_the_route_and_resets_the_settings() {
        let tombstone = build_record(4, DatabaseState::Deleted);
        let expected = DatabaseRecord {
            settings: Default::default(),
            ..build_record(1_000_000_001, DatabaseState::Creating)
        };
        let definition = DatabaseDefinition {
            survive: Some(Survive::Region),
            ..DatabaseDefinition::new("game", "europe")
        };
        let change = definition.plan_change(HOME, Some(&tombstone));
        assert_eq!(change, Ok(PlannedChange::Replace(expected)));
    }

    #[test]
    fn another_placement_is_a_conflict_and_keeps_a_tombstone() {
        for (home_region, survive) in [(RegionId(2), None), (HOME, Some(Survive::Zone))] {
            let definition = DatabaseDefinition { survive, ..DatabaseDefinition::new("game", "europe") };
            let plan_change = |state| definition.plan_change(home_region, Some(&build_record(1, state)));
            assert!(matches!(
                plan_change(DatabaseState::Active),
                Err(RequestError::Unknown(error)) if error.reason == UnknownReason::Conflict
            ));
            assert_eq!(plan_change(DatabaseState::Deleted), Ok(PlannedChange::Keep));
        }
    }
}
