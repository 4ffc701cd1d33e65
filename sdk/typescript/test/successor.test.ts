/** A retry does not execute in a later database of the same name. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BundleBuilder, requireCommitted } from "@kuroshio/client";

import { createRange, useCluster } from "./harness.js";

const cluster = await useCluster(["--regions=1"]);
// A deletion lasts longer than the interval in which each node obtains its first read lease.
await cluster.connectClient().deleteDatabase((await cluster.createDatabase()).database.name);

for (const [path, callCount] of [
  ["/commit", 1],
  ["/batch", 2],
] as const) {
  test(`${path}: the retry of a string id is refused after a deletion and a creation`, async () => {
    const { database, network } = await cluster.createDatabase({ attemptTimeoutMs: 60_000 });
    const client = cluster.connectClient();
    network.afterNextReply(path, async () => {
      await client.deleteDatabase(database.name);
      await client.createDatabase({ name: database.name, homeRegion: cluster.homeRegion });
      throw new TypeError("the reply is lost");
    });
    const commitIncrement = (index: number) =>
      database.commit(new BundleBuilder().addToCounter(["counter"], 1), `reward/${index}`);
    for (const outcome of await Promise.all(createRange(callCount).map(commitIncrement))) {
      assert.equal(outcome.status === "unknown" && outcome.reason, "conflict");
    }
    assert.equal(await database.getEntry(["counter"]), null);
    assert.equal(requireCommitted(await commitIncrement(0)).results[0].value, 1n);
  });
}
