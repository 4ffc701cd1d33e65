/**
 * Binds each commit and cancellation under a string id to one incarnation, before its first attempt. No call changes
 * its binding, and an id keeps it until a call returns its recorded outcome. So neither a retry nor the application's
 * own repetition or cancellation reaches a later database of the name.
 *
 * A database whose bindings had to be dropped keeps their lowest incarnation, and binds every further id to that.
 */

import { excludesEffect } from "./call.js";
import { RequestError } from "./errors.js";
import { getIdAgeMs } from "./request-id.js";
import { HAS_SHARED_IO } from "./runtime.js";

/**
 * A deletion returns this long after the last report of its incarnation. So no call that begins after a deletion is
 * bound to the deleted database.
 */
const CACHE_LIFETIME_MS = 1000;
/** The cache of incarnations starts again at this size. */
const MAX_DATABASE_COUNT = 100_000;
/** The bindings that remain once the table has reached twice this size. */
const RETAINED_ID_COUNT = 100_000;

interface CachedIncarnation {
  /** The start of `request`, or of the latest call that `incarnation` has answered. */
  observedMs: number;
  request?: Promise<bigint>;
  incarnation?: bigint;
}

interface IdBinding {
  readonly name: string;
  readonly incarnation: bigint;
  /** The calls that are in progress, or that may take effect although they have ended. */
  unsettledCallCount: number;
}

function formatKey(name: string, requestId: string): string {
  return `${encodeURIComponent(name)}/${requestId}`;
}

function hasNoEffect(error: unknown): boolean {
  if (!(error instanceof RequestError)) return false;
  return error.reason === "request_id_conflict" || excludesEffect(error);
}

/**
 * Calls `send` for the UUIDv7 `requestId`, without a binding. A gateway requires one if the time of the id precedes the
 * creation of the database. For an id that is too new to precede the deletion, the cause is a slow clock.
 */
export function sendTimedCall<T>(
  requestId: string,
  send: (incarnation: bigint | undefined, startMs: number) => Promise<T>,
): Promise<T> {
  const startMs = performance.now();
  return send(undefined, startMs).catch((error: unknown) => {
    if (!(error instanceof RequestError && error.reason === "incarnation_required")) throw error;
    if (getIdAgeMs(requestId) >= CACHE_LIFETIME_MS) throw error;
    return send(error.incarnation, startMs);
  });
}

export class BindingTable {
  readonly #incarnations = new Map<string, CachedIncarnation>();
  readonly #unresolvedIds = new Map<string, IdBinding>();
  /** For each database with dropped bindings, the lowest of them. */
  readonly #droppedIncarnations = new Map<string, bigint>();

  /** `requestIncarnation` asks a gateway, for a call that began at `startMs`. */
  constructor(private readonly requestIncarnation: (name: string, startMs: number) => Promise<bigint>) {}

  /** Returns the incarnation for a call that began at `startMs`. Concurrent calls share one request. */
  async resolveIncarnation(name: string, startMs: number): Promise<bigint> {
    const cached = this.#incarnations.get(name);
    if (cached && startMs < cached.observedMs + CACHE_LIFETIME_MS) {
      try {
        const incarnation = cached.incarnation ?? (await cached.request);
        if (incarnation !== undefined) return incarnation;
      } catch {
        // The failure of a request that began before this call says nothing about this one.
      }
    }
    if (this.#incarnations.size >= MAX_DATABASE_COUNT) this.#incarnations.clear();
    const request = this.requestIncarnation(name, startMs);
    // An edge runtime abandons the request when the incoming request that started it ends.
    const entry: CachedIncarnation = { observedMs: startMs, request: HAS_SHARED_IO ? request : undefined };
    this.#incarnations.set(name, entry);
    return (entry.incarnation = await request);
  }

  /** Calls `send`, which resolves with a recorded outcome, with the binding of the commit or cancellation. */
  async sendBoundCall<T>(
    name: string,
    requestId: string,
    send: (incarnation: bigint | undefined, startMs: number) => Promise<T>,
  ): Promise<T> {
    const [key, startMs] = [formatKey(name, requestId), performance.now()];
    const incarnation = this.#findIncarnation(name, key) ?? (await this.resolveIncarnation(name, startMs));
    const binding = this.#startCall(name, key, incarnation);
    try {
      // A request without an incarnation is bound to the first.
      const outcome = await send(binding.incarnation === 0n ? undefined : binding.incarnation, startMs);
      this.#releaseBinding(key, binding);
      const cached = this.#incarnations.get(name);
      if (cached?.incarnation === binding.incarnation) cached.observedMs = Math.max(cached.observedMs, startMs);
      return outcome;
    } catch (error) {
      if (hasNoEffect(error) && --binding.unsettledCallCount === 0) this.#releaseBinding(key, binding);
      if (!(error instanceof RequestError && error.reason === "incarnation_required")) throw error;
      const message = `the request is bound to incarnation 0 of database "${name}", expected ${error.incarnation}`;
      throw new RequestError("conflict", message, error);
    }
  }

  /** Like `sendBoundCall`, for a lookup, which creates no binding. */
  async sendLookup<T>(name: string, requestId: string, send: (incarnation?: bigint) => Promise<T>): Promise<T> {
    const key = formatKey(name, requestId);
    const binding = this.#unresolvedIds.get(key);
    const outcome = await send(this.#findIncarnation(name, key));
    if (binding) this.#releaseBinding(key, binding);
    return outcome;
  }

  #findIncarnation(name: string, key: string): bigint | undefined {
    return this.#unresolvedIds.get(key)?.incarnation ?? this.#droppedIncarnations.get(name);
  }

  /** Counts a call under `key`, and returns the binding of `key`, which is `incarnation` unless it has one. */
  #startCall(name: string, key: string, incarnation: bigint): IdBinding {
    if (this.#unresolvedIds.size >= 2 * RETAINED_ID_COUNT) this.#dropLargestDatabases();
    incarnation = this.#findIncarnation(name, key) ?? incarnation;
    const binding = this.#unresolvedIds.get(key) ?? { name, incarnation, unsettledCallCount: 0 };
    binding.unsettledCallCount++;
    this.#unresolvedIds.set(key, binding);
    return binding;
  }

  /** Drops the bindings of the databases that have the most, so that one database cannot displace those of another. */
  #dropLargestDatabases(): void {
    const idCounts = new Map<string, number>();
    for (const { name } of this.#unresolvedIds.values()) idCounts.set(name, (idCounts.get(name) ?? 0) + 1);
    let totalCount = 0;
    const databases = [...idCounts].sort(([, first], [, second]) => first - second);
    const dropped = new Map(databases.filter(([, idCount]) => (totalCount += idCount) > RETAINED_ID_COUNT));
    for (const [key, { name, incarnation }] of this.#unresolvedIds) {
      if (!dropped.has(name)) continue;
      this.#unresolvedIds.delete(key);
      const lowest = this.#droppedIncarnations.get(name);
      if (lowest === undefined || incarnation < lowest) this.#droppedIncarnations.set(name, incarnation);
    }
  }

  #releaseBinding(key: string, binding: IdBinding): void {
    if (this.#unresolvedIds.get(key) === binding) this.#unresolvedIds.delete(key);
  }
}
