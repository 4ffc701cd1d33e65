//! The HTTP/JSON API of real node processes. Every exchange is validated against `docs/openapi.yaml`, and every
//! operation of that file must succeed at least once.

mod common;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use common::{TestCluster, wait_until};
use kuroshio_client::{Bundle, CommitOutcome};
use serde_json::{Value as Json, json};

const OPENAPI_TEXT: &str = include_str!("../../../docs/openapi.yaml");
const REFERENCE_TEXT: &str = include_str!("../../../docs/reference/api.md");
const GAME: &str = "/v1/databases/game";

/// Sends each request to the next node.
struct ValidatingClient {
    cluster: TestCluster,
    specification: Json,
    request_count: Cell<usize>,
    succeeded_operations: RefCell<BTreeSet<String>>,
}

impl ValidatingClient {
    async fn start_cluster() -> Self {
        Self {
            cluster: TestCluster::start(&["--regions=1"]).await,
            specification: serde_norway::from_str(OPENAPI_TEXT).unwrap(),
            request_count: Cell::default(),
            succeeded_operations: RefCell::default(),
        }
    }

    async fn start_with_database() -> Self {
        let client = Self::start_cluster().await;
        client.expect_reply("PUT", GAME, json!({"home_region": "us-east"}), 201).await;
        client
    }

    fn list_operations(&self) -> impl Iterator<Item = (&str, &str, &Json)> {
        self.specification["paths"].as_object().unwrap().iter().flat_map(|(template, item)| {
            let operations = item.as_object().unwrap().iter().filter(|(method, _)| *method != "parameters");
            operations.map(move |(method, operation)| (template.as_str(), method.as_str(), operation))
        })
    }

    fn find_operation(&self, method: &str, path: &str) -> Option<&Json> {
        let segments: Vec<_> = path.split('?').next().unwrap().split('/').collect();
        let matches_path = |template: &str| {
            template.split('/').count() == segments.len()
                && template
                    .split('/')
                    .zip(&segments)
                    .all(|(part, segment)| part.starts_with('{') || part == *segment)
        };
        let mut operations = self.list_operations();
        operations
            .find(|(template, name, _)| method.eq_ignore_ascii_case(name) && matches_path(template))
            .map(|found| found.2)
    }

    /// Validates `document` against the content of a request body or response object.
    fn validate_content(&self, description: &Json, media_type: &str, document: &Json) {
        let reference = description["$ref"].as_str();
        let description =
            reference.map_or(description, |pointer| self.specification.pointer(&pointer[1..]).unwrap());
        let schema = &description["content"][media_type]["schema"];
        assert!(schema.is_object(), "openapi.yaml does not describe {media_type} content {document}");
        let schema = json!({"allOf": [schema], "components": self.specification["components"]});
        if let Err(error) = jsonschema::draft202012::validate(&schema, document) {
            panic!("{document} violates openapi.yaml: {error}");
        }
    }

    /// Sends a request, with no body if `body` is null, and returns the status code and the reply.
    async fn send_with_token(&self, token: &str, method: &str, path: &str, body: Json) -> (u16, Json) {
        let nodes = &self.cluster.file.nodes;
        let node = &nodes[self.request_count.replace(self.request_count.get() + 1) % nodes.len()];
        let request = self.cluster.http.request(method.parse().unwrap(), format!("{}{path}", node.url));
        let request = if body.is_null() { request } else { request.json(&body) };
        let response = request.bearer_auth(token).send().await.unwrap();
        let status = response.status();
        let media_type =
            response.headers()["content-type"].to_str().unwrap().split(';').next().unwrap().to_owned();
        let text = response.text().await.unwrap();
        let reply =
            if media_type == "application/json" { serde_json::from_str(&text).unwrap() } else { json!(text) };

        let mut description = &self.specification["components"]["responses"]["Error"];
        if status.is_success() {
            let operation = self.find_operation(method, path).expect("openapi.yaml describes the operation");
            self.succeeded_operations.borrow_mut().insert(operation["operationId"].to_string());
            if !body.is_null() {
                self.validate_content(&operation["requestBody"], "application/json", &body);
            }
            description = &operation["responses"][status.as_str()];
        }
        self.validate_content(description, &media_type, &reply);
        if let Some(reason) = reply["reason"].as_str() {
            assert!(REFERENCE_TEXT.contains(&format!("| `{reason}` |")), "api.md lacks the reason {reason}");
        }
        (status.as_u16(), reply)
    }

    async fn expect_reply(&self, method: &str, path: &str, body: Json, expected_status: u16) -> Json {
        let (status, reply) = self.send_with_token(&self.cluster.file.admin_token, method, path, body).await;
        assert_eq!(status, expected_status, "{method} {path} returned {reply}");
        reply
    }

