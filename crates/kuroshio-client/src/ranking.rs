//! Finds the gateways that are slower than the others, so that new calls avoid them.
//!
//! The latency of a call depends on its database, so a *comparison* instead requests `/healthz` from two gateways at once.
//! A pause of the client, or a slow uplink, delays both and counts against neither. A node may add a penalty to its time,
//! for a delay that its clients cannot measure. Only calls start comparisons, so an idle client sends none.
//!
//! A gateway that gets calls and sends nothing is compared at once. If only the other one answers, it is *late*: it is avoided
//! without a confirmation, and its calls are hedged.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc::UnboundedReceiver;
use futures::future::{self, Either};
use kuroshio_grpc::PENALTY_HEADER;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, timeout, timeout_at};

use crate::connection::SharedState;
use crate::dispatcher::convert_to_ms;
use crate::transport::{GatewayChannel, send_probe};

/// The difference from which a gateway has lost a comparison.
const LATENCY_MARGIN_MS: u64 = 20;
/// A delay of the faster probe shows a busy client, which can add this multiple of it to the other probe.
const CLIENT_DELAY_FACTOR: u64 = 3;
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// A gateway is compared after this many calls, and at most once per interval on average.
const ROUTINE_CALL_COUNT: u32 = 64;
const ROUTINE_INTERVAL_MS: u64 = 100;
/// A gateway is also compared once it has got this many calls, over at least this time, since its latest batch.
const SILENT_CALL_COUNT: u32 = 16;
const MIN_SILENCE_MS: u64 = 20;
/// The times by which a probe is later than the other one when its gateway's calls are hedged.
const HEDGE_DELAYS: [(Duration, HedgeScope); 2] =
    [(Duration::from_millis(25), HedgeScope::NewCalls), (Duration::from_millis(100), HedgeScope::AllCalls)];
/// A gateway is slow after this many losses, unless `CLEARING_PASS_COUNT` other results separate two of them.
const SLOW_LOSS_COUNT: u32 = 3;
const CLEARING_PASS_COUNT: u32 = 12;
const CONFIRMATION_INTERVAL_MS: u64 = 25;
/// A slow gateway is used again after this many comparisons without a loss.
const RECOVERY_PASS_COUNT: u32 = 20;
const RECOVERY_INTERVAL_MS: u64 = 250;
/// The others must carry the load, so at most one gateway in this many is avoided or unresponsive.
const AVOIDED_SHARE_DIVISOR: usize = 3;

/// The calls of a late gateway that are hedged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HedgeScope {
    /// Those that began during its silence. After a short pause, the replies of older ones arrive before those of copies could.
    NewCalls,
    AllCalls,
}

#[derive(Clone, Default)]
struct GatewayRecord {
    /// The calls since the latest batch, and the time of the first. It is `u64::MAX` once they have caused a comparison.
    silent_call_count: u32,
    silence_start_ms: u64,
    /// Whether it was late since it last had no loss.
    was_late: bool,
    /// The calls since the last comparison.
    call_count: u32,
    /// `u64::MAX` while a comparison that this gateway has started is running.
    next_comparison_ms: u64,
    loss_count: u32,
    /// The comparisons since the last loss, and the difference in that one.
    pass_count: u32,
    excess_ms: u64,
    is_unresponsive: bool,
}

pub(crate) struct Ranking {
    records: Vec<GatewayRecord>,
    avoided_indexes: Vec<usize>,
    /// Each call visits one record, so a gateway without calls is compared too.
    visited_index: usize,
    min_latency_ms: u64,
}

impl Ranking {
    pub(crate) fn new(gateway_count: usize) -> Self {
        let records = vec![GatewayRecord::default(); gateway_count];
        Self { records, avoided_indexes: Vec::new(), visited_index: 0, min_latency_ms: u64::MAX }
    }

    pub(crate) fn is_avoided(&self, index: usize) -> bool {
        self.avoided_indexes.contains(&index)
    }

