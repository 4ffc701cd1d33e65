/** Commits with the client of `ts-proto` on `@grpc/grpc-js`. */

import assert from "node:assert/strict";
import { credentials, Metadata } from "@grpc/grpc-js";
import { CommitRequest, KuroshioClient } from "./kuroshio/v1/kuroshio";

const [address, token, database] = process.argv.slice(2);
const client = new KuroshioClient(address, credentials.createInsecure());
const metadata = new Metadata();
metadata.set("authorization", `Bearer ${token}`);
const mutations = [{ counter: { key: Buffer.from("\x02gold\x00"), add: { amount: 2n ** 60n } } }];
client.commit(CommitRequest.fromPartial({ database, requestId: "first", mutations }), metadata, (error, outcome) => {
  assert.ifError(error);
  assert.equal(outcome.committed?.results[0].value?.int, 2n ** 60n);
  client.close();
});
