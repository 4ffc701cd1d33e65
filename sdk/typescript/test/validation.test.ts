/** Calls that a type checker would refuse, as plain JavaScript makes them. None may send a request. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";

import { BundleBuilder, cel, Client, compareKeys, requireCommitted } from "@kuroshio/client";

type InvalidCall = [method: string, args: unknown[], expectedMessage: RegExp];
/** Makes one call on a new object of a public class. */
type Caller = (method: string, args: unknown[]) => Promise<unknown>;

const KEY = ["key"];
const RANGE = { prefix: KEY };
const CONFIG = { gatewayUrls: ["http://127.0.0.1:4500"], token: "test-token" };

let requestCount = 0;
const client = new Client({
  ...CONFIG,
  fetch: () => {
    requestCount++;
    return Promise.resolve(new Response("", { status: 400 }));
  },
});
const database = client.getDatabase("game");

async function callMethod(target: object, method: string, args: unknown[]): Promise<unknown> {
  const result = Reflect.apply(Reflect.get(target, method) as () => unknown, target, args) as unknown;
  return await (Symbol.asyncIterator in Object(result) ? (result as AsyncGenerator).next() : result);
}

const callBuilder: Caller = async (method, args) => {
  const bundle = new BundleBuilder();
  try {
    return await callMethod(bundle, method, args);
  } catch (error) {
    assert.equal(bundle.formatRequest("id"), new BundleBuilder().formatRequest("id"));
    throw error;
  }
};
const callTransaction: Caller = (method, args) =>
  database.transact((transaction) => callMethod(transaction, method, args));
const callDatabase: Caller = (method, args) => callMethod(database, method, args);
const callClient: Caller = (method, args) => callMethod(client, method, args);

function isArgumentError(error: unknown): error is Error {
  return error instanceof TypeError || error instanceof RangeError;
}

async function expectRefusals(makeCall: Caller, calls: InvalidCall[]): Promise<void> {
  for (const [method, args, expectedMessage] of calls) {
    const description = `${method} with ${inspect(args, { depth: 4 })}`;
    const initialCount = requestCount;
    await assert.rejects(
      makeCall(method, args),
      (error) => {
        assert.ok(isArgumentError(error), `${description} threw ${String(error)}`);
        assert.match(error.message, expectedMessage);
        return true;
      },
      description,
    );
    assert.equal(requestCount, initialCount, description);
  }
}

/** Checks that each method accepts `validArguments`, and refuses one more, or one of another type at any index. */
async function expectStrictArguments(makeCall: Caller, validArguments: Record<string, unknown[]>): Promise<void> {
  for (const [method, args] of Object.entries(validArguments)) {
    await makeCall(method, args).catch((error) => assert.ok(!isArgumentError(error), `${method}: ${error}`));
    await expectRefusals(makeCall, [
      [method, [...args, {}], new RegExp(`argument count of ${method} is ${args.length + 1}`)],
      ...[NaN, true, new Map(), Promise.resolve()].flatMap((argument) =>
        args.flatMap((valid, index): InvalidCall[] =>
          valid === argument ? [] : [[method, args.with(index, argument), /, expected /]],
        ),
      ),
    ]);
  }
}

function listMethods(target: object): string[] {
  return Object.getOwnPropertyNames(Object.getPrototypeOf(target))
    .filter((name) => name !== "constructor")
    .sort();
}

const MUTATION_ARGUMENTS = {
  setValue: [KEY, "", { ttlMs: 1 }],
  deleteKey: [KEY],
  deleteRange: [RANGE],
  addToCounter: [KEY, 1, { min: 0, max: 1n, clamp: true, ttlMs: 1 }],
  keepMinimum: [KEY, 1, { ttlMs: 1 }],
  keepMaximum: [KEY, 1, { ttlMs: 1 }],
  pushValue: [KEY, "", { ttlMs: 1 }],
};

