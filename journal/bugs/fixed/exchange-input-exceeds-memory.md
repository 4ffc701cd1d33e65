# Blocked `Exchange` streams held input outside the budgets

Found by a model-run test.

- **Symptom.** 3,500 streams whose client read no reply took a node from 48 to 278 MiB. It now reaches 74 MiB.
- **Cause.** `MessageReader` kept the rest of a frame after a message without a reservation, and with it the read buffer of `h2`.
- **Fix.** It copies and reserves the rest. Unread input is kept in chunks of at most 64 KiB, which bounds that copy.
- **Cost.** One more copy of a frame with several messages. Such a frame ends its stream with `overloaded` if the token's share is full.
- **Test.** `rest_of_a_frame_is_reserved_while_its_stream_waits_for_the_client`.
