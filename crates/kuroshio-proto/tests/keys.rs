//! The tuple encoding: known vectors, order, and decoding of arbitrary bytes.

use std::cmp::Ordering;

use kuroshio_proto::{BigInt, Key, KeyPart, KeyRange, MAX_BIGINT_BYTES, key};
use proptest::collection::vec;
use proptest::prelude::*;

fn generate_part() -> impl Strategy<Value = KeyPart> {
    prop_oneof![
        vec(prop_oneof![Just(0), Just(0xff), any::<u8>()], 0..4).prop_map(KeyPart::Bytes),
        "[\\x00aé]{0,3}".prop_map(KeyPart::String),
        vec(any::<u8>(), 0..12).prop_map(|bytes| KeyPart::BigInt(BigInt::from_signed_bytes_be(&bytes))),
        any::<f64>().prop_map(KeyPart::Number),
        any::<bool>().prop_map(KeyPart::Boolean),
    ]
}

fn compare_parts(left: &KeyPart, right: &KeyPart) -> Ordering {
    let get_rank = |part: &KeyPart| match part {
        KeyPart::Bytes(_) => 0,
        KeyPart::String(_) => 1,
        KeyPart::BigInt(_) => 2,
        KeyPart::Number(_) => 3,
        KeyPart::Boolean(_) => 4,
    };
    match (left, right) {
        (KeyPart::Bytes(left), KeyPart::Bytes(right)) => left.cmp(right),
        (KeyPart::String(left), KeyPart::String(right)) => left.cmp(right),
        (KeyPart::BigInt(left), KeyPart::BigInt(right)) => left.cmp(right),
        (KeyPart::Number(left), KeyPart::Number(right)) => left.total_cmp(right),
        (KeyPart::Boolean(left), KeyPart::Boolean(right)) => left.cmp(right),
        _ => get_rank(left).cmp(&get_rank(right)),
    }
}

#[test]
fn encoding_matches_deno_kv() {
    assert_eq!(*key!["a\0b", true], [0x02, b'a', 0x00, 0xff, b'b', 0x00, 0x27]);
    assert_eq!(*key![1], [0x21, 0xbf, 0xf0, 0, 0, 0, 0, 0, 0]);
    assert_eq!(*key![BigInt::from(0), BigInt::from(256), BigInt::from(-1)], [0x14, 0x16, 1, 0, 0x13, 0xfe]);
}

#[test]
fn oversized_bigint_makes_an_invalid_key() {
    let limit = BigInt::from(1) << (8 * MAX_BIGINT_BYTES);
    assert!(key![&limit - BigInt::from(1)].validate_tuple().is_ok());
    assert!(key![limit].validate_tuple().is_err());
}

#[test]
fn prefix_range_holds_only_longer_tuples() {
    let range = KeyRange::from_prefix(&key!["a"]);
    assert!(range.contains_key(&key!["a", true]));
    assert!(!range.contains_key(&key!["a"]));
    assert!(!range.contains_key(&key!["a\0b"]));
}

proptest! {
    #[test]
    fn keys_round_trip_and_sort_like_tuples(left in vec(generate_part(), 0..3), right in vec(generate_part(), 0..3)) {
        let first_difference = left.iter().zip(&right).map(|(a, b)| compare_parts(a, b)).find(|order| order.is_ne());
        let expected_order = first_difference.unwrap_or(left.len().cmp(&right.len()));
        prop_assert_eq!(Key::from_parts(&left).cmp(&Key::from_parts(&right)), expected_order);
        prop_assert_eq!(Key::from_parts(&left).decode_parts().unwrap(), left);
    }

    #[test]
    fn every_accepted_key_is_canonical(bytes in vec(prop_oneof![0..0x28u8, Just(0), Just(0xff), any::<u8>()], 0..12)) {
        let key = Key(bytes.into());
        let parts = key.decode_parts();
        prop_assert_eq!(parts.is_ok(), key.validate_tuple().is_ok());
        if let Ok(parts) = parts {
            prop_assert_eq!(Key::from_parts(&parts), key);
        }
    }
}

#[test]
fn negative_zero_converts_to_the_key_of_zero() {
    assert_eq!(key![(-0.3f64).round()], key![0]);
    assert_ne!(key![KeyPart::Number(-0.0)], key![0]);
}
