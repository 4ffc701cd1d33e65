/** The properties of the JavaScript runtime that the SDK depends on. */

interface Runtime {
  process?: { versions?: { node?: string; bun?: string }; getBuiltinModule?: (name: string) => unknown };
  navigator?: { userAgent?: string };
  Deno?: {
    createHttpClient?: (options: object) => object;
    env?: { get(name: string): string | undefined };
    permissions?: { querySync?(permission: { name: "env"; variable: string }): { state: string } };
  };
}

const { process, navigator, Deno } = globalThis as Runtime;
// Other runtimes emulate `process`, but name themselves in `navigator`, which Node.js 20 lacks.
const [runtimeName = process?.versions?.node ? "Node.js" : "", runtimeVersion = ""] =
  navigator?.userAgent?.split("/") ?? [];

/**
 * Whether timers and connections belong to the process. In an edge runtime they belong to the incoming request that
 * created them: they end with it, and no other request may use them. An unknown runtime is treated like that.
 */
export const HAS_SHARED_IO = ["Node.js", "Deno", "Bun"].includes(runtimeName);

/** Bun's `fetch` queues the requests of a process beyond 256. Before version 1.4, its `node:http` wraps that `fetch`. */
const hasNodeHttp =
  runtimeName === "Node.js" || (runtimeName === "Bun" && !/^1\.[0-3]\./.test(process?.versions?.bun ?? ""));

/** In earlier versions, `node:http` wraps `fetch`, reuses no connection, and ends the process if a response is truncated. */
const MIN_DENO_VERSION_WITH_NODE_HTTP = "2.7.14";
const hasDenoNodeHttp =
  runtimeName === "Deno" && runtimeVersion.localeCompare(MIN_DENO_VERSION_WITH_NODE_HTTP, "en", { numeric: true }) >= 0;

/** Returns the values of the variable `name` in upper and lower case, or `undefined` if Deno may read neither. */
function readDenoValues(name: string): string[] | undefined {
  const variables = [name, name.toLowerCase()].filter(
    (variable) => Deno?.permissions?.querySync?.({ name: "env", variable }).state === "granted",
  );
  return variables.length > 0 ? variables.flatMap((variable) => Deno?.env?.get(variable) ?? []) : undefined;
}

/** Returns whether `network`, in CIDR notation, contains the loopback address `host`. */
function containsAddress(network: string, host: string): boolean {
  const [, address, prefixLength] = /^(::1|\d+(?:\.\d+){3})\/(\d+)$/.exec(network) ?? [];
  const getPrefix = (text: string) =>
    Math.floor(text.split(".").reduce((sum, octet) => sum * 256 + Number(octet), 0) / 2 ** (32 - Number(prefixLength)));
  return address !== undefined && (address === host || getPrefix(address) === getPrefix(host));
}

/** Throws if the environment shows that Deno would send a request for the loopback `http` URL to a proxy. */
export function rejectProxiedLoopback(parameter: string, { origin, hostname }: URL): void {
  if (runtimeName !== "Deno" || hasDenoNodeHttp) return;
  const proxyVariable = ["HTTP_PROXY", "ALL_PROXY"].find((name) => readDenoValues(name)?.some(Boolean));
  const host = hostname.replace(/[[\]]/g, "");
  // The wildcard matches no IP address.
  const exemptNames = host === "localhost" ? [host, "*"] : [host];
  const isExempt = (entry: string) => exemptNames.includes(entry) || containsAddress(entry, host);
  const exemptions = readDenoValues("NO_PROXY");
  if (!proxyVariable || !exemptions || exemptions[0]?.split(",").some((entry) => isExempt(entry.trim()))) return;
  throw new TypeError(
    `${parameter} is ${origin}, whose token Deno ${runtimeVersion} would send unencrypted to ${proxyVariable}, ` +
      `expected ${host} in NO_PROXY, Deno ${MIN_DENO_VERSION_WITH_NODE_HTTP} or later, or allowPlaintext: true`,
  );
}

function createFetchOptions(poolOptions: object): object | undefined {
  return Deno?.createHttpClient ? { client: Deno.createHttpClient({ ...poolOptions, http2: false }) } : undefined;
}

/**
 * With HTTP/2, Deno's `fetch` sends all requests to an origin on one connection and never replaces a silent one. The
 * HTTP clients are created on import, because `deno test` reports one that a test leaves open as a leak.
 */
export const POOLED_FETCH_OPTIONS = createFetchOptions({});
/** The options with which `fetch` opens a new connection, if the runtime has any. */
export const UNPOOLED_FETCH_OPTIONS =
  runtimeName === "Bun" ? { keepalive: false } : createFetchOptions({ poolMaxIdlePerHost: 0 });

/**
 * Returns `body` in a form that `fetch` sends at most once. Deno re-sends a string when a reused connection closes, and
 * the refusal of that copy would hide one that can take effect. It streams a `Blob`, which it cannot repeat.
 */
export function protectBody(body: string): string | Blob {
  return Deno ? new Blob([body]) : body;
}

/**
 * Returns a module of Node.js 20.16 or Bun 1.4 and later, without an import that a bundler would have to resolve.
 * With `allowsDeno`, it also returns that of Deno 2.7.14 and later.
 */
export function loadNodeModule<Module>(name: string, allowsDeno = false): Module | undefined {
  const isAvailable = hasNodeHttp || (allowsDeno && hasDenoNodeHttp);
  return isAvailable ? (process?.getBuiltinModule?.(name) as Module | undefined) : undefined;
}
