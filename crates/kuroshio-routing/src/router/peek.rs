//! Classifies encoded operations and results by their variant index, without decoding them.

use kuroshio_proto::{ShardRequest, codec};

/// The variant indexes of `Operation::Commit`, `Read` and `SmallRead`, `Changes` and `SmallChanges`, and of `Ok`.
const COMMIT_VARIANTS: &[u32] = &[0];
const READ_VARIANTS: &[u32] = &[3, 11];
const CHANGES_VARIANTS: &[u32] = &[4, 12];
const OK_VARIANTS: &[u32] = &[0];

fn has_variant(encoded: &[u8], variants: &[u32]) -> bool {
    codec::decode_prefix::<u32>(encoded).is_ok_and(|(index, _)| variants.contains(&index))
}

/// Returns whether `request` is a commit to a tenant's database.
pub fn is_tenant_commit(request: &ShardRequest) -> bool {
    has_variant(&request.operation, COMMIT_VARIANTS) && !request.route.database.is_system()
}

/// Returns whether `request` is a read of a tenant's database.
pub(super) fn is_tenant_read(request: &ShardRequest) -> bool {
    has_variant(&request.operation, READ_VARIANTS) && !request.route.database.is_system()
}

/// Returns whether `request` polls the feed of a tenant's database.
pub(super) fn is_tenant_feed_poll(request: &ShardRequest) -> bool {
    has_variant(&request.operation, CHANGES_VARIANTS) && !request.route.database.is_system()
}

/// Returns whether an encoded `OperationResult` is `Ok`.
pub fn is_ok_result(encoded_result: &[u8]) -> bool {
    has_variant(encoded_result, OK_VARIANTS)
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::{
        Bundle, ChangesRequest, DatabaseId, Operation, ReadRequest, RequestId, Route, ShardId,
    };

    use super::*;

    #[test]
    fn variant_indexes_match_the_encoding() {
        let changes = ChangesRequest { after: Some(0), limit: 1, wait_ms: 0, prefix: None, min_revision: 0 };
        let request_id = RequestId::from_time(0, &Default::default());
        let route = Route { shard: ShardId(1), database: DatabaseId::FIRST_TENANT };
        // Each case: the operation, then whether it is a commit, a read and a feed poll.
        for (operation, expected) in [
            (Operation::new_commit(request_id.clone(), Bundle::default()), [true, false, false]),
            (Operation::Read(ReadRequest::default()), [false, true, false]),
            (Operation::SmallRead(ReadRequest::default()), [false, true, false]),
            (Operation::Changes(changes.clone()), [false, false, true]),
            (Operation::SmallChanges(changes), [false, false, true]),
            (Operation::Cancel(request_id), [false; 3]),
            (Operation::Describe, [false; 3]),
        ] {
            let request = ShardRequest::new(route, &operation);
            let classes =
                [is_tenant_commit, is_tenant_read, is_tenant_feed_poll].map(|is_class| is_class(&request));
            assert_eq!(classes, expected, "{operation:?}");
        }
    }
}
