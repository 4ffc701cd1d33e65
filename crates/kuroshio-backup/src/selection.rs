//! Selects the chain that proves the state of a name at a point, for the restore of one database and of all.
//!
//! A name is absent at a time only if no database that the backup knows of can have existed then. Every other point without a
//! chain that covers it is an error.

#[cfg(test)]
mod tests;

use std::ops::Range;

use anyhow::{Context, Result, anyhow, bail, ensure};
use kuroshio_progress::print_notice;
use kuroshio_proto::SEQUENCES_PER_ACCEPTED_LOSS;
use kuroshio_proto::transfer::Partition;

use crate::chain::ChainState;
use crate::deletion::{Deletion, Evidence};
use crate::{Chain, Manifest, RestorePoint, Scope};

/// A chain that can be restored, with what the other records of its name show about it.
struct Candidate<'a> {
    chain: &'a Chain,
    /// The times at which the source had exactly the chain's commits up to that time.
    times: Range<u64>,
    /// Its database did not exist at this time or later.
    deleted_at_ms: Option<u64>,
    deletion: Option<&'a Deletion>,
    /// Whether the source may have lost commits since an earlier chain.
    may_follow_loss: bool,
}

impl<'a> Candidate<'a> {
    fn new(chain: &'a Chain, deletions: &'a [Deletion], earlier_candidates: &[Self]) -> Self {
        let deleted_at_ms =
            if let ChainState::DeletedAtMs(time_ms) = chain.state { Some(time_ms) } else { None };
        let deletion = deleted_at_ms.and_then(|_| {
            deletions.iter().rfind(|deletion| Some(deletion.incarnation) == chain.get_incarnation())
        });
        let deleted_at_ms = deletion.map(|deletion| deletion.deleted_at_ms).or(deleted_at_ms);
        let Range { start, end } = chain.get_time_range();
        let times = start.max(chain.absent_at_ms + 1)..end;
        let mut candidate = Self { chain, times, deleted_at_ms, deletion, may_follow_loss: false };
        if let Some(deleted_at_ms) = deleted_at_ms {
            let is_whole = candidate.count_missing_commits() == Some(0)
                && deletion.is_some_and(|deletion| deletion.evidence == Evidence::Tombstone);
            candidate.times.end =
                if is_whole { deleted_at_ms } else { end.min(deleted_at_ms.max(chain.last_point.time_ms)) };
        }
        // After a loss, the last commit of a new chain precedes commits that the source had until the loss.
        candidate.may_follow_loss =
            earlier_candidates.iter().any(|earlier| !candidate.is_continuation_of(earlier));
        if candidate.may_follow_loss {
            let first_bound_ms = if chain.first_bound_ms > 0 { chain.first_bound_ms } else { end };
            candidate.times.start = candidate.times.start.max(first_bound_ms.saturating_sub(1));
        }
        candidate
    }

    fn is_continuation_of(&self, earlier: &Self) -> bool {
        let added_count = self.chain.first_point.sequence.checked_sub(earlier.chain.last_point.sequence);
        self.times.start >= earlier.times.end
            && (self.chain.get_incarnation() != earlier.chain.get_incarnation()
                || added_count.is_some_and(|count| count < SEQUENCES_PER_ACCEPTED_LOSS / 2))
    }

    /// Returns the number of commits between the end of the chain and the deletion of its database, if it is known.
    fn count_missing_commits(&self) -> Option<u64> {
        let count = self.deletion?.last_sequence?.checked_sub(self.chain.last_point.sequence)?;
        // A loss of commits may have ended the chain, and its numbers may have been issued again.
        (count > 0 || !self.chain.is_interrupted).then_some(count)
    }

    fn covers_point(&self, point: RestorePoint) -> bool {
        match point {
            RestorePoint::Sequence(sequence) => {
                (self.chain.first_point.sequence..=self.chain.last_point.sequence).contains(&sequence)
            }
            RestorePoint::TimeMs(time_ms) => self.times.contains(&time_ms),
        }
    }
}

/// The records of one name.
struct Timeline<'a> {
    name: &'a str,
    /// From the earliest to the latest.
    candidates: Vec<Candidate<'a>>,
    deletions: &'a [Deletion],
    /// Set if a database has the name at the end of the backup, and is lagging or being scanned. It did not exist at this time.
    unfinished_absent_at_ms: Option<u64>,
}

