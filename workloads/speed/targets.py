"""Holds the figures against the targets. Each line is a case, a target, a figure and a verdict."""

from statistics import geometric_mean, median

from rows import PROGRAMS

LINK = {"fast": "", "slow": ", slow link"}
NOT_RUN = "", "not run"


def spread(values, form="{:.2f}"):
    """The median, and the range in brackets."""
    middle, least, most = (form.format(pick(values)) for pick in (median, min, max))
    return middle if len(values) == 1 else f"{middle} ({least}–{most})"


def verdict(is_met):
    return "met" if is_met else "**missed**"


def at_least(values, target, form):
    return (spread(values, form), verdict(median(values) >= target)) if values else NOT_RUN


def at_most(values, target, form):
    return (spread(values, form), verdict(median(values) <= target)) if values else NOT_RUN


def figure(results, row, program, above, below=None):
    series = results[row].get(program)
    return series and (series.ratios(above, below) if below else series[above])


def all_real(results, row, link, mean_allowed=float("inf")):
    ratios = {program: series.ratio(link, "native") for program, series in results[row].items()}
    if not ratios:
        return NOT_RUN
    mean, worst = geometric_mean(ratios.values()), max(ratios, key=ratios.get)
    over = sum(ratio > 1.15 for ratio in ratios.values())
    text = f"mean {mean:.2f}x; worst {ratios[worst]:.2f}x ({worst}); {over} of {len(ratios)} over 1.15x"
    if len(ratios) < len(PROGRAMS[row]):
        text += f"; {len(PROGRAMS[row]) - len(ratios)} not run"
    is_open = not over and len(ratios) < len(PROGRAMS[row])
    return text, "incomplete" if is_open else verdict(not over and mean <= mean_allowed)


def costs(results):
    target = "geometric mean 1.05x the native time, none over 1.15x"
    yield "The real programs, one node", target, *all_real(results, "one-node", "fast", 1.05)
    for threads in 8, 32:
        for link, suffix in LINK.items():
            case = f"The real programs, four nodes, {threads} threads{suffix}"
            yield case, "none over 1.15x the time on 8 cores", *all_real(results, f"four-{threads}", link)


def gains(results):
    def speed(row, program, link="fast"):
        return figure(results, row, program, "native", link)

    for program in PROGRAMS["gain-32"]:
        for link, share in zip(LINK, (0.9, 0.75) if program == "standin-larkspur" else (0.8, 0.6)):
            found = at_least(speed("gain-32", program, link), share, "{:.0%}")
            yield f"{program}, four nodes{LINK[link]}", f"{share:.0%} of the speed on 32 cores", *found
    for program in PROGRAMS["gain-8"]:
        yield f"{program}, four nodes", "1.5x the speed on 8 cores", *at_least(speed("gain-8", program), 1.5, "{:.2f}x")
    found = at_least(speed("sequential", "standin-larkspur"), 0.75, "{:.0%}")
    yield "standin-larkspur, `--consistency sequential`, 32 nodes of one core", "75% of the speed on 32 cores", *found
    for program, times in zip(PROGRAMS["machines"], (6, 4, 4)):
        found = at_least(speed("machines", program), times, "{:.2f}x")
        yield f"{program}, eight machines", f"{times}x the speed on one", *found


def hot_pages(results):
    for link, suffix in LINK.items():
        case, mutex = f"One mutex{suffix}", lambda *names: figure(results, "hot-page", "mutex", *names)
        yield case, "half the operations of 8 cores", *at_least(mutex(link, f"{link}_native"), 0.5, "{:.2f}x")
        yield case, "under 1,000 transfers a second", *at_most(mutex(f"{link}_transfers"), 999, "{:,.0f}")
        waits = mutex(f"{link}_wait")
        yield case, "no wait over 1 s", *at_most(waits and [max(waits)], 1, "longest {:.2f} s")
    counters = figure(results, "hot-page", "counters", "fast", "fast_native")
    yield "Counters in one page", "2.5x the speed on 8 cores", *at_least(counters, 2.5, "{:.2f}x")


def paths(results):
    def path(*names):
        return figure(results, "paths", "paths", *names)

    for access in "load", "store":
        case = f"Remote fault on a {access}"
        text, outcome = at_most(path(access), 1.5, "{:.2f}x")
        if text:
            text += f": {median(path(f'{access}_us')):.0f} us, {median(path(f'{access}_polling')):.1f}x the polling floor"
        yield case, "median 1.5x the floor", text, outcome
        for load, threads in ("busy", "a thread"), ("crowded", "four threads"):
            found = at_most(path(f"{access}_{load}"), 5, "{:.1f}x")
            yield f"{case}, with checkpoints and {threads} for each core", "99th percentile 5x the floor", *found
    yield "Reading another node's memory in order", "70% of encrypted TCP", *at_least(path("scan", "tcp"), 0.7, "{:.0%}")
    text, outcome = at_most(path("move", "move_allowed"), 1, "{:.2f}x")
    yield "Migration", "two round trips and 200 us", text and f"{text} the allowance: {median(path('move')):.0f} us", outcome


def summary(results):
    return [*costs(results), *gains(results), *hot_pages(results), *paths(results)]
