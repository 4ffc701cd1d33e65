//! The content of a tenant's values, as a pure function of a 64-bit value seed.
//!
//! With a `compression_ratio` above 1, a value is a game document: a unique id, and a list of items with field names,
//! numbers and random ids. One parameter, the entropy of an item, sets how well documents compress. Its relation to the
//! ratio depends on `value_bytes`, so a bisection finds it by compressing a sample.

use std::io::Write;

use anyhow::{Result, ensure};
use kuroshio_proto::Value;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore};

use super::{RandomStream, derive_random};
use crate::workload::Tenant;

/// `compression_ratio` is defined for Zstandard at this level, in blocks of this size.
const COMPRESSION_LEVEL: i32 = 3;
const COMPRESSION_BLOCK_BYTES: usize = 16 << 10;
const MAX_RATIO_ERROR: f64 = 0.07;
const CALIBRATION_BYTES: usize = 1 << 20;
const CALIBRATION_STEP_COUNT: usize = 12;
/// The bounds of the mean length of an item's random id.
const ID_LENGTH_BOUNDS: [f64; 2] = [1.0 / 64.0, 4096.0];
/// An item has a shorter mean id by leaving some items at their defaults.
const MIN_ID_LENGTH: f64 = 8.0;
/// Text ids have 6 bits per byte, so documents that compress less than this need binary ones.
const MIN_TEXT_RATIO: f64 = 1.5;

