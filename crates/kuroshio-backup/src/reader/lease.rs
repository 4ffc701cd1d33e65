//! A follower's listings renew its lease on the databases. A deletion then waits until a later listing confirms that the backup
//! has stored the last commit.

use std::time::Duration;

use kuroshio_grpc::v1::BackupPass;
use tokio::time::Instant;

use super::ALL_DATABASES_INTERVAL;

/// The least pause between two listings while a deletion waits.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Lease {
    backup_id: u64,
    /// The number of a pass is the time from here to its start.
    origin: Instant,
    renewed_at: Instant,
    stored_number: u64,
}

impl Lease {
    pub fn new() -> Self {
        let origin = Instant::now();
        Self { backup_id: rand::random(), origin, renewed_at: origin, stored_number: 0 }
    }

    fn compute_pass_number(&self, start_time: Instant) -> u64 {
        (start_time - self.origin).as_nanos() as u64
    }

    /// Returns the latest start of the next listing, whatever the backup's interval is.
    pub fn get_renewal_time(&self) -> Instant {
        self.renewed_at + ALL_DATABASES_INTERVAL
    }

    pub fn start_renewal(&mut self, start_time: Instant) -> BackupPass {
        self.renewed_at = start_time;
        BackupPass {
            backup_id: self.backup_id,
            number: self.compute_pass_number(start_time),
            stored_number: self.stored_number,
        }
    }

    /// Records that the backup has every head of the listing that began at `start_time`.
    pub fn confirm_storage(&mut self, start_time: Instant) {
        self.stored_number = self.stored_number.max(self.compute_pass_number(start_time));
    }
}

/// Returns the start of the pass after one from `start_time` that has found a waiting deletion. Listings take at most half of the time.
pub(super) fn compute_confirmation_time(start_time: Instant) -> Instant {
    Instant::now() + start_time.elapsed().max(CONFIRMATION_INTERVAL)
}
