//! The cluster version, and a node's part in changing it. [`crate::finalization`] has the operator's part.
//!
//! The catalog holds one [`VersionRecord`]. A node stores each revision of it in its data directory, and only then reports
//! the revision and its program's version to its region. A program does not start on a directory whose record requires a
//! later one. So the report of a revision that requires a version proves that the node will not be downgraded below it.

use std::io;

use futures::StreamExt;
use kuroshio_proto::{Key, KeyPart, NodeId, ProtocolVersion, Unknown, UnknownReason};
use serde::{Deserialize, Serialize};

use crate::Catalog;

/// The state of the cluster version. Programs of all versions decode it, so its fields never change.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRecord {
    /// The cluster version. It never decreases.
    pub active: ProtocolVersion,
    /// The lowest version of a program that may start. It exceeds `active` during a finalization.
    pub required: ProtocolVersion,
    /// Increases with each write. It is a Unix time in milliseconds, so it does not repeat after the catalog has resumed
    /// from old disks, and it is 0 before the first finalization.
    pub revision: u64,
}

/// The reason that a program must not run in a cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message explains its variant")]
pub enum UnsupportedVersion {
    #[error(
        "cluster version {active} is finalized, and this program has protocol version {program}, expected at least \
         {active}; a downgrade is no longer possible, so install the later program"
    )]
    Finalized { program: ProtocolVersion, active: ProtocolVersion },
    #[error(
        "the finalization of cluster version {required} has begun, and this program has protocol version {program}, \
         expected at least {required}; start the later program, which permits a downgrade again if the finalization has failed"
    )]
    Finalizing { program: ProtocolVersion, required: ProtocolVersion },
    #[error(
        "the cluster version is {active}, expected at least {} for this program of protocol version {program}; either run \
         release a86b05b0 on every node and then `kuroshio cluster finalize`, or stop every node of the cluster and run \
         `kuroshio migrate --config FILE` for each",
        program.get_oldest_supported()
    )]
    Skipped { program: ProtocolVersion, active: ProtocolVersion },
}

impl VersionRecord {
    /// Returns the record of a cluster that is founded with `version`.
    pub fn from_founding_version(version: ProtocolVersion) -> Self {
        Self { active: version, required: version, revision: 0 }
    }

    /// Fails unless a program of version `program` may start on a data directory with this record.
    pub fn require_support(self, program: ProtocolVersion) -> Result<(), UnsupportedVersion> {
        let Self { active, required, .. } = self;
        if active > program {
            Err(UnsupportedVersion::Finalized { program, active })
        } else if required > program {
            Err(UnsupportedVersion::Finalizing { program, required })
        } else if active < program.get_oldest_supported() {
            Err(UnsupportedVersion::Skipped { program, active })
        } else {
            Ok(())
        }
    }

    /// Returns what a program of version `program` stores in place of `stored`, given this record from its copy of the
    /// catalog. That copy may be older than `stored`.
    fn merge_stored(self, stored: Option<Self>, program: ProtocolVersion) -> Self {
        let stored = stored.unwrap_or_default();
        let active = self.active.max(stored.active);
        // An earlier program makes the finalization fail, and must remain able to start.
        let mut required = self.required.min(program).max(active);
        if self.revision < stored.revision {
            required = required.max(stored.required);
        }
        Self { active, required, revision: self.revision.max(stored.revision) }
    }
}

/// A node's statement that a program has stored a revision.
pub(crate) struct VersionReport {
    pub(crate) revision: u64,
    pub(crate) program: ProtocolVersion,
}

impl VersionReport {
    pub(crate) fn build_key(node: NodeId) -> Key {
        Key::from_parts(&["version".into(), KeyPart::Bytes(node.0.to_be_bytes().into())])
    }

    pub(crate) fn decode_counter(counter: u64) -> Self {
        Self { revision: counter >> u16::BITS, program: ProtocolVersion(counter as u16) }
    }

    fn encode_counter(&self) -> u64 {
        self.revision << u16::BITS | u64::from(self.program.0)
    }
}

