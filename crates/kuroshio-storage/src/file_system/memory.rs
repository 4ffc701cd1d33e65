//! A simulated disk. Every fault derives from a seed.
//!
//! Each file has a cached and a durable content, and a list of the changes that separate them. A power loss
//! applies a random subset of those changes, sector by sector, and a random subset of the unsynced directory
//! changes. A failed sync behaves as on Linux: the changes stay readable but are marked clean, so that a
//! later sync succeeds without writing them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use kuroshio_admission::DiskBudget;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{File, FileSystem};
use crate::StorageError;

/// The unit in which unsynced writes are lost. It is smaller than a real sector, so that small records tear.
const SECTOR_BYTES: usize = 64;

/// The operations of a [`MemoryFileSystem`] into which an error can be injected.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FileOperation {
    /// A read of a file.
    Read,
    /// A write or a resize. A failed write leaves a random prefix written.
    Write,
    /// A sync of a file.
    Sync,
    /// A creation, rename, removal or sync in the directory.
    Directory,
}

/// The durable files of a [`MemoryFileSystem`] at one moment. A clone shares their content.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FileSystemImage {
    files: BTreeMap<String, Arc<Vec<u8>>>,
}

#[derive(Debug)]
enum FileChange {
    Write { offset: usize, data: Vec<u8> },
    Resize { size_bytes: usize },
}

fn write_bytes(content: &mut Arc<Vec<u8>>, offset: usize, data: &[u8]) {
    let content = Arc::make_mut(content);
    content.resize(content.len().max(offset + data.len()), 0);
    content[offset..][..data.len()].copy_from_slice(data);
}

impl FileChange {
    fn apply_change(&self, content: &mut Arc<Vec<u8>>) {
        match self {
            Self::Write { offset, data } => write_bytes(content, *offset, data),
            Self::Resize { size_bytes } => Arc::make_mut(content).resize(*size_bytes, 0),
        }
    }
}

#[derive(Debug, Default)]
struct Inode {
    cached: Arc<Vec<u8>>,
    durable: Arc<Vec<u8>>,
    unsynced_changes: Vec<FileChange>,
}

impl Inode {
    fn record_change(&mut self, change: FileChange) {
        change.apply_change(&mut self.cached);
        self.unsynced_changes.push(change);
    }

    /// Loses, keeps or tears each unsynced change.
    fn persist_random_changes(&mut self, random: &mut SmallRng) {
        for change in self.unsynced_changes.drain(..) {
            match (random.random_range(0..4), &change) {
                (0, _) => {}
                (1, FileChange::Write { offset, data }) => {
                    let mut start = 0;
                    while start < data.len() {
                        let end = data.len().min(start + SECTOR_BYTES - (offset + start) % SECTOR_BYTES);
                        if random.random() {
                            write_bytes(&mut self.durable, offset + start, &data[start..end]);
                        }
                        start = end;
                    }
                }
                _ => change.apply_change(&mut self.durable),
            }
        }
    }
}

/// Atomically unlinks `inode_number` from `old_name` and links it to `new_name`.
#[derive(Debug)]
struct DirectoryChange {
    inode_number: u64,
    old_name: Option<String>,
    new_name: Option<String>,
}

impl DirectoryChange {
    fn apply_change(&self, names: &mut BTreeMap<String, u64>) {
        names.retain(|name, number| *number != self.inode_number && Some(name) != self.old_name.as_ref());
        names.extend(self.new_name.clone().map(|name| (name, self.inode_number)));
    }
}

#[derive(Debug)]
struct Disk {
    random: SmallRng,
    inodes: BTreeMap<u64, Inode>,
    next_inode_number: u64,
    cached_names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    unsynced_changes: Vec<DirectoryChange>,
    pending_errors: Vec<FileOperation>,
    /// The number of modifying operations that may still succeed.
    remaining_operation_count: Option<u64>,
    capacity_bytes: Option<u64>,
}

