//! Measures the delay of one of the pipeline's jobs, for stall detection.
//!
//! The duration of a scan depends on the data, so another leader would only repeat it. Its delay therefore counts from
//! the last progress that the host reported.

use crate::job::ProbeSlot;

/// The age after which progress no longer excuses a scan, which may be in an endless loop.
const MAX_SCAN_US: u64 = 30_000_000;
const PROBE_INTERVAL_US: u64 = 50_000;

pub(super) struct RunningJob {
    start_us: u64,
    /// `None` unless the job is a scan.
    probe: Option<ProbeSlot>,
    /// The time and the result of the last call of the probe.
    probed_us: u64,
    progress_count: Option<u64>,
    progress_us: u64,
    /// The longest interval without progress before `progress_us`.
    max_delay_us: u64,
}

impl RunningJob {
    pub fn new(start_us: u64, probe: Option<ProbeSlot>) -> Self {
        Self {
            start_us,
            probe,
            probed_us: start_us,
            progress_count: None,
            progress_us: start_us,
            max_delay_us: 0,
        }
    }

    /// Returns the time since the job's start or last progress.
    pub fn measure_delay_us(&mut self, time_us: u64) -> u64 {
        if (self.probed_us + PROBE_INTERVAL_US..=self.start_us + MAX_SCAN_US).contains(&time_us)
            && let Some(probe) = self.probe.as_ref().and_then(|slot| slot.get())
        {
            self.probed_us = time_us;
            let progress_count = probe();
            if self.progress_count.replace(progress_count).is_some_and(|count| count != progress_count) {
                (self.max_delay_us, self.progress_us) = (self.get_max_delay_us(time_us), time_us);
            }
        }
        time_us - self.progress_us
    }

    pub fn get_max_delay_us(&self, time_us: u64) -> u64 {
        self.max_delay_us.max(time_us - self.progress_us)
    }
}
