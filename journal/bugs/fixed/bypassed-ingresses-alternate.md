# A gateway alternated between two ingresses that were cut off from their region

Found by a model-run review. Each shard remembered one bypassed ingress, so the second displaced the first, and requests timed out beside a healthy third.
It now remembers all but one. Test: `request_reaches_the_third_ingress_if_two_send_messages_but_no_results`.
