# One waiting call retained its whole `Exchange` message

Found by model-run tests of the clients and the gateway.

- **Symptom.** Messages with a small read for a stalled shard and an invalid request of 1 MB took a node of 512 MiB to 1,675. It now reaches 113.
- **Cause.** Decoded keys were slices of the message, of which only their own request was reserved.
- **Fix.** Each request is decoded from a copy, which costs one allocation.
- **Test.** `waiting_call_does_not_retain_its_message`.
