# Answered feed polls leave polls behind that fill the router and refuse every tenant

Found by a model-run test of access and limits.

- **Symptom.** A tenant polled each of its 100,000 databases once. The node kept 60,000 windows and 190 MiB for 10 s, and another tenant's commits got 429.
- **Cause.** Each poll started a window without a reservation. The window's own poll of the shard lasts 10 s, and the router keeps a request even if its caller has gone.
- **Fix.** A window reserves 4 KiB in the share of the token that starts it, until its last poll is answered. Without that memory a subscriber polls the shard itself. If it then disconnects, its token
  keeps 4 KiB until the poll's deadline. A relay's subscription is reserved too. Idle feeds leave a quarter of the budget to feeds with events and to relays.
- **Cost.** A token has at most 1,000 windows of idle feeds on the smallest node. Each further subscriber costs its shard one poll, and a stream two requests per keep-alive.
- **Regression tests.** `answered_polls_leave_no_more_polls_than_the_share_of_their_token` and `subscribers_without_a_tail_miss_no_event_and_pay_for_the_polls_that_they_leave`.
