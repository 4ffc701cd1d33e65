//! The gRPC API, through the SDK and through the generated client.

use std::time::Duration;

use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use kuroshio_client::*;
use kuroshio_gateway::{GatewayLimits, GatewayMemory};
use kuroshio_grpc::v1::{self, stream_request::Operation};
use kuroshio_grpc::{KuroshioClient, RequestBatch, parse_status};
use kuroshio_proto::{OperationResult, Response};
use prost::Message;
use tonic::transport::Channel;
use tonic::{Code, Request, Streaming};

use crate::harness::{ADMIN_TOKEN, TestGateway, wait_until};

/// A gateway with the database `game`.
pub struct Fixture {
    pub gateway: TestGateway,
    url: String,
    client: Client,
    pub database: Database,
    pub stub: KuroshioClient<Channel>,
}

impl Fixture {
    pub async fn start(limits: GatewayLimits) -> Self {
        let gateway = TestGateway::start_with(limits, None).await;
        let url = format!("http://{}", gateway.address);
        let client = Client::connect(ClientConfig::new([&url], ADMIN_TOKEN)).await.unwrap();
        let stub = KuroshioClient::connect(url.clone()).await.unwrap().max_decoding_message_size(usize::MAX);
        Self { gateway, url, database: client.get_database("game"), client, stub }
    }

    pub async fn open_stream(&mut self, token: &str) -> RawStream {
        let (batches, receiver) = unbounded();
        RawStream {
            timeout_ms: None,
            batches,
            replies: self.stub.exchange(authorize_request(token, receiver)).await.unwrap().into_inner(),
        }
    }
}

pub struct RawStream {
    timeout_ms: Option<u32>,
    batches: UnboundedSender<RequestBatch>,
    replies: Streaming<v1::ReplyBatch>,
}

impl RawStream {
    pub fn send_batch(&self, operations: impl IntoIterator<Item = Operation>) {
        assert!(self.try_send_batch(operations), "the stream has ended");
    }

    pub fn try_send_batch(&self, operations: impl IntoIterator<Item = Operation>) -> bool {
        let encode_request = |(tag, operation)| {
            v1::StreamRequest { tag, operation: Some(operation), elapsed_ms: 0 }.encode_to_vec().into()
        };
        self.batches
            .unbounded_send(RequestBatch {
                requests: (0..).zip(operations).map(encode_request).collect(),
                timeout_ms: self.timeout_ms,
            })
            .is_ok()
    }

    /// Discards replies until the stream ends with an error.
    pub async fn receive_error(&mut self) -> RequestError {
        loop {
            match self.replies.message().await {
                Ok(batch) => assert!(batch.is_some(), "the stream ended without an error"),
                Err(status) => return kuroshio_grpc::parse_status(&status),
            }
        }
    }

    /// Returns `count` results in the order of their tags.
    pub async fn receive_results(&mut self, count: usize) -> Vec<OperationResult> {
        let mut replies = Vec::new();
        while replies.len() < count {
            replies.extend(self.replies.message().await.unwrap().expect("the stream ended").replies);
        }
        replies.sort_by_key(|reply| reply.tag);
        replies.into_iter().map(v1::StreamReply::parse_result).collect()
    }
}

pub fn authorize_request<M>(token: &str, message: M) -> Request<M> {
    let mut request = Request::new(message);
    request.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
    request
}

fn build_addition() -> BundleBuilder {
    BundleBuilder::new().add_to_counter(key!["gold"], 100)
}

fn build_commit(database: &str, bundle: BundleBuilder) -> v1::CommitRequest {
    v1::CommitRequest::new(database.into(), &generate_request_id(), bundle.into())
}

pub fn build_read(database: &str, keys: Vec<Key>) -> v1::ReadRequest {
    v1::ReadRequest::new(database.into(), ReadRequest { keys, ..ReadRequest::default() })
}

pub fn get_reason<T>(result: &Result<T, RequestError>) -> Option<UnknownReason> {
    if let Err(RequestError::Unknown(cause)) = result { Some(cause.reason) } else { None }
}

