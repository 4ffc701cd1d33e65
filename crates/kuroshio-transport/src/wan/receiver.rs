//! Deduplicates and reassembles units. Performs no I/O.
//!
//! A unit is delivered only if its sequence is above every earlier one, or is in the set of pending
//! sequences: the gaps and the partly received units. Delivery removes it from that set, so no unit is
//! delivered twice. A pending unit is abandoned after a timeout, when the set exceeds its bounds, or
//! when the sender has finished its transmissions and asks for a report.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::datagram::{FragmentLayout, Header, Payload, decode_datagram, decompress_message, split_messages};
use super::loss_estimator::LossEstimator;
use super::parity::restore_originals;
use crate::error::{ConnectionError, validate_field};

const PENDING_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PENDING_COUNT: usize = 8192;
/// Bounds the memory of the ranges while the sender asks for no report.
const MAX_LOST_RANGE_COUNT: usize = 16_384;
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
    /// The units that were abandoned since the last report.
    lost_ranges: VecDeque<Range<u64>>,
    /// The copy count of the latest datagram.
    copy_count: usize,
    pub loss_estimator: LossEstimator,
}

impl RedundantReceiver {
    pub fn new(loss_estimator: LossEstimator) -> Self {
        Self {
            next_sequence: 0,
            pending: BTreeMap::new(),
            fragment_count: 0,
            lost_ranges: VecDeque::new(),
            copy_count: 0,
            loss_estimator,
        }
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
        self.copy_count = header.copy_count;
        if is_new {
            self.notice_units(now, header.sequence + u64::from(matches!(payload, Payload::Fragment { .. })));
            self.next_sequence = header.sequence + 1;
        }
        let is_completed = match payload {
            Payload::Messages(body) if is_new || self.remove_pending(header.sequence).is_some() => {
                split_messages(body, messages)?;
                true
            }
            Payload::Messages(_) => false,
            Payload::Fragment { layout, index, data } => {
                let message = self.add_fragment(header, layout, index, data)?;
                message.map(|message| messages.push(message)).is_some()
            }
        };
        if is_completed {
            self.loss_estimator.record_unit(now, header.transmission_index);
        }
        self.abandon_units(now, 0);
        Ok(header)
    }

    /// Abandons the undelivered units below `end_sequence`, and returns all that were abandoned since the last call.
    pub fn report_losses(&mut self, now: Instant, end_sequence: u64) -> Vec<Range<u64>> {
        self.notice_units(now, end_sequence);
        self.abandon_units(now, end_sequence);
        let mut ranges = Vec::from(std::mem::take(&mut self.lost_ranges));
        ranges.sort_unstable_by_key(|range| range.start);
        ranges
    }

    /// Adds the new sequences below `end_sequence` to the pending set, as far as they fit.
    fn notice_units(&mut self, now: Instant, end_sequence: u64) {
        let first = self.next_sequence.max(end_sequence.saturating_sub(MAX_PENDING_COUNT as u64));
        self.record_loss(self.next_sequence..first);
        for sequence in first..end_sequence {
            let copy_count = self.copy_count;
            let unit = PendingUnit { noticed_at: now, copy_count, layout: None, fragments: BTreeMap::new() };
            self.pending.insert(sequence, unit);
        }
        self.next_sequence = self.next_sequence.max(end_sequence);
    }

    fn record_loss(&mut self, range: Range<u64>) {
        match self.lost_ranges.back_mut() {
            _ if range.is_empty() => {}
            Some(last) if last.end == range.start => last.end = range.end,
            _ => self.lost_ranges.push_back(range),
        }
        if self.lost_ranges.len() > MAX_LOST_RANGE_COUNT {
            self.lost_ranges.pop_front();
        }
    }

    /// Returns the message if this fragment completes it.
    fn add_fragment(
        &mut self,
        Header { sequence, transmission_index, .. }: Header,
        layout: FragmentLayout,
        index: usize,
        data: Bytes,
    ) -> Result<Option<Bytes>, ConnectionError> {
        let Some(unit) = self.pending.get_mut(&sequence) else { return Ok(None) };
        let is_consistent = *unit.layout.get_or_insert(layout) == layout;
        validate_field(is_consistent, "fragment layout", layout.message_bytes, "that of earlier fragments")?;
        self.fragment_count += usize::from(unit.fragments.insert(index, data).is_none());
        if unit.fragments.len() < layout.count_originals() {
            return Ok(None);
        }
        let repaired_count = unit.fragments.range(layout.count_originals()..).count();
        self.loss_estimator.record_fragments(layout.count_originals(), repaired_count, transmission_index);
        self.remove_pending(sequence).map(|unit| restore_message(layout, &unit.fragments)).transpose()
    }

    fn remove_pending(&mut self, sequence: u64) -> Option<PendingUnit> {
        let unit = self.pending.remove(&sequence)?;
        self.fragment_count -= unit.fragments.len();
        Some(unit)
    }

