"""Reads of 80 MB, beside a bulk load on 120 replicas per node, take a node beyond `memory_mib`.

`--control` leaves the reads out.
"""

from access_harness import *

MEMORY_MIB, SHARDS_PER_NODE, DATABASE_COUNT, WRITER_COUNT, READER_COUNT = 512, 40, 100, 60, 12
ROW_COUNT, DURATION_S = 12_000, 180


def build_set(key: list[str | int], text: str) -> dict[str, object]:
    return {"op": "set", "key": key, "value": {"string": text}}


def fill_caches(cluster: Cluster) -> None:
    for start in range(0, ROW_COUNT, 100):
        keys = [["row", index] for index in range(start, start + 100)]
        writes = [build_set(key, os.urandom(5000).hex()) for key in keys]
        wait_until(lambda: cluster.commit_mutations(cluster.nodes[0], "db-0", writes)[0] == 200, 60, "a commit")
        cluster.send_request(cluster.nodes[0], "POST", "/v1/databases/db-0/read", {"keys": keys})


def check_result_memory() -> tuple[bool, str, str]:
    with Cluster(memory_mib=MEMORY_MIB, shards_per_node=SHARDS_PER_NODE) as cluster:
        for index in range(DATABASE_COUNT):
            cluster.create_database(f"db-{index}", max_feed_bytes=1 << 20)
        fill_caches(cluster)
        writes = [build_set([index], os.urandom(131_000).hex()) for index in range(3)]
        wait_until(lambda: cluster.commit_mutations(cluster.nodes[0], "db-0", writes)[0] == 200, 60, "a commit")
        is_finished = threading.Event()

        def run_writer(index: int) -> None:
            node = cluster.nodes[index % len(cluster.nodes)]
            while not is_finished.is_set():
                index += 7
                if cluster.commit_mutations(node, f"db-{index % DATABASE_COUNT}", writes)[0] != 200:
                    time.sleep(0.1)

        def run_reader(index: int) -> None:
            address, body = urlparse(cluster.nodes[index % len(cluster.nodes)]["url"]).netloc, {"keys": [[0]] * 315}
            while not is_finished.is_set():
                connection = http.client.HTTPConnection(address, timeout=30)
                headers = {"Authorization": f"Bearer {cluster.token}"}
                connection.request("POST", "/v1/databases/db-0/read", json.dumps(body), headers)
                response = connection.getresponse()
                while response.read(1 << 20):
                    pass
                connection.close()

        callers = [(run_writer, WRITER_COUNT), (run_reader, 0 if IS_CONTROL else READER_COUNT)]
        threads = [threading.Thread(target=run, args=(index,)) for run, count in callers for index in range(count)]
        for thread in threads:
            thread.start()
        start_s, peak_mib = time.monotonic(), 0
        while peak_mib <= MEMORY_MIB and time.monotonic() < start_s + DURATION_S:
            time.sleep(1)
            peak_mib = max(read_memory_mib(node, "VmHWM") for node in cluster.nodes)
        actual = f"a peak of {peak_mib} MiB after {time.monotonic() - start_s:.0f} s"
        is_finished.set()
        for thread in threads:
            thread.join()
        return peak_mib > MEMORY_MIB, f"the resident memory stays within {MEMORY_MIB} MiB", actual


run_check(check_result_memory)
