//! Point and range reads. All parts of one read use one snapshot.

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_ENTRY_BYTES, MAX_RANKED_KEY_BYTES, MAX_READ_RESULT_BYTES, READ_PAGE_BYTES};
use crate::{Entry, FeedPosition, Key, KeyRange, RankRead, RankResult};

/// The freshness that a read requires.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Consistency {
    /// The read includes every commit that was acknowledged before it began.
    #[default]
    Strong,
    /// The read sees the state at some durable sequence number, on any replica.
    Eventual,
}

/// The size of a page of ranges, which depends on the client's protocol.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Paging {
    /// [`READ_PAGE_BYTES`].
    #[default]
    Standard,
    /// For KV Connect clients, which take a short result for the end of a range.
    Disabled,
    /// Also for `Exchange`. With its last entry and its encoding, a page fits gRPC's default receive limit of 4 MiB.
    UnaryGrpc,
}

impl Paging {
    /// Returns the size of the keys and values after which a page ends.
    pub fn get_page_bytes(self) -> usize {
        match self {
            Self::Standard => READ_PAGE_BYTES,
            Self::Disabled => usize::MAX,
            Self::UnaryGrpc => 3 << 20,
        }
    }
}

/// A read of keys and ranges.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRequest {
    /// The point keys.
    pub keys: Vec<Key>,
    /// The ranges.
    pub ranges: Vec<RangeRead>,
    /// The queries of ranked sets.
    pub ranks: Vec<RankRead>,
    /// The required freshness.
    pub consistency: Consistency,
    /// The lowest sequence number that an eventual read accepts. If the database has not reached it, the read is strong.
    pub min_sequence: Option<u64>,
    /// The size after which the ranges end early. The gateway sets it.
    pub paging: Paging,
    /// The catalog revision that a replica must have reached to answer, so that it never answers from a deleted
    /// database of the same name. The gateway sets it; a client's value is ignored.
    pub min_revision: u64,
    /// The size above which [`crate::Response::ResultTooLarge`] replaces the result, because the sender has reserved no
    /// more memory. The gateway sets it.
    pub max_result_bytes: Option<usize>,
}

impl ReadRequest {
    /// Returns the largest number of entries that the result can hold.
    pub fn count_max_entries(&self) -> usize {
        let listed_ranges = self.ranges.iter().filter(|read| !read.count_only);
        self.keys.len() + listed_ranges.map(|read| read.limit as usize).sum::<usize>()
    }

    /// Returns the largest number of members that the result can list.
    pub fn count_max_members(&self) -> usize {
        self.ranks.iter().map(RankRead::count_max_members).sum()
    }

    /// Returns whether the read needs no scan.
    pub fn has_only_keys(&self) -> bool {
        self.ranges.is_empty() && self.ranks.is_empty()
    }

    /// Returns an upper bound on the size of the entries of the result.
    pub fn compute_result_bound_bytes(&self) -> usize {
        let entry_count = self.count_max_entries();
        let page_bytes = self.paging.get_page_bytes().saturating_add(MAX_ENTRY_BYTES);
        let range_bytes = ((entry_count - self.keys.len()) * MAX_ENTRY_BYTES).min(page_bytes);
        let rank_bytes = self.count_max_members() * (MAX_RANKED_KEY_BYTES + ENTRY_OVERHEAD_BYTES)
            + self.ranks.len() * ENTRY_OVERHEAD_BYTES;
        (self.keys.len() * MAX_ENTRY_BYTES + range_bytes + rank_bytes + entry_count * ENTRY_OVERHEAD_BYTES)
            .min(MAX_READ_RESULT_BYTES)
    }
}

/// An upper bound on the encoded size of an entry besides its key and value.
pub const ENTRY_OVERHEAD_BYTES: usize = 32;

/// One range of a read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeRead {
    /// The keys to read.
    pub range: KeyRange,
    /// The maximum number of entries to return or count. It is at least 1.
    pub limit: u32,
    /// Whether to read from the end of the range.
    pub reverse: bool,
    /// Whether to return the number of entries without the entries.
    pub count_only: bool,
}

/// The result of a read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadResponse {
    /// The sequence number whose state the read saw.
    pub sequence: u64,
    /// The commit time of that sequence number.
    pub time_ms: u64,
    /// The position from which the feed has every later change.
    pub position: FeedPosition,
    /// One element per query of a ranked set.
    pub ranks: Vec<RankResult>,
    /// One element per point key.
    pub entries: Vec<Option<Entry>>,
    /// One element per range.
    pub ranges: Vec<RangeResult>,
}

impl ReadResponse {
    /// Returns the number of elements in all its lists.
    pub fn count_entries(&self) -> usize {
        let member_count: usize = self.ranks.iter().flat_map(|result| &result.members).map(Vec::len).sum();
        self.entries.len() + member_count + self.ranges.iter().map(|range| range.entries.len()).sum::<usize>()
    }
}

/// The result for one range of a read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeResult {
    /// The entries in the requested direction. It is empty for a `count_only` read.
    pub entries: Vec<Entry>,
    /// The number of entries returned or counted.
    pub count: u32,
    /// The part of the range that was not read. It is `None` exactly if no live key remains.
    pub remainder: Option<KeyRange>,
    /// Describes the part of the range that was read, for `Check::RangeUnchanged`.
    pub token: RangeToken,
}

/// A range with a digest of its content.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeToken {
    /// The covered keys.
    pub range: KeyRange,
    /// The digest of the live keys in `range` and their versionstamps.
    pub digest: [u8; 16],
}
