/** Batches and the choice of their gateway, against scripted HTTP servers, through both senders. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleepFor } from "node:timers/promises";

import { BundleBuilder, Client, requireCommitted, type ClientConfig } from "@kuroshio/client";

import { createRange, waitUntil } from "./harness.js";

const LINES_HEADERS = { "content-type": "application/x-ndjson" };
const REFUSAL = { status: "unknown", retryable: true, reason: "unavailable", message: "" };

interface ReceivedRequest {
  gatewayIndex: number;
  path: string;
  lines: string[];
  response: ServerResponse;
}

/** Returns a commit whose sequence number is the request id in `line`. */
function buildOutcome(line: string) {
  const sequence = /"request_id":"(\d+)"/.exec(line)![1];
  return { status: "committed", sequence, versionstamp: "0".repeat(20), time_ms: 0, results: [] };
}

function formatReply(index: number, body: object, fields: object = {}): string {
  return `${JSON.stringify({ index, status_code: 200, ...fields, body })}\n`;
}

function answerRequest({ gatewayIndex, path, lines, response }: ReceivedRequest, preferredId?: number): void {
  response.setHeader("kuroshio-gateway", gatewayIndex);
  if (path === "/v1/batch") {
    const replies = lines.map((line, index) =>
      formatReply(index, buildOutcome(line), { preferred_gateway: preferredId }),
    );
    response.writeHead(200, LINES_HEADERS).end(replies.reverse().join(""));
  } else {
    if (preferredId !== undefined) response.setHeader("kuroshio-preferred-gateway", preferredId);
    response.end(JSON.stringify(buildOutcome(lines[0]!)));
  }
}