    /// Abandons the units below `end_sequence`, and those beyond the bounds of the pending set.
    fn abandon_units(&mut self, now: Instant, end_sequence: u64) {
        while let Some((&sequence, oldest)) = self.pending.first_key_value()
            && (sequence < end_sequence
                || oldest.noticed_at + PENDING_TIMEOUT < now
                || self.pending.len() > MAX_PENDING_COUNT
                || self.fragment_count * FRAGMENT_MEMORY_BYTES > MAX_FRAGMENT_MEMORY_BYTES)
        {
            self.loss_estimator.record_unit(now, oldest.copy_count + 1);
            self.remove_pending(sequence);
            self.record_loss(sequence..sequence + 1);
        }
    }
}

/// `fragments` holds as many fragments as `layout` has originals, which `decode_datagram` has validated.
fn restore_message(
    layout: FragmentLayout,
    fragments: &BTreeMap<usize, Bytes>,
) -> Result<Bytes, ConnectionError> {
    let FragmentLayout { is_compressed, message_bytes, fragment_bytes, .. } = layout;
    let original_count = layout.count_originals();
    let mut message = Vec::with_capacity(original_count * fragment_bytes);
    for index in 0..original_count {
        message.extend_from_slice(fragments.get(&index).map_or(&[], Bytes::as_ref));
        message.resize((index + 1) * fragment_bytes, 0);
    }
    if fragments.range(original_count..).next().is_some() {
        restore_originals(layout, fragments, &mut message)
            .expect("the fragments are distinct, sufficient and of equal even size");
    }
    message.truncate(message_bytes);
    Ok(if is_compressed { decompress_message(&message)? } else { message }.into())
}

#[cfg(test)]
mod tests {

    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::super::datagram::encode_datagram;
    use super::super::sender::RedundantSender;
    use super::*;
    use crate::{MAX_REDUNDANT_MESSAGE_BYTES, RedundancyConfig};

    const DATAGRAM_BYTES: usize = 1000;

    fn create_receiver(now: Instant) -> RedundantReceiver {
        RedundantReceiver::new(LossEstimator::new(now, 2))
    }

    fn generate_message(seed: usize, length: usize) -> Bytes {
        SmallRng::seed_from_u64(seed as u64).random_iter::<u8>().take(length).collect()
    }

    /// Returns the first transmission and the copies of `messages`.
    fn encode_messages(now: Instant, copy_count: usize, messages: &[Bytes]) -> Vec<Bytes> {
        let mut sender =
            RedundantSender::new(&RedundancyConfig { copy_count, ..Default::default() }, DATAGRAM_BYTES);
        sender.emit_messages(now, messages);
        sender.emit_eligible_copies(now + Duration::from_secs(1));
        assert!(sender.datagrams.iter().all(|datagram| datagram.len() <= DATAGRAM_BYTES));
        sender.datagrams
    }

    fn receive_datagrams(receiver: &mut RedundantReceiver, now: Instant, datagrams: &[Bytes]) -> Vec<Bytes> {
        let mut messages = Vec::new();
        for datagram in datagrams {
            receiver.handle_datagram(now, datagram.clone(), &mut messages).unwrap();
        }
        messages
    }

    #[test]
    fn never_delivers_an_abandoned_or_old_unit() {
        let start = Instant::now();
        let messages: Vec<_> = (0..3).map(|index| generate_message(index, 900)).collect();
        let datagrams = encode_messages(start, 0, &messages);
        let mut receiver = create_receiver(start);
        assert_eq!(receive_datagrams(&mut receiver, start, &datagrams[1..2]), messages[1..2]);
        let later = start + PENDING_TIMEOUT * 2;
        assert_eq!(receive_datagrams(&mut receiver, later, &datagrams[2..]), messages[2..]);
        assert_eq!(receive_datagrams(&mut receiver, later, &datagrams), Vec::<Bytes>::new());
    }

    #[test]
    fn bounds_gaps_and_incomplete_messages() {
        let now = Instant::now();
        let mut receiver = create_receiver(now);
        let layout = FragmentLayout {
            is_compressed: false,
            message_bytes: 100_000,
            fragment_bytes: 1000,
            parity_count: 0,
        };
        for sequence in (0..1000).chain([1 << 40]) {
            let header = Header { sequence, transmission_index: 0, copy_count: 0, requested_copy_count: 0 };
            for index in 0..99 {
                let payload = Payload::Fragment { layout, index, data: vec![0; 1000].into() };
                receive_datagrams(&mut receiver, now, &[encode_datagram(header, &payload)]);
            }
            let fragment_count: usize = receiver.pending.values().map(|unit| unit.fragments.len()).sum();
            assert_eq!(fragment_count, receiver.fragment_count);
            assert!(
                fragment_count * 1000 <= MAX_FRAGMENT_MEMORY_BYTES
                    && receiver.pending.len() <= MAX_PENDING_COUNT
            );
        }
    }

