//! The routers of a node. Each has its own lock and the pending requests of some shards.
//!
//! The shards of another region share a router, which therefore sees every reply from that region's ingresses and can
//! judge their health. All routers know all leaders, because a request stays in its router when its database has moved.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use arc_swap::ArcSwap;
use kuroshio_admission::{ByteBudget, TokenShares};
use kuroshio_proto::{NodeId, Now, RegionId, ShardId};
use kuroshio_routing::{
    Detour, ResultSink, Router, RouterMetrics, RouterOutput, SilentTotals, TOKEN_INDEX_SHIFT,
};
use parking_lot::Mutex;

use crate::request_sample::SampleStart;
use crate::{CoreConfig, NodeOutput, Outputs};

/// The age at which the routers' copy of the state of the links is renewed before their next input.
const LINK_POLL_INTERVAL_US: u64 = 100_000;
/// The same while a link has an allowance. It must be well below the time in which that link sends its backlog.
const FAST_LINK_POLL_INTERVAL_US: u64 = 10_000;

/// What the transport measures about the link to a peer.
#[derive(Debug, Clone, Copy)]
pub struct LinkState {
    /// The peer.
    pub peer: NodeId,
    /// The round-trip time, or 0 if it is unknown.
    pub rtt_us: u64,
    /// Whether the send queue is over its bound.
    pub is_congested: bool,
    /// The bytes of requests that a link with a bottleneck takes until the next report.
    pub allowance_bytes: Option<usize>,
}

/// The local origin of a request.
pub(crate) struct Caller {
    pub sink: Arc<dyn ResultSink>,
    pub tag: u64,
    pub sample_start: Option<SampleStart>,
}

struct RouterState {
    router: Router<Caller>,
    /// The time of the last input. Threads read the clock before they wait for the lock, so theirs may be earlier.
    time_us: u64,
    /// The report of the links that the router has received.
    links: Arc<Vec<LinkState>>,
}

#[repr(align(128))]
struct Partition {
    state: Mutex<RouterState>,
    /// The router's pending bytes after its last input.
    pending_bytes: AtomicUsize,
}

pub(crate) struct Routers {
    region: RegionId,
    partitions: Box<[Partition]>,
    /// At or before the deadline of every router.
    deadline_us: AtomicU64,
    links: ArcSwap<Vec<LinkState>>,
    next_link_poll_us: AtomicU64,
}

impl Routers {
    pub fn new(config: &CoreConfig, result_budget: &Arc<ByteBudget>) -> Self {
        let (silent_totals, token_shares) = (Arc::<SilentTotals>::default(), TokenShares::default());
        let create_partition = |index: u8| {
            // The random part keeps a late reply to the previous process from matching a request of this one.
            let first_token = u64::from(index) << TOKEN_INDEX_SHIFT | config.seed >> (65 - TOKEN_INDEX_SHIFT);
            let mut router = Router::new(config.node, config.router.clone(), first_token);
            router.set_knows_removed_nodes(false);
            router.set_silent_totals(silent_totals.clone());
            router.set_token_shares(token_shares.clone());
            router.set_result_budget(result_budget.clone());
            router.set_cancellation_check(|caller: &Caller| caller.sink.is_cancelled());
            let state = RouterState { router, time_us: 0, links: Arc::default() };
            Partition { state: Mutex::new(state), pending_bytes: AtomicUsize::new(0) }
        };
        Self {
            region: config.node.get_region(),
            partitions: (0..config.router_count.get()).map(create_partition).collect(),
            deadline_us: AtomicU64::new(u64::MAX),
            links: ArcSwap::default(),
            next_link_poll_us: AtomicU64::new(0),
        }
    }

    pub fn iter_indexes(&self) -> impl Iterator<Item = usize> + use<> {
        0..self.partitions.len()
    }

    /// Returns the index of the router that accepts the requests for `shard`.
    pub fn get_shard_index(&self, shard: ShardId) -> usize {
        let number = if shard.get_region() == self.region { shard.0 } else { shard.get_region().0.into() };
        number as usize % self.partitions.len()
    }

    /// Returns the index of the router that issued `token`, if this process did.
    pub fn get_token_index(&self, token: u64) -> usize {
        ((token >> TOKEN_INDEX_SHIFT) as usize).min(self.partitions.len() - 1)
    }

    /// Gives inputs to one router, with a time that never decreases. The caller performs the returned outputs, outside
    /// the lock.
    pub fn update_router(
        &self,
        now: Now,
        index: usize,
        outputs: &mut Outputs,
        update: impl FnOnce(&mut Router<Caller>, Now),
    ) -> Vec<RouterOutput<Caller>> {
        let others = self.partitions.iter().enumerate().filter(|&(other_index, _)| other_index != index);
        let other_bytes: usize = others.map(|(_, other)| other.pending_bytes.load(Relaxed)).sum();
        let partition = &self.partitions[index];
        let RouterState { router, time_us, links } = &mut *partition.state.lock();
        *time_us = now.monotonic_us.max(*time_us);
        if !Arc::ptr_eq(links, &self.links.load()) {
            *links = self.links.load_full();
            for link in links.iter() {
                router.set_link_status(link.peer, link.rtt_us, link.is_congested);
                router.set_link_allowance(link.peer, link.allowance_bytes);
            }
        }
        router.set_other_router_bytes(other_bytes);
        update(router, Now { monotonic_us: *time_us, ..now });
        partition.pending_bytes.store(router.get_pending_bytes(), Relaxed);
        if let Some(deadline_us) = router.get_next_deadline_us()
            && deadline_us < self.get_deadline_us()
            && deadline_us < self.deadline_us.fetch_min(deadline_us, SeqCst)
        {
            outputs.actions.push(NodeOutput::WakeRouterTimer);
        }
        router.take_outputs()
    }

    pub fn get_deadline_us(&self) -> u64 {
        self.deadline_us.load(SeqCst)
    }

    /// Returns whether the deadline has passed. If so, the caller must update every router, which sets the next one.
    pub fn take_deadline(&self, now: Now) -> bool {
        let clear_deadline = |deadline_us| (deadline_us <= now.monotonic_us).then_some(u64::MAX);
        self.deadline_us.fetch_update(SeqCst, SeqCst, clear_deadline).is_ok()
    }

    /// Takes no router's lock, because the threads of the log and of the replicas call it too.
    pub fn refresh_links(&self, now: Now, list_links: impl FnOnce() -> Vec<LinkState>) {
        if now.monotonic_us < self.next_link_poll_us.load(Relaxed) {
            return;
        }
        let links = list_links();
        let has_bottleneck = links.iter().any(|link| link.allowance_bytes.is_some());
        let interval_us = if has_bottleneck { FAST_LINK_POLL_INTERVAL_US } else { LINK_POLL_INTERVAL_US };
        self.next_link_poll_us.store(now.monotonic_us + interval_us, Relaxed);
        self.links.store(Arc::new(links));
    }

    pub fn list_detours(&self, now: Now) -> BTreeSet<Detour> {
        self.partitions.iter().flat_map(|partition| partition.state.lock().router.list_detours(now)).collect()
    }

    /// Only the router of a region's shards probes its ingresses, so one router's evidence suffices for a region.
    pub fn is_region_cut_off(&self) -> bool {
        let regions =
            self.partitions.iter().map(|partition| partition.state.lock().router.list_reachable_regions());
        regions.reduce(|left, right| &left & &right).is_some_and(|regions| regions.is_empty())
    }

    pub fn sum_metrics(&self) -> RouterMetrics {
        self.partitions.iter().map(|partition| partition.state.lock().router.get_metrics()).sum()
    }
}
