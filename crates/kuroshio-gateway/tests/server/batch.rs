//! The batch route of the HTTP API.

use kuroshio_gateway::{GatewayLimits, GatewayMemory};
use reqwest::Method;
use reqwest::RequestBuilder;
use serde_json::{Value as Json, json};

use crate::harness::{ADMIN_TOKEN, TestGateway, fetch_json, wait_until};

fn build_commit(database: &str, request_id: &str) -> Json {
    let mutations = json!([{"op": "add", "key": ["gold"], "amount": "9007199254740993"}]);
    json!({"database": database, "commit": {"request_id": request_id, "mutations": mutations}})
}

fn build_batch(gateway: &TestGateway, token: &str, body: String) -> RequestBuilder {
    gateway.client.post(format!("http://{}/v1/batch", gateway.address)).bearer_auth(token).body(body)
}

struct ReplyLines {
    response: reqwest::Response,
    buffer: Vec<u8>,
}

impl ReplyLines {
    async fn send_batch(gateway: &TestGateway, token: &str, calls: &[Json]) -> Self {
        let body = calls.iter().fold("\u{feff}".to_owned(), |body, call| format!("{body}\r\n{call}\r\n"));
        let response = build_batch(gateway, token, body).send().await.unwrap();
        assert_eq!(response.status(), 200);
        assert_eq!(response.headers()["content-type"], "application/x-ndjson");
        Self { response, buffer: Vec::new() }
    }

    async fn receive_reply(&mut self) -> Option<Json> {
        loop {
            match self.buffer.iter().position(|&byte| byte == b'\n') {
                Some(0) => drop(self.buffer.remove(0)),
                Some(end) => {
                    return Some(serde_json::from_slice(self.buffer.drain(..=end).as_slice()).unwrap());
                }
                None => self.buffer.extend_from_slice(&self.response.chunk().await.unwrap()?),
            }
        }
    }

    /// Returns the remaining replies in the order of their indexes.
    async fn collect_replies(mut self) -> Vec<Json> {
        let mut replies = Vec::new();
        while let Some(reply) = self.receive_reply().await {
            replies.push(reply);
        }
        replies.sort_by_key(|reply| reply["index"].as_u64());
        replies
    }
}

#[tokio::test]
async fn each_call_needs_the_access_of_its_own_route() {
    let gateway = TestGateway::start().await;
    let id = json!({"request_id": "a"});
    for access in ["monitor", "read", "write", "admin"] {
        let token = gateway.create_token("game", access).await;
        for (operation, body, method, suffix) in [
            ("commit", id.clone(), Method::POST, "/commit"),
            ("cancel", id.clone(), Method::POST, "/cancel"),
            ("lookup", id.clone(), Method::GET, "/requests/a"),
            ("read", json!({}), Method::POST, "/read"),
            ("get_incarnation", json!({}), Method::GET, "/incarnation"),
        ] {
            let route_body = if method == Method::POST { body.clone() } else { Json::Null };
            let status =
                crate::incarnations::fetch_status(&gateway, &token, method, suffix, route_body).await;
            let calls = [json!({"database": "game", operation: body})];
            let replies = ReplyLines::send_batch(&gateway, &token, &calls).await.collect_replies().await;
            assert_eq!(replies[0]["status_code"], status, "{operation} with access {access}");
        }
    }
}

