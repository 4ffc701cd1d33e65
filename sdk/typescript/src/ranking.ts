/**
 * Finds the gateways that are slower than the others, so that new calls avoid them.
 *
 * The latency of a call depends on its database, so a comparison instead requests `/healthz` from two gateways at once.
 * A pause of the client delays both and counts against neither. A gateway that gets calls and sends nothing is compared
 * at once. If only the other one answers, it is late: it is avoided without a confirmation, and its calls are hedged.
 * The rules are those of the Rust SDK's `ranking.rs`.
 */

import type { Gateway } from "./gateways.js";
import type { StartExchange } from "./http.js";

/** The difference from which a gateway has lost a comparison. */
const LATENCY_MARGIN_MS = 20;
/** A delay of the faster probe shows a busy client, which can add this multiple of it to the other probe. */
const CLIENT_DELAY_FACTOR = 3;
const PROBE_TIMEOUT_MS = 500;
/** A gateway is compared after this many calls, and at most once per interval on average. */
const ROUTINE_CALL_COUNT = 64;
const ROUTINE_INTERVAL_MS = 100;
/** A gateway is also compared once it has got this many calls, over at least this time, since its latest input. */
const SILENT_CALL_COUNT = 16;
const MIN_SILENCE_MS = 20;
/**
 * The times by which a probe is later than the other one when the calls since the start of the silence are hedged, and
 * when all are. After a short pause, the replies of older calls arrive before those of copies could.
 */
const NEW_CALL_HEDGE_DELAY_MS = 25;
const OLD_CALL_HEDGE_DELAY_MS = 100;
/** A gateway is slow after this many losses, unless `CLEARING_PASS_COUNT` other results separate two of them. */
const SLOW_LOSS_COUNT = 3;
const CLEARING_PASS_COUNT = 12;
const CONFIRMATION_INTERVAL_MS = 25;
/** A slow gateway is used again after this many comparisons without a loss. */
const RECOVERY_PASS_COUNT = 20;
const RECOVERY_INTERVAL_MS = 250;
/** The others must carry the load, so at most one gateway in this many is avoided or unresponsive. */
const AVOIDED_SHARE_DIVISOR = 3;

export class LatencyRecord {
  /** The calls since the last comparison. */
  callCount = 0;
  /** `Infinity` while a comparison that this gateway has started is running. */
  nextComparisonMs = 0;
  lossCount = 0;
  /** The comparisons since the last loss, and the difference in that one. */
  passCount = 0;
  excessMs = 0;
  /** Whether it was late since it last had no loss. */
  wasLate = false;
  /** The calls since the gateway's `receiptCount` last changed, and the time of the first. */
  silence = { receiptCount: -1, startMs: 0, callCount: 0, wasCompared: false };

  recordCalls(callCount: number, receiptCount: number, nowMs: number): void {
    if (receiptCount !== this.silence.receiptCount) {
      this.silence = { receiptCount, startMs: nowMs, callCount: 0, wasCompared: false };
    }
    const { silence } = this;
    this.callCount += callCount;
    silence.callCount += callCount;
    const isSilent = silence.callCount >= SILENT_CALL_COUNT && nowMs >= silence.startMs + MIN_SILENCE_MS;
    if (isSilent && !silence.wasCompared && this.nextComparisonMs !== Infinity) {
      [silence.wasCompared, this.callCount, this.nextComparisonMs] = [true, ROUTINE_CALL_COUNT, nowMs];
    }
  }

  get isSlow(): boolean {
    return this.lossCount >= SLOW_LOSS_COUNT;
  }

  recordExcess(excessMs: number): void {
    if (excessMs >= LATENCY_MARGIN_MS) {
      [this.lossCount, this.passCount, this.excessMs] = [this.lossCount + 1, 0, excessMs];
    } else if (++this.passCount >= (this.isSlow ? RECOVERY_PASS_COUNT : CLEARING_PASS_COUNT)) this.lossCount = 0;
  }

  /** The interval is random, so that no periodic pause falls between all comparisons. */
  scheduleComparison(): void {
    const doubtfulMs = this.isSlow ? RECOVERY_INTERVAL_MS : CONFIRMATION_INTERVAL_MS;
    const meanMs = this.lossCount > 0 ? doubtfulMs : ROUTINE_INTERVAL_MS;
    [this.callCount, this.nextComparisonMs] = [0, performance.now() + meanMs * (0.5 + Math.random())];
  }
}

export interface Hedger {
  /** The silence from which a gateway can be late. */
  readonly minSilenceMs: number;
  /** Copies the calls that were sent to `gateway` at or after `minStartMs`. */
  hedgeCalls(gateway: Gateway, minStartMs: number): void;
}

export class Ranking {
  readonly #hedger: Hedger;
  readonly #gateways: readonly Gateway[];
  readonly #startExchange: StartExchange;
  /** Each request visits one gateway, so one without calls is compared too. */
  #visitedIndex = 0;
  #minLatencyMs = Infinity;

  constructor(gateways: readonly Gateway[], startExchange: StartExchange, hedger: Hedger) {
    this.#hedger = hedger;
    this.#gateways = gateways;
    this.#startExchange = startExchange;
  }

