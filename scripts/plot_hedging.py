#!/usr/bin/env python3
"""Plot the table that TestPrintHedgingFrontier prints, with matplotlib.

Usage: plot_hedging.py TABLE.tsv OUTPUT.svg
"""

import csv
import sys
from pathlib import Path

import matplotlib.pyplot as plt

# Label, format and color of each series.
SERIES_STYLES = {
    "by time only": ("up to three hedges for every slow call, at varied delays", ".--", "#777777"),
    "by tally": ("hedges for claims that are behind, at varied delays", ".-", "#56b4e9"),
    "hedging: off": ("hedging: off", "s", "#d55e00"),
    "hedging: balanced": ("hedging: balanced (default)", "o", "#0072b2"),
    "stop_at_decision: true": ("balanced with stop_at_decision", "D", "#009e73"),
    "hedging: fast": ("hedging: fast", "^", "#cc79a7"),
}


def plot_table(table_path: Path, output_path: Path) -> None:
    """Draw the rows for a healthy committee with the default models."""
    lines = [line for line in table_path.read_text().splitlines() if "\t" in line]
    rows = [row for row in csv.DictReader(lines, delimiter="\t") if (row["models"], row["dead"]) == ("default", "0")]
    figure, axes = plt.subplots(figsize=(7, 4), layout="constrained")
    for series, (label, line_format, color) in SERIES_STYLES.items():
        points = [row for row in rows if row["series"] == series]
        costs = [float(row["model_seconds"]) for row in points]
        waits = [float(row["p99_seconds"]) for row in points]
        axes.plot(costs, waits, line_format, color=color, label=label)
    axes.set_xlabel("model-seconds per claim")
    axes.set_ylabel("p99 of the wait for the models (s)")
    axes.set_ylim(0, 8)
    axes.grid(alpha=0.3)
    axes.legend(fontsize=9)
    figure.savefig(output_path, metadata={"Date": None})


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    plt.rcParams["svg.fonttype"] = "none"
    plot_table(Path(sys.argv[1]), Path(sys.argv[2]))
