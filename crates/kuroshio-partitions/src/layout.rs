//! The rows of a partition, and the requests that read and write them.
//!
//! | Key | Value |
//! |---|---|
//! | `c` | A format version, then the encoded [`ControlRow`] |
//! | `n` | The partition's name, for a catalog that has lost its record |
//! | `r`, then a key of the base | That record's value, as bytes |
//!
//! Every read includes the control row, and every bundle compares and replaces it.

use bytes::Bytes;
use kuroshio_catalog::PARTITION_NAME_KEY;
use kuroshio_proto::transfer::build_load_key;
use kuroshio_proto::{
    BaseFetch, BasePage, BaseRange, Bundle, Check, CheckpointId, Consistency, Key, KeyRange, Mutation,
    Operation, PARTITION_LOAD_ID, RangeRead, ReadRequest, RequestClass, Response, Route, ShardRequest,
    Unknown, UnknownReason, Value, codec,
};
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 1;
const CONTROL_KEY: Key = Key(Bytes::from_static(b"c"));
const RECORD_KEY_PREFIX: Key = Key(Bytes::from_static(b"r"));

/// States which records a partition holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlRow {
    /// The checkpoint whose records are written below `cursor`.
    pub checkpoint_id: CheckpointId,
    /// The first key that does not have its record of `checkpoint_id` yet, or `None` if the partition is *complete*.
    pub cursor: Option<Key>,
    /// The keys for which the partition answers. Only its end changes, and never increases.
    pub range: KeyRange,
}

impl ControlRow {
    /// Returns whether the partition equals the state at the freeze of `checkpoint_id`.
    pub fn is_complete_at(&self, checkpoint_id: CheckpointId) -> bool {
        self.checkpoint_id == checkpoint_id && self.cursor.is_none()
    }

    /// Returns whether the partition differs from the base only in keys that the frozen buffer hides.
    pub fn is_readable_at(&self, base_id: CheckpointId, frozen_id: Option<CheckpointId>) -> bool {
        self.is_complete_at(base_id) || Some(self.checkpoint_id) == frozen_id
    }

    /// Returns whether the partition answers for all keys of `range`.
    pub fn covers_range(&self, range: &KeyRange) -> bool {
        self.range.start <= range.start && range.end <= self.range.end
    }

    /// Returns whether the records that were read with this row answer `fetch`.
    pub(crate) fn permits_fetch(&self, fetch: &BaseFetch) -> bool {
        self.is_readable_at(fetch.base_id, fetch.frozen_id)
            && fetch.keys.iter().all(|key| self.range.contains_key(key))
            && fetch.ranges.iter().all(|read| self.covers_range(&read.range))
    }

    fn encode_value(&self) -> Value {
        Value::Bytes(codec::encode(&(FORMAT_VERSION, self)))
    }

    fn decode_value(value: &[u8]) -> Result<Self, Unknown> {
        match value.split_first() {
            Some((&FORMAT_VERSION, encoding)) => codec::decode(encoding).map_err(build_format_error),
            _ => Err(build_format_error(format_args!("expected a control row of version {FORMAT_VERSION}"))),
        }
    }
}

pub(crate) fn build_format_error(problem: impl std::fmt::Display) -> Unknown {
    Unknown::new(UnknownReason::Unavailable, format!("a reply about a partition is invalid: {problem}"))
}

fn encode_key(key: &Key) -> Key {
    RECORD_KEY_PREFIX.append_bytes(key)
}

fn decode_key(key: Key) -> Result<Key, Unknown> {
    match key.starts_with(&RECORD_KEY_PREFIX) {
        true => Ok(Key(key.0.slice(RECORD_KEY_PREFIX.len()..))),
        false => Err(build_format_error(format_args!("the key is {key:?}, expected that of a record"))),
    }
}

fn encode_range(range: &KeyRange) -> KeyRange {
    KeyRange { start: encode_key(&range.start), end: encode_key(&range.end) }
}

fn decode_value(value: Value) -> Result<Bytes, Unknown> {
    if let Value::Bytes(bytes) = value {
        Ok(bytes)
    } else {
        Err(build_format_error("expected a value of bytes"))
    }
}

