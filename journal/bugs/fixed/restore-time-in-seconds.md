# `restore --all --time` with Unix seconds restored nothing and succeeded

- **Found by:** a model-run test of the operator's procedures.
- **Cause:** The number was read as milliseconds, so no database existed at that time.
- **Fix:** A number must have the 13 digits of Unix milliseconds.
- **Test:** `time_in_another_unit_than_milliseconds_is_refused`.
