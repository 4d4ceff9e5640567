"""Rewrites docs/speed.md below its marker, and docs/speed.svg, from the results."""

import sys
from pathlib import Path
from statistics import median

import plot
from results import Results
from rows import PROGRAMS, RACES, RESULTS, ROOT, read_results
from targets import spread, summary

PAGE, PLOT = ROOT / "docs/speed.md", ROOT / "docs/speed.svg"
MARKER = "<!-- scripts/publish-speed writes all that follows. -->\n"
TITLES = {
    "gain-32": "Four nodes, against all 32 cores",
    "gain-8": "Four nodes, against 8 cores",
    "sequential": "Sequential consistency on 32 nodes, against all 32 cores",
    "machines": "Eight machines, against one",
    "one-node": "One node, against its 8 cores",
    "four-8": "Four nodes and 8 threads, against 8 threads on 8 cores",
    "four-32": "Four nodes and 32 threads, against 32 threads on 8 cores",
}


def table(header, lines):
    return "\n".join("| " + " | ".join(map(str, cells)) + " |" for cells in [header, ["---"] * len(header), *lines])


def against_baseline(series):
    old = series.baseline
    if not old:
        return "not run"
    if old.note("failure"):
        limit = old.note("failure").partition("timed out after ")[2].split()
        return f"over {limit[0]}" if limit else "failed"
    return spread(old["fast"])


def race_table(row, measured):
    links = RACES[row].links
    header = ["Program", "Genome", "Runs", "Native threads", "Native, s", "Tessellate, s", "Over native"]
    header += ["Slow link, s", "Over native"] * (len(links) - 1)
    has_baseline = any(series.baseline for series in measured.values())
    lines = []
    for program, series in measured.items():
        cells = [program, series.note("genome"), len(series["native"]), series.note("native_threads"), spread(series["native"])]
        for link in links:
            cells += [spread(series[link]), spread(series.ratios(link, "native"))]
        lines.append(cells + [against_baseline(series)] * has_baseline)
    return table(header + ["`74c9edc`, s"] * has_baseline, lines)


def some_of(programs, measured):
    return "all of them" if len(programs) == len(measured) else ", ".join(programs)


def shortfalls(row, measured):
    """How the runs fall short of what the targets ask for."""
    race = RACES[row]
    tests = {
        "Input too small to keep 8 cores busy for a minute": lambda it: median(it["native"]) * race.native_cores < 60 * 8,
        "Fewer than three runs": lambda it: len(it["native"]) < 3,
        "Only one native thread count was tried": lambda it: not race.same_threads and len(it.note("tried")) < 2,
        "Not raced against `74c9edc`": lambda it: not it.baseline,
    }
    for text, applies in tests.items():
        if programs := [program for program, series in measured.items() if applies(series)]:
            yield f"- {text}: {some_of(programs, measured)}."
    if absent := [program for program in PROGRAMS[row] if program not in measured]:
        yield f"- Not run: {', '.join(absent)}."


def mpi_table(results):
    lines = [[name, it.note("genome"), len(it["native"]), spread(it["native"])] for name, it in results["mpi"].items()]
    return table(["Program, with 32 ranks", "Genome", "Runs", "Time, s"], lines) if lines else "Not run."


def provenance(results):
    rows = {}
    for row, measured in results.rows.items():
        for series in measured.values():
            runs = len(series[next(iter(series.note("figures")))])
            length = f" of {series.note('seconds')} s" if series.note("seconds") else ""
            source = tuple(series.note(name) for name in ("date", "commit", "host"))
            rows.setdefault(source, {})[row if row in RACES else f"{row} ({runs} runs{length})"] = None
    return table(["Date", "Commit", "Host", "Rows"], [[*source, ", ".join(names)] for source, names in rows.items()])


def sections(results):
    yield "## The targets"
    yield table(["Case", "Target", "Measured", ""], summary(results))
    for it in results.failures:
        yield f"**Failed:** {it['program']} in `{it['row']}`, at `{it['commit']}` with seed {it['seed']}: {it['failure']}"
    for row, title in TITLES.items():
        yield f"## {title} (`{row}`)"
        yield race_table(row, results[row]) if results[row] else "Not run."
        if results[row]:
            yield "\n".join(shortfalls(row, results[row]))
    yield "## MPI assemblers, for context (`mpi`)"
    yield mpi_table(results)
    yield "## Where the figures come from"
    yield provenance(results)


def panel(results, row, title, label):
    names = {"fast": "Four nodes", "slow": "Four nodes, slow link"}
    order = sorted(results[row].items(), key=lambda it: -it[1].ratio("native", "fast"))
    series = {name: {program: it.ratios("native", link) for program, it in order} for link, name in names.items()}
    return title, label, series


def draw(results):
    wanted = [
        ("four-32", "Real programs, against one node's 8 cores", "Speed, if 32 native threads on 8 cores are 1"),
        ("gain-32", "Those that should gain, against all 32 cores", "Speed, if the native program on 32 cores is 1"),
    ]
    caption = "Four nodes of 8 cores on one host. Longer is faster. Medians and ranges. The panels' inputs differ: see docs/speed.md."
    if panels := [panel(results, *it) for it in wanted if results[it[0]]]:
        plot.bars(PLOT, panels, caption)


def main():
    results = Results(read_results(Path(sys.argv[1]) if sys.argv[1:] else RESULTS))
    introduction = PAGE.read_text().partition(MARKER)[0]
    PAGE.write_text(introduction + MARKER + "\n" + "\n\n".join(filter(None, sections(results))) + "\n")
    draw(results)


main()
