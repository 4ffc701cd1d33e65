/** The operations of a JSON patch, and their JSON form. */

import { Expression } from "./expression.js";
import { formatDocument, quoteString, type JsonValue } from "./json.js";
import {
  createArrayParser,
  createEnumParser,
  describeMismatch,
  isOrdinaryObject,
  parseFields,
  parseString,
  type Parser,
} from "./validation.js";

/** An operation of RFC 6902, or an exact addition. `path` and `from` are JSON pointers, such as `/items/0/level`. */
export type PatchOperation =
  | { op: "add" | "replace"; path: string; value: JsonValue | Expression }
  | { op: "test"; path: string; value: JsonValue }
  | { op: "remove"; path: string }
  | { op: "move" | "copy"; path: string; from: string }
  | {
      op: "increment";
      path: string;
      amount: number | bigint | Expression;
      min?: number | bigint;
      max?: number | bigint;
    };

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

function allowExpression(formatLiteral: Parser<string>): Parser<string | Expression> {
  return (parameter, value) => (value instanceof Expression ? value : formatLiteral(parameter, value));
}

const OPERAND_FIELDS = {
  add: { value: allowExpression(formatOperand) },
  remove: {},
  replace: { value: allowExpression(formatOperand) },
  move: { from: formatPointer },
  copy: { from: formatPointer },
  test: { value: formatOperand },
  increment: { amount: allowExpression(formatNumber) },
};
const BOUND_FIELDS = { min: formatNumber, max: formatNumber };
const parseOperationName = createEnumParser(...(Object.keys(OPERAND_FIELDS) as PatchOperation["op"][]));

/** The JSON text of an operation's literal fields, and the expression of its operand. */
export interface FormattedOperation {
  fields: string;
  operand?: Expression;
}

function formatOperation(parameter: string, operation: unknown): FormattedOperation {
  if (!isOrdinaryObject(operation)) throw describeMismatch(parameter, operation, "an object");
  const op = parseOperationName(`${parameter}.op`, operation.op);
  const required = { op: () => `"${op}"`, path: formatPointer, ...OPERAND_FIELDS[op] };
  const fields: Record<string, string | Expression> = parseFields(
    parameter,
    operation,
    required,
    op === "increment" ? BOUND_FIELDS : {},
  );
  const formatted: FormattedOperation = { fields: "" };
  for (const [name, field] of Object.entries(fields)) {
    if (field instanceof Expression) formatted.operand = field;
    else formatted.fields += `${formatted.fields && ","}"${name}":${field}`;
  }
  return formatted;
}

/** Validates a patch, and formats each operation. */
export const formatPatchOperations = createArrayParser(formatOperation);