    async fn commit_bundle(&self, checks: Json, mutations: Json) -> Json {
        let request_id = format!("request-{}", self.request_count.get());
        let bundle = json!({"request_id": request_id, "checks": checks, "mutations": mutations});
        self.expect_reply("POST", &format!("{GAME}/commit"), bundle, 200).await
    }

    async fn read_entries(&self, request: Json) -> Json {
        self.expect_reply("POST", &format!("{GAME}/read"), request, 200).await
    }
}

fn collect_field(elements: &Json, field: &str) -> Json {
    elements.as_array().unwrap().iter().map(|element| element[field].clone()).collect()
}

fn visit_specification(visit: impl Fn(&Json)) {
    let specification: Json = serde_norway::from_str(OPENAPI_TEXT).unwrap();
    let mut values = vec![&specification];
    while let Some(value) = values.pop() {
        visit(value);
        values.extend(value.as_object().into_iter().flat_map(|object| object.values()));
        values.extend(value.as_array().into_iter().flatten());
    }
}

/// Client generators ignore such properties.
#[test]
fn openapi_file_has_no_properties_beside_a_reference() {
    visit_specification(|value| assert!(value.get("$ref").and(value.get("properties")).is_none(), "{value}"));
}

/// A generated Go client refuses an undeclared field, and an integer beyond its format.
#[test]
fn openapi_file_declares_every_field_and_the_format_of_every_unbounded_integer() {
    visit_specification(|value| {
        let required_names = value["required"].as_array().into_iter().flatten().filter_map(Json::as_str);
        let is_extended = value["additionalProperties"] == true || value["allOf"].is_array();
        for name in required_names.filter(|_| value["type"] == "object" && !is_extended) {
            assert!(value["properties"].get(name).is_some(), "{name} is undeclared in {value}");
        }
        assert!(
            value["type"] != "integer" || value["format"] == "int64" || value["maximum"].is_u64(),
            "{value}"
        );
    });
}

#[tokio::test]
async fn server_agrees_with_the_openapi_file() {
    let client = ValidatingClient::start_cluster().await;
    client.cluster.wait_until_ready().await;
    for path in ["/healthz", "/readyz", "/metrics"] {
        assert_eq!(client.send_with_token("", "GET", path, Json::Null).await.0, 200);
    }
    check_databases(&client).await;
    check_request_ids(&client).await;
    check_bundles(&client).await;
    check_reads(&client).await;
    check_feed(&client).await;
    check_batch(&client).await;
    check_erasure(&client).await;
    check_errors(&client).await;
    check_unknown_query_parameters(&client).await;
    check_tokens(&client).await;
    check_cluster(&client).await;
    let operations = client.list_operations().map(|(_, _, operation)| operation["operationId"].to_string());
    assert_eq!(client.succeeded_operations.take(), operations.collect());
}

