#!/usr/bin/env python3
"""Overloads one database, and prints what that database and nine others experience.

Each scenario starts three nodes with an 8 ms disk. The nine databases get 3,000 purchases per second, first alone and then
beside the overload. Three of them share the overloaded database's shard, and all use the same token.
"""

import argparse
import contextlib
import time

from dev_cluster import Bench, DevCluster, evict_tables, get_available_cpus, read_steal_s, run_dev_cluster

WARMUP_S = 2
RECOVERY_S = 3
# The fields of the tenant and of its transaction.
SCENARIOS = {
    "commits": ("key_count = 100000\nvalue_bytes = [200, 200]", 'commit = ["add c0 -1", "set v0"]'),
    "scans": ("key_count = 100000\nvalue_bytes = [16, 16]", 'read = ["scan v0 100"]'),
    "cold-reads": ("key_count = 300000\nvalue_bytes = [1000, 1000]", 'read = ["get v0", "get v1", "get v2"]'),
}
NEIGHBORS = ("key_count = 1000\nvalue_bytes = [200, 200]", 'commit = ["add c0 -1", "set v0"]')


def format_workload(fields: tuple[str, str], database_count: int, rate: int, duration_s: int) -> str:
    return f"""
        name = "overload"\nseed = 1\nwarmup_s = {WARMUP_S}\nduration_s = {duration_s}\nrate = {rate}
        [[tenant]]
        name = "tenant"\nweight = 1\ndatabase_count = {database_count}\ndatabase_zipf = 0.0
        remote_fraction = 0.0\nkey_zipf = 0.0\npreload_fraction = 1.0\n{fields[0]}
        [[tenant.transaction]]
        name = "transaction"\nweight = 1\n{fields[1]}
    """


def run_load(
    cluster: DevCluster, name: str, workload: str, thread_count: int
) -> contextlib.AbstractContextManager[Bench]:
    path = cluster.directory / f"{name}.toml"
    path.write_text(workload)
    return cluster.run_bench(name, "--workload", path, "--threads", thread_count, "--request-timeout-s", 5)


def run_scenario(arguments: argparse.Namespace, name: str, rate: int) -> str:
    duration_s, core_count = arguments.duration_s, arguments.cores_per_node
    neighbors = format_workload(NEIGHBORS, 9, 3000, duration_s - WARMUP_S - 1)
    overload = format_workload(SCENARIOS[name], 1, rate, duration_s + RECOVERY_S)
    overload += f"[[phase]]\nstart_s = {duration_s}\nrate_multiplier = 0.1\n"
    flags = ["--base-port", arguments.base_port]
    flags += ["--regions", 1, "--fsync-delay-ms", 8]
    flags += ["--set", f"memory_mib = {512 if name == 'cold-reads' else 4096}"]
    with run_dev_cluster(arguments.program, *flags, cpus=get_available_cpus()[: 3 * core_count]) as cluster:
        cluster.pin_nodes(core_count)
        steal_s = read_steal_s()
        with run_load(cluster, "alone", neighbors, 1) as bench:
            alone = bench.wait_for_report()
        with run_load(cluster, "overload", overload, max(1, len(cluster.load_cpus) * 2 // 3)) as load:
            load.wait_for_warmup()
            end_s = time.monotonic() + duration_s
            with run_load(cluster, "beside", neighbors, 1) as bench:
                while name == "cold-reads" and time.monotonic() < end_s:
                    evict_tables(cluster.directory)
                    time.sleep(0.1)
                beside = bench.wait_for_report()
            steal_s = read_steal_s() - steal_s
            overloaded = load.wait_for_report()
    alone_ms, beside_ms = (report["local_commit_ms"]["p99"] for report in (alone, beside))
    counts = [point["completed_count"] for point in overloaded["timeline"]]
    latencies = overloaded["local_commit_ms" if name == "commits" else "local_read_ms"]
    return (
        f"{name} {rate}/s: others' p99 {alone_ms:.1f} -> {beside_ms:.1f} ms,"
        f" send delay {beside['send_delay_ms']['p99']:.1f} ms, {beside['unknown_count']} refused; thousands per s"
        f" {' '.join(f'{count / 1000:.0f}' for count in counts)};"
        f" answered p99 {latencies.get('answered_p99', latencies['p99']):.0f} ms;"
        f" unknown after {overloaded.get('unknown_delay_ms', {}).get('max', '-')} ms;"
        f" shed {overloaded['shed_count']}; steal {steal_s:.0f} s"
    )


def parse_scenario(text: str) -> tuple[str, int]:
    name, _, rate = text.partition("=")
    if name not in SCENARIOS or not rate.isdecimal():
        raise argparse.ArgumentTypeError(f"got {text!r}, expected NAME=RATE with a name in {list(SCENARIOS)}")
    return name, int(rate)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", help="a release build of kuroshio")
    parser.add_argument("scenarios", nargs="+", type=parse_scenario, help=f"NAME=RATE: {', '.join(SCENARIOS)}")
    parser.add_argument("--cores-per-node", type=int, default=2)
    parser.add_argument("--duration-s", type=int, default=8, help=f"of the overload, after {WARMUP_S} s of it")
    parser.add_argument("--base-port", type=int, default=29000)
    arguments = parser.parse_args()
    if not 0 < 3 * arguments.cores_per_node < len(get_available_cpus()):
        parser.error(f"--cores-per-node is {arguments.cores_per_node}, expected under a third of the CPUs")
    if arguments.duration_s <= WARMUP_S + 1:
        parser.error(f"--duration-s is {arguments.duration_s}, expected more than {WARMUP_S + 1}")
    for name, rate in arguments.scenarios:
        print(run_scenario(arguments, name, rate), flush=True)


if __name__ == "__main__":
    main()
