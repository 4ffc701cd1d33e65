//! The persistent form of a node's copy of the catalog: a sequence of opaque frames.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{self, BoxFuture, FutureExt};
use parking_lot::Mutex;

/// Stores a node's copy of the catalog. The caller starts a write only after the previous one has ended.
pub trait ControlStorage: Send + Sync + 'static {
    /// Returns the stored frames, or an error if they are damaged. It is called once, at start, and may block.
    fn load_frames(&self) -> io::Result<Vec<Bytes>>;

    /// Atomically and durably adds a frame to those of an earlier `replace_frames`.
    fn append_frame(&self, frame: Bytes) -> BoxFuture<'static, io::Result<()>>;

    /// Atomically and durably replaces all frames with one.
    fn replace_frames(&self, frame: Bytes) -> BoxFuture<'static, io::Result<()>>;
}

/// A [`ControlStorage`] in memory, for simulation. Clones share their frames.
#[derive(Debug, Clone, Default)]
pub struct MemoryControlStorage(Arc<Mutex<Vec<Bytes>>>);

impl ControlStorage for MemoryControlStorage {
    fn load_frames(&self) -> io::Result<Vec<Bytes>> {
        Ok(self.0.lock().clone())
    }

    fn append_frame(&self, frame: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.0.lock().push(frame);
        future::ok(()).boxed()
    }

    fn replace_frames(&self, frame: Bytes) -> BoxFuture<'static, io::Result<()>> {
        *self.0.lock() = vec![frame];
        future::ok(()).boxed()
    }
}
