//! Turns messages into datagrams, and schedules their copies. Performs no I/O.
//!
//! Copy `n` of a unit becomes eligible `copy_delays_ms[n - 1]` after the first transmission, and is due
//! `piggyback_window_ms` later. Eligible copies are sent whenever the link sends new messages or a due
//! copy, so on an active link most copies cost bytes but no packet. On a quiet link, the first copy is due as soon as it is
//! eligible: its wait would rarely save a packet, and is part of the p99 at 1% loss.
//!
//! A fragmented unit has `2 + original_count / 8` parity fragments. The first transmission has the
//! originals and half of the parity, and the first copy has the other half: that repairs independent
//! loss. Later copies exist to survive an outage, and repeat every fragment.
//!
//! A message is compressed before its division. If it then fits in one fragment, it has plain copies.
//! Fragments fill their packets, unless that would enlarge the parity by more than a third.
//!
//! The transmissions of a large message wait in a queue of their own, so that the datagrams of other messages overtake them.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::datagram::{
    FRAGMENT_HEADER_BYTES, FragmentLayout, HEADER_BYTES, Header, LENGTH_PREFIX_BYTES, Payload,
    append_message, compress_message, decompress_message, encode_datagram, split_messages,
};
use super::parity::append_parity;
use crate::RedundancyConfig;
use crate::config::MAX_COPY_COUNT;

/// With smaller datagrams, the fragment count of the largest message could exceed its limit.
pub(super) const MIN_DATAGRAM_BYTES: usize = 1000;

/// A link is quiet if the mean interval between its batches of messages exceeds this number of piggyback windows.
const QUIET_WINDOW_COUNT: u32 = 2;

enum UnitBody {
    Messages(Payload),
    /// `message` is the part of the fragments' buffer that holds the originals, without their padding.
    Fragments {
        layout: FragmentLayout,
        message: Bytes,
        fragments: Vec<Payload>,
    },
}

pub(super) struct Unit {
    pub sequence: u64,
    copy_count: usize,
    is_large: bool,
    body: UnitBody,
}

impl Unit {
    pub fn get_memory_bytes(&self) -> usize {
        let body_bytes = match &self.body {
            // The buffer has grown by doubling.
            UnitBody::Messages(payload) => 2 * payload.get_data().len(),
            UnitBody::Fragments { layout, fragments, .. } => {
                fragments.len() * (layout.fragment_bytes + size_of::<Payload>())
            }
        };
        2 * size_of::<Self>() + body_bytes
    }

    /// Returns copies of the messages from which this unit was built.
    pub fn restore_messages(&self) -> Vec<Bytes> {
        let mut messages = Vec::new();
        let result = match &self.body {
            UnitBody::Messages(payload) => split_messages(payload.get_data().clone(), &mut messages),
            UnitBody::Fragments { layout, message, .. } if layout.is_compressed => {
                decompress_message(message).map(|message| messages.push(message.into()))
            }
            UnitBody::Fragments { message, .. } => return vec![Bytes::copy_from_slice(message)],
        };
        result.expect("this sender has encoded the unit");
        messages
    }

    fn get_payloads(&self, transmission_index: usize) -> &[Payload] {
        match &self.body {
            UnitBody::Messages(payload) => std::slice::from_ref(payload),
            UnitBody::Fragments { layout, fragments, .. } => {
                let (first, second) = fragments.split_at(layout.count_originals() + layout.parity_count / 2);
                match transmission_index {
                    0 => first,
                    1 if layout.parity_count > 0 => second,
                    _ => fragments,
                }
            }
        }
    }
}

pub(super) struct RedundantSender {
    /// The number of copies of the next units.
    pub copy_count: usize,
    /// The value of [`Header::requested_copy_count`] in the next datagrams.
    pub requested_copy_count: usize,
    /// The datagrams to transmit, in order. The caller drains it.
    pub datagrams: Vec<Bytes>,
    /// The units since the caller last drained it.
    pub new_units: Vec<Arc<Unit>>,
    /// The size of the emitted messages after compression, without copies and parity. The caller resets it.
    pub message_bytes: usize,
    max_datagram_bytes: usize,
    copy_delays: [Duration; MAX_COPY_COUNT],
    piggyback_window: Duration,
    /// The time of the latest batch of messages, and the moving average of the intervals between batches.
    last_batch_time: Option<Instant>,
    mean_batch_interval: Duration,
    has_fragment_parity: bool,
    next_sequence: u64,
    /// Element `n` holds the units that wait for copy `n + 1` with their send times, oldest first.
    scheduled_copies: [VecDeque<(Instant, Arc<Unit>)>; MAX_COPY_COUNT],
    /// The unfinished transmissions of large units, each with its index and the number of its emitted datagrams.
    large_transmissions: VecDeque<(Arc<Unit>, usize, usize)>,
}

