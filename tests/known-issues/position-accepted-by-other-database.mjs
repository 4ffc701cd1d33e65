// Commits to several databases in one batch, and polls each with the positions of the others.
// `--control` sends the commits one at a time, 20 ms apart.
import { Cluster, createRequestId, runTest, sleep } from "./reads_cluster.mjs";

await runTest(async (isControl) => {
  const cluster = await new Cluster().start({ regions: 1, "nodes-per-region": 3 });
  const { nodes } = cluster, names = Array.from({ length: 12 }, (_, index) => `game${index}`);
  await cluster.requireReply(nodes, "POST", "/v1/databases", { databases: names.map((name) => ({ name, home_region: cluster.regions[0] })) });
  const buildMutations = (name) => [{ op: "set", key: ["owner"], value: { string: name } }];
  const commitSeparately = async () => {
    for (const name of names) await cluster.commitMutations(nodes, name, buildMutations(name)), await sleep(20);
  };
  await commitSeparately();
  if (isControl) await commitSeparately();
  else {
    const lines = names.map((database) => JSON.stringify({ database, commit: { request_id: createRequestId(), mutations: buildMutations(database) } }));
    const { text } = await cluster.requireReply(nodes, "POST", "/v1/batch", lines.join("\n"));
    if (text.match(/"status":"committed"/g)?.length !== names.length) throw new Error(`the batch returned ${text}`);
  }
  const positions = new Map();
  for (const name of names) positions.set(name, (await cluster.requireReply(nodes, "POST", `/v1/databases/${name}/read`, {})).position);
  await commitSeparately();

  const acceptances = [];
  for (const [source, position] of positions) {
    for (const name of names.filter((name) => name !== source)) {
      const { status, body } = await cluster.sendUntilFinal(nodes, "GET", `/v1/databases/${name}/changes?after=${position}`);
      if (status === 200) acceptances.push(`${name} returned ${body.events.length} event for the position ${position} of ${source}`);
      else if (body.reason !== "feed_trimmed") throw new Error(`a poll returned ${status} ${JSON.stringify(body)}`);
    }
  }
  const pollCount = names.length * (names.length - 1);
  return {
    expected: `all ${pollCount} polls with the position of another database get feed_trimmed`,
    actual: `${acceptances.length} got 200. ${acceptances[0] ?? ""}`,
    isBroken: acceptances.length > 0,
  };
});
