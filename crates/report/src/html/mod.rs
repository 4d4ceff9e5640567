//! A run as one page that loads nothing and runs no script. It carries its own data, so that it can
//! be [`read`] back for another estimate.

mod charts;

use anyhow::{Context, Result};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use tessellate_figures::Doing;

use crate::advice::{Verdict, advice, verdict};
use crate::estimate::{Machines, estimate};
use crate::run::{EventKind, HotRow, Location, Run};
use crate::summary::{comparison, describe, headline};
use crate::words::{bytes, counted, percent, ratio, time};

const DATA_BEGINS: &str = r#"<script type="application/json" id="run">"#;
const DATA_ENDS: &str = "</script>";

pub fn page(run: &Run, machines: Machines) -> String {
    let data = serde_json::to_string(run).expect("it is plain data").replace('<', "\\u003c");
    let Verdict { answer, reason, is_gain } = verdict(run, machines);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'";
                title { (run.program) " under Tessellate" }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body {
                p.note { "Tessellate report · " (headline(run)) }
                #verdict.gain[is_gain == Some(true)].loss[is_gain == Some(false)] { h1 { (answer) } p { (reason) } }
                (figures(run))
                p { (comparison(run)) }
                ul #advice { @for text in advice(run, machines) { li { (text) } } }
                (estimates(run, machines))
                h2 { "What the threads were doing" }
                (charts::timeline(run))
                (events(run))
                h2 { "Nodes, and traffic between them" }
                @if run.count(EventKind::Epoch) > 1 { p.note { "The table counts from the last recovery or change of nodes." } }
                .beside { (nodes(run)) (charts::traffic(run)) }
                h2 { "For the program's authors" }
                p.note { "Where in the program the waits were. Times are added up over all threads, so they can exceed the length of the run." }
                (hot_tables(run))
                p.note { "Made by Tessellate " (run.version) ". It holds times, addresses and the program's symbols, and none of its data." }
                (PreEscaped([DATA_BEGINS, &data, DATA_ENDS].concat()))
            }
        }
    };
    page.into_string()
}

/// Takes a page, or only its JSON.
pub fn read(text: &str) -> Result<Run> {
    let embedded = text.split_once(DATA_BEGINS).and_then(|(_, rest)| rest.split_once(DATA_ENDS));
    let run = serde_json::from_str::<Run>(embedded.map_or(text, |(data, _)| data)).ok();
    run.filter(|run| run.slice_s > 0.0).context("it is not a report: make one with `run --report`")
}

fn figures(run: &Run) -> Markup {
    let figures = [
        (time(run.wall_s), "elapsed".into()),
        (
            format!("{:.1} of {}", ratio(run.cpu_s, run.wall_s), run.cores()),
            "cores used, on average".into(),
        ),
        (
            percent(run.spread_s, run.wall_s),
            format!("of the time on more than one of {}", counted(run.nodes.len(), "node")),
        ),
        (bytes(run.peak_guest_bytes() as f64), "of memory at most, with copies".into()),
        (bytes(run.traffic.total() as f64), "sent between nodes".into()),
    ];
    html! { .figures { @for (value, meaning) in figures { div { b { (value) } span.note { (meaning) } } } } }
}

fn estimates(run: &Run, machines: Machines) -> Markup {
    let rows =
        Vec::from_iter(machines.and_fewer().filter_map(|it| Some((it.count, estimate(run, it)?))));
    let longest_s = rows.iter().map(|(_, it)| it.spread_s.max(it.native_s)).fold(0.0, f64::max);
    let bar = |class: &str, seconds: f64| {
        html! { i class=(class) style=(format!("width: {:.1}%", 100.0 * ratio(seconds, longest_s))) {} }
    };
    html! {
        @if let Some((_, first)) = rows.first() {
            h2 { "What more machines would gain" }
            p.legend { span { i.computing {} "parallel work" } span { i.sleep {} "serial work" } span { i.page {} "held up by shared memory" } }
            .scroll { table #estimates {
                tr { @for title in ["Machines", "Speed-up", "Time"] { th.number { (title) } } th {} th.number { "Serial" } th.number { "Sharing" } th { "Main limit" } }
                tr { td.number { "1" } td.number { "1.0×" } td.number { (time(first.native_s)) } td.bar { (bar("threads", first.native_s)) } td {} td {} td.note { "without Tessellate" } }
                @for (count, it) in &rows {
                    tr {
                        td.number { (count) } td.number { b { (format!("{:.1}×", it.speed_up())) } } td.number { (time(it.spread_s)) }
                        td.bar { (bar("computing", it.parallel_s())) (bar("sleep", it.serial_s)) (bar("page", it.sharing_s())) }
                        td.number { (percent(it.serial_s, it.spread_s)) } td.number { (percent(it.sharing_s(), it.spread_s)) } td { (it.limit()) }
                    }
                }
            } }
            p.note {
                "These are estimates for " (describe(machines)) ", with the same input and number of threads. For your own machines, run "
                code { "tessellate report THIS.html --machines N --cores C --round-trip 1ms --bandwidth 100M" }
            }
        }
    }
}

