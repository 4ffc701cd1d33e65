//! A torn tail of the `MANIFEST` opens, and any damage to its synced part is corruption that changes no file.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use kuroshio_rocksdb::{RocksOptions, RocksStore};
use kuroshio_storage::{StateStore, StorageError, Table, WriteBatch};
use tempfile::TempDir;

const OPTIONS: RocksOptions = RocksOptions { memory_bytes: 16 << 20, background_thread_count: 2 };
const SECTOR_BYTES: usize = 512;
const BLOCK_BYTES: usize = 32 << 10;

struct ClosedStore {
    directory: TempDir,
    keys: Vec<Vec<u8>>,
    manifest_path: PathBuf,
    manifest: Vec<u8>,
}

/// Unlike `fs::write`, it does not truncate the file to zero bytes, after which ext4 writes to the disk.
fn overwrite_file(path: &Path, content: &[u8]) {
    let mut file = File::options().write(true).open(path).unwrap();
    file.write_all(content).and_then(|()| file.set_len(content.len() as u64)).unwrap();
}

fn flip_bit(content: &[u8], bit_index: usize) -> Vec<u8> {
    let mut content = content.to_vec();
    content[bit_index / 8] ^= 1 << (bit_index % 8);
    content
}

impl ClosedStore {
    /// Flushes two keys separately. The manifest's record of a flush holds its key twice.
    fn create_store(key_bytes: usize) -> Self {
        let (directory, keys) = (TempDir::new().unwrap(), vec![vec![1; key_bytes], vec![2; key_bytes]]);
        let store = RocksStore::open(&directory, OPTIONS).unwrap();
        for key in &keys {
            let mut batch = WriteBatch::default();
            batch.put_key(Table::Data, key, b"value");
            batch.put_key(Table::Replica, &key[..1], b"value");
            store.write_batch(&batch).and_then(|()| store.flush_writes()).unwrap();
        }
        drop(store);
        let name = fs::read_to_string(directory.path().join("CURRENT")).unwrap();
        let manifest_path = directory.path().join(name.trim());
        Self { manifest: fs::read(&manifest_path).unwrap(), directory, keys, manifest_path }
    }

    fn read_files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let entries = fs::read_dir(&self.directory).unwrap().map(Result::unwrap);
        entries.map(|entry| (entry.path(), fs::read(entry.path()).unwrap())).collect()
    }

    fn list_length_files(&self) -> Vec<PathBuf> {
        self.read_files().into_keys().filter(|path| path.extension() == Some("synced".as_ref())).collect()
    }

    /// Returns a store of this version, and one as an earlier version left it.
    fn create_both_versions() -> [Self; 2] {
        let stores = [Self::create_store(1), Self::create_store(1)];
        stores[1].list_length_files().into_iter().try_for_each(fs::remove_file).unwrap();
        stores
    }

    #[track_caller]
    fn assert_keys_exist(&self) {
        let store = RocksStore::open(&self.directory, OPTIONS).unwrap();
        assert!(self.keys.iter().all(|key| store.get_durable_value(Table::Data, key).unwrap().is_some()));
    }

    #[track_caller]
    fn assert_corruption(&self, description: &str) {
        let error = RocksStore::open(&self.directory, OPTIONS).err();
        assert!(matches!(error, Some(StorageError::Corruption(_))), "{description}: error is {error:?}");
    }
}

#[test]
fn every_flipped_bit_is_corruption_and_changes_no_file() {
    for store in ClosedStore::create_both_versions() {
        let files = store.read_files();
        for path in [store.directory.path().join("CURRENT"), store.manifest_path.clone()] {
            for bit_index in 0..8 * files[&path].len() {
                overwrite_file(&path, &flip_bit(&files[&path], bit_index));
                store.assert_corruption(&format!("bit {bit_index} of {}", path.display()));
                overwrite_file(&path, &flip_bit(&fs::read(&path).unwrap(), bit_index));
            }
        }
        assert!(store.read_files() == files, "a failed open changed a file");
        store.assert_keys_exist();
    }
}

