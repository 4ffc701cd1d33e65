//! The time from a bundle's commit time to the start of its TTLs and leases.
//!
//! It is positive only if a replica is down and the clocks of the others disagree. The history holds only digests, so
//! the replay finds such a delay by trying each permitted value at the first answer that depends on it. An answer that
//! is the first to show the delays of two bundles is reported as a violation.

use std::cell::RefCell;

use foldhash::HashMap;

/// The delays that the answers have shown so far, by the sequence number of their bundle.
#[derive(Default)]
pub struct TtlDelays {
    delays_ms: HashMap<u32, u64>,
    /// The arguments of [`Self::get_delay_ms`] since the last [`Self::take_used_sequences`].
    used_sequences: RefCell<Vec<u32>>,
}

impl TtlDelays {
    pub fn get_delay_ms(&self, sequence: u32) -> u64 {
        self.used_sequences.borrow_mut().push(sequence);
        self.delays_ms.get(&sequence).copied().unwrap_or(0)
    }

    pub fn set_delay_ms(&mut self, sequence: u32, delay_ms: u64) {
        self.delays_ms.insert(sequence, delay_ms);
    }

    /// Returns the bundles on whose delays the answers since the last call depend.
    pub fn take_used_sequences(&mut self) -> Vec<u32> {
        let mut sequences = self.used_sequences.take();
        sequences.sort_unstable();
        sequences.dedup();
        sequences
    }
}
