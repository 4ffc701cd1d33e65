//! Every flipped bit and every truncation of a backup's files is detected.

use std::fs;
use std::path::{Path, PathBuf};

use kuroshio_progress::ProgressBar;
use tempfile::TempDir;

use crate::chain::ChainId;
use crate::object::{ObjectDirectory, ObjectName};
use crate::record::{Progress, Record};
use crate::{Location, Manifest};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../kuroshio/tests/fixtures/backup-v1");
const FIXTURE_BACKUP_ID: &str = "529ca68aca888bb98fe63317697bcb78";

/// Removes the file first, because ext4 writes a truncated file to the disk when it is closed.
fn replace_file(path: &Path, content: &[u8]) {
    fs::remove_file(path).unwrap();
    fs::write(path, content).unwrap();
}

/// Overwrites the file at `path` with each damaged variant of it, and then restores it.
async fn check_damage_is_detected(path: PathBuf, is_accepted: impl AsyncFn() -> bool) {
    let content = fs::read(&path).unwrap();
    assert!(is_accepted().await, "the intact {path:?} is refused");
    for index in 0..content.len() {
        replace_file(&path, &content[..index]);
        assert!(!is_accepted().await, "truncation of {path:?} at byte {index}");
        for bit in 0..8 {
            let mut damaged = content.clone();
            damaged[index] ^= 1 << bit;
            replace_file(&path, &damaged);
            assert!(!is_accepted().await, "bit {bit} of byte {index} of {path:?}");
        }
    }
    replace_file(&path, &content);
}

#[tokio::test]
async fn every_bit_flip_and_truncation_is_detected() {
    let root = TempDir::new().unwrap();
    let location = Location::open(root.path().to_str().unwrap()).unwrap();
    let copy_file = |name: &str| {
        let path = root.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::copy(Path::new(FIXTURE_DIRECTORY).join(name), &path).unwrap();
        path
    };
    let [snapshot, feed] =
        ["snapshot", "feed"].map(|name| copy_file(&format!("{FIXTURE_BACKUP_ID}/{name}-0000000000")));
    check_damage_is_detected(copy_file("manifest.json"), async || {
        Manifest::load(&location, None).await.is_ok()
    })
    .await;
    let location = location.with_backup_id(FIXTURE_BACKUP_ID);
    let directory =
        ObjectDirectory { location, backup_id: FIXTURE_BACKUP_ID.into(), progress: ProgressBar::hidden() };
    let page_name = ObjectName::Snapshot(ChainId::SOLE, 0);
    check_damage_is_detected(snapshot, async || directory.read_page(page_name).await.is_ok()).await;
    check_damage_is_detected(feed.clone(), async || directory.read_feed_blocks(0, None).await.is_ok()).await;

    let mut records = directory.read_feed_blocks(0, None).await.unwrap().records;
    records.push(Record::Progress(Progress::default()));
    fs::remove_file(&feed).unwrap();
    directory.create_feed_object(0, &mut records).await.unwrap();
    for blocks in [None, Some(0..=u16::MAX)] {
        check_damage_is_detected(feed.clone(), async || {
            directory.read_feed_blocks(0, blocks.clone()).await.is_ok()
        })
        .await;
    }
}
