/** Changes of tokens while the only node of a region is paused. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { useCluster, waitUntil } from "./harness.js";

const cluster = await useCluster(["--regions=3", "--nodes-per-region=1", "--rtt-ms=10"]);

test("a revocation or rotation names the node whose shard has not confirmed it", async () => {
  const [pausedNode, ...otherNodes] = cluster.nodes;
  const client = cluster.connectClient({ gatewayUrls: otherNodes.map(({ url }) => url) });
  const definition = { databases: ["game-*"], access: "read" } as const;
  const [revoked, rotated] = [await client.createToken(definition), await client.createToken(definition)];
  const unconfirmedNodes = [pausedNode!.name];
  process.kill(pausedNode!.pid, "SIGSTOP");
  try {
    // The revocation is retried through an election, which the rotation would not be.
    await assert.rejects(client.revokeToken(revoked.id), { reason: "unavailable", unconfirmedNodes });
    const [rotation] = await Promise.all([
      client.rotateToken(rotated.id),
      assert.rejects(client.confirmTokens(), { reason: "unavailable", unconfirmedNodes }),
    ]);
    assert.deepEqual(rotation.unconfirmedNodes, unconfirmedNodes);
    assert.ok(rotation.token.length > 0 && rotation.token !== rotated.token);
  } finally {
    process.kill(pausedNode!.pid, "SIGCONT");
  }
  await waitUntil("every node has confirmed the revocation", () =>
    client.revokeToken(revoked.id).then(
      () => true,
      () => false,
    ),
  );
  await client.confirmTokens();
});
