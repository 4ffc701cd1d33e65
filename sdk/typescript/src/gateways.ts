/**
 * The choice of a gateway.
 *
 * Requests rotate over the gateways. One that fails or times out is suspected: it gets new requests only if all are,
 * until it answers a request or a readiness probe. An unavailable database makes attempts time out on every gateway, so
 * a suspected gateway that still sends replies ranks above one that does not. An edge runtime ends a probe with its
 * incoming request, so there a suspected gateway also gets a trial request now and then.
 *
 * Replies can name a database's preferred gateway, which saves a hop between two nodes. In each window a gateway gets
 * at most twice its even share of the calls by preference, plus a number that a quiet client never reaches, so that a
 * hot database is still spread.
 */

import { CopyAllowance } from "./copy-allowance.js";
import type { StartExchange } from "./http.js";
import { LatencyRecord, Ranking, type Hedger } from "./ranking.js";
import { HAS_SHARED_IO } from "./runtime.js";

const PROBE_INTERVAL_MS = 1000;
/** The interval of trial requests starts at `PROBE_INTERVAL_MS`, and doubles up to this. */
const MAX_TRIAL_INTERVAL_MS = 8000;
/** The table of preferred gateways starts again at this size. */
const MAX_DATABASE_COUNT = 100_000;
const WINDOW_MS = 100;
const MAX_SHARE_RATIO = 2;
const UNLIMITED_CALL_COUNT = 32;

export class Gateway {
  /** The node that last answered at `url`. */
  nodeId: number | undefined;
  isSuspected = false;
  /** Whether it is suspected because of a network error, a proxy's page or silence. */
  isUnresponsive = false;
  /** Whether it is unresponsive because of silence. */
  isSilent = false;
  /** Whether the latest response to a readiness probe was an error. */
  isUnready = false;
  /** Set once a new request has found it suspected. */
  nextTrial: { timeMs: number; intervalMs: number } | undefined;
  probeTimeMs = -Infinity;
  /** The time of the latest successful readiness probe. */
  readyTimeMs = -Infinity;
  /** The start and the rate of the latest large request whose response has begun. */
  lastUpload = { startMs: -Infinity, lengthPerMs: 0 };
  /** Increases whenever something arrives from it. */
  receiptCount = 0;
  /** The total length of its successful responses. */
  inputLength = 0;
  copyAllowance = new CopyAllowance();
  /** The calls that it got by preference in the current window. */
  preferredCallCount = 0;
  readonly latency = new LatencyRecord();
  /** Whether new calls avoid it because of its latency. */
  isAvoided = false;

  constructor(readonly url: string) {}

  setResponsive(isResponsive: boolean): void {
    this.isSuspected = this.isUnresponsive = !isResponsive;
    this.isSilent = false;
    if (isResponsive) this.nextTrial = undefined;
  }

  /** Returns whether it is suspected and due for a trial request, and then schedules the next one. */
  takeTrial(nowMs: number): boolean {
    const trial = this.nextTrial;
    if (!this.isSuspected || (trial && nowMs < trial.timeMs)) return false;
    const intervalMs = trial ? Math.min(2 * trial.intervalMs, MAX_TRIAL_INTERVAL_MS) : PROBE_INTERVAL_MS;
    this.nextTrial = { timeMs: nowMs + intervalMs, intervalMs };
    return trial !== undefined;
  }

  recordSilence(): void {
    this.isSuspected = this.isUnresponsive = this.isSilent = true;
  }
}

export class GatewayPool {
  readonly gateways: readonly Gateway[];
  /** The length of the large request bodies whose responses have not begun. Carriers maintain it. */
  uploadLength = 0;
  readonly #startExchange: StartExchange;
  /** In an edge runtime, a probe could outlive the request that owns its connection. */
  readonly #ranking: Ranking | undefined;
  readonly #preferredNodeIds = new Map<string, number>();
  readonly #feedGateways = new Map<string, Gateway>();
  #rotationIndex: number;
  #windowEndMs = 0;
  #windowCallCount = 0;

  constructor(urls: string[], startExchange: StartExchange, hedger: Hedger) {
    this.gateways = urls.map((url) => new Gateway(url));
    this.#startExchange = startExchange;
    this.#ranking = HAS_SHARED_IO ? new Ranking(this.gateways, startExchange, hedger) : undefined;
    this.#rotationIndex = Math.floor(Math.random() * urls.length);
  }

