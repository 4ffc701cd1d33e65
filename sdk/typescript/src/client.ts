/** The entry point, and the administration of databases and tokens. */

import {
  decodeDatabaseRecord,
  decodeDescription,
  decodeIssuedToken,
  decodeTokenRecord,
  encodeDefinition,
  requireField,
  type DatabaseDefinition,
  type DatabaseDescription,
  type DatabaseRecord,
  type IssuedToken,
  type TokenDefinition,
  type TokenRecord,
  type WireDatabaseRecord,
  type WireToken,
} from "./admin.js";
import { resolveConfig, type ClientConfig } from "./config.js";
import { Database, formatDatabasePath } from "./database.js";
import { appendQuery, Dispatcher, type ClientMetrics } from "./dispatcher.js";
import { RequestError } from "./errors.js";
import { FeedPoller } from "./feed.js";
import type { HttpRequest } from "./http.js";
import type { DecodeReply } from "./response.js";
import { ValueCache } from "./transaction/cache.js";

/** An administration call takes several round trips to the catalog, which spans regions. */
const ADMIN_WAIT_MS = 5000;
const CREATION_BATCH_SIZE = 1000;

/**
 * A client of one cluster. Share one in a process. It opens connections on first use and needs no closing. The
 * administration calls throw a `RequestError` if they fail.
 */
export class Client {
  readonly #dispatcher: Dispatcher;
  readonly #cache: ValueCache;
  readonly #feedPoller = new FeedPoller();

  constructor(config: ClientConfig) {
    const resolvedConfig = resolveConfig(config);
    this.#dispatcher = new Dispatcher(resolvedConfig);
    this.#cache = new ValueCache(resolvedConfig.transactionCacheBytes);
  }

  /** Returns a handle without a request. */
  getDatabase(name: string): Database {
    return new Database(name, this.#dispatcher, this.#cache, this.#feedPoller);
  }

  getMetrics(): ClientMetrics {
    return { ...this.#dispatcher.metrics };
  }

  /** Creates a database, or updates the given settings of an existing one, and returns its handle. */
  async createDatabase(definition: DatabaseDefinition): Promise<Database> {
    await this.createDatabases([definition]);
    return this.getDatabase(definition.name);
  }

  /** Returns whether each database is new; after a retry that can be false. It is not atomic, and safe to repeat. */
  async createDatabases(definitions: readonly DatabaseDefinition[]): Promise<boolean[]> {
    const databases = definitions.map(encodeDefinition);
    const decodeReply = (reply: { created: boolean[] }) => [...reply.created];
    const createdFlags = [];
    for (let offset = 0; offset < databases.length; offset += CREATION_BATCH_SIZE) {
      const body = JSON.stringify({ databases: databases.slice(offset, offset + CREATION_BATCH_SIZE) });
      createdFlags.push(...(await this.#sendRequest({ method: "POST", path: "/v1/databases", body }, decodeReply)));
    }
    return createdFlags;
  }

  describeDatabase(name: string): Promise<DatabaseDescription> {
    return this.#sendRequest({ method: "GET", path: formatDatabasePath(name) }, decodeDescription);
  }

  /** Iterates in name order over the databases that the token reaches. */
  async *listDatabases(options: { after?: string; pageSize?: number } = {}): AsyncGenerator<DatabaseRecord, void> {
    const decodePage = (reply: { databases: WireDatabaseRecord[]; next_after: string | null }) => ({
      records: reply.databases.map(decodeDatabaseRecord),
      nextAfter: reply.next_after ?? undefined,
    });
    let { after } = options;
    do {
      const path = appendQuery("/v1/databases", { after, limit: options.pageSize });
      const page = await this.#sendRequest({ method: "GET", path }, decodePage);
      yield* page.records;
      after = page.nextAfter;
    } while (after !== undefined);
  }

  /** Starts an online move. It is done when `describeDatabase` shows the new `homeRegion` and no `movingTo`. */
  moveDatabase(name: string, homeRegion: string, survive?: DatabaseRecord["survive"]): Promise<void> {
    const body = JSON.stringify({ home_region: homeRegion, survive });
    const path = `${formatDatabasePath(name)}/move`;
    return this.#sendRequest({ method: "POST", path, body }, requireField("moving_to"));
  }

  /**
   * Returns false if no database ever had the name. All attempts name the revision that the database has now, so none
   * can delete a later one, and a concurrent change is a `conflict`.
   */
  async deleteDatabase(name: string): Promise<boolean> {
    const { revision } = await this.describeDatabase(name).catch((error: unknown) => {
      // No database has revision 0. The request still finishes an interrupted deletion.
      if (error instanceof RequestError && error.reason === "database_not_found") return { revision: 0 };
      throw error;
    });
    return this.#deleteResource(appendQuery(formatDatabasePath(name), { revision }), "deleted", "database_not_found");
  }

  /** Issues a token. The request is never retried, because each copy would issue another token. */
  createToken(definition: TokenDefinition): Promise<IssuedToken> {
    const request = { method: "POST", path: "/v1/tokens", body: JSON.stringify(definition) } as const;
    return this.#sendRequest(request, decodeIssuedToken, true);
  }

  listTokens(): Promise<TokenRecord[]> {
    const decodeReply = (reply: { tokens: WireToken[] }) => reply.tokens.map(decodeTokenRecord);
    return this.#sendRequest({ method: "GET", path: "/v1/tokens" }, decodeReply);
  }

  /** Replaces a token with a new one that has the same id and permissions. The request is never retried. */
  rotateToken(id: string): Promise<IssuedToken> {
    const path = `/v1/tokens/${encodeURIComponent(id)}/rotate`;
    return this.#sendRequest({ method: "POST", path }, decodeIssuedToken, true);
  }

  /** Returns false if no token had the id, which a retry also finds after a lost reply. */
  revokeToken(id: string): Promise<boolean> {
    return this.#deleteResource(`/v1/tokens/${encodeURIComponent(id)}`, "revoked", "token_not_found");
  }

  async #deleteResource(path: string, replyField: string, absenceReason: string): Promise<boolean> {
    try {
      await this.#sendRequest({ method: "DELETE", path }, requireField(replyField));
      return true;
    } catch (error) {
      if (error instanceof RequestError && error.reason === absenceReason) return false;
      throw error;
    }
  }

  #sendRequest<T>(request: HttpRequest, decodeReply: DecodeReply<T>, isSingleAttempt = false): Promise<T> {
    return this.#dispatcher.sendRequest(request, decodeReply, { waitMs: ADMIN_WAIT_MS, isSingleAttempt });
  }
}
