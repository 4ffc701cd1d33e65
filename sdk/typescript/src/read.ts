/** Reads and feed pages, and their JSON forms. */

import { formatJson } from "./json.js";
import { decodeKey, encodeKey, encodeRange, type Key, type KeyRange, type WireKey } from "./key.js";
import {
  decodeEntry,
  decodeValue,
  encodeOptionalInteger,
  type Entry,
  type Value,
  type WireEntry,
  type WireInteger,
  type WireValue,
} from "./value.js";

/** `strong` includes every acknowledged commit. `eventual` is any replica's durable state, which can be older. */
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
  consistency?: Consistency;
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
  /** One element per key of the request; `null` if the key is absent. */
  entries: (Entry | null)[];
  ranges: RangePage[];
}

export interface Change {
  key: Key;
  /** The resulting value; `null` for a removal or an expiry. */
  value: Value | null;
  expiresAtMs?: number;
}

/** The changes of one sequence number. A rejected bundle has none. */
export interface FeedEvent {
  sequence: bigint;
  versionstamp: string;
  timeMs: number;
  changes: Change[];
}

export interface FeedPage {
  events: FeedEvent[];
  /** The `after` of the next page. */
  nextAfter: bigint;
}

interface WireReadResult {
  sequence: WireInteger;
  time_ms: number;
  entries: (WireEntry | null)[];
  ranges: { entries?: WireEntry[]; count?: number; cursor?: string | null; range_token: string }[];
}

interface WireFeedPage {
  events: {
    sequence: WireInteger;
    versionstamp: string;
    time_ms: number;
    changes: { key: WireKey; value: WireValue | null; expires_at_ms?: number }[];
  }[];
  next_after: WireInteger;
}

export function formatReadRequest({ keys, ranges, consistency }: ReadRequest): string {
  const encodeRead = (read: RangeRead) => {
    const { reverse, cursor, count } = read;
    return { ...encodeRange(read), limit: encodeOptionalInteger("limit", read.limit), reverse, cursor, count };
  };
  return formatJson({ keys: keys?.map(encodeKey), ranges: ranges?.map(encodeRead), consistency });
}

export function decodeReadResult(reply: WireReadResult): ReadResult {
  return {
    sequence: BigInt(reply.sequence),
    timeMs: reply.time_ms,
    entries: reply.entries.map((entry) => entry && decodeEntry(entry)),
    ranges: reply.ranges.map(({ entries = [], count = entries.length, cursor = null, range_token }) => ({
      entries: entries.map(decodeEntry),
      count,
      cursor,
      rangeToken: range_token,
    })),
  };
}

export function decodeFeedPage(reply: WireFeedPage): FeedPage {
  const events = reply.events.map(({ sequence, versionstamp, time_ms, changes }) => ({
    sequence: BigInt(sequence),
    versionstamp,
    timeMs: time_ms,
    changes: changes.map(({ key, value, expires_at_ms }) => {
      const change: Change = { key: decodeKey(key), value: value && decodeValue(value) };
      if (expires_at_ms !== undefined) change.expiresAtMs = expires_at_ms;
      return change;
    }),
  }));
  return { events, nextAfter: BigInt(reply.next_after) };
}
