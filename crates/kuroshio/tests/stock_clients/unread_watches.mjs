// Watches that nobody reads receive more small frames than Deno buffers. No write on their connection fails, and each
// watch still reaches the last value.
import assert from "node:assert/strict";
import process from "node:process";
import { openKv } from "./client.mjs";

const [WATCH_COUNT, WRITE_COUNT] = [200, 80];

const kv = await openKv();
await kv.delete(["score"]);
const readers = Array.from({ length: WATCH_COUNT }, () => kv.watch([["score"]], { raw: true }).getReader());
await Promise.all(readers.map((reader) => reader.read()));
async function waitForScore(reader, score) {
  while ((await reader.read()).value[0].value !== score);
}
// A write is always in flight, so a closed connection causes an unhandled rejection.
for (let index = 0; index < 8; index++) {
  void (async () => {
    for (;;) await kv.set(["other", index], 0);
  })();
}
const activeReader = readers.pop();
for (let score = 1; score <= WRITE_COUNT; score++) {
  assert.ok((await kv.set(["score"], score)).ok);
  // Each write then has a frame of its own.
  await waitForScore(activeReader, score);
}
await Promise.all(readers.map((reader) => waitForScore(reader, WRITE_COUNT)));
process.exit(0);
