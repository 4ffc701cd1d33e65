//! The layout of the catalog database.
//!
//! A key is a tuple of a table's letter and the bytes of a name or big-endian id. A record's value is a
//! format version, then the encoded [`Record`]. Counters are plain integer values. Nodes copy only those that a variant names.

use std::collections::BTreeMap;
use std::sync::Arc;

use kuroshio_proto::{
    DatabaseId, Key, KeyPart, KeyRange, Mutation, NodeId, RegionId, SecretId, ShardId, Unknown,
    UnknownReason, Value, codec,
};
use serde::{Deserialize, Serialize};

use crate::{
    DatabaseRecord, Incarnation, NodeRecord, RegionSpace, RegionSpec, ShardRecord, Survive, TokenRecord,
    VersionRecord,
};

const FORMAT_VERSION: u8 = 1;

/// The first part of a key.
#[derive(Debug, Clone, Copy)]
#[repr(u8)]
pub(crate) enum Table {
    /// The progress of the bootstrap.
    Bootstrap = b'b',
    /// The latest request that all nodes confirm their copies, and what identifies the history. It is in the first page
    /// of a snapshot.
    Confirmation = b'c',
    Database = b'd',
    /// See [`Record::Deletion`].
    Deletion = b'e',
    /// The versions that guard writes to the topology.
    Fence = b'f',
    ClusterVersion = b'g',
    HotLeaders = b'h',
    /// The number of database ids allocated.
    IdCounter = b'i',
    /// A counter for each database id and incarnation that was deleted as an unfinished load, and then replaced.
    IncompleteLoad = b'l',
    Node = b'n',
    /// Per home region and `Survive`, the number of databases placed.
    PlacementCounter = b'p',
    Region = b'r',
    Shard = b's',
    Token = b't',
    /// The log of token fences, and other values that are no [`Record`].
    TokenFence = b'u',
    RegionSpace = b'v',
}

impl Table {
    fn get_key_part(self) -> KeyPart {
        KeyPart::Bytes(vec![self as u8])
    }

    pub(crate) fn build_key(self, suffix: impl AsRef<[u8]>) -> Key {
        Key::from_parts(&[self.get_key_part(), KeyPart::Bytes(suffix.as_ref().to_vec())])
    }

    pub(crate) fn get_range(self) -> KeyRange {
        KeyRange::from_prefix(&Key::from_parts(&[self.get_key_part()]))
    }
}

pub(crate) fn build_placement_key(home_region: RegionId, survive: Survive) -> Key {
    Table::PlacementCounter.build_key(codec::encode(&(home_region, survive)))
}

/// Returns the key of the counter of the catalog's losses of commits before cluster version 8.
pub(crate) fn build_early_loss_key() -> Key {
    Table::ClusterVersion.build_key("losses")
}

pub(crate) fn build_shard_key(shard: ShardId) -> Key {
    Table::Shard.build_key(shard.0.to_be_bytes())
}

/// A value of the catalog. Add variants at the end.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// A database or its tombstone.
    Database(Arc<DatabaseRecord>),
    /// An issued token.
    Token(Arc<TokenRecord>),
    /// A region.
    Region(RegionId, RegionSpec),
    /// A node.
    Node(Box<NodeRecord>),
    /// A shard, with its members.
    Shard(Box<ShardRecord>),
    /// Replaces the record of a node that has left.
    RemovedNode(NodeId),
    /// The version of a region's placement, or of the membership.
    Fence(Option<RegionId>, u64),
    /// Replaces the token with this id until every shard has confirmed its revocation.
    RevokedToken(String),
    /// Each write of it makes every node report the sequence number of its stored copy.
    ConfirmationRequest,
    /// A counter with the wrapping sum of all increments, which identifies the catalog's history.
    Digest(u64),
    /// The random number that the latest commit added to the digest.
    DigestIncrement(u64),
    /// A counter with the latest time in milliseconds at which a node allocated ids or requested a confirmation. Unlike
    /// the other counters, it does not repeat its values after the catalog has resumed from old disks.
    MaxTime(u64),
    /// Release `08ba9a9b` stored the time of the latest deletion of each name. Those records are ignored, but see
    /// [`Self::from_legacy_admin_secrets`] and [`Self::build_upgrade_marker`].
    Deletion(DatabaseId, Incarnation, u64),
    /// A counter to which each bundle adds the database names that it inserts. It omits those of earlier releases.
    InsertedNameCount(u64),
    /// Replaces `RevokedToken` for ever, so that a delayed creation cannot issue the id again.
    RetiredToken(String),
    /// An admin token that no node accepts, whatever its specification says.
    RetiredAdminToken(SecretId),
    /// The hot shards of the region, each with the node that leads it.
    HotLeaders(RegionId, BTreeMap<ShardId, NodeId>),
    /// The cluster version. Its absence means [`VersionRecord::default`].
    ClusterVersion(VersionRecord),
    /// The disk space of the region. It requires cluster version 9.
    RegionSpace(RegionId, RegionSpace),
}

impl Record {
    /// Returns the list of the admin tokens that a specification of a release up to `08ba9a9b` may still accept. It uses the
    /// id of no tenant database in a variant that every release copies and ignores, so it needs no cluster version.
    pub(crate) fn from_legacy_admin_secrets([active, standby]: [SecretId; 2]) -> Self {
        Self::Deletion(DatabaseId::TOKEN_FENCES, Incarnation(active.0), standby.0)
    }

    /// Returns the record whose presence shows that a copy is later than every commit of a release up to `08ba9a9b`. Its form
    /// is like that of [`Self::from_legacy_admin_secrets`].
    pub(crate) fn build_upgrade_marker() -> Self {
        Self::Deletion(DatabaseId::CATALOG, Incarnation(0), 0)
    }

