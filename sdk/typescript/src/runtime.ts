/** The properties of the JavaScript runtime that the SDK depends on. */

interface Runtime {
  process?: { versions?: { node?: string; bun?: string }; getBuiltinModule?: (name: string) => unknown };
  navigator?: { userAgent?: string };
  Deno?: { createHttpClient?: (options: object) => object };
}

const { process, navigator, Deno } = globalThis as Runtime;
// Other runtimes emulate `process`, but name themselves in `navigator`, which Node.js 20 lacks.
const runtimeName = navigator?.userAgent?.split("/")[0] ?? (process?.versions?.node ? "Node.js" : "");

/**
 * Whether timers and connections belong to the process. In an edge runtime they belong to the incoming request that
 * created them: they end with it, and no other request may use them. An unknown runtime is treated like that.
 */
export const HAS_SHARED_IO = ["Node.js", "Deno", "Bun"].includes(runtimeName);

/** Bun's `fetch` queues the requests of a process beyond 256. Before version 1.4, its `node:http` wraps that `fetch`. */
const hasNodeHttp =
  runtimeName === "Node.js" || (runtimeName === "Bun" && !/^1\.[0-3]\./.test(process?.versions?.bun ?? ""));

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
 * With `allowsDeno`, it also returns that of Deno.
 */
export function loadNodeModule<Module>(name: string, allowsDeno = false): Module | undefined {
  const isAvailable = hasNodeHttp || (allowsDeno && runtimeName === "Deno");
  return isAvailable ? (process?.getBuiltinModule?.(name) as Module | undefined) : undefined;
}
