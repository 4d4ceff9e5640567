//! A run on one screen of a terminal.

use tessellate_figures::{Doing, Totals};

use crate::advice::advice;
use crate::estimate::{Machines, estimate};
use crate::run::{EventKind, HotRow, Run};
use crate::words::{bytes, counted, fit, label, percent, rate, ratio, time};

const WIDTH: usize = 100;
const TIMELINE_COLUMNS: usize = 60;
const ROWS: usize = 5;

pub fn summary(run: &Run, machines: Machines) -> String {
    let sections = [
        vec![fit(&headline(run), WIDTH), facts(run)],
        advice(run, machines).iter().flat_map(|text| bullet(text)).collect(),
        estimates(run, machines),
        timeline(run),
        placements(run),
        table("Hottest pages", &run.pages, true),
        table("Instructions that waited for pages", &run.instructions, false),
        table("Hottest locks", &run.locks, true),
    ];
    Vec::from_iter(sections.iter().filter(|it| !it.is_empty()).map(|it| it.join("\n"))).join("\n\n")
}

pub fn headline(run: &Run) -> String {
    let (nodes, cores) = (counted(run.nodes.len(), "node"), counted(run.cores() as usize, "core"));
    format!("{} on {nodes}, {cores} in all: {}, {}", run.program, time(run.wall_s), run.state)
}

pub fn facts(run: &Run) -> String {
    format!(
        "{} of CPU time, {:.0} remote faults for each second of it, {} between nodes, {}",
        time(run.cpu_s),
        ratio(run.totals().remote_faults as f64, run.cpu_s),
        bytes(run.traffic.total() as f64),
        counted(run.count(EventKind::Checkpoint), "checkpoint"),
    )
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
        Some(format!("  {:<25} {share:>4} |{bars}|", label(doing)))
    };
    titled("Threads' time, from start to end", Doing::ALL.into_iter().filter_map(row))
}

fn placements(run: &Run) -> Vec<String> {
    let kinds = [EventKind::Spread, EventKind::Gather, EventKind::Stall];
    let events = Vec::from_iter(run.events.iter().filter(|it| kinds.contains(&it.kind)));
    let shown = events.iter().take(ROWS).map(|it| format!("  {:>12}  {}", time(it.at_s), it.text));
    let rest = (events.len() > ROWS).then(|| format!("  and {} more", events.len() - ROWS));
    titled("Spreading, gathering and stalls", shown.chain(rest).map(|line| fit(&line, WIDTH)))
}

pub fn table(title: &str, rows: &[HotRow], with_data: bool) -> Vec<String> {
    let lines = rows.iter().take(ROWS).flat_map(|row| {
        let first = if with_data { row.data.to_string() } else { row.site() };
        let second = with_data.then(|| format!("{:16}at {}", "", row.site()));
        [format!("  {:>12}  {first}", time(row.waited_s))].into_iter().chain(second)
    });
    titled(title, lines.map(|line| fit(&line, WIDTH)))
}

fn estimates(run: &Run, machines: Machines) -> Vec<String> {
    let row = |machines: Machines| {
        let it = estimate(run, machines)?;
        let (count, speed_up, limit) = (machines.count, it.speed_up(), it.limit());
        let [serial, sharing] =
            [it.serial_s, it.sharing_s()].map(|part| percent(part, it.spread_s));
        Some(format!(
            "  {count:>4}: {speed_up:>5.1}x; serial {serial}, sharing {sharing}; limit: {limit}"
        ))
    };
    let title = format!("Rough speed-up on {}", describe(machines));
    titled(&title, machines.and_fewer().filter_map(row))
}

fn titled(title: &str, lines: impl Iterator<Item = String>) -> Vec<String> {
    let all = Vec::from_iter([title.to_owned()].into_iter().chain(lines));
    if all.len() > 1 { all } else { Vec::new() }
}

fn bullet(text: &str) -> Vec<String> {
    let mut lines = vec![String::from("*")];
    for word in text.split_whitespace().map(|word| fit(word, WIDTH - 2)) {
        match lines.last_mut().filter(|line| line.len() + word.len() < WIDTH) {
            Some(line) => *line += &format!(" {word}"),
            None => lines.push(format!("  {word}")),
        }
    }
    lines
}
