/** Expressions (docs/reference/expressions.md), and the names that a bundle gives their rows and parameters. */

import { formatDocument, quoteString, type JsonValue } from "./json.js";
import { formatWireKey, type Key } from "./key.js";
import { describeMismatch, isOrdinaryObject, parseFields, parseString } from "./validation.js";

/** Source text, or the JSON text of an interpolated value. */
type Fragment = string | { json: string };

/** A comment or a string literal of CEL, which may be unterminated. */
const COMMENT_OR_STRING =
  /\/\/.*|[rR](?:'''[^]*?'''|"""[^]*?"""|'[^']*'|"[^"]*")|('''|"""|'|")(?:\\[^]|[^])*?(?:\1|$)/g;

/** The result of {@link cel}. A plain string is never an expression. */
export class Expression {
  /** @internal */
  constructor(readonly fragments: readonly Fragment[]) {}

  /** Makes every parser of documents and options refuse it. */
  get [Symbol.toStringTag](): string {
    return "Expression";
  }
}

/**
 * Returns an expression, as in ``cel`${price} > lot.price` ``. Each interpolated JSON value becomes a parameter, so no input
 * of a user is executed. An interpolated expression is inserted in parentheses.
 */
export function cel(strings: TemplateStringsArray, ...values: (JsonValue | Expression)[]): Expression {
  if (!Array.isArray(strings?.raw) || strings.raw.length !== values.length + 1) {
    throw describeMismatch("the argument of cel", strings, "a template literal, as in cel`a > 1`");
  }
  const sources = (strings.raw as unknown[]).map((source) => parseString("the template of cel", source));
  const fragments: Fragment[] = [sources[0]!];
  for (const [index, value] of values.entries()) {
    // The order of the fields of a document must not change the names, and so the hash of a retry.
    const formatJson = () => formatDocument(`value ${index} of cel`, value, { shouldSortFields: true });
    const inserted = value instanceof Expression ? value.fragments : [{ json: formatJson() }];
    // The parentheses keep a value from joining an adjacent name or number.
    fragments.push("(", ...inserted, `)${sources[index + 1]}`);
  }
  // Such a value would silently become the text of its name.
  if (values.length > 0 && sources.join("\0").replace(COMMENT_OR_STRING, "").split("\0").length < sources.length) {
    throw new TypeError("cel has a value inside quotes or a comment, expected it outside, as in cel`'id-' + ${id}`");
  }
  return new Expression(fragments);
}

export function parseExpression(parameter: string, value: unknown): Expression {
  if (!(value instanceof Expression)) throw describeMismatch(parameter, value, "an expression, as in cel`a > 1`");
  return value;
}

/** A value of the given type that an expression provides. `copy` is the name of a row, whose type it keeps. */
export type ComputedValue = { int: Expression } | { string: Expression } | { json: Expression } | { copy: string };

/** The expressions of the field `compute`, by their names in the API. */
export type ComputedFields = Record<string, Expression | undefined>;

const VALUE_FIELDS = {
  int: parseExpression,
  string: parseExpression,
  json: parseExpression,
  copy: (parameter: string, name: unknown) => new Expression([parseString(parameter, name)]),
};

export function isComputedValue(value: unknown): value is ComputedValue {
  if (!isOrdinaryObject(value)) return false;
  // A getter of a literal value must run only once.
  const isExpression = (name: string) => Object.getOwnPropertyDescriptor(value, name)?.value instanceof Expression;
  return "copy" in value || isExpression("int") || isExpression("string") || isExpression("json");
}

export function parseComputedValue(parameter: string, value: unknown): ComputedFields {
  const fields = parseFields(parameter, value, {}, VALUE_FIELDS);
  const fieldCount = Object.keys(fields).length;
  if (fieldCount === 1) return fields;
  throw new TypeError(`${parameter} has ${fieldCount} fields, expected one of int, string, json and copy`);
}

function parseName(name: unknown): string {
  // The names of interpolated values begin with `_`.
  if (typeof name === "string" && /^[A-Za-z]\w*$/.test(name)) return name;
  throw describeMismatch("name", name, "an ASCII letter, followed by letters, digits and _");
}

/** The fields `rows`, `parameters` and `let` of one bundle. */
export class Scope {
  readonly #rows: string[] = [];
  readonly #parameters: string[] = [];
  readonly #definitions: string[] = [];
  /** By the JSON text of each interpolated value. */
  readonly #generatedNames = new Map<string, string>();

  bindRow(name: string, key: Key): void {
    this.#rows.push(`"${parseName(name)}":${formatWireKey("key", key)}`);
  }

  bindParameter(name: string, value: JsonValue): void {
    this.#parameters.push(`"${parseName(name)}":${formatDocument("value", value, {})}`);
  }

  defineVariable(name: string, expression: Expression): void {
    this.#definitions.push(`["${parseName(name)}",${this.formatSource(parseExpression("expression", expression))}]`);
  }

  /** Adds the parameters of `expression`, and returns its source as a JSON string. */
  formatSource({ fragments }: Expression): string {
    const sources = fragments.map((part) => (typeof part === "string" ? part : this.#addParameter(part.json)));
    return quoteString(sources.join(""));
  }

  /** Returns the fields, each after a comma. */
  formatFields(): string {
    const [rows, parameters, definitions] = [this.#rows.join(), this.#parameters.join(), this.#definitions.join()];
    return (
      (rows && `,"rows":{${rows}}`) +
      (parameters && `,"parameters":{${parameters}}`) +
      (definitions && `,"let":[${definitions}]`)
    );
  }

  #addParameter(json: string): string {
    let name = this.#generatedNames.get(json);
    if (name === undefined) {
      this.#generatedNames.set(json, (name = `_${this.#generatedNames.size}`));
      this.#parameters.push(`"${name}":${json}`);
    }
    return name;
  }
}
