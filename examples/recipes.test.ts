/** Runs each recipe on a real cluster: alone to count its round trips, then concurrently while replies are lost. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";

import { BundleBuilder, generateRequestId, requireCommitted, type Entry, type MutationResult } from "@kuroshio/client";

import { collectItems, createRange, useCluster, waitUntil } from "../sdk/typescript/test/harness.js";
import { SettingsCache } from "./cache-invalidation.js";
import { listNeighbors, listTopPlayers, submitScore } from "./leaderboard.js";
import { cancelTicket, claimPlayers, confirmMatch, endMatch, joinQueue } from "./matchmaking.js";
import { buyEquipment } from "./player-document.js";
import { buyItem } from "./purchase.js";
import { takePermit } from "./rate-limiter.js";
import { addPoints, deleteSeason, endSeason } from "./season-reset.js";
import { acquireLock, releaseLock, renewLock, saveProfile } from "./session-lock.js";
import { tradeItems } from "./trade.js";
import { deliverTransfers, startTransfer } from "./transfer.js";

const HOUR_MS = 3_600_000;
const cluster = await useCluster(["--regions=1"]);

async function createGame() {
  const { database: game, expectTrips, network } = await cluster.createDatabase();
  return { game, expectTrips, network, connectLossy: () => cluster.connectLossy(game.name) };
}

test("purchase", async () => {
  const { game, expectTrips, connectLossy } = await createGame();
  await game.commit(new BundleBuilder().setValue(["gold", "ann"], 1100n));
  const orderId = generateRequestId();
  const buySword = (id: string) => expectTrips(1, () => buyItem(game, id, "ann", "sword", 100n));
  assert.deepEqual(await buySword(orderId), { status: "bought", balance: 1000n });
  assert.deepEqual(await buySword(orderId), { status: "bought", balance: 1000n });
  assert.deepEqual(await buySword(generateRequestId()), { status: "already_owned" });

  const results = await Promise.all(
    createRange(30).map((index) => buyItem(connectLossy(), generateRequestId(), "ann", `gem-${index}`, 100n)),
  );
  assert.equal(results.filter(({ status }) => status === "bought").length, 10);
  assert.equal(results.filter(({ status }) => status === "insufficient_gold").length, 20);
  assert.equal((await game.getEntry(["gold", "ann"]))?.value, 0n);
  assert.equal((await collectItems(game.listEntries({ prefix: ["item", "ann"] }))).length, 11);
});

test("purchase under an order id that is older than the request retention", async (context) => {
  const { game } = await createGame();
  await game.commit(new BundleBuilder().setValue(["gold", "ann"], 1100n));
  const orderTimeMs = Date.now() - 2 * HOUR_MS;
  context.mock.method(Date, "now", () => orderTimeMs, { times: 1 });
  const orderId = generateRequestId();
  assert.deepEqual(await buyItem(game, orderId, "ann", "sword", 100n), { status: "bought", balance: 1000n });
  assert.deepEqual(await buyItem(game, orderId, "ann", "sword", 100n), { status: "bought", balance: 1000n });
});

test("player document", async () => {
  const { game, expectTrips, connectLossy } = await createGame();
  await game.commit(new BundleBuilder().setValue(["player", "ann"], { json: { gold: 2, items: [] } }));
  assert.deepEqual(await expectTrips(1, () => buyEquipment(game, "ann", "bow", 0.4)), { gold: 1.6, items: ["bow"] });
  assert.equal(await expectTrips(1, () => buyEquipment(game, "bob", "bow", 0)), null);
  await assert.rejects(buyEquipment(game, "ann", "bow", NaN), /patch\[0\]\.amount is NaN/);

  const results = await Promise.all(createRange(30).map(() => buyEquipment(connectLossy(), "ann", "gem", 0.1)));
  assert.equal(results.filter(Boolean).length, 16);
  const items = ["bow", ...createRange(16).map(() => "gem")];
  assert.deepEqual((await game.getEntry(["player", "ann"]))?.value, { json: { gold: 0, items } });
});

test("trade", async () => {
  const { game, expectTrips, connectLossy } = await createGame();
  const setup = new BundleBuilder().setValue(["item", "ann", "sword"], "sword").setValue(["item", "bob", "bow"], "bow");
  for (const index of createRange(10)) setup.setValue(["item", `rival-${index}`, "gem"], `gem-${index}`);
  await connectLossy().commit(setup);
  const swapItems = (annItem: string, bobItem: string) =>
    tradeItems(game, { player: "ann", item: annItem }, { player: "bob", item: bobItem });
  assert.equal(await expectTrips(1, () => swapItems("sword", "bow")), true);
  assert.equal(await expectTrips(1, () => swapItems("bow", "sword")), true);
  assert.equal(await expectTrips(1, () => swapItems("bow", "sword")), false);

  const results = await Promise.all(
    createRange(10).map((index) =>
      tradeItems(connectLossy(), { player: "ann", item: "sword" }, { player: `rival-${index}`, item: "gem" }),
    ),
  );
  assert.equal(results.filter(Boolean).length, 1);
  assert.equal((await game.getEntry(["item", `rival-${results.indexOf(true)}`, "sword"]))?.value, "sword");
  const items = (await collectItems(game.listEntries({ prefix: ["item"] }))).map(({ value }) => value as string);
  assert.deepEqual(items.sort(), ["bow", ...createRange(10).map((index) => `gem-${index}`), "sword"]);
});

test("transfer between databases", async () => {
  const [{ game, expectTrips, network, connectLossy }, { game: target }] = [await createGame(), await createGame()];
  await game.commit(new BundleBuilder().setValue(["gold", "ann"], 100n));
  await target.commit(new BundleBuilder().setValue(["gold", "closed"], "no counter"));
  const client = cluster.connectClient({ fetch: network.fetch });
  const transfer = { id: "first", sender: "ann", targetDatabase: target.name, recipient: "bob", amount: 10 };
  assert.equal(await startTransfer(game, { ...transfer, id: "large", amount: 101 }), false);
  assert.equal(await expectTrips(1, () => startTransfer(game, transfer)), true);
  assert.equal(await expectTrips(3, () => deliverTransfers(client, game.name)), 1);

  /** Resolves once a deliverer has stopped for ever, without the reply to its commit number `commitCount`. */
  const crashDelivery = (commitCount: number) =>
    new Promise<void>((reportCrash, reject) => {
      const crashingFetch = async (url: string, init: RequestInit) => {
        const response = await fetch(url, init);
        if (!new URL(url).pathname.endsWith("/commit") || !response.ok || --commitCount > 0) return response;
        await response.text();
        reportCrash();
        return Response.json(
          { status: "unknown", retryable: false, reason: "unauthenticated", message: "" },
          { status: 401 },
        );
      };
      deliverTransfers(cluster.connectClient({ fetch: crashingFetch }), game.name, 1).then(
        () => reject(new Error("no crash")),
        reject,
      );
    });
  for (const recipient of ["bob", "closed"]) {
    for (const commitCount of [1, 2, 3]) {
      await startTransfer(connectLossy(), { ...transfer, id: `${recipient}-${commitCount}`, recipient });
      await crashDelivery(commitCount);
      await waitUntil("only the balance remains", async () => {
        await Promise.all(createRange(3).map(() => deliverTransfers(client, game.name)));
        return (await collectItems(game.listEntries({ prefix: [] }))).length === 1;
      });
    }
  }
  assert.equal((await game.getEntry(["gold", "ann"]))?.value, 60n);
  assert.equal((await target.getEntry(["gold", "bob"]))?.value, 40n);
});

