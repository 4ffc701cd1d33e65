/** `transact` on a real cluster, with the round trips of each case. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BundleBuilder, CommitError, TooManyConflictsError } from "@kuroshio/client";
import type { Database, Key, MutationResult, Transaction, Value } from "@kuroshio/client";

import { collectItems, createRange, useCluster, waitUntil } from "./harness.js";

const cluster = await useCluster(["--regions=1"]);
const KEY = ["counter"];

async function incrementCounter(transaction: Transaction): Promise<bigint> {
  const value = (((await transaction.getValue(KEY)) ?? 0n) as bigint) + 1n;
  transaction.setValue(KEY, value);
  return value;
}

async function runFunction<T>(database: Database, run: (transaction: Transaction) => T | Promise<T>): Promise<T> {
  return (await database.transact(run)).value;
}

function setCounter(database: Database, value: Value) {
  return database.commit(new BundleBuilder().setValue(KEY, value));
}

test("a cold transaction takes 2 trips, a warm one 1, and a stale one 2", async () => {
  const { database, otherDatabase, expectTrips } = await cluster.createDatabase();
  assert.equal(await expectTrips(2, () => runFunction(database, incrementCounter)), 1n);
  assert.equal(await expectTrips(1, () => runFunction(database, incrementCounter)), 2n);
  await setCounter(otherDatabase, 10n);
  assert.equal(await expectTrips(2, () => runFunction(database, incrementCounter)), 11n);
  await expectTrips(1, () => database.transact((transaction) => transaction.addToCounter(KEY, 9)));
  assert.equal(await expectTrips(1, () => runFunction(database, incrementCounter)), 21n);
  await database.transact(async (transaction) => {
    await transaction.getValue(KEY);
    transaction.deleteRange({ prefix: [] });
  });
  assert.equal(await expectTrips(1, () => runFunction(database, incrementCounter)), 1n);
});

test("a run that writes nothing or throws is validated, in 1 trip", async () => {
  const { database, otherDatabase, expectTrips } = await cluster.createDatabase();
  const readCounter = () => database.transact((transaction) => transaction.getValue(KEY));
  assert.deepEqual(await expectTrips(1, readCounter), { value: null, commit: null });
  assert.equal((await expectTrips(1, readCounter)).value, null);
  await setCounter(otherDatabase, 1n);
  assert.equal((await expectTrips(1, readCounter)).value, 1n);

  await setCounter(otherDatabase, 2n);
  const throwCounter = async (transaction: Transaction) => {
    throw new Error(`saw ${await incrementCounter(transaction)}`);
  };
  await expectTrips(1, () => assert.rejects(database.transact(throwCounter), /saw 3/));
  assert.equal((await otherDatabase.getEntry(KEY))?.value, 2n);
});

test("a stale value that leads to an invalid read or bundle causes another run", async () => {
  const { database, otherDatabase } = await cluster.createDatabase();
  const readKeyPart = async (transaction: Transaction) => (await transaction.getValue(KEY)) as string;
  const readByPart = async (transaction: Transaction) => transaction.getValue([await readKeyPart(transaction)]);
  const writeByPart = async (transaction: Transaction) => transaction.setValue([await readKeyPart(transaction)], "");
  for (const run of [readByPart, writeByPart]) {
    await database.transact((transaction) => transaction.setValue(KEY, "x".repeat(3000)));
    await assert.rejects(database.transact<unknown>(run), /bytes/);
    await setCounter(otherDatabase, "short");
    await database.transact<unknown>(run);
  }
});

test("concurrent reads share 1 trip, and reads from different snapshots are validated", async () => {
  const { database, otherDatabase, network, expectTrips } = await cluster.createDatabase();
  const readAll = (transaction: Transaction) =>
    Promise.all(createRange(5).map((index) => transaction.getValue([index])));
  await expectTrips(1, () => database.transact(readAll));

  network.afterNextReply("/read", () =>
    otherDatabase.commit(new BundleBuilder().setValue(["a"], 1n).setValue(["b"], 1n)),
  );
  const readInTurn = async (transaction: Transaction) => [
    await transaction.getValue(["a"]),
    await transaction.getValue(["b"]),
  ];
  assert.deepEqual(await expectTrips(3, () => runFunction(database, readInTurn)), [1n, 1n]);
});

test("overlapping reads of one key return the version that is checked", async () => {
  const { database, otherDatabase, network } = await cluster.createDatabase();
  const values = await runFunction(database, async (transaction) => {
    let laterValue;
    network.afterNextReply("/read", async () => {
      await setCounter(otherDatabase, 5n);
      laterValue = await transaction.getValue(KEY);
    });
    return [await transaction.getValue(KEY), laterValue];
  });
  assert.deepEqual(values, [5n, 5n]);
});

test("the cache is bounded, private, and holds documents in the server's form", async () => {
  const { database, otherDatabase, expectTrips } = await cluster.createDatabase({ transactionCacheBytes: 5000 });
  const document = { zone: [1], area: 2n, unset: undefined };
  await database.transact((transaction) => transaction.setValue(["document"], { json: document }));
  document.zone.push(2);
  const cachedValue = await runFunction(database, (transaction) => transaction.getValue(["document"]));
  assert.equal(JSON.stringify(cachedValue), JSON.stringify((await otherDatabase.getEntry(["document"]))?.value));

  await database.transact(incrementCounter);
  await database.transact((transaction) => createRange(50).forEach((index) => transaction.setValue([index], "")));
  await expectTrips(2, () => database.transact(incrementCounter));
});

test("a run lists its own writes, as the database does after the commit", async () => {
  const { database } = await cluster.createDatabase();
  let seed = 1;
  const drawInteger = (bound: number) => (seed = (seed * 48_271) % 2_147_483_647) % bound;
  const drawKey = () => ["row", drawInteger(30)];
  for (let round = 0; round < 150; round++) {
    const [range, options] = [
      { prefix: ["row"], start: drawKey() },
      { limit: 1 + drawInteger(12), reverse: round % 2 === 0 },
    ];
    const writes = createRange(8).map(() => ({ type: drawInteger(12), key: drawKey(), end: drawKey() }));
    const view = await runFunction(database, (transaction) => {
      for (const { type, key, end } of writes) {
        if (type === 0) transaction.deleteRange({ start: key, end });
        else if (type < 3) transaction.deleteKey(key);
        else if (type < 7) transaction.addToCounter(key, type);
        else transaction.setValue(key, BigInt(round));
      }
      return transaction.listValues(range, options);
    });
    const entries = await collectItems(database.listEntries(range, options));
    assert.deepEqual(
      view,
      entries.map(({ key, value }) => ({ key, value })),
      `round ${round}`,
    );
  }
});

test("a list spans pages, and an insertion into the part that was read is a conflict", async () => {
  const { database, otherDatabase, network, expectTrips } = await cluster.createDatabase();
  // 80 values of 60 KB exceed the 4 MiB of one page.
  for (const batchIndex of createRange(5)) {
    const bundle = new BundleBuilder<MutationResult[]>();
    for (const index of createRange(16)) bundle.setValue(["large", 2 * (16 * batchIndex + index)], "x".repeat(60_000));
    await otherDatabase.commit(bundle);
  }
  await database.transact(incrementCounter);
  const listLarge = async (transaction: Transaction) => {
    await transaction.getValue(KEY);
    return (await transaction.listValues({ prefix: ["large"] }, { limit: 100 })).length;
  };
  assert.equal(await expectTrips(3, () => runFunction(database, listLarge)), 80);
  const indexes = await runFunction(database, async (transaction) => {
    for (const index of createRange(80)) transaction.setValue(["large", 2 * index + 1], "");
    return (await transaction.listValues({ prefix: ["large"] }, { limit: 200 })).map(({ key }) => key[1]);
  });
  assert.deepEqual(indexes, createRange(160));

  for (const isWriting of [true, false]) {
    network.afterNextReply("/read", () => otherDatabase.commit(new BundleBuilder().pushValue(["queue"], "")));
    const countQueue = async (transaction: Transaction) => {
      await transaction.getValue(KEY);
      if (isWriting) transaction.setValue(["marker"], "");
      return (await transaction.listValues({ prefix: ["queue"] }, { limit: 10 })).length;
    };
    assert.equal(await expectTrips(isWriting ? 4 : 3, () => runFunction(database, countQueue)), isWriting ? 1 : 2);
  }
});

test("concurrent transactions that lose replies each apply once", async () => {
  const { database } = await cluster.createDatabase();
  const values = await Promise.all(
    createRange(12).map(() => runFunction(cluster.connectLossy(database.name), incrementCounter)),
  );
  assert.deepEqual(
    values.map((value) => Number(value) - 1).sort((left, right) => left - right),
    createRange(12),
  );
});

test("conflicts end after maxTransactionRunCount runs, and other rejections at once", async () => {
  const { database, otherDatabase, expectTrips } = await cluster.createDatabase({ maxTransactionRunCount: 5 });
  const provokeConflict = async (transaction: Transaction) =>
    setCounter(otherDatabase, await incrementCounter(transaction));
  await assert.rejects(database.transact(provokeConflict), new TooManyConflictsError(5));
  await setCounter(otherDatabase, "text");
  await expectTrips(1, () =>
    assert.rejects(
      database.transact((transaction) => transaction.addToCounter(KEY, 1)),
      /type_mismatch/,
    ),
  );
});

test("an unknown outcome or a failed read ends the transaction without another run", async () => {
  const { database } = await cluster.createDatabase();
  const { token } = await cluster.connectClient().createToken({ databases: [database.name], access: "read" });
  const client = cluster.connectClient({ token });
  let runCount = 0;
  await assert.rejects(
    client.getDatabase(database.name).transact((transaction) => (runCount++, incrementCounter(transaction))),
    (error) => error instanceof CommitError && error.outcome.status === "unknown",
  );
  const ignoreFailure = (transaction: Transaction) => (runCount++, transaction.getValue(KEY).catch(() => null));
  await assert.rejects(client.getDatabase("other").transact(ignoreFailure), { name: "RequestError" });
  assert.equal(runCount, 2);
});

test("a refused commit of a stale run is repeated only if no copy of it can commit", async () => {
  for (const [reason, hasEffect, expectedValue] of [
    ["request_id_quota_exceeded", false, 7n],
    ["permission_denied", false, 7n],
    ["request_id_quota_exceeded", true, "created"],
    ["permission_denied", true, "created"],
  ] as const) {
    const refuseCommits = async (url: string, init: RequestInit) => {
      if (!url.endsWith("/commit")) return await fetch(url, init);
      if (hasEffect) await (await fetch(url, init)).text();
      return Response.json({ status: "unknown", reason, retryable: false, message: "" }, { status: 403 });
    };
    const { database, otherDatabase } = await cluster.createDatabase({ fetch: refuseCommits });
    await database.transact((transaction) => transaction.getValue(KEY));
    if (!hasEffect) await setCounter(otherDatabase, 7n);
    const readOrCreate = async (transaction: Transaction) =>
      (await transaction.getValue(KEY)) ?? (transaction.setValue(KEY, 1n), "created");
    assert.equal(await runFunction(database, readOrCreate), expectedValue);
  }
});

test("failed reads that the function has not awaited yet are no unhandled rejections", async () => {
  const readInTurn = async (transaction: Transaction) => {
    const reads = [
      transaction.getValue(KEY),
      transaction.getValues([KEY]),
      transaction.listValues({ prefix: KEY }, { limit: 1 }),
    ];
    await transaction.getValue(KEY);
    await Promise.all(reads);
  };
  await assert.rejects(cluster.connectClient().getDatabase("absent").transact(readInTurn), { name: "RequestError" });
  // The test runner reports an unhandled rejection as a failure of the running test.
  await new Promise(setImmediate);
});

test("a transaction cannot be used after its function has returned", async () => {
  const { database } = await cluster.createDatabase();
  const transaction = await runFunction(database, (transaction) => transaction);
  assert.throws(() => transaction.setValue(KEY, 1n), /after its function returned/);
});

test("a counter's bounds reject the whole transaction", async () => {
  const { database } = await cluster.createDatabase();
  await setCounter(database, 10n);
  const overdrawCounter = (transaction: Transaction) => {
    transaction.setValue(["item"], "sword");
    transaction.addToCounter(KEY, -100, { min: 0 });
    return transaction.getValue(KEY);
  };
  await assert.rejects(database.transact(overdrawCounter), { name: "CommitError", message: /out_of_bounds/ });
  assert.deepEqual(await runFunction(database, (transaction) => transaction.getValues([KEY, ["item"]])), [10n, null]);
});

test("a counter update that fails leaves the run's view unchanged", async () => {
  const { database } = await cluster.createDatabase();
  await setCounter(database, 10n);
  const values: unknown[] = [];
  const call = database.transact(async (transaction) => {
    transaction.addToCounter(KEY, -100, { min: 0 });
    transaction.addToCounter(KEY, 2n ** 63n - 1n);
    transaction.addToCounter(KEY, 1);
    transaction.addToCounter(["absent"], -1, { min: 0 });
    values.push(...(await transaction.getValues([KEY, ["absent"]])));
  });
  await assert.rejects(call, /out_of_bounds/);
  assert.deepEqual(values, [11n, null]);
});

test("a read-only token gets the result of a run that writes only on stale values", async () => {
  const { database } = await cluster.createDatabase();
  const { token } = await cluster.connectClient().createToken({ databases: [database.name], access: "read" });
  const reader = cluster.connectClient({ token }).getDatabase(database.name);
  await reader.getEntry(KEY);
  await setCounter(database, 7n);
  const readOrCreate = async (transaction: Transaction) =>
    (await transaction.getValue(KEY)) ?? transaction.setValue(KEY, 1n);
  assert.equal(await runFunction(reader, readOrCreate), 7n);
});

test("a run reads the counter that its mutations commit, in every order", async () => {
  const { database } = await cluster.createDatabase();
  const mutations: ((transaction: Transaction, key: Key) => void)[] = [
    (transaction, key) => transaction.addToCounter(key, -100, { min: 3, clamp: true }),
    (transaction, key) => transaction.addToCounter(key, 2n ** 63n - 1n, { max: 12, clamp: true }),
    (transaction, key) => transaction.addToCounter(key, 5, { min: -50, max: 50 }),
    (transaction, key) => transaction.keepMinimum(key, 7),
    (transaction, key) => transaction.keepMaximum(key, -4),
    (transaction, key) => transaction.setValue(key, -20n),
    (transaction, key) => transaction.deleteKey(key),
  ];
  const sequences = mutations.flatMap((first) => mutations.map((second) => [first, second]));
  for (const [groupIndex, lastMutation] of [...mutations, ...mutations].entries()) {
    const keys = sequences.map((_, index) => [groupIndex, index]);
    if (groupIndex < mutations.length) {
      await database.transact((transaction) => keys.forEach((key) => transaction.setValue(key, 10n)));
    }
    const [values, listedValues] = await runFunction(database, (transaction) => {
      for (const [index, sequence] of sequences.entries()) {
        for (const applyMutation of [...sequence, lastMutation]) applyMutation(transaction, keys[index]!);
      }
      return Promise.all([
        transaction.getValues(keys),
        transaction.listValues({ prefix: [groupIndex] }, { limit: 100 }),
      ]);
    });
    const { entries } = await database.read({ keys });
    assert.deepEqual(
      values,
      entries.map((entry) => entry?.value ?? null),
    );
    assert.deepEqual(
      listedValues,
      entries.flatMap((entry) => (entry ? [{ key: entry.key, value: entry.value }] : [])),
    );
    assert.deepEqual(await runFunction(database, (transaction) => transaction.getValues(keys)), values);
  }
});

test("a counter's TTL applies on creation", async () => {
  const { database } = await cluster.createDatabase();
  for (const method of ["addToCounter", "keepMinimum", "keepMaximum"] as const) {
    const { commit } = await database.transact((transaction) => transaction[method]([method], 1, { ttlMs: 3_600_000 }));
    await database.transact((transaction) => transaction[method]([method], 1, { ttlMs: 1 }));
    assert.equal((await database.getEntry([method]))?.expiresAtMs, commit!.timeMs + 3_600_000);
  }
});

test("a cached value outlives neither its TTL nor its database", async () => {
  const readCounter = (transaction: Transaction) => transaction.getValue(KEY);
  for (const [run, expectedValue] of [
    [readCounter, null],
    [incrementCounter, 1n],
  ] as const) {
    const { database, otherDatabase } = await cluster.createDatabase();
    await database.transact((transaction) => transaction.setValue(KEY, 70n));
    await cluster.connectClient().deleteDatabase(database.name);
    await cluster.connectClient().createDatabase({ name: database.name, homeRegion: cluster.homeRegion });
    await setCounter(otherDatabase, 5n);
    assert.equal(await runFunction(database, run), 5n + (expectedValue ?? 0n));

    await database.transact((transaction) => transaction.setValue(KEY, 70n, { ttlMs: 1 }));
    await waitUntil("the key has expired", async () => (await otherDatabase.getEntry(KEY)) === null);
    assert.equal(await runFunction(database, run), expectedValue);
  }
});

test("the cache holds the committed value, whatever the caller does with its objects", async () => {
  const { database } = await cluster.createDatabase();
  let accessCount = 0;
  const json = {
    get serial() {
      return ++accessCount;
    },
  };
  await database.transact((transaction) => transaction.setValue(KEY, { json }));
  const readDocument = () => runFunction(database, (transaction) => transaction.getValue(KEY));
  ((await readDocument()) as { json: { serial: number } }).json.serial = -1;
  assert.deepEqual(await readDocument(), (await database.getEntry(KEY))?.value);
});

test("a run that writes after more than 100 reads names that limit", async () => {
  const { database } = await cluster.createDatabase();
  const readAndWrite = (keyCount: number) =>
    database.transact(async (transaction) => {
      await transaction.getValues(createRange(keyCount).map((index) => [index]));
      transaction.setValue(KEY, BigInt(keyCount));
    });
  await readAndWrite(100);
  await assert.rejects(readAndWrite(101), /has 101 reads of keys and range pages, expected at most 100/);
  assert.equal((await database.getEntry(KEY))?.value, 100n);
});
