//! Server-sent events and long polls.

use std::time::{Duration, Instant};

use futures::future::join_all;
use kuroshio_gateway::GatewayLimits;
use kuroshio_proto::{FeedPosition, Operation};
use reqwest::{Method, RequestBuilder, Response};
use serde_json::{Value as Json, json};

use crate::harness::*;

struct EventStream {
    response: Response,
    text: String,
}

impl EventStream {
    async fn open(request: RequestBuilder) -> Self {
        let response = request.header("accept", "text/event-stream").send().await.unwrap();
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        Self { response, text: String::new() }
    }

    /// Returns the first line and the data of the next event or error, or `None` at the end of the stream.
    async fn read_message(&mut self) -> Option<(String, Json)> {
        loop {
            while let Some(length) = self.text.find("\n\n") {
                let message: String = self.text.drain(..length + 2).collect();
                if let Some((first_line, data)) = message.split_once("\ndata: ")
                    && !first_line.starts_with("event: position")
                {
                    return Some((first_line.into(), serde_json::from_str(data).unwrap()));
                }
            }
            self.text += str::from_utf8(&self.response.chunk().await.unwrap()?).unwrap();
        }
    }

    async fn read_event(&mut self, expected_sequence: u64) -> Json {
        let (first_line, event) = self.read_message().await.unwrap();
        let position: FeedPosition = first_line.strip_prefix("id: ").unwrap().parse().unwrap();
        let versionstamp = event["versionstamp"].as_str().unwrap().parse().unwrap();
        assert_eq!(position, FeedPosition::from_event(versionstamp, event["time_ms"].as_u64().unwrap()));
        assert_eq!((position.sequence, &event["sequence"]), (expected_sequence, &json!(expected_sequence)));
        event
    }
}

fn request_changes(gateway: &TestGateway, query: &str) -> RequestBuilder {
    gateway.build_request(Method::GET, &format!("/v1/databases/game/changes?{query}"))
}

fn count_polls(gateway: &TestGateway) -> usize {
    gateway.cluster.count_operations(|operation| matches!(operation, Operation::Changes(_)))
}

async fn fetch_position(gateway: &TestGateway) -> FeedPosition {
    let (_, reply) = gateway.post_json("/v1/databases/game/read", json!({})).await;
    reply["position"].as_str().unwrap().parse().unwrap()
}

#[tokio::test]
async fn foreign_position_is_refused_without_waiting_whether_or_not_a_tail_runs() {
    for has_tail in [false, true] {
        let gateway = TestGateway::start().await;
        let mut stream = None;
        if has_tail {
            stream = Some(EventStream::open(request_changes(&gateway, "after=0")).await);
            wait_for_tail(&gateway).await;
        }
        let mut foreign_positions = vec![FeedPosition::from(3)];
        for sequence in 1..=2 {
            let query = format!("after={}&wait_ms=60000", fetch_position(&gateway).await);
            gateway.set_key(json!(["a"]), "x").await;
            join_all(stream.iter_mut().map(|stream| stream.read_event(sequence))).await;
            let mut position = fetch_position(&gateway).await;
            assert_eq!(
                fetch_json(request_changes(&gateway, &query)).await.1["position"],
                position.to_string()
            );
            position.history_id.time_ms -= 1;
            foreign_positions.push(position);
        }
        for position in foreign_positions {
            let stream_request = request_changes(&gateway, "after=0").header("accept", "text/event-stream");
            for request in [
                request_changes(&gateway, &format!("after={position}")),
                request_changes(&gateway, &format!("after={position}&wait_ms=60000")),
                stream_request.header("last-event-id", position.to_string()),
            ] {
                let (status, reply) = fetch_json(request.timeout(Duration::from_secs(30))).await;
                assert_eq!((status, &reply["oldest_sequence"]), (410, &json!(1)), "{position}: {reply}");
            }
        }
        gateway.set_key(json!(["a"]), "x").await;
        join_all(stream.iter_mut().map(|stream| stream.read_event(3))).await;
    }
}

