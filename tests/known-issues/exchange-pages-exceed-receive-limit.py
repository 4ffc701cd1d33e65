"""A page of a range or of the feed must fit gRPC's default receive limit of 4 MiB, also on `Exchange`.

--control makes the same requests as unary calls.
"""

from grpc_call import encode_field, send_call
from known_cluster import Cluster, SetupError, run_test

DEFAULT_RECEIVE_LIMIT_BYTES = 4 << 20
DATABASE_FIELD = encode_field(1, b"game")
RANGE_READ = encode_field(1, encode_field(1, b"\x00") + encode_field(2, b"\xff")) + encode_field(2, 1000)
# The unary method, the field of `StreamRequest`, and the message.
REQUESTS = [
    ("Read", 5, DATABASE_FIELD + encode_field(3, RANGE_READ)),
    ("GetChanges", 6, DATABASE_FIELD + encode_field(2, 0)),
]


def test_page_sizes(is_control):
    with Cluster(regions=1, nodes_per_region=1) as cluster:
        ((name, node),) = cluster.nodes.items()
        path = cluster.create_database("game", node["region"])
        for index in range(200):
            mutation = {"op": "set", "key": ["save", index], "value": {"string": "a" * 30_000}}
            body = {"request_id": f"save/{index}", "mutations": [mutation]}
            if cluster.send_until_final([name], "POST", f"{path}/commit", body)[1].get("status") != "committed":
                raise SetupError(f"the commit of key {index} failed")
        sizes = {}
        for method, field_number, message in REQUESTS:
            call = (
                (method, message) if is_control else ("Exchange", encode_field(1, encode_field(field_number, message)))
            )
            replies, error = send_call(node["url"], cluster.token, *call)
            sizes[method] = max(map(len, replies), default=0)
            if sizes[method] < 30_000:
                raise SetupError(f"{method} returned no page: {error}")
    print(f"expected: messages of at most {DEFAULT_RECEIVE_LIMIT_BYTES} bytes")
    print("actual:", sizes)
    return int(max(sizes.values()) > DEFAULT_RECEIVE_LIMIT_BYTES)


run_test(test_page_sizes)