#[test]
fn loss_of_synced_records_is_corruption() {
    let store = ClosedStore::create_store(1);
    for kept_bytes in (0..=store.manifest.iter().rposition(|&byte| byte != 0).unwrap()).rev() {
        for size_bytes in [kept_bytes, store.manifest.len()] {
            let mut content = store.manifest[..kept_bytes].to_vec();
            content.resize(size_bytes, 0);
            overwrite_file(&store.manifest_path, &content);
            store.assert_corruption(&format!("{kept_bytes} of {size_bytes} bytes are kept"));
        }
    }
}

#[test]
fn unverified_store_is_read_with_any_truncation_and_keeps_its_table_files() {
    let [verified_store, store] = ClosedStore::create_both_versions();
    let read_rows =
        |store: &ClosedStore| RocksStore::read_unverified_replica_rows(store.directory.path(), &OPTIONS);
    assert_eq!(read_rows(&verified_store).unwrap(), None);
    let (files, mut row_counts) = (store.read_files(), BTreeSet::new());
    for kept_bytes in 0..=store.manifest.len() {
        overwrite_file(&store.manifest_path, &store.manifest[..kept_bytes]);
        match read_rows(&store) {
            Ok(rows) => drop(row_counts.insert(rows.unwrap().len())),
            Err(error) => assert!(
                matches!(error, StorageError::Corruption(_)) && row_counts.is_empty(),
                "kept_bytes is {kept_bytes}: {error}"
            ),
        }
    }
    assert_eq!(row_counts, [0, 1, 2].into());
    assert!(store.read_files() == files, "a read changed a file");
}

#[test]
fn missing_manifest_is_corruption() {
    for store in ClosedStore::create_both_versions() {
        fs::remove_file(&store.manifest_path).unwrap();
        store.assert_corruption("the manifest is missing");
    }
}

/// The header of a record with a payload of 1,024 bytes, and that payload.
fn build_unsynced_record() -> Vec<u8> {
    [&[9, 9, 9, 9, 0, 4, 1][..], &[7; 1024]].concat()
}

#[test]
fn unsynced_record_that_is_short_or_ends_in_zeros_is_ignored() {
    let tears: [fn(&mut Vec<u8>, usize); 4] = [
        |record, sector_end| record[sector_end..].fill(0),
        |record, _| record.fill(0),
        |record, _| record.truncate(3),
        |record, _| record.truncate(100),
    ];
    for tear_record in tears {
        for store in ClosedStore::create_both_versions() {
            let mut record = build_unsynced_record();
            tear_record(&mut record, SECTOR_BYTES - store.manifest.len() % SECTOR_BYTES);
            overwrite_file(&store.manifest_path, &[&store.manifest[..], &record].concat());
            store.assert_keys_exist();
        }
    }
}

#[test]
fn arbitrary_unsynced_bytes_after_several_blocks_are_ignored() {
    let store = ClosedStore::create_store(BLOCK_BYTES);
    assert!(store.manifest.len() > 4 * BLOCK_BYTES);
    overwrite_file(&store.manifest_path, &[store.manifest.clone(), build_unsynced_record()].concat());
    store.assert_keys_exist();
}

#[test]
fn padding_at_the_end_of_a_block_is_not_damage() {
    let find_first_record_end = |store: &ClosedStore| {
        let mut offset = 0;
        while offset < BLOCK_BYTES / 2 {
            offset += 7 + usize::from(u16::from_le_bytes([4, 5].map(|index| store.manifest[offset + index])));
        }
        offset
    };
    let free_bytes = BLOCK_BYTES - find_first_record_end(&ClosedStore::create_store(10_000));
    let store = ClosedStore::create_store(10_000 + (free_bytes - 3) / 2);
    assert!((1..7).contains(&(BLOCK_BYTES - find_first_record_end(&store))));
    store.assert_keys_exist();
}

#[test]
fn damaged_length_files_lose_nothing_and_do_not_accumulate() {
    let store = ClosedStore::create_store(1);
    for bit_index in [0, 20, 63, 64, 127] {
        let paths = store.list_length_files();
        assert!((1..=3).contains(&paths.len()), "paths is {paths:?}");
        paths.iter().for_each(|path| overwrite_file(path, &flip_bit(&fs::read(path).unwrap(), bit_index)));
        store.assert_keys_exist();
    }
}
