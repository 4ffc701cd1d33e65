//! The names of the log's files, and the manifest, which states the format version and the first segment.
//!
//! The manifest consists of little-endian 64-bit words: the version, the salt, the first segment, and a
//! checksum. Every version must begin with the version and end with the checksum.

use xxhash_rust::xxh3::xxh3_64;

use crate::{FileSystem, StorageError};

const FORMAT_VERSION: u64 = 1;
pub(super) const MANIFEST_NAME: &str = "manifest";
pub(super) const TEMPORARY_MANIFEST_NAME: &str = "manifest.tmp";

pub(super) fn format_segment_name(segment: u64) -> String {
    format!("{segment:016}.log")
}

pub(super) fn parse_segment_name(name: &str) -> Option<u64> {
    name.strip_suffix(".log")?.parse().ok().filter(|&segment| format_segment_name(segment) == name)
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Manifest {
    pub salt: u64,
    /// The segment at which recovery starts. Lower segments are obsolete.
    pub first_segment: u64,
}

impl Manifest {
    pub fn read_file(file_system: &dyn FileSystem) -> Result<Self, StorageError> {
        let content = file_system.open_file(MANIFEST_NAME)?.read_content()?;
        let (body, _) = (content.split_last_chunk())
            .filter(|(body, checksum)| xxh3_64(body).to_le_bytes() == **checksum)
            .ok_or_else(|| StorageError::Corruption("the log manifest fails its checksum".into()))?;
        let words: Vec<_> = body.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)).collect();
        match words[..] {
            [FORMAT_VERSION, salt, first_segment] => Ok(Self { salt, first_segment }),
            _ => Err(StorageError::UnsupportedFormat(format!(
                "the log has format version {}, expected {FORMAT_VERSION}",
                words.first().unwrap_or(&0)
            ))),
        }
    }

    /// Replaces the manifest atomically and durably.
    pub fn write_file(self, file_system: &dyn FileSystem) -> Result<(), StorageError> {
        let mut content = [FORMAT_VERSION, self.salt, self.first_segment].map(u64::to_le_bytes).concat();
        content.extend(xxh3_64(&content).to_le_bytes());
        let file = file_system.create_file(TEMPORARY_MANIFEST_NAME)?;
        file.write_range(0, &content)?;
        file.sync_data()?;
        file_system.rename_file(TEMPORARY_MANIFEST_NAME, MANIFEST_NAME)?;
        file_system.sync_directory()
    }
}
