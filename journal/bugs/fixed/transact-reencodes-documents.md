# `transact` read some numbers differently from `getEntry`

- **Found by** model-run tests of the clients. `12345678901234567.89` became a bigint, and `1e2000` threw.
- **Cause.** The TypeScript read set stored values through the encoder for writes. The Rust SDK keeps the bytes.
- **Fix.** A document that was read is stored with tokens that the parser maps to the same numbers. The text form stays, because it is
  immutable and has a known size.
- **Test.** "a transaction reads every stored number as getEntry does" in `sdk/typescript/test/transaction-reads.test.ts`.
