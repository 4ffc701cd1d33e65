//! The translation of RocksDB's errors.

use kuroshio_storage::{ReadError, StorageError};
use rocksdb::{Error, ErrorKind};

pub(crate) fn convert_error(error: Error) -> StorageError {
    let message = format!("state store: {error}");
    match error.kind() {
        ErrorKind::Corruption => StorageError::Corruption(message),
        ErrorKind::NotSupported => StorageError::UnsupportedFormat(message),
        _ => StorageError::Io(message),
    }
}

pub(crate) fn convert_read_error(error: Error) -> ReadError {
    match error.kind() {
        ErrorKind::Incomplete => ReadError::NotCached,
        _ => convert_error(error).into(),
    }
}
