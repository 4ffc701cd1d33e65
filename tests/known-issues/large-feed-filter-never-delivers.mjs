// The TypeScript SDK watches 1,000 keys of 53 bytes, which is within the limits of a feed filter. It puts them into a URL of 79 KB.
// On Deno the iterator retries silently for ever, and on Node.js it throws `unexpected_response`.
// Usage: node large-feed-filter-never-delivers.mjs [--control]. The control watches 700 such keys.
import process from "node:process";
import { fileURLToPath } from "node:url";
import { CHECKOUT, formatJson, importSdk, IS_CONTROL, runProgram, runScenario } from "./clients_cluster.mjs";

const KEY_COUNT = IS_CONTROL ? 700 : 1000;
/** Longer than `totalTimeoutMs`. */
const TIMEOUT_MS = 45_000;
const { BundleBuilder, Client, requireCommitted } = await importSdk();

async function receiveEvent() {
  const database = new Client({ gatewayUrls: process.env.GATEWAY_URLS.split(","), token: process.env.KUROSHIO_TOKEN }).getDatabase("game");
  const keys = Array.from({ length: KEY_COUNT }, () => ["player", crypto.randomUUID(), "inbox"]);
  const { position } = await database.read({ keys: [keys[0]] });
  requireCommitted(await database.commit(new BundleBuilder().setValue(keys[0], "hello")));
  try {
    for await (const { changes } of database.watchChanges({ after: position, keys, omitEmpty: true, signal: AbortSignal.timeout(TIMEOUT_MS) })) {
      return changes[0].value;
    }
    return `no event and no error in ${TIMEOUT_MS} ms`;
  } catch (error) {
    return `${error.reason}: ${error.message.slice(0, 45)}`;
  }
}

if (process.argv.includes("--child")) {
  console.log(await receiveEvent());
  process.exit(0);
}

await runScenario(async (cluster) => {
  await new Client({ gatewayUrls: cluster.urls, token: cluster.token }).createDatabase({ name: "game", homeRegion: cluster.region });
  const environment = { GATEWAY_URLS: cluster.urls.join(), KUROSHIO_TOKEN: cluster.token, DENO_DIR: `${cluster.directory}/deno` };
  const runChild = async (runtime) => (await runProgram([...runtime, fileURLToPath(import.meta.url), "--child", ...process.argv.slice(2)], environment)).trim();
  const [deno, node] = await Promise.all([[`${CHECKOUT}/.test-tools/node_modules/deno/deno`, "run", "-A"], [process.execPath]].map(runChild));
  console.log(`expected: the event with "hello" on both runtimes\nactual: ${formatJson({ deno, node })}`);
  return deno !== "hello" || node !== "hello";
});
