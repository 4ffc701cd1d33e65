/** The SDK in an ordinary process: few file descriptors, a shared `AbortSignal` and a slow clock. */

import assert from "node:assert/strict";
import { subscribe } from "node:diagnostics_channel";
import { getEventListeners } from "node:events";
import type { Socket } from "node:net";
import { test } from "node:test";

import { BundleBuilder, requireCommitted } from "@kuroshio/client";

import { collectItems, createRange, useCluster, waitUntil } from "./harness.js";

const cluster = await useCluster(["--regions=1"]);
const createDatabase = async () => (await cluster.createDatabase({ fetch: undefined })).database;

test("1,500 concurrent large calls stay within maxConnectionCount", async () => {
  const database = await createDatabase();
  let [openCount, peakCount] = [0, 0];
  subscribe("net.client.socket", (message) => {
    peakCount = Math.max(peakCount, ++openCount);
    (message as { socket: Socket }).socket.once("close", () => openCount--);
  });
  const saveAndList = async (player: number) => {
    requireCommitted(await database.commit(new BundleBuilder().setValue(["save", player, 0], "x".repeat(20_000))));
    assert.equal((await collectItems(database.listEntries({ prefix: ["save", player] }))).length, 1);
  };
  await Promise.all(createRange(1500).map(saveAndList));
  assert.ok(peakCount > 100 && peakCount <= 512, `peakCount is ${peakCount}, expected 101 to 512`);
});

test("a stalled database leaves connections to the others, and its waiting calls end without an effect", async () => {
  let stalledCount = 0;
  const sendRequest = (url: string, init: RequestInit) =>
    url.includes("/stalled/") ? new Promise<Response>(() => stalledCount++) : fetch(url, init);
  const client = cluster.connectClient({ fetch: sendRequest, maxConnectionCount: 4, totalTimeoutMs: 5000 });
  const healthy = client.getDatabase((await createDatabase()).name);
  const bundle = new BundleBuilder().setValue(["save"], "x".repeat(20_000));
  const stalledCalls = createRange(10).map(() => client.getDatabase("stalled").commit(bundle));
  (await Promise.all(createRange(4).map(() => healthy.commit(bundle)))).forEach((outcome) => requireCommitted(outcome));
  assert.equal(stalledCount, 2);
  const reasons = (await Promise.all(stalledCalls)).map((outcome) => outcome.status === "unknown" && outcome.reason);
  assert.equal(reasons.filter((reason) => reason === "overloaded").length, 10 - stalledCount);
  assert.equal(client.getMetrics().pendingCallCount, 0);
});

test("feed consumers share one listener of their signal", async () => {
  const [client, controller] = [cluster.connectClient(), new AbortController()];
  const database = client.getDatabase((await createDatabase()).name);
  const options = { after: 0, omitEmpty: true, signal: controller.signal };
  const watches = createRange(20).map(() => collectItems(database.watchChanges(options)));
  const polls = createRange(20).map(() => assert.rejects(database.getChanges({ ...options, waitMs: 60_000 })));
  await waitUntil("the polls have started", () => Promise.resolve(client.getMetrics().pendingCallCount > 20));
  assert.equal(getEventListeners(controller.signal, "abort").length, 1);
  controller.abort();
  await Promise.all([...watches, ...polls]);
  assert.equal(getEventListeners(controller.signal, "abort").length, 0);
});

test("a slow clock fails only the first commit, whose message names it", async (context) => {
  const database = await createDatabase();
  const getTrueTimeMs = Date.now;
  context.mock.method(Date, "now", () => getTrueTimeMs() - 7_200_000);
  const bundle = new BundleBuilder().addToCounter(["gold"], 1);
  const refusal = await database.commit(bundle);
  assert.ok(refusal.status === "unknown" && refusal.message.includes("clock"));
  requireCommitted(await database.commit(bundle));
});
