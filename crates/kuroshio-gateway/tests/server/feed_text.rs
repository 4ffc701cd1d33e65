//! Feed events whose JSON form is far larger than they are.

use axum::http::header::ACCEPT;
use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::harness::*;
use crate::open_requests::{Http2Client, start_gateway};

const CHANGES_PATH: &str = "/v1/databases/game/changes?after=0";

/// Commits 200 kB of keys with a JSON form of 3 MB between two small events, and returns the changes of that event.
async fn commit_events(gateway: &TestGateway) -> Json {
    let build_key = |index| [vec![json!(format!("{index:03}"))], vec![json!({"bigint": "0"}); 2000]].concat();
    let changes: Vec<_> =
        (0..100).map(|index| json!({"key": build_key(index), "value": {"int": 1}})).collect();
    let mut mutations = changes.clone();
    mutations.iter_mut().for_each(|mutation| mutation["op"] = json!("set"));
    gateway.set_key(json!(["a"]), "first").await;
    let bundle = json!({"request_id": "large", "mutations": mutations});
    assert_eq!(gateway.post_json("/v1/databases/game/commit", bundle).await.0, 200);
    gateway.set_key(json!(["a"]), "last").await;
    changes.into()
}

#[tokio::test]
async fn unread_page_holds_only_a_part_of_its_text() {
    let (gateway, memory) = start_gateway().await;
    commit_events(&gateway).await;
    let client = Http2Client::connect(&gateway, 1000).await;
    let mut body = client.send_get(CHANGES_PATH, ADMIN_TOKEN, 0).await.await.unwrap().into_body();
    body.data().await.unwrap().unwrap();
    // The page itself counts as 1.2 MB.
    assert!((1_200_000..1_500_000).contains(&memory.get_reserved_bytes()), "{memory:?}");
}

#[tokio::test]
async fn parts_form_the_same_events_in_a_poll_and_in_a_stream() {
    let gateway = TestGateway::start().await;
    let changes = commit_events(&gateway).await;
    let (_, page) = fetch_json(gateway.build_request(Method::GET, CHANGES_PATH)).await;
    assert!(page["next_after"] == 3 && page["events"][1]["changes"] == changes);

    let request = gateway.build_request(Method::GET, CHANGES_PATH).header(ACCEPT, "text/event-stream");
    let (mut response, mut text) = (request.send().await.unwrap(), String::new());
    while !(text.ends_with("\n\n") && text.contains("last")) {
        text += str::from_utf8(&response.chunk().await.unwrap().unwrap()).unwrap();
    }
    let messages = text.split("\n\n").filter_map(|message| message.split_once("\ndata: "));
    let (ids, events): (Vec<_>, Vec<_>) =
        messages.map(|(id, data)| (id, data.parse::<Json>().unwrap())).unzip();
    assert_eq!(
        Vec::from_iter(ids.iter().map(|id| id.split_once('-').unwrap().0)),
        ["id: 1", "id: 2", "id: 3"]
    );
    assert!(page["events"] == json!(events));
}
