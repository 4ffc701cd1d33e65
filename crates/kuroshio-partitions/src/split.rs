//! Prepares the map into which a checkpoint flushes: it splits large partitions, removes empty ones, and gives a partition to
//! each gap for which the frozen buffer has a record.
//!
//! Every partition of the new map equals the base in its range, so the map changes no read. The plan depends only on the base
//! and the frozen buffer. A later driver therefore derives the same names, and resumes their copies.

use kuroshio_catalog::{Incarnation, PartitionName};
use kuroshio_proto::{
    BASE_KEY_RANGE, Key, KeyRange, PartitionEntry, PartitionMap, RangeRead, RequestError, codec,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::driver::Checkpoint;
use crate::source::{RecordSource, SizeScan};

/// The partitions that replace one partition or gap of the map.
#[derive(Default)]
pub(crate) struct Replacement {
    /// The original partition, whose range may end earlier.
    kept: Option<PartitionEntry>,
    /// The partitions for the rest of its range, with the source of their records.
    created: Vec<(PartitionEntry, RecordSource)>,
}

/// The keys at which a range is cut.
#[derive(Default)]
struct Cuts {
    keys: Vec<Key>,
    /// The first key that has a value after the checkpoint.
    first_key: Option<Key>,
    size_bytes: u64,
}

/// Returns the partitions of `map` and the gaps between them, in key order.
fn list_segments(map: &PartitionMap) -> Vec<(KeyRange, Option<&PartitionEntry>)> {
    let (mut segments, mut start) = (Vec::new(), BASE_KEY_RANGE.start);
    for entry in &map.partitions {
        segments.push((KeyRange { start, end: entry.range.start.clone() }, None));
        segments.push((entry.range.clone(), Some(entry)));
        start = entry.range.end.clone();
    }
    segments.push((KeyRange { start, end: BASE_KEY_RANGE.end }, None));
    segments.retain(|(range, _)| !range.is_empty());
    segments
}

/// Returns the parts of `range` between the ascending `cut_keys`.
fn divide_range(range: &KeyRange, cut_keys: Vec<Key>) -> Vec<KeyRange> {
    let bounds = [vec![range.start.clone()], cut_keys, vec![range.end.clone()]].concat();
    let parts = bounds.windows(2).map(|pair| KeyRange { start: pair[0].clone(), end: pair[1].clone() });
    parts.filter(|part| !part.is_empty()).collect()
}

impl Checkpoint<'_> {
    /// Returns the partitions of the next map, or `None` if the installed one suffices. Each new partition has then held the
    /// base for the safety delay.
    pub(crate) async fn prepare_map(&self) -> Result<Option<Vec<PartitionEntry>>, RequestError> {
        let segments = list_segments(&self.status.map);
        let replacements = self
            .run_concurrently(
                segments.iter().map(|(range, entry)| self.replace_segment(range, *entry)).collect(),
            )
            .await?;
        let created = Vec::from_iter(replacements.iter().flat_map(|replacement| &replacement.created));
        if !created.is_empty() {
            self.repeat_until_stable(|| {
                created.iter().map(|(entry, source)| self.fill_partition(entry, *source)).collect()
            })
            .await?;
        }
        let partitions =
            Vec::from_iter(replacements.into_iter().flat_map(|Replacement { kept, created }| {
                kept.into_iter().chain(created.into_iter().map(|(entry, _)| entry))
            }));
        Ok((partitions != self.status.map.partitions).then_some(partitions))
    }

    async fn replace_segment(
        &self,
        range: &KeyRange,
        entry: Option<&PartitionEntry>,
    ) -> Result<Replacement, RequestError> {
        let Some(entry) = entry else {
            let cuts = self.find_cuts(range, RecordSource::Empty).await?;
            let parts = if cuts.first_key.is_some() { divide_range(range, cuts.keys) } else { Vec::new() };
            return Ok(Replacement {
                kept: None,
                created: self.create_partitions(parts, RecordSource::Empty).await?,
            });
        };
        let Some(cut_keys) = self.plan_partition(entry).await? else { return Ok(Replacement::default()) };
        let mut parts = divide_range(range, cut_keys);
        let kept = PartitionEntry { range: parts.remove(0), ..entry.clone() };
        match self
            .create_partitions(parts, RecordSource::Base(self.driver.directory.locate_partition(entry)))
            .await
        {
            Ok(created) => Ok(Replacement { kept: Some(kept), created }),
            Err(error) => {
                // A checkpoint must not need the catalog, or the disk space for a copy.
                tracing::warn!(%error, name = &*entry.name, "the split of a partition waits for the next checkpoint");
                Ok(Replacement { kept: Some(entry.clone()), created: Vec::new() })
            }
        }
    }

    /// Returns the keys at which to split the partition of `entry`, or `None` if it is empty and stays so.
    async fn plan_partition(&self, entry: &PartitionEntry) -> Result<Option<Vec<Key>>, RequestError> {
        let route = self.driver.directory.locate_partition(entry);
        let last_read = RangeRead { range: entry.range.clone(), limit: 1, reverse: true, count_only: false };
        let page = self.read_partition(route, &[last_read]).await?;
        if self.require_readable_row(entry, page.control_row)?.checkpoint_id == self.frozen_id {
            // Its flush has begun, so it no longer has the base to copy.
            return Ok(Some(Vec::new()));
        }
        let last_key =
            page.records.ranges.into_iter().flat_map(|range| range.records).next().map(|(key, _)| key);
        let free_bytes = self
            .driver
            .config
            .max_partition_bytes
            .saturating_sub(self.describe_partition(route).await?.size_bytes);
        if last_key.is_some() && self.status.frozen_bytes < free_bytes {
            return Ok(Some(Vec::new()));
        }
        let added = self.find_cuts(&entry.range, RecordSource::Empty).await?;
        Ok(match (last_key, added.first_key) {
            (None, None) => None,
            (None, Some(_)) => Some(added.keys),
            (Some(_), _) if added.size_bytes < free_bytes => Some(Vec::new()),
            // All keys are appended, so a cut after the last one copies nothing.
            (Some(last_key), Some(first_key)) if last_key < first_key && free_bytes > 0 => {
                Some([vec![first_key], added.keys].concat())
            }
            (Some(_), _) => Some(self.find_cuts(&entry.range, RecordSource::Base(route)).await?.keys),
        })
    }

    /// Divides `range` so that each part has about half of `max_partition_bytes` once the frozen buffer lies over `base`.
    async fn find_cuts(&self, range: &KeyRange, base: RecordSource) -> Result<Cuts, RequestError> {
        let target_bytes = self.driver.config.max_partition_bytes / 2;
        let mut scans = [SizeScan::new(RecordSource::Buffer, range), SizeScan::new(base, range)];
        let (mut cuts, mut part_bytes, mut previous_part_bytes) = (Cuts::default(), 0, 0);
        loop {
            let next_keys = [scans[0].peek_key(self).await?, scans[1].peek_key(self).await?];
            let Some(key) = next_keys.into_iter().flatten().min() else { break };
            let [buffer_bytes, base_bytes] = scans.each_mut().map(|scan| scan.take_size(&key));
            let Some(size_bytes @ 1..) = buffer_bytes.or(base_bytes) else { continue };
            if part_bytes > 0 && part_bytes + size_bytes > target_bytes {
                // The key would keep its whole page in memory.
                cuts.keys.push(Key::copy_from_slice(&key));
                previous_part_bytes = std::mem::take(&mut part_bytes);
            }
            cuts.first_key.get_or_insert_with(|| Key::copy_from_slice(&key));
            (part_bytes, cuts.size_bytes) = (part_bytes + size_bytes, cuts.size_bytes + size_bytes);
        }
        // A small last part joins its predecessor.
        if previous_part_bytes + part_bytes <= target_bytes * 3 / 2 {
            cuts.keys.pop();
        }
        Ok(cuts)
    }

    /// Creates a partition for each of `ranges`, and copies its records from `source`.
    async fn create_partitions(
        &self,
        ranges: Vec<KeyRange>,
        source: RecordSource,
    ) -> Result<Vec<(PartitionEntry, RecordSource)>, RequestError> {
        if ranges.is_empty() {
            return Ok(Vec::new());
        }
        let names = Vec::from_iter(ranges.iter().map(|range| PartitionName {
            parent: self.owner.database,
            incarnation: Incarnation::from_revision(self.status.revision),
            checkpoint_id: self.frozen_id.0,
            range_hash: xxh3_64(&codec::encode(range)),
        }));
        let routes = self.driver.directory.create_partitions(self.owner.shard, &names).await?;
        let mut created = Vec::new();
        for ((range, name), route) in ranges.into_iter().zip(names).zip(routes) {
            let entry = PartitionEntry { range, name: name.to_string().into(), route };
            self.fill_partition(&entry, source).await?;
            created.push((entry, source));
        }
        Ok(created)
    }
}
