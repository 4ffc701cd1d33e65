//! The tokens of a backup, and their import by `--keep-tokens`. The cluster merges them; see `ImportTokens`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeInclusive;

use anyhow::{Result, bail, ensure};
use kuroshio_catalog::{DatabaseScope, Incarnation, TokenRecord};
use kuroshio_client::Client;
use kuroshio_grpc::v1::{
    DatabaseIdentity, ExportedToken, IdentifyDatabaseRequest, ImportTokensRequest, Rebinding,
};
use kuroshio_progress::print_notice;
use kuroshio_proto::transfer::MAX_TOKEN_PAGE_LENGTH;
use serde::{Deserialize, Serialize};

use crate::binding_history::{BindingHistory, Pass};
use crate::chain::ChainState;
use crate::deletion::Evidence;
use crate::{Chain, Connection, Manifest, Scope};

/// The fields of an [`ExportedToken`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredToken {
    record: Option<String>,
    issued_at_ms: u64,
    /// It is cleared if the source's catalog has lost `record`.
    database_names: Vec<String>,
}

impl StoredToken {
    pub fn is_revoked(&self) -> bool {
        self.record.is_none()
    }

    /// Returns whether the source's catalog has lost `record`. It is also true of a token without a scope of one name.
    pub fn is_lost(&self) -> bool {
        self.database_names.is_empty()
    }

    /// Returns the incarnation of each of `database_names`. A malformed record has none, and fails `--keep-tokens`.
    pub fn list_bindings(&self, id: &str) -> Vec<(String, Incarnation)> {
        let record = self.record.as_ref().and_then(|text| TokenRecord::from_export(id, text).ok());
        let find_binding = |name: &String| Some((name.clone(), record.as_ref()?.find_binding(name)?));
        self.database_names.iter().filter_map(find_binding).collect()
    }

    /// Returns whether it is a revocation or a rotation of `stored`. Other changes do not show their order.
    pub fn invalidates_secret(&self, stored: &Self) -> bool {
        self.is_revoked() || self.issued_at_ms > stored.issued_at_ms
    }

    /// A revocation or a rotation stays known, also if the source's catalog loses it.
    pub fn is_successor_of(&self, stored: &Self) -> bool {
        !stored.is_revoked()
            && self != stored
            && (self.is_revoked() || self.issued_at_ms >= stored.issued_at_ms)
    }
}

/// Replaces the `previous` listing of all tokens by that of `tokens`, and returns the records to store for it.
pub(crate) fn replace_token_listing(
    previous: &mut BTreeMap<String, StoredToken>,
    tokens: Vec<ExportedToken>,
) -> Vec<(String, StoredToken)> {
    let split_token = |ExportedToken { id, record, issued_at_ms, database_names }| {
        (id, StoredToken { record, issued_at_ms, database_names })
    };
    let earlier = std::mem::replace(previous, tokens.into_iter().map(split_token).collect());
    let mut records = Vec::new();
    for (id, token) in earlier {
        if previous.get(&id).is_none_or(|listed| *listed != token && !listed.is_successor_of(&token)) {
            records.push((id, StoredToken { database_names: Vec::new(), ..token }));
        }
    }
    records.extend(previous.clone());
    records
}

/// A token that is not revoked.
#[derive(Clone)]
struct ValidToken {
    exported: ExportedToken,
    record: TokenRecord,
    /// Whether it comes from the cluster that is restored to, instead of the backup.
    is_live: bool,
    /// Whether the backup has it from a history that the source's catalog has lost.
    is_lost: bool,
}

impl ValidToken {
    fn decode_tokens(tokens: &[ExportedToken], is_live: bool) -> Result<Vec<Self>> {
        let decode_token = |token: &ExportedToken| {
            let record = TokenRecord::from_export(&token.id, token.record.as_ref()?);
            let exported = ExportedToken { database_names: Vec::new(), ..token.clone() };
            Some(record.map(|record| Self {
                exported,
                record,
                is_live,
                is_lost: token.database_names.is_empty(),
            }))
        };
        Ok(tokens.iter().filter_map(decode_token).collect::<Result<_, _>>()?)
    }

    fn has_prefix_of(&self, name: &str) -> bool {
        let mut scopes = self.record.definition.scopes.iter();
        scopes.any(|scope| matches!(scope, DatabaseScope::Prefix(_)) && scope.contains_name(name))
    }
}

