//! The screen of `tessellate top`.

use std::collections::VecDeque;

use ratatui::layout::Constraint::{Fill, Length};
use ratatui::prelude::*;
use ratatui::widgets::{Block, Borders, Cell, Paragraph, Row, Sparkline, Table, Wrap};
use tessellate_figures::Doing;

use crate::live::{Live, PAGES};
use crate::run::{HotRow, Node};
use crate::words::{bytes, counted, fit, ratio, time};

const REMEMBERED_LOOKS: usize = 500;
/// A column's heading, and what orders the nodes by it, the greatest first.
type Order = (&'static str, fn(&Node) -> f64);
const ORDERS: [Order; 4] = [
    ("node", |_| 0.0),
    ("cores busy", |node| node.now(&[Doing::Computing])),
    ("waits for pages", |node| node.now(&PAGES)),
    ("memory", |node| node.guest_bytes as f64),
];
const HELP: &str = "\
Each row is a node. Its bar has a green part for the cores that are computing, and a yellow part for \
those that stand idle while a thread waits for memory from another node. In a healthy job every bar is green.

Threads  how many of the program's threads are on the node
Queued   threads that could run if the node had more cores
Page     threads that wait for a page of memory from another node
Lock     threads that wait for a lock
Memory   what the node holds for the program; a full bar means a full node

Tessellate keeps the threads on one node for as long as that is faster than spreading them.";

pub struct Top {
    live: Live,
    /// In hundredths of a core, the newest last.
    busy: VecDeque<u64>,
    order: usize,
    first_row: usize,
    pub shows_help: bool,
    /// An answer to the last key.
    pub notice: String,
}

impl Top {
    pub fn new(live: Live) -> Top {
        let (busy, order, first_row, shows_help, notice) = Default::default();
        let mut top = Top { live: Live::default(), busy, order, first_row, shows_help, notice };
        top.update(live);
        top
    }

    pub fn update(&mut self, live: Live) {
        self.busy.push_back((100.0 * live.now(&[Doing::Computing])) as u64);
        self.busy.drain(..self.busy.len().saturating_sub(REMEMBERED_LOOKS));
        self.live = live;
    }

    pub fn sort_differently(&mut self) {
        (self.order, self.first_row) = ((self.order + 1) % ORDERS.len(), 0);
    }

    pub fn scroll(&mut self, rows: isize) {
        self.first_row = self.first_row.saturating_add_signed(rows);
    }

    /// Every node, with neither colours nor keys.
    pub fn into_text(mut self) -> String {
        let area = Rect::new(0, 0, 100, self.live.nodes.len() as u16 + 24);
        let mut buffer = Buffer::empty(area);
        self.draw_job(area, &mut buffer, 0);
        let line = |cells: &[buffer::Cell]| String::from_iter(cells.iter().map(|it| it.symbol()));
        let lines = buffer.content.chunks(area.width.into()).map(line);
        Vec::from_iter(lines.map(|it| it.trim_end().to_owned())).join("\n").trim_end().into()
    }

    fn draw_job(&mut self, area: Rect, buffer: &mut Buffer, chart_height: u16) {
        let (head, waits) = (self.head(), self.waits());
        let head_height = head.len() as u16 + 2 * u16::from(self.live.stall.is_some());
        // The nodes come first, and the rest have what room is left.
        let room = area.height.saturating_sub(head_height);
        let nodes_height = (self.live.nodes.len() as u16 + 2).min(room);
        let chart_height = chart_height * u16::from(room - nodes_height >= 2 * chart_height);
        let left = room - nodes_height - chart_height;
        let waits_height =
            if waits.is_empty() { 0 } else { (waits.len() as u16 + 1).min(left / 2) };
        let heights = [head_height, chart_height, nodes_height, waits_height, left - waits_height];
        let areas: [Rect; 5] = Layout::vertical(heights.map(Length)).areas(area);

        Paragraph::new(head).wrap(Wrap { trim: false }).render(areas[0], buffer);
        let shown = self.busy.iter().skip(self.busy.len().saturating_sub(area.width.into()));
        let chart = Sparkline::default().data(shown).max(100 * u64::from(self.live.cores()));
        chart.green().block(section("Cores busy, second by second")).render(areas[1], buffer);
        self.draw_nodes(areas[2], buffer);
        Paragraph::new(waits).block(section("Waited for most")).render(areas[3], buffer);
        let events = self.live.events.iter().rev().map(|event| timed(event.at_s, &event.text));
        Paragraph::new(Vec::from_iter(events))
            .block(section("Latest events"))
            .render(areas[4], buffer);
    }

    fn head(&self) -> Vec<Line<'static>> {
        let live = &self.live;
        let (busy, cores) = (live.now(&[Doing::Computing]), live.cores());
        let title = Line::from(vec![
            fit(&live.program, 40).bold(),
            format!("  {} on {}", live.state, counted(live.nodes.len(), "node")).into(),
            format!(" for {}, {}", time(live.wall_s), live.last_checkpoint()).into(),
            format!(", {}", counted(live.recoveries as usize, "recovery")).into(),
        ]);
        let mut usage = Line::from(format!(
            "{busy:.0} of {cores} cores busy, {} of memory",
            bytes(live.guest_bytes() as f64)
        ));
        usage.extend(live.restraint().into_iter().flat_map(|it| [", ".into(), it.yellow()]));
        let stall = live.stall.iter().map(|why| fit(&format!("STALLED: {why}"), 400).red().bold());
        [title, usage].into_iter().chain(stall.map(Line::from)).collect()
    }

    fn waits(&self) -> Vec<Line<'static>> {
        let line = |kind: &str, row: &HotRow| {
            timed(row.waited_s, &format!("{kind} {}, at {}", row.data, row.site()))
        };
        let pages = self.live.pages.iter().map(|row| line("page", row));
        pages.chain(self.live.locks.iter().map(|row| line("lock", row))).collect()
    }

    fn draw_nodes(&mut self, area: Rect, buffer: &mut Buffer) {
        let mut nodes = Vec::from_iter(self.live.nodes.iter().enumerate());
        let key = |node: &Node| if is_silent(node) { f64::MAX } else { ORDERS[self.order].1(node) };
        nodes.sort_by(|a, b| key(b.1).total_cmp(&key(a.1)));
        let room = usize::from(area.height.saturating_sub(2));
        self.first_row = self.first_row.min(nodes.len().saturating_sub(room));
        let title = match nodes.len() {
            all if all <= room => "Nodes".into(),
            all => format!("Nodes: {} to {} of {all}", self.first_row + 1, self.first_row + room),
        };

        let host = nodes.iter().map(|it| it.1.host.len()).max().unwrap_or(0).clamp(4, 16) as u16;
        let bars = area.width.saturating_sub(host + 57);
        let (cores_bar, memory_bar) = (bars - bars / 3, bars / 3);
        let widths = [4, host, cores_bar, 7, 7, 6, 4, 4, 8, memory_bar].map(Length);
        let right = |text: &str| Cell::from(Line::from(text.to_owned()).right_aligned());
        let header = [right("Node"), "Host".into(), "Cores busy".into(), "".into()]
            .into_iter()
            .chain(["Threads", "Queued", "Page", "Lock", "Memory"].map(right));
        let row = |&(index, node): &(usize, &Node)| {
            let name = [right(&index.to_string()), fit(&node.host, host.into()).cyan().into()];
            if is_silent(node) {
                let silence = format!("silent {}", time(node.silent_s)).red().bold();
                return Row::new(name.into_iter().chain([silence.into()]));
            }
            let (busy, cores) = (node.now(&[Doing::Computing]), f64::from(node.cores));
            let waiting = |doings: &[Doing]| right(&format!("{:.0}", node.now(doings)));
            let held = ratio(node.guest_bytes as f64, node.memory_bytes as f64);
            Row::new(name.into_iter().chain([
                bar(cores_bar, busy / cores, Color::Green, node.now(&PAGES) / cores).into(),
                right(&format!("{busy:.0}/{cores}")),
                right(&node.threads.to_string()),
                waiting(&[Doing::Core]),
                waiting(&PAGES),
                waiting(&[Doing::Lock]),
                right(&bytes(node.guest_bytes as f64)),
                bar(memory_bar, held, Color::Blue, 0.0).into(),
            ]))
        };
        let table = Table::new(nodes.iter().skip(self.first_row).take(room).map(row), widths);
        Widget::render(table.header(Row::new(header).bold()).block(section(&title)), area, buffer);
    }

    fn keys(&self) -> Line<'static> {
        if !self.notice.is_empty() {
            return fit(&self.notice, usize::MAX).yellow().into();
        }
        let sort = format!("sort (by {})", ORDERS[self.order].0);
        let keys =
            [("q", "quit"), ("?", "help"), ("↑↓", "scroll"), ("c", "checkpoint"), ("s", &sort)];
        let hint = |(key, what)| [format!(" {key} ").reversed(), format!(" {what}  ").into()];
        keys.into_iter().flat_map(hint).collect()
    }
}

