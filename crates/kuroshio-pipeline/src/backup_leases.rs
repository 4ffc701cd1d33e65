//! The leases through which a followed backup delays the deletion of a database until it has stored the last commit.
//!
//! Each listing of a backup renews its leases. A deletion first closes a leased database, which then refuses new bundles, so that
//! its head stops changing. The state is in the leader's memory. So after a change of the leader or a move, every deletion waits
//! until each backup has had the time to renew its leases. Only a confirmed closure is also in the descriptor (`database::closures`).

use std::ops::Range;

use foldhash::HashMap;
use kuroshio_proto::transfer::Partition;
use kuroshio_proto::{BackupPass, DatabaseId};
use kuroshio_state::format::descriptor::Header;

/// It outlasts one failed listing.
const LEASE_US: u64 = 10_000_000;
/// The time after a `Close` within which its deletion arrives. The database then takes bundles again.
const CLOSURE_US: u64 = 5_000_000;
/// The age of a stored closure from which a new leader ignores it. It covers an election or a restart of the voters.
const MAX_STORED_CLOSURE_AGE_MS: u64 = 60_000;
/// The time within which a backup lists its databases again, at an interval of 4 s.
const RENEWAL_US: u64 = 5_000_000;
/// A further backup gets no lease on the database.
const MAX_DATABASE_LEASE_COUNT: usize = 8;
const MAX_PARTITION_LEASE_COUNT: usize = 1024;

struct DatabaseLease {
    backup_id: u64,
    expires_at_us: u64,
    /// The latest listed head, and `latest_pass` when it was first listed.
    sequence: u64,
    changed_pass: u64,
    latest_pass: u64,
    stored_pass: u64,
}

impl DatabaseLease {
    /// The backup may have used an earlier reply to a repeated listing, so only a pass after `changed_pass` proves the head.
    fn has_stored_sequence(&self, sequence: u64) -> bool {
        self.sequence == sequence && self.stored_pass > self.changed_pass
    }
}

/// It covers the databases that the backup has not listed yet.
struct PartitionLease {
    partition: Partition,
    expires_at_us: u64,
}

#[derive(Default)]
pub(crate) struct BackupLeases {
    databases: HashMap<DatabaseId, Vec<DatabaseLease>>,
    /// By the id of the backup.
    partitions: HashMap<u64, PartitionLease>,
    /// The times at which each closed database was closed, and opens again.
    closures: HashMap<DatabaseId, Range<u64>>,
    /// The end of the closures that an earlier leader has stored.
    stored_closure_end_us: u64,
    /// The time until which a backup may only have a lease at an earlier leader.
    complete_at_us: u64,
    /// The same for each database that has moved, and for the leader of its other shard.
    moved_databases: HashMap<DatabaseId, u64>,
    next_sweep_us: u64,
}

impl BackupLeases {
    /// Records that this leader has replaced another at `now_us`.
    pub fn record_leader_change(&mut self, now_us: u64) {
        self.complete_at_us = now_us + RENEWAL_US;
        self.stored_closure_end_us = now_us + CLOSURE_US;
    }

    /// Records that `database` is arriving or departing.
    pub fn record_move(&mut self, database: DatabaseId, now_us: u64) {
        self.remove_expired_leases(now_us);
        self.moved_databases.insert(database, now_us + RENEWAL_US);
    }

    /// Returns whether a backup may have a lease on `database` that only another leader knows.
    pub fn may_lack_lease(&self, database: DatabaseId, now_us: u64) -> bool {
        now_us < self.complete_at_us
            || self.moved_databases.get(&database).is_some_and(|&end_us| now_us < end_us)
    }

