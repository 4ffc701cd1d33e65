// A document has the field name that serde_json reserves. --control: another name.
import { IS_CONTROL, importFromCheckout, importSdk, runScenario } from "./clients_cluster.mjs";

const { BundleBuilder, Client } = await importSdk();
const { openKv } = await importFromCheckout(".test-tools/node_modules/@deno/kv/esm/npm.js");

await runScenario(async (cluster) => {
  const game = await new Client({ gatewayUrls: cluster.urls, token: cluster.token }).createDatabase({ name: "game", homeRegion: cluster.region });
  const document = { members: { alice: "leader", [IS_CONTROL ? "$bob" : "$serde_json::private::RawValue"]: "1" } };
  const firstOutcome = await game.commit(new BundleBuilder().setValue(["guild"], { json: document }));
  if (firstOutcome.status !== "committed") return console.log(firstOutcome), true;
  const { status, message } = await game.commit(new BundleBuilder().setValue(["guild"], (await game.getEntry(["guild"])).value));
  const kvValue = (await (await openKv(`${cluster.urls[0]}/kv/game`, { accessToken: cluster.token })).get(["guild"])).value;
  console.log({ rewriteStatus: status, message, kvValueType: kvValue.constructor.name });
  return status !== "committed" || kvValue.members?.alice !== "leader";
});
