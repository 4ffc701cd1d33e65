/** The `min_sequence` of eventual reads, against a mock gateway. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BundleBuilder, Client } from "@kuroshio/client";

test("an eventual read requires the highest seen sequence until the database is below it", async () => {
  let sequence = 7;
  let sentSequence: string | undefined;
  const respond = (_url: string, { body }: RequestInit) => {
    sentSequence = (JSON.parse(body as string) as { min_sequence?: string }).min_sequence;
    const reply = { status: "committed", sequence, versionstamp: "0".repeat(20), results: [], entries: [], ranges: [] };
    return Promise.resolve(Response.json(reply));
  };
  const client = new Client({ gatewayUrls: ["http://127.0.0.1:4500"], token: "test-token", fetch: respond });
  await client.getDatabase("game").commit(new BundleBuilder());
  for (const [name, consistency, minSequence, expectedSequence, replySequence] of [
    ["other", "eventual", undefined, undefined, 50],
    ["game", "eventual", undefined, "7", 8],
    ["game", "eventual", 0, "0", 2],
    ["game", "eventual", undefined, "8", 8],
    ["game", "strong", undefined, undefined, 9],
    ["game", "eventual", undefined, "9", 3],
    ["game", "eventual", undefined, "3", 3],
  ] as const) {
    sequence = replySequence;
    await client.getDatabase(name).read({ consistency, minSequence });
    assert.equal(sentSequence, expectedSequence);
  }
});
