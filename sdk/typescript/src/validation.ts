/**
 * The validation of arguments. A JavaScript caller has no type checker, and an ignored argument can widen a range or
 * drop a bound. So every public method parses its arguments with these functions before it sends or buffers anything.
 */

/** Returns `value` in its checked form, or throws a `TypeError` or `RangeError` that names `parameter`. */
export type Parser<T> = (parameter: string, value: unknown) => T;

type FieldParsers = Record<string, Parser<unknown>>;
type ParsedFields<Parsers extends FieldParsers> = { [Name in keyof Parsers]: ReturnType<Parsers[Name]> };

/** A longer string could be a misplaced bearer token. */
const MAX_QUOTED_LENGTH = 20;

function describeValue(value: unknown): string {
  if (typeof value === "string") {
    return value.length <= MAX_QUOTED_LENGTH ? JSON.stringify(value) : `a string of length ${value.length}`;
  }
  return Object(value) === value ? Object.prototype.toString.call(value) : String(value);
}

export function describeMismatch(parameter: string, value: unknown, expected: string): TypeError {
  return new TypeError(`${parameter} is ${describeValue(value)}, expected ${expected}`);
}

/** Returns false for an array and for a built-in object such as a `Map` or a `Promise`. */
export function isOrdinaryObject(value: unknown): value is Record<string, unknown> {
  return Object.prototype.toString.call(value) === "[object Object]";
}

export function checkArgumentCount(method: string, argumentCount: number, maxCount: number, remedy?: string): void {
  if (argumentCount <= maxCount) return;
  const message = `the argument count of ${method} is ${argumentCount}, expected at most ${maxCount}`;
  throw new TypeError(remedy ? `${message}: ${remedy}` : message);
}

/**
 * Parses an object that has the `required` fields, any of the `optional` ones, and no other. An optional field that
 * is present is parsed even if it is `undefined`, which usually comes from a misspelt property of the caller.
 */
export function parseFields<Required extends FieldParsers, Optional extends FieldParsers>(
  parameter: string,
  value: unknown,
  required: Required,
  optional: Optional,
): ParsedFields<Required> & Partial<ParsedFields<Optional>> {
  if (!isOrdinaryObject(value)) throw describeMismatch(parameter, value, "an object");
  for (const name in value) {
    if (Object.hasOwn(required, name) || Object.hasOwn(optional, name)) continue;
    const expected = Object.keys({ ...required, ...optional }).join(", ");
    throw new TypeError(`${parameter} has the unknown field ${name}, expected only ${expected}`);
  }
  const fields: Record<string, unknown> = {};
  for (const name of Object.keys(required)) fields[name] = required[name]!(`${parameter}.${name}`, value[name]);
  for (const name of Object.keys(optional)) {
    if (name in value) fields[name] = optional[name]!(`${parameter}.${name}`, value[name]);
  }
  return fields as ParsedFields<Required> & Partial<ParsedFields<Optional>>;
}

/** Parses a last argument that may be omitted. */
export function parseOptions<Optional extends FieldParsers>(
  options: unknown,
  optional: Optional,
): Partial<ParsedFields<Optional>> {
  return options === undefined ? {} : parseFields("options", options, {}, optional);
}

/** For a parameter whose default cannot widen a range or drop a check, bound or TTL. */
export function allowUndefined<T>(parseValue: Parser<T>): Parser<T | undefined> {
  return (parameter, value) => (value === undefined ? undefined : parseValue(parameter, value));
}

export function createArrayParser<T>(parseElement: Parser<T>): Parser<T[]> {
  return (parameter, value) => {
    if (!Array.isArray(value)) throw describeMismatch(parameter, value, "an array");
    // The spread turns a hole, which `map` would skip, into `undefined`.
    return [...(value as unknown[])].map((element, index) => parseElement(`${parameter}[${index}]`, element));
  };
}

export function createEnumParser<const T extends string>(...choices: T[]): Parser<T> {
  return (parameter, value) => {
    if (!choices.includes(value as T)) throw describeMismatch(parameter, value, `one of ${choices.join(", ")}`);
    return value as T;
  };
}

/** The parser refuses a number beyond 2^53 - 1, which may already be rounded. */
export function createIntegerParser(minimum: bigint, maximum: bigint): Parser<bigint> {
  return (parameter, value) => {
    if (typeof value !== "bigint" && !Number.isSafeInteger(value)) {
      throw describeMismatch(parameter, value, "a bigint or a safe integer");
    }
    const integer = BigInt(value as bigint | number);
    if (integer < minimum || integer > maximum) {
      throw new RangeError(`${parameter} is ${integer}, expected ${minimum} to ${maximum}`);
    }
    return integer;
  };
}

export const parseSigned = createIntegerParser(-(2n ** 63n), 2n ** 63n - 1n);
export const parseUnsigned = createIntegerParser(0n, 2n ** 64n - 1n);
export const parsePositive = createIntegerParser(1n, 2n ** 64n - 1n);

/** Parses a limit on the entries of several pages, which may be `Infinity`. */
export function parseTotalLimit(parameter: string, value: unknown): number {
  return value === Infinity ? value : Number(parseUnsigned(parameter, value));
}

export function parseBoolean(parameter: string, value: unknown): boolean {
  if (typeof value !== "boolean") throw describeMismatch(parameter, value, "a boolean");
  return value;
}

/** Refuses a lone surrogate, which has no UTF-8 encoding. */
export function parseString(parameter: string, value: unknown): string {
  if (typeof value !== "string") throw describeMismatch(parameter, value, "a string");
  if (!value.isWellFormed()) throw describeMismatch(parameter, value, "a string without a lone surrogate");
  return value;
}

/** Refuses the segments that URL normalization would remove, so that the request went to another route. */
export function parsePathSegment(parameter: string, value: unknown): string {
  const segment = parseString(parameter, value);
  if (/^\.{0,2}$/.test(segment)) throw describeMismatch(parameter, value, 'a string other than "", "." and ".."');
  return segment;
}

export function parseFunction<T>(parameter: string, value: unknown): T {
  if (typeof value !== "function") throw describeMismatch(parameter, value, "a function");
  return value as T;
}
