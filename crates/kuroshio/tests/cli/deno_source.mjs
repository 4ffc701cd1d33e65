// `deno_source.mjs fill TARGET` writes test data into a Deno KV database.
// `deno_source.mjs enqueue TARGET` queues one message.
// `deno_source.mjs set-long-key TARGET` writes a key above the size limit.
// `deno_source.mjs compare SOURCE COPY` checks that a stock client sees the same data in both.
import assert from "node:assert/strict";

const [action, ...targets] = Deno.args;
const [source, copy] = await Promise.all(targets.map((target) => Deno.openKv(target)));
const listPairs = (kv, prefix) => Array.fromAsync(kv.list({ prefix }), ({ key, value }) => [key, value]);

if (action === "fill") {
  for (let first = 0; first < 12000; first += 500) {
    const operation = source.atomic();
    for (let index = first; index < first + 500; index++) operation.set(["player", index], { level: index });
    assert((await operation.commit()).ok);
  }
  await source.set(["types", new Uint8Array([0, 255]), 2n ** 70n, true, -1.5], new Map([[1n, new Date(5)]]));
  await source.set(["bytes"], new Uint8Array(65536).fill(1));
  await source.set(["counter"], new Deno.KvU64(2n ** 64n - 1n));
  await source.set(["session"], "open", { expireIn: 86_400_000 });
  // Many more sequence numbers than the import itself takes.
  for (let index = 0; index < 200; index++) await source.set(["log", source.commitVersionstamp()], index);
} else if (action === "enqueue") {
  await source.enqueue("reward", { delay: 3_600_000 });
} else if (action === "set-long-key") {
  await source.set(["long", "k".repeat(2034), source.commitVersionstamp()], new Uint8Array(1));
} else {
  assert.deepEqual(await listPairs(copy, []), await listPairs(source, []));
  await copy.set(["log", copy.commitVersionstamp()], "new");
  assert.equal((await listPairs(copy, ["log"])).at(-1)[1], "new");
}
source.close();
copy?.close();