const ID_ALPHABET: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
const DOCUMENT_START: &[u8] = br#"{"_id":""#;
const DOCUMENT_ID_LENGTH: usize = 11;
/// The size of a document without items.
const MIN_JSON_BYTES: usize = 42;
/// The text of an item before and after its number. The fields are sorted, as those of a patched document are.
const ITEM_TEMPLATES: [(&str, &str); 4] = [
    (r#"{"durability":"#, r#","kind":"iron_sword","rarity":"common","uid":""#),
    (r#"{"count":"#, r#","kind":"health_potion","stackable":true,"uid":""#),
    (r#"{"kind":"quest","progress":"#, r#","state":"active","uid":""#),
    (r#"{"kind":"companion","level":"#, r#","skin":"default","uid":""#),
];

/// Builds the values of one tenant.
#[derive(Debug, Clone)]
pub struct ValueGenerator {
    seed: i64,
    value_bytes: [u32; 2],
    is_json: bool,
    /// The mean length of an item's random id. `None` if the tenant has no `compression_ratio`.
    mean_id_length: Option<f64>,
    has_binary_ids: bool,
}

impl ValueGenerator {
    /// Fails if no documents of the tenant's `value_bytes` have its `compression_ratio`.
    pub fn new(seed: i64, tenant: &Tenant) -> Result<Self> {
        let expected_ratio = tenant.compression_ratio;
        let mut generator = Self {
            seed,
            value_bytes: tenant.value_bytes,
            is_json: tenant.json_values,
            mean_id_length: None,
            has_binary_ids: !tenant.json_values && expected_ratio < MIN_TEXT_RATIO,
        };
        if expected_ratio == 1.0 {
            return Ok(generator);
        }
        let [mut lower_length, mut upper_length] = ID_LENGTH_BOUNDS;
        let mut ratio = 1.0;
        for _ in 0..CALIBRATION_STEP_COUNT {
            let length = (lower_length * upper_length).sqrt();
            generator.mean_id_length = Some(length);
            ratio = generator.measure_compression_ratio(0)?;
            *(if ratio > expected_ratio { &mut lower_length } else { &mut upper_length }) = length;
        }
        ensure!(
            (ratio / expected_ratio - 1.0).abs() <= MAX_RATIO_ERROR,
            "compression_ratio is {expected_ratio}, but the nearest ratio of distinct values with value_bytes {:?} is {ratio:.1}",
            tenant.value_bytes
        );
        Ok(generator)
    }

    /// Compresses the values from `first_value_seed` on.
    fn measure_compression_ratio(&self, first_value_seed: u64) -> Result<f64> {
        let mut sample = Vec::new();
        for value_seed in (first_value_seed..).take(CALIBRATION_BYTES / 16) {
            sample.extend(self.build_bytes(value_seed, 0));
            if sample.len() >= CALIBRATION_BYTES {
                break;
            }
        }
        let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
        let mut compressed_bytes = 0;
        for block in sample.chunks(COMPRESSION_BLOCK_BYTES) {
            compressed_bytes += compressor.compress(block)?.len();
        }
        Ok(sample.len() as f64 / compressed_bytes.max(1) as f64)
    }

    /// Returns the expected length of a value.
    pub fn get_mean_bytes(&self) -> f64 {
        let [min_bytes, max_bytes] = self.value_bytes.map(f64::from);
        let (lower_bound, upper_bound) = (min_bytes.max(0.5), max_bytes + 1.0);
        ((upper_bound - lower_bound) / (upper_bound / lower_bound).ln() - 0.5).clamp(min_bytes, max_bytes)
    }

    /// Returns the value with `value_seed`, after `patch_count` patches. Its length is log-uniform.
    pub fn build_value(&self, value_seed: u64, patch_count: u32) -> Value {
        let bytes = self.build_bytes(value_seed, patch_count);
        if self.is_json {
            Value::Json(String::from_utf8(bytes).expect("a JSON document has no binary ids").into())
        } else {
            Value::Bytes(bytes.into())
        }
    }

    fn build_bytes(&self, value_seed: u64, patch_count: u32) -> Vec<u8> {
        let mut random = derive_random(self.seed, RandomStream::Values, value_seed);
        let [min_bytes, max_bytes] = self.value_bytes;
        let mut size_bytes = min_bytes;
        if min_bytes < max_bytes {
            let lower_bound = f64::from(min_bytes).max(0.5);
            let ratio = f64::from(max_bytes + 1) / lower_bound;
            size_bytes = ((lower_bound * ratio.powf(random.random())) as u32).min(max_bytes);
        }
        let size_bytes = size_bytes as usize;
        match self.mean_id_length {
            Some(length) => self.build_game_document(&mut random, size_bytes, patch_count, length),
            None if self.is_json => build_flat_document(&mut random, size_bytes, patch_count),
            None => {
                let mut bytes = vec![0; size_bytes];
                random.fill_bytes(&mut bytes);
                bytes
            }
        }
    }

    /// A JSON value ends with its last whole item. Other values are truncated to exactly `size_bytes`.
    fn build_game_document(
        &self,
        random: &mut SmallRng,
        size_bytes: usize,
        patch_count: u32,
        mean_id_length: f64,
    ) -> Vec<u8> {
        const MAX_ITEM_TEXT_BYTES: usize = 96;
        const DOCUMENT_END: &[u8] = b"]}";
        let mut bytes = Vec::with_capacity(size_bytes + MAX_ITEM_TEXT_BYTES);
        if self.is_json || size_bytes >= DOCUMENT_START.len() + DOCUMENT_ID_LENGTH {
            bytes.extend(DOCUMENT_START);
        }
        // A document that is too small for an item has all its entropy in this id.
        let extra_length = (mean_id_length / 2.0 + random.random::<f64>()) as usize;
        let max_extra_length = size_bytes.saturating_sub(if self.is_json { MIN_JSON_BYTES } else { 0 });
        self.append_id(&mut bytes, random, DOCUMENT_ID_LENGTH + extra_length.min(max_extra_length));
        bytes.extend(br#"","count":"#);
        // A patch must not change the items, so the sizes below count one digit.
        let count_index = bytes.len();
        bytes.extend(br#"0,"items":["#);
        let mut separator = "";
        let mut template_index = 0;
        while bytes.len() < size_bytes {
            let item_start = bytes.len();
            let draw = random.next_u64();
            let fraction = f64::from(draw as u32) / (f64::from(u32::MAX) + 1.0);
            let (number, id_length) = if fraction * MIN_ID_LENGTH < mean_id_length {
                template_index = (draw >> 32) as u8 as usize;
                ((draw >> 40) % 90 + 10, (mean_id_length.max(MIN_ID_LENGTH) + fraction) as usize)
            } else {
                template_index += 1;
                (10, 0)
            };
            let (start_text, end_text) = ITEM_TEMPLATES[template_index % ITEM_TEMPLATES.len()];
            bytes.extend(separator.as_bytes());
            bytes.extend(start_text.as_bytes());
            bytes.extend([number / 10, number % 10].map(|digit| b'0' + digit as u8));
            bytes.extend(end_text.as_bytes());
            let end_bytes = if self.is_json { 2 + DOCUMENT_END.len() } else { 0 };
            let free_bytes = size_bytes.checked_sub(bytes.len() + end_bytes);
            if self.is_json && free_bytes.is_none() {
                bytes.truncate(item_start);
                break;
            }
            self.append_id(&mut bytes, random, id_length.min(free_bytes.unwrap_or(0)));
            bytes.extend(br#""}"#);
            separator = ",";
        }
        if self.is_json {
            bytes.extend(DOCUMENT_END);
            bytes.splice(count_index..=count_index, patch_count.to_string().into_bytes());
        } else {
            bytes.truncate(size_bytes);
        }
        bytes
    }

    fn append_id(&self, bytes: &mut Vec<u8>, random: &mut SmallRng, length: usize) {
        let end = bytes.len() + length;
        while bytes.len() < end {
            let word = random.next_u64().to_le_bytes();
            bytes.extend(if self.has_binary_ids {
                word
            } else {
                word.map(|byte| ID_ALPHABET[usize::from(byte % 64)])
            });
        }
        bytes.truncate(end);
    }
}

/// Returns an object of about `size_bytes`, with the field `count` and random text fields.
fn build_flat_document(random: &mut SmallRng, size_bytes: usize, patch_count: u32) -> Vec<u8> {
    const FIELD_BYTES: usize = 27;
    let mut bytes = format!(r#"{{"count":{patch_count}"#).into_bytes();
    for index in 1..size_bytes / FIELD_BYTES {
        write!(bytes, r#","f{index:04}":"{:016x}""#, random.next_u64())
            .expect("writing to a Vec cannot fail");
    }
    bytes.push(b'}');
    bytes
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::tests::EVERY_OPERATION;
    use crate::workload::Workload;

    fn create_generator(
        value_bytes: [u32; 2],
        compression_ratio: f64,
        json_values: bool,
    ) -> Result<ValueGenerator> {
        let tenant = Workload::parse_toml(EVERY_OPERATION)?.tenants.remove(0);
        ValueGenerator::new(1, &Tenant { value_bytes, compression_ratio, json_values, ..tenant })
    }

    #[test]
    fn values_outside_the_calibration_sample_have_the_ratio_and_are_distinct() {
        for (value_bytes, expected_ratio, is_json) in [
            ([256, 8192], 1.0, false),
            ([256, 8192], 1.2, false),
            ([256, 8192], 3.0, false),
            ([256, 8192], 12.0, false),
            ([8, 128], 2.0, false),
            ([32, 128], 4.0, false),
            ([65_536, 262_144], 5.0, false),
            ([100, 4000], 1.6, true),
            ([100, 4000], 6.0, true),
        ] {
            let generator = create_generator(value_bytes, expected_ratio, is_json).unwrap();
            let ratio = generator.measure_compression_ratio(1 << 40).unwrap();
            assert!(
                (ratio / expected_ratio - 1.0).abs() < 0.1,
                "ratio is {ratio}, expected {expected_ratio}"
            );
            let values: Vec<_> = (0..200).map(|value_seed| generator.build_bytes(value_seed, 0)).collect();
            assert!(values.iter().all_unique());
            let min_bytes = if is_json { 0 } else { value_bytes[0] };
            assert!(values.iter().all(|value| (min_bytes..=value_bytes[1]).contains(&(value.len() as u32))));
        }
    }

    #[test]
    fn a_patch_changes_only_the_count_of_a_document() {
        let generator = create_generator([10, 1000], 3.0, true).unwrap();
        for value_seed in 0..200 {
            let mut document: serde_json::Value =
                serde_json::from_slice(&generator.build_bytes(value_seed, 0)).unwrap();
            document["count"] = 123.into();
            assert_eq!(serde_json::to_vec(&document).unwrap(), generator.build_bytes(value_seed, 123));
        }
    }

    #[test]
    fn refuses_a_ratio_that_distinct_values_cannot_have() {
        let error = create_generator([8, 16], 3.0, false).unwrap_err().to_string();
        assert!(error.contains("compression_ratio is 3, but the nearest ratio"), "{error}");
    }
}
