let prefixTimeMs: number | undefined;
let prefix = "";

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
