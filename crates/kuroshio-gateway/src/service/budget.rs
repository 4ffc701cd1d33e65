//! The bound on the memory that requests in flight hold on one gateway.
//!
//! A token other than the admin token may hold at most twice the memory that is still free. One tenant can therefore
//! use two thirds of the limit, and `n` overloaded tenants leave `1 / (2n + 1)` of it to the others. Tokens are
//! hashed to a fixed number of counters, so admission takes no lock.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use kuroshio_control::Grant;
use kuroshio_proto::{Unknown, UnknownReason};

const SHARE_COUNT: usize = 16_384;

/// The bytes that are reserved, and their limit.
pub struct ByteBudget {
    reserved_bytes: AtomicUsize,
    max_bytes: usize,
    /// The reserved bytes of the tokens that hash to each index.
    share_bytes: Box<[AtomicUsize]>,
    hasher: RandomState,
}

impl ByteBudget {
    pub fn new(max_bytes: usize) -> Self {
        let share_bytes = (0..SHARE_COUNT).map(|_| AtomicUsize::new(0)).collect();
        Self { reserved_bytes: AtomicUsize::new(0), max_bytes, share_bytes, hasher: RandomState::new() }
    }
}

/// A part of the gateway's in-flight bytes, which is released on drop.
pub struct Reservation {
    budget: Arc<ByteBudget>,
    /// `None` for the admin token.
    share_index: Option<usize>,
    size_bytes: usize,
}

impl Reservation {
    pub(super) fn new(budget: Arc<ByteBudget>, grant: &Grant, size_bytes: usize) -> Result<Self, Unknown> {
        let share_index = match grant {
            Grant::ClusterAdmin => None,
            Grant::Scoped(token) => Some(budget.hasher.hash_one(&token.id) as usize % SHARE_COUNT),
        };
        let mut reservation = Self { budget, share_index, size_bytes: 0 };
        reservation.add_bytes(size_bytes)?;
        Ok(reservation)
    }

    /// Grows the reservation by `size_bytes`, or refuses with `Overloaded` and leaves it unchanged.
    pub fn add_bytes(&mut self, size_bytes: usize) -> Result<(), Unknown> {
        let ByteBudget { reserved_bytes, max_bytes, share_bytes, .. } = &*self.budget;
        let share = self.share_index.map(|index| &share_bytes[index]);
        let token_bytes = share.map_or(0, |share| share.load(Ordering::Relaxed));
        let add_within_limit = |total: usize| {
            total.checked_add(size_bytes).filter(|total| total + token_bytes / 2 <= *max_bytes)
        };
        reserved_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_within_limit).map_err(
            |total| {
                let message = format!(
                    "the gateway has {total} request bytes in flight, and {size_bytes} more exceed \
                 the token's share of max_in_flight_bytes {max_bytes}"
                );
                Unknown::new(UnknownReason::Overloaded, message)
            },
        )?;
        if let Some(share) = share {
            share.fetch_add(size_bytes, Ordering::Relaxed);
        }
        self.size_bytes += size_bytes;
        Ok(())
    }

    /// Shrinks the reservation by `size_bytes`, which it must hold.
    pub fn release_bytes(&mut self, size_bytes: usize) {
        assert!(
            size_bytes <= self.size_bytes,
            "size_bytes {size_bytes} exceeds the reserved {}",
            self.size_bytes
        );
        self.size_bytes -= size_bytes;
        self.budget.reserved_bytes.fetch_sub(size_bytes, Ordering::Relaxed);
        if let Some(index) = self.share_index {
            self.budget.share_bytes[index].fetch_sub(size_bytes, Ordering::Relaxed);
        }
    }

    /// Counts `reply` until it has been sent, so that slow clients cannot accumulate large replies. The request
    /// must be safe to repeat, because the reply is discarded if the gateway is overloaded.
    pub fn hold_reply(mut self, reply: Vec<u8>) -> Result<Bytes, Unknown> {
        // The cap lets an idle gateway send a reply of any size.
        self.add_bytes(reply.len().min(self.budget.max_bytes / 2))?;
        Ok(Bytes::from_owner(HeldReply { reply, _reservation: self }))
    }
}

struct HeldReply {
    reply: Vec<u8>,
    _reservation: Reservation,
}

impl AsRef<[u8]> for HeldReply {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.release_bytes(self.size_bytes);
    }
}
