//! `manifest.json`, the only mutable object of a backup. It is a checkpoint of the log of feed objects. It is written after the
//! objects that it counts, so a backup without it is incomplete, and a missing object is detected.
//!
//! A delayed write can replace it with any earlier manifest, also with that of a deleted backup. So it is only a lower
//! bound. The backup is the one that `origin.json` names, an immutable copy of its first manifest, and it ends before
//! the first object that does not exist. If that object's receipt or a later object exists, it was lost.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use kuroshio_progress::ProgressBar;
use kuroshio_proto::transfer::{HORIZON_MARGIN_MS, Partition};
use object_store::PutMode;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_128;

use crate::binding_history::BindingHistory;
use crate::chain::{ChainId, ChainState};
use crate::deletion::{Deletion, Evidence};
use crate::feed_object::FeedObject;
use crate::location::is_transient;
use crate::object::{ObjectDirectory, ObjectName};
use crate::reader::ForeignChanges;
use crate::receipt::Receipt;
use crate::record::{Progress, Record};
use crate::settings::SettingsChange;
use crate::sole_source::describe_deleted_source;
use crate::tokens::StoredToken;
use crate::{Chain, Location, ObjectSeries, RestorePoint};

pub(crate) const MANIFEST_NAME: &str = "manifest.json";
pub(crate) const ORIGIN_NAME: &str = "origin.json";
const PROBE_NAME: &str = "probe";
/// The version of the manifest and of all objects.
const FORMAT_VERSION: u32 = 4;
/// The version of a backup without records of deletions. A cluster of version 7 lists none, so its release reads its backups.
const BASE_FORMAT_VERSION: u32 = 3;

/// The error of a process that has found no backup in a location, and was not the first to store its manifest.
#[derive(Debug, thiserror::Error)]
#[error("another process has created a backup in {0} meanwhile")]
pub(crate) struct ConcurrentCreation(String);

/// The databases that a backup holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// One database, in one chain.
    Database(String),
    /// Every database that the token reaches.
    All {
        /// The id of their cluster.
        cluster_id: String,
        /// The names that this backup is limited to.
        partition: Partition,
        /// Whether the admin token writes it. Another token would extend it without the revocations of the stored tokens.
        has_tokens: bool,
    },
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Database(name) => write!(formatter, "database {name:?}"),
            Self::All { cluster_id, partition, has_tokens } => {
                let tokens = if *has_tokens { "with its tokens" } else { "without tokens" };
                write!(formatter, "partition {partition} of cluster {cluster_id} {tokens}")
            }
        }
    }
}

/// The description of a backup.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// The random name of the directory that holds the objects.
    pub(crate) backup_id: String,
    /// Its databases.
    pub scope: Scope,
    /// The log.
    pub feed: ObjectSeries,
    pub(crate) progress: Progress,
    pub(crate) chains: BTreeMap<ChainId, Chain>,
    pub(crate) tokens: BTreeMap<String, StoredToken>,
    #[serde(default)]
    pub(crate) binding_history: BindingHistory,
    /// By name, from the earliest to the latest.
    #[serde(default)]
    pub(crate) deletions: BTreeMap<String, Vec<Deletion>>,
    /// See [`Record::DeletionsListed`].
    #[serde(default)]
    pub(crate) has_all_deletions: bool,
    /// The error of the object before which the description ends, although the backup does not.
    #[serde(skip)]
    pub(crate) damage: Option<String>,
    /// That of the last feed object, if it was added after the file was loaded, and until it is stored.
    #[serde(skip)]
    pub(crate) pending_receipt: Option<Receipt>,
    /// That of the file that was loaded or stored last, or 0.
    #[serde(skip)]
    format_version: u32,
}

/// The fields of a manifest of format version 1 or 2 that are not those of its [`Chain`].
#[derive(Deserialize)]
struct LegacyFields {
    backup_id: String,
    feed: ObjectSeries,
}

