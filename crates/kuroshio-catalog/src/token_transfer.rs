//! The export of tokens to a backup, and their import by a restore.
//!
//! An import merges knowledge, so imports from backups of any age give the same result in any order: a revocation wins over
//! a token, and a later secret over an earlier one. A scope of one name reaches no database of the importing cluster until a
//! [`Rebinding`] names the restored copy of the database that it is or was bound to.

use kuroshio_proto::{InvalidRequest, RequestError, codec};

use crate::catalog_client::Stored;
use crate::lifecycle::{MAX_ROUND_COUNT, build_contention_error};
use crate::record::Record;
use crate::token::FormerBinding;
use crate::{Catalog, DatabaseScope, Incarnation, TokenRecord};

/// The binding of an imported scope whose database is not restored. No revision belongs to it.
const UNRESTORED: Incarnation = Incarnation(Incarnation::UNKNOWN.0 - 1);
/// The bindings that a token records for one name: the first, the current one, and the latest others.
const MAX_FORMER_BINDING_COUNT: usize = 9;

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
    /// A Unix time at which the source existed in this cluster, or 0 if there is no known one.
    pub source_time_ms: u64,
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

impl TokenRecord {
    /// Decodes the [`ExportedToken::record`] of the token `id`.
    pub fn from_export(id: &str, text: &str) -> Result<Self, InvalidRequest> {
        let token = hex::decode(text).ok().and_then(|bytes| codec::decode::<Self>(&bytes).ok());
        token.filter(|token| token.id == id).ok_or_else(|| {
            InvalidRequest::new("record is malformed, expected the exported record of the token")
        })
    }

    /// Returns the incarnation to which a scope of the one `name` is bound.
    pub fn find_binding(&self, name: &str) -> Option<Incarnation> {
        let scopes = self.definition.scopes.iter();
        scopes.filter(|scope| scope.contains_name(name)).find_map(DatabaseScope::get_incarnation)
    }

    /// Returns whether the token is bound to `incarnation` of `name`, or was until a restore.
    pub fn has_been_bound_to(&self, name: &str, incarnation: Incarnation) -> bool {
        self.find_binding(name) == Some(incarnation)
            || self
                .former_bindings
                .iter()
                .any(|former| former.name == name && former.incarnation == incarnation)
    }

    /// Returns a time at which `incarnation` of `name` existed in the history of the token's binding to it, if a restore has
    /// recorded one.
    pub fn find_binding_time_ms(&self, name: &str, incarnation: Incarnation) -> Option<u64> {
        let mut bindings = self.former_bindings.iter();
        let binding = bindings.find(|former| former.name == name && former.incarnation == incarnation)?;
        Some(binding.source_time_ms).filter(|&time_ms| time_ms > 0)
    }

    /// Unlike a recreation, it keeps the kind of each scope: a copy has the request records of its source.
    fn bind_to_copy(&mut self, name: &str, copy: Incarnation) {
        use DatabaseScope::{BoundName, Name, Prefix, ReboundName};
        for scope in self.definition.scopes.iter_mut().filter(|scope| scope.contains_name(name)) {
            match scope {
                BoundName { incarnation, may_recreate, .. }
                | ReboundName { incarnation, may_recreate, .. } => {
                    (*incarnation, *may_recreate) = (copy, false)
                }
                Name(_) => *scope = BoundName { name: name.into(), incarnation: copy, may_recreate: false },
                Prefix(_) => {}
            }
        }
    }

    /// A known binding keeps the earlier time.
    fn record_binding(&mut self, name: &str, incarnation: Incarnation, source_time_ms: u64) {
        let bindings = &mut self.former_bindings;
        if let Some(known) =
            bindings.iter_mut().find(|known| known.name == name && known.incarnation == incarnation)
        {
            let times_ms = [known.source_time_ms, source_time_ms].into_iter();
            known.source_time_ms = times_ms.filter(|&time_ms| time_ms > 0).min().unwrap_or(0);
            return;
        }
        let indexes = Vec::from_iter((0..bindings.len()).filter(|&index| bindings[index].name == name));
        if indexes.len() >= MAX_FORMER_BINDING_COUNT {
            bindings.remove(indexes[1]);
        }
        bindings.push(FormerBinding { name: name.into(), incarnation, source_time_ms });
    }

