//! Uses tokens of one exact name while that name is deleted and created again.
//!
//! The first commit to a database stores a random identity in it. Whatever a node's copy of the catalog says, and
//! however long a request is delayed, one token must never observe two identities.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use kuroshio_catalog::{
    Access, AuthorizedDatabase, Catalog, DatabaseDefinition, DatabaseScope, TokenDefinition,
};
use kuroshio_proto::{
    Bundle, Check, Consistency, Mutation, NodeId, Operation, Outcome, ReadRequest, RequestError, RequestId,
    Response, Value, key,
};
use rand::Rng;

use crate::ClusterHandle;
use crate::random::{Draw, Random};

pub(super) const TENANT_NAME: &str = "tenant";
const MAX_DELAY_MS: u64 = 4_000;
const OPERATION_TIMEOUT: Duration = Duration::from_secs(2);

struct TenantToken {
    text: String,
    observed_identity: RefCell<Option<Value>>,
}

#[derive(Default)]
pub(super) struct TokenWorkload {
    tokens: RefCell<Vec<Rc<TenantToken>>>,
}

impl TokenWorkload {
    /// Gives the name to a new tenant with a new token.
    pub async fn replace_tenant(
        &self,
        catalog: &Catalog,
        definition: DatabaseDefinition,
    ) -> Result<(), RequestError> {
        if let Some(record) = catalog.get_cached_database(TENANT_NAME) {
            catalog.delete_database(TENANT_NAME, Some(record.revision)).await?;
        }
        catalog.create_databases(vec![definition]).await?;
        let scopes = vec![DatabaseScope::Name(TENANT_NAME.into())];
        let definition = TokenDefinition::new(scopes, Access::Write);
        let text = catalog.create_token(None, definition).await?.token;
        self.tokens.borrow_mut().push(Rc::new(TenantToken { text, observed_identity: None.into() }));
        Ok(())
    }

    /// Authorizes one of the two latest tokens from the copy of `node`, and uses the result at once and after a delay.
    pub async fn use_token(
        &self,
        catalog: &Catalog,
        node: NodeId,
        handle: &ClusterHandle,
        is_stopped: &Cell<bool>,
    ) -> Result<(), RequestError> {
        let mut random = handle.fork_random();
        let token = self.tokens.borrow().iter().rev().take(random.random_range(1..=2)).next_back().cloned();
        let Some(token) = token else { return Ok(()) };
        let grant = catalog.authenticate_token(&token.text)?;
        let database = catalog.authorize_database(&grant, &*catalog.resolve_database(TENANT_NAME).await?)?;
        for delay_ms in [0, random.random_range(0..=MAX_DELAY_MS)] {
            handle.sleep_for(Duration::from_millis(delay_ms)).await;
            if is_stopped.get() {
                break;
            }
            if let Some(identity) = fetch_identity(catalog, database, node, handle, &mut random).await? {
                let expected = token.observed_identity.borrow_mut().get_or_insert(identity.clone()).clone();
                assert!(identity == expected, "catalog: a token of one name has reached two databases");
            }
        }
        Ok(())
    }
}

/// Learns the identity of a database by a read, or by a commit that stores one unless there is one.
async fn fetch_identity(
    catalog: &Catalog,
    database: AuthorizedDatabase,
    node: NodeId,
    handle: &ClusterHandle,
    random: &mut Random,
) -> Result<Option<Value>, RequestError> {
    let (key, new_identity) = (key!["identity"], Value::Int(random.random()));
    let operation = if random.random_bool(0.6) {
        let request_id: RequestId = random.random::<u64>().to_string().parse()?;
        let checks = vec![Check::Versionstamp { key: key.clone(), expected: None }];
        let mutations = vec![Mutation::Set { key, value: new_identity.clone(), expiry: None }];
        Operation::new_commit(request_id, Bundle { checks, mutations })
    } else {
        Operation::Read(ReadRequest {
            keys: vec![key],
            consistency: random.choose_value(&[Consistency::Strong, Consistency::Eventual]),
            min_revision: database.min_revision,
            ..ReadRequest::default()
        })
    };
    let result = handle.call_operation(node, database.route, &operation, OPERATION_TIMEOUT).await;
    let entry = match catalog.resolve_fenced_result(result)? {
        Response::Outcome(Outcome::Committed(_)) => return Ok(Some(new_identity)),
        Response::Outcome(Outcome::NotCommitted(rejection)) => {
            rejection.failed_checks.into_iter().find_map(|check| check.entry)
        }
        Response::Read(mut response) => response.entries.remove(0),
        response => panic!("catalog: the response is {response:?}, expected an outcome or a read result"),
    };
    Ok(entry.map(|entry| entry.value))
}
