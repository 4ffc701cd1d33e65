// Seeded random operations. They are plain data, so that two stores can execute each one.
import { createHash } from "node:crypto";
import { isDeno, KvU64 } from "../client.mjs";

/** Stands for `kv.commitVersionstamp()` in a key. */
export const COMMIT_VERSIONSTAMP = Symbol("commitVersionstamp");
/** Stands for the NaN with the sign bit in a key. An array of numbers would not keep that bit. */
export const NEGATIVE_NAN = Symbol("negativeNan");
/** Stands for the `expireIn` that ends at the deadline of the current round. */
export const UNTIL_ROUND_DEADLINE = Symbol("untilRoundDeadline");

const MAX_KEY_BYTES = 2048;
const MAX_VALUE_BYTES = 65536;
/** The SQLite store of npm's client accepts fewer checks than Kuroshio. */
const MAX_CHECK_COUNT = isDeno ? 100 : 10;
const MAX_MUTATION_COUNT = 1000;

const NUMBERS = [0, -0, 1, -1, 0.1, 2 ** 31 - 1, -(2 ** 31), 2 ** 32, 2 ** 53, 5e-324, 1.7e308, Infinity, -Infinity, NaN];
const UNSIGNED_INTEGERS = [0n, 1n, 100n, 255n, 256n, 2n ** 63n - 1n, 2n ** 63n, 2n ** 64n - 1n];
const BIGINTS = [...UNSIGNED_INTEGERS, 2n ** 64n, 2n ** 2040n - 1n].flatMap((integer) => [integer, -integer]);
const STRINGS = ["", "a", "a\0", "a\0b", "\0", "ab", "ÿ", "\uffff", "😀", "\ud800"];
const BYTE_ARRAYS = [[], [0], [255], [0, 255], [255, 0], [0, 0], [97]].map((bytes) => new Uint8Array(bytes));
const KEY_PARTS_BY_TYPE = [NUMBERS, [NaN, NEGATIVE_NAN, 0, -0], BIGINTS, STRINGS, BYTE_ARRAYS, [false, true]];

const cyclicObject = { name: "cycle" };
cyclicObject.self = cyclicObject;
const OTHER_VALUES = [
  undefined, null, true, { b: 1, a: [2n, { c: null }] }, Object.assign([], { 5: "sparse" }), cyclicObject,
  new Date(5), /a+/giu, new Map([[1n, new Set(["x"])]]), Object(1), Object(1n), { bytes: new Uint8Array([1]) },
  new ArrayBuffer(200), new Float64Array([0.5, -0]), new Uint16Array(300).subarray(150), new DataView(new ArrayBuffer(3)),
];

const buildArray = (length, buildElement) => Array.from({ length }, (_, index) => buildElement(index));

function hasValidOperand({ type, value }) {
  if (type === "set" || type === "delete" || value instanceof KvU64) return true;
  return type === "sum" && (typeof value === "number" || typeof value === "bigint");
}

export class Generator {
  #seed;
  #drawCount = 0;
  /** The keys that most operations use, each with the type of most of its values. Some are prefixes of others. */
  #slots = [];

  constructor(seed) {
    this.#seed = seed;
    while (this.#slots.length < 24) {
      const parent = this.#slots.length > 0 && this.drawBoolean(0.7) ? this.chooseElement(this.#slots).key : [];
      this.addKey([...parent, this.#generateKeyPart()]);
    }
    // A string part has 2 bytes of overhead.
    this.addKey(["k".repeat(MAX_KEY_BYTES - 2)]);
  }

  /** Returns an integer in `0..bound`. */
  drawInteger(bound) {
    return createHash("sha256").update(`${this.#seed}/${this.#drawCount++}`).digest().readUInt32LE() % bound;
  }

  drawBoolean(probability) {
    return this.drawInteger(1000) < 1000 * probability;
  }

  chooseElement(elements) {
    return elements[this.drawInteger(elements.length)];
  }

  /** Calls one of the functions in `choices`, an array of `[weight, function]`. */
  #callWeighted(choices) {
    return this.chooseElement(choices.flatMap(([weight, generate]) => Array(weight).fill(generate)))();
  }

  addKey(key) {
    this.#slots.push({ key, type: this.chooseElement(["u64", "u64", "number", "bigint", "other"]) });
  }

  #generateKeyPart() {
    return this.chooseElement(this.chooseElement(KEY_PARTS_BY_TYPE));
  }

