//! Sets each phase of a run beside the same phase natively, and beside the least time that the
//! hardware would allow it.

use std::collections::BTreeMap;
use std::iter;

use serde::{Deserialize, Serialize};

use crate::hardware::Hardware;
use crate::milestones::Milestone;

const PAGE_BYTES: f64 = 4096.0;

/// What we use of `tessellate report --json`, and of `--stats`.
#[derive(Debug, Default, Deserialize)]
pub struct Timeline {
    nodes: Vec<Node>,
    slice_s: f64,
    timeline: Vec<Slice>,
    events: Vec<Event>,
    /// Of one copy of each of the latest checkpoints.
    #[serde(skip)]
    pub checkpoint_bytes: Vec<f64>,
}

#[derive(Debug, Deserialize)]
struct Node {
    cores: f64,
}

#[derive(Debug, Default, Deserialize)]
struct Slice {
    /// Thread time, in the order of [`DOINGS`].
    micros: [f64; DOINGS.len()],
    remote_faults: f64,
    pages_sent: f64,
    useful_micros: f64,
    wasted_micros: f64,
}

#[derive(Debug, Deserialize)]
struct Event {
    at_s: f64,
    kind: String,
}

/// All but the first are things to wait for.
const DOINGS: [&str; 10] = [
    "computing",
    "core",
    "page",
    "fought page",
    "lock",
    "threads",
    "call",
    "runtime",
    "checkpoint",
    "sleep",
];

#[derive(Debug, Serialize)]
pub struct PhaseFigures {
    pub phase: String,
    pub time_s: f64,
    pub native_s: f64,
    pub native_busy_cores: f64,
    /// In which the program got on; and in which it spun, or the runtime worked.
    pub busy_cores: f64,
    pub wasted_cores: f64,
    /// How many threads waited for each thing, on average.
    pub waiting: BTreeMap<&'static str, f64>,
    pub misses: f64,
    pub moved_bytes: f64,
    pub changes_of_layout: usize,
    pub floor: Floor,
}

/// The time that each resource needs by itself, in seconds.
#[derive(Debug, PartialEq, Serialize)]
pub struct Floor {
    /// The native CPU time on all the nodes' cores; or the native time, if the phase is serial.
    pub cores_s: f64,
    /// The pages that this run moved and its checkpoints' second copies, spread evenly over the
    /// links; or its misses, with every thread missing at once; or its output, over one link.
    pub links_s: f64,
    /// Both copies of the checkpoints that were committed, spread evenly; or the output, on one disk.
    pub disks_s: f64,
}

impl Timeline {
    /// One row for each phase that the run reached.
    pub fn divide(
        &self,
        run: &[Milestone],
        native: &[Milestone],
        hardware: Hardware,
    ) -> Vec<PhaseFigures> {
        let start = Milestone::default();
        let spans = |ends| iter::zip(iter::once(&start).chain(ends), ends);
        iter::zip(spans(run), spans(native))
            .map(|(run, native)| self.figures(run, native, hardware))
            .collect()
    }

