//! Turns committed entries into store writes, on every replica.
//!
//! An entry counts only if Raft committed it in the term in which it was evaluated, and a batch only directly
//! after its predecessor. The writes of a run of entries are borrowed from the entry bytes, sorted, and
//! folded to the last write of each key.

use bumpalo::Bump;
use bytes::Bytes;
use foldhash::HashMap;
use kuroshio_proto::{DatabaseId, ShardId, codec, prefetch_memory};
use kuroshio_storage::{ReadMode, StorageError, StoreSnapshot, Table, WriteBatch};

use crate::export::build_log_suffix;
use crate::format::buffers::{MARKER, Slot};
use crate::format::descriptor::Descriptor;
use crate::format::entry::{
    BatchKind, BatchRecord, DatabasePosition, RecordWrite, decode_entry, iter_writes,
};
use crate::format::feed_record::FeedRecordReader;
use crate::format::layout::convert_blocking_error;
use crate::format::layout::{KEY_PREFIX_BYTES, KeySpace, Section, StoreView, join_suffix, split_suffix};
use crate::history_writes::HistoryWrites;
use crate::write_set::WriteSet;

const MAX_CACHED_POSITION_COUNT: usize = 100_000;
/// The number of writes by which loading runs ahead of copying. In key order, writes are scattered over all entries.
const PREFETCH_DISTANCE: usize = 8;

/// Applies the entries of one shard, in log order.
#[derive(Debug)]
pub struct Applier {
    shard: ShardId,
    /// Saves a descriptor read per database and run.
    positions: HashMap<DatabaseId, DatabasePosition>,
}

impl Applier {
    /// Starts at whatever state the store holds. Replace the applier if anything else writes to the shard.
    pub fn new(shard: ShardId) -> Self {
        Self { shard, positions: HashMap::default() }
    }

    /// Adds the effects of `entries`, each with its Raft term, to `write_batch`. `snapshot` must include the
    /// write batches of all earlier calls.
    ///
    /// Fails if an entry is malformed, or if a batch of the entry's own term does not follow its predecessor:
    /// the leader has released that batch's outcomes, so skipping it would lose them.
    pub fn build_write_batch(
        &mut self,
        snapshot: &dyn StoreSnapshot,
        entries: &[(u64, Bytes)],
        write_batch: &mut WriteBatch,
    ) -> Result<(), StorageError> {
        if self.positions.len() > MAX_CACHED_POSITION_COUNT {
            self.positions.clear();
        }
        let arena = Bump::new();
        let (mut writes, mut history) = (WriteSet::default(), HistoryWrites::default());
        for (raft_term, entry) in entries {
            let (evaluation_term, batches) = decode_entry(entry)?;
            if evaluation_term != *raft_term {
                continue;
            }
            for batch in batches {
                let batch = batch?;
                let key_space = KeySpace { shard: self.shard, database: batch.database };
                let descriptor = Descriptor::decode_record(batch.descriptor)?;
                let view = StoreView { snapshot, key_space, mode: ReadMode::Blocking };
                self.advance_position(view, &batch, DatabasePosition::from(&descriptor))?;
                if batch.kind != BatchKind::Ordinary {
                    clear_sections(key_space, batch.kind, &mut writes, &mut history, write_batch);
                }
                if descriptor.header.has_move_log() {
                    let suffix = build_log_suffix(descriptor.batch_count, batch.kind == BatchKind::Deletion);
                    let key = key_space.build_key(Section::MoveLog, &suffix);
                    history.drain_writes(write_batch);
                    write_batch.put_key(Section::MoveLog.get_table(), &key, batch.writes);
                }
                writes.push_write(batch.database, (Section::Descriptor, &[], Some(batch.descriptor)));
                let implies_rows = batch.kind != BatchKind::SnapshotPage;
                visit_writes(batch.writes, implies_rows, &arena, |write| match write.0.get_table() {
                    Table::History => history.push_write(key_space, write, batch.predecessor.sequence),
                    _ => writes.push_write(batch.database, write),
                })?;
            }
        }

        let writes: Vec<_> = writes.into_sorted_writes().collect();
        let measure_write = |(_, (_, suffix, value)): &(_, RecordWrite<'_>)| {
            KEY_PREFIX_BYTES + suffix.len() + value.map_or(0, <[u8]>::len)
        };
        write_batch.reserve_capacity(
            writes.len() + history.count_operations(),
            writes.iter().map(measure_write).sum::<usize>() + history.estimate_size_bytes(),
        );
        history.drain_writes(write_batch);
        for (index, &(database, (section, suffix, value))) in writes.iter().enumerate() {
            if let Some((_, (_, later_suffix, later_value))) = writes.get(index + PREFETCH_DISTANCE) {
                prefetch_memory(*later_suffix);
                prefetch_memory(later_value.unwrap_or_default());
            }
            let key = KeySpace { shard: self.shard, database }.build_key(section, suffix);
            match value {
                Some(value) => write_batch.put_key(section.get_table(), &key, value),
                None => write_batch.delete_key(section.get_table(), &key),
            }
        }
        Ok(())
    }

