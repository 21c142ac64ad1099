#!/usr/bin/env python3
"""The plots of docs/performance.md, and the lines of docs/performance.csv that they are drawn from.

    scripts/figures.py line REPORT.json           a run's figures, from `commits` on
    scripts/figures.py slices REPORT.json STEP    the same for every STEP seconds of it, from `second` on
    scripts/figures.py draw                       needs matplotlib

A slice's latencies are those of its worst second, and its memory and disk are the most that it saw.
"""

import csv
import json
import sys
from pathlib import Path

DOCS = Path(__file__).resolve().parent.parent / "docs"


def of_role(report, role):
    return [process for process in report["processes"] if process["role"] == role]


def sizes(report, span):
    """The largest node's and gateway's memory, and the fullest disk, in MiB."""
    columns = [("node", "memory"), ("gateway", "memory"), ("node", "disk")]
    seen = lambda role, what: (mib for one in of_role(report, role) for mib in one.get(f"{what}_mib_by_second", [])[span])
    return [max(seen(role, what), default=None) for role, what in columns]


def show(values):
    text = lambda value: "" if value is None else f"{value:.0f}" if value >= 100 else f"{value:.3g}"
    print(",".join(text(value and float(value)) for value in values))


def line(report):
    spreads = {spread["what"]: spread for spread in report["latencies"]}
    view, ack = spreads["view_ms"], spreads["ack_ms"]
    cores = [sum(one["cores"] for one in of_role(report, role)) for role in ["node", "gateway", "bots"]]
    rates = report["per_second"]
    show([rates["commits"], rates["calls"], view["p50"], view["p99"], ack["p99"], *sizes(report, slice(None))]
         + [view["p999"], ack["p50"], report["totals"]["failed"], rates["frames"], *cores])


def slices(report, step):
    for start in range(0, len(report["timeline"]), step):
        span = slice(start, start + step)
        seconds = report["timeline"][span]
        mean = lambda count: sum(second[count] for second in seconds) / len(seconds)
        worst = lambda metric, stat: max(float(second[metric][stat] or 0) for second in seconds)
        show([start, mean("commits"), mean("calls"), worst("view", "p50"), worst("view", "p99"), worst("ack", "p99")]
             + sizes(report, span))


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["line", path]:
            line(json.loads(Path(path).read_text()))
        case ["slices", path, step]:
            slices(json.loads(Path(path).read_text()), int(step))
        case _:
            sys.exit(__doc__)
