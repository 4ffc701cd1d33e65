"""64 callers of one token send valid batches of multi-key reads. A parsed batch is over 20 times its reservation, so the node exceeds `memory_mib`.

The node first stores and reads 200 MB, so that its caches are in use. `--control` sends batches of the same size with long keys.
"""

from access_harness import *

MEMORY_MIB, CALLER_COUNT, DURATION_S, BATCH_BYTES, VALUE_COUNT = 1024, 64, 15, 1 << 20, 20_000


def check_batch_memory():
    with Cluster(nodes_per_region=1, memory_mib=MEMORY_MIB) as cluster:
        node = cluster.nodes[0]
        cluster.create_database("tenant", max_feed_bytes=1 << 20)
        token = cluster.create_token(["tenant"], "write")["token"]
        for start in range(0, VALUE_COUNT, 100):
            writes = [
                {"op": "set", "key": ["row", index], "value": {"string": os.urandom(5000).hex()}}
                for index in range(start, start + 100)
            ]
            wait_until(lambda: cluster.commit_mutations(node, "tenant", writes, token)[0] == 200, 30, "a commit")
        for start in range(0, VALUE_COUNT, 100):
            cluster.send_request(
                node,
                "POST",
                "/v1/databases/tenant/read",
                {"keys": [["row", index] for index in range(start, start + 100)]},
                token,
            )
        initial_mib = read_memory_mib(node, "VmHWM")
        keys = [["x" * 1000]] * 4 if IS_CONTROL else [[index % 10] for index in range(1000)]
        line = json.dumps({"database": "tenant", "read": {"keys": keys}}, separators=(",", ":")) + "\n"
        body, deadline, status_counts = (
            (line * (BATCH_BYTES // len(line))).encode(),
            time.monotonic() + DURATION_S,
            collections.Counter(),
        )

        def send_batches():
            while time.monotonic() < deadline:
                status = cluster.send_request(node, "POST", "/v1/batch", body, token)[0]
                status_counts[status] += 1
                time.sleep(0 if status == 200 else 0.1)

        threads = [threading.Thread(target=send_batches) for _ in range(CALLER_COUNT)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        peak_mib = read_memory_mib(node, "VmHWM")
        return (
            not 0 < peak_mib <= MEMORY_MIB,
            f"the resident memory stays within {MEMORY_MIB} MiB",
            f"{initial_mib} MiB before the batches, and a peak of {peak_mib} MiB; status codes {dict(status_counts)}",
        )


run_check(check_batch_memory)
