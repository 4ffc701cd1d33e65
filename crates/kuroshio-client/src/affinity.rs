//! Sends a database's calls to the gateway that the replies name, which saves a hop between two nodes.
//!
//! Following every hint would put all calls of a hot database on one gateway. So in each window a gateway gets at
//! most twice its even share of the calls by preference, plus a number that a quiet client never reaches.

use std::hash::BuildHasher;

use foldhash::HashMap;
use kuroshio_grpc::v1::{StreamReply, stream_reply};

/// The table of preferred gateways starts again at this size, about 9 MiB.
const MAX_DATABASE_COUNT: usize = 400_000;
const WINDOW_MS: u64 = 100;
const MAX_SHARE_RATIO: usize = 2;
const UNLIMITED_CALL_COUNT: usize = 32;

pub(crate) struct Affinity {
    /// The id of the preferred gateway, by the hash of the database's name. A collision only costs the hop.
    preferred_ids: HashMap<u64, u32>,
    /// The index of the connection on which each id was last reported.
    gateway_indexes: HashMap<u32, usize>,
    window_end_ms: u64,
    /// The calls in this window: all of them, and those that followed a hint to each gateway.
    call_count: usize,
    preferred_call_counts: Vec<usize>,
}

impl Affinity {
    pub(crate) fn new(gateway_count: usize) -> Self {
        Self {
            preferred_ids: HashMap::default(),
            gateway_indexes: HashMap::default(),
            window_end_ms: 0,
            call_count: 0,
            preferred_call_counts: vec![0; gateway_count],
        }
    }

    pub(crate) fn has_preferences(&self) -> bool {
        !self.preferred_ids.is_empty()
    }

    /// Records that the connection at `index` leads to the node `gateway_id`, and to no other.
    pub(crate) fn record_gateway(&mut self, index: usize, gateway_id: u32) {
        if self.gateway_indexes.get(&gateway_id) != Some(&index) {
            self.gateway_indexes.retain(|_, other_index| *other_index != index);
            self.gateway_indexes.insert(gateway_id, index);
        }
    }

    /// Records the hint in `reply`, or its absence. Errors and pages of the feed never have one.
    pub(crate) fn record_reply(&mut self, database: &str, reply: &StreamReply) {
        let is_routed =
            matches!(reply.result, Some(stream_reply::Result::Outcome(_) | stream_reply::Result::Read(_)));
        if let Some(gateway_id) = reply.preferred_gateway_id {
            if self.preferred_ids.len() >= MAX_DATABASE_COUNT {
                self.preferred_ids.clear();
            }
            self.preferred_ids.insert(self.preferred_ids.hasher().hash_one(database), gateway_id);
        } else if is_routed && self.has_preferences() {
            self.preferred_ids.remove(&self.preferred_ids.hasher().hash_one(database));
        }
    }

    /// Counts a new call on `database`, and returns the index of the gateway that it should use.
    pub(crate) fn choose_gateway(&mut self, now_ms: u64, database: &str) -> Option<usize> {
        if !self.has_preferences() {
            return None;
        }
        if now_ms >= self.window_end_ms {
            (self.window_end_ms, self.call_count) = (now_ms + WINDOW_MS, 0);
            self.preferred_call_counts.fill(0);
        }
        self.call_count += 1;
        let gateway_id = self.preferred_ids.get(&self.preferred_ids.hasher().hash_one(database))?;
        let index = *self.gateway_indexes.get(gateway_id)?;
        let max_count =
            UNLIMITED_CALL_COUNT + MAX_SHARE_RATIO * self.call_count / self.preferred_call_counts.len();
        let preferred_count = &mut self.preferred_call_counts[index];
        (*preferred_count < max_count).then(|| {
            *preferred_count += 1;
            index
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_reply(preferred_gateway_id: Option<u32>) -> StreamReply {
        let result = Some(stream_reply::Result::Read(Default::default()));
        StreamReply { tag: 0, result, preferred_gateway_id, ..Default::default() }
    }

    #[test]
    fn hot_database_exceeds_its_gateway_share_and_a_quiet_one_does_not() {
        let mut affinity = Affinity::new(20);
        affinity.record_gateway(3, 70);
        affinity.record_reply("game", &build_reply(Some(70)));
        let mut count_preferred_calls = |now_ms, call_count| {
            (0..call_count).filter(|_| affinity.choose_gateway(now_ms, "game") == Some(3)).count()
        };
        assert_eq!(count_preferred_calls(0, 10_000), 1_000 + UNLIMITED_CALL_COUNT);
        assert_eq!(count_preferred_calls(WINDOW_MS, UNLIMITED_CALL_COUNT), UNLIMITED_CALL_COUNT);
    }

    #[test]
    fn preference_ends_with_a_result_without_a_hint_or_a_connection_to_another_node() {
        let mut affinity = Affinity::new(20);
        affinity.record_gateway(3, 70);
        affinity.record_reply("game", &build_reply(Some(70)));
        affinity.record_reply("other", &build_reply(Some(70)));
        let error = Some(stream_reply::Result::Error(Default::default()));
        affinity.record_reply("game", &StreamReply { result: error, ..build_reply(None) });
        affinity.record_reply("other", &build_reply(None));
        assert_eq!(["game", "other"].map(|name| affinity.choose_gateway(0, name)), [Some(3), None]);
        affinity.record_gateway(3, 71);
        assert_eq!(affinity.choose_gateway(0, "game"), None);
    }
}