#[tokio::test]
async fn unary_calls_and_the_stream_share_outcomes() {
    let Fixture { database, mut stub, .. } = Fixture::start(GatewayLimits::default()).await;
    let commit = build_commit("game", build_addition());
    let request_id: RequestId = commit.request_id.parse().unwrap();
    let name_request = v1::OutcomeRequest {
        database: "game".into(),
        request_id: commit.request_id.clone(),
        incarnation: None,
    };
    let status = stub.lookup(authorize_request(ADMIN_TOKEN, name_request.clone())).await.unwrap_err();
    assert_eq!(get_reason::<()>(&Err(parse_status(&status))), Some(UnknownReason::NotSeen));
    assert_eq!(stub.commit(commit.clone()).await.unwrap_err().code(), Code::Unauthenticated);

    let outcome = stub.commit(authorize_request(ADMIN_TOKEN, commit)).await.unwrap().into_inner();
    assert_eq!(
        stub.cancel(authorize_request(ADMIN_TOKEN, name_request)).await.unwrap().into_inner(),
        outcome
    );
    let Ok(Outcome::Committed(commit)) = outcome.try_into() else { panic!("expected a commit") };
    assert_eq!(commit.results, [MutationResult::Value(Value::Int(100))]);
    let expected = CommitOutcome::Committed(commit);
    assert_eq!(database.commit_with_id(request_id.clone(), build_addition()).await, expected);
    assert_eq!(database.lookup(request_id.clone()).await, expected);

    let range = Some(KeyRange::from_prefix(&Key::default()).into());
    let erasure =
        v1::EraseRequest { database: "game".into(), request_id: "forget".into(), range, incarnation: None };
    stub.erase(authorize_request(ADMIN_TOKEN, erasure)).await.unwrap();
    let CommitOutcome::Committed(commit) = database.lookup(request_id).await else {
        panic!("expected a commit")
    };
    assert_eq!(commit.results, [MutationResult::Erased]);

    let cancelled_id = generate_request_id();
    let cancellation = database.cancel(cancelled_id.clone()).await;
    assert!(matches!(cancellation, CommitOutcome::NotCommitted(NotCommitted::Rejected(_))));
    assert_eq!(database.commit_with_id(cancelled_id, build_addition()).await, cancellation);

    let read =
        stub.read(authorize_request(ADMIN_TOKEN, build_read("game", vec![key!["gold"]]))).await.unwrap();
    let entries = ReadResponse::try_from(read.into_inner()).unwrap().entries;
    assert_eq!(entries, [database.get_entry(key!["gold"]).await.unwrap()]);
    assert_eq!(entries[0].as_ref().unwrap().value, Value::Int(100));
}

#[tokio::test]
async fn concurrent_commits_apply_once_and_reach_every_form_of_the_feed() {
    const COMMIT_COUNT: u64 = 5000;
    let Fixture { database, mut stub, .. } = Fixture::start(GatewayLimits::default()).await;
    let request = v1::ChangesRequest { database: "game".into(), after: Some(0), ..Default::default() };
    let pages =
        stub.watch_changes(authorize_request(ADMIN_TOKEN, request.clone())).await.unwrap().into_inner();
    for outcome in join_all((0..COMMIT_COUNT).map(|_| database.commit(build_addition()))).await {
        let CommitOutcome::Committed(commit) = outcome else { panic!("the outcome is {outcome:?}") };
        assert_eq!(
            commit.results,
            [MutationResult::Value(Value::Int(100 * commit.versionstamp.sequence as i64))]
        );
    }
    let streamed =
        pages.flat_map(|page| futures::stream::iter(page.unwrap().events)).map(|event| event.sequence);
    let watched = database.watch_changes(Some(0), None).map(|event| event.unwrap().versionstamp.sequence);
    for sequences in [streamed.boxed(), watched.boxed()] {
        assert_eq!(
            sequences.take(COMMIT_COUNT as usize).collect::<Vec<_>>().await,
            Vec::from_iter(1..=COMMIT_COUNT)
        );
    }
    let request = authorize_request(ADMIN_TOKEN, v1::ChangesRequest { limit: Some(3), ..request });
    assert_eq!(stub.get_changes(request).await.unwrap().into_inner().next_after, 3);
}

