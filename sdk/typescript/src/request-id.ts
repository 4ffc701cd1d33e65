const UUID_V7_PATTERN = /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/i;

/** An older id that has expired says nothing about the clock. */
const MAX_NEW_ID_AGE_MS = 10_000;

/** The `Date` header of the latest response. */
let gatewayDate = "";
/** The Unix time at which `performance.now()` was 0 according to a gateway, once the local clock has proved slow. */
let correctedOriginMs: number | undefined;
let prefixTimeMs: number | undefined;
let prefix = "";

/** Returns whether the record of `requestId` ends with its database. That of a UUIDv7 outlasts a deletion. */
export function isStringId(requestId: string): boolean {
  return !UUID_V7_PATTERN.test(requestId);
}

export function recordDateHeader(text: string | null | undefined): void {
  gatewayDate = text ?? gatewayDate;
}

/** Returns the age of the UUIDv7 `requestId`, by the clock that generates ids. */
export function getIdAgeMs(requestId: string): number {
  return readTimeMs() - parseInt(requestId.slice(0, 8) + requestId.slice(9, 13), 16);
}

/** Handles the refusal of `requestId` as expired. If it is new, later ids take their time from the gateway. */
export function recordExpiredId(requestId: string): void {
  if (isStringId(requestId)) return;
  const ageMs = getIdAgeMs(requestId);
  const gatewayTimeMs = Date.parse(gatewayDate);
  if (ageMs <= MAX_NEW_ID_AGE_MS && gatewayTimeMs > readTimeMs()) correctedOriginMs = gatewayTimeMs - performance.now();
}

function readTimeMs(): number {
  if (correctedOriginMs === undefined) return Date.now();
  return Math.max(Date.now(), Math.floor(correctedOriginMs + performance.now()));
}

/** Returns a new UUIDv7: 48 bits of Unix time in milliseconds, then the random bits of a UUIDv4. */
export function generateRequestId(): string {
  const nowMs = readTimeMs();
  if (nowMs !== prefixTimeMs) {
    const time = nowMs.toString(16).padStart(12, "0");
    prefix = `${time.slice(0, 8)}-${time.slice(8)}-7`;
    prefixTimeMs = nowMs;
  }
  return prefix + crypto.randomUUID().slice(15);
}
