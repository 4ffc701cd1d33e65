// While one node is cut off from its peers, Rust `watch_changes` streams stay on it, fall behind and lose events.
// Usage: node rust-feed-pinned-to-cut-off-gateway.mjs [--control]. It builds rust_client/ with cargo.
import { importSdk, IS_CONTROL, runProgram, runScenario, sleepFor } from "./clients_cluster.mjs";
import { buildRustClient } from "./rust_client/build.mjs";

await runScenario(async (cluster) => {
  const program = await buildRustClient();
  const { BundleBuilder, Client, requireCommitted } = await importSdk();
  const [faultyNode, ...healthyNodes] = cluster.nodes;
  const writer = new Client({ gatewayUrls: healthyNodes.map(({ url }) => url), token: cluster.token });
  // The feed covers about 25 s of this load. The default limit covers 43 s at 100,000 purchases per second.
  const game = await writer.createDatabase({ name: "game", homeRegion: cluster.region, maxFeedBytes: 50_000_000 });
  const output = runProgram([program, "feed"], { GATEWAY_URLS: cluster.urls.join(), KUROSHIO_TOKEN: cluster.token });
  const timer = setInterval(() => game.commit(new BundleBuilder().setValue(["save"], "x".repeat(20_000))), 10);
  await sleepFor(3000);
  // The control loses the same node in a way that clients can see.
  if (IS_CONTROL) process.kill(faultyNode.pid, "SIGKILL");
  else {
    for (const node of cluster.nodes) {
      const blocked_peers = (node === faultyNode ? healthyNodes : [faultyNode]).map(({ name }) => name);
      await cluster.sendRequest(node, "PUT", "/v1/node/faults", { blocked_peers });
    }
  }
  await sleepFor(50_000);
  clearInterval(timer);
  requireCommitted(await game.commit(new BundleBuilder().setValue(["end", 0], "")));
  const results = JSON.parse(await output);
  const failures = results.filter((result) => result !== "complete");
  console.log(`expected: ${results.length} complete streams\nactual:   ${results.length - failures.length}. ${[...new Set(failures)].join("; ")}`);
  return failures.length > 0;
}, ["--regions", "1", "--set", "memory_mib = 4096"]);
