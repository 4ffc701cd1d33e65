/** The properties of the JavaScript runtime that the SDK depends on. */

interface Runtime {
  process?: { versions?: { node?: string }; getBuiltinModule?: (name: string) => unknown };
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
export const HAS_SHARED_IO = ["Node.js", "Deno"].includes(runtimeName);

function createFetchOptions(poolOptions: object): object {
  return Deno?.createHttpClient ? { client: Deno.createHttpClient({ ...poolOptions, http2: false }) } : {};
}

/**
 * With HTTP/2, Deno's `fetch` sends all requests to an origin on one connection and never replaces a silent one. The
 * HTTP clients are created on import, because `deno test` reports one that a test leaves open as a leak.
 */
export const POOLED_FETCH_OPTIONS = createFetchOptions({});
export const UNPOOLED_FETCH_OPTIONS = createFetchOptions({ poolMaxIdlePerHost: 0 });

/** Returns a module of Node.js 20.16 or later, without an import that a bundler would have to resolve. */
export function loadNodeModule<Module>(name: string): Module | undefined {
  return runtimeName === "Node.js" ? (process?.getBuiltinModule?.(name) as Module | undefined) : undefined;
}
