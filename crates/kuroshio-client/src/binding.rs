//! Binds each commit and cancellation under a string id to one incarnation, before its first attempt.
//!
//! No call changes its binding, and an id keeps it until a call returns its recorded outcome. So neither a retry nor the
//! application's own repetition or cancellation reaches a later database of the name. A cached incarnation expires after
//! [`DELETION_MARGIN`], only so that no call which begins after a deletion is bound to the deleted database.
//!
//! A database whose bindings had to be dropped keeps their lowest incarnation, and binds every further id to that.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use kuroshio_grpc::v1::{self, stream_request::Operation};
use kuroshio_proto::DELETION_MARGIN;
use kuroshio_proto::{OperationResult, RequestError, RequestId, Response, UnknownReason};
use parking_lot::MutexGuard;

use crate::Database;
use crate::database::{convert_to_unknown, describe_mismatched_reply};
use crate::dispatcher::{Deadline, convert_to_ms};

/// The cache of incarnations starts again at this size.
const MAX_DATABASE_COUNT: usize = 100_000;
/// The bindings that remain once the table has reached twice this size.
const RETAINED_ID_COUNT: usize = 100_000;

type IdKey = (Arc<str>, RequestId);

#[derive(Default)]
pub(crate) struct BindingTable {
    incarnations: HashMap<Arc<str>, CachedIncarnation>,
    unresolved_ids: HashMap<IdKey, IdBinding>,
    /// For each database with dropped bindings, the lowest of them.
    dropped_incarnations: HashMap<Arc<str>, u64>,
}

struct CachedIncarnation {
    /// The start of the request for it, or of the latest call that it has answered.
    observed_ms: u64,
    result: Shared<BoxFuture<'static, Result<u64, RequestError>>>,
}

struct IdBinding {
    incarnation: u64,
    /// The calls that are in progress, or that may take effect although they have ended.
    unsettled_call_count: u32,
}

impl BindingTable {
    fn find_binding(&self, key: &IdKey) -> Option<u64> {
        let binding = self.unresolved_ids.get(key).map(|binding| binding.incarnation);
        binding.or_else(|| self.dropped_incarnations.get(&key.0).copied())
    }

    /// Counts a call under `key`, and returns the binding of `key`, which is `incarnation` unless it has one.
    fn start_call(&mut self, key: IdKey, incarnation: u64) -> u64 {
        if self.unresolved_ids.len() >= 2 * RETAINED_ID_COUNT {
            self.drop_largest_databases();
        }
        let incarnation = self.find_binding(&key).unwrap_or(incarnation);
        let new_binding = IdBinding { incarnation, unsettled_call_count: 0 };
        self.unresolved_ids.entry(key).or_insert(new_binding).unsettled_call_count += 1;
        incarnation
    }

    /// Drops the bindings of the databases that have the most, so that one database cannot displace those of another.
    fn drop_largest_databases(&mut self) {
        let mut id_counts = HashMap::<Arc<str>, usize>::default();
        for (name, _) in self.unresolved_ids.keys() {
            *id_counts.entry(name.clone()).or_default() += 1;
        }
        let mut databases = Vec::from_iter(id_counts);
        databases.sort_unstable_by_key(|&(_, id_count)| id_count);
        let mut total_count = 0;
        databases.retain(|(_, id_count)| {
            total_count += id_count;
            total_count > RETAINED_ID_COUNT
        });
        let dropped_names = HashSet::from_iter(databases.into_iter().map(|(name, _)| name));
        for ((name, _), binding) in
            self.unresolved_ids.extract_if(|(name, _), _| dropped_names.contains(name))
        {
            let lowest = self.dropped_incarnations.entry(name).or_insert(binding.incarnation);
            *lowest = binding.incarnation.min(*lowest);
        }
    }

    /// Handles the `result` of a call under `key` that began at `start_ms`, and was bound to `incarnation`.
    fn finish_call(&mut self, key: &IdKey, incarnation: u64, start_ms: u64, result: &OperationResult) {
        if result.is_ok() {
            self.unresolved_ids.remove(key);
            if let Some(cached) = self.incarnations.get_mut(&key.0)
                && cached.result.peek() == Some(&Ok(incarnation))
            {
                cached.observed_ms = cached.observed_ms.max(start_ms);
            }
        } else if result.as_ref().is_err_and(excludes_effect)
            && let Some(binding) = self.unresolved_ids.get_mut(key)
        {
            binding.unsettled_call_count -= 1;
            if binding.unsettled_call_count == 0 {
                self.unresolved_ids.remove(key);
            }
        }
    }
}

fn excludes_effect(error: &RequestError) -> bool {
    let RequestError::Unknown(cause) = error else { return true };
    cause.reason.excludes_effect() || cause.reason == UnknownReason::RequestIdConflict
}

impl Database {
    /// Returns the number that tells the current database of this name from the deleted ones, or that of
    /// [`Self::bind_incarnation`]. The client's cache or a gateway answers, normally without a round trip to the home region.
    pub async fn get_incarnation(&self) -> Result<u64, RequestError> {
        match self.incarnation {
            Some(incarnation) => Ok(incarnation),
            None => self.resolve_incarnation(self.client.read_clock_ms()).await,
        }
    }

    /// Returns a handle whose commits, cancellations, lookups and reads reach only `incarnation`, and are a `Conflict` in
    /// any other. Use it for a string id that another client has sent first.
    pub fn bind_incarnation(&self, incarnation: u64) -> Self {
        Self { incarnation: Some(incarnation), ..self.clone() }
    }

