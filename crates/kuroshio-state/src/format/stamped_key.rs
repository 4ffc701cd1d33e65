//! Keys that end with a versionstamp, and the proof that one has no row yet.
//!
//! A key with the versionstamp of a later bundle has a row only if a bundle has written it in advance, by name or as the
//! destination of a pop. The descriptor holds the range of the sequence numbers in such keys. Outside of it, a push needs
//! no store read.

use kuroshio_proto::{Key, KeyPart, Versionstamp};
use serde::{Deserialize, Serialize};

/// The bytes that begin and end a string part.
const STRING_TAG: u8 = 2;
const STRING_TERMINATOR: u8 = 0;
const SEQUENCE_DIGIT_COUNT: usize = 16;
/// The hex digits of a versionstamp, without and with a mutation's index.
const DIGIT_COUNTS: [usize; 2] = [20, 24];

pub fn build_stamped_key(prefix: &Key, versionstamp: Versionstamp, mutation_index: Option<usize>) -> Key {
    let text = match mutation_index {
        Some(index) => format!("{versionstamp}{index:04x}"),
        None => versionstamp.to_string(),
    };
    prefix.append_bytes(&Key::from_parts(&[KeyPart::String(text)]))
}

/// Returns the only sequence number for which [`build_stamped_key`] could return `key`, if it is above `sequence`.
fn parse_later_sequence(key: &[u8], sequence: u64) -> Option<u64> {
    let text = key.strip_suffix(&[STRING_TERMINATOR])?;
    let parse_digits = |digit_count: usize| {
        let digits = text[text.len().checked_sub(digit_count + 1)?..].strip_prefix(&[STRING_TAG])?;
        u64::from_str_radix(str::from_utf8(&digits[..SEQUENCE_DIGIT_COUNT]).ok()?, 16).ok()
    };
    DIGIT_COUNTS.into_iter().find_map(parse_digits).filter(|&stamped_sequence| stamped_sequence > sequence)
}

/// Inclusive bounds of the sequence numbers that are not reached yet and occur in written keys.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PresetSequences(Option<(u64, u64)>);

impl PresetSequences {
    /// For rows whose writes were not recorded.
    pub const UNKNOWN: Self = Self(Some((0, u64::MAX)));

    /// Records that bundle `sequence` gave `key` a row.
    pub fn record_write(&mut self, key: &[u8], sequence: u64) {
        if let Some(preset) = parse_later_sequence(key, sequence) {
            let (min, max) = self.0.filter(|&(_, max)| max > sequence).unwrap_or((preset, preset));
            self.0 = Some((min.min(preset), max.max(preset)));
        }
    }

    /// Returns whether `key` cannot have a row after bundle `sequence`, whose writes are the last recorded ones.
    pub fn proves_absence(&self, key: &[u8], sequence: u64) -> bool {
        parse_later_sequence(key, sequence)
            .is_some_and(|later| self.0.is_none_or(|(min, max)| !(min..=max).contains(&later)))
    }
}
