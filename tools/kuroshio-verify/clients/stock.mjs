// Runs commands through an unmodified Deno KV client: Deno's own, or npm's @deno/kv on Node.js.
import { Buffer } from "node:buffer";
import { createRequire } from "node:module";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";
import { chooseElement, config, decodeBase64, encodeBase64, formatKeyPart, serveCommands } from "./protocol.mjs";

/** Deno repeats a request to an unreachable node forever, so a node with this many calls gets no more. */
const MAX_PENDING_CALL_COUNT = 128;
const RECONNECTION_DELAY_MS = 100;

const library = globalThis.Deno ?? createRequire(`${config.packageDirectory}/`)("@deno/kv");
const nodes = config.nodes.map(({ url }) => ({ url, pendingCount: 0, handles: new Map() }));

// In @deno/kv, `close` causes one if the connection of an earlier watch broke.
process.on("unhandledRejection", (error) => console.error(error));

function openHandle({ url, handles }, database) {
  if (!handles.has(database)) {
    const handle = library.openKv(`${url}/kv/${database}`);
    handle.catch(() => handles.delete(database));
    handles.set(database, handle);
  }
  return handles.get(database);
}

async function callRandomNode(database, runCall) {
  const node = chooseElement(nodes.filter(({ pendingCount }) => pendingCount < MAX_PENDING_CALL_COUNT));
  if (!node) throw new Error(`every node has ${MAX_PENDING_CALL_COUNT} pending calls`);
  node.pendingCount++;
  try {
    return await runCall(await openHandle(node, database));
  } finally {
    node.pendingCount--;
  }
}

/** Inverts the table of docs/guides/deno-kv.md. The workload's only `v8` values are the strings that begin with `v`. */
function formatValue(value) {
  if (value instanceof Uint8Array) return { bytes: encodeBase64(value) };
  if (typeof value !== "string") {
    return typeof value?.value === "bigint" ? { int: String(BigInt.asIntN(64, value.value)) } : { json: value };
  }
  if (!value.startsWith("v")) return { string: value };
  return { v8: encodeBase64([0xff, 15, 0x22, value.length, ...Buffer.from(value)]) };
}

const formatEntry = ({ key, value, versionstamp }) =>
  versionstamp && { key: key.map(formatKeyPart), value: formatValue(value), versionstamp };

await serveCommands({
  commit: ({ database, checks, mutations }) =>
    callRandomNode(database, (kv) => {
      const write = kv.atomic().check(...checks);
      for (const { op, key, value, amount } of mutations) {
        if (op === "set") write.set(key, decodeBase64(value.bytes));
        else if (op === "delete") write.delete(key);
        else write[op](key, BigInt(amount));
      }
      return write.commit();
    }),

  read: ({ database, keys, consistency }) =>
    callRandomNode(database, async (kv) => {
      const options = { consistency };
      const entries = keys.length === 1 ? [await kv.get(keys[0], options)] : await kv.getMany(keys, options);
      return { entries: entries.map(formatEntry) };
    }),

  list: ({ database, range, limit, reverse, consistency }) =>
    callRandomNode(database, async (kv) => {
      const entries = [];
      for await (const entry of kv.list(range, { limit, reverse, consistency })) entries.push(formatEntry(entry));
      return { entries };
    }),

  async watch({ database, keys }, sendResult, signal) {
    let reader;
    signal.addEventListener("abort", () => reader?.cancel().catch(() => {}));
    while (!signal.aborted) {
      const readFrames = async (kv) => {
        if (signal.aborted) return;
        // Without `raw`, @deno/kv neither reconnects nor fails the stream after a broken connection.
        reader = kv.watch(keys, { raw: !globalThis.Deno }).getReader();
        for (let frame; !(frame = await reader.read()).done;) sendResult({ entries: frame.value.map(formatEntry) });
      };
      await callRandomNode(database, readFrames).catch(() => {});
      await sleep(RECONNECTION_DELAY_MS);
    }
  },

  close({ database }) {
    for (const { handles } of nodes) {
      handles.get(database)?.then(
        (kv) => kv.close(),
        () => {},
      );
      handles.delete(database);
    }
  },
});
