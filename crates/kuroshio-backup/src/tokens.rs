//! The tokens of a backup, and their import by `--keep-tokens`. The cluster merges them; see `ImportTokens`.

use std::collections::HashMap;

use anyhow::{Result, ensure};
use kuroshio_grpc::v1::{ExportedToken, ImportTokensRequest, Rebinding};
use kuroshio_proto::transfer::MAX_TOKEN_PAGE_LENGTH;
use serde::{Deserialize, Serialize};

use crate::{Chain, Connection, Manifest};

/// The fields of an [`ExportedToken`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredToken {
    record: Option<String>,
    issued_at_ms: u64,
    database_names: Vec<String>,
}

impl StoredToken {
    pub fn is_revoked(&self) -> bool {
        self.record.is_none()
    }

    /// A revocation or a rotation stays known, also if the source's catalog loses it.
    pub fn is_successor_of(&self, stored: &Self) -> bool {
        !stored.is_revoked()
            && self != stored
            && (self.is_revoked() || self.issued_at_ms >= stored.issued_at_ms)
    }
}

pub(crate) fn split_token(token: ExportedToken) -> (String, StoredToken) {
    let ExportedToken { id, record, issued_at_ms, database_names } = token;
    (id, StoredToken { record, issued_at_ms, database_names })
}

/// The tokens that a restore keeps. They are those at the end of the backup, whatever point is restored.
pub struct KeptTokens {
    pub(crate) stored_tokens: Vec<ExportedToken>,
    /// The id of the cluster that is restored to, followed by the separator of an instance id.
    instance_prefix: String,
    /// By name, the tokens that have it as a scope, each with whether it comes from that cluster instead of the backup.
    named_tokens: HashMap<String, Vec<(ExportedToken, bool)>>,
}

impl KeptTokens {
    /// Refuses any token but the admin token.
    pub async fn collect_tokens(connection: &Connection, manifest: &Manifest) -> Result<Self> {
        if let Some(damage) = &manifest.damage {
            anyhow::bail!("--keep-tokens requires the revocations up to the end of the backup, but {damage}");
        }
        let page = connection.export_tokens().await?;
        ensure!(page.token_checksum.is_some(), "--keep-tokens requires the admin token");
        ensure!(page.catalog_time_ms.is_some(), "the catalog has not answered; run the command again");
        let join_token = |(id, StoredToken { record, issued_at_ms, database_names })| ExportedToken {
            id,
            record,
            issued_at_ms,
            database_names,
        };
        let stored_tokens: Vec<_> = manifest.tokens.clone().into_iter().map(join_token).collect();
        let mut named_tokens = HashMap::<_, Vec<_>>::new();
        for (tokens, is_live) in [(&stored_tokens, false), (&page.tokens, true)] {
            for token in tokens {
                for name in &token.database_names {
                    let token = ExportedToken { database_names: Vec::new(), ..token.clone() };
                    named_tokens.entry(name.clone()).or_default().push((token, is_live));
                }
            }
        }
        Ok(Self { stored_tokens, instance_prefix: format!("{}-", page.cluster_id), named_tokens })
    }

    /// Binds the tokens of the source of `chain` to its copy, which is the `incarnation` of the same name.
    pub(crate) async fn rebind_tokens(
        &self,
        connection: &Connection,
        chain: &Chain,
        incarnation: u64,
    ) -> Result<()> {
        let settings = chain.get_settings(None);
        // An incarnation identifies a database only within its cluster.
        let is_same_cluster = settings.instance_id.starts_with(&self.instance_prefix);
        let tokens = self.named_tokens.get(&chain.database).into_iter().flatten();
        let tokens: Vec<_> = tokens
            .filter(|(_, is_live)| is_same_cluster || !is_live)
            .map(|(token, _)| token.clone())
            .collect();
        let rebinding = Rebinding {
            name: chain.database.clone(),
            source_incarnation: settings.get_incarnation().unwrap_or_default(),
            incarnation,
        };
        import_tokens(connection, &tokens, Some(rebinding)).await
    }
}

pub(crate) async fn import_tokens(
    connection: &Connection,
    tokens: &[ExportedToken],
    rebinding: Option<Rebinding>,
) -> Result<()> {
    for tokens in tokens.chunks(MAX_TOKEN_PAGE_LENGTH) {
        let request = &ImportTokensRequest { tokens: tokens.to_vec(), rebinding: rebinding.clone() };
        connection.send_request(|client| async move { client.import_tokens(request.clone()).await }).await?;
    }
    Ok(())
}