#[tokio::test]
async fn transaction_validates_a_range_against_the_real_digest() {
    let Fixture { database, client, .. } = Fixture::start(GatewayLimits::default()).await;
    let bundle = (0..5).fold(BundleBuilder::new(), |bundle, index| bundle.set_value(key!["rank", index], 1));
    assert!(matches!(database.commit(bundle).await, CommitOutcome::Committed(_)));
    let (range, call_count) = (KeyRange::from_prefix(&key!["rank"]), client.get_metrics().call_count);
    let mut run_count = 0;
    let output = database.transact(async |transaction| {
        run_count += 1;
        let top_ranks = transaction.list_values(range.clone(), 2, true).await?;
        // A write outside the covered keys gives the next read another snapshot.
        let _ = database.commit(BundleBuilder::new().set_value(key!["rank", 0], 2)).await;
        transaction.get_value(key!["gold"]).await?;
        Ok::<_, RequestError>(top_ranks)
    });
    assert_eq!(output.await.unwrap().value, [4, 3].map(|index| (key!["rank", index], Value::Int(1))));
    assert_eq!((run_count, client.get_metrics().call_count - call_count), (1, 4));
    assert_eq!(database.list_entries(range, false).try_collect::<Vec<_>>().await.unwrap().len(), 5);
}

#[tokio::test]
async fn failed_and_waiting_requests_do_not_affect_their_batch() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
    let long_poll = ChangesRequest {
        after: Some(1),
        limit: 1,
        wait_ms: 60_000,
        prefix: None,
        ..ChangesRequest::default()
    };
    stream.send_batch([
        Operation::Changes(v1::ChangesRequest::new("game".into(), long_poll)),
        Operation::Commit(build_commit("missing", build_addition())),
        Operation::Commit(v1::CommitRequest::default()),
        Operation::Commit(build_commit("game", build_addition())),
    ]);
    let results = stream.receive_results(3).await;
    assert_eq!(get_reason(&results[0]), Some(UnknownReason::DatabaseNotFound));
    assert!(matches!(results[1..], [Err(RequestError::Invalid(_)), Ok(Response::Outcome(_))]), "{results:?}");
    assert_eq!(
        stream.replies.message().await.unwrap(),
        Some(v1::ReplyBatch { is_unready: true, ..Default::default() }),
        "expected a heartbeat of a recovering node"
    );

    stream.batches.close_channel();
    let _ = fixture.database.commit(build_addition()).await;
    assert!(
        matches!(&stream.receive_results(1).await[0], Ok(Response::Changes(page)) if page.next_after == 2)
    );
    assert_eq!(stream.replies.message().await.unwrap(), None);
}

#[tokio::test]
async fn byte_budget_refuses_a_batch_and_is_released_by_results() {
    let mut fixture =
        Fixture::start(GatewayLimits { memory: GatewayMemory::new(100_000), ..GatewayLimits::default() })
            .await;
    let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
    let build_batch = || {
        [Operation::Commit(build_commit("game", BundleBuilder::new().set_value(key!["a"], vec![0; 60_000])))]
    };
    for _ in 0..2 {
        fixture.gateway.cluster.set_paused(true);
        stream.send_batch(build_batch());
        stream.send_batch(build_batch());
        assert_eq!(get_reason(&stream.receive_results(1).await[0]), Some(UnknownReason::Overloaded));
        fixture.gateway.cluster.set_paused(false);
        assert!(stream.receive_results(1).await[0].is_ok());
    }
}

