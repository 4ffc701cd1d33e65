//! What one call of `transact` knows about the database, and which part of it the current run depends on.
//!
//! Observations outlive a run, so that the next run reads nothing that a rejection or a validation has just
//! confirmed or carried. Each observation records the sequence number at which this call last saw it to be
//! true. If all observations of a run share that number, they form one snapshot that was current during the call.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join, try_join_all};
use kuroshio_proto::limits::{
    MAX_RANGE_KEY_COUNT, MAX_READ_ENTRY_COUNT, MAX_READ_KEY_COUNT, MAX_READ_RANGE_COUNT,
};
use kuroshio_proto::{
    Change, ChangesRequest, Check, FeedPosition, Key, KeyRange, RangeRead, RangeResult, ReadRequest,
    ReadResponse, Rejection, RequestError, UnknownReason, Value,
};

use super::cache::{KeyState, convert_to_state};
use super::queue::Turn;
use crate::{CommitOutcome, Database};

const FEED_PAGE_EVENT_COUNT: u64 = 1000;
/// The size of the known values that one request reads again.
const MAX_READ_VALUE_BYTES: usize = 16 << 20;

struct Observation<T> {
    content: T,
    /// `None` for a value from the cache or from another call.
    confirmed_sequence: Option<u64>,
    /// Whether the current run has read it.
    is_used: bool,
}

impl<T> Observation<T> {
    fn new_unconfirmed(content: T) -> Self {
        Self { content, confirmed_sequence: None, is_used: true }
    }
}

/// The content of an observation on which a run depends.
#[derive(Clone)]
pub(super) enum CheckedRead {
    Key(Key, KeyState),
    Page(RangeRead, Arc<RangeResult>),
}

impl CheckedRead {
    pub(super) fn overlaps_range(&self, range: &KeyRange) -> bool {
        match self {
            Self::Key(key, _) => range.contains_key(key),
            Self::Page(_, page) => page.token.range.start < range.end && range.start < page.token.range.end,
        }
    }

    pub(super) fn count_range_keys(&self) -> u32 {
        if let Self::Page(_, page) = self { page.count } else { 0 }
    }
}

pub(super) struct ReadSet {
    database: Database,
    keys: BTreeMap<Key, Observation<KeyState>>,
    pages: Vec<(RangeRead, Observation<Arc<RangeResult>>)>,
    /// After a conflict the cache is suspect, and a function could meet one further stale key in each run.
    uses_cache: bool,
    /// The snapshots that `read_in_parts` last read.
    positions: BTreeSet<FeedPosition>,
}

impl ReadSet {
    pub(super) fn new(database: Database) -> Self {
        Self {
            database,
            keys: BTreeMap::new(),
            pages: Vec::new(),
            uses_cache: true,
            positions: BTreeSet::new(),
        }
    }

    /// Replaces the observations that the client's other calls have outdated, and adds those of the batch of `turn`.
    pub(super) fn start_turn(&mut self, turn: &Turn) {
        let (cache, name) = (&self.database.client.0.cache, &self.database.name);
        self.keys.retain(|key, observation| {
            // The previous run may have read the key from the writes of another call.
            observation.is_used = true;
            if !turn.stale_reads.has_key(key) && !cache.has_other_version(name, key, &observation.content) {
                return true;
            }
            cache
                .get_state(name, key)
                .map(|content| *observation = Observation::new_unconfirmed(content))
                .is_some()
        });
        self.pages.retain(|(_, page)| page.is_used && !turn.stale_reads.has_range(&page.content.token.range));
        for read in turn.view.reads.iter().cloned() {
            match read {
                CheckedRead::Key(key, content) => {
                    drop(self.keys.insert(key, Observation::new_unconfirmed(content)))
                }
                CheckedRead::Page(read, content) => {
                    self.pages.retain(|(other_read, _)| *other_read != read);
                    self.pages.push((read, Observation::new_unconfirmed(content)));
                }
            }
        }
    }

    /// Returns whether the client has seen a later version of a key that the run used.
    pub(super) fn is_outdated(&self) -> bool {
        let (cache, name) = (&self.database.client.0.cache, &self.database.name);
        self.iter_used_keys()
            .any(|(key, observation)| cache.has_other_version(name, key, &observation.content))
    }

