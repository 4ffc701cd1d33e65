# The target of a stalled move held forwarded requests without a time limit

- **Found by** model-run tests of client histories, by reading. They kept their memory, and executed at an activation however late it came.
- **Cause.** Only the activation removed them.
- **Fix.** Each request or step of the database answers those whose deadline has passed with `timeout`.
- **Test.** `forwarded_request_is_held_only_until_its_deadline`.
