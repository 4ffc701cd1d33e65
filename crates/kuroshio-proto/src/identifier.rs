//! Identifiers of regions, nodes, disks, shards and databases.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, de};

macro_rules! define_identifier {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);
    };
}

macro_rules! define_regional_identifier {
    ($(#[$documentation:meta])* $name:ident) => {
        define_identifier!($(#[$documentation])* $name(u32));

        impl $name {
            /// Combines `region` with an `index` that is unique in that region.
            pub const fn new(region: RegionId, index: u16) -> Self {
                Self((region.0 as u32) << 16 | index as u32)
            }

            /// Returns the region that owns this identifier.
            pub const fn get_region(self) -> RegionId {
                RegionId((self.0 >> 16) as u16)
            }

            /// Returns the index within the region.
            pub const fn get_index(self) -> u16 {
                self.0 as u16
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}.{}", self.get_region().0, self.get_index())
            }
        }
    };
}

define_identifier!(
    /// A region. The ids ascend in the order of the catalog's region list, and have gaps after a loss of its commits.
    RegionId(u16)
);
define_identifier!(
    /// A database. The catalog binds an id to a name permanently, across deletion and moves.
    DatabaseId(u64)
);
define_regional_identifier!(
    /// A node. It keeps its id across restarts and disk replacements.
    NodeId
);
define_regional_identifier!(
    /// A Raft group that holds many databases. Its region is their home region.
    ShardId
);

/// A random number that identifies one lifetime of a node's data directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskId(#[serde(deserialize_with = "deserialize_large_integer")] pub u64);

/// In JSON, also accepts the decimal string that the HTTP API writes for an integer beyond 2^53 - 1.
fn deserialize_large_integer<'a, D: Deserializer<'a>>(deserializer: D) -> Result<u64, D::Error> {
    if !deserializer.is_human_readable() {
        return u64::deserialize(deserializer);
    }
    match serde_json::Value::deserialize(deserializer)? {
        serde_json::Value::String(digits) => digits.parse().map_err(de::Error::custom),
        number => u64::deserialize(number).map_err(de::Error::custom),
    }
}

impl ShardId {
    /// The region-survivable shard that holds the catalog.
    pub const CATALOG: Self = Self::new(RegionId(0), 0);
}

impl DatabaseId {
    /// The system database that holds the catalog.
    pub const CATALOG: Self = Self(0);
    /// The system database in which each shard stores its [`crate::FenceSet`].
    pub const TOKEN_FENCES: Self = Self(1);
    /// The first id of a tenant database. Lower ids belong to system databases.
    pub const FIRST_TENANT: Self = Self(1 << 17);
    /// The low bits of a tenant's id, which are consecutive. The others hold the time of its allocation in milliseconds.
    pub const COUNTER_BIT_COUNT: u32 = 21;

    /// Returns the consecutive bits. Unlike whole ids, they map evenly to the counters of a memory share.
    pub const fn get_counter(self) -> u64 {
        self.0 % (1 << Self::COUNTER_BIT_COUNT)
    }

    /// Returns whether this is a system database, which no client API may reach.
    pub const fn is_system(self) -> bool {
        self.0 < Self::FIRST_TENANT.0
    }
}

/// Identifies an entry of a shard's log. The order is Raft's "at least as up to date".
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryPosition {
    /// The Raft term of the entry's author.
    pub term: u64,
    /// The log index.
    pub index: u64,
}