impl<'a> Timeline<'a> {
    fn new(manifest: &'a Manifest, name: &'a str) -> Self {
        let deletions = manifest.deletions.get(name).map_or(&[][..], Vec::as_slice);
        let mut candidates = Vec::new();
        for chain in manifest.list_chains(name) {
            candidates.push(Candidate::new(chain, deletions, &candidates));
        }
        let scan = manifest.iter_named_chains(name).find(|chain| chain.state == ChainState::Scanning);
        let is_lagging = manifest.progress.is_lagging(name);
        let lagging_absent_at_ms = candidates.last().map_or(0, |last| match last.deleted_at_ms {
            Some(time_ms) => time_ms.saturating_sub(1),
            None => last.chain.absent_at_ms,
        });
        let unfinished_absent_at_ms =
            scan.map(|scan| scan.absent_at_ms).or(is_lagging.then_some(lagging_absent_at_ms));
        Self { name, candidates, deletions, unfinished_absent_at_ms }
    }

    /// Returns `None` if no database had the name at `target`, or at the end of the backup.
    fn find_chain(&self, target: Option<RestorePoint>) -> Result<Option<&'a Chain>> {
        let Some(point) = target else {
            let last = self.candidates.last().filter(|last| last.deleted_at_ms.is_none());
            ensure!(
                last.is_some() || self.unfinished_absent_at_ms.is_none(),
                self.describe_unfinished_scan()
            );
            return Ok(last.map(|last| last.chain));
        };
        let mut chains = self
            .candidates
            .iter()
            .filter(|candidate| candidate.covers_point(point))
            .map(|candidate| candidate.chain);
        match (chains.next_back(), point) {
            (Some(chain), RestorePoint::Sequence(sequence)) => {
                ensure!(
                    chains.all(|earlier| earlier.last_point == chain.first_point),
                    "the source has lost commits, and may have issued the sequence {sequence} twice; use --time"
                );
                Ok(Some(chain))
            }
            (Some(chain), RestorePoint::TimeMs(time_ms)) => {
                if let Some(event) =
                    chain.backdated_events.iter().find(|event| event.times_ms.contains(&time_ms))
                {
                    bail!(
                        "the clocks of database {:?} went back, so it is unknown whether sequence {} precedes the time \
                         {time_ms} ms; use --sequence",
                        self.name,
                        event.sequence
                    );
                }
                Ok(Some(chain))
            }
            (None, RestorePoint::TimeMs(time_ms)) if !self.may_exist_at(time_ms) => Ok(None),
            (None, _) => bail!(self.describe_coverage(point)),
        }
    }

    fn may_exist_at(&self, time_ms: u64) -> bool {
        let includes_time = |candidate: &Candidate<'_>| {
            candidate.chain.absent_at_ms < time_ms
                && candidate.deleted_at_ms.is_none_or(|end_ms| time_ms < end_ms)
        };
        self.candidates.iter().any(includes_time)
            || self.deletions.iter().any(|deletion| deletion.may_include_time(time_ms))
            || self.unfinished_absent_at_ms.is_some_and(|absent_at_ms| absent_at_ms < time_ms)
    }

    /// Describes the commits that the backup lacks of the last deleted database of the name, if it knows of any.
    fn describe_deleted_commits(&self) -> Option<String> {
        let (name, last) =
            (self.name, self.candidates.iter().rfind(|candidate| candidate.deleted_at_ms.is_some()));
        let incarnation = last.and_then(|last| last.chain.get_incarnation());
        if self
            .deletions
            .iter()
            .any(|deletion| Some(deletion.incarnation) > incarnation && !deletion.is_incomplete)
        {
            return Some(format!(
                "a database {name:?} was deleted before its first scan, so the backup lacks all its commits"
            ));
        }
        let (last, _) = last.zip(last?.deletion)?;
        let commits = match last.count_missing_commits() {
            Some(0) => return None,
            Some(count) => format!("lacks its last {count} commits"),
            None => "may lack its last commits".to_owned(),
        };
        Some(format!(
            "database {name:?} was deleted, and the backup {commits}, after sequence {}",
            last.chain.last_point.sequence
        ))
    }

    fn describe_unfinished_scan(&self) -> String {
        let name = self.name;
        match self.candidates.last() {
            None => format!("the backup has no complete scan of database {name:?}"),
            Some(last) => format!(
                "database {name:?} was created again, and its scan had not finished; --sequence {} restores the deleted one",
                last.chain.last_point.sequence
            ),
        }
    }

    fn describe_coverage(&self, point: RestorePoint) -> String {
        let describe_range = |Candidate { chain, times, .. }: &Candidate<'_>| match point {
            RestorePoint::Sequence(_) => {
                format!("{}..={}", chain.first_point.sequence, chain.last_point.sequence)
            }
            RestorePoint::TimeMs(_) => format!("the times from {} and before {}", times.start, times.end),
        };
        let ranges = Vec::from_iter(self.candidates.iter().map(describe_range)).join(", and ");
        match point {
            _ if ranges.is_empty() => self.describe_unfinished_scan(),
            RestorePoint::Sequence(sequence) => {
                format!("the sequence is {sequence}, but the backup covers {ranges}")
            }
            RestorePoint::TimeMs(time_ms) => {
                format!("the time in ms is {time_ms}, but the backup covers {ranges}")
            }
        }
    }

    /// Like [`Self::find_chain`], but without `target` also selects a deleted database.
    fn require_chain(&self, target: Option<RestorePoint>) -> Result<&'a Chain> {
        if let Some(chain) = self.find_chain(target)? {
            return Ok(chain);
        }
        if let Some(point) = target {
            bail!(self.describe_coverage(point));
        }
        let chain = self.candidates.last().with_context(|| self.describe_unfinished_scan())?.chain;
        match self.describe_deleted_commits() {
            Some(loss) => {
                bail!("{loss}; --sequence {} restores the last point that it has", chain.last_point.sequence)
            }
            None => Ok(chain),
        }
    }
}

