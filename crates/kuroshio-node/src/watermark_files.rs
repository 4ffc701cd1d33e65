//! Stores the node's watermarks in `watermark_directory`. No commit waits for these files.
//!
//! One file follows within milliseconds and is never synced, so it survives the end of the process. The other is replaced
//! durably, so it survives a power loss. A start merges those that are intact.

use std::fs::{self, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kuroshio_core::NodeWatermarks;
use kuroshio_proto::codec;
use xxhash_rust::xxh3::xxh3_64;

use crate::data_directory::quarantine_unreadable_file;
use crate::files::{create_directory, write_private_file};
use crate::node::Node;
use crate::scheduling::{ThreadClass, set_thread_class};

const FORMAT_VERSION: u8 = 1;

struct WatermarkFile {
    extension: &'static str,
    min_write_interval: Duration,
    write_file: fn(&Path, &[u8]) -> Result<()>,
}

const FILES: [WatermarkFile; 2] = [
    WatermarkFile {
        extension: "recent",
        min_write_interval: Duration::from_millis(10),
        write_file: overwrite_file,
    },
    WatermarkFile {
        extension: "durable",
        min_write_interval: Duration::from_secs(1),
        write_file: write_private_file,
    },
];

/// The error of the latest write of each file.
pub(crate) type WatermarkErrors = [Option<String>; FILES.len()];

/// Does not truncate the file, because the process could end before the write.
fn overwrite_file(path: &Path, content: &[u8]) -> Result<()> {
    let open_file = || OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(path);
    open_file()
        .or_else(|_| create_directory(path.parent().unwrap_or(path)).and_then(|()| open_file()))
        .and_then(|mut file| file.write_all(content))
        .with_context(|| format!("cannot write {}", path.display()))
}

fn encode_watermarks(cluster_id: &str, watermarks: &NodeWatermarks) -> Bytes {
    let payload = codec::encode(&(FORMAT_VERSION, cluster_id, watermarks));
    codec::encode(&(xxh3_64(&payload), payload))
}

fn decode_watermarks(content: &[u8], expected_cluster_id: &str) -> Result<NodeWatermarks> {
    let ((checksum, payload), _): ((u64, Bytes), _) = codec::decode_prefix(content)?;
    ensure!(checksum == xxh3_64(&payload), "the checksum is {checksum}, expected {}", xxh3_64(&payload));
    let (version, fields): (u8, _) = codec::decode_prefix(&payload)?;
    ensure!(version == FORMAT_VERSION, "the format version is {version}, expected {FORMAT_VERSION}");
    let (cluster_id, watermarks): (String, _) = codec::decode(fields)?;
    ensure!(cluster_id == expected_cluster_id, "cluster_id is {cluster_id}, expected {expected_cluster_id}");
    Ok(watermarks)
}

impl Node {
    /// Several nodes may share the directory.
    fn get_watermark_path(&self, file: &WatermarkFile) -> PathBuf {
        self.config.watermark_directory.join(format!("{}.{}", self.config.name, file.extension))
    }

    /// Passes the stored watermarks to the core. A damaged file, or one of another cluster, is ignored.
    pub(crate) fn load_watermarks(&self) -> Result<()> {
        for path in FILES.iter().map(|file| self.get_watermark_path(file)) {
            quarantine_unreadable_file(&path)?;
            let content = match fs::read(&path) {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                    continue;
                }
                result => result.with_context(|| format!("cannot read {}", path.display()))?,
            };
            match decode_watermarks(&content, &self.config.cluster_id) {
                Ok(watermarks) => self.core.get_watermark_table().restore_watermarks(&watermarks),
                Err(error) => tracing::warn!(path = %path.display(), %error, "ignoring a file of watermarks"),
            }
        }
        Ok(())
    }

    /// Starts a thread for each file, which writes it after each change and wakes no event loop.
    pub(crate) fn start_watermark_threads(&self) -> std::io::Result<()> {
        (0..FILES.len()).try_for_each(|index| {
            let (node, builder) = (self.share_node(), thread::Builder::new().name("watermarks".to_owned()));
            builder.spawn(move || node.maintain_watermark_file(index)).map(drop)
        })
    }

    fn maintain_watermark_file(&self, index: usize) {
        set_thread_class(ThreadClass::Throughput);
        let (file, table) = (&FILES[index], self.core.get_watermark_table());
        let (path, changes) = (self.get_watermark_path(file), table.subscribe_changes());
        loop {
            let content = encode_watermarks(&self.config.cluster_id, &table.get_watermarks());
            let error = (file.write_file)(&path, &content).err().map(|error| format!("{error:#}"));
            let previous_error = std::mem::replace(&mut self.watermark_errors.lock()[index], error.clone());
            if let (None, Some(error)) = (previous_error, &error) {
                tracing::warn!(error, "cannot store the watermarks");
            }
            thread::sleep(file.min_write_interval);
            if error.is_none() {
                changes.recv().expect("the table keeps the sender");
            }
        }
    }

    pub(crate) fn describe_watermark_error(&self) -> Option<String> {
        self.watermark_errors.lock().iter().flatten().next().map(|error| {
            format!("{error}; the node needs a writable watermark_directory to recognize an old data disk")
        })
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::NodeId;

    use super::*;

    #[test]
    fn damaged_and_foreign_files_are_refused() {
        let watermarks = NodeWatermarks { removed_nodes: [NodeId(7)].into(), ..NodeWatermarks::default() };
        let content = encode_watermarks("first", &watermarks);
        let with_earlier_tail = [&content[..], b"tail"].concat();
        assert_eq!(decode_watermarks(&with_earlier_tail, "first").unwrap(), watermarks);
        assert!(decode_watermarks(&content, "second").is_err());
        for bit_index in 0..8 * content.len() {
            let mut damaged = content.to_vec();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(decode_watermarks(&damaged, "first").is_err(), "bit {bit_index}");
            assert!(decode_watermarks(&content[..bit_index / 8], "first").is_err());
        }
    }
}