/// The tokens that a restore keeps. They are those at the end of the backup, whatever point is restored.
pub struct KeptTokens {
    /// The revocations and rotations that the backup knows and the cluster lacks. They precede the first restore.
    pub(crate) invalidations: Vec<ExportedToken>,
    /// The backup's tokens, which follow the last restore of `--all`.
    pub(crate) remaining_tokens: Vec<ExportedToken>,
    /// Whether the backup is of the cluster that is restored to. An incarnation identifies a database only within its cluster.
    is_same_cluster: bool,
    /// By name, the tokens that its restore imports or rebinds.
    named_tokens: HashMap<String, Vec<ValidToken>>,
    /// By name and incarnation, the sources of all chains.
    sources: HashMap<(String, u64), Vec<Source>>,
    binding_history: BindingHistory,
}

/// What one chain, or all that overlap it, show about their database.
struct Source {
    /// The result of [`get_source_times_ms`], up to the deletion if the backup has seen the tombstone.
    times_ms: RangeInclusive<u64>,
    /// Whether the backup's last listing had the database, and so saw it in the history of its tokens.
    is_listed: bool,
    /// See [`Chain::last_pass`].
    last_pass: Option<Pass>,
}

impl Source {
    fn from_chain(manifest: &Manifest, chain: &Chain) -> Self {
        let (start_ms, end_ms) = get_source_times_ms(chain).into_inner();
        let deletion = manifest.deletions.get(&chain.database).into_iter().flatten().find(|deletion| {
            deletion.evidence == Evidence::Tombstone
                && [deletion.first_incarnation, deletion.incarnation].map(Some)
                    == [chain.get_incarnation(); 2]
                && deletion.absent_at_ms < end_ms
        });
        let is_lagging = manifest.progress.lagging_names.binary_search(&chain.database).is_ok();
        Self {
            times_ms: start_ms..=deletion.map_or(0, |deletion| deletion.deleted_at_ms).max(end_ms),
            is_listed: chain.state == ChainState::Open && !is_lagging,
            last_pass: chain.last_pass,
        }
    }
}

/// Returns the times from the earliest possible creation of the source of `chain` to the last at which its cluster is known
/// to have had it. Commit times may be ahead of the clocks, so they count only if the chain has no other time.
fn get_source_times_ms(chain: &Chain) -> RangeInclusive<u64> {
    let end_ms = if chain.min_next_time_ms > 0 { chain.min_next_time_ms } else { chain.last_point.time_ms };
    chain.absent_at_ms + 1..=end_ms.max(chain.absent_at_ms + 1)
}

/// What the cluster knows about its own database with the name and the incarnation of a source.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum LocalDatabase {
    /// It is the source.
    Source,
    /// It is another database, or the backup is of another cluster.
    Other,
    /// Its creation time is unknown, but it is no later restore, which could have imported tokens of any issue time.
    Undated,
    /// A later database has replaced it without a record.
    Unrecorded,
}

impl LocalDatabase {
    /// Compares `identity` with a source that has the result of [`get_source_times_ms`], and has had `sequence`.
    fn from_identity(
        identity: Option<DatabaseIdentity>,
        times_ms: RangeInclusive<u64>,
        sequence: u64,
    ) -> Self {
        let Some(DatabaseIdentity { creation_time_ms, initial_sequence, deletion_sequence }) = identity
        else {
            return Self::Unrecorded;
        };
        let is_source = match (creation_time_ms, times_ms.into_inner()) {
            _ if sequence < initial_sequence => false,
            (0, _) => return Self::Undated,
            // An earlier release has stored no creation time.
            (_, (1, end_ms)) => creation_time_ms <= end_ms,
            (_, (start_ms, _)) if initial_sequence == 0 => creation_time_ms == start_ms,
            // The times of a load may begin at its end, but no other load has its sequence numbers.
            (_, (start_ms, _)) => creation_time_ms <= start_ms && sequence <= deletion_sequence,
        };
        if is_source { Self::Source } else { Self::Other }
    }
}

/// Returns those of the backup's `tokens` that reach the database of `connection`. It omits one that the cluster lacks and whose
/// prefix would reach another of its databases, which may be another tenant's.
async fn select_name_tokens(
    connection: &Connection,
    mut tokens: Vec<ValidToken>,
    is_known: impl Fn(&str) -> bool,
) -> Result<Vec<ValidToken>> {
    let name = connection.get_name();
    tokens.retain(|token| token.record.definition.scopes.iter().any(|scope| scope.contains_name(name)));
    let databases = connection.list_databases().await?;
    tokens.retain(|token| {
        let id = &token.record.id;
        let other = databases
            .iter()
            .find(|other| !is_known(id) && other.name != name && token.has_prefix_of(&other.name));
        other
            .inspect(|other| {
                print_notice!(
                    "warning: token {id} is not restored, because its prefix would reach database {:?}",
                    other.name
                )
            })
            .is_none()
    });
    Ok(tokens)
}

