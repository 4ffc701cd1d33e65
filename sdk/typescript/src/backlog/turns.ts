/** The order in which flows use the client's window: by the turns that they have had, and then by arrival. */

import type { Flow } from "./flow.js";

/**
 * The unused turns that a flow may make up for. With thousands of flows a round takes a second, which the calls of a
 * flow below its share would otherwise wait for.
 */
const MAX_SAVED_TURN_COUNT = 16;

export class Turns {
  /** The latest round in which a flow has had its turn. */
  #round = MAX_SAVED_TURN_COUNT;
  /** No flow waits for an earlier round. */
  #firstRound = 0;
  /** The flows of each round, from `index` on. No element is empty. */
  readonly #queues = new Map<number, { flows: Flow[]; index: number }>();

  addFlow(flow: Flow): void {
    const round = Math.max(flow.nextRound, this.#round - MAX_SAVED_TURN_COUNT);
    const queue = this.#queues.get(round);
    if (queue) queue.flows.push(flow);
    else this.#queues.set(round, { flows: [flow], index: 0 });
    this.#firstRound = Math.min(this.#firstRound, round);
  }

  takeFlow(): Flow | undefined {
    if (this.#queues.size === 0) return undefined;
    while (!this.#queues.has(this.#firstRound)) this.#firstRound++;
    const queue = this.#queues.get(this.#firstRound)!;
    const flow = queue.flows[queue.index++]!;
    if (queue.index === queue.flows.length) this.#queues.delete(this.#firstRound);
    this.#round = Math.max(this.#round, this.#firstRound);
    flow.nextRound = this.#firstRound + 1;
    return flow;
  }
}
