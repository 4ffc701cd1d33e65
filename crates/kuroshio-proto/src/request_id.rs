//! Request ids, which make a bundle idempotent.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::InvalidRequest;
use crate::limits::MAX_REQUEST_ID_BYTES;

/// The identity of a bundle within its database.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RequestId {
    /// A UUIDv7. Its record is kept for the database's request retention.
    Timed([u8; 16]),
    /// Any other string. Its record is kept for the life of the database.
    Permanent(Arc<str>),
}

impl RequestId {
    /// Builds a UUIDv7 from a Unix time and random bytes.
    pub fn from_time(time_ms: u64, random_bytes: &[u8; 10]) -> Self {
        Self::Timed(uuid::Builder::from_unix_timestamp_millis(time_ms, random_bytes).into_uuid().into_bytes())
    }

    /// Accepts the 16 bytes of a UUID if its version is 7.
    pub fn from_uuid_bytes(bytes: [u8; 16]) -> Option<Self> {
        let uuid = Uuid::from_bytes(bytes);
        let is_version_7 = uuid.get_version_num() == 7 && uuid.get_variant() == uuid::Variant::RFC4122;
        is_version_7.then_some(Self::Timed(bytes))
    }

    /// Returns the Unix time that a UUIDv7 carries.
    pub fn get_time_ms(&self) -> Option<u64> {
        match self {
            Self::Timed(bytes) => Some((u128::from_be_bytes(*bytes) >> 80) as u64),
            Self::Permanent(_) => None,
        }
    }
}

impl FromStr for RequestId {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        if text.is_empty() || text.len() > MAX_REQUEST_ID_BYTES {
            return Err(InvalidRequest::new(format!(
                "request_id has {} bytes, expected 1..={MAX_REQUEST_ID_BYTES}",
                text.len()
            )));
        }
        let uuid = text.parse::<uuid::fmt::Hyphenated>().ok();
        let timed_id = uuid.and_then(|uuid| Self::from_uuid_bytes(uuid.into_uuid().into_bytes()));
        Ok(timed_id.unwrap_or_else(|| Self::Permanent(text.into())))
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Timed(bytes) => Uuid::from_bytes(*bytes).fmt(formatter),
            Self::Permanent(text) => formatter.write_str(text),
        }
    }
}
