import type { Call } from "./call.js";

/**
 * Calls in the order of their start, linked through their own fields. A `Set` keeps its earlier hash tables, and with
 * them finished calls, alive until a major garbage collection (journal/decisions/typescript-batching.md).
 */
export class CallList {
  size = 0;
  #first: Call | undefined;
  #last: Call | undefined;

  addCall(call: Call): void {
    call.previous = this.#last;
    if (this.#last) this.#last.next = call;
    else this.#first = call;
    this.#last = call;
    this.size++;
  }

  /** Returns whether `call` was in the list. */
  removeCall(call: Call): boolean {
    const { previous, next } = call;
    if (!previous && this.#first !== call) return false;
    if (previous) previous.next = next;
    else this.#first = next;
    if (next) next.previous = previous;
    else this.#last = previous;
    call.previous = call.next = undefined;
    this.size--;
    return true;
  }

  /** The consumer may remove the current call. */
  *[Symbol.iterator](): Generator<Call, void> {
    for (let call = this.#first, next; call; call = next) {
      next = call.next;
      yield call;
    }
  }
}
