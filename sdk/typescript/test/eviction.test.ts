/** The bounded tables of a client stay safe when they are full. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleepFor } from "node:timers/promises";

import { BindingTable } from "../src/binding.js";
import { SequenceTable } from "../src/sequence-table.js";

test("a full table binds no unresolved id to a later incarnation", async () => {
  let incarnation = 3n;
  const table = new BindingTable(() => Promise.resolve(incarnation));
  const lostReply = new Error("the reply is lost");
  const sendUnresolved = async (name: string, requestId: string) => {
    let sentIncarnation;
    const send = (bound: bigint | undefined) => {
      sentIncarnation = bound;
      return Promise.reject(lostReply);
    };
    await table.sendBoundCall(name, requestId, send).catch(() => undefined);
    return sentIncarnation;
  };
  await sendUnresolved("small", "0");
  for (let index = 0; index <= 200_000; index++) await sendUnresolved("large", String(index));
  incarnation = 4n;
  // The cached incarnations expire.
  await sleepFor(1100);
  const calls = [sendUnresolved("large", "0"), sendUnresolved("small", "0"), sendUnresolved("small", "1")];
  assert.deepEqual(await Promise.all(calls), [3n, 3n, 4n]);
});

test("an eventual read of a database whose sequence number was evicted is strong", () => {
  const [table, strongSequence] = [new SequenceTable(), 2n ** 64n - 1n];
  for (let index = 0; index < 200_000; index++) table.recordSequence(String(index), 8n);
  // The outcome of a lookup can be older than the evicted number.
  table.recordSequence("0", 2n);
  assert.equal(table.getSequence("0"), strongSequence);
  table.recordSequence("0", 8n, strongSequence);
  assert.deepEqual([table.getSequence("0"), table.getSequence("199999")], [8n, 8n]);
});
