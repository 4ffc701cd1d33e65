//! Distributes change feeds to the nodes that follow them. It performs no I/O, so the simulator runs it too.
//!
//! A node keeps one bounded, gapless *window* of the newest events of each feed that it follows, and all of its
//! [`FeedReader`]s share it. A long poll of the shard fills the window. While a feed is busy, the node instead subscribes to its
//! parent in a tree of *relays*, which pushes pages without waiting for a round trip. So a busy feed leaves its shard once, through a
//! follower, and enters each region once.
//!
//! Relays hold only soft state, and never retransmit: whatever a parent does not deliver in time, the node polls from the shard.
//! Each page names the position that it follows, and extends only a window that ends there, so a window holds one history.
//! Nothing here knows tokens. The gateway that delivers an event to a client checks the client's token.

mod backlog;
mod downstream;
mod event;
mod hub;
mod key_index;
mod message;
mod reader;
mod shard_poll;
mod task;
mod tree;
mod upstream;
mod window;

pub use event::{Encoding, EventPage, SharedEvent};
pub use hub::{FEED_TASK_BYTES, FeedConfig, FeedHost, FeedHub, FeedId, FeedMemory, FeedMetrics};
pub use reader::FeedReader;
pub use shard_poll::PAGE_EVENT_COUNT;
pub use tree::list_parents;
