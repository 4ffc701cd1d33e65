//! Restores the databases of a backup in groups.

use std::collections::{BTreeMap, BTreeSet, HashSet};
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

/// The evidence in a description that a database is lost, provided that the catalog lists it.
#[derive(Clone, Copy, PartialEq)]
enum Loss {
    NotFound {
        next_incarnation: Option<u64>,
    },
    /// Only the retirement of its region leaves a shard without replicas.
    RetiredRegion,
}

impl Loss {
    fn build_error(self, name: &str) -> anyhow::Error {
        match self {
            Self::NotFound { .. } => anyhow!(
                "the catalog lists it, but its shard does not have it; run `kuroshio db delete {name} --yes`, and restore again"
            ),
            Self::RetiredRegion => anyhow!(
                "it was lost with its retired region, and its name cannot be used again; run `kuroshio restore NEW_NAME --source \
                 {name} --home-region REGION` with the same --from"
            ),
        }
    }
}

impl Restorer {
    async fn list_complete_names(&self) -> Result<HashSet<String>> {
        let records = self.connection.list_databases().await?.into_iter();
        Ok(records.filter(|record| record.settings.load_id.is_none()).map(|record| record.name).collect())
    }

    /// Describes each of `names` once. It does not wait for a shard without a leader.
    async fn describe_losses<'a>(&self, names: &[&'a str]) -> BTreeMap<&'a str, Loss> {
        let describe_loss = async |&name: &&'a str| {
            let connection = self.connection.with_name(name);
            match timeout(DESCRIPTION_TIMEOUT, connection.describe_database_once()).await.ok()? {
                Err(RequestError::Unknown(cause)) if cause.reason == UnknownReason::DatabaseNotFound => {
                    Some((name, Loss::NotFound { next_incarnation: cause.incarnation }))
                }
                // A move can still activate the database in another region.
                Ok(description) if description.replicas.is_empty() && description.moving_to.is_none() => {
                    Some((name, Loss::RetiredRegion))
                }
                _ => None,
            }
        };
        let results =
            stream::iter(names).map(describe_loss).buffer_unordered(MAX_CONCURRENT_DESCRIPTION_COUNT);
        results.filter_map(std::future::ready).collect().await
    }

    /// Returns those of `names` that the catalog lists between two descriptions with the same loss. A deleted database is not
    /// listed, and a later one of its name changes the description.
    async fn find_losses<'a>(&self, names: &[&'a str]) -> Result<BTreeMap<&'a str, Loss>> {
        let mut losses = self.describe_losses(names).await;
        if !losses.is_empty() {
            let listed_names = self.list_complete_names().await?;
            losses.retain(|&name, _| listed_names.contains(name));
            let later_losses = self.describe_losses(&Vec::from_iter(losses.keys().copied())).await;
            losses.retain(|name, loss| later_losses.get(name) == Some(loss));
        }
        Ok(losses)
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
        let existing_names = self.list_complete_names().await?;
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
        let losses = self.find_losses(&skipped_names).await?;
        summary.existing_count = skipped_names.len() - losses.len();
        for (name, loss) in losses {
            summary.record_failure(name, &loss.build_error(name));
        }
        Ok(RestoreSummary { listing_error: manifest.require_all_names(self.target).err(), ..summary })
    }
}
