// Runs commands through the TypeScript SDK.
import { createRequire } from "node:module";
import { pathToFileURL } from "node:url";
import { chooseElement, config, decodeBase64, encodeBase64, formatKeyPart, serveCommands } from "./protocol.mjs";

const modulePath = createRequire(`${config.packageDirectory}/`).resolve("@kuroshio/client");
const { BundleBuilder, cel, Client, CommitError, RequestError, TooManyConflictsError } = await import(
  pathToFileURL(modulePath)
);

/** Returns a function that chooses a client. One call in ten has short timeouts. */
function createClientSet() {
  const [regions, clients] = [[...new Set(config.nodes.map(({ region }) => region))], new Map()];
  return (hasShortTimeouts = Math.random() < 0.1) => {
    const region = chooseElement(regions);
    const name = `${region} ${hasShortTimeouts}`;
    if (!clients.has(name)) {
      const gatewayUrls = config.nodes.filter((node) => node.region === region).map(({ url }) => url);
      const timeouts = hasShortTimeouts ? { attemptTimeoutMs: 70, totalTimeoutMs: 400 } : { totalTimeoutMs: 10_000 };
      const options = { gatewayUrls, token: config.token, maxTransactionRunCount: 5, ...config.sdkOptions };
      clients.set(name, new Client({ ...options, ...timeouts }));
    }
    return clients.get(name);
  };
}

const chooseClient = createClientSet();
const getDatabase = (name) => chooseClient().getDatabase(name);
const transactionSlots = [{ chooseClient, busyDatabases: new Set() }];

/** The result of a command lists all calls of a combined bundle, so concurrent commands use different clients. */
async function runOnOwnClient(database, runCalls) {
  let slot = transactionSlots.find(({ busyDatabases }) => !busyDatabases.has(database));
  if (!slot) transactionSlots.push((slot = { chooseClient: createClientSet(), busyDatabases: new Set() }));
  slot.busyDatabases.add(database);
  try {
    return await runCalls(slot.chooseClient().getDatabase(database));
  } finally {
    slot.busyDatabases.delete(database);
  }
}

function parseValue(value) {
  if ("int" in value) return BigInt(value.int);
  if ("v8" in value) return { v8: decodeBase64(value.v8) };
  return "bytes" in value ? decodeBase64(value.bytes) : (value.string ?? value);
}

function formatValue(value) {
  if (typeof value === "bigint") return { int: String(value) };
  if (typeof value === "string") return { string: value };
  if (value instanceof Uint8Array) return { bytes: encodeBase64(value) };
  return value?.v8 ? { v8: encodeBase64(value.v8) } : value;
}

function parseRead({ ranks = [], min_sequence, ...request }) {
  const parseRank = ({ start_rank, ...query }) => (start_rank ? { ...query, startRank: start_rank } : query);
  // Parsing has rounded a larger number. Both are beyond the latest sequence number, and so have the same effect.
  const minSequence = min_sequence && Math.min(min_sequence, Number.MAX_SAFE_INTEGER);
  return { ...request, minSequence, ranks: ranks.map(parseRank) };
}

const FIELD_FORMATTERS = { value: formatValue, key: (key) => key.map(formatKeyPart), member: formatKeyPart };

