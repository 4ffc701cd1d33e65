// A "read or create" transaction on an existing key fails while commits are refused, because the cache holds the key as absent.
// --control: the cache is cold.
import { IS_CONTROL, formatJson, importSdk, runScenario } from "./clients_cluster.mjs";

const { BundleBuilder, Client, requireCommitted } = await importSdk();

await runScenario(async (cluster) => {
  const createClient = () => new Client({ gatewayUrls: cluster.urls, token: cluster.token });
  const otherServer = await createClient().createDatabase({ name: "game", homeRegion: cluster.region, maxSizeBytes: 1 << 20 });
  const game = createClient().getDatabase("game");
  if (!IS_CONTROL) await game.transact((transaction) => transaction.getValue(["profile"]));
  requireCommitted(await otherServer.commit(new BundleBuilder().setValue(["profile"], "level 7").setValue(["large"], crypto.getRandomValues(new Uint8Array(65_000)))));
  // The records of failed checks fill `max_request_bytes`, which is 32 MiB.
  for (let commitCount = 0; (await otherServer.commit(new BundleBuilder().checkAbsent(["large"]).setValue(["other"], ""))).reason !== "request_id_quota_exceeded"; commitCount++) {
    if (commitCount > 2000) throw new Error("2000 commits did not reach max_request_bytes");
  }
  const readOrCreateProfile = async (transaction) => (await transaction.getValue(["profile"])) ?? (transaction.setValue(["profile"], "level 1"), "level 1");
  const results = [];
  for (let index = 0; index < 3; index++) results.push(await game.transact(readOrCreateProfile).then(({ value }) => value, (error) => `${error.name} ${error.outcome?.status} ${error.outcome?.reason}`));
  console.log(formatJson(results));
  return results.some((result) => result !== "level 7");
});