#[tokio::test]
async fn each_call_gets_the_reply_of_its_own_route() {
    let gateway = TestGateway::start().await;
    gateway.set_key(json!(["item", 1]), "first\nline").await;
    gateway.set_key(json!(["item", 2]), "second").await;
    let read = json!({"keys": [["item", 1]],
        "ranges": [{"prefix": ["item"], "limit": 1}, {"prefix": ["item"], "count": true}]});
    let calls = [
        build_commit("game", "first"),
        json!({"cancel": {"request_id": "second"}, "database": "game"}),
        json!({"database": "game", "read": read}),
        json!({"database": "game", "lookup": {"request_id": "third"}}),
        json!({"database": "game", "commit": {"request_id": "fourth", "mutation": []}}),
        build_commit("game-absent", "fifth"),
        build_commit("other", "sixth"),
    ];
    let token = gateway.create_token("game*", "write").await;
    let replies = ReplyLines::send_batch(&gateway, &token, &calls).await.collect_replies().await;
    let summarize_reply = |reply: &Json| {
        json!([reply["index"], reply["status_code"], reply["body"]["status"], reply["body"]["reason"]])
    };
    let expected = json!([
        [0, 200, "committed", null],
        [1, 200, "not_committed", "cancelled"],
        [2, 200, null, null],
        [3, 404, "unknown", "not_seen"],
        [4, 400, "unknown", "invalid_request"],
        [5, 404, "unknown", "database_not_found"],
        [6, 403, "unknown", "permission_denied"],
    ]);
    assert_eq!(replies.iter().map(summarize_reply).collect::<Json>(), expected);
    let (_, outcome) = gateway.post_json("/v1/databases/game/commit", calls[0]["commit"].clone()).await;
    assert_eq!(replies[0]["body"], outcome);
    let (_, result) = gateway.post_json("/v1/databases/game/read", read).await;
    for field in ["entries", "ranges"] {
        assert_eq!(replies[2]["body"][field], result[field]);
    }

    let token = gateway.create_token("game", "read").await;
    let replies = ReplyLines::send_batch(&gateway, &token, &calls[..4]).await.collect_replies().await;
    assert_eq!(replies.iter().map(|reply| &reply["status_code"]).collect::<Vec<_>>(), [403, 403, 200, 404]);
}