  #generateKey() {
    return this.#callWeighted([
      [180, () => this.chooseElement(this.#slots).key],
      [18, () => buildArray(1 + this.drawInteger(3), () => this.#generateKeyPart())],
      [1, () => []],
      [1, () => ["k".repeat(MAX_KEY_BYTES - 1 + this.drawInteger(2))]],
    ]);
  }

  #generateKeys() {
    const keys = buildArray(this.chooseElement([0, 1, 2, 2, 3, 5, 9]), () => this.#generateKey());
    return keys.length > 0 && this.drawBoolean(0.3) ? [...keys, this.chooseElement(keys)] : keys;
  }

  #generateValue(type) {
    if (type === "u64") return new KvU64(this.chooseElement(UNSIGNED_INTEGERS));
    if (type === "number") return this.chooseElement(NUMBERS);
    if (type === "bigint") return this.chooseElement(this.chooseElement([BIGINTS, UNSIGNED_INTEGERS]));
    return this.#callWeighted([
      [8, () => this.chooseElement(OTHER_VALUES)],
      [4, () => this.chooseElement([...STRINGS, ...BYTE_ARRAYS])],
      [2, () => "v".repeat(this.drawInteger(20_000))],
      [1, () => new Uint8Array(MAX_VALUE_BYTES + this.drawInteger(2)).fill(this.drawInteger(256))],
      // A serialized string of this length has 6 bytes of overhead.
      [1, () => "v".repeat(MAX_VALUE_BYTES - 6 + this.drawInteger(2))],
    ]);
  }

  #generateMutation({ key, type: usualType }) {
    const valueType = this.drawBoolean(0.93) ? usualType : this.chooseElement(["u64", "number", "bigint", "other"]);
    const value = this.#generateValue(valueType);
    const expireIn = this.chooseElement([undefined, UNTIL_ROUND_DEADLINE, UNTIL_ROUND_DEADLINE, 86_400_000, 2 ** 45]);
    return this.#callWeighted([
      [16, () => ({ type: "set", key, value, expireIn })],
      [isDeno ? 1 : 0, () => ({ type: "set", key: [...key.slice(0, -1), COMMIT_VERSIONSTAMP], value, expireIn })],
      [4, () => ({ type: "delete", key })],
      [valueType === "other" ? 1 : 12, () => ({ type: "sum", key, value })],
      [valueType === "u64" ? 3 : 0, () => ({ type: "sum", key, value: value.value })],
      [valueType === "u64" ? 12 : 1, () => ({ type: this.chooseElement(["min", "max"]), key, value })],
    ]);
  }

  /** Returns consecutive mutations of one key. */
  #generateMutations() {
    const slot = this.drawBoolean(0.9) ? this.chooseElement(this.#slots) : { key: this.#generateKey(), type: "other" };
    const mutations = buildArray(this.chooseElement([1, 1, 1, 2, 3]), () => this.#generateMutation(slot));
    if (mutations[0].key !== slot.key || this.drawBoolean(0.9)) return mutations;
    // This deadline passes before the commit, and the next mutation replaces it.
    return [{ type: "set", key: slot.key, value: this.#generateValue(slot.type), expireIn: 1 }, ...mutations];
  }

  #generateCheck() {
    return { key: this.#generateKey(), version: this.chooseElement(["current", "current", "current", "absent", "previous"]) };
  }

  #generateWrite() {
    const checks = buildArray(this.chooseElement([0, 0, 1, 2]), () => this.#generateCheck());
    const mutations = buildArray(this.chooseElement([0, 1, 1, 2, 2, 4]), () => this.#generateMutations()).flat();
    // A documented difference: an invalid operand is refused even if a check fails.
    return { kind: "atomic", checks: mutations.every(hasValidOperand) ? checks : [], mutations };
  }

  /** Returns a write with about as many checks or mutations as the limits allow. */
  #generateLargeWrite() {
    const valueType = this.chooseElement(["u64", "number", "bigint"]);
    const type = this.chooseElement(["set", "sum", "delete"]);
    const checkCount = this.chooseElement([0, 5, MAX_CHECK_COUNT, 101]);
    const checks = buildArray(checkCount, (index) => ({ key: ["bulk", valueType, index], version: "current" }));
    // A documented difference: each key with a number or bigint sum counts as a check.
    const mutationCount = type === "sum" && valueType !== "u64"
      ? Math.max(0, MAX_CHECK_COUNT - checkCount)
      : this.chooseElement([150, MAX_MUTATION_COUNT, MAX_MUTATION_COUNT + 1]);
    const mutations = buildArray(mutationCount, (index) => ({
      type,
      key: ["bulk", valueType, index],
      ...(type === "delete" ? {} : { value: this.#generateValue(valueType) }),
    }));
    return { kind: "atomic", checks, mutations };
  }

  #generateList() {
    const [start, end] = [this.#generateKey(), this.#generateKey()];
    const prefix = start.slice(0, this.drawInteger(start.length + 1));
    const selector = this.chooseElement([{ prefix }, { prefix }, { prefix, start }, { prefix, end: start }, { start, end }]);
    // With batches of 1, npm's client loops forever on any store if the prefix itself is a key.
    const minBatchSize = isDeno ? 1 : 2;
    const limit = this.chooseElement([undefined, minBatchSize, 2, 3, 7, 600]);
    const batchSize = this.chooseElement(limit < 10 ? [undefined, minBatchSize, 2, 5] : [undefined, 500, 1000, 1001]);
    // Each further page continues from the cursor of the page before it.
    const pageCount = 1 + this.drawInteger(3);
    return { kind: "list", selector, options: { limit, batchSize, reverse: this.drawBoolean(0.5) }, pageCount };
  }

  generateWatch() {
    const keys = buildArray(1 + this.drawInteger(9), () => this.chooseElement(this.#slots).key);
    if (this.drawBoolean(0.3)) keys.push(this.chooseElement(keys));
    return { kind: "watch", keys, raw: this.drawBoolean(0.5) };
  }

  generateOperation() {
    return this.#callWeighted([
      [15, () => ({ kind: "get", key: this.#generateKey() })],
      [15, () => ({ kind: "getMany", keys: this.#generateKeys() })],
      [25, () => this.#generateList()],
      [30, () => ({ kind: "single", checks: [], mutations: [this.#generateMutation(this.chooseElement(this.#slots))] })],
      [60, () => this.#generateWrite()],
      [1, () => this.#generateLargeWrite()],
    ]);
  }
}
