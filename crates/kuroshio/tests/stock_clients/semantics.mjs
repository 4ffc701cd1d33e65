// The behavior that an application sees through a stock client, and its agreement with the native API.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeno, listEntries, openKv } from "./client.mjs";

const kv = await openKv();
const root = isDeno ? "deno" : "npm";
const readValue = async (key) => (await kv.get(key)).value;

async function callNative(operation, body) {
  const response = await fetch(`${process.env.KV_URL.replace("/kv/", "/v1/databases/")}/${operation}`, {
    method: "POST",
    headers: { authorization: `Bearer ${process.env.DENO_KV_ACCESS_TOKEN}` },
    body: typeof body === "string" ? body : JSON.stringify(body),
  });
  assert.equal(response.status, 200);
  return response.json();
}

const cases = {
  async values(prefix) {
    const values = [{ date: new Date(5), map: new Map([[1, 2n]]) }, "é", 1.5, null, new Uint8Array([0, 255])];
    for (const [index, value] of values.entries()) {
      const { versionstamp } = await kv.set([...prefix, index], value);
      const entry = await kv.get([...prefix, index]);
      assert.equal(entry.versionstamp, versionstamp);
      assert.deepEqual(value instanceof Uint8Array ? new Uint8Array(entry.value) : entry.value, value);
    }
    await kv.delete([...prefix, 0]);
    const entries = await kv.getMany([[...prefix, 1], [...prefix, 0], [...prefix, 2]], { consistency: "strong" });
    assert.deepEqual(entries.map((entry) => entry.value), ["é", null, 1.5]);
    assert.equal((await kv.get([...prefix, "absent"], { consistency: "eventual" })).versionstamp, null);
    // The Deno run comes first, so npm's client reads what Deno serialized.
    assert.equal(await readValue(["deno", "values", 1]), "é");
  },

  async lists(prefix) {
    for (let start = 0; start < 1200; start += 400) {
      const write = kv.atomic();
      for (let index = start; index < start + 400; index++) write.set([...prefix, index], index);
      await write.commit();
    }
    const listValues = async (...parameters) => (await listEntries(kv, ...parameters)).map((entry) => entry.value);
    assert.deepEqual(await listValues({ prefix }, { batchSize: 500 }), [...Array(1200).keys()]);
    assert.deepEqual(await listValues({ prefix }, { reverse: true, limit: 2 }), [1199, 1198]);
    assert.deepEqual(await listValues({ start: [...prefix, 7], end: [...prefix, 9] }), [7, 8]);
  },

  async listsLargerThanOneNativePage(prefix) {
    await Promise.all([...Array(90).keys()].map((index) => kv.set([...prefix, index], new Uint8Array(60000))));
    assert.equal((await listEntries(kv, { prefix }, { batchSize: 100 })).length, 90);
  },

  async checks(key) {
    const first = await kv.atomic().check({ key, versionstamp: null }).set(key, 1).commit();
    assert.equal((await kv.atomic().check({ key, versionstamp: null }).set(key, 2).commit()).ok, false);
    const second = await kv.atomic().check({ key, versionstamp: first.versionstamp }).set(key, 3).commit();
    assert.ok(second.versionstamp > first.versionstamp);
    assert.ok((await kv.atomic().commit()).versionstamp > second.versionstamp);
    assert.equal(await readValue(key), 3);
  },

  async counters(key) {
    await kv.atomic().sum(key, 100n).sum(key, 2n ** 64n - 101n).commit();
    assert.equal((await readValue(key)).value, 2n ** 64n - 1n);
    assert.deepEqual((await callNative("read", { keys: [key] })).entries[0].value, { int: -1 });
    await kv.atomic().min(key, 7n).max(key, 5n).commit();
    assert.equal((await readValue(key)).value, 7n);
  },

  async typeErrorCancelsTheWholeWrite(prefix) {
    await kv.set([...prefix, "text"], "x");
    await assert.rejects(kv.atomic().set([...prefix, "other"], 1).sum([...prefix, "text"], 1n).commit());
    assert.equal(await readValue([...prefix, "other"]), null);
  },

  async expiry(key) {
    const expiresAfterMs = Date.now() + 300;
    await kv.set(key, 1, { expireIn: 300 });
    while ((await readValue(key)) !== null) await sleep(20);
    assert.ok(Date.now() >= expiresAfterMs);
  },

  async watch(prefix) {
    const [first, second] = [[...prefix, 1], [...prefix, 2]];
    await kv.set(first, "a");
    const reader = kv.watch([first, second]).getReader();
    const readValues = async () => (await reader.read()).value.map((entry) => entry.value);
    assert.deepEqual(await readValues(), ["a", null]);
    await kv.atomic().delete(second).set([...prefix, 3], "unwatched").commit();
    const { versionstamp } = await kv.atomic().delete(first).set(second, "b").commit();
    const entries = (await reader.read()).value;
    assert.deepEqual(entries.map((entry) => [entry.value, entry.versionstamp]), [[null, null], ["b", versionstamp]]);
    await kv.set(second, "c", { expireIn: 1 });
    // The frame with "c" may be merged with that of its expiry.
    while ((await readValues())[1] !== null);
    await reader.cancel();
  },

  async watchFramesAreSnapshotsDuringWrites(prefix) {
    // The node caches the smaller value, and reads the larger one again for each frame.
    for (const length of [1, 60_000]) {
      const keys = ["constant", "first", "second"].map((name) => [...prefix, length, name]);
      const addToBoth = () => kv.atomic().sum(keys[1], 1n).sum(keys[2], 1n).commit();
      await Promise.all([kv.set(keys[0], "x".repeat(length)), addToBoth()]);
      const reader = kv.watch(keys, { raw: true }).getReader();
      const writers = Array.from({ length: 8 }, async () => {
        for (let index = 0; index < 25; index++) await addToBoth();
      });
      for (let total = 0n; total < 201n;) {
        const [constant, first, second] = (await reader.read()).value.map((entry) => entry.value);
        assert.deepEqual([constant?.length, second], [length, first]);
        assert.ok(first.value > total, `the total ${first.value} follows ${total}`);
        total = first.value;
      }
      await Promise.all([...writers, reader.cancel()]);
    }
  },

  async counterUpdatesRemoveTheExpiry(key) {
    for (const operation of ["sum", "min", "max"]) {
      await kv.atomic().sum(key, 0n).commit();
      await kv.set(key, await readValue(key), { expireIn: 86_400_000 });
      await kv.atomic()[operation](key, 100n).commit();
      assert.equal((await callNative("read", { keys: [key] })).entries[0].expires_at_ms, undefined);
    }
  },

  async largeIntegers(prefix) {
    const numbers = [2 ** 53 - 1, 2n ** 53n, 76561198000000042n, -(2n ** 63n) + 1n, 2n ** 64n - 1n, 1e300];
    const mutation = `{"op":"set","key":${JSON.stringify(prefix)},"value":{"json":[${numbers}]}}`;
    await callNative("commit", `{"request_id":"${randomUUID()}","mutations":[${mutation}]}`);
    assert.deepEqual(await readValue(prefix), numbers);
  },

  async patchedDocument(key) {
    const mutations = [
      { op: "set", key, value: { json: { gold: 1 } } },
      { op: "patch", key, patch: [{ op: "increment", path: "/gold", amount: 0.5 }] },
    ];
    await callNative("commit", { request_id: randomUUID(), mutations });
    assert.deepEqual(await readValue(key), { gold: 1.5 });
  },

  async nativeValues(prefix) {
    const document = '{"a":[1,-2.5,1e400,4294967296,null,true,{}],"7":"é😀","__proto__":{"x":[]},"":""}';
    const mutations = [`{"json":${document}}`, '{"string":"é😀"}', '{"int":5}'].map(
      (value, index) => `{"op":"set","key":${JSON.stringify([...prefix, index])},"value":${value}}`,
    );
    await callNative("commit", `{"request_id":"${randomUUID()}","mutations":[${mutations}]}`);
    assert.deepEqual(await readValue([...prefix, 0]), JSON.parse(document));
    assert.equal(await readValue([...prefix, 1]), "é😀");
    assert.equal((await readValue([...prefix, 2])).value, 5n);

    await kv.set([...prefix, "parts", new Uint8Array([0, 1]), -(2n ** 70n), -1.5, true, "a\0b"], new Uint8Array([1]));
    const [entry] = (await callNative("read", { ranges: [{ prefix: [...prefix, "parts"] }] })).ranges[0].entries;
    assert.deepEqual(entry.key.slice(3), [{ bytes: "AAE=" }, { bigint: `${-(2n ** 70n)}` }, -1.5, true, "a\0b"]);
    assert.deepEqual(entry.value, { bytes: "AQ==" });
  },

  async requestIds(key) {
    const check = { key: ["$request_id", randomUUID()], versionstamp: null };
    const commitSum = () => kv.atomic().check(check).sum(key, 100n).commit();
    assert.deepEqual(await commitSum(), await commitSum());
    assert.equal((await readValue(key)).value, 100n);
  },

  async refusals() {
    await assert.rejects(async () => kv.enqueue("message"), /enqueue/i);
    await assert.rejects(async () => (await openKv(`${process.env.KV_URL}-absent`)).get(["a"]), /does not exist/);
  },
};

