//! Where one request waited. From cluster version 9.
//!
//! The replica and each router on the way back add their own times to the result of a request that `is_traced`. Each measures on
//! its own clock, and the time between two of them is the difference of their totals.

use std::fmt::Write;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::SMALL_RESULT_BYTES;
use crate::{RegionId, codec};

/// The first byte of a result with a trace. That of an encoded `OperationResult` is 0 or 1.
const TRACE_TAG: u8 = 2;

/// The names in a `Server-Timing` header, in the order of a request's path.
pub const TIMING_NAMES: [&str; 8] =
    ["gateway", "gateway-queue", "wan", "ingress-queue", "lan", "leader-queue", "evaluation", "quorum"];

/// The time for which a router or a replica held a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The region of its node.
    pub region: RegionId,
    /// From the arrival to the result.
    pub total_us: u64,
    /// The part before a router first sent the request, or before a replica began to serve it.
    pub queue_us: u64,
}

/// The times of one request.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// `None` if a router or a read replica produced the result.
    pub replica: Option<Span>,
    /// The part of the replica's time in which the request waited for the commit of its entry, or for a read barrier.
    pub quorum_us: u64,
    /// The gateway is the last.
    pub routers: Vec<Span>,
}

impl Trace {
    /// Returns the encoded `result` with this trace. A large result gets none, because no budget covers its copy.
    pub fn attach_to(&self, result: Bytes) -> Bytes {
        if result.len() > SMALL_RESULT_BYTES {
            return result;
        }
        [&codec::encode(&(TRACE_TAG, self))[..], &result].concat().into()
    }

    /// Removes the trace from `result`, if it has one.
    #[inline]
    pub fn detach_from(result: &mut Bytes) -> Option<Box<Self>> {
        let (trace, remainder) = codec::decode_prefix(result.strip_prefix(&[TRACE_TAG])?).ok()?;
        *result = result.slice(result.len() - remainder.len()..);
        Some(trace)
    }

    /// Returns the value of a `Server-Timing` header, whose parts add up to `total_us`, the time in the gateway, if that is known.
    pub fn format_server_timing(&self, total_us: Option<u64>) -> String {
        let (mut wan_us, mut lan_us) = (0, 0);
        let mut next = self.replica;
        for router in &self.routers {
            let transit_us =
                router.total_us.saturating_sub(router.queue_us + next.map_or(0, |next| next.total_us));
            let is_remote = next.is_some_and(|next| next.region != router.region);
            *(if is_remote { &mut wan_us } else { &mut lan_us }) += transit_us;
            next = Some(*router);
        }
        let gateway = self.routers.split_last();
        let times_us = [
            total_us.zip(gateway).map(|(total_us, (router, _))| total_us.saturating_sub(router.total_us)),
            gateway.map(|(router, _)| router.queue_us),
            gateway.map(|_| wan_us),
            gateway.map(|(_, relays)| relays.iter().map(|relay| relay.queue_us).sum()),
            gateway.map(|_| lan_us),
            self.replica.map(|replica| replica.queue_us),
            self.replica.map(|replica| replica.total_us.saturating_sub(replica.queue_us + self.quorum_us)),
            self.replica.map(|_| self.quorum_us),
        ];
        let mut text = String::new();
        for (name, time_us) in TIMING_NAMES.into_iter().zip(times_us).chain([("total", total_us)]) {
            if let Some(time_us) = time_us {
                let separator = if text.is_empty() { "" } else { ", " };
                write!(text, "{separator}{name};dur={:.1}", time_us as f64 / 1000.0)
                    .expect("writing to a String cannot fail");
            }
        }
        text
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{OperationResult, Response};

    #[test]
    fn the_parts_of_a_relayed_request_add_up_to_its_total() {
        let create_span = |region, total_ms: u64, queue_ms: u64| Span {
            region: RegionId(region),
            total_us: total_ms * 1000,
            queue_us: queue_ms * 1000,
        };
        let routers = vec![create_span(1, 40, 7), create_span(2, 195, 5)];
        let trace = Trace { replica: Some(create_span(1, 30, 12)), quorum_us: 10_000, routers };
        let expected = "gateway;dur=1.5, gateway-queue;dur=5.0, wan;dur=150.0, ingress-queue;dur=7.0, lan;dur=3.0, \
                        leader-queue;dur=12.0, evaluation;dur=8.0, quorum;dur=10.0, total;dur=196.5";
        assert_eq!(trace.format_server_timing(Some(196_500)), expected);
        assert_eq!(Trace::default().format_server_timing(Some(2000)), "total;dur=2.0");

        let result = codec::encode::<OperationResult>(&Ok(Response::Incarnation(2)));
        let mut traced_result = trace.attach_to(result.clone());
        assert_eq!(Trace::detach_from(&mut traced_result), Some(trace.into()));
        assert_eq!((Trace::detach_from(&mut traced_result), traced_result), (None, result));
    }
}
