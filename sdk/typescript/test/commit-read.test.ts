/** `commitAndRead` when only its read fails, against a mock gateway. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BundleBuilder, Client } from "@kuroshio/client";

async function commitWithReadError(reason: string, retryable: boolean, lookupSequence = 1) {
  const routes: string[] = [];
  const respond = (url: string) => {
    routes.push(new URL(url).pathname.split("/")[4]!);
    const read_error = { status: "unknown", reason, retryable, message: "" };
    const commitReply = { status: "committed", sequence: 1, versionstamp: "0".repeat(20), results: [], read_error };
    const readReply = { sequence: 2, entries: [null], ranges: [] };
    if (routes.at(-1) === "requests")
      return Promise.resolve(Response.json({ ...commitReply, sequence: lookupSequence, read_error: undefined }));
    return Promise.resolve(Response.json(routes.at(-1) === "commit" ? commitReply : readReply));
  };
  const client = new Client({ gatewayUrls: ["http://127.0.0.1:4500"], token: "test-token", fetch: respond });
  const { status, read, readError } = await client
    .getDatabase("game")
    .commitAndRead(new BundleBuilder(), { keys: [["key"]] });
  return [routes, status, read?.sequence, readError?.reason];
}

test("a retryable read is repeated without its commit", async () => {
  assert.deepEqual(await commitWithReadError("unavailable", true), [
    ["commit", "read", "requests"],
    "committed",
    2n,
    undefined,
  ]);
});

test("a repeated read is discarded if the database no longer has the outcome", async () => {
  assert.deepEqual((await commitWithReadError("unavailable", true, 7)).slice(1), ["committed", undefined, "conflict"]);
});

test("any other error of the read accompanies the outcome", async () => {
  assert.deepEqual(await commitWithReadError("invalid_request", false), [
    ["commit"],
    "committed",
    undefined,
    "invalid_request",
  ]);
});