test("transfer from a copy of the source under another name", async () => {
  const client = cluster.connectClient();
  const createDatabase = async () => (await createGame()).game;
  const [source, copy, other, target] = await Promise.all([
    createDatabase(),
    createDatabase(),
    createDatabase(),
    createDatabase(),
  ]);
  const transfer = { id: "first", sender: "ann", targetDatabase: target.name, recipient: "bob", amount: 10 };
  for (const database of [source, other]) {
    await database.commit(new BundleBuilder().setValue(["gold", "ann"], 100n));
    await startTransfer(database, transfer);
  }
  for await (const { key, value } of source.listEntries({ prefix: ["outbox"] })) {
    requireCommitted(await copy.commit(new BundleBuilder().setValue(key, value)));
  }
  const balances = [];
  for (const { name } of [source, copy, other]) {
    assert.equal(await deliverTransfers(client, name), 1);
    balances.push((await target.getEntry(["gold", "bob"]))?.value);
  }
  assert.deepEqual(balances, [10n, 10n, 20n]);
});

test("transfer that a recipe without origin started", async () => {
  const { game } = await createGame();
  const transfer = { id: "first", sender: "ann", targetDatabase: "target", recipient: "bob", amount: 10 };
  await game.commit(new BundleBuilder().setValue(["gold", "ann"], 100n));
  const bundle = new BundleBuilder()
    .addToCounter(["gold", "ann"], -10, { min: 0 })
    .pushValue(["outbox"], { json: transfer });
  requireCommitted(await game.commit(bundle, "withdrawal/first"));
  assert.equal(await startTransfer(game, transfer), true);
  await assert.rejects(startTransfer(game, { ...transfer, amount: 20 }), /request_id_conflict/);
  assert.equal((await game.getEntry(["gold", "ann"]))?.value, 90n);
});

