/** Trade: 1 round trip if this client has the current values cached, otherwise 2. Both items move, or neither. */

import { CommitError, type Database } from "@kuroshio/client";

export interface Offer {
  player: string;
  item: string;
}

/** Returns false if a player lacks the offered item, or already has the other one. A moved item has no TTL. */
export async function tradeItems(game: Database, left: Offer, right: Offer): Promise<boolean> {
  const sourceKeys = [
    ["item", left.player, left.item],
    ["item", right.player, right.item],
  ] as const;
  const targetKeys = [
    ["item", right.player, left.item],
    ["item", left.player, right.item],
  ] as const;
  try {
    const { value } = await game.transact(async (transaction) => {
      const [leftItem, rightItem, ...targets] = await transaction.getValues([...sourceKeys, ...targetKeys]);
      if (leftItem === null || rightItem === null || targets.some((target) => target !== null)) return false;
      for (const key of sourceKeys) transaction.deleteKey(key);
      transaction.setValue(targetKeys[0], leftItem);
      transaction.setValue(targetKeys[1], rightItem);
      return true;
    });
    return value;
  } catch (error) {
    // After an outage, a cancellation tells whether the trade happened, and prevents it from happening later.
    if (error instanceof CommitError && error.outcome.status === "unknown") {
      const outcome = await game.cancel(error.outcome.requestId);
      if (outcome.status === "committed") return true;
      throw new CommitError(outcome);
    }
    throw error;
  }
}
