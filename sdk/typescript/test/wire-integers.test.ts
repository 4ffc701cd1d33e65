/** `openapi.yaml` allows a decimal string only in a `LargeInteger`. A `fetch` plays the gateway. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BundleBuilder, Client } from "@kuroshio/client";

/** The fields of type `LargeInteger` that the requests of this test have. */
const LARGE_FIELDS = ["amount", "int", "max"];

test("a bounded integer is sent as a JSON number", async () => {
  const bodies: string[] = [];
  const sendRequest = (_: string, { body }: RequestInit) => {
    if (body) bodies.push(body as string);
    const error = { status: "unknown", retryable: false, reason: "database_not_found", message: "", incarnation: 1 };
    return Promise.resolve(Response.json(error, { status: 404 }));
  };
  const client = new Client({ gatewayUrls: ["http://127.0.0.1:1"], token: "token", fetch: sendRequest });
  const bundle = new BundleBuilder()
    .checkCountAtMost({ prefix: ["queue"] }, 2)
    .setValue(["key"], 1n, { ttlMs: 3 })
    .addToCounter(["gold"], 1, { max: 2n ** 60n + 1n, ttlMs: 4 })
    .popEntries(["queue"], 5, { minCount: 1 })
    .claimEntries(["queue"], 6, { leaseMs: 7, minCount: 0 });
  await client.getDatabase("game").commit(bundle);
  await assert.rejects(client.getDatabase("game").read({ ranges: [{ prefix: [], limit: 8 }] }));
  await assert.rejects(client.createDatabase({ name: "game", homeRegion: "home", maxCommitsPerS: 9 }));

  assert.equal(bodies.length, 3);
  const quotedFields = Array.from(bodies.join().matchAll(/"(\w+)":"\d+"/g), (match) => match[1]);
  assert.deepEqual(quotedFields.sort(), LARGE_FIELDS);
  assert.match(bodies[0]!, /"max":"1152921504606846977"/);
});