impl Manifest {
    /// An error about a point may be due to the objects that could not be read.
    fn add_damage(&self, error: anyhow::Error) -> anyhow::Error {
        match &self.damage {
            Some(damage) => anyhow!("{error:#}; {damage}"),
            None => error,
        }
    }

    /// Returns the chain of `name` at `target` or at the end of the backup, or `None` if no database had the name then.
    /// The backup of one database has no other name to restore, so it never returns `None`.
    pub(crate) fn find_chain<'a>(
        &'a self,
        name: &'a str,
        target: Option<RestorePoint>,
    ) -> Result<Option<&'a Chain>> {
        match self.scope {
            Scope::Database(_) => self.require_chain(name, target).map(Some),
            Scope::All { .. } => {
                Timeline::new(self, name).find_chain(target).map_err(|error| self.add_damage(error))
            }
        }
    }

    /// Returns the chain of `name` at `target`. Without one, it is that of the last database of the name, also a deleted one.
    pub fn require_chain<'a>(&'a self, name: &'a str, target: Option<RestorePoint>) -> Result<&'a Chain> {
        if let Scope::All { partition, .. } = self.scope {
            ensure!(
                partition.contains_name(name),
                "database {name:?} belongs to partition {}, but the backup holds partition {partition}",
                Partition::from_name(name, partition.count)
            );
        }
        Timeline::new(self, name).require_chain(target).map_err(|error| self.add_damage(error))
    }

    pub(crate) fn describe_deleted_commits(&self, name: &str) -> Option<String> {
        Timeline::new(self, name).describe_deleted_commits()
    }

    /// Fails unless the backup knows the name of every database that existed at `target`, or at some time.
    pub(crate) fn require_all_names(&self, target: Option<RestorePoint>) -> Result<()> {
        let (Scope::All { .. }, end_time_ms) = (&self.scope, self.progress.catalog_time_ms) else {
            return Ok(());
        };
        match target {
            _ if end_time_ms == 0 => Err(anyhow!("the location holds no complete backup: it has no list of the databases")),
            Some(RestorePoint::TimeMs(time_ms)) if time_ms >= end_time_ms => Err(anyhow!(
                "the time in ms is {time_ms}, but the backup covers the list of databases only before {end_time_ms}"
            )),
            _ => Ok(()),
        }
        .map_err(|error| self.add_damage(error))
    }

    /// Returns whether every open chain has begun by [`Self::get_end_time_ms`], or is of a later database.
    pub(crate) fn is_end_time_restorable(&self) -> bool {
        let Some(end_time_ms) = self.get_end_time_ms() else { return true };
        let target = Some(RestorePoint::TimeMs(end_time_ms.saturating_sub(1)));
        self.iter_open_chains().all(|chain| self.find_chain(&chain.database, target).is_ok())
    }

    /// Warns if the end of the last chain of `name` is not the state that a user may expect.
    pub fn warn_of_chain_end(&self, name: &str) {
        let Timeline { candidates, unfinished_absent_at_ms, .. } = Timeline::new(self, name);
        let [earlier_candidates @ .., last] = &candidates[..] else { return };
        let end_time_ms = last.times.end;
        if last.chain.state == ChainState::Ended || unfinished_absent_at_ms.is_some() {
            print_notice!(
                "warning: the backup of database {name:?} was lagging, and ends at the time {end_time_ms} ms"
            );
        } else if last.deleted_at_ms.is_some() && last.deletion.is_none() {
            print_notice!(
                "warning: database {name:?} was deleted, and the backup lacks any commit from the time {end_time_ms} ms"
            );
        }
        if let Some(earlier) = earlier_candidates.last().filter(|_| last.may_follow_loss) {
            print_notice!(
                "warning: the source of database {name:?} may have lost commits; a --time before {} restores the earlier history",
                earlier.times.end
            );
        }
    }
}
