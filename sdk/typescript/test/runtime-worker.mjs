// The application of runtimes.test.ts. Each scenario throws unless its calls end as expected.
import { BundleBuilder, Client, requireCommitted } from "./sdk/index.js";

const commitTo = async (client, name, bundle = new BundleBuilder()) =>
  requireCommitted(await client.getDatabase(name).commit(bundle));
/** Each commit is too long for a batch, so it has its own connection. */
const startCommits = (client, name, length) =>
  Array.from({ length }, () => commitTo(client, name, new BundleBuilder().setValue([0], "x".repeat(20_000))));

const SCENARIOS = {
  commitOnce: (client) => commitTo(client, "game"),
  async loseIdleConnections(client) {
    await Promise.all(startCommits(client, "pool", 30));
    await commitTo(client, "game");
    const { retryCount } = client.getMetrics();
    for (let index = 0; index < 3; index++) await commitTo(client, "game");
    if (client.getMetrics().retryCount >= retryCount + 3) throw new Error("each later call used a lost connection");
  },
  async resetConnection(client) {
    // It leaves a connection in the pool, unless a slow machine makes it time out.
    await client.getDatabase("game").commit(new BundleBuilder());
    await new Promise((resolve) => setTimeout(resolve, 20));
    const { status, reason } = await client.getDatabase("reset").commit(new BundleBuilder());
    if (status !== "unknown" || reason === "rate_limited") throw new Error(`the outcome is ${status} ${reason}`);
  },
  async stallOtherDatabase(client) {
    void Promise.allSettled(startCommits(client, "stalled", 300));
    await commitTo(client, "game");
  },
  async returnToGateway(_, config) {
    const [gatewayUrls, commitUrls] = [["http://127.0.0.1:1", "http://127.0.0.1:2"], []];
    let isDown = true;
    const sendRequest = async (url, init) => {
      // No probe ends, as if each incoming request were shorter.
      if (url.endsWith("/readyz")) await new Promise(() => undefined);
      commitUrls.push(url);
      if (isDown && url.startsWith(gatewayUrls[0])) throw new TypeError("connection refused");
      return await fetch(config.gatewayUrls[0], init);
    };
    const client = new Client({ ...config, gatewayUrls, fetch: sendRequest });
    for (const expectedCount of [1, 4]) {
      while (commitUrls.filter((url) => url.startsWith(gatewayUrls[0])).length < expectedCount) await commitTo(client, "game");
      isDown = false;
    }
  },
  async outlastStall(_, config) {
    const endMs = Date.now() + 3000;
    const failure = { status: "unknown", retryable: true, reason: "unavailable", message: "" };
    const sendRequest = async (url, init) =>
      Date.now() < endMs ? Response.json(failure, { status: 503 }) : await fetch(url, init);
    await Promise.all(startCommits(new Client({ ...config, fetch: sendRequest }), "game", 1));
  },
  async watchOtherDatabase(client) {
    for (let index = 0; index < 300; index++) void client.getDatabase("stalled").watchChanges({ after: 0 }).next();
    await new Promise((resolve) => setTimeout(resolve));
    const { callCount } = client.getMetrics();
    if (callCount !== 1) throw new Error(`callCount is ${callCount}, expected 1 shared poll`);
    await commitTo(client, "game");
  },
};

export function runScenario({ name, config, hasCustomFetch }) {
  return SCENARIOS[name](new Client({ ...config, fetch: hasCustomFetch ? (url, init) => fetch(url, init) : undefined }), config);
}
