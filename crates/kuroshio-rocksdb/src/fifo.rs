//! The alternative to history segments: RocksDB holds the records, and drops whole files by age.
//!
//! It is unsafe unless the age exceeds every database's retention and the lead of every request id, so it exists only to
//! be measured. `journal/history-segments.md` has the comparison.

use std::sync::LazyLock;

use rocksdb::{DBCompactionStyle, FifoCompactOptions, Options};

/// The age at which a file is dropped, if `KUROSHIO_FIFO_HISTORY_TTL_S` selects this alternative.
pub static FIFO_HISTORY_TTL_S: LazyLock<Option<u64>> =
    LazyLock::new(|| std::env::var("KUROSHIO_FIFO_HISTORY_TTL_S").ok()?.parse().ok());

pub(crate) fn select_fifo_compaction(options: &mut Options, ttl_s: u64) -> Result<Options, rocksdb::Error> {
    let mut fifo_options = FifoCompactOptions::default();
    fifo_options.set_max_table_files_size(u64::MAX);
    options.set_compaction_style(DBCompactionStyle::Fifo);
    options.set_fifo_compaction_options(&fifo_options);
    options.get_options_from_string(format!("ttl={ttl_s};block_based_table_factory={{block_size=32768}}"))
}

/// Returns whether a range deletion of the history from `start` can be omitted. No read starts below a trimmed range.
pub(crate) fn is_omitted_trim(start: &[u8]) -> bool {
    const SECTION_PREFIX_BYTES: usize = 13;
    FIFO_HISTORY_TTL_S.is_some() && start.len() > SECTION_PREFIX_BYTES
}
