// Measures sequential calls of Deno clients to an idle cluster with TLS. The bug shows if a median exceeds 30 ms.
// --control: the nodes' routes have `quickack 1`, which disables delayed TCP acknowledgments. --plaintext: no TLS.
import process from "node:process";
import { fileURLToPath } from "node:url";
import { IS_CONTROL, importSdk, runProgram } from "./clients_cluster.mjs";
import { runTlsScenario } from "./tls_cluster.mjs";

const [CALL_COUNT, MAX_MEDIAN_MS] = [60, 30];
const isPlaintext = process.argv.includes("--plaintext");

if (process.argv.includes("--worker")) {
  const { BundleBuilder, Client } = await importSdk();
  const { GATEWAY_URL, DENO_KV_ACCESS_TOKEN } = process.env;
  const game = new Client({ gatewayUrls: [GATEWAY_URL], token: DENO_KV_ACCESS_TOKEN, allowPlaintext: true }).getDatabase("game");
  const kv = await Deno.openKv(`${GATEWAY_URL}/kv/game`);
  const calls = {
    sdkCommit: () => game.commit(new BundleBuilder().addToCounter(["gold"], 1)),
    sdkRead: () => game.getEntry(["gold"]),
    kvSum: () => kv.atomic().sum(["gold"], 1n).commit(),
    kvGet: () => kv.get(["gold"]),
  };
  const mediansMs = {};
  for (const [name, sendCall] of Object.entries(calls)) {
    const durationsMs = [];
    for (let index = 0; index < CALL_COUNT; index++) {
      const startMs = performance.now();
      await sendCall();
      durationsMs.push(performance.now() - startMs);
    }
    mediansMs[name] = Number(durationsMs.sort((left, right) => left - right)[CALL_COUNT / 2].toFixed(1));
  }
  console.log(JSON.stringify(mediansMs));
  process.exit(0);
}

await runTlsScenario(async (cluster) => {
  await cluster.runCommand("db", "create", "game", "--home-region", cluster.region);
  for (const node of IS_CONTROL ? cluster.nodes : []) {
    await runProgram(["nsenter", "-t", String(node.namespacePid), "-n", "ip", "route", "add", "10.77.0.100/32", "dev", "eth0", "quickack", "1"]);
  }
  const environment = { GATEWAY_URL: cluster.urls[0], DENO_KV_ACCESS_TOKEN: cluster.token, ...(isPlaintext ? {} : { DENO_CERT: cluster.authorityPath }) };
  const mediansMs = JSON.parse(await runProgram(["deno", "run", "-A", "--no-lock", "--unstable-kv", "--quiet", fileURLToPath(import.meta.url), "--worker"], environment));
  console.log("median latency in ms:", mediansMs);
  return Object.values(mediansMs).some((medianMs) => medianMs > MAX_MEDIAN_MS);
}, { isPlaintext });
