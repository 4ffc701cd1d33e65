/**
 * Lets the feed iterators of one client share their long polls.
 *
 * Each iterator is a member of one group, which polls for the union of its members' filters, from the earliest of their
 * positions, while any of them waits. An iterator starts in a group of its own. Before each poll, a group absorbs the
 * smaller ones that are at about its position, and ends their polls. A member that does not keep up leaves for a group
 * of its own, so it neither delays the others nor makes the client buffer events.
 * In an edge runtime each iterator polls alone, because a poll ends with the incoming request that started it.
 */

import type { Database } from "./database.js";
import { RequestError } from "./errors.js";
import { formatWireKey, type Key } from "./key.js";
import type { Change, FeedEvent, FeedPage } from "./read.js";
import { drawBackoffMs, sleepFor } from "./retry.js";
import { HAS_SHARED_IO } from "./runtime.js";

const PAGE_EVENT_COUNT = 10_000;
/** Short, because a poll of a paused gateway is replaced only after this time and the attempt timeout. */
const WAIT_MS = 5000;
/** The polls of its group during which a member may be busy. */
const MAX_UNREAD_PAGE_COUNT = 8;
/** The URL characters of the keys of a shared poll. Many proxies refuse a URL above 8 KiB. */
const MAX_SHARED_FILTER_LENGTH = 7000;
/** The span of commit times that a group may fetch again when it absorbs another. */
const MAX_DISTANCE_MS = 100;

export type FeedSource = Pick<Database, "name" | "getChanges">;
/** A position, a sequence number or `"now"`. */
type Position = string | bigint;

export interface Filter {
  keys: Key[];
  prefixes: Key[];
  omitEmpty: boolean;
}

function splitPosition(position: Position): { sequence: bigint; timeMs: number; epoch?: string } {
  const [sequence, time = "0", epoch] = (position === "now" ? "0" : String(position)).split("-");
  return { sequence: BigInt(sequence!), timeMs: parseInt(time, 16), epoch };
}

function selectsAllKeys({ keys, prefixes }: Filter): boolean {
  return keys.length + prefixes.length === 0;
}

export class Member {
  group = new Group(this);
  /** The events of each page, which other members may share. */
  readonly pages: FeedEvent[][] = [];
  failure: { error: unknown } | undefined;
  /** Set while the iterator waits for a page. */
  resume: (() => void) | undefined;
  unreadPageCount = 0;
  /** Set from the refusal of a shared poll until the next page, because the cause may be the filter of any member. */
  mustPollAlone = false;
  readonly keyTexts: string[];
  readonly prefixTexts: string[];
  readonly filterLength: number;
  readonly filter: Filter;
  position: Position;

  constructor(filter: Filter, position: Position) {
    [this.filter, this.position] = [filter, position];
    this.keyTexts = filter.keys.map((key) => formatWireKey("key", key));
    this.prefixTexts = filter.prefixes.map((prefix) => formatWireKey("prefix", prefix));
    this.filterLength = encodeURIComponent([...this.keyTexts, ...this.prefixTexts, ""].join()).length;
  }

  wakeIterator(): void {
    this.resume?.();
    this.resume = undefined;
  }

  /** Continues in a group of its own. The former group ends its poll if no other member waits. */
  leaveGroup(): void {
    this.group.members.delete(this);
    if (!this.group.hasWaiter()) this.group.controller?.abort();
    this.group = new Group(this);
    this.wakeIterator();
  }
}

class Group {
  readonly members: Set<Member>;
  /** Whether the cluster has accepted the position of every member. */
  isVerified = false;
  /** These describe the current poll. */
  controller: AbortController | undefined;
  start: Position = "now";
  startMs = 0;
  filterLength = 0;
  /** It includes those of members that have left since. */
  #filterCount = 0;

  constructor(member: Member) {
    this.members = new Set([member]);
  }

  hasWaiter(): boolean {
    for (const member of this.members) if (member.resume) return true;
    return false;
  }

  preparePoll(): AbortSignal {
    [this.controller, this.start, this.startMs, this.filterLength] = [
      new AbortController(),
      "now",
      performance.now(),
      0,
    ];
    for (const member of this.members) this.#includeMember(member);
    return this.controller.signal;
  }