impl Widget for &mut Top {
    fn render(self, area: Rect, buffer: &mut Buffer) {
        let [body, keys] = Layout::vertical([Fill(1), Length(1)]).areas(area);
        match self.shows_help {
            true => Paragraph::new(HELP).wrap(Wrap { trim: false }).render(body, buffer),
            false => self.draw_job(body, buffer, 4),
        }
        self.keys().render(keys, buffer);
    }
}

fn is_silent(node: &Node) -> bool {
    node.silent_s >= Node::SILENT_S
}

fn section(title: &str) -> Block<'static> {
    Block::new()
        .borders(Borders::TOP)
        .border_style(Color::DarkGray)
        .title(format!("{title} ").reset())
}

fn timed(seconds: f64, text: &str) -> Line<'static> {
    Line::from(vec![format!("{:>11}  ", time(seconds)).dim(), fit(text, usize::MAX).into()])
}

/// The two parts are shares of the whole, and differ in shape as well as in colour.
fn bar(width: u16, full: f64, colour: Color, held_up: f64) -> Line<'static> {
    let cells = |share: f64| (share.clamp(0.0, 1.0) * f64::from(width)).round() as usize;
    let (full, both) = (cells(full), cells(full + held_up));
    Line::from(vec![
        "■".repeat(full).fg(colour),
        "□".repeat(both - full).yellow(),
        "·".repeat(usize::from(width) - both).dark_gray(),
    ])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn thousand_nodes() -> Top {
        let node = |it| Node { host: format!("n{it}"), cores: 8, ..Node::default() };
        let mut nodes = Vec::from_iter((0..1000).map(node));
        nodes[700].silent_s = 5.0;
        Top::new(Live { nodes, stall: Some("waiting for n700".into()), ..Live::default() })
    }

    fn screen(top: &mut Top, width: u16, height: u16) -> String {
        let mut buffer = Buffer::empty(Rect::new(0, 0, width, height));
        top.render(buffer.area, &mut buffer);
        buffer.content.iter().map(|cell| cell.symbol()).collect()
    }

    #[test]
    fn a_silent_node_comes_first_and_the_last_can_be_scrolled_to() {
        let mut top = thousand_nodes();
        let first = screen(&mut top, 80, 24);
        assert!(first.contains("700 n700 silent 5.0 s") && !first.contains("n999"), "{first}");
        top.scroll(5000);
        assert!(screen(&mut top, 80, 24).contains("n999"));
    }

    #[test]
    fn no_terminal_is_too_small() {
        let mut top = thousand_nodes();
        for (width, height) in [(0, 0), (1, 1), (10, 3), (61, 7), (200, 2)] {
            screen(&mut top, width, height);
        }
    }
}
