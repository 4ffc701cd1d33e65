/** Returns a new UUIDv7: 48 bits of Unix time in milliseconds, then the random bits of a UUIDv4. */
export function generateRequestId(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${crypto.randomUUID().slice(15)}`;
}
