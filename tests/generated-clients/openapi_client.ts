/** Commits, fails a check, reads and polls the feed with the client of OpenAPI Generator's `typescript-fetch`. */

import assert from "node:assert/strict";
import { Configuration, DefaultApi, type Check, type Mutation } from "./openapi";

async function runClient(address: string, accessToken: string, name: string): Promise<void> {
  const client = new DefaultApi(new Configuration({ basePath: `http://${address}`, accessToken }));
  const commitBundle = (requestId: string, checks: Check[], mutations: Mutation[] = []) =>
    client.commitBundle({ name, bundle: { requestId, checks, mutations } });
  const key = ["gold", 16_777_217];
  const mutations: Mutation[] = [
    { op: "add", key, amount: 2 ** 40, max: 2 ** 35, clamp: true },
    { op: "set", key: ["save"], value: { json: { level: 1 } } },
    { op: "patch", key: ["save"], patch: [{ op: "increment", path: "/level", amount: 2 }] },
    { op: "set_score", prefix: ["board"], member: "a", score: 7 },
  ];
  const outcome = await commitBundle("first", [{ key, versionstamp: null }], mutations);
  assert.ok(outcome.status === "committed");
  assert.equal(outcome.results[0].value?._int, 2 ** 35);

  // A generated serializer that takes one variant for another drops the condition.
  const checks: Check[] = [
    { key, versionstamp: null },
    { key, equals: { _int: 1 } },
    { key, atMost: 1 },
    { key, atLeast: 0, atMost: 1 },
    { range: { prefix: ["gold"] }, countAtMost: 0 },
  ];
  const rejection = await commitBundle("second", checks);
  assert.ok(rejection.status === "not_committed");
  assert.equal(rejection.failedChecks.length, checks.length);

  const readRequest = { keys: [["save"], ["absent"]], ranges: [{ prefix: ["gold"], limit: 5 }] };
  const { entries, ranges } = await client.readEntries({ name, readRequest });
  assert.deepEqual([entries[0]?.value.json, entries[1]], [{ level: 3 }, null]);
  assert.ok("entries" in ranges[0]);
  assert.deepEqual(ranges[0].entries[0].key, key);

  const { events } = await client.getChanges({ name, after: "0", prefix: '["gold"]', omitEmpty: true });
  assert.deepEqual(events[0].changes[0].key, key);
}

void runClient(process.argv[2], process.argv[3], process.argv[4]);
