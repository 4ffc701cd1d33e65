/** No attempt, repetition or cancellation, and no call of a bound handle, reaches a later database of the same name. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleepFor } from "node:timers/promises";

import {
  BundleBuilder,
  CommitError,
  generateRequestId,
  RequestError,
  requireCommitted,
  type CommitOutcome,
  type Database,
} from "@kuroshio/client";

import { collectItems, createRange, useCluster } from "./harness.js";

const cluster = await useCluster(["--regions=1"]);
const admin = cluster.connectClient();
const [firstNode, secondNode] = [cluster.nodes[0]!, cluster.nodes[1]!];

async function recreateDatabase(name: string, client = admin): Promise<void> {
  await client.deleteDatabase(name);
  await client.createDatabase({ name, homeRegion: cluster.homeRegion });
}

function commitIncrement(database: Database, index = 0) {
  return database.commit(new BundleBuilder().addToCounter(["counter"], 1), `reward/${index}`);
}

function expectConflict(outcome: CommitOutcome): void {
  assert.equal(outcome.status === "unknown" && outcome.reason, "conflict");
}

/** Returns a `fetch` that passes each attempt of a commit, and its index, to `intercept`. */
function interceptCommits(intercept: (index: number, send: () => Promise<Response>) => Promise<Response>) {
  let attemptCount = 0;
  return (url: string, init: RequestInit) =>
    url.includes("/commit") ? intercept(attemptCount++, () => fetch(url, init)) : fetch(url, init);
}

async function setClockOffset(url: string, offsetMs: number): Promise<void> {
  const headers = { authorization: `Bearer ${cluster.admin_token}` };
  const body = JSON.stringify({ clock_offset_ms: offsetMs, resets_time: true });
  assert.equal((await fetch(`${url}/v1/node/faults`, { method: "PUT", headers, body })).status, 200);
}

for (const [path, callCount] of [
  ["/commit", 1],
  ["/batch", 2],
] as const) {
  test(`${path}: an unresolved id stays bound to its deleted database`, async () => {
    const { database, network } = await cluster.createDatabase();
    network.afterNextReply(path, async () => {
      await recreateDatabase(database.name);
      throw new TypeError("the reply is lost");
    });
    (await Promise.all(createRange(callCount).map((index) => commitIncrement(database, index)))).forEach(
      expectConflict,
    );
    requireCommitted(await database.commit(new BundleBuilder(), "other"));
    expectConflict(await commitIncrement(database));
    expectConflict(await database.cancel("reward/0"));
    expectConflict(await database.lookup("reward/0"));
    assert.equal(await database.getEntry(["counter"]), null);
    const successor = database.bindIncarnation(await database.getIncarnation());
    assert.equal(requireCommitted(await commitIncrement(successor)).results[0].value, 1n);
  });
}

test("no commit, lookup or read of a bound handle reaches the successor", async () => {
  const { database } = await cluster.createDatabase();
  const bound = database.bindIncarnation(await database.getIncarnation());
  await recreateDatabase(database.name);
  requireCommitted(await commitIncrement(database));
  const keys = [["counter"]];
  const calls: (() => Promise<unknown>)[] = [
    () => bound.commit(new BundleBuilder()),
    () => commitIncrement(bound),
    () => bound.commitAndRead(new BundleBuilder(), { keys }),
    () => bound.eraseRange({ prefix: ["counter"] }),
    () => bound.cancel("reward/0"),
    () => bound.lookup("reward/0"),
    () => bound.read({ keys }),
    () => bound.read({ keys, consistency: "eventual" }),
    () => bound.getEntry(["counter"]),
    () => collectItems(bound.listEntries({ prefix: [] })),
    () => bound.transact((transaction) => transaction.getValue(["counter"])),
    () => bound.transact((transaction) => transaction.getValue(["uncached"])),
    () => bound.transact((transaction) => void transaction.setValue(["counter"], 5n)),
  ];
  const getReason = async (call: () => Promise<unknown>) => {
    const result = await call().catch((error: unknown) => (error instanceof CommitError ? error.outcome : error));
    return (result as Partial<RequestError> | null)?.reason;
  };
  const reasons = [];
  for (const call of calls) reasons.push(await getReason(call));
  // Concurrent calls take the batch route.
  reasons.push(...(await Promise.all(calls.map(getReason))));
  assert.deepEqual(reasons, Array(2 * calls.length).fill("conflict"));
});

