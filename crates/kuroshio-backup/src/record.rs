//! The records of a backup's log. The manifest is the result of applying them in order.

use kuroshio_proto::{Change, FeedEvent, FeedPosition, Value};
use serde::{Deserialize, Serialize};

use crate::chain::ChainId;
use crate::deletion::Deletion;
use crate::settings::SourceSettings;
use crate::tokens::StoredToken;
use crate::{ObjectSeries, Point};

/// The block of the records that concern no single database. It follows all others.
const SHARED_BLOCK: u16 = 256;

/// Add variants at the end.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Record {
    /// Starts a chain, and ends the earlier ones of its name.
    Begin(ChainId, Box<ChainStart>),
    /// The next events of a chain. No later event has a commit time before `min_next_time_ms`.
    Events {
        chain: ChainId,
        events: Vec<FeedEvent>,
        min_next_time_ms: u64,
    },
    /// The settings of every later point of a chain.
    Settings(ChainId, Box<SourceSettings>),
    /// The snapshot is stored, and the chain has every event up to `first_point`.
    Complete {
        chain: ChainId,
        snapshot: ObjectSeries,
        first_point: Point,
        horizon_ms: u64,
    },
    /// Ends the chains of `name`. With `deleted_at_ms`, their database did not exist at that time.
    End {
        name: String,
        deleted_at_ms: Option<u64>,
    },
    Progress(Progress),
    /// The token with this id.
    Token(String, StoredToken),
    /// A deletion under this name. From format version 4.
    Deletion(String, Deletion),
    /// Every deletion before the [`Progress::catalog_time_ms`] of each later record precedes that record. From format version 4.
    DeletionsListed,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ChainStart {
    pub name: String,
    pub settings: SourceSettings,
    pub position: FeedPosition,
    /// The fields of [`crate::Chain`].
    pub leading_time_ms: Option<u64>,
    pub absent_at_ms: u64,
    #[serde(skip)]
    pub unique_id: Option<u64>,
}

/// The result of one pass over all databases. It extends the chains of idle databases without a record for each.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// Every database that existed at this time has a chain, or is in `lagging_names`. It is 0 until the catalog has answered.
    pub catalog_time_ms: u64,
    /// The open chain of every other name has all commits before this time. It is 0 if there is no such chain.
    pub min_next_time_ms: u64,
    /// In ascending order.
    pub lagging_names: Vec<String>,
}

impl Progress {
    pub fn is_lagging(&self, name: &str) -> bool {
        self.lagging_names.binary_search_by(|other| other.as_str().cmp(name)).is_ok()
    }
}

impl Record {
    pub fn as_progress(&self) -> Option<&Progress> {
        if let Self::Progress(progress) = self { Some(progress) } else { None }
    }

    /// Returns the block of a feed object that holds the record. All records of one name share a block.
    pub fn get_block(&self) -> u16 {
        match self {
            Self::Begin(chain, _)
            | Self::Events { chain, .. }
            | Self::Settings(chain, _)
            | Self::Complete { chain, .. } => chain.get_block(),
            Self::End { name, .. } | Self::Deletion(name, _) => {
                ChainId::get_name_range(name).start().get_block()
            }
            Self::Progress(_) | Self::Token(..) | Self::DeletionsListed => SHARED_BLOCK,
        }
    }

    /// Estimates the memory of the record.
    pub fn measure_memory(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Events { events, .. } => measure_events(events),
                Self::Progress(progress) => {
                    progress.lagging_names.iter().map(|name| size_of::<String>() + name.len()).sum()
                }
                _ => 0,
            }
    }
}

/// Estimates the memory of `events`.
pub(crate) fn measure_events(events: &[FeedEvent]) -> usize {
    let measure_change = |change: &Change| {
        size_of::<Change>() + change.key.len() + change.value.as_ref().map_or(0, Value::get_size_bytes)
    };
    size_of_val(events) + events.iter().flat_map(|event| &event.changes).map(measure_change).sum::<usize>()
}
