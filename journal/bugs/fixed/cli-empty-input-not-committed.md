# `kuroshio commit` reported `not_committed` for empty input

- **Found by** model-run tests of the clients. A retry in a pipeline found standard input at its end, and exited with 3 although its id
  had committed.
- **Cause.** Every parse error counted as an invalid bundle.
- **Fix.** Standard input that ends inside a JSON document is an error with exit code 1, which says that this run sent nothing.
- **Test.** The retry without input in `crates/kuroshio/tests/cli/daily.rs`.
