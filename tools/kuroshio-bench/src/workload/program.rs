//! The operations of a transaction type, parsed from strings such as `add c0 -5..5 ttl=1000`.

use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use kuroshio_proto::{ScoreMode, limits};

use super::{TransactionType, validate_range};
use crate::keys::{KeySpace, MAX_ENCODED_KEY_BYTES};

/// A key placeholder such as `v0`, as an index into [`Program::slot_spaces`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Slot(pub usize);

/// One part of a read request.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ReadStep {
    Get(Slot),
    /// Reads from `start` to the end of its key space, or from the queue's head if `start` is `None`.
    Scan {
        start: Option<Slot>,
        limit: u32,
    },
    Rank {
        slot: Slot,
        around: Option<u32>,
    },
    Top {
        limit: u32,
    },
}

/// One check of a bundle.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CheckStep {
    /// The key has the version that the attempt's read returned.
    Version(Slot),
    Absent(Slot),
    Require {
        slot: Slot,
        at_least: Option<i64>,
        at_most: Option<i64>,
    },
}

/// The update of a counter.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CounterFunction {
    Add,
    Min,
    Max,
}

/// One mutation of a bundle.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum MutationStep {
    Set { slot: Slot, ttl_ms: Option<u64> },
    Delete(Slot),
    DeleteRange { start: Slot, count: u32 },
    Purge { start: Slot, count: u32 },
    Counter { slot: Slot, function: CounterFunction, operands: RangeInclusive<i64>, ttl_ms: Option<u64> },
    Patch(Slot),
    Score { slot: Slot, mode: ScoreMode, operands: RangeInclusive<i64> },
    Push,
    Pop { count: u32 },
    Claim { count: u32, lease_ms: u64 },
    Bid { part: BidPart, lot: Slot, bidder: Slot },
}

/// One of the three mutations of a bid, in their order.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BidPart {
    Refund,
    Charge,
    Record,
}

/// The read and the bundle of a transaction type.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Program {
    /// The key space of each distinct placeholder, in order of first use.
    pub slot_spaces: Vec<KeySpace>,
    pub reads: Vec<ReadStep>,
    pub checks: Vec<CheckStep>,
    pub mutations: Vec<MutationStep>,
    pub max_attempts: u32,
    pub is_read_in_commit: bool,
}

impl Program {
    /// Parses the `read` and `commit` lists of `transaction`.
    pub fn parse_operations(transaction: &TransactionType) -> Result<Self> {
        ensure!(
            !transaction.read.is_empty() || !transaction.commit.is_empty(),
            "read and commit are both empty, expected at least one operation"
        );
        validate_range("the length of read", transaction.read.len(), 0..=MAX_OPERATION_COUNT)?;
        validate_range("the length of commit", transaction.commit.len(), 0..=MAX_OPERATION_COUNT)?;
        let mut parser = Parser::default();
        for (index, text) in transaction.read.iter().enumerate() {
            parser.parse_read(text).with_context(|| format!("read[{index}] is {text:?}"))?;
        }
        for (index, text) in transaction.commit.iter().enumerate() {
            parser.parse_commit(text).with_context(|| format!("commit[{index}] is {text:?}"))?;
        }
        let program = parser.program;
        ensure!(
            !transaction.read_in_commit
                || (program.has_read()
                    && program.has_commit()
                    && program.list_version_slots().next().is_none()),
            "read_in_commit is true, expected both a read and a commit, and no `check KEY`"
        );
        Ok(Self {
            max_attempts: transaction.max_attempts,
            is_read_in_commit: transaction.read_in_commit,
            ..program
        })
    }

    /// Returns whether the transaction reads.
    pub fn has_read(&self) -> bool {
        !self.reads.is_empty()
    }

    /// Returns whether a separate read precedes the bundle, if there is one.
    pub fn has_separate_read(&self) -> bool {
        self.has_read() && !self.is_read_in_commit
    }