test("every method refuses a surplus argument and an argument of another type", async () => {
  const builderArguments = {
    ...MUTATION_ARGUMENTS,
    deleteKey: [KEY, { if: cel`true`, keySuffix: cel`[1]` }],
    deleteRange: [RANGE, { if: cel`true` }],
    bindRow: ["row", KEY],
    bindParameter: ["parameter", true],
    defineVariable: ["variable", cel`1`],
    checkExpression: [cel`true`],
    returnValue: [{ int: cel`1` }, { if: cel`true` }],
    checkVersionstamp: [KEY, null],
    checkAbsent: [KEY],
    checkEquals: [KEY, ""],
    checkAtLeast: [KEY, 1],
    checkAtMost: [KEY, 1],
    checkRangeUnchanged: ["AQ"],
    checkCountAtMost: [RANGE, 0],
    popEntries: [KEY, 1, { minCount: 0, into: KEY }],
    purgeRange: [RANGE],
    eraseRange: [RANGE],
    claimEntries: [KEY, 1, { leaseMs: 1, minCount: 0 }],
    acknowledgeEntry: [{ key: KEY, versionstamp: "0".repeat(20) }],
    patchDocument: [
      KEY,
      [
        { op: "increment", path: "/gold", amount: 1n, min: 0, max: 2.5 },
        { op: "move", from: "", path: "" },
      ],
      {},
    ],
    setScore: [KEY, true, 1, { mode: "max" }],
    removeScore: [KEY, true, {}],
    formatRequest: ["id"],
  };
  const databaseArguments = {
    commit: [new BundleBuilder(), "id"],
    commitAndRead: [
      new BundleBuilder(),
      {
        ranks: [
          { prefix: KEY, member: 1n, around: 0 },
          { prefix: KEY, startRank: 1, limit: 1 },
        ],
      },
      "id",
    ],
    claimWhenDue: [KEY, 1, { leaseMs: 1 }],
    cancel: ["id"],
    eraseRange: [RANGE, "id"],
    lookup: ["id"],
    getIncarnation: [],
    bindIncarnation: [1],
    read: [{ keys: [KEY], ranges: [{ ...RANGE, limit: 1, reverse: true, cursor: null, count: true }] }],
    getEntry: [KEY, "eventual"],
    listEntries: [RANGE, { limit: Infinity, reverse: undefined, consistency: "strong" }],
    getChanges: [{ after: 0, prefix: KEY, limit: 1, waitMs: 0, signal: undefined }],
    watchChanges: [{ after: "now", prefix: KEY, signal: new AbortController().signal }],
    transact: [() => 1],
  };
  const definition = { name: "game", homeRegion: "japan", maxCommitsPerS: null };
  const clientArguments = {
    getDatabase: ["game"],
    getMetrics: [],
    createDatabase: [definition],
    createDatabases: [[definition]],
    describeDatabase: ["game"],
    listDatabases: [{ after: "game", pageSize: 1 }],
    moveDatabase: ["game", "japan", "zone"],
    deleteDatabase: ["game", { revision: 1 }],
    createToken: [{ databases: ["game"], access: "read", description: "" }],
    listTokens: [],
    rotateToken: ["id"],
    revokeToken: ["id"],
    confirmTokens: [],
  };
  for (const [target, makeCall, validArguments] of [
    [new BundleBuilder(), callBuilder, builderArguments],
    [database, callDatabase, databaseArguments],
    [client, callClient, clientArguments],
  ] as const) {
    assert.deepEqual(Object.keys(validArguments).sort(), listMethods(target));
    await expectStrictArguments(makeCall, validArguments);
  }
  const readArguments = { getValue: [KEY], getValues: [[KEY]], listValues: [RANGE, { limit: 1, reverse: true }] };
  await expectStrictArguments(callTransaction, { ...MUTATION_ARGUMENTS, ...readArguments });
});

test("a range is never widened", async () => {
  const invalidRanges: [object, RegExp][] = [
    [{ ...RANGE, ned: KEY }, /unknown field ned/],
    [Object.create({ ...RANGE, ned: KEY }) as object, /unknown field ned/],
    [{ ...RANGE, end: null }, /\.end is null/],
    [{ ...RANGE, end: undefined }, /\.end is undefined/],
    [{ ...RANGE, start: 0 }, /\.start is 0/],
    [{ ...RANGE, start: ["key", undefined] }, /\.start\[1\] is undefined/],
    [{ prefix: null, start: KEY, end: KEY }, /\.prefix is null/],
    [{ prefix: "key" }, /\.prefix is "key"/],
    [{ start: KEY }, /lacks end/],
    [{}, /expected prefix, or both/],
    [KEY, /expected an object/],
  ];
  for (const [range, message] of invalidRanges) {
    await expectRefusals(callDatabase, [["read", [{ ranges: [range] }], message]]);
  }
  invalidRanges.push([{ ...RANGE, limit: 2 }, /range has the unknown field limit/]);
  for (const [range, message] of invalidRanges) {
    await expectRefusals(callBuilder, [
      ["deleteRange", [range], message],
      ["checkCountAtMost", [range, 1], message],
    ]);
    await expectRefusals(callTransaction, [
      ["deleteRange", [range], message],
      ["listValues", [range, { limit: 1 }], message],
    ]);
    await expectRefusals(callDatabase, [["listEntries", [range], message]]);
  }
});

