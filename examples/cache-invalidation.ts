/**
 * Cache invalidation from the feed: 0 round trips for a hit and 1 for a miss. A cached value lags by the feed's delay,
 * which is half a round trip when idle, and more under load or in an outage. It holds one item per requested name.
 */

import { RequestError, type Database, type Value } from "@kuroshio/client";

const RESTART_DELAY_MS = 100;
const HEARTBEAT_INTERVAL_MS = 1000;
const MAX_HEARTBEAT_AGE_MS = 5000;

export class SettingsCache {
  readonly #values = new Map<string, Value | null>();
  /** The last event that was applied; `undefined` while the feed is not followed. */
  #sequence?: bigint;
  /** An edge runtime ends `followFeed` with the request that started it, and does not run its `finally` block. */
  #heartbeatTimeMs = 0;

  constructor(private readonly game: Database) {}

  getSequence(): bigint | undefined {
    return this.#sequence;
  }

  async getSetting(name: string): Promise<Value | null> {
    const cachedValue = Date.now() - this.#heartbeatTimeMs < MAX_HEARTBEAT_AGE_MS ? this.#values.get(name) : undefined;
    // Each caller gets its own copy, which it may change.
    if (cachedValue !== undefined) return structuredClone(cachedValue);
    const { entries, sequence } = await this.game.read({ keys: [["settings", name]] });
    const value = entries[0]?.value ?? null;
    // If the feed has overtaken this read, the event that invalidates the value may already have passed.
    if (this.#sequence !== undefined && sequence >= this.#sequence) this.#values.set(name, value);
    return structuredClone(value);
  }

  #resetCache(): void {
    this.#sequence = undefined;
    this.#values.clear();
  }

  /** Runs until `signal` aborts. The iterator resumes by itself, so only a trimmed feed needs a new start. */
  async followFeed(signal: AbortSignal): Promise<void> {
    while (!signal.aborted) {
      this.#heartbeatTimeMs = Date.now();
      const heartbeatTimer = setInterval(() => (this.#heartbeatTimeMs = Date.now()), HEARTBEAT_INTERVAL_MS);
      // An earlier call may have ended without its `finally` block.
      this.#resetCache();
      try {
        const { nextAfter, position } = await this.game.getChanges({ after: "now" });
        this.#sequence = nextAfter;
        for await (const event of this.game.watchChanges({ after: position, prefix: ["settings"], signal })) {
          for (const { key } of event.changes) this.#values.delete(key[1] as string);
          this.#sequence = event.sequence;
        }
      } catch (error) {
        if (!(error instanceof RequestError && (error.retryable || error.reason === "feed_trimmed"))) throw error;
      } finally {
        clearInterval(heartbeatTimer);
        this.#resetCache();
      }
      // An overloaded client refuses at once, so a loop without a timer would block the event loop.
      await new Promise((resolve) => setTimeout(resolve, RESTART_DELAY_MS));
    }
  }
}
