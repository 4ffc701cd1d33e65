/** The options and the iterator of the change feed. */

import { addAbortHandler } from "./abort-listeners.js";
import { Member, type FeedGroups, type FeedSource } from "./feed-groups.js";
import { copyKey, type Key } from "./key.js";
import { isFeedPosition, type FeedEvent } from "./read.js";
import {
  allowUndefined,
  createArrayParser,
  describeMismatch,
  parseBoolean,
  parseFields,
  parseUnsigned,
} from "./validation.js";

export interface WatchOptions {
  /** The exclusive start: a `position`, a sequence number, or `"now"` for the latest position at the first poll. */
  after: string | bigint | number;
  /** Selects the changes of the keys that extend it. Without any prefix or key, every change is selected. */
  prefix?: Key;
  /** Further prefixes. */
  prefixes?: readonly Key[];
  /** Selects the changes of exactly these keys. */
  keys?: readonly Key[];
  /** Omits the events that have no selected change. */
  omitEmpty?: boolean;
  signal?: AbortSignal;
}

export function parseFeedPosition(parameter: string, position: unknown): bigint | string {
  if (typeof position === "string" && (position === "now" || isFeedPosition(position))) return position;
  if (typeof position === "bigint" || typeof position === "number") return parseUnsigned(parameter, position);
  throw describeMismatch(parameter, position, 'a position, a bigint, a safe integer or "now"');
}

export const parseSignal = allowUndefined((parameter, signal) => {
  if (!(signal instanceof AbortSignal)) throw describeMismatch(parameter, signal, "an AbortSignal");
  return signal;
});

/** An empty list, such as that of a player without friends, must not select the whole database. */
export function checkSelection({
  prefix,
  prefixes,
  keys,
}: Partial<Record<"prefix" | "prefixes" | "keys", readonly unknown[]>>): void {
  if ((keys || prefixes) && !prefix && !keys?.length && !prefixes?.length) {
    throw new TypeError("options.keys and options.prefixes have 0 elements, expected at least 1, or neither option");
  }
}

const WATCH_FIELDS = {
  prefix: copyKey,
  prefixes: createArrayParser(copyKey),
  keys: createArrayParser(copyKey),
  omitEmpty: allowUndefined(parseBoolean),
  signal: parseSignal,
};

export async function* iterateChanges(
  groups: FeedGroups,
  database: FeedSource,
  options: WatchOptions,
): AsyncGenerator<FeedEvent, void> {
  const fields = parseFields("options", options, { after: parseFeedPosition }, WATCH_FIELDS);
  checkSelection(fields);
  const { after, prefix, prefixes = [], keys = [], omitEmpty = false, signal } = fields;
  const member = new Member({ keys, prefixes: prefix ? [prefix, ...prefixes] : prefixes, omitEmpty }, after);
  const leaveGroup = () => member.leaveGroup();
  const removeAbortHandler = signal && addAbortHandler(signal, leaveGroup);
  try {
    while (!signal?.aborted) {
      const events = member.pages.shift();
      if (!events && member.failure) throw member.failure.error;
      if (!events) await groups.waitForPage(database, member);
      for (const event of events ?? []) {
        if (signal?.aborted) return;
        // Each iterator gets its own objects, which its consumer may change.
        yield { ...event, changes: event.changes.map(copyDeeply) };
      }
    }
  } finally {
    removeAbortHandler?.();
    leaveGroup();
  }
}

/** Copies arrays, plain objects and bytes. Some edge runtimes lack `structuredClone`. */
function copyDeeply<T>(source: T): T {
  if (typeof source !== "object" || source === null) return source;
  if (source instanceof Uint8Array) return source.slice() as T;
  if (Array.isArray(source)) return source.map(copyDeeply) as T;
  return Object.fromEntries(Object.entries(source).map(([name, value]) => [name, copyDeeply(value)])) as T;
}
