//! Follows the log of one replica through its records, and reports each entry that it commits.

use std::collections::BTreeMap;

use bytes::Bytes;
use kuroshio_proto::{NodeId, ShardId};
use kuroshio_storage::{LogReader, LogRecord, RecoveredShard, StorageError};

use super::ShardAudit;
use crate::node::ProcessId;
use crate::{Coverage, RarePath};

pub(crate) struct LogAudit {
    /// The entries after the last checked commit index.
    unchecked_entries: BTreeMap<u64, Bytes>,
    commit_index: u64,
}

impl LogAudit {
    /// Starts from the entries that `node` recovered, which are durable. The applied ones are recovered without their
    /// content, so `reader` provides it.
    pub fn new(
        node: NodeId,
        shard: ShardId,
        recovered: Option<&RecoveredShard>,
        reader: &LogReader,
        audit: &mut ShardAudit,
    ) -> Result<Self, StorageError> {
        let mut unchecked_entries = BTreeMap::new();
        for &(index, _) in recovered.iter().flat_map(|recovered| &recovered.entries) {
            if !unchecked_entries.contains_key(&index) {
                unchecked_entries.extend(reader.read_entries(shard, index, usize::MAX)?);
                assert!(unchecked_entries.contains_key(&index), "the log lacks the recovered index {index}");
            }
        }
        for (&index, payload) in &unchecked_entries {
            audit.record_durable_entry(node, index, payload.clone());
        }
        Ok(Self { unchecked_entries, commit_index: 0 })
    }

    pub fn record_writes(
        &mut self,
        records: &[LogRecord],
        process: ProcessId,
        audit: &mut ShardAudit,
        coverage: &mut Coverage,
    ) {
        for record in records {
            match record {
                LogRecord::Entry { index, payload, .. } => {
                    assert!(
                        *index > self.commit_index,
                        "committed prefix: the replica overwrites index {index} after it committed {}",
                        self.commit_index
                    );
                    if !self.unchecked_entries.split_off(index).is_empty() {
                        coverage.record_path(RarePath::UncommittedEntryReplaced);
                    }
                    self.unchecked_entries.insert(*index, payload.clone());
                    audit.record_appended_entry(process, *index, payload.clone());
                }
                LogRecord::Reset { .. } | LogRecord::Remove { .. } => {
                    self.unchecked_entries.clear();
                    self.commit_index = 0;
                }
                LogRecord::State { .. } | LogRecord::Compact { .. } => {}
                LogRecord::Relocation { .. } => unreachable!("only the log appends a relocation"),
            }
        }
    }

    pub fn check_commits(&mut self, commit_index: u64, audit: &mut ShardAudit) {
        self.commit_index = commit_index;
        if audit.is_ended {
            return;
        }
        while let Some(entry) =
            self.unchecked_entries.first_entry().filter(|entry| *entry.key() <= commit_index)
        {
            let (index, payload) = entry.remove_entry();
            audit.record_commit(index, payload);
        }
        assert!(
            commit_index <= audit.get_commit_index(),
            "committed prefix: commit_index is {commit_index}, but no replica has committed an entry after {}",
            audit.get_commit_index()
        );
    }
}
