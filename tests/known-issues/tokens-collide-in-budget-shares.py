"""One token fills its share of the feed requests with event streams. Unrelated tokens that hold nothing then get 429 too.

Each of 20,000 tokens sends one feed poll on a shared HTTP/2 connection. `--control` opens only 100 streams.
"""

import functools
import operator
from concurrent.futures import ThreadPoolExecutor

from access_harness import *

TOKEN_COUNT, CREATOR_COUNT, STREAM_COUNT, GROUP_LENGTH = 20_000, 16, 100 if IS_CONTROL else 6000, 50


def create_tokens(cluster, token_count):
    connection, tokens = http.client.HTTPConnection(urlparse(cluster.nodes[0]["url"]).netloc, timeout=30), []
    for _ in range(token_count):
        connection.request(
            "POST",
            "/v1/tokens",
            json.dumps({"databases": ["other"], "access": "read"}),
            {"Authorization": f"Bearer {cluster.token}"},
        )
        tokens.append(json.loads(connection.getresponse().read())["token"])
    return tokens


def open_connection(node):
    connection = Http2Connection(node, [(4, 1 << 30)])
    connection.send_bytes(encode_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30)))
    return connection


def list_refused_tokens(connection, path, tokens, headers=()):
    """Sends a GET with each of `tokens`, in groups, and returns those whose reply is `overloaded`."""
    refused_tokens = []
    for start in range(0, len(tokens), GROUP_LENGTH):
        open_stream = lambda token: connection.open_stream(
            encode_header_block("GET", path, [("authorization", f"Bearer {token}"), *headers])
        )
        unanswered_tokens = {open_stream(token): token for token in tokens[start : start + GROUP_LENGTH]}
        while unanswered_tokens:
            frame_type, _, stream_id, payload = connection.read_frame()
            require(frame_type != GOAWAY, "the node sent GOAWAY")
            if frame_type == DATA and stream_id in unanswered_tokens:
                token = unanswered_tokens.pop(stream_id)
                refused_tokens += [token] if b"overloaded" in payload else []
    return refused_tokens


def check_share_isolation():
    with Cluster(nodes_per_region=1) as cluster:
        node, stream_headers = cluster.nodes[0], [("accept", "text/event-stream")]
        cluster.create_database("tenant")
        cluster.create_database("other")
        with ThreadPoolExecutor(CREATOR_COUNT) as executor:
            tokens = functools.reduce(
                operator.iadd,
                executor.map(create_tokens, [cluster] * CREATOR_COUNT, [TOKEN_COUNT // CREATOR_COUNT] * CREATOR_COUNT),
                [],
            )
        heavy_token = cluster.create_token(["tenant"], "read")["token"]
        heavy_connection, connection = open_connection(node), open_connection(node)
        refused_stream_count = len(
            list_refused_tokens(
                heavy_connection, "/v1/databases/tenant/changes?after=0", [heavy_token] * STREAM_COUNT, stream_headers
            )
        )
        require(IS_CONTROL or refused_stream_count, "the streams have not filled the token's share")
        # The first request of an idle connection needs no reservation.
        list_refused_tokens(connection, "/v1/databases/other/changes?after=0", [cluster.token], stream_headers)
        refused_tokens = list_refused_tokens(connection, "/v1/databases/other/changes?after=0", tokens)
        repeated_tokens = [
            token
            for token in refused_tokens
            if len(list_refused_tokens(connection, "/v1/databases/other/changes?after=0", [token] * 3)) == 3
        ]
        return (
            bool(repeated_tokens),
            "a token that holds nothing is not refused because one other token has filled its share",
            f"one token holds {STREAM_COUNT - refused_stream_count} streams; {len(repeated_tokens)} of {TOKEN_COUNT} other tokens get 429 for every poll",
        )


run_check(check_share_isolation)
