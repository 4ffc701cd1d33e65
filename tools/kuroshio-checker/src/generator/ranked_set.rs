//! Scores and ranks of one small set with many equal scores.

use kuroshio_proto::{BigInt, Bundle, Key, KeyPart, KeyRange, Member, Mutation, RankRead, ScoreMode, key};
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

    /// Returns a bundle with another mutation of the set's rows. It is rejected unless it changes none or removes all.
    pub(super) fn generate_set_row_bundle(&mut self) -> Bundle {
        let (key, expiry) = (self.generate_row_key(), self.generate_expiry());
        let prefix = self.generate_row_prefix();
        let range = match self.random.random_range(0..3) {
            0 => KeyRange::from_prefix(&prefix),
            1 => KeyRange { start: key.clone(), end: self.generate_row_key() },
            _ => KeyRange { start: prefix.clone(), end: key!["board", "$z"] },
        };
        let count = [1, 3, 100][self.random.random_range(0..3)];
        // The set exists after it, so no write leaves a row of the application under the prefix.
        let member = Member::new(build_member_name(0));
        let score = Mutation::SetScore { prefix: key!["board"], member, score: 1, mode: ScoreMode::Add };
        let mut mutations = match (self.random.random_range(0..10), self.generate_ttl_ms()) {
            (0, _) => vec![score, Mutation::Set { key, value: self.generate_value(), expiry }],
            (1, _) => {
                vec![score, Mutation::Counter { key, operation: self.generate_counter_operation(), expiry }]
            }
            (2, _) => vec![
                score,
                Mutation::Push { prefix: key!["board", "$member"], value: self.generate_value(), expiry },
            ],
            (3, _) => vec![Mutation::Patch { key, operations: Vec::new() }],
            (4, _) => vec![Mutation::Pop { prefix, count, min_count: 0, into: None }],
            (5, Some(lease_ms)) => vec![Mutation::Claim { prefix, count: 1, min_count: 0, lease_ms }],
            (6 | 7, Some(_)) => vec![Mutation::PurgeRange { range }],
            (8, _) => vec![Mutation::DeleteRange { range }],
            _ => vec![Mutation::Delete { key }],
        };
        if self.random.random_ratio(1, 8) {
            mutations
                .push(Mutation::DeleteRange { range: KeyRange::from_prefix(&self.generate_row_prefix()) });
        }
        mutations.extend(self.random.random_ratio(1, 4).then(|| self.generate_score_mutation()));
        if matches!(mutations[0], Mutation::PurgeRange { .. }) {
            mutations.push(self.generate_purge_marker());
        }
        Bundle { checks: Vec::new(), mutations }
    }

    fn generate_row_prefix(&mut self) -> Key {
        [key!["board"], key!["board", "$member"], key!["board", "$rank"]][self.random.random_range(0..3)]
            .clone()
    }

    fn generate_row_key(&mut self) -> Key {
        match self.random.random_ratio(2, 3) {
            true => key!["board", "$member", build_member_name(self.random.random_range(0..MEMBER_COUNT))],
            false => key!["board", "$rank", BigInt::from(self.random.random_range(0..8))],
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