impl KeptTokens {
    /// Prepares the restore of the database of `connection`, or of all. Refuses any token but the admin token.
    pub async fn collect_tokens(connection: &Connection, manifest: &Manifest) -> Result<Self> {
        if let Some(damage) = &manifest.damage {
            bail!("--keep-tokens requires the revocations up to the end of the backup, but {damage}");
        }
        let page = connection.export_current_tokens().await?;
        ensure!(page.token_checksum.is_some(), "--keep-tokens requires the admin token");
        let instance_prefix = format!("{}-", page.cluster_id);
        let (is_same_cluster, has_tokens) = match (&manifest.scope, manifest.get_sole_chain()) {
            (Scope::All { cluster_id, has_tokens, .. }, _) => (*cluster_id == page.cluster_id, *has_tokens),
            (_, chain) => (
                chain.is_some_and(|chain| chain.get_settings(None).instance_id.starts_with(&instance_prefix)),
                false,
            ),
        };
        ensure!(
            is_same_cluster || has_tokens,
            "--keep-tokens can keep no token: the backup has none, and is of another cluster or has format_version 1"
        );

        let join_token = |(id, StoredToken { record, issued_at_ms, database_names })| ExportedToken {
            id,
            record,
            issued_at_ms,
            database_names,
        };
        let stored_tokens: Vec<_> = manifest.tokens.clone().into_iter().map(join_token).collect();
        let live_tokens: BTreeMap<_, _> =
            page.tokens.iter().map(|token| (token.id.as_str(), token)).collect();
        let is_invalidation = |stored: &&ExportedToken| match live_tokens.get(stored.id.as_str()) {
            Some(live) => {
                live.record.is_some() && (stored.record.is_none() || stored.issued_at_ms > live.issued_at_ms)
            }
            None => stored.record.is_none(),
        };
        let invalidations = stored_tokens.iter().filter(is_invalidation).cloned().collect();

        let (name, mut tokens) = (connection.get_name(), ValidToken::decode_tokens(&stored_tokens, false)?);
        let mut remaining_tokens = Vec::new();
        if name.is_empty() {
            remaining_tokens.extend(tokens.iter().map(|token| token.exported.clone()));
        } else {
            tokens = select_name_tokens(connection, tokens, |id| live_tokens.contains_key(id)).await?;
        }
        tokens.extend(ValidToken::decode_tokens(&page.tokens, true)?);
        let is_revoked = |id: &String| {
            manifest.tokens.get(id).is_some_and(StoredToken::is_revoked)
                || live_tokens.get(id.as_str()).is_some_and(|live| live.record.is_none())
        };
        let mut named_tokens = HashMap::<_, Vec<_>>::new();
        for token in tokens.iter().filter(|token| !is_revoked(&token.record.id)) {
            let scopes = token
                .record
                .definition
                .scopes
                .iter()
                .filter(|scope| !matches!(scope, DatabaseScope::Prefix(_)));
            let prefixed_name =
                (!name.is_empty() && !token.is_live && token.has_prefix_of(name)).then_some(name);
            for name in BTreeSet::from_iter(scopes.map(DatabaseScope::get_first_name).chain(prefixed_name)) {
                named_tokens.entry(name.into()).or_default().push(token.clone());
            }
        }
        let mut sources = HashMap::<_, Vec<_>>::new();
        for chain in manifest.chains.values().filter(|chain| named_tokens.contains_key(&chain.database)) {
            let key = (chain.database.clone(), chain.get_incarnation().unwrap_or_default());
            sources.entry(key).or_default().push(Source::from_chain(manifest, chain));
        }
        Ok(Self {
            invalidations,
            remaining_tokens,
            is_same_cluster,
            named_tokens,
            sources,
            binding_history: manifest.binding_history.clone(),
        })
    }

    /// Returns the source of `chain`, which has `incarnation`, and the backup's other databases with that number.
    fn merge_sources(&self, chain: &Chain, incarnation: u64) -> (Source, Vec<&Source>) {
        let mut source = Source { times_ms: get_source_times_ms(chain), is_listed: false, last_pass: None };
        let ((start_ms, end_ms), mut other_sources) = (source.times_ms.clone().into_inner(), Vec::new());
        for other in self.sources.get(&(chain.database.clone(), incarnation)).into_iter().flatten() {
            let (other_start_ms, other_end_ms) = other.times_ms.clone().into_inner();
            // A start of 1 is unknown. Two histories of the catalog can run at the same time.
            let is_other_creation = start_ms != other_start_ms && start_ms.min(other_start_ms) > 1;
            if is_other_creation || other_end_ms < start_ms || end_ms < other_start_ms {
                other_sources.push(other);
            } else {
                source.times_ms = start_ms..=other_end_ms.max(*source.times_ms.end());
                source.is_listed |= other.is_listed;
                source.last_pass = source.last_pass.max(other.last_pass);
            }
        }
        (source, other_sources)
    }

