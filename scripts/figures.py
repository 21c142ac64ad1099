#!/usr/bin/env python3
"""The plots in journal/reports, and the lines of the CSV files that they are drawn from.

    scripts/figures.py line REPORT.json           a run's figures, from `commits` on
    scripts/figures.py slices REPORT.json STEP    the same for every STEP seconds of it, from `second` on
    scripts/figures.py bounds REPORT.json RUN     each expectation and its figure, as in journal/reports/bounds.csv
    scripts/figures.py classes REPORT.json RUN    each class's latency over time, for journal/reports/scale.csv
    scripts/figures.py draw                       needs matplotlib

A slice's latencies are those of its worst second, and its memory and disk are the most that it saw.
"""

import csv
import json
import sys
from pathlib import Path

REPORTS = Path(__file__).resolve().parent.parent / "journal" / "reports"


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


def bounds(report, run):
    for one in report["expectations"]:
        figures = ("" if one[name] is None else f"{round(one[name], 3):.10g}" for name in ["value", "min", "max"])
        csv.writer(sys.stdout, lineterminator="\n").writerow([run, one["what"], *figures, "met" if one["met"] else "MISSED"])


def classes(report, run):
    for course in report["classes"]:
        for stat in ["p50", "p99"]:
            values = " ".join("nan" if ms is None else f"{float(ms):.0f}" for ms in course[stat])
            print(run, course["what"], stat, course["slice_seconds"], values, sep=",")
    for fault in report["faults"]:
        print(run, "fault", fault["what"], "", f"{fault['from']:.0f}", sep=",")


def read(series):
    with open(REPORTS / "performance.csv") as file:
        return [row for row in csv.DictReader(file) if row["series"] == series]


def column(rows, name):
    return [float(row[name]) for row in rows]


def bound(axes, ms):
    axes.axhline(ms, color="crimson", linestyle="--", linewidth=1, label=f"bound of the p99, {ms} ms")


def draw_runs(figure):
    axes, rows = figure.subplots(), read("world")
    for commit in dict.fromkeys(row["commit"] for row in rows):
        runs = [(number, float(row["view_p99"])) for number, row in enumerate(rows, 1) if row["commit"] == commit]
        axes.bar_label(axes.bar(*zip(*runs), label=commit), fmt="%.0f")
    bound(axes, 100)
    axes.set(xlabel="run, in order", xticks=[], ylabel="p99 from call to view, ms", yscale="log", ylim=(30, 2000))
    axes.yaxis.set_major_formatter("{x:.0f}")
    axes.legend(loc="upper left", ncols=4, fontsize=8)


def draw_load(figure):
    axes, rows = figure.subplots(), read("load")
    rows += [row for row in read("world") if row["commit"] == rows[0]["commit"]][-3:]
    rows.sort(key=lambda row: float(row["scale"]))
    players = [scale * 2500 for scale in column(rows, "scale")]
    for name in ["view_p99", "view_p50", "ack_p99"]:
        axes.plot(players, column(rows, name), "o-", markersize=4, label=name.replace("_", " "))
    bound(axes, 100)
    axes.set(xlabel="players a server core (2,500 at scale 1)", ylabel="ms", xlim=0, ylim=0)


def draw_over_time(figure, series, panels):
    rows = read(series)
    for axes, (unit, scale, names) in zip(figure.subplots(1, len(panels)), panels):
        for name in names:
            axes.plot(column(rows, "second"), column(rows, name), label=name.replace("_mib", "").replace("_", " "))
        axes.set(xlabel="seconds", title=unit, yscale=scale, ylim=0 if scale == "linear" else None)


def of_run(run, prefix):
    """The rows of journal/reports/scale.csv whose `what` begins so, each with its values."""
    with open(REPORTS / "scale.csv") as file:
        rows = [row for row in csv.DictReader(file) if row["run"] == run and row["what"].startswith(prefix)]
    return [(row, [float(value) for value in row["values"].split()]) for row in rows]


def draw_classes(figure, run):
    panels = [("p50", "group"), ("p99", "group"), ("p99", "call")]
    for axes, (stat, kind) in zip(figure.subplots(1, 3, sharey=True), panels):
        for row, values in of_run(run, f"view_ms {kind}="):
            name, step = row["what"].split("=")[1], int(row["slice_seconds"])
            # The mobile bots stop reading for minutes on purpose.
            if row["stat"] == stat and name != "mobile":
                axes.plot([step * (index + 0.5) for index in range(len(values))], values, linewidth=1, label=name)
        for _, [second] in of_run(run, "fault"):
            axes.axvline(second, color="grey", linestyle=":", linewidth=1)
        axes.axhline(50 if stat == "p50" else 100, color="crimson", linestyle="--", linewidth=1)
        axes.set(xlabel="seconds", title=f"view {stat} by {kind}, ms", yscale="log", ylim=(10, 5000))
        axes.yaxis.set_major_formatter("{x:.0f}")
        axes.legend(loc="lower center", ncols=3, fontsize=7, columnspacing=1, handlelength=1)


def draw_machines(figure, run):
    axes, first = figure.subplots(), 0
    for row, values in of_run(run, "cpu"):
        axes.bar(range(first, first + len(values)), sorted(values), label=f"{len(values)} machines of {row['stat']}")
        first += len(values) + 3
    axes.set(ylabel="% of a machine's cores", ylim=(0, 100), xticks=[])


def draw():
    import matplotlib
    from matplotlib.figure import Figure

    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 9})
    latency = ["view_p99", "view_p50", "ack_p99"]
    size = ("MiB, of the largest", "linear", ["node_mib", "gateway_mib", "disk_mib"])
    flood = [("a second", "linear", ["calls", "commits"]), ("ms, in the worst second", "log", latency), size]
    plots = {
        "world-runs": draw_runs,
        "load": draw_load,
        "overload": lambda figure: draw_over_time(figure, "flood", flood),
        "ten-minutes": lambda figure: draw_over_time(figure, "minutes", [("ms, in the worst second", "linear", latency), size]),
        "duchy": lambda figure: draw_classes(figure, "28"),
        "duchy-cpu": lambda figure: draw_machines(figure, "28"),
        "kingdom": lambda figure: draw_classes(figure, "27"),
    }
    for name, plot in plots.items():
        figure = Figure(figsize=(9, 3), layout="constrained")
        plot(figure)
        for axes in figure.axes:
            if not axes.get_legend():
                axes.legend()
        figure.savefig(REPORTS / f"{name}.svg", metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["line", path]:
            line(json.loads(Path(path).read_text()))
        case ["slices", path, step]:
            slices(json.loads(Path(path).read_text()), int(step))
        case ["bounds", path, run]:
            bounds(json.loads(Path(path).read_text()), run)
        case ["classes", path, run]:
            classes(json.loads(Path(path).read_text()), run)
        case ["draw"]:
            draw()
        case _:
            sys.exit(__doc__)