#[derive(Deserialize)]
struct VersionField {
    format_version: u32,
}

#[derive(Serialize, Deserialize)]
struct Envelope<'a> {
    format_version: u32,
    checksum: String,
    #[serde(borrow)]
    backup: &'a RawValue,
}

fn compute_checksum(content: &RawValue) -> String {
    format!("{:032x}", xxh3_128(content.get().as_bytes()))
}

fn parse_legacy_manifest(text: &str) -> serde_json::Result<Manifest> {
    let LegacyFields { backup_id, feed } = serde_json::from_str(text)?;
    let mut chain: Chain = serde_json::from_str(text)?;
    chain.feed_indexes = 0..feed.object_count;
    let manifest = Manifest::new(Scope::Database(chain.database.clone()));
    Ok(Manifest { backup_id, feed, chains: [(ChainId::SOLE, chain)].into(), ..manifest })
}

/// Returns the manifest in the file `name`, if that exists.
async fn read_manifest(location: &Location, name: &str) -> Result<Option<Manifest>> {
    let Some(content) = location.read_bytes(name, None).await? else { return Ok(None) };
    let describe_damage = || format!("the backup is damaged: {location}/{name}");
    let VersionField { format_version } = serde_json::from_slice(&content).with_context(describe_damage)?;
    ensure!(
        (1..=FORMAT_VERSION).contains(&format_version),
        "{location}/{name} has format_version {format_version}, expected 1..={FORMAT_VERSION}"
    );
    let Envelope { checksum, backup, .. } = serde_json::from_slice(&content).with_context(describe_damage)?;
    ensure!(checksum == compute_checksum(backup), "{} does not match its checksum", describe_damage());
    let manifest = match format_version {
        1 | 2 => parse_legacy_manifest(backup.get()),
        _ => serde_json::from_str(backup.get()),
    };
    Ok(Some(Manifest { format_version, ..manifest.with_context(describe_damage)? }))
}

impl Manifest {
    pub(crate) fn new(scope: Scope) -> Self {
        Self {
            backup_id: format!("{:032x}", rand::random::<u128>()),
            scope,
            feed: ObjectSeries::default(),
            progress: Progress::default(),
            chains: BTreeMap::new(),
            tokens: BTreeMap::new(),
            binding_history: BindingHistory::default(),
            deletions: BTreeMap::new(),
            has_all_deletions: false,
            damage: None,
            pending_receipt: None,
            format_version: 0,
        }
    }

    /// Describes the backup up to its end or, with `target`, at least up to that or to a damaged object. Returns `None` if
    /// `location` holds no complete backup.
    pub async fn load(location: &Location, target: Option<RestorePoint>) -> Result<Option<Self>> {
        let Some(manifest) = read_manifest(location, MANIFEST_NAME).await? else { return Ok(None) };
        manifest.complete_manifest(location, target).await.map(Some)
    }

    /// Like [`Manifest::load`], but also finds a backup whose process was killed before its first `manifest.json`.
    pub(crate) async fn load_for_extension(location: &Location) -> Result<Option<Self>> {
        for name in [MANIFEST_NAME, ORIGIN_NAME] {
            if let Some(manifest) = read_manifest(location, name).await? {
                return manifest.complete_manifest(location, None).await.map(Some);
            }
        }
        Ok(None)
    }

    pub(crate) fn is_stored(&self) -> bool {
        self.format_version > 0
    }

    fn has_origin(&self) -> bool {
        self.format_version > 1
    }