  /** Counts `callCount` new calls on `usedGateway`, and starts a comparison if one is due. */
  recordCalls(usedGateway: Gateway, callCount: number, nowMs: number): void {
    usedGateway.latency.recordCalls(callCount, usedGateway.receiptCount, nowMs);
    const gateway = [usedGateway, this.#gateways[this.#visitedIndex++ % this.#gateways.length]!].find(
      ({ latency, isSuspected }) =>
        (latency.lossCount > 0 || latency.callCount >= ROUTINE_CALL_COUNT) &&
        nowMs >= latency.nextComparisonMs &&
        !isSuspected,
    );
    if (!gateway) return;
    const others = this.#gateways.filter((other) => other !== gateway && !other.isSuspected && !other.isAvoided);
    const other = others[Math.floor(Math.random() * others.length)];
    if (other) void this.#compareGateways(gateway, other);
    else gateway.latency.scheduleComparison();
  }

  async #compareGateways(first: Gateway, second: Gateway): Promise<void> {
    first.latency.nextComparisonMs = Infinity;
    const [firstMs, secondMs] = await this.#probeGateways([first, second]);
    if (firstMs !== undefined && secondMs !== undefined) {
      this.#minLatencyMs = Math.min(this.#minLatencyMs, firstMs, secondMs);
      const toleranceMs = CLIENT_DELAY_FACTOR * (Math.min(firstMs, secondMs) - this.#minLatencyMs);
      first.latency.recordExcess(firstMs - secondMs - toleranceMs);
      // It may be the second of several concurrent comparisons, in which one pause would count several times.
      if (second.latency.lossCount === 0) second.latency.recordExcess(secondMs - firstMs - toleranceMs);
    }
    for (const { latency } of [first, second]) latency.wasLate &&= latency.lossCount > 0;
    first.latency.scheduleComparison();
    if (second.latency.nextComparisonMs !== Infinity) second.latency.scheduleComparison();
    this.#chooseAvoidedGateways();
  }

  /** Returns the latencies of `gateways`, and hedges the calls of the slower one while it is late. */
  async #probeGateways(gateways: [Gateway, Gateway]): Promise<(number | undefined)[]> {
    const [startMs, probes] = [performance.now(), gateways.map((gateway) => this.#measureLatency(gateway))];
    const slowerGateway = await Promise.race(
      probes.map(async (probe, index) => ((await probe) === undefined ? undefined : gateways[1 - index])),
    );
    if (!slowerGateway) return [];
    const elapsedMs = performance.now() - startMs;
    const timers = [
      setTimeout(() => this.#handleLateProbe(slowerGateway, false), elapsedMs + NEW_CALL_HEDGE_DELAY_MS),
      setTimeout(() => this.#handleLateProbe(slowerGateway, true), elapsedMs + OLD_CALL_HEDGE_DELAY_MS),
    ];
    return Promise.all(probes).finally(() => timers.forEach(clearTimeout));
  }

  /** A saturated gateway keeps sending replies, so it is not late. */
  #handleLateProbe(gateway: Gateway, includesOldCalls: boolean): void {
    const { receiptCount, startMs } = gateway.latency.silence;
    if (receiptCount !== gateway.receiptCount || performance.now() < startMs + this.#hedger.minSilenceMs) return;
    [gateway.latency.wasLate, gateway.latency.excessMs] = [true, PROBE_TIMEOUT_MS];
    this.#chooseAvoidedGateways();
    if (gateway.isAvoided) this.#hedger.hedgeCalls(gateway, includesOldCalls ? -Infinity : startMs);
  }

  #chooseAvoidedGateways(): void {
    const maxCount = Math.max(1, Math.floor(this.#gateways.length / AVOIDED_SHARE_DIVISOR));
    const unresponsiveCount = this.#gateways.filter(({ isUnresponsive }) => isUnresponsive).length;
    const avoidedGateways = this.#gateways
      .filter(({ latency, isUnresponsive }) => (latency.isSlow || latency.wasLate) && !isUnresponsive)
      .sort((left, right) => right.latency.excessMs - left.latency.excessMs)
      .slice(0, Math.max(0, maxCount - unresponsiveCount));
    for (const gateway of this.#gateways) gateway.isAvoided = avoidedGateways.includes(gateway);
  }

  /** Returns the milliseconds of a probe plus the node's penalty, or `undefined` after a network error. */
  async #measureLatency(gateway: Gateway): Promise<number | undefined> {
    const startMs = performance.now();
    const { response, abort } = this.#startExchange(gateway, { method: "GET", path: "/healthz" });
    let timeoutMs: number | undefined;
    const timer = setTimeout(() => {
      timeoutMs = PROBE_TIMEOUT_MS;
      abort();
    }, PROBE_TIMEOUT_MS);
    try {
      const { penaltyMs } = await response;
      return performance.now() - startMs + (penaltyMs ?? 0);
    } catch {
      return timeoutMs;
    } finally {
      clearTimeout(timer);
    }
  }
}
