/**
 * Auction with escrow: 1 round trip per bid, with any number of bidders. The home region finds the price and the previous
 * bidder, so no bid conflicts, and a distant bidder never starves.
 */

import { BundleBuilder, cel, requireCommitted, type Database } from "@kuroshio/client";

export async function openLot(game: Database, lot: string, endsAtMs: number): Promise<void> {
  const bundle = new BundleBuilder()
    .checkAbsent(["lot", lot])
    .setValue(["lot", lot], { json: { price: 0, bidder: null, endsAtMs } })
    .setValue(["lot_by_price", 0, lot], "");
  requireCommitted(await game.commit(bundle));
}

/** Raises the price by `increment`, up to `maxPrice`. It charges `bidder`, refunds the previous one, and updates the index. */
export async function placeBid(game: Database, lot: string, bidder: string, increment: number, maxPrice: number) {
  if (!(increment > 0)) throw new RangeError(`increment is ${increment}, expected more than 0`);
  const bundle = new BundleBuilder()
    .bindRow("lot", ["lot", lot])
    .defineVariable("price", cel`lot.price + ${increment}`)
    .checkExpression(cel`lot != null && time_ms < lot.endsAtMs`)
    .checkExpression(cel`price <= ${maxPrice}`)
    .returnValue({ int: cel`price` })
    .addToCounter(["gold"], cel`lot.price`, { keySuffix: cel`[lot.bidder]`, if: cel`lot.bidder != null` })
    .addToCounter(["gold", bidder], cel`-price`, { min: 0 })
    .deleteKey(["lot_by_price"], { keySuffix: cel`[lot.price, ${lot}]` })
    .setValue(["lot_by_price"], "", { keySuffix: cel`[price, ${lot}]` })
    .patchDocument(
      ["lot", lot],
      [
        { op: "replace", path: "/price", value: cel`price` },
        { op: "replace", path: "/bidder", value: bidder },
      ],
    );
  const outcome = await game.commit(bundle);
  if (outcome.status === "not_committed" && outcome.reason === "check_failed") {
    return { status: outcome.failedChecks[0]?.index === 0 ? "closed" : "outbid" } as const;
  }
  if (outcome.status === "not_committed" && outcome.reason === "out_of_bounds") {
    return { status: "insufficient_gold" } as const;
  }
  return { status: "leading", price: requireCommitted(outcome).results[0].value } as const;
}
