//! The stored forms of a report. Format 1 is that of cluster version 8, which has no capacities and no projections.

use std::collections::BTreeMap;

use kuroshio_proto::{DatabaseId, DiskId, NodeId, ProtocolVersion, ShardId, codec};

use super::{DatabaseReport, NodeReport, ShardReport};

/// The id, the cost, the size, and the size with the feed.
type FirstDatabaseReport = (DatabaseId, f64, u64, u64);
/// The cost, the latest cost, the size on disk, the stored bytes and the databases.
type FirstShardReport = (f64, f64, u64, u64, Vec<FirstDatabaseReport>);
/// The disk, its spare bytes, the used cores and the shards.
type FirstNodeReport = (DiskId, u64, f64, BTreeMap<ShardId, FirstShardReport>);

pub(super) fn encode_report(node: NodeId, report: &NodeReport, version: ProtocolVersion) -> bytes::Bytes {
    if version >= ProtocolVersion::V9 {
        return codec::encode(&(2u8, node, report));
    }
    let shards = report.shards.iter().map(|(&id, shard)| {
        let databases = (shard.databases.iter())
            .map(|load| (load.database, load.cost, load.size_bytes, load.disk_bytes.max(load.size_bytes)));
        (id, (shard.cost, shard.latest_cost, shard.disk_bytes, shard.stored_bytes, databases.collect()))
    });
    let report: FirstNodeReport = (report.disk, report.spare_bytes, report.used_cores, shards.collect());
    codec::encode(&(1u8, node, report))
}

pub(super) fn decode_report(bytes: &[u8]) -> Option<(NodeId, NodeReport)> {
    let (node, (disk, spare_bytes, used_cores, shards)): (NodeId, FirstNodeReport) =
        match bytes.split_first()? {
            (1, body) => codec::decode(body).ok()?,
            (2, body) => return codec::decode(body).ok(),
            _ => return None,
        };
    let convert_database = |(database, cost, size_bytes, disk_bytes)| DatabaseReport {
        database,
        cost,
        size_bytes,
        disk_bytes,
        projected_bytes: disk_bytes,
    };
    let shards = shards.into_iter().map(|(id, (cost, latest_cost, disk_bytes, stored_bytes, databases))| {
        let databases = databases.into_iter().map(convert_database).collect();
        (
            id,
            ShardReport {
                cost,
                latest_cost,
                disk_bytes,
                projected_bytes: stored_bytes,
                stored_bytes,
                databases,
            },
        )
    });
    let (shards, replicas) = (shards.collect(), BTreeMap::new());
    Some((node, NodeReport { disk, spare_bytes, capacity: None, used_cores, shards, replicas }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DiskCapacity;

    #[test]
    fn report_keeps_the_released_format_until_the_finalization() {
        let load = DatabaseReport {
            database: DatabaseId(6),
            cost: 0.0,
            size_bytes: 7,
            disk_bytes: 8,
            projected_bytes: 8,
        };
        let shard = ShardReport {
            disk_bytes: 5,
            projected_bytes: 9,
            stored_bytes: 9,
            databases: vec![load],
            ..ShardReport::default()
        };
        let capacity = Some(DiskCapacity { total_bytes: 100, usable_bytes: 90 });
        let shards = [(ShardId(4), shard)].into();
        let report = NodeReport { capacity, shards, ..NodeReport::from_spare_bytes(DiskId(2), 3) };

        let bytes = encode_report(NodeId(1), &report, ProtocolVersion::V8);
        let expected =
            [&[1, 1, 2, 3][..], &[0; 8], &[1, 4], &[0; 16], &[5, 9, 1, 6], &[0; 8], &[7, 8]].concat();
        assert_eq!(bytes, expected);
        assert_eq!(decode_report(&bytes), Some((NodeId(1), NodeReport { capacity: None, ..report.clone() })));
        let bytes = encode_report(NodeId(1), &report, ProtocolVersion::V9);
        assert_eq!(decode_report(&bytes), Some((NodeId(1), report)));
    }
}
