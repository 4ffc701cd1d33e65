// On a link of 10 Mbit/s, 8 `watchChanges` iterators with a backlog of 4 MB each deliver no event, and do not throw.
// Usage: node watch-slow-link-livelock.mjs [--control]
import events from "node:events";
import net from "node:net";
import { BASE_PORT, importSdk, IS_CONTROL, runScenario } from "./clients_cluster.mjs";

const DATABASE_COUNT = Number(process.env.DATABASE_COUNT ?? 8);
const EVENT_COUNT = 400;
const BYTES_PER_S = 165_000 * DATABASE_COUNT;
const TICK_MS = 20;
const WAIT_MS = 90_000;

/** Forwards each port to its gateway. The replies of all connections share `BYTES_PER_S` equally. */
async function startLink(targetUrls) {
  const [connections, link] = [new Set(), { urls: [], sentBytes: 0 }];
  for (const [index, url] of targetUrls.entries()) {
    const server = net.createServer((client) => {
      const connection = { client, upstream: net.connect(Number(new URL(url).port), "127.0.0.1") };
      const closeBoth = () => (connections.delete(connection), client.destroy(), connection.upstream.destroy());
      for (const socket of [client, connection.upstream]) socket.on("error", closeBoth).on("close", closeBoth);
      client.pipe(connection.upstream).on("readable", () => {});
      connections.add(connection);
    });
    await new Promise((resolve) => server.listen(BASE_PORT + 50 + index, "127.0.0.1", resolve));
    link.urls.push(`http://127.0.0.1:${BASE_PORT + 50 + index}`);
  }
  setInterval(() => {
    const busyConnections = [...connections].filter(({ upstream }) => upstream.readableLength > 0);
    for (const { client, upstream } of busyConnections) {
      const chunk = upstream.read(Math.min(upstream.readableLength, Math.floor((BYTES_PER_S * TICK_MS) / 1000 / busyConnections.length)));
      link.sentBytes += chunk.length;
      client.write(chunk);
    }
  }, TICK_MS);
  return link;
}

await runScenario(async (cluster) => {
  const { BundleBuilder, Client, requireCommitted } = await importSdk();
  const writer = new Client({ gatewayUrls: cluster.urls, token: cluster.token });
  const names = Array.from({ length: DATABASE_COUNT }, (_, index) => `game-${index}`);
  for (const name of names) {
    const database = await writer.createDatabase({ name, homeRegion: cluster.region });
    const commitValue = (_, index) => database.commit(new BundleBuilder().setValue(["save", index], "x".repeat(10_000))).then(requireCommitted);
    await Promise.all(Array.from({ length: EVENT_COUNT }, commitValue));
  }

  const link = await startLink(cluster.urls);
  // The control has the same link and backlog, and sends no second copy of a poll.
  const client = new Client({ gatewayUrls: link.urls, token: cluster.token, ...(IS_CONTROL && { attemptTimeoutMs: 30_000 }) });
  const [startMs, signal] = [Date.now(), AbortSignal.timeout(WAIT_MS)];
  events.setMaxListeners(0, signal);
  let eventCount = 0;
  const followFeed = async (name) => {
    for await (const { sequence } of client.getDatabase(name).watchChanges({ after: 0, signal })) {
      eventCount++;
      if (sequence === BigInt(EVENT_COUNT)) break;
    }
  };
  await Promise.all(names.map(followFeed));
  console.log(`expected: ${DATABASE_COUNT * EVENT_COUNT} events after about 25 s and ${4 * DATABASE_COUNT} MB`);
  console.log(`actual:   ${eventCount} events after ${Math.round((Date.now() - startMs) / 1000)} s and ${Math.round(link.sentBytes / 1e6)} MB`);
  return eventCount < DATABASE_COUNT * EVENT_COUNT;
}, ["--regions", "1", "--set", "memory_mib = 4096"]);
