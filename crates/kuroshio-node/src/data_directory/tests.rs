use tempfile::TempDir;

use super::*;

const DISK: DiskId = DiskId(7);
const NODE: NodeId = NodeId(3);

fn build_owner() -> DiskOwner {
    DiskOwner { cluster_id: "5f0c".into(), node_name: "n0".into() }
}

fn open_directory(path: &Path) -> DataDirectory {
    DataDirectory::open(path, build_owner(), Some(NODE)).unwrap()
}

fn create_used_directory() -> TempDir {
    let directory = TempDir::new().unwrap();
    DataDirectory::initialize_directory(directory.path(), build_owner(), DISK).unwrap();
    open_directory(directory.path()).claim_content(NODE).unwrap();
    directory
}

/// Asserts that opening `path` assigns a new disk id, and leaves the log and the store in one quarantine.
#[track_caller]
fn assert_quarantine(path: &Path) {
    assert_ne!(open_directory(path).get_disk(), DISK);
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

#[test]
fn log_or_store_of_another_cluster_name_or_node_id_is_refused() {
    let other_cluster = DiskOwner { cluster_id: "77aa".into(), ..build_owner() };
    let other_name = DiskOwner { node_name: "n1".into(), ..build_owner() };
    for (owner, node) in [(other_cluster, NODE), (other_name, NODE), (build_owner(), NodeId(4))] {
        for removed_name in [LOG_DIRECTORY, STORE_DIRECTORY] {
            let directory = create_used_directory();
            fs::remove_dir_all(directory.path().join(removed_name)).unwrap();
            DataDirectory::initialize_directory(directory.path(), owner.clone(), DiskId(8)).unwrap();
            let error = DataDirectory::open(directory.path(), owner.clone(), Some(node)).err().unwrap();
            assert!(
                error.to_string().contains("holds the data of node \"n0\" (id 0.3) of cluster 5f0c"),
                "{error}"
            );
        }
    }
}

#[test]
fn repeated_installation_keeps_the_disk_id_even_after_a_power_loss() {
    let directory = create_used_directory();
    DataDirectory::initialize_directory(directory.path(), build_owner(), DiskId(8)).unwrap();
    assert_eq!(open_directory(directory.path()).get_disk(), DISK);
    for size_bytes in [0, 100] {
        fs::write(directory.path().join(IDENTITY_FILE), vec![0; size_bytes]).unwrap();
        assert_eq!(open_directory(directory.path()).get_disk(), DISK);
    }
    fs::remove_file(directory.path().join(IDENTITY_FILE)).unwrap();
    assert_quarantine(directory.path());
}

#[test]
fn log_and_store_of_different_disks_are_quarantined() {
    let (directory, other_directory) = (create_used_directory(), TempDir::new().unwrap());
    open_directory(other_directory.path()).claim_content(NODE).unwrap();
    let name = Path::new(LOG_DIRECTORY).join(ownership::OWNER_FILE);
    fs::copy(other_directory.path().join(&name), directory.path().join(name)).unwrap();
    assert_quarantine(directory.path());
}

#[test]
fn damaged_owner_file_is_written_again() {
    let directory = create_used_directory();
    let path = directory.path().join(LOG_DIRECTORY).join(ownership::OWNER_FILE);
    let content = fs::read_to_string(&path).unwrap();
    fs::write(&path, content.replace("n0", "n1")).unwrap();
    open_directory(directory.path()).claim_content(NODE).unwrap();
    assert_eq!(fs::read_to_string(path).unwrap(), content);
}

#[test]
fn failed_read_causes_a_quarantine_only_if_its_file_stays_unreadable() {
    let directory = create_used_directory();
    let [readable_path, unreadable_path] =
        ["000014.blob", "000015.blob"].map(|name| directory.path().join(STORE_DIRECTORY).join(name));
    fs::write(&readable_path, "value").unwrap();
    // No process maps address 0, so this read fails with EIO.
    std::os::unix::fs::symlink("/proc/self/mem", &unreadable_path).unwrap();
    for (action, path) in
        [("reading", &readable_path), ("appending to", &unreadable_path), ("reading", &unreadable_path)]
    {
        let opened = open_directory(directory.path());
        assert_eq!(opened.get_disk(), DISK);
        assert!(!directory.path().join(READ_ERROR_FILE).exists());
        opened.record_error(&StorageError::Io(format!(
            "While {action} {}: Input/output error",
            path.display()
        )));
    }
    assert_quarantine(directory.path());
}

#[test]
fn reset_secret_outlasts_either_the_private_key_or_the_disk() {
    let roots = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let load_secret = |index: usize, key_pem| {
        let owner = DiskOwner { cluster_id: "cluster".into(), node_name: "node".into() };
        DataDirectory::open(roots[index].path(), owner, None).unwrap().load_reset_secret(key_pem)
    };
    let secret = load_secret(0, "first key");
    assert_eq!([load_secret(0, "second key"), load_secret(1, "first key")], [secret; 2]);
    assert_ne!(load_secret(2, "second key"), secret);
}

#[test]
fn unreadable_owner_or_identity_file_counts_as_damaged() {
    let directory = create_used_directory();
    let make_unreadable = |name: &str| {
        fs::remove_file(directory.path().join(name)).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", directory.path().join(name)).unwrap();
    };
    make_unreadable("store/owner.json");
    open_directory(directory.path()).claim_content(NODE).unwrap();
    assert_eq!(open_directory(directory.path()).get_disk(), DISK);
    make_unreadable(IDENTITY_FILE);
    assert_quarantine(directory.path());
}
