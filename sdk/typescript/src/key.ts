/** Keys and ranges: their JSON forms, and the order in which the server sorts them. */

import { compareBytes, compareText, decodeBase64, encodeBase64 } from "./bytes.js";
import { quoteString } from "./json.js";
import { createArrayParser, describeMismatch, isOrdinaryObject, parseFields, parseString } from "./validation.js";

/**
 * One element of a key. A number has a magnitude of at most 2^53 - 1, so write a 64-bit id as a bigint or a
 * string. The other floats, which Deno KV clients can write, have the form `{ number: "1e300" }`; also
 * `"-0.0"`, `"Infinity"`, `"NaN"`, `"-NaN"`, and `"NaN:"` with the 16 hex digits of any other NaN.
 */
export type KeyPart = Uint8Array | string | bigint | number | boolean | { readonly number: string };

/** A tuple such as `["gold", 42]`. */
export type Key = readonly KeyPart[];

/** The longer keys that begin with `prefix`, the keys from `start` up to but excluding `end`, or both. */
export type KeyRange =
  | { readonly prefix: Key; readonly start?: Key; readonly end?: Key }
  | { readonly prefix?: undefined; readonly start: Key; readonly end: Key };

export type WireKey = (string | number | boolean | { bytes: string } | { bigint: string } | { number: string })[];

function isSafeNumber(number: number): boolean {
  return Math.abs(number) <= Number.MAX_SAFE_INTEGER;
}

const DECIMAL_FLOAT = /^[+-]?(?:Infinity|(?:\d+(?:\.\d*)?|\.\d+)(?:[eE][+-]?\d+)?)$/;
const NAMED_NAN_BITS = new Map([
  ["NaN", 0x7ff8n << 48n],
  ["-NaN", 0xfff8n << 48n],
]);
const INFINITY_BITS = 0x7ff0n << 48n;

/** Returns the 64 bits of the NaN that `text` denotes, if any. A JavaScript number does not preserve them. */
function parseNanBits(text: string): bigint | undefined {
  if (!/^NaN:[\da-fA-F]{16}$/.test(text)) return NAMED_NAN_BITS.get(text);
  const bits = BigInt(`0x${text.slice(4)}`);
  return BigInt.asUintN(63, bits) > INFINITY_BITS ? bits : undefined;
}

function extractSignificantDigits(text: string): string {
  return /^[^1-9e]*([1-9](?:\d*[1-9])?)/i.exec(text.replace(".", ""))?.[1] ?? "";
}

function encodeFloatText(parameter: string, value: unknown): WireKey[number] {
  const text = parseString(parameter, value);
  const nanBits = parseNanBits(text);
  if (nanBits !== undefined) {
    const name = [...NAMED_NAN_BITS].find(([, bits]) => bits === nanBits)?.[0];
    return { number: name ?? `NaN:${nanBits.toString(16)}` };
  }
  if (!DECIMAL_FLOAT.test(text)) throw describeMismatch(parameter, text, "a decimal float, Infinity or NaN");
  const number = Number(text);
  if (Object.is(number, -0)) return { number: "-0.0" };
  if (isSafeNumber(number)) return number;
  // A float is printed with either all its digits or the fewest that identify it. Any other integer is an id.
  const printedForms = [number, Number.isFinite(number) ? BigInt(number) : number].map(String);
  if (!printedForms.map(extractSignificantDigits).includes(extractSignificantDigits(text)))
    throw describeMismatch(parameter, text, "an integer that a float holds exactly; use a bigint");
  return { number: String(number) };
}

export function encodePart(parameter: string, part: unknown): WireKey[number] {
  if (typeof part === "string") return parseString(parameter, part);
  if (typeof part === "boolean" || (typeof part === "number" && isSafeNumber(part))) return part;
  if (typeof part === "bigint") return { bigint: part.toString() };
  if (part instanceof Uint8Array) return { bytes: encodeBase64(part) };
  if (isOrdinaryObject(part) && "number" in part)
    return parseFields(parameter, part, { number: encodeFloatText }, {}).number;
  const expected = "a string, boolean, bigint, Uint8Array, or number with a magnitude of at most 2^53 - 1";
  throw describeMismatch(parameter, part, expected);
}

/** Validates a key. Equal keys have equal JSON text in the returned form. */
export const encodeKey = createArrayParser(encodePart);
export const encodeKeys = createArrayParser(encodeKey);

/** Returns `JSON.stringify(encodeKey(parameter, key))`, without the copy for a key of strings and numbers. */
export function formatWireKey(parameter: string, key: unknown): string {
  if (!Array.isArray(key)) throw describeMismatch(parameter, key, "an array");
  let text = "";
  for (const part of key as unknown[]) {
    if (text) text += ",";
    if (typeof part === "string" && part.isWellFormed()) text += quoteString(part);
    else if (typeof part === "number" && isSafeNumber(part)) text += part;
    else return JSON.stringify(encodeKey(parameter, key));
  }
  return `[${text}]`;
}

