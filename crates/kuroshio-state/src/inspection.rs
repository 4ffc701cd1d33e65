//! Read-only views of entries and stored databases, for the tools that audit them and for the start of a node.

use std::ops::ControlFlow;

use bumpalo::Bump;
use bytes::Bytes;
use kuroshio_proto::{DatabaseId, Key, MoveStatus, Route, ShardId, Value, codec};
use kuroshio_storage::{Direction, ReadMode, StorageError, StoreSnapshot};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::applier::visit_writes;
use crate::format::descriptor::{Contents, Descriptor, Header};
use crate::format::entry::{decode_entry, iter_writes};
use crate::format::feed_record::FeedRecordReader;
use crate::format::layout::convert_blocking_error;
use crate::format::layout::{KeySpace, Section, StoreView, split_suffix};
use crate::format::lease_key::parse_lease_end_ms;
use crate::format::request_record::{decode_first_sequence, measure_timed_value};
use crate::format::row::Row;

/// A summary of what one shard stores about one database.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DatabaseDigest {
    /// A hash of all state that a move must preserve.
    pub checksum: u64,
    /// A hash of the stored records, without the descriptor and the move log.
    pub record_checksum: u64,
    /// The stored records, without the descriptor and the move log.
    pub record_count: u64,
    /// The batches in the move log.
    pub logged_batch_count: u64,
}

/// Returns the status after each batch of `entry` whose database has taken part in a move.
pub fn list_move_statuses(entry: &[u8]) -> Result<Vec<(DatabaseId, MoveStatus)>, StorageError> {
    let (term, batches) = decode_entry(entry)?;
    let mut statuses = Vec::new();
    for batch in batches {
        let batch = batch?;
        let status = Descriptor::decode_record(batch.descriptor)?.get_move_status(term);
        statuses.extend((status.move_generation > 0).then_some((batch.database, status)));
    }
    Ok(statuses)
}

/// Returns the database, the sequence number and the deadline of each expiring row and each lease that `entry` writes.
pub fn list_written_deadlines(entry: &[u8]) -> Result<Vec<(DatabaseId, u64, u64)>, StorageError> {
    let mut deadlines = Vec::new();
    for batch in decode_entry(entry)?.1 {
        let batch = batch?;
        for write in iter_writes(batch.writes) {
            let (Section::Feed, _, Some(record)) = write? else { continue };
            let mut reader = FeedRecordReader::new(record)?;
            while let Some(versionstamp) = reader.peek_versionstamp() {
                reader.read_event(|key, row| {
                    let deadline_ms = row.and_then(Row::decode_deadline_ms);
                    let lease_end_ms = row.and(parse_lease_end_ms(key));
                    deadlines.extend(
                        deadline_ms
                            .into_iter()
                            .chain(lease_end_ms)
                            .map(|deadline_ms| (batch.database, versionstamp.sequence, deadline_ms)),
                    );
                    Ok(())
                })?;
            }
        }
    }
    Ok(deadlines)
}

/// Returns the stored value of `key` at `route`, or else the first that one of `entries` writes, even if it is not
/// committed. It blocks.
pub fn find_written_value(
    route: Route,
    key: &Key,
    snapshot: &dyn StoreSnapshot,
    entries: impl Iterator<Item = Bytes>,
) -> Result<Option<Value>, StorageError> {
    let key_space = KeySpace { shard: route.shard, database: route.database };
    let view = StoreView { snapshot, key_space, mode: ReadMode::Blocking };
    if let Some(row) = Row::load_record(view, key).map_err(convert_blocking_error)? {
        return Ok(row.get_value().cloned());
    }
    for entry in entries {
        for batch in decode_entry(&entry)?.1 {
            let (batch, arena, mut found_record) = (batch?, Bump::new(), None);
            visit_writes(batch.writes, true, &arena, |(section, suffix, record)| {
                if (batch.database, section, suffix) == (route.database, Section::Rows, &key[..]) {
                    found_record = found_record.or(record);
                }
            })?;
            if let Some(record) = found_record {
                return Ok(Row::decode_record(record)?.get_value().cloned());
            }
        }
    }
    Ok(None)
}

