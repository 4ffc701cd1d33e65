/**
 * Keys and values as JSON text. A transaction stores only this form: it is immutable, so the caller cannot change the
 * cache through an object that it passed or received, and equal keys have equal text.
 */

import { parseJson } from "../json.js";
import { decodeKey, formatWireKey, type Key, type WireKey } from "../key.js";
import { decodeValue, type Value, type WireValue } from "../value.js";

export type KeyText = string;
export type ValueText = string;

export function formatKey(key: Key): KeyText {
  return formatWireKey("key", key);
}

export function parseKey(text: KeyText): Key {
  return decodeKey(JSON.parse(text) as WireKey);
}

export function parseValue(text: ValueText): Value {
  return decodeValue(parseJson(text) as WireValue);
}
