/** The bundle builder. It serializes each element at once, so later changes to an argument have no effect. */

import { quoteString } from "./json.js";
import {
  copyKey,
  copyRange,
  encodeKey,
  encodePart,
  encodeRange,
  formatWireKey,
  type Key,
  type KeyPart,
  type KeyRange,
} from "./key.js";
import type { MutationResult } from "./outcome.js";
import { formatPatchOperations, type PatchOperation } from "./patch.js";
import type { ScoreMode } from "./ranked-set.js";
import {
  checkArgumentCount,
  createEnumParser,
  createIntegerParser,
  describeMismatch,
  parseBoolean,
  parseFields,
  parseOptions,
  parsePositive,
  parseSigned,
  parseString,
  parseUnsigned,
} from "./validation.js";
import { encodeInteger, formatValue, type Entry, type Integer, type Value } from "./value.js";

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
  /** Moves the entries under this prefix. A target key that exists rejects the bundle with `key_exists`. */
  into?: Key;
}

export interface ClaimOptions extends Pick<PopOptions, "minCount"> {
  /** The time for which no other claim takes the entries. */
  leaseMs: number;
}

type NoResult = Record<string, never>;

export interface CounterBounds {
  min?: bigint;
  max?: bigint;
  clamp?: boolean;
}

/** A check or mutation, with what the cache of `transact` learns from it. Keys and values are JSON text. */
export interface BundleElement {
  text: string;
  /** The only key that it checks or writes. */
  key?: string;
  /** The value that a set leaves, or `null` for a deletion. */
  value?: string | null;
  deletedRange?: KeyRange;
  isPush?: boolean;
}

const TTL_FIELDS = { ttlMs: parsePositive };
const ADD_FIELDS = { min: parseSigned, max: parseSigned, clamp: parseBoolean, ...TTL_FIELDS };
const UNUSED_ENTRY_FIELDS = { value: () => undefined, expiresAtMs: () => undefined };
const SCORE_FIELDS = { mode: createEnumParser<ScoreMode>("set", "max", "min", "add") };

function formatMemberFields(prefix: Key, member: KeyPart): string {
  return `"prefix":${formatWireKey("prefix", prefix)},"member":${JSON.stringify(encodePart("member", member))}`;
}

/** Returns a comma and the field `name`, or nothing if `integer` is absent. */
function formatIntegerField(name: string, integer: bigint | undefined): string {
  return integer === undefined ? "" : `,"${name}":${JSON.stringify(encodeInteger(integer))}`;
}

function formatTtlField(options: TtlOptions | undefined): string {
  return formatIntegerField("ttl_ms", parseOptions(options, TTL_FIELDS).ttlMs);
}

export function parseAddOptions(options: AddOptions | undefined): CounterBounds & { ttlMs?: bigint } {
  const fields = parseOptions(options, ADD_FIELDS);
  const { min, max, clamp } = fields;
  if (min !== undefined && max !== undefined && min > max) {
    throw new RangeError(`options.min is ${min}, expected at most options.max ${max}`);
  }
  if (clamp && min === undefined && max === undefined) {
    throw new TypeError("options.clamp is true without a bound, expected options.min or options.max");
  }
  return fields;
}

/**
 * Checks and mutations that apply together or not at all. Each method changes the builder and returns it, and
 * throws a `TypeError` or `RangeError` for an invalid argument. `Results` is the tuple of the results of a chain
 * of calls; to add mutations in separate statements, start with `new BundleBuilder<MutationResult[]>()`.
 */
export class BundleBuilder<Results extends MutationResult[] = []> {
  /** @internal */
  readonly checks: BundleElement[] = [];
  /** @internal */
  readonly mutations: BundleElement[] = [];

  constructor() {
    checkArgumentCount("BundleBuilder", arguments.length, 0);
  }

  /** Requires that `key` has `versionstamp`, or is absent if that is `null`. */
  checkVersionstamp(key: Key, versionstamp: string | null): this {
    checkArgumentCount("checkVersionstamp", arguments.length, 2);
    if (versionstamp !== null && !(typeof versionstamp === "string" && /^[\da-f]{20}$/i.test(versionstamp))) {
      throw describeMismatch("versionstamp", versionstamp, "20 hex digits, or null for an absent key");
    }
    return this.#appendKeyCheck(key, `"versionstamp":${versionstamp && `"${versionstamp}"`}`);
  }

  checkAbsent(key: Key): this {
    checkArgumentCount("checkAbsent", arguments.length, 1);
    return this.checkVersionstamp(key, null);
  }

  /** Requires that `key` has the type and content of `value`. */
  checkEquals(key: Key, value: Value): this {
    checkArgumentCount("checkEquals", arguments.length, 2);
    return this.#appendKeyCheck(key, `"equals":${formatValue(value)}`);
  }

  /** Requires a counter of at least `bound`. An absent key is 0. */
  checkAtLeast(key: Key, bound: Integer): this {
    checkArgumentCount("checkAtLeast", arguments.length, 2);
    return this.#appendKeyCheck(key, `"at_least":"${parseSigned("bound", bound)}"`);
  }

