//! The liveness threads, which answer probes whatever the event loops do.

use kuroshio_core::ShardInput;
use kuroshio_proto::{LivenessProbe, NodeId, PeerLiveness, ShardId};

use crate::Simulation;
use crate::node::{ProcessId, ProcessInput};

impl Simulation {
    /// Performs the `probe` of a replica of `process`.
    pub(crate) fn probe_liveness(&mut self, process: ProcessId, shard: ShardId, probe: LivenessProbe) {
        let answer = self.answer_probe(process.node, probe.node);
        let (delay_us, result) = (answer.filter(|&(delay_us, _)| delay_us < probe.timeout_us))
            .unwrap_or((probe.timeout_us, PeerLiveness::Silent));
        self.environment.schedule_action(delay_us, move |simulation| {
            // A pause or a partition may have ended in time.
            let late_answer =
                answer.is_none().then(|| simulation.answer_probe(process.node, probe.node)).flatten();
            let input = ShardInput::ProbeFinished(probe, late_answer.map_or(result, |(_, result)| result));
            simulation.environment.schedule_input(0, process, ProcessInput::Shard(shard, input));
        });
    }

    /// Returns the round-trip time and the answer of `peer`, if it gives one.
    fn answer_probe(&mut self, prober: NodeId, peer: NodeId) -> Option<(u64, PeerLiveness)> {
        let (node, environment) = (self.nodes.get(&peer)?, &mut self.environment);
        let process = node.process.as_ref().filter(|_| !node.is_paused())?;
        let delay_us =
            environment.draw_probe_delay_us(prober, peer)? + environment.draw_probe_delay_us(peer, prober)?;
        Some(match process.is_busy(environment) {
            true => (delay_us, PeerLiveness::Busy(environment.time_us)),
            false => (delay_us, PeerLiveness::Inconclusive),
        })
    }
}
