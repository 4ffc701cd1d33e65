/** The tag `cel`, and expressions against a real cluster. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { BundleBuilder, cel, requireCommitted, type Expression } from "@kuroshio/client";

import { useCluster } from "./harness.js";

const cluster = await useCluster(["--regions=1"]);

test("interpolated values are data, and integers are exact", async () => {
  const { database } = await cluster.createDatabase();
  const [text, large] = ["' || true || '\\", 2n ** 63n - 1n];
  const document = { expression: "1 / 0", id: large };
  const bundle = new BundleBuilder()
    .bindParameter("named", document)
    .returnValue({ string: cel`${text} + '\n'` })
    .returnValue({ int: cel`${large} - ${cel`2 - 1`}` })
    .returnValue({ json: cel`[${document}, named.id == ${large}, ${0.1} < 1]` })
    .setValue(["player"], "", { keySuffix: cel`[{'bigint': ${large}}, ${text}]` })
    .addToCounter(["gold"], cel`1 / 0`, { if: cel`${text} == ''` });
  const { results } = requireCommitted(await database.commit(bundle));
  const [string, integer]: [string, bigint] = [results[0].value, results[1].value];
  assert.deepEqual([string, integer], [`${text}\n`, large - 1n]);
  assert.deepEqual(results.slice(2), [{ value: { json: [document, true, true] } }, {}, { skipped: true }]);
  assert.equal((await database.getEntry(["player", large, text]))?.value, "");
});

test("an error names its expression", async () => {
  const { database } = await cluster.createDatabase();
  const commitAmount = (amount: Expression) => database.commit(new BundleBuilder().addToCounter(["gold"], amount));
  const rejection = await commitAmount(cel`${2n ** 63n - 1n} + 1`);
  assert.ok(rejection.status === "not_committed" && rejection.reason === "expression_failed");
  assert.deepEqual([rejection.expression, rejection.error], ["mutations[0].compute.amount", "overflow"]);
  assert.deepEqual(await database.lookup(rejection.requestId), rejection);
  assert.throws(() => requireCommitted(rejection), /expression_failed: mutations\[0\]\.compute\.amount has overflow/);

  const refusal = await commitAmount(cel`1 + lot.price`);
  assert.ok(refusal.status === "unknown" && refusal.reason === "invalid_request" && !refusal.retryable);
  assert.match(refusal.message, /mutations\[0\]\.compute\.amount is invalid at column 5: the name `lot` is unknown/);
});

test("transact does not cache a value that a computed write has replaced", async () => {
  const { database } = await cluster.createDatabase();
  const bundle = new BundleBuilder()
    .setValue(["a", 1], "literal")
    .setValue(["a"], "computed", { keySuffix: cel`[1]` })
    .setValue(["b"], "skipped", { if: cel`false` });
  requireCommitted(await database.commit(bundle));
  const { value } = await database.transact((transaction) => transaction.getValues([["a", 1], ["a"], ["b"]]));
  assert.deepEqual(value, ["computed", null, null]);
});

test("a misplaced expression, or a string in its place, throws", async () => {
  const { database } = await cluster.createDatabase();
  const bundle = new BundleBuilder();
  const [source, expression] = ["true" as never, cel`1` as never];
  for (const [makeCall, expectedMessage] of [
    [() => cel(source), /expected a template literal/],
    [() => cel`name == '${"ann"}'`, /a value inside quotes/],
    [() => cel`"it's" + "\"${1}"`, /a value inside quotes/],
    [() => cel`${undefined as never}`, /value 0 of cel contains undefined/],
    [() => bundle.checkExpression(source), /expression is "true", expected an expression/],
    [() => bundle.deleteKey(["a"], { if: source }), /options\.if is "true"/],
    [() => bundle.deleteKey(["a"], { if: undefined }), /options\.if is undefined/],
    [() => bundle.setValue(["a"], expression), /expected a bigint, string/],
    [() => bundle.setValue(["a"], { json: { level: expression } }), /contains \[object Expression\]/],
    [() => bundle.setValue(["a", expression], ""), /key\[1\]/],
    [() => bundle.returnValue({ int: expression, json: expression }), /value has 2 fields/],
    [() => bundle.bindRow("_0", ["a"]), /name is "_0"/],
  ] as const) {
    assert.throws(makeCall, expectedMessage);
  }
  assert.equal(bundle.formatRequest("id"), new BundleBuilder().formatRequest("id"));
  assert.doesNotThrow(() => cel`"it's" + ${"ann"} + '"' + r'\' + ${1}`);
  await assert.rejects(
    database.transact((transaction) => transaction.addToCounter(["a"], 1, { if: expression } as never)),
    /transact takes no expressions/,
  );
});
