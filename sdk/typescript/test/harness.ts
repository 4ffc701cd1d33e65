/** Clients of a real cluster whose requests a test counts, delays or loses. */

import assert from "node:assert/strict";
import { after } from "node:test";

import { Client, type ClientConfig } from "@kuroshio/client";

import { startDevCluster, WAIT_TIMEOUT_MS } from "./dev-cluster.js";

export { waitUntil } from "./dev-cluster.js";

export function createRange(length: number): number[] {
  return Array.from({ length }, (_, index) => index);
}

export async function collectItems<T>(items: AsyncIterable<T>): Promise<T[]> {
  const collected = [];
  for await (const item of items) collected.push(item);
  return collected;
}

/** A `fetch` that counts round trips, and can run an action between a reply and its delivery. */
export class ObservedNetwork {
  tripCount = 0;
  readonly #actions = new Map<string, () => Promise<unknown>>();

  afterNextReply(pathSuffix: string, action: () => Promise<unknown>): void {
    this.#actions.set(pathSuffix, action);
  }

  readonly fetch = async (url: string, init: RequestInit): Promise<Response> => {
    const response = await fetch(url, init);
    // A feed poll runs in the background, and a refusal is a transient state of the cluster.
    if (/\/(read|commit|batch)$/.test(url) && ![429, 503].includes(response.status)) this.tripCount++;
    const { pathname } = new URL(url);
    const pathSuffix = pathname.slice(pathname.lastIndexOf("/"));
    const action = this.#actions.get(pathSuffix);
    this.#actions.delete(pathSuffix);
    await action?.();
    return response;
  };
}

/** Returns a `fetch` that loses the first reply to each request, after the cluster has executed it. */
function createLossyFetch() {
  const sentBodies = new Set<unknown>();
  return async (url: string, init: RequestInit) => {
    const response = await fetch(url, init);
    if (sentBodies.has(init.body)) return response;
    sentBodies.add(init.body);
    await response.text();
    throw new TypeError("the test dropped this reply");
  };
}

/** Starts a cluster that stops after the tests of this file. */
export async function useCluster(flags: string[]) {
  const cluster = await startDevCluster(flags);
  after(cluster.stopNodes);
  const homeRegion = cluster.regions[0]!;
  const gatewayUrls = cluster.nodes.filter(({ region }) => region === homeRegion).map(({ url }) => url);
  // A slow machine must not cause retries, which would change the counts.
  const timeouts = { attemptTimeoutMs: WAIT_TIMEOUT_MS, totalTimeoutMs: WAIT_TIMEOUT_MS };
  const connectClient = (config?: Partial<ClientConfig>) =>
    new Client({ gatewayUrls, token: cluster.admin_token, ...timeouts, ...config });
  let databaseCount = 0;

  return {
    ...cluster,
    homeRegion,
    connectClient,
    connectLossy: (name: string) => connectClient({ fetch: createLossyFetch() }).getDatabase(name),
    async createDatabase(config?: Partial<ClientConfig>) {
      const network = new ObservedNetwork();
      const client = connectClient({ fetch: network.fetch, ...config });
      const database = await client.createDatabase({ name: `test-${databaseCount++}`, homeRegion });
      const expectTrips = async <T>(expectedCount: number, action: () => Promise<T>): Promise<T> => {
        const initialCount = network.tripCount;
        const result = await action();
        assert.equal(network.tripCount - initialCount, expectedCount, "the number of round trips");
        return result;
      };
      return { database, otherDatabase: connectClient().getDatabase(database.name), network, expectTrips };
    },
  };
}
