/** The settings of a client. */

export interface ClientConfig {
  /** The `http` or `https` URLs of nodes, normally those of the client's own region. */
  gatewayUrls: readonly string[];
  /** The bearer token. */
  token: string;
  /** The time without a reply after which a request also goes to another gateway. The default is 2,000. */
  attemptTimeoutMs?: number;
  /** The time after which a call ends with `timeout`, or with its last refusal. The default is 30,000. */
  totalTimeoutMs?: number;
  /** The retries per second that are permitted while no call succeeds. The default is 100. */
  minRetriesPerS?: number;
  /** The number of unfinished calls at which a new call fails with `overloaded`. The default is 20,000. */
  maxPendingCallCount?: number;
  /** The capacity of the cache of `transact`, over all databases. The default is 16 MiB. */
  transactionCacheBytes?: number;
  /** The number of times that `transact` runs its function before it fails with a conflict. The default is 20. */
  maxTransactionRunCount?: number;
  /** Sends the requests. The default is `node:http` on Node.js, and the global `fetch` elsewhere. */
  fetch?: (url: string, init: RequestInit) => Promise<Response>;
}

const DEFAULT_LIMITS = {
  attemptTimeoutMs: 2000,
  totalTimeoutMs: 30_000,
  minRetriesPerS: 100,
  maxPendingCallCount: 20_000,
  transactionCacheBytes: 16 << 20,
  maxTransactionRunCount: 20,
};
/** `setTimeout` fires at once for a delay of 2^31 ms or more. */
const MAX_LIMIT = 2 ** 30;

export type ResolvedConfig = ClientConfig & typeof DEFAULT_LIMITS;

/** Validates `config`, and fills in the defaults. */
export function resolveConfig(config: ClientConfig): ResolvedConfig {
  const limits = { ...DEFAULT_LIMITS };
  for (const name of Object.keys(limits) as (keyof typeof limits)[]) {
    const [limit, minimum] = [config[name] ?? limits[name], name === "transactionCacheBytes" ? 0 : 1];
    if (!(limit >= minimum && limit <= MAX_LIMIT)) {
      throw new RangeError(`${name} is ${limit}, expected ${minimum} to ${MAX_LIMIT}`);
    }
    limits[name] = limit;
  }
  const token = typeof config.token === "string" ? config.token.trim() : "";
  if (!/^[!-~]+$/.test(token)) throw new TypeError("token is empty or not printable ASCII, expected a bearer token");
  if (!Array.isArray(config.gatewayUrls) || config.gatewayUrls.length === 0) {
    throw new TypeError("gatewayUrls is empty or not an array, expected at least one URL");
  }
  const gatewayUrls = config.gatewayUrls.map((text: string, index) => {
    const url = URL.canParse(text) ? new URL(text) : undefined;
    if (url?.protocol !== "http:" && url?.protocol !== "https:") {
      throw new TypeError(`gatewayUrls[${index}] is ${text}, expected an http or https URL`);
    }
    return url.origin + url.pathname.replace(/\/$/, "");
  });
  return { ...limits, gatewayUrls, token, fetch: config.fetch };
}
