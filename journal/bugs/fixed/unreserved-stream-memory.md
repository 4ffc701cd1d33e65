# One read token took unlimited memory on one connection

Found by model-run tests of the guards.

**Symptom.** Long polls with 1,800 headers, or `Exchange` streams with an incomplete message of 4 MiB, took a node of 512 MiB to 1.5 GiB.

**Cause.** Requests without a body reserved nothing, and `tonic` collected the messages of a stream in a buffer of its own.

**Fix.** [Every request is reserved](anonymous-http2-streams-memory.md). `grpc/request_batches.rs` splits the body of an `Exchange`
itself and reserves each message as it arrives. Wrapping the body would not suffice, because `tonic` keeps the capacity of the largest
message until the stream ends. A list of databases reserves its page first, and a watch its keys and cached values.

**Cost.** An incomplete message has no timeout, and holds its own token's share for as long as its stream is open.

**Tests.** `header_lists_count_toward_the_share_of_their_token`, `incomplete_messages_of_exchanges_are_reserved` and
`list_reserves_its_page_before_it_reads`.
