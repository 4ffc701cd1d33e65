/** JSON text with exact integers. `JSON.parse` rounds those beyond 2^53 - 1, and `JSON.stringify` refuses a bigint. */

import { compareText } from "./bytes.js";
import { isOrdinaryObject } from "./validation.js";

/** A JSON document. An integer beyond 2^53 - 1 is a bigint. */
export type JsonValue =
  | null
  | boolean
  | number
  | bigint
  | string
  | readonly JsonValue[]
  | { readonly [field: string]: JsonValue | undefined };

const POSSIBLE_LARGE_INTEGER = /[:,[]\s*-?(?:\d{16}|[\d.]+[eE])/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
/** Printable ASCII without a quote or backslash. */
const UNESCAPED_STRING = /^[ !#-[\]-~]*$/;
const NUMBER_PARTS = /^(-?\d+)(?:\.(\d+))?(?:[eE]([+-]?\d+))?$/;
/** The server writes an integer with more trailing zeros in exponential notation. */
const MAX_PLAIN_ZERO_COUNT = 20;
/** Bounds the memory that a short token such as `1e+2000000000` can take. */
const MAX_EXPANDED_ZERO_COUNT = 1000;
/** JSON has one number type. Beyond every fixed-width integer, a number that is spelt like a float is read as one. */
const MIN_FLOAT_MAGNITUDE = 2 ** 512;

/** Like `JSON.stringify`, and faster for a string that needs no escape. */
export function quoteString(text: string): string {
  return UNESCAPED_STRING.test(text) ? `"${text}"` : JSON.stringify(text);
}

/** Returns the value of the JSON number `token`, or `undefined` if it is to be read as a float. */
function parseLargeInteger(token: string): bigint | undefined {
  const number = Number(token);
  if (Math.abs(number) <= Number.MAX_SAFE_INTEGER) return undefined;
  if (Math.abs(number) > MIN_FLOAT_MAGNITUDE && String(number) === token) return undefined;
  const [, integerDigits, fractionDigits = "", exponent = "0"] = NUMBER_PARTS.exec(token)!;
  const zeroCount = Number(exponent) - fractionDigits.length;
  if (zeroCount < 0 || zeroCount > MAX_EXPANDED_ZERO_COUNT) return undefined;
  return BigInt(integerDigits + fractionDigits) * 10n ** BigInt(zeroCount);
}

/** Returns the spelling in which the server stores `integer`. */
function formatLargeInteger(integer: bigint): string {
  const [sign, digits] = integer < 0n ? ["-", String(-integer)] : ["", String(integer)];
  let significantCount = digits.length;
  while (digits[significantCount - 1] === "0") significantCount--;
  if (digits.length - significantCount <= MAX_PLAIN_ZERO_COUNT) return sign + digits;
  const fraction = significantCount > 1 ? `.${digits.slice(1, significantCount)}` : "";
  return `${sign}${digits[0]}${fraction}e+${digits.length - 1}`;
}

/** Returns a token that `parseJson` reads as exactly `number`. */
function formatParsedNumber(number: number | bigint): string {
  if (typeof number === "bigint") return String(number);
  if (Math.abs(number) <= Number.MAX_SAFE_INTEGER) return Object.is(number, -0) ? "-0" : String(number);
  return Number.isFinite(number) ? `${BigInt(number)}.0` : `${Math.sign(number)}e${MAX_EXPANDED_ZERO_COUNT + 1}`;
}

export interface FormatOptions {
  shouldSortFields?: boolean;
  /** Whether the document came from `parseJson`, which must read the text as an equal one. */
  isParsed?: boolean;
}

/** Parses an object or array. Large integers pass through marked strings; other text takes the runtime's fast path. */
export function parseJson(text: string): unknown {
  if (!POSSIBLE_LARGE_INTEGER.test(text)) return JSON.parse(text);
  // The marker is random, so that no stored string begins with it.
  const marker = crypto.randomUUID();
  const integers: bigint[] = [];
  const markedText = text.replace(STRING_OR_NUMBER, (token) => {
    const integer = token.startsWith('"') ? undefined : parseLargeInteger(token);
    return integer === undefined ? token : `"${marker}${integers.push(integer) - 1}"`;
  });
  return JSON.parse(markedText, (_, value: unknown) =>
    typeof value === "string" && value.startsWith(marker) ? integers[Number(value.slice(marker.length))] : value,
  );
}

/**
 * Returns the JSON text of `document`. Like `JSON.stringify`, it calls the `toJSON` of an object and omits an
 * `undefined` field. It throws for every other part that would not be read back. The server stores sorted fields.
 */
export function formatDocument(
  parameter: string,
  document: unknown,
  { shouldSortFields, isParsed }: FormatOptions,
): string {
  const ancestors: object[] = [];
  const path: (string | number)[] = [];
  const describeInvalidPart = (description: string, expected: string) =>
    `${parameter} contains ${description} at the path ${JSON.stringify(path)}, expected ${expected}`;

  const formatString = (text: string): string => {
    if (!text.isWellFormed()) throw new TypeError(describeInvalidPart("a lone surrogate", "well-formed strings"));
    return quoteString(text);
  };
  const formatChild = (name: string | number, child: unknown): string => {
    path.push(name);
    const text = formatPart(child);
    path.pop();
    return text;
  };
  const formatContainer = (container: object): string => {
    let text = "";
    if (Array.isArray(container)) {
      for (let index = 0; index < container.length; index++)
        text += (text && ",") + formatChild(index, container[index]);
      return `[${text}]`;
    }
    if (!isOrdinaryObject(container)) {
      throw new TypeError(describeInvalidPart(Object.prototype.toString.call(container), "plain objects and arrays"));
    }
    const names = Object.keys(container);
    for (const name of shouldSortFields ? names.sort(compareText) : names) {
      const value = container[name];
      if (value !== undefined) text += `${text && ","}${formatString(name)}:${formatChild(name, value)}`;
    }
    return `{${text}}`;
  };
  const formatPrimitive = (part: unknown): string => {
    if (typeof part === "string") return formatString(part);
    if (isParsed && (typeof part === "number" || typeof part === "bigint")) return formatParsedNumber(part);
    if (part === null || typeof part === "boolean" || (typeof part === "number" && Number.isFinite(part)))
      return String(part);
    if (typeof part !== "bigint") {
      throw new TypeError(describeInvalidPart(typeof part === "number" ? String(part) : typeof part, "a JSON value"));
    }
    const token = formatLargeInteger(part);
    if (token.includes("e") && parseLargeInteger(token) === undefined) {
      throw new RangeError(describeInvalidPart(`the bigint ${token}`, "a string, because it would be read as a float"));
    }
    return token;
  };
  const formatPart = (part: unknown): string => {
    if (typeof part !== "object" || part === null) return formatPrimitive(part);
    if (ancestors.includes(part)) throw new TypeError(describeInvalidPart("a circular reference", "a tree"));
    if (part instanceof Date && Number.isNaN(part.getTime())) {
      throw new TypeError(describeInvalidPart("an invalid Date", "a JSON value"));
    }
    const { toJSON } = part as { toJSON?: unknown };
    const content: unknown = typeof toJSON === "function" ? toJSON.call(part, String(path.at(-1) ?? "")) : part;
    ancestors.push(part);
    const text = typeof content === "object" && content !== null ? formatContainer(content) : formatPrimitive(content);
    ancestors.pop();
    return text;
  };
  return formatPart(document);
}
