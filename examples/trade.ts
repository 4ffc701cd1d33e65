/** Trade: 1 round trip. Both items move, or neither. The home region copies their values, so nothing is read first. */

import { BundleBuilder, cel, requireCommitted, type Database } from "@kuroshio/client";

export interface Offer {
  player: string;
  item: string;
}

/** Returns false if a player lacks the offered item, or already has the other one. A moved item has no TTL. */
export async function tradeItems(game: Database, left: Offer, right: Offer): Promise<boolean> {
  const bundle = new BundleBuilder()
    .bindRow("left", ["item", left.player, left.item])
    .bindRow("right", ["item", right.player, right.item])
    .checkExpression(cel`left != null && right != null`)
    .checkAbsent(["item", right.player, left.item])
    .checkAbsent(["item", left.player, right.item])
    .deleteKey(["item", left.player, left.item])
    .deleteKey(["item", right.player, right.item])
    .setValue(["item", right.player, left.item], { copy: "left" })
    .setValue(["item", left.player, right.item], { copy: "right" });
  let outcome = await game.commit(bundle);
  // After an outage, a cancellation tells whether the trade happened, and prevents it from happening later.
  if (outcome.status === "unknown") outcome = (await game.cancel(outcome.requestId)) as typeof outcome;
  if (outcome.status === "not_committed" && outcome.reason === "check_failed") return false;
  requireCommitted(outcome);
  return true;
}
