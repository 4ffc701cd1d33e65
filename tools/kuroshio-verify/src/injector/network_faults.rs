//! The faults that lose or delay the messages between nodes.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::Signal;
use serde_json::json;
use tokio::time::sleep;

use super::Injector;

const PAUSE_INTERVAL: Duration = Duration::from_millis(100);
/// The time in which the leaderships of a slow node move.
const LEADER_DEPARTURE_DURATION: Duration = Duration::from_secs(3);

impl Injector {
    pub(super) async fn partition_network(&mut self, index: usize, is_symmetric: bool) -> Result<String> {
        let nodes = self.nodes.file.nodes.clone();
        let (region, other_regions): (Vec<_>, Vec<_>) =
            self.list_nodes().into_iter().partition(|&other| nodes[other].region == nodes[index].region);
        let region_peers: Vec<_> = region.iter().copied().filter(|&other| other != index).collect();
        let mut sides = match self.random.random_range(0..4) {
            0 if !other_regions.is_empty() => [region, other_regions],
            // The node still receives requests from other regions, but has no quorum.
            1 => [vec![index], region_peers],
            2 => [vec![index], Vec::from_iter(region_peers.choose(&mut self.random).copied())],
            _ => [vec![index], [region_peers, other_regions].concat()],
        };
        sides.shuffle(&mut self.random);
        self.block_links(sides, is_symmetric).await
    }

    /// Drops the messages from the first of `sides` to the second, and the reverse if `is_symmetric`.
    pub(super) async fn block_links(&mut self, sides: [Vec<usize>; 2], is_symmetric: bool) -> Result<String> {
        let nodes = self.nodes.file.nodes.clone();
        let names =
            sides.each_ref().map(|side| Vec::from_iter(side.iter().map(|&node| nodes[node].name.as_str())));
        for side_index in 0..=usize::from(is_symmetric) {
            for &sender in &sides[side_index] {
                self.set_fault(sender, "blocked_peers", json!(names[1 - side_index])).await?;
            }
        }
        Ok(format!("{} from {}", names[0].join(","), names[1].join(",")))
    }

    /// Cuts a link that others can replace, in one direction or both, and requires commits while it is cut.
    pub(super) async fn hold_partial_cut(&mut self) -> Result<String> {
        // A drain or a flipped bit would be a second fault.
        self.finish_replacement().await?;
        self.erase_corrupt_disk().await?;
        let mut regions = self.run.regions.clone();
        regions.shuffle(&mut self.random);
        let sides = if let [first, second, _, ..] = &regions[..] {
            let nodes = &self.nodes.file.nodes;
            [first, second]
                .map(|region| (0..nodes.len()).filter(|&index| nodes[index].region == *region).collect())
        } else {
            let index = self.random.random_range(0..self.nodes.file.nodes.len());
            [vec![index], vec![self.choose_region_peer(index)?]]
        };
        let is_symmetric = self.random.random();
        let description = self.block_links(sides, is_symmetric).await?;
        self.run.probe_regions().await.with_context(|| description.clone())?;
        Ok(description)
    }

    pub(super) async fn slow_down_node(&mut self, index: usize) -> Result<String> {
        if let Some(field) = ["send_delay_ms", "fsync_stall_ms"].get(self.random.random_range(0..3)) {
            let delay_ms = self.random.random_range(20..=200);
            let description = self.set_fault(index, field, json!(delay_ms)).await?;
            sleep(LEADER_DEPARTURE_DURATION).await;
            return Ok(description);
        }
        let pause_count = self.random.random_range(5..=25);
        for signal in [Signal::STOP, Signal::CONT].repeat(pause_count) {
            self.nodes.signal_node(index, signal)?;
            sleep(PAUSE_INTERVAL).await;
        }
        Ok(format!("{} had {pause_count} pauses of {PAUSE_INTERVAL:?}", self.nodes.get_name(index)))
    }
}
