//! The shares in which open requests count: their heads, tasks, unread input and unsent replies.

use axum::http::HeaderMap;

use super::session::parse_bearer_token;
use super::{Reservation, Service, Session};

impl Service {
    /// Returns an empty reservation in the session's share of the memory of open requests.
    pub(crate) fn create_request_reservation(&self, session: &Session) -> Reservation {
        self.open_requests.create_reservation(self.identify_holder(&session.grant))
    }

    /// Like [`Self::create_request_reservation`], in the memory of feed requests.
    pub(super) fn create_feed_reservation(&self, session: &Session) -> Reservation {
        self.feed_requests.create_reservation(self.identify_holder(&session.grant))
    }

    /// Returns an empty reservation in the share of the token in `headers`. All requests without a token that this node
    /// knows have one budget of their own.
    pub(crate) fn identify_sender(&self, headers: &HeaderMap, is_feed_request: bool) -> Reservation {
        let budget = if is_feed_request { &self.feed_requests } else { &self.open_requests };
        match parse_bearer_token(headers).and_then(|token| self.catalog.authenticate_token(token).ok()) {
            Some(grant) => budget.create_reservation(self.identify_holder(&grant)),
            None => self.anonymous_requests.create_reservation(None),
        }
    }
}