    /// The incarnations of another cluster identify no database of this one.
    fn remove_bindings(&mut self) {
        self.former_bindings.clear();
        for scope in self.definition.scopes.iter_mut().filter(|scope| scope.get_incarnation().is_some()) {
            let name = scope.get_first_name().into();
            *scope = DatabaseScope::BoundName { name, incarnation: UNRESTORED, may_recreate: false };
        }
    }
}

/// Returns the result of importing `exported` into a catalog that has `current` at `now_ms`.
fn merge_token(
    exported: &TokenRecord,
    current: Option<&TokenRecord>,
    rebinding: Option<&Rebinding>,
    now_ms: u64,
) -> TokenRecord {
    let mut token = exported.clone();
    match current {
        Some(current) if current.issued_at_ms >= exported.issued_at_ms => token = current.clone(),
        Some(current) => {
            (token.definition, token.former_bindings) =
                (current.definition.clone(), current.former_bindings.clone())
        }
        None => token.remove_bindings(),
    }
    if let Some(&Rebinding { ref name, source, source_time_ms, copy }) = rebinding
        && exported.has_been_bound_to(name, source)
        // A delayed import of an earlier restore has no effect.
        && let Some(bound) = token.find_binding(name).filter(|&bound| bound == UNRESTORED || bound < copy)
    {
        token.bind_to_copy(name, copy);
        if bound != UNRESTORED {
            token.record_binding(name, bound, if bound == source { source_time_ms } else { 0 });
        }
        token.record_binding(name, copy, now_ms);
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
        let exported = record.map(|text| TokenRecord::from_export(id, text)).transpose()?;
        for round_index in 0..MAX_ROUND_COUNT {
            let current = match self.read_token_record(id).await? {
                Some(Stored { record: Record::Token(record), versionstamp }) => {
                    Some(Stored { record, versionstamp })
                }
                Some(_) => return Ok(false),
                None => None,
            };
            let current_token = current.as_ref().map(|current| &*current.record);
            let now_ms = self.estimate_time_ms();
            let token =
                exported.as_ref().map(|exported| merge_token(exported, current_token, rebinding, now_ms));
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
        Some(Rebinding {
            name: "game".into(),
            source: Incarnation(source),
            source_time_ms: 5,
            copy: Incarnation(copy),
        })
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
            let token = merge_token(&exported, current.as_ref(), rebinding.as_ref(), 9);
            assert_eq!(current.insert(token).find_binding("game"), Some(expected), "{rebinding:?}");
        }
    }

    #[test]
    fn token_follows_every_copy_of_its_first_database() {
        let mut token = TokenRecord::clone(&issue_token(1).record);
        for copy in 1..=20 {
            token = merge_token(&token, Some(&token), build_rebinding(0, copy).as_ref(), 9);
            token = codec::decode(&codec::encode(&token)).unwrap();
        }
        assert_eq!(token.find_binding("game"), Some(Incarnation(20)));
        assert_eq!(token.former_bindings.len(), MAX_FORMER_BINDING_COUNT);
        assert_eq!(merge_token(&token, Some(&token), build_rebinding(21, 22).as_ref(), 9), token);
        assert_eq!(merge_token(&token, None, None, 9).former_bindings, []);
    }

    #[test]
    fn each_binding_has_a_time_of_its_own_database() {
        let exported = TokenRecord::clone(&issue_token(1).record);
        let rebind_token = |current: Option<&TokenRecord>, copy, now_ms| {
            merge_token(&exported, current, build_rebinding(0, copy).as_ref(), now_ms)
        };
        let list_times_ms = |token: &TokenRecord| {
            [0, 1, 2].map(|number| token.find_binding_time_ms("game", Incarnation(number)))
        };
        let token = rebind_token(Some(&rebind_token(Some(&exported), 1, 10)), 2, 20);
        assert_eq!(list_times_ms(&token), [Some(5), Some(10), Some(20)]);
        assert_eq!(token.find_binding_time_ms("other", Incarnation(0)), None);
        // The source of an imported token is no database of this catalog.
        assert_eq!(list_times_ms(&rebind_token(None, 0, 30)), [Some(30), None, None]);
    }

    #[test]
    fn later_secret_wins_in_either_order() {
        let earlier = TokenRecord::clone(&issue_token(1).record);
        let later = TokenRecord { issued_at_ms: 1, ..TokenRecord::clone(&issue_token(2).record) };
        assert_eq!(merge_token(&earlier, Some(&later), None, 9).hash, later.hash);
        assert_eq!(merge_token(&later, Some(&earlier), None, 9).hash, later.hash);
    }
}