#[tokio::test]
async fn subscribers_that_have_caught_up_share_one_poll() {
    const SUBSCRIBER_COUNT: usize = 100;
    let gateway = TestGateway::start().await;
    let mut streams =
        join_all((0..SUBSCRIBER_COUNT).map(|_| EventStream::open(request_changes(&gateway, "after=0"))))
            .await;
    for sequence in 1..=50 {
        let long_poll =
            fetch_json(request_changes(&gateway, &format!("after={}&wait_ms=60000", sequence - 1)));
        let ((_, page), ()) = tokio::join!(long_poll, gateway.set_key(json!(["a"]), "x"));
        assert_eq!(
            (&page["next_after"], &page["events"][0]["sequence"]),
            (&json!(sequence), &json!(sequence))
        );
        join_all(streams.iter_mut().map(|stream| stream.read_event(sequence))).await;
    }
    // Each subscriber polls about twice to catch up. Without sharing it would poll once per event.
    let poll_count = count_polls(&gateway);
    assert!(poll_count < 5 * SUBSCRIBER_COUNT, "poll_count is {poll_count}");
}

#[tokio::test]
async fn tail_continues_between_two_long_polls_and_then_ends() {
    const PAUSE: Duration = Duration::from_millis(20);
    let gateway = TestGateway::start().await;
    let does_commit_cause_poll = async || {
        tokio::time::sleep(PAUSE).await;
        let poll_count = count_polls(&gateway);
        gateway.set_key(json!(["a"]), "x").await;
        tokio::time::sleep(PAUSE).await;
        count_polls(&gateway) > poll_count
    };
    wait_until("the tail polls without a subscriber", async || {
        let (_, page) = fetch_json(request_changes(&gateway, "after=now")).await;
        let query = format!("after={}&wait_ms=60000", page["next_after"]);
        tokio::join!(fetch_json(request_changes(&gateway, &query)), does_commit_cause_poll());
        does_commit_cause_poll().await
    })
    .await;
    wait_until("the tail has ended", async || !does_commit_cause_poll().await).await;
}

#[tokio::test]
async fn busy_feed_is_polled_at_intervals() {
    let gateway = TestGateway::start().await;
    let mut stream = EventStream::open(request_changes(&gateway, "after=now")).await;
    let start_time = Instant::now();
    for sequence in 1..=200 {
        gateway.set_key(json!([sequence]), &"x".repeat(5000)).await;
    }
    for sequence in 1..=200 {
        stream.read_event(sequence).await;
    }
    // An interval of 10 ms has one poll with events, and at most one without.
    let (poll_count, max_count) = (count_polls(&gateway), 10 + start_time.elapsed().as_millis() as usize / 5);
    assert!(poll_count <= max_count, "poll_count is {poll_count}, expected at most {max_count}");
}

#[tokio::test]
async fn slow_subscriber_misses_no_event() {
    let gateway = TestGateway::start().await;
    let mut fast = EventStream::open(request_changes(&gateway, "after=now")).await;
    let mut slow = EventStream::open(request_changes(&gateway, "after=now")).await;
    // This exceeds the socket buffers and the shared window.
    for sequence in 1..=400 {
        gateway.set_key(json!([sequence]), &"x".repeat(60_000)).await;
        fast.read_event(sequence).await;
    }
    for sequence in 1..=400 {
        assert_eq!(slow.read_event(sequence).await["changes"][0]["key"], json!([sequence]));
    }
}

