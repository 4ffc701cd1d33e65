//! Reads the SQLite file of `Deno.openKv(path)` or `denokv`, from one read transaction.

use std::path::Path;

use anyhow::{Result, ensure};
use kuroshio_proto::{Entry, Key, KeyRange, Versionstamp};
use rusqlite::{Connection, OpenFlags};

use super::decode_value;

const PAGE_QUERY: &str =
    "select k, v, v_encoding, version, expiration_ms from kv where k >= ?1 and k < ?2 order by k limit 10000";
const MESSAGE_COUNT_QUERY: &str =
    "select (select count(*) from queue) + (select count(*) from queue_running)";
const PAGE_BYTES: usize = 4 << 20;

pub(super) struct SqliteSource(Connection);

impl SqliteSource {
    pub fn open(path: &Path) -> Result<Self> {
        ensure!(!path.is_dir(), "{} is a directory, expected a SQLite file", path.display());
        let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
        connection.execute_batch("begin")?;
        connection.prepare(PAGE_QUERY)?;
        Ok(Self(connection))
    }

    /// Counts the messages of `enqueue` that no handler has finished.
    pub fn count_queued_messages(&self) -> Result<i64> {
        Ok(self.0.query_row(MESSAGE_COUNT_QUERY, [], |row| row.get(0))?)
    }

    /// Returns the first entries of `range`, and none only if it is empty.
    pub fn read_entries(&self, range: &KeyRange) -> Result<Vec<Entry>> {
        let mut statement = self.0.prepare(PAGE_QUERY)?;
        let mut rows = statement.query([&range.start[..], &range.end[..]])?;
        let (mut entries, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < PAGE_BYTES
            && let Some(row) = rows.next()?
        {
            let entry = Entry {
                key: Key(row.get::<_, Vec<u8>>(0)?.into()),
                value: decode_value(row.get(1)?, row.get(2)?)?,
                versionstamp: Versionstamp { sequence: row.get::<_, i64>(3)?.try_into()?, term: 0 },
                // -1 means no expiry.
                expires_at_ms: row.get::<_, i64>(4)?.try_into().ok(),
            };
            size_bytes += entry.key.len() + entry.value.get_size_bytes();
            entries.push(entry);
        }
        Ok(entries)
    }
}
