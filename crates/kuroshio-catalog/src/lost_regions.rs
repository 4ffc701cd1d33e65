//! Writes back the regions that the catalog has lost and a node's copy has.
//!
//! Each region lists its round-trip times in the order of the ids. The catalog may have gained other regions since the loss, so
//! all lists are rebuilt.

use std::collections::BTreeMap;

use kuroshio_proto::{Bundle, Check, RegionId, Unknown};

use crate::lifecycle::build_contention_error;
use crate::record::Record;
use crate::spec::{MAX_REGION_COUNT, MAX_RTT_MS};
use crate::{Catalog, RegionSpec};

type Regions = BTreeMap<RegionId, RegionSpec>;

fn collect_regions(records: impl IntoIterator<Item = Record>) -> Regions {
    let select_region =
        |record| if let Record::Region(id, region) = record { Some((id, region)) } else { None };
    records.into_iter().filter_map(select_region).collect()
}

/// Returns the union of the regions. Two that no history had together get the shortest time through a third region.
fn merge_regions(current: &Regions, copied: &Regions) -> Regions {
    let mut known_rtts_ms = BTreeMap::new();
    for regions in [copied, current] {
        for (&from, region) in regions {
            known_rtts_ms
                .extend(regions.keys().zip(&region.rtt_ms).map(|(&to, &rtt_ms)| ((from, to), rtt_ms)));
        }
    }
    let mut merged: Regions = copied.clone().into_iter().chain(current.clone()).collect();
    let ids = Vec::from_iter(merged.keys().copied());
    for (&from, region) in &mut merged {
        let select_rtt_ms = |&to: &RegionId| {
            known_rtts_ms.get(&(from, to)).copied().unwrap_or_else(|| {
                let add_rtts =
                    |&relay| Some(known_rtts_ms.get(&(from, relay))? + known_rtts_ms.get(&(relay, to))?);
                ids.iter().filter_map(add_rtts).fold(MAX_RTT_MS, f64::min)
            })
        };
        region.rtt_ms = ids.iter().map(select_rtt_ms).collect();
    }
    merged
}

impl Catalog {
    /// Adds those of `copied_records`, which are all regions of this node's copy, that the catalog lacks.
    pub(crate) async fn restore_regions(&self, copied_records: Vec<Record>) -> Result<(), Unknown> {
        let build_key = |id| {
            Record::Region(RegionId(id), RegionSpec { name: String::new(), rtt_ms: Vec::new() }).build_key()
        };
        let keys: Vec<_> = (0..MAX_REGION_COUNT as u16).map(build_key).collect();
        let stored: Vec<_> = self.client.read_records(&keys).await?.into_iter().flatten().collect();
        // Every addition of a region rewrites the first one.
        let checks = Vec::from_iter(stored.first().map(|first| Check::Versionstamp {
            key: first.record.build_key(),
            expected: Some(first.versionstamp),
        }));
        let current = collect_regions(stored.into_iter().map(|stored| stored.record));
        let merged = merge_regions(&current, &collect_regions(copied_records));
        if merged.len() > current.len() {
            let mutations =
                merged.into_iter().map(|(id, region)| Record::Region(id, region).build_mutation()).collect();
            self.client
                .commit_bundle(Bundle { checks, mutations })
                .await?
                .ok_or_else(build_contention_error)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_regions(rows: &[(u16, &[f64])]) -> Regions {
        let build_region = |&(id, rtt_ms): &(u16, &[f64])| {
            (RegionId(id), RegionSpec { name: id.to_string(), rtt_ms: rtt_ms.into() })
        };
        rows.iter().map(build_region).collect()
    }

    #[test]
    fn lost_region_gets_a_column_before_that_of_a_later_region() {
        let current = build_regions(&[(0, &[0.0, 120.0]), (9, &[120.0, 0.0])]);
        let copied = build_regions(&[(0, &[0.0, 50.0]), (1, &[50.0, 0.0])]);
        let expected =
            build_regions(&[(0, &[0.0, 50.0, 120.0]), (1, &[50.0, 0.0, 170.0]), (9, &[120.0, 170.0, 0.0])]);
        assert_eq!(merge_regions(&current, &copied), expected);
        assert_eq!(merge_regions(&expected, &copied), expected);
        assert_eq!(merge_regions(&build_regions(&[(0, &[0.0])]), &copied), copied);
    }
}
