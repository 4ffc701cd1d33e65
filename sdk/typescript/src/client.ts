/** The entry point, and the administration of databases and tokens. */

import {
  decodeDatabaseRecord,
  decodeDescription,
  decodeIssuedToken,
  decodeMoveReply,
  decodeRotatedToken,
  decodeTokenRecord,
  decodeUnconfirmedNodes,
  encodeDefinition,
  formatTokenDefinition,
  generateTokenId,
  parseSurvive,
  requireConfirmation,
  type DatabaseDefinition,
  type DatabaseDescription,
  type DatabaseRecord,
  type IssuedToken,
  type RotatedToken,
  type TokenDefinition,
  type TokenRecord,
  type WireDatabaseRecord,
  type WireDefinition,
  type WireToken,
} from "./admin.js";
import { BindingTable } from "./binding.js";
import { resolveConfig, type ClientConfig } from "./config.js";
import { Database, formatDatabasePath, requestIncarnation, type TransactionState } from "./database.js";
import { appendQuery, Dispatcher, type ClientMetrics } from "./dispatcher.js";
import { RequestError, type ErrorReason } from "./errors.js";
import { FeedGroups } from "./feed-groups.js";
import type { HttpRequest } from "./http.js";
import type { DecodeReply } from "./response.js";
import { ValueCache } from "./transaction/cache.js";
import { TransactionQueues } from "./transaction/queue.js";
import {
  allowUndefined,
  checkArgumentCount,
  createArrayParser,
  parseOptions,
  parsePathSegment,
  parsePositive,
  parseString,
  parseUnsigned,
} from "./validation.js";
import { encodeInteger, type WireInteger } from "./value.js";

/** An administration call takes several round trips to the catalog, and can wait 8 s for the nodes' confirmations. */
const ADMIN_WAIT_MS = 10_000;
const CREATION_BATCH_SIZE = 1000;
const MAX_ROTATION_ROUND_COUNT = 3;
const CONCURRENT_DESCRIPTION_COUNT = 64;
/** No database has this revision, so a request that names it changes no existing database. */
const ABSENT_REVISION = 0;

interface NameVersion {
  revision: WireInteger;
  incarnation: WireInteger;
}
const DELETION_FIELDS = { revision: parseUnsigned };
const LIST_FIELDS = { after: allowUndefined(parseString), pageSize: allowUndefined(parsePositive) };

function splitIntoBatches<T>(items: T[], batchSize: number): T[][] {
  const length = Math.ceil(items.length / batchSize);
  return Array.from({ length }, (_, index) => items.slice(index * batchSize, (index + 1) * batchSize));
}

function hasReason(error: unknown, reason: ErrorReason): boolean {
  return error instanceof RequestError && error.reason === reason;
}

function formatTokenPath(id: string): string {
  return `/v1/tokens/${encodeURIComponent(parsePathSegment("id", id))}`;
}

/**
 * A client of one cluster. Share one in a process. It opens connections on first use and needs no closing. The
 * administration calls throw a `RequestError` if they fail.
 */
export class Client {
  readonly #dispatcher: Dispatcher;
  readonly #transactions: TransactionState;
  readonly #feedGroups = new FeedGroups();
  readonly #bindings = new BindingTable((name, startMs) => requestIncarnation(this.#dispatcher, name, startMs));

