//! Tells a torn tail of RocksDB's `MANIFEST` from corruption, before RocksDB reads the file.
//!
//! RocksDB cannot: it reports an unsynced record that ends in zeros as corruption, and takes a synced record with a damaged
//! length for the end of the file, after which it deletes the table files of all later records. A damaged record type makes it loop.
//!
//! So each sync of `MANIFEST-N` also stores its length in `N.synced`, before RocksDB acts on the new records. An invalid
//! record below that length is corruption, and any other is a torn tail.

use std::ffi::{CStr, OsStr, c_char, c_int};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use kuroshio_storage::{StorageError, retry_on_full_disk};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::file_format::{CHECKSUM_TYPE, TABLE_FORMAT_VERSION};

const MANIFEST_PREFIX: &str = "MANIFEST-";
const LENGTH_FILE_SUFFIX: &str = ".synced";
/// No record crosses a multiple of this offset.
const BLOCK_BYTES: usize = 32 << 10;
/// The checksum (4 bytes) of the type and the payload, the payload's length (2), and the type (1).
const HEADER_BYTES: usize = 7;
const SECTOR_BYTES: usize = 512;
/// Makes a length file valid only for programs that write the same table format.
const LENGTH_SEED: u64 = (TABLE_FORMAT_VERSION as u64) << 8 | CHECKSUM_TYPE as u64;

fn get_length_path(manifest_path: &Path) -> PathBuf {
    let name = manifest_path.file_name().unwrap_or_default().to_string_lossy();
    manifest_path.with_file_name([name.trim_start_matches(MANIFEST_PREFIX), LENGTH_FILE_SUFFIX].concat())
}

fn encode_length(size_bytes: u64) -> Vec<u8> {
    [size_bytes, xxh3_64_with_seed(&size_bytes.to_le_bytes(), LENGTH_SEED)].map(u64::to_le_bytes).concat()
}

fn decode_length(content: Vec<u8>) -> Option<u64> {
    Some(u64::from_le_bytes(*content.first_chunk()?))
        .filter(|&size_bytes| encode_length(size_bytes) == content)
}

/// Removes the length files in `directory` whose manifest no longer exists.
fn remove_obsolete_lengths(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        if let Some(number) = name.to_string_lossy().strip_suffix(LENGTH_FILE_SUFFIX)
            && !directory.join([MANIFEST_PREFIX, number].concat()).try_exists()?
        {
            fs::remove_file(directory.join(&name))?;
        }
    }
    Ok(())
}

/// RocksDB syncs the directory before it appends to a new manifest, which makes the name of a new length file durable.
fn store_synced_length(manifest_path: &Path) -> io::Result<()> {
    let path = get_length_path(manifest_path);
    let file = retry_on_full_disk(|| File::options().write(true).create(true).truncate(false).open(&path))?;
    if file.metadata()?.len() == 0 {
        manifest_path.parent().map_or(Ok(()), remove_obsolete_lengths)?;
    }
    let content = encode_length(manifest_path.metadata()?.len());
    retry_on_full_disk(|| file.write_all_at(&content, 0))?;
    file.sync_data()
}

/// Stores the length of the manifest at `path`, which RocksDB has just synced. Returns 0 or an error number.
///
/// # Safety
/// `path` must be a valid C string.
pub(crate) unsafe extern "C" fn handle_manifest_sync(path: *const c_char) -> c_int {
    // SAFETY: the caller guarantees it.
    let path = OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes());
    store_synced_length(path.as_ref()).err().map_or(0, |error| error.raw_os_error().unwrap_or(libc::EIO))
}

/// The bytes of a manifest from the start of a record to the end of its block.
struct Record<'a> {
    checksum: u32,
    payload_bytes: usize,
    /// The type, the payload and whatever follows them.
    body: &'a [u8],
}

impl<'a> Record<'a> {
    /// Returns `None` if the block ends within the header.
    fn parse_header(content: &'a [u8], offset: usize) -> Option<Self> {
        const CHECKSUM_MASK: u32 = 0xa282_ead8;
        let bytes = content.get(offset..content.len().min((offset + 1).next_multiple_of(BLOCK_BYTES)))?;
        let &[checksum @ .., low_byte, high_byte, _] = bytes.first_chunk::<HEADER_BYTES>()?;
        Some(Self {
            checksum: u32::from_le_bytes(checksum).wrapping_sub(CHECKSUM_MASK).rotate_left(15),
            payload_bytes: u16::from_le_bytes([low_byte, high_byte]).into(),
            body: &bytes[HEADER_BYTES - 1..],
        })
    }

