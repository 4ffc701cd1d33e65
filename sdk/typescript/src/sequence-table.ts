/** The highest sequence number that a client has seen of each database, which its eventual reads require. */

/** The most recently used databases that keep their numbers. The table holds up to twice as many. */
const RETAINED_DATABASE_COUNT = 100_000;

export class SequenceTable {
  #recent = new Map<string, bigint>();
  #older = new Map<string, bigint>();

  getSequence(database: string): bigint | undefined {
    return this.#recent.get(database) ?? this.#older.get(database);
  }

  /** Records the answer to a request with `minSequence`. A result below that shows the database's latest number. */
  recordSequence(database: string, sequence: bigint, minSequence?: bigint): void {
    const knownSequence = this.getSequence(database) ?? 0n;
    this.#recent.set(database, knownSequence > sequence && knownSequence !== minSequence ? knownSequence : sequence);
    if (this.#recent.size < RETAINED_DATABASE_COUNT) return;
    this.#older = this.#recent;
    this.#recent = new Map();
  }
}