impl Disk {
    fn inject_fault(&mut self, operation: FileOperation) -> Result<(), StorageError> {
        let error = || Err(StorageError::Io(format!("injected failure of operation {operation:?}")));
        if let Some(index) = self.pending_errors.iter().position(|&pending| pending == operation) {
            self.pending_errors.remove(index);
            return error();
        }
        match &mut self.remaining_operation_count {
            Some(0) if operation != FileOperation::Read => return error(),
            Some(count) if operation != FileOperation::Read => *count -= 1,
            _ => {}
        }
        Ok(())
    }

    fn find_inode_number(&self, name: &str) -> Result<u64, StorageError> {
        let number = self.cached_names.get(name).copied();
        number.ok_or_else(|| StorageError::Io(format!("file {name} does not exist")))
    }

    fn get_inode(&mut self, inode_number: u64) -> Result<&mut Inode, StorageError> {
        let inode = self.inodes.get_mut(&inode_number);
        inode.ok_or_else(|| StorageError::Io(format!("the handle of inode {inode_number} is stale")))
    }

    fn allocate_inode(&mut self, inode: Inode) -> u64 {
        self.next_inode_number += 1;
        self.inodes.insert(self.next_inode_number, inode);
        self.next_inode_number
    }

    fn record_change(&mut self, inode_number: u64, old_name: Option<&str>, new_name: Option<&str>) {
        let (old_name, new_name) = (old_name.map(Into::into), new_name.map(Into::into));
        let change = DirectoryChange { inode_number, old_name, new_name };
        change.apply_change(&mut self.cached_names);
        self.unsynced_changes.push(change);
    }

    fn get_used_bytes(&self) -> u64 {
        self.cached_names.values().map(|number| self.inodes[number].cached.len() as u64).sum()
    }

    fn check_capacity(&mut self, inode_number: u64, end_offset: usize) -> Result<(), StorageError> {
        let growth_bytes = end_offset.saturating_sub(self.get_inode(inode_number)?.cached.len());
        let Some(capacity_bytes) = self.capacity_bytes.filter(|_| growth_bytes > 0) else { return Ok(()) };
        if self.get_used_bytes() + growth_bytes as u64 > capacity_bytes {
            return Err(StorageError::Io(format!("no space left: capacity_bytes is {capacity_bytes}")));
        }
        Ok(())
    }

    fn take_image(&self) -> FileSystemImage {
        let names = self.durable_names.iter();
        let files = names.map(|(name, number)| (name.clone(), self.inodes[number].durable.clone())).collect();
        FileSystemImage { files }
    }

    /// Replaces every file. The inodes get new numbers, which invalidates all open handles.
    fn load_image(&mut self, image: FileSystemImage) {
        self.inodes.clear();
        self.unsynced_changes.clear();
        self.cached_names.clear();
        for (name, content) in image.files {
            let inode = Inode { cached: content.clone(), durable: content, unsynced_changes: Vec::new() };
            let inode_number = self.allocate_inode(inode);
            self.cached_names.insert(name, inode_number);
        }
        self.durable_names = self.cached_names.clone();
    }
}

/// A simulated directory. Clones refer to the same disk.
#[derive(Debug, Clone)]
pub struct MemoryFileSystem {
    budget: Arc<DiskBudget>,
    disk: Arc<Mutex<Disk>>,
}

impl MemoryFileSystem {
    /// Creates an empty directory whose faults derive from `seed`.
    pub fn new(seed: u64) -> Self {
        let disk = Disk {
            random: SmallRng::seed_from_u64(seed),
            inodes: BTreeMap::new(),
            next_inode_number: 0,
            cached_names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            unsynced_changes: Vec::new(),
            pending_errors: Vec::new(),
            remaining_operation_count: None,
            capacity_bytes: None,
        };
        Self { budget: Arc::default(), disk: Arc::new(Mutex::new(disk)) }
    }

    /// Creates a directory that holds the files of `image`.
    pub fn from_image(image: FileSystemImage, seed: u64) -> Self {
        let file_system = Self::new(seed);
        file_system.disk.lock().load_image(image);
        file_system
    }

