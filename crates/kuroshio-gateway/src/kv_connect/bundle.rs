//! Converts an atomic write to a bundle.

use std::collections::BTreeSet;

use denokv_proto::datapath::{self, KvValue, MutationType, ValueEncoding};
use kuroshio_proto::limits::MAX_KV_CONNECT_VALUE_BYTES;
use kuroshio_proto::{
    Bundle, Check, CounterOperation, Expiry, InvalidRequest, Key, Mutation, RequestId, Value, Versionstamp,
};
use kuroshio_service::retry_hash::{REQUEST_ID_KEY_PART, find_request_id};

use super::v8_sum::{V8Sum, V8Sums};

/// A [`datapath::AtomicWrite`] that skips the fields of its enqueues, which can occupy 24 times their size once decoded.
#[derive(prost::Message)]
pub struct AtomicWrite {
    #[prost(message, repeated, tag = "1")]
    pub checks: Vec<datapath::Check>,
    #[prost(message, repeated, tag = "2")]
    pub mutations: Vec<datapath::Mutation>,
    #[prost(message, repeated, tag = "3")]
    pub enqueues: Vec<()>,
}

/// A valid atomic write.
pub struct KvWrite {
    /// The id that the application supplied.
    pub request_id: Option<RequestId>,
    /// The write, with a `Set` of the operand at the index of each of `v8_sums`.
    pub bundle: Bundle,
    pub v8_sums: V8Sums,
}

impl TryFrom<AtomicWrite> for KvWrite {
    type Error = InvalidRequest;

    fn try_from(write: AtomicWrite) -> Result<Self, InvalidRequest> {
        if !write.enqueues.is_empty() {
            return Err(InvalidRequest::new(
                "enqueue is not supported, because KV Connect cannot deliver queued messages; \
                 use the push and pop mutations of the native API",
            ));
        }
        let (mut bundle, mut sums) = (Bundle::default(), Vec::new());
        for (index, check) in write.checks.into_iter().enumerate() {
            let expected =
                (!check.versionstamp.is_empty()).then(|| Versionstamp::from_bytes(&check.versionstamp));
            let expected =
                expected.transpose().map_err(|error| error.prepend_path(format_args!("checks[{index}]")))?;
            bundle.checks.push(Check::Versionstamp { key: Key(check.key.into()), expected });
        }
        for (index, mutation) in write.mutations.into_iter().enumerate() {
            validate_value_size(index, mutation.value.as_ref().map_or(0, |value| value.data.len()))?;
            let (mutation, sum) = convert_mutation(mutation)
                .map_err(|error| error.prepend_path(format_args!("mutations[{index}]")))?;
            bundle.mutations.push(mutation);
            sums.extend(sum.map(|sum| (index, sum)));
        }
        bundle.validate_limits()?;
        remove_replaced_expiries(&mut bundle.mutations);
        let request_id = find_request_id(&bundle.checks)?;
        if request_id.is_some() && !sums.is_empty() {
            let message = format!("a write with a {REQUEST_ID_KEY_PART} check can sum only KvU64 values");
            return Err(InvalidRequest::new(message));
        }
        Ok(Self { request_id, v8_sums: V8Sums::new(&bundle, sums)?, bundle })
    }
}

/// Removes the expiry of each mutation whose key a later one writes. Only the last expiry of a key has an effect, and an
/// earlier one that passed before the commit would hide the value from a following sum.
fn remove_replaced_expiries(mutations: &mut [Mutation]) {
    let mut later_keys = BTreeSet::new();
    for mutation in mutations.iter_mut().rev() {
        if let Mutation::Set { key, expiry, .. } | Mutation::Counter { key, expiry, .. } = mutation
            && !later_keys.insert(&*key)
        {
            *expiry = None;
        }
    }
}

/// Applies the limit of Deno KV to the value that the mutation at `index` writes.
pub(super) fn validate_value_size(index: usize, value_bytes: usize) -> Result<(), InvalidRequest> {
    if value_bytes > MAX_KV_CONNECT_VALUE_BYTES {
        return Err(InvalidRequest::new_too_large(format!(
            "mutations[{index}].value has {value_bytes} bytes, expected at most {MAX_KV_CONNECT_VALUE_BYTES}"
        )));
    }
    Ok(())
}

