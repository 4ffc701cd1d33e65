//! Standard output. Every line passes [`escape_text`], so stored text cannot control a terminal.

use std::fmt::Write as _;
use std::io::Write;

use anyhow::Result;
use chrono::{DateTime, SecondsFormat};
use comfy_table::{Table, presets};
use kuroshio_json::{ToJson, convert_to_exact_json, format_json};
use serde_json::Value as Json;

#[derive(Debug, thiserror::Error)]
#[error("cannot write to standard output: {0}")]
pub struct OutputError(pub std::io::Error);

/// Writes control, line-separator and bidirectional formatting characters as `\uXXXX`. Compact JSON has them only
/// in strings, so its meaning does not change.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        let is_formatting = matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if character.is_control() || is_formatting {
            write!(escaped, "\\u{:04x}", u32::from(character)).expect("writing to a String cannot fail");
        } else {
            escaped.push(character);
        }
    }
    escaped
}

pub fn format_text(value: &impl ToJson) -> String {
    String::from_utf8_lossy(&format_json(value)).into_owned()
}

pub fn format_time(time_ms: u64) -> String {
    let time = time_ms.try_into().ok().and_then(DateTime::from_timestamp_millis);
    time.map_or_else(|| format!("{time_ms} ms"), |time| time.to_rfc3339_opts(SecondsFormat::Millis, true))
}

pub fn print_lines(lines: impl IntoIterator<Item = impl AsRef<str>>) -> Result<()> {
    let text: String = lines.into_iter().map(|line| escape_text(line.as_ref()) + "\n").collect();
    Ok(std::io::stdout().write_all(text.as_bytes()).map_err(OutputError)?)
}

/// Prints aligned columns. The last is not padded, so one long value does not widen every line.
pub fn print_table(rows: impl IntoIterator<Item = Vec<String>>) -> Result<()> {
    let (mut table, mut last_cells) = (Table::new(), Vec::new());
    for mut row in rows {
        last_cells.push(row.pop().unwrap_or_default());
        table.add_row(row.iter().map(|cell| escape_text(cell)));
    }
    table.load_preset(presets::NOTHING).column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    print_lines(table.lines().zip(last_cells).map(|(line, cell)| line + &cell))
}

fn format_cell(field: &str, value: &Json) -> String {
    match value {
        Json::Null => "-".to_owned(),
        Json::String(text) => text.clone(),
        Json::Array(elements) => {
            elements.iter().map(|element| format_cell(field, element)).collect::<Vec<_>>().join(", ")
        }
        _ => match value.as_u64() {
            Some(time_ms) if field.ends_with("_at_ms") || field.ends_with("time_ms") => format_time(time_ms),
            _ => value.to_string(),
        },
    }
}

/// The fields of one result, in the order of their display.
pub type Record = Vec<(&'static str, Json)>;

fn format_record(record: &Record) -> String {
    convert_to_exact_json(&Json::from_iter(record.iter().cloned())).to_string()
}

/// Prints one field per line, or one JSON object.
pub fn print_record(record: &Record, is_json: bool) -> Result<()> {
    if is_json {
        return print_lines([format_record(record)]);
    }
    print_table(record.iter().map(|(field, value)| vec![field.to_string(), format_cell(field, value)]))
}

/// Prints a table of the `fields` of each record, or all fields as one JSON object per line.
pub fn print_records(records: &[Record], fields: &[&str], is_json: bool) -> Result<()> {
    if is_json {
        return print_lines(records.iter().map(format_record));
    }
    let build_row = |record: &Record| {
        let shown_fields = record.iter().filter(|(field, _)| fields.contains(field));
        shown_fields.map(|(field, value)| format_cell(field, value)).collect()
    };
    let headings = fields.iter().map(|field| field.to_uppercase()).collect();
    print_table([headings].into_iter().chain(records.iter().map(build_row)))
}
