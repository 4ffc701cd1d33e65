/** Real gateways are paused and killed while commits and feed polls are in flight. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BundleBuilder, requireCommitted } from "@kuroshio/client";

import { createRange, useCluster, waitUntil } from "./harness.js";

const cluster = await useCluster(["--regions=3", "--rtt-ms=20"]);

for (const [senderName, sender, regionIndex] of [
  ["node:http", undefined, 1],
  ["fetch", fetch, 2],
] as const) {
  // The database's home is another region, so the faults affect only the client's gateways.
  test(`${senderName}: commits and the feed survive paused and killed gateways`, async (context) => {
    const gateways = cluster.nodes.filter(({ region }) => region === cluster.regions[regionIndex]);
    const client = cluster.connectClient({
      gatewayUrls: gateways.map(({ url }) => url),
      attemptTimeoutMs: 500,
      fetch: sender,
    });
    const database = client.getDatabase((await cluster.createDatabase()).database.name);
    const [returnedValues, feedValues, controller] = [[] as bigint[], [] as unknown[], new AbortController()];
    let isStopped = false;
    context.after(() => {
      isStopped = true;
      controller.abort();
      for (const { pid } of gateways.slice(1)) process.kill(pid, "SIGCONT");
    });

    const watching = (async () => {
      for await (const { changes } of database.watchChanges({ after: 0, signal: controller.signal })) {
        feedValues.push(...changes.map(({ value }) => value));
      }
    })();
    const writers = createRange(16).map(async () => {
      while (!isStopped) {
        const commit = requireCommitted(await database.commit(new BundleBuilder().addToCounter(["counter"], 1)));
        returnedValues.push(commit.results[0].value);
      }
    });
    const waitForCommits = () => {
      const expectedCount = returnedValues.length + 200;
      return waitUntil("200 more bundles have committed", () => returnedValues.length >= expectedCount);
    };
    // After the last step, only the gateway that was paused first can answer.
    for (const [index, signal] of [
      [2, "SIGSTOP"],
      [2, "SIGCONT"],
      [0, "SIGKILL"],
      [1, "SIGSTOP"],
    ] as const) {
      await waitForCommits();
      process.kill(gateways[index]!.pid, signal);
    }
    await waitForCommits();
    isStopped = true;
    await Promise.all(writers);

    const expectedValues = createRange(returnedValues.length).map((index) => BigInt(index + 1));
    assert.deepEqual(
      returnedValues.sort((left, right) => Number(left - right)),
      expectedValues,
    );
    assert.equal((await database.getEntry(["counter"]))?.value, expectedValues.at(-1));
    await waitUntil("the feed has caught up", () => feedValues.length >= expectedValues.length);
    controller.abort();
    await watching;
    assert.deepEqual(feedValues, expectedValues);
    assert.ok(client.getMetrics().retryCount > 0);
  });
}