impl RedundantSender {
    pub fn new(config: &RedundancyConfig, max_datagram_bytes: usize) -> Self {
        assert!(
            max_datagram_bytes >= MIN_DATAGRAM_BYTES,
            "max_datagram_bytes is {max_datagram_bytes}, expected at least {MIN_DATAGRAM_BYTES}"
        );
        Self {
            copy_count: config.copy_count,
            requested_copy_count: config.copy_count,
            datagrams: Vec::new(),
            new_units: Vec::new(),
            message_bytes: 0,
            max_datagram_bytes,
            copy_delays: config.copy_delays_ms.map(Duration::from_millis),
            piggyback_window: Duration::from_millis(config.piggyback_window_ms),
            last_batch_time: None,
            mean_batch_interval: Duration::ZERO,
            has_fragment_parity: config.fragment_parity,
            next_sequence: 0,
            scheduled_copies: Default::default(),
            large_transmissions: VecDeque::new(),
        }
    }

    /// Emits the first transmission of `messages`, each of at most `MAX_REDUNDANT_MESSAGE_BYTES`.
    pub fn emit_messages(&mut self, now: Instant, messages: &[Bytes]) {
        let max_body_bytes = self.max_datagram_bytes - HEADER_BYTES;
        let mut body = Vec::new();
        for message in messages {
            let encoded_bytes = LENGTH_PREFIX_BYTES + message.len();
            if !body.is_empty() && body.len() + encoded_bytes > max_body_bytes {
                self.emit_unit(
                    now,
                    false,
                    UnitBody::Messages(Payload::Messages(mem::take(&mut body).into())),
                );
            }
            if encoded_bytes > max_body_bytes {
                let fragments = self.fragment_message(message);
                self.emit_unit(now, false, fragments);
            } else {
                self.message_bytes += message.len();
                append_message(&mut body, message);
            }
        }
        if !body.is_empty() {
            self.emit_unit(now, false, UnitBody::Messages(Payload::Messages(body.into())));
        }
    }

    /// Queues the first transmission of `message` for [`Self::emit_large_datagrams`].
    pub fn queue_large_message(&mut self, now: Instant, message: &[u8]) {
        let fragments = self.fragment_message(message);
        self.emit_unit(now, true, fragments);
    }

    pub fn has_large_datagrams(&self) -> bool {
        !self.large_transmissions.is_empty()
    }

    /// Emits up to `max_count` datagrams of large messages, and returns their size.
    pub fn emit_large_datagrams(&mut self, max_count: usize) -> usize {
        let Some((unit, transmission_index, start)) = self.large_transmissions.pop_front() else { return 0 };
        let (first_index, payloads) = (self.datagrams.len(), unit.get_payloads(transmission_index));
        let end = payloads.len().min(start + max_count);
        self.encode_payloads(&unit, transmission_index, &payloads[start..end]);
        if end < payloads.len() {
            self.large_transmissions.push_front((unit, transmission_index, end));
        }
        self.datagrams[first_index..].iter().map(Bytes::len).sum()
    }

    /// Emits every copy that is eligible at `now`.
    pub fn emit_eligible_copies(&mut self, now: Instant) {
        for index in 0..MAX_COPY_COUNT {
            let delay = self.copy_delays[index];
            while let Some((_, unit)) =
                self.scheduled_copies[index].pop_front_if(|(sent_at, _)| *sent_at + delay <= now)
            {
                self.emit_transmission(&unit, index + 1);
            }
        }
    }

    /// Returns the time at which the next copy must be sent, even in a packet of its own.
    pub fn get_copy_deadline(&self) -> Option<Instant> {
        let is_quiet = self.mean_batch_interval > QUIET_WINDOW_COUNT * self.piggyback_window;
        let get_deadline = |index: usize| {
            let window = if index == 0 && is_quiet { Duration::ZERO } else { self.piggyback_window };
            Some(self.scheduled_copies[index].front()?.0 + self.copy_delays[index] + window)
        };
        (0..MAX_COPY_COUNT).filter_map(get_deadline).min()
    }

    pub fn cancel_copies(&mut self) {
        self.scheduled_copies.iter_mut().for_each(VecDeque::clear);
    }

    fn emit_unit(&mut self, now: Instant, is_large: bool, body: UnitBody) {
        if let Some(batch_time) = self.last_batch_time.replace(now).filter(|&time| time < now) {
            self.mean_batch_interval = (7 * self.mean_batch_interval + (now - batch_time)) / 8;
        }
        let unit =
            Arc::new(Unit { sequence: self.next_sequence, copy_count: self.copy_count, is_large, body });
        self.next_sequence += 1;
        self.emit_transmission(&unit, 0);
        for units in &mut self.scheduled_copies[..self.copy_count] {
            units.push_back((now, unit.clone()));
        }
        self.new_units.push(unit);
    }

