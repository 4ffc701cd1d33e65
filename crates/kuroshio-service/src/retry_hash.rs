//! The hash by which a shard recognizes the retry of a write with a request id.
//!
//! Stock clients encode the same arguments differently on each call: V8 has several serializations of a value, and
//! `expireIn` becomes a Unix time. Request records store the hash, so its definition is a stored format.

use std::sync::LazyLock;

use kuroshio_proto::{
    Bundle, BundleHash, Check, Expiry, InvalidRequest, Key, KeyPart, Mutation, Operation, RequestId, Value,
};

use crate::v8::canonicalize_value;

/// The first part of the key whose must-be-absent check carries a request id in its second part.
pub const REQUEST_ID_KEY_PART: &str = "$request_id";

/// Returns the request id that one of `checks` carries under [`REQUEST_ID_KEY_PART`].
pub fn find_request_id(checks: &[Check]) -> Result<Option<RequestId>, InvalidRequest> {
    static PREFIX: LazyLock<Key> = LazyLock::new(|| kuroshio_proto::key![REQUEST_ID_KEY_PART]);
    let mut id_checks = checks.iter().filter_map(|check| match check {
        Check::Versionstamp { key, expected } if key.starts_with(&PREFIX) => Some((key, expected)),
        _ => None,
    });
    let Some((key, expected)) = id_checks.next() else { return Ok(None) };
    match (&key.decode_parts()?[..], expected, id_checks.next()) {
        ([_, KeyPart::String(request_id)], None, None) => request_id.parse().map(Some),
        _ => Err(InvalidRequest::new(format!(
            "expected one check with the key [\"{REQUEST_ID_KEY_PART}\", STRING] and the versionstamp null"
        ))),
    }
}

/// Returns the hash of `bundle` with canonical V8 values, and with only the presence of each expiry.
pub fn compute_retry_hash(mut bundle: Bundle) -> BundleHash {
    for mutation in &mut bundle.mutations {
        let expiry = match mutation {
            Mutation::Set { value, expiry, .. } | Mutation::SetVersionstamped { value, expiry, .. } => {
                if let Value::V8(serialized) = value {
                    *serialized = canonicalize_value(serialized).into();
                }
                expiry
            }
            Mutation::Counter { expiry, .. } => expiry,
            _ => continue,
        };
        *expiry = expiry.and(Some(Expiry::AfterMs(0)));
    }
    bundle.compute_hash()
}

/// Returns whether `operation` is a commit that both KV Connect and the native API can send under its request id.
pub fn has_request_id_check(operation: &Operation) -> bool {
    matches!(operation, Operation::Commit { request_id, bundle, .. }
        if bundle.get_scope().is_none() && find_request_id(&bundle.checks).is_ok_and(|id| id.as_ref() == Some(request_id)))
}

/// Gives a commit of KV Connect the hash of the unchanged bundle, which the native API and earlier releases record, and a
/// native commit the hash that KV Connect records.
pub fn switch_bundle_hash(mut operation: Operation) -> Operation {
    if let Operation::Commit { bundle_hash, bundle, .. } = &mut operation {
        *bundle_hash = bundle_hash.is_none().then(|| compute_retry_hash(bundle.clone()));
    }
    operation
}
