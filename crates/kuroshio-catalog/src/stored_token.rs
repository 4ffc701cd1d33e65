//! The encoding of a [`TokenRecord`]. It has no version, so the later fields are in a variant of its access.

use serde::{Deserialize, Serialize};

use crate::token::FormerBinding;
use crate::{Access, DatabaseScope, TokenDefinition, TokenHash, TokenRecord};

/// Add variants at the end. Releases up to `08ba9a9b` wrote the first four.
#[derive(Serialize, Deserialize)]
enum StoredAccess {
    Read,
    Write,
    Admin,
    Monitor,
    Extended {
        access: Access,
        expires_at_ms: Option<u64>,
        is_rotated: bool,
    },
    /// From cluster version 8.
    Restored {
        access: Access,
        expires_at_ms: Option<u64>,
        is_rotated: bool,
        former_bindings: Vec<FormerBinding>,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredToken {
    id: String,
    description: String,
    scopes: Vec<DatabaseScope>,
    access: StoredAccess,
    issued_at_ms: u64,
    hash: TokenHash,
}

impl From<TokenRecord> for StoredToken {
    fn from(
        TokenRecord { id, definition, issued_at_ms, is_rotated, hash, former_bindings }: TokenRecord,
    ) -> Self {
        let TokenDefinition { description, scopes, access, expires_at_ms } = definition;
        let access = match former_bindings.is_empty() {
            true => StoredAccess::Extended { access, expires_at_ms, is_rotated },
            false => StoredAccess::Restored { access, expires_at_ms, is_rotated, former_bindings },
        };
        Self { id, description, scopes, access, issued_at_ms, hash }
    }
}

impl From<StoredToken> for TokenRecord {
    fn from(StoredToken { id, description, scopes, access, issued_at_ms, hash }: StoredToken) -> Self {
        let (access, expires_at_ms, is_rotated, former_bindings) = match access {
            StoredAccess::Read => (Access::Read, None, false, Vec::new()),
            StoredAccess::Write => (Access::Write, None, false, Vec::new()),
            StoredAccess::Admin => (Access::Admin, None, false, Vec::new()),
            StoredAccess::Monitor => (Access::Monitor, None, false, Vec::new()),
            StoredAccess::Extended { access, expires_at_ms, is_rotated } => {
                (access, expires_at_ms, is_rotated, Vec::new())
            }
            StoredAccess::Restored { access, expires_at_ms, is_rotated, former_bindings } => {
                (access, expires_at_ms, is_rotated, former_bindings)
            }
        };
        let definition = TokenDefinition { description, scopes, access, expires_at_ms };
        Self { id, definition, issued_at_ms, is_rotated, hash, former_bindings }
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::codec;

    use super::*;
    use crate::token::tests::issue_token;

    #[test]
    fn released_and_current_encodings_decode() {
        let mut record = TokenRecord::clone(&issue_token(1).record);
        for (index, access) in (0u8..).zip([Access::Read, Access::Write, Access::Admin, Access::Monitor]) {
            record.definition.access = access;
            let released =
                codec::encode(&(&record.id, "", &record.definition.scopes, index, 0u64, record.hash));
            assert_eq!(codec::decode::<TokenRecord>(&released).unwrap(), record);
        }
        (record.definition.expires_at_ms, record.is_rotated) = (Some(7), true);
        assert_eq!(codec::decode::<TokenRecord>(&codec::encode(&record)).unwrap(), record);
    }
}