for (const [senderName, sender] of [
  ["node:http", undefined],
  ["fetch", fetch],
] as const) {
  const startGateways = async (
    context: TestContext,
    gatewayCount: number,
    handleRequest: (request: ReceivedRequest, requestIndex: number) => unknown,
    config?: Partial<ClientConfig>,
  ) => {
    const [requests, gatewayUrls] = [[] as ReceivedRequest[], [] as string[]];
    for (const gatewayIndex of createRange(gatewayCount)) {
      const server = createServer((message, response) => {
        if (message.url === "/healthz") return void response.end();
        const handleBody = (body: string) => {
          const request = { gatewayIndex, path: message.url!.split("?")[0]!, lines: body.split("\n"), response };
          handleRequest(request, requests.push(request) - 1);
        };
        text(message).then(handleBody, () => response.destroy());
      });
      await once(server.listen(0, "127.0.0.1"), "listening");
      context.after(() => server.close().closeAllConnections());
      gatewayUrls.push(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
    }
    const client = new Client({ gatewayUrls, token: "token", fetch: sender, attemptTimeoutMs: 60_000, ...config });
    const database = client.getDatabase("game").bindIncarnation(0);
    const startCommits = (count: number) =>
      createRange(count).map((id) => database.commit(new BundleBuilder(), String(id)));
    const expectCommits = async (count: number) => {
      const sequences = (await Promise.all(startCommits(count))).map((outcome) => requireCommitted(outcome).sequence);
      assert.deepEqual(sequences, createRange(count).map(BigInt));
    };
    return { requests, client, database, startCommits, expectCommits };
  };

  test(`${senderName}: concurrent calls share bounded batches over all gateways`, async (context) => {
    const { requests, expectCommits } = await startGateways(context, 3, (request) => answerRequest(request));
    await expectCommits(1000);
    assert.deepEqual(requests.map(({ lines }) => lines.length).sort(), [232, 256, 256, 256]);
    assert.equal(new Set(requests.map(({ gatewayIndex }) => gatewayIndex)).size, 3);
  });

  test(`${senderName}: a large commit or read is sent alone`, async (context) => {
    const { requests, database, startCommits } = await startGateways(context, 1, ({ response }) => response.end());
    const largeCommit = database.commit(new BundleBuilder().setValue(["a"], "x".repeat(20_000)));
    await Promise.allSettled([...startCommits(2), largeCommit, database.read({ ranges: [{ prefix: ["a"] }] })]);
    const paths = ["/v1/batch", "/v1/databases/game/commit", "/v1/databases/game/read"];
    assert.deepEqual(requests.map(({ path }) => path).sort(), paths);
  });

  test(`${senderName}: a reply completes its call before the batch ends, wherever chunks end`, async (context) => {
    const { requests, database } = await startGateways(context, 1, () => {});
    const [slowRead, fastRead] = [database.getEntry(["a"]), database.getEntry(["b"])];
    await waitUntil("the batch has arrived", () => requests.length > 0);
    const { response } = requests[0]!;
    const buildResult = (entry: object | null) => ({ sequence: 1, time_ms: 0, entries: [entry], ranges: [] });
    const line = formatReply(1, buildResult({ key: ["b"], value: { json: ["黒\n潮", "ID"] }, versionstamp: "" }));
    response.writeHead(200, LINES_HEADERS);
    for (const byte of Buffer.from(`\n${line.replace('"ID"', "9007199254740993")}`)) {
      response.write(Buffer.of(byte));
      await sleepFor(1);
    }
    assert.deepEqual((await fastRead)?.value, { json: ["黒\n潮", 9007199254740993n] });
    response.end(formatReply(0, buildResult(null)));
    assert.equal(await slowRead, null);
  });

  test(`${senderName}: only the unanswered calls of a failed batch are sent again`, async (context) => {
    for (const failResponse of [
      (response: ServerResponse) => response.destroy(),
      (response: ServerResponse) => response.end('{"index":0,"stat'),
      (response: ServerResponse) => response.write("<html>\n"),
      (response: ServerResponse) => response.write(formatReply(1, buildOutcome('"request_id":"9"'))),
      (response: ServerResponse) => response.write(formatReply(0, { status: "not_committed" })),
      (response: ServerResponse) => response.end(formatReply(0, REFUSAL, { status_code: 503 })),
    ]) {
      const { requests, startCommits } = await startGateways(context, 1, (request, index) => {
        if (index > 0) return answerRequest(request);
        request.response.writeHead(200, LINES_HEADERS).write(formatReply(1, buildOutcome(request.lines[1]!)));
      });
      const [firstCommit, secondCommit] = startCommits(2);
      assert.equal(requireCommitted(await secondCommit!).sequence, 1n);
      failResponse(requests[0]!.response);
      assert.equal(requireCommitted(await firstCommit!).sequence, 0n);
      assert.deepEqual(
        requests.map(({ lines }) => lines.length),
        [2, 1],
      );
      assert.equal(requests[0]!.lines[0], `{"incarnation":0,"database":"game","commit":${requests[1]!.lines[0]}}`);
    }
  });

  test(`${senderName}: a reply to a whole batch is never an outcome`, async (context) => {
    const replies = [
      [400, { status: "not_committed", reason: "invalid_request", message: "" }],
      [200, buildOutcome('"request_id":"1"')],
      [401, { ...REFUSAL, retryable: false, reason: "unauthenticated" }],
    ] as const;
    const { startCommits } = await startGateways(context, 1, ({ response }, index) => {
      response.writeHead(replies[index]![0]).end(JSON.stringify(replies[index]![1]));
    });
    for (const reason of ["invalid_request", "unexpected_response", "unauthenticated"]) {
      const outcomes = await Promise.all(startCommits(2));
      assert.deepEqual(
        outcomes.map((outcome) => outcome.status === "unknown" && outcome.reason),
        [reason, reason],
      );
    }
  });

  test(`${senderName}: a batch leaves a silent gateway before the attempt timeout`, async (context) => {
    // The total timeout precedes the attempt timeout.
    const timeouts = { attemptTimeoutMs: 15_000, totalTimeoutMs: 14_000 };
    const ignoreFirstRequest = (request: ReceivedRequest, index: number) => index > 0 && answerRequest(request);
    const { requests, expectCommits } = await startGateways(context, 2, ignoreFirstRequest, timeouts);
    await expectCommits(3);
    assert.deepEqual(requests[1]!.lines, requests[0]!.lines);
    assert.notEqual(requests[1]!.gatewayIndex, requests[0]!.gatewayIndex);
    await waitUntil("the abandoned batch is closed", () => requests[0]!.response.destroyed);
  });

  test(`${senderName}: callers that retry at once do not block the event loop`, async (context) => {
    const CALLER_COUNT = 20;
    const handleRequest = (request: ReceivedRequest, index: number) => index > 0 && answerRequest(request);
    const { requests, client, database } = await startGateways(context, 1, handleRequest, { maxPendingCallCount: 1 });
    const otherCommit = client.getDatabase("other").bindIncarnation(0).commit(new BundleBuilder(), "1");
    await waitUntil("the other commit has arrived", () => requests.length > 0);
    let [totalCount, turnCount, maxTurnCount] = [0, 0, 0];
    const runCaller = async () => {
      while (totalCount < 4 * CALLER_COUNT) {
        await database.commit(new BundleBuilder());
        totalCount++;
        maxTurnCount = Math.max(maxTurnCount, ++turnCount);
        // It runs once the microtask queue is empty.
        process.nextTick(() => (turnCount = 0));
      }
    };
    await Promise.all(createRange(CALLER_COUNT).map(runCaller));
    answerRequest(requests[0]!);
    requireCommitted(await otherCommit);
    assert.ok(maxTurnCount <= 2 * CALLER_COUNT, `maxTurnCount is ${maxTurnCount}`);
  });

  test(`${senderName}: calls follow a hint within the gateway's share, until a reply has none`, async (context) => {
    let preferredId: number | undefined = 0;
    const { requests, expectCommits } = await startGateways(context, 10, (request) =>
      answerRequest(request, preferredId),
    );
    const listGateways = async (roundCount: number, callCount: number) => {
      for (let round = 0; round < roundCount; round++) await expectCommits(callCount);
      return requests.splice(0).map(({ gatewayIndex }) => gatewayIndex);
    };
    await listGateways(20, 2);
    await sleepFor(110);
    assert.deepEqual([...(await listGateways(2, 2)), ...(await listGateways(2, 1))], [0, 0, 0, 0]);
    assert.ok(new Set(await listGateways(1, 10_000)).size >= 9);
    preferredId = undefined;
    assert.equal(new Set(await listGateways(11, 1)).size, 10);
  });
}

test("a lone call is sent before the event loop turns", async () => {
  const urls: string[] = [];
  const fetch = (url: string) => (urls.push(url), Promise.resolve(Response.json(buildOutcome('"request_id":"1"'))));
  const client = new Client({ gatewayUrls: ["https://gateway.invalid"], token: "token", fetch });
  for (const round of createRange(20)) {
    const outcome = client.getDatabase("game").commit(new BundleBuilder());
    await Promise.resolve();
    assert.equal(urls[round], "https://gateway.invalid/v1/databases/game/commit");
    requireCommitted(await outcome);
  }
});
