/** Tests that need no real time. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

export const TICK_MS = 10;

export const sleepFor = (delayMs: number) => new Promise((resolve) => setTimeout(resolve, delayMs));

/** Defines a test whose timers and clock advance by `TICK_MS` in each turn of the event loop. */
export function testInVirtualTime(name: string, runTest: () => Promise<void>): void {
  test(name, async (context) => {
    let [nowMs, isFinished] = [0, false];
    context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
    performance.now = () => nowMs;
    context.after(() => Reflect.deleteProperty(performance, "now"));
    const advanceTime = async () => {
      for (; !isFinished; await setImmediate()) {
        assert.ok((nowMs += TICK_MS) < 300_000, "the test has not finished in 300 s of virtual time");
        context.mock.timers.tick(TICK_MS);
      }
    };
    await Promise.all([runTest().finally(() => (isFinished = true)), advanceTime()]);
  });
}
