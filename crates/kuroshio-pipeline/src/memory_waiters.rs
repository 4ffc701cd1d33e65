//! The databases of one pipeline that have a [`MemoryClaim`] on a budget of the node.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Poll, Wake, Waker};

use indexmap::IndexSet;
use kuroshio_admission::{MemoryClaim, Reservation};
use kuroshio_proto::DatabaseId;

type DatabaseSet = IndexSet<DatabaseId, foldhash::fast::RandomState>;

struct GrantSignal {
    has_grant: AtomicBool,
    host_waker: Waker,
}

impl Wake for GrantSignal {
    fn wake(self: Arc<Self>) {
        self.has_grant.store(true, SeqCst);
        self.host_waker.wake_by_ref();
    }
}

pub(crate) struct MemoryWaiters {
    databases: DatabaseSet,
    /// The earliest deadline of the claims of `databases`.
    pub deadline_us: Option<u64>,
    signal: Arc<GrantSignal>,
}

impl MemoryWaiters {
    pub fn new(host_waker: Waker) -> Self {
        let signal = Arc::new(GrantSignal { has_grant: false.into(), host_waker });
        Self { databases: DatabaseSet::default(), deadline_us: None, signal }
    }

    /// Returns the reservation of `claim`. Without one, `database` becomes ready at the grant or at `deadline_us`.
    pub fn poll_claim(
        &mut self,
        database: DatabaseId,
        claim: &mut MemoryClaim,
        deadline_us: Option<u64>,
    ) -> Option<Reservation> {
        if let Poll::Ready(reservation) = claim.poll_reservation(&self.signal.clone().into()) {
            return Some(reservation);
        }
        self.databases.insert(database);
        self.deadline_us = self.deadline_us.into_iter().chain(deadline_us).min();
        None
    }

    /// Returns the databases that must poll their claims again.
    pub fn take_ready_databases(&mut self, now_us: u64) -> Option<DatabaseSet> {
        let is_ready = !self.databases.is_empty()
            && (self.signal.has_grant.swap(false, SeqCst)
                || self.deadline_us.is_some_and(|deadline_us| deadline_us <= now_us));
        is_ready.then(|| {
            self.deadline_us = None;
            std::mem::take(&mut self.databases)
        })
    }
}