    /// Returns the probable value of `key` if one is known. The run does not depend on it.
    pub(super) fn guess_value(&self, key: &Key) -> Option<Option<Value>> {
        let state = self.database.client.0.cache.get_state(&self.database.name, key);
        let state = state.or_else(|| Some(self.keys.get(key)?.content.clone()))?;
        Some(state.map(|(value, _)| value))
    }

    pub(super) fn start_run(&mut self, uses_cache: bool) {
        self.uses_cache = uses_cache;
        self.keys.values_mut().for_each(|observation| observation.is_used = false);
        self.pages.iter_mut().for_each(|(_, observation)| observation.is_used = false);
    }

    /// Makes the run depend on `keys`, and reads those that are neither observed nor cached, in one round trip.
    pub(super) async fn load_keys(&mut self, keys: Vec<Key>) -> Result<(), RequestError> {
        let mut missing_keys = Vec::new();
        for key in keys {
            if let Some(observation) = self.keys.get_mut(&key) {
                observation.is_used = true;
            } else if self.uses_cache
                && let Some(content) = self.database.client.0.cache.get_state(&self.database.name, &key)
            {
                self.keys.insert(key, Observation::new_unconfirmed(content));
            } else {
                missing_keys.push(key);
            }
        }
        self.read_in_parts(missing_keys, Vec::new()).await.map(drop)
    }

    /// Records the states of `keys`, and returns the result and the sequence number of each range. It sends as many
    /// concurrent requests as the limits of a read require.
    async fn read_in_parts(
        &mut self,
        keys: Vec<Key>,
        ranges: Vec<RangeRead>,
    ) -> Result<Vec<(RangeResult, u64)>, RequestError> {
        let (mut requests, mut value_bytes) = (Vec::<ReadRequest>::new(), 0);
        for key in &keys {
            match requests.last_mut() {
                Some(request)
                    if request.keys.len() < MAX_READ_KEY_COUNT && value_bytes <= MAX_READ_VALUE_BYTES =>
                {
                    request.keys.push(key.clone())
                }
                _ => {
                    requests.push(ReadRequest { keys: vec![key.clone()], ..ReadRequest::default() });
                    value_bytes = 0;
                }
            }
            value_bytes += self.get_value(key).map_or(0, |value| value.get_size_bytes());
        }
        for range in ranges {
            let has_capacity = |request: &&mut ReadRequest| {
                request.ranges.len() < MAX_READ_RANGE_COUNT
                    && request.ranges.iter().map(|other| other.limit).sum::<u32>() + range.limit
                        <= MAX_READ_ENTRY_COUNT
            };
            match requests.last_mut().filter(has_capacity) {
                Some(request) => request.ranges.push(range),
                None => requests.push(ReadRequest { ranges: vec![range], ..ReadRequest::default() }),
            }
        }
        let reads: Vec<_> =
            requests.into_iter().map(|request| read_dividing(&self.database, request)).collect();
        let (mut keys, mut range_results) = (keys.into_iter(), Vec::new());
        self.positions.clear();
        for response in try_join_all(reads).await?.into_iter().flatten() {
            self.positions.insert(response.position);
            for (entry, key) in response.entries.into_iter().zip(&mut keys) {
                self.record_state(key, convert_to_state(entry), response.sequence);
            }
            range_results.extend(response.ranges.into_iter().map(|result| (result, response.sequence)));
        }
        Ok(range_results)
    }

    pub(super) fn get_value(&self, key: &Key) -> Option<Value> {
        self.keys.get(key)?.content.as_ref().map(|(value, _)| value.clone())
    }

    /// Makes the run depend on one page of a range, and returns it.
    pub(super) async fn load_page(&mut self, read: RangeRead) -> Result<RangeResult, RequestError> {
        if let Some((_, observation)) = self.pages.iter_mut().find(|(earlier_read, _)| *earlier_read == read)
        {
            observation.is_used = true;
            return Ok(RangeResult::clone(&observation.content));
        }
        let (page, sequence) = self.database.read_page(read.clone()).await?;
        self.pages.push((
            read,
            Observation {
                content: Arc::new(page.clone()),
                confirmed_sequence: Some(sequence),
                is_used: true,
            },
        ));
        Ok(page)
    }

    fn record_state(&mut self, key: Key, content: KeyState, sequence: u64) {
        self.keys.insert(key, Observation { content, confirmed_sequence: Some(sequence), is_used: true });
    }

    fn list_used_keys(&self) -> Vec<Key> {
        self.iter_used_keys().map(|(key, _)| key.clone()).collect()
    }

