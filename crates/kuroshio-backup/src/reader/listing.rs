//! The start of a pass: it compares the listed heads with the cursors.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use kuroshio_grpc::v1::{DatabaseHead, HeadPage, ListHeadsRequest};
use kuroshio_progress::print_notice;
use kuroshio_proto::INCARNATIONS_PER_CATALOG_LOSS;
use kuroshio_proto::transfer::Partition;
use rand::seq::IteratorRandom;
use tokio::time::Instant;

use super::Reader;
use super::cursor::{Cursor, Head};
use super::overlap::ExtensionListing;
use crate::Scope;
use crate::chain::ListedIdentity;
use crate::connection::{RETRY_DELAY, is_retryable};
use crate::record::Record;
use crate::settings::SourceSettings;
use crate::sole_source::describe_deleted_source;
use crate::tokens::replace_token_listing;

/// The longest mean pause between the fetches of two databases.
const MAX_FETCH_SPACING: Duration = Duration::from_millis(1);
/// The CPU time that a fetch costs the cluster besides its events, in units of one event.
const REQUEST_COST: u64 = 20;
/// Keeps one database from compressing the fetches of all others into a burst.
const MAX_BACKLOG_COST: u64 = 10_000;
/// The age up to which a database may be copied from its feed alone. See [`Cursor::starts_at_creation`].
const MAX_UNSCANNED_AGE_MS: u64 = 60_000;

impl Reader {
    pub(super) fn start_listing(&mut self, start_time: Instant) {
        let (name, Partition { number, count }, token_checksum) = match &self.scope {
            Scope::Database(name) => (Some(name.clone()), Partition { number: 1, count: 1 }, None),
            Scope::All { partition, .. } => (None, *partition, Some(self.token_checksum)),
        };
        let deletion_checksums = self.build_deletion_checksums();
        let request = ListHeadsRequest {
            name,
            partition_number: number,
            partition_count: count,
            token_checksum,
            deletion_checksums,
            pass: self.lease.as_mut().map(|lease| lease.start_renewal(start_time)),
        };
        let connection = self.connection.clone();
        self.listing.spawn(async move { (start_time, connection.list_heads(&request).await) });
    }