    fn figures(
        &self,
        (from, to): (&Milestone, &Milestone),
        (native_from, native_to): (&Milestone, &Milestone),
        hardware: Hardware,
    ) -> PhaseFigures {
        let (time_s, native_s) = (to.at_s - from.at_s, native_to.at_s - native_from.at_s);
        let native_cpu_s = native_to.cpu_s - native_from.cpu_s;
        let sum = |figure: &dyn Fn(&Slice) -> f64| self.sum(from.at_s, to.at_s, figure);
        let average = |figure: &dyn Fn(&Slice) -> f64| sum(figure) / 1e6 / time_s;
        let threads = |doing: usize| average(&|it| it.micros[doing]);
        let is_within = |event: &&Event| (from.at_s..to.at_s).contains(&event.at_s);
        let commits = self.events.iter().rev().filter(|it| it.kind == "checkpoint");
        let saved: f64 = iter::zip(commits, self.checkpoint_bytes.iter().rev())
            .filter_map(|(event, bytes)| is_within(&event).then_some(bytes))
            .sum();
        let layouts = self.events.iter().filter(|it| it.kind == "spread" || it.kind == "gather");

        let (misses, moved_bytes) =
            (sum(&|it| it.remote_faults), sum(&|it| it.pages_sent) * PAGE_BYTES);
        let output = to.output_bytes.saturating_sub(from.output_bytes) as f64;
        let (nodes, cores) =
            (self.nodes.len() as f64, self.nodes.iter().map(|it| it.cores).sum::<f64>());
        let all_threads = (0..DOINGS.len()).map(threads).sum::<f64>().max(1.0);
        let disks = if hardware.is_one_host { 1.0 } else { nodes };
        let is_serial = native_cpu_s < 1.5 * native_s;
        PhaseFigures {
            phase: to.phase.clone(),
            time_s,
            native_s,
            native_busy_cores: native_cpu_s / native_s,
            busy_cores: average(&|it| it.useful_micros),
            wasted_cores: average(&|it| it.wasted_micros),
            waiting: (1..DOINGS.len()).map(|doing| (DOINGS[doing], threads(doing))).collect(),
            misses,
            moved_bytes,
            changes_of_layout: layouts.filter(is_within).count(),
            floor: Floor {
                cores_s: if is_serial { native_s } else { native_cpu_s / cores },
                links_s: (((moved_bytes + saved) / nodes).max(output) / hardware.link_rate)
                    .max(misses * hardware.round_trip_s / all_threads),
                disks_s: (2.0 * saved / disks).max(output) / hardware.disk_rate,
            },
        }
    }

    /// A slice that lies partly in the span counts in proportion.
    fn sum(&self, from_s: f64, to_s: f64, figure: &dyn Fn(&Slice) -> f64) -> f64 {
        let (from, to) = (from_s / self.slice_s, to_s / self.slice_s);
        let share = |index: f64| (to.min(index + 1.0) - from.max(index)).max(0.0);
        self.timeline.iter().enumerate().map(|(index, it)| share(index as f64) * figure(it)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn end(phase: &str, at_s: f64, cpu_s: f64, output_bytes: u64) -> Milestone {
        Milestone { phase: phase.into(), at_s, cpu_s, output_bytes }
    }

    #[test]
    fn each_phase_gets_its_share_of_the_timeline_and_its_own_floor() {
        let busy = || Slice {
            micros: [2e6, 0.0, 0.0, 0.0, 6e6, 0.0, 0.0, 0.0, 0.0, 0.0],
            remote_faults: 800.0,
            pages_sent: 1000.0,
            useful_micros: 2e6,
            wasted_micros: 0.0,
        };
        let timeline = Timeline {
            nodes: vec![Node { cores: 4.0 }, Node { cores: 4.0 }],
            slice_s: 1.0,
            timeline: vec![Slice::default(), busy(), busy(), busy()],
            events: vec![Event { at_s: 3.0, kind: "checkpoint".into() }],
            checkpoint_bytes: vec![10.24e6],
        };
        let hardware = Hardware {
            round_trip_s: 0.001,
            link_rate: 1.024e6,
            disk_rate: 5.12e6,
            is_one_host: false,
        };
        let run = [end("load", 1.5, 0.0, 0), end("work", 4.0, 0.0, 1000)];
        let native =
            [end("load", 1.0, 1.0, 0), end("work", 5.0, 17.0, 1000), end("end", 6.0, 18.0, 0)];
        let [load, work] = &timeline.divide(&run, &native, hardware)[..] else { panic!() };

        assert_eq!((load.misses, load.floor.cores_s, load.floor.disks_s), (400.0, 1.0, 0.0));
        assert_eq!((work.time_s, work.native_s, work.native_busy_cores), (2.5, 4.0, 4.0));
        assert_eq!((work.busy_cores, work.waiting["lock"], work.misses), (2.0, 6.0, 2000.0));
        assert_eq!(work.floor, Floor { cores_s: 2.0, links_s: 10.0, disks_s: 2.0 });
    }
}