    /// Counts a new call on gateway `index`, and returns the gateways of a comparison that is due.
    pub(crate) fn record_call(&mut self, now_ms: u64, index: usize) -> Option<[usize; 2]> {
        self.records[index].record_call(now_ms);
        self.visited_index = (self.visited_index + 1) % self.records.len();
        let index = [index, self.visited_index].into_iter().find(|&index| {
            let record = &self.records[index];
            (record.loss_count > 0 || record.call_count >= ROUTINE_CALL_COUNT)
                && now_ms >= record.next_comparison_ms
                && !record.is_unresponsive
        })?;
        self.start_comparison(now_ms, index)
    }

    /// Returns the gateways of a comparison of gateway `index`, unless one is running.
    pub(crate) fn start_comparison(&mut self, now_ms: u64, index: usize) -> Option<[usize; 2]> {
        if self.records[index].next_comparison_ms == u64::MAX {
            return None;
        }
        let other_index = (0..self.records.len())
            .filter(|&other| {
                other != index && !self.records[other].is_unresponsive && !self.is_avoided(other)
            })
            .choose(&mut rand::rng());
        let record = &mut self.records[index];
        record.call_count = 0;
        record.next_comparison_ms = other_index.map_or(now_ms + RECOVERY_INTERVAL_MS, |_| u64::MAX);
        Some([index, other_index?])
    }

    /// Records the result of the comparison of `indexes`. `latencies_ms` is `None` if a probe failed.
    pub(crate) fn record_comparison(
        &mut self,
        now_ms: u64,
        indexes: [usize; 2],
        latencies_ms: Option<(u64, u64)>,
    ) {
        if let Some((first_ms, second_ms)) = latencies_ms {
            self.min_latency_ms = self.min_latency_ms.min(first_ms.min(second_ms));
            let tolerance_ms = CLIENT_DELAY_FACTOR * (first_ms.min(second_ms) - self.min_latency_ms);
            self.records[indexes[0]].record_excess(first_ms.saturating_sub(second_ms + tolerance_ms));
            // It may be the second of several concurrent comparisons, in which one pause would count several times.
            if self.records[indexes[1]].loss_count == 0 {
                self.records[indexes[1]].record_excess(second_ms.saturating_sub(first_ms + tolerance_ms));
            }
        }
        for index in indexes {
            let record = &mut self.records[index];
            record.was_late &= record.loss_count > 0;
            if index == indexes[0] || record.next_comparison_ms != u64::MAX {
                record.call_count = 0;
                record.next_comparison_ms = now_ms + record.draw_interval_ms();
            }
        }
        self.choose_avoided_gateways();
    }

    /// Records a batch from gateway `index`.
    pub(crate) fn record_batch(&mut self, index: usize) {
        self.records[index].silent_call_count = 0;
        self.set_responsive(index, true);
    }

    /// Records that gateway `index` is late. Returns whether it is avoided, because enough others remain.
    pub(crate) fn avoid_late_gateway(&mut self, index: usize) -> bool {
        (self.records[index].was_late, self.records[index].excess_ms) = (true, convert_to_ms(PROBE_TIMEOUT));
        self.choose_avoided_gateways();
        self.is_avoided(index)
    }

    /// Records whether gateway `index` is connected and not silent.
    pub(crate) fn set_responsive(&mut self, index: usize, is_responsive: bool) {
        if std::mem::replace(&mut self.records[index].is_unresponsive, !is_responsive) == is_responsive {
            self.choose_avoided_gateways();
        }
    }

    fn choose_avoided_gateways(&mut self) {
        let records = &self.records;
        let unresponsive_count = records.iter().filter(|record| record.is_unresponsive).count();
        self.avoided_indexes = (0..records.len())
            .filter(|&index| {
                (records[index].is_slow() || records[index].was_late) && !records[index].is_unresponsive
            })
            .collect();
        self.avoided_indexes.sort_by_key(|&index| std::cmp::Reverse(records[index].excess_ms));
        self.avoided_indexes
            .truncate((records.len() / AVOIDED_SHARE_DIVISOR).max(1).saturating_sub(unresponsive_count));
    }
}