    pub(super) fn handle_listing(
        &mut self,
        start_time: Instant,
        page: Result<HeadPage>,
        interval: Duration,
    ) -> Result<()> {
        let HeadPage {
            databases,
            tokens,
            cluster_id,
            catalog_time_ms,
            token_checksum,
            deletions,
            has_deletions,
        } = match page {
            Err(error)
                if is_retryable(&error)
                    && self.listing_failing_since.get_or_insert(start_time).elapsed()
                        < self.retry_timeout =>
            {
                match self
                    .cursors
                    .values()
                    .next()
                    .and_then(|cursor| cursor.chain.as_ref())
                    .filter(|_| self.is_sole())
                {
                    Some(chain) => {
                        print_notice!("retrying after sequence {}: {error}", chain.position.sequence)
                    }
                    None => print_notice!("retrying: {error}"),
                }
                self.next_pass_time = Instant::now() + RETRY_DELAY;
                return Ok(());
            }
            page => page?,
        };
        if let Scope::All { cluster_id: expected, .. } = &self.scope {
            ensure!(cluster_id == *expected, "the cluster's id is {cluster_id}, expected {expected}");
        }
        if has_deletions {
            self.handle_deletions(deletions, catalog_time_ms)?;
        }
        ensure!(
            !self.is_sole() || !databases.is_empty(),
            describe_deleted_source(self.connection.get_name())
        );
        // A gateway may not have learned of the cluster version at which another has listed the deletions.
        let catalog_time_ms = catalog_time_ms.filter(|_| has_deletions || !self.has_all_deletions);
        (self.listed_at, self.has_unreported_progress) = (Some(start_time), true);
        let token_checksum = token_checksum.unwrap_or(0);
        if std::mem::replace(&mut self.token_checksum, token_checksum) != token_checksum {
            for (id, token) in replace_token_listing(&mut self.tokens, tokens) {
                self.queue.send_record(Record::Token(id, token), None);
            }
        }
        let closed_names: HashSet<String> = (databases.iter().filter(|database| database.is_closed))
            .filter_map(|database| Some(database.definition.as_ref()?.name.clone()))
            .collect();
        let incarnations: HashMap<_, _> = (databases.into_iter())
            .map(|database| self.update_cursor(database, start_time))
            .collect::<Result<_>>()?;
        self.report_unserved_database(catalog_time_ms.is_some());
        if catalog_time_ms.is_some() || self.is_sole() {
            if !self.omits_new_databases() {
                (self.listed_incarnations, self.omission_time_ms) = (incarnations, None);
                if has_deletions && self.last_extension_start.is_some_and(|start| start_time >= start) {
                    let listing =
                        ExtensionListing::new(start_time, &self.listed_incarnations, &self.deletions);
                    self.extension_listing.send_replace(Some(listing));
                }
            }
            (self.complete_listed_at, self.listing_failing_since) = (Some(start_time), None);
            if self.omission_time_ms.is_none() && catalog_time_ms > Some(0) {
                self.covered_at = Some(start_time);
            }
            self.catalog_time_ms =
                catalog_time_ms.filter(|&time_ms| time_ms > 0).unwrap_or(self.catalog_time_ms.max(1));
        } else {
            let problem =
                "the catalog has not answered, so the backup may lack new databases, settings and tokens";
            ensure!(
                self.listing_failing_since.get_or_insert(start_time).elapsed() < self.retry_timeout,
                problem
            );
            print_notice!("retrying: {problem}");
        }

        self.unscanned_names.clear();
        let (mut backlogs, mut unlisted_names) = (Vec::new(), Vec::new());
        for (name, cursor) in &mut self.cursors {
            match (cursor.head, &mut cursor.chain) {
                _ if cursor.replaced_at > self.listed_at => {}
                _ if cursor.listed_at != self.listed_at => {
                    if cursor.head.take().is_some() {
                        cursor.task = None;
                    }
                    unlisted_names
                        .extend((catalog_time_ms.is_some() && cursor.task.is_none()).then(|| name.clone()));
                }
                (None, _) => {}
                (Some(_), None) => self.unscanned_names.push(name.clone()),
                (Some(head), Some(chain))
                    if chain.position.matches_position(head.position) && chain.scan.is_none() =>
                {
                    chain.reached_head = Some(head)
                }
                (Some(head), Some(chain)) => backlogs
                    .push((head.position.sequence.saturating_sub(chain.position.sequence), name.clone())),
            }
        }
        if !self.is_sole() {
            self.cursors.values_mut().for_each(Cursor::update_scan_permits);
        }
        unlisted_names.iter().for_each(|name| self.start_deletion_check(name));
        // A burst of requests would delay the commits. The longest backlogs need several pages, and so start first.
        backlogs.sort_unstable_by_key(|(event_count, name)| {
            (*event_count, super::ChainId::get_name_range(name).start().0)
        });
        let estimate_cost = |event_count: u64| (REQUEST_COST + event_count.min(MAX_BACKLOG_COST)) as f64;
        let total_cost: f64 = backlogs.iter().map(|&(event_count, _)| estimate_cost(event_count)).sum();
        let duration = (interval * 7 / 8).min(MAX_FETCH_SPACING * backlogs.len() as u32);
        let mut due_time = Instant::now();
        for (event_count, name) in backlogs.iter().rev() {
            self.advance_chain(name, if closed_names.contains(&**name) { start_time } else { due_time })?;
            due_time += duration.mul_f64(estimate_cost(*event_count) / total_cost);
        }
        Ok(())
    }

    /// Searches for another region if the latest listing lacks a head, or the catalog that all databases need.
    fn report_unserved_database(&self, has_catalog: bool) {
        let cursors = self.cursors.iter();
        let unserved =
            cursors.filter(|(_, cursor)| cursor.listed_at == self.listed_at && cursor.head.is_none());
        match unserved.choose(&mut rand::rng()) {
            Some((name, _)) => self.connection.with_name(name.clone()).start_region_search(),
            None if !has_catalog && !self.is_sole() => self.connection.start_region_search(),
            None => {}
        }
    }

    /// Otherwise the last extension would not end while databases keep appearing.
    fn omits_new_databases(&self) -> bool {
        self.last_extension_start.is_some_and(|start| self.complete_listed_at >= Some(start))
    }

    /// Returns whether `listed_incarnations` proves that the database `name` with `incarnation` has appeared later.
    fn is_new_database(&self, name: &str, incarnation: Option<u64>) -> bool {
        self.listed_incarnations.get(name).is_none_or(|&listed| listed.is_some() && incarnation > listed)
    }

    /// Gives `name` a cursor if it has none, although its listed database may be later than `deleted_incarnation`.
    pub(super) fn restore_listed_cursor(&mut self, name: &str, deleted_incarnation: Option<u64>) {
        if let Some((name, &listed)) = self.listed_incarnations.get_key_value(name)
            && (listed.is_none() || listed > deleted_incarnation)
        {
            self.cursors.entry(name.clone()).or_default();
        }
    }

