//! A run in a terminal: one screen with the verdict first, and another with the details.

use tessellate_figures::{Doing, Totals};

use crate::advice::{Verdict, advice, verdict};
use crate::estimate::{Machines, estimate};
use crate::run::{EventKind, HotRow, Run};
use crate::words::{bytes, counted, fit, label, percent, rate, ratio, time};

const WIDTH: usize = 80;
const TIMELINE_COLUMNS: usize = 42;
const ROWS: usize = 5;

pub fn summary(run: &Run, machines: Machines) -> String {
    let Verdict { answer, reason, .. } = verdict(run, machines);
    let facts = format!("{}. It {}. {}", headline(run), usage_line(run), comparison(run));
    paragraphs([
        [vec![answer.into()], wrap(&reason, "")].concat(),
        wrap(&facts, ""),
        estimates(run, machines),
        advice(run, machines).iter().flat_map(|text| wrap(text, "* ")).collect(),
    ])
}

pub fn details(run: &Run) -> String {
    paragraphs([
        timeline(run),
        placements(run),
        table("The memory that was waited for most", &run.pages, true),
        table("The code that waited most for memory", &run.instructions, false),
        table("The locks that were waited for most", &run.locks, true),
    ])
}

fn paragraphs<const N: usize>(all: [Vec<String>; N]) -> String {
    Vec::from_iter(all.iter().filter(|it| !it.is_empty()).map(|it| it.join("\n"))).join("\n\n")
}

pub fn headline(run: &Run) -> String {
    let nodes = counted(run.nodes.len(), "node");
    format!("{} on {nodes}: {} after {}", run.program, run.state, time(run.wall_s))
}

/// How much of what it had a run has used.
pub fn usage_line(run: &Run) -> String {
    let busy = ratio(run.cpu_s, run.wall_s);
    let spreading = match run.nodes.len() {
        ..=1 => String::new(),
        _ if run.spread_s == 0.0 => "; its threads never left the first node".into(),
        _ => format!(
            "; its threads were spread for {} of the time",
            percent(run.spread_s, run.wall_s)
        ),
    };
    format!(
        "used {busy:.1} of {} on average ({}) and at most {} of memory{spreading}",
        counted(run.cores() as usize, "core"),
        percent(busy, run.cores().into()),
        bytes(run.peak_guest_bytes() as f64),
    )
}

/// Empty if there is no estimate.
pub fn comparison(run: &Run) -> String {
    estimate(run, Machines::of(run)).map_or(String::new(), |it| {
        let native = time(it.native_s);
        match run.native_s {
            Some(_) => format!("One node without Tessellate took {native}."),
            None => format!("One node without Tessellate would have taken roughly {native}."),
        }
    })
}

pub fn describe(machines: Machines) -> String {
    format!(
        "machines of {}, {:.2} ms apart, at {}",
        counted(machines.cores as usize, "core"),
        machines.round_trip_s * 1e3,
        rate(machines.bytes_per_s)
    )
}

/// Each row is scaled to its own peak.
fn timeline(run: &Run) -> Vec<String> {
    let (totals, step) = (run.totals(), run.timeline.len().div_ceil(TIMELINE_COLUMNS).max(1));
    let all = totals.seconds(&Doing::ALL);
    let row = |doing: Doing| {
        let mean = |it: &[Totals]| it.iter().map(|it| it[doing]).sum::<u64>() / it.len() as u64;
        let columns = Vec::from_iter(run.timeline.chunks(step).map(mean));
        let peak = *columns.iter().max().filter(|&&peak| peak > 0)? as f64;
        let bar = |&it: &u64| " ▁▂▃▄▅▆▇█".chars().nth((it as f64 * 8.0 / peak).round() as usize);
        let bars = String::from_iter(columns.iter().filter_map(bar));
        let share = percent(totals.seconds(&[doing]), all);
        Some(format!("  {:<27} {share:>4} |{bars}|", label(doing)))
    };
    titled("What the threads were doing, from start to end", Doing::ALL.into_iter().filter_map(row))
}

fn placements(run: &Run) -> Vec<String> {
    let kinds = [EventKind::Spread, EventKind::Gather, EventKind::Stall];
    let events = Vec::from_iter(run.events.iter().filter(|it| kinds.contains(&it.kind)));
    let shown = events.iter().take(ROWS).map(|it| format!("  {:>12}  {}", time(it.at_s), it.text));
    let rest = (events.len() > ROWS).then(|| format!("  and {} more", events.len() - ROWS));
    titled("Spreading, gathering and stalls", shown.chain(rest).map(|line| fit(&line, usize::MAX)))
}

fn table(title: &str, rows: &[HotRow], with_data: bool) -> Vec<String> {
    let lines = rows.iter().take(ROWS).flat_map(|row| {
        let first = if with_data { row.data.to_string() } else { row.site() };
        let second = with_data.then(|| format!("{:16}at {}", "", row.site()));
        [format!("  {:>12}  {first}", time(row.waited_s))].into_iter().chain(second)
    });
    titled(title, lines.map(|line| fit(&line, 2 * WIDTH)))
}

fn estimates(run: &Run, machines: Machines) -> Vec<String> {
    let row = |machines: Machines| {
        let it = estimate(run, machines)?;
        let (count, speed_up, limit) = (machines.count, it.speed_up(), it.limit());
        let [serial, sharing] =
            [it.serial_s, it.sharing_s()].map(|part| percent(part, it.spread_s));
        Some(format!("  {count:>8}  {speed_up:>7.1}x  {serial:>6}  {sharing:>7}  {limit}"))
    };
    let title = format!(
        "Estimates for {}:\n  Machines  Speed-up  Serial  Sharing  Main limit",
        describe(machines)
    );
    titled(&title, machines.and_fewer().filter_map(row))
}

fn titled(title: &str, lines: impl Iterator<Item = String>) -> Vec<String> {
    let all = Vec::from_iter([title.to_owned()].into_iter().chain(lines));
    if all.len() > 1 { all } else { Vec::new() }
}

/// The first line begins with `mark`, and the rest are indented as far.
pub fn wrap(text: &str, mark: &str) -> Vec<String> {
    let mut lines = Vec::<String>::new();
    for word in text.split_whitespace().map(|word| fit(word, WIDTH - mark.len())) {
        let lead = if lines.is_empty() { mark } else { "" };
        match lines.last_mut().filter(|line| line.len() + word.len() < WIDTH) {
            Some(line) => *line += &format!(" {word}"),
            None => lines.push(format!("{lead:0$}{word}", mark.len())),
        }
    }
    lines
}
