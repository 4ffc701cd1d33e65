//! Liveness probes.

use kuroshio_proto::{LivenessProbe, PeerLiveness};

use crate::harness::*;

const LONG_PROBE: LivenessProbe = LivenessProbe { node: SAME_REGION, timeout_us: 60_000_000, started_us: 0 };

async fn connect_pair() -> (TestNode, TestNode) {
    let (local, remote) = start_pair(SAME_REGION, |_| {});
    *remote.recorder.busy_progress.lock() = Some(7);
    wait_until("a probe is answered", async || {
        local.transport.probe_liveness(LONG_PROBE).await == PeerLiveness::Busy(7)
    })
    .await;
    (local, remote)
}

#[tokio::test]
async fn probe_is_answered_while_the_event_loop_is_blocked() {
    let (local, remote) = connect_pair().await;
    for (progress, expected) in [(Some(8), PeerLiveness::Busy(8)), (None, PeerLiveness::Inconclusive)] {
        *remote.recorder.busy_progress.lock() = progress;
        let transport = local.transport.clone();
        let probe = std::thread::spawn(move || {
            tokio::runtime::Builder::new_current_thread()
                .build()
                .unwrap()
                .block_on(transport.probe_liveness(LONG_PROBE))
        });
        assert_eq!(probe.join().unwrap(), expected);
    }
}

#[tokio::test]
async fn peer_is_silent_while_its_answers_are_blocked_and_not_after_its_shutdown() {
    let (local, remote) = connect_pair().await;
    remote.transport.set_blocked_peers([LOCAL].into());
    let short_probe = LivenessProbe { timeout_us: 80_000, ..LONG_PROBE };
    assert_eq!(local.transport.probe_liveness(short_probe).await, PeerLiveness::Silent);
    remote.transport.set_blocked_peers([].into());
    assert_eq!(local.transport.probe_liveness(LONG_PROBE).await, PeerLiveness::Busy(7));
    remote.transport.shut_down().await;
    assert_eq!(local.transport.probe_liveness(LONG_PROBE).await, PeerLiveness::Inconclusive);
}
