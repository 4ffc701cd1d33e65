/**
 * Cache invalidation from the feed: 0 round trips for a hit and 1 for a miss. A cached value lags by the feed's delay,
 * which is half a round trip when idle, and more under load or in an outage. It holds one item per requested name.
 *
 * The feed shows an expiry or a purge only when the key is removed, which can be much later. So an item ends at its
 * deadline by the local clock, and a background read checks the items once per second while the database changes.
 */

import { RequestError, type Database, type Entry, type Value } from "@kuroshio/client";

const RESTART_DELAY_MS = 100;
const HEARTBEAT_INTERVAL_MS = 1000;
const MAX_HEARTBEAT_AGE_MS = 5000;
const MAX_READ_KEY_COUNT = 50;

/** The state of one subscription to the feed. */
interface Subscription {
  /** By name. `sequence` is that of the last read which returned `entry`. */
  items: Map<string, { entry: Entry | null; sequence: bigint }>;
  /** The last event that was applied. */
  sequence: bigint;
  /** An edge runtime ends `followFeed` with the request that started it, and does not run its `finally` block. */
  heartbeatTimeMs: number;
  isRevalidating: boolean;
}

export class SettingsCache {
  #subscription?: Subscription;

  constructor(private readonly game: Database) {}

  /** Returns the last event that was applied, or `undefined` while the feed is not followed. */
  getSequence(): bigint | undefined {
    return this.#findSubscription()?.sequence;
  }

  async getSetting(name: string): Promise<Value | null> {
    const subscription = this.#findSubscription();
    let item = subscription?.items.get(name);
    if (!item || (item.entry?.expiresAtMs ?? Infinity) <= Date.now()) {
      const { entries, sequence } = await this.game.read({ keys: [["settings", name]] });
      item = { entry: entries[0] ?? null, sequence };
      // If the feed has overtaken this read, the event that invalidates the value may already have passed.
      if (subscription && sequence >= subscription.sequence) subscription.items.set(name, item);
    }
    // Each caller gets its own copy, which it may change.
    return structuredClone(item.entry?.value ?? null);
  }

  #findSubscription(): Subscription | undefined {
    const isLive = Date.now() - (this.#subscription?.heartbeatTimeMs ?? -Infinity) < MAX_HEARTBEAT_AGE_MS;
    return isLive ? this.#subscription : undefined;
  }

  /** Runs until `signal` aborts. The iterator resumes by itself, so only a trimmed feed needs a new start. */
  async followFeed(signal: AbortSignal): Promise<void> {
    while (!signal.aborted) {
      try {
        await this.#runSubscription(signal);
      } catch (error) {
        if (!(error instanceof RequestError && (error.retryable || error.reason === "feed_trimmed"))) throw error;
      }
      // An overloaded client refuses at once, so a loop without a timer would block the event loop.
      await new Promise((resolve) => setTimeout(resolve, RESTART_DELAY_MS));
    }
  }

  /** Concurrent calls share no items, so each subscription vouches only for its own. */
  async #runSubscription(signal: AbortSignal): Promise<void> {
    const { nextAfter: sequence, position } = await this.game.getChanges({ after: "now" });
    const subscription: Subscription = {
      items: new Map(),
      sequence,
      heartbeatTimeMs: Date.now(),
      isRevalidating: false,
    };
    this.#subscription = subscription;
    const heartbeatTimer = setInterval(() => {
      subscription.heartbeatTimeMs = Date.now();
      this.#subscription = this.#findSubscription() ?? subscription;
      void this.#revalidateItems(subscription);
    }, HEARTBEAT_INTERVAL_MS);
    try {
      for await (const event of this.game.watchChanges({ after: position, prefix: ["settings"], signal })) {
        for (const { key } of event.changes) subscription.items.delete(key[1] as string);
        subscription.sequence = event.sequence;
      }
    } finally {
      clearInterval(heartbeatTimer);
      subscription.heartbeatTimeMs = -Infinity;
    }
  }

  /** Removes the items that an event since their last read has purged. */
  async #revalidateItems(subscription: Subscription): Promise<void> {
    if (subscription.isRevalidating) return;
    const items = [...subscription.items].filter(([, item]) => item.entry && item.sequence < subscription.sequence);
    const revalidatePart = async (part: typeof items) => {
      const { entries, sequence } = await this.game.read({ keys: part.map(([name]) => ["settings", name]) });
      part.forEach(([name, item], index) => {
        if (entries[index]?.versionstamp === item.entry!.versionstamp) item.sequence = sequence;
        else if (subscription.items.get(name) === item) subscription.items.delete(name);
      });
    };
    const reads = [];
    while (items.length > 0) reads.push(revalidatePart(items.splice(0, MAX_READ_KEY_COUNT)));
    subscription.isRevalidating = true;
    // The next heartbeat repeats a read that fails.
    await Promise.allSettled(reads);
    subscription.isRevalidating = false;
  }
}