    fn emit_transmission(&mut self, unit: &Arc<Unit>, transmission_index: usize) {
        if unit.is_large {
            self.large_transmissions.push_back((unit.clone(), transmission_index, 0));
        } else {
            self.encode_payloads(unit, transmission_index, unit.get_payloads(transmission_index));
        }
    }

    fn encode_payloads(&mut self, unit: &Unit, transmission_index: usize, payloads: &[Payload]) {
        let header = Header {
            sequence: unit.sequence,
            transmission_index,
            copy_count: unit.copy_count,
            requested_copy_count: self.requested_copy_count,
        };
        self.datagrams.extend(payloads.iter().map(|payload| encode_datagram(header, payload)));
    }

    fn fragment_message(&mut self, message: &[u8]) -> UnitBody {
        let compressed = compress_message(message);
        let (is_compressed, message_bytes) =
            (compressed.is_some(), compressed.as_deref().unwrap_or(message).len());
        self.message_bytes += message_bytes;
        let max_fragment_bytes = (self.max_datagram_bytes - HEADER_BYTES - FRAGMENT_HEADER_BYTES) & !1;
        let original_count = message_bytes.div_ceil(max_fragment_bytes);
        let parity_count =
            if self.has_fragment_parity && original_count > 1 { 2 + original_count / 8 } else { 0 };
        let equal_bytes = message_bytes.div_ceil(original_count).next_multiple_of(2);
        let fragment_bytes =
            if equal_bytes >= max_fragment_bytes / 4 * 3 { max_fragment_bytes } else { equal_bytes };
        let layout = FragmentLayout { is_compressed, message_bytes, fragment_bytes, parity_count };

        let mut encoded = compressed.unwrap_or_default();
        encoded.reserve_exact((original_count + parity_count) * fragment_bytes - encoded.len());
        encoded.extend_from_slice(if is_compressed { &[] } else { message });
        encoded.resize(original_count * fragment_bytes, 0);
        encoded.shrink_to((original_count + parity_count) * fragment_bytes);
        if parity_count > 0 {
            append_parity(layout, &mut encoded).expect("the counts are positive and fragment_bytes is even");
        }
        let encoded = Bytes::from(encoded);
        let slice_fragment = |index| {
            let start = index * fragment_bytes;
            Payload::Fragment {
                layout,
                index,
                data: encoded.slice(start..start + layout.get_sent_bytes(index)),
            }
        };
        UnitBody::Fragments {
            layout,
            message: encoded.slice(..message_bytes),
            fragments: (0..original_count + parity_count).map(slice_fragment).collect(),
        }
    }

    /// Moves the full datagrams behind the others. The short ones then share packets, and the full ones a system call.
    pub fn group_datagrams(&mut self) {
        self.datagrams.sort_by_key(|datagram| datagram.len() + 1 >= self.max_datagram_bytes);
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    #[test]
    fn first_copy_waits_for_a_packet_only_on_an_active_link() {
        let config =
            RedundancyConfig { copy_delays_ms: [2, 22, 55], piggyback_window_ms: 7, ..Default::default() };
        let (mut sender, mut now) = (RedundantSender::new(&config, 1200), Instant::now());
        for (interval_ms, expected_wait_ms) in [(5, 9), (20, 2), (1_000, 2), (10, 9)] {
            for _ in 0..50 {
                now += Duration::from_millis(interval_ms);
                sender.cancel_copies();
                sender.emit_messages(now, &[vec![0; 700].into(), vec![0; 700].into()]);
            }
            let wait_ms = (sender.get_copy_deadline().unwrap() - now).as_millis();
            assert_eq!(wait_ms, expected_wait_ms, "interval_ms is {interval_ms}");
        }
    }

    #[test]
    fn sends_each_copy_between_its_delay_and_its_deadline() {
        let start = Instant::now();
        let get_time = |ms| start + Duration::from_millis(ms);
        let config =
            RedundancyConfig { copy_delays_ms: [3, 22, 55], piggyback_window_ms: 7, ..Default::default() };
        let mut sender = RedundantSender::new(&config, 1200);
        sender.emit_messages(start, &["first".into(), "second".into()]);
        // Each step: the time, then the expected datagram count and deadline.
        for (time_ms, datagram_count, deadline_ms) in
            [(2, 1, Some(10)), (3, 2, Some(29)), (21, 2, Some(29)), (22, 3, None)]
        {
            sender.emit_eligible_copies(get_time(time_ms));
            assert_eq!(
                (sender.datagrams.len(), sender.get_copy_deadline()),
                (datagram_count, deadline_ms.map(get_time))
            );
        }
    }
}