fn events(run: &Run) -> Markup {
    let events = Vec::from_iter(run.events.iter().filter(|it| it.kind != EventKind::Checkpoint));
    html! {
        details #events {
            summary { "When threads were spread or gathered, and why (" (events.len()) ")" }
            @if run.is_always_spread { p.note { "They were spread throughout, as --placement spread asked." } }
            table { @for event in events { tr { td.number { (time(event.at_s)) } td { (event.text) } } } }
        }
    }
}

fn nodes(run: &Run) -> Markup {
    html! {
        .scroll { table #nodes {
            tr { th { "Node" } @for title in ["Cores", "CPU time", "Waited for memory", "Misses", "Peak memory"] { th.number { (title) } } }
            @for (index, node) in run.nodes.iter().enumerate() {
                tr {
                    td { (index) " " span.note { (node.host) } }
                    td.number { (node.cores) }
                    td.number { (time(node.cpu_s)) }
                    td.number { (time(node.total.seconds(&[Doing::Page, Doing::FoughtPage]))) }
                    td.number { (node.total.remote_faults) }
                    td.number { (bytes(node.peak_guest_bytes as f64)) }
                }
            }
        } }
    }
}

fn hot_tables(run: &Run) -> Markup {
    let totals = run.totals();
    let pages = totals.seconds(&[Doing::Page, Doing::FoughtPage]);
    let [locks, conditions] = [Doing::Lock, Doing::Threads].map(|it| totals.seconds(&[it]));
    html! {
        (hot("pages", "The memory that was waited for most", &run.pages, pages))
        (hot("mappings", "The same waits, by region of memory", &run.mappings, pages))
        (hot("instructions", "The same waits, by the code that waited", &run.instructions, pages))
        (hot("locks", "The locks that were waited for most", &run.locks, locks))
        (hot("conditions", "Where threads waited for each other: barriers, condition variables and joins", &run.conditions, conditions))
    }
}

fn hot(id: &str, title: &str, rows: &[HotRow], whole_s: f64) -> Markup {
    html! {
        @if !rows.is_empty() { details {
            summary { (title) }
            .scroll { table.hot id=(id) {
                tr {
                    @for title in ["Time waited", "Share of such waits", "Written by several nodes", "When, on average"] { th.number { (title) } }
                    th { "Data" } th { "Code" }
                }
                @for row in rows {
                    tr {
                        td.number { (time(row.waited_s)) }
                        td.number { (percent(row.waited_s.min(whole_s), whole_s)) }
                        td.number { @if row.fought_s > 0.0 { (percent(row.fought_s, row.waited_s)) } }
                        td.number { (time(row.at_s)) }
                        td { (location(&row.data)) }
                        td { (location(&row.code)) @if let Some(caller) = &row.caller { br; "called from " (location(caller)) } }
                    }
                }
            } }
        } }
    }
}

fn location(it: &Location) -> Markup {
    html! {
        span title=(format!("{:#x}", it.address)) {
            @if let Some(symbol) = &it.symbol { b { (symbol) } " " span.note { "in " (it.mapping) } } @else { (it) }
        }
    }
}

#[cfg(test)]
mod tests {
    use tessellate_figures::Totals;

    use super::*;
    use crate::Node;

    #[test]
    fn the_native_times_bar_has_its_length() {
        // No thread is busy, so it takes as long on any machines.
        let mut second = Totals::default();
        second.watched_micros = 2_000_000;
        let (nodes, timeline) = (vec![Node::default(); 2], vec![second]);
        let run = Run { nodes, timeline, cpu_s: f64::MAX, ..Run::default() };
        let table = estimates(&run, Machines::like(&run)).into_string();
        assert!(table.contains(r#"<i class="threads" style="width: 100.0%">"#), "{table}");
    }
}
