//! Watches: a strong read of the keys, then their changes from the feed, starting at the read's position.
//!
//! Each frame is one snapshot, and has the entry of every key, because Deno presents `changed: false` as an absent
//! key. A watch lasts indefinitely, so it caches only small values, and reads the keys again if a frame needs a large
//! value that did not change.
//!
//! The stream always ends cleanly, whatever the cause: both clients then reconnect, and learn of a lasting error from
//! the status of that request. Deno's delay grows with each reconnection of a watch, to 12 s, so ends must be rare.
//! One cause is a node that is cut off. The client then also leaves its connection, so that a load balancer can choose
//! another node. An outage of the database alone ends nothing.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use denokv_proto::datapath::{KvEntry, SnapshotReadStatus, Watch, WatchKeyOutput, WatchOutput};
use futures::{StreamExt, stream};
use kuroshio_catalog::{Access, AuthorizedDatabase};
use kuroshio_feed::SharedEvent;
use kuroshio_proto::{
    Entry, FeedFilter, FeedPosition, InvalidRequest, Key, ReadRequest, RequestError, Unknown,
};
use kuroshio_service::{FeedPage, PageStream, Reservation, SendWindow, Service, Session, convert_result};
use prost::Message;
use tokio::time::Instant;

use super::{AdmittedRequest, EndpointPath, KvError, admit_request, encode_entry, measure_conversion};
use crate::connection::StreamFormat;

const MAX_WATCHED_KEY_COUNT: usize = 10;
/// The size of the largest value that a watch keeps between frames.
const MAX_CACHED_VALUE_BYTES: usize = 4096;
/// The time without a frame after which the next feed page causes an empty one.
const KEEP_ALIVE_DELAY: Duration = Duration::from_secs(4);

pub(super) async fn watch_keys(
    State(service): State<Arc<Service>>,
    Path(EndpointPath { name, .. }): Path<EndpointPath>,
    request: Request,
) -> Result<Response, KvError> {
    let window = request.extensions().get::<Arc<SendWindow>>().cloned();
    let version = request.version();
    let AdmittedRequest {
        session,
        database,
        message: Watch { keys },
        reservation: _reservation,
        charge: _charge,
    } = admit_request(&service, &name, Access::Read, request).await?;
    if keys.len() > MAX_WATCHED_KEY_COUNT {
        let message = format!("keys has {} elements, expected at most {MAX_WATCHED_KEY_COUNT}", keys.len());
        return Err(InvalidRequest::new(message).into());
    }
    let mut key_reservation = service.create_request_reservation(&session);
    key_reservation.add_bytes(keys.iter().map(|watched| watched.key.len() + size_of::<KeyState>()).sum())?;
    let keys = keys.into_iter().map(|watched| Key(watched.key.into())).collect();
    let mut watcher = Watcher {
        service: service.clone(),
        session: session.clone(),
        database,
        keys,
        states: Vec::new(),
        cache_reservation: key_reservation.create_sibling(),
        _key_reservation: key_reservation,
        read_position: FeedPosition::default(),
        window,
    };
    let mut reservation = service.create_stream_reservation(&session);
    watcher.read_states(&mut reservation).await?;
    let pad_frame = move |frame| StreamFormat::KvWatch.pad_chunk(version, frame);
    let first_frame = pad_frame(watcher.encode_frame(reservation).await?);
    let filter = FeedFilter::new(watcher.keys.clone(), Vec::new(), true).with_purges();
    let stall_policy = Extension(service.create_stall_policy(&session));
    let subscription = PageStream::new(&service, session, &name, watcher.read_position, filter);
    let retirement = watcher.window.as_ref().map(|window| window.get_retirement_token()).unwrap_or_default();
    // A client starts a watch only for a consumer that waits, so the first frame needs no admission.
    let later_frames =
        stream::unfold((watcher, subscription), move |(mut watcher, mut subscription)| async move {
            let mut frame = pad_frame(watcher.receive_frame(&mut subscription).await?);
            if let Some(window) = &watcher.window {
                frame = window.admit_frame(frame).await;
            }
            Some((frame, (watcher, subscription)))
        })
        .take_until(retirement.cancelled_owned());
    let body = Body::from_stream(stream::iter([first_frame]).chain(later_frames).map(Ok::<_, Infallible>));
    Ok(([(CONTENT_TYPE, "application/octet-stream")], stall_policy, body).into_response())
}

enum KeyState {
    Absent,
    /// No frame has delivered the entry yet.
    Written(Entry),
    Delivered {
        /// `None` for a value above `MAX_CACHED_VALUE_BYTES`, and if the budget had no room.
        entry: Option<KvEntry>,
        expires_at_ms: Option<u64>,
    },
}

impl From<Option<Entry>> for KeyState {
    fn from(entry: Option<Entry>) -> Self {
        entry.map_or(Self::Absent, Self::Written)
    }
}

impl KeyState {
    fn get_size_bytes(&self) -> usize {
        match self {
            Self::Written(entry) => entry.key.len() + entry.value.get_size_bytes(),
            Self::Delivered { entry: Some(entry), .. } => entry.key.len() + entry.value.len(),
            Self::Absent | Self::Delivered { entry: None, .. } => 0,
        }
    }

