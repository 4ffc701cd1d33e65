# A follower stayed in a paused region for longer than a deletion waits

- **Found by:** a model-run test.
- **Symptom:** All nodes of the follower's region were paused, and a database of another region was deleted. The backup lacked its last 5 commits, and said so.
- **Cause:** A client has the nodes of one region, and compared only those. The search for another region begins after 3 s and awaits the probe of the preferred one, which exceeds the deletion's 7 s.
- **Fix:** While a follower's request is unanswered, it probes the nodes of its region. If none answers within 250 ms, it connects to the other regions, and takes the first of them unless its own region
  sends input within 500 ms plus three times that connection's latency. A fetch also waits for only 1 s for the first connection to the database's home region; that part has no test.
- **Rejected:** The other regions' nodes as further gateways of one client. A probe of one region could then succeed through another. A shorter delay of the search would repeat large pages on a slow link.
- **Costs:** A stall of all connections to a region for about a second, also by packet loss, repeats the pending requests in another region. The follower returns only with its next search. Lossy links were not measured.
- **Limits:** The change takes about 1 s plus eight round trips to the other region, and more with TLS, so it can exceed the deletion's wait at high round-trip times.
- **Tests:** `follower_leaves_a_paused_region_without_a_search` and `total_pause_is_detected_once_no_gateway_answers`.
