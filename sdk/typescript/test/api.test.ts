/** The data and administration calls on a real cluster. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { connect } from "node:net";
import { test } from "node:test";

import { BundleBuilder, compareKeys, generateRequestId, requireCommitted } from "@kuroshio/client";
import type { Key, KeyPart, MutationResult, Value } from "@kuroshio/client";

import { collectItems, createRange, useCluster, waitUntil } from "./harness.js";

const cluster = await useCluster(["--regions=1"]);
const { homeRegion } = cluster;

test("every type of value is read as it was written, with all 64 bits", async () => {
  const { database, otherDatabase } = await cluster.createDatabase();
  const document = {
    id: 76561198000000042n,
    list: [-(2n ** 63n), 1.5, 1e300, null],
    text: '\\",12345678901234567890]',
  };
  const bytes = Uint8Array.from(createRange(262_144));
  const values: Value[] = [2n ** 63n - 1n, -(2n ** 63n), 0n, "", "é😀\0".repeat(9000), bytes, { v8: bytes }];
  values.push({ json: document }, { json: null }, { json: 2n ** 64n - 1n });
  const bundle = new BundleBuilder<MutationResult[]>();
  values.forEach((value, index) => bundle.setValue([index], value));
  requireCommitted(await otherDatabase.commit(bundle));
  for (const reader of [database, otherDatabase]) {
    assert.deepEqual(
      (await collectItems(reader.listEntries({ prefix: [] }))).map(({ value }) => value),
      values,
    );
  }
});

test("a large integer in a document is exact in reads, transactions and the feed", async (context) => {
  // Applications define this method so that `JSON.stringify` accepts a bigint.
  Object.defineProperty(BigInt.prototype, "toJSON", { configurable: true, value: () => 0 });
  context.after(() => Reflect.deleteProperty(BigInt.prototype, "toJSON"));
  const { database, otherDatabase } = await cluster.createDatabase();
  const integers = [2n ** 53n + 1n, 10n ** 20n, 10n ** 21n, 10n ** 23n, -15n * 10n ** 100n, 2n ** 600n, 10n ** 400n];
  for (const json of [...integers, (2n ** 70n + 1n) * 10n ** 200n, 1.5e-7, Number.MAX_VALUE, ":1e+23"]) {
    const { commit } = await database.transact((transaction) => transaction.setValue(["number"], { json }));
    const { events } = await database.getChanges({ after: commit!.sequence - 1n, waitMs: 60_000 });
    assert.deepEqual(events[0]!.changes[0]!.value, { json });
    assert.deepEqual((await database.getEntry(["number"]))?.value, { json });
    for (const reader of [database, otherDatabase]) {
      assert.deepEqual((await reader.transact((transaction) => transaction.getValue(["number"]))).value, { json });
    }
  }
});

test("a setting beyond 2^53 - 1 is exact", async () => {
  const client = cluster.connectClient();
  const settings = { maxSizeBytes: 2n ** 60n + 1n, maxFeedBytes: 2n ** 53n + 1n };
  await client.createDatabase({ name: "large-quota", homeRegion, ...settings });
  const { maxSizeBytes, maxFeedBytes } = await client.describeDatabase("large-quota");
  assert.deepEqual({ maxSizeBytes, maxFeedBytes }, settings);
});

test("a pop into an existing key is rejected", async () => {
  const { database } = await cluster.createDatabase();
  await database.commit(new BundleBuilder().setValue(["mail", 1], "gift").setValue(["item", 1], "sword"));
  const outcome = await database.commit(new BundleBuilder().popEntries(["mail"], 1, { into: ["item"] }));
  assert.ok(outcome.status === "not_committed" && outcome.reason === "key_exists");
  assert.equal((await database.getEntry(["item", 1]))?.value, "sword");
});

test("compareKeys is the server's order, and every key is read as it was written", async () => {
  const { database } = await cluster.createDatabase();
  const parts: KeyPart[] = [new Uint8Array(), Uint8Array.of(0), Uint8Array.of(0, 0), Uint8Array.of(255)];
  parts.push("", "a", "a\0", "\uffff", "😀", -(2n ** 70n), -1n, 0n, 2n ** 64n);
  parts.push({ number: "NaN:fff8000000000001" }, { number: "-NaN" }, { number: "-Infinity" }, -2, -0.5);
  parts.push({ number: "-0.0" }, 0, 2 ** 53 - 1, { number: "1e300" }, { number: "Infinity" });
  parts.push({ number: "NaN:7ff0000000000001" }, { number: "NaN" }, false, true);
  const keys: Key[] = parts.flatMap((part) => [[part], ...parts.map((secondPart) => [part, secondPart])]);
  const bundle = new BundleBuilder<MutationResult[]>();
  for (const key of keys) bundle.setValue(key, "");
  requireCommitted(await database.commit(bundle));
  assert.deepEqual(
    (await database.read({ keys })).entries.map((entry) => entry?.key),
    keys,
  );
  assert.deepEqual(
    (await collectItems(database.listEntries({ prefix: [] }))).map(({ key }) => key),
    keys,
  );
  assert.deepEqual(keys.toReversed().sort(compareKeys), keys);
});

test("the builder refuses arguments that would change their meaning in JSON", () => {
  const bundle = new BundleBuilder();
  assert.throws(() => bundle.deleteKey(["player", 2 ** 53]), /key\[1\] is 9007199254740992/);
  assert.throws(() => bundle.addToCounter(["gold"], 0.5), /amount is 0.5/);
  assert.throws(() => bundle.setValue(["key"], "", { ttlMs: NaN }), /ttlMs is NaN/);
  assert.throws(() => bundle.setValue(["key"], 5 as never), /value has the type number/);
  assert.throws(() => bundle.addToCounter(["gold"], 1, { maximum: 5 } as never), /unknown field maximum/);
  assert.throws(() => bundle.setValue(["key"], { json: { scores: [1, NaN] } }), /json contains NaN/);
  assert.throws(() => bundle.setValue(["key"], { json: { items: new Map() } } as never), /contains \[object Map\]/);
});

test("each mutation returns its typed result, and each failed check its entry", async () => {
  const { database } = await cluster.createDatabase();
  const bundle = new BundleBuilder()
    .addToCounter(["counter"], 2n ** 62n, { max: 2n ** 60n + 1n, clamp: true })
    .keepMinimum(["counter"], 7)
    .keepMaximum(["counter"], 9)
    .pushValue(["queue"], "first", { ttlMs: 3_600_000 })
    .pushValue(["queue"], "second")
    .popEntries(["queue"], 1, { into: ["taken"] })
    .deleteRange({ prefix: ["queue"] });
  const { results, versionstamp, timeMs } = requireCommitted(await database.commit(bundle));
  assert.deepEqual([results[0].value, results[1].value, results[2].value], [2n ** 60n + 1n, 7n, 9n]);
  assert.deepEqual(results[5].entries, [
    { key: results[3].key, value: "first", versionstamp, expiresAtMs: timeMs + 3_600_000 },
  ]);

  const { rangeToken } = (await database.read({ ranges: [{ prefix: ["taken"], count: true }] })).ranges[0]!;
  const checks = new BundleBuilder()
    .checkRangeUnchanged(rangeToken)
    .checkAtMost(["counter"], 8)
    .checkVersionstamp(["counter"], versionstamp)
    .checkCountAtMost({ prefix: ["queue"] }, 0)
    .checkCountAtMost({ prefix: ["taken"] }, 0);
  const outcome = await database.commit(checks);
  assert.ok(outcome.status === "not_committed" && outcome.reason === "check_failed");
  const entry = { key: ["counter"], value: 9n, versionstamp };
  assert.deepEqual(outcome.failedChecks, [
    { index: 1, entry },
    { index: 4, entry: null },
  ]);
});

test("lookup and cancel return the recorded outcome, and only an invalid commit is final", async () => {
  const { database } = await cluster.createDatabase();
  const [bundle, requestId] = [new BundleBuilder().addToCounter(["gold"], 1), "quest 17/é?%#"];
  assert.equal(((await database.lookup(requestId)) as { reason: string }).reason, "not_seen");
  const commit = requireCommitted(await database.commit(bundle, requestId));
  assert.deepEqual(await database.lookup(requestId), commit);
  assert.deepEqual(await database.cancel(requestId), commit);

  const describeOutcome = (outcome: { status: string; reason?: string }) => `${outcome.status} ${outcome.reason}`;
  const cancelledId = generateRequestId();
  const outcomes = [
    await database.cancel(cancelledId),
    await database.commit(bundle, cancelledId),
    await database.commit(new BundleBuilder(), requestId),
    await database.commit(new BundleBuilder().setValue(["large"], "x".repeat(270_000))),
    await database.cancel("x".repeat(200)),
    await cluster.connectClient({ token: "wrong" }).getDatabase(database.name).commit(bundle),
    await cluster.connectClient().getDatabase("missing").commit(bundle),
  ];
  assert.deepEqual(outcomes.map(describeOutcome), [
    "not_committed cancelled",
    "not_committed cancelled",
    "unknown request_id_conflict",
    "not_committed invalid_request",
    "unknown invalid_request",
    "unknown unauthenticated",
    "unknown database_not_found",
  ]);
});

test("a generated id is a UUIDv7 with the current time", () => {
  const [startMs, requestId, endMs] = [Date.now(), generateRequestId(), Date.now()];
  assert.match(requestId, /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/);
  const timeMs = parseInt(requestId.replace("-", "").slice(0, 12), 16);
  assert.ok(startMs <= timeMs && timeMs <= endMs);
});

test("listEntries follows cursors in both directions", async () => {
  const { database, expectTrips } = await cluster.createDatabase();
  for (const offset of [0, 800, 1600]) {
    const bundle = new BundleBuilder<MutationResult[]>();
    for (const index of createRange(800)) bundle.setValue(["row", offset + index], "");
    requireCommitted(await database.commit(bundle));
  }
  const listIndexes = async (options: object) =>
    (await collectItems(database.listEntries({ prefix: ["row"] }, options))).map(({ key }) => key[1]);
  assert.deepEqual(await expectTrips(3, () => listIndexes({})), createRange(2400));
  const lastIndexes = await expectTrips(2, () => listIndexes({ reverse: true, limit: 1001 }));
  assert.deepEqual(lastIndexes, createRange(2400).reverse().slice(0, 1001));
});

test("the feed keeps 64-bit sequence numbers, filters by prefix, and ends on abort or when trimmed", async () => {
  const initialSequence = 2n ** 60n + 1n;
  const database = await cluster.connectClient().createDatabase({ name: "feed", homeRegion, initialSequence });
  await database.commit(new BundleBuilder().setValue(["a&b", 1], "x").setValue(["other"], "y"));
  await database.commit(new BundleBuilder().deleteKey(["a&b", 1]));
  const [events, controller] = [[] as unknown[], new AbortController()];
  for await (const event of database.watchChanges({
    after: initialSequence,
    prefix: ["a&b"],
    signal: controller.signal,
  })) {
    if (events.push([event.sequence, event.changes]) === 2) setTimeout(() => controller.abort(), 50);
  }
  assert.deepEqual(events, [
    [initialSequence + 1n, [{ key: ["a&b", 1], value: "x" }]],
    [initialSequence + 2n, [{ key: ["a&b", 1], value: null }]],
  ]);
  const expectedError = { reason: "feed_trimmed", oldestSequence: initialSequence + 1n };
  await assert.rejects(database.watchChanges({ after: 0 }).next(), expectedError);
});

test("reads, pages and events have the same positions, which another database refuses", async () => {
  const [{ database }, { database: foreignDatabase }] = [
    await cluster.createDatabase(),
    await cluster.createDatabase(),
  ];
  for (const target of [database, foreignDatabase]) await target.commit(new BundleBuilder().setValue(["a"], 1n));
  const { position } = await database.read({});
  const page = await database.getChanges({ after: 0 });
  assert.deepEqual([page.position, page.events[0]!.position], [position, position]);
  await database.commit(new BundleBuilder().setValue(["a"], 2n));
  assert.equal((await database.watchChanges({ after: position }).next()).value?.sequence, 2n);
  await assert.rejects(foreignDatabase.watchChanges({ after: position }).next(), { reason: "feed_trimmed" });
});

test("feed iterators share polls, and each gets its own changes", async () => {
  const { otherDatabase } = await cluster.createDatabase();
  const client = cluster.connectClient();
  const [database, controller] = [client.getDatabase(otherDatabase.name), new AbortController()];
  const abortedResult = database.watchChanges({ after: 0, prefix: ["player", 0], signal: controller.signal }).next();
  const prefixes = [...createRange(100).map((index) => ["player", index % 50]), ["player"], []];
  const iterators = prefixes.map((prefix) => database.watchChanges({ after: 0, prefix }));
  const readEvents = () => Promise.all(iterators.map(async (iterator) => (await iterator.next()).value!));
  const firstEvents = readEvents();
  await waitUntil("the iterators poll", () => client.getMetrics().callCount > 0);
  assert.equal(client.getMetrics().callCount, 1);
  controller.abort();
  assert.equal((await abortedResult).done, true);

  const bundle = new BundleBuilder().setValue(["other"], "").setValue(["player", 0], "");
  for (const index of createRange(50)) bundle.setValue(["player", index, "level"], { json: [index] });
  await otherDatabase.commit(bundle);
  await otherDatabase.commit(new BundleBuilder().deleteKey(["player", 7, "level"]));
  const changes = (await firstEvents).map((event) => event.changes);
  for (const index of createRange(100)) {
    assert.deepEqual(changes[index], [{ key: ["player", index % 50, "level"], value: { json: [index % 50] } }]);
    changes[index][0]!.value.json.push(0);
  }
  assert.deepEqual([changes[100]!.length, changes[101]!.length], [51, 52]);
  const summaries = (await readEvents()).map(({ sequence, changes }) => [sequence, changes.length]);
  assert.deepEqual(
    summaries,
    prefixes.map(([, index = 7]) => [2n, Number(index === 7)]),
  );

  const lastController = new AbortController();
  const lastResult = database.watchChanges({ after: 2, signal: lastController.signal }).next();
  lastController.abort();
  await lastResult;
  await waitUntil("the poll without iterators has ended", () => client.getMetrics().pendingCallCount === 0);
});

test("filtered iterators merge from different positions, and a stalled one misses nothing", async () => {
  const { otherDatabase } = await cluster.createDatabase();
  const client = cluster.connectClient();
  const database = client.getDatabase(otherDatabase.name);
  const writePlayer = (index: number, round: number) =>
    otherDatabase.commit(new BundleBuilder().setValue(["player", index], BigInt(round)).setValue(["other"], ""));
  const iterators: ReturnType<typeof database.watchChanges>[] = [];
  let nextEvents: ReturnType<(typeof iterators)[number]["next"]>[] = [];
  for (const index of createRange(10)) {
    iterators.push(database.watchChanges({ after: index, keys: [["player", index]], omitEmpty: true }));
    nextEvents.push(iterators[index]!.next());
    await writePlayer(99, 0);
  }
  for (const round of createRange(12)) {
    if (round === 11) await waitUntil("one poll is open", () => client.getMetrics().pendingCallCount === 1);
    for (const index of createRange(10)) await writePlayer(index, round);
    const changes = (await Promise.all(nextEvents)).map(({ value }) => value!.changes);
    assert.deepEqual(
      changes,
      changes.map((_, index) => [{ key: ["player", index], value: BigInt(round) }]),
    );
    if (round < 11) nextEvents = iterators.slice(0, 9).map((iterator) => iterator.next());
  }
  for (const round of createRange(11)) {
    assert.deepEqual((await iterators[9]!.next()).value!.changes, [{ key: ["player", 9], value: BigInt(round + 1) }]);
  }
});

test("a delayed copy of a deletion spares a later database of the name", async () => {
  let sendCopy: (() => Promise<Response>) | undefined;
  const client = cluster.connectClient({
    fetch: (url, init) => {
      if (init.method === "DELETE") sendCopy = () => fetch(url, { method: "DELETE", headers: init.headers });
      return fetch(url, init);
    },
  });
  await client.createDatabase({ name: "recreated", homeRegion });
  const oldRevision = (await client.describeDatabase("recreated")).revision;
  assert.equal(await client.deleteDatabase("recreated"), true);
  assert.equal((await sendCopy?.())?.status, 200);
  await client.createDatabase({ name: "recreated", homeRegion });
  const newRevision = (await client.describeDatabase("recreated")).revision;
  assert.ok(newRevision > oldRevision);
  assert.equal((await sendCopy?.())?.status, 409);
  await assert.rejects(client.deleteDatabase("recreated", { revision: oldRevision }), { reason: "conflict" });
  assert.equal((await client.describeDatabase("recreated")).revision, newRevision);
});

test("a delayed copy of a creation, an update or a move spares a later database of the name", async () => {
  const copies: [string, RequestInit][] = [];
  const client = cluster.connectClient({
    fetch: (url, init) => {
      if (init.method === "POST") copies.push([url, { ...init, signal: null }]);
      return fetch(url, init);
    },
  });
  const [name, otherClient] = ["reconfigured", cluster.connectClient()];
  await client.createDatabase({ name, homeRegion, maxCommitsPerS: 10 });
  await client.createDatabase({ name, homeRegion, maxCommitsPerS: 20 });
  await client.moveDatabase(name, homeRegion);
  await otherClient.deleteDatabase(name);
  await otherClient.createDatabase({ name, homeRegion, maxCommitsPerS: 30 });
  for (const [url, init] of copies) assert.equal((await fetch(url, init)).status, 409, url);
  assert.equal((await client.describeDatabase(name)).maxCommitsPerS, 30);
});

test("the retry of a creation spares a later database of the name", async () => {
  const otherClient = cluster.connectClient();
  for (const nameCount of [1, 65]) {
    const definitions = createRange(nameCount).map((index) => ({ name: `retried-${nameCount}-${index}`, homeRegion }));
    const name = `retried-${nameCount}-0`;
    let isReplyLost = false;
    const client = cluster.connectClient({
      fetch: async (url, init) => {
        const response = await fetch(url, init);
        if (init.method !== "POST" || isReplyLost) return response;
        isReplyLost = true;
        await otherClient.deleteDatabase(name);
        await otherClient.createDatabase({ name, homeRegion, maxCommitsPerS: 30 });
        throw new TypeError("the reply is lost");
      },
    });
    const creation = client.createDatabases(definitions.map((definition) => ({ ...definition, maxCommitsPerS: 10 })));
    await assert.rejects(creation, { reason: "conflict" });
    assert.equal((await client.describeDatabase(name)).maxCommitsPerS, 30);
    assert.deepEqual(await client.createDatabases(definitions), Array<boolean>(nameCount).fill(false));
  }
});

test("a refused connection causes no conflict in a long list with a deleted name", async () => {
  const definitions = createRange(65).map((index) => ({ name: `refused-${index}`, homeRegion }));
  await cluster.connectClient().createDatabase({ name: "refused-0", homeRegion });
  await cluster.connectClient().deleteDatabase("refused-0");
  let isRefused = false;
  const client = cluster.connectClient({
    fetch: async (url, init) => {
      if (init.method !== "POST" || isRefused) return await fetch(url, init);
      isRefused = true;
      // The port of an open client socket has no listener, and no other process can get it.
      const socket = connect(Number(new URL(url).port), "127.0.0.1");
      await once(socket, "connect");
      return await fetch(`http://127.0.0.1:${socket.localPort}`, init).finally(() => socket.destroy());
    },
  });
  assert.deepEqual(await client.createDatabases(definitions), Array<boolean>(65).fill(true));
});

test("databases are created, configured, listed and deleted", async () => {
  const client = cluster.connectClient();
  const names = createRange(5).map((index) => `zone-${index}`);
  await client.createDatabase({ name: "zone-1", homeRegion, maxCommitsPerS: 50 });
  const definitions = names.map((name) => ({ name, homeRegion, feedRetentionMs: 120_000 }));
  assert.deepEqual(await client.createDatabases(definitions), [true, false, true, true, true]);
  const { maxCommitsPerS, feedRetentionMs, replicas } = await client.describeDatabase("zone-1");
  assert.deepEqual([maxCommitsPerS, feedRetentionMs, replicas.length], [50, 120_000, 3]);
  assert.equal(await client.deleteDatabase("zone-4"), true);
  assert.equal(await client.deleteDatabase("never-created"), false);
  await waitUntil("the list lacks only the deleted database", async () => {
    const records = await collectItems(client.listDatabases({ after: "zone", pageSize: 3 }));
    return records.map(({ name }) => name).join() === names.slice(0, 4).join();
  });
});

test("tokens are issued, listed, rotated and revoked", async () => {
  const [client, { database }] = [cluster.connectClient(), await cluster.createDatabase()];
  const { token, ...record } = await client.createToken({ databases: [database.name], access: "read" });
  assert.deepEqual(await client.listTokens(), [record]);
  const commitWith = async (token: string) =>
    (
      (await cluster.connectClient({ token }).getDatabase(database.name).commit(new BundleBuilder())) as {
        reason?: string;
      }
    ).reason;
  assert.equal(await commitWith(token), "permission_denied");
  const rotated = await client.rotateToken(record.id);
  assert.equal(await commitWith(rotated.token), "permission_denied");
  await waitUntil("the old token is invalid", async () => (await commitWith(token)) === "unauthenticated");
  assert.deepEqual([await client.revokeToken(record.id), await client.revokeToken(record.id)], [true, false]);
  await waitUntil("the new token is invalid", async () => (await commitWith(rotated.token)) === "unauthenticated");
});

test("a token keeps its expiry in a rotation, and a time in seconds is refused", async () => {
  const [client, expiresAtMs] = [cluster.connectClient(), Date.now() + 3_600_000];
  const definition = { databases: ["expiring"], access: "read", expiresAtMs } as const;
  const { id } = await client.createToken(definition);
  assert.equal((await client.rotateToken(id)).expiresAtMs, expiresAtMs);
  await assert.rejects(client.createToken({ ...definition, expiresAtMs: Math.floor(expiresAtMs / 1000) }), /future/);
  for (const absentValue of [undefined, null]) {
    await assert.rejects(client.createToken({ ...definition, expiresAtMs: absentValue as never }), TypeError);
  }
  await client.revokeToken(id);
});

test("a re-sent copy of a token's creation issues no second token", async () => {
  const client = cluster.connectClient({
    fetch: async (url, init) => {
      if (url.endsWith("/v1/tokens")) await fetch(url, init);
      return await fetch(url, init);
    },
  });
  const { database } = await cluster.createDatabase();
  const { id, token } = await client.createToken({ databases: [database.name], access: "read" });
  const records = (await client.listTokens()).filter((record) => record.databases.includes(database.name));
  assert.equal(records.length, 1);
  assert.equal(await cluster.connectClient({ token }).getDatabase(database.name).getEntry(["key"]), null);
  assert.equal(await client.revokeToken(id), true);
});

test("a re-sent or delayed copy of a rotation leaves the returned token valid", async () => {
  const copies: [string, RequestInit][] = [];
  const client = cluster.connectClient({
    fetch: async (url, init) => {
      if (url.endsWith("/rotate") && copies.push([url, { ...init, signal: null }]) === 1) await fetch(url, init);
      return await fetch(url, init);
    },
  });
  const { database } = await cluster.createDatabase();
  const { id } = await client.createToken({ databases: [database.name], access: "read" });
  const { token } = await client.rotateToken(id);
  for (const [url, init] of copies) assert.equal((await fetch(url, init)).status, 409);
  assert.equal(await cluster.connectClient({ token }).getDatabase(database.name).getEntry(["key"]), null);
  await client.revokeToken(id);
});

test("a lookup of an id that no URL path can hold is sent as a batch", async () => {
  const { database } = await cluster.createDatabase();
  for (const requestId of [".", ".."]) {
    const outcome = await database.commit(new BundleBuilder().addToCounter(["gold"], 1), requestId);
    assert.deepEqual(await database.lookup(requestId), { ...outcome, status: "committed" });
  }
});

test("a retry after an erasure marks the erased values, which no transaction takes for absent", async () => {
  const { database, otherDatabase } = await cluster.createDatabase();
  const grant = new BundleBuilder().addToCounter(["player", "gold"], 5).pushValue(["player", "mail"], "private");
  const commit = requireCommitted(await otherDatabase.commit(grant.popEntries(["player", "mail"], 1)));
  const failingBundle = new BundleBuilder().checkVersionstamp(["player", "gold"], null);
  const rejection = await otherDatabase.commit(failingBundle, "order");
  requireCommitted(await database.eraseRange({ prefix: ["player"] }));

  const results = [{ erased: true }, commit.results[1], { entries: [], erased: true }];
  assert.deepEqual(await database.lookup(commit.requestId), { ...commit, results, erased: true });
  const failedChecks = [{ index: 0, entry: null, erased: true }];
  assert.deepEqual(await database.commit(failingBundle, "order"), { ...rejection, failedChecks, erased: true });
  const values: unknown[] = [];
  await database.transact(async (transaction) => values.push(await transaction.getValue(["player", "gold"])));
  assert.deepEqual(values, [5n]);
});