/// Sends the example of `api.md`, and a read.
async fn check_batch(client: &ValidatingClient) {
    const MEDIA_TYPE: &str = "application/x-ndjson";
    let operation = client.find_operation("POST", "/v1/batch").unwrap();
    let example_calls = REFERENCE_TEXT.lines().filter(|line| line.starts_with(r#"{"database": "#));
    let calls = Vec::from_iter(example_calls.chain([r#"{"database": "game", "read": {"keys": [["a"]]}}"#]));
    let file = &client.cluster.file;
    let request = client.cluster.http.post(format!("{}/v1/batch", file.nodes[0].url));
    let response = request.bearer_auth(&file.admin_token).body(calls.join("\n")).send().await.unwrap();
    let text = response.text().await.unwrap();
    let replies = Vec::from_iter(text.trim_start().lines());
    assert!(replies.len() == 3 && text.contains(r#""status":"committed""#), "the response is {text}");
    for (description, lines) in
        [(&operation["requestBody"], calls), (&operation["responses"]["200"], replies)]
    {
        for line in lines {
            client.validate_content(description, MEDIA_TYPE, &serde_json::from_str(line).unwrap());
        }
    }
    client.succeeded_operations.borrow_mut().insert(operation["operationId"].to_string());
}

async fn check_unknown_query_parameters(client: &ValidatingClient) {
    for (template, method, _) in
        client.list_operations().filter(|(template, ..)| template.starts_with("/v1/"))
    {
        let segments =
            template.split('/').map(|segment| if segment.starts_with('{') { "game" } else { segment });
        let path = Vec::from_iter(segments).join("/") + "?dry_run=true";
        let reply = client.expect_reply(&method.to_uppercase(), &path, Json::Null, 400).await;
        assert!(reply["message"].as_str().unwrap().contains("`dry_run`"), "{method} {path} returned {reply}");
    }
}

async fn check_cluster(client: &ValidatingClient) {
    let mut statuses = Vec::new();
    let status = client.expect_reply("GET", "/v1/node/status", Json::Null, 200).await;
    for replica in status["replicas"].as_array().unwrap() {
        let (path, body) =
            ("/v1/cluster/select-copy", json!({"database": "game", "shard": replica["shard"]}));
        assert_eq!(client.send_with_token("", "POST", path, body.clone()).await.0, 401);
        statuses.push(client.send_with_token(&client.cluster.file.admin_token, "POST", path, body).await.0);
    }
    statuses.retain(|&status| status != 409);
    assert_eq!(statuses, [200], "only the shard of the database can be selected");
    for (method, path, body) in [
        ("GET", "/v1/cluster", Json::Null),
        ("POST", "/v1/cluster", json!({"resume_node": "us-east-1"})),
        ("GET", "/v1/cluster/regions/us-east/databases", Json::Null),
        ("GET", "/v1/cluster/status", Json::Null),
        ("GET", "/v1/cluster/databases/status?search=game&sort=size&limit=5", Json::Null),
        ("GET", "/v1/node/status", Json::Null),
        ("POST", "/v1/node/force-recovery", json!({"absent_nodes": []})),
        ("PUT", "/v1/node/faults", json!({})),
    ] {
        assert_eq!(client.send_with_token("", method, path, body.clone()).await.0, 401);
        client.expect_reply(method, path, body, 200).await;
    }
}

async fn check_databases(client: &ValidatingClient) {
    client.expect_reply("PUT", GAME, json!({"home_region": "us-east", "max_commits_per_s": 9}), 201).await;
    let update = json!({"home_region": "us-east", "max_commits_per_s": null, "max_size_bytes": 1_000_000});
    client.expect_reply("PUT", GAME, update, 200).await;
    let description = client.expect_reply("GET", GAME, Json::Null, 200).await;
    assert_eq!(
        (&description["max_size_bytes"], &description["max_commits_per_s"]),
        (&json!(1_000_000), &Json::Null)
    );
    assert!(description["replicas"].as_array().unwrap().contains(&description["leader"]));

    let definitions =
        ["game", "a", "a-1", "a-2", "b", "c"].map(|name| json!({"name": name, "home_region": "us-east"}));
    let reply = client.expect_reply("POST", "/v1/databases", json!({"databases": definitions}), 200).await;
    assert_eq!(reply["created"], json!([false, true, true, true, true, true]));
    client.expect_reply("POST", "/v1/databases/b/move", json!({"home_region": "us-east"}), 202).await;
    client.expect_reply("DELETE", "/v1/databases/b", Json::Null, 400).await;
    client.expect_reply("DELETE", "/v1/databases/b?revision=1", Json::Null, 200).await;
    let page = client.expect_reply("GET", "/v1/databases?after=a-1&limit=2", Json::Null, 200).await;
    assert_eq!(
        (collect_field(&page["databases"], "name"), &page["next_after"]),
        (json!(["a-2", "c"]), &json!("c"))
    );
}

async fn check_request_ids(client: &ValidatingClient) {
    let (commit_path, cancel_path) = (format!("{GAME}/commit"), format!("{GAME}/cancel"));
    let build_bundle = |request_id: &str, amount: i64| json!({"request_id": request_id, "mutations": [{"op": "add", "key": ["gold", 42], "amount": amount}]});
    let current = client.expect_reply("GET", &format!("{GAME}/incarnation"), Json::Null, 200).await;
    assert_eq!(current, json!({"incarnation": 0}));
    let lookup_path = format!("{GAME}/requests/quest%2F17%20%C3%A9");
    assert_eq!(client.expect_reply("GET", &lookup_path, Json::Null, 404).await["reason"], "not_seen");
    let outcome = client.expect_reply("POST", &commit_path, build_bundle("quest/17 é", 150), 200).await;
    assert_eq!((&outcome["sequence"], &outcome["results"]), (&json!(1), &json!([{"value": {"int": 150}}])));
    assert_eq!(
        client.expect_reply("POST", &commit_path, build_bundle("quest/17 é", 150), 200).await,
        outcome
    );
    assert_eq!(client.expect_reply("GET", &lookup_path, Json::Null, 200).await, outcome);
    assert_eq!(
        client.expect_reply("POST", &cancel_path, json!({"request_id": "quest/17 é"}), 200).await,
        outcome
    );
    let conflict = client.expect_reply("POST", &commit_path, build_bundle("quest/17 é", 1), 409).await;
    assert_eq!(conflict["reason"], "request_id_conflict");

    let cancellation = client.expect_reply("POST", &cancel_path, json!({"request_id": "late"}), 200).await;
    assert_eq!(cancellation["reason"], "cancelled");
    assert_eq!(client.expect_reply("POST", &commit_path, build_bundle("late", 1), 200).await, cancellation);
    let old_id = "01000000-0000-7000-8000-000000000000";
    assert_eq!(
        client.expect_reply("POST", &commit_path, build_bundle(old_id, 1), 410).await["reason"],
        "request_id_expired"
    );
}

async fn check_erasure(client: &ValidatingClient) {
    let erasure = json!({"request_id": "forget", "range": {"prefix": ["gold"]}});
    assert_eq!(
        client.expect_reply("POST", &format!("{GAME}/erase"), erasure, 200).await["results"],
        json!([{}])
    );
    let outcome =
        client.expect_reply("GET", &format!("{GAME}/requests/quest%2F17%20%C3%A9"), Json::Null, 200).await;
    assert_eq!((&outcome["sequence"], &outcome["results"]), (&json!(1), &json!([{"erased": true}])));
}

async fn check_bundles(client: &ValidatingClient) {
    let checks = json!([{"key": ["gold", 42], "at_least": 100}, {"key": ["item", 42], "versionstamp": null}]);
    let purchase = json!([
        {"op": "add", "key": ["gold", 42], "amount": -100},
        {"op": "set", "key": ["item", 42], "value": {"json": {"level": 1}}, "ttl_ms": 3_600_000},
        {"op": "delete", "key": ["offer", {"bigint": "42"}, {"bytes": "AA=="}, true]},
        {"op": "max", "key": ["score"], "amount": "9007199254740993"},
        {"op": "push", "prefix": ["queue"], "value": {"string": "a"}},
        {"op": "push", "prefix": ["queue"], "value": {"bytes": "AA=="}},
        {"op": "pop", "prefix": ["queue"], "count": 4, "min_count": 1, "into": ["match"]},
        {"op": "delete_range", "range": {"start": ["x"], "end": ["y"]}},
    ]);
    let results = &client.commit_bundle(checks.clone(), purchase.clone()).await["results"];
    assert_eq!(
        (&results[0]["value"]["int"], &results[3]["value"]["int"]),
        (&json!(50), &json!("9007199254740993"))
    );
    assert_eq!(collect_field(&results[6]["entries"], "key"), json!([results[4]["key"], results[5]["key"]]));

    let failed_checks = &client.commit_bundle(checks, purchase).await["failed_checks"];
    let failed_values = collect_field(&collect_field(failed_checks, "entry"), "value");
    assert_eq!(failed_values, json!([{"int": 50}, {"json": {"level": 1}}]));
    let checks = json!([
        {"key": ["item", 42], "equals": {"json": {"level": 1.0}}},
        {"range": {"prefix": ["match"]}, "count_at_most": 2},
    ]);
    for (mutation, reason) in [
        (json!({"op": "min", "key": ["item", 42], "amount": 1}), "type_mismatch"),
        (json!({"op": "add", "key": ["gold", 42], "amount": i64::MAX}), "overflow"),
        (json!({"op": "add", "key": ["gold", 42], "amount": -51, "min": 0}), "out_of_bounds"),
        (json!({"op": "pop", "prefix": ["queue"], "count": 1}), "too_few_entries"),
        (json!({"op": "pop", "prefix": ["gold"], "count": 1, "into": ["item"]}), "key_exists"),
    ] {
        let outcome = client.commit_bundle(checks.clone(), json!([mutation])).await;
        assert_eq!((&outcome["reason"], &outcome["mutation_index"]), (&json!(reason), &json!(0)));
    }
}

async fn check_reads(client: &ValidatingClient) {
    let build_set = |index| json!({"op": "set", "key": ["list", index], "value": {"int": index}});
    client.commit_bundle(json!([]), (0..5).map(build_set).collect()).await;
    for (reverse, expected) in [(false, [0, 1, 2, 3, 4]), (true, [4, 3, 2, 1, 0])] {
        let mut cursor = Json::Null;
        for indexes in expected.chunks(2) {
            let range = json!({"prefix": ["list"], "limit": 2, "reverse": reverse, "cursor": cursor});
            let page = &client.read_entries(json!({"ranges": [range]})).await["ranges"][0];
            assert_eq!(collect_field(&collect_field(&page["entries"], "value"), "int"), json!(indexes));
            cursor = page["cursor"].clone();
        }
        assert_eq!(cursor, Json::Null);
    }
    let ranges = json!([{"prefix": ["list"]}, {"prefix": ["list"], "count": true}, {"prefix": [], "count": true, "limit": 2}]);
    let reply = client.read_entries(json!({"keys": [["absent"]], "ranges": ranges})).await;
    assert_eq!(
        (&reply["entries"], &reply["ranges"][1]),
        (
            &json!([null]),
            &json!({"count": 5, "exact": true, "range_token": reply["ranges"][0]["range_token"]})
        )
    );
    assert_eq!(reply["ranges"][2]["exact"], false);
    for expected_status in ["committed", "not_committed"] {
        let checks = json!([{"range_token": reply["ranges"][0]["range_token"]}]);
        let outcome = client.commit_bundle(checks, json!([{"op": "delete", "key": ["list", 0]}])).await;
        assert_eq!(outcome["status"], expected_status);
    }
    wait_until("an eventual read sees the commit", async || {
        let reply = client.read_entries(json!({"keys": [["list", 1]], "consistency": "eventual"})).await;
        reply["entries"][0]["value"]["int"] == 1
    })
    .await;
}

async fn check_feed(client: &ValidatingClient) {
    let get_page = async |query: &str| {
        client.expect_reply("GET", &format!("{GAME}/changes?{query}"), Json::Null, 200).await
    };
    let sequence = get_page("after=now").await["next_after"].as_u64().unwrap();
    assert_eq!(
        collect_field(&get_page("after=0").await["events"], "sequence"),
        (1..=sequence).collect::<Json>()
    );
    let changes =
        collect_field(&get_page("after=0&limit=3&prefix=%5B%22gold%22%5D").await["events"], "changes");
    let describe_gold = |amount: i64| json!([{"key": ["gold", 42], "value": {"int": amount}}]);
    assert_eq!(changes, json!([describe_gold(150), [], describe_gold(50)]));
    let path = format!("{GAME}/changes?after=0&limit=3");
    let page = client.expect_reply("POST", &path, json!({"prefixes": [["gold"]]}), 200).await;
    assert_eq!(collect_field(&page["events"], "changes"), changes);

    client
        .expect_reply(
            "PUT",
            "/v1/databases/imported",
            json!({"home_region": "us-east", "initial_sequence": 9}),
            201,
        )
        .await;
    let trimmed = client.expect_reply("GET", "/v1/databases/imported/changes?after=0", Json::Null, 410).await;
    assert_eq!((&trimmed["reason"], &trimmed["oldest_sequence"]), (&json!("feed_trimmed"), &json!(10)));
}

async fn check_errors(client: &ValidatingClient) {
    let oversized_set = json!({"op": "set", "key": ["a"], "value": {"string": "x".repeat(262_145)}});
    for (request_line, body, status_code, status, expected_text) in [
        ("POST game/commit", json!({}), 400, "unknown", "`request_id`"),
        ("POST game/commit", json!({"request_id": "a", "check": []}), 400, "unknown", "`check`"),
        (
            "POST game/commit",
            json!({"request_id": "a", "mutations": [oversized_set]}),
            413,
            "not_committed",
            "262145",
        ),
        ("POST game/cancel", json!({"request_id": "a", "force": true}), 400, "unknown", "`force`"),
        ("POST b/commit", json!({"request_id": "a"}), 404, "unknown", "database_not_found"),
        ("GET game/changes", Json::Null, 400, "not_committed", "after is missing"),
        ("GET game/changes?after=0&wait=1", Json::Null, 400, "not_committed", "`wait`"),
        ("GET game/requests/%FF", Json::Null, 400, "unknown", "UTF-8"),
        ("PUT new", json!({"home_region": "atlantis"}), 400, "not_committed", "atlantis"),
        ("PUT game", json!({"home_region": "us-east", "survive": "region"}), 409, "unknown", "conflict"),
        ("PUT game", json!({"home_region": "us-east", "max_size_bytes": null}), 400, "unknown", "is null"),
        ("GET game/changes?after=0&after=1", Json::Null, 400, "not_committed", "duplicate field `after`"),
        ("GET game/commit", Json::Null, 405, "unknown", "method_not_allowed"),
        ("GET game/absent", Json::Null, 404, "unknown", "route_not_found"),
    ] {
        let (method, path) = request_line.split_once(' ').unwrap();
        let reply = client.expect_reply(method, &format!("/v1/databases/{path}"), body, status_code).await;
        assert!(
            reply["status"] == status && reply.to_string().contains(expected_text),
            "{request_line} returned {reply}"
        );
    }
}

async fn check_tokens(client: &ValidatingClient) {
    client.expect_reply("POST", "/v1/cluster/confirm", Json::Null, 200).await;
    client.expect_reply("POST", "/v1/cluster/finalize", Json::Null, 200).await;
    client.expect_reply("POST", "/v1/tokens/a/rotate", json!({"access": "read"}), 400).await;
    let definition = json!({"databases": ["a*", "game"], "access": "read", "description": "dashboard"});
    let issued = client.expect_reply("POST", "/v1/tokens", definition, 201).await;
    let token = issued["token"].as_str().unwrap();
    for (method, path, body, expected_status) in [
        ("POST", "/v1/databases/a-1/read", json!({}), 200),
        ("POST", "/v1/databases/a-1/commit", json!({"request_id": "a"}), 403),
        ("POST", "/v1/databases/a-1/cancel", json!({"request_id": "a"}), 403),
        ("POST", "/v1/databases/a-1/erase", json!({"request_id": "a", "range": {"prefix": []}}), 403),
        ("PUT", "/v1/databases/a-3", json!({"home_region": "us-east"}), 403),
        ("POST", "/v1/databases/a-1/move", json!({"home_region": "us-west"}), 403),
        ("DELETE", "/v1/databases/a-1", Json::Null, 403),
        ("POST", "/v1/databases/c/read", json!({}), 403),
        ("GET", "/v1/databases/c/changes?after=0", Json::Null, 403),
        ("GET", "/v1/databases/c/requests/a", Json::Null, 403),
        ("GET", "/v1/databases/absent-but-in-scope", Json::Null, 404),
        ("GET", "/v1/databases/out-of-scope", Json::Null, 403),
        ("GET", "/v1/tokens", Json::Null, 403),
    ] {
        assert_eq!(
            client.send_with_token(token, method, path, body).await.0,
            expected_status,
            "{method} {path}"
        );
    }
    for (query, names, next_after) in [
        ("limit=2", json!(["a", "a-1"]), json!("a-1")),
        ("limit=2&after=a-1", json!(["a-2", "game"]), Json::Null),
    ] {
        let (_, page) =
            client.send_with_token(token, "GET", &format!("/v1/databases?{query}"), Json::Null).await;
        assert_eq!((collect_field(&page["databases"], "name"), &page["next_after"]), (names, &next_after));
    }
    let listed = client.expect_reply("GET", "/v1/tokens", Json::Null, 200).await;
    assert_eq!(collect_field(&listed["tokens"], "id"), json!([issued["id"]]));

    let token_path = format!("/v1/tokens/{}", issued["id"].as_str().unwrap());
    let get_status = async |token| client.send_with_token(token, "GET", GAME, Json::Null).await.0;
    let rotated = client.expect_reply("POST", &format!("{token_path}/rotate"), Json::Null, 200).await;
    let delayed_copy = json!({"issued_at_ms": issued["issued_at_ms"]});
    client.expect_reply("POST", &format!("{token_path}/rotate"), delayed_copy, 409).await;
    let description = client.expect_reply("GET", &token_path, Json::Null, 200).await;
    assert_eq!(description["issued_at_ms"], rotated["issued_at_ms"]);
    let rotated_token = rotated["token"].as_str().unwrap();
    assert_eq!(get_status(rotated_token).await, 200);
    assert_eq!(get_status(token).await, 401);
    client.expect_reply("POST", "/v1/tokens/confirm", Json::Null, 200).await;
    client.expect_reply("DELETE", &token_path, Json::Null, 200).await;
    assert_eq!(get_status(rotated_token).await, 401);
    assert_eq!(
        client.expect_reply("DELETE", &token_path, Json::Null, 404).await["reason"],
        "token_not_found"
    );
}

#[tokio::test]
async fn event_stream_is_gapless_across_a_failover() {
    let cluster = TestCluster::start(&["--regions=1"]).await;
    let database = cluster.create_database("game", "us-east").await;
    let leader = cluster.find_leader("game").await;
    let gateway = cluster.file.nodes.iter().find(|node| node.name != leader).unwrap();
    let request = cluster.http.get(format!("{}{GAME}/changes?after=0", gateway.url));
    let request = request.bearer_auth(&cluster.file.admin_token).header("accept", "text/event-stream");
    let mut response = request.send().await.unwrap();
    let mut text = String::new();
    for sequence in 1..=20 {
        if sequence == 10 {
            cluster.kill_node(&leader).await;
        }
        assert!(matches!(database.commit(Bundle::default()).await, CommitOutcome::Committed(_)));
        while !text.contains(&format!("id: {sequence}-")) {
            text += str::from_utf8(&response.chunk().await.unwrap().expect("the stream stays open")).unwrap();
        }
    }
    let ids = text.lines().filter_map(|line| line.strip_prefix("id: ")?.split_once('-')?.0.parse().ok());
    assert_eq!(ids.collect::<Vec<u32>>(), Vec::from_iter(1..=20));
}

#[tokio::test]
async fn read_in_a_commit_is_no_part_of_the_bundle() {
    let client = ValidatingClient::start_with_database().await;
    let send_commit = async |read: Json, expected_status| {
        let mutations = json!([{"op": "set", "key": ["profile"], "value": {"string": "x".repeat(60_000)}}]);
        let body = json!({"request_id": "login", "mutations": mutations, "read": read});
        client.expect_reply("POST", &format!("{GAME}/commit"), body, expected_status).await
    };
    for read in [
        json!({"kyes": []}),
        json!({"consistency": "eventual"}),
        json!({"keys": vec![["profile"]; 1001]}),
        json!({"ranges": [{"prefix": [], "limit": 0}]}),
    ] {
        let reply = send_commit(read, 400).await;
        assert_eq!([&reply["status"], &reply["reason"]], ["unknown", "invalid_request"]);
        assert!(reply["message"].as_str().unwrap().starts_with("read"), "{reply}");
    }
    let first = send_commit(json!({"keys": [["profile"]]}), 200).await;
    assert_eq!(first["read"]["entries"][0]["versionstamp"], first["versionstamp"]);
    let too_large = send_commit(json!({"keys": vec![["profile"]; 100]}), 200).await;
    assert_eq!([&too_large["status"], &too_large["read_error"]["reason"]], ["committed", "invalid_request"]);

    client.commit_bundle(json!([]), json!([{"op": "add", "key": ["gold"], "amount": 1}])).await;
    let retry = send_commit(json!({"ranges": [{"prefix": [], "count": true}]}), 200).await;
    assert_eq!(
        [&retry["sequence"], &retry["read"]["sequence"], &retry["read"]["ranges"][0]["count"]],
        [1, 2, 2]
    );
}

#[tokio::test]
async fn patch_changes_a_document_atomically_and_keeps_its_ttl() {
    let client = ValidatingClient::start_with_database().await;
    let build_patch = |patch: Json| json!([{"op": "patch", "key": ["player"], "patch": patch}]);
    let read_player = async || client.read_entries(json!({"keys": [["player"]]})).await["entries"][0].take();
    assert_eq!(client.commit_bundle(json!([]), build_patch(json!([]))).await["reason"], "patch_failed");
    let document = json!({"json": {"gold": 0.1, "items": ["bow"], "old": null}});
    let creation = json!([{"op": "set", "key": ["player"], "value": document, "ttl_ms": 3_600_000}]);
    client.commit_bundle(json!([]), creation).await;
    let initial_entry = read_player().await;

    let patch = json!([
        {"op": "add", "path": "/items/0", "value": "axe"},
        {"op": "increment", "path": "/gold", "amount": "0.2", "min": 0, "max": 0.3},
        {"op": "test", "path": "/old", "value": null},
        {"op": "remove", "path": "/old"},
        {"op": "move", "from": "/items/1", "path": "/hand"},
        {"op": "copy", "from": "/hand", "path": "/items/-"},
        {"op": "replace", "path": "/hand", "value": {}},
    ]);
    assert_eq!(client.commit_bundle(json!([]), build_patch(patch.clone())).await["results"], json!([{}]));
    assert_eq!(client.commit_bundle(json!([]), build_patch(patch)).await["reason"], "patch_failed");
    let entry = read_player().await;
    assert_eq!(entry["value"]["json"], json!({"gold": 0.3, "hand": {}, "items": ["axe", "bow"]}));
    assert_eq!(entry["expires_at_ms"], initial_entry["expires_at_ms"]);

    for (operation, expected) in [
        (json!({"op": "remove", "path": "gold"}), "patch[0].path is `gold`"),
        (json!({"op": "copy", "path": "", "from": "/~"}), "patch[0].from is `/~`"),
        (json!({"op": "add", "path": "/gold"}), "lacks the required field `value`"),
        (json!({"op": "replace", "path": "/gold", "value": 1, "max": 2}), "unknown field `max`"),
        (json!({"op": "increment", "path": "/gold", "amount": null}), "amount is null"),
        (json!({"op": "increment", "path": "/gold", "amount": "1e400"}), "at most 400 digits"),
        (json!({"op": "increment", "path": "/gold", "amount": 1, "min": 2, "max": 1.5}), "min is 2"),
    ] {
        let body = json!({"request_id": "invalid", "mutations": build_patch(json!([operation]))});
        let reply = client.expect_reply("POST", &format!("{GAME}/commit"), body, 400).await;
        assert!(reply["message"].as_str().unwrap().contains(expected), "{reply} lacks {expected}");
    }
}

#[tokio::test]
async fn ranked_set_answers_each_form_of_query() {
    let client = ValidatingClient::start_with_database().await;
    let mutations = json!([
        {"op": "set_score", "prefix": ["board"], "member": "bob", "score": 5},
        {"op": "set_score", "prefix": ["board"], "member": "ann", "score": 5, "mode": "min"},
        {"op": "set_score", "prefix": ["board"], "member": "bob", "score": 3, "mode": "max"},
        {"op": "set_score", "prefix": ["board"], "member": {"bigint": "7"}, "score": "9007199254740993"},
        {"op": "remove_score", "prefix": ["board"], "member": {"bigint": "7"}},
    ]);
    let results = client.commit_bundle(json!([]), mutations).await["results"].take();
    assert_eq!(collect_field(&results, "score"), json!([5, 5, 5, "9007199254740993", null]));
    let ranks = json!([
        {"prefix": ["board"], "member": "ann"},
        {"prefix": ["board"], "member": "ann", "around": 0},
        {"prefix": ["board"], "member": {"bigint": "7"}, "around": 1},
        {"prefix": ["board"], "start_rank": 2, "limit": 9},
    ]);
    let members = json!([{"member": "ann", "score": 5, "rank": 2}]);
    assert_eq!(
        client.read_entries(json!({"ranks": ranks})).await["ranks"],
        json!([{"score": 5, "rank": 2}, {"score": 5, "rank": 2, "members": members}, null, {"members": members}])
    );
    for (query, expected) in [
        (json!({"prefix": ["board"]}), "needs either `member`"),
        (json!({"prefix": ["board"], "member": "ann", "limit": 1}), "unknown field `limit`"),
        (json!({"prefix": ["board"], "member": "ann", "around": 1001}), "around is 1001"),
        (json!({"prefix": ["board"], "start_rank": 0, "limit": 1}), "start_rank is 0"),
    ] {
        let reply =
            client.expect_reply("POST", &format!("{GAME}/read"), json!({"ranks": [query]}), 400).await;
        assert!(reply["message"].as_str().unwrap().contains(expected), "{reply} lacks {expected}");
    }
}

#[tokio::test]
async fn example_of_the_reference_on_expressions_refunds_the_previous_bidder() {
    let client = ValidatingClient::start_with_database().await;
    let page = include_str!("../../../docs/reference/expressions.md");
    let mut bid: Json = page.split("```").nth(1).unwrap().trim_start_matches("json").parse().unwrap();
    bid["mutations"].as_array_mut().unwrap().push(json!({"op": "return", "compute": {"int": "old_price"}}));
    bid["let"] = json!([["old_price", "lot.price"]]);
    for (lot, expected_results) in [
        (
            json!({"price": 0, "bidder": null}),
            json!([{"skipped": true}, {"value": {"int": 880}}, {}, {"value": {"int": 0}}]),
        ),
        (
            json!({"price": 100, "bidder": 3}),
            json!([{"value": {"int": 100}}, {"value": {"int": 880}}, {}, {"value": {"int": 100}}]),
        ),
        (json!({"price": 0.5, "bidder": 3}), Json::Null),
    ] {
        let mutations = json!([
            {"op": "set", "key": ["lot", 1], "value": {"json": lot}},
            {"op": "patch", "key": ["lot", 1], "patch": [{"op": "add", "path": "/ends_at_ms", "compute": "time_ms + 3600000"}]},
            {"op": "set", "key": ["gold", 7], "value": {"int": 1000}},
        ]);
        client.commit_bundle(json!([]), mutations).await;
        bid["request_id"] = lot.to_string().into();
        let reply = client.expect_reply("POST", &format!("{GAME}/commit"), bid.clone(), 200).await;
        assert_eq!(reply["results"], expected_results, "{reply}");
        assert_eq!(
            reply["expression"] == "mutations[0].compute.amount",
            expected_results.is_null(),
            "{reply}"
        );
    }
}

#[tokio::test]
async fn claimed_entry_is_stored_where_no_pop_takes_it() {
    let client = ValidatingClient::start_with_database().await;
    let mutations = json!([
        {"op": "set", "key": ["jobs", "eu", 7], "value": {"int": 1}, "ttl_ms": 3_600_000},
        {"op": "claim", "prefix": ["jobs", "eu"], "count": 2, "min_count": 1, "lease_ms": 3_600_000},
        {"op": "pop", "prefix": ["jobs"], "count": 1, "min_count": 0},
    ]);
    let results = client.commit_bundle(json!([]), mutations).await["results"].take();
    let entry = &results[1]["entries"][0];
    assert_eq!(entry["key"], json!(["$claim", 2, "jobs", "eu", entry["expires_at_ms"], 7]));
    assert_eq!(results[2]["entries"], json!([]));
    assert_eq!(client.read_entries(json!({"keys": [entry["key"]]})).await["entries"][0], *entry);
}