test("a commit under a UUIDv7 that is delayed beyond a recreation does not reach the successor", async () => {
  const fetch = interceptCommits(async (index, send) => {
    if (index === 0) await sleepFor(100).then(() => recreateDatabase(database.name));
    return await send();
  });
  const { database } = await cluster.createDatabase({ fetch });
  const [bundle, requestId] = [new BundleBuilder().addToCounter(["counter"], 1), generateRequestId()];
  for (let callIndex = 0; callIndex < 2; callIndex++) {
    const outcome = await database.commit(bundle, requestId);
    assert.equal(outcome.status === "unknown" && outcome.reason, "incarnation_required");
  }
  assert.equal((await database.cancel(requestId)).status, "not_committed");
  assert.equal(await database.getEntry(["counter"]), null);
});

test("a new commit reaches the successor in one round trip, and with a slow clock in two", async (context) => {
  const trips: string[] = [];
  const recordTrip = async (url: string, init: RequestInit) => {
    const response = await fetch(url, init);
    const route = new URL(url).pathname.split("/").at(-1)!;
    // A retryable refusal is a transient state of the cluster, and no call waits for a probe.
    if (response.status !== 503 && !["healthz", "readyz"].includes(route)) trips.push(`${route} ${response.status}`);
    return response;
  };
  const { database } = await cluster.createDatabase({ fetch: recordTrip });
  await recreateDatabase(database.name);
  const listTripsOfCommit = async () => {
    trips.length = 0;
    requireCommitted(await database.commit(new BundleBuilder()));
    return trips;
  };
  assert.deepEqual(await listTripsOfCommit(), ["commit 200"]);
  const slowTimeMs = Date.now() - 600_000;
  context.mock.method(Date, "now", () => slowTimeMs);
  assert.deepEqual(await listTripsOfCommit(), ["commit 409", "commit 200"]);
});

test("a resolved id is new in each later database", async () => {
  const { database } = await cluster.createDatabase();
  for (const incarnation of [0n, 1n]) {
    assert.equal(requireCommitted(await commitIncrement(database)).results[0].value, 1n);
    assert.equal(BigInt((await admin.describeDatabase(database.name)).incarnation), incarnation);
    await recreateDatabase(database.name);
    expectConflict(await commitIncrement(database.bindIncarnation(incarnation)));
  }
});

test("a retry that is delayed in transit is refused by a gateway that has restarted", async () => {
  const fetch = interceptCommits(async (index, send) => {
    if (index === 1) {
      await recreateDatabase(database.name);
      await cluster.restartNode(secondNode);
    }
    const response = await send();
    if (index === 0) throw new TypeError("the reply is lost");
    return response;
  });
  const { database } = await cluster.createDatabase({ gatewayUrls: [secondNode.url], fetch });
  expectConflict(await commitIncrement(database));
  assert.equal(await database.getEntry(["counter"]), null);
});

test("a later call commits through a restarting gateway after a deletion by a node with a fast clock", async () => {
  const fetch = interceptCommits(async (index, send) => {
    if (index > 0) return await send();
    await cluster.restartNode(secondNode);
    throw new TypeError("the request is lost");
  });
  const { database } = await cluster.createDatabase({ gatewayUrls: [secondNode.url], fetch });
  await setClockOffset(firstNode.url, 600_000);
  await recreateDatabase(database.name, cluster.connectClient({ gatewayUrls: [firstNode.url] }));
  await setClockOffset(firstNode.url, 0);
  assert.equal(requireCommitted(await commitIncrement(database)).results[0].value, 1n);
});

test("a delayed copy of a creation does not undo a deletion", async () => {
  const copies: [string, RequestInit][] = [];
  const client = cluster.connectClient({
    fetch: (url, init) => {
      if (init.method === "POST") copies.push([url, { ...init, signal: null }]);
      return fetch(url, init);
    },
  });
  await client.createDatabase({ name: "deleted", homeRegion: cluster.homeRegion });
  await recreateDatabase("deleted", client);
  await client.deleteDatabase("deleted");
  assert.ok(copies.length >= 2);
  for (const copy of copies) assert.equal((await fetch(...copy)).status, 409);
});
