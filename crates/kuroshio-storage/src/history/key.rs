//! The keys of [`Table::History`](crate::Table::History), parsed so that they compare as integers.

use serde::{Deserialize, Serialize};

/// The size of the longest key of [`Table::History`](crate::Table::History).
pub const MAX_HISTORY_KEY_BYTES: usize = 29;
/// The bits of `major` that vary within a window: 16 s of request id time, or 16,384 sequence numbers.
const WINDOW_MASK: u64 = (1 << 14) - 1;

/// A zero-padded key, or a bound of a range. Its order is that of the bytes.
///
/// The keys with the same shard, database and section form a *stream*, which is divided into *windows*.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct HistoryKey {
    pub shard: u32,
    pub database: u64,
    pub section: u8,
    pub major: u64,
    pub minor: u64,
    /// The size without the padding. It is `MAX_HISTORY_KEY_BYTES + 1` for every longer bound.
    pub size_bytes: u8,
}

impl HistoryKey {
    pub fn from_bytes(key: &[u8]) -> Self {
        let mut padded = [0; MAX_HISTORY_KEY_BYTES + 1];
        let copied_bytes = key.len().min(MAX_HISTORY_KEY_BYTES);
        padded[..copied_bytes].copy_from_slice(&key[..copied_bytes]);
        padded[MAX_HISTORY_KEY_BYTES] = key.len().min(padded.len()) as u8;
        Self::from_padded_bytes(&padded)
    }

    pub fn from_padded_bytes(padded: &[u8; MAX_HISTORY_KEY_BYTES + 1]) -> Self {
        let read_number = |offset| u64::from_be_bytes(std::array::from_fn(|index| padded[offset + index]));
        Self {
            shard: (read_number(0usize) >> 32) as u32,
            database: read_number(4),
            section: padded[12],
            major: read_number(13),
            minor: read_number(21),
            size_bytes: padded[29],
        }
    }

    /// Returns the padded key followed by its size, which sorts like the key.
    pub fn to_padded_bytes(self) -> [u8; MAX_HISTORY_KEY_BYTES + 1] {
        let mut padded = [self.size_bytes; MAX_HISTORY_KEY_BYTES + 1];
        padded[..4].copy_from_slice(&self.shard.to_be_bytes());
        padded[4..12].copy_from_slice(&self.database.to_be_bytes());
        padded[12] = self.section;
        padded[13..21].copy_from_slice(&self.major.to_be_bytes());
        padded[21..29].copy_from_slice(&self.minor.to_be_bytes());
        padded
    }

    pub fn get_stream(self) -> (u32, u64, u8) {
        (self.shard, self.database, self.section)
    }

    /// Returns the inclusive lower bound of the key's window.
    pub fn get_window_start(self) -> Self {
        Self { major: self.major & !WINDOW_MASK, minor: 0, size_bytes: 0, ..self }
    }

    /// Returns an exclusive upper bound of the key's window.
    pub fn get_window_end(self) -> Self {
        Self { major: self.major | WINDOW_MASK, minor: u64::MAX, size_bytes: u8::MAX, ..self }
    }

    /// Returns the lowest bound after the key.
    pub fn get_successor(self) -> Self {
        Self { size_bytes: self.size_bytes + 1, ..self }
    }
}
