//! The reply in a request record: an encoded `OperationResult`, after up to two prefixes.
//!
//! 1. A restored record has a [`RestoredPrefix`], because its outcome has a sequence number of another database.
//! 2. An outcome does not name the keys of its counters, scores and returns, by which an erasure finds them. So a tag and those
//!    *result keys* precede it. The records of release `08ba9a9b` and earlier lack them. An outcome that
//!    [resembles a substitute's](super::legacy_restore) has the tag without keys. If a pop has moved entries, the
//!    keys end with one *destination* for each pop and claim; see [`build_destination`]. Release `3fea47d4` ignores those.

use std::borrow::Cow;

use kuroshio_proto::rank_tree::build_member_key;
use kuroshio_proto::transfer::{RETURN_KEY_TAG, RequestStatus, build_return_key};
use kuroshio_proto::{
    Key, LoweredBundle, Mutation, MutationResult, OperationResult, Outcome, Response, Scope, codec,
};
use kuroshio_storage::StorageError;

use super::legacy_restore::find_substitute_status;
use super::{Reader, append_slice, measure_length, measure_slice};

/// The first byte of a [`RestoredPrefix`]. That of an `OperationResult` is 0 or 1.
const RESTORED_TAG: u8 = 2;
/// Precedes the result keys.
const KEYS_TAG: u8 = 3;
/// Precedes the remaining result keys of an erased outcome, which may be none.
const ERASED_TAG: u8 = 4;

/// [`RESTORED_TAG`], the sequence number of the record upload, and the request's status unless its outcome follows.
type RestoredPrefix = (u8, u64, Option<RequestStatus>);

/// The decoded form of a reply.
pub struct RecordedReply {
    /// The sequence number of the record upload.
    pub restored_sequence: Option<u64>,
    pub result_keys: Vec<Key>,
    /// The request's status, if a restore lacked its outcome.
    pub outcome: Result<Outcome, RequestStatus>,
}

impl RecordedReply {
    pub fn decode_reply(reply: &[u8]) -> Result<Self, StorageError> {
        let (restored_sequence, remainder) = split_restored_prefix(reply);
        let mut reader = match remainder {
            Ok(remainder) => Reader(remainder),
            Err(status) => {
                return Ok(Self { restored_sequence, result_keys: Vec::new(), outcome: Err(status) });
            }
        };
        let result_keys = match reader.0 {
            [KEYS_TAG | ERASED_TAG, ..] => reader.read_value::<(u8, _)>()?.1,
            _ => Vec::new(),
        };
        match reader.read_value::<OperationResult>()? {
            Ok(Response::Outcome(outcome)) => {
                Ok(Self { restored_sequence, result_keys, outcome: Ok(outcome) })
            }
            _ => Err(StorageError::Corruption("a request record holds no outcome".to_owned())),
        }
    }

    pub fn encode_reply(self) -> Vec<u8> {
        let mut reply = Vec::new();
        if let Some(sequence) = self.restored_sequence {
            let status = self.outcome.as_ref().err().copied();
            codec::encode_into::<RestoredPrefix>(&(RESTORED_TAG, sequence, status), &mut reply);
        }
        let Ok(outcome) = self.outcome else { return reply };
        if outcome.is_erased() {
            codec::encode_into(&(ERASED_TAG, self.result_keys), &mut reply);
        } else if !self.result_keys.is_empty() {
            codec::encode_into(&(KEYS_TAG, self.result_keys), &mut reply);
        }
        codec::encode_into::<OperationResult>(&Ok(Response::Outcome(outcome)), &mut reply);
        reply
    }
}

/// Returns the sequence number of a restored record, and what follows its prefix.
fn split_restored_prefix(reply: &[u8]) -> (Option<u64>, Result<&[u8], RequestStatus>) {
    if reply.first() == Some(&RESTORED_TAG)
        && let Ok(((_, sequence, status), remainder)) = codec::decode_prefix::<RestoredPrefix>(reply)
    {
        return (Some(sequence), status.map_or(Ok(remainder), Err));
    }
    (None, Ok(reply))
}

/// Returns the encoded `OperationResult` in `reply`, or the request's status if a restore lacked its outcome.
pub fn find_result(reply: &[u8]) -> Result<&[u8], RequestStatus> {
    let remainder = split_restored_prefix(reply).1?;
    let [KEYS_TAG | ERASED_TAG, keys @ ..] = remainder else { return Ok(remainder) };
    let mut reader = Reader(keys);
    let key_count = reader.read_value::<usize>().map_err(|_| RequestStatus::Unknown)?;
    for _ in 0..key_count {
        reader.read_value::<&[u8]>().map_err(|_| RequestStatus::Unknown)?;
    }
    Ok(reader.0)
}

