//! Reading and durably writing the small files that configure a node.

use std::fs;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use kuroshio_storage::sync_directory;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use kuroshio_storage::create_directory;

/// The format version of `spec.json` and `founding.json`.
const JSON_FORMAT_VERSION: u64 = 1;
const VERSION_FIELD: &str = "format_version";

/// Replaces the file at `path` atomically and durably. Only its owner can read it.
pub fn write_private_file(path: &Path, content: &[u8]) -> Result<()> {
    let write_file = || -> std::io::Result<()> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().unwrap_or(&path);
        create_directory(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        sync_directory(directory)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Writes `value` as JSON with [`write_private_file`].
pub fn write_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    write_private_file(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
}

/// Writes the struct `value` as JSON, with the field `format_version`.
pub fn write_versioned_file(path: &Path, value: &impl Serialize) -> Result<()> {
    let mut json = serde_json::to_value(value)?;
    json[VERSION_FIELD] = JSON_FORMAT_VERSION.into();
    write_json_file(path, &json)
}

/// Reads the output of [`write_versioned_file`]. It checks the version before it interprets any other field.
pub fn read_versioned_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_versioned_file(path, &read_text_file(path)?)
}

pub(crate) fn parse_versioned_file<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T> {
    let mut fields: serde_json::Map<_, _> = parse_json_file(path, text)?;
    let version = fields.remove(VERSION_FIELD).unwrap_or_default();
    ensure!(
        version == JSON_FORMAT_VERSION,
        "{} has {VERSION_FIELD} {version}, expected {JSON_FORMAT_VERSION}",
        path.display()
    );
    serde_json::from_value(fields.into()).with_context(|| format!("{} is invalid", path.display()))
}

/// Reads a text file.
fn read_text_file(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Reads a PEM file, in the form of [`normalize_pem`].
pub fn read_pem_file(path: &Path) -> Result<String> {
    read_text_file(path).map(|text| normalize_pem(&text))
}

/// Returns `text` in the form that `init` writes, so that its hash does not depend on an editor. A parser would skip a
/// section after a byte-order mark, which a chain of concatenated files has in several lines.
pub(crate) fn normalize_pem(text: &str) -> String {
    let lines = text.lines().map(|line| line.trim_start_matches('\u{feff}').trim());
    lines.filter(|line| !line.is_empty()).flat_map(|line| [line, "\n"]).collect()
}

/// Reads a JSON file.
pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_json_file(path, &read_text_file(path)?)
}

fn parse_json_file<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T> {
    serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .with_context(|| format!("{} is invalid", path.display()))
}

/// Reads a TOML file. An error names the field and shows its line.
pub fn read_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    parse_toml_file(path, &read_text_file(path)?)
}

pub(crate) fn parse_toml_file<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T> {
    toml::from_str(text).with_context(|| format!("{} is invalid", path.display()))
}
