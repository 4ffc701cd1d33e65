// Two feed iterators of one client start at one position. One has a key with a bigint part beyond the limit.
// They share a poll, and its refusal ends both.
// Usage: node invalid-filter-ends-other-iterators.mjs [--control]. In the control, the invalid iterator has its own client.
import { formatJson, importSdk, IS_CONTROL, runScenario, sleepFor } from "./clients_cluster.mjs";

await runScenario(async (cluster) => {
  const { BundleBuilder, Client, requireCommitted } = await importSdk();
  const createClient = () => new Client({ gatewayUrls: cluster.urls, token: cluster.token });
  const database = await createClient().createDatabase({ name: "game", homeRegion: cluster.region });
  const { position } = await database.read({ keys: [["inbox", 42n]] });
  const receiveEvent = async (database, playerId) => {
    const options = { after: position, keys: [["inbox", playerId]], signal: AbortSignal.timeout(20_000) };
    try {
      for await (const event of database.watchChanges(options)) return `event ${event.sequence}`;
    } catch (error) {
      return `${error.name}: ${error.message.slice(0, 70)}`;
    }
  };
  const validResult = receiveEvent(database, 42n);
  const invalidResult = receiveEvent(IS_CONTROL ? createClient().getDatabase("game") : database, BigInt("9".repeat(620)));
  await sleepFor(500);
  requireCommitted(await database.commit(new BundleBuilder().setValue(["inbox", 42n], "hello")));
  console.log(`the invalid iterator: ${await invalidResult}`);
  const actual = { typescript: await validResult };
  console.log(`expected: event 1 for the valid iterator\nactual: ${formatJson(actual)}`);
  return Object.values(actual).some((result) => result !== "event 1");
});
