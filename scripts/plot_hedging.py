#!/usr/bin/env python3
"""Plot the p99 of the wait against the model calls, with matplotlib.

Usage: plot_hedging.py OUTPUT.svg SERIES...

Each SERIES file holds the output of several runs of TestPrintHedging, and its name is its label.
"""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt

CALL_TICKS = [13, 17, 22, 30, 46, 65, 104]


def read_points(path: Path) -> list[tuple[float, float]]:
    """Return the calls and the p99 of each run in the file, sorted by calls."""
    runs = [json.loads(line) for line in path.read_text().splitlines() if line.startswith("{")]
    return sorted((run["calls"], run["p99_seconds"]) for run in runs)


def plot_series(output_path: Path, series_paths: list[Path]) -> None:
    """Draw one line for each file."""
    figure, axes = plt.subplots(figsize=(7, 4), layout="constrained")
    for path in series_paths:
        axes.plot(*zip(*read_points(path)), "o-", label=path.stem)
    axes.set_xscale("log")
    axes.set_xticks(CALL_TICKS, labels=[str(tick) for tick in CALL_TICKS])
    axes.minorticks_off()
    axes.set_xlabel("model calls per claim")
    axes.set_ylabel("p99 from submission to certificate (s)")
    axes.set_ylim(0, 10)
    axes.grid(alpha=0.3)
    axes.legend(fontsize=9)
    figure.savefig(output_path, metadata={"Date": None})


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    plt.rcParams["svg.fonttype"] = "none"
    plot_series(Path(sys.argv[1]), [Path(argument) for argument in sys.argv[2:]])
