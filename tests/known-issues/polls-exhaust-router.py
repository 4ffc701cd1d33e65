"""Feed polls of one read token on its own 16 databases fill a node's router, and commits to other databases get 429.

`--control` sends the same polls to one database.
"""

import collections
import threading

from guard_harness import *

DATABASE_COUNT = 1 if IS_CONTROL else 16
ROUND_COUNT = 20
# A database gets two thirds of the router's free memory, so each needs a third of the polls of the previous one.
POLL_COUNTS = [6000 // 3**index + 5 for index in range(16)]


def discard_input(connection):
    try:
        while connection.socket.recv(1 << 20):
            pass
    except OSError:
        pass


def send_polls(node, token):
    connection = Http2Connection(node)
    connection.send_bytes(encode_frame(WINDOW_UPDATE, 0, 0, (1 << 30).to_bytes(4, "big")))
    threading.Thread(target=discard_input, args=(connection,), daemon=True).start()
    for _ in range(ROUND_COUNT):
        for index, poll_count in enumerate(POLL_COUNTS):
            path = f"/v1/databases/studio-{index % DATABASE_COUNT}/changes?after=0&wait_ms=999&prefix=%5B%22{'x' * 2040}%22%5D"
            header_block = encode_header_block("GET", path, [("authorization", f"Bearer {token}")])
            connection.send_bytes(
                b"".join(
                    encode_frame(HEADERS, END_HEADERS | END_STREAM, connection.allocate_stream_id(), header_block)
                    for _ in range(poll_count)
                )
            )
        time.sleep(1.3)
    connection.close()


def check_isolation():
    with Cluster() as cluster:
        node = cluster.nodes[0]
        for name in ["neighbor"] + [f"studio-{index}" for index in range(16)]:
            cluster.create_database(name)
        neighbor_token = cluster.create_token(["neighbor"], "write")["token"]
        poller = threading.Thread(target=send_polls, args=(node, cluster.create_token(["studio-*"], "read")["token"]))
        poller.start()
        status_counts, refusal = collections.Counter(), None
        while poller.is_alive():
            status, reply = cluster.commit_mutations(
                node, "neighbor", [{"op": "add", "key": ["gold"], "amount": 1}], neighbor_token
            )
            status_counts[status] += 1
            refusal = reply["message"] if "max_pending_bytes" in reply.get("message", "") else refusal
            time.sleep(0.05)
        return (
            refusal is not None,
            "no commit of the neighbor is refused",
            f"status codes {dict(status_counts)}; refusal: {refusal}",
        )


run_check(check_isolation)
