//! Sums of JavaScript numbers and bigints, which shards cannot evaluate because V8 values are opaque to them.
//!
//! The gateway evaluates them against the entries that it expects the summed keys to have, and adds a guard for
//! each key: a check of that entry's versionstamp. A bundle whose guards pass therefore has exactly the effect
//! of the original write at its sequence number. A failed guard returns the entry for the next attempt.

use std::collections::BTreeMap;
use std::mem::discriminant;

use denokv_proto::datapath::ValueEncoding;
use kuroshio_proto::limits::{MAX_BUNDLE_BYTES, MAX_CHECK_COUNT};
use kuroshio_proto::{Bundle, Check, CounterOperation, Entry, Expiry, InvalidRequest, Key, Mutation, Value};
use kuroshio_service::v8::Numeric;

use super::encode_value;

/// One sum with a V8 operand. Its bounds have the operand's type.
pub struct V8Sum {
    key: Key,
    operand: Numeric,
    min: Option<Numeric>,
    max: Option<Numeric>,
    clamp: bool,
}

impl V8Sum {
    /// Decodes a sum. An empty `min` or `max` is no bound.
    pub fn new(
        key: Key,
        operand: &[u8],
        min: &[u8],
        max: &[u8],
        clamp: bool,
    ) -> Result<Self, InvalidRequest> {
        let operand = Numeric::decode_value(operand).ok_or_else(|| {
            InvalidRequest::new("value cannot be summed, expected a KvU64, number or bigint")
        })?;
        let decode_bound = |field, serialized: &[u8]| match Numeric::decode_value(serialized) {
            None if serialized.is_empty() => Ok(None),
            Some(bound) if discriminant(&bound) == discriminant(&operand) => Ok(Some(bound)),
            _ => Err(InvalidRequest::new(format!("{field} does not have the type of the operand"))),
        };
        Ok(Self {
            key,
            min: decode_bound("sum_min", min)?,
            max: decode_bound("sum_max", max)?,
            operand,
            clamp,
        })
    }

    /// Returns the mutation that has the effect of this sum on the `stored` value. As in Deno, it replaces the expiry.
    fn evaluate_sum(
        &self,
        stored: Option<Value>,
        expiry: Option<Expiry>,
    ) -> Result<Mutation, InvalidRequest> {
        let key = self.key.clone();
        let describe_mismatch = || InvalidRequest::new("value does not have the type of the stored value");
        let total = match stored {
            None => self.operand.clone(),
            Some(Value::Int(_)) => {
                let (Numeric::BigInt(operand), None, None, false) =
                    (&self.operand, &self.min, &self.max, self.clamp)
                else {
                    return Err(describe_mismatch());
                };
                let operand = operand.try_into().map_err(|_| describe_mismatch())?;
                return Ok(Mutation::Counter {
                    key,
                    operation: CounterOperation::WrappingAdd(operand),
                    expiry,
                });
            }
            Some(value) => {
                let (encoding, serialized) = encode_value(value);
                let stored = Numeric::decode_value(&serialized).filter(|_| encoding == ValueEncoding::VeV8);
                match (stored, &self.operand) {
                    (Some(Numeric::Number(stored)), Numeric::Number(operand)) => {
                        Numeric::Number(stored + operand)
                    }
                    (Some(Numeric::BigInt(stored)), Numeric::BigInt(operand)) => {
                        Numeric::BigInt(stored + operand)
                    }
                    _ => return Err(describe_mismatch()),
                }
            }
        };
        let exceeded_bound =
            self.min.as_ref().filter(|min| total < **min).or(self.max.as_ref().filter(|max| total > **max));
        if exceeded_bound.is_some() && !self.clamp {
            return Err(InvalidRequest::new("value takes the sum beyond sum_min or sum_max"));
        }
        Ok(Mutation::Set {
            key,
            value: Value::V8(exceeded_bound.unwrap_or(&total).encode_value().into()),
            expiry,
        })
    }
}

/// The V8 sums of one write.
pub struct V8Sums {
    /// The sums, by mutation index.
    sums: BTreeMap<usize, V8Sum>,
    /// The distinct summed keys, in the order of their guards.
    pub keys: Vec<Key>,
}

impl V8Sums {
    /// Collects the `sums` of `bundle`, each with its mutation index.
    pub fn new(bundle: &Bundle, sums: Vec<(usize, V8Sum)>) -> Result<Self, InvalidRequest> {
        let mut keys: Vec<Key> = sums.iter().map(|(_, sum)| sum.key.clone()).collect();
        keys.sort_unstable();
        keys.dedup();
        if bundle.checks.len() + keys.len() > MAX_CHECK_COUNT {
            return Err(InvalidRequest::new_too_large(format!(
                "the write has {} checks and sums {} keys with number or bigint operands, expected at most \
                 {MAX_CHECK_COUNT} in total",
                bundle.checks.len(),
                keys.len()
            )));
        }
        Ok(Self { sums: sums.into_iter().collect(), keys })
    }

    /// Returns the checks of `bundle`, followed by a guard for each of `entries`, which correspond to `keys`.
    pub fn build_checks(&self, bundle: &Bundle, entries: &[Option<Entry>]) -> Vec<Check> {
        let guards = self.keys.iter().zip(entries).map(|(key, entry)| Check::Versionstamp {
            key: key.clone(),
            expected: entry.as_ref().map(|entry| entry.versionstamp),
        });
        bundle.checks.iter().cloned().chain(guards).collect()
    }