    /// Renews the leases of `pass`, which has listed `heads` with these sequence numbers. Returns the closed databases among them
    /// that wait for this backup.
    pub fn renew_leases(
        &mut self,
        pass: &BackupPass,
        heads: impl Iterator<Item = (DatabaseId, u64)>,
        now_us: u64,
    ) -> Vec<DatabaseId> {
        self.remove_expired_leases(now_us);
        let (backup_id, expires_at_us, mut awaited_databases) =
            (pass.backup_id, now_us + LEASE_US, Vec::new());
        if let Some(partition) = pass.partition
            && (self.partitions.len() < MAX_PARTITION_LEASE_COUNT || self.partitions.contains_key(&backup_id))
        {
            self.partitions.insert(backup_id, PartitionLease { partition, expires_at_us });
        }
        for (database, sequence) in heads {
            let is_closed = self.is_closed(database, now_us);
            let leases = self.databases.entry(database).or_default();
            leases.retain(|lease| lease.backup_id == backup_id || lease.expires_at_us > now_us);
            if leases.len() < MAX_DATABASE_LEASE_COUNT
                && leases.iter().all(|lease| lease.backup_id != backup_id)
            {
                let (changed_pass, latest_pass, stored_pass) = (pass.number, pass.number, 0);
                leases.reserve_exact(1);
                leases.push(DatabaseLease {
                    backup_id,
                    expires_at_us,
                    sequence,
                    changed_pass,
                    latest_pass,
                    stored_pass,
                });
            }
            let Some(lease) = leases.iter_mut().find(|lease| lease.backup_id == backup_id) else { continue };
            lease.expires_at_us = expires_at_us;
            lease.latest_pass = lease.latest_pass.max(pass.number);
            lease.stored_pass = lease.stored_pass.max(pass.stored_number);
            if lease.sequence != sequence {
                (lease.sequence, lease.changed_pass) = (sequence, lease.latest_pass);
            }
            if is_closed && !lease.has_stored_sequence(sequence) {
                awaited_databases.push(database);
            }
        }
        awaited_databases
    }

    /// Closes `database`, which has `name`, if a backup may have a lease on it. Returns whether each such backup has stored
    /// `last_sequence`, the last number that the sequencer has issued.
    pub fn close_database(
        &mut self,
        database: DatabaseId,
        name: &str,
        last_sequence: u64,
        now_us: u64,
    ) -> bool {
        self.remove_expired_leases(now_us);
        let leases = self.databases.get(&database).map_or(&[][..], Vec::as_slice);
        let mut live_leases = leases.iter().filter(|lease| lease.expires_at_us > now_us).peekable();
        let is_unlisted = self.may_lack_lease(database, now_us)
            || self.partitions.iter().any(|(&backup_id, lease)| {
                lease.expires_at_us > now_us
                    && lease.partition.contains_name(name)
                    && leases.iter().all(|lease| lease.backup_id != backup_id)
            });
        let is_leased = is_unlisted || live_leases.peek().is_some();
        let is_stored = !is_unlisted && live_leases.all(|lease| lease.has_stored_sequence(last_sequence));
        if is_leased {
            self.renew_closure(database, now_us);
        }
        is_stored
    }

    pub fn renew_closure(&mut self, database: DatabaseId, now_us: u64) {
        let start_us = self.get_closure_start_us(database, now_us).unwrap_or(now_us);
        self.closures.insert(database, start_us..now_us + CLOSURE_US);
    }

    /// Continues the closure in the descriptor `header` of `database`, unless it is too old at the quorum time `now_ms`.
    pub fn restore_closure(&mut self, database: DatabaseId, header: &Header, now_ms: u64) {
        if header.closure_time_ms.is_some_and(|time_ms| now_ms < time_ms + MAX_STORED_CLOSURE_AGE_MS) {
            let end_us = self.stored_closure_end_us;
            self.closures.entry(database).or_insert(end_us.saturating_sub(CLOSURE_US)..end_us);
        }
    }

    pub fn is_closed(&self, database: DatabaseId, now_us: u64) -> bool {
        !self.closures.is_empty() && self.get_closure_start_us(database, now_us).is_some()
    }

    /// Returns the time since which `database` has been closed without an interruption.
    pub fn get_closure_start_us(&self, database: DatabaseId, now_us: u64) -> Option<u64> {
        self.closures.get(&database).filter(|closure| now_us < closure.end).map(|closure| closure.start)
    }

    /// The next database of the name has the same id.
    pub fn remove_database(&mut self, database: DatabaseId) {
        self.closures.remove(&database);
        self.databases.remove(&database);
    }

    fn remove_expired_leases(&mut self, now_us: u64) {
        if now_us < self.next_sweep_us {
            return;
        }
        self.next_sweep_us = now_us + LEASE_US;
        self.databases.retain(|_, leases| leases.iter().any(|lease| lease.expires_at_us > now_us));
        self.partitions.retain(|_, lease| lease.expires_at_us > now_us);
        self.moved_databases.retain(|_, end_us| *end_us > now_us);
        self.closures.retain(|_, closure| closure.end > now_us);
    }
}
