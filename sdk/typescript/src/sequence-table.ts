/** The highest sequence number that a client has seen of each database, which its eventual reads require. */

/** The most recently used databases that keep their numbers. The table holds up to twice as many. */
const RETAINED_DATABASE_COUNT = 100_000;
/** No database reaches this `minSequence`, so the read is strong. */
const STRONG_SEQUENCE = 2n ** 64n - 1n;

interface SeenSequence {
  sequence: bigint;
  /** Whether a higher number may have been evicted, and no strong read has replaced it. */
  mayBeLow: boolean;
}

export class SequenceTable {
  #recent = new Map<string, SeenSequence>();
  #older = new Map<string, SeenSequence>();
  #hasEvicted = false;

  #getEntry(database: string): SeenSequence {
    return this.#recent.get(database) ?? this.#older.get(database) ?? { sequence: 0n, mayBeLow: this.#hasEvicted };
  }

  getSequence(database: string): bigint | undefined {
    const { sequence, mayBeLow } = this.#getEntry(database);
    return mayBeLow ? STRONG_SEQUENCE : sequence || undefined;
  }

  /** Records the answer to a request with `minSequence`. A result below that shows the database's latest number. */
  recordSequence(database: string, sequence: bigint, minSequence?: bigint): void {
    const entry = this.#getEntry(database);
    if (sequence > entry.sequence || entry.sequence === minSequence) entry.sequence = sequence;
    entry.mayBeLow &&= minSequence !== STRONG_SEQUENCE;
    this.#older.delete(database);
    this.#recent.set(database, entry);
    if (this.#recent.size < RETAINED_DATABASE_COUNT) return;
    this.#hasEvicted ||= this.#older.size > 0;
    this.#older = this.#recent;
    this.#recent = new Map();
  }
}
