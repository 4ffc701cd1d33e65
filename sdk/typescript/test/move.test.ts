/** A client keeps working while its database moves to another region. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BundleBuilder, requireCommitted } from "@kuroshio/client";

import { useCluster, waitUntil } from "./harness.js";

const cluster = await useCluster(["--regions=2", "--rtt-ms=20"]);

test("commits and the feed continue through a move", async () => {
  const [client, { database }] = [cluster.connectClient(), await cluster.createDatabase()];
  const [targetRegion, events] = [cluster.regions[1]!, database.watchChanges({ after: 0 })];
  let expectedValue = 0n;
  const incrementCounter = async () => {
    const commit = requireCommitted(await database.commit(new BundleBuilder().addToCounter(["counter"], 1)));
    assert.equal(commit.results[0].value, ++expectedValue);
    // The seal of the move is an event without changes.
    let changes;
    do changes = (await events.next()).value!.changes;
    while (changes.length === 0);
    assert.deepEqual(changes, [{ key: ["counter"], value: expectedValue }]);
  };
  await incrementCounter();
  await client.moveDatabase(database.name, targetRegion);
  await waitUntil("the move is done", async () => {
    await incrementCounter();
    const { homeRegion, movingTo } = await client.describeDatabase(database.name);
    return homeRegion === targetRegion && movingTo === null;
  });
  await incrementCounter();
  await assert.rejects(client.moveDatabase(database.name, "atlantis"), { reason: "invalid_request" });
});
