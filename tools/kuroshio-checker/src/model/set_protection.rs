//! The specified protection of ranked sets: other mutations write no row of a set, and a bundle removes all or none.
//!
//! It compares the rows before and after a mutation, whereas the server decides from keys and bounds. It omits the bundles that
//! write rows where no set exists, which no workload has.

use std::collections::BTreeMap;

use kuroshio_proto::{BigInt, Entry, Key, KeyPart, Mutation, MutationResult, RejectionReason, key};

use super::Transaction;
use super::claim::parse_lease_key;
use super::ranked_set::build_range;

/// The reason of a rejection, and the index of the mutation that caused it.
type IndexedReason = (RejectionReason, u32);

#[derive(Default)]
pub(super) struct SetProtection {
    /// The prefix of each set that has lost only some rows, with the index of the first mutation that removed one.
    incomplete_sets: BTreeMap<Key, u32>,
}

/// Returns the prefix of the set of which `key` would be a row.
fn find_set_prefix(key: &Key) -> Option<Key> {
    let parts = key.contains(&b'$').then(|| key.decode_parts().ok())??;
    let [prefix @ .., KeyPart::String(kind), _] = &parts[..] else { return None };
    (matches!(kind.as_str(), "$member" | "$rank") && parse_lease_key(key).is_none())
        .then(|| Key::from_parts(prefix))
}

impl Transaction<'_> {
    fn has_set(&self, prefix: &Key) -> bool {
        self.get_entry(&prefix.append_bytes(&key!["$rank", BigInt::ZERO])).is_some()
    }

    fn list_set_rows(&self, prefix: &Key) -> Vec<Entry> {
        ["$member", "$rank"].map(|part| self.list_entries(&build_range(prefix, part))).concat()
    }
}

impl SetProtection {
    pub fn apply_mutation(
        &mut self,
        transaction: &mut Transaction<'_>,
        index: u32,
        mutation: &Mutation,
    ) -> Result<MutationResult, IndexedReason> {
        let written_prefix = match mutation {
            Mutation::SetScore { prefix, .. } | Mutation::RemoveScore { prefix, .. } => {
                self.require_complete_sets(|other| other == prefix)?;
                return transaction.apply_mutation(index, mutation).map_err(|reason| (reason, index));
            }
            Mutation::Set { key, .. } | Mutation::Counter { key, .. } | Mutation::Patch { key, .. } => {
                find_set_prefix(key)
            }
            Mutation::Push { prefix, .. } | Mutation::SetVersionstamped { prefix, .. } => {
                find_set_prefix(&prefix.append_bytes(&key![""]))
            }
            Mutation::DelayedPush { .. } => None,
            _ => return self.apply_removal(transaction, index, mutation),
        };
        if let Some(prefix) = written_prefix {
            self.require_complete_sets(|other| *other == prefix)?;
            if transaction.has_set(&prefix) {
                return Err((RejectionReason::TypeMismatch, index));
            }
        }
        transaction.apply_mutation(index, mutation).map_err(|reason| (reason, index))
    }

    fn apply_removal(
        &mut self,
        transaction: &mut Transaction<'_>,
        index: u32,
        mutation: &Mutation,
    ) -> Result<MutationResult, IndexedReason> {
        let previous = transaction.clone();
        let result = transaction.apply_mutation(index, mutation).map_err(|reason| (reason, index))?;
        let mut keys = Vec::from_iter(transaction.writes.keys());
        if let Mutation::PurgeRange { range } = mutation {
            keys.extend(transaction.model.list_entries(range).into_iter().map(|entry| &entry.key));
        }
        keys.retain(|key| previous.get_entry(key) != transaction.get_entry(key));
        for prefix in keys.into_iter().filter_map(find_set_prefix).filter(|prefix| previous.has_set(prefix)) {
            self.incomplete_sets.entry(prefix).or_insert(index);
        }
        self.incomplete_sets.retain(|prefix, _| !transaction.list_set_rows(prefix).is_empty());
        Ok(result)
    }

    /// Fails if a set whose prefix satisfies `predicate` has lost only some rows.
    pub fn require_complete_sets(&self, predicate: impl Fn(&Key) -> bool) -> Result<(), IndexedReason> {
        let indexes = self.incomplete_sets.iter().filter(|(prefix, _)| predicate(prefix));
        indexes
            .map(|(_, index)| *index)
            .min()
            .map_or(Ok(()), |index| Err((RejectionReason::TypeMismatch, index)))
    }
}