    pub(crate) fn build_legacy_admin_key() -> Key {
        Self::from_legacy_admin_secrets([SecretId(0); 2]).build_key()
    }

    /// Returns the key under which the catalog stores the record.
    pub fn build_key(&self) -> Key {
        match self {
            Self::Database(database) => Table::Database.build_key(&database.name),
            Self::Deletion(id, ..) => Table::Deletion.build_key(id.0.to_be_bytes()),
            Self::Token(token) => Table::Token.build_key(&token.id),
            Self::RevokedToken(id) | Self::RetiredToken(id) => Table::Token.build_key(id),
            Self::RetiredAdminToken(secret) => Table::Token.build_key(secret.0.to_be_bytes()),
            Self::ConfirmationRequest => Table::Confirmation.build_key([]),
            Self::Digest(_) => Table::Confirmation.build_key("digest"),
            Self::DigestIncrement(_) => Table::Confirmation.build_key("increment"),
            Self::MaxTime(_) => Table::Confirmation.build_key("time"),
            Self::InsertedNameCount(_) => Table::Confirmation.build_key("names"),
            Self::Region(id, _) => Table::Region.build_key(id.0.to_be_bytes()),
            Self::Node(node) => Table::Node.build_key(node.spec.id.0.to_be_bytes()),
            Self::Shard(shard) => build_shard_key(shard.id),
            Self::RemovedNode(id) => Table::Node.build_key(id.0.to_be_bytes()),
            Self::HotLeaders(region, _) => Table::HotLeaders.build_key(region.0.to_be_bytes()),
            Self::ClusterVersion(_) => Table::ClusterVersion.build_key([]),
            Self::RegionSpace(region, _) => Table::RegionSpace.build_key(region.0.to_be_bytes()),
            Self::Fence(scope, _) => Table::Fence.build_key(codec::encode(scope)),
        }
    }

    pub(crate) fn encode_value(&self) -> Value {
        Value::Bytes(codec::encode(&(FORMAT_VERSION, self)))
    }

    pub(crate) fn build_mutation(&self) -> Mutation {
        Mutation::Set { key: self.build_key(), value: self.encode_value(), expiry: None }
    }

    /// Like [`Self::decode_value`], and also decodes the counters that nodes copy.
    pub(crate) fn decode_entry(key: &Key, value: &Value) -> Result<Option<Self>, Unknown> {
        if Table::TokenFence.get_range().contains_key(key) {
            return Ok(None);
        }
        let &Value::Int(counter) = value else { return Self::decode_value(value) };
        let records = [Self::Digest, Self::MaxTime, Self::InsertedNameCount]
            .map(|build_record| build_record(counter as u64));
        Ok(records.into_iter().find(|record| record.build_key() == *key))
    }

    /// Decodes a stored value, or returns `None` for a counter.
    pub(crate) fn decode_value(value: &Value) -> Result<Option<Self>, Unknown> {
        let problem = match value {
            Value::Int(_) => return Ok(None),
            Value::Bytes(bytes) if bytes.first() == Some(&FORMAT_VERSION) => match codec::decode(&bytes[1..])
            {
                Ok(record) => return Ok(Some(record)),
                Err(error) => error.to_string(),
            },
            _ => format!("expected format version {FORMAT_VERSION}"),
        };
        Err(Unknown::new(
            UnknownReason::Unavailable,
            format!("this node cannot decode a catalog record: {problem}"),
        ))
    }

    pub(crate) fn into_database(self) -> Option<Arc<DatabaseRecord>> {
        if let Self::Database(database) = self { Some(database) } else { None }
    }

    pub(crate) fn into_token(self) -> Option<Arc<TokenRecord>> {
        if let Self::Token(token) = self { Some(token) } else { None }
    }
}

/// One write to the catalog.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum RecordChange {
    Put(Record),
    Remove(Key),
}

impl RecordChange {
    pub(crate) fn build_key(&self) -> Key {
        match self {
            Self::Put(record) => record.build_key(),
            Self::Remove(key) => key.clone(),
        }
    }
}

/// Changes that bring a copy of the catalog to its state at `sequence`. It is the unit of persistence.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct CatalogUpdate {
    pub(crate) sequence: u64,
    /// Whether the changes apply to an empty catalog and not to the previous update's state.
    pub(crate) is_snapshot: bool,
    pub(crate) changes: Vec<RecordChange>,
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::Bundle;

    use super::*;
    use crate::DatabaseState;
    use crate::fixtures::build_record;

    #[test]
    fn records_form_valid_mutations_and_round_trip() {
        let database = Record::Database(Arc::new(build_record(1, DatabaseState::Active)));
        let region = Record::Region(RegionId(0), RegionSpec { name: "japan".into(), rtt_ms: vec![0.5] });
        for (record, table) in [(database, Table::Database), (region, Table::Region)] {
            let mutation = record.build_mutation();
            assert_eq!(
                Bundle { checks: vec![], mutations: vec![mutation.clone()] }.validate_limits(),
                Ok(())
            );
            let Mutation::Set { key, value, .. } = mutation else {
                panic!("expected a set, got {mutation:?}")
            };
            assert!(table.get_range().contains_key(&key) && !Table::Token.get_range().contains_key(&key));
            assert_eq!(Record::decode_value(&value), Ok(Some(record.clone())));
            let future_value = Value::Bytes(codec::encode(&(FORMAT_VERSION + 1, record)));
            assert!(Record::decode_value(&future_value).is_err());
        }
    }

    #[test]
    fn database_keys_sort_by_name() {
        let keys = ["a", "a-", "a0", "b"].map(|name| Table::Database.build_key(name));
        assert!(keys.windows(2).all(|pair| pair[0].get_successor() <= pair[1]));
    }
}
