# `kuroshio commit` reported `not_committed` for an empty or truncated argument

- **Found by** model-run tests of the clients.
- **Cause.** [The earlier fix](cli-empty-input-not-committed.md) covered only standard input, and the parser reports a truncated
  number as a syntax error.
- **Fix.** Both sources pass the check, which also tries the text with one more digit.
- **Test.** The exit codes in `cli/daily.rs`.