    #[test]
    fn compressible_message_needs_fewer_datagrams_and_survives_the_loss_of_any() {
        let now = Instant::now();
        // One fragment and its copy; three fragments and two of parity.
        for (pattern_bytes, expected_count) in [(100, 2), (2000, 5)] {
            let expected = [Bytes::from(generate_message(0, pattern_bytes).repeat(50))];
            let datagrams = encode_messages(now, 1, &expected);
            assert_eq!(datagrams.len(), expected_count);
            for lost_index in 0..expected_count {
                let received = [&datagrams[..lost_index], &datagrams[lost_index + 1..]].concat();
                assert!(receive_datagrams(&mut create_receiver(now), now, &received) == expected);
            }
        }
    }

    #[test]
    fn few_fragmented_messages_lower_the_copy_count_only_for_low_independent_loss() {
        let now = Instant::now();
        let messages = Vec::from_iter((0..20).map(|seed| generate_message(seed, 100_000)));
        let datagrams = encode_messages(now, 2, &messages);
        // Of each `period` datagrams, `lost_count` consecutive ones are lost.
        for (period, lost_count, expected_count) in [(100, 1, 1), (33, 1, 2), (10_000, 200, 2), (100, 0, 2)] {
            let received =
                Vec::from_iter(datagrams.chunks(period).flat_map(|chunk| &chunk[lost_count..]).cloned());
            let mut receiver = create_receiver(now);
            assert_eq!(receive_datagrams(&mut receiver, now, &received).len(), messages.len());
            let copy_count = receiver.loss_estimator.get_required_copy_count();
            assert_eq!(copy_count, expected_count, "{lost_count} of {period} datagrams are lost");
        }
    }

    #[test]
    fn refuses_a_wrong_decompressed_size() {
        for (stated_bytes, actual_bytes) in [(999, 1000), (1001, 1000), (1_114_113_u32, 1_114_113)] {
            let data = [&stated_bytes.to_le_bytes()[..], &lz4_flex::block::compress(&vec![0; actual_bytes])]
                .concat();
            let error = decompress_message(&data).unwrap_err().to_string();
            assert!(error.contains(&format!("decompressed size is {stated_bytes}")), "{error}");
        }
    }

    proptest! {
        #[test]
        fn delivers_each_message_once_in_any_datagram_order(
            lengths in vec(prop_oneof![0..100usize, 980..1000usize, 0..6000usize], 1..20),
            swaps in vec(any::<(Index, Index)>(), 0..100),
        ) {
            let now = Instant::now();
            let mut expected: Vec<_> = lengths.iter().enumerate().map(|(seed, &length)| generate_message(seed, length)).collect();
            let mut datagrams = encode_messages(now, 3, &expected);
            let datagram_count = datagrams.len();
            swaps.iter().for_each(|(left, right)| datagrams.swap(left.index(datagram_count), right.index(datagram_count)));
            let mut messages = receive_datagrams(&mut create_receiver(now), now, &datagrams);
            messages.sort();
            expected.sort();
            prop_assert_eq!(messages, expected);
        }

        #[test]
        fn parity_replaces_any_lost_fragments(
            length in prop_oneof![8 => 1000..5000usize, 8 => 1000..150_000usize, 1 => 1000..=MAX_REDUNDANT_MESSAGE_BYTES, 1 => Just(MAX_REDUNDANT_MESSAGE_BYTES)],
            losses in vec(any::<Index>(), 150),
        ) {
            let now = Instant::now();
            let expected = [generate_message(0, length)];
            let mut datagrams = encode_messages(now, 1, &expected);
            let Ok((_, Payload::Fragment { layout, .. })) = decode_datagram(datagrams[0].clone()) else {
                panic!("a message of {length} bytes was not fragmented");
            };
            for loss in &losses[..layout.parity_count] {
                datagrams.remove(loss.index(datagrams.len()));
            }
            let mut receiver = create_receiver(now);
            prop_assert!(receive_datagrams(&mut receiver, now, &datagrams[1..]).is_empty());
            prop_assert!(receive_datagrams(&mut receiver, now, &datagrams[..1]) == expected);
        }

        #[test]
        fn corrupt_datagrams_give_an_error_or_bounded_output(
            lengths in vec(0..4000usize, 1..6),
            corruptions in vec((any::<Index>(), 0..16usize, prop_oneof![0..5u8, any::<u8>()], prop::bool::weighted(0.2)), 1..20),
        ) {
            let now = Instant::now();
            let messages: Vec<_> = lengths.iter().map(|&length| generate_message(0, length)).collect();
            let mut datagrams: Vec<Vec<u8>> = encode_messages(now, 1, &messages).into_iter().map(Vec::from).collect();
            for (index, offset, value, is_truncation) in corruptions {
                let datagram = index.get_mut(&mut datagrams);
                if is_truncation {
                    datagram.truncate(offset);
                } else if let Some(byte) = datagram.get_mut(offset) {
                    *byte = value;
                }
            }
            let input_bytes: usize = datagrams.iter().map(Vec::len).sum();
            let (mut receiver, mut output) = (create_receiver(now), Vec::new());
            for datagram in datagrams {
                receiver.handle_datagram(now, datagram.into(), &mut output).ok();
            }
            prop_assert!(output.iter().map(Bytes::len).sum::<usize>() <= input_bytes);
        }
    }
}
