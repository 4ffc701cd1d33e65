#!/usr/bin/env python3
"""Plots the `curve` lines in the output of measure-performance.sh, one line per run. It needs matplotlib."""

import argparse
from pathlib import Path

from matplotlib import pyplot

# Point `index` of a curve is the quantile 1 - 10^(-index / POINTS_PER_NINE).
POINTS_PER_NINE = 5
# The targets for p50, p99 and p99.9, as (number of nines, ms).
TARGETS = [(0.30103, 15), (2, 30), (3, 60)]
ROOFLINE_MS = 8
LATENCY_TICKS_MS = [8, 15, 30, 60, 120, 250, 500, 1000, 2500, 5000, 10000]
# A request without an outcome counts as 1e9 ms, so the axis ends at the request timeout.
LATENCY_RANGE_MS = (7, 10000)


def read_curves(path: Path) -> list[list[float]]:
    """Returns the latencies in ms of each `curve` line."""
    rows = [line.split() for line in path.read_text().splitlines()]
    return [[float(value) for value in row[1].split(",")] for row in rows if row[:1] == ["curve"]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("current", type=Path, help="the output for the current version")
    parser.add_argument("baseline", type=Path, help="the output for the baseline")
    parser.add_argument("output", type=Path, help="the image to write")
    arguments = parser.parse_args()

    figure, axes = pyplot.subplots(figsize=(8, 4.6), layout="constrained")
    for name, color, style in [("current", "tab:blue", "-"), ("baseline", "tab:orange", "--")]:
        path = getattr(arguments, name)
        curves = read_curves(path)
        if not curves:
            parser.error(f"{path} has no `curve` line, expected the output of the scenario `headline`")
        for run_index, curve in enumerate(curves):
            nines = [index / POINTS_PER_NINE for index in range(len(curve))]
            label = f"{name}, {len(curves)} runs" if run_index == 0 else None
            axes.plot(nines, curve, style, color=color, label=label)
    axes.plot(*zip(*TARGETS), "k_", markersize=16, markeredgewidth=2, label="targets")
    axes.axhline(ROOFLINE_MS, color="gray", linestyle=":", label="roofline: one fsync")
    axes.set(yscale="log", xlim=(0, 5), xlabel="Percentile", ylabel="Remote commit latency minus RTT, ms")
    axes.set_title("100,000 transactions/s, 9 regions, 1% loss, 8 ms disk")
    axes.set_xticks([TARGETS[0][0], 1, 2, 3, 4, 5], ["50", "90", "99", "99.9", "99.99", "99.999"])
    axes.set_yticks(LATENCY_TICKS_MS, [str(tick) for tick in LATENCY_TICKS_MS])
    axes.set_ylim(LATENCY_RANGE_MS)
    axes.minorticks_off()
    axes.grid(alpha=0.3)
    axes.legend(loc="lower right")
    figure.savefig(arguments.output, dpi=110)


if __name__ == "__main__":
    main()
