"""Runs a scenario of measure-overload.py through the TypeScript SDK, plain HTTP or stock Deno clients.

These clients send fewer requests per core than the Rust SDK. So the rates are divided by `BUNDLE_FACTOR`, and each bundle of
the hot tenant has that many times the mutations. All transactions are additions. The eight generators need a core each,
which `--node-core-count 3` leaves on 11 cores. Build the SDK with `npm run build` first.
"""

import contextlib
import itertools
import json
import statistics
import time
from collections.abc import Iterator
from pathlib import Path

from dev_cluster import DevCluster, Json, LoggedProcess, run_process

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
GENERATOR_PATH = ROOT_DIRECTORY / "sdk/typescript/bench/generate-overload.mjs"
COMMANDS: dict[str, list[object]] = {
    "typescript": ["node"],
    "http": ["node"],
    "deno": [ROOT_DIRECTORY / ".test-tools/node_modules/.bin/deno", "run", "--allow-all", "--unstable-kv", "--no-lock"],
}
BUNDLE_FACTOR = 8
MUTATION_COUNTS = {"title": 8 * BUNDLE_FACTOR, "neighbor": 2}
PROCESS_COUNT = 8
RTT_MS = 150
# The time for the start of the processes, and for the compilation of their hot paths.
START_DELAY_S = 2
WARMUP_S = 5


def plan_tenant(workload: Json, tenant: Json, databases: list[Json], region: str, start_ms: float, rate: float) -> Json:
    """Returns the part of one process in `region`. `rate` replaces that of `workload`."""
    weights = {other["name"]: other["weight"] for other in workload["tenant"]}
    phases = [{"start_s": None, "rate_multiplier": 1, "weights": weights}, *workload.get("phase", [])]
    ends_s = [*(phase["start_s"] for phase in phases[1:]), workload["duration_s"]]
    shares = [phase["weights"][tenant["name"]] / sum(phase["weights"].values()) for phase in phases]
    return {
        "databases": [
            {**database, "rttMs": 0 if database["home_region"] == region else RTT_MS} for database in databases
        ],
        "cumulativeWeights": list(
            itertools.accumulate((rank + 1) ** -tenant["database_zipf"] for rank in range(len(databases)))
        ),
        "keyCount": tenant["key_count"],
        "mutationCount": MUTATION_COUNTS[tenant["name"]],
        "phases": [
            {
                "endMs": start_ms + 1000 * end_s,
                "ratePerS": rate * phase["rate_multiplier"] * share / BUNDLE_FACTOR / PROCESS_COUNT,
            }
            for phase, end_s, share in zip(phases, ends_s, shares)
        ],
    }


def compute_p99(values: list[float]) -> float:
    return statistics.quantiles(values, n=100)[-1]


class ScriptLoad:
    """Running generators, with the methods of `Bench`."""

    def __init__(self, workload: Json, generators: list[LoggedProcess]) -> None:
        self.workload, self.generators = workload, generators

    def wait_for_warmup(self) -> None:
        self.generators[0].wait_until(lambda: "measuring" in self.generators[0].log_path.read_text())

    def wait_for_report(self) -> Json:
        """Returns the fields of the benchmark's report that measure-overload.py reads."""
        outputs = []
        for generator in self.generators:
            generator.wait_for_success()
            outputs.append(json.loads(generator.log_path.read_text().splitlines()[-1]))
        tenants = {}
        for tenant, results in zip(self.workload["tenant"], zip(*outputs)):
            excesses_ms = [value for result in results for value in result["excessesMs"]]
            tenants[tenant["name"]] = {
                "unknown_count": sum(result["unansweredCount"] for result in results),
                "remote_commit_excess_ms": {"count": len(excesses_ms), "answered_p99": compute_p99(excesses_ms)},
            }
        results = tuple(itertools.chain(*outputs))
        return {
            "tenants": tenants,
            "completed_per_s": sum(result["completedCount"] for result in results) / self.workload["duration_s"],
            "send_delay_ms": {"p99": compute_p99([value for result in results for value in result["sendDelaysMs"]])},
        }


@contextlib.contextmanager
def run_script_load(
    cluster: DevCluster, client: str, workload: Json, rate: float, timeout_s: int
) -> Iterator[ScriptLoad]:
    regions = sorted({node["region"] for node in cluster.nodes})
    databases = [
        [
            {"name": f"{tenant['name']}-{index}", "home_region": regions[index % 2]}
            for index in range(tenant["database_count"])
        ]
        for tenant in workload["tenant"]
    ]
    cluster.send_request("POST", "/v1/databases", {"databases": list(itertools.chain(*databases))})
    start_ms = 1000 * (time.time() + START_DELAY_S + WARMUP_S)
    with contextlib.ExitStack() as stack:
        generators = []
        for index, region in enumerate(regions * (PROCESS_COUNT // 2)):
            plan = {
                "client": client,
                "processIndex": index,
                "urls": [node["url"] for node in cluster.nodes if node["region"] == region],
                "token": cluster.token,
                "timeoutMs": 1000 * timeout_s,
                "warmupStartMs": start_ms - 1000 * WARMUP_S,
                "startMs": start_ms,
                "tenants": [
                    plan_tenant(workload, tenant, tenant_databases, region, start_ms, rate)
                    for tenant, tenant_databases in zip(workload["tenant"], databases)
                ],
            }
            plan_path = cluster.directory / f"plan-{index}.json"
            plan_path.write_text(json.dumps(plan))
            command = [*COMMANDS[client], GENERATOR_PATH, plan_path]
            generators.append(
                stack.enter_context(run_process(command, plan_path.with_suffix(".log"), cluster.load_cpus))
            )
        yield ScriptLoad(workload, generators)
