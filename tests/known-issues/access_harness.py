"""A `kuroshio dev` cluster, a JSON client, a protobuf encoder and a minimal HTTP/2 client. Standard library only."""

import collections
import http.client
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path
from urllib.parse import urlparse

BINARY = Path(os.environ.get("KUROSHIO_BINARY", "target/release/kuroshio")).resolve()
IS_CONTROL = "--control" in sys.argv
DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE, CONTINUATION = 0, 1, 3, 4, 6, 7, 8, 9
END_STREAM, ACK, END_HEADERS = 1, 1, 4


class SetupError(Exception):
    pass


def require(condition, message):
    if not condition:
        raise SetupError(message)


def wait_until(predicate, timeout_s, description):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        require(time.monotonic() < deadline, f"timeout after {timeout_s} s: {description}")
        time.sleep(0.05)
    return result


def run_check(check):
    """Runs `check`, which returns (has_violation, expected, actual), and exits with 1, 0, or 2 after a set-up failure."""
    try:
        has_violation, expected, actual = check()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"expected: {expected}\nactual:   {actual}")
    sys.exit(1 if has_violation else 0)


def create_request_id():
    random_bits = int.from_bytes(os.urandom(10), "big") & ~(0xF << 76) & ~(0x3 << 62)
    return str(uuid.UUID(int=int(time.time() * 1000) << 80 | 0x7 << 76 | 0x2 << 62 | random_bits))


class Cluster:
    """Keyword arguments become flags of `kuroshio dev`, and each of `settings` a `--set`."""

    def __init__(self, settings=(), memory_mib=512, regions=1, **flags):
        require(BINARY.exists(), f"KUROSHIO_BINARY {BINARY} does not exist")
        self.directory = Path(tempfile.mkdtemp(prefix="kuroshio-access-"))
        self.command = [
            str(BINARY),
            "dev",
            "--data-dir",
            str(self.directory / "data"),
            "--regions",
            str(regions),
            "--base-port",
            os.environ.get("BASE_PORT", "20000"),
        ]
        for setting in (f"memory_mib = {memory_mib}", "worker_thread_count = 2", "disk_reserve_mib = 256", *settings):
            self.command += ["--set", setting]
        for name, value in flags.items():
            self.command += ["--" + name.replace("_", "-"), str(value)]
        self.processes = []

    def __enter__(self):
        self.descriptor_path = self.directory / "data" / "cluster.json"
        process = self.start_process(self.command)
        try:
            wait_until(lambda: self.descriptor_path.exists() or process.poll() is not None, 90, "cluster.json")
            require(
                process.poll() is None, f"kuroshio dev stopped: {(self.directory / 'output.log').read_text()[-400:]}"
            )
            descriptor = json.loads(self.descriptor_path.read_text())
            self.token, self.regions, self.nodes = descriptor["admin_token"], descriptor["regions"], descriptor["nodes"]
            wait_until(
                lambda: all(self.send_request(node, "GET", "/readyz")[0] == 200 for node in self.nodes), 60, "/readyz"
            )
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for signal_number, timeout_s in ((signal.SIGCONT, 0), (signal.SIGTERM, 8), (signal.SIGKILL, 2)):
            for process in self.processes:
                try:
                    os.killpg(process.pid, signal_number)
                except ProcessLookupError:
                    pass
            deadline = time.monotonic() + timeout_s
            while time.monotonic() < deadline and any(process.poll() is None for process in self.processes):
                time.sleep(0.05)
        shutil.rmtree(self.directory, ignore_errors=True)

    def start_process(self, command, **options):
        with open(self.directory / "output.log", "ab") as log:
            options = {"stdout": log, "stderr": log, **options}
            self.processes.append(subprocess.Popen(command, start_new_session=True, **options))
        return self.processes[-1]

    def send_request(self, node, method, path, body=None, token=None, timeout_s=30, headers=None):
        """Returns (status code, decoded body), or (0, {"error": text}). `token=""` sends none."""
        token = self.token if token is None else token
        connection = http.client.HTTPConnection(urlparse(node["url"]).netloc, timeout=timeout_s)
        content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        try:
            connection.request(
                method, path, content, {**({"Authorization": f"Bearer {token}"} if token else {}), **(headers or {})}
            )
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()
        is_json = content and response.getheader("Content-Type", "") == "application/json"
        return response.status, json.loads(content) if is_json else {"content": content}

    def require_reply(self, node, method, path, body=None, token=None):
        status, reply = self.send_request(node, method, path, body, token)
        require(status in (200, 201), f"{method} {path} returned {status} {reply}")
        return reply

    def create_database(self, name, **fields):
        self.require_reply(self.nodes[0], "PUT", f"/v1/databases/{name}", {"home_region": self.regions[0], **fields})

    def create_token(self, scopes, access):
        issued = self.require_reply(self.nodes[0], "POST", "/v1/tokens", {"databases": scopes, "access": access})
        self.require_reply(self.nodes[0], "POST", "/v1/tokens/confirm")
        return issued

    def commit_mutations(self, node, name, mutations, token=None, timeout_s=30):
        body = {"request_id": create_request_id(), "mutations": mutations}
        return self.send_request(node, "POST", f"/v1/databases/{name}/commit", body, token, timeout_s)

    def get_metric(self, node, name):
        lines = self.send_request(node, "GET", "/metrics")[1].get("content", b"").decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


