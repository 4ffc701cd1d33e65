/** An index of a run's mutations that lets the run read its own writes. */

import type { CounterBounds } from "../bundle.js";
import { compareValidKeys, containsKey, type Key, type KeyRange } from "../key.js";
import { formatCounter } from "../value.js";
import { parseKey, parseValue, type KeyText, type ValueText } from "./text.js";

/** Returns the result of one mutation of a counter, which is `undefined` if the key is absent. */
export type CounterUpdate = (counter: bigint | undefined) => bigint;

/** The combined effect of a run's mutations on one key. `updates` apply in order to the stored value. */
export type PendingWrite = { readonly replacement: ValueText | null } | { readonly updates: readonly CounterUpdate[] };

/** Without `clamp`, a sum outside the bounds stays as it is, because it rejects the bundle at its commit. */
export function createAddition(amount: bigint, { min, max, clamp }: CounterBounds): CounterUpdate {
  return (counter = 0n) => {
    const sum = counter + amount;
    if (clamp && min !== undefined && sum < min) return min;
    return clamp && max !== undefined && sum > max ? max : sum;
  };
}

/** Returns whether the run's view of a key is independent of the stored value. */
export function isReplacement(write: PendingWrite | undefined): write is { readonly replacement: ValueText | null } {
  return write !== undefined && "replacement" in write;
}

/** Returns the run's view of a key. An overflow or a value of another type rejects the bundle at its commit. */
export function applyWrite(write: PendingWrite | undefined, storedValue: ValueText | null): ValueText | null {
  if (write === undefined) return storedValue;
  if (isReplacement(write)) return write.replacement;
  const value = storedValue === null ? undefined : parseValue(storedValue);
  if (value !== undefined && typeof value !== "bigint") return storedValue;
  return formatCounter(write.updates.reduce((counter, updateCounter) => updateCounter(counter), value)!);
}

export class WriteSet {
  constructor(
    /** Takes precedence over `deletedRanges`. */
    private readonly writes = new Map<KeyText, PendingWrite>(),
    private readonly deletedRanges: KeyRange[] = [],
  ) {}

  takeSnapshot(): WriteSet {
    return new WriteSet(new Map(this.writes), [...this.deletedRanges]);
  }

  replaceValue(key: KeyText, replacement: ValueText | null): void {
    this.writes.set(key, { replacement });
  }

  deleteRange(range: KeyRange): void {
    for (const key of this.#listKeysIn(range)) this.replaceValue(key, null);
    this.deletedRanges.push(range);
  }

  updateCounter(key: KeyText, update: CounterUpdate): void {
    const write = this.findWrite(key);
    if (isReplacement(write)) this.replaceValue(key, applyWrite({ updates: [update] }, write.replacement));
    else this.writes.set(key, { updates: [...(write?.updates ?? []), update] });
  }

  findWrite(key: KeyText): PendingWrite | undefined {
    const isDeleted = () => this.deletedRanges.some((range) => containsKey(range, parseKey(key)));
    return this.writes.get(key) ?? (isDeleted() ? { replacement: null } : undefined);
  }

  listWrittenKeys(): KeyText[] {
    return [...this.writes.keys()];
  }

  #listKeysIn(range: KeyRange): KeyText[] {
    return this.listWrittenKeys().filter((key) => containsKey(range, parseKey(key)));
  }

  /** Returns the run's view, in ascending order, of the keys that `isCovered`, given all their `storedValues`. */
  applyToPage(
    isCovered: (key: Key) => boolean,
    storedValues: readonly (readonly [KeyText, ValueText])[],
  ): { key: Key; value: ValueText }[] {
    const writtenKeys = this.listWrittenKeys().filter((key) => isCovered(parseKey(key)));
    const values = new Map<KeyText, ValueText | null>([
      ...writtenKeys.map((key) => [key, null] as const),
      ...storedValues,
    ]);
    const view = [...values].flatMap(([key, storedValue]) => {
      const value = applyWrite(this.findWrite(key), storedValue);
      return value === null ? [] : [{ key: parseKey(key), value }];
    });
    return view.sort((left, right) => compareValidKeys(left.key, right.key));
  }

  /** Returns the number of keys in `range` that the run has deleted, or infinity if a range deletion overlaps it. */
  countDeletedKeys(range: KeyRange): number {
    if (this.deletedRanges.some((deletedRange) => canOverlap(deletedRange, range))) return Infinity;
    return this.#listKeysIn(range).filter((key) => applyWrite(this.findWrite(key), formatCounter(0n)) === null).length;
  }
}

/** Returns false only if no key lies in both ranges. */
function canOverlap(left: KeyRange, right: KeyRange): boolean {
  // The empty bytes part is the smallest part, so this is the first key under a prefix.
  const getFirstKey = (prefix?: Key) => prefix && [...prefix, new Uint8Array()];
  const lowerBounds = [left.start, right.start, getFirstKey(left.prefix), getFirstKey(right.prefix)];
  const firstCommonKey =
    lowerBounds
      .filter((key) => key !== undefined)
      .sort(compareValidKeys)
      .at(-1) ?? [];
  return containsKey(left, firstCommonKey) && containsKey(right, firstCommonKey);
}