    async fn complete_manifest(self, location: &Location, target: Option<RestorePoint>) -> Result<Self> {
        let origin = read_manifest(location, ORIGIN_NAME).await?;
        ensure!(
            origin.is_some() || !self.has_origin(),
            "the backup is damaged: {location}/{ORIGIN_NAME} is missing"
        );
        let mut manifest = origin.filter(|origin| origin.backup_id != self.backup_id).unwrap_or(self);
        if !manifest.binding_history.has_passes() {
            manifest
                .tokens
                .iter()
                .for_each(|(id, token)| manifest.binding_history.record_token(id, token, None));
            manifest.record_pass();
        }
        if manifest.has_objects() || location.has_subdirectory(&manifest.backup_id).await? {
            let directory = manifest.open_objects(location);
            let find_end = async {
                // The second search corrects a false absence. A concurrent process could keep further ones going for ever.
                for _ in 0..2 {
                    manifest.adopt_objects(&directory, target).await?;
                    if directory.require_feed_end(manifest.feed.object_count).await? {
                        break;
                    }
                }
                Ok(())
            };
            match find_end.await {
                Err(error) if target.is_some() && !is_transient(&error) => {
                    manifest.damage = Some(format!("{error:#}"))
                }
                result => result?,
            }
            if let (Scope::All { .. }, Some(RestorePoint::TimeMs(_))) = (&manifest.scope, target)
                && let Some(progress) = directory.find_idle_progress(manifest.feed.object_count).await
                && progress.catalog_time_ms > manifest.progress.catalog_time_ms
            {
                manifest.apply_progress(progress);
            }
        }
        Ok(manifest)
    }

    /// A backup without objects may lack its subdirectory: format version 1 has none, and a copy may omit an empty one.
    pub(crate) fn has_objects(&self) -> bool {
        self.iter_object_names().next().is_some()
    }

    pub(crate) fn iter_object_names(&self) -> impl Iterator<Item = ObjectName> {
        let pages = (self.chains.values()).flat_map(|chain| {
            (0..chain.snapshot.object_count).map(|index| ObjectName::Snapshot(chain.id, index))
        });
        pages.chain((0..self.feed.object_count).map(ObjectName::Feed))
    }

    /// Returns the total size of the objects.
    pub fn measure_size_bytes(&self) -> u64 {
        self.feed.size_bytes + self.chains.values().map(|chain| chain.snapshot.size_bytes).sum::<u64>()
    }

    pub(crate) fn open_objects(&self, location: &Location) -> ObjectDirectory {
        ObjectDirectory {
            location: location.clone(),
            backup_id: self.backup_id.clone(),
            progress: ProgressBar::hidden(),
        }
    }

    /// Counts the objects that follow the counted ones. In the backup of one database, those after `target` are not read.
    pub(crate) async fn adopt_objects(
        &mut self,
        directory: &ObjectDirectory,
        target: Option<RestorePoint>,
    ) -> Result<ForeignChanges> {
        while (1..=2).contains(&self.format_version)
            && let changes = &mut self.get_chain_mut(ChainId::SOLE)?.settings_changes
            && let Some(object) =
                directory.find_list::<SettingsChange>(ObjectName::Settings(changes.len() as u64)).await?
        {
            changes.extend(object.elements);
        }
        let mut changes = ForeignChanges::default();
        while (self.get_sole_chain().zip(target)).is_none_or(|(chain, target)| {
            target.has_reached(chain.last_point.sequence + 1, chain.get_time_range().end)
        }) && let Some(object) = directory.find_feed_object(self.feed.object_count).await?
        {
            object.records.iter().for_each(|record| changes.add_record(self, record));
            let name = ObjectName::Feed(self.feed.object_count);
            self.add_feed_object(object).with_context(|| directory.describe_damage(name))?;
        }
        Ok(changes)
    }

    pub(crate) fn add_feed_object(&mut self, object: FeedObject) -> Result<()> {
        self.pending_receipt = Some(Receipt::from_records(self.feed.object_count, &object.records));
        object.records.into_iter().try_for_each(|record| self.apply_record(record))?;
        self.feed.add_object(object.size_bytes);
        Ok(())
    }

    fn get_chain_mut(&mut self, id: ChainId) -> Result<&mut Chain> {
        self.chains.get_mut(&id).with_context(|| format!("the backup is damaged: it has no chain {}", id.0))
    }

