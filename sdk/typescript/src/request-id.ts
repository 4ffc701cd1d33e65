const UUID_V7_PATTERN = /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/i;

let prefixTimeMs: number | undefined;
let prefix = "";

/** Returns whether the record of `requestId` ends with its database. That of a UUIDv7 outlasts a deletion. */
export function isStringId(requestId: string): boolean {
  return !UUID_V7_PATTERN.test(requestId);
}

/** Returns a new UUIDv7: 48 bits of Unix time in milliseconds, then the random bits of a UUIDv4. */
export function generateRequestId(): string {
  const nowMs = Date.now();
  if (nowMs !== prefixTimeMs) {
    const time = nowMs.toString(16).padStart(12, "0");
    prefix = `${time.slice(0, 8)}-${time.slice(8)}-7`;
    prefixTimeMs = nowMs;
  }
  return prefix + crypto.randomUUID().slice(15);
}
