/** Retries and the interpretation of replies, against scripted HTTP servers, through both senders. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";

import { BundleBuilder, Client, type ClientConfig } from "@kuroshio/client";

const COMMIT = JSON.stringify({
  status: "committed",
  sequence: 1,
  versionstamp: "0".repeat(20),
  time_ms: 0,
  results: [],
});
const REFUSAL = JSON.stringify({ status: "unknown", retryable: true, reason: "overloaded", message: "" });

for (const [senderName, sender] of [
  ["node:http", undefined],
  ["fetch", fetch],
] as const) {
  const startServer = async (
    context: TestContext,
    handleRequest: (response: ServerResponse, requestIndex: number) => void,
    config?: Partial<ClientConfig>,
  ) => {
    const bodies: string[] = [];
    const server = createServer((request, response) => {
      void text(request).then((body) => handleRequest(response, bodies.push(body) - 1));
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close().closeAllConnections());
    const gatewayUrls = [`http://127.0.0.1:${(server.address() as AddressInfo).port}/`];
    const client = new Client({ gatewayUrls, token: "token", fetch: sender, attemptTimeoutMs: 60_000, ...config });
    return { bodies, client, commitBundle: () => client.getDatabase("game").commit(new BundleBuilder()) };
  };

  test(`${senderName}: a reply that is not from a node is never an outcome`, async (context) => {
    const replies = [
      [400, "<html>Bad Request</html>"],
      [413, '{"message": "too large"}'],
      [400, '{"status": "not_committed"}'],
      [403, '{"status": "not_committed", "reason": "invalid_request", "message": ""}'],
      [200, "<html>Sign in</html>"],
      [200, '{"status": "not_committed"}'],
      [200, "null"],
      [307, ""],
    ] as const;
    const { commitBundle } = await startServer(context, (response, index) => {
      response.writeHead(replies[index]![0], { location: "/" }).end(replies[index]![1]);
    });
    for (const [statusCode] of replies) {
      const outcome = await commitBundle();
      assert.ok(outcome.status === "unknown" && outcome.reason === "unexpected_response");
      assert.match(outcome.message, new RegExp(`HTTP ${statusCode}`));
    }
  });

  test(`${senderName}: each type of transient failure is retried with the same bytes`, async (context) => {
    const { commitBundle, bodies } = await startServer(context, (response, index) => {
      if (index === 0) response.destroy();
      else if (index === 1) response.writeHead(429).end(REFUSAL);
      else if (index === 2) response.writeHead(502).end("Bad Gateway");
      else if (index === 3) response.write(COMMIT.slice(0, 30), () => response.destroy());
      else response.end(COMMIT);
    });
    assert.equal((await commitBundle()).status, "committed");
    assert.deepEqual(bodies, Array(5).fill(bodies[0]));
  });

  test(`${senderName}: a reply that a proxy has truncated is retried`, async (context) => {
    const { commitBundle } = await startServer(context, (response, index) =>
      response.writeHead(200, { "content-type": "application/json" }).end(index === 0 ? COMMIT.slice(0, 30) : COMMIT),
    );
    assert.equal((await commitBundle()).status, "committed");
  });

  test(`${senderName}: an attempt that has timed out can still complete the call`, async (context) => {
    const responses: ServerResponse[] = [];
    const answerFirstRequest = (response: ServerResponse) =>
      responses.push(response) === 2 && responses[0]!.end(COMMIT);
    const { commitBundle } = await startServer(context, answerFirstRequest, { attemptTimeoutMs: 20 });
    assert.equal((await commitBundle()).status, "committed");
  });

  test(`${senderName}: the total timeout and the call limit give unknown outcomes`, async (context) => {
    const { commitBundle, client } = await startServer(context, () => {}, {
      totalTimeoutMs: 100,
      maxPendingCallCount: 1,
    });
    const outcomes = await Promise.all([commitBundle(), commitBundle()]);
    assert.deepEqual(
      outcomes.map((outcome) => outcome.status === "unknown" && outcome.reason),
      ["timeout", "overloaded"],
    );
    assert.deepEqual(client.getMetrics(), { callCount: 1, retryCount: 0, pendingCallCount: 0 });
  });

  test(`${senderName}: an invalid retry is final only if no other attempt can take effect`, async (context) => {
    const invalid = JSON.stringify({ status: "not_committed", reason: "invalid_request", message: "" });
    for (const [statusCode, firstReply, expectedStatus] of [
      [502, "Bad Gateway", "unknown"],
      [429, REFUSAL, "not_committed"],
    ] as const) {
      const { commitBundle } = await startServer(context, (response, index) =>
        index === 0 ? response.writeHead(statusCode).end(firstReply) : response.writeHead(400).end(invalid),
      );
      const outcome = await commitBundle();
      assert.deepEqual([outcome.status, "reason" in outcome && outcome.reason], [expectedStatus, "invalid_request"]);
    }
  });

  test(`${senderName}: a commit is not overloaded if an earlier attempt may take effect`, async (context) => {
    const { commitBundle } = await startServer(
      context,
      (response, index) => (index === 0 ? response.destroy() : response.writeHead(429).end(REFUSAL)),
      { totalTimeoutMs: 2000 },
    );
    const outcome = await commitBundle();
    assert.equal(outcome.status === "unknown" && outcome.reason, "unavailable");
  });

  test(`${senderName}: a token request is sent once`, async (context) => {
    const { client, bodies } = await startServer(context, (response) => response.writeHead(429).end(REFUSAL));
    await assert.rejects(client.createToken({ databases: ["*"], access: "read" }), { reason: "overloaded" });
    assert.equal(bodies.length, 1);
  });
}

test("a call gets a new connection after all idle ones have fallen silent", async (context) => {
  const IDLE_CONNECTION_COUNT = 30;
  for (const urlCount of [1, 3]) {
    const [firstResponses, usedSockets] = [[] as ServerResponse[], new Set<string>()];
    const startGateway = async () => {
      const server = createServer(({ socket }, response) => {
        const socketName = `${socket.localPort}:${socket.remotePort}`;
        if (usedSockets.has(socketName)) return;
        usedSockets.add(socketName);
        if (firstResponses.length === IDLE_CONNECTION_COUNT) response.end(COMMIT);
        else if (firstResponses.push(response) === IDLE_CONNECTION_COUNT)
          for (const held of firstResponses) held.end(COMMIT);
      });
      server.keepAliveTimeout = 0;
      await once(server.listen(0, "127.0.0.1"), "listening");
      context.after(() => server.close().closeAllConnections());
      return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    };
    const gatewayUrls = await Promise.all(Array.from({ length: urlCount }, startGateway));
    const database = new Client({ gatewayUrls, token: "token", attemptTimeoutMs: 1000 }).getDatabase("game");
    const commits = [];
    while (commits.length < IDLE_CONNECTION_COUNT)
      commits.push(database.commit(new BundleBuilder().setValue(["unbatched"], "x".repeat(20_000))));
    await Promise.all(commits);
    assert.equal((await database.commit(new BundleBuilder())).status, "committed");
  }
});

test("an invalid configuration names the field", () => {
  const config = { gatewayUrls: ["http://127.0.0.1:4500"], token: "token" };
  assert.throws(() => new Client({ ...config, gatewayUrls: ["localhost:4500"] }), /gatewayUrls\[0\] is localhost:4500/);
  assert.throws(() => new Client({ ...config, token: undefined as never }), /token is empty/);
  assert.throws(() => new Client({ ...config, totalTimeoutMs: NaN }), /totalTimeoutMs is NaN/);
});

test(
  "on Deno, requests do not share the HTTP/2 connection of the global client",
  { skip: !("Deno" in globalThis) },
  async (context) => {
    const originalFetch = fetch;
    context.after(() => (globalThis.fetch = originalFetch));
    globalThis.fetch = (_, init) => Promise.resolve(new Response("client" in init! ? COMMIT : ""));
    const database = new Client({ gatewayUrls: ["https://127.0.0.1:1"], token: "token" }).getDatabase("game");
    assert.equal((await database.commit(new BundleBuilder())).status, "committed");
  },
);
