//! Copies a Deno KV database into a new database.
//!
//! 1. A scan finds the source's highest versionstamp, above which the new database starts.
//! 2. The copy continues after the last key that the new database has, which resumes an interrupted import. Each run
//!    has its own load id, which fences the earlier runs.
//! 3. A comparison of all keys, values and deadlines repairs each difference. The load finishes only after a
//!    comparison that found none. A URL does not expose deadlines, and its keys keep expiring without writers. So with
//!    [`AcceptedLoss::accepts_removed_keys`], the last comparison only counts removals, if the one before found nothing else.

mod remote;
mod sqlite;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use kuroshio_client::DatabaseDefinition;
use kuroshio_progress::start_byte_progress;
use kuroshio_proto::limits::{MAX_KEY_BYTES, MAX_READ_ENTRY_COUNT, MAX_VALUE_BYTES};
use kuroshio_proto::{Entry, Key, KeyRange, Value};
use xxhash_rust::xxh3::xxh3_64;

use self::remote::RemoteSource;
use self::sqlite::SqliteSource;
use crate::load::Load;
use crate::{Connection, Point};

const MAX_COMPARISON_COUNT: usize = 3;
/// The low bits of a load id, which are random in each run. The others are those of [`ImportSource::source_id`].
const RUN_ID_MASK: u64 = u32::MAX as u64;
/// The time against which the lead of a source's versionstamps is measured, since they have none: the start of 2026.
const REFERENCE_TIME_MS: u64 = 1_767_225_600_000;

/// A Deno KV database.
pub struct ImportSource {
    reader: Reader,
    /// Equal for equal sources, so that an import resumes only its own load.
    source_id: u64,
    accepts_removed_keys: bool,
}

enum Reader {
    Remote(RemoteSource),
    Sqlite(SqliteSource),
}

/// What the caller permits an import to lose.
#[derive(Debug, Clone, Copy)]
pub struct AcceptedLoss {
    /// The deadlines of keys, which KV Connect does not expose.
    pub discards_expiry: bool,
    /// The queued messages, which KV Connect can neither expose nor deliver.
    pub discards_queue: bool,
    /// The removals of keys during the last comparison. KV Connect does not tell an expiry from a writer's deletion.
    pub accepts_removed_keys: bool,
}

/// The result of an import.
#[derive(Debug, Clone, Copy)]
pub struct ImportSummary {
    /// The keys that are equal in the source and the new database.
    pub verified_key_count: u64,
    /// The keys that this run wrote or removed.
    pub written_key_count: u64,
    /// The keys of the new database that the source no longer had in the last comparison.
    pub unverified_key_count: u64,
}

/// All entries of `range`.
struct SourcePage {
    range: KeyRange,
    entries: Vec<Entry>,
}

impl SourcePage {
    fn get_size_bytes(&self) -> u64 {
        self.entries.iter().map(|entry| (entry.key.len() + entry.value.get_size_bytes()) as u64).sum()
    }
}

fn build_full_range() -> KeyRange {
    KeyRange::from_prefix(&Key::default())
}

/// Converts a value in one of the encodings of KV Connect.
fn decode_value(content: Vec<u8>, encoding: i64) -> Result<Value> {
    Ok(match encoding {
        denokv_proto::VALUE_ENCODING_V8 => Value::V8(content.into()),
        denokv_proto::VALUE_ENCODING_BYTES => Value::Bytes(content.into()),
        denokv_proto::VALUE_ENCODING_LE64 => {
            let bytes = content[..].try_into();
            Value::Int(i64::from_le_bytes(
                bytes.with_context(|| format!("a KvU64 has {} bytes, expected 8", content.len()))?,
            ))
        }
        _ => bail!("a value has the encoding {encoding}, expected 1..=3"),
    })
}

/// Deno's own store lets a `commitVersionstamp` key and a bigint sum exceed the size limits.
fn validate_entry_size(entry: &Entry) -> Result<()> {
    let (key_bytes, value_bytes) = (entry.key.len(), entry.value.get_size_bytes());
    ensure!(
        key_bytes <= MAX_KEY_BYTES && value_bytes <= MAX_VALUE_BYTES,
        "a key of the source has {key_bytes} bytes and its value has {value_bytes}, expected at most {MAX_KEY_BYTES} \
         and {MAX_VALUE_BYTES}; the key is {:?}",
        entry.key.decode_parts()?
    );
    Ok(())
}

