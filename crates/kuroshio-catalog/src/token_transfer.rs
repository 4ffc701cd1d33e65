//! The export of tokens to a backup, and their import by a restore.
//!
//! An import merges knowledge, so imports from backups of any age give the same result in any order: a revocation wins over
//! a token, and a later secret over an earlier one. A scope of one name reaches no database of the importing cluster until a
//! [`Rebinding`] names the restored copy of the database that it was bound to.

use std::sync::Arc;

use kuroshio_proto::{InvalidRequest, RequestError, codec};

use crate::catalog_client::Stored;
use crate::lifecycle::{MAX_ROUND_COUNT, build_contention_error};
use crate::record::Record;
use crate::{Catalog, DatabaseScope, Incarnation, TokenRecord};

/// The binding of an imported scope whose database is not restored. No revision belongs to it.
const UNRESTORED: Incarnation = Incarnation(Incarnation::UNKNOWN.0 - 1);

/// A token as a backup stores it. It has the hash of the secret, and not the secret.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct ExportedToken {
    /// The public id.
    pub id: String,
    /// The encoded [`TokenRecord`] in hex, or `None` if the token is revoked.
    pub record: Option<String>,
    /// See [`TokenRecord::issued_at_ms`]. It is 0 if the token is revoked.
    pub issued_at_ms: u64,
    /// The scopes that are one name.
    pub database_names: Vec<String>,
}

/// States that one database of a name is the restored copy of another.
#[derive(Debug, Clone)]
pub struct Rebinding {
    /// The name of both.
    pub name: String,
    /// The incarnation in the backup's cluster.
    pub source: Incarnation,
    /// The incarnation in this cluster.
    pub copy: Incarnation,
}

impl ExportedToken {
    fn from_record(record: Record) -> Option<Self> {
        match record {
            Record::Token(token) => {
                let scopes = token.definition.scopes.iter().filter(|scope| scope.get_incarnation().is_some());
                let database_names = scopes.map(|scope| scope.get_first_name().into()).collect();
                Some(Self {
                    id: token.id.clone(),
                    record: Some(hex::encode(codec::encode(&token))),
                    issued_at_ms: token.issued_at_ms,
                    database_names,
                })
            }
            Record::RevokedToken(id) | Record::RetiredToken(id) => {
                Some(Self { id, record: None, issued_at_ms: 0, database_names: Vec::new() })
            }
            _ => None,
        }
    }
}

fn decode_token(id: &str, text: &str) -> Result<TokenRecord, InvalidRequest> {
    let token = hex::decode(text).ok().and_then(|bytes| codec::decode::<TokenRecord>(&bytes).ok());
    token
        .filter(|token| token.id == id)
        .ok_or_else(|| InvalidRequest::new("record is malformed, expected the exported record of the token"))
}

impl TokenRecord {
    fn find_binding(&self, name: &str) -> Option<Incarnation> {
        let scopes = self.definition.scopes.iter();
        scopes.filter(|scope| scope.contains_name(name)).find_map(DatabaseScope::get_incarnation)
    }

    fn set_first_bindings(&mut self, is_selected: impl Fn(&str) -> bool, incarnation: Incarnation) {
        for scope in &mut self.definition.scopes {
            if scope.get_incarnation().is_some() && is_selected(scope.get_first_name()) {
                let name = scope.get_first_name().into();
                *scope = DatabaseScope::BoundName { name, incarnation, may_recreate: false };
            }
        }
    }
}

/// Returns the result of importing `exported` into a catalog that has `current`.
fn merge_token(
    exported: &TokenRecord,
    current: Option<&TokenRecord>,
    rebinding: Option<&Rebinding>,
) -> TokenRecord {
    let mut token = exported.clone();
    match current {
        Some(current) if current.issued_at_ms >= exported.issued_at_ms => token = current.clone(),
        Some(current) => token.definition = current.definition.clone(),
        None => token.set_first_bindings(|_| true, UNRESTORED),
    }
    if let Some(&Rebinding { ref name, source, copy }) = rebinding
        && exported.find_binding(name) == Some(source)
    {
        match token.find_binding(name) {
            Some(UNRESTORED) => token.set_first_bindings(|scope_name| scope_name == name, copy),
            // A delayed import of an earlier restore has no effect.
            Some(bound) if bound < copy => token = Arc::unwrap_or_clone(token.rebind_name(name, copy, false)),
            _ => {}
        }
    }
    token
}

impl Catalog {
    /// Returns the tokens and revocations of this node's copy, in id order.
    pub fn export_tokens(&self) -> Vec<ExportedToken> {
        self.cache.list_token_records().into_iter().filter_map(ExportedToken::from_record).collect()
    }

    /// Merges the [`ExportedToken`] of `id` and `record` into the catalog. Returns whether that has invalidated a secret, which
    /// [`Self::confirm_fences`] then enforces.
    pub async fn import_token(
        &self,
        id: &str,
        record: Option<&str>,
        rebinding: Option<&Rebinding>,
    ) -> Result<bool, RequestError> {
        let exported = record.map(|text| decode_token(id, text)).transpose()?;
        for round_index in 0..MAX_ROUND_COUNT {
            let current = match self.read_token_record(id).await? {
                Some(Stored { record: Record::Token(record), versionstamp }) => {
                    Some(Stored { record, versionstamp })
                }
                Some(_) => return Ok(false),
                None => None,
            };
            let current_token = current.as_ref().map(|current| &*current.record);
            let token = exported.as_ref().map(|exported| merge_token(exported, current_token, rebinding));
            if token.is_some() && token.as_ref() == current_token {
                return Ok(false);
            }
            let is_invalidated = current_token
                .is_some_and(|current| token.as_ref().is_none_or(|token| token.hash != current.hash));
            let record = match token {
                Some(token) => Record::Token(token.into()),
                None if is_invalidated => Record::RevokedToken(id.into()),
                None => Record::RetiredToken(id.into()),
            };
            if self.swap_token(id, current.as_ref(), record).await? {
                return Ok(is_invalidated);
            }
            self.client.sleep_backoff(round_index).await;
        }
        Err(build_contention_error().into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::token::tests::issue_token;

    fn build_rebinding(source: u64, copy: u64) -> Option<Rebinding> {
        Some(Rebinding { name: "game".into(), source: Incarnation(source), copy: Incarnation(copy) })
    }

    #[test]
    fn imported_scope_reaches_only_the_latest_copy_of_its_own_database() {
        let (exported, mut current) = (issue_token(1).record, None);
        for (rebinding, expected) in [
            (None, UNRESTORED),
            (build_rebinding(1, 0), UNRESTORED),
            (build_rebinding(0, 2), Incarnation(2)),
            (build_rebinding(0, 3), Incarnation(3)),
            (build_rebinding(0, 2), Incarnation(3)),
        ] {
            let token = merge_token(&exported, current.as_ref(), rebinding.as_ref());
            assert_eq!(current.insert(token).find_binding("game"), Some(expected), "{rebinding:?}");
        }
    }

    #[test]
    fn later_secret_wins_in_either_order() {
        let earlier = TokenRecord::clone(&issue_token(1).record);
        let later = TokenRecord { issued_at_ms: 1, ..TokenRecord::clone(&issue_token(2).record) };
        assert_eq!(merge_token(&earlier, Some(&later), None).hash, later.hash);
        assert_eq!(merge_token(&later, Some(&earlier), None).hash, later.hash);
    }
}
