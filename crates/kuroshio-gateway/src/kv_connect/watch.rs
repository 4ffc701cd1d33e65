//! Watches: a strong read of the keys, then their changes from the feed, starting at the read's sequence number.
//!
//! Each frame is one snapshot, and has the entry of every key, because Deno presents `changed: false` as an absent
//! key. A watch lasts indefinitely, so it caches only small values, and reads the keys again if a frame needs a large
//! value that did not change.
//!
//! The stream always ends cleanly, whatever the cause: both clients then reconnect, and learn of a lasting error from
//! the status of that request.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use denokv_proto::datapath::{KvEntry, SnapshotReadStatus, Watch, WatchKeyOutput, WatchOutput};
use futures::{StreamExt, stream};
use kuroshio_catalog::{Access, AuthorizedDatabase};
use kuroshio_proto::{Entry, FeedEvent, InvalidRequest, Key, ReadRequest, RequestError};
use prost::Message;
use tokio::time::Instant;

use super::{AdmittedRequest, KvError, admit_request, encode_entry};
use crate::service::{FeedPage, PageStream, Reservation, Service, Session};

const MAX_WATCHED_KEY_COUNT: usize = 10;
/// The size of the largest value that a watch keeps between frames.
const MAX_CACHED_VALUE_BYTES: usize = 4096;
/// The time without a frame after which the next feed page causes an empty one.
const KEEP_ALIVE_DELAY: Duration = Duration::from_secs(4);

pub(super) async fn watch_keys(
    State(service): State<Arc<Service>>,
    Path(name): Path<String>,
    request: Request,
) -> Result<Response, KvError> {
    let AdmittedRequest { session, database, message: Watch { keys }, reservation: _reservation } =
        admit_request(&service, &name, Access::Read, request).await?;
    if keys.len() > MAX_WATCHED_KEY_COUNT {
        let message = format!("keys has {} elements, expected at most {MAX_WATCHED_KEY_COUNT}", keys.len());
        return Err(InvalidRequest::new(message).into());
    }
    let keys = keys.into_iter().map(|watched| Key(watched.key.into())).collect();
    let mut watcher = Watcher {
        service: service.clone(),
        session: session.clone(),
        database,
        keys,
        states: Vec::new(),
        read_sequence: 0,
    };
    let mut reservation = service.create_stream_reservation(&session);
    watcher.read_states(&mut reservation).await?;
    let first_frame = reservation.hold_buffer(watcher.encode_frame());
    let subscription = PageStream::new(&service, session, &name, watcher.read_sequence, None);
    let later_frames = stream::unfold((watcher, subscription), |(mut watcher, mut subscription)| async {
        Some((watcher.receive_frame(&mut subscription).await?, (watcher, subscription)))
    });
    let body = Body::from_stream(stream::iter([first_frame]).chain(later_frames).map(Ok::<_, Infallible>));
    Ok(([(CONTENT_TYPE, "application/octet-stream")], body).into_response())
}

enum KeyState {
    Absent,
    Present {
        /// `None` once a frame has delivered a value above `MAX_CACHED_VALUE_BYTES`.
        entry: Option<KvEntry>,
        expires_at_ms: Option<u64>,
    },
}

impl From<Option<Entry>> for KeyState {
    fn from(entry: Option<Entry>) -> Self {
        let Some(entry) = entry else { return Self::Absent };
        let expires_at_ms = entry.expires_at_ms;
        let mut entry = encode_entry(entry);
        // Either may have taken over the buffer of a whole read result.
        entry.key.shrink_to_fit();
        entry.value.shrink_to_fit();
        Self::Present { entry: Some(entry), expires_at_ms }
    }
}

struct Watcher {
    service: Arc<Service>,
    session: Session,
    database: AuthorizedDatabase,
    keys: Vec<Key>,
    /// The state of each of `keys`.
    states: Vec<KeyState>,
    /// The sequence number of the last read. `states` already includes the events up to it.
    read_sequence: u64,
}

