//! Round trips through the wire form, and the refusal of invalid requests.

use bytes::Bytes;
use kuroshio_grpc::v1::{self, stream_request};
use kuroshio_grpc::{
    DatabaseOperation, MAX_FIELD_COUNT, convert_to_status, decode_stream_request, parse_status,
};
use kuroshio_proto::*;
use proptest::prelude::*;
use prost::Message;

const VERSIONSTAMP: Versionstamp = Versionstamp { sequence: 1 << 40, term: 3 };

fn encode_request(operation: stream_request::Operation) -> Vec<u8> {
    v1::StreamRequest { tag: 9, operation: Some(operation), elapsed_ms: 0 }.encode_to_vec()
}

fn send_request(operation: stream_request::Operation) -> Result<Operation, InvalidRequest> {
    let (tag, request) = decode_stream_request(encode_request(operation).into()).unwrap();
    let DatabaseOperation { database, operation, .. } = request?;
    assert_eq!((tag, &*database), (9, "game"));
    Ok(operation)
}

fn build_commit(bundle: Bundle) -> v1::CommitRequest {
    v1::CommitRequest::new("game".into(), &"id".parse().unwrap(), bundle)
}

fn send_commit(request: v1::CommitRequest) -> Result<Operation, InvalidRequest> {
    send_request(stream_request::Operation::Commit(request))
}

fn build_set(key: Key, value: Value) -> Bundle {
    Bundle { checks: Vec::new(), mutations: vec![Mutation::Set { key, value, expiry: None }] }
}

fn build_token() -> RangeToken {
    RangeToken { range: KeyRange::from_prefix(&key!["r"]), digest: [7; 16] }
}

fn build_full_bundle() -> Bundle {
    let (key, range) = (key!["gold", 42], build_token().range);
    let checks = vec![
        Check::Versionstamp { key: key.clone(), expected: None },
        Check::Versionstamp { key: key.clone(), expected: Some(VERSIONSTAMP) },
        Check::Equals { key: key.clone(), expected: Value::Int(0) },
        Check::Counter { key: key.clone(), at_least: Some(0), at_most: None },
        Check::Counter { key: key.clone(), at_least: Some(i64::MIN), at_most: Some(5) },
        Check::RangeUnchanged(build_token()),
        Check::CountAtMost { range: range.clone(), count: 3 },
    ];
    let mut mutations = vec![
        Mutation::Set { key: key.clone(), value: "é".into(), expiry: Some(Expiry::AfterMs(5)) },
        Mutation::Set { key: key.clone(), value: Value::from_json_text("[1]").unwrap(), expiry: None },
        Mutation::Delete { key: key.clone() },
        Mutation::PurgeRange { range: range.clone() },
        Mutation::DeleteRange { range },
        Mutation::Push { prefix: key.clone(), value: vec![].into(), expiry: Some(Expiry::AtMs(0)) },
        Mutation::SetVersionstamped {
            prefix: key.clone(),
            value: Value::V8(vec![0xff].into()),
            expiry: None,
        },
        Mutation::Pop { prefix: key.clone(), count: 4, min_count: 0, into: Some(key![]) },
    ];
    use CounterOperation::*;
    let bounds = Bounds { min: Some(0), max: Some(9), clamp: true };
    for operation in [Add(-1, bounds), Min(-2), Max(3), WrappingAdd(u64::MAX), UnsignedMin(5), UnsignedMax(6)]
    {
        mutations.push(Mutation::Counter { key: key.clone(), operation, expiry: Some(Expiry::AfterMs(1)) });
    }
    Bundle { checks, mutations }
}