test("rate limiter", async () => {
  const { game, expectTrips, connectLossy } = await createGame();
  assert.equal(await expectTrips(1, () => takePermit(game, "ann", 1, HOUR_MS)), 0);
  assert.equal(await expectTrips(1, () => takePermit(game, "ann", 1, HOUR_MS)), null);

  const results = await Promise.all(createRange(30).map(() => takePermit(connectLossy(), "bob", 10, HOUR_MS)));
  assert.deepEqual(results.filter((result) => result !== null).sort(), createRange(10));

  assert.equal(await takePermit(game, "cy", 1, 200), 0);
  await waitUntil("a new window begins", async () => (await takePermit(game, "cy", 1, 200)) === 0);
});

test("matchmaking with cancel", async () => {
  const { game, expectTrips, connectLossy } = await createGame();
  const joinAs = (player: string) => expectTrips(1, () => joinQueue(game, player));
  const [annTicket, bobTicket] = [(await joinAs("ann"))!, (await joinAs("bob"))!];
  assert.equal(await joinAs("ann"), null);
  assert.equal(await expectTrips(1, () => cancelTicket(game, bobTicket)), true);
  assert.equal(await expectTrips(1, () => claimPlayers(game, 2, HOUR_MS)), null);
  await joinAs("bob");
  assert.equal(await cancelTicket(game, bobTicket), false);
  const matchId = generateRequestId();
  const abandonedEntries = (await expectTrips(1, () => claimPlayers(game, 2, 1)))!;
  let entries: Entry[] | null;
  await waitUntil("the lease ends", async () => (entries = await claimPlayers(game, 2, HOUR_MS)) !== null);
  assert.equal(await claimPlayers(game, 1, HOUR_MS), null);
  assert.equal(await confirmMatch(game, "late", abandonedEntries), null);
  assert.deepEqual(await expectTrips(1, () => confirmMatch(game, matchId, entries!)), ["ann", "bob"]);
  assert.equal(await cancelTicket(game, annTicket), false);
  await assert.rejects(endMatch(game, matchId, ["bob"]), /check_failed/);
  await expectTrips(1, () => endMatch(game, matchId, ["ann", "bob"]));
  await joinAs("ann");
  await endMatch(game, matchId, ["ann", "bob"]);
  assert.equal(await joinAs("ann"), null);

  const players = createRange(40).map((index) => `player-${index}`);
  const tickets = await Promise.all(players.map((player) => joinQueue(connectLossy(), player)));
  const [matches, cancelled] = await Promise.all([
    Promise.all(
      createRange(8).map(async () => {
        const claimedEntries = await claimPlayers(connectLossy(), 4, HOUR_MS);
        return claimedEntries && (await confirmMatch(connectLossy(), generateRequestId(), claimedEntries));
      }),
    ),
    Promise.all(
      tickets
        .slice(0, 20)
        .map(async (ticket) => ((await cancelTicket(connectLossy(), ticket!)) ? [ticket!.player] : [])),
    ),
  ]);
  const matched = matches.flatMap((match) => match ?? []);
  const listPlayers = async (prefix: string) =>
    (await collectItems(game.listEntries({ prefix: [prefix] }))).map(({ value }) => value as string);
  assert.ok(matched.length >= 20);
  assert.deepEqual((await listPlayers("match")).sort(), matched.sort());
  assert.deepEqual(
    [...matched, ...cancelled.flat(), ...(await listPlayers("queue"))].sort(),
    ["ann", ...players].sort(),
  );
});