/** The SDK's results have the fields of the API in camel case. */
function formatResult(result) {
  if (typeof result === "bigint") return String(result);
  if (typeof result !== "object" || result === null) return result;
  if (result instanceof RequestError) return formatError(result);
  if (Array.isArray(result)) return result.map(formatResult);
  const formatField = ([name, field]) => [
    name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`),
    (FIELD_FORMATTERS[name] ?? formatResult)(field),
  ];
  return Object.fromEntries(Object.entries(result).map(formatField));
}

function formatError(error) {
  if (!(error instanceof RequestError)) throw error;
  return formatResult({ ...error, message: error.message });
}

const parseExpression = (source) => source && cel({ raw: [source] });

/** Returns the value, amount or score of `mutation` in the form of the SDK. */
function parseOperand({ value, amount, score, compute: { int, string, json, copy, ...computed } = {} }) {
  const [type, source] = Object.entries({ int, string, json }).find(([, source]) => source) ?? [];
  if (type || copy) return type ? { [type]: parseExpression(source) } : { copy };
  if (value) return parseValue(value);
  return parseExpression(computed.amount ?? computed.score) ?? BigInt(amount ?? score);
}

function parsePatchOperation({ compute, ...operation }) {
  const name = operation.op === "increment" ? "amount" : "value";
  return compute ? { ...operation, [name]: parseExpression(compute) } : operation;
}

function appendCheck(bundle, { expression, key, versionstamp, equals, at_least, at_most, range, count_at_most }) {
  if (expression) bundle.checkExpression(parseExpression(expression));
  else if (range) bundle.checkCountAtMost(range, count_at_most);
  else if (equals) bundle.checkEquals(key, parseValue(equals));
  else if (at_least !== undefined) bundle.checkAtLeast(key, at_least);
  else if (at_most !== undefined) bundle.checkAtMost(key, at_most);
  else bundle.checkVersionstamp(key, versionstamp);
}

/** `target` is a bundle or a transaction. */
function appendMutation(target, mutation) {
  const { op, key, range, prefix, member, mode, min, max, clamp, count, min_count, into, ttl_ms } = mutation;
  const fields = Object.entries({
    min,
    max,
    clamp,
    into,
    mode,
    minCount: min_count,
    ttlMs: ttl_ms,
    expiresAtMs: mutation.expires_at_ms,
    delayMs: mutation.delay_ms,
    if: parseExpression(mutation.if),
    keySuffix: parseExpression(mutation.compute?.key_suffix),
  });
  const options = Object.fromEntries(fields.filter(([, field]) => field !== undefined && field !== null));
  // The deletions of a transaction take no options.
  const conditions = target instanceof BundleBuilder ? [options] : [];
  if (op === "set") target.setValue(key, parseOperand(mutation), options);
  else if (op === "delete") target.deleteKey(key, ...conditions);
  else if (op === "delete_range") target.deleteRange(range, ...conditions);
  else if (op === "return") target.returnValue(parseOperand(mutation), options);
  else if (op === "purge_range") target.purgeRange(range);
  else if (op === "erase") target.eraseRange(range);
  else if (op === "add") target.addToCounter(key, parseOperand(mutation), options);
  else if (op === "min") target.keepMinimum(key, parseOperand(mutation), options);
  else if (op === "max") target.keepMaximum(key, parseOperand(mutation), options);
  else if (op === "push") target.pushValue(prefix, parseOperand(mutation), options);
  else if (op === "patch") target.patchDocument(key, mutation.patch.map(parsePatchOperation), options);
  else if (op === "set_score") target.setScore(prefix, member, parseOperand(mutation), options);
  else if (op === "remove_score") target.removeScore(prefix, member, options);
  else if (op === "claim") target.claimEntries(prefix, count, { ...options, leaseMs: mutation.lease_ms });
  else target.popEntries(prefix, count, options);
}

let finishedRunCount = 0;

/** Returns the number of runs, and what the last one read. `runIndex` orders the runs of a combined bundle. */
async function runTransaction(database, { keys, ranges, mutations }) {
  let [runCount, lastRun] = [0, { entries: [], counts: [] }];
  const runFunction = async (transaction) => {
    runCount++;
    const listRange = (range) => transaction.listValues(range, { limit: 10_000 });
    const [values, ...pages] = await Promise.all([transaction.getValues(keys), ...ranges.map(listRange)]);
    const entries = [...keys.map((key, index) => ({ key, value: values[index] })), ...pages.flat()];
    lastRun = { entries, counts: pages.map(({ length }) => length), runIndex: finishedRunCount++ };
    for (const mutation of mutations) appendMutation(transaction, mutation);
  };
  const describeError = (error) => {
    if (error instanceof CommitError) return error.outcome;
    if (error instanceof RequestError || error instanceof TooManyConflictsError) return { status: "not_committed" };
    throw error;
  };
  const describeOutput = ({ commit }) => commit ?? { status: "committed" };
  const { status, requestId, versionstamp } = await database.transact(runFunction).then(describeOutput, describeError);
  return { ...lastRun, status, requestId, versionstamp, runCount };
}

await serveCommands({
  commit({ database, request_id, rows = {}, parameters = {}, let: definitions = [], checks, mutations, read }) {
    const bundle = new BundleBuilder();
    for (const [name, key] of Object.entries(rows)) bundle.bindRow(name, key);
    for (const [name, value] of Object.entries(parameters)) bundle.bindParameter(name, value);
    for (const [name, source] of definitions) bundle.defineVariable(name, parseExpression(source));
    for (const check of checks) appendCheck(bundle, check);
    for (const mutation of mutations) appendMutation(bundle, mutation);
    if (read) return getDatabase(database).commitAndRead(bundle, parseRead(read), request_id).then(formatResult);
    return getDatabase(database).commit(bundle, request_id).then(formatResult);
  },
  cancel: ({ database, request_id }) => getDatabase(database).cancel(request_id).then(formatResult),
  lookup: ({ database, request_id }) => getDatabase(database).lookup(request_id).then(formatResult),
  read: ({ database, ...request }) => getDatabase(database).read(parseRead(request)).then(formatResult, formatError),

  async list({ database, range, ...options }) {
    const entries = [];
    try {
      for await (const entry of getDatabase(database).listEntries(range, options)) entries.push(entry);
    } catch (error) {
      return formatError(error);
    }
    return formatResult({ entries });
  },

  async transact({ database, transactions }) {
    const runCalls = (handle) => Promise.all(transactions.map((transaction) => runTransaction(handle, transaction)));
    return formatResult({ results: await runOnOwnClient(database, runCalls) });
  },

  async subscribe({ database, after }, sendResult, signal) {
    const events = chooseClient(false)
      .getDatabase(database)
      .watchChanges({ after: BigInt(after), signal });
    for await (const event of events) sendResult(formatResult(event));
  },

  close() {},
});
