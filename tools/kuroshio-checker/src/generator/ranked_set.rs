//! Scores and ranks of one small set with many equal scores.

use kuroshio_proto::{KeyPart, KeyRange, Member, Mutation, RankRead, ScoreMode, key};
use rand::Rng;

use super::Generator;

const MEMBER_COUNT: u32 = 12;
const SCORE_MODES: [ScoreMode; 4] = [ScoreMode::Set, ScoreMode::Max, ScoreMode::Min, ScoreMode::Add];

/// Two thirds of the names are long, so that the set has several leaves, which split and vanish.
fn build_member_name(number: u32) -> KeyPart {
    if number.is_multiple_of(3) { number.into() } else { format!("{number:0150}").into() }
}

impl Generator {
    pub(super) fn generate_score_mutation(&mut self) -> Mutation {
        let (prefix, member) =
            (key!["board"], Member::new(build_member_name(self.random.random_range(0..MEMBER_COUNT))));
        match self.random.random_range(0..100) {
            0 => Mutation::DeleteRange { range: KeyRange::from_prefix(&prefix) },
            1..16 => Mutation::RemoveScore { prefix, member },
            kind => {
                let score = self.random.random_range(-4..=4);
                Mutation::SetScore { prefix, member, score, mode: SCORE_MODES[kind % SCORE_MODES.len()] }
            }
        }
    }

    pub(super) fn generate_rank_read(&mut self) -> RankRead {
        let (number, count) = (self.random.random_range(0..MEMBER_COUNT), self.random.random_range(0..4));
        match self.random.random_range(0..3) {
            0 => RankRead::for_ranks(key!["board"], u64::from(number) + 1, count + 1),
            kind => {
                RankRead::for_member(key!["board"], build_member_name(number), (kind == 1).then_some(count))
            }
        }
    }
}
