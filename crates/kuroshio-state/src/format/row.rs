//! A row: the value and metadata of one key.

use bytes::Bytes;
use kuroshio_proto::{Entry, Key, Value, Versionstamp, codec};
use kuroshio_storage::{ReadError, StorageError};

use super::Reader;
use super::buffers::MARKER;
use super::layout::{Section, StoreView};

/// The size that a row adds to its key and value in the size quota.
const ROW_OVERHEAD_BYTES: usize = 16;
/// A value of at most this size, and so every counter, is never omitted.
const SMALL_VALUE_BYTES: usize = 64;

/// The value of a row, or only its size.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RowValue {
    Loaded(Value),
    /// A stored value that is not a counter and was left out to save memory.
    Omitted {
        size_bytes: usize,
    },
}

/// A row stays in the store after its deadline, until a sequenced write removes or replaces it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Row {
    pub value: RowValue,
    pub versionstamp: Versionstamp,
    pub expires_at_ms: Option<u64>,
}

impl Row {
    pub fn is_live_at(&self, time_ms: u64) -> bool {
        self.expires_at_ms.is_none_or(|deadline_ms| deadline_ms > time_ms)
    }

    pub fn get_value(&self) -> Option<&Value> {
        match &self.value {
            RowValue::Loaded(value) => Some(value),
            RowValue::Omitted { .. } => None,
        }
    }

    pub fn is_omitted(&self) -> bool {
        matches!(self.value, RowValue::Omitted { .. })
    }

    /// Omits the value if it is large, and then returns the complete row.
    pub fn omit_large_value(&mut self) -> Option<Self> {
        let size_bytes = self.get_value_bytes();
        (size_bytes > SMALL_VALUE_BYTES).then(|| Self {
            value: std::mem::replace(&mut self.value, RowValue::Omitted { size_bytes }),
            ..*self
        })
    }

    pub fn get_value_bytes(&self) -> usize {
        match &self.value {
            RowValue::Loaded(value) => value.get_size_bytes(),
            RowValue::Omitted { size_bytes } => *size_bytes,
        }
    }

    /// Returns the size that the row counts toward the size quota.
    pub fn get_quota_bytes(&self, key: &[u8]) -> usize {
        ROW_OVERHEAD_BYTES + key.len() + self.get_value_bytes()
    }

    /// Returns `None` if the value is omitted.
    pub fn to_entry(&self, key: &Key) -> Option<Entry> {
        Some(Entry {
            value: self.get_value()?.clone(),
            key: key.clone(),
            versionstamp: self.versionstamp,
            expires_at_ms: self.expires_at_ms,
        })
    }

    /// Copies the value, so that the row does not retain the request of which the value is a slice.
    pub fn detach_value(&mut self) {
        if let RowValue::Loaded(
            Value::Bytes(bytes) | Value::String(bytes) | Value::Json(bytes) | Value::V8(bytes),
        ) = &mut self.value
        {
            *bytes = Bytes::copy_from_slice(bytes);
        }
    }

    /// Returns the value if it owns memory.
    pub fn into_allocated_value(self) -> Option<Value> {
        match self.value {
            RowValue::Loaded(Value::Int(_)) | RowValue::Omitted { .. } => None,
            RowValue::Loaded(value) => Some(value),
        }
    }

    fn get_record_fields(&self) -> (Versionstamp, Option<u64>, &Value) {
        (self.versionstamp, self.expires_at_ms, self.get_value().expect("a written row has its value"))
    }

    pub fn encode_into(&self, output: &mut Vec<u8>) {
        codec::encode_into(&self.get_record_fields(), output);
    }

    pub fn measure_record(&self) -> usize {
        codec::measure_encoding(&self.get_record_fields())
    }

    pub fn decode_record(record: &[u8]) -> Result<Self, StorageError> {
        let (versionstamp, expires_at_ms, value) = Reader(record).read_value()?;
        Ok(Self { value: RowValue::Loaded(value), versionstamp, expires_at_ms })
    }

    /// A malformed record has no deadline, so that its reader reports the error. A marker has always expired, so that the
    /// store skips runs of them.
    pub fn decode_deadline_ms(record: &[u8]) -> Option<u64> {
        if record == MARKER {
            return Some(0);
        }
        Reader(record).read_value::<(Versionstamp, Option<u64>)>().ok()?.1
    }

    pub fn load_record(view: StoreView<'_>, key: &[u8]) -> Result<Option<Self>, ReadError> {
        let Some(record) = view.get_record(Section::Rows, key)? else { return Ok(None) };
        // A slice of a shared record could retain a whole log entry.
        if record.is_unique()
            && let Ok((versionstamp, expires_at_ms, value)) = codec::decode_shared(&record)
        {
            return Ok(Some(Self { value: RowValue::Loaded(value), versionstamp, expires_at_ms }));
        }
        Ok(Some(Self::decode_record(&record)?))
    }
}

impl From<&Entry> for Row {
    fn from(entry: &Entry) -> Self {
        let value = RowValue::Loaded(entry.value.clone());
        Self { value, versionstamp: entry.versionstamp, expires_at_ms: entry.expires_at_ms }
    }
}

/// A key with its new row, or with `None` for a removal.
pub type RowWrite = (Key, Option<Row>);
