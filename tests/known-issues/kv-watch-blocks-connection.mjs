// Three `kv.watch` streams whose consumers lag behind block every other call of the Deno process.
// Usage: node kv-watch-blocks-connection.mjs [--control]. It needs `deno` in PATH. WAIT_MS is the timeout of the calls.
import process from "node:process";
import { fileURLToPath } from "node:url";
import { IS_CONTROL, runProgram, runScenario, sleepFor } from "./clients_cluster.mjs";

const WAIT_MS = Number(process.env.WAIT_MS ?? 40_000);
const WATCH_COUNT = Number(process.env.WATCH_COUNT ?? 3);
const VALUE_BYTES = Number(process.env.VALUE_BYTES ?? 4000);
const UPDATE_COUNT = 1000;

async function runDenoClient() {
  const kv = await Deno.openKv(process.env.KV_URL);
  const describeResult = (call) =>
    Promise.race([call.then(() => "ok", (error) => `throws ${error.message}`), sleepFor(WAIT_MS).then(() => `no result in ${WAIT_MS} ms`)]);
  const readers = Array.from({ length: WATCH_COUNT }, () => kv.watch([["scoreboard"]]).getReader());
  // Each consumer takes one frame and then stalls, as `pipeTo` does for a browser that has stopped reading.
  await Promise.all(readers.map((reader) => reader.read()));
  if (IS_CONTROL) readers.forEach(async (reader) => { while (!(await reader.read()).done); });
  for (let index = 0; index < UPDATE_COUNT; index++) {
    const setResult = describeResult(kv.set(["scoreboard"], String(index).padEnd(VALUE_BYTES)));
    if ((await Promise.race([setResult, sleepFor(5000)])) !== "ok") {
      const [set, get] = await Promise.all([setResult, describeResult(kv.get(["unrelated"]))]);
      if (set !== "ok") return `set number ${index + 1}: ${set}; get of another key: ${get}`;
    }
    await sleepFor(10);
  }
  return `${UPDATE_COUNT} sets completed`;
}

if (globalThis.Deno) {
  console.log(await runDenoClient());
  process.exit(0);
}

await runScenario(async (cluster) => {
  const [node] = cluster.nodes;
  await cluster.sendRequest(node, "PUT", "/v1/databases/game", { home_region: cluster.region });
  const command = ["deno", "run", "-A", "--no-lock", "--unstable-kv", fileURLToPath(import.meta.url), ...process.argv.slice(2)];
  const runClient = async (KV_URL) => (await runProgram(command, { KV_URL, DENO_KV_ACCESS_TOKEN: cluster.token }, WAIT_MS + 90_000)).trim();
  const [expected, actual] = await Promise.all([":memory:", `${node.url}/kv/game`].map(runClient));
  const { text } = await cluster.sendRequest(node, "POST", "/v1/databases/game/read", {});
  console.log(`The node answers another client, and has committed ${JSON.parse(text).sequence} sets.`);
  console.log(`expected (Deno's local store): ${expected}\nactual: ${actual}`);
  return actual !== expected;
});