/// Returns whether any shard stores the descriptor of a tenant's database. It blocks.
pub fn has_tenant_database(snapshot: &dyn StoreSnapshot) -> Result<bool, StorageError> {
    let (table, end, mut has_tenant) = (Section::Descriptor.get_table(), [u8::MAX; size_of::<u32>()], false);
    let scan_result =
        snapshot.scan_range(table, &[], &end, Direction::Forward, ReadMode::Bulk, &mut |key, _| {
            let suffix = key.get(size_of::<u32>()..).unwrap_or_default();
            has_tenant = split_suffix(suffix).is_ok_and(|(database, _)| !DatabaseId(database).is_system());
            if has_tenant { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
    scan_result.map(|()| has_tenant).map_err(convert_blocking_error)
}

/// Reads the whole database at `route`. It blocks.
pub fn compute_database_digest(
    route: Route,
    snapshot: &dyn StoreSnapshot,
) -> Result<DatabaseDigest, StorageError> {
    let key_space = KeySpace { shard: route.shard, database: route.database };
    let view = StoreView { snapshot, key_space, mode: ReadMode::Blocking };
    let Descriptor { header, contents, .. } =
        Descriptor::load_record(view).map_err(convert_blocking_error)?;
    let header = Header {
        generation: 0,
        move_generation: 0,
        residence: Default::default(),
        loss_count: 0,
        arrival_sequence: None,
        ..header
    };
    let checksum = xxh3_64(&codec::encode(&(
        &header,
        &header.lineage,
        header.last_deletion,
        contents.buffers.clone(),
        Contents { move_log_bytes: 0, ..contents },
    )));
    let mut digest = DatabaseDigest { checksum, record_checksum: 0, record_count: 0, logged_batch_count: 0 };
    for section in Section::COPIED_BY_MOVE.into_iter().chain([Section::MoveLog]) {
        view.scan_section(section, &[], None, Direction::Forward, |suffix, value| {
            if section == Section::MoveLog {
                digest.logged_batch_count += 1;
            } else {
                digest.record_count += 1;
                digest.record_checksum = xxh3_64_with_seed(
                    value,
                    xxh3_64_with_seed(suffix, digest.record_checksum ^ section as u64),
                );
            }
            Ok(ControlFlow::Continue(()))
        })
        .map_err(convert_blocking_error)?;
    }
    Ok(DatabaseDigest { checksum: checksum ^ digest.record_checksum, ..digest })
}

/// Returns the size of the databases of `shard` in `snapshot`, as `Pipeline::measure_database_bytes` counts it.
pub fn measure_stored_databases(shard: ShardId, snapshot: &dyn StoreSnapshot) -> Result<u64, StorageError> {
    let view = StoreView {
        snapshot,
        key_space: KeySpace { shard, database: DatabaseId(0) },
        mode: ReadMode::Blocking,
    };
    let mut size_bytes = 0;
    let scan_result = view.scan_descriptors(|_, record| {
        let contents = Descriptor::decode_record(record)?.contents;
        size_bytes += contents.get_local_bytes() + contents.feed_bytes;
        Ok(ControlFlow::Continue(()))
    });
    scan_result.map_err(convert_blocking_error)?;
    Ok(size_bytes)
}

/// Returns the `size_bytes` and `feed_bytes` of each database that `shard` serves according to `snapshot`.
pub fn list_stored_sizes(
    shard: ShardId,
    snapshot: &dyn StoreSnapshot,
) -> Result<Vec<(DatabaseId, u64, u64)>, StorageError> {
    let view = StoreView {
        snapshot,
        key_space: KeySpace { shard, database: DatabaseId(0) },
        mode: ReadMode::Blocking,
    };
    let mut sizes = Vec::new();
    let scan_result = view.scan_descriptors(|database, record| {
        let Descriptor { header, contents, .. } = Descriptor::decode_record(record)?;
        sizes.extend(header.is_active().then_some((database, contents.size_bytes, contents.feed_bytes)));
        Ok(ControlFlow::Continue(()))
    });
    scan_result.map_err(convert_blocking_error)?;
    Ok(sizes)
}

/// Returns each database of `shard` with its `request_bytes`, and the size of the stored records that count toward it.
pub fn list_request_sizes(
    shard: ShardId,
    snapshot: &dyn StoreSnapshot,
) -> Result<Vec<(DatabaseId, u64, u64)>, StorageError> {
    let build_view =
        |database| StoreView { snapshot, key_space: KeySpace { shard, database }, mode: ReadMode::Blocking };
    let mut databases = Vec::new();
    let scan_result = build_view(DatabaseId(0)).scan_descriptors(|database, record| {
        databases.push((database, Descriptor::decode_record(record)?));
        Ok(ControlFlow::Continue(()))
    });
    scan_result.map_err(convert_blocking_error)?;
    // The descriptor of an unfinished import does not describe its records yet.
    databases.retain(|(_, descriptor)| descriptor.header.get_forwarding().is_none());
    let measure_records = |(database, descriptor): (DatabaseId, Descriptor)| {
        let (records, mut stored_bytes) = (descriptor.contents.timed_records, 0);
        build_view(database).scan_section(
            Section::TimedRequests,
            &[],
            None,
            Direction::Forward,
            |suffix, value| {
                if decode_first_sequence(suffix)? > records.uncounted_sequence {
                    stored_bytes += measure_timed_value(value.len());
                }
                Ok(ControlFlow::Continue(()))
            },
        )?;
        Ok((database, records.size_bytes, stored_bytes))
    };
    databases.into_iter().map(measure_records).collect::<Result<_, _>>().map_err(convert_blocking_error)
}
