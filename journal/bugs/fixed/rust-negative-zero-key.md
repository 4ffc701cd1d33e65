# In Rust, `key![-0.0]` was another key than `key![0.0]`

Found by model-run tests of the clients. `key![(-0.3f64).round()]` missed the entry that the same computation names over HTTP and in TypeScript.

**Cause.** The conversion from `f64` kept the sign bit of zero, which the key encoding distinguishes.

**Fix.** The conversion yields `0.0`. `KeyPart::Number(-0.0)` still names the separate key, so stored and listed keys read back.

**Test.** `negative_zero_converts_to_the_key_of_zero`.