#[tokio::test]
async fn stream_resumes_from_last_event_id_and_filters_by_prefix() {
    let gateway = TestGateway::start().await;
    for prefix in ["a", "b", "a"] {
        gateway.set_key(json!([prefix, 1]), "x").await;
    }
    let request = request_changes(&gateway, "after=0").query(&[("prefix", r#"["a"]"#)]);
    let mut stream = EventStream::open(request.header("last-event-id", "1")).await;
    let expected_changes = json!([{"key": ["a", 1], "value": {"string": "x"}}]);
    assert_eq!(stream.read_event(2).await["changes"], json!([]));
    assert_eq!(stream.read_event(3).await["changes"], expected_changes);
    for (sequence, prefix, expected) in [(4, "b", json!([])), (5, "a", expected_changes)] {
        gateway.set_key(json!([prefix, 1]), "x").await;
        assert_eq!(stream.read_event(sequence).await["changes"], expected);
    }
}

#[tokio::test]
async fn stream_after_now_that_reconnects_before_its_first_event_misses_none() {
    let gateway = TestGateway::start().await;
    gateway.set_key(json!(["old"]), "x").await;
    let position = fetch_position(&gateway).await;
    let mut request = request_changes(&gateway, "after=now");
    for _ in 0..2 {
        let mut stream = EventStream::open(request).await;
        assert_eq!(
            stream.response.chunk().await.unwrap().unwrap(),
            format!("event: position\nid: {position}\ndata: 1\n\n")
        );
        request = request_changes(&gateway, "after=now").header("last-event-id", position.to_string());
    }
    gateway.set_key(json!(["new"]), "x").await;
    EventStream::open(request).await.read_event(2).await;
}

#[tokio::test]
async fn long_poll_after_now_waits_for_the_next_event() {
    let gateway = TestGateway::start().await;
    gateway.set_key(json!(["old"]), "x").await;
    let (_, page) = fetch_json(request_changes(&gateway, "after=now&wait_ms=1000")).await;
    assert_eq!(
        page,
        json!({"events": [], "next_after": 1, "position": fetch_position(&gateway).await.to_string()})
    );
    let write_repeatedly = async {
        loop {
            gateway.set_key(json!(["new"]), "x").await;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        (_, page) = fetch_json(request_changes(&gateway, "after=now&wait_ms=60000")) => {
            assert_eq!(page["events"][0]["changes"][0]["key"], json!(["new"]));
        }
        () = write_repeatedly => unreachable!(),
    }
}

#[tokio::test]
async fn revocation_and_deletion_end_open_streams() {
    let gateway = TestGateway::start().await;
    let (_, issued) = gateway.post_json("/v1/tokens", json!({"databases": ["game"], "access": "read"})).await;
    let request = gateway.client.get(format!("http://{}/v1/databases/game/changes?after=0", gateway.address));
    let mut tenant_stream = EventStream::open(request.bearer_auth(issued["token"].as_str().unwrap())).await;
    let mut admin_stream = EventStream::open(request_changes(&gateway, "after=0")).await;

    let token_path = format!("/v1/tokens/{}", issued["id"].as_str().unwrap());
    assert_eq!(fetch_json(gateway.build_request(Method::DELETE, &token_path)).await.0, 200);
    gateway.set_key(json!(["secret"]), "x").await;
    admin_stream.read_event(1).await;
    assert_eq!(
        fetch_json(gateway.build_request(Method::DELETE, "/v1/databases/game?revision=1")).await.0,
        200
    );
    for (stream, reason) in
        [(&mut tenant_stream, "unauthenticated"), (&mut admin_stream, "database_not_found")]
    {
        let (first_line, error) = stream.read_message().await.unwrap();
        assert_eq!((&*first_line, &error["reason"]), ("event: error", &json!(reason)));
        assert_eq!(stream.read_message().await, None);
    }
}

/// Returns a gateway whose tail never learns of event 1, and the stream that keeps the tail running.
async fn start_with_stale_tail(limits: GatewayLimits) -> (TestGateway, EventStream) {
    let gateway = TestGateway::start_with(limits, None).await;
    gateway.cluster.state.lock().drops_long_polls = true;
    let stream = EventStream::open(request_changes(&gateway, "after=0")).await;
    wait_for_tail(&gateway).await;
    gateway.set_key(json!(["a"]), "x").await;
    (gateway, stream)
}

async fn wait_for_tail(gateway: &TestGateway) {
    let is_long_poll =
        |operation: &Operation| matches!(operation, Operation::Changes(request) if request.wait_ms > 0);
    wait_until("the tail polls", async || gateway.cluster.count_operations(is_long_poll) > 0).await;
}

#[tokio::test]
async fn long_poll_returns_an_event_that_the_tail_has_missed() {
    let (gateway, _stream) = start_with_stale_tail(GatewayLimits::default()).await;
    let (_, page) = fetch_json(request_changes(&gateway, "after=0&wait_ms=1000")).await;
    assert_eq!(page["events"][0]["sequence"], 1, "page {page}");
}

#[tokio::test]
async fn long_poll_after_a_bare_sequence_number_does_not_trust_a_silent_tail() {
    let gateway = TestGateway::start().await;
    gateway.set_key(json!(["a"]), "x").await;
    gateway.cluster.state.lock().drops_long_polls = true;
    let _stream = EventStream::open(request_changes(&gateway, "after=0")).await;
    wait_for_tail(&gateway).await;
    gateway.set_key(json!(["a"]), "x").await;
    let (_, page) = fetch_json(request_changes(&gateway, "after=1&wait_ms=1000")).await;
    assert_eq!(page["events"][0]["sequence"], 2, "page {page}");
}

#[tokio::test]
async fn long_poll_fails_if_no_leader_confirms_its_empty_page() {
    let limits = GatewayLimits { request_timeout: Duration::from_secs(1), ..GatewayLimits::default() };
    let (gateway, _stream) = start_with_stale_tail(limits).await;
    gateway.cluster.set_paused(true);
    let (status, reply) = fetch_json(request_changes(&gateway, "after=0&wait_ms=1000")).await;
    assert_eq!(status, 503, "reply {reply}");
}

#[tokio::test]
async fn long_poll_on_a_stopping_gateway_gets_an_empty_page_only_from_the_leader() {
    for (is_paused, expected_status) in [(false, 200), (true, 503)] {
        let gateway = TestGateway::start().await;
        let stop_gateway = async {
            wait_for_tail(&gateway).await;
            gateway.cluster.set_paused(is_paused);
            gateway.shutdown.cancel();
        };
        let ((status, reply), ()) =
            tokio::join!(fetch_json(request_changes(&gateway, "after=0&wait_ms=60000")), stop_gateway);
        assert_eq!(status, expected_status, "reply {reply}");
        if is_paused {
            assert_eq!(reply["reason"], "unavailable");
        } else {
            assert_eq!(reply, json!({"events": [], "next_after": 0, "position": "0-0-0000"}));
        }
    }
}

#[tokio::test]
async fn long_polls_share_the_confirmation_of_their_empty_pages() {
    let gateway = TestGateway::start().await;
    let start_time = Instant::now();
    let polls = (0..100).map(|_| fetch_json(request_changes(&gateway, "after=0&wait_ms=1000")));
    for reply in join_all(polls).await {
        assert_eq!(reply, (200, json!({"events": [], "next_after": 0, "position": "0-0-0000"})));
    }
    let confirmation_count = gateway.cluster.count_operations(
        |operation| matches!(operation, Operation::Changes(request) if request.after.is_none()),
    );
    let max_count = start_time.elapsed().as_secs() as usize;
    assert!((1..=max_count).contains(&confirmation_count), "confirmation_count is {confirmation_count}");
}

#[tokio::test]
async fn shared_tail_delivers_no_event_of_a_deleted_database() {
    let gateway = TestGateway::start().await;
    let mut stream = EventStream::open(request_changes(&gateway, "after=0")).await;
    wait_for_tail(&gateway).await;
    // The tail receives one event, and never learns of the deletion.
    gateway.cluster.state.lock().drops_long_polls = true;
    gateway.set_key(json!(["secret"]), "x").await;
    stream.read_event(1).await;
    gateway.recreate_database().await;
    let (_, reply) = fetch_json(request_changes(&gateway, "after=0&wait_ms=60000")).await;
    assert_eq!(reply["reason"], "feed_trimmed", "reply {reply}");
}

/// A subscriber that takes the window's read lock twice deadlocks with the tail's write. That needs parallel workers.
#[test]
fn parallel_subscribers_do_not_deadlock_with_the_tail() {
    const EVENT_COUNT: u64 = 3000;
    const TIMEOUT: Duration = Duration::from_secs(120);
    let (sender, receiver) = std::sync::mpsc::channel();
    let scenario = async || {
        let gateway = TestGateway::start().await;
        let streams =
            join_all((0..32).map(|_| EventStream::open(request_changes(&gateway, "after=0")))).await;
        let read_events = async |mut stream: EventStream| {
            for sequence in 1..=EVENT_COUNT {
                stream.read_event(sequence).await;
            }
        };
        let readers: Vec<_> = streams.into_iter().map(|stream| tokio::spawn(read_events(stream))).collect();
        for _ in 0..EVENT_COUNT {
            gateway.set_key(json!(["a"]), "x").await;
        }
        join_all(readers).await.into_iter().for_each(Result::unwrap);
    };
    // A deadlock stops the runtime's timers, so another thread enforces the timeout.
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
        runtime.unwrap().block_on(scenario());
        sender.send(()).unwrap();
    });
    receiver
        .recv_timeout(TIMEOUT)
        .expect("the subscribers did not receive EVENT_COUNT events within TIMEOUT");
}

const FILTER_QUERY: &str = r#"omit_empty=true&keys=[["player",1]]&prefixes=[["guild",7]]"#;

#[tokio::test]
async fn filtered_subscribers_receive_only_their_events_and_advance_past_the_others() {
    let gateway = TestGateway::start().await;
    let request_filtered = |query: &str| request_changes(&gateway, &format!("{query}&{FILTER_QUERY}"));
    let live_stream = EventStream::open(request_filtered("after=0")).await;
    let keys =
        json!([["player", 2], ["player", 1, "bag"], ["player", 1], ["guild", 7], ["guild", 7, 3], ["x"]]);
    let write_keys = async {
        for key in keys.as_array().unwrap() {
            gateway.set_key(key.clone(), "x").await;
        }
    };
    let ((_, page), ()) = tokio::join!(fetch_json(request_filtered("after=0&wait_ms=60000")), write_keys);
    assert_eq!(page["events"][0]["sequence"], 3);
    for mut stream in [live_stream, EventStream::open(request_filtered("after=0")).await] {
        stream.read_event(3).await;
        stream.read_event(5).await;
        while !stream.text.contains("event: position\nid: 6-") {
            stream.text += str::from_utf8(&stream.response.chunk().await.unwrap().unwrap()).unwrap();
        }
    }
    for wait_ms in [0, 50] {
        for (after, expected) in [(0, &[3, 5][..]), (5, &[]), (6, &[])] {
            let (_, page) = fetch_json(request_filtered(&format!("after={after}&wait_ms={wait_ms}"))).await;
            let sequences =
                page["events"].as_array().unwrap().iter().map(|event| event["sequence"].as_u64().unwrap());
            assert_eq!((&Vec::from_iter(sequences)[..], &page["next_after"]), (expected, &json!(6)));
        }
    }
    let (_, page) = fetch_json(request_changes(&gateway, r#"after=1&limit=2&keys=[["player",1]]"#)).await;
    assert_eq!(
        (&page["events"][0]["changes"], &page["events"][1]["changes"][0]["key"]),
        (&json!([]), &keys[2])
    );
}

#[tokio::test]
async fn malformed_or_oversized_filter_is_refused_with_its_name() {
    let gateway = TestGateway::start().await;
    let many_keys = format!("keys={}", json!(Vec::from_iter((0..1001).map(|index| [index]))));
    for query in [r#"keys=["player",1]"#, "prefixes={}", "keys=[]", "omit_empty=maybe", &many_keys] {
        let (status, reply) = fetch_json(request_changes(&gateway, &format!("after=0&{query}"))).await;
        let (parameter, _) = query.split_once('=').unwrap();
        assert!(
            [400, 413].contains(&status) && reply["message"].as_str().unwrap().contains(parameter),
            "{reply}"
        );
    }
}

#[tokio::test]
async fn shared_tail_delivers_no_event_after_its_retention() {
    let gateway = TestGateway::start().await;
    let settings = json!({"home_region": "home", "feed_retention_ms": 1000});
    assert_eq!(
        fetch_json(gateway.build_request(Method::PUT, "/v1/databases/game").json(&settings)).await.0,
        200
    );
    let position = fetch_position(&gateway).await;
    let _stream = EventStream::open(request_changes(&gateway, &format!("after={position}"))).await;
    wait_for_tail(&gateway).await;
    gateway.set_key(json!(["secret"]), "x").await;
    let poll_event = async |wait_ms: u32| {
        fetch_json(request_changes(&gateway, &format!("after={position}&wait_ms={wait_ms}"))).await.1
    };
    wait_until("the shard has trimmed the event", async || poll_event(0).await["reason"] == "feed_trimmed")
        .await;
    let reply = poll_event(1000).await;
    assert_eq!(reply["reason"], "feed_trimmed", "reply {reply}");
}

/// Commits events that `FILTER_QUERY` omits, until the shard has trimmed the `position` of a waiting poll.
async fn write_until_trimmed(gateway: &TestGateway, position: FeedPosition) {
    wait_for_tail(gateway).await;
    wait_until("the shard has trimmed the poll's start", async || {
        gateway.set_key(json!(["x"]), "x").await;
        fetch_json(request_changes(gateway, &format!("after={position}&limit=1"))).await.0 == 410
    })
    .await;
}

#[tokio::test]
async fn shutdown_keeps_the_progress_of_a_filtered_poll() {
    let gateway = TestGateway::start().await;
    let settings = json!({"home_region": "home", "feed_retention_ms": 3000});
    let request = gateway.build_request(Method::PUT, "/v1/databases/game").json(&settings);
    assert_eq!(fetch_json(request).await.0, 200);
    let position = fetch_position(&gateway).await;
    let poll =
        fetch_json(request_changes(&gateway, &format!("after={position}&wait_ms=60000&{FILTER_QUERY}")));
    let stop_gateway = async {
        write_until_trimmed(&gateway, position).await;
        gateway.shutdown.cancel();
    };
    let ((status, page), ()) = tokio::join!(poll, stop_gateway);
    assert_eq!((status, &page["events"]), (200, &json!([])), "{page}");
    assert_ne!(page["position"], position.to_string());
}

#[tokio::test]
async fn change_of_settings_keeps_the_progress_of_a_filtered_poll() {
    let gateway = TestGateway::start().await;
    let put_settings = async |max_size_bytes: u64| {
        let settings =
            json!({"home_region": "home", "feed_retention_ms": 3000, "max_size_bytes": max_size_bytes});
        let request = gateway.build_request(Method::PUT, "/v1/databases/game").json(&settings);
        assert_eq!(fetch_json(request).await.0, 200);
    };
    put_settings(1 << 30).await;
    let position = fetch_position(&gateway).await;
    let poll =
        fetch_json(request_changes(&gateway, &format!("after={position}&wait_ms=60000&{FILTER_QUERY}")));
    let write_keys = async {
        write_until_trimmed(&gateway, position).await;
        put_settings(1 << 31).await;
        gateway.set_key(json!(["player", 1]), "x").await;
    };
    let ((status, page), ()) = tokio::join!(poll, write_keys);
    assert_eq!((status, &page["events"][0]["changes"][0]["key"]), (200, &json!(["player", 1])), "{page}");
}

#[tokio::test]
async fn filter_in_a_body_may_exceed_the_limit_of_a_request_head() {
    let gateway = TestGateway::start().await;
    let keys: Vec<_> = (0..1000).map(|index| json!([format!("{}{index}", "黒".repeat(18))])).collect();
    for key in [json!(["other"]), keys[999].clone()] {
        gateway.set_key(key, "value").await;
    }
    let path = "/v1/databases/game/changes?after=0&omit_empty=true";
    let (status, page) = gateway.post_json(path, json!({"keys": keys})).await;
    assert_eq!((status, &page["events"][0]["changes"][0]["key"]), (200, &keys[999]));
    let request = gateway.build_request(Method::POST, path).json(&json!({"keys": keys}));
    EventStream::open(request).await.read_event(2).await;

    for (path, body) in [(path, json!({"keys": []})), (&format!("{path}&keys=[[1]]"), json!({}))] {
        assert_eq!(gateway.post_json(path, body).await.1["reason"], "invalid_request");
    }
}

#[tokio::test]
async fn stream_reads_ahead_only_in_a_feed_of_another_region() {
    const EVENT_COUNT: u64 = 40;
    for home_region in ["home", "east"] {
        let gateway = TestGateway::start_in_regions(&["home", "east"], GatewayLimits::default(), None).await;
        let request = gateway.build_request(Method::PUT, "/v1/databases/log");
        assert_eq!(fetch_json(request.json(&json!({"home_region": home_region}))).await.0, 201);
        let build_set = |index| json!({"op": "set", "key": [index], "value": {"string": "x".repeat(60_000)}});
        for index in 0..EVENT_COUNT {
            let bundle =
                json!({"request_id": index.to_string(), "mutations": Vec::from_iter((0..12).map(build_set))});
            assert_eq!(gateway.post_json("/v1/databases/log/commit", bundle).await.0, 200);
        }
        let mut stream =
            EventStream::open(gateway.build_request(Method::GET, "/v1/databases/log/changes?after=0")).await;
        for sequence in 1..=EVENT_COUNT {
            stream.read_event(sequence).await;
        }
        let read_ahead_count = gateway.cluster.count_operations(|operation| {
            matches!(operation, Operation::Changes(request)
                if request.after > Some(0) && request.get_position() == request.after.map(FeedPosition::from))
        });
        assert_eq!(read_ahead_count > 0, home_region == "east", "read_ahead_count is {read_ahead_count}");
    }
}

#[tokio::test]
async fn selective_streams_that_resume_together_share_their_pages() {
    const STREAM_COUNT: u64 = 50;
    const EVENT_COUNT: u64 = 1000;
    let gateway = TestGateway::start().await;
    for sequence in 1..=EVENT_COUNT {
        gateway.set_key(json!(["player", sequence % STREAM_COUNT, sequence % 3]), "x").await;
    }
    let read_stream = async |player: u64| {
        // One half selects a prefix, and the other its keys.
        let filter = match player % 2 {
            0 => format!(r#"prefixes=[["player",{player}]]"#),
            _ => format!("keys={}", json!([0, 1, 2].map(|slot| json!(["player", player, slot])))),
        };
        let query = format!("after=0&omit_empty=true&{filter}");
        let mut stream = EventStream::open(request_changes(&gateway, &query)).await;
        for sequence in (1..=EVENT_COUNT).filter(|sequence| sequence % STREAM_COUNT == player) {
            stream.read_event(sequence).await;
        }
    };
    join_all((0..STREAM_COUNT).map(read_stream)).await;
    let is_backlog_poll =
        |operation: &Operation| matches!(operation, Operation::Changes(request) if request.after == Some(0));
    let poll_count = gateway.cluster.count_operations(is_backlog_poll) as u64;
    assert!(poll_count < STREAM_COUNT / 2, "poll_count is {poll_count}");
}

#[tokio::test]
async fn selective_polls_of_a_shared_page_skip_no_event_at_their_limit() {
    let gateway = TestGateway::start().await;
    let selected_sequences = [300, 301, 700, 701, 702, 999];
    for sequence in 1..=1000 {
        gateway.set_key(json!(["player", u8::from(selected_sequences.contains(&sequence))]), "x").await;
    }
    for limit in [1000, 1000, 1, 2, 4] {
        // This poll makes the node retain one page of all events.
        fetch_json(request_changes(&gateway, "after=0&wait_ms=1000&limit=10000")).await;
        let (mut after, mut sequences) = (0, Vec::new());
        while after < 999 {
            let query = format!("after={after}&wait_ms=1000&limit={limit}&{FILTER_QUERY}");
            let (_, page) = fetch_json(request_changes(&gateway, &query)).await;
            sequences.extend(
                page["events"].as_array().unwrap().iter().map(|event| event["sequence"].as_u64().unwrap()),
            );
            after = page["next_after"].as_u64().unwrap();
        }
        assert_eq!(sequences, selected_sequences, "limit is {limit}");
    }
}