impl ImportSource {
    /// Opens a KV Connect URL, which requires `token`, or a SQLite file. Refuses a source whose import
    /// could lose more than `accepted_loss`. During an outage of a URL, a read is retried for `retry_timeout`.
    pub fn open(
        text: &str,
        token: Option<String>,
        allow_plaintext: bool,
        accepted_loss: AcceptedLoss,
        retry_timeout: Duration,
    ) -> Result<Self> {
        let AcceptedLoss { discards_expiry, discards_queue, accepts_removed_keys } = accepted_loss;
        if text.starts_with("http://") || text.starts_with("https://") {
            ensure!(
                discards_expiry && discards_queue,
                "KV Connect exposes neither expiry nor the queue, so keys with expireIn, such as sessions and locks, \
                 would never expire, and queued messages would be lost; import the SQLite file, or pass \
                 --discard-expiry and --discard-queue"
            );
            let token = token.context("a KV Connect URL requires --source-token or DENO_KV_ACCESS_TOKEN")?;
            let reader = Reader::Remote(RemoteSource::new(text, token, allow_plaintext, retry_timeout)?);
            return Ok(Self { reader, source_id: xxh3_64(text.as_bytes()), accepts_removed_keys });
        }
        let path = std::fs::canonicalize(text).with_context(|| format!("cannot open {text}"))?;
        let source =
            SqliteSource::open(&path).with_context(|| format!("{text} is not a Deno KV SQLite file"))?;
        let message_count = source.count_queued_messages()?;
        ensure!(
            message_count == 0 || discards_queue,
            "{text} has {message_count} queued messages, expected 0, because they cannot be imported; let \
             listenQueue handle them first, or pass --discard-queue"
        );
        Ok(Self {
            reader: Reader::Sqlite(source),
            source_id: xxh3_64(path.as_os_str().as_encoded_bytes()),
            accepts_removed_keys: false,
        })
    }

    /// Returns a first part of `remainder`, and removes it. The parts cover the whole range.
    async fn take_page(&mut self, remainder: &mut KeyRange) -> Result<Option<SourcePage>> {
        if remainder.is_empty() {
            return Ok(None);
        }
        let entries = match &mut self.reader {
            Reader::Remote(source) => source.read_entries(remainder).await,
            Reader::Sqlite(source) => source.read_entries(remainder),
        };
        let entries = entries.context("cannot read the source")?;
        let is_ordered = entries.is_sorted_by(|first, second| first.key < second.key);
        ensure!(
            is_ordered && entries.iter().all(|entry| remainder.contains_key(&entry.key)),
            "the source returned keys that are out of order or outside the requested range"
        );
        entries.iter().try_for_each(validate_entry_size)?;
        let end = entries.last().map_or(remainder.end.clone(), |entry| entry.key.get_successor());
        let start = std::mem::replace(&mut remainder.start, end.clone());
        Ok(Some(SourcePage { range: KeyRange { start, end }, entries }))
    }

    /// Returns the highest sequence number of a versionstamp, and the total size.
    async fn survey_entries(&mut self) -> Result<(u64, u64)> {
        let (progress, mut remainder, mut max_sequence) =
            (start_byte_progress("scanning", None), build_full_range(), 0);
        while let Some(page) = self.take_page(&mut remainder).await? {
            max_sequence =
                page.entries.iter().map(|entry| entry.versionstamp.sequence).fold(max_sequence, u64::max);
            progress.inc(page.get_size_bytes());
        }
        Ok((max_sequence, progress.position()))
    }
}

