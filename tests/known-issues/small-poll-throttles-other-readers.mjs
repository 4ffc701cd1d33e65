// A poller with a limit of 1 reduces each page of another distant poller of the same backlog to one event.
// Usage: node small-poll-throttles-other-readers.mjs [--control]. --control sends the small polls to another node.
import { IS_CONTROL, importSdk, runScenario, sleepFor } from "./clients_cluster.mjs";

const EVENT_COUNT = 3000;
const MIN_READ_COUNT = 1000;
const ATTEMPT_COUNT = 10;
const DURATION_MS = 2500;

await runScenario(
  async (cluster) => {
    const { BundleBuilder, Client } = await importSdk();
    await cluster.sendRequest(cluster.nodes[0], "PUT", "/v1/databases/game", { home_region: cluster.region });
    const game = new Client({ gatewayUrls: cluster.urls, token: cluster.token }).getDatabase("game");
    const bundle = new BundleBuilder().setValue(["job"], "x");
    for (let count = 0; count < EVENT_COUNT; count += 200)
      await Promise.all(Array.from({ length: 200 }, () => game.commit(bundle)));
    await sleepFor(1000);
    const pollBacklog = async (node, start, limit) => {
      let [position, eventCount, pollCount] = [start, 0, 0];
      for (const endMs = Date.now() + DURATION_MS; Date.now() < endMs && eventCount < MIN_READ_COUNT; pollCount++) {
        const requestPath = `/v1/databases/game/changes?after=${position}&limit=${limit}&wait_ms=1000`;
        const { status, text } = await cluster.sendRequest(node, "GET", requestPath);
        if (status !== 200) throw new Error(`a poll returned ${status}: ${text}`);
        const page = JSON.parse(text);
        [position, eventCount] = [page.position, eventCount + page.events.length];
      }
      return { eventCount, pollCount };
    };
    const remoteNodes = cluster.nodes.filter((node) => node.region !== cluster.region);
    // The order of the two pollers is a race. Each attempt starts before the pages of the previous one.
    const results = [];
    for (let start = ATTEMPT_COUNT * 50; start > 0; start -= 50) {
      const smallPolls = pollBacklog(remoteNodes[IS_CONTROL ? 1 : 0], start, 1);
      results.push((await Promise.all([pollBacklog(remoteNodes[0], start, 1000), smallPolls]))[0]);
    }
    console.log(
      `expected: in each attempt, polls with a limit of 1,000 read ${MIN_READ_COUNT} events within ${DURATION_MS} ms`,
    );
    console.log(
      `actual: ${results.map(({ eventCount, pollCount }) => `${eventCount} events in ${pollCount} polls`).join(", ")}`,
    );
    return results.some(({ eventCount }) => eventCount < MIN_READ_COUNT);
  },
  ["--regions", "2", "--rtt-ms", "200", "--set", "worker_thread_count = 1", "--set", "memory_mib = 2048"],
);
