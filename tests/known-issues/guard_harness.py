"""A `kuroshio dev` cluster, a JSON client, a protobuf encoder and a minimal HTTP/2 client. Standard library only."""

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
        self.directory = Path(tempfile.mkdtemp(prefix="kuroshio-guards-"))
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
        while self.read_frame()[:2] != (SETTINGS, 0):
            pass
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
