//! Tokens and what they permit.
//!
//! A token is `kuro_`, a public id of 16 hex digits, `_`, and 256 random bits in hex. The catalog stores the
//! hash of the whole token under the id. Rotation keeps the id and replaces the random part.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use kuroshio_proto::limits::MAX_TTL_MS;
use kuroshio_proto::{InvalidRequest, Unknown, UnknownReason};
use serde::{Deserialize, Serialize};

use crate::stored_token::StoredToken;
use crate::{Incarnation, TokenHash, is_partition_name, validate_database_name};

/// The scopes of one token.
pub const MAX_TOKEN_SCOPE_COUNT: usize = 100;
/// The length of a token's description.
pub const MAX_TOKEN_DESCRIPTION_BYTES: usize = 256;

pub(crate) const TOKEN_ID_BYTES: usize = 8;
pub(crate) const TOKEN_SECRET_BYTES: usize = 32;
const TOKEN_PREFIX: &str = "kuro_";

/// A level of access to a database. Each level includes those with a lower discriminant.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    /// Reads, the change feed and the description.
    Read = 1,
    /// Commits and cancellations.
    Write = 2,
    /// Creation, settings and deletion.
    Admin = 3,
    /// No access to data. With the scope `*`, the metrics and the status of the cluster.
    Monitor = 0,
}

/// A set of database names. Its text form is a name, or a prefix followed by `*`. Add variants at the end.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum DatabaseScope {
    /// One name, in a request for a token. A stored token has it only until its migration.
    Name(String),
    /// Every name that begins with the prefix, which may be empty.
    Prefix(String),
    /// One incarnation of one name.
    BoundName {
        /// The name.
        name: String,
        /// The only database of that name that the scope reaches.
        incarnation: Incarnation,
        /// Whether the token has deleted that database itself, and may therefore create its successor.
        may_recreate: bool,
    },
    /// Like `BoundName`, for a token that has also reached an earlier database of the name.
    ReboundName {
        /// The name.
        name: String,
        /// The only database of that name that the scope reaches now.
        incarnation: Incarnation,
        /// As in `BoundName`.
        may_recreate: bool,
    },
}

impl DatabaseScope {
    /// Returns whether the scope contains `database_name`.
    pub fn contains_name(&self, database_name: &str) -> bool {
        match self {
            Self::Name(name) | Self::BoundName { name, .. } | Self::ReboundName { name, .. } => {
                database_name == name
            }
            Self::Prefix(prefix) => database_name.starts_with(prefix),
        }
    }

    /// Returns the lower bound of the scope's names: the name or the prefix.
    pub fn get_first_name(&self) -> &str {
        let (Self::Name(name)
        | Self::Prefix(name)
        | Self::BoundName { name, .. }
        | Self::ReboundName { name, .. }) = self;
        name
    }

    /// Returns the only incarnation that the scope reaches, or `None` for a prefix, which reaches all.
    pub(crate) fn get_incarnation(&self) -> Option<Incarnation> {
        match self {
            Self::Name(_) => Some(Incarnation::default()),
            Self::Prefix(_) => None,
            Self::BoundName { incarnation, .. } | Self::ReboundName { incarnation, .. } => Some(*incarnation),
        }
    }

    fn validate_scope(&self) -> Result<(), InvalidRequest> {
        match self {
            Self::Prefix(prefix) if prefix.is_empty() => Ok(()),
            _ => validate_database_name(self.get_first_name()),
        }
    }
}

impl FromStr for DatabaseScope {
    type Err = InvalidRequest;

    fn from_str(text: &str) -> Result<Self, InvalidRequest> {
        let scope = text
            .strip_suffix('*')
            .map_or_else(|| Self::Name(text.into()), |prefix| Self::Prefix(prefix.into()));
        scope.validate_scope()?;
        Ok(scope)
    }
}

impl fmt::Display for DatabaseScope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Name(name) | Self::BoundName { name, .. } | Self::ReboundName { name, .. } => {
                formatter.write_str(name)
            }
            Self::Prefix(prefix) => write!(formatter, "{prefix}*"),
        }
    }
}

/// What a token permits.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TokenDefinition {
    /// Free text for operators.
    pub description: String,
    /// The databases that the token reaches.
    pub scopes: Vec<DatabaseScope>,
    /// The highest level of access to them.
    pub access: Access,
    /// The Unix time from which the token is invalid.
    pub expires_at_ms: Option<u64>,
}

impl TokenDefinition {
    /// Returns a definition without a description or an expiry.
    pub fn new(scopes: Vec<DatabaseScope>, access: Access) -> Self {
        Self { description: String::new(), scopes, access, expires_at_ms: None }
    }

