/**
 * The bounded cache of the values that the client has read or committed. An item may be stale: it is only a guess, which
 * a check or a validating read confirms before anything depends on it. Those compare only versionstamps, so the value of
 * an item must be the one that the key had under the item's versionstamp.
 */

import type { BundleBuilder } from "../bundle.js";
import { containsKey } from "../key.js";
import type { CommitOutcome, MutationResult } from "../outcome.js";
import type { FormattedRead, ReadResult } from "../read.js";
import { formatCounter, formatValue, type Entry, type Value } from "../value.js";
import { formatKey, parseKey, parseValue, type KeyText, type ValueText } from "./text.js";

/** An estimate of the memory of an item besides its key and value. */
const ITEM_OVERHEAD_BYTES = 200;
const FILL_AFTER_EVICTION = 0.9;

/** The durable state of a key at some sequence number. `null` means that it was absent. */
export type KeyState = { readonly value: ValueText; readonly versionstamp: string } | null;

interface Item {
  state: KeyState;
  /** The sequence number at which the key had `state`. */
  sequence: bigint;
  insertionIndex: number;
  /** False for a value from a bundle. Most items are never read, so the fields of a document are sorted only then. */
  isCanonical: boolean;
}

/** What a bundle leaves under a key: a value, none, the result of the mutation with an index, or something unknown. */
type Effect = ValueText | null | number | undefined;

export function convertToState(entry: Entry | null | undefined): KeyState {
  return entry ? { value: formatValue(entry.value, { isParsed: true }), versionstamp: entry.versionstamp } : null;
}

function listEffects({ checks, mutations }: BundleBuilder<MutationResult<Value>[]>): Map<KeyText, Effect> {
  const effects = new Map<KeyText, Effect>();
  for (const [index, { key, value = index, deletedRange, isPush }] of mutations.entries()) {
    if (key) {
      effects.set(key, value);
    } else if (deletedRange) {
      const keys = [...effects.keys(), ...checks.flatMap(({ key }) => key ?? [])];
      for (const key of keys) if (containsKey(deletedRange, parseKey(key))) effects.set(key, null);
    } else if (!isPush) {
      // It may overwrite keys that it does not name.
      for (const key of effects.keys()) effects.set(key, undefined);
    }
  }
  return effects;
}

/** A string takes up to two bytes per code unit. */
function estimateItemBytes(cacheKey: string, state: KeyState): number {
  return ITEM_OVERHEAD_BYTES + 2 * (cacheKey.length + (state?.value.length ?? 0));
}

/** Evicts the items that were stored or used least recently. */
export class ValueCache {
  readonly #items = new Map<string, Item>();
  #sizeBytes = 0;
  #insertionCount = 0;

  constructor(private readonly capacityBytes: number) {}

  getState(databaseName: string, key: KeyText): KeyState | undefined {
    const cacheKey = `${databaseName}/${key}`;
    const item = this.#items.get(cacheKey);
    if (!item) return undefined;
    this.#items.delete(cacheKey);
    this.#items.set(cacheKey, item);
    if (item.isCanonical || !item.state) return item.state;
    return {
      ...item.state,
      value: formatValue(parseValue(item.state.value), { isParsed: true, shouldSortFields: true }),
    };
  }

  /** Returns whether the cache has a version of `key` other than that of `state`. */
  hasOtherVersion(databaseName: string, key: KeyText, state: KeyState): boolean {
    const item = this.#items.get(`${databaseName}/${key}`);
    return item !== undefined && item.state?.versionstamp !== state?.versionstamp;
  }

  /** Returns the function that stores the result of a read that starts now, unless the cache is disabled. */
  prepareRead(databaseName: string, { wireKeys, consistency }: FormattedRead) {
    if (this.capacityBytes === 0) return undefined;
    const startIndex = consistency === "strong" ? this.#insertionCount : 0;
    return ({ entries, ranges, sequence }: ReadResult) => {
      const insertEntry = (key: KeyText, entry: Entry | null | undefined) =>
        this.#insertState(`${databaseName}/${key}`, convertToState(entry), sequence, startIndex, true);
      wireKeys.forEach((key, index) => insertEntry(JSON.stringify(key), entries[index]));
      // A scan adds no items, because it would evict all others.
      for (const entry of ranges.flatMap((range) => range.entries)) {
        const key = formatKey(entry.key);
        if (this.#items.has(`${databaseName}/${key}`)) insertEntry(key, entry);
      }
    };
  }

  /** Returns the function that stores the outcome of a commit that starts now, unless the cache is disabled. */
  prepareCommit(databaseName: string, bundle: BundleBuilder<MutationResult<Value>[]>) {
    if (this.capacityBytes === 0) return undefined;
    const [startIndex, effects] = [this.#insertionCount, listEffects(bundle)];
    const checkedKeys = bundle.checks.map(({ key }) => key);
    return (outcome: CommitOutcome) => {
      if (!("sequence" in outcome)) return;
      const insertState = (key: KeyText, state: KeyState, isCanonical: boolean) =>
        this.#insertState(`${databaseName}/${key}`, state, outcome.sequence, startIndex, isCanonical);
      if (outcome.status === "not_committed") {
        for (const { index, entry, erased } of outcome.failedChecks) {
          if (checkedKeys[index] && !erased) insertState(checkedKeys[index], convertToState(entry), true);
        }
        return;
      }
      for (const [key, effect] of effects) {
        const result = typeof effect === "number" ? outcome.results[effect]?.value : effect;
        const value = typeof result === "bigint" ? formatCounter(result) : result;
        if (value === undefined) this.removeState(databaseName, key);
        else insertState(key, value === null ? null : { value, versionstamp: outcome.versionstamp }, false);
      }
    };
  }

  /** `state` is at least as recent as the items with an `insertionIndex` below `startIndex`. */
  #insertState(cacheKey: string, state: KeyState, sequence: bigint, startIndex: number, isCanonical: boolean): void {
    const item = this.#items.get(cacheKey);
    // Replies overtake each other. Sequence numbers order only concurrent ones: a new database of this name starts anew.
    if (item && item.sequence > sequence && item.insertionIndex >= startIndex) return;
    if (item) this.#removeItem(cacheKey);
    this.#items.set(cacheKey, { state, sequence, insertionIndex: this.#insertionCount++, isCanonical });
    this.#sizeBytes += estimateItemBytes(cacheKey, state);
    if (this.#sizeBytes <= this.capacityBytes) return;
    // Eviction is batched, because each new iterator of a `Map` skips the slots of all earlier removals.
    for (const oldestKey of this.#items.keys()) {
      if (this.#sizeBytes <= this.capacityBytes * FILL_AFTER_EVICTION) break;
      this.#removeItem(oldestKey);
    }
  }

  removeState(databaseName: string, key: KeyText): void {
    this.#removeItem(`${databaseName}/${key}`);
  }

  #removeItem(cacheKey: string): void {
    const item = this.#items.get(cacheKey);
    if (!item) return;
    this.#items.delete(cacheKey);
    this.#sizeBytes -= estimateItemBytes(cacheKey, item.state);
  }
}
