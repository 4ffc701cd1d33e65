// Executes generated operations on one database, and returns results that are comparable between databases.
import assert from "node:assert/strict";
import { isDeno, listEntries } from "../client.mjs";
import { COMMIT_VERSIONSTAMP, NEGATIVE_NAN } from "./generator.mjs";

const NEGATIVE_NAN_NUMBER = new Float64Array(new BigUint64Array([0xfff8n << 48n]).buffer)[0];

/** The result of an operation that threw. Error classes and messages depend on the transport, so they do not count. */
export class Failure {
  threw = true;
  #cause;

  constructor(cause) {
    this.#cause = cause;
  }

  getCause() {
    return this.#cause;
  }
}

export async function catchFailure(run) {
  try {
    return await run();
  } catch (error) {
    if (error instanceof assert.AssertionError) throw error;
    return new Failure(error);
  }
}

/**
 * Each database issues its own versionstamps, so operations and results name them by a label such as "commit 7", in
 * checks, entries and key parts alike.
 */
export class Store {
  #labelsByVersionstamp = new Map();
  #versionstampsByLabel = new Map();
  #lastVersionstamp = "0".repeat(20);

  constructor(kv) {
    this.kv = kv;
  }

  #resolveKey(key) {
    // An array that has held `null` boxes its numbers, which keeps the sign of a NaN.
    const parts = key.map(() => null);
    for (const [index, part] of key.entries()) {
      if (part === COMMIT_VERSIONSTAMP) parts[index] = this.kv.commitVersionstamp();
      else if (part === NEGATIVE_NAN) parts[index] = NEGATIVE_NAN_NUMBER;
      else parts[index] = this.#versionstampsByLabel.get(part) ?? part;
    }
    return parts;
  }

  #describeEntries(entries) {
    const replaceVersionstamp = (part) => this.#labelsByVersionstamp.get(part) ?? part;
    return entries.map(({ key, value, versionstamp }) => ({
      key: key.map(replaceVersionstamp),
      // npm's client returns a Buffer from one transport, and a plain Uint8Array from the other.
      value: value instanceof Uint8Array ? new Uint8Array(value) : value,
      label: replaceVersionstamp(versionstamp),
    }));
  }

  async getEntry(key) {
    return this.#describeEntries([await this.kv.get(this.#resolveKey(key))])[0];
  }

  async getEntries(keys) {
    return this.#describeEntries(await this.kv.getMany(keys.map((key) => this.#resolveKey(key))));
  }

  async listAllEntries() {
    return this.#describeEntries(await listEntries(this.kv, { prefix: [] }, { batchSize: 500 }));
  }

  async listPages({ selector, options, pageCount }) {
    const bounds = Object.fromEntries(Object.entries(selector).map(([name, key]) => [name, this.#resolveKey(key)]));
    const pages = [];
    let cursor;
    do {
      const [iterator, entries] = [this.kv.list(bounds, { ...options, cursor }), []];
      for await (const entry of iterator) entries.push(entry);
      cursor = entries.length > 0 ? iterator.cursor : "";
      pages.push({ entries: this.#describeEntries(entries), hasCursor: cursor !== "" });
    } while (cursor !== "" && pages.length < pageCount);
    return pages;
  }

  /** Returns whether the checks passed. The versionstamp of the commit gets the name `label`. */
  async commitWrite({ kind, checks, mutations }, label) {
    const resolvedMutations = mutations.map((mutation) => ({ ...mutation, key: this.#resolveKey(mutation.key) }));
    const { type, key, value, expireIn } = kind === "single" ? resolvedMutations[0] : {};
    if (type === "delete") return this.kv.delete(key).then(() => true);
    const resolvedChecks = checks.map((check) => ({
      key: this.#resolveKey(check.key),
      versionstamp: check.label && this.#versionstampsByLabel.get(check.label),
    }));
    const { ok, versionstamp } = type === "set"
      ? await this.kv.set(key, value, { expireIn })
      : await this.kv.atomic().check(...resolvedChecks).mutate(...resolvedMutations).commit();
    if (ok) {
      assert.ok(versionstamp > this.#lastVersionstamp, `versionstamp ${versionstamp} follows ${this.#lastVersionstamp}`);
      this.#lastVersionstamp = versionstamp;
      this.#labelsByVersionstamp.set(versionstamp, label);
      this.#versionstampsByLabel.set(label, versionstamp);
    }
    return ok;
  }

  /** Starts a watch that never ends, because npm's client loops forever if a watch ends during a read. */
  async startWatch({ keys, raw }) {
    const resolvedKeys = keys.map((key) => this.#resolveKey(key));
    const reader = this.kv.watch(resolvedKeys, { raw }).getReader();
    const frames = [];
    const readFrame = async () => {
      const { done, value } = await reader.read();
      if (!done) frames.push(value);
      return !done;
    };
    // Unless `raw` is set, npm's client omits a first frame in which all keys are absent.
    const entries = isDeno || raw ? undefined : await this.kv.getMany(resolvedKeys);
    if (entries?.every((entry) => entry.versionstamp === null)) frames.push(entries);
    else await readFrame();
    // An error is an unhandled rejection, which ends the process.
    (async () => {
      while (await readFrame());
    })();
    return {
      // A frame can precede the reply to its commit, so its labels are not known on arrival.
      getFrames: () => frames.map((frame) => this.#describeEntries(frame)),
      discardOldFrames: () => frames.splice(0, frames.length - 1),
    };
  }
}