/// Returns the size of `reply` without a [`RestoredPrefix`].
pub fn measure_original_reply(reply: &[u8]) -> usize {
    split_restored_prefix(reply).1.map_or(0, <[u8]>::len)
}

/// Returns whether an erasure has changed `reply`.
pub fn is_erased_reply(reply: &[u8]) -> bool {
    matches!(split_restored_prefix(reply).1, Ok([ERASED_TAG, ..]))
}

/// Returns the sequence number at which this database, or a deleted one of its name, recorded `reply`.
pub fn decode_record_sequence(reply: &[u8]) -> Result<u64, StorageError> {
    match split_restored_prefix(reply).0 {
        Some(sequence) => Ok(sequence),
        // The variants of `Ok`, `Response::Outcome` and the outcome precede the sequence number, which is its first field.
        None => Ok(Reader(find_result(reply).unwrap_or_default()).read_value::<([u8; 3], u64)>()?.1),
    }
}

/// Iterates over the result keys of `bundle`, whose outcome is `outcome`.
fn iter_result_keys<'a>(
    bundle: LoweredBundle<'a>,
    outcome: &'a Outcome,
) -> impl Iterator<Item = Cow<'a, Key>> {
    let results = if let Outcome::Committed(commit) = outcome { &commit.results[..] } else { &[] };
    // A rejection has no results, and its bundle is not lowered.
    let pairs = results.iter().zip(bundle.iter_mutations());
    let destinations = pairs.clone().filter_map(|pair| match pair {
        (MutationResult::Entries(entries), Some(Mutation::Pop { prefix, into: Some(into), .. }))
            if !entries.is_empty() =>
        {
            Some(build_destination(prefix, into))
        }
        (MutationResult::Entries(_), _) => Some(Key::default()),
        _ => None,
    });
    let has_destination = destinations.clone().any(|destination| !destination.is_empty());
    let mut is_first_return = true;
    let value_keys = pairs.filter_map(move |(_, mutation)| match mutation? {
        Mutation::Return { .. } if std::mem::take(&mut is_first_return) => Some(Cow::Owned(
            build_return_key(bundle.bundle.get_scope().into_iter().flat_map(Scope::iter_row_keys)),
        )),
        Mutation::Return { .. } => Some(Cow::Owned(Key::copy_from_slice(&[RETURN_KEY_TAG]))),
        Mutation::Counter { key, .. } => Some(Cow::Borrowed(key)),
        Mutation::SetScore { prefix, member, .. } => Some(Cow::Owned(build_member_key(prefix, member))),
        _ => None,
    });
    value_keys.chain(destinations.take_while(move |_| has_destination).map(Cow::Owned))
}

/// Returns `into`, followed by the length of the `prefix` that it replaces. A pop that moves nothing has an empty destination.
fn build_destination(prefix: &Key, into: &Key) -> Key {
    into.append_bytes(&(prefix.len() as u16).to_be_bytes())
}

/// Returns the key to which a pop with `destination` has moved the entry of `key`.
pub fn build_moved_key(destination: &Key, key: &Key) -> Option<Vec<u8>> {
    let (into, prefix_bytes) = destination.split_last_chunk()?;
    Some([into, key.get(u16::from_be_bytes(*prefix_bytes).into()..)?].concat())
}

/// Appends the prefix that `outcome` of `bundle` needs, if any.
pub fn append_result_keys(bundle: LoweredBundle<'_>, outcome: &Outcome, output: &mut Vec<u8>) {
    let key_count = iter_result_keys(bundle, outcome).count();
    if key_count > 0 || find_substitute_status(outcome).is_some() {
        codec::encode_into(&(KEYS_TAG, key_count), output);
        iter_result_keys(bundle, outcome).for_each(|key| append_slice(&key, output));
    }
}

/// Returns the size of the output of [`append_result_keys`].
pub fn measure_result_keys(bundle: LoweredBundle<'_>, outcome: &Outcome) -> usize {
    let add_key = |(count, size_bytes), key: Cow<'_, Key>| (count + 1, size_bytes + measure_slice(key.len()));
    match iter_result_keys(bundle, outcome).fold((0, 0), add_key) {
        (0, _) if find_substitute_status(outcome).is_none() => 0,
        (key_count, key_bytes) => 1 + measure_length(key_count) + key_bytes,
    }
}
