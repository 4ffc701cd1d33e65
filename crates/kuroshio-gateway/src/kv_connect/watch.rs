//! Watches: a strong read of the keys, then their changes from the feed, starting at the read's sequence number.
//!
//! Each frame shows the state at the end of a feed page, so it is one snapshot. The stream always ends cleanly,
//! whatever the cause: both clients then reconnect, and learn of a lasting error from the status of that request.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use denokv_proto::datapath::{SnapshotReadStatus, Watch, WatchKeyOutput, WatchOutput};
use futures::{StreamExt, stream};
use kuroshio_control::Access;
use kuroshio_proto::{Entry, InvalidRequest, Key, ReadRequest};
use prost::Message;
use tokio::time::Instant;

use super::{AdmittedRequest, KvError, admit_request, encode_entry};
use crate::service::{FeedPage, Service, Subscription};

const MAX_WATCHED_KEY_COUNT: usize = 10;
/// The time without a frame after which the next feed page causes an empty one.
const KEEP_ALIVE_DELAY: Duration = Duration::from_secs(4);

pub(super) async fn watch_keys(
    State(service): State<Arc<Service>>,
    Path(name): Path<String>,
    request: Request,
) -> Result<Response, KvError> {
    let AdmittedRequest { session, database, message: Watch { keys }, mut reservation } =
        admit_request(&service, &name, Access::Read, request).await?;
    if keys.len() > MAX_WATCHED_KEY_COUNT {
        let message = format!("keys has {} elements, expected at most {MAX_WATCHED_KEY_COUNT}", keys.len());
        return Err(InvalidRequest::new(message).into());
    }
    let keys: Vec<Key> = keys.into_iter().map(|watched| Key(watched.key.into())).collect();
    let request = ReadRequest { keys: keys.clone(), ..ReadRequest::default() };
    let snapshot = service.read_entries(&database, request, &mut reservation).await?;
    let watcher = Watcher {
        subscription: Subscription::new_after_read(&service, session, &name, snapshot.sequence),
        keys,
        is_present: snapshot.entries.iter().map(Option::is_some).collect(),
    };
    let first_frame =
        reservation.hold_buffer(encode_frame(snapshot.entries.into_iter().map(describe_change).collect()));
    let later_frames =
        stream::unfold(watcher, |mut watcher| async { Some((watcher.receive_frame().await?, watcher)) });
    let body = Body::from_stream(stream::iter([first_frame]).chain(later_frames).map(Ok::<_, Infallible>));
    Ok(([(CONTENT_TYPE, "application/octet-stream")], body).into_response())
}

struct Watcher {
    subscription: Subscription,
    keys: Vec<Key>,
    /// Whether the client last saw each key as present.
    is_present: Vec<bool>,
}

impl Watcher {
    /// Returns `None` at the end of the stream.
    async fn receive_frame(&mut self) -> Option<Bytes> {
        let started_at = Instant::now();
        loop {
            let page = self.subscription.receive_page().await?.ok()?;
            let outputs: Vec<_> = (0..self.keys.len()).map(|index| self.update_key(index, &page)).collect();
            if outputs.iter().any(|output| output.changed) {
                return Some(page.reservation.hold_buffer(encode_frame(outputs)));
            }
            if started_at.elapsed() >= KEEP_ALIVE_DELAY {
                return Some(Bytes::from_static(&[0; 4]));
            }
        }
    }

    /// Returns the state that `page` leaves for the key at `index`, if that differs from the client's.
    fn update_key(&mut self, index: usize, page: &FeedPage) -> WatchKeyOutput {
        let key = &self.keys[index];
        let last_state = page.events.iter().rev().find_map(|shared| {
            let changes = &shared.event.changes;
            let change = &changes[changes.binary_search_by(|change| change.key.cmp(key)).ok()?];
            let (versionstamp, expires_at_ms) = (shared.event.versionstamp, change.expires_at_ms);
            Some(change.value.clone().map(|value| Entry {
                key: key.clone(),
                value,
                versionstamp,
                expires_at_ms,
            }))
        });
        match last_state {
            Some(entry) if entry.is_some() || self.is_present[index] => {
                self.is_present[index] = entry.is_some();
                describe_change(entry)
            }
            _ => WatchKeyOutput::default(),
        }
    }
}

fn describe_change(entry: Option<Entry>) -> WatchKeyOutput {
    WatchKeyOutput { changed: true, entry_if_changed: entry.map(encode_entry) }
}

fn encode_frame(keys: Vec<WatchKeyOutput>) -> Vec<u8> {
    let output = WatchOutput { status: SnapshotReadStatus::SrSuccess.into(), keys }.encode_to_vec();
    [&(output.len() as u32).to_le_bytes()[..], &output].concat()
}