/// Addresses `operation` to a partition or an owner, in a class that never waits for the requests of clients.
pub(crate) fn build_request(route: Route, operation: &Operation) -> ShardRequest {
    ShardRequest {
        class: RequestClass::Control,
        allows_read_server: false,
        ..ShardRequest::new(route, operation)
    }
}

/// Returns a read of the control row, and of the base's `keys` and `ranges`.
pub fn build_partition_read(keys: &[Key], ranges: &[RangeRead], consistency: Consistency) -> ReadRequest {
    let reserved_keys = [build_load_key(PARTITION_LOAD_ID), CONTROL_KEY];
    ReadRequest {
        keys: reserved_keys.into_iter().chain(keys.iter().map(encode_key)).collect(),
        ranges: ranges.iter().map(|read| RangeRead { range: encode_range(&read.range), ..*read }).collect(),
        consistency,
        ..ReadRequest::default()
    }
}

/// The answer to [`build_partition_read`], from one state of the partition.
#[derive(Debug)]
pub struct PartitionPage {
    /// It is `None` before the partition's first bundle.
    pub control_row: Option<ControlRow>,
    /// The records, which mean nothing unless `control_row` permits the read.
    pub records: BasePage,
}

impl PartitionPage {
    /// Decodes the `response` to [`build_partition_read`].
    pub fn from_response(response: Response) -> Result<Self, Unknown> {
        let Response::Read(response) = response else { return Err(build_format_error("expected a read")) };
        let entries = response.entries.into_iter().skip(1);
        let mut values = entries.map(|entry| entry.map(|entry| decode_value(entry.value)).transpose());
        let control_value = values.next().ok_or_else(|| build_format_error("it lacks the control key"))??;
        let ranges = response.ranges.into_iter().map(|result| {
            let records = result
                .entries
                .into_iter()
                .map(|entry| Ok((decode_key(entry.key)?, decode_value(entry.value)?)));
            let remainder = result.remainder.map(|KeyRange { start, end }| {
                Ok::<_, Unknown>(KeyRange { start: decode_key(start)?, end: decode_key(end)? })
            });
            Ok(BaseRange {
                records: records.collect::<Result<_, Unknown>>()?,
                remainder: remainder.transpose()?,
            })
        });
        Ok(Self {
            control_row: control_value.as_deref().map(ControlRow::decode_value).transpose()?,
            records: BasePage {
                values: values.collect::<Result<_, _>>()?,
                ranges: ranges.collect::<Result<_, Unknown>>()?,
            },
        })
    }
}

/// Returns the bundle that writes `records` and `next` if the control row equals `expected`. It purges the keys that
/// `next` no longer covers. The first bundle also stores the partition's `name`.
pub(crate) fn build_partition_bundle(
    name: &str,
    expected: Option<&ControlRow>,
    next: &ControlRow,
    records: Vec<(Key, Option<Bytes>)>,
) -> Bundle {
    let control_check = match expected {
        Some(row) => Check::Equals { key: CONTROL_KEY, expected: row.encode_value() },
        None => Check::Versionstamp { key: CONTROL_KEY, expected: None },
    };
    let uncovered =
        expected.map(|row| KeyRange { start: next.range.end.clone(), end: row.range.end.clone() });
    let purge = uncovered.filter(|range| !range.is_empty());
    let writes = records.into_iter().map(|(key, value)| match value {
        Some(value) => Mutation::Set { key: encode_key(&key), value: Value::Bytes(value), expiry: None },
        None => Mutation::Delete { key: encode_key(&key) },
    });
    Bundle {
        checks: vec![
            Check::Versionstamp { key: build_load_key(PARTITION_LOAD_ID), expected: None },
            control_check,
        ],
        mutations: [Mutation::Set { key: CONTROL_KEY, value: next.encode_value(), expiry: None }]
            .into_iter()
            .chain(expected.is_none().then(|| Mutation::Set {
                key: PARTITION_NAME_KEY,
                value: name.into(),
                expiry: None,
            }))
            .chain(purge.map(|range| Mutation::PurgeRange { range: encode_range(&range) }))
            .chain(writes)
            .collect(),
    }
}
