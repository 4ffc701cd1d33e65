/**
 * The bounded cache of values that earlier transactions read or committed. An item may be stale: it is only a
 * guess, which a check or a validating read confirms before anything depends on it.
 */

import type { KeyText, ValueText } from "./text.js";

/** An estimate of the memory of an item besides its key and value. */
const ITEM_OVERHEAD_BYTES = 200;
const FILL_AFTER_EVICTION = 0.9;

/** The durable state of a key at some sequence number. `null` means that it was absent. */
export type KeyState = { readonly value: ValueText; readonly versionstamp: string } | null;

/** A string takes up to two bytes per code unit. */
function estimateItemBytes(cacheKey: string, state: KeyState): number {
  return ITEM_OVERHEAD_BYTES + 2 * (cacheKey.length + (state?.value.length ?? 0));
}

/** Evicts the items that were stored least recently. A transaction stores every item that it confirms. */
export class ValueCache {
  readonly #states = new Map<string, KeyState>();
  #sizeBytes = 0;

  constructor(private readonly capacityBytes: number) {}

  getState(databaseName: string, key: KeyText): KeyState | undefined {
    return this.#states.get(`${databaseName}/${key}`);
  }

  insertState(databaseName: string, key: KeyText, state: KeyState): void {
    const cacheKey = `${databaseName}/${key}`;
    this.#removeItem(cacheKey);
    this.#states.set(cacheKey, state);
    this.#sizeBytes += estimateItemBytes(cacheKey, state);
    if (this.#sizeBytes <= this.capacityBytes) return;
    // Eviction is batched, because each new iterator of a `Map` skips the slots of all earlier removals.
    for (const oldestKey of this.#states.keys()) {
      if (this.#sizeBytes <= this.capacityBytes * FILL_AFTER_EVICTION) break;
      this.#removeItem(oldestKey);
    }
  }

  removeState(databaseName: string, key: KeyText): void {
    this.#removeItem(`${databaseName}/${key}`);
  }

  #removeItem(cacheKey: string): void {
    const state = this.#states.get(cacheKey);
    if (state === undefined) return;
    this.#states.delete(cacheKey);
    this.#sizeBytes -= estimateItemBytes(cacheKey, state);
  }
}
