//! The time at which input reached the gateway. A handler can read it much later, if it waits behind an earlier request or
//! reply, and its database can have a successor by then.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use kuroshio_routing::ClusterClient;

/// The extension of an HTTP/1.1 request: the earliest monotonic time, in microseconds, at which its head can have arrived.
#[derive(Clone, Copy)]
pub struct HeadArrivalTime(pub u64);

/// The extension of an `Exchange` call, whose body consists of requests.
pub struct InputClock {
    cluster: Arc<dyn ClusterClient>,
    received_us: AtomicU64,
}

impl InputClock {
    pub(super) fn new(cluster: Arc<dyn ClusterClient>) -> Arc<Self> {
        Arc::new(Self { cluster, received_us: AtomicU64::new(0) })
    }

    pub(super) fn read_monotonic_us(&self) -> u64 {
        self.cluster.read_clock().monotonic_us
    }

    pub(super) fn set_received_us(&self, received_us: u64) {
        self.received_us.store(received_us, Relaxed);
    }

    /// Returns the earliest monotonic time at which the most recently read chunk can have arrived.
    pub fn get_received_us(&self) -> u64 {
        self.received_us.load(Relaxed)
    }
}