    /// Returns whether `token` is known to belong to the source of `chain`, which has `incarnation`. The number alone does not
    /// show that: a catalog that has lost commits, or has started again on empty disks, may issue it to another database. But
    /// whatever it does after losing the source is later than the end of the chain.
    fn is_token_of_source(
        &self,
        token: &ValidToken,
        chain: &Chain,
        incarnation: u64,
        local_database: LocalDatabase,
    ) -> bool {
        let (name, record) = (&chain.database, &token.record);
        if !record.has_been_bound_to(name, Incarnation(incarnation)) {
            return false;
        }
        let (source, other_sources) = self.merge_sources(chain, incarnation);
        let (times_ms, is_number_repeated) = (&source.times_ms, !other_sources.is_empty());
        if token.is_live && matches!(local_database, LocalDatabase::Source | LocalDatabase::Other) {
            return local_database == LocalDatabase::Source;
        }
        let binding_time_ms = record.find_binding_time_ms(name, Incarnation(incarnation));
        let time_ms = binding_time_ms.unwrap_or(record.issued_at_ms);
        let is_bound = record.find_binding(name) == Some(Incarnation(incarnation));
        let is_listed = self.is_listed_with_source(token, name, incarnation, &source);
        // A pass had the source without this binding of an earlier token. So an import or a restore has made it later.
        let is_bound_later = is_bound
            && !is_listed
            && binding_time_ms.is_none()
            && source.last_pass.is_some_and(|pass| time_ms < pass.catalog_time_ms);
        // Two histories can run at the same time, so no time outweighs a pass that had the source without the token, and a
        // time in the life of two databases proves nothing.
        let is_lost_before = |pass| self.binding_history.is_lost_by(&record.id, name, pass);
        if !token.is_live && source.last_pass.is_some_and(is_lost_before)
            || !is_listed && other_sources.iter().any(|other| other.times_ms.contains(&time_ms))
        {
            return false;
        }
        if !token.is_live && (token.is_lost || is_number_repeated) {
            return times_ms.contains(&time_ms) && !is_bound_later;
        }
        if !token.is_live && (source.is_listed || is_listed)
            || is_bound
                && !is_number_repeated
                && self.has_creation_of_source(token.is_live, name, incarnation, &source)
        {
            return true;
        }
        // The issue time of an imported token is from another cluster, and version 7 does not mark such a token.
        if token.is_live && local_database == LocalDatabase::Unrecorded && binding_time_ms.is_none() {
            return false;
        }
        // A token from before the creation may have got its binding at any later time, by a recreation or a restore.
        let is_bound_by_then =
            binding_time_ms.is_some() || Incarnation(incarnation).is_first() || time_ms >= *times_ms.start();
        is_bound_by_then && time_ms <= *times_ms.end() && !is_bound_later
    }

    fn is_listed_with_source(
        &self,
        token: &ValidToken,
        name: &str,
        incarnation: u64,
        source: &Source,
    ) -> bool {
        let id = &token.record.id;
        source
            .last_pass
            .is_some_and(|pass| self.binding_history.is_listed_by(id, name, Incarnation(incarnation), pass))
    }

    /// Returns whether the history of the cluster's tokens if `is_live`, or else of the backup's last ones, includes the
    /// creation of `source`. It does if it includes a later creation of a token that a pass has listed with `source`. An
    /// import can bring a rotation into another history, and so that does not count.
    fn has_creation_of_source(&self, is_live: bool, name: &str, incarnation: u64, source: &Source) -> bool {
        let creation_time_ms = *source.times_ms.start();
        // It is 1 if it is unknown.
        creation_time_ms > 1
            && self.named_tokens.get(name).into_iter().flatten().any(|token| {
                token.is_live == is_live
                    && !token.is_lost
                    && !token.record.is_rotated
                    && token.record.issued_at_ms >= creation_time_ms
                    && token.record.find_binding(name) == Some(Incarnation(incarnation))
                    && self.is_listed_with_source(token, name, incarnation, source)
            })
    }