    fn iter_used_keys(&self) -> impl Iterator<Item = (&Key, &Observation<KeyState>)> {
        self.keys.iter().filter(|(_, observation)| observation.is_used)
    }

    fn iter_used_pages(&self) -> impl Iterator<Item = &Observation<Arc<RangeResult>>> {
        self.pages.iter().map(|(_, observation)| observation).filter(|observation| observation.is_used)
    }

    /// Returns one element per element of [`Self::build_checks`].
    pub(super) fn list_checked_reads(&self) -> Vec<CheckedRead> {
        let keys =
            self.iter_used_keys().map(|(key, state)| CheckedRead::Key(key.clone(), state.content.clone()));
        let pages = self.pages.iter().filter(|(_, page)| page.is_used);
        keys.chain(pages.map(|(read, page)| CheckedRead::Page(read.clone(), page.content.clone()))).collect()
    }

    /// Returns one check per used key, then one per used page.
    pub(super) fn build_checks(&self) -> Vec<Check> {
        let key_checks = self.iter_used_keys().map(|(key, observation)| Check::Versionstamp {
            key: key.clone(),
            expected: observation.content.as_ref().map(|(_, versionstamp)| *versionstamp),
        });
        let page_checks =
            self.iter_used_pages().map(|page| Check::RangeUnchanged(page.content.token.clone()));
        key_checks.chain(page_checks).collect()
    }

    /// Removes the values from the cache that the run used without a confirmation. Returns whether there were any.
    fn evict_unconfirmed_keys(&self) -> bool {
        let mut has_evicted = false;
        for (key, _) in
            self.iter_used_keys().filter(|(_, observation)| observation.confirmed_sequence.is_none())
        {
            self.database.client.0.cache.remove_state(&self.database.name, key);
            has_evicted = true;
        }
        has_evicted
    }

    /// Handles the `outcome` of a run that may have written only because the cache was stale. Returns `None` if it was,
    /// and the commit was refused, and no copy of it can commit.
    pub(super) async fn resolve_outcome(
        &mut self,
        outcome: Arc<CommitOutcome>,
    ) -> Option<Arc<CommitOutcome>> {
        use UnknownReason::{DiskFull, PermissionDenied, RateLimited, RequestIdQuotaExceeded};
        let CommitOutcome::Unknown { request_id, cause } = &*outcome else { return Some(outcome) };
        let can_read = matches!(
            cause.get_original_reason(),
            RateLimited | PermissionDenied | DiskFull | RequestIdQuotaExceeded
        );
        let checks = self.build_checks();
        if !self.evict_unconfirmed_keys()
            || !can_read
            || self.refresh_reads().await.is_err()
            || self.build_checks() == checks
        {
            return Some(outcome);
        }
        match self.database.cancel(request_id.clone()).await {
            CommitOutcome::NotCommitted(_) => None,
            // A token that is denied a commit and its cancellation, and can still read, has never been able to write.
            CommitOutcome::Unknown { cause: cancel_cause, .. }
                if [cause.reason, cancel_cause.reason] == [PermissionDenied; 2] =>
            {
                None
            }
            CommitOutcome::Unknown { .. } => Some(outcome),
            committed => Some(Arc::new(committed)),
        }
    }

    /// Learns from a rejection of [`Self::build_checks`]. It lists every failed check, so the others held.
    pub(super) fn apply_rejection(&mut self, rejection: &Rejection) {
        let find_failure =
            |index: usize| rejection.failed_checks.iter().find(|check| check.index as usize == index);
        let keys = self.list_used_keys();
        let key_count = keys.len();
        for (index, key) in keys.into_iter().enumerate() {
            let content = match find_failure(index) {
                // The next run reads the key.
                Some(check) if check.is_erased => {
                    self.database.client.0.cache.remove_state(&self.database.name, &key);
                    self.keys.remove(&key);
                    continue;
                }
                Some(check) => convert_to_state(check.entry.clone()),
                None => self.keys[&key].content.clone(),
            };
            self.record_state(key, content, rejection.sequence);
        }
        self.confirm_pages(|index, _| {
            find_failure(key_count + index).is_none().then_some(rejection.sequence)
        });
    }

    /// `get_sequence(index among the used pages, page)` returns the sequence number at which a used page is unchanged.
    /// The other used pages are discarded.
    fn confirm_pages(&mut self, get_sequence: impl Fn(usize, &RangeResult) -> Option<u64>) {
        let mut used_count = 0;
        self.pages.retain_mut(|(_, observation)| {
            if !observation.is_used {
                return true;
            }
            observation.confirmed_sequence = get_sequence(used_count, &observation.content);
            used_count += 1;
            observation.confirmed_sequence.is_some()
        });
    }

