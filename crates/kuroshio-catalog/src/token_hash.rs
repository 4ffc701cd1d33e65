//! The stored form of a token. Tokens are long random strings, so a fast unsalted hash protects them.

use std::hash::{Hash, Hasher};

use kuroshio_proto::SecretId;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

/// The SHA-256 hash of a token. Two hashes compare in constant time.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct TokenHash(#[serde(with = "hex::serde")] [u8; 32]);

impl TokenHash {
    /// Hashes `token`.
    pub fn from_token(token: &str) -> Self {
        Self(Sha256::digest(token).into())
    }

    /// Returns the id under which shards fence the token.
    pub fn get_secret_id(&self) -> SecretId {
        SecretId(u64::from_be_bytes(*self.0.first_chunk().expect("the hash has 32 bytes")))
    }
}

impl PartialEq for TokenHash {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl Eq for TokenHash {}

impl Hash for TokenHash {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}
