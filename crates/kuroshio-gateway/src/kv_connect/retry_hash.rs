//! The hash by which a shard recognizes the retry of a write with a request id.
//!
//! Stock clients encode the same arguments differently on each call: V8 has several serializations of a value, and
//! `expireIn` becomes a Unix time. Request records store the hash, so its definition is a stored format.

use kuroshio_proto::{Bundle, BundleHash, Expiry, Mutation, Operation, Value};

use super::bundle::find_request_id;
use super::v8::canonicalize_value;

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
        if find_request_id(&bundle.checks).is_ok_and(|id| id.as_ref() == Some(request_id)))
}

/// Gives a commit of KV Connect the hash of the unchanged bundle, which the native API and earlier releases record, and a
/// native commit the hash that KV Connect records.
pub fn switch_bundle_hash(mut operation: Operation) -> Operation {
    if let Operation::Commit { bundle_hash, bundle, .. } = &mut operation {
        *bundle_hash = bundle_hash.is_none().then(|| compute_retry_hash(bundle.clone()));
    }
    operation
}