export function decodePart(part: WireKey[number]): KeyPart {
  if (typeof part !== "object" || "number" in part) return part;
  return "bigint" in part ? BigInt(part.bigint) : decodeBase64(part.bytes);
}

export function decodeKey(key: WireKey): Key {
  return key.map(decodePart);
}

/** Validates `key`, and returns a copy that the caller cannot change. */
export function copyKey(parameter: string, key: unknown): Key {
  return decodeKey(encodeKey(parameter, key));
}

export const RANGE_FIELDS = { prefix: encodeKey, start: encodeKey, end: encodeKey };

export function checkRangeBounds<Range extends Partial<Record<keyof KeyRange, unknown>>>(
  parameter: string,
  range: Range,
): Range {
  if (range.prefix || (range.start && range.end)) return range;
  throw new TypeError(`${parameter} lacks ${range.start ? "end" : "start"}, expected prefix, or both start and end`);
}

export function encodeRange(parameter: string, range: unknown): Partial<Record<keyof KeyRange, WireKey>> {
  return checkRangeBounds(parameter, parseFields(parameter, range, {}, RANGE_FIELDS));
}

/** Validates `range`, and returns a copy that the caller cannot change. */
export function copyRange(parameter: string, range: unknown): KeyRange {
  const bounds = Object.entries(encodeRange(parameter, range));
  return Object.fromEntries(bounds.map(([name, key]) => [name, decodeKey(key)])) as KeyRange;
}

function getTypeRank(part: KeyPart): number {
  if (part instanceof Uint8Array) return 0;
  return typeof part === "string" ? 1 : typeof part === "bigint" ? 2 : typeof part === "boolean" ? 4 : 3;
}

/** Maps a part that is neither text nor bytes to an integer with the same order. */
function convertToOrdinal(part: KeyPart): bigint {
  if (typeof part === "bigint" || typeof part === "boolean") return BigInt(part);
  const view = new DataView(new ArrayBuffer(8));
  // The conversion to text turns -0 into 0, as its JSON form does.
  const text = typeof part === "number" ? String(part) : (part as { number: string }).number;
  const nanBits = parseNanBits(text);
  if (nanBits === undefined) view.setFloat64(0, Number(text));
  else view.setBigUint64(0, nanBits);
  const bits = view.getBigInt64(0);
  return bits < 0n ? bits ^ (2n ** 63n - 1n) : bits;
}

/** Returns the smallest part that sorts after `part`, unless it is `true`. */
function computeNextPart(part: KeyPart): KeyPart | undefined {
  if (part instanceof Uint8Array) return Uint8Array.of(...part, 0);
  if (typeof part === "string") return `${part}\0`;
  if (typeof part === "bigint") return part + 1n;
  if (typeof part === "boolean") return part ? undefined : true;
  const ordinal = convertToOrdinal(part) + 1n;
  if (ordinal === 2n ** 63n) return false;
  const view = new DataView(new ArrayBuffer(8));
  view.setBigInt64(0, ordinal < 0n ? ordinal ^ (2n ** 63n - 1n) : ordinal);
  const number = view.getFloat64(0);
  if (Number.isNaN(number)) return { number: `NaN:${view.getBigUint64(0).toString(16)}` };
  return { number: Object.is(number, -0) ? "-0.0" : String(number) };
}

/** Returns the smallest key that sorts after all keys that begin with `prefix`, if there is one. */
export function computePrefixEnd(prefix: Key): Key | undefined {
  if (prefix.length === 0) return undefined;
  const nextPart = computeNextPart(prefix.at(-1)!);
  return nextPart === undefined ? computePrefixEnd(prefix.slice(0, -1)) : [...prefix.slice(0, -1), nextPart];
}

function compareParts(left: KeyPart, right: KeyPart): number {
  if (left === right) return 0;
  const rankDifference = getTypeRank(left) - getTypeRank(right);
  if (rankDifference !== 0) return rankDifference;
  if (typeof left === "string") return compareText(left, right as string);
  if (left instanceof Uint8Array) return compareBytes(left, right as Uint8Array);
  return Number(convertToOrdinal(left) - convertToOrdinal(right));
}

/** Returns a negative number, zero or a positive number if `left` sorts before, with or after `right`. */
export function compareKeys(left: Key, right: Key): number {
  return compareValidKeys(copyKey("left", left), copyKey("right", right));
}

export function compareValidKeys(left: Key, right: Key): number {
  for (let index = 0; index < left.length && index < right.length; index++) {
    const order = compareParts(left[index]!, right[index]!);
    if (order !== 0) return order;
  }
  return left.length - right.length;
}

export function containsKey({ prefix, start, end }: KeyRange, key: Key): boolean {
  return (
    (!prefix || (key.length > prefix.length && compareValidKeys(key.slice(0, prefix.length), prefix) === 0)) &&
    (!start || compareValidKeys(start, key) <= 0) &&
    (!end || compareValidKeys(key, end) < 0)
  );
}