    /// Returns whether the run read one snapshot that was current during the call. If that is not yet known,
    /// one strong read decides it, and supplies the values for the next run.
    pub(super) async fn validate_reads(&mut self) -> Result<bool, RequestError> {
        let sequences = self.list_used_sequences();
        if sequences.len() <= 1 && !sequences.contains(&None) {
            return Ok(true);
        }
        let checks = self.build_checks();
        self.refresh_reads().await?;
        let is_unchanged = self.build_checks() == checks;
        if !is_unchanged || self.positions.len() <= 1 {
            return Ok(is_unchanged);
        }
        // The reads hold at the last of `positions` if nothing was written before it, and nothing is missing after it.
        // The feed cannot prove the latter, because it shows a purge or an expiry only when the keys are removed.
        let positions = self.positions.clone();
        self.refresh_reads().await?;
        Ok(self.build_checks() == checks
            && (self.positions.len() == 1 || !self.has_write_between(positions).await?))
    }

    fn list_used_sequences(&self) -> BTreeSet<Option<u64>> {
        let key_sequences = self.iter_used_keys().map(|(_, observation)| observation.confirmed_sequence);
        key_sequences.chain(self.iter_used_pages().map(|page| page.confirmed_sequence)).collect()
    }

    /// Returns whether a used key or page may have got a value between the first and the last of `positions`.
    async fn has_write_between(&self, mut positions: BTreeSet<FeedPosition>) -> Result<bool, RequestError> {
        let (Some(mut after), Some(&last)) = (positions.pop_first(), positions.last()) else {
            return Ok(false);
        };
        while after.sequence < last.sequence {
            let limit = (last.sequence - after.sequence).min(FEED_PAGE_EVENT_COUNT) as u32;
            let request = ChangesRequest { limit, ..ChangesRequest::default() }.with_position(after);
            let page = match self.database.get_changes(request).await {
                Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::FeedTrimmed => {
                    return Ok(true);
                }
                result => result?,
            };
            let is_used = |key: &Key| {
                self.keys.get(key).is_some_and(|observation| observation.is_used)
                    || self.iter_used_pages().any(|page| page.content.token.range.contains_key(key))
            };
            let is_used_write = |change: &Change| change.value.is_some() && is_used(&change.key);
            if page.events.is_empty()
                || page.events.iter().flat_map(|event| &event.changes).any(is_used_write)
            {
                return Ok(true);
            }
            for event in &page.events {
                positions.remove(&event.get_position());
            }
            after = page.position;
        }
        // A snapshot that the feed has not passed belongs to another history.
        Ok(!positions.is_empty())
    }

    /// Reads the used keys again, and discards the used pages that have changed, in one round trip.
    pub(super) async fn refresh_reads(&mut self) -> Result<(), RequestError> {
        let keys = self.list_used_keys();
        let recount_page = |page: &Observation<Arc<RangeResult>>| RangeRead {
            range: page.content.token.range.clone(),
            limit: (page.content.count + 1).min(MAX_RANGE_KEY_COUNT),
            reverse: false,
            count_only: true,
        };
        let ranges = self.iter_used_pages().map(recount_page).collect();
        let range_results = self.read_in_parts(keys, ranges).await?;
        self.confirm_pages(|index, page| {
            let (current, sequence) = &range_results[index];
            (current.remainder.is_none() && current.token.digest == page.token.digest).then_some(*sequence)
        });
        Ok(())
    }
}

/// Divides a `request` whose values are too large together.
fn read_dividing(
    database: &Database,
    mut request: ReadRequest,
) -> BoxFuture<'_, Result<Vec<ReadResponse>, RequestError>> {
    async move {
        request.validate_limits()?;
        match database.read(request.clone()).await {
            Err(RequestError::Invalid(error)) if error.is_too_large && request.keys.len() > 1 => {
                let keys = request.keys.drain(..request.keys.len() / 2).collect();
                let first_half = read_dividing(database, ReadRequest { keys, ..ReadRequest::default() });
                let (first, second) = try_join(first_half, read_dividing(database, request)).await?;
                Ok(first.into_iter().chain(second).collect())
            }
            result => Ok(vec![result?]),
        }
    }
    .boxed()
}
