/** The settings of a client. */

import {
  allowUndefined,
  createArrayParser,
  createIntegerParser,
  describeMismatch,
  parseBoolean,
  parseFields,
  parseFunction,
  parseString,
  type Parser,
} from "./validation.js";
import { HAS_SHARED_IO, rejectProxiedLoopback } from "./runtime.js";

export interface ClientConfig {
  /** The `https` or loopback `http` URLs of nodes, normally those of the client's own region. */
  gatewayUrls: readonly string[];
  /** The bearer token. */
  token: string;
  /** Permits `http` URLs of other machines, to which the token and the data go unencrypted. The default is false. */
  allowPlaintext?: boolean;
  /** The time without a reply or a heartbeat after which a request also goes to another gateway. The default is 2,000. */
  attemptTimeoutMs?: number;
  /** The time after which a call ends with `timeout`, or with its last refusal. The default is 30,000. */
  totalTimeoutMs?: number;
  /**
   * The longest time for which a call waits in the client while its database answers earlier calls. It then fails with
   * `overloaded`, or at once if the queue cannot drain in this time. The default is 30,000.
   */
  overloadTimeoutMs?: number;
  /** The retries per second that are permitted while no call succeeds. The default is 100. */
  minRetriesPerS?: number;
  /**
   * The number of unfinished calls at which a new call, or the newest one of a longer queue, fails with `overloaded`.
   * The default is 100,000, or 20,000 in an edge runtime.
   */
  maxPendingCallCount?: number;
  /** The connections that large calls occupy, half of them for one database. Further ones wait. The default is 512. */
  maxConnectionCount?: number;
  /** The capacity of the cache of `transact`, which all reads and commits update. The default is 16 MiB. */
  transactionCacheBytes?: number;
  /** The number of conflicts, other than among its own calls, after which `transact` fails. The default is 20. */
  maxTransactionRunCount?: number;
  /** Sends the requests. The default is `node:http` on Node.js, and the global `fetch` elsewhere. */
  fetch?: (url: string, init: RequestInit) => Promise<Response>;
}

/** `setTimeout` fires at once for a delay of 2^31 ms or more. */
const MAX_LIMIT = 2 ** 30;
/** Matches a `hostname` as `URL` normalizes it. The last form is 127.0.0.0/8 mapped to IPv6. */
export const LOOPBACK_HOST = /^(?:localhost|127(?:\.\d+){3}|\[::1\]|\[::ffff:7f[\da-f]{2}:[\da-f]+\])$/;
/** A host with a scheme or a port. Any other text could contain a credential, so no message quotes it. */
const QUOTABLE_URL = /^(?:\w+:\/\/[\w.-]+(?::\d+)?|[\w.-]+:\d+)\/?$/;

function parseToken(parameter: string, value: unknown): string {
  const token = typeof value === "string" ? value.trim() : "";
  if (/^[!-~]+$/.test(token)) return token;
  throw new TypeError(`${parameter} is empty or not printable ASCII, expected a bearer token`);
}

function parseGatewayUrl(parameter: string, value: unknown): URL {
  const text = value instanceof URL ? value.href : parseString(parameter, value);
  const url = URL.canParse(text) ? new URL(text) : undefined;
  if (url?.protocol !== "http:" && url?.protocol !== "https:") {
    throw new TypeError(`${parameter} is ${QUOTABLE_URL.test(text) ? text : "invalid"}, expected an http or https URL`);
  }
  if (url.username || url.password || url.search || url.hash) {
    throw new TypeError(`${parameter} has credentials, a query or a fragment, expected only a host, port and path`);
  }
  return url;
}

/** For a time or a rate, which may have a fraction. */
function parseQuantity(parameter: string, value: unknown): number {
  if (typeof value !== "number") throw describeMismatch(parameter, value, "a number");
  if (value >= 1 && value <= MAX_LIMIT) return value;
  throw new RangeError(`${parameter} is ${value}, expected 1 to ${MAX_LIMIT}`);
}

function createCountParser(minimum: bigint): Parser<number> {
  const parseInteger = createIntegerParser(minimum, BigInt(MAX_LIMIT));
  return (parameter, value) => Number(parseInteger(parameter, value));
}

const REQUIRED_FIELDS = { gatewayUrls: createArrayParser(parseGatewayUrl), token: parseToken };
const OPTIONAL_FIELDS = {
  allowPlaintext: allowUndefined(parseBoolean),
  attemptTimeoutMs: allowUndefined(parseQuantity),
  totalTimeoutMs: allowUndefined(parseQuantity),
  overloadTimeoutMs: allowUndefined(parseQuantity),
  minRetriesPerS: allowUndefined(parseQuantity),
  maxPendingCallCount: allowUndefined(createCountParser(1n)),
  maxConnectionCount: allowUndefined(createCountParser(1n)),
  transactionCacheBytes: allowUndefined(createCountParser(0n)),
  maxTransactionRunCount: allowUndefined(createCountParser(1n)),
  fetch: allowUndefined(parseFunction<ClientConfig["fetch"]>),
};

export type ResolvedConfig = ReturnType<typeof resolveConfig>;

/** Validates `config`, and fills in the defaults. */
export function resolveConfig(config: ClientConfig) {
  const fields = parseFields("config", config, REQUIRED_FIELDS, OPTIONAL_FIELDS);
  if (fields.gatewayUrls.length === 0) throw new TypeError("config.gatewayUrls is empty, expected at least one URL");
  const gatewayUrls = fields.gatewayUrls.map((url, index) => {
    const requiresLoopback = url.protocol === "http:" && !fields.allowPlaintext;
    if (requiresLoopback && !LOOPBACK_HOST.test(url.hostname)) {
      throw new TypeError(
        `config.gatewayUrls[${index}] is ${url.origin}, which would send the token unencrypted, ` +
          "expected https, a loopback address or allowPlaintext: true",
      );
    }
    if (requiresLoopback && !fields.fetch) rejectProxiedLoopback(`config.gatewayUrls[${index}]`, url);
    return url.origin + url.pathname.replace(/\/$/, "");
  });
  return {
    gatewayUrls,
    token: fields.token,
    attemptTimeoutMs: fields.attemptTimeoutMs ?? 2000,
    totalTimeoutMs: fields.totalTimeoutMs ?? 30_000,
    overloadTimeoutMs: fields.overloadTimeoutMs ?? 30_000,
    minRetriesPerS: fields.minRetriesPerS ?? 100,
    maxPendingCallCount: fields.maxPendingCallCount ?? (HAS_SHARED_IO ? 100_000 : 20_000),
    maxConnectionCount: fields.maxConnectionCount ?? 512,
    transactionCacheBytes: fields.transactionCacheBytes ?? 16 << 20,
    maxTransactionRunCount: fields.maxTransactionRunCount ?? 20,
    fetch: fields.fetch,
  };
}