    fn advance_position(
        &mut self,
        view: StoreView<'_>,
        batch: &BatchRecord<'_>,
        next_position: DatabasePosition,
    ) -> Result<(), StorageError> {
        let position = match self.positions.insert(batch.database, next_position) {
            Some(position) => position,
            None => DatabasePosition::from(&Descriptor::load_record(view).map_err(convert_blocking_error)?),
        };
        if position != batch.predecessor {
            return Err(StorageError::Corruption(format!(
                "a batch of database {} on shard {} follows {:?}, expected {position:?}",
                batch.database.0, self.shard, batch.predecessor
            )));
        }
        Ok(())
    }
}

/// Empties the sections that `kind` clears. Range deletions slow the store, so each table gets only one: no other section
/// of a tenant lies between those of one kind.
fn clear_sections(
    key_space: KeySpace,
    kind: BatchKind,
    writes: &mut WriteSet<'_>,
    history: &mut HistoryWrites<'_>,
    write_batch: &mut WriteBatch,
) {
    for table in Table::ALL {
        let sections = kind.iter_cleared_sections().filter(|section| section.get_table() == table);
        if table == Table::History {
            sections.for_each(|section| history.remove_section(key_space, section));
        } else if let Some((first, last)) = sections.clone().min().zip(sections.max()) {
            writes.remove_sections(key_space.database, table, first..=last);
            write_batch.delete_range(table, &key_space.build_key(first, &[]), &key_space.build_end_key(last));
        }
    }
}

/// Visits the encoded `writes`, and with `implies_rows` also the row writes of their feed records. Each
/// `DeadlineRemoval` is visited as a write of `Deadlines`, whose suffix is in `arena`. After a `BufferSlot`, the writes of
/// the partitioned sections are visited as those of that buffer.
pub fn visit_writes<'a>(
    writes: &'a [u8],
    implies_rows: bool,
    arena: &'a Bump,
    mut visitor: impl FnMut(RecordWrite<'a>),
) -> Result<(), StorageError> {
    let (mut feed_record, mut row_keys) = (&[][..], Vec::new());
    let mut active_slot: Option<Slot> = None;
    for write in iter_writes(writes) {
        let write = write?;
        if let (Section::BufferSlot, suffix, _) = write {
            let slot = codec::decode(suffix);
            active_slot = Some(slot.map_err(|error| {
                StorageError::UnsupportedFormat(format!("cannot decode the slot {suffix:?}: {error}"))
            })?);
            continue;
        }
        let mut push_write = |write @ (section, suffix, value): RecordWrite<'a>| match active_slot
            .and_then(|slot| slot.map_section(section))
        {
            Some(stored_section) => visitor((stored_section, suffix, Some(value.unwrap_or(MARKER)))),
            None => visitor(write),
        };
        if let (Section::DeadlineRemoval, suffix, _) = write {
            if row_keys.is_empty() {
                visit_row_writes(feed_record, |key, _| row_keys.push(key))?;
            }
            let (deadline_ms, index_bytes) = split_suffix(suffix)?;
            let index = split_suffix(index_bytes)?.0 as usize;
            let key = row_keys.get(index).ok_or_else(|| {
                StorageError::Corruption(format!(
                    "a deadline removal has index {index}, expected less than {}",
                    row_keys.len()
                ))
            })?;
            push_write((Section::Deadlines, arena.alloc_slice_copy(&join_suffix(deadline_ms, key)), None));
            continue;
        }
        push_write(write);
        if implies_rows && let (Section::Feed, _, Some(record)) = write {
            feed_record = record;
            row_keys.clear();
            visit_row_writes(record, |key, row| push_write((Section::Rows, key, row)))?;
        }
    }
    Ok(())
}

fn visit_row_writes<'a>(
    feed_record: &'a [u8],
    mut visitor: impl FnMut(&'a [u8], Option<&'a [u8]>),
) -> Result<(), StorageError> {
    let mut reader = FeedRecordReader::new(feed_record)?;
    while reader.peek_versionstamp().is_some() {
        reader.read_event(|key, row| {
            visitor(key, row);
            Ok(())
        })?;
    }
    Ok(())
}