    /// Returns whether the transaction sends a bundle.
    pub fn has_commit(&self) -> bool {
        !self.checks.is_empty() || !self.mutations.is_empty()
    }

    /// Returns whether the transaction can leave keys for a system bundle to remove.
    pub fn causes_removals(&self) -> bool {
        use MutationStep::{Counter, Purge, Set};
        self.mutations.iter().any(|step| {
            matches!(step, Set { ttl_ms: Some(_), .. } | Counter { ttl_ms: Some(_), .. } | Purge { .. })
        })
    }

    /// Returns the operands of the bundle's first score.
    pub fn find_score_operands(&self) -> Option<RangeInclusive<i64>> {
        self.mutations.iter().find_map(|step| match step {
            MutationStep::Score { operands, .. } => Some(operands.clone()),
            _ => None,
        })
    }

    /// Returns the number of fresh values that the bundle writes.
    pub fn count_values(&self) -> usize {
        self.mutations
            .iter()
            .filter(|step| matches!(step, MutationStep::Set { .. } | MutationStep::Push))
            .count()
    }

    /// Returns the placeholders of the version checks, in check order.
    pub fn list_version_slots(&self) -> impl Iterator<Item = Slot> {
        self.checks.iter().filter_map(|check| match check {
            CheckStep::Version(slot) => Some(*slot),
            _ => None,
        })
    }

    /// Checks that no request can exceed a limit of the protocol with values of `max_value_bytes`.
    pub fn validate_limits(&self, max_value_bytes: u32) -> Result<()> {
        let scan_limits = self.reads.iter().filter_map(|step| match step {
            ReadStep::Scan { limit, .. } | ReadStep::Top { limit } => Some(*limit),
            ReadStep::Rank { around, .. } => around.map(|around| 2 * around + 1),
            ReadStep::Get(_) => None,
        });
        let pop_counts = self.mutations.iter().filter_map(|step| match step {
            MutationStep::Pop { count }
            | MutationStep::Claim { count, .. }
            | MutationStep::DeleteRange { count, .. } => Some(*count),
            _ => None,
        });
        let scan_count = scan_limits.clone().count();
        let key_bytes = (self.checks.len() + self.mutations.len()) * MAX_ENCODED_KEY_BYTES;
        let bundle_bytes = key_bytes + self.count_values() * max_value_bytes as usize;
        validate_range("the number of gets", self.reads.len() - scan_count, 0..=limits::MAX_READ_KEY_COUNT)?;
        validate_range("the number of scans", scan_count, 0..=limits::MAX_READ_RANGE_COUNT)?;
        validate_range("the sum of the scan limits", scan_limits.sum(), 0..=limits::MAX_READ_ENTRY_COUNT)?;
        validate_range("the sum of the pop counts", pop_counts.sum(), 0..=limits::MAX_RANGE_KEY_COUNT)?;
        validate_range("the number of checks", self.checks.len(), 0..=limits::MAX_CHECK_COUNT)?;
        validate_range("the number of mutations", self.mutations.len(), 0..=limits::MAX_MUTATION_COUNT)?;
        validate_range("the bundle size at value_bytes[1]", bundle_bytes, 0..=limits::MAX_BUNDLE_BYTES)
    }
}

const MAX_OPERATION_COUNT: usize = limits::MAX_CHECK_COUNT + limits::MAX_MUTATION_COUNT;
const ANY_KEY: &[KeySpace] = &[KeySpace::Values, KeySpace::Counters];
const VALUE_KEY: &[KeySpace] = &[KeySpace::Values];
const COUNTER_KEY: &[KeySpace] = &[KeySpace::Counters];

#[derive(Default)]
struct Parser {
    program: Program,
    /// The key space and the number of each placeholder, parallel to `program.slot_spaces`.
    slot_names: Vec<(KeySpace, u32)>,
}

