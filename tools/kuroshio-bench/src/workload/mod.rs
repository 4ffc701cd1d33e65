//! The workload file: its TOML schema and its validation. Every error names the field and its value.

mod program;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::num::NonZeroU64;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use kuroshio_proto::limits::MAX_VALUE_BYTES;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

pub use program::{BidPart, CheckStep, CounterFunction, MutationStep, Program, ReadStep, Slot};

use crate::plan::{MAX_BID_KEY_COUNT, TransactionId};

const MAX_DATABASE_COUNT: u32 = 10_000_000;
const MAX_CLIENT_COUNT: u32 = 10_000;
const MAX_COMPRESSION_RATIO: f64 = 100.0;
const MAX_TIME_S: f64 = 86_400.0;
const MAX_RATE: f64 = 1e8;
const MAX_WEIGHT: f64 = 1e15;
const MAX_ZIPF_EXPONENT: f64 = 100.0;

/// A workload file.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    #[serde(deserialize_with = "deserialize_integer")]
    pub seed: i64,
    pub warmup_s: f64,
    pub duration_s: f64,
    pub rate: f64,
    #[serde(rename = "tenant")]
    pub tenants: Vec<Tenant>,
    #[serde(rename = "phase", default)]
    pub phases: Vec<Phase>,
    #[serde(default)]
    pub client: ClientSettings,
    #[serde(default)]
    pub watch: WatchSettings,
}

/// A class of databases.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tenant {
    pub name: String,
    pub weight: f64,
    #[serde(deserialize_with = "deserialize_integer")]
    pub database_count: u32,
    pub database_zipf: f64,
    pub remote_fraction: f64,
    #[serde(deserialize_with = "deserialize_integer")]
    pub key_count: u32,
    pub key_zipf: f64,
    /// The database of size rank `r`, from 1, has `ceil(key_count / r^size_zipf)` keys.
    #[serde(default)]
    pub size_zipf: f64,
    /// The share of the databases whose size rank is their initial popularity rank.
    #[serde(default = "get_default_factor")]
    pub size_correlation: f64,
    #[serde(deserialize_with = "deserialize_bounds")]
    pub value_bytes: [u32; 2],
    /// The factor by which Zstandard compresses the values.
    #[serde(default = "get_default_factor")]
    pub compression_ratio: f64,
    #[serde(default)]
    pub preload_fraction: f64,
    #[serde(default, deserialize_with = "deserialize_integer")]
    pub initial_counter: i64,
    /// Whether values are JSON documents, which `patch` needs.
    #[serde(default)]
    pub json_values: bool,
    /// The databases' `request_retention_ms` and `feed_retention_ms`. If `None`, they keep the defaults.
    pub retention_ms: Option<NonZeroU64>,
    #[serde(rename = "transaction")]
    pub transactions: Vec<TransactionType>,
}

/// One kind of transaction of a tenant, with its operations as text.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransactionType {
    pub name: String,
    pub weight: f64,
    #[serde(default)]
    pub read: Vec<String>,
    #[serde(default)]
    pub commit: Vec<String>,
    /// Whether the commit carries the read, which then follows the bundle.
    #[serde(default)]
    pub read_in_commit: bool,
    #[serde(default = "get_default_max_attempts", deserialize_with = "deserialize_integer")]
    pub max_attempts: u32,
}

/// A change of the load that lasts until the next phase.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub start_s: f64,
    #[serde(default = "get_default_factor")]
    pub rate_multiplier: f64,
    #[serde(default)]
    pub weights: BTreeMap<String, f64>,
    #[serde(default)]
    pub reshuffle: bool,
}

/// The `[client]` table.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct ClientSettings {
    pub timeout_ms: f64,
    pub duplicate_fraction: f64,
    /// The independent clients in each region. Each generator thread has at least one in each of its regions.
    #[serde(deserialize_with = "deserialize_integer")]
    pub count: u32,
}

impl Default for ClientSettings {
    fn default() -> Self {
        Self { timeout_ms: 2000.0, duplicate_fraction: 0.0, count: 1 }
    }
}

/// The `[watch]` table.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct WatchSettings {
    #[serde(deserialize_with = "deserialize_integer")]
    pub subscriber_count: u32,
}

fn get_default_max_attempts() -> u32 {
    1
}

fn get_default_factor() -> f64 {
    1.0
}

/// Accepts `1000`, `1000.0` and `1e3` alike.
fn convert_to_integer<T: TryFrom<i64>>(value: &toml::Value) -> Result<T, String> {
    const MAX_EXACT_FLOAT: f64 = (1u64 << 53) as f64;
    let integer = match *value {
        toml::Value::Integer(integer) => integer,
        toml::Value::Float(float) if float.fract() == 0.0 && float.abs() <= MAX_EXACT_FLOAT => float as i64,
        _ => return Err(format!("the value is {value}, expected an integer")),
    };
    T::try_from(integer).map_err(|_| format!("{value} is out of range for {}", std::any::type_name::<T>()))
}

fn deserialize_integer<'de, D: Deserializer<'de>, T: TryFrom<i64>>(deserializer: D) -> Result<T, D::Error> {
    convert_to_integer(&toml::Value::deserialize(deserializer)?).map_err(D::Error::custom)
}

fn deserialize_bounds<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u32; 2], D::Error> {
    let convert = |value| convert_to_integer(value).map_err(D::Error::custom);
    match Vec::<toml::Value>::deserialize(deserializer)?.as_slice() {
        [minimum, maximum] => Ok([convert(minimum)?, convert(maximum)?]),
        values => Err(D::Error::invalid_length(values.len(), &"[minimum, maximum]")),
    }
}

