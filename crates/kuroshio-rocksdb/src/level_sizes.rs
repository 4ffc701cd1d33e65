//! The sizes of memtables, files and levels. They keep a compaction within about a twentieth of the disk.

use kuroshio_storage::Table;

const MAX_MEMTABLE_BYTES: u64 = 64 << 20;
const COMPACTION_DISK_DIVISOR: u64 = 20;
const MIN_LEVEL_BYTES: u64 = 64 << 20;
const MIN_LEVEL_ZERO_FILE_COUNT: u64 = 2;
/// Each compaction of level 0 rewrites the whole base level, because flushes span all keys.
const MAX_LEVEL_ZERO_FILE_COUNT: u64 = 16;
const COLLECTION_DISK_DIVISOR: u64 = 32;
const MAX_COLLECTION_BYTES: u64 = 1 << 30;
const BASE_LEVEL_FILE_COUNT: u64 = 16;

/// The shape of the tables with leveled compaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct LevelSizes {
    /// Larger memtables make each insertion slower, and each flush longer.
    pub memtable_bytes: u64,
    /// The number of files at which level 0 is compacted.
    level_zero_file_count: u64,
    disk_bytes: u64,
}

impl LevelSizes {
    pub fn new(memory_bytes: u64, disk_bytes: u64) -> Self {
        let memtable_bytes = MAX_MEMTABLE_BYTES.min(memory_bytes / 6);
        let level_bytes = MIN_LEVEL_BYTES.max(disk_bytes / COMPACTION_DISK_DIVISOR / 2);
        let file_count =
            (level_bytes / memtable_bytes).clamp(MIN_LEVEL_ZERO_FILE_COUNT, MAX_LEVEL_ZERO_FILE_COUNT);
        Self { memtable_bytes, level_zero_file_count: file_count, disk_bytes }
    }

    /// Returns the number of files in level 0 of `table`, or of its sorted runs, that starts a compaction.
    pub fn get_trigger_count(self, table: Table) -> u64 {
        match table {
            Table::Replica | Table::Metadata | Table::Data => self.level_zero_file_count,
            Table::Requests => 12,
            // Every read of the history's index seeks in each sorted run, and the index is small.
            Table::History => 6,
        }
    }

    /// Returns the size of level 0 at its compaction, which is also that of the base level.
    pub fn get_level_bytes(self) -> u64 {
        self.level_zero_file_count * self.memtable_bytes
    }

    /// Returns the size of a file of the base level.
    pub fn get_file_bytes(self) -> u64 {
        (self.get_level_bytes() / BASE_LEVEL_FILE_COUNT).max(MIN_LEVEL_BYTES / BASE_LEVEL_FILE_COUNT)
    }

    /// Returns the size of the blobs that one collection may rewrite, however few the store has.
    pub fn get_collection_bytes(self) -> u64 {
        (self.disk_bytes / COLLECTION_DISK_DIVISOR).clamp(MIN_LEVEL_BYTES, MAX_COLLECTION_BYTES)
    }

    /// Returns the most that a compaction reads while level 0 has no backlog. One of level 0 also reads the base level, and
    /// RocksDB expands the input of any other to twice its `max_compaction_bytes`.
    pub fn get_max_input_bytes(self) -> u64 {
        2 * self.get_level_bytes().max(MIN_LEVEL_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compaction_fits_a_twentieth_of_all_but_the_smallest_disks() {
        let compute_input_mib =
            |disk_gib: u64| LevelSizes::new(1 << 30, disk_gib << 30).get_max_input_bytes() >> 20;
        assert_eq!([1, 5, 25, 1000].map(compute_input_mib), [256, 256, 1280, 2048]);
    }
}