    fn lock_bindings(&self) -> MutexGuard<'_, BindingTable> {
        self.client.0.bindings.lock()
    }

    /// Returns the incarnation for a call that began at `start_ms`. Concurrent calls share one request.
    async fn resolve_incarnation(&self, start_ms: u64) -> Result<u64, RequestError> {
        let (result, is_own_request) = {
            let incarnations = &mut self.lock_bindings().incarnations;
            match incarnations.get(&self.name) {
                Some(cached)
                    if start_ms < cached.observed_ms + convert_to_ms(DELETION_MARGIN)
                        && !matches!(cached.result.peek(), Some(Err(_))) =>
                {
                    (cached.result.clone(), false)
                }
                _ => {
                    if incarnations.len() >= MAX_DATABASE_COUNT {
                        incarnations.clear();
                    }
                    let result = self.request_incarnation(start_ms).boxed().shared();
                    let cached = CachedIncarnation { observed_ms: start_ms, result: result.clone() };
                    incarnations.insert(self.name.clone(), cached);
                    (result, true)
                }
            }
        };
        match result.await {
            // The request began before this call, so its `DatabaseNotFound` or its timeout says nothing about this one.
            Err(_) if !is_own_request => self.request_incarnation(start_ms).await,
            result => result,
        }
    }

    fn request_incarnation(&self, start_ms: u64) -> impl Future<Output = Result<u64, RequestError>> + use<> {
        let operation = Operation::GetIncarnation(v1::IncarnationRequest { database: self.name.to_string() });
        let call = self.client.start_call(&self.name, operation, Deadline::FromStart(start_ms));
        async move {
            match call?.await? {
                Response::Incarnation(incarnation) => Ok(incarnation),
                _ => Err(describe_mismatched_reply()),
            }
        }
    }

    /// Returns whether a commit or cancellation under `request_id` must use [`Self::send_bound_call`].
    pub(crate) fn requires_binding(&self, request_id: &RequestId) -> bool {
        self.incarnation.is_none() && matches!(request_id, RequestId::Permanent(_))
    }

    /// Sends the commit or cancellation that `build_operation` returns for the binding of `request_id`.
    pub(crate) async fn send_bound_call(
        &self,
        request_id: &RequestId,
        build_operation: impl FnOnce(Option<u64>) -> Operation,
    ) -> OperationResult {
        let (key, start_ms) = ((self.name.clone(), request_id.clone()), self.client.read_clock_ms());
        let binding = self.lock_bindings().find_binding(&key);
        let incarnation = match binding {
            Some(incarnation) => incarnation,
            None => self.resolve_incarnation(start_ms).await.map_err(convert_to_unknown)?,
        };
        let incarnation = self.lock_bindings().start_call(key.clone(), incarnation);
        let operation = build_operation(Some(incarnation));
        let result =
            async { self.client.start_call(&self.name, operation, Deadline::FromStart(start_ms))?.await }
                .await;
        self.lock_bindings().finish_call(&key, incarnation, start_ms, &result);
        result
    }

    /// Looks `request_id` up in the database to which it is bound, or else in the current one.
    pub(crate) async fn send_lookup(&self, request_id: &RequestId) -> OperationResult {
        let key = (self.name.clone(), request_id.clone());
        let binding =
            self.requires_binding(request_id).then(|| self.lock_bindings().find_binding(&key)).flatten();
        let request = self.build_outcome_request(request_id, self.incarnation.or(binding));
        let response =
            self.client.start_call(&self.name, Operation::Lookup(request), Deadline::FromNow)?.await?;
        if binding.is_some() {
            self.lock_bindings().unresolved_ids.remove(&key);
        }
        Ok(response)
    }
}

#[cfg(test)]
mod tests {
    use kuroshio_proto::Unknown;

    use super::*;

    fn build_key(index: usize) -> IdKey {
        ("game".into(), index.to_string().parse().unwrap())
    }

    #[test]
    fn id_keeps_its_binding_while_any_call_may_take_effect() {
        use UnknownReason::{Conflict, Overloaded, Timeout};
        for (reasons, expected_binding) in [
            ([Overloaded, Overloaded], None),
            ([Timeout, Overloaded], Some(0)),
            ([Timeout, Conflict], Some(0)),
            ([Overloaded, Timeout], Some(1)),
        ] {
            let mut table = BindingTable::default();
            for (current_incarnation, reason) in (0..).zip(reasons) {
                let incarnation = table.start_call(build_key(0), current_incarnation);
                table.finish_call(
                    &build_key(0),
                    incarnation,
                    0,
                    &Err(Unknown::new(reason, "injected").into()),
                );
            }
            assert_eq!(table.find_binding(&build_key(0)), expected_binding, "reasons are {reasons:?}");
        }
    }

    #[test]
    fn full_table_binds_no_unresolved_id_to_a_later_incarnation() {
        let mut table = BindingTable::default();
        let build_other_key = |index| ("other".into(), build_key(index).1);
        table.start_call(build_other_key(0), 1);
        for index in 0..=2 * RETAINED_ID_COUNT {
            table.start_call(build_key(index), 3);
        }
        assert!(table.unresolved_ids.len() <= RETAINED_ID_COUNT);
        let keys = [build_key(0), build_other_key(0), build_other_key(1)];
        assert_eq!(keys.map(|key| table.start_call(key, 4)), [3, 1, 4]);
    }
}
