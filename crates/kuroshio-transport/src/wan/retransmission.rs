//! Retains the sent units until the receiver has reported which of them it has abandoned. Performs no I/O.
//!
//! Copies and parity repair random loss, but not an outage or the overflow of a short queue, which drops the same part of every
//! transmission. After a lost packet the sender therefore asks for a report, and sends the messages of the abandoned units
//! again on a stream. The receiver never delivers an abandoned unit and reports it once, so no message arrives twice.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::sender::Unit;
use crate::queue::QueueUsage;

/// Without a lost packet, the size from which a query releases the retained units.
const QUERY_THRESHOLD_BYTES: usize = 64 << 10;
/// The messages of an older unit are stale: after a longer outage, their senders have chosen other paths.
const MAX_RETENTION: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
enum Query {
    /// It must not overtake the first `datagram_count` datagrams of the connection, of which quinn still holds some.
    Scheduled {
        end_sequence: u64,
        datagram_count: u64,
    },
    Sent {
        end_sequence: u64,
    },
}

/// The totals of one connection.
#[derive(Default, Clone, Copy)]
pub(super) struct SendCounts {
    pub submitted_datagram_count: u64,
    pub transmitted_datagram_count: u64,
    pub lost_packet_count: u64,
}

pub(super) struct RetainedUnits {
    /// With their send times, in the order of their sequences.
    units: VecDeque<(Instant, Arc<Unit>)>,
    size_bytes: usize,
    node_usage: Arc<QueueUsage>,
    lost_packet_count: u64,
    /// The units below this sequence were sent before the latest loss of a packet was detected.
    suspect_end_sequence: u64,
    query: Option<Query>,
}

impl Drop for RetainedUnits {
    fn drop(&mut self) {
        self.node_usage.release_retained_bytes(self.size_bytes);
    }
}

impl RetainedUnits {
    pub fn new(node_usage: Arc<QueueUsage>) -> Self {
        Self {
            units: VecDeque::new(),
            size_bytes: 0,
            node_usage,
            lost_packet_count: 0,
            suspect_end_sequence: 0,
            query: None,
        }
    }

    /// Adds `units`, and releases those that are too old or exceed the memory that the send queues leave.
    pub fn add_units(&mut self, now: Instant, units: impl Iterator<Item = Arc<Unit>>) {
        let previous_bytes = self.size_bytes;
        for unit in units {
            self.size_bytes += unit.get_memory_bytes();
            self.units.push_back((now, unit));
        }
        self.node_usage.add_retained_bytes(self.size_bytes - previous_bytes);
        let node_usage = self.node_usage.clone();
        self.release_units(|sent_at, _| sent_at + MAX_RETENTION < now || node_usage.has_excess_retention());
    }

    /// Returns the end sequence of a query that the caller must send now.
    pub fn poll_query(&mut self, counts: SendCounts) -> Option<u64> {
        if std::mem::replace(&mut self.lost_packet_count, counts.lost_packet_count) < counts.lost_packet_count
        {
            self.suspect_end_sequence = self.units.back().map_or(0, |(_, unit)| unit.sequence + 1);
        }
        let is_suspect =
            self.units.front().is_some_and(|(_, unit)| unit.sequence < self.suspect_end_sequence);
        if self.query.is_none() && (is_suspect || self.size_bytes >= QUERY_THRESHOLD_BYTES) {
            // The sender references a unit until its last transmission.
            let finished_units = self.units.iter().take_while(|(_, unit)| Arc::strong_count(unit) == 1);
            self.query = finished_units.last().map(|(_, unit)| Query::Scheduled {
                end_sequence: unit.sequence + 1,
                datagram_count: counts.submitted_datagram_count,
            });
        }
        let Query::Scheduled { end_sequence, datagram_count } = self.query? else { return None };
        (counts.transmitted_datagram_count >= datagram_count).then(|| {
            self.query = Some(Query::Sent { end_sequence });
            end_sequence
        })
    }

    /// Passes the retained messages of the units in `lost_ranges` to `retransmit`, and releases the units that the query covered.
    pub fn handle_report(&mut self, lost_ranges: &[Range<u64>], retransmit: impl FnMut(Bytes)) {
        let Some(Query::Sent { end_sequence }) = self.query else { return };
        self.query = None;
        let find_index = |sequence| self.units.partition_point(|(_, unit)| unit.sequence < sequence);
        let lost_units = lost_ranges.iter().flat_map(|range| find_index(range.start)..find_index(range.end));
        lost_units.flat_map(|index| self.units[index].1.restore_messages()).for_each(retransmit);
        self.release_units(|_, unit| unit.sequence < end_sequence);
    }

