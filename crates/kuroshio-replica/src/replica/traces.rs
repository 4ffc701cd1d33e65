//! Adds the replica's times to the results of traced requests.

use std::collections::BTreeMap;

use kuroshio_proto::{ReplyAddress, ShardReply, Span, Trace};

use crate::Replica;

struct TracedRequest {
    arrival_us: u64,
    /// The time at which it entered the pipeline. A follower's read has none.
    service_start_us: Option<u64>,
}

/// The traced requests without a reply.
#[derive(Default)]
pub(super) struct Traces(BTreeMap<ReplyAddress, TracedRequest>);

impl Replica {
    pub(super) fn trace_arrival(&mut self, address: ReplyAddress) {
        let arrival_us = self.context.clock.now.monotonic_us;
        self.traces.0.entry(address).or_insert(TracedRequest { arrival_us, service_start_us: None });
    }

    pub(super) fn trace_service(&mut self, address: ReplyAddress) {
        if let Some(request) = self.traces.0.get_mut(&address)
            && let Some(pipeline) = self.role.as_leader_mut().and_then(|leader| leader.get_pipeline_mut())
        {
            request.service_start_us.get_or_insert(self.context.clock.now.monotonic_us);
            pipeline.start_quorum_trace(address);
        }
    }

    /// Ends the traces of the requests whose replies are in the outbox.
    pub(super) fn attach_traces(&mut self) {
        if self.traces.0.is_empty() {
            return;
        }
        let (now_us, region) = (self.context.clock.now.monotonic_us, self.context.config.node.get_region());
        for (address, reply) in &mut self.context.outbox.replies {
            let Some(TracedRequest { arrival_us, service_start_us }) = self.traces.0.remove(address) else {
                continue;
            };
            let pipeline = self.role.as_leader_mut().and_then(|leader| leader.get_pipeline_mut());
            let quorum_us = pipeline.map_or(0, |pipeline| pipeline.finish_quorum_trace(*address));
            // A leader that never served the request held it in its queue.
            let queue_end_us =
                service_start_us.unwrap_or(if self.role.is_leader() { now_us } else { arrival_us });
            let span = Span {
                region,
                total_us: now_us.saturating_sub(arrival_us),
                queue_us: queue_end_us.saturating_sub(arrival_us),
            };
            if let ShardReply::Done(result) | ShardReply::DoneInPlace { result, .. } = reply {
                *result = Trace { replica: Some(span), quorum_us, routers: Vec::new() }
                    .attach_to(std::mem::take(result));
            }
        }
    }
}