    /// Replaces the directory's own budget, which is unlimited, with that of its disk.
    pub fn with_budget(self, budget: Arc<DiskBudget>) -> Self {
        Self { budget, ..self }
    }

    /// Returns the total size of the files.
    pub fn get_used_bytes(&self) -> u64 {
        self.disk.lock().get_used_bytes()
    }

    /// Returns what a power loss would leave if it lost every unsynced change.
    pub fn take_image(&self) -> FileSystemImage {
        self.disk.lock().take_image()
    }

    /// Loses, tears or keeps each unsynced change, invalidates all open handles and cancels injected errors.
    /// A crash of only the process needs no call: drop the log and open it again.
    pub fn simulate_power_loss(&self) {
        self.clear_injected_errors();
        let disk = &mut *self.disk.lock();
        for inode in disk.inodes.values_mut() {
            inode.persist_random_changes(&mut disk.random);
        }
        for change in disk.unsynced_changes.iter().filter(|_| disk.random.random()) {
            change.apply_change(&mut disk.durable_names);
        }
        disk.load_image(disk.take_image());
    }

    /// Makes the next `operation` fail.
    pub fn inject_error(&self, operation: FileOperation) {
        self.disk.lock().pending_errors.push(operation);
    }

    /// Lets `operation_count` more modifying operations succeed and fails all later ones, which stops the
    /// caller at an arbitrary point.
    pub fn fail_after_operations(&self, operation_count: u64) {
        self.disk.lock().remaining_operation_count = Some(operation_count);
    }

    /// Cancels [`Self::inject_error`] and [`Self::fail_after_operations`].
    pub fn clear_injected_errors(&self) {
        let mut disk = self.disk.lock();
        disk.pending_errors.clear();
        disk.remaining_operation_count = None;
    }

    /// Fails every write that would grow the total size of the files beyond `capacity_bytes`.
    pub fn set_capacity_bytes(&self, capacity_bytes: Option<u64>) {
        self.disk.lock().capacity_bytes = capacity_bytes;
    }

    /// Inverts one random bit, in the cache and on the disk, and returns the name of its file. The trailing
    /// zeros of a file are exempt. Returns `None` if no file has other content.
    pub fn flip_random_bit(&self) -> Option<String> {
        let disk = &mut *self.disk.lock();
        let candidates: Vec<_> = (disk.cached_names.iter())
            .filter_map(|(name, number)| {
                Some((name, number, disk.inodes[number].cached.iter().rposition(|&byte| byte != 0)?))
            })
            .collect();
        let &(name, number, last_offset) =
            candidates.get(disk.random.random_range(0..candidates.len().max(1)))?;
        let (offset, mask) = (disk.random.random_range(0..=last_offset), 1 << disk.random.random_range(0..8));
        let inode = disk.inodes.get_mut(number)?;
        for content in [&mut inode.cached, &mut inode.durable] {
            if let Some(byte) = Arc::make_mut(content).get_mut(offset) {
                *byte ^= mask;
            }
        }
        Some(name.clone())
    }

    fn begin_directory_operation(&self) -> Result<MutexGuard<'_, Disk>, StorageError> {
        let mut disk = self.disk.lock();
        disk.inject_fault(FileOperation::Directory)?;
        Ok(disk)
    }
}

impl FileSystem for MemoryFileSystem {
    fn list_files(&self) -> Result<Vec<String>, StorageError> {
        Ok(self.disk.lock().cached_names.keys().cloned().collect())
    }

    fn create_file(&self, name: &str) -> Result<Arc<dyn File>, StorageError> {
        let mut disk = self.begin_directory_operation()?;
        if disk.cached_names.contains_key(name) {
            return Err(StorageError::Io(format!("file {name} already exists")));
        }
        let inode_number = disk.allocate_inode(Inode::default());
        disk.record_change(inode_number, None, Some(name));
        Ok(Arc::new(MemoryFile { disk: self.disk.clone(), inode_number }))
    }

