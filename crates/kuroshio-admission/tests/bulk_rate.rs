//! The bulk rate against models of a node, in virtual time.

use kuroshio_admission::BulkRate;

#[derive(Default)]
struct Node {
    rate: BulkRate,
    now_us: u64,
    has_backlog: bool,
    is_late: bool,
}

impl Node {
    /// Runs `N` unlimited senders for 30 s, with a commit per millisecond whose latency depends on the rate in MiB/s.
    /// Returns the MiB/s of each sender in the last 10 s.
    fn measure_rates<const N: usize>(&mut self, get_latency_us: impl Fn(u64) -> u64) -> [u64; N] {
        let (mut resume_times_us, mut sent_bytes) = ([0; N], [0; N]);
        for elapsed_ms in 0..30_000 {
            self.now_us += 1_000;
            self.rate.record_latency(self.now_us, get_latency_us(self.rate.get_bytes_per_s() >> 20));
            if self.has_backlog {
                self.rate.record_backlog(self.now_us);
            }
            if self.is_late {
                self.rate.record_lateness(self.now_us);
            }
            for (resume_us, sent_bytes) in resume_times_us.iter_mut().zip(&mut sent_bytes) {
                while *resume_us <= self.now_us {
                    *resume_us = self.now_us + self.rate.reserve_bytes(self.now_us, 256 << 10);
                    *sent_bytes += u64::from(elapsed_ms >= 20_000) * (256 << 10);
                }
            }
        }
        sent_bytes.map(|size_bytes| (size_bytes / 10 + (1 << 19)) >> 20)
    }

    fn with_baseline(latency_us: u64) -> Self {
        let mut node = Self::default();
        node.measure_rates::<0>(|_| latency_us);
        node
    }
}

#[test]
fn senders_share_the_rate_at_which_latency_begins_to_rise() {
    for spare_mib_per_s in [9, 60, 300] {
        let rates: [_; 3] = Node::with_baseline(10_000)
            .measure_rates(|mib_per_s| if mib_per_s > spare_mib_per_s { 14_500 } else { 10_000 });
        let expected = spare_mib_per_s / 4..=spare_mib_per_s / 3;
        assert!(
            rates.iter().all(|rate| expected.contains(rate)),
            "rates are {rates:?}, expected {expected:?}"
        );
    }
}

#[test]
fn latency_of_the_transfer_does_not_become_the_baseline() {
    let mut node = Node::with_baseline(10_000);
    for _ in 0..4 {
        let [rate] = node.measure_rates(|mib_per_s| 10_000 + 50 * mib_per_s);
        assert!((60..=80).contains(&rate), "rate is {rate}, expected at most 40% more latency");
    }
}

#[test]
fn latency_with_another_cause_does_not_keep_the_rate_low() {
    let [rate] = Node::with_baseline(10_000).measure_rates(|_| 50_000);
    assert!(rate > 1_000, "rate is {rate}");
}

#[test]
fn backlog_of_the_store_leaves_only_the_floor() {
    let mut node = Node { has_backlog: true, ..Node::with_baseline(10_000) };
    assert_eq!(node.measure_rates(|_| 10_000), [4]);
}

#[test]
fn transfer_starts_at_the_floor_during_a_backlog_and_accelerates_after_it() {
    let mut node = Node { has_backlog: true, ..Node::with_baseline(10_000) };
    node.measure_rates::<0>(|_| 10_000);
    assert_eq!(node.rate.get_bytes_per_s(), 4 << 20, "the transfer ignores the earlier backlog");
    node.has_backlog = false;
    node.measure_rates::<0>(|_| 10_000);
    assert_eq!(node.rate.get_bytes_per_s(), 32 << 20);
}

#[test]
fn late_node_lowers_the_rate_of_repairs_but_not_that_of_moves() {
    let mut node = Node { is_late: true, ..Node::with_baseline(10_000) };
    let [move_mib_per_s] = node.measure_rates(|_| 10_000);
    assert!(move_mib_per_s > 1_000, "move_mib_per_s is {move_mib_per_s}");
    let delay_us = node.rate.reserve_repair_bytes(node.now_us, 4 << 20);
    assert!(delay_us > 900_000, "4 MiB of a repair have delay_us {delay_us}");
    assert!(node.rate.reserve_bytes(node.now_us, 256 << 10) < 100_000, "the repair delays the move");
}
