//! The shares of a token in the budgets of the gateway.

use std::hash::BuildHasher;

use axum::http::HeaderMap;
use kuroshio_admission::{ByteBudget, MemoryPriority, Reservation};
use kuroshio_catalog::Grant;
use kuroshio_routing::CallerMemory;

use super::body::REQUEST_OVERHEAD_BYTES;
use super::session::parse_bearer_token;
use super::{Service, Session};

/// Requests to silent shards leave 1/16 of each budget to the bulk reservations of their token. That holds the largest bundle.
const BULK_HEADROOM_DIVISOR: usize = 16;

impl Service {
    /// Returns an empty reservation in the session's share. Only the whole budget limits the admin token.
    pub fn create_reservation(&self, session: &Session) -> Reservation {
        self.memory.in_flight.create_reservation(session.holder)
    }

    pub(crate) fn identify_holder(&self, grant: &Grant) -> Option<u64> {
        match grant {
            Grant::ClusterAdmin => None,
            // The requests of a replaced secret must not use the share of its successor.
            Grant::Scoped(token) => Some(self.token_hasher.hash_one((&token.id, token.issued_at_ms))),
        }
    }

    /// Like [`Self::create_reservation`], in the memory of open requests.
    pub fn create_request_reservation(&self, session: &Session) -> Reservation {
        self.memory.open_requests.create_reservation(session.holder)
    }

    /// Like [`Self::create_reservation`], in the memory of feed requests.
    pub(crate) fn create_feed_reservation(&self, session: &Session) -> Reservation {
        self.memory.feed_requests.create_reservation(session.holder)
    }

    /// Like [`Self::create_reservation`], in the memory of the pages of streams.
    pub fn create_stream_reservation(&self, session: &Session) -> Reservation {
        self.memory.stream_pages.create_reservation(session.holder)
    }

    /// Returns an empty reservation in the share of the token in `headers`. All requests without a token that this node
    /// knows have one budget of their own.
    pub fn identify_sender(&self, headers: &HeaderMap, is_feed_request: bool) -> Reservation {
        let budget = if is_feed_request { &self.memory.feed_requests } else { &self.memory.open_requests };
        match parse_bearer_token(headers).and_then(|token| self.catalog.authenticate_token(token).ok()) {
            Some(grant) => budget.create_reservation(self.identify_holder(&grant)),
            None => self.memory.anonymous_requests.create_reservation(None),
        }
    }

    /// Returns the memory that the token `holder` has for requests to silent shards, which hold `overhead_bytes`
    /// besides their operation.
    pub(crate) fn measure_share_memory(
        &self,
        holder: Option<u64>,
        overhead_bytes: usize,
        exceeds_connection_share: bool,
    ) -> CallerMemory {
        if exceeds_connection_share {
            return CallerMemory { overhead_bytes, free_bytes: 0, free_request_count: 0 };
        }
        let get_free_bytes = |budget: &ByteBudget| {
            let headroom_bytes = budget.get_max_bytes() / BULK_HEADROOM_DIVISOR;
            budget.get_free_bytes_within(holder, MemoryPriority::Bulk).saturating_sub(headroom_bytes)
        };
        CallerMemory {
            overhead_bytes,
            free_bytes: get_free_bytes(&self.memory.in_flight),
            // One unanswered call also keeps a whole batch open.
            free_request_count: get_free_bytes(&self.memory.open_requests) / REQUEST_OVERHEAD_BYTES,
        }
    }

    /// Like [`Self::measure_share_memory`], for the token of `session`.
    pub(crate) fn measure_session_memory(&self, session: &Session, overhead_bytes: usize) -> CallerMemory {
        self.measure_share_memory(session.holder, overhead_bytes, session.exceeds_connection_share)
    }
}
