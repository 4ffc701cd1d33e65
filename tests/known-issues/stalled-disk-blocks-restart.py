"""A follower whose fsync hangs must be removed or replaced, so that another node can restart.

One node of four stops completing fsyncs. 40 s later, another follower of the shard restarts gracefully.
With --control, the first node is paused with SIGSTOP instead.
"""

import signal
import time

from replication_cluster import Cluster, SetupError, run_test


def test_restart_beside_stalled_disk(is_control):
    with Cluster(regions=1, nodes_per_region=4) as cluster:
        path = cluster.create_database("game", "us-east")
        description = cluster.send_request("us-east-1", "GET", path)[1]
        leader = description["leader"]
        stalled, restarted = [name for name in description["replicas"] if name != leader]
        if is_control:
            cluster.signal_node(stalled, signal.SIGSTOP)
        elif not cluster.inject_faults(stalled, fsync_stall_ms=3_600_000):
            raise SetupError("PUT /v1/node/faults failed")
        deadline_s = time.monotonic() + 40
        while time.monotonic() < deadline_s:
            if cluster.add_to_counter([leader], path)[0] != 200:
                raise SetupError("a commit failed before the restart")
            time.sleep(0.2)
        cluster.print_event(
            f"40 s after the failure of {stalled}, {leader} has the voters",
            {replica["shard"]: replica["voters"] for replica in cluster.list_replicas(leader)},
        )

        cluster.stop_nodes(restarted, signal_number=signal.SIGTERM)
        cluster.start_nodes(restarted)
        status, reply = cluster.add_to_counter([leader], path, timeout_s=40, attempt_timeout_s=12)
        print(f"/readyz of {restarted}:", cluster.send_request(restarted, "GET", "/readyz"))
        print(
            f"expected: a commit within 40 s of the graceful restart of {restarted}, because three of four nodes are healthy"
        )
        print(f"actual: {status} {reply}")
        return int(status != 200)


run_test(test_restart_beside_stalled_disk)