  /** Records the hint in a successful reply, or its absence. */
  recordPreference(database: string, nodeId: number | undefined): void {
    if (nodeId === undefined) return void this.#preferredNodeIds.delete(database);
    if (this.#preferredNodeIds.size >= MAX_DATABASE_COUNT) this.#preferredNodeIds.clear();
    this.#preferredNodeIds.set(database, nodeId);
  }

  findPreferredGateway(database: string): Gateway | undefined {
    const nodeId = this.#preferredNodeIds.get(database);
    if (nodeId === undefined) return undefined;
    return this.gateways.find((gateway) => gateway.nodeId === nodeId && !gateway.isSuspected && !gateway.isAvoided);
  }

  /** Keeps the polls of `database` on the `gateway` that answered one, because each gateway fetches the whole feed. */
  recordFeedGateway(database: string, gateway: Gateway): void {
    if (this.#feedGateways.size >= MAX_DATABASE_COUNT) this.#feedGateways.clear();
    this.#feedGateways.set(database, gateway);
  }

  findFeedGateway(database: string): Gateway | undefined {
    const gateway = this.#feedGateways.get(database);
    return gateway?.isSuspected ? undefined : gateway;
  }

  /** Returns a suspected gateway that the next request must test, because no probe may have lasted long enough. */
  takeTrialGateway(): Gateway | undefined {
    return HAS_SHARED_IO ? undefined : this.gateways.find((gateway) => gateway.takeTrial(performance.now()));
  }

  /** Returns the gateway for a request with `callCount` calls: `preferredGateway` within its share, or the next. */
  chooseGateway(callCount: number, preferredGateway: Gateway | undefined): Gateway {
    const nowMs = performance.now();
    if (nowMs >= this.#windowEndMs) {
      [this.#windowEndMs, this.#windowCallCount] = [nowMs + WINDOW_MS, 0];
      for (const gateway of this.gateways) gateway.preferredCallCount = 0;
    }
    this.#windowCallCount += callCount;
    const maxCallCount = UNLIMITED_CALL_COUNT + (MAX_SHARE_RATIO * this.#windowCallCount) / this.gateways.length;
    let gateway = preferredGateway;
    if (gateway && gateway.preferredCallCount < maxCallCount) {
      gateway.preferredCallCount += callCount;
    } else {
      this.#rotationIndex++;
      gateway = this.chooseOtherGateway([]);
    }
    this.#ranking?.recordCalls(gateway, callCount, nowMs);
    return gateway;
  }

  /** Returns the gateway whose turn it is. It avoids first those in `busyGateways`, then suspected and slow ones. */
  chooseOtherGateway(busyGateways: Gateway[]): Gateway {
    const idleGateways = this.gateways.filter((gateway) => !busyGateways.includes(gateway));
    const candidates = idleGateways.length > 0 ? idleGateways : this.gateways;
    const getRank = (gateway: Gateway) => Number(gateway.isSuspected) + Number(gateway.isUnresponsive);
    const bestRank = Math.min(...candidates.map(getRank));
    for (const gateway of candidates) {
      if (getRank(gateway) > bestRank) this.probeGateway(gateway);
    }
    const bestGateways = candidates.filter((gateway) => getRank(gateway) === bestRank);
    const fastGateways = bestGateways.filter((gateway) => !gateway.isAvoided);
    const choices = fastGateways.length > 0 ? fastGateways : bestGateways;
    return choices[this.#rotationIndex % choices.length]!;
  }

  /** Sends a readiness probe, unless `gateway` got one within `minIntervalMs`. */
  probeGateway(gateway: Gateway, minIntervalMs = PROBE_INTERVAL_MS): void {
    const nowMs = performance.now();
    if (nowMs < gateway.probeTimeMs + minIntervalMs) return;
    gateway.probeTimeMs = nowMs;
    const { response, abort } = this.#startExchange(gateway, { method: "GET", path: "/readyz" });
    const timer = setTimeout(abort, PROBE_INTERVAL_MS);
    void response
      .then(({ statusCode }) => {
        gateway.isUnready = statusCode !== 200;
        if (gateway.isUnready) return;
        gateway.setResponsive(true);
        gateway.readyTimeMs = performance.now();
      })
      .catch(() => undefined)
      .finally(() => clearTimeout(timer));
  }
}
