/**
 * The interpretation of an HTTP response. A status code alone means nothing, because a proxy may have produced it
 * after it forwarded the request. Only a body in the exact form of the API is a result or a refusal.
 */

import { redactToken, RequestError, type ErrorReason } from "./errors.js";
import type { HttpResponse } from "./http.js";
import { parseJson } from "./json.js";
import type { WireInteger } from "./value.js";

interface WireError {
  status?: string;
  reason?: ErrorReason;
  message?: string;
  retryable?: boolean;
  oldest_sequence?: WireInteger;
  incarnation?: WireInteger;
}

/** Converts the parsed body of a successful response, and throws if it has another form. */
export type DecodeReply<T> = (reply: never) => T;

const MAX_QUOTED_LENGTH = 200;

function decodeError(statusCode: number, reply: WireError, token: string): RequestError | undefined {
  const { status, reason, message, retryable, oldest_sequence } = reply;
  if (typeof reason !== "string" || typeof message !== "string") return undefined;
  if (status === "not_committed" && reason === "invalid_request" && (statusCode === 400 || statusCode === 413)) {
    return new RequestError(reason, redactToken(message, token), { status });
  }
  if (status !== "unknown" || typeof retryable !== "boolean") return undefined;
  const oldestSequence = oldest_sequence === undefined ? undefined : BigInt(oldest_sequence);
  const incarnation = reply.incarnation === undefined ? undefined : BigInt(reply.incarnation);
  return new RequestError(reason, redactToken(message, token), { retryable, oldestSequence, incarnation });
}

/** Returns `undefined`, or throws, if the parsed `reply` does not have a form of the API. */
export function interpretReply<T>(
  token: string,
  statusCode: number,
  reply: unknown,
  decodeReply: DecodeReply<T>,
): { result: T } | RequestError | undefined {
  if (statusCode >= 200 && statusCode < 300) return { result: decodeReply(reply as never) };
  return decodeError(statusCode, reply as WireError, token);
}

export function interpretResponse<T>(
  gatewayUrl: string,
  token: string,
  { statusCode, isJson, text }: HttpResponse,
  decodeReply: DecodeReply<T>,
): { result: T } | RequestError {
  let reply: unknown;
  try {
    reply = parseJson(text);
    const result = interpretReply(token, statusCode, reply, decodeReply);
    if (result) return result;
  } catch {
    // The body is not JSON, or has another form. That is reported below.
  }
  const quotedBody = JSON.stringify(redactToken(text, token).slice(0, MAX_QUOTED_LENGTH));
  const message = `${gatewayUrl} answered HTTP ${statusCode} with ${quotedBody}, expected a reply of the Kuroshio API`;
  // A proxy that speaks HTTP/1.0 to a node cannot tell a broken connection from the end of the body.
  const isTruncated = statusCode === 200 && isJson && reply === undefined;
  const retryable = isTruncated || statusCode >= 500 || statusCode === 408 || statusCode === 429;
  return new RequestError("unexpected_response", message, { retryable });
}

/** Returns the error of the calls that `response` to a batch has left unanswered. It is never an outcome. */
export function describeBatchFailure(gatewayUrl: string, token: string, response: HttpResponse): RequestError {
  if (response.isStreamed) {
    const message = `the response of ${gatewayUrl} to a batch ended without the reply to this call`;
    return new RequestError("unexpected_response", message, { retryable: true });
  }
  const { reason, message, retryable } = interpretResponse(gatewayUrl, token, response, () => {
    throw new TypeError("the response to a batch is one document, expected lines");
  }) as RequestError;
  return new RequestError(reason, message, { retryable });
}
