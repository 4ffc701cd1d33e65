/** The keys and ranges that runs read and write. Two runs conflict if one writes what the other reads. */

import { containsKey, encodeRange, type KeyRange } from "../key.js";
import { parseKey, type KeyText } from "./text.js";
import { canOverlap, containsRange } from "./write-set.js";

function formatRange(range: KeyRange): string {
  return JSON.stringify(encodeRange("range", range));
}

/** A multiset of keys and ranges. */
export class KeySet {
  readonly #keyCounts = new Map<KeyText, number>();
  /** By the JSON text of the range. */
  readonly #ranges = new Map<string, { range: KeyRange; count: number }>();

  insertKey(key: KeyText): void {
    this.#keyCounts.set(key, 1);
  }

  insertRange(range: KeyRange): void {
    this.#ranges.set(formatRange(range), { range, count: 1 });
  }

  hasKey(key: KeyText): boolean {
    return this.#keyCounts.has(key);
  }

  isEmpty(): boolean {
    return this.#keyCounts.size === 0 && this.#ranges.size === 0;
  }

  hasRange(range: KeyRange): boolean {
    return this.#ranges.has(formatRange(range));
  }

  listRanges(): KeyRange[] {
    return [...this.#ranges.values()].map(({ range }) => range);
  }

  updateCounts(other: KeySet, sign: 1 | -1): void {
    for (const [key, change] of other.#keyCounts) {
      const count = (this.#keyCounts.get(key) ?? 0) + sign * change;
      if (count === 0) this.#keyCounts.delete(key);
      else this.#keyCounts.set(key, count);
    }
    for (const [text, { range, count: change }] of other.#ranges) {
      const count = (this.#ranges.get(text)?.count ?? 0) + sign * change;
      if (count === 0) this.#ranges.delete(text);
      else this.#ranges.set(text, { range, count });
    }
  }

  countRangeOverlaps(other: KeyRange): number {
    let overlapCount = 0;
    for (const [key, count] of this.#keyCounts) if (containsKey(other, parseKey(key))) overlapCount += count;
    for (const { range, count } of this.#ranges.values()) if (canOverlap(range, other)) overlapCount += count;
    return overlapCount;
  }

  #countKeyOverlaps(key: KeyText): number {
    let overlapCount = this.#keyCounts.get(key) ?? 0;
    for (const { range, count } of this.#ranges.values()) if (containsKey(range, parseKey(key))) overlapCount += count;
    return overlapCount;
  }

  countOverlaps(other: KeySet): number {
    let overlapCount = 0;
    for (const key of other.#keyCounts.keys()) overlapCount += this.#countKeyOverlaps(key);
    for (const { range } of other.#ranges.values()) overlapCount += this.countRangeOverlaps(range);
    return overlapCount;
  }

  selectOverlapping(other: KeySet): KeySet {
    return this.#selectElements(
      (key) => other.#countKeyOverlaps(key) > 0,
      (range) => other.countRangeOverlaps(range) > 0,
    );
  }

  /** Returns the keys and ranges that no single element of `other` contains. */
  selectUncovered(other: KeySet): KeySet {
    return this.#selectElements(
      (key) => other.#countKeyOverlaps(key) === 0,
      (range) => !other.hasRange(range) && !other.listRanges().some((outer) => containsRange(outer, range)),
    );
  }

  #selectElements(acceptsKey: (key: KeyText) => boolean, acceptsRange: (range: KeyRange) => boolean): KeySet {
    const selection = new KeySet();
    for (const key of this.#keyCounts.keys()) if (acceptsKey(key)) selection.insertKey(key);
    for (const range of this.listRanges()) if (acceptsRange(range)) selection.insertRange(range);
    return selection;
  }
}

/** The accesses of one run, or the sum of those of several. */
export class Footprint {
  readonly reads = new KeySet();
  readonly writes = new KeySet();

  constructor(parts: readonly { footprint: Footprint }[] = []) {
    for (const { footprint } of parts) this.addFootprint(footprint);
  }

  addFootprint(other: Footprint): void {
    this.reads.updateCounts(other.reads, 1);
    this.writes.updateCounts(other.writes, 1);
  }

  removeFootprint(other: Footprint): void {
    this.reads.updateCounts(other.reads, -1);
    this.writes.updateCounts(other.writes, -1);
  }

  /** The count of a sum of footprints is the sum of their counts. */
  countConflicts(other: Footprint): number {
    return this.reads.countOverlaps(other.writes) + this.writes.countOverlaps(other.reads);
  }

  hasConflict(other: Footprint): boolean {
    return this.countConflicts(other) > 0;
  }

  /** Returns the reads and the writes that `claim` lacks. */
  selectUncovered(claim: Footprint): Footprint {
    const selection = new Footprint();
    selection.reads.updateCounts(this.reads.selectUncovered(claim.reads), 1);
    selection.writes.updateCounts(this.writes.selectUncovered(claim.writes), 1);
    return selection;
  }
}

/** Returns a footprint that conflicts with every access to the database. */
export function createExclusiveFootprint(): Footprint {
  const footprint = new Footprint();
  for (const set of [footprint.reads, footprint.writes]) set.insertRange({ prefix: [] });
  return footprint;
}
