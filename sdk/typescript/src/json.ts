/**
 * JSON text with exact integers. `JSON.parse` rounds integers beyond 2^53 - 1 and `JSON.stringify` refuses a
 * bigint, so both pass through marked strings. Text without such an integer takes the runtime's fast path.
 */

/** A JSON document. An integer beyond 2^53 - 1 is a bigint. */
export type JsonValue =
  | null
  | boolean
  | number
  | bigint
  | string
  | readonly JsonValue[]
  | { readonly [field: string]: JsonValue | undefined };

const POSSIBLE_LARGE_INTEGER = /[:,[]\s*-?\d{16}/;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** Parses an object or array. */
export function parseJson(text: string): unknown {
  if (!POSSIBLE_LARGE_INTEGER.test(text)) return JSON.parse(text);
  // The marker is random, so that no stored string begins with it.
  const marker = crypto.randomUUID();
  const markedText = text.replace(STRING_OR_NUMBER, (token) =>
    /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? `"${marker}${token}"` : token,
  );
  return JSON.parse(markedText, (_, value: unknown) =>
    typeof value === "string" && value.startsWith(marker) ? BigInt(value.slice(marker.length)) : value,
  );
}

/** Throws for a part of `document` that `JSON.stringify` would lose, such as NaN or a `Map`. */
export function validateDocument(document: unknown): void {
  if (typeof document === "number" && !Number.isFinite(document)) {
    throw new TypeError(`json contains ${document}, expected finite numbers`);
  }
  if (typeof document !== "object" || document === null || "toJSON" in document) return;
  const tag = Object.prototype.toString.call(document);
  if (tag !== "[object Object]" && tag !== "[object Array]") {
    throw new TypeError(`json contains ${tag}, expected plain objects and arrays`);
  }
  Object.values(document).forEach(validateDocument);
}

/** Like `JSON.stringify`, but writes a bigint as a number with all its digits. */
export function formatJson(document: unknown): string {
  try {
    return JSON.stringify(document);
  } catch {
    const marker = crypto.randomUUID();
    const markedText = JSON.stringify(document, (_, value: unknown) =>
      typeof value === "bigint" ? `${marker}${value}` : value,
    );
    return markedText.replace(new RegExp(`"${marker}(-?\\d+)"`, "g"), "$1");
  }
}
