/**
 * Exactly-once transfer between two databases: 1 round trip to withdraw, and 3 in the background to deliver. The withdrawal
 * and its outbox entry commit together. The deposit has a permanent request id, so any number of crashed or concurrent
 * deliveries see one outcome, and only one of them can acknowledge the entry.
 */

import { BundleBuilder, requireCommitted, type Client, type Database, type Entry } from "@kuroshio/client";

export type Transfer = { id: string; sender: string; targetDatabase: string; recipient: string; amount: number };

/**
 * Returns false if the sender has too little gold. A call with the same `id` repeats the first result. `origin` is the
 * scope of `id`. The entry stores it, so a restore under another name repeats the same deposit. To repeat an earlier
 * transfer on such a copy, pass the name of the original.
 */
export async function startTransfer(source: Database, transfer: Transfer, origin = source.name): Promise<boolean> {
  if (!(transfer.amount > 0)) throw new RangeError(`amount is ${transfer.amount}, expected more than 0`);
  const commitWithdrawal = (json: Transfer & { origin?: string }) => {
    const bundle = new BundleBuilder()
      .addToCounter(["gold", transfer.sender], -transfer.amount, { min: 0 })
      .pushValue(["outbox"], { json });
    return source.commit(bundle, `withdrawal/${transfer.id}`);
  };
  let outcome = await commitWithdrawal({ ...transfer, origin });
  // An earlier version of this recipe started transfers without `origin`.
  if (outcome.status === "unknown" && outcome.reason === "request_id_conflict")
    outcome = await commitWithdrawal(transfer);
  if (outcome.status === "not_committed" && outcome.reason === "out_of_bounds") return false;
  requireCommitted(outcome);
  return true;
}

async function deliverEntry(client: Client, source: Database, entry: Entry): Promise<void> {
  const { json } = entry.value as { json: Transfer & { origin?: string } };
  const { id, origin = source.name, sender, targetDatabase, recipient, amount } = json;
  const deposit = new BundleBuilder().addToCounter(["gold", recipient], amount);
  const outcome = await client.getDatabase(targetDatabase).commit(deposit, `deposit/${origin}/${id}`);
  const acknowledgment = new BundleBuilder().acknowledgeEntry(entry);
  // A rejection is final, so it is refunded. An unknown outcome throws, and the next claim repeats the deposit.
  if (outcome.status === "not_committed") acknowledgment.addToCounter(["gold", sender], amount);
  else requireCommitted(outcome);
  const result = await source.commit(acknowledgment);
  if (result.status !== "not_committed" || result.reason !== "check_failed") requireCommitted(result);
}

/** Delivers up to 100 transfers, and returns their number. Call it after `startTransfer`, and periodically. */
export async function deliverTransfers(client: Client, sourceName: string, leaseMs = 30_000): Promise<number> {
  const source = client.getDatabase(sourceName);
  const claim = new BundleBuilder().claimEntries(["outbox"], 100, { leaseMs, minCount: 0 });
  const { entries } = requireCommitted(await source.commit(claim)).results[0];
  await Promise.all(entries.map((entry) => deliverEntry(client, source, entry)));
  return entries.length;
}
