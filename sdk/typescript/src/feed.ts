/**
 * The feed iterators of a client.
 *
 * Iterators of one database that wait at the same position share one long poll, so thousands of them need one
 * connection. An iterator joins the open poll if that poll's prefix covers its own. Otherwise it starts a poll of the
 * prefix that both have in common, which later iterators join. Each iterator filters the page by its own prefix. A slow
 * iterator falls behind and polls alone, so it neither delays the others nor makes the client buffer events.
 * In an edge runtime each iterator polls alone, because a poll ends with the incoming request that started it.
 */

import type { Database } from "./database.js";
import { RequestError } from "./errors.js";
import { compareValidKeys, containsKey, copyKey, type Key } from "./key.js";
import { isFeedPosition, type FeedEvent, type FeedPage } from "./read.js";
import { drawBackoffMs, sleepFor } from "./retry.js";
import { HAS_SHARED_IO } from "./runtime.js";
import { allowUndefined, describeMismatch, parseFields, parseUnsigned } from "./validation.js";

const PAGE_EVENT_COUNT = 10_000;
/** Short, because a poll of a paused gateway is replaced only after this time and the attempt timeout. */
const WAIT_MS = 5000;

export interface WatchOptions {
  /** The exclusive start: a `position`, a sequence number, or `"now"` for the latest position at the first poll. */
  after: string | bigint | number;
  /** Omits the changes of other keys. It never omits an event. */
  prefix?: Key;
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

type FeedSource = Pick<Database, "name" | "getChanges">;

interface Poll {
  prefix: Key;
  page: Promise<FeedPage>;
  waiterCount: number;
  /** Ends the poll, which no iterator can join afterwards. */
  close: () => void;
}

function findCommonPrefix(left: Key, right: Key): Key {
  const length = left.findIndex(
    (part, index) => index >= right.length || compareValidKeys([part], [right[index]!]) !== 0,
  );
  return length < 0 ? left : left.slice(0, length);
}

/** Retries through any outage. */
async function pollChanges(database: FeedSource, options: WatchOptions): Promise<FeedPage> {
  // `now` is resolved without waiting, so that a repeated poll cannot skip the events since the first.
  const waitMs = options.after === "now" ? 0 : WAIT_MS;
  for (;;) {
    try {
      return await database.getChanges({ ...options, waitMs, limit: PAGE_EVENT_COUNT });
    } catch (error) {
      if (!(error instanceof RequestError && error.retryable)) throw error;
      await sleepFor(drawBackoffMs(2));
    }
  }
}

export class FeedPoller {
  /** The newest open poll of each database and position. */
  readonly #polls = new Map<string, Poll>();

  async *watchChanges(database: FeedSource, options: WatchOptions): AsyncGenerator<FeedEvent, void> {
    const fields = parseFields(
      "options",
      options,
      { after: parseFeedPosition },
      { prefix: copyKey, signal: parseSignal },
    );
    const { prefix = [], signal } = fields;
    let { after } = fields;
    let leavePoll: (() => void) | undefined;
    const handleAbort = () => leavePoll?.();
    signal?.addEventListener("abort", handleAbort);
    try {
      while (!signal?.aborted) {
        const poll = this.#joinPoll(database, after, prefix);
        const page = await new Promise<FeedPage | undefined>((resolve, reject) => {
          poll.page.then(resolve, reject);
          leavePoll = () => resolve(undefined);
        });
        if (!page) {
          if (--poll.waiterCount === 0) poll.close();
          return;
        }
        for (const event of page.events) {
          if (signal?.aborted) return;
          const isFiltered = poll.prefix.length === prefix.length;
          const changes = isFiltered ? event.changes : event.changes.filter(({ key }) => containsKey({ prefix }, key));
          // Each iterator gets its own objects, which its consumer may change.
          yield { ...event, changes: poll.waiterCount > 1 ? changes.map(copyDeeply) : changes };
        }
        after = page.position;
      }
    } finally {
      signal?.removeEventListener("abort", handleAbort);
    }
  }

  #joinPoll(database: FeedSource, after: WatchOptions["after"], ownPrefix: Key): Poll {
    const position = `${database.name}/${after}`;
    const openPoll = this.#polls.get(position);
    const prefix = openPoll ? findCommonPrefix(openPoll.prefix, ownPrefix) : ownPrefix;
    if (openPoll?.prefix.length === prefix.length) {
      openPoll.waiterCount++;
      return openPoll;
    }
    const controller = new AbortController();
    const close = () => {
      if (this.#polls.get(position) === poll) this.#polls.delete(position);
      controller.abort();
    };
    const page = pollChanges(database, { after, prefix, signal: controller.signal }).finally(close);
    const poll = { prefix, page, waiterCount: 1, close };
    // An earlier poll of `now` may have been answered before this iterator began.
    if (after !== "now" && HAS_SHARED_IO) this.#polls.set(position, poll);
    return poll;
  }
}

/** Copies arrays, plain objects and bytes. Some edge runtimes lack `structuredClone`. */
function copyDeeply<T>(source: T): T {
  if (typeof source !== "object" || source === null) return source;
  if (source instanceof Uint8Array) return source.slice() as T;
  if (Array.isArray(source)) return source.map(copyDeeply) as T;
  return Object.fromEntries(Object.entries(source).map(([name, value]) => [name, copyDeeply(value)])) as T;
}
