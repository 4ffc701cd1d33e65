//! Conversions of the queries of ranked sets, and of their results.

use bytes::Bytes;
use kuroshio_proto::{InvalidRequest, Key, Member, RankRead, RankResult, RankSelector, ScoreMode, Standing};

use crate::v1::{self, rank_read::Selector};
use crate::{parse_list, require_field};

pub(crate) fn encode_member(member: &Member) -> Bytes {
    member.as_key().0.clone()
}

pub(crate) fn encode_score_mode(mode: ScoreMode) -> i32 {
    i32::from(match mode {
        ScoreMode::Set => v1::ScoreMode::Set,
        ScoreMode::Max => v1::ScoreMode::Max,
        ScoreMode::Min => v1::ScoreMode::Min,
        ScoreMode::Add => v1::ScoreMode::Add,
    })
}

pub(crate) fn parse_score_mode(number: i32) -> Result<ScoreMode, InvalidRequest> {
    let modes = [ScoreMode::Set, ScoreMode::Max, ScoreMode::Min, ScoreMode::Add];
    require_field(modes.into_iter().find(|&mode| encode_score_mode(mode) == number), "mode")
}

impl From<RankRead> for v1::RankRead {
    fn from(RankRead { prefix, selector }: RankRead) -> Self {
        let selector = match selector {
            RankSelector::Member { member, around } => {
                Selector::Member(v1::MemberSelector { member: encode_member(&member), around })
            }
            RankSelector::Ranks { start_rank, limit } => {
                Selector::Ranks(v1::RankInterval { start_rank, limit })
            }
        };
        Self { prefix: prefix.0, selector: Some(selector) }
    }
}

impl TryFrom<v1::RankRead> for RankRead {
    type Error = InvalidRequest;

    fn try_from(read: v1::RankRead) -> Result<Self, InvalidRequest> {
        let selector = match require_field(read.selector, "selector")? {
            Selector::Member(v1::MemberSelector { member, around }) => {
                RankSelector::Member { member: Key(member).try_into()?, around }
            }
            Selector::Ranks(v1::RankInterval { start_rank, limit }) => {
                RankSelector::Ranks { start_rank, limit }
            }
        };
        Ok(Self { prefix: Key(read.prefix), selector })
    }
}

impl From<RankResult> for v1::RankResult {
    fn from(RankResult { standing, members }: RankResult) -> Self {
        let convert_member = |(member, Standing { score, rank })| v1::RankedMember {
            member: encode_member(&member),
            score,
            rank,
        };
        Self {
            standing: standing.map(|Standing { score, rank }| v1::Standing { score, rank }),
            list: members
                .map(|members| v1::MemberList { members: members.into_iter().map(convert_member).collect() }),
        }
    }
}

impl TryFrom<v1::RankResult> for RankResult {
    type Error = InvalidRequest;

    fn try_from(v1::RankResult { standing, list }: v1::RankResult) -> Result<Self, InvalidRequest> {
        let parse_member = |v1::RankedMember { member, score, rank }| {
            Ok((Key(member).try_into()?, Standing { score, rank }))
        };
        Ok(Self {
            standing: standing.map(|v1::Standing { score, rank }| Standing { score, rank }),
            members: list.map(|list| parse_list(list.members, "members", parse_member)).transpose()?,
        })
    }
}
