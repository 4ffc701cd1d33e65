//! Detects an unresponsive peer from the traffic that is sent anyway.
//!
//! One missing acknowledgment is ordinary packet loss. The peer is unresponsive only when three sends,
//! far enough apart to be acknowledged separately, are followed by no packet at all. Under continuous
//! traffic that takes one round trip plus about 300 ms. A quiet link relies on the QUIC idle timeout.

use std::time::{Duration, Instant};

use super::endpoint::MAX_ACK_DELAY;

const UNANSWERED_SEND_COUNT: u32 = 3;
/// The time allowed for the last acknowledgment in addition to the RTT.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct FailureDetector {
    /// The number of separately acknowledged sends since the last packet from the peer.
    send_count: u32,
    last_counted_at: Option<Instant>,
    deadline: Option<Instant>,
}

impl FailureDetector {
    pub fn record_send(&mut self, now: Instant, rtt: Duration) {
        if self.last_counted_at.is_none_or(|counted_at| now > counted_at + MAX_ACK_DELAY) {
            self.last_counted_at = Some(now);
            self.send_count += 1;
            if self.send_count >= UNANSWERED_SEND_COUNT {
                self.deadline.get_or_insert(now + rtt + RESPONSE_TIMEOUT);
            }
        }
    }

    pub fn record_response(&mut self) {
        *self = Self::default();
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Clears an expired deadline, and returns whether there was one.
    pub fn poll_failure(&mut self, now: Instant) -> bool {
        self.deadline.take_if(|deadline| *deadline <= now).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requires_three_separate_unanswered_sends() {
        let start = Instant::now();
        let get_time = |ms| start + Duration::from_millis(ms);
        let rtt = Duration::from_millis(340);
        let mut detector = FailureDetector::default();
        for time_ms in [0, 10, 20, 60, 70] {
            detector.record_send(get_time(time_ms), rtt);
        }
        assert_eq!(detector.get_deadline(), None);
        detector.record_send(get_time(120), rtt);
        assert!(!detector.poll_failure(get_time(659)));
        assert!(detector.poll_failure(get_time(660)));

        detector.record_send(get_time(700), rtt);
        detector.record_response();
        assert!(!detector.poll_failure(get_time(5000)));
    }
}
