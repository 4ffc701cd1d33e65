/** Concurrent calls of `transact` on one client, whose gateways are remote from the database's home. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";

import { BundleBuilder, CommitError } from "@kuroshio/client";
import type { ClientConfig, Key, Transaction, TransactionOutput } from "@kuroshio/client";

import { collectItems, createRange, useCluster } from "./harness.js";

const cluster = await useCluster(["--regions=2"]);
const gatewayUrls = cluster.nodes.filter(({ region }) => region !== cluster.homeRegion).map(({ url }) => url);
const KEY = ["counter"];
const CALL_COUNT = 200;

async function createRemoteDatabase(config?: Partial<ClientConfig>) {
  const fixture = await cluster.createDatabase({ gatewayUrls, maxTransactionRunCount: 1, ...config });
  const { database, otherDatabase } = fixture;
  const initialSequence = (await database.read({ keys: [KEY] })).sequence;
  return {
    ...fixture,
    /** Every bundle takes a sequence number, also a rejected one. */
    countBundles: async () => Number((await otherDatabase.read({})).sequence - initialSequence),
    readCounter: async () => Number((await otherDatabase.getEntry(KEY))?.value),
    runCalls: (run: (transaction: Transaction, index: number) => Promise<number>) =>
      Promise.allSettled(
        createRange(CALL_COUNT).map((index) => database.transact((transaction) => run(transaction, index))),
      ),
  };
}

/** Returns a `fetch`, and the length of its longest chain of requests of which each starts after the previous reply. */
function createTripCounter() {
  let maxLength = 0;
  return {
    countSequentialTrips: () => maxLength,
    fetch: async (url: string, init: RequestInit) => {
      const length = maxLength + 1;
      const response = await fetch(url, init);
      if (response.ok && /\/(read|commit|batch)$/.test(url)) maxLength = Math.max(maxLength, length);
      return response;
    },
  };
}

async function incrementKey(transaction: Transaction, key: Key = KEY): Promise<number> {
  const value = (((await transaction.getValue(key)) ?? 0n) as bigint) + 1n;
  transaction.setValue(key, value);
  return Number(value);
}

/** Asserts that the successful calls have returned each number from 1 to `count` once. */
function assertConsecutive(results: PromiseSettledResult<TransactionOutput<number>>[], count: number): void {
  const values = results.flatMap((result) => (result.status === "fulfilled" ? [result.value.value - 1] : []));
  assert.deepEqual(
    values.sort((left, right) => left - right),
    createRange(count),
  );
}

test("200 calls on one key take 2 bundles, and get their own results", async (context) => {
  const { runCalls, countBundles, readCounter } = await createRemoteDatabase();
  // A group starts no turn after 1 s, which these large writes take on a busy machine.
  const nowMs = performance.now();
  context.mock.method(performance, "now", () => nowMs);
  const results = await runCalls((transaction, index) => {
    // Without the removal of overwritten sets, these would fill 12 bundles.
    transaction.setValue(["document"], "x".repeat(60_000));
    transaction.addToCounter(["own", index], index);
    return incrementKey(transaction);
  });
  assertConsecutive(results, CALL_COUNT);
  assert.deepEqual([await readCounter(), await countBundles()], [CALL_COUNT, 2]);
  assert.deepEqual(
    results.map((result) => result.status === "fulfilled" && result.value.commit?.results),
    createRange(CALL_COUNT).map((index) => [{}, { value: BigInt(index) }, {}]),
  );
});

test("a batch ends at the limit on checks, and calls without a conflict are not combined", async () => {
  for (const [sharesCounter, expectedCount] of [
    [true, 4],
    [false, CALL_COUNT],
  ] as const) {
    const { database, runCalls, countBundles } = await createRemoteDatabase();
    await database.read({ keys: createRange(CALL_COUNT).map((index) => [index]) });
    const results = await runCalls(async (transaction, index) => {
      await incrementKey(transaction, [index]);
      transaction.addToCounter(["total"], 1);
      return sharesCounter ? incrementKey(transaction) : Number((await transaction.getValue(KEY)) ?? index + 1);
    });
    assertConsecutive(results, CALL_COUNT);
    assert.equal(await countBundles(), expectedCount);
  }
});