impl Catalog {
    /// Returns a version that every node supports from now on. It gates each message and format of a later one than
    /// [`ProtocolVersion::V8`].
    pub fn get_cluster_version(&self) -> ProtocolVersion {
        self.get_topology().cluster_version.active
    }

    /// Refuses a client's operation that needs `version`. Another gateway may accept it, so the refusal is not final.
    #[inline]
    pub fn require_cluster_version(&self, version: ProtocolVersion) -> Result<(), Unknown> {
        if version == ProtocolVersion::FIRST || version <= self.get_cluster_version() {
            return Ok(());
        }
        let message = format!(
            "the operation needs cluster version {version}, which `kuroshio cluster finalize` has not enabled yet"
        );
        Err(Unknown::new(UnknownReason::Unavailable, message))
    }

    /// Stores and reports each revision for a program of version `program`, and returns once that must stop. `stored` is
    /// the record in the data directory, which `store_record` replaces atomically and durably. If that record is ahead of an
    /// unsupported cluster version, the call first waits for the [migration](crate::migration).
    pub async fn follow_cluster_version<F: Future<Output = io::Result<()>>>(
        &self,
        program: ProtocolVersion,
        mut stored: Option<VersionRecord>,
        store_record: impl Fn(VersionRecord) -> F,
    ) -> UnsupportedVersion {
        self.wait_for_version(0).await;
        if stored.is_some_and(|record| record.active == program) {
            self.migrate_cluster(program).await;
        }
        let (mut topologies, mut reported_revision, mut has_failed_write) =
            (self.subscribe_topology(), 0, false);
        loop {
            topologies.next().await;
            for attempt_index in 0.. {
                let copied = self.get_topology().cluster_version;
                let record = copied.merge_stored(stored, program);
                // A failed write may have replaced the file.
                if stored.replace(record) != Some(record) || has_failed_write {
                    let result = store_record(record).await;
                    if let (Err(error), false) = (&result, has_failed_write) {
                        tracing::warn!(%error, "cannot store the cluster version");
                    }
                    has_failed_write = result.is_err();
                }
                if let Err(error) = record.require_support(program) {
                    return error;
                }
                let report = VersionReport { revision: copied.revision, program };
                let counter = (VersionReport::build_key(self.node), report.encode_counter());
                if !has_failed_write
                    && (copied.revision == reported_revision
                        || self.raise_regional_counters([counter]).await.is_ok())
                {
                    reported_revision = copied.revision;
                    break;
                }
                self.client.sleep_backoff(attempt_index).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_record((active, required, revision): (u16, u16, u64)) -> VersionRecord {
        VersionRecord { active: ProtocolVersion(active), required: ProtocolVersion(required), revision }
    }

    #[test]
    fn only_a_later_revision_lowers_the_required_version() {
        for (stored, copied, program, expected) in [
            ((7, 7, 1), (7, 8, 2), 8, (7, 8, 2)),
            ((7, 7, 1), (7, 8, 2), 7, (7, 7, 2)),
            ((7, 7, 2), (7, 8, 2), 8, (7, 8, 2)),
            ((7, 8, 2), (7, 7, 1), 8, (7, 8, 2)),
            ((7, 8, 2), (7, 7, 3), 8, (7, 7, 3)),
            ((8, 8, 3), (7, 7, 4), 8, (8, 8, 4)),
            ((7, 7, 0), (8, 8, 3), 7, (8, 8, 3)),
        ] {
            let merged =
                build_record(copied).merge_stored(Some(build_record(stored)), ProtocolVersion(program));
            assert_eq!(
                merged,
                build_record(expected),
                "stored {stored:?}, copied {copied:?}, program {program}"
            );
        }
    }

    #[test]
    fn program_supports_two_consecutive_cluster_versions() {
        for (record, expected) in [((7, 7, 1), vec![7, 8]), ((7, 8, 1), vec![8]), ((8, 8, 1), vec![8, 9])] {
            let is_supported =
                |&program: &u16| build_record(record).require_support(ProtocolVersion(program)).is_ok();
            assert_eq!(Vec::from_iter((7..=10).filter(is_supported)), expected, "record {record:?}");
        }
    }
}
