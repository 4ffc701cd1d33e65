//! The hash by which a shard recognizes the retry of a write with a request id.
//!
//! Stock clients encode the same arguments differently on each call: V8 has several serializations of a value, and
//! `expireIn` becomes a Unix time. Request records store the hash, so its definition is a stored format.

use kuroshio_proto::{Bundle, BundleHash, Expiry, Mutation, Value};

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
