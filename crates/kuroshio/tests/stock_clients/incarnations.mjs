// Checks that a write under a string id reaches a later database of the name only through a URL with its incarnation.
import assert from "node:assert/strict";
import process from "node:process";
import { openKv } from "./client.mjs";

async function sendRequest(method, suffix, body) {
  const url = process.env.KV_URL.replace("/kv/", "/v1/databases/");
  const headers = { authorization: `Bearer ${process.env.DENO_KV_ACCESS_TOKEN}` };
  for (;;) {
    const response = await fetch(url + suffix, { method, headers, body: JSON.stringify(body) });
    const reply = await response.json();
    if (response.ok) return reply;
    assert.ok(reply.retryable, reply.message);
  }
}

async function recreateDatabase() {
  const { revision, home_region } = await sendRequest("GET", "");
  await sendRequest("DELETE", `?revision=${revision}`);
  await sendRequest("PUT", "", { home_region });
}

async function openCurrentIncarnation() {
  const { incarnation } = await sendRequest("GET", "/incarnation");
  return await openKv(`${process.env.KV_URL}/incarnations/${incarnation}`);
}

const commitReward = (kv) =>
  kv.atomic().check({ key: ["$request_id", "reward/1"], versionstamp: null }).sum(["gold"], 1n).commit();

const oldKv = await openCurrentIncarnation();
assert.ok((await commitReward(oldKv)).ok);
await recreateDatabase();
await assert.rejects(commitReward(oldKv), /deleted and created again/);
assert.equal((await oldKv.get(["gold"])).value, null);
assert.ok((await oldKv.set(["name"], "a")).ok);

// A client repeats its metadata exchange on its own, so another exchange must not bind it anew.
await assert.rejects(commitReward(await openKv()), /open \/kv\/[^/]+\/incarnations\/\d+ /);

const newKv = await openCurrentIncarnation();
assert.deepEqual(await commitReward(newKv), await commitReward(newKv));
assert.equal((await newKv.get(["gold"])).value.value, 1n);
assert.equal((await newKv.watch([["name"]]).getReader().read()).value[0].value, "a");
process.exit(0);
