#!/usr/bin/env python3
"""Plot signatures per second against the number of machines. Needs matplotlib."""

import argparse
from pathlib import Path

from matplotlib import pyplot


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="an .svg or .png file")
    parser.add_argument("series", nargs="+", metavar="LABEL=MACHINES:RATE,MACHINES:RATE,...")
    arguments = parser.parse_args()

    pyplot.rcParams["svg.fonttype"] = "none"
    figure, (columns,) = pyplot.subplots(
        ncols=len(arguments.series),
        figsize=(8, 2.8),
        sharey=True,
        squeeze=False,
        layout="constrained",
    )
    for axes, argument in zip(columns, arguments.series, strict=True):
        label, _, points = argument.rpartition("=")
        pairs = [map(int, point.split(":")) for point in points.split(",")]
        machine_counts, rates = zip(*pairs, strict=True)
        axes.plot(machine_counts, rates, marker="o")
        axes.set(xlabel=label, xticks=machine_counts, xlim=(0, None))
        axes.grid(alpha=0.3)
    columns[0].set(ylabel="signatures/s", ylim=(0, None))
    figure.savefig(arguments.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