#[tokio::test]
async fn shutdown_answers_requests_in_flight_and_refuses_new_ones() {
    let limits = GatewayLimits { shutdown_timeout: Duration::from_secs(60), ..GatewayLimits::default() };
    let mut fixture = Fixture::start(limits).await;
    let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
    let gateway = &fixture.gateway;
    gateway.cluster.set_paused(true);
    stream.send_batch([Operation::Commit(build_commit("game", build_addition()))]);
    wait_until("the commit is in flight", async || gateway.cluster.count_held_results() >= 1).await;
    gateway.shutdown.cancel();
    wait_until("the idle stream has ended", async || {
        fixture.client.get_metrics().connected_gateway_count == 0
    })
    .await;
    stream.send_batch([Operation::Commit(build_commit("game", build_addition()))]);
    assert_eq!(get_reason(&stream.receive_results(1).await[0]), Some(UnknownReason::Unavailable));
    gateway.cluster.set_paused(false);
    assert!(stream.receive_results(1).await[0].is_ok());
    assert_eq!(stream.replies.message().await.unwrap(), None);
}

#[tokio::test]
async fn databases_are_created_updated_listed_and_deleted() {
    let Fixture { client, .. } = Fixture::start(GatewayLimits::default()).await;
    let definitions = ["a", "game"].map(|name| DatabaseDefinition::new(name, "home"));
    assert_eq!(client.create_databases(definitions.to_vec()).await, Ok(vec![true, false]));
    for settings in [
        SettingsUpdate {
            max_size_bytes: Some(1 << 20),
            max_commits_per_s: Some(5),
            ..SettingsUpdate::default()
        },
        SettingsUpdate { max_commits_per_s: Some(0), ..SettingsUpdate::default() },
    ] {
        assert_eq!(
            client.create_database(DatabaseDefinition { settings, ..definitions[0].clone() }).await,
            Ok(false)
        );
    }
    let description = client.describe_database("a").await.unwrap();
    assert_eq!(
        description.record.settings,
        DatabaseSettings { max_size_bytes: 1 << 20, ..DatabaseSettings::default() }
    );
    assert_eq!(description.sequence, Some(0));
    assert_eq!(client.list_databases(None, 1).await, Ok((vec![description.record], Some("a".into()))));
    assert!(matches!(
        client.create_database(DatabaseDefinition::new("b", "mars")).await,
        Err(RequestError::Invalid(_))
    ));
    for _ in 0..2 {
        assert_eq!(client.delete_database("a").await, Ok(()));
    }
    assert_eq!(
        get_reason(&client.get_database("a").get_entry(key!["a"]).await),
        Some(UnknownReason::DatabaseNotFound)
    );
}

#[tokio::test]
async fn token_is_scoped_and_its_rotation_ends_an_open_stream() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let definition =
        TokenDefinition { databases: vec!["ga*".into()], access: Access::Read, description: "é".into() };
    let issued = fixture.client.create_token(definition.clone()).await.unwrap();
    assert_eq!(issued.record.definition, definition);
    assert_eq!(fixture.client.list_tokens().await, Ok(vec![issued.record.clone()]));

    let mut stream = fixture.open_stream(&issued.token).await;
    stream.send_batch([
        Operation::Read(build_read("game", Vec::new())),
        Operation::Read(build_read("other", Vec::new())),
        Operation::Commit(build_commit("game", build_addition())),
        Operation::Cancel(v1::OutcomeRequest {
            database: "game".into(),
            request_id: "id".into(),
            incarnation: None,
        }),
    ]);
    let denied = Some(UnknownReason::PermissionDenied);
    assert_eq!(
        stream.receive_results(4).await.iter().map(get_reason).collect::<Vec<_>>(),
        [None, denied, denied, denied]
    );
    let status =
        fixture.stub.commit(authorize_request(&issued.token, build_commit("game", build_addition()))).await;
    assert_eq!(status.unwrap_err().code(), Code::PermissionDenied);
    let scoped_client = Client::connect(ClientConfig::new([&fixture.url], &issued.token)).await.unwrap();
    let id = &issued.record.id;
    assert_eq!(get_reason(&scoped_client.create_token(definition).await), denied);
    assert_eq!(get_reason(&scoped_client.list_tokens().await), denied);
    assert_eq!(get_reason(&scoped_client.rotate_token(id).await), denied);
    assert_eq!(get_reason(&scoped_client.revoke_token(id).await), denied);

    assert_ne!(fixture.client.rotate_token(id).await.unwrap().unwrap().token, issued.token);
    let delayed_copy = v1::TokenId { id: id.clone(), issued_at_ms: Some(issued.record.issued_at_ms) };
    let result = fixture.stub.rotate_token(authorize_request(ADMIN_TOKEN, delayed_copy.clone())).await;
    assert_eq!(get_reason(&result.map_err(|status| parse_status(&status))), Some(UnknownReason::Conflict));
    let result = fixture.stub.revoke_token(authorize_request(ADMIN_TOKEN, delayed_copy)).await;
    assert_eq!(result.unwrap_err().code(), Code::InvalidArgument);
    // The stream may have ended without a further request.
    stream.try_send_batch([Operation::Read(build_read("game", Vec::new()))]);
    assert_eq!(stream.replies.message().await.unwrap_err().code(), Code::Unauthenticated);
    assert_eq!(fixture.client.revoke_token(id).await, Ok(true));
    assert_eq!(fixture.client.revoke_token(id).await, Ok(false));
}