test("a mutation never drops a bound or a TTL", async () => {
  const calls: InvalidCall[] = [
    ["addToCounter", [KEY, 1, { minimum: 0 }], /unknown field minimum/],
    ["addToCounter", [KEY, 1, { min: undefined }], /options.min is undefined/],
    ["addToCounter", [KEY, 1, { max: null }], /options.max is null/],
    ["addToCounter", [KEY, 1, { min: 2, max: 1 }], /options.min is 2, expected at most options.max 1/],
    ["addToCounter", [KEY, 1, { clamp: true }], /options.clamp is true without a bound/],
    ["addToCounter", [KEY, 1, { min: 0, clamp: "false" }], /options.clamp is "false"/],
    ["addToCounter", [KEY, 2 ** 53], /amount is 9007199254740992/],
    ["addToCounter", [KEY, 2n ** 63n], /amount is 9223372036854775808/],
    ["keepMaximum", [KEY, 1, { max: 5 }], /unknown field max/],
  ];
  for (const method of ["setValue", "pushValue", "addToCounter", "keepMinimum", "keepMaximum"]) {
    for (const ttlMs of [undefined, null, NaN, Infinity, 0, -1, 0.5, "5"])
      calls.push([method, [KEY, 1n, { ttlMs }], /options.ttlMs is/]);
    for (const options of [5000, null]) calls.push([method, [KEY, 1n, options], /options is/]);
    calls.push([method, [KEY, 1n, { expireIn: 5000 }], /unknown field expireIn/]);
  }
  await expectRefusals(callBuilder, calls);
  await expectRefusals(callTransaction, calls);
  await expectRefusals(callBuilder, [
    ["checkVersionstamp", [KEY, undefined], /versionstamp is undefined/],
    ["checkRangeUnchanged", [undefined], /rangeToken is undefined/],
    ["popEntries", [KEY, 1, { into: null }], /options.into is null/],
    ["popEntries", [KEY, 1, { into: undefined }], /options.into is undefined/],
    ["popEntries", [KEY, 1, { minCount: 2 }], /options.minCount is 2, expected 0 to 1/],
    ["claimEntries", [KEY, 1, {}], /options.leaseMs is undefined/],
    ["acknowledgeEntry", [{ key: KEY, versionstamp: null }], /entry.versionstamp is null/],
    ["patchDocument", [KEY, [{ op: "remove", path: "gold" }]], /patch\[0\].path is "gold"/],
    ["patchDocument", [KEY, [{ op: "add", path: "/gold" }]], /patch\[0\].value contains undefined/],
    ["patchDocument", [KEY, [{ op: "increment", path: "", amount: 1, min: undefined }]], /min is undefined/],
    ["setScore", [KEY, "ann", 1, { mode: undefined }], /options.mode is undefined/],
  ]);
});

test("a key or value that would not be read back is refused", async () => {
  const cycle: unknown[] = [];
  cycle.push(cycle);
  const calls: InvalidCall[] = [
    ["deleteKey", [["a\ud83d"]], /key\[0\] is .* lone surrogate/],
    ["deleteKey", [[NaN]], /key\[0\] is NaN/],
    ["deleteKey", [Array(1)], /key\[0\] is undefined/],
    ["deleteKey", [[{ number: "" }]], /key\[0\].number is ""/],
    ["deleteKey", [[{ number: "NaN:7ff0000000000000" }]], /key\[0\].number is/],
    ["deleteKey", [[{ number: "9007199254740993" }]], /holds exactly/],
    ["deleteKey", [[{ number: "-7.6561198000000042e16" }]], /holds exactly/],
    ["deleteKey", [[{ number: "1", bigint: "2" }]], /unknown field bigint/],
    ["setValue", [KEY, "\udc00"], /value is .* lone surrogate/],
    ["setValue", [KEY, 2n ** 63n], /value is 9223372036854775808/],
    ["setValue", [KEY, { json: 1, ttlMs: 5 }], /value has the unknown field ttlMs/],
    ["setValue", [KEY, { json: 1, v8: new Uint8Array() }], /either json or v8/],
    ["setValue", [KEY, { json: undefined }], /json contains undefined/],
    ["setValue", [KEY, { json: { list: Array(1) } }], /contains undefined at the path \["list",0\]/],
    ["setValue", [KEY, { json: { method() {} } }], /contains function/],
    ["setValue", [KEY, { json: { "\ud83d": 1 } }], /contains a lone surrogate/],
    ["setValue", [KEY, { json: new Date(NaN) }], /contains an invalid Date/],
    ["setValue", [KEY, { json: { toJSON: () => NaN } }], /contains NaN/],
    ["setValue", [KEY, { json: cycle }], /contains a circular reference/],
    ["setValue", [KEY, { json: 10n ** 300n }], /contains the bigint 1e\+300/],
    ["setValue", [KEY, { json: 10n ** 1001n }], /contains the bigint 1e\+1001/],
  ];
  await expectRefusals(callBuilder, calls);
  await expectRefusals(callTransaction, calls);
});