fn validate_range<T: PartialOrd + Display>(field: &str, value: T, range: RangeInclusive<T>) -> Result<()> {
    ensure!(range.contains(&value), "{field} is {value}, expected {}..={}", range.start(), range.end());
    Ok(())
}

fn validate_weight_sum(field: &str, weights: impl Iterator<Item = f64>) -> Result<()> {
    ensure!(weights.sum::<f64>() > 0.0, "no {field} has a positive weight, expected at least one");
    Ok(())
}

impl Workload {
    /// Parses the text of a workload file. [`Self::validate_fields`] checks the values.
    pub fn parse_toml(text: &str) -> Result<Self> {
        Ok(toml::from_str(text)?)
    }

    /// Checks every value against its range and the protocol's limits.
    pub fn validate_fields(&self) -> Result<()> {
        validate_range("warmup_s", self.warmup_s, 0.0..=MAX_TIME_S)?;
        validate_range("duration_s", self.duration_s, 0.001..=MAX_TIME_S)?;
        validate_range("rate", self.rate, 0.001..=MAX_RATE)?;
        validate_range("client.timeout_ms", self.client.timeout_ms, 1.0..=MAX_TIME_S * 1000.0)?;
        validate_range("client.duplicate_fraction", self.client.duplicate_fraction, 0.0..=1.0)?;
        validate_range("client.count", self.client.count, 1..=MAX_CLIENT_COUNT)?;
        validate_range("watch.subscriber_count", self.watch.subscriber_count, 0..=1_000_000)?;

        let mut tenant_names = BTreeSet::new();
        for (index, tenant) in self.tenants.iter().enumerate() {
            let name = &tenant.name;
            ensure!(tenant_names.insert(name), "tenant[{index}].name {name:?} is used twice");
            tenant.validate_fields().with_context(|| format!("tenant[{index}] ({name:?})"))?;
        }
        validate_weight_sum("tenant", self.tenants.iter().map(|tenant| tenant.weight))?;
        let database_count = self.tenants.iter().map(|tenant| u64::from(tenant.database_count)).sum();
        validate_range("the sum of database_count", database_count, 1..=u64::from(MAX_DATABASE_COUNT))?;

        validate_range("the number of phases", self.phases.len(), 0..=TransactionId::MAX_PHASE_COUNT - 1)?;
        for (index, phase) in self.phases.iter().enumerate() {
            let is_repeated = self.phases[..index].iter().any(|earlier| earlier.start_s == phase.start_s);
            ensure!(!is_repeated, "phase[{index}].start_s {} is used twice", phase.start_s);
            self.validate_phase(phase).with_context(|| format!("phase[{index}]"))?;
        }
        Ok(())
    }

    fn validate_phase(&self, phase: &Phase) -> Result<()> {
        validate_range("start_s", phase.start_s, 0.0..=MAX_TIME_S)?;
        validate_range("rate_multiplier", phase.rate_multiplier, 0.0..=MAX_RATE / self.rate)?;
        for (name, &weight) in &phase.weights {
            let is_tenant = self.tenants.iter().any(|tenant| tenant.name == *name);
            ensure!(is_tenant, "weights names {name:?}, expected the name of a tenant");
            validate_range(&format!("weights.{name:?}"), weight, 0.0..=MAX_WEIGHT)?;
        }
        validate_weight_sum("tenant", self.tenants.iter().map(|tenant| phase.get_weight(tenant)))
    }
}

impl Phase {
    /// Returns the weight of `tenant` during this phase.
    pub fn get_weight(&self, tenant: &Tenant) -> f64 {
        self.weights.get(&tenant.name).copied().unwrap_or(tenant.weight)
    }
}

impl Tenant {
    fn validate_fields(&self) -> Result<()> {
        validate_range("weight", self.weight, 0.0..=MAX_WEIGHT)?;
        validate_range("database_count", self.database_count, 1..=MAX_DATABASE_COUNT)?;
        validate_range("database_zipf", self.database_zipf, 0.0..=MAX_ZIPF_EXPONENT)?;
        validate_range("remote_fraction", self.remote_fraction, 0.0..=1.0)?;
        validate_range("key_count", self.key_count, 1..=u32::MAX)?;
        validate_range("key_zipf", self.key_zipf, 0.0..=MAX_ZIPF_EXPONENT)?;
        validate_range("size_zipf", self.size_zipf, 0.0..=MAX_ZIPF_EXPONENT)?;
        validate_range("size_correlation", self.size_correlation, 0.0..=1.0)?;
        let [min_bytes, max_bytes] = self.value_bytes;
        validate_range("value_bytes[0]", min_bytes, 0..=MAX_VALUE_BYTES as u32)?;
        validate_range("value_bytes[1]", max_bytes, min_bytes..=MAX_VALUE_BYTES as u32)?;
        validate_range("compression_ratio", self.compression_ratio, 1.0..=MAX_COMPRESSION_RATIO)?;
        validate_range("preload_fraction", self.preload_fraction, 0.0..=1.0)?;
        for (index, transaction) in self.transactions.iter().enumerate() {
            self.validate_transaction(transaction)
                .with_context(|| format!("transaction[{index}] ({:?})", transaction.name))?;
        }
        validate_weight_sum("transaction", self.transactions.iter().map(|transaction| transaction.weight))
    }

    fn validate_transaction(&self, transaction: &TransactionType) -> Result<()> {
        validate_range("weight", transaction.weight, 0.0..=MAX_WEIGHT)?;
        validate_range("max_attempts", transaction.max_attempts, 1..=TransactionId::MAX_ATTEMPT_COUNT)?;
        let program = Program::parse_operations(transaction)?;
        if let Some(MutationStep::Bid { .. }) = program.mutations.first() {
            validate_range("key_count", self.key_count, 1..=MAX_BID_KEY_COUNT)?;
        }
        program.validate_limits(self.value_bytes[1])
    }
}