impl Parser {
    fn parse_read(&mut self, text: &str) -> Result<()> {
        let step = match text.split_whitespace().collect::<Vec<_>>()[..] {
            ["get", key] => ReadStep::Get(self.parse_slot(key, ANY_KEY)?),
            ["scan", key, limit] => ReadStep::Scan {
                start: (key != "q").then(|| self.parse_slot(key, ANY_KEY)).transpose()?,
                limit: parse_count("the limit", limit, limits::MAX_READ_ENTRY_COUNT)?,
            },
            ["rank", key, ref around @ ..] if around.len() <= 1 => ReadStep::Rank {
                slot: self.parse_slot(key, ANY_KEY)?,
                around: around
                    .first()
                    .map(|text| parse_count("the count", text, limits::MAX_AROUND_COUNT))
                    .transpose()?,
            },
            ["top", limit] => {
                ReadStep::Top { limit: parse_count("the limit", limit, limits::MAX_READ_ENTRY_COUNT)? }
            }
            _ => bail!("expected `get KEY`, `scan KEY N`, `scan q N`, `rank KEY [N]` or `top N`"),
        };
        self.program.reads.push(step);
        Ok(())
    }

    fn parse_commit(&mut self, text: &str) -> Result<()> {
        let words: Vec<_> = text.split_whitespace().collect();
        if let Some(check) = self.parse_check(&words)? {
            self.program.checks.push(check);
        } else if let ["bid", lot, bidder] = words[..] {
            // Its expressions do not see earlier mutations, whereas the verifier's model would.
            ensure!(self.program.mutations.is_empty(), "a mutation precedes `bid`, expected none");
            let (lot, bidder) = (self.parse_slot(lot, VALUE_KEY)?, self.parse_slot(bidder, COUNTER_KEY)?);
            let parts = [BidPart::Refund, BidPart::Charge, BidPart::Record];
            self.program.mutations.extend(parts.map(|part| MutationStep::Bid { part, lot, bidder }));
        } else {
            let mutation = self.parse_mutation(&words)?;
            self.program.mutations.push(mutation);
        }
        Ok(())
    }

    fn parse_check(&mut self, words: &[&str]) -> Result<Option<CheckStep>> {
        Ok(Some(match *words {
            ["check", key] => {
                let slot = self.parse_slot(key, ANY_KEY)?;
                let is_read = self.program.reads.iter().any(|step| match *step {
                    ReadStep::Get(read_slot) => read_slot == slot,
                    ReadStep::Scan { start, .. } => start == Some(slot),
                    ReadStep::Rank { .. } | ReadStep::Top { .. } => false,
                });
                ensure!(is_read, "read has no `get {key}` that supplies the version");
                CheckStep::Version(slot)
            }
            ["check_absent", key] => CheckStep::Absent(self.parse_slot(key, ANY_KEY)?),
            ["require", key, comparison @ (">=" | "<="), bound] => {
                let bound = parse_integer(bound)?;
                CheckStep::Require {
                    slot: self.parse_slot(key, COUNTER_KEY)?,
                    at_least: (comparison == ">=").then_some(bound),
                    at_most: (comparison == "<=").then_some(bound),
                }
            }
            _ => return Ok(None),
        }))
    }

