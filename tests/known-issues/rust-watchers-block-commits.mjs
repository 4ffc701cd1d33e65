// Idle `watch_changes` streams of one Rust client stall its commits to another database for up to 20 s.
// Usage: node rust-watchers-block-commits.mjs [--control]. It builds rust_client/ with cargo.
import { IS_CONTROL, runProgram, runScenario } from "./clients_cluster.mjs";
import { buildRustClient } from "./rust_client/build.mjs";

const MAX_LATENCY_MS = 5000;

await runScenario(async (cluster) => {
  const program = await buildRustClient();
  for (const name of ["watched", "game"]) await cluster.sendRequest(cluster.nodes[0], "PUT", `/v1/databases/${name}`, { home_region: cluster.region });
  // The limit is about 16,300 streams per gateway URL.
  const WATCH_COUNT = process.env.WATCH_COUNT ?? (IS_CONTROL ? 15_000 : 17_000);
  const environment = { GATEWAY_URLS: cluster.urls[0], KUROSHIO_TOKEN: cluster.token, WATCH_COUNT };
  const commits = JSON.parse(await runProgram([program, "watchers"], environment));
  const latencies = commits.map(({ ms }) => ms).sort((left, right) => left - right);
  const failureCount = commits.filter(({ error }) => error).length;
  console.log(`expected: each commit takes less than ${MAX_LATENCY_MS} ms beside ${WATCH_COUNT} idle streams`);
  console.log(`actual:   ${failureCount} of ${commits.length} failed, median ${latencies[latencies.length >> 1]} ms, maximum ${latencies.at(-1)} ms`);
  return failureCount > 0 || latencies.at(-1) > MAX_LATENCY_MS;
}, ["--regions", "1", "--set", "memory_mib = 4096"]);
