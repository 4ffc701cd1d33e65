/** Reads and feed pages, and their JSON forms. */

import { RequestError, type ErrorReason } from "./errors.js";
import { checkRangeBounds, decodeKey, encodeKeys, RANGE_FIELDS, type Key, type KeyRange, type WireKey } from "./key.js";
import { decodeRankResult, encodeRankRead, type RankRead, type RankResult, type WireRankResult } from "./ranked-set.js";
import {
  allowUndefined,
  createArrayParser,
  createEnumParser,
  parseBoolean,
  parseFields,
  parsePositive,
  parseString,
  parseUnsigned,
} from "./validation.js";
import {
  decodeEntry,
  decodeInteger,
  decodeValue,
  encodeInteger,
  type Entry,
  type Integer,
  type Value,
  type WireEntry,
  type WireInteger,
  type WireValue,
} from "./value.js";

/** `strong` includes every acknowledged commit. `eventual` can be older, but includes all that the client has seen. */
export type Consistency = "strong" | "eventual";

export type RangeRead = KeyRange & {
  /** The most entries to return (default 1,000), or the most keys to count (default 10,000). */
  limit?: number;
  reverse?: boolean;
  /** Continues a read of the same range in the same direction. */
  cursor?: string | null;
  /** Counts the keys, and returns no entries. */
  count?: boolean;
};

export interface ReadRequest {
  keys?: readonly Key[];
  ranges?: readonly RangeRead[];
  ranks?: readonly RankRead[];
  consistency?: Consistency;
  /** The lowest sequence number that an eventual read accepts. The default is the highest that the client has seen. */
  minSequence?: number | bigint;
}

export interface RangePage {
  entries: Entry[];
  /** The number of keys in the page. */
  count: number;
  /** Only `null` marks the end of the range: a page can be short because of its size. */
  cursor: string | null;
  /** The operand of `checkRangeUnchanged`. */
  rangeToken: string;
}

/** The state at one sequence number. */
export interface ReadResult {
  sequence: bigint;
  timeMs: number;
  /** The opaque `after` from which the feed has every later change. */
  position: string;
  /** One element per key of the request; `null` if the key is absent. */
  entries: (Entry | null)[];
  ranges: RangePage[];
  /** One element per query of a ranked set; `null` if its member is not in the set. */
  ranks: (RankResult | null)[];
}

export interface Change {
  key: Key;
  /** The resulting value; `null` for a removal or an expiry. */
  value: Value | null;
  expiresAtMs?: Integer;
}

/** The changes of one sequence number. A rejected bundle has none. */
export interface FeedEvent {
  sequence: bigint;
  versionstamp: string;
  timeMs: number;
  /** The opaque `after` that resumes the feed after this event. */
  position: string;
  changes: Change[];
}

export interface FeedPage {
  events: FeedEvent[];
  /** The opaque `after` of the next page. Unlike a sequence number, it is refused if the database loses its event. */
  position: string;
  /** The sequence number of `position`. */
  nextAfter: bigint;
}

export interface WireReadResult {
  sequence: WireInteger;
  time_ms: number;
  position: string;
  entries: (WireEntry | null)[];
  ranges: { entries?: WireEntry[]; count?: number; cursor?: string | null; range_token: string }[];
  ranks?: (WireRankResult | null)[];
}

export interface WireCommitRead {
  read?: WireReadResult;
  read_error?: { reason: ErrorReason; message: string; retryable: boolean };
}

interface WireFeedPage {
  events: {
    sequence: WireInteger;
    versionstamp: string;
    time_ms: number;
    changes: { key: WireKey; value: WireValue | null; expires_at_ms?: WireInteger }[];
  }[];
  next_after: WireInteger;
  position: string;
}

export const parseConsistency = allowUndefined(createEnumParser<Consistency>("strong", "eventual"));

const RANGE_READ_FIELDS = {
  ...RANGE_FIELDS,
  limit: allowUndefined(parsePositive),
  reverse: allowUndefined(parseBoolean),
  cursor: allowUndefined((parameter, cursor) => (cursor === null ? undefined : parseString(parameter, cursor))),
  count: allowUndefined(parseBoolean),
};

function encodeRangeRead(parameter: string, read: unknown) {
  const fields = checkRangeBounds(parameter, parseFields(parameter, read, {}, RANGE_READ_FIELDS));
  return { ...fields, limit: encodeInteger(fields.limit) };
}

const READ_FIELDS = {
  keys: allowUndefined(encodeKeys),
  ranges: allowUndefined(createArrayParser(encodeRangeRead)),
  ranks: allowUndefined(createArrayParser(encodeRankRead)),
  consistency: parseConsistency,
  minSequence: allowUndefined(parseUnsigned),
};

/** Returns the body and the freshness of `request`, and an upper bound of the entries in its result. */
export function formatReadRequest(request: ReadRequest, seenSequence?: bigint) {
  const { minSequence: givenSequence, ...fields } = parseFields("request", request, {}, READ_FIELDS);
  const minSequence = fields.consistency === "eventual" ? (givenSequence ?? seenSequence) : undefined;
  let maxEntryCount = fields.keys?.length ?? 0;
  for (const { count, limit } of fields.ranges ?? []) maxEntryCount += count ? 0 : Number(limit ?? Infinity);
  for (const { around = 0, limit } of fields.ranks ?? []) maxEntryCount += limit ?? 2 * around + 1;
  return {
    body: JSON.stringify({ ...fields, min_sequence: minSequence?.toString() }),
    minSequence,
    maxEntryCount,
    consistency: fields.consistency ?? "strong",
    wireKeys: fields.keys ?? [],
  };
}

export type FormattedRead = ReturnType<typeof formatReadRequest>;

export function decodeReadResult(reply: WireReadResult): ReadResult {
  return {
    sequence: BigInt(reply.sequence),
    timeMs: reply.time_ms,
    position: reply.position,
    entries: reply.entries.map((entry) => entry && decodeEntry(entry)),
    ranges: reply.ranges.map(({ entries = [], count = entries.length, cursor = null, range_token }) => ({
      entries: entries.map(decodeEntry),
      count,
      cursor,
      rangeToken: range_token,
    })),
    ranks: reply.ranks?.map((result) => result && decodeRankResult(result)) ?? [],
  };
}

/** Adds `read` or `readError` to `outcome`, if its `reply` has one. */
export function addCommitRead<Outcome>(outcome: Outcome, { read, read_error }: WireCommitRead): Outcome {
  if (read) return { ...outcome, read: decodeReadResult(read) };
  if (!read_error) return outcome;
  const { reason, message, retryable } = read_error;
  return { ...outcome, readError: new RequestError(reason, message, { retryable }) };
}

/** A position consists of the sequence number, the commit time and the epoch id of an event. */
export function isFeedPosition(text: string): boolean {
  return /^\d+-[\da-f]+-[\da-f]{4}$/.test(text);
}

export function decodeFeedPage(reply: WireFeedPage): FeedPage {
  const events = reply.events.map(({ sequence, versionstamp, time_ms, changes }) => ({
    sequence: BigInt(sequence),
    versionstamp,
    timeMs: time_ms,
    position: `${sequence}-${time_ms.toString(16)}-${versionstamp.slice(-4)}`,
    changes: changes.map(({ key, value, expires_at_ms }) => {
      const change: Change = { key: decodeKey(key), value: value && decodeValue(value) };
      if (expires_at_ms !== undefined) change.expiresAtMs = decodeInteger(expires_at_ms);
      return change;
    }),
  }));
  return { events, position: reply.position, nextAfter: BigInt(reply.next_after) };
}
