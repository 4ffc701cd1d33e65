//! The first SETTINGS frame of an HTTP/2 client, which `h2` does not expose.

use std::io;
use std::sync::Arc;

use tokio::io::{AsyncRead, AsyncReadExt};

use super::frame_scanner::FRAME_HEADER_BYTES;

/// The fixed text that precedes the frame: RFC 9113, 3.4.
pub(super) const PREFACE_TEXT_BYTES: usize = 24;
/// An identifier of 2 bytes and a value of 4.
const ENTRY_BYTES: usize = 6;
/// Further entries are not recorded.
const MAX_ENTRY_COUNT: usize = 16;

/// An extension of every HTTP/2 request. It identifies the implementation that terminates the connection.
#[derive(Clone)]
pub struct ClientSettings(Arc<[(u16, u32)]>);

impl ClientSettings {
    /// Returns the identifiers and values, in the order of the frame.
    pub fn get_entries(&self) -> &[(u16, u32)] {
        &self.0
    }

    /// Reads the start of a connection. Also returns the consumed bytes, which `h2` must get and validate.
    pub(super) async fn read_preface(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<(Self, Vec<u8>)> {
        let payload_offset = PREFACE_TEXT_BYTES + FRAME_HEADER_BYTES;
        let mut preface = vec![0; payload_offset];
        reader.read_exact(&mut preface).await?;
        let length = &preface[PREFACE_TEXT_BYTES..];
        let payload_bytes = u32::from_be_bytes([0, length[0], length[1], length[2]]) as usize;
        preface.resize(payload_offset + payload_bytes.min(MAX_ENTRY_COUNT * ENTRY_BYTES), 0);
        reader.read_exact(&mut preface[payload_offset..]).await?;
        let (entries, _) = preface[payload_offset..].as_chunks::<ENTRY_BYTES>();
        let settings = entries
            .iter()
            .map(|&[high, low, value @ ..]| (u16::from_be_bytes([high, low]), u32::from_be_bytes(value)));
        Ok((settings.collect(), preface))
    }
}

impl FromIterator<(u16, u32)> for ClientSettings {
    fn from_iter<I: IntoIterator<Item = (u16, u32)>>(entries: I) -> Self {
        Self(entries.into_iter().collect())
    }
}
