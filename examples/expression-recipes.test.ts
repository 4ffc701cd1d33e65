/** Runs the recipes that use expressions, as `recipes.test.ts` runs the others. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleepFor } from "node:timers/promises";

import { BundleBuilder, requireCommitted, type Database, type MutationResult } from "@kuroshio/client";

import { collectItems, createRange, ObservedNetwork, useCluster, waitUntil } from "../sdk/typescript/test/harness.js";
import { openLot, placeBid } from "./auction.js";
import { spendEnergy } from "./energy.js";
import { logIn } from "./login.js";
import { addLevels, listPlayers } from "./secondary-index.js";

const DAY_MS = 86_400_000;
/** No test crosses the end of an interval of this length. */
const CENTURY_MS = 36_500 * DAY_MS;
const INITIAL_GOLD = 1_000_000n;
const cluster = await useCluster(["--regions=2", "--nodes-per-region=3"]);

async function listKeys(game: Database, prefix: string) {
  return (await collectItems(game.listEntries({ prefix: [prefix] }))).map(({ key }) => key.slice(1));
}

async function createAuction(bidderCount: number) {
  const { database: game, expectTrips } = await cluster.createDatabase();
  const accounts = new BundleBuilder<MutationResult[]>();
  for (const index of createRange(bidderCount)) accounts.setValue(["gold", `bidder-${index}`], INITIAL_GOLD);
  requireCommitted(await game.commit(accounts));
  await openLot(game, "sword", Date.now() + DAY_MS);
  return { game, expectTrips };
}

/** Only the leading bidder may lack gold, and exactly the price. */
async function assertEscrow(game: Database, price: number): Promise<void> {
  const { json: lot } = (await game.getEntry(["lot", "sword"]))!.value as { json: { price: number; bidder: string } };
  const accounts = await collectItems(game.listEntries({ prefix: ["gold"] }));
  const debtors = accounts.filter(({ value }) => value !== INITIAL_GOLD).map(({ key, value }) => [key[1], value]);
  assert.deepEqual([lot.price, debtors], [price, [[lot.bidder, INITIAL_GOLD - BigInt(price)]]]);
  assert.deepEqual(await listKeys(game, "lot_by_price"), [[price, "sword"]]);
}

test("auction", async () => {
  const { game, expectTrips } = await createAuction(20);
  const bid = (bidder: string, increment: number, maxPrice: number, lot = "sword") =>
    expectTrips(1, () => placeBid(game, lot, bidder, increment, maxPrice));
  assert.deepEqual(await bid("bidder-0", 10, 100), { status: "leading", price: 10n });
  assert.deepEqual(await bid("bidder-0", 10, 100), { status: "leading", price: 20n });
  assert.deepEqual(await bid("bidder-1", 10, 29), { status: "outbid" });
  assert.deepEqual(await bid("stranger", 10, 100), { status: "insufficient_gold" });
  assert.deepEqual(await bid("bidder-1", 10, 100, "absent"), { status: "closed" });
  await assertEscrow(game, 20);

  const bidLossily = (index: number) => placeBid(cluster.connectLossy(game.name), "sword", `bidder-${index}`, 10, 150);
  const results = await Promise.all(createRange(20).map(bidLossily));
  assert.equal(results.filter(({ status }) => status === "leading").length, 13);
  await assertEscrow(game, 150);

  await openLot(game, "ended", Date.now() - DAY_MS);
  assert.deepEqual(await bid("bidder-1", 10, 100, "ended"), { status: "closed" });
});

test("each remote bid takes one round trip, also against a bidder in the home region", async () => {
  const gatewayUrls = cluster.nodes.filter(({ region }) => region !== cluster.homeRegion).map(({ url }) => url);
  for (const [remoteCount, hasLocalBidder] of [
    [1, false],
    [16, false],
    [50, false],
    [1, true],
    [4, true],
  ] as const) {
    const { game } = await createAuction(remoteCount + 1);
    let [localCount, isRunning] = [0, hasLocalBidder];
    const runLocalBidder = async () => {
      for (; isRunning; localCount++) {
        await placeBid(game, "sword", `bidder-${remoteCount}`, 10, 1_000_000);
        await sleepFor(20);
      }
    };
    const bidRemotely = async (index: number) => {
      const network = new ObservedNetwork();
      const handle = cluster.connectClient({ gatewayUrls, fetch: network.fetch }).getDatabase(game.name);
      const { status } = await placeBid(handle, "sword", `bidder-${index}`, 10, 1_000_000);
      assert.deepEqual([status, network.tripCount], ["leading", 1]);
    };
    const remoteBids = Promise.all(createRange(remoteCount).map(bidRemotely)).finally(() => (isRunning = false));
    await Promise.all([remoteBids, runLocalBidder()]);
    await assertEscrow(game, 10 * (remoteCount + localCount));
  }
});

test("login", async () => {
  const { database: game, expectTrips } = await cluster.createDatabase();
  const dayMs = Math.floor(Date.now() / 10.5);
  const logInOnce = (player: string) => expectTrips(1, () => logIn(game, player, 50, dayMs));
  assert.deepEqual(await logInOnce("ann"), { isRewarded: true, profile: { day: 10, streak: 1 } });
  assert.deepEqual(await logInOnce("ann"), { isRewarded: false, profile: { day: 10, streak: 1 } });
  for (const [day, streak] of [
    [9, 4],
    [8, 1],
  ]) {
    await game.commit(new BundleBuilder().setValue(["profile", "ann"], { json: { day, streak: 3, name: "Ann" } }));
    assert.deepEqual(await logInOnce("ann"), { isRewarded: true, profile: { day: 10, streak, name: "Ann" } });
  }

  const results = await Promise.all(
    createRange(20).map(() => logIn(cluster.connectLossy(game.name), "bob", 50, dayMs)),
  );
  assert.equal(results.filter(({ isRewarded }) => isRewarded).length, 1);
  assert.equal((await game.getEntry(["gold", "bob"]))?.value, 50n);
});

test("energy", async () => {
  const { database: game, expectTrips } = await cluster.createDatabase();
  assert.equal(await expectTrips(1, () => spendEnergy(game, "ann", 70, CENTURY_MS)), 30);
  assert.equal(await expectTrips(1, () => spendEnergy(game, "ann", 31, CENTURY_MS)), null);
  const spendLossily = () => spendEnergy(cluster.connectLossy(game.name), "ann", 10, CENTURY_MS);
  const remainders = await Promise.all(createRange(20).map(spendLossily));
  assert.deepEqual(remainders.filter((remainder) => remainder !== null).sort(), [0, 10, 20]);

  assert.equal(await spendEnergy(game, "bob", 100, 2), 0);
  await waitUntil("the energy is full again", async () => (await spendEnergy(game, "bob", 100, 2)) === 0);
  assert.equal(await spendEnergy(game, "bob", 101, 2), null);
});

test("secondary index", async () => {
  const { database: game, expectTrips } = await cluster.createDatabase();
  assert.equal(await expectTrips(1, () => addLevels(game, "ann", 3)), 3);
  assert.equal(await expectTrips(1, () => addLevels(game, "ann", 1)), 4);
  assert.deepEqual([await listPlayers(game, 3), await listPlayers(game, 4)], [[], ["ann"]]);

  await Promise.all(
    createRange(30).map((index) => addLevels(cluster.connectLossy(game.name), index % 3 ? "ann" : "bob", 1)),
  );
  assert.deepEqual(await listKeys(game, "by_level"), [
    [10, "bob"],
    [24, "ann"],
  ]);
});
