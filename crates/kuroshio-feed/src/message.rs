//! The messages between a relay and its children. Any of them may be lost, repeated or reordered.

use std::borrow::Cow;

use bytes::Bytes;
use kuroshio_proto::{FeedEvent, FeedPosition, codec};
use kuroshio_routing::{ServiceId, encode_service_message};
use serde::{Deserialize, Serialize};

use crate::FeedId;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Header {
    /// Starts or renews a subscription, and acknowledges the events up to `after`.
    Subscribe {
        subscription_id: u64,
        after: FeedPosition,
        /// Whether strong reads on a read replica wait for these events.
        is_urgent: bool,
    },
    Unsubscribe {
        subscription_id: u64,
    },
    /// The payload has the consecutive events that follow `start`.
    Page {
        start: FeedPosition,
    },
}

impl Header {
    pub fn encode_message(self, feed: FeedId, events: &[Cow<FeedEvent>]) -> Bytes {
        encode_service_message(ServiceId::Feed, &codec::encode(&(feed, self, events)))
    }
}
