// The worker of edge.test.ts. All incoming requests share one client.
import { BundleBuilder, Client, requireCommitted } from "./sdk/index.js";

let client;
const references = [];

/** Runs `callCount` calls together while the application holds `timerCount` timers, and counts each result. */
async function countResults(timerCount, callCount, runCall) {
  for (let index = 0; index < timerCount; index++) setTimeout(() => {}, 3_600_000);
  const counts = {};
  for (const result of await Promise.all(Array.from({ length: callCount }, (_, index) => runCall(index)))) {
    counts[result] = (counts[result] ?? 0) + 1;
  }
  return counts;
}

export default {
  async fetch(request) {
    const { config, name, action } = await request.json();
    client ??= new Client(config);
    const database = client.getDatabase(name);
    const startCommits = (key) =>
      Array.from({ length: 10 }, () => database.commit(new BundleBuilder().addToCounter([key], 1)));
    const readEvent = async () => Number((await database.watchChanges({ after: 0 }).next()).value.sequence);
    const incrementKey = async (transaction) => {
      const value = ((await transaction.getValue(["total"])) ?? 0n) + 1n;
      transaction.setValue(["total"], value);
      return Number(value);
    };
    const startTransactions = () => Array.from({ length: 3 }, () => database.transact(incrementKey));
    const commitKey = async (index) => (await database.commit(new BundleBuilder().addToCounter([index], 1))).status;
    switch (action) {
      case "transact":
        return Response.json((await Promise.all(startTransactions())).map(({ value }) => value));
      case "queue transactions": {
        await database.getEntry(["total"]);
        let runCount = 0;
        const calls = Array.from({ length: 6000 }, () => database.transact((transaction) => (runCount++, incrementKey(transaction))));
        await Promise.race(calls);
        return Response.json(runCount >= calls.length);
      }
      case "many transactions": {
        const writeKey = (index) => database.transact(async (transaction) => transaction.setValue([index], (await transaction.getValue([index])) ?? 1n));
        return Response.json(await countResults(9900, 3000, async (index) => (await writeKey(index)).commit.status));
      }
      case "many commits":
        return Response.json(await countResults(9900, 3000, commitKey));
      case "commits without timers":
        return Response.json(await countResults(10_000, 10, commitKey));
      case "abandon transactions":
        // The request ends while the second call holds its claim, and the third waits.
        return Response.json([(await startTransactions()[0]).value]);
      case "commit": {
        const outcomes = await Promise.all(startCommits("counter"));
        return Response.json(outcomes.map((outcome) => Number(requireCommitted(outcome).results[0].value)));
      }
      case "abandon commits":
        startCommits("abandoned");
        return Response.json(client.getMetrics().pendingCallCount);
      case "watch":
        return Response.json((await Promise.all([readEvent(), ...startCommits("counter")]))[0]);
      case "abandon idle watch": {
        const state = {};
        references.push(new WeakRef(state));
        const iterator = database.watchChanges({ after: 0, keys: [["idle"]], omitEmpty: true });
        iterator.next().then(() => state);
        await database.getEntry(["idle"]);
        return Response.json(null);
      }
      case "count retained watches":
        // Only a new call removes the abandoned ones.
        await database.getEntry(["idle"]);
        globalThis.gc();
        return Response.json(references.filter((reference) => reference.deref()).length);
      case "abandon watch":
        readEvent();
        return Response.json(null);
    }
  },
};
