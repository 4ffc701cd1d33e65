# Results that an ingress relayed got local reads of other databases refused

Found by a model-run test.

- **Symptom.** 240 remote readers overloaded a link, and up to 20% of the local reads of other databases got 429.
- **Cause.** The leader's reservation ended at the ingress, which charged the results that waited for the link to its result budget without any limit.
- **Fix.** The ingress reserves the result of a relayed read within its gateway's share, and replaces it with `overloaded` if it does not fit.
- **Cost.** Such a read has already run. Results of commits have a [later fix](relayed-outcomes-fill-ingress.md).
- **Test.** `relayed_reads_stay_within_the_share_of_their_gateway`.
