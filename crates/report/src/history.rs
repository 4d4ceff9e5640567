//! All that the nodes have reported, in a size that does not grow with the job's length.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use tessellate_figures::{Figures, Hot, LongWait, SLICE, Totals, group_size, keep_worst, slice_at};
use tessellate_types::{JobTime, NodeId, Usage};
use tessellate_wire::HEARTBEAT;

use crate::{Event, EventKind, Node, Run, Traffic, counted};

/// A longer timeline has its slices joined in pairs.
const MOST_SLICES: usize = 1024;
const MOST_EVENTS: usize = 2000;
/// Of each subject.
const MOST_SPOTS: usize = 1024;
/// What is older than this is no longer news.
const FRESH: Duration = HEARTBEAT.saturating_mul(2);

pub struct History {
    started: Instant,
    clock_at_start: Option<JobTime>,
    timeline: Vec<Totals>,
    /// How many of the nodes' slices make one of ours.
    joined: u64,
    events: VecDeque<Event>,
    /// How many events there have been, kept or not.
    pub event_count: usize,
    /// For how long threads were spread, not counting the stretch that goes on since `width_at_s`.
    spread_s: f64,
    width_at_s: f64,
    hot: Hot,
    lately: Lately,
    earlier_cpu_s: f64,
    /// By id.
    pub files: Vec<PathBuf>,
    /// The rest is of the present epoch. With each node is when it was last heard.
    nodes: Vec<(Node, Instant)>,
    traffic: BTreeMap<(u16, u16), u64>,
    waits: VecDeque<(Instant, LongWait)>,
    /// How many nodes the threads are on.
    pub width: u16,
}

/// What has been hot in the present period, and in the one before.
struct Lately {
    began: Instant,
    present: Hot,
    before: Hot,
}

pub fn seconds(slices: u64) -> f64 {
    slices as f64 * SLICE.as_secs_f64()
}

impl History {
    pub fn new(started: Instant) -> History {
        History {
            started,
            clock_at_start: None,
            timeline: Vec::new(),
            joined: 1,
            events: VecDeque::new(),
            event_count: 0,
            spread_s: 0.0,
            width_at_s: 0.0,
            hot: Hot::default(),
            lately: Lately { began: started, present: Hot::default(), before: Hot::default() },
            earlier_cpu_s: 0.0,
            files: Vec::new(),
            nodes: Vec::new(),
            traffic: BTreeMap::new(),
            waits: VecDeque::new(),
            width: 1,
        }
    }

    pub fn begin_epoch(&mut self, now: JobTime, nodes: Vec<Node>, width: u16) {
        let since = self.started.elapsed().as_nanos() as u64;
        self.clock_at_start.get_or_insert(JobTime(now.0.saturating_sub(since)));
        self.earlier_cpu_s = self.cpu_s();
        // Numbers mean other nodes now.
        if !self.nodes.iter().map(|it| &it.0.address).eq(nodes.iter().map(|it| &it.address)) {
            self.traffic.clear();
        }
        self.nodes = nodes.into_iter().map(|node| (node, Instant::now())).collect();
        self.waits.clear();
        self.set_width(width, self.wall_s());
    }

    fn set_width(&mut self, width: u16, at_s: f64) {
        self.spread_s = self.spread_until(at_s);
        (self.width, self.width_at_s) = (width, at_s);
    }

    fn spread_until(&self, at_s: f64) -> f64 {
        self.spread_s + if self.width > 1 { (at_s - self.width_at_s).max(0.0) } else { 0.0 }
    }

    /// Each node's cores, and its figures since the epoch began.
    pub fn totals(&self) -> impl Iterator<Item = (u32, Totals)> {
        self.nodes.iter().map(|(node, _)| (node.cores, node.total))
    }

    pub fn hear(&mut self, node: NodeId, usage: Usage) {
        if let Some((node, heard)) = self.nodes.get_mut(node.index()) {
            (node.cpu_s, *heard) = (usage.cpu.as_secs_f64(), Instant::now());
            (node.guest_bytes, node.peak_guest_bytes) =
                (usage.resident_bytes, usage.peak_resident_bytes);
        }
    }

