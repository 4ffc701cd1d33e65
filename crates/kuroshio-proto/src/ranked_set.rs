//! Ranked sets: members with integer scores under a prefix. Rank 1 has the highest score, and of equal scores, the one
//! that was reached earlier is first.

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_AROUND_COUNT, MAX_RANKED_KEY_BYTES, MAX_READ_ENTRY_COUNT};
use crate::validation::{SizeResult, validate_integer, validate_size};
use crate::{Bounds, CounterOperation, InvalidRequest, Key, KeyPart};

/// The name of a member, which is one key part.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member(Key);

impl Member {
    /// Returns the member with the name `part`.
    pub fn new(part: impl Into<KeyPart>) -> Self {
        Self(Key::from_parts(&[part.into()]))
    }

    /// Returns the key that consists of the name.
    pub fn as_key(&self) -> &Key {
        &self.0
    }

    /// Returns the name, or an error unless it is exactly one valid key part.
    pub fn decode_part(&self) -> Result<KeyPart, InvalidRequest> {
        match <[KeyPart; 1]>::try_from(self.0.decode_parts()?) {
            Ok([part]) => Ok(part),
            Err(parts) => {
                Err(InvalidRequest::new(format!("member has {} key parts, expected 1", parts.len())))
            }
        }
    }
}

impl TryFrom<Key> for Member {
    type Error = InvalidRequest;

    fn try_from(key: Key) -> Result<Self, InvalidRequest> {
        let member = Self(key);
        member.decode_part().map(|_| member)
    }
}

/// How a submitted score combines with the member's. A new member takes the submitted one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScoreMode {
    /// Replaces it.
    #[default]
    Set,
    /// Keeps the higher one.
    Max,
    /// Keeps the lower one.
    Min,
    /// Adds them. Overflow rejects the bundle.
    Add,
}

impl ScoreMode {
    /// Returns the function of the member's score, or `None` if `score` replaces it.
    pub fn build_operation(self, score: i64) -> Option<CounterOperation> {
        match self {
            Self::Set => None,
            Self::Max => Some(CounterOperation::Max(score)),
            Self::Min => Some(CounterOperation::Min(score)),
            Self::Add => Some(CounterOperation::Add(score, Bounds::default())),
        }
    }
}

/// One query of a ranked set in a read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankRead {
    /// The set.
    pub prefix: Key,
    /// The part of it to return.
    pub selector: RankSelector,
}

/// The part of a ranked set that a [`RankRead`] returns.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RankSelector {
    /// The score and rank of one member.
    Member {
        /// The member.
        member: Member,
        /// If set, the result also lists the member and this many ranks on each side.
        around: Option<u32>,
    },
    /// Consecutive ranks.
    Ranks {
        /// The first rank, from 1.
        start_rank: u64,
        /// The maximum number of members.
        limit: u32,
    },
}

impl RankRead {
    /// Selects the score and rank of `member`, and with `around` also its neighbors.
    pub fn for_member(prefix: Key, member: impl Into<KeyPart>, around: Option<u32>) -> Self {
        Self { prefix, selector: RankSelector::Member { member: Member::new(member), around } }
    }

    /// Selects up to `limit` members from `start_rank`.
    pub fn for_ranks(prefix: Key, start_rank: u64, limit: u32) -> Self {
        Self { prefix, selector: RankSelector::Ranks { start_rank, limit } }
    }

    /// Returns the largest length of [`RankResult::members`].
    pub fn count_max_members(&self) -> usize {
        match self.selector {
            RankSelector::Member { around, .. } => around.map_or(0, |around| 2 * around as usize + 1),
            RankSelector::Ranks { limit, .. } => limit as usize,
        }
    }

    /// Returns the size of its prefix and member.
    pub fn get_size_bytes(&self) -> usize {
        match &self.selector {
            RankSelector::Member { member, .. } => self.prefix.len() + member.0.len(),
            RankSelector::Ranks { .. } => self.prefix.len(),
        }
    }

    pub(crate) fn validate_limits(&self) -> SizeResult {
        match &self.selector {
            RankSelector::Member { member, around } => {
                validate_integer("around", around.unwrap_or(0), 0, MAX_AROUND_COUNT)?;
                validate_member(&self.prefix, member)
            }
            RankSelector::Ranks { start_rank, limit } => {
                validate_integer("start_rank", *start_rank, 1, u64::MAX)?;
                validate_integer("limit", *limit, 1, MAX_READ_ENTRY_COUNT)?;
                self.prefix.validate_tuple()?;
                validate_size("prefix", self.prefix.len(), MAX_RANKED_KEY_BYTES)
            }
        }
    }
}

pub(crate) fn validate_member(prefix: &Key, member: &Member) -> SizeResult {
    prefix.validate_tuple()?;
    member.0.validate_tuple()?;
    validate_size("prefix with member", prefix.len() + member.0.len(), MAX_RANKED_KEY_BYTES)
}

/// The result of a [`RankRead`]. Both fields are `None` for a member that is not in the set.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankResult {
    /// That of the selected member.
    pub standing: Option<Standing>,
    /// The listed members in the order of their ranks, if the query lists any.
    pub members: Option<Vec<(Member, Standing)>>,
}

/// The score and rank of a member.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The score.
    pub score: i64,
    /// The rank, from 1. No two members have the same.
    pub rank: u64,
}
