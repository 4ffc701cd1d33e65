// Checks that a write under a string id reaches only the database that had the name when the client opened it.
import assert from "node:assert/strict";
import process from "node:process";
import { openKv } from "./client.mjs";

async function recreateDatabase() {
  const url = process.env.KV_URL.replace("/kv/", "/v1/databases/");
  const headers = { authorization: `Bearer ${process.env.DENO_KV_ACCESS_TOKEN}` };
  const sendRequest = async (method, query, body) => {
    for (;;) {
      const response = await fetch(url + query, { method, headers, body: JSON.stringify(body) });
      const reply = await response.json();
      if (response.ok) return reply;
      assert.ok(reply.retryable, reply.message);
    }
  };
  const { revision, home_region } = await sendRequest("GET", "");
  await sendRequest("DELETE", `?revision=${revision}`);
  await sendRequest("PUT", "", { home_region });
}

const commitReward = (kv) =>
  kv.atomic().check({ key: ["$request_id", "reward/1"], versionstamp: null }).sum(["gold"], 1n).commit();

const oldKv = await openKv();
assert.ok((await commitReward(oldKv)).ok);
await recreateDatabase();
await assert.rejects(commitReward(oldKv), /deleted and created again/);
assert.equal((await oldKv.get(["gold"])).value, null);
assert.ok((await oldKv.set(["name"], "a")).ok);

const newKv = await openKv();
assert.deepEqual(await commitReward(newKv), await commitReward(newKv));
assert.equal((await newKv.get(["gold"])).value.value, 1n);
assert.equal((await newKv.watch([["name"]]).getReader().read()).value[0].value, "a");
process.exit(0);