  constructor(config: ClientConfig) {
    checkArgumentCount("Client", arguments.length, 1);
    const resolvedConfig = resolveConfig(config);
    this.#dispatcher = new Dispatcher(resolvedConfig);
    this.#transactions = {
      cache: new ValueCache(resolvedConfig.transactionCacheBytes),
      queues: new TransactionQueues(),
    };
  }

  /** Returns a handle without a request. */
  getDatabase(name: string): Database {
    checkArgumentCount("getDatabase", arguments.length, 1);
    return new Database(name, this.#dispatcher, this.#transactions, this.#feedGroups, this.#bindings);
  }

  getMetrics(): ClientMetrics {
    checkArgumentCount("getMetrics", arguments.length, 0);
    return this.#dispatcher.getMetrics();
  }

  /** Creates a database, or updates the given settings of an existing one, and returns its handle. */
  async createDatabase(definition: DatabaseDefinition): Promise<Database> {
    checkArgumentCount("createDatabase", arguments.length, 1);
    const wireDefinition = encodeDefinition("definition", definition);
    await this.#putDatabases([wireDefinition]);
    return this.getDatabase(wireDefinition.name);
  }

  /** Returns whether each database is new; after a retry that can be false. It is not atomic, and safe to repeat. */
  async createDatabases(definitions: readonly DatabaseDefinition[]): Promise<boolean[]> {
    checkArgumentCount("createDatabases", arguments.length, 1);
    return await this.#putDatabases(createArrayParser(encodeDefinition)("definitions", definitions));
  }

  async #putDatabases(definitions: WireDefinition[]): Promise<boolean[]> {
    const createdFlags = [];
    for (const batch of splitIntoBatches(definitions, CREATION_BATCH_SIZE)) {
      createdFlags.push(...(await this.#putBatch(batch)));
    }
    return createdFlags;
  }

  /** Binds every attempt to a version of each name, so none can create or change a later database. */
  async #putBatch(definitions: WireDefinition[]): Promise<boolean[]> {
    let attemptCount = 0;
    const sendBatch = (versions: NameVersion[]) => {
      const databases = definitions.map((definition, index) => ({ ...definition, ...versions[index] }));
      const request = { method: "POST", path: "/v1/databases", body: JSON.stringify({ databases }) } as const;
      const options = {
        waitMs: ADMIN_WAIT_MS,
        recordAttempt: () => attemptCount++,
        recordConnectFailure: () => attemptCount--,
      };
      return this.#dispatcher.sendRequest(request, (reply: { created: boolean[] }) => [...reply.created], options);
    };
    // The descriptions of a long list would take many round trips, so its names are presumed to be new.
    const firstVersions =
      definitions.length <= CONCURRENT_DESCRIPTION_COUNT
        ? await this.#fetchVersions(definitions)
        : definitions.map(() => ({ revision: ABSENT_REVISION, incarnation: 0 }));
    try {
      return await sendBatch(firstVersions);
    } catch (error) {
      if (!hasReason(error, "conflict")) throw error;
      const versions = await this.#fetchVersions(definitions);
      const hasNewIncarnation = versions.some(
        ({ incarnation }, index) => incarnation !== firstVersions[index]?.incarnation,
      );
      // An earlier attempt may have taken effect before a deletion.
      if (hasNewIncarnation && attemptCount > 1) throw error;
      return await sendBatch(versions);
    }
  }

  async #fetchVersions(definitions: WireDefinition[]): Promise<NameVersion[]> {
    const versions = [];
    for (const batch of splitIntoBatches(definitions, CONCURRENT_DESCRIPTION_COUNT)) {
      versions.push(...(await Promise.all(batch.map(({ name }) => this.#fetchVersion(name)))));
    }
    return versions;
  }

  /** For an unused or deleted name, returns the incarnation that will have it next. */
  async #fetchVersion(name: string): Promise<NameVersion> {
    try {
      const { revision, incarnation } = await this.describeDatabase(name);
      return { revision: encodeInteger(revision), incarnation: encodeInteger(incarnation) };
    } catch (error) {
      if (!(error instanceof RequestError && error.reason === "database_not_found")) throw error;
      return { revision: ABSENT_REVISION, incarnation: encodeInteger(error.incarnation ?? 0) };
    }
  }

  async describeDatabase(name: string): Promise<DatabaseDescription> {
    checkArgumentCount("describeDatabase", arguments.length, 1);
    return await this.#sendRequest({ method: "GET", path: formatDatabasePath(name) }, decodeDescription);
  }

  /** Iterates in name order over the databases that the token reaches. */
  async *listDatabases(options?: { after?: string; pageSize?: number }): AsyncGenerator<DatabaseRecord, void> {
    checkArgumentCount("listDatabases", arguments.length, 1);
    const decodePage = (reply: { databases: WireDatabaseRecord[]; next_after: string | null }) => ({
      records: reply.databases.map(decodeDatabaseRecord),
      nextAfter: reply.next_after ?? undefined,
    });
    const fields = parseOptions(options, LIST_FIELDS);
    let { after } = fields;
    do {
      const path = appendQuery("/v1/databases", { after, limit: fields.pageSize });
      const page = await this.#sendRequest({ method: "GET", path }, decodePage);
      yield* page.records;
      after = page.nextAfter;
    } while (after !== undefined);
  }

  /** Starts an online move. It is done when `describeDatabase` shows the new `homeRegion` and no `movingTo`. */
  async moveDatabase(name: string, homeRegion: string, survive?: DatabaseRecord["survive"]): Promise<void> {
    checkArgumentCount("moveDatabase", arguments.length, 3);
    const body = JSON.stringify({
      home_region: parseString("homeRegion", homeRegion),
      survive: parseSurvive("survive", survive),
    });
    const path = appendQuery(`${formatDatabasePath(name)}/move`, {
      revision: (await this.#fetchVersion(name)).revision,
    });
    return await this.#sendRequest({ method: "POST", path, body }, decodeMoveReply);
  }

  /**
   * Returns false if no database ever had the name. All attempts name `revision`, by default the one that the database
   * has now, so none can delete a later database, and a concurrent change is a `conflict`.
   */
  async deleteDatabase(name: string, options?: { revision?: DatabaseDescription["revision"] }): Promise<boolean> {
    checkArgumentCount("deleteDatabase", arguments.length, 2);
    // With `ABSENT_REVISION`, the request still finishes an interrupted deletion.
    const revision = String(
      parseOptions(options, DELETION_FIELDS).revision ?? (await this.#fetchVersion(name)).revision,
    );
    const path = appendQuery(formatDatabasePath(name), { revision });
    try {
      await this.#sendRequest({ method: "DELETE", path }, decodeUnconfirmedNodes);
      return true;
    } catch (error) {
      if (hasReason(error, "database_not_found")) return false;
      if (!(error instanceof RequestError && error.retryable)) throw error;
      const remedy = `the database may be deleted, so send a further deletion only with revision ${revision}`;
      throw new RequestError(error.reason, `${error.message}; ${remedy}`, error);
    }
  }

  /** Issues at most one token. The request is never retried. */
  async createToken(definition: TokenDefinition): Promise<IssuedToken> {
    checkArgumentCount("createToken", arguments.length, 1);
    const id = generateTokenId();
    const request = { method: "POST", path: "/v1/tokens", body: formatTokenDefinition(id, definition) } as const;
    try {
      return await this.#sendRequest(request, decodeIssuedToken, true);
    } catch (error) {
      if (!hasReason(error, "conflict")) throw error;
      // The request was sent again, and nobody received the secret of its first copy.
      return await this.rotateToken(id);
    }
  }

  async listTokens(): Promise<TokenRecord[]> {
    checkArgumentCount("listTokens", arguments.length, 0);
    const decodeReply = (reply: { tokens: WireToken[] }) => reply.tokens.map(decodeTokenRecord);
    return await this.#sendRequest({ method: "GET", path: "/v1/tokens" }, decodeReply);
  }

  /**
   * Replaces a token with a new one that has the same id and permissions. The request names the token's current
   * `issuedAtMs`, so a delayed copy cannot invalidate a later secret.
   */
  async rotateToken(id: string): Promise<RotatedToken> {
    checkArgumentCount("rotateToken", arguments.length, 1);
    const path = formatTokenPath(id);
    for (let roundCount = 1; ; roundCount++) {
      const { issuedAtMs } = await this.#sendRequest({ method: "GET", path }, decodeTokenRecord);
      const body = JSON.stringify({ issued_at_ms: issuedAtMs });
      try {
        return await this.#sendRequest({ method: "POST", path: `${path}/rotate`, body }, decodeRotatedToken, true);
      } catch (error) {
        // If the request was sent again, its first copy may have issued a secret that nobody received.
        if (!hasReason(error, "conflict") || roundCount === MAX_ROTATION_ROUND_COUNT) throw error;
      }
    }
  }

  /**
   * Returns false if no token had the id, which a retry also finds after a lost reply. Throws an error with
   * `unconfirmedNodes` if a node may still accept the token.
   */
  async revokeToken(id: string): Promise<boolean> {
    checkArgumentCount("revokeToken", arguments.length, 1);
    const request = { method: "DELETE", path: formatTokenPath(id) } as const;
    try {
      requireConfirmation(await this.#sendRequest(request, decodeUnconfirmedNodes), "accept the token");
      return true;
    } catch (error) {
      if (hasReason(error, "token_not_found")) return false;
      throw error;
    }
  }

  /** Throws an error with `unconfirmedNodes` unless every shard has all earlier revocations and rotations. */
  async confirmTokens(): Promise<void> {
    checkArgumentCount("confirmTokens", arguments.length, 0);
    const request = { method: "POST", path: "/v1/tokens/confirm" } as const;
    requireConfirmation(await this.#sendRequest(request, decodeUnconfirmedNodes), "accept an old token");
  }

  #sendRequest<T>(request: HttpRequest, decodeReply: DecodeReply<T>, isSingleAttempt = false): Promise<T> {
    return this.#dispatcher.sendRequest(request, decodeReply, { waitMs: ADMIN_WAIT_MS, isSingleAttempt });
  }
}
