//! The translation of RocksDB's errors.

use kuroshio_storage::{ReadError, StorageError};
use rocksdb::{Error, ErrorKind};

/// RocksDB's messages for content that it does not know. Each follows a successful check of the content's checksum.
const UNKNOWN_FORMAT_MESSAGES: [&str; 8] = [
    "VersionEdit: unknown tag",
    "custom field not supported",
    "unknown record type",
    "Unrecognized compression_name",
    "Unrecognized index type",
    "Unknown Footer version",
    "Column families not opened",
    "does not match existing comparator",
];

pub(crate) fn convert_error(error: Error) -> StorageError {
    classify_error(error.kind(), format!("state store: {error}"))
}

/// RocksDB's `Corruption` also covers newer formats and failed system calls, which must not discard the data.
fn classify_error(kind: ErrorKind, message: String) -> StorageError {
    let is_access_error = message.contains("IO error") && !message.contains("No such file or directory");
    // Opening the store finds a missing table file, but only a read finds a missing blob file.
    let is_blob_file_missing = message.contains(".blob: No such file or directory");
    if kind == ErrorKind::NotSupported || UNKNOWN_FORMAT_MESSAGES.iter().any(|text| message.contains(text)) {
        StorageError::UnsupportedFormat(message)
    } else if (kind == ErrorKind::Corruption && !is_access_error) || is_blob_file_missing {
        StorageError::Corruption(message)
    } else {
        StorageError::Io(message)
    }
}

pub(crate) fn convert_read_error(error: Error) -> ReadError {
    match error.kind() {
        ErrorKind::Incomplete => ReadError::NotCached,
        _ => convert_error(error).into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_system_call_is_corruption_only_if_the_file_is_missing() {
        let classify_cause = |cause: &str| {
            classify_error(
                ErrorKind::Corruption,
                format!("Corruption: IO error: while open 000012.sst: {cause}"),
            )
        };
        for cause in ["Permission denied", "Too many open files", "Input/output error"] {
            assert!(matches!(classify_cause(cause), StorageError::Io(_)), "{cause}");
        }
        assert!(matches!(classify_cause("No such file or directory"), StorageError::Corruption(_)));
    }
}
