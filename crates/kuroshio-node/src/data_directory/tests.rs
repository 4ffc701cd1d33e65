use tempfile::TempDir;

use super::*;

const DISK: DiskId = DiskId(7);

fn build_owner() -> DiskOwner {
    DiskOwner { cluster_id: "5f0c".into(), node_name: "n0".into() }
}

fn create_used_directory() -> TempDir {
    let directory = TempDir::new().unwrap();
    DataDirectory::initialize_directory(directory.path(), build_owner(), DISK).unwrap();
    for name in [LOG_DIRECTORY, STORE_DIRECTORY] {
        fs::create_dir(directory.path().join(name)).unwrap();
    }
    directory
}

/// Asserts that opening `path` assigns a new disk id, and leaves the log and the store in one quarantine.
#[track_caller]
fn assert_quarantine(path: &Path) {
    assert_ne!(DataDirectory::open(path, build_owner()).unwrap().get_disk(), DISK);
    let mut entries: Vec<_> = fs::read_dir(path).unwrap().map(Result::unwrap).collect();
    entries.retain(|entry| entry.path().is_dir());
    let [entry] = &entries[..] else { panic!("the directories are {entries:?}, expected one") };
    assert!(entry.file_name().to_string_lossy().starts_with("corrupt-"));
    assert!([LOG_DIRECTORY, STORE_DIRECTORY].iter().all(|name| entry.path().join(name).exists()));
}

#[test]
fn damaged_corruption_file_still_causes_a_quarantine() {
    let directory = create_used_directory();
    fs::write(directory.path().join(CORRUPTION_FILE), [0xff]).unwrap();
    assert_quarantine(directory.path());
}

#[test]
fn interrupted_quarantine_continues_in_the_same_directory() {
    for moved_count in 0..=3 {
        let directory = create_used_directory();
        let pending_path = directory.path().join(PENDING_QUARANTINE_DIRECTORY);
        fs::create_dir(&pending_path).unwrap();
        for name in &CONTENT_NAMES[..moved_count] {
            fs::rename(directory.path().join(name), pending_path.join(name)).unwrap();
        }
        assert_quarantine(directory.path());
    }
}
