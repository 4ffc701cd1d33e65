/** The calls that a gateway refuses for lack of memory are repeated until they complete. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleepFor } from "node:timers/promises";

import { BundleBuilder } from "@kuroshio/client";

import { createRange, useCluster } from "./harness.js";

const STALL_DURATION_MS = 2000;
const cluster = await useCluster(["--regions=1", "--set=memory_mib=512"]);

async function stallDisks(durationMs: number): Promise<void> {
  const headers = { authorization: `Bearer ${cluster.admin_token}`, "content-type": "application/json" };
  const body = JSON.stringify({ fsync_stall_ms: durationMs });
  for (const { url } of cluster.nodes)
    assert.equal((await fetch(`${url}/v1/node/faults`, { method: "PUT", headers, body })).status, 200);
}

test("a burst of batches beyond the memory of a gateway, during a pause, completes whole", async () => {
  // One client would keep the burst behind its window.
  const clients = createRange(20).map(() => cluster.connectClient({ gatewayUrls: [cluster.nodes[0]!.url] }));
  const { name } = (await cluster.createDatabase()).database;
  await stallDisks(STALL_DURATION_MS);
  const outcomes = createRange(20_000).map((index) =>
    clients[index % clients.length]!.getDatabase(name).commit(new BundleBuilder().setValue(["a"], "x".repeat(800))),
  );
  await sleepFor(STALL_DURATION_MS);
  await stallDisks(0);
  assert.deepEqual(new Set((await Promise.all(outcomes)).map(({ status }) => status)), new Set(["committed"]));
  assert.ok(
    clients.some((client) => client.getMetrics().retryCount > 0),
    "the gateway refused no attempt",
  );
});
