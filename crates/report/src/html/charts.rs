//! The page's drawings, in SVG.

use maud::{Markup, html};
use tessellate_figures::{Doing, Totals};

use crate::run::{EventKind, Run};
use crate::words::{bytes, key, label, percent, ratio, time};

const LEFT: f64 = 56.0;
const WIDTH: f64 = 1000.0;
const MOST_COLUMNS: usize = 250;
const TICKS: f64 = 8.0;

/// A stretch of the timeline, as it is drawn.
struct Column {
    at_s: f64,
    span_s: f64,
    totals: Totals,
}

impl Column {
    /// Nodes look at their threads at their own pace, so a column goes by what they did see.
    fn mean(&self, run: &Run, micros: u64) -> f64 {
        ratio(micros as f64 * run.nodes.len() as f64, self.totals.watched_micros as f64)
    }
}

fn x(run: &Run, at_s: f64) -> f64 {
    let end_s = run.timeline.len() as f64 * run.slice_s;
    (10.0 * (LEFT + WIDTH * ratio(at_s, end_s).min(1.0))).round() / 10.0
}

pub fn timeline(run: &Run) -> Markup {
    let step = run.timeline.len().div_ceil(MOST_COLUMNS).max(1);
    let columns =
        Vec::from_iter(run.timeline.chunks(step).enumerate().map(|(index, slices)| Column {
            at_s: (index * step) as f64 * run.slice_s,
            span_s: slices.len() as f64 * run.slice_s,
            totals: slices.iter().copied().sum(),
        }));
    let totals = run.totals();
    let series = |class: String, value: &dyn Fn(&Column) -> f64| {
        (class, columns.iter().map(value).collect())
    };
    let threads = Doing::ALL.map(|doing| series(key(doing), &|it| it.mean(run, it.totals[doing])));
    let nodes = series("nodes".into(), &|it| it.mean(run, it.totals.occupied_micros));
    let sent = series("sent".into(), &|it| it.totals.pages_sent as f64 * 4096e-6 / it.span_s);
    html! {
        p.legend {
            @for doing in Doing::ALL.into_iter().filter(|&it| totals[it] > 0) {
                span { i class=(key(doing)) {} (label(doing)) " " (percent(totals.seconds(&[doing]), totals.seconds(&Doing::ALL))) }
            }
        }
        svg #timeline viewBox="0 -14 1080 534" role="img" aria-label="Timeline" {
            (stack(run, &columns, "threads", (24.0, 220.0), &threads))
            (stack(run, &columns, "cores computing", (270.0, 60.0), &threads[..1]))
            (stack(run, &columns, "nodes at work", (356.0, 50.0), &[nodes]))
            (stack(run, &columns, "sent between nodes, MB/s", (432.0, 60.0), &[sent]))
            (marks(run))
            (axis(run))
        }
        p.note { "Marks along the top: ▲ spread, ▼ gathered, ● checkpoint, ■ start or recovery, ✖ stall. Point at one for its reason." }
    }
}

/// Each series is a style's class, with a value for each column.
fn stack(
    run: &Run,
    columns: &[Column],
    title: &str,
    (top, height): (f64, f64),
    series: &[(String, Vec<f64>)],
) -> Markup {
    let sum = |layers: usize, column: usize| series[..layers].iter().map(|it| it.1[column]).sum();
    let peak = (0..columns.len()).map(|column| sum(series.len(), column)).fold(1.0, f64::max);
    // The highest layer is drawn first, and those below it cover their part of it.
    let outline = |layers: usize| {
        let steps = columns.iter().enumerate().map(|(index, column)| {
            let y = top + height * (1.0 - sum(layers, index) / peak);
            format!("V{y:.1}H{}", x(run, column.at_s + column.span_s))
        });
        format!("M{LEFT},{0}{1}V{0}Z", top + height, String::from_iter(steps))
    };
    html! {
        rect.frame x=(LEFT) y=(top) width=(WIDTH) height=(height) {}
        @for (index, (class, _)) in series.iter().enumerate().rev() { path class=(class) d=(outline(index + 1)) {} }
        text x=(LEFT) y=(top - 5.0) { (title) }
        text.end x=(LEFT - 6.0) y=(top + 9.0) { (format!("{peak:.0}")) }
        text.end x=(LEFT - 6.0) y=(top + height) { "0" }
    }
}

fn marks(run: &Run) -> Markup {
    let sign = |kind| match kind {
        EventKind::Spread => "▲",
        EventKind::Gather => "▼",
        EventKind::Checkpoint => "●",
        EventKind::Epoch => "■",
        EventKind::Stall => "✖",
    };
    html! {
        @for event in &run.events {
            text.middle.mark x=(x(run, event.at_s)) y="-2" { (sign(event.kind)) title { (time(event.at_s)) ": " (event.text) } }
        }
    }
}

fn axis(run: &Run) -> Markup {
    let end_s = run.timeline.len() as f64 * run.slice_s;
    let steps = [0.1, 0.2, 0.5, 1.0, 2.0, 5.0, 10.0, 20.0, 60.0, 120.0, 300.0, 900.0, 1800.0];
    let hours = (end_s / TICKS / 3600.0).ceil() * 3600.0;
    let step = steps.into_iter().find(|step| step * TICKS >= end_s).unwrap_or(hours);
    html! {
        @for at_s in (1..=(end_s / step) as u32).map(|tick| f64::from(tick) * step) {
            line.tick x1=(x(run, at_s)) x2=(x(run, at_s)) y1="24" y2="497" {}
            text.middle x=(x(run, at_s)) y="512" { (time(at_s)) }
        }
    }
}

pub fn traffic(run: &Run) -> Markup {
    let (rows, size) = (&run.traffic.bytes, usize::from(run.traffic.group_size));
    let most = rows.iter().flatten().copied().max().unwrap_or(0) as f64;
    let (side, every) = (280.0 / rows.len().max(1) as f64, rows.len().div_ceil(8).max(1));
    let at = |index: usize| 30.0 + side * index as f64;
    html! {
        figure {
            svg #traffic viewBox="0 0 312 312" width="312" role="img" aria-label="Traffic between nodes" {
                rect.frame x="30" y="30" width="280" height="280" {}
                @for (from, row) in rows.iter().enumerate() {
                    @if from % every == 0 {
                        text.end x="25" y=(at(from) + side / 2.0 + 4.0) { (from * size) }
                        text.middle x=(at(from) + side / 2.0) y="24" { (from * size) }
                    }
                    @for (to, &count) in row.iter().enumerate().filter(|it| *it.1 > 0) {
                        rect.sent x=(at(to)) y=(at(from)) width=(side) height=(side) opacity=(format!("{:.2}", count as f64 / most)) {
                            title { "from " (from * size) " to " (to * size) ": " (bytes(count as f64)) }
                        }
                    }
                }
            }
            figcaption.note {
                "Rows send and columns receive; the strongest is " (bytes(most)) "."
                @if size > 1 { " Each stands for " (size) " nodes." }
            }
        }
    }
}
