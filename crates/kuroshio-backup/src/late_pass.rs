//! Keeps a pass from undoing a later one that an overlapping run has stored first.
//!
//! A [`Progress`] replaces the previous one, because times decrease after a correction of the clocks. Only the writer can tell that
//! from a delay: a listing that began after the writer had read a time is later than that time's pass.

#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, HashMap};

use kuroshio_proto::transfer::HORIZON_MARGIN_MS;
use tokio::time::Instant;

use crate::Manifest;
use crate::chain::ChainState;
use crate::reader::Batch;
use crate::record::{Progress, Record};

/// The highest times that a manifest covers.
#[derive(Clone, Copy)]
pub(crate) struct Coverage {
    catalog_time_ms: u64,
    max_bound_ms: u64,
}

impl Coverage {
    pub fn from_manifest(manifest: &Manifest) -> Self {
        let max_bound_ms = manifest.iter_open_chains().map(|chain| chain.min_next_time_ms).max().unwrap_or(0);
        Self { catalog_time_ms: manifest.progress.catalog_time_ms, max_bound_ms }
    }
}

/// What a run knows of the passes of other runs.
#[derive(Default)]
pub(crate) struct ForeignPasses {
    /// The latest adoption of objects that raised [`Coverage::catalog_time_ms`].
    catalog_raised_at: Option<Instant>,
    /// The same for [`Coverage::max_bound_ms`].
    bounds_raised_at: Option<Instant>,
    /// Only a listing from this time on shows whether the databases of all stored chains still exist.
    min_current_at: Option<Instant>,
}

impl ForeignPasses {
    /// Records that adopted objects have changed the `previous` coverage to that of `manifest`.
    pub fn record_adoption(&mut self, previous: Coverage, manifest: &Manifest) {
        let (coverage, now) = (Coverage::from_manifest(manifest), Some(Instant::now()));
        if coverage.catalog_time_ms > previous.catalog_time_ms {
            self.catalog_raised_at = now;
        }
        if coverage.max_bound_ms > previous.max_bound_ms {
            self.bounds_raised_at = now;
        }
    }

    /// Changes the unstored `batch` so that it lowers no time of `manifest` that may come from a later listing.
    pub fn merge_batch(&mut self, batch: &mut Batch, manifest: &Manifest) {
        let Some(pass) = batch.first_pass else { return };
        let stored = &manifest.progress;
        let is_superseded = |progress: &Progress| {
            pass.covered_at < self.catalog_raised_at && progress.catalog_time_ms < stored.catalog_time_ms
        };
        let is_late = pass.listed_at < self.catalog_raised_at
            && batch.records.iter().filter_map(Record::as_progress).next_back().is_some_and(is_superseded);
        let states = list_changed_states(&batch.records, manifest);
        for mut record in std::mem::take(&mut batch.records) {
            match &mut record {
                Record::Progress(progress) => {
                    if is_superseded(progress) {
                        merge_names(progress, manifest, &states);
                    }
                    if pass.listed_at < self.bounds_raised_at {
                        batch.records.extend(split_bound(progress, manifest).map(Record::Progress));
                    }
                }
                // The later listing may have lacked the database. A cluster of version 7 lists no deletion that would show it.
                Record::Begin(_, start) if is_late && !stored.is_lagging(&start.name) => {
                    self.min_current_at = self.catalog_raised_at
                }
                Record::Token(id, token)
                    if is_late
                        && manifest
                            .tokens
                            .get(id)
                            .is_some_and(|stored| !token.invalidates_secret(stored)) =>
                {
                    continue;
                }
                _ => {}
            }
            batch.records.push(record);
        }
        batch.current_at.take_if(|current_at| Some(*current_at) < self.min_current_at);
    }
}

/// Returns the state in which `records` leave the last chain of each name that they change.
fn list_changed_states(records: &[Record], manifest: &Manifest) -> HashMap<String, ChainState> {
    let mut begun_names = HashMap::new();
    let find_change = |record| match record {
        &Record::Begin(chain, ref start) => {
            begun_names.insert(chain, &start.name);
            Some((start.name.clone(), ChainState::Scanning))
        }
        Record::Complete { chain, .. } => {
            let name =
                begun_names.get(chain).copied().or_else(|| Some(&manifest.chains.get(chain)?.database))?;
            Some((name.clone(), ChainState::Open))
        }
        Record::End { name, deleted_at_ms } => {
            Some((name.clone(), deleted_at_ms.map_or(ChainState::Ended, ChainState::DeletedAtMs)))
        }
        _ => None,
    };
    records.iter().filter_map(find_change).collect()
}

/// Gives `progress` the later list of databases that `manifest` has.
fn merge_names(progress: &mut Progress, manifest: &Manifest, changed_states: &HashMap<String, ChainState>) {
    let find_state = |name: &str| {
        let chains = manifest.iter_named_chains(name).map(|chain| chain.state);
        let live_states = chains.filter(|state| !matches!(state, ChainState::DeletedAtMs(_)));
        changed_states
            .get(name)
            .copied()
            .or_else(|| live_states.max_by_key(|&state| state == ChainState::Open))
    };
    // The later list would have a name without a chain if its database still existed.
    let own_names = progress.lagging_names.iter().filter(|name| find_state(name).is_some());
    let stored_names = (manifest.progress.lagging_names.iter())
        .filter(|name| !matches!(find_state(name), Some(ChainState::Open | ChainState::DeletedAtMs(_))));
    progress.lagging_names = Vec::from_iter(own_names.chain(stored_names).cloned().collect::<BTreeSet<_>>());
    progress.catalog_time_ms = manifest.progress.catalog_time_ms;
}

/// If the time bound of `progress` would lower that of a chain, moves it to the returned record, which exempts each such chain.
fn split_bound(progress: &mut Progress, manifest: &Manifest) -> Option<Progress> {
    let time_ms = Some(progress.min_next_time_ms).filter(|&time_ms| time_ms > 0)?;
    let later_chains = (manifest.iter_open_chains()).filter(|chain| {
        chain.min_next_time_ms >= time_ms + HORIZON_MARGIN_MS && !progress.is_lagging(&chain.database)
    });
    let mut lagging_names = Vec::from_iter(later_chains.map(|chain| chain.database.clone()));
    if lagging_names.is_empty() {
        return None;
    }
    lagging_names.extend_from_slice(&progress.lagging_names);
    lagging_names.sort();
    Some(Progress {
        min_next_time_ms: std::mem::take(&mut progress.min_next_time_ms),
        lagging_names,
        ..*progress
    })
}
