//! Divides the replicas' memory among the shards of a node.
//!
//! The limits of a replica's queues follow from an equal share. Those of its cached entries follow from a weighted share: half
//! of the memory is divided equally, and half by the recent growth of each log. A shard that takes most of the node's writes can
//! therefore apply long runs of entries, which cost less per commit.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The half-life of a shard's weight, and the interval between the updates of its shares.
const PERIOD_US: u64 = 500_000;
/// The weight of an idle shard, so that a few writes take nothing from the others.
const MIN_WEIGHT_BYTES: u64 = 1 << 20;

pub(crate) struct ReplicaMemory {
    total_bytes: u64,
    shard_count: AtomicU64,
    total_weight_bytes: AtomicU64,
}

impl ReplicaMemory {
    pub fn new(total_bytes: usize) -> Arc<Self> {
        Arc::new(Self {
            total_bytes: total_bytes as u64,
            shard_count: 0.into(),
            total_weight_bytes: 0.into(),
        })
    }
}

/// One shard's part of a [`ReplicaMemory`].
pub(crate) struct MemoryShare {
    memory: Arc<ReplicaMemory>,
    /// The shard's part of `total_weight_bytes`.
    weight_bytes: u64,
    /// The growth of the log since the weight was updated.
    log_bytes: u64,
    /// The values at the last update.
    period_number: u64,
    shard_count: u64,
}

impl MemoryShare {
    pub fn new(memory: Arc<ReplicaMemory>) -> Self {
        memory.shard_count.fetch_add(1, Relaxed);
        memory.total_weight_bytes.fetch_add(MIN_WEIGHT_BYTES, Relaxed);
        Self { memory, weight_bytes: MIN_WEIGHT_BYTES, log_bytes: 0, period_number: 0, shard_count: 0 }
    }

    pub fn record_log_growth(&mut self, size_bytes: usize) {
        self.log_bytes += size_bytes as u64;
    }

    /// Returns the equal and the weighted share in bytes, if a period has ended or the number of shards has changed.
    pub fn update_shares(&mut self, now_us: u64) -> Option<(u64, u64)> {
        let ReplicaMemory { total_bytes, shard_count, total_weight_bytes } = &*self.memory;
        let (period_count, shard_count) =
            ((now_us / PERIOD_US).saturating_sub(self.period_number), shard_count.load(Relaxed));
        if period_count == 0 && shard_count == self.shard_count {
            return None;
        }
        (self.period_number, self.shard_count) = (now_us / PERIOD_US, shard_count);
        let weight_bytes = ((self.weight_bytes + std::mem::take(&mut self.log_bytes))
            >> period_count.min(63))
        .max(MIN_WEIGHT_BYTES);
        total_weight_bytes.fetch_add(weight_bytes.wrapping_sub(self.weight_bytes), Relaxed);
        self.weight_bytes = weight_bytes;
        let equal_bytes = total_bytes / shard_count;
        let proportional_bytes = u128::from(*total_bytes) * u128::from(weight_bytes)
            / u128::from(total_weight_bytes.load(Relaxed));
        Some((equal_bytes, equal_bytes.midpoint(proportional_bytes as u64)))
    }
}

impl Drop for MemoryShare {
    fn drop(&mut self) {
        self.memory.shard_count.fetch_sub(1, Relaxed);
        self.memory.total_weight_bytes.fetch_sub(self.weight_bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weighted_shares_follow_the_logs_and_add_up_to_the_total() {
        let memory = ReplicaMemory::new(1200);
        let mut shares = [(); 3].map(|()| MemoryShare::new(memory.clone()));
        let update_all = |shares: &mut [MemoryShare; 3], now_us| {
            shares.each_mut().map(|share| share.update_shares(now_us))
        };
        assert_eq!(update_all(&mut shares, 0), [Some((400, 400)); 3]);

        shares[0].record_log_growth(195 << 20);
        assert_eq!(update_all(&mut shares, PERIOD_US - 1), [None; 3]);
        assert_eq!(
            update_all(&mut shares, PERIOD_US),
            [Some((400, 788)), Some((400, 206)), Some((400, 206))]
        );
        assert_eq!(update_all(&mut shares, 100 * PERIOD_US), [Some((400, 400)); 3]);

        let [mut first, second, third] = shares;
        drop((second, third));
        assert_eq!(first.update_shares(100 * PERIOD_US), Some((1200, 1200)));
    }
}