    fn is_valid(&self) -> bool {
        self.body.get(..=self.payload_bytes).is_some_and(|bytes| crc32c::crc32c(bytes) == self.checksum)
    }

    /// Returns whether the checksum matches a payload of any length.
    fn has_valid_prefix(&self) -> bool {
        let mut checksum = 0;
        self.body.iter().any(|&byte| {
            checksum = crc32c::crc32c_append(checksum, &[byte]);
            checksum == self.checksum
        })
    }
}

/// Returns the offset of the first invalid record, or the length of `content`.
fn measure_valid_bytes(content: &[u8]) -> usize {
    let mut offset = 0;
    while let Some(record) = Record::parse_header(content, offset).filter(Record::is_valid) {
        offset += HEADER_BYTES + record.payload_bytes;
        if BLOCK_BYTES - offset % BLOCK_BYTES < HEADER_BYTES {
            offset = offset.next_multiple_of(BLOCK_BYTES);
        }
    }
    offset.min(content.len())
}

/// Judges the invalid record at `offset` of a manifest without a length file, as earlier versions wrote it. The record is
/// torn if its end is absent or in sectors of zeros, unless there is evidence that its length field is damaged.
fn is_record_torn(content: &[u8], offset: usize) -> bool {
    let Some(last_index) = content[offset..].iter().rposition(|&byte| byte != 0) else { return true };
    let Some(record) = Record::parse_header(content, offset) else { return true };
    let written_bytes = content.len().min((offset + last_index + 1).next_multiple_of(SECTOR_BYTES));
    let mut later_records =
        (offset + 1..content.len()).filter_map(|start| Record::parse_header(content, start));
    offset + HEADER_BYTES + record.payload_bytes > written_bytes
        && !record.has_valid_prefix()
        && !later_records.any(|record| record.is_valid())
}

fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>, StorageError> {
    match fs::read(path) {
        Ok(content) => Ok(Some(content)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(StorageError::Io(format!("cannot read {}: {error}", path.display()))),
    }
}

fn parse_manifest_name(current_content: &[u8]) -> Option<&str> {
    let name = str::from_utf8(current_content).ok()?.strip_suffix('\n')?;
    name.strip_prefix(MANIFEST_PREFIX)?.parse::<u64>().ok().map(|_| name)
}

fn read_synced_length(manifest_path: &Path) -> Result<Option<u64>, StorageError> {
    Ok(read_optional_file(&get_length_path(manifest_path))?.and_then(decode_length))
}

/// Returns the path of the manifest that `CURRENT` in `directory` names, if it exists and is well-formed.
fn find_manifest(directory: &Path) -> Result<Option<PathBuf>, StorageError> {
    let content = read_optional_file(&directory.join("CURRENT"))?.unwrap_or_default();
    Ok(parse_manifest_name(&content).map(|name| directory.join(name)))
}

/// Returns whether the last program that opened the store is known to write the same table format as this one.
pub(crate) fn has_known_writer(directory: &Path) -> Result<bool, StorageError> {
    Ok(find_manifest(directory)?.map_or(Ok(None), |path| read_synced_length(&path))?.is_some())
}

/// Verifies the manifest that `CURRENT` in `directory` names, and truncates its torn tail. After corruption it changes nothing.
pub(crate) fn recover_manifest(directory: &Path) -> Result<(), StorageError> {
    let report_corruption =
        |path: &Path, cause: &str| StorageError::Corruption(format!("{} {cause}", path.display()));
    let path = find_manifest(directory)?
        .ok_or_else(|| report_corruption(directory, "has a CURRENT file that names no manifest"))?;
    let content = read_optional_file(&path)?
        .ok_or_else(|| report_corruption(&path, "is missing, but CURRENT names it"))?;

    let valid_bytes = measure_valid_bytes(&content);
    let is_intact = match read_synced_length(&path)? {
        Some(synced_bytes) => valid_bytes as u64 >= synced_bytes,
        None => valid_bytes > 0 && is_record_torn(&content, valid_bytes),
    };
    if !is_intact {
        return Err(report_corruption(
            &path,
            &format!("has a damaged or missing record at offset {valid_bytes}"),
        ));
    }
    if valid_bytes < content.len() {
        tracing::info!(path = %path.display(), valid_bytes, "removing the torn tail of the state store's manifest");
        (File::options().write(true).open(&path))
            .and_then(|file| file.set_len(valid_bytes as u64))
            .map_err(|error| StorageError::Io(format!("cannot truncate {}: {error}", path.display())))?;
    }
    Ok(())
}