def read_memory_mib(node, field="VmRSS"):
    """Returns 0 if the process has ended."""
    try:
        lines = Path(f"/proc/{node['pid']}/status").read_text().splitlines()
    except OSError:
        return 0
    return next((int(line.split()[1]) // 1024 for line in lines if line.startswith(field)), 0)


def encode_varint(number):
    output = bytearray()
    while number > 127:
        output.append(number & 127 | 128)
        number >>= 7
    return bytes(output) + bytes([number])


def encode_field(number, value):
    """Encodes one protobuf field from an int, str or bytes."""
    if isinstance(value, int):
        return encode_varint(number << 3) + encode_varint(value)
    value = value.encode() if isinstance(value, str) else value
    return encode_varint(number << 3 | 2) + encode_varint(len(value)) + value


def encode_grpc_message(message):
    return b"\0" + struct.pack(">I", len(message)) + message


def encode_hpack_string(text):
    content = text.encode()
    return (bytes([len(content)]) if len(content) < 127 else b"\x7f" + encode_varint(len(content) - 127)) + content


def encode_header_block(method, path, headers=()):
    fields = [(":method", method), (":scheme", "http"), (":authority", "localhost"), (":path", path), *headers]
    return b"".join(b"\0" + encode_hpack_string(name) + encode_hpack_string(value) for name, value in fields)


def encode_frame(frame_type, flags, stream_id, payload=b""):
    return struct.pack(">I", len(payload))[1:] + struct.pack(">BBI", frame_type, flags, stream_id) + payload


def encode_data_frames(stream_id, content, is_last):
    offsets = range(0, max(len(content), 1), 16384)
    return b"".join(
        encode_frame(DATA, int(is_last and offset == offsets[-1]), stream_id, content[offset : offset + 16384])
        for offset in offsets
    )


class Http2Connection:
    """A cleartext HTTP/2 connection. `settings` holds the (identifier, value) pairs of its first SETTINGS frame."""

    def __init__(self, node, settings=()):
        url = urlparse(node["url"])
        self.socket = socket.create_connection((url.hostname, url.port), timeout=30)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader, self.next_stream_id, self.sent_bytes = self.socket.makefile("rb"), 1, 0
        payload = b"".join(struct.pack(">HI", *setting) for setting in settings)
        self.send_bytes(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(SETTINGS, 0, 0, payload))
        while (frame := self.read_frame())[:2] != (SETTINGS, 0):
            pass
        self.initial_window_bytes = dict(struct.iter_unpack(">HI", frame[3])).get(4, 65535)
        self.send_bytes(encode_frame(SETTINGS, ACK, 0))

    def send_bytes(self, content):
        self.socket.sendall(content)
        self.sent_bytes += len(content)

    def allocate_stream_id(self):
        self.next_stream_id += 2
        return self.next_stream_id - 2

    def open_stream(self, header_block, content=None, is_last=True):
        stream_id = self.allocate_stream_id()
        flags = END_HEADERS | int(is_last and content is None)
        data_frames = b"" if content is None else encode_data_frames(stream_id, content, is_last)
        self.send_bytes(encode_frame(HEADERS, flags, stream_id, header_block) + data_frames)
        return stream_id

    def read_frame(self):
        """Returns (type, flags, stream id, payload)."""
        header = self.reader.read(9)
        if len(header) < 9:
            raise ConnectionError("the node closed the connection")
        return (*struct.unpack(">BBI", header[3:]), self.reader.read(int.from_bytes(header[:3], "big")))

    def close(self):
        try:
            self.socket.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        self.reader.close()
        self.socket.close()


class NeighborProbe:
    """Commits to the databases `names` with `token` every 50 ms, and records each latency and failure."""

    def __init__(self, cluster, names, token, node_index=0):
        self.cluster, self.token, self.node = cluster, token, cluster.nodes[node_index]
        self.latencies_s, self.failures, self.stop_event = [], [], threading.Event()
        self.threads = [threading.Thread(target=self.run_commits, args=(name,), daemon=True) for name in names]

    def run_commits(self, name):
        while not self.stop_event.wait(0.05):
            start_s = time.monotonic()
            status, reply = self.cluster.commit_mutations(
                self.node, name, [{"op": "add", "key": ["counter"], "amount": 1}], self.token
            )
            self.latencies_s.append(time.monotonic() - start_s)
            if status != 200:
                self.failures.append(f"{status} {reply.get('reason', reply.get('error'))}")

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.stop_event.set()
        for thread in self.threads:
            thread.join(35)

    def get_max_latency_s(self):
        return max(self.latencies_s, default=0)

    def describe_result(self):
        latencies_s = sorted(self.latencies_s) or [0]
        return (
            f"{len(self.latencies_s)} commits of another tenant: median {latencies_s[len(latencies_s) // 2] * 1000:.0f} ms, "
            f"maximum {latencies_s[-1] * 1000:.0f} ms, failures {dict(collections.Counter(self.failures))}"
        )


def is_node_running(node):
    return read_memory_mib(node) > 0


def list_log_lines(cluster, text):
    """Returns the lines of all node logs that contain `text`."""
    return [
        f"{path.parent.name}: {line}"
        for path in sorted(cluster.directory.glob("data/nodes/*/node.log"))
        for line in path.read_text(errors="replace").splitlines()
        if text in line
    ]


def send_batch(cluster, node, calls, token, timeout_s=60):
    """Returns the decoded lines of a `/v1/batch` reply, or one line with the status code of a refused batch."""
    status, reply = cluster.send_request(
        node, "POST", "/v1/batch", "\n".join(map(json.dumps, calls)).encode(), token, timeout_s
    )
    if status != 200:
        return [{"status_code": status, "body": reply}]
    return [json.loads(line) for line in reply["content"].splitlines() if line.strip()]


def decode_varint(content, offset):
    number = shift = 0
    while True:
        number, shift, offset = number | (content[offset] & 127) << shift, shift + 7, offset + 1
        if content[offset - 1] < 128:
            return number, offset


def count_replies(message):
    """Returns the length of `replies` in a `ReplyBatch`."""
    reply_count = offset = 0
    while offset < len(message):
        tag, offset = decode_varint(message, offset)
        number, offset = decode_varint(message, offset)
        reply_count, offset = reply_count + (tag == 0x0A), offset + (number if tag & 7 == 2 else 0)
    return reply_count


class ExchangeStream:
    """One `Exchange` stream on its own connection. It respects the node's flow control."""

    def __init__(self, node, token):
        self.connection = Http2Connection(node, [(4, 1 << 30)])
        self.connection.send_bytes(encode_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30)))
        headers = [("content-type", "application/grpc"), ("te", "trailers"), ("authorization", f"Bearer {token}")]
        self.stream_id = self.connection.open_stream(
            encode_header_block("POST", "/kuroshio.v1.Kuroshio/Exchange", headers), is_last=False
        )
        self.window_bytes = {0: 65535, self.stream_id: self.connection.initial_window_bytes}
        self.content, self.unanswered_count, self.request_count = b"", 0, 0

    def handle_frame(self):
        frame_type, flags, stream_id, payload = self.connection.read_frame()
        require(
            frame_type not in (RST_STREAM, GOAWAY) and not (frame_type == HEADERS and flags & END_STREAM),
            "the Exchange stream has ended",
        )
        if frame_type == WINDOW_UPDATE:
            self.window_bytes[stream_id] += int.from_bytes(payload, "big")
        elif frame_type == PING and not flags & ACK:
            self.connection.send_bytes(encode_frame(PING, ACK, 0, payload))
        self.content += payload if frame_type == DATA else b""
        while len(self.content) >= 5 and len(self.content) >= (end := 5 + int.from_bytes(self.content[1:5], "big")):
            self.unanswered_count, self.content = (
                self.unanswered_count - count_replies(self.content[5:end]),
                self.content[end:],
            )

    def send_requests(self, operations):
        """Sends one batch. Each of `operations` is the encoded `operation` field of a `StreamRequest`."""
        requests = [
            encode_field(1, encode_field(1, tag) + operation)
            for tag, operation in enumerate(operations, self.request_count + 1)
        ]
        self.request_count, self.unanswered_count = (
            self.request_count + len(requests),
            self.unanswered_count + len(requests),
        )
        message = encode_grpc_message(b"".join(requests))
        for offset in range(0, len(message), 16384):
            part = message[offset : offset + 16384]
            while min(self.window_bytes.values()) < len(part):
                self.handle_frame()
            self.window_bytes = {
                stream_id: size_bytes - len(part) for stream_id, size_bytes in self.window_bytes.items()
            }
            self.connection.send_bytes(encode_frame(DATA, 0, self.stream_id, part))

    def wait_for_replies(self, max_unanswered_count=0):
        while self.unanswered_count > max_unanswered_count:
            self.handle_frame()


def create_databases(cluster, names, token):
    for start in range(0, len(names), 5000):
        definitions = [{"name": name, "home_region": cluster.regions[0]} for name in names[start : start + 5000]]
        cluster.require_reply(cluster.nodes[0], "POST", "/v1/databases", {"databases": definitions}, token)
