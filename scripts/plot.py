"""Draws the plots of the documents. Where there are several runs, a whisker spans them around their median."""

import argparse
import csv
from itertools import cycle
from statistics import median

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import NullLocator, StrMethodFormatter

COLOURS = ["#1f6fb2", "#e08a1e", "#3a9457", "#8d5bb0"]
GREY = "#8a9099"
SETUPS = {
    "--nodes 4 --cores-per-node 8": "loopback",
    "--link-delay 1ms --link-rate 200M --nodes 4 --cores-per-node 8": "1 ms, 200 MB/s",
}

# Letters are drawn as outlines, so that no font is needed; the same figures give the same file.
matplotlib.rcParams.update({
    "svg.hashsalt": "tessellate",
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.axisbelow": True,
    "axes.titlelocation": "left",
    "axes.prop_cycle": matplotlib.cycler(color=COLOURS),
    "grid.color": "#e4e6ea",
    "legend.frameon": False,
})


def medians_and_whiskers(samples):
    middles = [median(runs) for runs in samples]
    below = [middle - min(runs) for middle, runs in zip(middles, samples)]
    above = [max(runs) - middle for middle, runs in zip(middles, samples)]
    return middles, [below, above]


def speed(options):
    """Bars of the speed-ups on four nodes, from what `scripts/bench --tsv` wrote.

    Each is over the last native run before it in the file. A later line replaces an earlier one.
    """
    native, speedups = {}, {setup: {} for setup in SETUPS}
    for row in csv.DictReader(options.tsv, delimiter="\t"):
        program = row["workload"]
        if program not in options.workloads:
            continue
        runs = list(map(float, row["runs"].split()))
        if row["binary"] == "native":
            native[program] = runs
        elif row["binary"] in options.binaries and row["setup"] in SETUPS:
            speedups[row["setup"]][program] = [before / run for before, run in zip(cycle(native[program]), runs)]

    figure = Figure(figsize=(6.4, 4.4), layout="constrained")
    axes = figure.subplots()
    for offset, (setup, runs) in zip((-0.2, 0.2), speedups.items()):
        places = [options.workloads.index(program) + offset for program in runs]
        middles, whiskers = medians_and_whiskers(list(runs.values()))
        bars = axes.barh(places, middles, 0.4, xerr=whiskers, label=SETUPS[setup], error_kw={"lw": 0.7})
        axes.bar_label(bars, fmt="%.1f", padding=3, fontsize=8)
    axes.axvline(1, color="black", lw=0.8, ls="--", zorder=0.9)
    axes.set_yticks(range(len(options.workloads)), options.workloads)
    axes.invert_yaxis()
    axes.set(title="Four nodes of 8 cores, on one host", xlabel="Speed-up over a native run on 8 cores", xlim=(0, 4))
    axes.legend(loc="lower right")
    save(figure, options.svg)


def lines(options):
    """Lines from a CSV file. Its first column is x, and each other is a line, named by the first row.

    A cell may be empty, or hold several runs between spaces. A line called "ideal..." or "target..." is dashed.
    """
    (x_name, *names), *rows = filter(None, csv.reader(options.csv))
    figure = Figure(figsize=(6.4, 4), layout="constrained")
    axes = figure.subplots()
    for column, name in enumerate(names, 1):
        filled = [row for row in rows if row[column].strip()]
        xs = [float(row[0]) for row in filled]
        ys, whiskers = medians_and_whiskers([list(map(float, row[column].split())) for row in filled])
        if name.lower().startswith(("ideal", "target")):
            axes.plot(xs, ys, "--", color=GREY, label=name)
        else:
            axes.errorbar(xs, ys, whiskers, marker="o", markersize=4, elinewidth=0.8, label=name)
    for name, axis, scale in ("x", axes.xaxis, axes.set_xscale), ("y", axes.yaxis, axes.set_yscale):
        if name in options.log:
            scale("log", base=2)
            axis.set_minor_locator(NullLocator())
            axis.set_major_formatter(StrMethodFormatter("{x:,g}"))
    if "y" not in options.log:
        axes.set_ylim(bottom=0)
    axes.set(title=options.title, xlabel=x_name, ylabel=options.y_label, xticks=sorted({float(row[0]) for row in rows}))
    axes.grid()
    axes.legend()
    save(figure, options.svg)


def save(figure, path):
    figure.savefig(path, metadata={"Date": None})


def parse_options():
    parser = argparse.ArgumentParser("scripts/plot", description=__doc__)
    kinds = parser.add_subparsers(required=True)

    def kind(draw, source):
        command = kinds.add_parser(draw.__name__, help=draw.__doc__.splitlines()[0], description=draw.__doc__)
        command.set_defaults(draw=draw)
        command.add_argument(source, type=argparse.FileType())
        command.add_argument("svg")
        return command.add_argument

    add = kind(lines, "csv")
    add("--title", default="")
    add("--y-label", default="")
    add("--log", choices=["x", "y", "xy"], default="", help="the axes that are logarithmic")
    add = kind(speed, "tsv")
    add("--binaries", nargs="+", required=True, help="those whose runs are drawn")
    add("--workloads", nargs="+", required=True, help="from the top down")
    return parser.parse_args()


if __name__ == "__main__":
    options = parse_options()
    options.draw(options)
