//! The file that makes a program refuse the data directory of a later cluster version.
//!
//! It is separate from the copy of the catalog, which an earlier program cannot decode and would discard. It outlasts a
//! quarantine of the content.

use anyhow::Result;
use kuroshio_catalog::VersionRecord;
use kuroshio_proto::codec;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{DataDirectory, is_access_error, quarantine_unreadable_file};
use crate::files::{read_json_file, write_json_file};

const VERSION_FILE: &str = "cluster-version.json";

#[derive(PartialEq, Serialize, Deserialize)]
struct VersionFile {
    cluster_id: String,
    record: VersionRecord,
    checksum: u32,
}

impl DataDirectory {
    fn build_version_file(&self, record: VersionRecord) -> VersionFile {
        let checksum = xxh3_64(&codec::encode(&record)) as u32;
        VersionFile { cluster_id: self.identity.owner.cluster_id.clone(), record, checksum }
    }

    /// Ignores a file that is damaged or from another cluster. The node writes it again from the catalog.
    pub(super) fn load_version_record(&mut self) -> Result<()> {
        let path = self.path.join(VERSION_FILE);
        quarantine_unreadable_file(&path)?;
        *self.version_record.get_mut() = match read_json_file::<VersionFile>(&path) {
            Ok(file) if file == self.build_version_file(file.record) => Some(file.record),
            Err(error) if is_access_error(&error) => return Err(error),
            _ => None,
        };
        Ok(())
    }

    pub(crate) fn get_version_record(&self) -> Option<VersionRecord> {
        *self.version_record.lock()
    }

    pub(crate) fn write_version_record(&self, record: VersionRecord) -> Result<()> {
        write_json_file(&self.path.join(VERSION_FILE), &self.build_version_file(record))?;
        *self.version_record.lock() = Some(record);
        Ok(())
    }
}