#[test]
fn every_request_round_trips() {
    use stream_request::Operation::*;
    let request_id = RequestId::from_time(1234, &[1; 10]);
    let commit = v1::CommitRequest::new("game".into(), &request_id, build_full_bundle());
    assert_eq!(send_commit(commit), Ok(Operation::new_commit(request_id.clone(), build_full_bundle())));

    let request =
        v1::OutcomeRequest { database: "game".into(), request_id: request_id.to_string(), incarnation: None };
    assert_eq!(send_request(Cancel(request.clone())), Ok(Operation::Cancel(request_id.clone())));
    assert_eq!(send_request(Lookup(request)), Ok(Operation::Lookup(request_id)));

    let ranges = vec![RangeRead { range: build_token().range, limit: 2, reverse: true, count_only: false }];
    let read = ReadRequest {
        keys: vec![key![true]],
        ranges,
        consistency: Consistency::Eventual,
        min_sequence: Some(u64::MAX),
        paging: kuroshio_proto::Paging::Standard,
        ..ReadRequest::default()
    };
    assert_eq!(
        send_request(Read(v1::ReadRequest::new("game".into(), read.clone()))),
        Ok(Operation::Read(read))
    );

    let changes = ChangesRequest {
        after: Some(0),
        limit: 3,
        wait_ms: 4,
        prefix: Some(key!["p"]),
        ..ChangesRequest::default()
    };
    let request = v1::ChangesRequest::new("game".into(), changes.clone());
    assert_eq!(send_request(Changes(request)), Ok(Operation::Changes(changes)));
}

#[test]
fn every_result_round_trips() {
    let entry =
        Entry { key: key!["a"], value: "x".into(), versionstamp: VERSIONSTAMP, expires_at_ms: Some(0) };
    let results = vec![
        MutationResult::Empty,
        MutationResult::Value(Value::Int(0)),
        MutationResult::Key(key!["q"]),
        MutationResult::Entries(Vec::new()),
        MutationResult::Entries(vec![entry.clone()]),
    ];
    let failed_checks = vec![
        FailedCheck { index: 0, entry: None, is_erased: false },
        FailedCheck { index: 2, entry: Some(entry.clone()), is_erased: false },
        FailedCheck { index: 3, entry: None, is_erased: true },
    ];
    let reason = RejectionReason::OutOfBounds;
    let rejection = Rejection {
        sequence: 8,
        time_ms: 9,
        reason,
        mutation_index: Some(0),
        patch_failure: None,
        failed_checks,
    };
    let range = RangeResult {
        entries: vec![entry.clone()],
        count: 1,
        remainder: Some(build_token().range),
        token: build_token(),
    };
    let changes = vec![
        Change { key: key!["a"], value: None, expires_at_ms: None },
        Change { key: key!["b"], value: Some(Value::Int(1)), expires_at_ms: Some(2) },
    ];
    let events = vec![FeedEvent { versionstamp: VERSIONSTAMP, time_ms: 5, changes }];
    for result in [
        Ok(Response::Outcome(Outcome::Committed(Commit { versionstamp: VERSIONSTAMP, time_ms: 5, results }))),
        Ok(Response::Outcome(Outcome::NotCommitted(rejection))),
        Ok(Response::Read(ReadResponse {
            position: events[0].get_position(),
            sequence: 1,
            time_ms: 2,
            entries: vec![None, Some(entry)],
            ranges: vec![range],
            ranks: Vec::new(),
        })),
        Ok(Response::Changes(ChangesResponse::new(0.into(), events))),
        Err(InvalidRequest::new_too_large("large").into()),
        Err(Unknown { oldest_sequence: Some(4), ..Unknown::new(UnknownReason::FeedTrimmed, "trimmed") }
            .into()),
    ] {
        let encoded_reply = v1::StreamReply::new(1, result.clone()).encode_to_vec();
        assert_eq!(v1::StreamReply::decode(&*encoded_reply).unwrap().parse_result(), result);
        if let Err(error) = result {
            assert_eq!(parse_status(&convert_to_status(error.clone())), error);
        }
    }
}

#[test]
fn status_without_an_error_message_is_unknown() {
    let error = parse_status(&tonic::Status::invalid_argument("from a proxy"));
    assert!(matches!(error, RequestError::Unknown(cause) if cause.reason == UnknownReason::Unavailable));
}

