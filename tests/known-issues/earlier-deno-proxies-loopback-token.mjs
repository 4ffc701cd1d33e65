// On Deno before 2.7.14 without the permission to read the environment, the token of a loopback URL reaches HTTP_PROXY.
// The installed Deno names itself 2.5.6, so that the SDK takes the same `fetch`. --control keeps its own version.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import path from "node:path";
import process from "node:process";

const IS_CONTROL = process.argv.includes("--control");
const CHECKOUT = path.resolve(process.env.KUROSHIO_CHECKOUT ?? ".");

async function startServer(tokens) {
  const server = createServer((request, response) => {
    tokens.push(request.headers.authorization);
    response.writeHead(401).end();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

const [gatewayTokens, proxyTokens] = [[], []];
const config = { gatewayUrls: [await startServer(gatewayTokens)], token: "token", totalTimeoutMs: 10_000 };
const env = { PATH: process.env.PATH, HTTP_PROXY: await startServer(proxyTokens), DENO_NO_UPDATE_CHECK: "1" };
const child = spawn("deno", ["run", "--no-prompt", "--allow-net=127.0.0.1", `--allow-read=${CHECKOUT}`, "-"], {
  env,
  stdio: ["pipe", "inherit", "inherit"],
});
child.stdin.end(`if (!${IS_CONTROL}) Object.defineProperty(navigator, "userAgent", { value: "Deno/2.5.6" });
  const { Client } = await import(${JSON.stringify(`${CHECKOUT}/sdk/typescript/dist/index.js`)});
  await new Client(${JSON.stringify(config)}).getDatabase("game").getEntry(["gold"]).catch(() => undefined);
  Deno.exit(0);`);
await once(child, "close");
console.log(`expected: 0 requests at the proxy\nactual: ${proxyTokens.length}, and ${gatewayTokens.length} at the gateway`);
process.exit(proxyTokens.includes("Bearer token") ? 1 : gatewayTokens.length > 0 ? 0 : 2);
