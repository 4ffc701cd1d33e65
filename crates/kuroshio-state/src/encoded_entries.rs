//! Encodes the entries of a read of many large values as they are read, so that the replica holds one copy of them.

use bytes::Bytes;
use kuroshio_proto::limits::{MAX_KEY_BYTES, READ_PAGE_BYTES};
use kuroshio_proto::{Entry, ReadRequest, ReadResponse, Response, codec};

use crate::result_meter::encode_result;

/// The size of the entries of point keys above which they are kept only in their encoding.
pub const MAX_DECODED_ENTRY_BYTES: usize = 2 * READ_PAGE_BYTES;

/// The encoded elements of `ReadResponse::entries`.
pub struct EncodedEntries(Vec<u8>);

impl EncodedEntries {
    /// Takes `entries`, the first of `request`, and leaves `None` at each index.
    pub fn from_entries(request: &ReadRequest, entries: &mut [Option<Entry>]) -> Self {
        // Growth would copy the buffer. Its unused capacity is never written, so it does not become resident.
        let unused_key_bytes: usize =
            request.keys.iter().map(|key| MAX_KEY_BYTES.saturating_sub(key.len())).sum();
        let mut encoded = Self(Vec::with_capacity(request.compute_result_bound_bytes() - unused_key_bytes));
        entries.iter_mut().for_each(|entry| encoded.push_entry(entry.take()));
        encoded
    }

    pub fn push_entry(&mut self, entry: Option<Entry>) {
        codec::encode_into(&entry, &mut self.0);
    }

    /// Returns the encoded `OperationResult` of `response`, whose `entries` have a `None` for each pushed entry.
    pub fn encode_response(self, response: ReadResponse) -> Bytes {
        let Self(mut buffer) = self;
        let placeholder_bytes = response.entries.len() * codec::measure_encoding(&None::<Entry>);
        let range_bytes = codec::measure_encoding(&response.ranges);
        let other_fields = encode_result(&Ok(Response::Read(response)));
        let (prefix, ranges) = other_fields.split_at(other_fields.len() - range_bytes);
        buffer.reserve_exact(other_fields.len());
        buffer.splice(..0, prefix[..prefix.len() - placeholder_bytes].iter().copied());
        buffer.extend_from_slice(ranges);
        buffer.shrink_to_fit();
        buffer.into()
    }
}