/// Creates the database of `definition` as a copy of `source`. After an error the database is absent or
/// incomplete, and the same call resumes.
pub async fn import_database(
    connection: &Connection,
    mut source: ImportSource,
    definition: DatabaseDefinition,
) -> Result<ImportSummary> {
    let load_id = source.source_id ^ rand::random_range(0..=RUN_ID_MASK);
    let has_same_source = |previous_id: &u64| previous_id ^ load_id <= RUN_ID_MASK;
    let (load, total_bytes) =
        match Load::resume_load(connection, &definition, load_id, has_same_source).await? {
            Some(load) => (load, None),
            None => {
                let (max_sequence, total_bytes) = source.survey_entries().await?;
                let point = Point { sequence: max_sequence, time_ms: REFERENCE_TIME_MS };
                (
                    Load::begin_load(connection, &definition, load_id, point, max_sequence, 0).await?,
                    Some(total_bytes),
                )
            }
        };
    let mut import = Import { source, load, total_bytes, written_key_count: 0 };
    import.copy_remaining_keys().await?;
    let mut had_only_removals = false;
    for number in 1..=MAX_COMPARISON_COUNT {
        let written_key_count = import.written_key_count;
        let keeps_removed_keys =
            import.source.accepts_removed_keys && had_only_removals && number == MAX_COMPARISON_COUNT;
        let Comparison { equal_count, removed_count, .. } = import.compare_keys(keeps_removed_keys).await?;
        if import.written_key_count == written_key_count {
            import.load.finish_load(0).await?;
            return Ok(ImportSummary {
                verified_key_count: equal_count,
                written_key_count,
                unverified_key_count: removed_count,
            });
        }
        had_only_removals = import.written_key_count == written_key_count + removed_count;
    }
    let removal_advice = match had_only_removals {
        true => {
            ". The last found only removed keys: if all writers are stopped and those keys expired, pass --accept-removed-keys"
        }
        false => "",
    };
    bail!(
        "the source changed during each of {MAX_COMPARISON_COUNT} comparisons; stop its writers and run again{removal_advice}"
    )
}

#[derive(Default)]
struct Comparison {
    /// Whether the keys that the source lacks stay in the new database.
    keeps_removed_keys: bool,
    equal_count: u64,
    /// The keys that the source lacks.
    removed_count: u64,
}

struct Import {
    source: ImportSource,
    load: Load,
    total_bytes: Option<u64>,
    written_key_count: u64,
}

impl Import {
    async fn write_entry(&mut self, entry: Entry) -> Result<()> {
        self.written_key_count += 1;
        self.load.write_key(entry.key, Some(entry.value), entry.expires_at_ms).await
    }

    async fn copy_remaining_keys(&mut self) -> Result<()> {
        let (progress, mut remainder) =
            (start_byte_progress("copying", self.total_bytes), build_full_range());
        // One of the last two keys may be the load's counter.
        if let Some(last_entry) = self.load.read_page(build_full_range(), 2, true).await?.0.entries.first() {
            remainder.start = last_entry.key.get_successor();
        }
        while let Some(page) = self.source.take_page(&mut remainder).await? {
            progress.inc(page.get_size_bytes());
            for entry in page.entries {
                self.write_entry(entry).await?;
            }
        }
        self.load.flush_writes().await
    }

    /// Repairs the differences.
    async fn compare_keys(&mut self, keeps_removed_keys: bool) -> Result<Comparison> {
        let (progress, mut remainder) =
            (start_byte_progress("verifying", self.total_bytes), build_full_range());
        let mut comparison = Comparison { keeps_removed_keys, ..Comparison::default() };
        while let Some(page) = self.source.take_page(&mut remainder).await? {
            progress.inc(page.get_size_bytes());
            self.compare_page(page, &mut comparison).await?;
        }
        self.load.flush_writes().await?;
        Ok(comparison)
    }

    async fn compare_page(&mut self, page: SourcePage, comparison: &mut Comparison) -> Result<()> {
        ensure!(
            page.entries.iter().all(|entry| entry.versionstamp.sequence <= self.load.initial_sequence),
            "the source's versionstamps have passed those of the incomplete database; delete it and run again"
        );
        let mut expected_entries: BTreeMap<_, _> =
            page.entries.into_iter().map(|entry| (entry.key.clone(), entry)).collect();
        let (mut remainder, mut time_ms) = (Some(page.range), 0);
        while let Some(range) = remainder {
            let (result, read_time_ms) = self.load.read_page(range, MAX_READ_ENTRY_COUNT, false).await?;
            (remainder, time_ms) = (result.remainder, read_time_ms);
            for actual in result.entries {
                match expected_entries.remove(&actual.key) {
                    Some(entry)
                        if entry.value == actual.value && entry.expires_at_ms == actual.expires_at_ms =>
                    {
                        comparison.equal_count += 1;
                    }
                    Some(entry) => self.write_entry(entry).await?,
                    None => {
                        comparison.removed_count += 1;
                        if !comparison.keeps_removed_keys {
                            self.written_key_count += 1;
                            self.load.write_key(actual.key, None, None).await?;
                        }
                    }
                }
            }
        }
        // The source keeps expired keys for a while.
        for entry in expected_entries.into_values() {
            if entry.expires_at_ms.is_none_or(|deadline_ms| deadline_ms > time_ms) {
                self.write_entry(entry).await?;
            }
        }
        Ok(())
    }
}
