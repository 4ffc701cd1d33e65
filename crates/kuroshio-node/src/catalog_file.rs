//! The file that holds a node's copy of the catalog.
//!
//! The file is a header, then the frames, each after its length. The header holds the length and the checksum
//! of the committed frames, and is rewritten only after an appended frame is durable. So bytes beyond that
//! length are an interrupted append and are ignored, while any damage within it invalidates the whole copy:
//! a prefix could revive a revoked token.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use futures::channel::oneshot;
use futures::future::{self, BoxFuture, FutureExt};
use kuroshio_admission::{DiskBudget, DiskPriority, SpaceKind};
use kuroshio_catalog::ControlStorage;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A [`ControlStorage`] in one file. Writes run on a thread of their own, so they never block an event loop.
#[derive(Debug, Clone)]
pub(crate) struct FileControlStorage {
    path: PathBuf,
    budget: Arc<DiskBudget>,
}

impl FileControlStorage {
    /// Uses the file at `path`, whose directory must exist, and a temporary file beside it.
    pub(crate) fn new(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), budget: Arc::default() }
    }

    /// Makes each write reserve its space from `budget`, or fail.
    pub(crate) fn with_budget(self, budget: Arc<DiskBudget>) -> Self {
        Self { budget, ..self }
    }

    fn spawn_write(
        &self,
        write: fn(&Path, &[u8]) -> io::Result<()>,
        priority: DiskPriority,
        frame: Bytes,
    ) -> BoxFuture<'static, io::Result<()>> {
        let size_bytes = (HEADER_BYTES + size_of::<u64>() + frame.len()) as u64;
        let Some(reservation) = self.budget.try_reserve(SpaceKind::Temporary, priority, size_bytes) else {
            let message = format!("the disk has no unreserved space for {size_bytes} bytes");
            return future::ready(Err(io::Error::new(ErrorKind::StorageFull, message))).boxed();
        };
        let (path, (sender, receiver)) = (self.path.clone(), oneshot::channel());
        let thread = std::thread::Builder::new().name("catalog-write".into());
        let spawn_result = thread.spawn(move || {
            let result = write(&path, &frame);
            drop(reservation);
            _ = sender.send(result);
        });
        async move {
            spawn_result?;
            receiver.await.map_err(io::Error::other)?
        }
        .boxed()
    }
}

impl ControlStorage for FileControlStorage {
    fn load_frames(&self) -> io::Result<Vec<Bytes>> {
        match fs::read(&self.path) {
            Ok(content) => parse_file(content.into()),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            Err(error) => Err(error),
        }
    }

    fn append_frame(&self, frame: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.spawn_write(append_to_file, DiskPriority::Log, frame)
    }

    fn replace_frames(&self, frame: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.spawn_write(replace_file, DiskPriority::Reclamation, frame)
    }
}

/// The file type, then the format version.
const SIGNATURE: &[u8; 8] = b"KUROCAT1";
const HEADER_BYTES: usize = 24;

#[derive(Default)]
struct Header {
    committed_bytes: u64,
    checksum: u64,
}

impl Header {
    fn parse_header(mut input: &[u8]) -> io::Result<Self> {
        if input.len() < HEADER_BYTES || !input.starts_with(SIGNATURE) {
            return Err(build_damage_error("the header is truncated or has another format version"));
        }
        input.advance(SIGNATURE.len());
        Ok(Self { committed_bytes: input.get_u64_le(), checksum: input.get_u64_le() })
    }

    fn add_frame(&mut self, frame: &[u8]) {
        self.committed_bytes += (size_of::<u64>() + frame.len()) as u64;
        self.checksum = xxh3_64_with_seed(frame, self.checksum);
    }

    fn encode_header(&self) -> Vec<u8> {
        let mut output = SIGNATURE.to_vec();
        output.put_u64_le(self.committed_bytes);
        output.put_u64_le(self.checksum);
        output
    }
}

fn build_damage_error(message: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, message)
}

fn parse_file(mut content: Bytes) -> io::Result<Vec<Bytes>> {
    let expected = Header::parse_header(&content)?;
    content.advance(HEADER_BYTES);
    let (mut actual, mut frames) = (Header::default(), Vec::new());
    while actual.committed_bytes < expected.committed_bytes {
        let frame_bytes = content.try_get_u64_le().ok().filter(|&length| length <= content.len() as u64);
        let frame_bytes = frame_bytes.ok_or_else(|| build_damage_error("a committed frame is truncated"))?;
        let frame = content.split_to(frame_bytes as usize);
        actual.add_frame(&frame);
        frames.push(frame);
    }
    if (actual.committed_bytes, actual.checksum) != (expected.committed_bytes, expected.checksum) {
        return Err(build_damage_error("the frames do not match the header's length and checksum"));
    }
    Ok(frames)
}

/// Writes `frame` after the frames that `header` covers, and then commits it.
fn write_frame(file: &mut File, mut header: Header, frame: &[u8]) -> io::Result<()> {
    file.seek(SeekFrom::Start(header.committed_bytes.saturating_add(HEADER_BYTES as u64)))?;
    file.write_all(&(frame.len() as u64).to_le_bytes())?;
    file.write_all(frame)?;
    file.sync_data()?;
    header.add_frame(frame);
    file.rewind()?;
    file.write_all(&header.encode_header())?;
    file.sync_data()
}

fn append_to_file(path: &Path, frame: &[u8]) -> io::Result<()> {
    let mut file = OpenOptions::new().read(true).write(true).open(path)?;
    let mut header_bytes = [0; HEADER_BYTES];
    file.read_exact(&mut header_bytes)?;
    write_frame(&mut file, Header::parse_header(&header_bytes)?, frame)
}

fn replace_file(path: &Path, frame: &[u8]) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let temporary_path = path.with_added_extension("tmp");
    write_frame(&mut File::create(&temporary_path)?, Header::default(), frame)?;
    fs::rename(&temporary_path, &path)?;
    path.parent().map_or(Ok(()), |directory| File::open(directory)?.sync_all())
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use tempfile::TempDir;

    use super::*;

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
    fn write_without_disk_space_fails_and_keeps_the_copy() {
        let (_directory, _, storage) = create_storage();
        storage.budget.set_space(kuroshio_admission::DiskSpace::new(2 << 20, 128 << 20));
        let frame = Bytes::from(vec![0; 3 << 19]);
        for write in [storage.append_frame(frame.clone()), storage.replace_frames(frame)] {
            assert_eq!(block_on(write).unwrap_err().kind(), ErrorKind::StorageFull);
        }
        block_on(storage.append_frame("third".into())).unwrap();
        assert_eq!(storage.load_frames().unwrap(), ["first", "second", "third"]);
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
}
