/** Energy that refills with time: 1 round trip. Nothing runs between two calls, because each derives the refill. */

import { BundleBuilder, cel, requireCommitted, type Database } from "@kuroshio/client";

const MAX_ENERGY = 100;

/** Returns the remaining energy, or `null` if the player has less than `cost`. One point returns every `refillMs`. */
export async function spendEnergy(game: Database, player: string, cost: number, refillMs = 60_000) {
  if (!(cost >= 0)) throw new RangeError(`cost is ${cost}, expected at least 0`);
  const refilled = cel`math.least(${MAX_ENERGY}, stored.amount + tick - stored.tick)`;
  const bundle = new BundleBuilder()
    .bindRow("stored", ["energy", player])
    .defineVariable("tick", cel`time_ms / ${refillMs}`)
    .defineVariable("remainder", cel`(stored == null ? ${MAX_ENERGY} : ${refilled}) - ${cost}`)
    .checkExpression(cel`remainder >= 0`)
    .returnValue({ int: cel`remainder` })
    .setValue(["energy", player], { json: cel`{'amount': remainder, 'tick': tick}` });
  const outcome = await game.commit(bundle);
  if (outcome.status === "not_committed" && outcome.reason === "check_failed") return null;
  return Number(requireCommitted(outcome).results[0].value);
}
