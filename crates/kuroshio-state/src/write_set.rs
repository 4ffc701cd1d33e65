//! The store writes of an apply run, sorted and folded to the last write of each key.
//!
//! The keys are scattered over megabytes of entries, so comparing them in place costs a cache miss each. The sort
//! compares a copy of the first 23 bytes of each suffix as integers, and reads a key only to break a tie.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use kuroshio_proto::DatabaseId;
use kuroshio_storage::Table;

use crate::format::entry::RecordWrite;
use crate::format::layout::Section;

const PREFIX_BYTES: usize = 23;

struct SortKey {
    /// The database, then the section and the zero-padded prefix of the suffix, in big-endian order.
    words: [u128; 2],
    suffix_bytes: u32,
    write_index: u32,
}

#[derive(Default)]
pub struct WriteSet<'a> {
    writes: Vec<(DatabaseId, RecordWrite<'a>)>,
    keys: Vec<SortKey>,
}

impl<'a> WriteSet<'a> {
    pub fn push_write(&mut self, database: DatabaseId, write @ (section, suffix, _): RecordWrite<'a>) {
        let mut bytes = [[0; 16]; 2];
        let (header, prefix) = bytes.as_flattened_mut().split_at_mut(32 - PREFIX_BYTES);
        header[..8].copy_from_slice(&database.0.to_be_bytes());
        header[8] = section as u8;
        let copied_bytes = suffix.len().min(PREFIX_BYTES);
        prefix[..copied_bytes].copy_from_slice(&suffix[..copied_bytes]);
        self.keys.push(SortKey {
            words: bytes.map(u128::from_be_bytes),
            suffix_bytes: suffix.len() as u32,
            write_index: self.writes.len() as u32,
        });
        self.writes.push((database, write));
    }

    /// Drops the writes so far to the `sections` of `database` that are in `table`.
    pub fn remove_sections(&mut self, database: DatabaseId, table: Table, sections: RangeInclusive<Section>) {
        self.keys.retain(|key| {
            let (written_database, (written_section, ..)) = self.writes[key.write_index as usize];
            written_database != database
                || written_section.get_table() != table
                || !sections.contains(&written_section)
        });
    }

    /// Returns the last write of each key, in key order.
    pub fn into_sorted_writes(self) -> impl Iterator<Item = (DatabaseId, RecordWrite<'a>)> {
        let Self { writes, mut keys } = self;
        let compare_keys = |first: &SortKey, second: &SortKey| {
            first.words.cmp(&second.words).then_with(|| {
                // A suffix that fits in the words is a prefix of every other suffix with the same words.
                if first.suffix_bytes.min(second.suffix_bytes) as usize <= PREFIX_BYTES {
                    return first.suffix_bytes.cmp(&second.suffix_bytes);
                }
                let get_suffix = |key: &SortKey| writes[key.write_index as usize].1.1;
                get_suffix(first).cmp(get_suffix(second))
            })
        };
        // The sort is stable, so the first write of each key is then the newest one.
        keys.reverse();
        keys.sort_by(compare_keys);
        keys.dedup_by(|first, second| compare_keys(first, second) == Ordering::Equal);
        keys.into_iter().map(move |key| writes[key.write_index as usize])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn sorted_writes_equal_a_btree_map_around_the_prefix_length() {
        let mut random = StdRng::seed_from_u64(1);
        let mut generate_write = |number: u32| {
            let suffix: Vec<u8> =
                (0..random.random_range(0..30)).map(|_| random.random_bool(0.05).into()).collect();
            let section = [Section::Rows, Section::Feed][random.random_range(0..2)];
            ((DatabaseId(random.random_range(255..257)), section, suffix), number.to_be_bytes())
        };
        let writes: Vec<_> = (0..20_000).map(&mut generate_write).collect();
        let mut set = WriteSet::default();
        for ((database, section, suffix), value) in &writes {
            set.push_write(*database, (*section, suffix, Some(value)));
        }
        let expected: BTreeMap<_, _> = writes.iter().cloned().collect();
        let expected = expected.iter().map(|((database, section, suffix), value)| {
            (*database, (*section, &suffix[..], Some(&value[..])))
        });
        assert!(set.into_sorted_writes().eq(expected));
    }
}
