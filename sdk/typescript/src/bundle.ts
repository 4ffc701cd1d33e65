/** The bundle builder. It serializes each element at once, so later changes to an argument have no effect. */

import {
  Expression,
  isComputedValue,
  parseComputedValue,
  parseExpression,
  Scope,
  type ComputedFields,
  type ComputedValue,
} from "./expression.js";
import { quoteString, type JsonValue } from "./json.js";
import {
  copyKey,
  copyRange,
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

export interface SetOptions extends TtlOptions {
  /** In place of `ttlMs`, the Unix time at which the key becomes absent. */
  expiresAtMs?: number;
}

export interface PushOptions extends TtlOptions {
  /** Only a claim takes the entry, once this time has passed. Deleting its key cancels it. `ttlMs` does not wait for it. */
  delayMs?: number;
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

type Condition = Expression | undefined;

interface ConditionOptions<If extends Condition = Condition> {
  /** If it is false, the result is `{ skipped: true }`, and no other expression of the mutation is evaluated. */
  if?: If;
}

export interface ComputeOptions<If extends Condition = Condition> extends ConditionOptions<If> {
  /** A list of key parts, which follow the key or prefix. */
  keySuffix?: Expression;
}

type NoResult = Record<string, never>;

/** A builder with one more `Result`, which is skipped unless `If` holds. */
type Extended<
  Results extends MutationResult<Value>[],
  Result extends MutationResult<Value>,
  If = undefined,
> = BundleBuilder<[...Results, If extends Expression ? Partial<Result> & { skipped?: true } : Result]>;

type Returned<Computed> = Computed extends { int: Expression }
  ? bigint
  : Computed extends { string: Expression }
    ? string
    : Computed extends { json: Expression }
      ? { json: JsonValue }
      : Value;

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

const CONDITION_FIELDS = { if: parseExpression };
const COMPUTE_FIELDS = { ...CONDITION_FIELDS, keySuffix: parseExpression };
const WRITE_FIELDS = { ttlMs: parsePositive, ...COMPUTE_FIELDS };
const SET_FIELDS = { expiresAtMs: parseUnsigned, ...WRITE_FIELDS };
const PUSH_FIELDS = { delayMs: parseUnsigned, ...WRITE_FIELDS };
const ADD_FIELDS = { min: parseSigned, max: parseSigned, clamp: parseBoolean, ...WRITE_FIELDS };
const UNUSED_ENTRY_FIELDS = { value: () => undefined, expiresAtMs: () => undefined };
const SCORE_FIELDS = { mode: createEnumParser<ScoreMode>("set", "max", "min", "add"), ...COMPUTE_FIELDS };

function formatRangeFields(op: string, range: KeyRange): string {
  return `"op":"${op}","range":${JSON.stringify(encodeRange("range", range))}`;
}

function formatPrefixFields(op: string, prefix: Key): string {
  return `"op":"${op}","prefix":${formatWireKey("prefix", prefix)}`;
}

function formatMemberFields(op: string, prefix: Key, member: KeyPart): string {
  return `${formatPrefixFields(op, prefix)},"member":${JSON.stringify(encodePart("member", member))}`;
}

/** Returns a comma and the field `name`, or nothing if `integer` is absent. */
function formatIntegerField(name: string, integer: bigint | undefined): string {
  return integer === undefined ? "" : `,"${name}":${JSON.stringify(encodeInteger(integer))}`;
}

/** A comma and the field of a literal operand, or else its expression. */
interface Operand {
  field: string;
  /** The JSON text of a literal value. */
  text?: string;
  computed?: ComputedFields;
}

function formatValueOperand(value: Value | ComputedValue): Operand {
  if (isComputedValue(value)) return { field: "", computed: parseComputedValue("value", value) };
  const text = formatValue(value);
  return { field: `,"value":${text}`, text };
}

function formatIntegerOperand(name: string, operand: Integer | Expression): Operand {
  if (operand instanceof Expression) return { field: "", computed: { [name]: operand } };
  return { field: `,"${name}":"${parseSigned(name, operand)}"` };
}

export function parseAddOptions(options: AddOptions | undefined): CounterBounds & ComputeOptions & { ttlMs?: bigint } {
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
export class BundleBuilder<Results extends MutationResult<Value>[] = []> {
  /** @internal */
  readonly checks: BundleElement[] = [];
  /** @internal */
  readonly mutations: BundleElement[] = [];
  /** @internal */
  isTransaction = false;
  #scope?: Scope;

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

  /** Requires that `expression` is true. */
  checkExpression(expression: Expression): this {
    checkArgumentCount("checkExpression", arguments.length, 1);
    return this.#appendCheck(
      `{"expression":${this.#getScope().formatSource(parseExpression("expression", expression))}}`,
    );
  }

  /** Gives the value that `key` has before the bundle a `name`, for expressions. An absent key is `null`. */
  bindRow(name: string, key: Key): this {
    checkArgumentCount("bindRow", arguments.length, 2);
    this.#getScope().bindRow(name, key);
    return this;
  }

  /** Gives `value` a `name`, for expressions. An interpolation in `cel` needs none. */
  bindParameter(name: string, value: JsonValue): this {
    checkArgumentCount("bindParameter", arguments.length, 2);
    this.#getScope().bindParameter(name, value);
    return this;
  }

  /** Gives the value of `expression` a `name`, which later variables can use too. */
  defineVariable(name: string, expression: Expression): this {
    checkArgumentCount("defineVariable", arguments.length, 2);
    this.#getScope().defineVariable(name, expression);
    return this;
  }

  /** Writes nothing. The result is `value`. */
  returnValue<Computed extends ComputedValue, If extends Condition = undefined>(
    value: Computed,
    options?: ConditionOptions<If>,
  ): Extended<Results, { value: Returned<Computed> }, If> {
    checkArgumentCount("returnValue", arguments.length, 2);
    return this.#appendMutation(
      '"op":"return"',
      parseOptions(options, CONDITION_FIELDS),
      parseComputedValue("value", value),
    );
  }

  /** Replaces the value and the TTL of `key`. */
  setValue<If extends Condition = undefined>(
    key: Key,
    value: Value | ComputedValue,
    options?: SetOptions & ComputeOptions<If>,
  ): Extended<Results, NoResult, If> {
    checkArgumentCount("setValue", arguments.length, 3);
    const [parsed, operand] = [parseOptions(options, SET_FIELDS), formatValueOperand(value)];
    const { ttlMs, expiresAtMs } = parsed;
    this.#refuseInTransaction("expiresAtMs", expiresAtMs);
    if (ttlMs !== undefined && expiresAtMs !== undefined) {
      throw new TypeError("options has ttlMs and expiresAtMs, expected at most one of them");
    }
    const fields =
      formatIntegerField("ttl_ms", ttlMs) + formatIntegerField("expires_at_ms", expiresAtMs) + operand.field;
    // A deadline that has passed leaves no value.
    const storedText = expiresAtMs === undefined ? operand.text : undefined;
    return this.#appendKeyMutation("set", key, fields, parsed, operand.computed, storedText);
  }

  deleteKey<If extends Condition = undefined>(key: Key, options?: ComputeOptions<If>): Extended<Results, NoResult, If> {
    checkArgumentCount("deleteKey", arguments.length, 2);
    return this.#appendKeyMutation("delete", key, "", parseOptions(options, COMPUTE_FIELDS), undefined, null);
  }

  deleteRange<If extends Condition = undefined>(
    range: KeyRange,
    options?: ConditionOptions<If>,
  ): Extended<Results, NoResult, If> {
    checkArgumentCount("deleteRange", arguments.length, 2);
    const [deletedRange, parsed] = [copyRange("range", range), parseOptions(options, CONDITION_FIELDS)];
    return this.#appendMutation(formatRangeFields("delete_range", deletedRange), parsed, undefined, { deletedRange });
  }

  /** Makes every key of `range` absent, however many there are. The feed and `sizeBytes` show their removal later. */
  purgeRange(range: KeyRange): Extended<Results, NoResult> {
    checkArgumentCount("purgeRange", arguments.length, 1);
    return this.#appendMutation(formatRangeFields("purge_range", range), {});
  }

  /** Removes the values of `range` from the recorded outcomes of earlier bundles. It changes no key. */
  eraseRange(range: KeyRange): Extended<Results, NoResult> {
    checkArgumentCount("eraseRange", arguments.length, 1);
    return this.#appendMutation(formatRangeFields("erase", range), {});
  }

  /** Adds `amount` to a counter, which is 0 if absent. The result is its new value. */
  addToCounter<If extends Condition = undefined>(
    key: Key,
    amount: Integer | Expression,
    options?: AddOptions & ComputeOptions<If>,
  ): Extended<Results, { value: bigint }, If> {
    checkArgumentCount("addToCounter", arguments.length, 3);
    const parsed = parseAddOptions(options);
    const bounds = formatIntegerField("min", parsed.min) + formatIntegerField("max", parsed.max);
    const clampField = parsed.clamp === undefined ? "" : `,"clamp":${parsed.clamp}`;
    return this.#appendCounter("add", key, amount, parsed, bounds + clampField);
  }

  /** Keeps the smaller of the counter and `amount`. An absent key takes `amount`. */
  keepMinimum<If extends Condition = undefined>(
    key: Key,
    amount: Integer | Expression,
    options?: TtlOptions & ComputeOptions<If>,
  ): Extended<Results, { value: bigint }, If> {
    checkArgumentCount("keepMinimum", arguments.length, 3);
    return this.#appendCounter("min", key, amount, parseOptions(options, WRITE_FIELDS));
  }

  /** Keeps the larger of the counter and `amount`. An absent key takes `amount`. */
  keepMaximum<If extends Condition = undefined>(
    key: Key,
    amount: Integer | Expression,
    options?: TtlOptions & ComputeOptions<If>,
  ): Extended<Results, { value: bigint }, If> {
    checkArgumentCount("keepMaximum", arguments.length, 3);
    return this.#appendCounter("max", key, amount, parseOptions(options, WRITE_FIELDS));
  }

  /** Sets a new key under `prefix` that sorts in commit order. The result is that key. */
  pushValue<If extends Condition = undefined>(
    prefix: Key,
    value: Value | ComputedValue,
    options?: PushOptions & ComputeOptions<If>,
  ): Extended<Results, { key: Key }, If> {
    checkArgumentCount("pushValue", arguments.length, 3);
    const [prefixFields, parsed] = [formatPrefixFields("push", prefix), parseOptions(options, PUSH_FIELDS)];
    this.#refuseInTransaction("delayMs", parsed.delayMs);
    const { field, computed } = formatValueOperand(value);
    const fields =
      prefixFields +
      formatIntegerField("ttl_ms", parsed.ttlMs) +
      formatIntegerField("delay_ms", parsed.delayMs) +
      field;
    return this.#appendMutation(fields, parsed, computed, { isPush: true });
  }

  /** Removes the first `count` entries under `prefix`. The result is those entries. */
  popEntries<If extends Condition = undefined>(
    prefix: Key,
    count: number,
    options?: PopOptions & ComputeOptions<If>,
  ): Extended<Results, { entries: Entry[] }, If> {
    checkArgumentCount("popEntries", arguments.length, 3);
    const maxCount = parsePositive("count", count);
    const parsed = parseOptions(options, {
      minCount: createIntegerParser(0n, maxCount),
      into: formatWireKey,
      ...COMPUTE_FIELDS,
    });
    const counts = formatIntegerField("count", maxCount) + formatIntegerField("min_count", parsed.minCount);
    const intoField = parsed.into ? `,"into":${parsed.into}` : "";
    return this.#appendMutation(formatPrefixFields("pop", prefix) + counts + intoField, parsed);
  }

  /**
   * Leases `count` entries of the queue under `prefix`: first those whose lease has ended, then its first ones. The result
   * is those entries, under new keys outside `prefix`.
   */
  claimEntries<If extends Condition = undefined>(
    prefix: Key,
    count: number,
    options: ClaimOptions & ComputeOptions<If>,
  ): Extended<Results, { entries: Entry[] }, If> {
    checkArgumentCount("claimEntries", arguments.length, 3);
    const maxCount = parsePositive("count", count);
    const optionalFields = { minCount: createIntegerParser(0n, maxCount), ...COMPUTE_FIELDS };
    const parsed = parseFields("options", options, { leaseMs: parsePositive }, optionalFields);
    const fields =
      formatIntegerField("count", maxCount) +
      formatIntegerField("lease_ms", parsed.leaseMs) +
      formatIntegerField("min_count", parsed.minCount);
    return this.#appendMutation(formatPrefixFields("claim", prefix) + fields, parsed);
  }

  /** Removes a claimed `entry`. Its check fails if another claim has taken the entry. */
  acknowledgeEntry(entry: Pick<Entry, "key" | "versionstamp">): Extended<Results, NoResult> {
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
  patchDocument<If extends Condition = undefined>(
    key: Key,
    patch: readonly PatchOperation[],
    options?: ComputeOptions<If>,
  ): Extended<Results, NoResult, If> {
    checkArgumentCount("patchDocument", arguments.length, 3);
    const [operations, keyText] = [formatPatchOperations("patch", patch), formatWireKey("key", key)];
    const parsed = parseOptions(options, COMPUTE_FIELDS);
    const texts = operations.map(
      ({ fields, operand }) => `{${fields}${this.#formatExpressionField("compute", operand)}}`,
    );
    return this.#appendMutation(`"op":"patch","key":${keyText},"patch":[${texts.join()}]`, parsed, undefined, {
      key: keyText,
    });
  }

  /** Submits `score` for `member` of the ranked set under `prefix`. The result is the member's resulting score. */
  setScore<If extends Condition = undefined>(
    prefix: Key,
    member: KeyPart,
    score: Integer | Expression,
    options?: { mode?: ScoreMode } & ComputeOptions<If>,
  ): Extended<Results, { score: bigint }, If> {
    checkArgumentCount("setScore", arguments.length, 4);
    const [parsed, memberFields] = [
      parseOptions(options, SCORE_FIELDS),
      formatMemberFields("set_score", prefix, member),
    ];
    const { field, computed } = formatIntegerOperand("score", score);
    return this.#appendMutation(`${memberFields}${field},"mode":"${parsed.mode ?? "set"}"`, parsed, computed);
  }

  /** Removes `member` from the ranked set under `prefix`, if it is there. */
  removeScore<If extends Condition = undefined>(
    prefix: Key,
    member: KeyPart,
    options?: ComputeOptions<If>,
  ): Extended<Results, NoResult, If> {
    checkArgumentCount("removeScore", arguments.length, 3);
    return this.#appendMutation(
      formatMemberFields("remove_score", prefix, member),
      parseOptions(options, COMPUTE_FIELDS),
    );
  }

  /** Returns the JSON body of a commit of this bundle. */
  formatRequest(requestId: string): string {
    checkArgumentCount("formatRequest", arguments.length, 1);
    const [idText, scope] = [quoteString(parseString("requestId", requestId)), this.#scope?.formatFields()];
    const [checks, mutations] = [this.checks, this.mutations].map((list) => list.map(({ text }) => text).join(","));
    // Unlike a concatenation, `join` returns one flat string, so a call in flight keeps none of the parts alive.
    return ['{"request_id":', idText, scope, ',"checks":[', checks, '],"mutations":[', mutations, "]}"].join("");
  }

  #refuseInTransaction(name: string, option: bigint | undefined): void {
    if (!this.isTransaction || option === undefined) return;
    throw new TypeError(`transact takes no options.${name}, expected it in a BundleBuilder`);
  }

  #getScope(): Scope {
    if (this.isTransaction) throw new TypeError("transact takes no expressions, expected them in a BundleBuilder");
    return (this.#scope ??= new Scope());
  }

  /** Returns a comma and the field `name`, or nothing if `expression` is absent. */
  #formatExpressionField(name: string, expression: Expression | undefined): string {
    return expression ? `,"${name}":${this.#getScope().formatSource(expression)}` : "";
  }

  #appendCheck(text: string, key?: string): this {
    this.checks.push({ text, key });
    return this;
  }

  #appendKeyCheck(key: Key, condition: string): this {
    const keyText = formatWireKey("key", key);
    return this.#appendCheck(`{"key":${keyText},${condition}}`, keyText);
  }

  #appendCounter<Builder>(
    op: string,
    key: Key,
    amount: Integer | Expression,
    options: ComputeOptions & { ttlMs?: bigint },
    boundFields = "",
  ): Builder {
    const { field, computed } = formatIntegerOperand("amount", amount);
    const fields = field + boundFields + formatIntegerField("ttl_ms", options.ttlMs);
    return this.#appendKeyMutation(op, key, fields, options, computed);
  }

  #appendKeyMutation<Builder>(
    op: string,
    key: Key,
    fields: string,
    options: ComputeOptions,
    computed?: ComputedFields,
    value?: string | null,
  ): Builder {
    const keyText = formatWireKey("key", key);
    return this.#appendMutation(`"op":"${op}","key":${keyText}${fields}`, options, computed, { key: keyText, value });
  }

  /** `effect` is that of the mutation with only its literal `fields`. The caller's return type determines `Builder`. */
  #appendMutation<Builder>(
    fields: string,
    { if: condition, keySuffix }: ComputeOptions,
    computed?: ComputedFields,
    effect?: Omit<BundleElement, "text">,
  ): Builder {
    if (condition || keySuffix || computed) {
      const expressions = Object.entries({ key_suffix: keySuffix, ...computed });
      const computeFields = expressions.map(([name, expression]) => this.#formatExpressionField(name, expression));
      fields += `${this.#formatExpressionField("if", condition)},"compute":{${computeFields.join("").slice(1)}}`;
      effect = undefined;
    }
    this.mutations.push({ text: `{${fields}}`, ...effect });
    return this as unknown as Builder;
  }
}
