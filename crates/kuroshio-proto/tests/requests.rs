//! Limits, request ids and the decoding of operations.

use kuroshio_proto::limits::*;
use kuroshio_proto::*;
use proptest::prelude::*;

fn build_bundle(value_bytes: usize, mutation_count: usize) -> Bundle {
    let mutation =
        Mutation::Set { key: key!["k"], value: Value::Bytes(vec![7; value_bytes].into()), expiry: None };
    Bundle { checks: Vec::new(), mutations: vec![mutation; mutation_count] }
}

#[test]
fn limits_are_inclusive_and_errors_name_the_field() {
    let get_message = |bundle: Bundle| bundle.validate_limits().unwrap_err().message;
    assert_eq!(build_bundle(MAX_VALUE_BYTES, 1).validate_limits(), Ok(()));
    assert_eq!(build_bundle(1, MAX_MUTATION_COUNT).validate_limits(), Ok(()));
    assert_eq!(
        get_message(build_bundle(MAX_VALUE_BYTES + 1, 1)),
        "mutations[0].value has 262145 bytes, expected at most 262144"
    );
    assert_eq!(get_message(build_bundle(1, 1001)), "mutations has 1001 elements, expected at most 1000");
    assert_eq!(
        get_message(build_bundle(MAX_VALUE_BYTES, 4)),
        "bundle has 1048588 bytes, expected at most 1048576"
    );
    let pop = Mutation::Pop { prefix: key!["q"], count: 2, min_count: 3, into: None };
    assert_eq!(
        get_message(Bundle { checks: Vec::new(), mutations: vec![pop] }),
        "mutations[0].min_count is 3, expected 0..=2"
    );
}

#[test]
fn only_a_version_7_uuid_is_timed() {
    let timed_id: RequestId = "019B9254-7a10-7c3e-8f21-5d0c4b6a9e17".parse().unwrap();
    assert_eq!(timed_id.get_time_ms(), Some(0x019b_9254_7a10));
    assert_eq!(timed_id.to_string(), "019b9254-7a10-7c3e-8f21-5d0c4b6a9e17");
    let version_4_id: RequestId = "019b9254-7a10-4c3e-8f21-5d0c4b6a9e17".parse().unwrap();
    assert_eq!(version_4_id.get_time_ms(), None);
    assert!("".parse::<RequestId>().is_err());
    assert!("x".repeat(MAX_REQUEST_ID_BYTES + 1).parse::<RequestId>().is_err());
}

proptest! {
    #[test]
    fn damaged_operation_is_refused_or_decodes_to_a_stable_value(index: prop::sample::Index, byte: u8) {
        let operation = Operation::new_commit(RequestId::from_time(1, &[2; 10]), build_bundle(3, 2));
        let mut bytes = codec::encode(&operation).to_vec();
        prop_assert!(codec::decode::<Operation>(&bytes[..index.index(bytes.len())]).is_err());
        *index.get_mut(&mut bytes) = byte;
        if let Ok(decoded) = codec::decode::<Operation>(&bytes) {
            prop_assert_eq!(codec::decode::<Operation>(&codec::encode(&decoded)), Ok(decoded));
        }
    }
}

#[test]
fn hash_of_an_encoded_request_equals_that_of_its_bundle() {
    for request_id in [RequestId::from_time(1, &[2; 10]), "order-1".parse().unwrap()] {
        let bundle = build_bundle(300, 2);
        let encoding = codec::encode(&Operation::new_commit(request_id.clone(), bundle.clone()));
        let expected =
            Operation::Commit { request_id, bundle_hash: Some(bundle.compute_hash()), bundle, read: None };
        assert_eq!(Operation::decode_request(&encoding), Ok(expected));
    }
}

#[test]
fn rejection_without_patch_details_keeps_its_encoding() {
    let (reason, failed_checks) = (RejectionReason::PatchFailed, Vec::<FailedCheck>::new());
    let failure = PatchFailure { patch_index: 300, error: PatchError::TestFailed };
    for (mutation_index, patch_failure) in [(None, None), (Some(200), None), (Some(200), Some(failure))] {
        let rejection = Rejection {
            sequence: 1,
            time_ms: 2,
            reason,
            mutation_index,
            failed_checks: Vec::new(),
            patch_failure,
        };
        let encoding = codec::encode(&rejection);
        assert_eq!(
            encoding == codec::encode(&(1u64, 2u64, reason, mutation_index, &failed_checks)),
            patch_failure.is_none()
        );
        assert_eq!(codec::decode::<Rejection>(&encoding).unwrap(), rejection);
    }
}
