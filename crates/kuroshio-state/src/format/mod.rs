//! The encodings of Raft entries and stored records.
//!
//! A record is a sequence of `postcard` values. Byte strings decode as slices of the input, so that a
//! follower applies an entry without copying it. Input has passed the checksum of the log or the store, so what does
//! not decode was written by another version, and is a [`StorageError::UnsupportedFormat`].

pub mod buffers;
pub mod descriptor;
mod descriptor_encoding;
pub mod entry;
pub mod erasure;
pub mod feed_record;
pub mod layout;
pub mod lease_key;
pub mod legacy_descriptor;
pub mod legacy_restore;
pub mod purge;
pub mod recorded_reply;
pub mod request_record;
pub mod row;
pub mod row_bounds;
pub mod stamped_key;

use kuroshio_proto::codec;
use kuroshio_storage::StorageError;
use serde::Deserialize;

/// The first byte of every entry.
const FORMAT_VERSION: u8 = 1;

/// Appends `bytes` in the form that decodes as `&[u8]`.
fn append_slice(bytes: &[u8], output: &mut Vec<u8>) {
    codec::encode_into(&bytes.len(), output);
    output.extend_from_slice(bytes);
}

/// Returns the size of the encoding of a length or a count.
fn measure_length(length: usize) -> usize {
    (length | 1).ilog2() as usize / 7 + 1
}

/// Returns the size of the output of [`append_slice`] for `size_bytes` bytes.
fn measure_slice(size_bytes: usize) -> usize {
    measure_length(size_bytes) + size_bytes
}

/// The undecoded remainder of a record.
#[derive(Clone)]
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn read_value<T: Deserialize<'a>>(&mut self) -> Result<T, StorageError> {
        let (value, remainder) = codec::decode_prefix(self.0).map_err(|error| {
            StorageError::UnsupportedFormat(format!("cannot decode {}: {error}", std::any::type_name::<T>()))
        })?;
        self.0 = remainder;
        Ok(value)
    }

    fn read_format_version(&mut self) -> Result<(), StorageError> {
        match self.read_value::<u8>()? {
            FORMAT_VERSION => Ok(()),
            version => Err(StorageError::UnsupportedFormat(format!(
                "pipeline format version is {version}, expected {FORMAT_VERSION}"
            ))),
        }
    }

    /// Decodes values until the input ends. The caller stops at the first error.
    fn into_values<T: Deserialize<'a>>(mut self) -> impl Iterator<Item = Result<T, StorageError>> {
        std::iter::from_fn(move || (!self.0.is_empty()).then(|| self.read_value()))
    }
}
