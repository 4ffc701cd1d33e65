//! The transactions, with the parameters of the files in `workloads/` that have their names.

use std::ops::Range;

use anyhow::Result;
use clap::ValueEnum;
use rand::Rng;
use rand_distr::Zipf;

pub const INITIAL_COUNTER: i64 = 1_000_000_000;
const VALUE_BYTES: usize = 200;
const TITLE_VALUE_BYTES: Range<f64> = 200.0..3000.0;
pub const SCAN_LENGTH: u32 = 10;
const TITLE_ZIPF: f64 = 0.4;
const KEY_ZIPF: f64 = 0.99;
const MEMBER_ZIPF: f64 = 0.6;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum WorkloadKind {
    Purchase,
    HotCounter,
    Title,
    /// Only on Valkey
    Leaderboard,
}

pub enum Transaction {
    /// Requires counter `key_index` to be at least 1, subtracts 1 from it, and sets item `key_index`.
    Purchase { key_index: u32, item: Vec<u8> },
    /// Adds `amount` to counter `key_index`.
    Add { key_index: u32, amount: i64 },
    /// Reads two items and a counter.
    Load { item_indexes: [u32; 2], counter_index: u32 },
    /// Reads up to `SCAN_LENGTH` consecutive items.
    Scan { start_index: u32 },
    /// Reads item `key_index`, and replaces it unless it has changed. A conflict is not retried.
    Replace { key_index: u32, item: Vec<u8> },
    /// An operation on a sorted set, whose scores are the counters.
    Ranked(RankedOperation),
}

pub enum RankedOperation {
    /// Keeps the higher of the member's score and `score`.
    Submit {
        member: u32,
        score: i64,
    },
    ReadRank {
        member: u32,
    },
    /// Also lists 5 ranks on each side.
    ReadNeighbors {
        member: u32,
    },
    /// Lists the first 100 ranks.
    ReadTop,
}

impl Transaction {
    /// Returns the index of the counter and the amount that a commit adds to it.
    pub fn get_counter_change(&self) -> (u32, i64) {
        match *self {
            Self::Purchase { key_index, .. } => (key_index, -1),
            Self::Add { key_index, amount } => (key_index, amount),
            Self::Load { .. } | Self::Scan { .. } | Self::Replace { .. } | Self::Ranked(_) => (0, 0),
        }
    }

    pub fn apply_to_counters(&self, counters: &mut [i64]) {
        let (key_index, amount) = self.get_counter_change();
        counters[key_index as usize] += amount;
        if let Self::Ranked(RankedOperation::Submit { member, score }) = *self {
            counters[member as usize] = score.max(counters[member as usize]);
        }
    }
}

#[derive(Clone, Copy)]
pub struct Workload {
    pub kind: WorkloadKind,
    pub key_count: u32,
    key_distribution: Zipf<f64>,
    max_amount: i64,
}

impl Workload {
    pub fn new(kind: WorkloadKind, key_count: u32, has_unit_amounts: bool) -> Result<Self> {
        let key_count = if kind == WorkloadKind::HotCounter { 1 } else { key_count };
        let exponent = match kind {
            WorkloadKind::Leaderboard => MEMBER_ZIPF,
            WorkloadKind::Title => TITLE_ZIPF,
            WorkloadKind::Purchase | WorkloadKind::HotCounter => KEY_ZIPF,
        };
        let key_distribution = Zipf::new(key_count.into(), exponent)?;
        Ok(Self { kind, key_count, key_distribution, max_amount: if has_unit_amounts { 1 } else { 100 } })
    }

    pub fn generate_transaction(&self) -> Transaction {
        let mut random = rand::rng();
        let key_index = self.draw_key_index();
        match self.kind {
            WorkloadKind::Purchase => Transaction::Purchase { key_index, item: self.generate_item() },
            WorkloadKind::HotCounter => {
                Transaction::Add { key_index, amount: random.random_range(1..=self.max_amount) }
            }
            WorkloadKind::Title => match random.random_range(0..100) {
                0..55 => Transaction::Load {
                    item_indexes: [key_index, self.draw_key_index()],
                    counter_index: self.draw_key_index(),
                },
                55..70 => Transaction::Scan { start_index: key_index },
                70..85 => Transaction::Add { key_index, amount: random.random_range(10..=100) },
                85..93 => Transaction::Purchase { key_index, item: self.generate_item() },
                _ => Transaction::Replace { key_index, item: self.generate_item() },
            },
            WorkloadKind::Leaderboard => {
                let member = key_index;
                Transaction::Ranked(match random.random_range(0..100) {
                    0..50 => RankedOperation::Submit { member, score: generate_score() },
                    50..90 => RankedOperation::ReadRank { member },
                    90..99 => RankedOperation::ReadNeighbors { member },
                    _ => RankedOperation::ReadTop,
                })
            }
        }
    }

    fn draw_key_index(&self) -> u32 {
        rand::rng().sample(self.key_distribution) as u32 - 1
    }

    pub fn generate_item(&self) -> Vec<u8> {
        let mut random = rand::rng();
        let length = match self.kind {
            WorkloadKind::Title => {
                random.random_range(TITLE_VALUE_BYTES.start.ln()..TITLE_VALUE_BYTES.end.ln()).exp() as usize
            }
            _ => VALUE_BYTES,
        };
        let mut item = vec![0; length];
        random.fill(&mut item[..]);
        item
    }

    /// Divides the key indexes into ranges of at most `chunk_size`.
    pub fn split_keys(&self, chunk_size: u32) -> impl Iterator<Item = Range<u32>> + use<> {
        let key_count = self.key_count;
        (0..key_count)
            .step_by(chunk_size as usize)
            .map(move |start| start..key_count.min(start.saturating_add(chunk_size)))
    }
}

pub fn generate_score() -> i64 {
    rand::rng().random_range(0..=1_000_000)
}

/// Keys sort in the order of `key_index`.
pub fn format_counter_key(key_index: u32) -> Vec<u8> {
    format!("c{key_index:08x}").into_bytes()
}

pub fn format_item_key(key_index: u32) -> Vec<u8> {
    format!("v{key_index:08x}").into_bytes()
}
