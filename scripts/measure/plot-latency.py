#!/usr/bin/env python3
"""Plot the latency of each second from reports of `frostproof-lab run --json`. Needs matplotlib."""

import argparse
import json
import math
from pathlib import Path

from matplotlib import pyplot

PERCENTILES = {"p50_ms": "p50", "p99_ms": "p99", "max_ms": "maximum"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="an .svg or .png file")
    parser.add_argument("reports", nargs="+", metavar="TITLE=FILE")
    arguments = parser.parse_args()

    pyplot.rcParams["svg.fonttype"] = "none"
    row_count = len(arguments.reports)
    figure, rows = pyplot.subplots(
        row_count, figsize=(8, 2.4 * row_count), sharex=True, squeeze=False, layout="constrained"
    )
    for (axes,), argument in zip(rows, arguments.reports, strict=True):
        title, _, path = argument.rpartition("=")
        seconds = json.loads(Path(path).read_text())["load"]["latency_by_second"]
        for key, label in PERCENTILES.items():
            # A null is an infinite latency, which leaves a gap in the line.
            axes.plot([second[key] or math.nan for second in seconds], label=label, linewidth=1.2)
        axes.set(title=title, ylabel="latency (ms)", ylim=(0, None))
        axes.grid(alpha=0.3)
    figure.legend(handles=rows[0][0].lines, ncols=len(PERCENTILES), loc="outside upper center")
    rows[-1][0].set_xlabel("second in which the request was sent")
    figure.savefig(arguments.output, metadata={"Date": None})


if __name__ == "__main__":
    main()