    /// Returns the mutations of `bundle` with each sum replaced by its result, given that `keys` hold `entries`.
    pub fn build_mutations(
        &self,
        bundle: &Bundle,
        entries: &[Option<Entry>],
    ) -> Result<Vec<Mutation>, InvalidRequest> {
        let mut values: Vec<_> = entries.iter().map(|entry| Some(entry.as_ref()?.value.clone())).collect();
        let mut mutations = bundle.mutations.clone();
        let mut value_bytes = 0;
        for (index, mutation) in mutations.iter_mut().enumerate() {
            let (Mutation::Set { key, .. } | Mutation::Delete { key } | Mutation::Counter { key, .. }) =
                &*mutation
            else {
                continue;
            };
            let Ok(key_index) = self.keys.binary_search(key) else { continue };
            let stored = &mut values[key_index];
            if let (Some(sum), Mutation::Set { expiry, .. }) = (self.sums.get(&index), &*mutation) {
                let result = sum.evaluate_sum(stored.take(), *expiry);
                *mutation = result.map_err(|error| error.prepend_path(format_args!("mutations[{index}]")))?;
            }
            *stored = match mutation {
                Mutation::Set { value, .. } => Some(value.clone()),
                // The shard evaluates counters, and rejects the bundle if the key holds another type.
                Mutation::Counter { .. } => Some(Value::Int(0)),
                _ => None,
            };
            // An operand of a few bytes can have a result of 64 KiB, so the limit must also bound the evaluation.
            let sum_bytes = stored.as_ref().map_or(0, Value::get_size_bytes);
            super::bundle::validate_value_size(index, sum_bytes)?;
            value_bytes += sum_bytes;
            if value_bytes > MAX_BUNDLE_BYTES {
                return Err(InvalidRequest::new_too_large(format!(
                    "the summed values up to mutations[{index}] have {value_bytes} bytes, expected at most \
                     {MAX_BUNDLE_BYTES}"
                )));
            }
        }
        Ok(mutations)
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::{Versionstamp, key};

    use super::*;

    fn encode_number(number: f64) -> Vec<u8> {
        Numeric::Number(number).encode_value()
    }

    fn build_set(number: f64, expiry: Option<Expiry>) -> Mutation {
        Mutation::Set { key: key!["a"], value: Value::V8(encode_number(number).into()), expiry }
    }

    #[test]
    fn sums_see_earlier_mutations_and_remove_the_expiry() {
        let (placeholder, delete) = (build_set(0.0, None), Mutation::Delete { key: key!["a"] });
        let mutations = vec![placeholder.clone(), placeholder.clone(), delete.clone(), placeholder];
        let bundle = Bundle { checks: vec![], mutations };
        let build_sum = || V8Sum::new(key!["a"], &encode_number(1.5), &[], &[], false).unwrap();
        let sums = V8Sums::new(&bundle, [0, 1, 3].map(|index| (index, build_sum())).into()).unwrap();
        let versionstamp = Versionstamp { sequence: 1, term: 1 };
        let entries = [Some(Entry {
            key: key!["a"],
            value: Value::Json("10".into()),
            versionstamp,
            expires_at_ms: Some(9),
        })];
        let expected = vec![build_set(11.5, None), build_set(13.0, None), delete, build_set(1.5, None)];
        assert_eq!(sums.build_mutations(&bundle, &entries), Ok(expected));
        let guard = Check::Versionstamp { key: key!["a"], expected: Some(versionstamp) };
        assert_eq!(sums.build_checks(&bundle, &entries), [guard]);
    }

    #[test]
    fn evaluation_stops_at_the_size_limit_of_a_bundle() {
        let encode_power =
            |exponent: usize| Numeric::BigInt(num_bigint::BigInt::from(1) << exponent).encode_value();
        let build_sum = |index| {
            let operand = encode_power(if index == 0 { 512_000 } else { 0 });
            (index, V8Sum::new(key!["a"], &operand, &[], &[], false).unwrap())
        };
        let bundle = Bundle { checks: vec![], mutations: vec![build_set(0.0, None); 1000] };
        let sums = V8Sums::new(&bundle, (0..1000).map(build_sum).collect()).unwrap();
        let error = sums.build_mutations(&bundle, &[None]).map(drop).unwrap_err();
        assert!(error.is_too_large && error.message.contains("mutations[16]"), "{error}");
    }

    #[test]
    fn bounds_reject_or_clamp_even_if_the_key_is_absent() {
        let evaluate_sum = |operand, clamp| {
            let sum = V8Sum::new(
                key!["a"],
                &encode_number(operand),
                &encode_number(0.0),
                &encode_number(5.0),
                clamp,
            );
            sum.unwrap().evaluate_sum(None, None)
        };
        assert_eq!(evaluate_sum(5.0, false), Ok(build_set(5.0, None)));
        assert_eq!(evaluate_sum(6.0, true), Ok(build_set(5.0, None)));
        assert_eq!(evaluate_sum(-1.0, true), Ok(build_set(0.0, None)));
        assert!(evaluate_sum(6.0, false).is_err());
    }
}