    fn release_units(&mut self, predicate: impl Fn(Instant, &Unit) -> bool) {
        while let Some((_, unit)) = self.units.pop_front_if(|(sent_at, unit)| predicate(*sent_at, unit)) {
            self.size_bytes -= unit.get_memory_bytes();
            self.node_usage.release_retained_bytes(unit.get_memory_bytes());
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::super::loss_estimator::LossEstimator;
    use super::super::receiver::RedundantReceiver;
    use super::super::sender::RedundantSender;
    use super::*;
    use crate::RedundancyConfig;

    const ONE_LOSS: SendCounts =
        SendCounts { submitted_datagram_count: 0, transmitted_datagram_count: 0, lost_packet_count: 1 };

    fn send_messages(now: Instant, max_bytes: usize, messages: &[Bytes]) -> (RedundantSender, RetainedUnits) {
        let mut sender = RedundantSender::new(&RedundancyConfig::default(), 1000);
        let mut units = RetainedUnits::new(QueueUsage::new(max_bytes));
        sender.emit_messages(now, messages);
        units.add_units(now, sender.new_units.drain(..));
        (sender, units)
    }

    #[test]
    fn query_needs_a_loss_and_follows_every_transmission_of_its_units() {
        let now = Instant::now();
        let (mut sender, mut units) = send_messages(now, 1 << 20, &["message".into()]);
        assert_eq!(units.poll_query(ONE_LOSS), None);
        sender.cancel_copies();
        assert_eq!(units.poll_query(SendCounts { submitted_datagram_count: 1, ..ONE_LOSS }), None);
        let counts = SendCounts { submitted_datagram_count: 9, transmitted_datagram_count: 1, ..ONE_LOSS };
        assert_eq!([units.poll_query(counts), units.poll_query(counts)], [Some(1), None]);
        units.handle_report(&[], |_| panic!("no unit was lost"));

        sender.emit_messages(now, &["later".into()]);
        sender.cancel_copies();
        units.add_units(now, sender.new_units.drain(..));
        assert_eq!(units.poll_query(ONE_LOSS), None);
    }

    #[test]
    fn retention_is_bounded_by_memory_and_age() {
        let now = Instant::now();
        let (_, mut units) = send_messages(now, 100_000, &vec![vec![0; 900].into(); 1000]);
        assert!((90_000..=100_000).contains(&units.size_bytes), "size_bytes is {}", units.size_bytes);
        units.add_units(now + 2 * MAX_RETENTION, std::iter::empty());
        assert_eq!(units.size_bytes, 0);
    }

    proptest! {
        #[test]
        fn each_message_is_delivered_or_retransmitted_but_not_both(
            shapes in vec((prop_oneof![1..100usize, 1..30_000usize], prop_oneof![Just(1usize), Just(20)]), 1..20),
            delivery_probability in 0.0..1.0,
            seed: u64,
        ) {
            let (now, mut random) = (Instant::now(), SmallRng::seed_from_u64(seed));
            let mut expected = Vec::from_iter(shapes.iter().map(|&(length, repeat_count)| {
                Bytes::from(Vec::from_iter((&mut random).random_iter::<u8>().take(length)).repeat(repeat_count))
            }));
            let (mut sender, mut units) = send_messages(now, usize::MAX, &expected);
            sender.emit_eligible_copies(now + Duration::from_secs(1));
            let (mut receiver, mut messages) = (RedundantReceiver::new(LossEstimator::new(now, 2)), Vec::new());
            for datagram in sender.datagrams.iter().filter(|_| random.random_bool(delivery_probability)) {
                receiver.handle_datagram(now, datagram.clone(), &mut messages).unwrap();
            }
            let lost_ranges = receiver.report_losses(now, units.poll_query(ONE_LOSS).unwrap());
            units.handle_report(&lost_ranges, |message| messages.push(message));
            for datagram in sender.datagrams {
                receiver.handle_datagram(now, datagram, &mut messages).unwrap();
            }
            messages.sort();
            expected.sort();
            prop_assert!(messages == expected);
            prop_assert_eq!(units.size_bytes, 0);
        }
    }
}
