#!/usr/bin/env python3
"""Plot the output of `quorate sim frontier --json` with matplotlib.

Usage: plot_frontier.py REPORTS.jsonl OUTPUT.svg
"""

import json
import sys
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

CASE_TITLES = {
    "hard-healthy": "Hard claims",
    "hard-drift": "Hard claims; one family drifts",
    "hard-collude": "Hard claims; 4 colluders",
    "healthy": "Independent errors",
    "drift": "Independent errors; one family drifts",
    "collude-drift-pairs": "Independent errors; drift; 4 colluders in pairs",
}
# Label, marker and color of each rule.
RULE_STYLES = {
    "majority": ("majority of 7", "v", "#d55e00"),
    "plain t": ("plain 9", "s", "#e69f00"),
    "plain t+1": ("plain 10", "D", "#009e73"),
    "any dissent t+1": ("9, or 10 on any dissent of two families", "^", "#777777"),
    "quorate": ("Quorate", "*", "#0072b2"),
}


def plot_case(axes: Axes, report: dict[str, Any]) -> None:
    """Draw one point for each rule of RULE_STYLES in report."""
    claim_count = report["claim_count"]
    rules = {rule["rule"]: rule for rule in report["rules"]}
    for name, (label, marker, color) in RULE_STYLES.items():
        axes.scatter(
            100 * rules[name]["settled"] / claim_count,
            1e6 * rules[name]["mismatches"] / claim_count,
            label=label,
            marker=marker,
            color=color,
            s=190 if name == "quorate" else 50,
            clip_on=False,
            zorder=2,
        )
    axes.set_title(CASE_TITLES[report["case"]], fontsize=10)
    axes.set_yscale("symlog", linthresh=1, linscale=0.5)
    axes.set_ylim(0, 300_000)
    axes.margins(x=0.08)
    axes.locator_params(axis="x", nbins=5)
    axes.grid(alpha=0.25)


def main(input_path: str, output_path: str) -> None:
    """Plot the cases of CASE_TITLES from input_path into output_path."""
    reports = {report["case"]: report for report in map(json.loads, Path(input_path).read_text().splitlines())}
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "frontier"})
    figure, grid = plt.subplots(2, 3, figsize=(11, 6.5), sharey=True, layout="constrained")
    for axes, case in zip(grid.flat, CASE_TITLES):
        plot_case(axes, reports[case])
    figure.supxlabel("settled without a person, % of claims (right is better)", fontsize=10)
    figure.supylabel("wrong totals per million claims (lower is better)", fontsize=10)
    figure.legend(*grid.flat[0].get_legend_handles_labels(), loc="lower center", bbox_to_anchor=(0.5, 1), ncols=len(RULE_STYLES), frameon=False)
    figure.savefig(output_path, bbox_inches="tight", metadata={"Date": None})


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(sys.argv[1], sys.argv[2])