    pub(crate) fn apply_record(&mut self, record: Record) -> Result<()> {
        match record {
            Record::Begin(id, start) => {
                self.end_chains(&start.name, ChainState::Ended);
                let generation = self.list_chains(&start.name).last().map_or(0, |chain| chain.generation + 1);
                self.chains.insert(id, Chain::new(id, generation, *start));
            }
            Record::Events { chain, events, min_next_time_ms } => {
                let object_index = self.feed.object_count;
                self.get_chain_mut(chain)?.add_events(object_index, &events, min_next_time_ms)?;
            }
            Record::Settings(chain, settings) => self.get_chain_mut(chain)?.add_settings(*settings),
            Record::Complete { chain, snapshot, first_point, horizon_ms } => {
                let chain = self.get_chain_mut(chain)?;
                (chain.state, chain.snapshot) = (ChainState::Open, snapshot);
                (chain.first_point, chain.snapshot_horizon_ms) = (first_point, horizon_ms);
            }
            Record::End { name, deleted_at_ms } => {
                self.end_chains(&name, deleted_at_ms.map_or(ChainState::Ended, ChainState::DeletedAtMs));
                self.progress
                    .lagging_names
                    .retain(|lagging_name| deleted_at_ms.is_none() || *lagging_name != name);
            }
            Record::Progress(progress) => self.apply_progress(progress),
            Record::Token(id, token) => {
                if self.tokens.get(&id).is_none_or(|stored| token.is_successor_of(stored)) {
                    self.binding_history.record_token(&id, &token, self.tokens.get(&id));
                    self.tokens.insert(id, token);
                }
            }
            Record::Deletion(name, deletion) => {
                let deletions = self.deletions.entry(name).or_default();
                deletions.pop_if(|last| {
                    last.evidence == Evidence::None && last.incarnation == deletion.incarnation
                });
                deletions.push(deletion);
            }
            Record::DeletionsListed => self.has_all_deletions = true,
        }
        Ok(())
    }

    fn end_chains(&mut self, name: &str, state: ChainState) {
        let end_chain = |_: &ChainId, chain: &mut Chain| {
            if chain.database == name && matches!(chain.state, ChainState::Open | ChainState::Ended) {
                chain.state = state;
                chain.is_interrupted |= state == ChainState::Ended;
            }
            chain.database == name && chain.state == ChainState::Scanning
        };
        self.chains.extract_if(self.get_id_range(name), end_chain).for_each(drop);
    }

    fn apply_progress(&mut self, progress: Progress) {
        let time_ms = progress.min_next_time_ms;
        for chain in self.chains.values_mut().filter(|chain| chain.state == ChainState::Open && time_ms > 0) {
            // A bound decreases only after a correction of the clocks. A concurrent process may report a slightly earlier one.
            if !(time_ms..time_ms + HORIZON_MARGIN_MS).contains(&chain.min_next_time_ms)
                && !progress.is_lagging(&chain.database)
            {
                chain.set_time_bound(time_ms);
            }
        }
        self.progress = progress;
        self.record_pass();
    }

    /// Records the pass of `progress` in the chains that it has brought up to date.
    fn record_pass(&mut self) {
        if !matches!(self.scope, Scope::All { has_tokens: true, .. }) {
            return;
        }
        let pass = self.binding_history.end_pass(self.progress.catalog_time_ms);
        for chain in self.chains.values_mut().filter(|chain| chain.state == ChainState::Open) {
            if !self.progress.is_lagging(&chain.database) {
                chain.last_pass = Some(pass);
            }
        }
    }

    fn get_id_range(&self, name: &str) -> RangeInclusive<ChainId> {
        match self.scope {
            Scope::Database(_) => ChainId::SOLE..=ChainId::SOLE,
            Scope::All { .. } => ChainId::get_name_range(name),
        }
    }

