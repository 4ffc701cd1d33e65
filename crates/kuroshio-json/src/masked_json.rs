//! Lets `serde_json` borrow any valid document as a `RawValue`.
//!
//! It otherwise refuses an object whose first field is `$serde_json::private::RawValue`, in any spelling.

use std::borrow::Cow;

/// Each spelling of `$`, and its replacement.
const MASKS: [(&str, &str); 2] = [("$", "#"), (r"\u0024", r"\u0023")];

/// A JSON text with `#` in place of each `$`, so that its syntax and offsets are those of the original.
pub struct MaskedJson<'a> {
    original: &'a str,
    masked: Cow<'a, str>,
}

impl<'a> MaskedJson<'a> {
    /// Copies `original` only if it has a `$`.
    pub fn new(original: &'a str) -> Self {
        let mut masked = Cow::Borrowed(original);
        for (spelling, replacement) in MASKS {
            if masked.contains(spelling) {
                masked = masked.replace(spelling, replacement).into();
            }
        }
        Self { original, masked }
    }

    pub(crate) fn needs_copy(original: &str) -> bool {
        MASKS.iter().any(|(spelling, _)| original.contains(spelling))
    }

    /// Returns the text to parse.
    pub fn get_text(&self) -> &str {
        &self.masked
    }

    /// Returns the original of `slice`, which must borrow from [`Self::get_text`].
    pub fn get_original(&self, slice: &str) -> &'a str {
        &self.original[slice.as_ptr().addr() - self.masked.as_ptr().addr()..][..slice.len()]
    }
}