    fn parse_mutation(&mut self, words: &[&str]) -> Result<MutationStep> {
        Ok(match *words {
            ["set", key, ref options @ ..] => {
                MutationStep::Set { slot: self.parse_slot(key, VALUE_KEY)?, ttl_ms: parse_ttl(options)? }
            }
            ["delete", key] => MutationStep::Delete(self.parse_slot(key, ANY_KEY)?),
            [name @ ("add" | "min" | "max"), key, operands, ref options @ ..] => MutationStep::Counter {
                slot: self.parse_slot(key, COUNTER_KEY)?,
                function: match name {
                    "add" => CounterFunction::Add,
                    "min" => CounterFunction::Min,
                    _ => CounterFunction::Max,
                },
                operands: parse_operands(operands)?,
                ttl_ms: parse_ttl(options)?,
            },
            ["delete", key, count] => MutationStep::DeleteRange {
                start: self.parse_slot(key, ANY_KEY)?,
                count: parse_count("the count", count, limits::MAX_RANGE_KEY_COUNT)?,
            },
            ["purge", key, count] => MutationStep::Purge {
                start: self.parse_slot(key, ANY_KEY)?,
                count: parse_count("the count", count, u32::MAX)?,
            },
            ["patch", key] => MutationStep::Patch(self.parse_slot(key, VALUE_KEY)?),
            ["score", key, mode, operands] => MutationStep::Score {
                slot: self.parse_slot(key, ANY_KEY)?,
                mode: serde_json::from_value(mode.into())?,
                operands: parse_operands(operands)?,
            },
            ["claim", "q", count, lease_ms] => MutationStep::Claim {
                count: parse_count("the count", count, limits::MAX_POP_COUNT)?,
                lease_ms: parse_count("the lease", lease_ms, u32::MAX)?.into(),
            },
            ["push", "q"] => MutationStep::Push,
            ["pop", "q", count] => {
                MutationStep::Pop { count: parse_count("the count", count, limits::MAX_POP_COUNT)? }
            }
            _ => bail!(
                "expected `check KEY`, `check_absent KEY`, `require c0 >= N`, `require c0 <= N`, \
                 `set v0 [ttl=MS]`, `delete KEY [N]`, `purge KEY N`, `add|min|max c0 N|LO..HI [ttl=MS]`, \
                 `patch v0`, `bid v0 c0`, `score KEY set|max|min|add N|LO..HI`, `push q`, `pop q N` or `claim q N MS`"
            ),
        })
    }

    fn parse_slot(&mut self, text: &str, spaces: &[KeySpace]) -> Result<Slot> {
        let name = spaces
            .iter()
            .find_map(|&space| Some((space, text.strip_prefix(space.get_name())?.parse().ok()?)))
            .with_context(|| {
                let examples: Vec<_> = spaces.iter().map(|space| format!("{}0", space.get_name())).collect();
                format!("the key is {text:?}, expected a key such as {}", examples.join(" or "))
            })?;
        if let Some(index) = self.slot_names.iter().position(|&known_name| known_name == name) {
            return Ok(Slot(index));
        }
        self.slot_names.push(name);
        self.program.slot_spaces.push(name.0);
        Ok(Slot(self.slot_names.len() - 1))
    }
}

/// Parses an integer in any spelling that the rest of the file permits.
fn parse_integer(text: &str) -> Result<i64> {
    let value = text.parse().ok().with_context(|| format!("{text:?} is not a 64-bit integer"))?;
    super::convert_to_integer(&value).map_err(anyhow::Error::msg)
}

fn parse_count(field: &str, text: &str, max_count: u32) -> Result<u32> {
    let count = parse_integer(text)?;
    validate_range(field, count, 1..=max_count.into())?;
    Ok(count as u32)
}

fn parse_operands(text: &str) -> Result<RangeInclusive<i64>> {
    let (low, high) = text.split_once("..").unwrap_or((text, text));
    let operands = parse_integer(low)?..=parse_integer(high)?;
    ensure!(!operands.is_empty(), "the range {text} is empty, expected LO <= HI");
    Ok(operands)
}

fn parse_ttl(options: &[&str]) -> Result<Option<u64>> {
    let ttl_text = match options {
        [] => return Ok(None),
        [option] => option.strip_prefix("ttl="),
        _ => None,
    };
    let ttl_text =
        ttl_text.with_context(|| format!("the option is {:?}, expected ttl=MS", options.join(" ")));
    let ttl_ms = parse_integer(ttl_text?)?;
    validate_range("ttl", ttl_ms, 1..=limits::MAX_TTL_MS as i64)?;
    Ok(Some(ttl_ms as u64))
}