    /// Returns the entry of `database` for `listed_incarnations`.
    fn update_cursor(
        &mut self,
        database: DatabaseHead,
        listed_at: Instant,
    ) -> Result<(Arc<str>, Option<u64>)> {
        let position = database.position.as_deref().map(str::parse).transpose()?;
        let head = position.map(|position| Head {
            position,
            min_next_time_ms: database.min_next_time_ms,
            listed_at,
        });
        // The creation time is ahead if the shard's clocks have been set back since.
        let creation_time_ms = database.creation_time_ms.min(database.min_next_time_ms);
        let identity = position.filter(|_| database.creation_time_ms > 0).map(|position| ListedIdentity {
            position,
            creation_time_ms: database.creation_time_ms,
            unique_id: Some(database.unique_id).filter(|&id| id > 0),
        });
        let (record, settings) = SourceSettings::from_head(database);
        let (name, is_sole) = (Arc::<str>::from(record.name), self.is_sole());
        let entry = (name.clone(), head.and(settings.get_incarnation()));
        if self.cursors.get(&name).is_some_and(|cursor| cursor.replaced_at > Some(listed_at)) {
            return Ok(entry);
        }
        let known_settings = self.cursors.get(&name).and_then(|cursor| cursor.settings.as_ref());
        // Without a head, the gateway's record may be stale.
        if let Some(head) = head
            && known_settings.is_some_and(|known| {
                !known.instance_id.is_empty() && known.instance_id != settings.instance_id
            })
        {
            ensure!(!is_sole, "the name {name:?} now belongs to another database; use a new location");
            self.remove_cursor(&name, Some(head.min_next_time_ms.max(head.position.history_id.time_ms)));
        }
        let is_incomplete = record.settings.load_id.is_some();
        if is_incomplete && self.cursors.get(&name).is_none_or(|cursor| cursor.settings.is_none()) && !is_sole
        {
            self.cursors.remove(&name);
            return Ok(entry);
        }
        let is_new = self.is_new_database(&name, settings.get_incarnation());
        if is_new && self.omits_new_databases() && !self.cursors.contains_key(&name) {
            self.omission_time_ms.get_or_insert(self.catalog_time_ms);
            return Ok(entry);
        }
        let absent_at_ms = self.get_coverage_time_ms();
        let has_whole_feed = record.settings.initial_sequence == 0
            && settings.get_incarnation().is_some_and(|number| number % INCARNATIONS_PER_CATALOG_LOSS == 0)
            && creation_time_ms > 0
            && head.is_some_and(|head| head.min_next_time_ms < creation_time_ms + MAX_UNSCANNED_AGE_MS);
        let cursor = self.cursors.entry(name).or_insert_with(|| Cursor {
            absent_at_ms,
            starts_at_creation: self.is_extension_repeated && has_whole_feed,
            absent_at: self.complete_listed_at.filter(|_| is_new),
            ..Cursor::default()
        });
        let had_head = cursor.head.is_some();
        cursor.identity = identity;
        if let (Some(chain), Some(identity)) = (&cursor.chain, identity)
            && identity.position.sequence > 0
            && std::mem::take(&mut cursor.lacks_identity)
        {
            self.queue.send_identity(chain.id, identity);
        }
        (cursor.listed_at, cursor.head) = (Some(listed_at), head.filter(|_| !is_incomplete));
        let Some(head) = cursor.head else {
            // A fetch from a shard without a leader would keep its permits.
            cursor.task = None;
            cursor.failing_since.get_or_insert(listed_at);
            return Ok(entry);
        };
        if cursor.chain.is_none() && creation_time_ms > 0 {
            // A listing's time may come from fast clocks, but only it shows that a restore or import was unfinished.
            let may_be_loaded =
                record.settings.initial_sequence > 0 && cursor.absent_at_ms <= head.min_next_time_ms;
            cursor.absent_at_ms =
                (creation_time_ms - 1).max(if may_be_loaded { cursor.absent_at_ms } else { 0 });
        }
        if !had_head
            || cursor.chain.as_ref().is_some_and(|chain| chain.position.matches_position(head.position))
        {
            cursor.failing_since = None;
        }
        if cursor.settings.as_ref().is_none_or(|known| settings.is_successor_of(known)) {
            if let Some(chain) = &cursor.chain {
                self.queue.send_record(Record::Settings(chain.id, settings.clone().into()), None);
            }
            cursor.settings = Some(settings);
        }
        Ok(entry)
    }

    pub(super) fn remove_cursor(&mut self, name: &str, deleted_at_ms: Option<u64>) {
        self.cursors.remove(name);
        self.queue.send_record(Record::End { name: name.into(), deleted_at_ms }, None);
    }
}
