// Administration calls of the Rust SDK stay on a paused gateway until `total_timeout` (10 s here), although two gateways work.
// Usage: node rust-admin-no-failover.mjs [--control]. It builds rust_client/ with cargo.
import { IS_CONTROL, runProgram, runScenario } from "./clients_cluster.mjs";
import { buildRustClient } from "./rust_client/build.mjs";

await runScenario(async (cluster) => {
  const program = await buildRustClient();
  await cluster.sendRequest(cluster.nodes[0], "PUT", "/v1/databases/game", { home_region: cluster.region });
  const environment = { GATEWAY_URLS: cluster.urls.join(), KUROSHIO_TOKEN: cluster.token, ...(!IS_CONTROL && { PAUSED_PID: cluster.nodes[1].pid }) };
  const { descriptions, reads } = JSON.parse(await runProgram([program, "admin"], environment));
  const summarizeCalls = (calls) => {
    const failures = calls.filter(({ error }) => error);
    return `${failures.length} of ${calls.length} failed, the slowest took ${Math.max(...calls.map(({ ms }) => ms))} ms. ${failures[0]?.error ?? ""}`;
  };
  console.log(`get_entry: ${summarizeCalls(reads)}`);
  console.log(`expected: describe_database: 0 of ${descriptions.length} failed\nactual:   describe_database: ${summarizeCalls(descriptions)}`);
  return descriptions.some(({ error }) => error);
});
