//! Classifies encoded operations and results by their variant index, without decoding them.

use kuroshio_proto::{ShardRequest, codec};

/// The variant indexes of `Operation::Commit`, `Operation::Read` and `Ok`.
const COMMIT_VARIANT: u32 = 0;
const READ_VARIANT: u32 = 3;
const OK_VARIANT: u32 = 0;
/// Those of `Operation::Changes` and `Operation::SmallChanges`.
const CHANGES_VARIANTS: [u32; 2] = [4, 12];

fn has_variant(encoded: &[u8], variant: u32) -> bool {
    codec::decode_prefix::<u32>(encoded).is_ok_and(|(index, _)| index == variant)
}

/// Returns whether `request` is a commit to a tenant's database.
pub fn is_tenant_commit(request: &ShardRequest) -> bool {
    has_variant(&request.operation, COMMIT_VARIANT) && !request.route.database.is_system()
}

/// Returns whether `request` is a read of a tenant's database.
pub(super) fn is_tenant_read(request: &ShardRequest) -> bool {
    has_variant(&request.operation, READ_VARIANT) && !request.route.database.is_system()
}

/// Returns whether `request` polls the feed of a tenant's database.
pub(super) fn is_tenant_feed_poll(request: &ShardRequest) -> bool {
    CHANGES_VARIANTS.iter().any(|&variant| has_variant(&request.operation, variant))
        && !request.route.database.is_system()
}

/// Returns whether an encoded `OperationResult` is `Ok`.
pub fn is_ok_result(encoded_result: &[u8]) -> bool {
    has_variant(encoded_result, OK_VARIANT)
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::{ChangesRequest, DatabaseId, Operation, ReadRequest, Route, ShardId};

    use super::*;

    #[test]
    fn only_both_forms_of_changes_are_feed_polls() {
        let changes = ChangesRequest { after: Some(0), limit: 1, wait_ms: 0, prefix: None };
        let route = Route { shard: ShardId(1), database: DatabaseId::FIRST_TENANT };
        for (operation, expected) in [
            (Operation::Changes(changes.clone()), true),
            (Operation::SmallChanges(changes), true),
            (Operation::SmallRead(ReadRequest::default()), false),
            (Operation::Describe, false),
        ] {
            assert_eq!(is_tenant_feed_poll(&ShardRequest::new(route, &operation)), expected, "{operation:?}");
        }
    }
}
