//! Upper bounds of the keys and values of one database.
//!
//! A bundle reserves disk space for the stored rows that it may copy before it has read them. These bounds keep that
//! reservation near the real sizes, which are typically a hundredth of the protocol's limits.

use kuroshio_proto::limits::{MAX_KEY_BYTES, MAX_VALUE_BYTES};
use kuroshio_proto::{Bundle, Footprint, SpaceEffect};
use serde::{Deserialize, Serialize};

/// An upper bound of what a mutation adds to the keys and values of its request and growth: a versionstamp, a lease or a counter.
const MAX_SUFFIX_BYTES: usize = 32;

/// They never decrease.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowBounds {
    pub key_bytes: usize,
    pub value_bytes: usize,
}

impl RowBounds {
    /// The limits of the releases that recorded no bounds.
    pub const LEGACY: Self = Self { key_bytes: MAX_KEY_BYTES, value_bytes: 64 << 10 };

    pub fn merge_bounds(self, other: Self) -> Self {
        Self {
            key_bytes: self.key_bytes.max(other.key_bytes),
            value_bytes: self.value_bytes.max(other.value_bytes),
        }
    }

    /// Returns bounds that hold during and after `bundle`.
    pub fn add_bundle(self, bundle: &Bundle) -> Self {
        let Self { key_bytes, value_bytes } = bundle.iter_footprints().fold(self, Self::add_footprint);
        Self { key_bytes: key_bytes.min(MAX_KEY_BYTES), value_bytes: value_bytes.min(MAX_VALUE_BYTES) }
    }

    fn add_footprint(self, footprint: Footprint) -> Self {
        let request_bytes = footprint.request_bytes + MAX_SUFFIX_BYTES;
        let row_bytes = request_bytes + footprint.max_growth_bytes;
        match footprint.effect {
            SpaceEffect::Deletes => self,
            SpaceEffect::Relocates => Self { key_bytes: self.key_bytes + request_bytes, ..self },
            SpaceEffect::Consumes | SpaceEffect::Grows => {
                self.merge_bounds(Self { key_bytes: row_bytes, value_bytes: row_bytes })
            }
        }
    }
}
