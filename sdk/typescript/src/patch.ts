/** The operations of a JSON patch, and their JSON form. */

import { formatDocument, quoteString, type JsonValue } from "./json.js";
import {
  createArrayParser,
  createEnumParser,
  describeMismatch,
  isOrdinaryObject,
  parseFields,
  parseString,
} from "./validation.js";

/** An operation of RFC 6902, or an exact addition. `path` and `from` are JSON pointers, such as `/items/0/level`. */
export type PatchOperation =
  | { op: "add" | "replace" | "test"; path: string; value: JsonValue }
  | { op: "remove"; path: string }
  | { op: "move" | "copy"; path: string; from: string }
  | { op: "increment"; path: string; amount: number | bigint; min?: number | bigint; max?: number | bigint };

function formatPointer(parameter: string, value: unknown): string {
  const pointer = parseString(parameter, value);
  if (/^[^/]|~(?![01])/.test(pointer)) throw describeMismatch(parameter, value, 'a JSON pointer such as "/items/0"');
  return quoteString(pointer);
}

function formatOperand(parameter: string, value: unknown): string {
  return formatDocument(parameter, value, {});
}

function formatNumber(parameter: string, value: unknown): string {
  if (typeof value !== "bigint" && !Number.isFinite(value)) {
    throw describeMismatch(parameter, value, "a finite number or a bigint");
  }
  return String(value);
}

const OPERAND_FIELDS = {
  add: { value: formatOperand },
  remove: {},
  replace: { value: formatOperand },
  move: { from: formatPointer },
  copy: { from: formatPointer },
  test: { value: formatOperand },
  increment: { amount: formatNumber },
};
const BOUND_FIELDS = { min: formatNumber, max: formatNumber };
const parseOperationName = createEnumParser(...(Object.keys(OPERAND_FIELDS) as PatchOperation["op"][]));

function formatOperation(parameter: string, operation: unknown): string {
  if (!isOrdinaryObject(operation)) throw describeMismatch(parameter, operation, "an object");
  const op = parseOperationName(`${parameter}.op`, operation.op);
  const required = { op: () => `"${op}"`, path: formatPointer, ...OPERAND_FIELDS[op] };
  const fields: Record<string, string> = parseFields(
    parameter,
    operation,
    required,
    op === "increment" ? BOUND_FIELDS : {},
  );
  let text = "";
  for (const name in fields) text += `${text && ","}"${name}":${fields[name]}`;
  return `{${text}}`;
}

/** Validates a patch, and returns the JSON text of each operation. */
export const formatPatchOperations = createArrayParser(formatOperation);