fn convert_mutation(mutation: datapath::Mutation) -> Result<(Mutation, Option<V8Sum>), InvalidRequest> {
    let mutation_type = mutation.mutation_type();
    let datapath::Mutation { key, value, expire_at_ms, sum_min, sum_max, sum_clamp, .. } = mutation;
    let key = Key(key.into());
    if mutation_type == MutationType::MDelete {
        return Ok((Mutation::Delete { key }, None));
    }
    let expiry = match expire_at_ms {
        -1 | 0 => None,
        1.. => Some(Expiry::AtMs(expire_at_ms as u64)),
        _ => {
            return Err(InvalidRequest::new(format!("expire_at_ms is {expire_at_ms}, expected at least -1")));
        }
    };
    let value = decode_value(value.unwrap_or_default())?;
    let has_bounds = !sum_min.is_empty() || !sum_max.is_empty() || sum_clamp;
    let operation = match (mutation_type, &value) {
        (MutationType::MSet, _) => return Ok((Mutation::Set { key, value, expiry }, None)),
        (MutationType::MSetSuffixVersionstampedKey, _) => {
            return Ok((Mutation::SetVersionstamped { prefix: key, value, expiry }, None));
        }
        (MutationType::MSum, Value::V8(operand)) => {
            let sum = V8Sum::new(key.clone(), operand, &sum_min, &sum_max, sum_clamp)?;
            return Ok((Mutation::Set { key, value, expiry }, Some(sum)));
        }
        (MutationType::MSum, Value::Int(_)) if has_bounds => {
            return Err(InvalidRequest::new(
                "sum_min, sum_max and sum_clamp require a number or bigint operand",
            ));
        }
        (MutationType::MSum, Value::Int(operand)) => CounterOperation::WrappingAdd(*operand as u64),
        (MutationType::MMin, Value::Int(operand)) => CounterOperation::UnsignedMin(*operand as u64),
        (MutationType::MMax, Value::Int(operand)) => CounterOperation::UnsignedMax(*operand as u64),
        (MutationType::MSum | MutationType::MMin | MutationType::MMax, _) => {
            return Err(InvalidRequest::new(
                "value has a type that the operation does not accept, expected a KvU64",
            ));
        }
        _ => return Err(InvalidRequest::new("mutation_type is unknown")),
    };
    Ok((Mutation::Counter { key, operation, expiry }, None))
}

fn decode_value(value: KvValue) -> Result<Value, InvalidRequest> {
    match value.encoding() {
        ValueEncoding::VeV8 => Ok(Value::V8(value.data.into())),
        ValueEncoding::VeBytes => Ok(Value::Bytes(value.data.into())),
        ValueEncoding::VeLe64 => match value.data[..].try_into() {
            Ok(bytes) => Ok(Value::Int(i64::from_le_bytes(bytes))),
            Err(_) => Err(InvalidRequest::new(format!(
                "value has {} bytes, expected 8 for VE_LE64",
                value.data.len()
            ))),
        },
        ValueEncoding::VeUnspecified => {
            Err(InvalidRequest::new(format!("value.encoding is {}, expected 1..=3", value.encoding)))
        }
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::key;
    use proptest::prelude::*;
    use proptest::sample::Index;
    use prost::Message;

    use super::*;

    fn build_sum_write() -> AtomicWrite {
        let mutation = datapath::Mutation {
            key: key!["gold"].to_vec(),
            value: Some(KvValue { data: vec![0xff; 8], encoding: ValueEncoding::VeLe64.into() }),
            mutation_type: MutationType::MSum.into(),
            ..Default::default()
        };
        let check = datapath::Check { key: key!["$request_id", "quest-17"].to_vec(), versionstamp: vec![] };
        AtomicWrite { checks: vec![check], mutations: vec![mutation], enqueues: vec![] }
    }

    #[test]
    fn reserved_check_supplies_the_request_id() {
        let write = KvWrite::try_from(build_sum_write()).unwrap();
        assert_eq!(write.request_id, Some("quest-17".parse().unwrap()));
        let operation = CounterOperation::WrappingAdd(u64::MAX);
        assert_eq!(
            write.bundle.mutations,
            [Mutation::Counter { key: key!["gold"], operation, expiry: None }]
        );
    }

    #[test]
    fn invalid_writes_name_the_cause() {
        type Edit = fn(&mut AtomicWrite);
        let cases: [(Edit, &str); 8] = [
            (|write| write.enqueues.push(()), "enqueue is not supported"),
            (|write| write.checks[0].versionstamp = vec![0; 9], "checks[0].versionstamp has 9 bytes"),
            (|write| write.checks.push(write.checks[0].clone()), "expected one check"),
            (
                |write| write.mutations[0].value.as_mut().unwrap().data.push(0),
                "mutations[0].value has 9 bytes",
            ),
            (|write| write.mutations[0].value = None, "mutations[0].value.encoding is 0"),
            (|write| write.mutations[0].expire_at_ms = -2, "mutations[0].expire_at_ms is -2"),
            (|write| write.mutations[0].mutation_type = 77, "mutations[0].mutation_type is unknown"),
            (|write| write.mutations[0].sum_clamp = true, "require a number or bigint operand"),
        ];
        for (edit_write, expected) in cases {
            let mut write = build_sum_write();
            edit_write(&mut write);
            let message = KvWrite::try_from(write).err().expect(expected).message;
            assert!(message.contains(expected), "message {message:?} lacks {expected:?}");
        }
    }

    #[test]
    fn fields_of_an_enqueue_are_not_retained() {
        let enqueue = datapath::Enqueue { keys_if_undelivered: vec![vec![]; 1000], ..Default::default() };
        let content = datapath::AtomicWrite { enqueues: vec![enqueue], ..Default::default() }.encode_to_vec();
        assert_eq!(AtomicWrite::decode(&content[..]).unwrap().encoded_len(), 2);
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn damaged_write_is_refused_or_keeps_every_element(
            replacements in prop::collection::vec((any::<Index>(), prop_oneof![0..10u8, any::<u8>()]), 1..4),
        ) {
            let mut content = build_sum_write().encode_to_vec();
            replacements.iter().for_each(|(index, byte)| *index.get_mut(&mut content) = *byte);
            let Ok(write) = AtomicWrite::decode(&content[..]) else { return Ok(()) };
            let expected_counts = (write.checks.len(), write.mutations.len());
            if let Ok(KvWrite { bundle, .. }) = KvWrite::try_from(write) {
                prop_assert_eq!((bundle.checks.len(), bundle.mutations.len()), expected_counts);
            }
        }
    }
}
