//! Detects a paused gateway long before a high `silence_timeout` expires.
//!
//! Silence alone can result from the queue of a slow link, which delays all gateways. So a gateway counts as paused only if it
//! sends nothing, although another gateway has answered a later probe.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use tokio::time::{Instant, sleep};

use crate::Client;
use crate::connection::SharedState;
use crate::transport::send_probe;

/// The pause between two probes of a gateway.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The time without a response after which the other gateways are probed.
const COMPARISON_DELAY: Duration = Duration::from_millis(250);
/// After another gateway's response, a gateway has this time plus [`LATENCY_FACTOR`] times that latency to send input.
const MIN_SILENCE: Duration = Duration::from_millis(500);
const LATENCY_FACTOR: u32 = 3;

async fn probe_liveness(shared: &SharedState, index: usize) -> Result<(), ()> {
    send_probe(shared.get_channel(index).ok_or(())?, "/healthz").await.map(drop).map_err(drop)
}

/// Returns the output of `probe_others` once a gateway that is not paused would have sent input too.
async fn wait_for_comparison<T, E>(probe_others: impl Future<Output = Result<T, E>>) -> Option<T> {
    let start_time = Instant::now();
    let output = probe_others.await.ok()?;
    sleep(MIN_SILENCE + start_time.elapsed() * LATENCY_FACTOR).await;
    Some(output)
}

/// Marks gateway `index` as paused whenever it loses a comparison. Returns once its stream `stream_number` has ended.
async fn compare_gateway(shared: &SharedState, index: usize, gateway_count: usize, stream_number: u64) {
    loop {
        sleep(COMPARISON_DELAY).await;
        if shared.dispatcher.lock().get_stream_number(index) != stream_number {
            return;
        }
        let start_ms = shared.read_clock_ms();
        let other_indexes = (0..gateway_count).filter(|&other_index| other_index != index);
        let probes = other_indexes.map(|other_index| Box::pin(probe_liveness(shared, other_index)));
        if wait_for_comparison(select_ok(probes)).await.is_some() {
            shared.dispatcher.lock().handle_missed_probe(shared.read_clock_ms(), index, start_ms);
        }
    }
}

/// Probes gateway `index` periodically. `gateway_count` must be at least 2.
pub(crate) async fn detect_pauses(shared: Arc<SharedState>, index: usize, gateway_count: usize) {
    loop {
        sleep(PROBE_INTERVAL).await;
        let stream_number = shared.dispatcher.lock().get_stream_number(index);
        tokio::select! {
            biased;
            _ = probe_liveness(&shared, index) => {}
            () = compare_gateway(&shared, index, gateway_count, stream_number) => {}
        }
        shared.dispatcher.lock().handle_probe_end(index);
    }
}

impl Client {
    /// Returns the output of `probe_others` once all gateways of this client have lost a comparison with it.
    #[doc(hidden)]
    pub async fn detect_total_pause<T, E, Probe: Future<Output = Result<T, E>>>(
        &self,
        probe_others: impl Fn() -> Probe,
    ) -> T {
        let shared = &self.0.shared;
        let compare_gateways = || async {
            sleep(COMPARISON_DELAY).await;
            let input_bytes = shared.dispatcher.lock().count_input_bytes();
            let output = wait_for_comparison(probe_others()).await;
            output.filter(|_| shared.dispatcher.lock().count_input_bytes() <= input_bytes)
        };
        loop {
            let probes = (0..self.0.stubs.len()).map(|index| Box::pin(probe_liveness(shared, index)));
            tokio::select! {
                biased;
                Ok(_) = select_ok(probes) => {}
                output = compare_gateways() => if let Some(output) = output {
                    return output;
                }
            }
            sleep(PROBE_INTERVAL).await;
        }
    }
}