#[tokio::test]
async fn queries_of_every_protocol_carry_the_revision_of_the_database() {
    use kuroshio_proto::Operation::{Changes, Read};

    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    fixture.gateway.recreate_database().await;
    // Each size takes another path through the stream.
    let reads = [0, 10, 200].map(|key_count| build_read("game", vec![key!["gold"]; key_count]));
    fixture.stub.read(authorize_request(ADMIN_TOKEN, reads[1].clone())).await.unwrap();
    let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
    let changes = v1::ChangesRequest { database: "game".into(), ..Default::default() };
    stream.send_batch(reads.map(Operation::Read).into_iter().chain([Operation::Changes(changes)]));
    assert!(stream.receive_results(4).await.iter().all(Result::is_ok));
    let gateway = &fixture.gateway;
    assert_eq!(
        gateway.post_json("/v1/databases/game/read", serde_json::json!({"keys": [["gold"]]})).await.0,
        200
    );
    let kv_read = gateway.build_request(reqwest::Method::POST, "/kv/game/eventual/snapshot_read");
    assert_eq!(kv_read.send().await.unwrap().status(), 200);

    let get_min_revision = |operation: &kuroshio_proto::Operation| match operation {
        Read(request) => Some(request.min_revision),
        Changes(request) => Some(request.min_revision),
        _ => None,
    };
    let min_revisions: Vec<_> =
        gateway.cluster.state.lock().operations.iter().filter_map(get_min_revision).collect();
    assert_eq!(min_revisions, [1_000_000_001; 7]);
}

#[tokio::test]
async fn stream_passes_the_timeout_to_the_router() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
    let max_timeout = GatewayLimits::default().request_timeout;
    for (timeout_ms, expected_timeout) in
        [(Some(700), Duration::from_millis(700)), (Some(u32::MAX), max_timeout), (None, max_timeout)]
    {
        fixture.gateway.cluster.state.lock().timeouts.clear();
        stream.timeout_ms = timeout_ms;
        // The number of keys selects how a read reserves memory.
        let reads = [1, 10, 200_u32].map(|key_count| {
            Operation::Read(build_read("game", (0..key_count).map(|index| key![index]).collect()))
        });
        stream
            .send_batch(reads.into_iter().chain([Operation::Commit(build_commit("game", build_addition()))]));
        let mut reply_count = 0;
        while reply_count < 4 {
            reply_count += stream.replies.message().await.unwrap().unwrap().replies.len();
        }
        assert_eq!(fixture.gateway.cluster.state.lock().timeouts, [expected_timeout; 4]);
    }
}

#[tokio::test]
async fn batch_with_replies_reports_an_unready_node() {
    let mut fixture = Fixture::start(GatewayLimits::default()).await;
    let mut stream = fixture.open_stream(ADMIN_TOKEN).await;
    stream.send_batch([Operation::Commit(build_commit("game", build_addition()))]);
    loop {
        let batch = stream.replies.message().await.unwrap().expect("the stream ended");
        assert!(batch.is_unready, "expected is_unready from a recovering node in {batch:?}");
        if !batch.replies.is_empty() {
            break;
        }
    }
}
