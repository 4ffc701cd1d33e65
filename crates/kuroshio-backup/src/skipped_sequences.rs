//! A restore starts at the time in microseconds. A loaded source leads that by the numbers that it has skipped after accepted
//! losses, so the restore adds them. Starting at the source's head instead would let two restores overlap.

use std::collections::HashMap;
use std::time::Duration;

use kuroshio_proto::SEQUENCES_PER_ACCEPTED_LOSS;
use tokio::time::timeout;

use crate::chain::ChainId;
use crate::load::SEQUENCE_LEAD_UNIT;
use crate::{Chain, Connection, Manifest, Restorer};

/// It exceeds a listing at the highest round-trip time. The gateway ends the wait for an unavailable shard earlier.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(40);

/// Returns the numbers that a database has skipped between `first_sequence` and `last_sequence`, if it may lead the clock by them.
fn count_skipped_sequences(first_sequence: u64, last_sequence: u64) -> u64 {
    let issued_count = last_sequence.saturating_sub(first_sequence);
    if first_sequence >= SEQUENCE_LEAD_UNIT {
        issued_count - issued_count % SEQUENCES_PER_ACCEPTED_LOSS
    } else {
        0
    }
}

impl Manifest {
    /// Returns the last sequence number of each chain's database, where a later chain or a deletion has a higher one than the chain.
    pub(crate) fn find_later_sequences(&self) -> HashMap<ChainId, u64> {
        let find_sequence = |chain: &Chain| {
            let incarnation = Some(chain.get_incarnation()?);
            let chains = self
                .iter_named_chains(&chain.database)
                .filter(|other| other.get_incarnation() == incarnation);
            let deletions = (self.deletions.get(&chain.database).into_iter().flatten())
                .filter(|deletion| Some(deletion.incarnation) == incarnation);
            let sequence = chains
                .map(|other| other.last_point.sequence)
                .chain(deletions.filter_map(|deletion| deletion.last_sequence))
                .max()?;
            (sequence > chain.last_point.sequence).then_some((chain.id, sequence))
        };
        self.chains.values().filter_map(find_sequence).collect()
    }
}

async fn fetch_live_count(source: &Connection) -> Option<u64> {
    let description = timeout(SOURCE_TIMEOUT, source.describe_database_once()).await.ok()?.ok()?;
    Some(count_skipped_sequences(description.record.settings.initial_sequence, description.sequence?))
}

async fn fetch_deleted_sequence(source: &Connection, incarnation: Option<u64>) -> Option<u64> {
    let page = timeout(SOURCE_TIMEOUT, source.list_deletions()).await.ok()?.ok()?;
    page.deletions.iter().find(|deletion| Some(deletion.incarnation) == incarnation)?.last_sequence
}

impl Restorer {
    /// Returns the numbers that the source of `chain` has skipped, as far as the backup or this cluster shows them.
    pub(crate) async fn fetch_skipped_count(&self, chain: &Chain, restored_name: &str) -> u64 {
        let source = self.connection.with_name(chain.database.as_str());
        // Under the name of the source, the shard continues above the source's numbers.
        let (live_count, deleted_sequence) = match restored_name == chain.database {
            true => (None, None),
            false => tokio::join!(
                fetch_live_count(&source),
                fetch_deleted_sequence(&source, chain.get_incarnation())
            ),
        };
        let last_sequence = deleted_sequence.max(self.later_sequences.get(&chain.id).copied());
        count_skipped_sequences(chain.last_point.sequence, last_sequence.unwrap_or(0))
            .max(live_count.unwrap_or(0))
    }
}
