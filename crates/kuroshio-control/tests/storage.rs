//! The file that holds a node's copy of the catalog.

use std::fs;
use std::path::PathBuf;

use futures::executor::block_on;
use kuroshio_control::{ControlStorage, FileControlStorage};
use tempfile::TempDir;

fn create_storage() -> (TempDir, PathBuf, FileControlStorage) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("catalog");
    let storage = FileControlStorage::new(&path);
    assert!(storage.load_frames().unwrap().is_empty());
    block_on(storage.replace_frames("first".into())).unwrap();
    block_on(storage.append_frame("second".into())).unwrap();
    (directory, path, storage)
}

#[test]
fn frames_are_appended_and_replaced() {
    let (_directory, path, storage) = create_storage();
    assert_eq!(FileControlStorage::new(path).load_frames().unwrap(), ["first", "second"]);
    block_on(storage.replace_frames("third".into())).unwrap();
    assert_eq!(storage.load_frames().unwrap(), ["third"]);
}

#[test]
fn interrupted_append_is_ignored_and_overwritten() {
    let (_directory, path, storage) = create_storage();
    let before = fs::read(&path).unwrap();
    block_on(storage.append_frame("an interrupted frame".into())).unwrap();
    let after = fs::read(&path).unwrap();
    for length in before.len()..=after.len() {
        fs::write(&path, [&before, &after[before.len()..length]].concat()).unwrap();
        assert_eq!(storage.load_frames().unwrap(), ["first", "second"]);
    }
    block_on(storage.append_frame("third".into())).unwrap();
    assert_eq!(storage.load_frames().unwrap(), ["first", "second", "third"]);
}

#[test]
fn every_bit_flip_and_truncation_is_detected() {
    let (_directory, path, storage) = create_storage();
    let content = fs::read(&path).unwrap();
    for index in 0..content.len() {
        fs::write(&path, &content[..index]).unwrap();
        assert!(storage.load_frames().is_err(), "truncation at byte {index}");
        for bit in 0..8 {
            let mut damaged = content.clone();
            damaged[index] ^= 1 << bit;
            fs::write(&path, damaged).unwrap();
            assert!(storage.load_frames().is_err(), "bit {bit} of byte {index}");
        }
    }
}
