//! The format of the files that the store writes, and the check of a directory before RocksDB opens it.
//!
//! RocksDB reports a table file of a newer format as corruption, and only when it first reads that file. After a
//! downgrade every replica has such files, so taking them for corruption would discard all copies of the data.
//! If this format's program was the last to open the store, no downgrade has happened, and an unknown footer is damaged.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use kuroshio_storage::StorageError;
use rocksdb::ChecksumType;
use xxhash_rust::xxh3::xxh3_64;

use crate::manifest::has_known_writer;

/// RocksDB's `format_version` of block-based tables. Raising it prevents a downgrade.
pub(crate) const TABLE_FORMAT_VERSION: u32 = 7;
pub(crate) const CHECKSUM_TYPE: ChecksumType = ChecksumType::XXH3;

const FOOTER_BYTES: usize = 53;
const CHECKSUM_OFFSET: usize = 5;
const CONTEXT_OFFSET: usize = 9;
const VERSION_OFFSET: usize = 41;
const TABLE_MAGIC_NUMBER: u64 = 0x88e2_41b7_85f4_cff7;

/// The end of a table file. It begins with the checksum type, and ends with the version and the magic number.
#[derive(Clone, Copy)]
struct Footer {
    bytes: [u8; FOOTER_BYTES],
    file_offset: u64,
}

impl Footer {
    /// Returns `None` for an unfinished or damaged file, which RocksDB removes or reports.
    fn read_file(path: &Path) -> io::Result<Option<Self>> {
        let (file, mut bytes) = (File::open(path)?, [0; FOOTER_BYTES]);
        let Some(file_offset) = file.metadata()?.len().checked_sub(FOOTER_BYTES as u64) else {
            return Ok(None);
        };
        file.read_exact_at(&mut bytes, file_offset)?;
        Ok(bytes.ends_with(&TABLE_MAGIC_NUMBER.to_le_bytes()).then_some(Self { bytes, file_offset }))
    }

    fn get_word(&self, offset: usize) -> u32 {
        u32::from_le_bytes(self.bytes[offset..].as_chunks().0[0])
    }

    fn describe_unknown_field(&self) -> Option<String> {
        let fields = [
            ("table format_version", self.get_word(VERSION_OFFSET), TABLE_FORMAT_VERSION),
            ("checksum type", self.bytes[0].into(), CHECKSUM_TYPE as u32),
        ];
        let (name, value, limit) = fields.into_iter().find(|(_, value, limit)| value > limit)?;
        Some(format!("{name} {value}, expected at most {limit}"))
    }

    /// Verifies the XXH3 checksum, which covers the footer without its checksum field, and the footer's position.
    fn has_valid_checksum(mut self) -> bool {
        const LAST_BYTE_FACTOR: u32 = 0x6b90_83d9;
        let expected = self.get_word(CHECKSUM_OFFSET);
        self.bytes[CHECKSUM_OFFSET..CONTEXT_OFFSET].fill(0);
        let [prefix @ .., last_byte] = self.bytes;
        let hash = xxh3_64(&prefix) as u32 ^ u32::from(last_byte).wrapping_mul(LAST_BYTE_FACTOR);
        let position = (self.file_offset as u32).wrapping_add((self.file_offset >> 32) as u32);
        hash.wrapping_add(self.get_word(CONTEXT_OFFSET) ^ position) == expected
    }

    /// Returns whether inverting one bit gives a valid footer of a known format, which proves corruption.
    fn has_flipped_bit(self) -> bool {
        (0..8 * FOOTER_BYTES).any(|bit_index| {
            let mut original = self;
            original.bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            original.describe_unknown_field().is_none() && original.has_valid_checksum()
        })
    }
}

fn find_newer_table_format(path: &Path) -> io::Result<Option<String>> {
    let footer = Footer::read_file(path)?;
    Ok(footer.and_then(|footer| footer.describe_unknown_field().filter(|_| !footer.has_flipped_bit())))
}

/// Refuses a directory with a table file of a newer format, or with table files but no `CURRENT` file, which RocksDB
/// would take for a new database. Returns whether the directory holds a database. It changes nothing.
pub(crate) fn check_directory(directory: &Path) -> Result<bool, StorageError> {
    let describe_error =
        |path: &Path, error| StorageError::Io(format!("cannot read {}: {error}", path.display()));
    let may_be_newer = !has_known_writer(directory)?;
    let (mut has_table_file, mut has_current_file) = (false, false);
    for entry in fs::read_dir(directory).map_err(|error| describe_error(directory, error))? {
        let path = entry.map_err(|error| describe_error(directory, error))?.path();
        if path.ends_with("CURRENT") {
            has_current_file = true;
        } else if path.extension() == Some("sst".as_ref()) {
            has_table_file = true;
            if may_be_newer
                && let Some(field) =
                    find_newer_table_format(&path).map_err(|error| describe_error(&path, error))?
            {
                return Err(StorageError::UnsupportedFormat(format!("{} has {field}", path.display())));
            }
        }
    }
    if has_table_file && !has_current_file {
        let message = format!("{} has table files but no CURRENT file", directory.display());
        return Err(StorageError::Corruption(message));
    }
    Ok(has_current_file)
}
