/** Values and entries, and their JSON forms. */

import { decodeBase64, encodeBase64 } from "./bytes.js";
import { type JsonValue, validateDocument } from "./json.js";
import { decodeKey, type Key, type WireKey } from "./key.js";

/** A signed 64-bit counter, text, bytes, a document, or a serialized value that a Deno KV client wrote. */
export type Value = bigint | string | Uint8Array | { readonly json: JsonValue } | { readonly v8: Uint8Array };

/** A signed 64-bit integer. A number must be a safe integer. */
export type Integer = bigint | number;

/** A stored key. Versionstamps are 20 hex digits, and increase in commit order. */
export interface Entry {
  key: Key;
  value: Value;
  versionstamp: string;
  /** The Unix time at which the key becomes absent, if it has a TTL. */
  expiresAtMs?: number;
}

/** The server writes a magnitude above 2^53 - 1 as a decimal string. */
export type WireInteger = number | string;
export type WireValue =
  { int: WireInteger } | { string: string } | { json: JsonValue } | { bytes: string } | { v8: string };

export interface WireEntry {
  key: WireKey;
  value: WireValue;
  versionstamp: string;
  expires_at_ms?: number;
}

export function encodeInteger(parameter: string, integer: Integer): WireInteger {
  if (typeof integer === "bigint") return integer.toString();
  if (Number.isSafeInteger(integer)) return integer;
  throw new TypeError(`${parameter} is ${integer}, expected a bigint or a safe integer`);
}

export function encodeOptionalInteger(parameter: string, integer?: Integer): WireInteger | undefined {
  return integer === undefined ? undefined : encodeInteger(parameter, integer);
}

export function encodeValue(value: Value): WireValue {
  if (typeof value === "bigint") return { int: value.toString() };
  if (typeof value === "string") return { string: value };
  if (value instanceof Uint8Array) return { bytes: encodeBase64(value) };
  if (typeof value === "object" && value !== null && Object.keys(value).length === 1) {
    if ("json" in value && value.json !== undefined) {
      validateDocument(value.json);
      return { json: value.json };
    }
    if ("v8" in value && value.v8 instanceof Uint8Array) return { v8: encodeBase64(value.v8) };
  }
  throw new TypeError(`value has the type ${typeof value}, expected a bigint, string, Uint8Array, { json } or { v8 }`);
}

export function decodeValue(value: WireValue): Value {
  if ("string" in value) return value.string;
  if ("int" in value) return BigInt(value.int);
  if ("json" in value) return value;
  return "bytes" in value ? decodeBase64(value.bytes) : { v8: decodeBase64(value.v8) };
}

export function decodeEntry({ key, value, versionstamp, expires_at_ms }: WireEntry): Entry {
  const entry: Entry = { key: decodeKey(key), value: decodeValue(value), versionstamp };
  if (expires_at_ms !== undefined) entry.expiresAtMs = expires_at_ms;
  return entry;
}
