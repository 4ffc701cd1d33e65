//! Tells live nodes from silent ones by whether their reports keep changing.
//!
//! Only the controller's monotonic clock is used. An expiry in the database would depend on commit time, which
//! stands still after wall clocks have jumped ahead and back.

use std::collections::BTreeMap;

use kuroshio_proto::{NodeId, Versionstamp};

use super::report::{NodeReport, StoredReports};

/// The number of intervals for which a change of its report proves a node alive.
const LIFETIME_INTERVAL_COUNT: u64 = 3;
/// The number of intervals after the first read within which every live node has reported again.
const WARM_UP_INTERVAL_COUNT: u64 = 2;

pub(super) struct Liveness {
    interval_ms: u64,
    first_read_ms: Option<u64>,
    /// The latest version of each report, and the time at which it was seen to replace another.
    versions: BTreeMap<NodeId, (Versionstamp, Option<u64>)>,
}

impl Liveness {
    pub fn new(interval_ms: u32) -> Self {
        Self { interval_ms: interval_ms.into(), first_read_ms: None, versions: BTreeMap::new() }
    }

    /// Returns the reports of the live nodes, or `None` if it is too early to tell.
    pub fn select_live_reports(
        &mut self,
        now_ms: u64,
        reports: StoredReports,
    ) -> Option<BTreeMap<NodeId, NodeReport>> {
        let live_reports = reports.into_iter().filter_map(|(node, (versionstamp, report))| {
            let (known_versionstamp, changed_ms) = self.versions.entry(node).or_insert((versionstamp, None));
            if std::mem::replace(known_versionstamp, versionstamp) != versionstamp {
                *changed_ms = Some(now_ms);
            }
            (now_ms - (*changed_ms)? < LIFETIME_INTERVAL_COUNT * self.interval_ms).then_some((node, report))
        });
        let live_reports = live_reports.collect();
        let age_ms = now_ms - *self.first_read_ms.get_or_insert(now_ms);
        (age_ms >= WARM_UP_INTERVAL_COUNT * self.interval_ms).then_some(live_reports)
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::DiskId;

    use super::*;

    #[test]
    fn node_is_live_only_while_its_report_changes() {
        let mut liveness = Liveness::new(10);
        let live_nodes = (0..7).map(|round: u64| {
            // Node 0 died before the first read, node 1 reports until round 2, and node 2 always does.
            let reports = [0, round.min(2), round].into_iter().zip(0..).map(|(sequence, node)| {
                let report = NodeReport::from_spare_bytes(DiskId(0), 0);
                (NodeId(node), (Versionstamp { sequence, term: 1 }, report))
            });
            let live_reports = liveness.select_live_reports(round * 10, reports.collect())?;
            Some(live_reports.into_keys().map(|node| node.0).collect::<Vec<_>>())
        });
        let (both, last) = (Some(vec![1, 2]), Some(vec![2]));
        assert_eq!(
            live_nodes.collect::<Vec<_>>(),
            [None, None, both.clone(), both.clone(), both, last.clone(), last]
        );
    }
}
