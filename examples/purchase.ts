/** Purchase: 1 round trip. The checks run in the database, so nothing is read first and nothing conflicts. */

import { BundleBuilder, requireCommitted, type Database } from "@kuroshio/client";

/** Calling it again with the same `orderId`, at any later time, returns the same result and charges once. */
export async function buyItem(game: Database, orderId: string, player: string, item: string, price: bigint) {
  if (typeof orderId !== "string") throw new TypeError(`orderId has the type ${typeof orderId}, expected a string`);
  if (price < 0n) throw new RangeError(`price is ${price}, expected at least 0`);
  const bundle = new BundleBuilder()
    .checkAbsent(["item", player, item])
    .checkAtLeast(["gold", player], price)
    .addToCounter(["gold", player], -price)
    .setValue(["item", player, item], { json: { level: 1 } });
  // The prefix makes the record permanent. A bare UUIDv7 would be refused once it is older than the request retention.
  const outcome = await game.commit(bundle, `order/${orderId}`);
  if (outcome.status === "not_committed" && outcome.reason === "check_failed") {
    return { status: outcome.failedChecks[0]?.index === 0 ? "already_owned" : "insufficient_gold" } as const;
  }
  return { status: "bought", balance: requireCommitted(outcome).results[0].value } as const;
}