#[test]
fn json_spelling_does_not_change_the_bundle_hash() {
    let send_json =
        |text: &'static str| send_commit(build_commit(build_set(key!["a"], Value::Json(text.into()))));
    assert_eq!(send_json(r#"{ "b": 1e2, "a": 1.0 }"#).unwrap(), send_json(r#"{"a":1,"b":100}"#).unwrap());
    assert!(send_json("{").is_err());
}

#[test]
fn invalid_requests_name_their_cause() {
    let valid = build_commit(build_full_bundle());
    let raw_key = Key(Bytes::from_static(b"raw"));
    let raw_check = Check::Versionstamp { key: raw_key.clone(), expected: None };
    let short_check = v1::VersionstampCheck { key: key!["a"].0, expected: Some(Bytes::new()) };
    let short_check = v1::Check { kind: Some(v1::check::Kind::Versionstamp(short_check)) };
    let empty_set = v1::mutation::Kind::Set(v1::Write { key: key!["a"].0, value: None, expiry: None });
    for (request, expected_text) in [
        (v1::CommitRequest { request_id: String::new(), ..valid.clone() }, "request_id has 0 bytes"),
        (v1::CommitRequest { checks: vec![v1::Check::default()], ..valid.clone() }, "checks[0].kind"),
        (v1::CommitRequest { checks: vec![raw_check.into()], ..valid.clone() }, "checks[0].key"),
        (v1::CommitRequest { checks: vec![short_check], ..valid.clone() }, "checks[0].versionstamp has 0"),
        (
            v1::CommitRequest {
                mutations: vec![v1::Mutation { kind: Some(empty_set), ..Default::default() }],
                ..valid.clone()
            },
            "[0].value",
        ),
        (
            v1::CommitRequest { mutations: vec![v1::Mutation::default(); MAX_FIELD_COUNT], ..valid },
            "at most 16384",
        ),
        (build_commit(build_set(raw_key, Value::Int(1))), "mutations[0].key"),
        (build_commit(build_set(key!["a"], vec![0; 262145].into())), "has 262145 bytes"),
    ] {
        let message = send_commit(request).unwrap_err().message;
        assert!(message.contains(expected_text), "{message:?} lacks {expected_text:?}");
    }
    let read = v1::ReadRequest { consistency: 2, ..v1::ReadRequest::default() };
    assert!(send_request(stream_request::Operation::Read(read)).unwrap_err().message.contains("consistency"));
}

#[test]
fn invalid_text_and_unknown_operations_keep_their_tag() {
    let commit = build_commit(build_set(key!["a"], "~".into()));
    let mut invalid_text = encode_request(stream_request::Operation::Commit(commit));
    *invalid_text.last_mut().unwrap() = 0xff;
    // Tag 9, then an empty message in field 15.
    let unknown_operation = vec![0x08, 9, 0x7a, 0];
    for encoded_request in [invalid_text, unknown_operation] {
        assert!(matches!(decode_stream_request(encoded_request.into()), Ok((9, Err(_)))));
    }
}

fn wrap_field(field_number: u8, content: &[u8]) -> Vec<u8> {
    [&[field_number << 3 | 2, content.len() as u8], content].concat()
}

#[test]
fn unknown_field_is_refused_at_any_depth() {
    let decode_commit = |commit_suffix: &[u8], check_suffix: &[u8]| {
        let check = v1::CounterCheck { key: key!["gold"].0, at_least: Some(1), at_most: None };
        let check = wrap_field(3, &[&check.encode_to_vec(), check_suffix].concat());
        let commit =
            [&build_commit(Bundle::default()).encode_to_vec(), &wrap_field(3, &check), commit_suffix]
                .concat();
        decode_stream_request(wrap_field(2, &commit).into()).unwrap().1.map_err(|error| error.message)
    };
    // Field 15 with the value 1.
    let unknown_field = [0x78, 1];
    assert!(decode_commit(&[], &[]).is_ok());
    assert_eq!(decode_commit(&unknown_field, &[]), Err("CommitRequest has the unknown field 15".into()));
    assert_eq!(decode_commit(&[], &unknown_field), Err("CounterCheck has the unknown field 15".into()));
}

#[test]
fn unknown_kind_of_mutation_gets_no_final_refusal() {
    // Field 100 with the value 1.
    let mutation = wrap_field(4, &[0xa0, 0x06, 1]);
    let commit = [build_commit(Bundle::default()).encode_to_vec(), mutation].concat();
    let error = decode_stream_request(wrap_field(2, &commit).into()).unwrap().1.unwrap_err();
    assert_eq!(error.message, "Mutation has the unknown field 100");
    assert!(matches!(error.into(), RequestError::Unknown(_)));
}

#[test]
fn fields_that_protobuf_would_skip_are_refused() {
    let decode_request = |bytes: Vec<u8>| decode_stream_request(bytes.into()).unwrap().1.unwrap_err().message;
    let commit = encode_request(stream_request::Operation::Commit(build_commit(Bundle::default())));
    assert_eq!(decode_request([&commit[..], &[0x78, 1]].concat()), "StreamRequest has the unknown field 15");

    let checks = [
        Check::Versionstamp { key: key!["a"], expected: None },
        Check::Equals { key: key!["a"], expected: 1.into() },
    ];
    let merged_check = checks.map(|check| v1::Check::from(check).encode_to_vec()).concat();
    let commit = [build_commit(Bundle::default()).encode_to_vec(), wrap_field(3, &merged_check)].concat();
    assert_eq!(
        decode_request(wrap_field(2, &commit)),
        "Check has the fields 1 and 2 of a oneof, expected only one"
    );
}

#[test]
fn range_without_an_end_is_refused() {
    let range = KeyRange { start: key!["guild"], end: Key::default() };
    for bundle in [
        Bundle { checks: vec![Check::CountAtMost { range: range.clone(), count: 1 }], mutations: vec![] },
        Bundle { checks: vec![], mutations: vec![Mutation::DeleteRange { range }] },
    ] {
        let error = send_commit(build_commit(bundle)).unwrap_err();
        assert!(error.message.contains("[0].range.end has 0 bytes"), "{error}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    /// Whatever the decoder accepts is valid, and is a fixed point of the conversions.
    #[test]
    fn corrupted_request_is_refused_or_valid(edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4)) {
        let mut bytes = encode_request(stream_request::Operation::Commit(build_commit(build_full_bundle())));
        for (index, byte) in edits {
            *index.get_mut(&mut bytes) = byte;
        }
        if let Ok((_, Ok(DatabaseOperation { operation, .. }))) = decode_stream_request(bytes.into())
            && let Operation::Commit { request_id, bundle, .. } = operation.clone()
        {
            prop_assert_eq!(send_commit(v1::CommitRequest::new("game".into(), &request_id, bundle)), Ok(operation));
        }
    }
}

#[test]
fn empty_key_selection_is_refused_unless_the_request_has_a_prefix() {
    let convert_request = |filter: &FeedFilter, prefix| {
        let request = ChangesRequest { filter: filter.clone(), prefix, ..ChangesRequest::default() };
        let encoding = v1::ChangesRequest::new("game".into(), request).encode_to_vec();
        v1::ChangesRequest::decode(&encoding[..])
            .unwrap()
            .parse_request()
            .map(|(_, request)| request.build_filter())
    };
    for omit_empty in [false, true] {
        let (empty, all) =
            (FeedFilter::new(Vec::new(), Vec::new(), omit_empty), FeedFilter::for_all_keys(omit_empty));
        assert!(convert_request(&empty, None).unwrap_err().message.contains("0 elements"));
        let expected = FeedFilter::new(Vec::new(), vec![key!["player"]], omit_empty);
        assert_eq!(convert_request(&empty, Some(key!["player"])), Ok(expected));
        assert_eq!(convert_request(&all, None), Ok(all));
    }
}
