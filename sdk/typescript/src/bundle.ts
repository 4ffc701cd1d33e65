/** The bundle builder. It serializes each element at once, so later changes to an argument have no effect. */

import { formatJson } from "./json.js";
import { encodeKey, encodeRange, type Key, type KeyRange } from "./key.js";
import type { MutationResult } from "./outcome.js";
import { encodeInteger, encodeOptionalInteger, encodeValue, type Entry, type Integer, type Value } from "./value.js";

export interface TtlOptions {
  /** The time after the commit at which the key becomes absent. On a counter it applies only on creation. */
  ttlMs?: number;
}

export interface AddOptions extends TtlOptions {
  min?: Integer;
  max?: Integer;
  /** Clamps a result outside `min` and `max`, which otherwise rejects the bundle with `out_of_bounds`. */
  clamp?: boolean;
}

export interface PopOptions {
  /** Fewer entries reject the bundle with `too_few_entries`. The default is `count`. */
  minCount?: number;
  /** Moves the entries under this prefix. */
  into?: Key;
}

type NoResult = Record<string, never>;

/** Refuses a misspelt option, which would otherwise drop a bound or a TTL without an error. */
export function rejectUnknownOptions(otherOptions: object): void {
  const [name] = Object.keys(otherOptions);
  if (name !== undefined) throw new TypeError(`options has the unknown field ${name}`);
}

function encodeTtl({ ttlMs, ...otherOptions }: TtlOptions = {}) {
  rejectUnknownOptions(otherOptions);
  return encodeOptionalInteger("ttlMs", ttlMs);
}

/**
 * Checks and mutations that apply together or not at all. Each method changes the builder and returns it, and
 * throws a `TypeError` for an argument of the wrong type. `Results` is the tuple of the results of a chain of
 * calls; to add mutations in separate statements, start with `new BundleBuilder<MutationResult[]>()`.
 */
export class BundleBuilder<Results extends MutationResult[] = []> {
  readonly #checks: string[] = [];
  readonly #mutations: string[] = [];

  /** Requires that `key` has `versionstamp`, or is absent if that is `null`. */
  checkVersionstamp(key: Key, versionstamp: string | null): this {
    return this.#appendCheck({ key: encodeKey(key), versionstamp });
  }

  checkAbsent(key: Key): this {
    return this.checkVersionstamp(key, null);
  }

  /** Requires that `key` has the type and content of `value`. */
  checkEquals(key: Key, value: Value): this {
    return this.#appendCheck({ key: encodeKey(key), equals: encodeValue(value) });
  }

  /** Requires a counter of at least `bound`. An absent key is 0. */
  checkAtLeast(key: Key, bound: Integer): this {
    return this.#appendCheck({ key: encodeKey(key), at_least: encodeInteger("bound", bound) });
  }

  /** Requires a counter of at most `bound`. An absent key is 0. */
  checkAtMost(key: Key, bound: Integer): this {
    return this.#appendCheck({ key: encodeKey(key), at_most: encodeInteger("bound", bound) });
  }

  /** Requires that the keys and versionstamps that a read covered are unchanged. */
  checkRangeUnchanged(rangeToken: string): this {
    return this.#appendCheck({ range_token: rangeToken });
  }

  /** Requires that `range` holds at most `count` keys. */
  checkCountAtMost(range: KeyRange, count: number): this {
    return this.#appendCheck({ range: encodeRange(range), count_at_most: encodeInteger("count", count) });
  }

  /** Replaces the value and the TTL of `key`. */
  setValue(key: Key, value: Value, options?: TtlOptions): BundleBuilder<[...Results, NoResult]> {
    return this.#appendMutation({
      op: "set",
      key: encodeKey(key),
      value: encodeValue(value),
      ttl_ms: encodeTtl(options),
    });
  }

  deleteKey(key: Key): BundleBuilder<[...Results, NoResult]> {
    return this.#appendMutation({ op: "delete", key: encodeKey(key) });
  }

  deleteRange(range: KeyRange): BundleBuilder<[...Results, NoResult]> {
    return this.#appendMutation({ op: "delete_range", range: encodeRange(range) });
  }

  /** Adds `amount` to a counter, which is 0 if absent. The result is its new value. */
  addToCounter(key: Key, amount: Integer, options: AddOptions = {}): BundleBuilder<[...Results, { value: bigint }]> {
    const { min, max, clamp, ...ttlOptions } = options;
    const bounds = { min: encodeOptionalInteger("min", min), max: encodeOptionalInteger("max", max), clamp };
    return this.#appendCounter("add", key, amount, ttlOptions, bounds);
  }

  /** Keeps the smaller of the counter and `amount`. An absent key takes `amount`. */
  keepMinimum(key: Key, amount: Integer, options?: TtlOptions): BundleBuilder<[...Results, { value: bigint }]> {
    return this.#appendCounter("min", key, amount, options);
  }

  /** Keeps the larger of the counter and `amount`. An absent key takes `amount`. */
  keepMaximum(key: Key, amount: Integer, options?: TtlOptions): BundleBuilder<[...Results, { value: bigint }]> {
    return this.#appendCounter("max", key, amount, options);
  }

  /** Sets a new key under `prefix` that sorts in commit order. The result is that key. */
  pushValue(prefix: Key, value: Value, options?: TtlOptions): BundleBuilder<[...Results, { key: Key }]> {
    const ttl_ms = encodeTtl(options);
    return this.#appendMutation({ op: "push", prefix: encodeKey(prefix), value: encodeValue(value), ttl_ms });
  }

  /** Removes the first `count` entries under `prefix`. The result is those entries. */
  popEntries(prefix: Key, count: number, options: PopOptions = {}): BundleBuilder<[...Results, { entries: Entry[] }]> {
    const { minCount, into, ...otherOptions } = options;
    rejectUnknownOptions(otherOptions);
    return this.#appendMutation({
      op: "pop",
      prefix: encodeKey(prefix),
      count: encodeInteger("count", count),
      min_count: encodeOptionalInteger("minCount", minCount),
      into: into && encodeKey(into),
    });
  }

  /** Returns the JSON body of a commit of this bundle. */
  formatRequest(requestId: string): string {
    const [checks, mutations] = [this.#checks.join(), this.#mutations.join()];
    return `{"request_id":${JSON.stringify(requestId)},"checks":[${checks}],"mutations":[${mutations}]}`;
  }

  #appendCheck(check: object): this {
    this.#checks.push(formatJson(check));
    return this;
  }

  #appendCounter(op: string, key: Key, amount: Integer, options?: TtlOptions, bounds?: object) {
    const fields = { op, key: encodeKey(key), amount: encodeInteger("amount", amount), ttl_ms: encodeTtl(options) };
    return this.#appendMutation<{ value: bigint }>({ ...fields, ...bounds });
  }

  #appendMutation<Result extends MutationResult>(mutation: object): BundleBuilder<[...Results, Result]> {
    this.#mutations.push(formatJson(mutation));
    return this as BundleBuilder<MutationResult[]> as BundleBuilder<[...Results, Result]>;
  }
}