    pub fn add(&mut self, figures: Figures) {
        let (Some(start), now) = (self.clock_at_start, Instant::now()) else { return };
        for (slice, totals) in figures.slices {
            *self.slice(slice.saturating_sub(slice_at(start))) += totals;
        }
        for (node, totals) in figures.nodes {
            if let Some((node, _)) = self.nodes.get_mut(node.index()) {
                node.total += totals;
                node.recent = totals;
            }
        }
        figures
            .traffic
            .into_iter()
            .for_each(|(way, it)| *self.traffic.entry(way).or_default() += it);
        for layout in figures.layouts {
            let at_s = layout.at.since(start).as_secs_f64();
            let (kind, verb) = match layout.nodes.cmp(&self.width) {
                Ordering::Greater => (EventKind::Spread, "spread"),
                Ordering::Equal => (EventKind::Spread, "still"),
                Ordering::Less => (EventKind::Gather, "gathered"),
            };
            self.set_width(layout.nodes, at_s);
            let nodes = counted(layout.nodes.into(), "node");
            self.keep(Event { at_s, kind, text: format!("{verb} on {nodes}: {}", layout.reason) });
        }
        self.waits.retain(|(heard, _)| now - *heard < FRESH);
        self.waits.extend(figures.waits.into_iter().map(|wait| (now, wait)));
        let Lately { began, present, before } = &mut self.lately;
        if now - *began >= FRESH {
            (*began, *before) = (now, mem::take(present));
        }
        present.merge(figures.hot.clone(), MOST_SPOTS);
        self.hot.merge(figures.hot, MOST_SPOTS);
    }

    fn slice(&mut self, slice: u64) -> &mut Totals {
        while (slice / self.joined) as usize >= MOST_SLICES {
            self.timeline = self.timeline.chunks(2).map(|it| it.iter().copied().sum()).collect();
            self.joined *= 2;
        }
        let index = (slice / self.joined) as usize;
        self.timeline.resize(self.timeline.len().max(index + 1), Totals::default());
        &mut self.timeline[index]
    }

    pub fn note(&mut self, kind: EventKind, text: String) {
        self.keep(Event { at_s: self.wall_s(), kind, text });
    }

    fn keep(&mut self, event: Event) {
        if self.events.len() == MOST_EVENTS {
            self.events.pop_front();
        }
        self.event_count += 1;
        self.events.push_back(event);
    }

    /// Those that came after the first `count`.
    pub fn events_after(&self, count: usize) -> Vec<Event> {
        let old = self.events.len().saturating_sub(self.event_count - count);
        self.events.iter().skip(old).cloned().collect()
    }

    /// Seconds since the last such event.
    pub fn since(&self, kind: EventKind) -> Option<f64> {
        self.events.iter().rfind(|it| it.kind == kind).map(|it| self.wall_s() - it.at_s)
    }

    pub fn wall_s(&self) -> f64 {
        self.started.elapsed().as_secs_f64()
    }

    pub fn cpu_s(&self) -> f64 {
        self.earlier_cpu_s + self.nodes.iter().map(|it| it.0.cpu_s).sum::<f64>()
    }

    pub fn files_and_first_slice(&self) -> (Vec<PathBuf>, u64) {
        (self.files.clone(), self.clock_at_start.map_or(0, slice_at))
    }

    pub fn nodes(&self) -> Vec<Node> {
        let node = |(node, heard): &(Node, Instant)| Node {
            silent_s: heard.elapsed().as_secs_f64(),
            ..node.clone()
        };
        self.nodes.iter().map(node).collect()
    }

    /// The worst first.
    pub fn waits(&self) -> Vec<LongWait> {
        let fresh = self.waits.iter().filter(|(heard, _)| heard.elapsed() < FRESH);
        let mut waits = fresh.map(|(_, wait)| wait.clone()).collect();
        keep_worst(&mut waits);
        waits
    }

    pub fn recently_hot(&self) -> Hot {
        let mut hot = self.lately.present.clone();
        hot.merge(self.lately.before.clone(), MOST_SPOTS);
        hot
    }

    /// As much of it as needs no names.
    pub fn run(&self) -> (Run, Hot) {
        let group_size = group_size(self.nodes.len() as u16);
        let groups = 0..(self.nodes.len() as u16).div_ceil(group_size);
        let sent = |from, to| self.traffic.get(&(from, to)).copied().unwrap_or(0);
        let bytes = groups.clone().map(|from| groups.clone().map(|to| sent(from, to)).collect());
        let mut events = Vec::from(self.events.clone());
        events.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        let run = Run {
            wall_s: self.wall_s(),
            cpu_s: self.cpu_s(),
            spread_s: self.spread_until(self.wall_s()),
            slice_s: seconds(self.joined),
            timeline: self.timeline.clone(),
            events,
            traffic: Traffic { group_size, bytes: bytes.collect() },
            ..Run::default()
        };
        (run, self.hot.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_job_keeps_all_its_time_in_a_bounded_history() {
        let mut history = History::new(Instant::now());
        history.begin_epoch(JobTime(0), Vec::new(), 1);
        let mut totals = Totals::default();
        totals.remote_faults = 1;
        for slice in 0..100_000 {
            history.add(Figures { slices: [(slice, totals)].into(), ..Figures::default() });
            history.note(EventKind::Checkpoint, slice.to_string());
        }
        let (run, _) = history.run();
        assert_eq!(
            (run.totals().remote_faults, run.timeline.len(), run.slice_s),
            (100_000, 782, 12.8)
        );
        assert_eq!(run.events.len(), MOST_EVENTS);
        assert_eq!(history.events_after(99_999)[0].text, "99999");
    }
}