test("exceptions, rejections and invalid values fail no other call", async () => {
  const { runCalls, readCounter } = await createRemoteDatabase();
  const getFailure = (index: number) => (index === 2 ? /bytes/ : [/thrown/, /out_of_bounds/][(index + 5) % 10]);
  const results = await runCalls(async (transaction, index) => {
    const value = await incrementKey(transaction);
    transaction.setValue(["text"], index === 2 ? "x".repeat(300_000) : "");
    if (index % 10 === 5) throw new Error("thrown");
    if (index % 10 === 6) transaction.addToCounter(["gold", index], -1, { min: 0 });
    return value;
  });
  assertConsecutive(results, 159);
  assert.equal(await readCounter(), 159);
  results.forEach((result, index) => {
    if (result.status === "rejected") assert.match(String(result.reason), getFailure(index) ?? /^$/);
  });
});

test("a call without writes does not fail on a commit of its own client", async () => {
  const { database } = await createRemoteDatabase();
  const writer = database.transact((transaction) => incrementKey(transaction));
  const { value } = await database.transact(async (transaction) => {
    const counter = await transaction.getValue(KEY);
    await writer;
    return counter;
  });
  assert.equal(value, 1n);
});

test("an exception never follows from writes that did not commit", async () => {
  const { runCalls, otherDatabase, network, readCounter } = await createRemoteDatabase({ maxTransactionRunCount: 2 });
  network.afterNextReply("/commit", () => otherDatabase.commit(new BundleBuilder().setValue(KEY, -1000n)));
  const results = await runCalls(async (transaction) => {
    const value = await incrementKey(transaction);
    assert.ok(value <= 50);
    return value;
  });
  assert.deepEqual([results.filter(({ status }) => status === "rejected"), await readCounter()], [[], -801]);
});

test("a batch with an unknown outcome is not run again", async () => {
  let commitCount = 0;
  const hideSecondOutcome = async (url: string, init: RequestInit) => {
    const response = await fetch(url, init);
    if (!url.endsWith("/commit") || !response.ok || ++commitCount !== 2) return response;
    await response.text();
    const reply = { status: "unknown", reason: "request_id_expired", retryable: false, message: "" };
    return Response.json(reply, { status: 410 });
  };
  const { runCalls, readCounter } = await createRemoteDatabase({ fetch: hideSecondOutcome });
  const results = await runCalls((transaction) => incrementKey(transaction));
  const errors = results.flatMap((result) => (result.status === "rejected" ? [result.reason as CommitError] : []));
  assert.ok(errors.every((error) => error instanceof CommitError && error.outcome.status === "unknown"));
  assert.deepEqual([errors.length, await readCounter()], [CALL_COUNT - 1, CALL_COUNT]);
});

test("a function that stalls in its turn blocks no other call, and then applies once", async () => {
  const { database, readCounter } = await createRemoteDatabase({ maxTransactionRunCount: 2 });
  const startCall = () => database.transact((transaction) => incrementKey(transaction));
  const otherCalls = [startCall(), startCall()];
  let runCount = 0;
  const stalledCall = database.transact(async (transaction) => {
    const value = await incrementKey(transaction);
    if (++runCount === 2) await Promise.all(otherCalls);
    return value;
  });
  otherCalls.push(startCall());
  assertConsecutive(await Promise.allSettled(otherCalls), 3);
  assert.deepEqual([(await stalledCall).value, await readCounter()], [4, 4]);
});

test("a list sees the insertions and pushes of earlier calls", async () => {
  for (const [usesPush, capacity] of [
    [false, 30],
    [true, 4],
  ] as const) {
    const { fetch, countSequentialTrips } = createTripCounter();
    const { database, runCalls } = await createRemoteDatabase({ maxTransactionRunCount: 2, fetch });
    const results = await runCalls(async (transaction, index) => {
      const { length } = await transaction.listValues({ prefix: ["guild"] }, { limit: 100 });
      if (length === capacity) throw new Error("full");
      if (usesPush) transaction.pushValue(["guild"], "");
      else transaction.setValue(["guild", index], "");
      return length + 1;
    });
    assertConsecutive(results, capacity);
    assert.ok(countSequentialTrips() < 30, `${countSequentialTrips()} sequential round trips`);
    assert.ok(results.every((result) => result.status === "fulfilled" || /full/.test(String(result.reason))));
    assert.equal((await collectItems(database.listEntries({ prefix: ["guild"] }))).length, capacity);
  }
});