    /// Returns the entry for a frame, and keeps a copy of a small one. It must not have been evicted.
    fn deliver_entry(&mut self) -> Option<KvEntry> {
        let (expires_at_ms, entry) = match std::mem::replace(self, Self::Absent) {
            Self::Absent => return None,
            Self::Written(entry) => (entry.expires_at_ms, encode_entry(entry)),
            Self::Delivered { entry, expires_at_ms } => {
                (expires_at_ms, entry.expect("an evicted entry was read again"))
            }
        };
        let cached_entry = (entry.value.len() <= MAX_CACHED_VALUE_BYTES).then(|| entry.clone());
        *self = Self::Delivered { entry: cached_entry, expires_at_ms };
        Some(entry)
    }
}

struct Watcher {
    service: Arc<Service>,
    session: Session,
    database: AuthorizedDatabase,
    keys: Vec<Key>,
    /// The state of each of `keys`.
    states: Vec<KeyState>,
    /// Covers the entries that `states` keeps between frames.
    cache_reservation: Reservation,
    _key_reservation: Reservation,
    /// The position of the last read. `states` already includes the events up to it.
    read_position: FeedPosition,
    /// `None` with HTTP/1.1, where a watch has its own connection.
    window: Option<Arc<SendWindow>>,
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
        self.read_position = snapshot.position;
        Ok(())
    }

    /// Returns `None` at the end of the stream.
    async fn receive_frame(&mut self, subscription: &mut PageStream) -> Option<Bytes> {
        let started_at = Instant::now();
        loop {
            let FeedPage { events, mut reservation, .. } = subscription.receive_page().await?.ok()?;
            let is_changed = self.apply_events(&events);
            drop(events);
            if is_changed {
                if self.states.iter().any(|state| matches!(state, KeyState::Delivered { entry: None, .. })) {
                    // Boxed, so that the future of an idle watch stays small.
                    Box::pin(self.read_states(&mut reservation)).await.ok()?;
                }
                return Box::pin(self.encode_frame(reservation)).await.ok();
            }
            if started_at.elapsed() >= KEEP_ALIVE_DELAY {
                return Some(Bytes::from_static(&[0; 4]));
            }
        }
    }

    /// Advances `states` to the last of the consecutive `events`. Returns whether a key was written or purged, or has expired.
    fn apply_events(&mut self, events: &[Arc<SharedEvent>]) -> bool {
        let newest_first = events
            .iter()
            .rev()
            .take_while(|shared| shared.event.versionstamp.sequence > self.read_position.sequence);
        let Some(time_ms) = newest_first.clone().next().map(|shared| shared.event.time_ms) else {
            return false;
        };
        let mut is_changed = false;
        for (key, state) in self.keys.iter().zip(&mut self.states) {
            if let Some(new_state) = newest_first.clone().find_map(|event| find_written_state(event, key)) {
                (*state, is_changed) = (new_state, true);
            }
            // A commit treats an overdue key as absent before the feed shows its removal.
            if let KeyState::Written(Entry { expires_at_ms, .. }) | KeyState::Delivered { expires_at_ms, .. } =
                state
                && expires_at_ms.is_some_and(|deadline_ms| deadline_ms <= time_ms)
            {
                (*state, is_changed) = (KeyState::Absent, true);
            }
        }
        is_changed
    }

    /// Encodes `states`, which must have every entry, in a buffer that holds the stream's `reservation`.
    async fn encode_frame(&mut self, mut reservation: Reservation) -> Result<Bytes, Unknown> {
        let mut states = std::mem::take(&mut self.states);
        // A watch can repeat a key, so a frame can be larger than its page.
        let entry_bytes: usize = states.iter().map(KeyState::get_size_bytes).sum();
        reservation.resize_to(entry_bytes.max(reservation.get_size_bytes()))?;
        let written_entries = states
            .iter()
            .filter_map(|state| if let KeyState::Written(entry) = state { Some(entry) } else { None });
        let conversion_bytes = measure_conversion(written_entries);
        let frame;
        (self.states, frame) = convert_result(conversion_bytes, move || {
            let describe_state = |state: &mut KeyState| WatchKeyOutput {
                changed: true,
                entry_if_changed: state.deliver_entry(),
            };
            let keys = states.iter_mut().map(describe_state).collect();
            let output = WatchOutput { status: SnapshotReadStatus::SrSuccess.into(), keys }.encode_to_vec();
            let frame = [&(output.len() as u32).to_le_bytes()[..], &output].concat();
            (states, reservation.resize_to(frame.len()).map(|()| reservation.attach_to(frame)))
        })
        .await;
        if self
            .cache_reservation
            .resize_to_bulk(self.states.iter().map(KeyState::get_size_bytes).sum())
            .is_err()
        {
            self.cache_reservation.take_all();
            for state in &mut self.states {
                if let KeyState::Delivered { entry, .. } = state {
                    *entry = None;
                }
            }
        }
        frame
    }
}

/// Returns the state in which `shared` leaves `key`, if it writes or purges that key.
fn find_written_state(shared: &SharedEvent, key: &Key) -> Option<KeyState> {
    let event = &shared.event;
    let Ok(index) = event.changes.binary_search_by(|change| change.key.cmp(key)) else {
        return shared.iter_purged_ranges().any(|range| range.contains_key(key)).then_some(KeyState::Absent);
    };
    let change = &event.changes[index];
    let (versionstamp, expires_at_ms) = (event.versionstamp, change.expires_at_ms);
    Some(
        change
            .value
            .clone()
            .map(|value| Entry { key: key.clone(), value, versionstamp, expires_at_ms })
            .into(),
    )
}
