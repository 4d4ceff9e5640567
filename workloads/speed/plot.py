"""Draws a CSV file as lines. Its first column is x, and each other is a line, named by the first row.

A cell may be empty, or hold several runs between spaces: the line joins their medians, and a whisker
spans them. A line whose name begins with "ideal" or "target" is dashed.
"""

import argparse
import csv
from statistics import median

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import NullLocator, StrMethodFormatter

COLOURS = ["#1f6fb2", "#e08a1e", "#3a9457", "#8d5bb0"]
GREY = "#8a9099"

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


def draw_bars(axes, title, series):
    """`series` maps a legend's entry to the runs of each program. The first program is at the top."""
    programs = list(dict.fromkeys(program for runs in series.values() for program in runs))
    height = 0.8 / len(series)
    for index, (name, runs) in enumerate(series.items()):
        places = [programs.index(program) - 0.4 + (index + 0.5) * height for program in runs]
        middles, whiskers = medians_and_whiskers(list(runs.values()))
        bars = axes.barh(places, middles, height, xerr=whiskers, label=name, error_kw={"lw": 0.7})
        axes.bar_label(bars, fmt="%.2f", padding=3, fontsize=7)
    axes.axvline(1, color="black", lw=0.8, ls="--", zorder=0.9)
    axes.set_yticks(range(len(programs)), programs)
    axes.set_ylim(len(programs) - 0.5, -0.5)
    axes.margins(x=0.1)
    axes.set_title(title, fontsize=11)


def bars(path, panels, caption):
    """`panels` holds a title, a label for x and the series of each."""
    figure = Figure(figsize=(5.5 * len(panels), 6.4), layout="constrained")
    for axes, (title, label, series) in zip(figure.subplots(1, len(panels), squeeze=False)[0], panels):
        draw_bars(axes, title, series)
        axes.set_xlabel(label)
        axes.legend(loc="upper center", bbox_to_anchor=(0.4, -0.1), ncols=3, fontsize=8)
    figure.supxlabel(caption, fontsize=8)
    save(figure, path)


def lines(table, options):
    (x_name, *names), *rows = table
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


if __name__ == "__main__":
    parser = argparse.ArgumentParser("scripts/plot-lines", description=__doc__)
    parser.add_argument("csv", type=argparse.FileType())
    parser.add_argument("svg")
    parser.add_argument("--title", default="")
    parser.add_argument("--y-label", default="")
    parser.add_argument("--log", choices=["x", "y", "xy"], default="", help="the axes that are logarithmic")
    options = parser.parse_args()
    lines([row for row in csv.reader(options.csv) if row], options)