test("leaderboard with rank", async () => {
  const { game, expectTrips, connectLossy } = await createGame();
  assert.deepEqual(await expectTrips(1, () => submitScore(game, "ann", 10n)), { score: 10n, rank: 1 });
  assert.deepEqual(await expectTrips(1, () => submitScore(game, "bob", 205n)), { score: 205n, rank: 1 });
  assert.deepEqual(await expectTrips(1, () => submitScore(game, "ann", 205n)), { score: 205n, rank: 2 });
  assert.deepEqual(await expectTrips(1, () => submitScore(game, "bob", 5n)), { score: 205n, rank: 1 });
  requireCommitted(await game.commit(new BundleBuilder().removeScore(["leaderboard"], "bob")));

  await Promise.all(
    createRange(18).map((index) => submitScore(connectLossy(), `p${index % 3}`, BigInt(100 * (index % 3) + index))),
  );
  assert.deepEqual(await expectTrips(1, () => listTopPlayers(game, 10)), [
    { member: "p2", score: 217n, rank: 1 },
    { member: "ann", score: 205n, rank: 2 },
    { member: "p1", score: 116n, rank: 3 },
    { member: "p0", score: 15n, rank: 4 },
  ]);
  assert.deepEqual(await expectTrips(1, () => listNeighbors(game, "p1", 1)), (await listTopPlayers(game, 4)).slice(1));
  assert.deepEqual(await listNeighbors(game, "bob", 1), []);
});

test("session lock", async () => {
  const { game, expectTrips, connectLossy } = await createGame();
  const first = (await expectTrips(1, () => acquireLock(game, "ann", HOUR_MS)))!;
  assert.equal(await expectTrips(1, () => acquireLock(game, "ann", HOUR_MS)), null);
  assert.equal(await expectTrips(1, () => saveProfile(game, first, "first")), true);
  assert.equal(await expectTrips(1, () => renewLock(game, first, 1)), true);
  await waitUntil("the lock expires", async () => (await game.getEntry(["lock", "ann"])) === null);

  const sessions = await Promise.all(createRange(20).map(() => acquireLock(connectLossy(), "ann", HOUR_MS)));
  const holders = sessions.filter((session) => session !== null);
  assert.deepEqual(
    holders.map(({ profile }) => profile),
    ["first"],
  );
  assert.equal(await saveProfile(game, holders[0]!, "second"), true);
  assert.equal(await saveProfile(game, first, "late"), false);
  assert.equal(await renewLock(game, first, HOUR_MS), false);
  assert.equal(await releaseLock(game, first), false);
  assert.equal((await game.getEntry(["profile", "ann"]))?.value, "second");
  assert.equal(await expectTrips(1, () => releaseLock(game, holders[0]!)), true);
  assert.notEqual(await acquireLock(game, "ann", HOUR_MS), null);
});

