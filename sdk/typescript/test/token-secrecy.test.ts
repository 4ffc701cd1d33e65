/** The token is neither printed nor sent unencrypted. Every client has a mock `fetch`, so nothing is sent. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";

import { BundleBuilder, Client, type ClientConfig } from "@kuroshio/client";

const TOKEN = "secret-0123456789abcdefghijklmnop";

function createClient(config: Partial<ClientConfig>): Client {
  const fetch = () => Promise.resolve(Response.json({ tokens: [] }));
  return new Client({ gatewayUrls: ["https://gateway.invalid"], token: TOKEN, fetch, ...config });
}

function assertNoToken(value: unknown): void {
  assert.doesNotMatch(inspect(value, { depth: Infinity, showHidden: true }) + JSON.stringify(value), /secret/);
}

test("an http URL needs a loopback host or allowPlaintext", async () => {
  for (const host of ["gateway.invalid", "192.0.2.1", "[2001:db8::1]", "127.0.0.1.invalid", "localhost.invalid"]) {
    const gatewayUrls = ["https://gateway.invalid", `HTTP://${host}:4500`];
    assert.throws(() => createClient({ gatewayUrls }), /gatewayUrls\[1\] is http:.*allowPlaintext/);
    assert.deepEqual(await createClient({ gatewayUrls, allowPlaintext: true }).listTokens(), []);
  }
  for (const host of ["LOCALHOST", "127.0.0.1", "127.8.0.2", "[::1]", "[::ffff:127.0.0.1]"]) {
    assert.deepEqual(await createClient({ gatewayUrls: [`http://${host}:4500`] }).listTokens(), []);
  }
});

test("a redirect is not followed", async () => {
  const requests: unknown[] = [];
  const client = createClient({
    fetch: (url, { redirect }) => {
      requests.push([url, redirect]);
      return Promise.resolve(Response.redirect("http://other.invalid/", 307));
    },
  });
  await assert.rejects(client.listTokens(), { reason: "unexpected_response" });
  assert.deepEqual(requests, [["https://gateway.invalid/v1/tokens", "manual"]]);
});

test("no object of the SDK prints the token", async () => {
  const client = createClient({});
  const database = client.getDatabase("game");
  [client, database, client.getMetrics(), database.watchChanges({ after: 0 })].forEach(assertNoToken);
  await database.transact(assertNoToken);
});

test("no configuration error prints the token", () => {
  const urls = [
    TOKEN,
    `https://user:${TOKEN}@gateway.invalid`,
    `grpc://${TOKEN}@gateway.invalid`,
    `https://gateway.invalid/?token=${TOKEN}`,
  ];
  const configs = [{ token: `${TOKEN} é` }, { token: [TOKEN] }, { gatewayUrls: TOKEN }, { tokn: TOKEN }];
  for (const config of [...configs, ...urls.map((url) => ({ gatewayUrls: [url] }))]) {
    assert.throws(
      () => createClient(config as never),
      (error) => (assertNoToken(error), error instanceof TypeError),
    );
  }
});

test("a reply or a network error that echoes the token is redacted", async () => {
  const refusal = { status: "unknown", retryable: false, reason: "unauthenticated", message: TOKEN };
  // The second body is truncated inside the token.
  for (const body of [`Authorization: Bearer ${TOKEN}`, "x".repeat(190) + TOKEN, JSON.stringify(refusal)]) {
    const client = createClient({ fetch: () => Promise.resolve(new Response(body, { status: 401 })) });
    const outcome = await client.getDatabase("game").commit(new BundleBuilder());
    assert.match(inspect(outcome), /\[redacted\]/);
    assertNoToken(outcome);
  }
  const client = createClient({ fetch: (_, init) => Promise.reject(new Error(JSON.stringify(init.headers))) });
  const error = await client.createToken({ databases: ["game"], access: "read" }).catch((error: unknown) => error);
  assert.match(inspect(error), /Bearer \[redacted\]/);
  assertNoToken(error);
});