test("a call with dependent reads and no writes ends beside writers", async () => {
  const { database } = await createRemoteDatabase({ maxTransactionRunCount: 5 });
  let isWriting = true;
  const writers = createRange(8).map(async () => {
    while (isWriting) await database.transact((transaction) => incrementKey(transaction));
  });
  const reader = database.transact(async (transaction) => {
    const counter = ((await transaction.getValue(KEY)) ?? 0n) as bigint;
    return [await transaction.getValue(["item", counter]), await transaction.getValue(["price", counter])];
  });
  const [output] = await Promise.all([reader.finally(() => (isWriting = false)), ...writers]);
  assert.deepEqual(output, { value: [null, null], commit: null });
});

test("overlapping calls of two clients that lose replies have a serial order", async () => {
  const { database } = await cluster.createDatabase();
  const databases = createRange(2).map(() => cluster.connectLossy(database.name));
  const runCalls = async (taskIndex: number) => {
    const calls = [];
    for (const step of createRange(5)) {
      const indexes = [(taskIndex * 7 + step) % 12, (taskIndex * 7 + step + 1 + ((taskIndex * step) % 11)) % 12];
      const incrementBoth = (transaction: Transaction) =>
        Promise.all(indexes.map(async (index) => ({ index, value: await incrementKey(transaction, [index]) })));
      calls.push((await databases[taskIndex % 2]!.transact(incrementBoth)).value);
    }
    return calls;
  };
  const calls = (await Promise.all(createRange(60).map(runCalls))).flat();
  const counters = createRange(12).fill(0);
  while (calls.length > 0) {
    const nextIndex = calls.findIndex((call) => call.every(({ index, value }) => counters[index]! + 1 === value));
    assert.ok(nextIndex >= 0, `no call follows from ${counters.join()}`);
    for (const { index, value } of calls.splice(nextIndex, 1)[0]!) counters[index] = value;
  }
  const entries = await collectItems(database.listEntries({ prefix: [] }));
  assert.deepEqual(
    entries.map(({ value }) => Number(value)),
    counters,
  );
});

test("reads and commits keep the cache current", async () => {
  const { database, otherDatabase, expectTrips } = await cluster.createDatabase();
  for (const refreshCache of [
    () => database.commit(new BundleBuilder().setValue(KEY, 1n).addToCounter(KEY, 9)),
    () => database.commit(new BundleBuilder().checkAbsent(KEY)),
    () => database.commitAndRead(new BundleBuilder(), { keys: [KEY] }),
    () => database.getEntry(KEY),
    () => collectItems(database.listEntries({ prefix: [] })),
  ]) {
    await otherDatabase.commit(new BundleBuilder().setValue(KEY, 10n));
    await refreshCache();
    assert.equal((await expectTrips(1, () => database.transact((transaction) => incrementKey(transaction)))).value, 11);
  }
});

test("the cache holds the stored value of a key that a bundle sets and then changes", async () => {
  const { database, otherDatabase } = await cluster.createDatabase();
  const key = ["active", 1];
  const setDocument = () => new BundleBuilder().setValue(key, { json: { b: 1e21, c: 10n ** 30n, a: -0 } });
  for (const bundle of [
    setDocument(),
    setDocument().patchDocument(key, [{ op: "remove", path: "/a" }]),
    setDocument()
      .popEntries(["active"], 1)
      .setValue(["queued", 1], "")
      .popEntries(["queued"], 1, { into: ["active"] }),
  ]) {
    assert.equal((await database.commit(bundle as BundleBuilder<never>)).status, "committed");
    const { value } = await database.transact((transaction) => transaction.getValue(key));
    assert.equal(inspect(value), inspect((await otherDatabase.getEntry(key))?.value));
  }
});