    pub(crate) fn validate_definition(&self, now_ms: u64) -> Result<(), InvalidRequest> {
        let valid_times_ms = now_ms + 1..=now_ms + MAX_TTL_MS;
        if let Some(time_ms) = self.expires_at_ms.filter(|time_ms| !valid_times_ms.contains(time_ms)) {
            return Err(InvalidRequest::new(format!(
                "expires_at_ms is {time_ms}, expected a future Unix time in milliseconds, {valid_times_ms:?}"
            )));
        }
        if self.description.len() > MAX_TOKEN_DESCRIPTION_BYTES {
            return Err(InvalidRequest::new(format!(
                "description has {} bytes, expected at most {MAX_TOKEN_DESCRIPTION_BYTES}",
                self.description.len()
            )));
        }
        if !(1..=MAX_TOKEN_SCOPE_COUNT).contains(&self.scopes.len()) {
            return Err(InvalidRequest::new(format!(
                "the token has {} database scopes, expected 1..={MAX_TOKEN_SCOPE_COUNT}",
                self.scopes.len()
            )));
        }
        self.scopes.iter().try_for_each(DatabaseScope::validate_scope)
    }
}

/// What the catalog stores about one token.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredToken", into = "StoredToken")]
pub struct TokenRecord {
    /// The public id, by which the token is rotated and revoked.
    pub id: String,
    /// What the token permits.
    pub definition: TokenDefinition,
    /// The Unix time of the creation or the latest rotation.
    pub issued_at_ms: u64,
    /// Whether the token has had another secret. Releases up to `08ba9a9b` did not record that.
    pub is_rotated: bool,
    pub(crate) hash: TokenHash,
    /// From the earliest to the latest.
    pub(crate) former_bindings: Vec<FormerBinding>,
}

/// A database of this cluster from which, or to which, a restore has rebound a token.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FormerBinding {
    pub name: String,
    pub incarnation: Incarnation,
    /// A Unix time at which that database existed, or 0 if it is unknown.
    pub source_time_ms: u64,
}

/// A token that was just created or rotated. This is the only copy of its text.
#[derive(Clone)]
pub struct IssuedToken {
    /// The bearer token.
    pub token: String,
    /// The stored record.
    pub record: Arc<TokenRecord>,
}

impl IssuedToken {
    pub(crate) fn new(
        id: &str,
        secret: &[u8; TOKEN_SECRET_BYTES],
        definition: TokenDefinition,
        issued_at_ms: u64,
        is_rotated: bool,
    ) -> Self {
        let token = format!("{TOKEN_PREFIX}{id}_{}", hex::encode(secret));
        let record = TokenRecord {
            id: id.into(),
            definition,
            issued_at_ms,
            is_rotated,
            hash: TokenHash::from_token(&token),
            former_bindings: Vec::new(),
        };
        Self { token, record: Arc::new(record) }
    }
}

fn is_lowercase_hex(text: &str, byte_count: usize) -> bool {
    text.len() == 2 * byte_count && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

pub(crate) fn validate_token_id(id: &str) -> Result<(), InvalidRequest> {
    if is_lowercase_hex(id, TOKEN_ID_BYTES) {
        return Ok(());
    }
    // The value is not quoted, because a caller may have passed the token in place of its id.
    Err(InvalidRequest::new(format!(
        "the token id ({} bytes) is malformed, expected {} lowercase hex digits",
        id.len(),
        2 * TOKEN_ID_BYTES
    )))
}

/// Returns the id within `token`, or `None` if the catalog cannot have issued it.
pub(crate) fn parse_token_id(token: &str) -> Option<&str> {
    let (id, secret) = token.strip_prefix(TOKEN_PREFIX)?.split_once('_')?;
    (is_lowercase_hex(id, TOKEN_ID_BYTES) && is_lowercase_hex(secret, TOKEN_SECRET_BYTES)).then_some(id)
}

/// Identifies one secret of a token, and does not reveal it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Credential {
    /// The hex digits of the id, or `None` if the catalog cannot have issued the token.
    pub(crate) token_id: Option<[u8; 2 * TOKEN_ID_BYTES]>,
    pub(crate) hash: TokenHash,
}

impl Credential {
    /// Hashes `token`, which need not be valid.
    pub fn from_token(token: &str) -> Self {
        let token_id = parse_token_id(token).and_then(|id| id.as_bytes().try_into().ok());
        Self { token_id, hash: TokenHash::from_token(token) }
    }
}

/// The permissions of an authenticated caller.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Grant {
    /// The admin token, which is valid everywhere.
    ClusterAdmin,
    /// A token from the catalog.
    Scoped(Arc<TokenRecord>),
}

