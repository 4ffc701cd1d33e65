/** Keys and ranges: their JSON forms, and the order in which the server sorts them. */

import { compareBytes, compareText, decodeBase64, encodeBase64 } from "./bytes.js";

/**
 * One element of a key. A number has a magnitude of at most 2^53 - 1, so write a 64-bit id as a bigint or a
 * string. The other floats, which Deno KV clients can write, have the form `{ number: "1e300" }`.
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

function encodePart(part: KeyPart, index: number): WireKey[number] {
  if (typeof part === "string" || typeof part === "boolean") return part;
  if (typeof part === "number" && isSafeNumber(part)) return part;
  if (typeof part === "bigint") return { bigint: part.toString() };
  if (part instanceof Uint8Array) return { bytes: encodeBase64(part) };
  if (typeof part === "object" && typeof part?.number === "string") {
    const number = Number(part.number);
    if (Object.is(number, -0)) return { number: "-0.0" };
    return isSafeNumber(number) ? number : { number: Number.isNaN(number) ? part.number : String(number) };
  }
  const expected = "a string, boolean, bigint, Uint8Array, or number with a magnitude of at most 2^53 - 1";
  throw new TypeError(`key[${index}] is ${typeof part === "number" ? part : typeof part}, expected ${expected}`);
}

/** Equal keys have equal JSON text in this form. */
export function encodeKey(key: Key): WireKey {
  if (!Array.isArray(key)) throw new TypeError(`key has the type ${typeof key}, expected an array of parts`);
  return key.map(encodePart);
}

export function decodeKey(key: WireKey): Key {
  return key.map((part) => {
    if (typeof part !== "object" || "number" in part) return part;
    return "bigint" in part ? BigInt(part.bigint) : decodeBase64(part.bytes);
  });
}

export function encodeRange({ prefix, start, end }: KeyRange): Partial<Record<keyof KeyRange, WireKey>> {
  return { prefix: prefix && encodeKey(prefix), start: start && encodeKey(start), end: end && encodeKey(end) };
}

function getTypeRank(part: KeyPart): number {
  if (part instanceof Uint8Array) return 0;
  return typeof part === "string" ? 1 : typeof part === "bigint" ? 2 : typeof part === "boolean" ? 4 : 3;
}

/** Maps a part that is neither text nor bytes to an integer with the same order. */
function convertToOrdinal(part: KeyPart): bigint {
  if (typeof part === "bigint" || typeof part === "boolean") return BigInt(part);
  const view = new DataView(new ArrayBuffer(8));
  // Adding zero turns -0 into 0, as its JSON form does.
  view.setFloat64(0, typeof part === "number" ? part + 0 : Number((part as { number: string }).number));
  const bits = view.getBigInt64(0);
  return bits < 0n ? bits ^ (2n ** 63n - 1n) : bits;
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
  for (let index = 0; index < left.length && index < right.length; index++) {
    const order = compareParts(left[index]!, right[index]!);
    if (order !== 0) return order;
  }
  return left.length - right.length;
}

export function containsKey({ prefix, start, end }: KeyRange, key: Key): boolean {
  return (
    (!prefix || (key.length > prefix.length && compareKeys(key.slice(0, prefix.length), prefix) === 0)) &&
    (!start || compareKeys(start, key) <= 0) &&
    (!end || compareKeys(key, end) < 0)
  );
}