// npm's client has neither feature.
const denoCases = {
  async versionstampedKeys(prefix) {
    const { versionstamp } = await kv.set([...prefix, kv.commitVersionstamp()], 1);
    assert.equal(await readValue([...prefix, versionstamp]), 1);
  },

  async numberAndBigintSums(prefix) {
    const [number, bigint, counter] = ["number", "bigint", "counter"].map((name) => [...prefix, name]);
    const sum = (key, value) => ({ type: "sum", key, value });
    const commitSums = () => kv.atomic().sum(counter, 1n).mutate(sum(number, 0.5), sum(bigint, -(2n ** 70n)), sum(counter, 2n)).commit();
    assert.ok((await Promise.all(Array.from({ length: 20 }, commitSums))).every((result) => result.ok));
    assert.deepEqual(await Promise.all([number, bigint, counter].map(readValue)), [10, -20n * 2n ** 70n, new Deno.KvU64(60n)]);
    // A failed check takes precedence over a type error, and neither has an effect.
    assert.equal((await kv.atomic().check({ key: number, versionstamp: null }).mutate(sum(number, 1n)).commit()).ok, false);
    await assert.rejects(kv.atomic().delete(bigint).mutate(sum(number, 1n)).commit());
    assert.deepEqual(await Promise.all([number, bigint].map(readValue)), [10, -20n * 2n ** 70n]);
  },
};

for (const [name, runCase] of Object.entries({ ...cases, ...(isDeno ? denoCases : {}) })) {
  console.log(`${root}: ${name}`);
  await runCase([root, name]);
}
process.exit(0);
