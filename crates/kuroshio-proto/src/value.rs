//! Values, versionstamps and the entries that combine them with a key.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::deserialize_bytes;
use crate::{InvalidRequest, Key};

/// A stored value.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Value {
    /// A 64-bit counter. KV Connect reads the same bits as unsigned.
    Int(i64),
    /// Opaque bytes.
    Bytes(#[serde(deserialize_with = "deserialize_bytes")] Bytes),
    /// UTF-8 text.
    String(#[serde(deserialize_with = "deserialize_bytes")] Bytes),
    /// JSON text in canonical form, so that equal documents have equal bytes.
    Json(#[serde(deserialize_with = "deserialize_bytes")] Bytes),
    /// A value in the V8 serialization format, written by a Deno KV client.
    V8(#[serde(deserialize_with = "deserialize_bytes")] Bytes),
}

impl Value {
    /// Returns the size that counts toward limits and quotas.
    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Int(_) => size_of::<i64>(),
            Self::Bytes(bytes) | Self::String(bytes) | Self::Json(bytes) | Self::V8(bytes) => bytes.len(),
        }
    }
}

/// The version of a key: the sequence number of the bundle that last wrote it, then the id of its
/// epoch. Versionstamps of one database increase in commit order.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Versionstamp {
    /// The sequence number of the bundle.
    pub sequence: u64,
    /// The id of the epoch in which the bundle was sequenced: a random number that a leader draws for its term.
    pub term: u16,
}

impl Versionstamp {
    /// Returns the 10-byte big-endian form.
    pub fn to_bytes(self) -> [u8; 10] {
        let mut bytes = [0; 10];
        bytes[..8].copy_from_slice(&self.sequence.to_be_bytes());
        bytes[8..].copy_from_slice(&self.term.to_be_bytes());
        bytes
    }

    /// Parses the 10-byte big-endian form.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, InvalidRequest> {
        match bytes.split_first_chunk::<8>() {
            Some((sequence, &[high, low])) => {
                Ok(Self { sequence: u64::from_be_bytes(*sequence), term: u16::from_be_bytes([high, low]) })
            }
            _ => Err(InvalidRequest::new(format!("versionstamp has {} bytes, expected 10", bytes.len()))),
        }
    }
}

impl fmt::Display for Versionstamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}{:04x}", self.sequence, self.term)
    }
}

impl FromStr for Versionstamp {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let mut bytes = [0; 10];
        hex::decode_to_slice(text, &mut bytes)
            .map_err(|error| InvalidRequest::new(format!("versionstamp is not 20 hex digits: {error}")))?;
        Self::from_bytes(&bytes)
    }
}

/// A live key with its value and metadata.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The key.
    pub key: Key,
    /// The value.
    pub value: Value,
    /// The versionstamp of the bundle that last wrote the key.
    pub versionstamp: Versionstamp,
    /// The commit time from which the key is absent.
    pub expires_at_ms: Option<u64>,
}

impl From<i64> for Value {
    fn from(number: i64) -> Self {
        Self::Int(number)
    }
}

impl From<String> for Value {
    fn from(text: String) -> Self {
        Self::String(text.into())
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        text.to_owned().into()
    }
}

impl From<Vec<u8>> for Value {
    fn from(bytes: Vec<u8>) -> Self {
        Self::Bytes(bytes.into())
    }
}
