/** Backlogs that are no overload refuse nothing. Only the total timeout differs from the defaults, for a loaded machine. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleepFor } from "node:timers/promises";

import { BundleBuilder, Client } from "@kuroshio/client";

import { WAIT_TIMEOUT_MS } from "./dev-cluster.js";
import { createRange, useCluster } from "./harness.js";

const OUTAGE_DURATION_MS = 3000;
const cluster = await useCluster(["--regions=2", "--rtt-ms=100", "--fsync-delay-ms=8"]);
const listNodes = (regionIndex: number) =>
  cluster.nodes.filter(({ region }) => region === cluster.regions[regionIndex]);

function connectClient(regionIndex: number) {
  const gatewayUrls = listNodes(regionIndex).map(({ url }) => url);
  return new Client({ gatewayUrls, token: cluster.admin_token, totalTimeoutMs: WAIT_TIMEOUT_MS });
}

async function commitIncrement(client: Client, name: string): Promise<string> {
  const outcome = await client.getDatabase(name).commit(new BundleBuilder().addToCounter(["total"], 1));
  return outcome.status === "unknown" ? outcome.reason : outcome.status;
}

async function expectCommits(name: string, statuses: Promise<string>[]): Promise<void> {
  assert.deepEqual(new Set(await Promise.all(statuses)), new Set(["committed"]));
  assert.equal((await connectClient(0).getDatabase(name).getEntry(["total"]))?.value, BigInt(statuses.length));
}

async function sendAdminRequest(url: string, method: string, body?: unknown): Promise<unknown> {
  const headers = { authorization: `Bearer ${cluster.admin_token}`, "content-type": "application/json" };
  const response = await fetch(url, { method, headers, body: JSON.stringify(body) });
  assert.equal(response.status, 200);
  return response.json();
}

for (const [regionIndex, commitCount] of [
  [1, 20_000],
  [0, 100_000],
] as const) {
  test(`a burst of ${commitCount} commits completes whole`, async () => {
    const [client, { name }] = [connectClient(regionIndex), (await cluster.createDatabase()).database];
    const statuses = createRange(commitCount).map(() => commitIncrement(client, name));
    await expectCommits(name, statuses);
  });
}

test("a pause, a link outage and a failover refuse no commit of a fixed rate", async (context) => {
  const [clients, { name }] = [[connectClient(0), connectClient(1)], (await cluster.createDatabase()).database];
  const statuses: Promise<string>[] = [];
  const timer = setInterval(() => {
    for (const client of clients) statuses.push(...createRange(5).map(() => commitIncrement(client, name)));
  }, 10);
  context.after(() => clearInterval(timer));

  await sleepFor(OUTAGE_DURATION_MS / 3);
  for (const signal of ["SIGSTOP", "SIGCONT"]) {
    for (const { pid } of listNodes(0)) process.kill(pid, signal);
    await sleepFor(OUTAGE_DURATION_MS);
  }
  for (const blocked_peers of [listNodes(0).map(({ name }) => name), []]) {
    for (const { url } of listNodes(1)) await sendAdminRequest(`${url}/v1/node/faults`, "PUT", { blocked_peers });
    await sleepFor(OUTAGE_DURATION_MS);
  }
  await Promise.all(statuses);
  const description = await sendAdminRequest(`${listNodes(0)[0]!.url}/v1/databases/${name}`, "GET");
  process.kill(cluster.nodes.find(({ name }) => name === (description as { leader: string }).leader)!.pid, "SIGKILL");
  await sleepFor(OUTAGE_DURATION_MS);
  clearInterval(timer);
  await expectCommits(name, statuses);
});
