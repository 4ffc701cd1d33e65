/** Batches and preferred gateways in a real region that is large enough to have them. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BundleBuilder, requireCommitted } from "@kuroshio/client";

import { createRange, useCluster, waitUntil } from "./harness.js";

const cluster = await useCluster(["--regions=1", "--nodes-per-region=9"]);

for (const callCount of [1, 3]) {
  test(`requests with ${callCount} calls settle on a replica of the database`, async () => {
    const { name } = (await cluster.createDatabase()).database;
    const origins: string[] = [];
    const client = cluster.connectClient({
      fetch: (url, init) => (origins.push(new URL(url).origin), fetch(url, init)),
    });
    await waitUntil("five consecutive requests went to one gateway", async () => {
      const commits = createRange(callCount).map(() => client.getDatabase(name).commit(new BundleBuilder()));
      (await Promise.all(commits)).forEach(requireCommitted);
      return origins.length >= 5 && new Set(origins.slice(-5)).size === 1;
    });
    const gateway = cluster.nodes.find(({ url }) => url === origins.at(-1))!;
    assert.ok((await client.describeDatabase(name)).replicas.includes(gateway.name));
  });
}

test("the polls of a feed stay on one gateway", async () => {
  const { name } = (await cluster.createDatabase()).database;
  const origins: string[] = [];
  const client = cluster.connectClient({ fetch: (url, init) => (origins.push(new URL(url).origin), fetch(url, init)) });
  await waitUntil("five consecutive polls went to one gateway", async () => {
    await client.getDatabase(name).getChanges({ after: "now" });
    return origins.length >= 5 && new Set(origins.slice(-5)).size === 1;
  });
});

test("each operation has the same result in a batch as alone", async () => {
  const { name } = (await cluster.createDatabase()).database;
  const client = cluster.connectClient();
  const database = client.getDatabase(name);
  requireCommitted(await database.commit(new BundleBuilder().setValue(["a"], { json: [2n ** 64n] }), "first"));
  const operations = [
    () => database.commit(new BundleBuilder().addToCounter(["b"], 2n ** 60n + 1n), "second"),
    () => database.commit(new BundleBuilder().checkAbsent(["a"]), "third"),
    () => database.commit(new BundleBuilder(), "first"),
    () => database.commit(new BundleBuilder().deleteKey(["x".repeat(3000)]), "fourth"),
    () => database.cancel("fifth"),
    () => database.cancel(""),
    () => database.lookup("first"),
    () => database.lookup('absent/"\n'),
    () => database.getEntry(["a"]),
    () => client.getDatabase("absent").commit(new BundleBuilder(), "sixth"),
    () => client.getDatabase('invalid "name"').commit(new BundleBuilder(), "seventh"),
  ];
  const results = await Promise.all(operations.map((runOperation) => runOperation()));
  for (const [index, runOperation] of operations.entries()) assert.deepEqual(results[index], await runOperation());
});
