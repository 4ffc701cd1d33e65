//! Restores the databases of a backup in groups.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::stream::{self, StreamExt};
use kuroshio_client::DatabaseDefinition;
use kuroshio_progress::print_notice;
use kuroshio_proto::{RequestError, UnknownReason};
use tokio::time::timeout;

use crate::restore_group::GroupMember;
use crate::restore_queue::{Deferral, RestoreQueue, RestoreTicket};
use crate::tokens::import_tokens;
use crate::{Chain, Manifest, Restorer};

/// The time after which a listed database without a description counts as existing.
const DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CONCURRENT_DESCRIPTION_COUNT: usize = 256;

/// The result of [`Restorer::restore_all`].
#[derive(Debug, Default)]
pub struct RestoreSummary {
    /// The databases that the call has restored.
    pub restored_count: usize,
    /// The databases that were skipped, because the cluster has a complete one of their name.
    pub existing_count: usize,
    /// The databases that could not be restored. The call has printed the error of each.
    pub failed_count: usize,
    /// The reason that the source may have had further databases.
    pub listing_error: Option<anyhow::Error>,
}

impl RestoreSummary {
    fn record_failure(&mut self, name: &str, error: &anyhow::Error) {
        print_notice!("cannot restore database {name:?}: {error:#}");
        self.failed_count += 1;
    }
}

impl Restorer {
    /// Returns those of the listed `names` whose shards have lost their databases. It does not wait for a shard without a leader.
    async fn find_lost_names<'a>(&self, names: &[&'a str]) -> BTreeSet<&'a str> {
        let describe_database = async |&name: &&'a str| {
            let connection = self.connection.with_name(name);
            let result = timeout(DESCRIPTION_TIMEOUT, connection.describe_database_once()).await;
            matches!(result, Ok(Err(RequestError::Unknown(cause))) if cause.reason == UnknownReason::DatabaseNotFound)
                .then_some(name)
        };
        let results =
            stream::iter(names).map(describe_database).buffer_unordered(MAX_CONCURRENT_DESCRIPTION_COUNT);
        results.filter_map(std::future::ready).collect().await
    }

    /// Restores every database that existed at the target, under its name, unless the cluster has a complete one of that name.
    /// So a second call continues an interrupted one. One database's failure does not stop the others.
    pub async fn restore_all(
        &self,
        manifest: &Manifest,
        override_placement: impl Fn(DatabaseDefinition) -> DatabaseDefinition,
    ) -> Result<RestoreSummary> {
        if self.target.is_some() && !manifest.has_all_deletions && manifest.get_sole_chain().is_none() {
            print_notice!(
                "warning: an earlier release wrote or served the backup, so it has no record of a database that was deleted \
                 before its first scan"
            );
        }
        self.import_invalidations().await?;
        let records = self.connection.list_databases().await?.into_iter();
        let existing_names: HashSet<_> =
            records.filter(|record| record.settings.load_id.is_none()).map(|record| record.name).collect();
        let names: BTreeSet<_> = manifest
            .chains
            .values()
            .map(|chain| &chain.database)
            .chain(&manifest.progress.lagging_names)
            .chain(manifest.deletions.keys())
            .collect();
        let (mut summary, mut chains, mut skipped_names) =
            (RestoreSummary::default(), Vec::new(), Vec::new());
        for name in names {
            match manifest.find_chain(name, self.target) {
                Ok(None) => {}
                _ if existing_names.contains(name) => skipped_names.push(name.as_str()),
                Ok(Some(chain)) => chains.push(chain),
                Err(error) => summary.record_failure(name, &error),
            }
        }
        if self.target.is_none() {
            chains.iter().for_each(|chain| manifest.warn_of_chain_end(&chain.database));
        }
        chains.sort_unstable_by_key(|chain| chain.id);
        let build_definition =
            |chain: &&Chain| override_placement(chain.build_definition(&chain.database, self.target));
        let definitions = Vec::from_iter(chains.iter().map(build_definition));
        let mut queue = RestoreQueue::new(&definitions, self.connection.get_request_timeout());
        let groups = stream::unfold(&mut queue, async |queue| Some((queue.take_group().await?, queue)));
        let groups = groups.map(async |(tickets, permit)| {
            let build_member = |ticket: RestoreTicket| GroupMember {
                chain: chains[ticket.index],
                definition: definitions[ticket.index].clone(),
                ticket: Some(ticket),
            };
            let members = Vec::from_iter(tickets.into_iter().map(build_member));
            let chains = Vec::from_iter(members.iter().map(|member| member.chain));
            chains.into_iter().zip(self.restore_group(members, Some(permit)).await)
        });
        let mut results = Box::pin(groups.buffer_unordered(usize::MAX).flat_map(stream::iter));
        while let Some((chain, result)) = results.next().await {
            match result {
                Ok(_) => summary.restored_count += 1,
                Err(error) if error.is::<Deferral>() => {}
                Err(error) => summary.record_failure(&chain.database, &error),
            }
            self.directory.progress.set_message(format!(
                "{} of {} databases",
                summary.restored_count,
                chains.len()
            ));
        }
        drop(results);
        for definition in queue.into_remaining_indexes().map(|index| &definitions[index]) {
            let error = anyhow!("the restores in its home region {:?} are stalled", definition.home_region);
            summary.record_failure(&definition.name, &error);
        }
        // They come last, so that no client with a prefix scope creates a name before it is restored.
        if let Some(tokens) = &self.tokens {
            import_tokens(&self.connection, &tokens.remaining_tokens, None).await?;
        }
        let lost_names = self.find_lost_names(&skipped_names).await;
        summary.existing_count = skipped_names.len() - lost_names.len();
        for name in lost_names {
            let error = anyhow!(
                "the catalog lists it, but its shard does not have it; run `kuroshio db delete {name} --yes`, and restore again"
            );
            summary.record_failure(name, &error);
        }
        Ok(RestoreSummary { listing_error: manifest.require_all_names(self.target).err(), ..summary })
    }
}