  /** Requires a counter of at most `bound`. An absent key is 0. */
  checkAtMost(key: Key, bound: Integer): this {
    checkArgumentCount("checkAtMost", arguments.length, 2);
    return this.#appendKeyCheck(key, `"at_most":"${parseSigned("bound", bound)}"`);
  }

  /** Requires that the keys and versionstamps that a read covered are unchanged. */
  checkRangeUnchanged(rangeToken: string): this {
    checkArgumentCount("checkRangeUnchanged", arguments.length, 1);
    return this.#appendCheck(JSON.stringify({ range_token: parseString("rangeToken", rangeToken) }));
  }

  /** Requires that `range` holds at most `count` keys. */
  checkCountAtMost(range: KeyRange, count: number): this {
    checkArgumentCount("checkCountAtMost", arguments.length, 2);
    return this.#appendCheck(
      JSON.stringify({
        range: encodeRange("range", range),
        count_at_most: encodeInteger(parseUnsigned("count", count)),
      }),
    );
  }

  /** Replaces the value and the TTL of `key`. */
  setValue(key: Key, value: Value, options?: TtlOptions): BundleBuilder<[...Results, NoResult]> {
    checkArgumentCount("setValue", arguments.length, 3);
    const [ttlField, valueText] = [formatTtlField(options), formatValue(value)];
    return this.#appendKeyMutation("set", key, `${ttlField},"value":${valueText}`, valueText);
  }

  deleteKey(key: Key): BundleBuilder<[...Results, NoResult]> {
    checkArgumentCount("deleteKey", arguments.length, 1);
    return this.#appendKeyMutation("delete", key, "", null);
  }

  deleteRange(range: KeyRange): BundleBuilder<[...Results, NoResult]> {
    checkArgumentCount("deleteRange", arguments.length, 1);
    const deletedRange = copyRange("range", range);
    const text = JSON.stringify({ op: "delete_range", range: encodeRange("range", deletedRange) });
    return this.#appendMutation(text, { deletedRange });
  }

  /** Makes every key of `range` absent, however many there are. The feed and `sizeBytes` show their removal later. */
  purgeRange(range: KeyRange): BundleBuilder<[...Results, NoResult]> {
    checkArgumentCount("purgeRange", arguments.length, 1);
    return this.#appendMutation(JSON.stringify({ op: "purge_range", range: encodeRange("range", range) }));
  }

  /** Removes the values of `range` from the recorded outcomes of earlier bundles. It changes no key. */
  eraseRange(range: KeyRange): BundleBuilder<[...Results, NoResult]> {
    checkArgumentCount("eraseRange", arguments.length, 1);
    return this.#appendMutation(JSON.stringify({ op: "erase", range: encodeRange("range", range) }));
  }

  /** Adds `amount` to a counter, which is 0 if absent. The result is its new value. */
  addToCounter(key: Key, amount: Integer, options?: AddOptions): BundleBuilder<[...Results, { value: bigint }]> {
    checkArgumentCount("addToCounter", arguments.length, 3);
    const { min, max, clamp, ttlMs } = parseAddOptions(options);
    const bounds = formatIntegerField("min", min) + formatIntegerField("max", max);
    const clampField = clamp === undefined ? "" : `,"clamp":${clamp}`;
    return this.#appendCounter("add", key, amount, bounds + clampField + formatIntegerField("ttl_ms", ttlMs));
  }

  /** Keeps the smaller of the counter and `amount`. An absent key takes `amount`. */
  keepMinimum(key: Key, amount: Integer, options?: TtlOptions): BundleBuilder<[...Results, { value: bigint }]> {
    checkArgumentCount("keepMinimum", arguments.length, 3);
    return this.#appendCounter("min", key, amount, formatTtlField(options));
  }

  /** Keeps the larger of the counter and `amount`. An absent key takes `amount`. */
  keepMaximum(key: Key, amount: Integer, options?: TtlOptions): BundleBuilder<[...Results, { value: bigint }]> {
    checkArgumentCount("keepMaximum", arguments.length, 3);
    return this.#appendCounter("max", key, amount, formatTtlField(options));
  }

  /** Sets a new key under `prefix` that sorts in commit order. The result is that key. */
  pushValue(prefix: Key, value: Value, options?: TtlOptions): BundleBuilder<[...Results, { key: Key }]> {
    checkArgumentCount("pushValue", arguments.length, 3);
    const fields = `"op":"push","prefix":${formatWireKey("prefix", prefix)}${formatTtlField(options)}`;
    return this.#appendMutation(`{${fields},"value":${formatValue(value)}}`, { isPush: true });
  }

  /** Removes the first `count` entries under `prefix`. The result is those entries. */
  popEntries(prefix: Key, count: number, options?: PopOptions): BundleBuilder<[...Results, { entries: Entry[] }]> {
    checkArgumentCount("popEntries", arguments.length, 3);
    const maxCount = parsePositive("count", count);
    const { minCount, into } = parseOptions(options, { minCount: createIntegerParser(0n, maxCount), into: encodeKey });
    const counts = { count: encodeInteger(maxCount), min_count: encodeInteger(minCount) };
    return this.#appendMutation(JSON.stringify({ op: "pop", prefix: encodeKey("prefix", prefix), ...counts, into }));
  }

  /**
   * Leases `count` entries of the queue under `prefix`: first those whose lease has ended, then its first ones. The result
   * is those entries, under new keys outside `prefix`.
   */
  claimEntries(prefix: Key, count: number, options: ClaimOptions): BundleBuilder<[...Results, { entries: Entry[] }]> {
    checkArgumentCount("claimEntries", arguments.length, 3);
    const maxCount = parsePositive("count", count);
    const optionalFields = { minCount: createIntegerParser(0n, maxCount) };
    const { leaseMs, minCount } = parseFields("options", options, { leaseMs: parsePositive }, optionalFields);
    const fields =
      formatIntegerField("count", maxCount) +
      formatIntegerField("lease_ms", leaseMs) +
      formatIntegerField("min_count", minCount);
    return this.#appendMutation(`{"op":"claim","prefix":${formatWireKey("prefix", prefix)}${fields}}`);
  }

  /** Removes a claimed `entry`. Its check fails if another claim has taken the entry. */
  acknowledgeEntry(entry: Pick<Entry, "key" | "versionstamp">): BundleBuilder<[...Results, NoResult]> {
    checkArgumentCount("acknowledgeEntry", arguments.length, 1);
    const { key, versionstamp } = parseFields(
      "entry",
      entry,
      { key: copyKey, versionstamp: parseString },
      UNUSED_ENTRY_FIELDS,
    );
    return this.checkVersionstamp(key, versionstamp).deleteKey(key);
  }

  /** Changes the `json` value of `key`, and keeps its TTL. A missing key or path, a failed test or a bound rejects. */
  patchDocument(key: Key, patch: readonly PatchOperation[]): BundleBuilder<[...Results, NoResult]> {
    checkArgumentCount("patchDocument", arguments.length, 2);
    const operations = formatPatchOperations("patch", patch).join(",");
    return this.#appendKeyMutation("patch", key, `,"patch":[${operations}]`);
  }

  /** Submits `score` for `member` of the ranked set under `prefix`. The result is the member's resulting score. */
  setScore(
    prefix: Key,
    member: KeyPart,
    score: Integer,
    options?: { mode?: ScoreMode },
  ): BundleBuilder<[...Results, { score: bigint }]> {
    checkArgumentCount("setScore", arguments.length, 4);
    const { mode = "set" } = parseOptions(options, SCORE_FIELDS);
    const fields = `${formatMemberFields(prefix, member)},"score":"${parseSigned("score", score)}"`;
    return this.#appendMutation(`{"op":"set_score",${fields},"mode":"${mode}"}`);
  }

  /** Removes `member` from the ranked set under `prefix`, if it is there. */
  removeScore(prefix: Key, member: KeyPart): BundleBuilder<[...Results, NoResult]> {
    checkArgumentCount("removeScore", arguments.length, 2);
    return this.#appendMutation(`{"op":"remove_score",${formatMemberFields(prefix, member)}}`);
  }

  /** Returns the JSON body of a commit of this bundle. */
  formatRequest(requestId: string): string {
    checkArgumentCount("formatRequest", arguments.length, 1);
    const idText = quoteString(parseString("requestId", requestId));
    const [checks, mutations] = [this.checks, this.mutations].map((list) => list.map(({ text }) => text).join(","));
    // Unlike a concatenation, `join` returns one flat string, so a call in flight keeps none of the parts alive.
    return ['{"request_id":', idText, ',"checks":[', checks, '],"mutations":[', mutations, "]}"].join("");
  }

  #appendCheck(text: string, key?: string): this {
    this.checks.push({ text, key });
    return this;
  }

  #appendKeyCheck(key: Key, condition: string): this {
    const keyText = formatWireKey("key", key);
    return this.#appendCheck(`{"key":${keyText},${condition}}`, keyText);
  }

  #appendCounter(op: string, key: Key, amount: Integer, optionFields: string) {
    const fields = `,"amount":"${parseSigned("amount", amount)}"${optionFields}`;
    return this.#appendKeyMutation<{ value: bigint }>(op, key, fields);
  }

  #appendKeyMutation<Result extends MutationResult>(op: string, key: Key, fields: string, value?: string | null) {
    const keyText = formatWireKey("key", key);
    return this.#appendMutation<Result>(`{"op":"${op}","key":${keyText}${fields}}`, { key: keyText, value });
  }

  #appendMutation<Result extends MutationResult>(
    text: string,
    effect?: Omit<BundleElement, "text">,
  ): BundleBuilder<[...Results, Result]> {
    this.mutations.push({ text, ...effect });
    return this as BundleBuilder<MutationResult[]> as BundleBuilder<[...Results, Result]>;
  }
}
