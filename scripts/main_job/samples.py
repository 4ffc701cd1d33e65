"""The samples of `sampler.py`, as increases and values over intervals of time."""

import bisect
import collections
import itertools
import json
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from dev_cluster import Json


@dataclass(frozen=True)
class Interval:
    """Two Unix times."""

    start_s: float
    end_s: float

    @property
    def duration_s(self) -> float:
        return self.end_s - self.start_s


def read_json_lines(path: Path) -> list[Json]:
    """Omits a last line that is still being written."""
    return [json.loads(line) for line in path.read_text().splitlines(keepends=True) if line.endswith("\n")]


class NodeSamples:
    """The samples of one node, over all its restarts."""

    def __init__(self, name: str, samples: list[Json]) -> None:
        self.name, self.samples = name, samples
        self.loop_count: int = samples[-1]["loop_count"]
        self.totals: dict[str, list[tuple[float, float]]] = {}

    def get_total(self, counter: str, time_s: float) -> float:
        """Returns the increase of `counter` from the first sample to `time_s`, by linear interpolation."""
        if counter not in self.totals:
            samples = [sample for sample in self.samples if counter in sample]
            # A counter decreases when its replica is removed, and at a restart.
            increases = (
                max(0, second[counter] - first[counter]) * (first["pid"] == second["pid"])
                for first, second in itertools.pairwise(samples)
            )
            times_s = (sample["time_s"] for sample in samples)
            self.totals[counter] = list(zip(times_s, itertools.accumulate(increases, initial=0.0)))
        points = self.totals[counter]
        index = bisect.bisect(points, time_s, key=lambda point: point[0])
        if index in (0, len(points)):
            return points[-1][1] if index else 0
        (start_s, start_total), (end_s, end_total) = points[index - 1 : index + 1]
        return start_total + (end_total - start_total) * (time_s - start_s) / (end_s - start_s)

    def get_increase(self, counter: str, interval: Interval) -> float:
        return self.get_total(counter, interval.end_s) - self.get_total(counter, interval.start_s)

    def get_rate(self, counter: str, interval: Interval) -> float:
        return self.get_increase(counter, interval) / interval.duration_s

    def list_values(self, gauge: str, interval: Interval) -> list[float]:
        samples = (sample for sample in self.samples if interval.start_s <= sample["time_s"] <= interval.end_s)
        return [sample[gauge] for sample in samples if gauge in sample]

    def find_completion_time_s(self, counter: str, interval: Interval, share: float) -> float:
        """Returns the first sample's time at which `counter` has made `share` of its increase in `interval`."""
        threshold = self.get_total(counter, interval.start_s) + share * self.get_increase(counter, interval)
        times_s = (sample["time_s"] for sample in self.samples if interval.start_s <= sample["time_s"] < interval.end_s)
        return next((time_s for time_s in times_s if self.get_total(counter, time_s) >= threshold), interval.end_s)


def load_samples(paths: Iterable[Path]) -> tuple[list[NodeSamples], list[Json]]:
    """Returns the nodes, and the probes of the floor."""
    node_samples: dict[str, list[Json]] = collections.defaultdict(list)
    probes: list[Json] = []
    for path in paths:
        for line in read_json_lines(path):
            (probes if "excess_ms" in line else node_samples[path.stem]).append(line)
    nodes = [NodeSamples(name, sorted(lines, key=lambda line: line["time_s"])) for name, lines in node_samples.items()]
    return nodes, probes
