/**
 * Keys, ranges and values as JSON text. A transaction stores only this form: it is immutable, so the caller cannot
 * change the cache through an object that it passed or received, and equal keys have equal text.
 */

import { compareText } from "../bytes.js";
import { formatJson, parseJson } from "../json.js";
import { decodeKey, encodeKey, type Key, type KeyRange, type WireKey } from "../key.js";
import { decodeValue, encodeValue, type Value, type WireValue } from "../value.js";

export type KeyText = string;
export type ValueText = string;

export function formatKey(key: Key): KeyText {
  return JSON.stringify(encodeKey(key));
}

export function parseKey(text: KeyText): Key {
  return decodeKey(JSON.parse(text) as WireKey);
}

export function copyRange({ prefix, start, end }: KeyRange): KeyRange {
  const copyKey = (key?: Key) => key && parseKey(formatKey(key));
  return { prefix: copyKey(prefix), start: copyKey(start), end: copyKey(end) } as KeyRange;
}

export function formatValue(value: Value): ValueText {
  return formatJson(encodeValue(value));
}

export function parseValue(text: ValueText): Value {
  return decodeValue(parseJson(text) as WireValue);
}

function sortFields(document: unknown): unknown {
  if (typeof document !== "object" || document === null) return document;
  if (Array.isArray(document)) return document.map(sortFields);
  const fields = Object.entries(document).sort(([left], [right]) => compareText(left, right));
  return Object.fromEntries(fields.map(([name, value]) => [name, sortFields(value)]));
}

/** Returns `value` as a later read returns it: the server sorts the fields of a document. */
export function formatStoredValue(value: Value): ValueText {
  const text = formatValue(value);
  return typeof value === "object" && "json" in value ? formatJson(sortFields(parseJson(text))) : text;
}
