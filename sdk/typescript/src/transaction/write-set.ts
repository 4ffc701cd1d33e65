/** An index of mutations, which lets a run read its own writes and those of the earlier runs of its batch. */

import type { CounterBounds } from "../bundle.js";
import { compareValidKeys, computePrefixEnd, containsKey, type Key, type KeyRange } from "../key.js";
import { formatCounter } from "../value.js";
import { parseKey, parseValue, type KeyText, type ValueText } from "./text.js";

/** The keys by which a first page is extended if it may reach into a deleted range. */
const ESTIMATED_RANGE_KEY_COUNT = 64;

/** Returns the result of one mutation of a counter, or `undefined` if it fails. An absent `counter` is `undefined`. */
export type CounterUpdate = (counter: bigint | undefined) => bigint | undefined;

/** The combined effect of a run's mutations on one key. `updates` apply in order to the stored value. */
export type PendingWrite = { readonly replacement: ValueText | null } | { readonly updates: readonly CounterUpdate[] };

export function createAddition(amount: bigint, { min, max, clamp }: CounterBounds): CounterUpdate {
  return (counter = 0n) => {
    const sum = counter + amount;
    if (min !== undefined && sum < min) return clamp ? min : undefined;
    if (max !== undefined && sum > max) return clamp ? max : undefined;
    return sum === BigInt.asIntN(64, sum) ? sum : undefined;
  };
}

/** Returns the value after `update`, or `undefined` if it fails on `storedValue`. */
export function applyUpdate(update: CounterUpdate, storedValue: ValueText | null): ValueText | undefined {
  const value = storedValue === null ? undefined : parseValue(storedValue);
  const counter = value === undefined || typeof value === "bigint" ? update(value) : undefined;
  return counter === undefined ? undefined : formatCounter(counter);
}

/** Returns whether the run's view of a key is independent of the stored value. */
export function isReplacement(write: PendingWrite | undefined): write is { readonly replacement: ValueText | null } {
  return write !== undefined && "replacement" in write;
}

/** Returns the run's view of a key. An update that fails changes nothing here, and rejects the bundle at its commit. */
export function applyWrite(write: PendingWrite | undefined, storedValue: ValueText | null): ValueText | null {
  if (write === undefined) return storedValue;
  if (isReplacement(write)) return write.replacement;
  return write.updates.reduce((value, update) => applyUpdate(update, value) ?? value, storedValue);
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

  isEmpty(): boolean {
    return this.writes.size === 0 && this.deletedRanges.length === 0;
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

  /** Returns the number of keys in `range` that the run has deleted, with an estimate for its range deletions. */
  countDeletedKeys(range: KeyRange): number {
    const hasOverlap = this.deletedRanges.some((deletedRange) => canOverlap(deletedRange, range));
    const keys = this.#listKeysIn(range).filter((key) => applyWrite(this.findWrite(key), formatCounter(0n)) === null);
    return keys.length + (hasOverlap ? ESTIMATED_RANGE_KEY_COUNT : 0);
  }

  /**
   * Returns the part of `range` beyond the deleted ranges at which a read of it begins, or has arrived with `lastKey`.
   * That is `range` itself if there are none, and `undefined` if no part remains.
   */
  skipDeletedRanges(range: KeyRange, reverse: boolean, lastKey: Key | undefined): KeyRange | undefined {
    const position = lastKey ?? (reverse ? getEnd(range) : getStart(range));
    const deletedRange = this.deletedRanges.find((deleted) =>
      reverse
        ? compareBounds(getStart(deleted), position) < 0 && compareBounds(position, getEnd(deleted)) <= 0
        : containsKey(deleted, position!),
    );
    if (!deletedRange) return range;
    const [start, end] = reverse ? [getStart(range), getStart(deletedRange)] : [getEnd(deletedRange), getEnd(range)];
    if (compareBounds(start, end) >= 0) return undefined;
    return this.skipDeletedRanges(reverse ? { ...range, end: end! } : { ...range, start: start! }, reverse, undefined);
  }
}

/** `undefined` sorts after every key. */
function compareBounds(left: Key | undefined, right: Key | undefined): number {
  return left && right ? compareValidKeys(left, right) : Number(!left) - Number(!right);
}

function getStart({ prefix, start = [] }: KeyRange): Key {
  // The empty bytes part is the smallest part, so this is the first key under a prefix.
  const firstKey = prefix ? [...prefix, new Uint8Array()] : start;
  return compareBounds(firstKey, start) > 0 ? firstKey : start;
}

function getEnd({ prefix = [], end }: KeyRange): Key | undefined {
  const prefixEnd = computePrefixEnd(prefix);
  return compareBounds(prefixEnd, end) < 0 ? prefixEnd : end;
}

/** Returns true only if every key of `inner` lies in `outer`. */
export function containsRange(outer: KeyRange, inner: KeyRange): boolean {
  return compareBounds(getStart(outer), getStart(inner)) <= 0 && compareBounds(getEnd(inner), getEnd(outer)) <= 0;
}

/** Returns false only if no key lies in both ranges. */
export function canOverlap(left: KeyRange, right: KeyRange): boolean {
  return compareBounds(getStart(left), getEnd(right)) < 0 && compareBounds(getStart(right), getEnd(left)) < 0;
}
