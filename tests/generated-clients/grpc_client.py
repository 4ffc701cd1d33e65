"""Commits and reads large pages with the default limits of `grpcio`, and calls the health and reflection services."""

import sys
from collections.abc import Callable
from typing import Any

import grpc
from google.protobuf.descriptor_pool import DescriptorPool
from grpc_health.v1 import health_pb2, health_pb2_grpc
from grpc_reflection.v1alpha.proto_reflection_descriptor_database import ProtoReflectionDescriptorDatabase
from grpc_reflection.v1alpha.reflection_pb2 import ServerReflectionRequest
from kuroshio.v1 import kuroshio_pb2 as messages
from kuroshio.v1.kuroshio_pb2_grpc import KuroshioStub

BUNDLE_COUNT, MUTATION_COUNT, VALUE_BYTES = 20, 100, 5000

address, token, database = sys.argv[1:]
channel = grpc.insecure_channel(address)
client = KuroshioStub(channel)
options = {"metadata": [("authorization", f"Bearer {token}")], "timeout": 60}
keys = [b"\x02%05d\x00" % index for index in range(BUNDLE_COUNT * MUTATION_COUNT)]


def check_commits() -> None:
    value = messages.Value(string="x" * VALUE_BYTES)
    for index in range(0, len(keys), MUTATION_COUNT):
        mutations = [{"set": {"key": key, "value": value}} for key in keys[index : index + MUTATION_COUNT]]
        request = messages.CommitRequest(database=database, request_id=str(index), mutations=mutations)
        assert client.Commit(request, **options).HasField("committed")


def check_range_pages() -> None:
    read_keys = []
    while len(read_keys) < len(keys):
        key_range = {"start": read_keys[-1] + b"\x00" if read_keys else b"\x02", "end": b"\x03"}
        request = messages.ReadRequest(database=database, ranges=[{"range": key_range, "limit": 10_000}])
        read_keys += [entry.key for entry in client.Read(request, **options).ranges[0].entries]
    assert read_keys == keys


def list_changed_keys(page: messages.ChangesResponse) -> list[bytes]:
    assert not page.events or page.next_after == page.events[-1].sequence
    return [change.key for event in page.events for change in event.changes]


def check_feed_pages() -> None:
    request = messages.ChangesRequest(database=database, after=0)
    stream, streamed_keys, polled_keys = client.WatchChanges(request, **options), [], []
    while len(streamed_keys) < len(keys):
        streamed_keys += list_changed_keys(next(stream))
    stream.cancel()
    while (page := client.GetChanges(request, **options)).events:
        polled_keys += list_changed_keys(page)
        request = messages.ChangesRequest(database=database, after_position=page.position)
    assert streamed_keys == keys and polled_keys == keys


def check_health() -> None:
    health, expected_status = health_pb2_grpc.HealthStub(channel), health_pb2.HealthCheckResponse.SERVING
    for name in ["", "kuroshio.v1.Kuroshio"]:
        request = health_pb2.HealthCheckRequest(service=name)
        assert any(reply.status == expected_status for reply in health.Watch(request, timeout=60))
        assert health.Check(request).status == expected_status
    assert health.Check.future(health_pb2.HealthCheckRequest(service="other")).code() == grpc.StatusCode.NOT_FOUND


def check_reflection() -> None:
    call = channel.stream_stream("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo")
    request = ServerReflectionRequest(list_services="").SerializeToString()
    assert b"kuroshio.v1.Kuroshio" in next(call(iter([request]), **options))
    assert call(iter([request])).code() == grpc.StatusCode.UNAUTHENTICATED

    class Authorization(grpc.StreamStreamClientInterceptor):
        def intercept_stream_stream(self, continuation: Callable, details: Any, requests: object) -> object:
            return continuation(details._replace(**options), requests)

    pool = DescriptorPool(ProtoReflectionDescriptorDatabase(grpc.intercept_channel(channel, Authorization())))
    assert "Commit" in pool.FindServiceByName("kuroshio.v1.Kuroshio").methods_by_name


check_commits()
check_range_pages()
check_feed_pages()
check_health()
check_reflection()
