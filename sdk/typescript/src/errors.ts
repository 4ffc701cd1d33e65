/** The failure of a call. `commit`, `cancel` and `lookup` return it as an outcome, and the other calls throw it. */

/** A reason of the HTTP API, or `unexpected_response` for a reply that is not one of a Kuroshio node. */
export type ErrorReason =
  | "invalid_request"
  | "unauthenticated"
  | "permission_denied"
  | "request_id_quota_exceeded"
  | "database_not_found"
  | "not_seen"
  | "token_not_found"
  | "route_not_found"
  | "method_not_allowed"
  | "request_id_conflict"
  | "conflict"
  | "incarnation_required"
  | "request_id_expired"
  | "feed_trimmed"
  | "overloaded"
  | "rate_limited"
  | "disk_full"
  | "unavailable"
  | "timeout"
  | "unexpected_response";

/** The reasons with which a node refuses an attempt that then has no effect. */
export type RefusalReason = "overloaded" | "rate_limited";

/** Removes `token` from text that is not the SDK's own. A proxy's error page, for example, can echo the headers. */
export function redactToken(text: string, token: string): string {
  return text.replaceAll(token, "[redacted]");
}

export class RequestError extends Error {
  override readonly name = "RequestError";
  readonly reason: ErrorReason;
  /** Whether the same request can succeed later. */
  readonly retryable: boolean;
  /** `not_committed` only if the request violates a constant of the protocol. */
  readonly status: "unknown" | "not_committed";
  /** With `feed_trimmed`, the first sequence number that the feed still has. */
  readonly oldestSequence?: bigint;
  /** If the refusal concerns the identity of the database, the incarnation that has its name or will have it next. */
  readonly incarnation?: bigint;
  /** With `unavailable`, the nodes that have not confirmed a recorded revocation or rotation. */
  readonly unconfirmedNodes?: string[];
  /** With `unavailable`, the refusal that has ended a call of which another attempt, or a proxy's copy, may take effect. */
  readonly refusal?: RefusalReason;

  constructor(
    reason: ErrorReason,
    message: string,
    details: Partial<
      Pick<RequestError, "retryable" | "status" | "oldestSequence" | "incarnation" | "unconfirmedNodes" | "refusal">
    > = {},
  ) {
    super(message);
    this.reason = reason;
    this.retryable = details.retryable ?? false;
    this.status = details.status ?? "unknown";
    this.oldestSequence = details.oldestSequence;
    this.incarnation = details.incarnation;
    this.unconfirmedNodes = details.unconfirmedNodes;
    this.refusal = details.refusal;
  }
}
