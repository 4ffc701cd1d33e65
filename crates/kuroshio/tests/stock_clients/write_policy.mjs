// Checks that writes without a request id commit, or are refused with the cause EXPECTED_REFUSAL and have no effect.
// In both cases a write with a request id applies once, and a watch reports it.
import assert from "node:assert/strict";
import process from "node:process";
import { openKv } from "./client.mjs";

const { EXPECTED_REFUSAL, KEY_PREFIX } = process.env;
const kv = await openKv();
const key = [KEY_PREFIX, "gold"];

for (const write of [kv.atomic(), kv.atomic().set(key, "a"), kv.atomic().delete(key), kv.atomic().sum(key, 1n)]) {
  if (EXPECTED_REFUSAL) {
    const expectedTexts = [EXPECTED_REFUSAL, "$request_id", "TCP load balancer", "no_http_proxy = true"];
    await assert.rejects(write.commit(), (error) => expectedTexts.every((text) => error.message.includes(text)));
  } else {
    assert.ok((await write.commit()).ok);
  }
}

const commitSum = (requestId) =>
  kv.atomic().check({ key: ["$request_id", KEY_PREFIX + requestId], versionstamp: null }).sum(key, 100n).commit();
assert.deepEqual(await commitSum("first"), await commitSum("first"));
const expectedTotal = EXPECTED_REFUSAL ? 100n : 101n;
const changes = kv.watch([key]).getReader();
const readTotal = async () => (await changes.read()).value[0].value.value;
assert.equal(await readTotal(), expectedTotal);
await commitSum("second");
assert.equal(await readTotal(), expectedTotal + 100n);
process.exit(0);
