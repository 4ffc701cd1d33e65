/** Feed filters at and beyond their limits. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BundleBuilder, requireCommitted, type Key } from "@kuroshio/client";

import { createRange, useCluster } from "./harness.js";

const cluster = await useCluster(["--regions=1"]);

test("a filter that no URL can hold selects its changes", async () => {
  const { database } = await cluster.createDatabase({ fetch: undefined });
  const keys = createRange(1000).map((index) => ["黒".repeat(16), index]);
  for (const key of [["other"], [...keys[0]!, 1], keys[999]!]) {
    requireCommitted(await database.commit(new BundleBuilder().setValue(key, "value")));
  }
  const options = { after: 0, omitEmpty: true };
  assert.equal((await database.watchChanges({ ...options, keys }).next()).value?.sequence, 3n);
  assert.equal((await database.getChanges({ ...options, prefixes: keys })).events[0]?.sequence, 2n);
  const longKeys = keys.map((key) => [...key, "x".repeat(100)]);
  await assert.rejects(database.watchChanges({ ...options, keys: longKeys }).next(), { reason: "invalid_request" });
});

test("an invalid filter ends only its own iterator", async () => {
  const { database } = await cluster.createDatabase();
  requireCommitted(await database.commit(new BundleBuilder().setValue(["valid"], "value")));
  const readEvent = (key: Key) => database.watchChanges({ after: 0, keys: [key] }).next();
  const [result] = await Promise.all([
    readEvent(["valid"]),
    assert.rejects(readEvent([10n ** 620n]), { reason: "invalid_request" }),
  ]);
  assert.equal(result.value?.sequence, 1n);
});
