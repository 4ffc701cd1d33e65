/** `commitAndRead` when only its read fails, against a mock gateway. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BundleBuilder, Client } from "@kuroshio/client";

async function commitWithReadError(reason: string, retryable: boolean) {
  const routes: string[] = [];
  const respond = (url: string) => {
    routes.push(new URL(url).pathname.split("/").at(-1)!);
    const read_error = { status: "unknown", reason, retryable, message: "" };
    const commitReply = { status: "committed", sequence: 1, versionstamp: "0".repeat(20), results: [], read_error };
    const readReply = { sequence: 2, entries: [null], ranges: [] };
    return Promise.resolve(Response.json(routes.at(-1) === "commit" ? commitReply : readReply));
  };
  const client = new Client({ gatewayUrls: ["http://127.0.0.1:4500"], token: "test-token", fetch: respond });
  const { status, read, readError } = await client
    .getDatabase("game")
    .commitAndRead(new BundleBuilder(), { keys: [["key"]] });
  return [routes, status, read?.sequence, readError?.reason];
}

test("a retryable read is repeated without its commit", async () => {
  assert.deepEqual(await commitWithReadError("unavailable", true), [["commit", "read"], "committed", 2n, undefined]);
});

test("any other error of the read accompanies the outcome", async () => {
  assert.deepEqual(await commitWithReadError("invalid_request", false), [
    ["commit"],
    "committed",
    undefined,
    "invalid_request",
  ]);
});
