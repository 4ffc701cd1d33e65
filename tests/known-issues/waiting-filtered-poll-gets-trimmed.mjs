// A long poll with omit_empty waits at the end of a feed while other keys change for longer than the retention. Then the database's
// quota is raised, and the selected key is written. `--control` leaves the quota unchanged.
import { Cluster, runTest, sleep } from "./reads_cluster.mjs";

const PATH = "/v1/databases/game", RETENTION_MS = 10_000;

await runTest(async (isControl) => {
  const cluster = await new Cluster().start({ regions: 1, "nodes-per-region": 3 });
  const { nodes, regions: [home_region] } = cluster;
  await cluster.requireReply(nodes, "PUT", PATH, { home_region, feed_retention_ms: RETENTION_MS });
  const incrementKey = (key) => cluster.commitMutations(nodes, "game", [{ op: "add", key, amount: 1 }]);
  await incrementKey(["other"]);
  const { position } = await cluster.requireReply(nodes, "POST", `${PATH}/read`, {});
  const filter = `keys=${encodeURIComponent('[["inbox"]]')}&omit_empty=true`;
  const poll = cluster.sendRequest(nodes[0], "GET", `${PATH}/changes?after=${position}&wait_ms=60000&${filter}`, undefined, 90_000);
  for (const endMs = Date.now() + RETENTION_MS + 3000; Date.now() < endMs; await sleep(200)) await incrementKey(["other"]);

  if (!isControl) await cluster.requireReply(nodes, "PUT", PATH, { home_region, max_size_bytes: 2 ** 35 });
  await sleep(1000);
  const { sequence } = await incrementKey(["inbox"]);
  const { status, body } = await poll;
  if (status !== 200 && body.reason !== "feed_trimmed") throw new Error(`the poll returned ${status} ${JSON.stringify(body)}`);
  return {
    expected: `200 with the event ${sequence}, or with a position from which it follows`,
    actual: `${status} ${JSON.stringify(body)}`,
    isBroken: status !== 200,
  };
});
