/** The choice of gateways by latency, in a real region whose network the test delays. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { BundleBuilder } from "@kuroshio/client";

import { createRange, useCluster, waitUntil } from "./harness.js";

const cluster = await useCluster(["--regions=1", "--nodes-per-region=3"]);

const FAULTS: Record<string, (url: string, response: Response) => Promise<Response>> = {
  "answers late": (_, response) => sleep(300, response),
  "states a penalty": async (url, response) =>
    url.endsWith("/healthz")
      ? new Response(await response.text(), { headers: { "kuroshio-penalty-ms": "1000" } })
      : response,
};

for (const [description, applyFault] of Object.entries(FAULTS)) {
  test(`calls avoid a gateway while it ${description}`, async () => {
    const { name } = (await cluster.createDatabase()).database;
    const slowUrl = cluster.nodes[1]!.url;
    let [isFaulty, bypassCount] = [true, 0];
    const client = cluster.connectClient({
      fetch: async (url, init) => {
        const isSlowGateway = new URL(url).origin === slowUrl;
        if (!url.endsWith("/healthz")) bypassCount = isSlowGateway ? 0 : bypassCount + 1;
        const response = await fetch(url, init);
        return isSlowGateway && isFaulty ? applyFault(url, response) : response;
      },
    });
    const readEntries = () => Promise.all(createRange(40).map((index) => client.getDatabase(name).getEntry([index])));
    await waitUntil("20 consecutive requests avoid the gateway", async () => (await readEntries(), bypassCount >= 20));
    isFaulty = false;
    await waitUntil("a request uses the gateway", async () => (await readEntries(), bypassCount === 0));
  });
}

test("the commits of a gateway that answers nothing are hedged, and apply once", async () => {
  const { name } = (await cluster.createDatabase()).database;
  const client = cluster.connectClient({
    // No call is repeated by a timeout: lone calls have no silence timeout.
    attemptTimeoutMs: 20_000,
    totalTimeoutMs: 19_000,
    fetch: async (url, init) => {
      const response = await fetch(url, init);
      if (new URL(url).origin === cluster.nodes[1]!.url) await sleep(60_000, undefined, { signal: init.signal! });
      return response;
    },
  });
  const database = client.getDatabase(name);
  const commits: Promise<{ status: string }>[] = [];
  while (client.getMetrics().retryCount === 0 || client.getMetrics().pendingCallCount > 0) {
    assert.ok(commits.length < 900, "expected all commits to end by hedges");
    commits.push(database.commit(new BundleBuilder().addToCounter(["gold"], 1)));
    await sleep(20);
  }
  assert.ok((await Promise.all(commits)).every(({ status }) => status === "committed"));
  assert.equal(Number((await database.getEntry(["gold"]))?.value), commits.length);
});
