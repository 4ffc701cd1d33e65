/** When `transact` repeats a run, and that every call ends. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BundleBuilder, TooManyConflictsError } from "@kuroshio/client";
import type { Database, Key, Transaction } from "@kuroshio/client";

import { createRange, useCluster } from "./harness.js";

const cluster = await useCluster(["--regions=1"]);
const KEY = ["counter"];

async function incrementKey(transaction: Transaction, key: Key = KEY): Promise<bigint> {
  const value = (((await transaction.getValue(key)) ?? 0n) as bigint) + 1n;
  transaction.setValue(key, value);
  return value;
}

function startIncrement(database: Database, key?: Key) {
  return database.transact((transaction) => incrementKey(transaction, key));
}

function buildRefusal(reason: string): Response {
  return Response.json({ status: "unknown", reason, retryable: false, message: "" }, { status: 403 });
}

test("a failed check invalidates every page with its range token", async () => {
  const { database, otherDatabase } = await cluster.createDatabase();
  let runCount = 0;
  const { value } = await database.transact(async (transaction) => {
    const first = await transaction.listValues({ prefix: ["lobby"] }, { limit: 1 });
    const last = await transaction.listValues({ prefix: ["lobby"] }, { limit: 1, reverse: true });
    if (++runCount === 1) await otherDatabase.commit(new BundleBuilder().setValue(["lobby", "bob"], ""));
    if (first.length === 0) transaction.setValue(["lobby", "alice"], "");
    return [first.length, last.length];
  });
  assert.deepEqual(value, [1, 1]);
});

test("a run that loops on the writes of an earlier run of its batch is discarded", async () => {
  const { database, otherDatabase } = await cluster.createDatabase();
  await database.commit(new BundleBuilder().setValue(["follower"], 1n).deleteKey(["follows", 1n]).deleteKey(KEY));
  await otherDatabase.commit(new BundleBuilder().setValue(["follower"], 2n).setValue(["follows", 2n], 1n));
  let readCount = 0;
  const [, , { value }] = await Promise.all([
    startIncrement(database),
    database.transact(async (transaction) => {
      await incrementKey(transaction);
      const follower = (await transaction.getValue(["follower"])) as bigint;
      transaction.setValue(["follows", follower], 3n - follower);
    }),
    database.transact(async (transaction) => {
      await incrementKey(transaction);
      let player = 1n;
      for (let next; ++readCount < 100_000 && (next = await transaction.getValue(["follows", player]));) {
        player = next as bigint;
      }
      return player;
    }),
  ]);
  assert.ok(value === 1n && readCount < 1000, `${value} after ${readCount} reads`);
});

test("an invalid set fails its call although a later call overwrites it", async () => {
  const { database } = await cluster.createDatabase();
  const buildDocument = (depth: number) => ({ json: JSON.parse("[".repeat(depth) + "]".repeat(depth)) as [] });
  const maxTtlMs = 100 * 365 * 86_400_000;
  for (const [value, options, expectedStatus] of [
    [buildDocument(64), { ttlMs: maxTtlMs }, "fulfilled"],
    [buildDocument(65), {}, "rejected"],
    ["", { ttlMs: maxTtlMs + 1 }, "rejected"],
  ] as const) {
    await database.getEntry(KEY);
    const startCall = (...write: [value: Parameters<Transaction["setValue"]>[1], options?: typeof options]) =>
      database.transact(async (transaction) => {
        await transaction.getValue(KEY);
        transaction.setValue(KEY, ...write);
      });
    const results = await Promise.allSettled([startCall("first"), startCall(value, options), startCall("third")]);
    assert.deepEqual(
      results.map(({ status }) => status),
      ["fulfilled", expectedStatus, "fulfilled"],
    );
  }
});

test("the conflicts of a run whose counter update is expected to fail are counted", async () => {
  const { database, otherDatabase } = await cluster.createDatabase({ maxTransactionRunCount: 5 });
  await database.commit(new BundleBuilder().setValue(["gold"], 0n));
  let runCount = 0;
  const call = database.transact(async (transaction) => {
    await transaction.getValue(["price"]);
    transaction.addToCounter(["gold"], -1, { min: 0 });
    if (++runCount < 100) await otherDatabase.commit(new BundleBuilder().addToCounter(["price"], 1));
  });
  await assert.rejects(call, new TooManyConflictsError(5));
  assert.equal(runCount, 5);
});

test("a commit of the same client fails no call with a limit of one run", async () => {
  const listLobby = (transaction: Transaction) => transaction.listValues({ prefix: ["lobby"] }, { limit: 10 });
  const getMember = (transaction: Transaction) => transaction.getValue(["lobby", "bob"]);
  const getManyKeys = async (transaction: Transaction) => {
    for (const index of createRange(300))
      await (index === 1 ? getMember(transaction) : transaction.getValue([index % 2]));
  };
  for (const [readFirst, readLast, transactionCacheBytes] of [
    [listLobby, getMember, undefined],
    [getMember, getMember, 0],
    [getMember, getManyKeys, undefined],
  ] as const) {
    const { database } = await cluster.createDatabase({ maxTransactionRunCount: 1, transactionCacheBytes });
    let otherCall;
    await database.transact(async (transaction) => {
      await readFirst(transaction);
      await (otherCall ??= database.transact((other) => other.setValue(["lobby", "bob"], "")));
      await readLast(transaction);
      transaction.setValue(["lobby", "alice"], "");
    });
  }
});

test("a call whose every run reads another key ends beside the client's writes of that key", async () => {
  const { database } = await cluster.createDatabase({ maxTransactionRunCount: 1 });
  const otherCalls: Promise<unknown>[] = [];
  await database.transact(async (transaction) => {
    const prefix = [otherCalls.length];
    await transaction.listValues({ prefix }, { limit: 1 });
    otherCalls.push(database.transact((other) => other.pushValue(prefix, "")));
    // An exclusive turn blocks the third.
    if (otherCalls.length < 3) await otherCalls.at(-1);
    transaction.setValue(KEY, "");
  });
  assert.ok((await Promise.all(otherCalls)).length >= 3);
});

test("a call ends although each batch that it joins has a failed check of another call", async () => {
  let commitCount = 0;
  const changePrice = async (url: string, init: RequestInit) => {
    if (/"checks":\[[^\]]/.test((init.body as string) ?? "") && ++commitCount < 100 && isBuying) {
      await otherDatabase.commit(new BundleBuilder().addToCounter(["price"], 1));
      startPurchase();
    }
    return await fetch(url, init);
  };
  const { database, otherDatabase } = await cluster.createDatabase({ fetch: changePrice, maxTransactionRunCount: 2 });
  const purchases: Promise<unknown>[] = [];
  const startPurchase = () => {
    const buyItem = async (transaction: Transaction) => [
      await transaction.getValue(["price"]),
      await incrementKey(transaction),
    ];
    purchases.push(database.transact(buyItem).catch((error) => assert.ok(error instanceof TooManyConflictsError)));
  };
  let [isBuying, runCount] = [true, 0];
  await database.read({ keys: [KEY, ["price"]] });
  startPurchase();
  await database.transact(async (transaction) => {
    runCount++;
    // It reads twice, so that its first run ends after that of the purchase.
    await transaction.getValue(KEY);
    await incrementKey(transaction);
  });
  isBuying = false;
  await Promise.all(purchases);
  assert.ok(runCount <= 20, `${runCount} runs`);
});

test("a waiting call fails in an outage, without waiting for the turns of all earlier calls", async () => {
  const reply = { sequence: 0, time_ms: 0, position: "0-0-0000", entries: [null], ranges: [] };
  const replies = [Response.json(reply)];
  const answerOnce = () =>
    replies.length > 0
      ? Promise.resolve(replies.pop()!)
      : Promise.reject(new TypeError("the test refused this connection"));
  const database = cluster.connectClient({ fetch: answerOnce, totalTimeoutMs: 100 }).getDatabase("game");
  await database.getEntry(KEY);
  let runCount = 0;
  const calls = createRange(100).map((index) => {
    let isFirstRun = true;
    return database.transact(async (transaction) => {
      runCount++;
      // The first runs conflict without a request. Each later one holds its turn until its read fails.
      await (isFirstRun ? transaction.getValue(KEY) : transaction.getValue([index]));
      isFirstRun = false;
      transaction.setValue(KEY, "");
    });
  });
  const results = await Promise.allSettled(calls);
  assert.ok(results.every(({ status }) => status === "rejected"));
  assert.ok(runCount < 150, `${runCount} runs`);
});

test("a refusal of growth does not fail a deletion in the same bundle", async () => {
  for (const reason of ["disk_full", "request_id_quota_exceeded"]) {
    const refuseGrowth = (url: string, init: RequestInit) =>
      (init.body as string | undefined)?.includes('"large"') ? Promise.resolve(buildRefusal(reason)) : fetch(url, init);
    const { database, otherDatabase } = await cluster.createDatabase({ fetch: refuseGrowth });
    await database.getEntry(KEY);
    const startCall = (write: (transaction: Transaction) => void) =>
      database.transact(async (transaction) => (await transaction.getValue(KEY), write(transaction)));
    const results = await Promise.allSettled([
      startCall((transaction) => transaction.setValue(KEY, "small")),
      startCall((transaction) => transaction.deleteKey(KEY)),
      startCall((transaction) => transaction.setValue(KEY, "large")),
    ]);
    assert.deepEqual(
      [...results.map(({ status }) => status), await otherDatabase.getEntry(KEY)],
      ["fulfilled", "fulfilled", "rejected", null],
    );
  }
});