impl GatewayRecord {
    fn is_slow(&self) -> bool {
        self.loss_count == SLOW_LOSS_COUNT
    }

    fn record_call(&mut self, now_ms: u64) {
        self.call_count = self.call_count.saturating_add(1);
        if self.silent_call_count == 0 {
            self.silence_start_ms = now_ms;
        }
        self.silent_call_count = self.silent_call_count.saturating_add(1);
        if self.silent_call_count >= SILENT_CALL_COUNT
            && now_ms.saturating_sub(self.silence_start_ms) >= MIN_SILENCE_MS
            && self.next_comparison_ms != u64::MAX
        {
            (self.silence_start_ms, self.call_count, self.next_comparison_ms) =
                (u64::MAX, ROUTINE_CALL_COUNT, now_ms);
        }
    }

    fn record_excess(&mut self, excess_ms: u64) {
        if excess_ms >= LATENCY_MARGIN_MS {
            self.loss_count = SLOW_LOSS_COUNT.min(self.loss_count + 1);
            (self.pass_count, self.excess_ms) = (0, excess_ms);
        } else if self.loss_count > 0 {
            self.pass_count += 1;
            if self.pass_count == if self.is_slow() { RECOVERY_PASS_COUNT } else { CLEARING_PASS_COUNT } {
                self.loss_count = 0;
            }
        }
    }

    /// The interval is random, so that no periodic pause falls between all comparisons.
    fn draw_interval_ms(&self) -> u64 {
        let mean_ms = match self.loss_count {
            0 => ROUTINE_INTERVAL_MS,
            SLOW_LOSS_COUNT => RECOVERY_INTERVAL_MS,
            _ => CONFIRMATION_INTERVAL_MS,
        };
        rand::random_range(mean_ms / 2..=mean_ms * 3 / 2)
    }
}

/// Returns the time of a probe plus the node's penalty, or `None` after a connection error.
async fn measure_latency_ms(channel: Option<GatewayChannel>) -> Option<u64> {
    let start_time = Instant::now();
    let penalty_ms = match timeout(PROBE_TIMEOUT, send_probe(channel?, "/healthz")).await {
        Ok(response) => response
            .ok()?
            .headers()
            .get(PENALTY_HEADER)
            .and_then(|value| value.to_str().ok()?.parse::<u32>().ok()),
        Err(_) => None,
    };
    Some(convert_to_ms(start_time.elapsed()) + u64::from(penalty_ms.unwrap_or(0)))
}

/// Returns the result of the `probe` of gateway `index`, and hedges that gateway's calls while it is late. The other probe of
/// `start_time` has just been answered.
async fn await_slower_probe(
    shared: &SharedState,
    index: usize,
    start_time: Instant,
    mut probe: impl Future<Output = Option<u64>> + Unpin,
) -> Option<u64> {
    let expected_time = Instant::now() + start_time.elapsed();
    for (delay, scope) in HEDGE_DELAYS {
        if let Ok(latency_ms) = timeout_at(expected_time + delay, &mut probe).await {
            return latency_ms;
        }
        shared.dispatcher.lock().handle_late_probe(shared.read_clock_ms(), index, scope);
    }
    probe.await
}

