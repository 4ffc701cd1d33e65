//! The bulk calls that a gateway may take over from a slower one.
//!
//! If the client's own link is slow, a copy only delays the original. A gateway therefore gets copies of unfinished transfers
//! only for as many bytes as a recent call has shown that it carries within the attempt timeout.

/// A call counts only if it took at most 1/4 of the attempt timeout.
const MIN_SPEED_FACTOR: u64 = 4;
/// Buffers can hide the duration of a transfer, so it proves at most this multiple of its size.
const MAX_SPEED_FACTOR: u64 = 16;
const EXPIRY_MS: u64 = 30_000;
/// The size of a reply is unknown, so a copy costs this multiple of the input that the slow gateway delivered in one timeout.
const INPUT_COST_FACTOR: u64 = 8;

#[derive(Default)]
pub(crate) struct CopyAllowance {
    size_bytes: u64,
    expiry_ms: u64,
}

impl CopyAllowance {
    fn get_size_bytes(&self, now_ms: u64) -> u64 {
        if now_ms < self.expiry_ms { self.size_bytes } else { 0 }
    }

    /// Records an attempt whose request and reply of together `size_bytes` took `duration_ms`.
    pub(crate) fn record_answer(
        &mut self,
        now_ms: u64,
        size_bytes: usize,
        duration_ms: u64,
        timeout_ms: u64,
    ) {
        let speed_factor = MAX_SPEED_FACTOR.min(timeout_ms / duration_ms.max(1));
        let size_bytes = speed_factor * size_bytes as u64;
        if speed_factor >= MIN_SPEED_FACTOR && size_bytes >= self.get_size_bytes(now_ms) {
            *self = Self { size_bytes, expiry_ms: now_ms + EXPIRY_MS };
        }
    }

    /// Deducts the copy of a call whose gateway has delivered `input_bytes` since its previous timeout, or returns `false`.
    pub(crate) fn take_copy(&mut self, now_ms: u64, request_bytes: usize, input_bytes: u64) -> bool {
        let cost_bytes = request_bytes as u64 + INPUT_COST_FACTOR * input_bytes;
        let is_allowed = cost_bytes < self.get_size_bytes(now_ms);
        if is_allowed {
            self.size_bytes -= cost_bytes;
        }
        is_allowed
    }
}