test("a request never ignores a field", async () => {
  await expectRefusals(callDatabase, [
    ["transact", [() => assert.fail("the function ran"), "order-17"], /takes no request id/],
    ["commit", [new BundleBuilder(), { requestId: "id" }], /requestId is \[object Object\]/],
    ["commit", [new BundleBuilder(), null], /requestId is null/],
    ["lookup", [undefined], /requestId is undefined/],
    ["lookup", [""], /requestId is ""/],
    ["read", [{ key: KEY }], /unknown field key/],
    ["read", [{ keys: KEY }], /request.keys\[0\] is "key"/],
    ["read", [{ ranges: [{ ...RANGE, limit: null }] }], /ranges\[0\].limit is null/],
    ["getEntry", [KEY, { consistency: "eventual" }], /consistency is/],
    ["listEntries", [RANGE, { cursor: "AQ" }], /unknown field cursor/],
    ["listEntries", [RANGE, { limit: null }], /options.limit is null/],
    ["getChanges", [{ after: 2 ** 53 }], /options.after is 9007199254740992/],
    ["getChanges", [{ after: 0, waitMs: "5" }], /options.waitMs is "5"/],
    ["watchChanges", [{ prefix: KEY }], /options.after is undefined/],
    ["watchChanges", [{ after: 0, prefix: undefined }], /options.prefix is undefined/],
    ["watchChanges", [{ after: 0, keys: [] }], /have 0 elements/],
    ["getChanges", [{ after: 0, prefixes: [] }], /have 0 elements/],
    ["watchChanges", [{ after: 0, limit: 1 }], /unknown field limit/],
  ]);
  await expectRefusals(callTransaction, [
    ["listValues", [RANGE, {}], /options.limit is undefined/],
    ["listValues", [RANGE, { limit: 1, reversed: true }], /unknown field reversed/],
  ]);
  const definition = { name: "game", homeRegion: "japan" };
  await expectRefusals(callClient, [
    ["deleteDatabase", [undefined], /name is undefined/],
    ["getDatabase", [""], /name is ""/],
    [
      "createDatabases",
      [[definition, { ...definition, maxSize: 1 }]],
      /definitions\[1\] has the unknown field maxSize/,
    ],
    ["createDatabase", [{ ...definition, survive: null }], /definition.survive is null/],
    ["createDatabase", [{ ...definition, maxCommitsPerS: NaN }], /definition.maxCommitsPerS is NaN/],
    ["listDatabases", [{ limit: 1 }], /unknown field limit/],
    ["createToken", [{ databases: "game", access: "read" }], /definition.databases is "game"/],
    ["createToken", [{ databases: [], access: "read", ttlMs: 1 }], /unknown field ttlMs/],
    ["revokeToken", [undefined], /id is undefined/],
  ]);
});

test("constructors and functions refuse invalid arguments", () => {
  const createClient = (fields: object) => () => new Client({ ...CONFIG, ...fields });
  assert.throws(createClient({ timeoutMs: 1 }), /config has the unknown field timeoutMs/);
  assert.throws(createClient({ totalTimeoutMs: "5000" }), /config.totalTimeoutMs is "5000"/);
  assert.throws(createClient({ maxTransactionRunCount: 1.5 }), /config.maxTransactionRunCount is 1.5/);
  assert.throws(createClient({ allowPlaintext: "false" }), /config.allowPlaintext is "false"/);
  assert.throws(createClient({ fetch: null }), /config.fetch is null/);
  assert.throws(() => Reflect.construct(Client, [CONFIG, {}]), /argument count of Client is 2/);
  assert.throws(() => Reflect.construct(BundleBuilder, ["id"]), /argument count of BundleBuilder is 1/);
  assert.throws(() => compareKeys("a" as never, KEY), /left is "a"/);
  assert.throws(() => requireCommitted(Promise.resolve() as never), /outcome.status is undefined/);
});