test("season reset", async () => {
  const { game, expectTrips, connectLossy } = await createGame();
  assert.deepEqual(await expectTrips(1, () => addPoints(game, 0n, "ann", 5n)), { total: 5n });
  const [results, resets] = await Promise.all([
    Promise.all(createRange(20).map(() => addPoints(connectLossy(), 0n, "ann", 1n))),
    Promise.all(createRange(5).map(() => endSeason(connectLossy(), 0n))),
  ]);
  assert.equal(resets.filter(Boolean).length, 1);
  const acceptedCount = results.filter(({ total }) => total !== undefined).length;
  assert.equal((await game.getEntry(["points", 0n, "ann"]))?.value, BigInt(5 + acceptedCount));
  assert.deepEqual(await expectTrips(1, () => addPoints(game, 0n, "ann", 1n)), { currentSeason: 1n });

  for (const batchIndex of createRange(11)) {
    const bundle = new BundleBuilder<MutationResult[]>();
    for (const index of createRange(1000)) bundle.setValue(["points", 1n, `${batchIndex}-${index}`], 1n);
    requireCommitted(await game.commit(bundle));
  }
  await assert.rejects(deleteSeason(game, 1n), /check_failed/);
  assert.equal(await expectTrips(1, () => endSeason(game, 1n)), true);
  await expectTrips(1, () => deleteSeason(game, 1n));
  assert.deepEqual(await collectItems(game.listEntries({ prefix: ["points", 1n] })), []);
});

test("cache invalidation from the feed", async (context) => {
  const { game, expectTrips, network, connectLossy } = await createGame();
  const [cache, controller] = [new SettingsCache(game), new AbortController()];
  const following = cache.followFeed(controller.signal);
  context.after(() => (controller.abort(), following));
  const raisePrice = async () => {
    const { sequence } = requireCommitted(
      await connectLossy().commit(new BundleBuilder().addToCounter(["settings", "price"], 1)),
    );
    await waitUntil("the cache has seen the commit", () => (cache.getSequence() ?? 0n) >= sequence);
  };
  await raisePrice();
  assert.equal(await expectTrips(1, () => cache.getSetting("price")), 1n);
  assert.equal(await expectTrips(0, () => cache.getSetting("price")), 1n);
  await raisePrice();

  // The reply to a read arrives after the event that invalidates it.
  network.afterNextReply("/read", raisePrice);
  assert.equal(await cache.getSetting("price"), 2n);
  assert.equal(await expectTrips(1, () => cache.getSetting("price")), 3n);

  await Promise.all(createRange(20).map(() => raisePrice().then(() => cache.getSetting("price"))));
  assert.equal(await cache.getSetting("price"), 23n);
});

test("the settings cache is not used after the runtime has dropped its timers", async (context) => {
  const { game, expectTrips } = await createGame();
  const [cache, controller] = [new SettingsCache(game), new AbortController()];
  context.mock.method(globalThis, "setInterval", () => undefined, { times: 1 });
  const following = cache.followFeed(controller.signal);
  context.after(() => (controller.abort(), following));
  await waitUntil("the cache follows the feed", () => cache.getSequence() !== undefined);
  await cache.getSetting("price");
  const laterTimeMs = Date.now() + 6000;
  context.mock.method(Date, "now", () => laterTimeMs);
  await expectTrips(1, () => cache.getSetting("price"));
});

test("the settings cache serves no value after its deadline", async (context) => {
  const { game, expectTrips } = await createGame();
  const bundle = new BundleBuilder().setValue(["settings", "event"], "on", { ttlMs: HOUR_MS });
  const deadlineMs = requireCommitted(await game.commit(bundle)).timeMs + HOUR_MS;
  let timeMs = deadlineMs - 1;
  context.mock.method(Date, "now", () => timeMs);
  const [cache, controller] = [new SettingsCache(game), new AbortController()];
  const following = cache.followFeed(controller.signal);
  context.after(() => (controller.abort(), following));
  await waitUntil("the cache follows the feed", () => cache.getSequence() !== undefined);
  await expectTrips(1, () => cache.getSetting("event"));
  await expectTrips(0, () => cache.getSetting("event"));
  timeMs = Number((await game.getEntry(["settings", "event"]))!.expiresAtMs);
  await expectTrips(1, () => cache.getSetting("event"));
});

