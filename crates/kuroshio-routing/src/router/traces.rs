//! Adds the router's times to the results of traced requests.

use bytes::Bytes;
use kuroshio_proto::{RegionId, Span, Trace};

use super::Pending;

pub(super) struct PendingTrace {
    first_send_us: u64,
    /// The times that came with the latest result.
    downstream: Trace,
}

impl<C> Pending<C> {
    pub(super) fn trace_transmission(&mut self, now_us: u64) {
        if self.request.is_traced && self.trace.is_none() {
            self.trace = Some(Box::new(PendingTrace { first_send_us: now_us, downstream: Trace::default() }));
        }
    }

    pub(super) fn trace_result(&mut self, downstream: Option<Box<Trace>>) {
        if let Some(trace) = &mut self.trace {
            trace.downstream = downstream.map_or_else(Trace::default, |downstream| *downstream);
        }
    }

    /// Returns the final `result`, with the trace if the request has one.
    pub(super) fn attach_trace(&mut self, now_us: u64, region: RegionId, result: Bytes) -> Bytes {
        if !self.request.is_traced {
            return result;
        }
        let (first_send_us, mut trace) = self
            .trace
            .take()
            .map_or((now_us, Trace::default()), |trace| (trace.first_send_us, trace.downstream));
        let [total_us, queue_us] =
            [now_us, first_send_us].map(|time_us| time_us.saturating_sub(self.arrival_us));
        trace.routers.push(Span { region, total_us, queue_us });
        trace.attach_to(result)
    }
}
