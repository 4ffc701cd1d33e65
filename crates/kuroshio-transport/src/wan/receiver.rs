//! Deduplicates and reassembles units. Performs no I/O.
//!
//! A unit is delivered only if its sequence is above every earlier one, or is in the set of pending
//! sequences: the gaps and the partly received units. Delivery removes it from that set, so no unit is
//! delivered twice. A pending unit is abandoned after a timeout or when the set exceeds its bounds.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::datagram::{FragmentLayout, Header, Payload, decode_datagram, split_messages};
use super::loss_estimator::LossEstimator;
use crate::error::{ConnectionError, validate_field};

const PENDING_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PENDING_COUNT: usize = 8192;
const MAX_FRAGMENT_MEMORY_BYTES: usize = 16 << 20;
/// The memory accounted for a fragment: it retains the buffer of its packet, whatever its own length.
const FRAGMENT_MEMORY_BYTES: usize = 1536;

struct PendingUnit {
    noticed_at: Instant,
    /// The copy count of the datagram that revealed this unit.
    copy_count: usize,
    layout: Option<FragmentLayout>,
    fragments: BTreeMap<usize, Bytes>,
}

pub(super) struct RedundantReceiver {
    /// One more than the highest sequence received.
    next_sequence: u64,
    pending: BTreeMap<u64, PendingUnit>,
    /// The number of fragments in `pending`.
    fragment_count: usize,
    pub loss_estimator: LossEstimator,
}

impl RedundantReceiver {
    pub fn new(loss_estimator: LossEstimator) -> Self {
        Self { next_sequence: 0, pending: BTreeMap::new(), fragment_count: 0, loss_estimator }
    }

    /// Appends the messages that `datagram` completes to `messages`, and returns its header.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        datagram: Bytes,
        messages: &mut Vec<Bytes>,
    ) -> Result<Header, ConnectionError> {
        let (header, payload) = decode_datagram(datagram)?;
        let is_new = header.sequence >= self.next_sequence;
        if is_new {
            let first = self.next_sequence.max(header.sequence.saturating_sub(MAX_PENDING_COUNT as u64));
            let end = header.sequence + u64::from(matches!(payload, Payload::Fragment { .. }));
            for sequence in first..end {
                let copy_count = header.copy_count;
                let unit =
                    PendingUnit { noticed_at: now, copy_count, layout: None, fragments: BTreeMap::new() };
                self.pending.insert(sequence, unit);
            }
            self.next_sequence = header.sequence + 1;
        }
        let is_completed = match payload {
            Payload::Messages(body) if is_new || self.remove_pending(header.sequence).is_some() => {
                split_messages(body, messages)?;
                true
            }
            Payload::Messages(_) => false,
            Payload::Fragment { layout, index, data } => {
                let message = self.add_fragment(header.sequence, layout, index, data)?;
                message.map(|message| messages.push(message)).is_some()
            }
        };
        if is_completed {
            self.loss_estimator.record_unit(now, header.transmission_index);
        }
        self.abandon_units(now);
        Ok(header)
    }

    /// Returns the message if this fragment completes it.
    fn add_fragment(
        &mut self,
        sequence: u64,
        layout: FragmentLayout,
        index: usize,
        data: Bytes,
    ) -> Result<Option<Bytes>, ConnectionError> {
        let Some(unit) = self.pending.get_mut(&sequence) else { return Ok(None) };
        let is_consistent = *unit.layout.get_or_insert(layout) == layout;
        validate_field(is_consistent, "fragment layout", layout.message_bytes, "that of earlier fragments")?;
        self.fragment_count += usize::from(unit.fragments.insert(index, data).is_none());
        if unit.fragments.len() < layout.original_count {
            return Ok(None);
        }
        Ok(self.remove_pending(sequence).map(|unit| restore_message(layout, &unit.fragments)))
    }

    fn remove_pending(&mut self, sequence: u64) -> Option<PendingUnit> {
        let unit = self.pending.remove(&sequence)?;
        self.fragment_count -= unit.fragments.len();
        Some(unit)
    }

    fn abandon_units(&mut self, now: Instant) {
        while let Some((&sequence, oldest)) = self.pending.first_key_value()
            && (oldest.noticed_at + PENDING_TIMEOUT < now
                || self.pending.len() > MAX_PENDING_COUNT
                || self.fragment_count * FRAGMENT_MEMORY_BYTES > MAX_FRAGMENT_MEMORY_BYTES)
        {
            self.loss_estimator.record_unit(now, oldest.copy_count + 1);
            self.remove_pending(sequence);
        }
    }
}

/// `fragments` holds `layout.original_count` fragments that `decode_datagram` validated against `layout`.
fn restore_message(layout: FragmentLayout, fragments: &BTreeMap<usize, Bytes>) -> Bytes {
    let FragmentLayout { message_bytes, original_count, parity_count } = layout;
    let originals = fragments.range(..original_count).map(|(&index, data)| (index, data));
    let parity = fragments.range(original_count..).map(|(&index, data)| (index - original_count, data));
    let restored = match parity.clone().next() {
        None => BTreeMap::new(),
        Some(_) => reed_solomon_simd::decode(original_count, parity_count, originals, parity)
            .expect("the fragments are distinct, sufficient and of equal even size"),
    };
    let mut message = Vec::with_capacity(original_count * layout.get_fragment_bytes());
    for index in 0..original_count {
        message.extend_from_slice(fragments.get(&index).map_or_else(|| &restored[&index][..], Bytes::as_ref));
    }
    message.truncate(message_bytes);
    message.into()
}