    /// Includes a chain that is being scanned.
    pub(crate) fn iter_named_chains(&self, name: &str) -> impl Iterator<Item = &Chain> {
        self.chains
            .range(self.get_id_range(name))
            .map(|(_, chain)| chain)
            .filter(move |chain| chain.database == name)
    }

    /// Returns the chains of `name` that can be restored, from the earliest to the latest.
    pub(crate) fn list_chains(&self, name: &str) -> Vec<&Chain> {
        let mut chains: Vec<_> =
            self.iter_named_chains(name).filter(|chain| chain.state != ChainState::Scanning).collect();
        chains.sort_by_key(|chain| chain.generation);
        chains
    }

    /// Returns the chains that the backup extends.
    pub fn iter_open_chains(&self) -> impl Iterator<Item = &Chain> {
        self.chains.values().filter(|chain| chain.state == ChainState::Open)
    }

    /// Returns the time before which the backup has every database, and all open chains have every commit, if there is one.
    pub fn get_end_time_ms(&self) -> Option<u64> {
        let end_time_ms = self.iter_open_chains().map(|chain| chain.get_time_range().end).min()?;
        Some(end_time_ms.min(self.progress.catalog_time_ms))
    }

    /// Returns the number of databases that the last pass has not brought up to date.
    pub fn count_lagging_databases(&self) -> usize {
        self.progress.lagging_names.len()
    }

    /// Returns the number of tokens that are not revoked.
    pub fn count_tokens(&self) -> usize {
        self.tokens.values().filter(|token| !token.is_revoked()).count()
    }

    /// Returns the chain of a backup of one database, once it can be restored.
    pub fn get_sole_chain(&self) -> Option<&Chain> {
        let Scope::Database(name) = &self.scope else { return None };
        self.list_chains(name).pop()
    }

    /// Refuses the backup of one database that has recorded its deletion. A second scan would replace the pages of the first.
    pub(crate) fn require_extensible(&self) -> Result<()> {
        match self.get_sole_chain().filter(|chain| chain.state != ChainState::Open) {
            Some(chain) => bail!(describe_deleted_source(&chain.database)),
            None => Ok(()),
        }
    }

    /// Refuses a location that has lost this backup, or that holds another.
    pub(crate) async fn store_manifest(&mut self, location: &Location) -> Result<()> {
        let has_deletions = self.has_all_deletions || !self.deletions.is_empty();
        let format_version = if has_deletions { FORMAT_VERSION } else { BASE_FORMAT_VERSION };
        let content = {
            let backup = &serde_json::value::to_raw_value(self)?;
            serde_json::to_vec(&Envelope { format_version, checksum: compute_checksum(backup), backup })?
        };
        // An outage may have hidden a backup of format version 1, which has no `origin.json` to refuse the next write.
        if !self.is_stored() {
            location.ensure_known_object(&format!("{}/{PROBE_NAME}", self.backup_id)).await?;
            let stored = read_manifest(location, MANIFEST_NAME).await?;
            ensure!(
                stored.is_none_or(|stored| stored.has_origin()),
                ConcurrentCreation(location.to_string())
            );
        }
        if !self.has_origin() {
            location.write_bytes(ORIGIN_NAME, content.clone(), PutMode::Create).await?;
        }
        let is_creation = std::mem::replace(&mut self.format_version, format_version) == 0;
        let origin = read_manifest(location, ORIGIN_NAME).await?;
        let origin =
            origin.with_context(|| format!("the backup was deleted: {location}/{ORIGIN_NAME} is missing"))?;
        ensure!(origin.backup_id == self.backup_id || !is_creation, ConcurrentCreation(location.to_string()));
        ensure!(
            origin.backup_id == self.backup_id,
            "another process has written a backup to {location} meanwhile"
        );
        location.write_bytes(MANIFEST_NAME, content, PutMode::Overwrite).await.map(drop)
    }
}