    fn open_file(&self, name: &str) -> Result<Arc<dyn File>, StorageError> {
        let inode_number = self.disk.lock().find_inode_number(name)?;
        Ok(Arc::new(MemoryFile { disk: self.disk.clone(), inode_number }))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> Result<(), StorageError> {
        let mut disk = self.begin_directory_operation()?;
        let inode_number = disk.find_inode_number(old_name)?;
        disk.record_change(inode_number, Some(old_name), Some(new_name));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> Result<(), StorageError> {
        let mut disk = self.begin_directory_operation()?;
        let inode_number = disk.find_inode_number(name)?;
        disk.record_change(inode_number, Some(name), None);
        Ok(())
    }

    fn sync_directory(&self) -> Result<(), StorageError> {
        let disk = &mut *self.begin_directory_operation()?;
        disk.unsynced_changes.clear();
        disk.durable_names = disk.cached_names.clone();
        disk.inodes.retain(|number, _| disk.durable_names.values().any(|linked| linked == number));
        Ok(())
    }

    fn get_budget(&self) -> &Arc<DiskBudget> {
        &self.budget
    }

    fn generate_salt(&self) -> u64 {
        self.disk.lock().random.random()
    }
}

struct MemoryFile {
    disk: Arc<Mutex<Disk>>,
    inode_number: u64,
}

impl File for MemoryFile {
    fn get_size_bytes(&self) -> Result<u64, StorageError> {
        Ok(self.disk.lock().get_inode(self.inode_number)?.cached.len() as u64)
    }

    fn read_range(&self, offset: u64, size_bytes: usize) -> Result<Vec<u8>, StorageError> {
        let mut disk = self.disk.lock();
        disk.inject_fault(FileOperation::Read)?;
        let content = &disk.get_inode(self.inode_number)?.cached;
        let range = offset as usize..offset as usize + size_bytes;
        let data = content.get(range.clone()).map(<[u8]>::to_vec);
        data.ok_or_else(|| StorageError::Io(format!("range {range:?} exceeds file size {}", content.len())))
    }

    fn write_range(&self, offset: u64, data: &[u8]) -> Result<(), StorageError> {
        let (mut disk, offset) = (self.disk.lock(), offset as usize);
        disk.check_capacity(self.inode_number, offset + data.len())?;
        let result = disk.inject_fault(FileOperation::Write);
        let written_bytes =
            if result.is_ok() { data.len() } else { disk.random.random_range(0..=data.len()) };
        let data = data[..written_bytes].to_vec();
        disk.get_inode(self.inode_number)?.record_change(FileChange::Write { offset, data });
        result
    }

    fn deallocate_range(&self, range: Range<u64>) {
        if let Ok(inode) = self.disk.lock().get_inode(self.inode_number) {
            let data = vec![0; (range.end - range.start) as usize];
            inode.record_change(FileChange::Write { offset: range.start as usize, data });
        }
    }

    fn set_size_bytes(&self, size_bytes: u64) -> Result<(), StorageError> {
        let (mut disk, size_bytes) = (self.disk.lock(), size_bytes as usize);
        disk.check_capacity(self.inode_number, size_bytes)?;
        disk.inject_fault(FileOperation::Write)?;
        disk.get_inode(self.inode_number)?.record_change(FileChange::Resize { size_bytes });
        Ok(())
    }

    fn sync_data(&self) -> Result<(), StorageError> {
        let mut disk = self.disk.lock();
        let result = disk.inject_fault(FileOperation::Sync);
        let mut random = SmallRng::from_rng(&mut disk.random);
        let inode = disk.get_inode(self.inode_number)?;
        if result.is_err() {
            inode.persist_random_changes(&mut random);
            return result;
        }
        for change in inode.unsynced_changes.drain(..) {
            change.apply_change(&mut inode.durable);
        }
        // The length is metadata: unlike the pages, it stays dirty after a failed sync.
        if inode.durable.len() != inode.cached.len() {
            Arc::make_mut(&mut inode.durable).resize(inode.cached.len(), 0);
        }
        Ok(())
    }
}