impl Watcher {
    /// Reads in the budget of requests, and then moves the size of the result to the stream's `reservation`.
    async fn read_states(&mut self, reservation: &mut Reservation) -> Result<(), RequestError> {
        let request = ReadRequest { keys: self.keys.clone(), ..ReadRequest::default() };
        let mut read_reservation = self.service.create_reservation(&self.session);
        let snapshot =
            self.service.read_entries(&self.session, &self.database, request, &mut read_reservation).await?;
        reservation.resize_to(read_reservation.get_size_bytes())?;
        self.states = snapshot.entries.into_iter().map(KeyState::from).collect();
        self.read_sequence = snapshot.sequence;
        Ok(())
    }

    /// Returns `None` at the end of the stream.
    async fn receive_frame(&mut self, subscription: &mut PageStream) -> Option<Bytes> {
        let started_at = Instant::now();
        loop {
            let FeedPage { events, mut reservation, .. } = subscription.receive_page().await?.ok()?;
            let is_changed = self.apply_events(events.iter().map(|shared| &shared.event));
            drop(events);
            if is_changed {
                if self.states.iter().any(|state| matches!(state, KeyState::Present { entry: None, .. })) {
                    // Boxed, so that the future of an idle watch stays small.
                    Box::pin(self.read_states(&mut reservation)).await.ok()?;
                }
                return Some(reservation.hold_buffer(self.encode_frame()));
            }
            if started_at.elapsed() >= KEEP_ALIVE_DELAY {
                return Some(Bytes::from_static(&[0; 4]));
            }
        }
    }

    /// Advances `states` to the last of the consecutive `events`. Returns whether a key was written or has expired.
    fn apply_events<'a>(&mut self, events: impl DoubleEndedIterator<Item = &'a FeedEvent> + Clone) -> bool {
        let newest_first = events.rev().take_while(|event| event.versionstamp.sequence > self.read_sequence);
        let Some(time_ms) = newest_first.clone().next().map(|event| event.time_ms) else { return false };
        let mut is_changed = false;
        for (key, state) in self.keys.iter().zip(&mut self.states) {
            if let Some(new_state) = newest_first.clone().find_map(|event| find_written_state(event, key)) {
                (*state, is_changed) = (new_state, true);
            }
            // A commit treats an overdue key as absent before the feed shows its removal.
            if matches!(state, KeyState::Present { expires_at_ms: Some(deadline_ms), .. } if *deadline_ms <= time_ms)
            {
                (*state, is_changed) = (KeyState::Absent, true);
            }
        }
        is_changed
    }

    /// Encodes `states`, which must have every entry, and evicts the large values.
    fn encode_frame(&mut self) -> Vec<u8> {
        let describe_state = |state: &mut KeyState| {
            let entry_if_changed = match state {
                KeyState::Absent => None,
                KeyState::Present { entry, .. } => {
                    let evicted_entry = entry.take_if(|entry| entry.value.len() > MAX_CACHED_VALUE_BYTES);
                    Some(evicted_entry.or_else(|| entry.clone()).expect("an evicted entry was read again"))
                }
            };
            WatchKeyOutput { changed: true, entry_if_changed }
        };
        let keys = self.states.iter_mut().map(describe_state).collect();
        let output = WatchOutput { status: SnapshotReadStatus::SrSuccess.into(), keys }.encode_to_vec();
        [&(output.len() as u32).to_le_bytes()[..], &output].concat()
    }
}

/// Returns the state in which `event` leaves `key`, if it writes that key.
fn find_written_state(event: &FeedEvent, key: &Key) -> Option<KeyState> {
    let change = &event.changes[event.changes.binary_search_by(|change| change.key.cmp(key)).ok()?];
    let (versionstamp, expires_at_ms) = (event.versionstamp, change.expires_at_ms);
    Some(
        change
            .value
            .clone()
            .map(|value| Entry { key: key.clone(), value, versionstamp, expires_at_ms })
            .into(),
    )
}
