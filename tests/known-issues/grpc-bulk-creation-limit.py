"""Sends gRPC's CreateDatabases with 20,000 definitions through curl. With --control, it has 16,384."""

import struct
import subprocess
from urllib.parse import unquote

from leads_cluster import IS_CONTROL, SMALL_NODE_FLAGS, Cluster, report_result, require_setup

DATABASE_COUNT = 16_384 if IS_CONTROL else 20_000


def encode_field(field_number, content):
    """Encodes a length-delimited field whose `content` has under 128 bytes."""
    return bytes([field_number << 3 | 2, len(content)]) + content


with Cluster("--regions", "1", "--nodes-per-region", "1", *SMALL_NODE_FLAGS) as cluster:
    region = encode_field(2, cluster.regions[0].encode())
    message = b"".join(
        encode_field(1, encode_field(1, b"tenant-%d" % index) + region) for index in range(DATABASE_COUNT)
    )
    command = [
        "curl",
        "--silent",
        "--noproxy",
        "*",
        "--max-time",
        "60",
        "--http2-prior-knowledge",
        "--dump-header",
        "-",
        "--output",
        cluster.directory / "reply",
        "--header",
        "content-type: application/grpc",
        "--header",
        "te: trailers",
        "--header",
        f"authorization: Bearer {cluster.token}",
        "--data-binary",
        "@-",
        f"{cluster.nodes[0]['url']}/kuroshio.v1.Kuroshio/CreateDatabases",
    ]
    headers = subprocess.run(
        command, input=struct.pack(">BI", 0, len(message)) + message, capture_output=True, check=False
    ).stdout.decode()
    lines = [unquote(line) for line in headers.splitlines() if line.startswith(("grpc-status:", "grpc-message:"))]
    require_setup(lines, f"the reply has no grpc-status: {headers}")
    report_result(
        f"grpc-status: 0 for {DATABASE_COUNT} definitions in {len(message)} bytes",
        "; ".join(lines),
        "grpc-status: 0" in lines,
    )
