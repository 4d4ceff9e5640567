//! A run as one page that loads nothing and runs no script. It carries its own data, so that it can
//! be [`read`] back for another estimate.

mod charts;

use anyhow::{Context, Result};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use tessellate_figures::Doing;

use crate::advice::advice;
use crate::estimate::{Machines, estimate};
use crate::run::{EventKind, HotRow, Location, Run};
use crate::summary::{describe, facts, headline};
use crate::words::{bytes, percent, time};

const DATA_BEGINS: &str = r#"<script type="application/json" id="run">"#;
const DATA_ENDS: &str = "</script>";

pub fn page(run: &Run, machines: Machines) -> String {
    let data = serde_json::to_string(run).expect("it is plain data").replace('<', "\\u003c");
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
                h1 { (headline(run)) }
                p.note { (facts(run)) }
                h2 { "Will it help?" }
                ul #advice { @for text in advice(run, machines) { li { (text) } } }
                (estimates(run, machines))
                h2 { "What the threads were doing" }
                (charts::timeline(run))
                (events(run))
                h2 { "Nodes, and traffic between them" }
                @if run.count(EventKind::Epoch) > 1 { p.note { "The table counts from the start of the last epoch." } }
                .beside { (nodes(run)) (charts::traffic(run)) }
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

fn estimates(run: &Run, machines: Machines) -> Markup {
    let rows =
        Vec::from_iter(machines.and_fewer().filter_map(|it| Some((it.count, estimate(run, it)?))));
    html! {
        @if !rows.is_empty() {
            table #estimates {
                tr { th.number { "Machines" } th.number { "Speed-up" } th.number { "Serial time" } th.number { "Held up by sharing" } th { "Main limit" } }
                @for (count, it) in rows {
                    tr { td.number { (count) } td.number { (format!("{:.1}×", it.speed_up())) } td.number { (percent(it.serial_s, it.spread_s)) } td.number { (percent(it.sharing_s(), it.spread_s)) } td { (it.limit()) } }
                }
            }
            p.note {
                "A rough estimate for " (describe(machines)) ", against one of them without Tessellate, with the same input and number of threads. For yours: "
                code { "tessellate report THIS.html --machines N --cores C --round-trip 1ms --bandwidth 100M" }
            }
        }
    }
}

fn events(run: &Run) -> Markup {
    let events = Vec::from_iter(run.events.iter().filter(|it| it.kind != EventKind::Checkpoint));
    html! {
        details #events open[events.len() <= 15] {
            summary { "When threads were spread or gathered, and why (" (events.len()) ")" }
            @if run.is_always_spread { p.note { "They were spread throughout, as --placement spread asked." } }
            table { @for event in events { tr { td.number { (time(event.at_s)) } td { (event.text) } } } }
        }
    }
}

fn nodes(run: &Run) -> Markup {
    html! {
        .scroll { table #nodes {
            tr { th { "Node" } @for title in ["Cores", "CPU time", "Page waits", "Faults", "Peak memory"] { th.number { (title) } } }
            @for (index, node) in run.nodes.iter().enumerate() {
                tr {
                    td { (index) " " span.note { (node.address) } }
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
        (hot("pages", "Hottest pages", &run.pages, pages))
        (hot("mappings", "Waits for pages, by mapping", &run.mappings, pages))
        (hot("instructions", "Waits for pages, by instruction", &run.instructions, pages))
        (hot("locks", "Hottest locks", &run.locks, locks))
        (hot("conditions", "Barriers, condition variables and joins", &run.conditions, conditions))
    }
}

fn hot(id: &str, title: &str, rows: &[HotRow], whole_s: f64) -> Markup {
    html! {
        h2 { (title) }
        @if rows.is_empty() { p.note { "No thread was seen waiting." } } @else {
            .scroll { table.hot id=(id) {
                tr {
                    @for title in ["Waited", "Share", "Of that, contended", "Mostly at"] { th.number { (title) } }
                    th { "Typical data" } th { "Typical instruction" }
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
        }
    }
}

fn location(it: &Location) -> Markup {
    html! {
        @if let Some(symbol) = &it.symbol { b { (symbol) } " " }
        code { (format!("{:#x}", it.address)) } " "
        span.note { (it.mapping) @if let Some(address) = it.in_file { (format!("+{address:#x}")) } }
    }
}
