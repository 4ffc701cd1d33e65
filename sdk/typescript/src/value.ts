/** Values and entries, and their JSON forms. */

import { decodeBase64, encodeBase64 } from "./bytes.js";
import { formatDocument, quoteString, type FormatOptions, type JsonValue } from "./json.js";
import { decodeKey, type Key, type WireKey } from "./key.js";
import { describeMismatch, isOrdinaryObject, parseFields, parseSigned, parseString } from "./validation.js";

/** A signed 64-bit counter, text, bytes, a document, or a serialized value that a Deno KV client wrote. */
export type Value = bigint | string | Uint8Array | { readonly json: JsonValue } | { readonly v8: Uint8Array };

/** A 64-bit integer. A number must be a safe integer, and a returned one is a bigint only beyond 2^53 - 1. */
export type Integer = bigint | number;

/** A stored key. Versionstamps are 20 hex digits, and increase in commit order. */
export interface Entry {
  key: Key;
  value: Value;
  versionstamp: string;
  /** The Unix time at which the key becomes absent, if it has a TTL. */
  expiresAtMs?: Integer;
}

/** The server writes a magnitude above 2^53 - 1 as a decimal string. */
export type WireInteger = number | string;
export type WireValue =
  { int: WireInteger } | { string: string } | { json: JsonValue } | { bytes: string } | { v8: string };

export interface WireEntry {
  key: WireKey;
  value: WireValue;
  versionstamp: string;
  expires_at_ms?: WireInteger;
}

export function decodeInteger(integer: WireInteger): Integer {
  const exactInteger = BigInt(integer);
  return Number.isSafeInteger(Number(exactInteger)) ? Number(exactInteger) : exactInteger;
}

/** Returns a number if that is exact. The API accepts a string only in fields whose range needs one. */
export function encodeInteger(integer: Integer): WireInteger;
export function encodeInteger(integer: Integer | undefined): WireInteger | undefined;
export function encodeInteger(integer: Integer | undefined): WireInteger | undefined {
  if (integer === undefined) return undefined;
  return Number.isSafeInteger(Number(integer)) ? Number(integer) : String(integer);
}

export function formatCounter(counter: bigint): string {
  return `{"int":"${counter}"}`;
}

function formatBytes(parameter: string, bytes: unknown): string {
  if (!(bytes instanceof Uint8Array)) throw describeMismatch(parameter, bytes, "a Uint8Array");
  return `"${encodeBase64(bytes)}"`;
}

/** Validates `value`, and returns the JSON text of its `WireValue`. */
export function formatValue(value: Value, options: FormatOptions = {}): string {
  if (typeof value === "bigint") return formatCounter(parseSigned("value", value));
  if (typeof value === "string") return `{"string":${quoteString(parseString("value", value))}}`;
  if (value instanceof Uint8Array) return `{"bytes":${formatBytes("value", value)}}`;
  if (!isOrdinaryObject(value)) {
    const type = value === null ? "null" : typeof value;
    throw new TypeError(`value has the type ${type}, expected a bigint, string, Uint8Array, { json } or { v8 }`);
  }
  const formatJson = (parameter: string, document: unknown) => formatDocument(parameter, document, options);
  const { json, v8 } = parseFields("value", value, {}, { json: formatJson, v8: formatBytes });
  if (!json === !v8) throw new TypeError(`value has ${json ? 2 : 0} fields, expected either json or v8`);
  return json ? `{"json":${json}}` : `{"v8":${v8}}`;
}

export function decodeValue(value: WireValue): Value {
  if ("string" in value) return value.string;
  if ("int" in value) return BigInt(value.int);
  if ("json" in value) return value;
  return "bytes" in value ? decodeBase64(value.bytes) : { v8: decodeBase64(value.v8) };
}

export function decodeEntry({ key, value, versionstamp, expires_at_ms }: WireEntry): Entry {
  const entry: Entry = { key: decodeKey(key), value: decodeValue(value), versionstamp };
  if (expires_at_ms !== undefined) entry.expiresAtMs = decodeInteger(expires_at_ms);
  return entry;
}
