// While one region is down, a Rust client's commits to a healthy database in its own region stall behind those for that region.
// Usage: node rust-outage-blocks-other-databases.mjs [--control]. It builds rust_client/ with cargo.
// COMMITS_PER_S and VALUE_BYTES set the load on the remote database, and MEMORY_MIB the nodes' memory_mib.
import { IS_CONTROL, runProgram, runScenario } from "./clients_cluster.mjs";
import { buildRustClient } from "./rust_client/build.mjs";

const { COMMITS_PER_S = 300, VALUE_BYTES = 50_000, MEMORY_MIB = 4096 } = process.env;
const MAX_LATENCY_MS = 5000;

function summarizeCalls(calls) {
  const failures = calls.filter(({ error }) => error);
  const latencies = calls.map(({ ms }) => ms).sort((left, right) => left - right);
  const latencyText = `median ${latencies[latencies.length >> 1]} ms, maximum ${latencies.at(-1)} ms`;
  return `${failures.length} of ${calls.length} failed, ${latencyText}. ${failures[0]?.error.replace(/^.*cause: /, "") ?? ""}`;
}

await runScenario(async (cluster) => {
  const program = await buildRustClient();
  const remoteNodes = cluster.nodes.filter(({ region }) => region !== cluster.region);
  await cluster.sendRequest(cluster.nodes[0], "PUT", "/v1/databases/local", { home_region: cluster.region });
  await cluster.sendRequest(cluster.nodes[0], "PUT", "/v1/databases/remote", { home_region: remoteNodes[0].region });
  const PAUSED_PIDS = remoteNodes.map(({ pid }) => pid).join();
  const environment = { GATEWAY_URLS: cluster.urls.join(), KUROSHIO_TOKEN: cluster.token, PAUSED_PIDS, COMMITS_PER_S, VALUE_BYTES };
  // The control has the same outage, with a backlog that stays below the limits of the stream.
  if (IS_CONTROL) Object.assign(environment, { COMMITS_PER_S: 300, VALUE_BYTES: 100 });
  const { before, shared, separate } = JSON.parse(await runProgram([program, "outage"], environment));
  console.log(`Commits to the local database before the outage: ${summarizeCalls(before)}`);
  console.log(`expected (as through a separate client): ${summarizeCalls(separate)}`);
  console.log(`actual (through the shared client):      ${summarizeCalls(shared)}`);
  return shared.some(({ error, ms }) => error || ms > MAX_LATENCY_MS);
}, ["--regions", "2", "--rtt-ms", "20", "--set", `memory_mib = ${MEMORY_MIB}`]);
