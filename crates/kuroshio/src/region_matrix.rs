//! Region names with the round-trip times between them, in the form of `regions.toml`.

use anyhow::{Result, ensure};
use kuroshio_catalog::RegionSpec;
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegionMatrix {
    pub regions: Vec<String>,
    pub rtt_ms: Vec<Vec<f64>>,
}

impl RegionMatrix {
    /// Returns the regions of the repository's `regions.toml`, all `rtt_ms` apart.
    pub fn new_uniform(rtt_ms: f64) -> Self {
        let Self { regions, .. } =
            toml::from_str(include_str!("../../../regions.toml")).expect("the file is valid");
        let build_row = |from| (0..regions.len()).map(|to| if from == to { 0.0 } else { rtt_ms }).collect();
        Self { rtt_ms: (0..regions.len()).map(build_row).collect(), regions }
    }

    /// Returns the first `region_count` regions.
    pub fn select_regions(&self, region_count: usize) -> Result<Vec<RegionSpec>> {
        let name_count = self.regions.len();
        ensure!(
            (1..=name_count).contains(&region_count),
            "the region count is {region_count}, expected 1..={name_count}"
        );
        ensure!(
            self.rtt_ms.len() == name_count,
            "rtt_ms has {} rows, expected {name_count}",
            self.rtt_ms.len()
        );
        let build_region = |(index, (name, row)): (usize, (&String, &Vec<f64>))| {
            ensure!(
                row.len() == name_count,
                "rtt_ms[{index}] has {} elements, expected {name_count}",
                row.len()
            );
            Ok(RegionSpec { name: name.clone(), rtt_ms: row[..region_count].to_vec() })
        };
        self.regions.iter().zip(&self.rtt_ms).enumerate().take(region_count).map(build_region).collect()
    }
}