impl Grant {
    /// Returns the `expires_at_ms` of the token, or `u64::MAX` if it has none.
    pub fn get_expiry_ms(&self) -> u64 {
        let Self::Scoped(record) = self else { return u64::MAX };
        record.definition.expires_at_ms.unwrap_or(u64::MAX)
    }

    /// Returns whether the caller has `access` to the named database.
    pub fn permits_access(&self, database_name: &str, access: Access) -> bool {
        match self {
            _ if is_partition_name(database_name) => false,
            Self::ClusterAdmin => true,
            Self::Scoped(record) => {
                access <= record.definition.access
                    && record.definition.scopes.iter().any(|scope| scope.contains_name(database_name))
            }
        }
    }

    /// Returns the incarnation of `database_name` to which the caller is limited, or `None` if there is no limit.
    /// It is meaningful only for a name that [`Self::permits_access`] accepts.
    pub fn get_incarnation(&self, database_name: &str) -> Option<Incarnation> {
        let Self::Scoped(record) = self else { return None };
        let mut scopes = record.definition.scopes.iter().filter(|scope| scope.contains_name(database_name));
        scopes.try_fold(None, |_, scope| scope.get_incarnation().map(Some))?
    }

    /// Refuses if the caller is limited to an incarnation of `database_name` other than `incarnation`.
    pub fn authorize_incarnation(
        &self,
        database_name: &str,
        incarnation: Incarnation,
    ) -> Result<(), Unknown> {
        match self.get_incarnation(database_name) {
            Some(Incarnation::UNKNOWN) => {
                let message = format!(
                    "the token is from before the upgrade, and may have been issued for a deleted database named \
                     {database_name:?}; issue a new token"
                );
                Err(Unknown::new(UnknownReason::PermissionDenied, message))
            }
            Some(bound) if bound != incarnation => {
                let message = format!(
                    "the token was issued for a deleted database named {database_name:?}; issue a new token"
                );
                Err(Unknown::new(UnknownReason::PermissionDenied, message))
            }
            _ => Ok(()),
        }
    }

    /// Returns whether the caller may manage tokens and the cluster. No scoped token may.
    pub fn is_cluster_admin(&self) -> bool {
        matches!(self, Self::ClusterAdmin)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) const TOKEN_ID: &str = "0123456789abcdef";

    pub(crate) fn issue_token(secret_byte: u8) -> IssuedToken {
        let scopes = vec!["game".parse().unwrap(), "studio-*".parse().unwrap()];
        let definition = TokenDefinition::new(scopes, Access::Write);
        IssuedToken::new(TOKEN_ID, &[secret_byte; TOKEN_SECRET_BYTES], definition, 0, false)
    }

    #[test]
    fn grant_requires_both_scope_and_access() {
        let grant = Grant::Scoped(issue_token(1).record);
        for name in ["game", "studio-", "studio-1"] {
            assert!(
                grant.permits_access(name, Access::Read) && grant.permits_access(name, Access::Write),
                "{name}"
            );
            assert!(!grant.permits_access(name, Access::Admin), "{name}");
        }
        for name in ["gam", "game2", "studio", "my-studio-1"] {
            assert!(!grant.permits_access(name, Access::Read), "{name}");
        }
        assert!(!grant.is_cluster_admin());
    }

    #[test]
    fn unbound_stored_name_reaches_only_the_first_incarnation() {
        let grant = Grant::Scoped(issue_token(1).record);
        let (first, second) = (Incarnation::from_revision(7), Incarnation::default().get_successor());
        assert_eq!(grant.authorize_incarnation("game", first), Ok(()));
        assert!(grant.authorize_incarnation("game", second).is_err());
        assert_eq!(grant.authorize_incarnation("studio-1", second), Ok(()));
    }

    #[test]
    fn scope_text_round_trips() {
        for text in ["*", "a", "a-*"] {
            assert_eq!(text.parse::<DatabaseScope>().unwrap().to_string(), text);
        }
        for text in ["", "**", "a*b", "a/*"] {
            assert!(text.parse::<DatabaseScope>().is_err(), "{text:?}");
        }
    }

    #[test]
    fn only_a_well_formed_token_has_an_id() {
        let IssuedToken { token, record } = issue_token(0xab);
        assert_eq!(parse_token_id(&token), Some(TOKEN_ID));
        assert_eq!(record.hash, TokenHash::from_token(&token));
        assert_ne!(record.hash, issue_token(0xac).record.hash);
        for malformed in ["", "kuro_", &token[1..], &token[..token.len() - 1], &token.replace("ab", "AB")] {
            assert_eq!(parse_token_id(malformed), None, "{malformed:?}");
        }
    }
}
