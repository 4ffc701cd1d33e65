/** `transact` with a stale cache, with more reads than one request holds, and with unusual documents. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BundleBuilder, requireCommitted } from "@kuroshio/client";
import type { Database, Key, KeyPart, MutationResult } from "@kuroshio/client";

import { createRange, useCluster } from "./harness.js";

const cluster = await useCluster(["--regions=1"]);

function listSlotKeys(count: number): Key[] {
  return createRange(count).map((index) => ["slot", index]);
}

async function setKeys(database: Database, keys: Key[]): Promise<void> {
  for (let start = 0; start < keys.length; start += 1000) {
    const bundle = new BundleBuilder<MutationResult[]>();
    for (const key of keys.slice(start, start + 1000)) bundle.setValue(key, 1n);
    requireCommitted(await database.commit(bundle));
  }
}

test("a chain of stale keys causes one conflict", async () => {
  const { database, otherDatabase } = await cluster.createDatabase();
  await database.transact((transaction) => transaction.getValues(listSlotKeys(30)));
  await setKeys(otherDatabase, listSlotKeys(25));
  let runCount = 0;
  const { value } = await database.transact(async (transaction) => {
    runCount++;
    let index = 0;
    while ((await transaction.getValue(["slot", index])) !== null) index++;
    transaction.setValue(["slot", index], 1n);
    return index;
  });
  assert.deepEqual([value, runCount], [25, 2]);
});

test("a run that loops on stale values is discarded", async () => {
  const { database, otherDatabase } = await cluster.createDatabase();
  await database.transact((transaction) => transaction.setValue(["follows", 1n], 2n));
  await otherDatabase.commit(new BundleBuilder().deleteKey(["follows", 1n]).setValue(["follows", 2n], 1n));
  let readCount = 0;
  const { value } = await database.transact(async (transaction) => {
    for (let player = 1n; ++readCount < 100_000;) {
      const nextPlayer = await transaction.getValue(["follows", player]);
      if (nextPlayer === null) return player;
      player = nextPlayer as bigint;
    }
    return null;
  });
  assert.ok(value === 1n && readCount < 1000, `${value} after ${readCount} reads`);
});

test("reads beyond one request are validated beside a writer of other keys", async () => {
  const { database, otherDatabase } = await cluster.createDatabase();
  const keys = listSlotKeys(2500);
  let isWriting = true;
  const writer = (async () => {
    while (isWriting) await otherDatabase.commit(new BundleBuilder().addToCounter(["other"], 1));
  })();
  try {
    for (const expectedCount of [0, 0, 1200]) {
      await setKeys(otherDatabase, listSlotKeys(expectedCount));
      const { value } = await database.transact((transaction) =>
        Promise.all(keys.map((key) => transaction.getValue(key))),
      );
      assert.equal(value.filter((element) => element !== null).length, expectedCount);
    }
  } finally {
    isWriting = false;
    await writer;
  }
});

test("a list after a range deletion reads few keys", async () => {
  const { database } = await cluster.createDatabase();
  await setKeys(database, listSlotKeys(15_000));
  for (const [reverse, start, end, expectedIndex] of [
    [false, 0, 6000, 6000],
    [true, 9000, 15_000, 8999],
  ] as const) {
    const { value } = await database.transact((transaction) => {
      transaction.deleteRange({ start: ["slot", start], end: ["slot", end] });
      return transaction.listValues({ prefix: ["slot"] }, { limit: 1, reverse });
    });
    assert.deepEqual(value, [{ key: ["slot", expectedIndex], value: 1n }]);
  }
});

test("a list continues at the first key after a deleted prefix of any type", async () => {
  const { database } = await cluster.createDatabase();
  const parts: KeyPart[] = [
    Uint8Array.of(1),
    Uint8Array.of(1, 0),
    "a",
    "a\0",
    1n,
    2n,
    1,
    1 + Number.EPSILON,
    false,
    true,
  ];
  await setKeys(
    database,
    parts.flatMap((part) => [[part], ...createRange(100).map((index) => [part, index])]),
  );
  for (const [index, part] of parts.entries()) {
    const { value } = await database.transact((transaction) => {
      transaction.deleteRange({ prefix: [part] });
      transaction.setValue([part, 80], 2n);
      return transaction.listValues({ prefix: [], start: [part] }, { limit: 3 });
    });
    const nextKeys = parts.slice(index + 1, index + 2).map((nextPart) => [nextPart]);
    assert.deepEqual(
      value.map(({ key }) => key),
      [[part], [part, 80], ...nextKeys],
    );
  }
});

test("a transaction reads every stored number as getEntry does", async () => {
  const { database } = await cluster.createDatabase();
  const document = "[12345678901234567.89, 1e2000, -1e2000, 1e200, 1e30, 12345678901234567890]";
  const body = `{"request_id": "first", "mutations": [{"op": "set", "key": ["profile"], "value": {"json": ${document}}}]}`;
  const headers = { authorization: `Bearer ${cluster.admin_token}` };
  await fetch(`${cluster.nodes[0]!.url}/v1/databases/${database.name}/commit`, { method: "POST", headers, body });
  const expected = (await database.getEntry(["profile"]))!.value;
  const { value } = await database.transact(async (transaction) => [
    await transaction.getValue(["profile"]),
    (await transaction.listValues({ prefix: [] }, { limit: 1 }))[0]!.value,
  ]);
  assert.deepEqual(value, [expected, expected]);
});

test("a list that waits for a validation does not see later writes", async () => {
  const { database } = await cluster.createDatabase();
  await setKeys(database, listSlotKeys(2));
  const { value } = await database.transact(async (transaction) => {
    for (let index = 0; index < 256; index++) await transaction.getValue(["rate"]);
    const entries = transaction.listValues({ prefix: ["slot"] }, { limit: 10 });
    transaction.deleteRange({ prefix: ["slot"] });
    return (await entries).length;
  });
  assert.equal(value, 2);
});

test("a validation in several parts notices an expiry that the feed does not show yet", async () => {
  // Both keys have the same deadline, which sequence number 2 reaches. The first read precedes the write of the last key.
  const keys = listSlotKeys(1001);
  const versionstamp = "0".repeat(20);
  const entry = { key: keys[0], value: { int: 1 }, versionstamp, expires_at_ms: 2 };
  const sequences = [0, 1, 1, 2];
  const sendRequest = (url: string, { body }: RequestInit) => {
    if (url.includes("/changes"))
      return { events: [{ sequence: 2, versionstamp, time_ms: 2, changes: [] }], next_after: 2, position: "2-2-0000" };
    const sequence = sequences.shift() ?? 2;
    const request = JSON.parse(body as string) as { keys: Key[] };
    const entries = request.keys.map((key) => (key[1] === 0 && sequence === 1 ? entry : null));
    return { sequence, time_ms: sequence, position: `${sequence}-${sequence}-0000`, entries, ranges: [] };
  };
  const client = cluster.connectClient({
    fetch: (url, init) => Promise.resolve(Response.json(sendRequest(url, init))),
  });
  const database = client.getDatabase("game");
  await database.transact((transaction) => transaction.getValue(keys[1000]!));
  const { value } = await database.transact(async (transaction) => [
    (await transaction.getValues(keys.slice(0, 1000)))[0],
    await transaction.getValue(keys[1000]!),
  ]);
  assert.deepEqual(value, [null, null]);
});

test("a validation in several parts notices a purge that the feed does not show yet", async () => {
  // Sequence number 1 writes the last key, which the cache has as absent, and sequence number 2 purges all.
  const keys = listSlotKeys(1001);
  const versionstamp = "0".repeat(20);
  const sequences = [0, 0, 1, 2];
  const sendRequest = (url: string, { body }: RequestInit) => {
    if (url.includes("/changes"))
      return { events: [{ sequence: 2, versionstamp, time_ms: 2, changes: [] }], next_after: 2, position: "2-2-0000" };
    const sequence = sequences.shift() ?? 2;
    const isPresent = (index: unknown) => (index === 0 && sequence < 2) || (index === 1000 && sequence === 1);
    const request = JSON.parse(body as string) as { keys: Key[] };
    const entries = request.keys.map((key) => (isPresent(key[1]) ? { key, value: { int: 1 }, versionstamp } : null));
    return { sequence, time_ms: sequence, position: `${sequence}-${sequence}-0000`, entries, ranges: [] };
  };
  const client = cluster.connectClient({
    fetch: (url, init) => Promise.resolve(Response.json(sendRequest(url, init))),
  });
  const database = client.getDatabase("game");
  for (const part of [keys.slice(0, 1000), keys.slice(1000)]) await database.read({ keys: part });
  const { value } = await database.transact((transaction) => transaction.getValues(keys));
  assert.deepEqual([value[0], value[1000]], [null, null]);
});

test("reads of more bytes than one result holds are divided", async () => {
  const { database, otherDatabase } = await cluster.createDatabase();
  const keys = listSlotKeys(330);
  for (let start = 0; start < keys.length; start += 3) {
    const bundle = new BundleBuilder<MutationResult[]>();
    for (const key of keys.slice(start, start + 3)) bundle.setValue(key, "x".repeat(260_000));
    requireCommitted(await otherDatabase.commit(bundle));
  }
  const { value } = await database.transact(async (transaction) => {
    const values = await Promise.all(keys.map((key) => transaction.getValue(key)));
    // After a read of another snapshot, the validation reads all values again.
    await otherDatabase.commit(new BundleBuilder().addToCounter(["other"], 1));
    return [...values, await transaction.getValue(["absent"])].filter((value) => value !== null).length;
  });
  assert.equal(value, keys.length);
});
