# A node aborted or hung when its log output failed

- **Found by** model-run tests of earlier reports. With a closed or full standard error the node aborted, and with a blocked one its
  event loops stopped.
- **Cause.** The event loops wrote to standard error themselves, and `tracing-subscriber` reports a failed write with `eprintln!`,
  which panics.
- **Fix.** A bounded, lossy queue (`tracing-appender`) and one writing thread. An exit or a panic flushes it, under a timer of 3 s that
  ends the process, because both the panic message and the guard of `tracing-appender` can block on the same pipe. Commands print their
  messages with macros that ignore a failed write, so none ends between two steps. Results, such as rows, still report a failed write.
- **Test.** `crates/kuroshio/tests/operations/log_output.rs`.
- **Cost.** SIGKILL can lose the last lines of the log.
