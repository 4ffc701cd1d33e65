//! The injected clock offsets, which bound how long after its commit time a TTL may start.
//!
//! A TTL starts at the commit time or at one voter's clock reading after the request arrived. The commit time is at
//! least the lowest of a quorum's later readings. The difference is therefore at most the highest lead plus the highest
//! lag of any clock while the request was in flight. Pauses and message delays only increase the later readings.

struct ClockJump {
    offset_ms: i64,
    /// The time of the `RunClock` by which the offset was removed.
    end_us: Option<u64>,
}

#[derive(Default)]
pub(crate) struct ClockJumps(Vec<ClockJump>);

impl ClockJumps {
    /// Must be called before the offset takes effect.
    pub(crate) fn record_start(&mut self, offset_ms: i64) {
        self.0.push(ClockJump { offset_ms, end_us: None });
    }

    /// Records that no offset is in effect at `time_us`.
    pub(crate) fn record_end(&mut self, time_us: u64) {
        for jump in &mut self.0 {
            jump.end_us.get_or_insert(time_us);
        }
    }

    /// Returns the highest lead plus the highest lag among the offsets that were in effect at or after `start_us`.
    pub(crate) fn compute_skew_ms(&self, start_us: u64) -> u64 {
        let jumps = self.0.iter().filter(|jump| jump.end_us.is_none_or(|end_us| end_us >= start_us));
        let (min_offset_ms, max_offset_ms) = jumps
            .fold((0, 0), |(min_ms, max_ms), jump| (jump.offset_ms.min(min_ms), jump.offset_ms.max(max_ms)));
        max_offset_ms.abs_diff(min_offset_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::ClockJumps;

    #[test]
    fn skew_omits_jumps_that_ended_before_the_history() {
        let mut jumps = ClockJumps::default();
        assert_eq!(jumps.compute_skew_ms(0), 0);
        jumps.record_start(3_600_000);
        jumps.record_end(10);
        jumps.record_start(-5000);
        assert_eq!(jumps.compute_skew_ms(15), 5000);
        jumps.record_end(20);
        assert_eq!([10, 11, 21].map(|start_us| jumps.compute_skew_ms(start_us)), [3_605_000, 5000, 0]);
    }
}
