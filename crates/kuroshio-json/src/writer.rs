//! Compact JSON output, appended directly to a byte buffer. It never contains a line break.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;

use crate::MAX_SAFE_INTEGER;

/// A type that has a JSON form in replies.
pub trait ToJson {
    /// Appends the JSON text to `output`.
    fn write_json(&self, output: &mut Vec<u8>);
}

/// Returns the UTF-8 JSON text of `value`.
pub fn format_json(value: &(impl ToJson + ?Sized)) -> Vec<u8> {
    let mut output = Vec::with_capacity(256);
    value.write_json(&mut output);
    output
}

/// Returns the `serde` form of `value`, with every integer beyond 2^53 - 1 as a decimal string.
pub fn convert_to_exact_json(value: &impl serde::Serialize) -> serde_json::Value {
    let mut document = serde_json::to_value(value).expect("every map key is a string or an integer");
    quote_large_integers(&mut document);
    document
}

fn quote_large_integers(document: &mut serde_json::Value) {
    use serde_json::Value::{Array, Number, Object};
    match document {
        Array(elements) => elements.iter_mut().for_each(quote_large_integers),
        Object(fields) => fields.values_mut().for_each(quote_large_integers),
        Number(number) if number.as_i128().is_some_and(|integer| integer.abs() > MAX_SAFE_INTEGER.into()) => {
            *document = number.to_string().into();
        }
        _ => {}
    }
}

/// Appends the fields of one object.
pub struct ObjectWriter<'a> {
    output: &'a mut Vec<u8>,
    is_empty: bool,
}

/// Appends an object with the fields that `write_fields` adds.
pub fn write_object(output: &mut Vec<u8>, write_fields: impl FnOnce(&mut ObjectWriter)) {
    write_fields(&mut ObjectWriter::begin_object(output));
    output.push(b'}');
}

/// Appends an array with one call of `write_element` for each of `elements`.
pub fn write_array<T>(
    output: &mut Vec<u8>,
    elements: impl IntoIterator<Item = T>,
    mut write_element: impl FnMut(T, &mut Vec<u8>),
) {
    output.push(b'[');
    for (index, element) in elements.into_iter().enumerate() {
        if index > 0 {
            output.push(b',');
        }
        write_element(element, output);
    }
    output.push(b']');
}

impl<'a> ObjectWriter<'a> {
    /// The caller appends the closing brace.
    pub(crate) fn begin_object(output: &'a mut Vec<u8>) -> Self {
        output.push(b'{');
        Self { output, is_empty: true }
    }

    /// Appends `name`, which needs no escaping, and returns the buffer to which the caller appends the value.
    pub fn begin_field(&mut self, name: &'static str) -> &mut Vec<u8> {
        self.output.extend_from_slice(if self.is_empty { b"\"" } else { b",\"" });
        self.is_empty = false;
        self.output.extend_from_slice(name.as_bytes());
        self.output.extend_from_slice(b"\":");
        self.output
    }

    /// Appends a field.
    pub fn add_field(&mut self, name: &'static str, value: &(impl ToJson + ?Sized)) {
        value.write_json(self.begin_field(name));
    }

    /// Appends a field unless `value` is `None`.
    pub fn add_optional_field(&mut self, name: &'static str, value: &Option<impl ToJson>) {
        if let Some(value) = value {
            self.add_field(name, value);
        }
    }

    /// Appends a field in the form that `serde` gives `value`.
    pub fn add_serialized_field(&mut self, name: &'static str, value: &impl serde::Serialize) {
        write_serialized(value, self.begin_field(name));
    }
}

pub(crate) fn write_serialized(value: &(impl serde::Serialize + ?Sized), output: &mut Vec<u8>) {
    serde_json::to_writer(output, value).expect("writing to a Vec cannot fail");
}

/// Bytes that are written as a Base64 string.
pub(crate) struct Base64<'a>(pub &'a [u8]);

impl ToJson for Base64<'_> {
    fn write_json(&self, output: &mut Vec<u8>) {
        output.push(b'"');
        let start = output.len();
        output.resize(start + self.0.len().div_ceil(3) * 4, 0);
        STANDARD.encode_slice(self.0, &mut output[start..]).expect("output has the encoded length");
        output.push(b'"');
    }
}

macro_rules! implement_with_serde {
    ($($source:ty),*) => {$(
        impl ToJson for $source {
            fn write_json(&self, output: &mut Vec<u8>) {
                write_serialized(self, output);
            }
        }
    )*};
}

implement_with_serde!(bool, u32, str, String);

/// A sequence number or setting beyond 2^53 - 1 is a decimal string.
impl ToJson for u64 {
    fn write_json(&self, output: &mut Vec<u8>) {
        if *self <= MAX_SAFE_INTEGER {
            write_serialized(self, output);
        } else {
            self.to_string().write_json(output);
        }
    }
}

/// A counter beyond 2^53 - 1 is a decimal string.
impl ToJson for i64 {
    fn write_json(&self, output: &mut Vec<u8>) {
        if self.unsigned_abs() <= MAX_SAFE_INTEGER {
            write_serialized(self, output);
        } else {
            self.to_string().write_json(output);
        }
    }
}

impl<T: ToJson> ToJson for Option<T> {
    fn write_json(&self, output: &mut Vec<u8>) {
        match self {
            Some(value) => value.write_json(output),
            None => output.extend_from_slice(b"null"),
        }
    }
}

impl<T: ToJson> ToJson for Vec<T> {
    fn write_json(&self, output: &mut Vec<u8>) {
        write_array(output, self, T::write_json);
    }
}
