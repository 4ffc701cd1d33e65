/**
 * Player document: 1 round trip per change, with any number of concurrent writers. The home region applies each patch
 * to the current document, so nothing is read first and nothing conflicts.
 */

import { BundleBuilder, requireCommitted, type Database } from "@kuroshio/client";

export type Player = { gold: number; items: string[] };

/** Returns the document after the purchase, or `null` if the player has too little gold or does not exist. */
export async function buyEquipment(
  game: Database,
  player: string,
  item: string,
  price: number,
): Promise<Player | null> {
  const key = ["player", player];
  const bundle = new BundleBuilder().patchDocument(key, [
    { op: "increment", path: "/gold", amount: -price, min: 0 },
    { op: "add", path: "/items/-", value: item },
  ]);
  const outcome = await game.commitAndRead(bundle, { keys: [key] });
  if (outcome.status === "not_committed" && outcome.reason === "patch_failed") return null;
  requireCommitted(outcome);
  // The purchase has committed, so this error must not cause another.
  if (outcome.readError) throw outcome.readError;
  return (outcome.read!.entries[0]?.value as { json: Player } | undefined)?.json ?? null;
}