#[tokio::test]
async fn malformed_batch_starts_no_call_and_is_no_outcome() {
    let gateway = TestGateway::start().await;
    let line = format!("{}\n", build_commit("game", "first"));
    for (body, expected_code, expected_message) in [
        ("\n".to_owned(), 400, "the batch is empty"),
        (format!("{line}{}", &line[..40]), 400, "line 2: the document is not valid JSON"),
        (format!(r#"{line}{{"read": {{}}}}"#), 400, "lacks the required field `database`"),
        (format!(r#"{line}{{"database": "game"}}"#), 400, "exactly one of"),
        (format!(r#"{line}{{"database": "game", "read": {{}}, "cancel": {{}}}}"#), 400, "exactly one of"),
        (format!(r#"{line}{{"database": "game", "read": {{}}, "tag": 1}}"#), 400, "unknown field `tag`"),
        (format!(r#"{line}{{"database": "game", "cancel": {{"id": "a"}}}}"#), 400, "unknown field `id`"),
        (line.repeat(1025), 413, "more than 1024 calls"),
        (line.clone() + &" ".repeat(1 << 20), 413, "expected at most 1048576"),
    ] {
        let (status_code, error) = fetch_json(build_batch(&gateway, ADMIN_TOKEN, body)).await;
        assert_eq!((status_code, &error["status"]), (expected_code, &json!("unknown")), "{error}");
        assert!(error["message"].as_str().unwrap().contains(expected_message), "{error}");
    }
    assert_eq!(fetch_json(build_batch(&gateway, "wrong", line)).await.0, 401);
    assert_eq!(gateway.count_commits(), 0);
}

#[tokio::test]
async fn slow_call_delays_neither_the_response_nor_another_call() {
    let gateway = TestGateway::start().await;
    gateway.cluster.set_paused(true);
    let slow_lines = ReplyLines::send_batch(&gateway, ADMIN_TOKEN, &[build_commit("game", "first")]).await;
    let calls = [build_commit("game", "second"), build_commit("absent", "third")];
    let mut mixed_lines = ReplyLines::send_batch(&gateway, ADMIN_TOKEN, &calls).await;
    assert_eq!(mixed_lines.receive_reply().await.unwrap()["index"], 1);
    gateway.cluster.set_paused(false);
    for lines in [slow_lines, mixed_lines] {
        let replies = lines.collect_replies().await;
        assert!(matches!(&replies[..], [reply] if reply["body"]["status"] == "committed"), "{replies:?}");
    }
}

#[tokio::test]
async fn revocation_refuses_exactly_the_unanswered_calls() {
    let gateway = TestGateway::start().await;
    let token = gateway.create_token("game", "write").await;
    gateway.cluster.set_paused(true);
    let calls = [build_commit("other", "first"), build_commit("game", "second")];
    let lines = ReplyLines::send_batch(&gateway, &token, &calls).await;
    let (status, replies) = tokio::join!(gateway.revoke_token(&token), async {
        let replies = lines.collect_replies().await;
        // The revocation is confirmed only after the routed commit has ended.
        gateway.cluster.set_paused(false);
        replies
    });
    assert_eq!(status, 200);
    let reasons: Vec<_> = replies.iter().map(|reply| &reply["body"]["reason"]).collect();
    assert_eq!(reasons, ["permission_denied", "unauthenticated"]);
}

#[tokio::test]
async fn unread_replies_are_bounded_and_released_with_the_connection() {
    const READ_COUNT: usize = 1000;
    let memory = GatewayMemory::new(32 << 20);
    let limits = GatewayLimits { memory: memory.clone(), ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    // Each byte takes six in JSON.
    gateway.set_key(json!(["a"]), &"\u{1}".repeat(60_000)).await;
    gateway.cluster.set_paused(true);
    let calls = vec![json!({"database": "game", "read": {"keys": [["a"]]}}); READ_COUNT];
    let mut lines = ReplyLines::send_batch(&gateway, ADMIN_TOKEN, &calls).await;
    wait_until("all reads are answered", async || gateway.cluster.count_held_results() == READ_COUNT).await;
    gateway.cluster.set_paused(false);
    assert_eq!(lines.receive_reply().await.unwrap()["status_code"], 200);
    assert!((8 << 20..=26 << 20).contains(&memory.in_flight.get_reserved_bytes()), "{memory:?}");
    gateway.set_key(json!(["b"]), "small").await;
    drop(lines);
    wait_until("all memory is released", async || memory.in_flight.get_reserved_bytes() == 0).await;
}

#[tokio::test]
async fn discarded_outcomes_are_not_overloaded_and_a_retry_returns_them() {
    const COMMIT_COUNT: usize = 600;
    let request_timeout = std::time::Duration::from_secs(3);
    let limits =
        GatewayLimits { memory: GatewayMemory::new(32 << 20), request_timeout, ..GatewayLimits::default() };
    let gateway = TestGateway::start_with(limits, None).await;
    // Each byte takes six in JSON, so the first outcome fits the budget only until it is formatted.
    gateway.set_key(json!(["a"]), &"\u{1}".repeat(60_000)).await;
    let build_call = |index: usize| {
        let checks = vec![json!({"key": ["a"], "versionstamp": null}); if index == 0 { 100 } else { 1 }];
        json!({"database": "game", "commit": {"request_id": index.to_string(), "checks": checks}})
    };
    let calls: Vec<_> = (0..COMMIT_COUNT).map(build_call).collect();
    gateway.cluster.set_paused(true);
    let lines = ReplyLines::send_batch(&gateway, ADMIN_TOKEN, &calls).await;
    wait_until("all commits are answered", async || gateway.cluster.count_held_results() == COMMIT_COUNT)
        .await;
    // Until then, an outcome waits for memory.
    tokio::time::sleep(request_timeout).await;
    gateway.cluster.set_paused(false);
    let text = lines.response.text().await.unwrap();
    let short_lines = text.lines().filter(|line| (1..1024).contains(&line.len()));
    let errors: Vec<Json> = short_lines.map(|line| serde_json::from_str(line).unwrap()).collect();
    for error in &errors {
        assert_eq!((&error["status_code"], &error["body"]["reason"]), (&json!(503), &json!("unavailable")));
    }
    let indexes: Vec<_> = errors.iter().map(|error| error["index"].as_u64().unwrap() as usize).collect();
    let [0, .., last_index] = indexes[..] else { panic!("indexes is {indexes:?}, expected 0 and others") };
    let (_, outcome) =
        gateway.post_json("/v1/databases/game/commit", calls[last_index]["commit"].clone()).await;
    assert!(outcome["sequence"].as_u64().unwrap() <= COMMIT_COUNT as u64 + 1);
}
