/**
 * Binds each commit and cancellation under a string id to one incarnation, before its first attempt. No call changes
 * its binding, and an id keeps it until a call returns its recorded outcome. So neither a retry nor the application's
 * own repetition or cancellation reaches a later database of the name.
 */

import { excludesEffect } from "./call.js";
import { RequestError } from "./errors.js";
import { HAS_SHARED_IO } from "./runtime.js";

/**
 * A deletion returns this long after the last report of its incarnation. So no call that begins after a deletion is
 * bound to the deleted database.
 */
const CACHE_LIFETIME_MS = 1000;
/** The cache of incarnations starts again at this size. */
const MAX_DATABASE_COUNT = 100_000;
/** The latest unresolved ids that keep their bindings. The table holds up to twice as many. */
const RETAINED_ID_COUNT = 100_000;

interface CachedIncarnation {
  /** The start of `request`, or of the latest call that `incarnation` has answered. */
  observedMs: number;
  request?: Promise<bigint>;
  incarnation?: bigint;
}

interface IdBinding {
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

export class BindingTable {
  readonly #incarnations = new Map<string, CachedIncarnation>();
  #unresolvedIds = new Map<string, IdBinding>();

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
    const incarnation = this.#unresolvedIds.get(key)?.incarnation ?? (await this.resolveIncarnation(name, startMs));
    const binding = this.#startCall(key, incarnation);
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
    const outcome = await send(binding?.incarnation);
    if (binding) this.#releaseBinding(key, binding);
    return outcome;
  }

  /** Counts a call under `key`, and returns the binding of `key`, which is `incarnation` unless it has one. */
  #startCall(key: string, incarnation: bigint): IdBinding {
    const binding = this.#unresolvedIds.get(key) ?? { incarnation, unsettledCallCount: 0 };
    binding.unsettledCallCount++;
    // The insertion order is that of the latest calls.
    this.#unresolvedIds.delete(key);
    if (this.#unresolvedIds.size >= 2 * RETAINED_ID_COUNT) {
      this.#unresolvedIds = new Map([...this.#unresolvedIds].slice(RETAINED_ID_COUNT));
    }
    this.#unresolvedIds.set(key, binding);
    return binding;
  }

  #releaseBinding(key: string, binding: IdBinding): void {
    if (this.#unresolvedIds.get(key) === binding) this.#unresolvedIds.delete(key);
  }
}