test("the settings cache notices a purge whose removals the feed does not show yet", async (context) => {
  const { game } = await createGame();
  await game.commit(new BundleBuilder().setValue(["settings", "event"], "on"));
  const watchChanges = game.watchChanges.bind(game);
  context.mock.method(game, "watchChanges", async function* (...options: Parameters<typeof watchChanges>) {
    for await (const event of watchChanges(...options)) yield { ...event, changes: [] };
  });
  const [cache, controller] = [new SettingsCache(game), new AbortController()];
  const following = cache.followFeed(controller.signal);
  context.after(() => (controller.abort(), following));
  await waitUntil("the cache follows the feed", () => cache.getSequence() !== undefined);
  assert.equal(await cache.getSetting("event"), "on");
  requireCommitted(await game.commit(new BundleBuilder().purgeRange({ prefix: ["settings"] })));
  await waitUntil("the setting is absent", async () => (await cache.getSetting("event")) === null);
});

test("a second subscription does not vouch for the items of the first", async (context) => {
  const { game } = await createGame();
  const [cache, controller] = [new SettingsCache(game), new AbortController()];
  // The first subscription gets one old event after the second has passed it, and then no more.
  let releaseEvent!: () => void;
  const eventRelease = new Promise<void>((resolve) => (releaseEvent = resolve));
  const watchChanges = game.watchChanges.bind(game);
  const watchLate = async function* (...options: Parameters<typeof watchChanges>) {
    const { value: event } = await watchChanges(...options).next();
    await eventRelease;
    yield event!;
    await once(controller.signal, "abort");
  };
  context.mock.method(game, "watchChanges", watchLate, { times: 1 });
  const calls = [cache.followFeed(controller.signal)];
  context.after(() => (controller.abort(), Promise.all(calls)));
  await waitUntil("the cache follows the feed", () => cache.getSequence() !== undefined);
  await game.commit(new BundleBuilder());
  const { sequence } = requireCommitted(await game.commit(new BundleBuilder()));
  calls.push(cache.followFeed(controller.signal));
  await waitUntil("the second subscription has started", () => cache.getSequence() === sequence);
  releaseEvent();
  await game.read({});
  assert.equal(cache.getSequence(), sequence);
});

test("the settings cache returns copies, and no value of a deleted database", async (context) => {
  const { game, network } = await createGame();
  await game.commit(new BundleBuilder().setValue(["settings", "maps"], { json: ["harbor"] }));
  const [cache, controller] = [new SettingsCache(game), new AbortController()];
  const following = cache.followFeed(controller.signal);
  context.after(() => (controller.abort(), following));
  await waitUntil("the cache follows the feed", () => cache.getSequence() !== undefined);
  for (let readCount = 0; readCount < 3; readCount++) {
    const maps = (await cache.getSetting("maps")) as { json: string[] };
    assert.equal(maps.json.pop(), "harbor");
  }

  // The database is replaced between two polls.
  let newSequence: bigint | undefined;
  network.afterNextReply("/changes", async () => {
    await cluster.connectClient().deleteDatabase(game.name);
    const newGame = await cluster.connectClient().createDatabase({ name: game.name, homeRegion: cluster.homeRegion });
    newSequence = requireCommitted(await newGame.commit(new BundleBuilder())).sequence;
  });
  await game.commit(new BundleBuilder());
  await waitUntil("the cache follows the new database", () => (cache.getSequence() ?? 0n) >= (newSequence ?? Infinity));
  assert.equal(await cache.getSetting("maps"), null);
});