  #includeMember({ position, filterLength, mustPollAlone }: Member): void {
    this.filterLength += mustPollAlone ? Infinity : filterLength;
    if (position === this.start) return;
    if (this.start === "now" || splitPosition(position).sequence < splitPosition(this.start).sequence)
      this.start = position;
  }

  /** A poll that waits has passed only omitted events. */
  #isNear(ahead: Group): boolean {
    const reachedMs = splitPosition(this.start).timeMs + performance.now() - this.startMs;
    return this.isVerified && reachedMs + MAX_DISTANCE_MS >= splitPosition(ahead.start).timeMs;
  }

  absorbIfCompatible(other: Group): void {
    if (other === this || other.members.size > this.members.size || other.controller?.signal.aborted) return;
    if (this.filterLength + other.filterLength > MAX_SHARED_FILTER_LENGTH) return;
    // An earlier poll of `now` must not be replaced by a later one.
    if (this.start === other.start ? this.start === "now" : !(this.#isNear(other) && other.#isNear(this))) return;
    for (const member of other.members) {
      member.group = this;
      this.members.add(member);
      this.#includeMember(member);
    }
    this.isVerified ||= other.isVerified;
    other.members.clear();
    other.controller?.abort();
  }

  /** Retries through any outage. */
  async fetchPage(database: FeedSource, signal: AbortSignal): Promise<FeedPage> {
    const filters = [...this.members].map((member) => member.filter);
    this.#filterCount = filters.length;
    const lists = { keys: filters.flatMap(({ keys }) => keys), prefixes: filters.flatMap(({ prefixes }) => prefixes) };
    const filter = {
      ...(!filters.some(selectsAllKeys) && lists),
      omitEmpty: filters.every(({ omitEmpty }) => omitEmpty),
    };
    for (;;) {
      signal.throwIfAborted();
      try {
        // `now` is resolved without waiting, so that a repeated poll cannot skip the events since the first.
        const waitMs = this.start === "now" ? 0 : WAIT_MS;
        return await database.getChanges({ ...filter, after: this.start, waitMs, limit: PAGE_EVENT_COUNT, signal });
      } catch (error) {
        if (!(error instanceof RequestError && error.retryable)) throw error;
        await sleepFor(drawBackoffMs(2));
      }
    }
  }

  distributeError(error: unknown): void {
    const isAmbiguous = this.#filterCount > 1 && error instanceof RequestError && error.reason === "invalid_request";
    for (const member of this.members) {
      if (isAmbiguous) member.mustPollAlone = true;
      else if (member.position === this.start) member.failure = { error };
      member.leaveGroup();
    }
  }

  distributePage(page: FeedPage): void {
    const { epoch } = splitPosition(page.position);
    for (const [member, selection] of selectEvents([...this.members], page.events)) {
      const position = splitPosition(member.position);
      // The page says nothing about a later position than `start`, unless that is in the epoch of its end.
      if (member.position !== this.start && (!epoch || position.epoch !== epoch)) {
        member.leaveGroup();
        continue;
      }
      if (page.nextAfter >= position.sequence) member.position = page.position;
      member.mustPollAlone = false;
      member.unreadPageCount = member.resume ? 0 : member.unreadPageCount + 1;
      const events = selection.filter((event) => event.sequence > position.sequence);
      if (events.length > 0) {
        member.pages.push(events);
        member.wakeIterator();
      }
      if (member.unreadPageCount >= MAX_UNREAD_PAGE_COUNT) member.leaveGroup();
    }
    this.isVerified = true;
  }
}

function indexMembers(members: Member[], field: "keyTexts" | "prefixTexts"): Map<string, Member[]> {
  const index = new Map<string, Member[]>();
  for (const member of members) {
    for (const text of member[field]) if (!index.get(text)?.push(member)) index.set(text, [member]);
  }
  return index;
}

/** Returns the events of each member. A change costs time only for the members that select it. */
function selectEvents(members: Member[], events: FeedEvent[]): Map<Member, FeedEvent[]> {
  const selections = new Map(members.map((member) => [member, [] as FeedEvent[]]));
  const [byKey, byPrefix] = [indexMembers(members, "keyTexts"), indexMembers(members, "prefixTexts")];
  const prefixLengths = new Set(members.flatMap(({ filter }) => filter.prefixes.map((prefix) => prefix.length)));
  const gaplessMembers = members.filter(({ filter }) => !filter.omitEmpty && !selectsAllKeys(filter));
  for (const event of byKey.size + byPrefix.size > 0 ? events : []) {
    const changesByMember = new Map(gaplessMembers.map((member) => [member, [] as Change[]]));
    for (const change of event.changes) {
      const addChange = (member: Member) => {
        const changes = changesByMember.get(member);
        if (!changes) changesByMember.set(member, [change]);
        else if (changes.at(-1) !== change) changes.push(change);
      };
      if (byKey.size > 0) byKey.get(formatWireKey("key", change.key))?.forEach(addChange);
      for (const length of prefixLengths) {
        if (length < change.key.length)
          byPrefix.get(formatWireKey("key", change.key.slice(0, length)))?.forEach(addChange);
      }
    }
    for (const [member, changes] of changesByMember) selections.get(member)!.push({ ...event, changes });
  }
  const changedEvents = events.filter((event) => event.changes.length > 0);
  for (const member of members) {
    if (selectsAllKeys(member.filter)) selections.set(member, member.filter.omitEmpty ? changedEvents : events);
  }
  return selections;
}

export class FeedGroups {
  /** The groups that poll, by database. */
  readonly #groups = new Map<string, Set<Group>>();

  /** Resolves once `member` has a page or a failure, or has left its group. */
  waitForPage(database: FeedSource, member: Member): Promise<void> {
    return new Promise((resolve) => {
      member.resume = resolve;
      if (!member.group.controller) void this.#runGroup(database, member.group);
    });
  }

  async #runGroup(database: FeedSource, group: Group): Promise<void> {
    while (group.hasWaiter()) {
      const signal = group.preparePoll();
      const groups = this.#groups.get(database.name) ?? new Set();
      // An edge runtime does not run the `finally` block of a cancelled request.
      if (HAS_SHARED_IO) this.#groups.set(database.name, groups.add(group));
      try {
        // The iterators that start together then need one poll.
        await Promise.resolve();
        if (signal.aborted) continue;
        for (const other of groups) group.absorbIfCompatible(other);
        const page = await group.fetchPage(database, signal);
        if (!signal.aborted) group.distributePage(page);
      } catch (error) {
        if (!signal.aborted) group.distributeError(error);
      } finally {
        if (groups.delete(group) && groups.size === 0) this.#groups.delete(database.name);
      }
    }
    group.controller = undefined;
  }
}