/// Runs the `comparisons` that the dispatcher requests.
pub(crate) async fn run_comparisons(shared: Arc<SharedState>, comparisons: UnboundedReceiver<[usize; 2]>) {
    let shared = &shared;
    let compare_gateways = |indexes: [usize; 2]| async move {
        let [first, second] = indexes.map(|index| measure_latency_ms(shared.get_channel(index)));
        let start_time = Instant::now();
        let (first_ms, second_ms) = match future::select(pin!(first), pin!(second)).await {
            Either::Left((None, _)) | Either::Right((None, _)) => (None, None),
            Either::Left((first_ms, second)) => {
                (first_ms, await_slower_probe(shared, indexes[1], start_time, second).await)
            }
            Either::Right((second_ms, first)) => {
                (await_slower_probe(shared, indexes[0], start_time, first).await, second_ms)
            }
        };
        let now_ms = shared.read_clock_ms();
        shared.dispatcher.lock().ranking.record_comparison(now_ms, indexes, first_ms.zip(second_ms));
    };
    comparisons.for_each_concurrent(None, compare_gateways).await;
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Starts one call per gateway and millisecond, and returns the number of comparisons.
    fn run_calls(
        ranking: &mut Ranking,
        times_ms: Range<u64>,
        get_latency_ms: impl Fn(usize, u64) -> u64,
    ) -> usize {
        let (mut running, mut comparison_count) = (Vec::new(), 0);
        for now_ms in times_ms.clone() {
            for index in 0..ranking.records.len() {
                ranking.record_batch(index);
                if let Some(indexes) = ranking.record_call(now_ms, index) {
                    let [first_ms, second_ms] = indexes.map(|index| get_latency_ms(index, now_ms));
                    let end_ms = (now_ms + first_ms.max(second_ms)).min(times_ms.end - 1);
                    running.push((end_ms, indexes, (first_ms, second_ms)));
                    comparison_count += 1;
                }
            }
            for (_, indexes, latencies_ms) in running.extract_if(.., |(end_ms, ..)| *end_ms == now_ms) {
                ranking.record_comparison(now_ms, indexes, Some(latencies_ms));
            }
        }
        comparison_count
    }

    #[test]
    fn late_gateway_is_avoided_until_it_has_been_fast_for_seconds() {
        let mut ranking = Ranking::new(6);
        run_calls(&mut ranking, 0..500, |index, _| if index == 4 { 60 } else { 1 });
        run_calls(&mut ranking, 500..2_500, |_, _| 1);
        assert_eq!(ranking.avoided_indexes, [4]);
        run_calls(&mut ranking, 2_500..9_000, |_, _| 1);
        assert!(ranking.avoided_indexes.is_empty());
    }

    #[test]
    fn gateway_that_runs_in_alternate_100_ms_is_mostly_avoided_within_a_second() {
        let is_avoided = |_: &u32| {
            let mut ranking = Ranking::new(6);
            run_calls(&mut ranking, 0..1_000, |index, now_ms| {
                u64::from(index == 4) * 100u64.saturating_sub(now_ms % 200)
            });
            ranking.is_avoided(4)
        };
        let avoided_count = (0..200).filter(is_avoided).count();
        assert!(avoided_count >= 170, "avoided_count is {avoided_count}");
    }

    #[test]
    fn delay_of_all_gateways_avoids_none_and_adds_no_comparison() {
        let mut ranking = Ranking::new(6);
        let comparison_count = run_calls(&mut ranking, 0..10_000, |_, now_ms| now_ms % 300);
        assert!(ranking.avoided_indexes.is_empty());
        assert!((100..=600).contains(&comparison_count), "comparison_count is {comparison_count}");
    }

    #[test]
    fn silence_causes_one_early_comparison() {
        let mut ranking = Ranking::new(3);
        let mut start_comparison = |&now_ms: &u64| {
            let indexes = ranking.record_call(now_ms, 0);
            indexes.inspect(|&indexes| ranking.record_comparison(now_ms, indexes, Some((1, 1)))).is_some()
        };
        assert_eq!(Vec::from_iter((0..60).filter(&mut start_comparison)), [MIN_SILENCE_MS]);
    }

    #[test]
    fn at_most_a_third_of_the_gateways_is_avoided_or_unresponsive() {
        let mut ranking = Ranking::new(6);
        run_calls(&mut ranking, 0..20_000, |index, _| [1, 1, 1, 40, 150, 400][index]);
        assert_eq!(ranking.avoided_indexes, [5, 4]);
        for (index, is_responsive, expected_indexes) in
            [(5, false, &[4][..]), (0, false, &[]), (5, true, &[5])]
        {
            ranking.set_responsive(index, is_responsive);
            assert_eq!(ranking.avoided_indexes, expected_indexes);
        }
    }
}