    /// Compares the source of `chain` with the cluster's database of that incarnation. It must precede the creation of the copy.
    pub(crate) async fn identify_source(
        &self,
        connection: &Connection,
        chain: &Chain,
    ) -> Result<LocalDatabase> {
        let (name, incarnation) = (&chain.database, chain.get_incarnation().unwrap_or_default());
        let mut tokens = self.named_tokens.get(name).into_iter().flatten();
        if !self.is_same_cluster || !tokens.any(|token| token.is_live) {
            return Ok(LocalDatabase::Other);
        }
        let request = &IdentifyDatabaseRequest { name: name.clone(), incarnation };
        let send = |client: Client| async move { client.identify_database(request.clone()).await };
        let (reply, (source, _)) =
            (connection.send_request(send).await?, self.merge_sources(chain, incarnation));
        let has_creation_time =
            reply.identity.is_some_and(|identity| chain.creation_time_ms == Some(identity.creation_time_ms));
        if chain.unique_id == Some(reply.database_id) || has_creation_time {
            return Ok(LocalDatabase::Source);
        }
        Ok(LocalDatabase::from_identity(reply.identity, source.times_ms, chain.start_sequence))
    }

    /// Binds the tokens of the source of `chain` to its copy, which is the `incarnation` of the same name. It also imports the
    /// name's other tokens, and warns of them.
    pub(crate) async fn rebind_tokens(
        &self,
        connection: &Connection,
        chain: &Chain,
        incarnation: u64,
        local_database: LocalDatabase,
    ) -> Result<()> {
        let name = &chain.database;
        let source_incarnation =
            chain.get_incarnation().expect("a backup with tokens or a cluster id identifies its sources");
        let tokens = self.named_tokens.get(name).map_or(&[][..], Vec::as_slice);
        let mut unbound_ids = BTreeSet::from_iter(tokens.iter().map(|token| &token.record.id));
        let (mut source_tokens, mut other_tokens) = (BTreeMap::new(), Vec::new());
        for token in tokens {
            let is_of_source = self.is_token_of_source(token, chain, source_incarnation, local_database);
            if is_of_source {
                // The backup's record precedes the live one, and may have a later secret.
                source_tokens.entry(&token.record.id).or_insert_with(|| token.exported.clone());
            } else if !token.is_live {
                other_tokens.push(token.exported.clone());
            }
            if is_of_source
                || token.has_prefix_of(name)
                || token.is_live && token.record.find_binding(name) == Some(Incarnation(incarnation))
            {
                unbound_ids.remove(&token.record.id);
            }
        }
        for id in unbound_ids {
            print_notice!(
                "warning: token {id} may be of another database named {name:?}, and does not reach the restored one"
            );
        }
        let source_time_ms = chain.get_first_state().time_ms.min(*get_source_times_ms(chain).end());
        let source_time_ms = if self.is_same_cluster { source_time_ms } else { 0 };
        let rebinding = Rebinding { name: name.clone(), source_incarnation, incarnation, source_time_ms };
        import_tokens(connection, &other_tokens, None).await?;
        import_tokens(connection, &Vec::from_iter(source_tokens.into_values()), Some(rebinding)).await
    }
}

pub(crate) async fn import_tokens(
    connection: &Connection,
    tokens: &[ExportedToken],
    rebinding: Option<Rebinding>,
) -> Result<()> {
    for tokens in tokens.chunks(MAX_TOKEN_PAGE_LENGTH) {
        let request = &ImportTokensRequest { tokens: tokens.to_vec(), rebinding: rebinding.clone() };
        let send = |client: Client| async move { client.import_tokens(request.clone()).await };
        connection.send_request(send).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_database_with_the_creation_of_the_source_is_the_source() {
        use LocalDatabase::*;
        assert_eq!(LocalDatabase::from_identity(None, 100..=200, 50), Unrecorded);
        for (creation_time_ms, initial_sequence, deletion_sequence, start_ms, expected) in [
            (100, 0, 60, 100, Source),
            (90, 0, 60, 100, Other),
            (150, 0, 60, 100, Other),
            (90, 40, 60, 100, Source),
            (90, 30, 40, 100, Other),
            (150, 40, 60, 100, Other),
            (150, 0, 60, 1, Source),
            (250, 0, 60, 1, Other),
            (0, 40, 0, 100, Undated),
            (0, 70, 0, 100, Other),
        ] {
            let identity = DatabaseIdentity { creation_time_ms, initial_sequence, deletion_sequence };
            assert_eq!(
                LocalDatabase::from_identity(Some(identity), start_ms..=200, 50),
                expected,
                "{identity:?}"
            );
        }
    }
}
