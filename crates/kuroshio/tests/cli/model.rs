//! Concurrent writers, and the state that their acknowledged commits imply at each sequence number.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use kuroshio_client::{
    Bundle, BundleBuilder, Commit, Database, Entry, Expiry, Key, KeyRange, Mutation, MutationResult, Value,
    key,
};
use rand::random_range;
use tokio::task::JoinSet;

use crate::common::expect_commit;

/// Several pages of a scan.
pub const KEY_COUNT: u32 = 40_000;
const WRITER_COUNT: usize = 4;

/// The value and the deadline of each key.
pub type State = BTreeMap<Key, (Value, Option<u64>)>;

pub async fn commit_bundle(database: &Database, bundle: impl Into<Bundle>) -> Commit {
    expect_commit(database.commit(bundle).await)
}

pub async fn list_entries(database: &Database) -> Vec<Entry> {
    database.list_entries(KeyRange::from_prefix(&key![]), false).try_collect().await.unwrap()
}

pub async fn read_state(database: &Database) -> State {
    let entries = list_entries(database).await;
    entries.into_iter().map(|entry| (entry.key, (entry.value, entry.expires_at_ms))).collect()
}

/// Compares without printing both states.
#[track_caller]
pub fn assert_equal_states(actual: &State, expected: &State) {
    assert_eq!(actual.iter().zip(expected).find(|(actual, expected)| actual != expected), None);
    assert_eq!(actual.len(), expected.len());
}

/// The acknowledged commits by sequence number.
#[derive(Default)]
pub struct History(pub BTreeMap<u64, (Bundle, Commit)>);

impl History {
    /// Writes `KEY_COUNT` keys.
    pub async fn fill_database(database: &Database) -> Self {
        let commit_chunk = async |first_index: u32| {
            let add_key =
                |bundle: BundleBuilder, index: u32| bundle.set_value(key!["item", index], vec![7; 100]);
            let bundle: Bundle = (first_index..first_index + 1000).fold(BundleBuilder::new(), add_key).into();
            let commit = commit_bundle(database, bundle.clone()).await;
            (commit.versionstamp.sequence, (bundle, commit))
        };
        Self(stream::iter((0..KEY_COUNT).step_by(1000)).map(commit_chunk).buffered(4).collect().await)
    }

    pub fn compute_state(&self, sequence: u64) -> State {
        let mut state = State::new();
        for (bundle, commit) in self.0.range(..=sequence).map(|(_, element)| element) {
            for (mutation, result) in bundle.mutations.iter().zip(&commit.results) {
                match (mutation, result) {
                    (Mutation::Delete { key }, _) => state.remove(key),
                    (Mutation::Counter { key, .. }, MutationResult::Value(value))
                    | (Mutation::Push { value, .. }, MutationResult::Key(key))
                    | (Mutation::Set { key, value, expiry: None }, _) => {
                        state.insert(key.clone(), (value.clone(), None))
                    }
                    (Mutation::Set { key, value, expiry: Some(Expiry::AfterMs(ttl_ms)) }, _) => {
                        state.insert(key.clone(), (value.clone(), Some(commit.time_ms + ttl_ms)))
                    }
                    unexpected => panic!("the writers never send {unexpected:?}"),
                };
            }
        }
        state
    }
}

/// Spans the key space, so that a torn transaction or a mixture of pages differs from every state of the model.
fn generate_bundle() -> Bundle {
    let choose_key = || key!["item", random_range(0..KEY_COUNT)];
    let amount = random_range(1..100);
    BundleBuilder::new()
        .add_to_counter(key!["account", random_range(0..10)], -amount)
        .add_to_counter(key!["wallet", random_range(0..10)], amount)
        .set_value(choose_key(), format!("value {amount}"))
        .set_value_with_ttl(choose_key(), amount, Duration::from_secs(86_400))
        .delete_key(choose_key())
        .push_value(key!["log"], amount)
        .into()
}

pub struct Writers {
    should_stop: Arc<AtomicBool>,
    tasks: JoinSet<History>,
}

impl Writers {
    pub fn start_writers(database: &Database) -> Self {
        let (should_stop, mut tasks) = (Arc::new(AtomicBool::new(false)), JoinSet::new());
        for _ in 0..WRITER_COUNT {
            let (database, should_stop) = (database.clone(), should_stop.clone());
            tasks.spawn(async move {
                let mut history = History::default();
                while !should_stop.load(Ordering::Relaxed) {
                    let bundle = generate_bundle();
                    let commit = commit_bundle(&database, bundle.clone()).await;
                    history.0.insert(commit.versionstamp.sequence, (bundle, commit));
                }
                history
            });
        }
        Self { should_stop, tasks }
    }

    pub async fn stop_writers(self, history: &mut History) {
        self.should_stop.store(true, Ordering::Relaxed);
        history.0.extend(self.tasks.join_all().await.into_iter().flat_map(|history| history.0));
    }
}
