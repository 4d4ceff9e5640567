//! How long a run would take on other machines.
//!
//! The model uses what a trial counts: CPU time, threads with work to do, faults and bytes. Each
//! slice of the timeline is estimated by itself, both gathered and spread, and the faster counts.
//! But more machines only help threads that were queueing for cores, so a slice in which few were
//! is never estimated to be faster than it was.

use serde::Serialize;
use tessellate_figures::{Doing, Totals};

use crate::run::{BUSY, Run};
use crate::words::ratio;

/// A fault goes to the page's home, on to its holder and back.
const ROUND_TRIPS_PER_FAULT: f64 = 1.5;
/// CPU time, for all the nodes that one fault involves.
const FAULT_CPU_S: f64 = 100e-6;
const PAGE_BYTES: f64 = 4096.0;
/// A slice in which fewer nodes than this were at work says nothing of spreading.
const SPREAD_NODES: f64 = 1.5;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Machines {
    pub count: u32,
    pub cores: u32,
    pub round_trip_s: f64,
    /// Of each.
    pub bytes_per_s: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Estimate {
    /// On one of the machines, without Tessellate.
    pub native_s: f64,
    pub spread_s: f64,
    /// The parts of that in which each of these was the limit.
    pub by_cores_s: f64,
    pub by_threads_s: f64,
    pub by_round_trips_s: f64,
    pub by_bandwidth_s: f64,
    /// Many threads had work, and were best left on one machine.
    pub gathered_s: f64,
    /// No more threads had work than one machine has cores.
    pub serial_s: f64,
}

impl Machines {
    /// The trial's own nodes, on an ordinary 10-gigabit network.
    pub fn like(run: &Run) -> Machines {
        let cores = run.nodes.first().map_or(1, |node| node.cores.max(1));
        Machines { count: 32, cores, round_trip_s: 200e-6, bytes_per_s: 1e9 }
    }

    /// These, and the powers of two on the way there.
    pub fn and_fewer(self) -> impl Iterator<Item = Machines> {
        let fewer = (1..32).map(|power| 1 << power).take_while(move |&count| count < self.count);
        fewer.chain([self.count]).map(move |count| Machines { count, ..self })
    }
}

impl Estimate {
    pub fn speed_up(&self) -> f64 {
        ratio(self.native_s, self.spread_s)
    }

    /// The part of the time in which threads are held up by each other's use of memory.
    pub fn sharing_s(&self) -> f64 {
        self.by_round_trips_s + self.by_bandwidth_s + self.gathered_s
    }

    pub fn limit(&self) -> &'static str {
        let limits = [
            (self.by_cores_s, "cores"),
            (self.by_threads_s, "too few threads can work at once"),
            (self.by_round_trips_s, "sharing: round trips"),
            (self.by_bandwidth_s, "sharing: bandwidth"),
            (self.gathered_s, "sharing keeps it on one machine"),
            (self.serial_s, "serial work"),
        ];
        limits.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are six").1
    }
}

/// `None` if the trial had one node, or its work was in a child, so that nothing was learnt about sharing.
pub fn estimate(run: &Run, machines: Machines) -> Option<Estimate> {
    let (trial_nodes, share_of_host) = (run.nodes.len() as f64, run.share_of_host());
    if run.nodes.len() < 2 || run.timeline.is_empty() || run.children.outweigh(run.cpu_s).is_some()
    {
        return None;
    }
    // The chance that a page was last used on another node.
    let elsewhere = |nodes: f64| 1.0 - 1.0 / nodes;
    let growth = elsewhere(machines.count.into()) / elsewhere(trial_nodes);
    let mut estimate = Estimate::default();
    for totals in run.timeline.iter().filter(|it| it.watched_micros > 0) {
        let span_s = totals.watched_micros as f64 / 1e6 / trial_nodes;
        Slice { run, totals, span_s, share_of_host, growth }.add_to(&mut estimate, machines);
    }
    Some(estimate)
}

struct Slice<'a> {
    run: &'a Run,
    totals: &'a Totals,
    span_s: f64,
    share_of_host: f64,
    growth: f64,
}

impl Slice<'_> {
    fn threads(&self, doings: &[Doing]) -> f64 {
        self.totals.seconds(doings) / self.span_s
    }

    /// The program's own CPU time, without what its faults took.
    fn work_s(&self) -> f64 {
        let cpu_s = self.totals.seconds(&[Doing::Computing]) * self.share_of_host;
        cpu_s - (self.totals.remote_faults as f64 * FAULT_CPU_S).min(cpu_s / 2.0)
    }

    fn native_s(&self, cores: u32) -> f64 {
        let busy = self.threads(&BUSY);
        // With no thread busy the program is reading, writing or asleep, which no machine speeds up.
        self.work_s() / busy.clamp(1.0, cores.max(1).into()) + self.span_s * (1.0 - busy).max(0.0)
    }

    /// With what the trial lost to automatic placement, which a real run would lose too.
    fn gathered_s(&self, cores: u32) -> f64 {
        let ideal_s = self.native_s(self.run.nodes[0].cores);
        let lost_s = (self.span_s * self.share_of_host - ideal_s).max(0.0);
        self.native_s(cores) + if self.run.is_always_spread { 0.0 } else { lost_s }
    }

    /// How long the threads would take with a core each, if the trial shows that.
    fn measured_s(&self) -> f64 {
        let queued = self.threads(&[Doing::Core]);
        if queued >= self.threads(&[Doing::Computing]) {
            return 0.0;
        }
        self.span_s * self.share_of_host * (1.0 - queued / self.threads(&BUSY))
    }

    fn add_to(&self, estimate: &mut Estimate, machines: Machines) {
        let Slice { totals, span_s, growth, .. } = *self;
        let (count, cores) = (f64::from(machines.count), f64::from(machines.cores));
        let work_s = self.work_s();

        // Those that queue for a lock or a fought page would not get through it any faster.
        let free = self.threads(&[Doing::Computing, Doing::Core, Doing::Page]).max(1.0);
        let faults = totals.remote_faults as f64 * growth;
        let waits_s = faults * (ROUND_TRIPS_PER_FAULT * machines.round_trip_s + FAULT_CPU_S);
        let threads_s = ((work_s + waits_s) / free).max(self.measured_s());
        let bytes = totals.pages_sent as f64 * PAGE_BYTES * growth;
        let Estimate {
            by_cores_s,
            by_threads_s,
            by_round_trips_s,
            by_bandwidth_s,
            gathered_s,
            serial_s,
            ..
        } = estimate;
        let mostly_waits = threads_s * self.threads(&BUSY) > 2.0 * work_s;
        let limits = [
            ((work_s + faults * FAULT_CPU_S) / (count * cores), by_cores_s),
            (threads_s, if mostly_waits { by_round_trips_s } else { by_threads_s }),
            (bytes / (count.min(free) * machines.bytes_per_s), by_bandwidth_s),
        ];
        let spread =
            limits.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are three");

        let is_serial = self.threads(&BUSY) <= cores;
        let gathered =
            (self.gathered_s(machines.cores), if is_serial { serial_s } else { gathered_s });
        let was_spread = totals.occupied_micros as f64 / 1e6 >= SPREAD_NODES * span_s;
        let (time_s, limit) =
            if was_spread && !is_serial && spread.0 < gathered.0 { spread } else { gathered };
        *limit += time_s;
        estimate.spread_s += time_s;
        estimate.native_s += self.native_s(machines.cores);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Node;

    const MACHINES: Machines =
        Machines { count: 8, cores: 2, round_trip_s: 1e-3, bytes_per_s: 1e8 };

    /// A second on four nodes, with so many threads in each activity.
    fn second(threads: &[(Doing, u64)], remote_faults: u64, pages_sent: u64) -> Totals {
        let mut totals = Totals::default();
        threads.iter().for_each(|&(doing, count)| totals[doing] = count * 1_000_000);
        totals.watched_micros = 4_000_000;
        totals.occupied_micros = threads.iter().map(|it| it.1).sum::<u64>().min(4) * 1_000_000;
        (totals.remote_faults, totals.pages_sent) = (remote_faults, pages_sent);
        totals
    }

    #[track_caller]
    fn check(timeline: &[Totals], speed_up: f64, limit: &str) {
        let (nodes, timeline) = (vec![Node::default(); 4], timeline.to_vec());
        let run = Run { nodes, timeline, cpu_s: f64::MAX, ..Run::default() };
        let estimate = estimate(&run, MACHINES).unwrap();
        assert!((estimate.speed_up() - speed_up).abs() < 0.05, "{}", estimate.speed_up());
        assert!(estimate.limit().contains(limit), "{estimate:?}");
    }

    #[test]
    fn each_limit_is_found() {
        let wide = [(Doing::Computing, 8), (Doing::Core, 56)];
        check(&[second(&wide, 0, 0)], 8.0, "cores");
        check(&[second(&wide[..1], 0, 0)], 4.0, "threads");
        check(&[second(&wide, 20_000, 0)], 4.43, "round trips");
        check(&[second(&wide, 0, 300_000)], 2.23, "bandwidth");
        check(&[second(&wide, 0, 0), second(&[(Doing::Computing, 1)], 0, 0)], 3.33, "serial");
    }

    #[test]
    fn waits_that_were_measured_are_not_estimated_away() {
        check(&[second(&[(Doing::Computing, 4), (Doing::Page, 12)], 0, 0)], 2.0, "sharing");
    }

    #[test]
    fn threads_that_take_turns_at_a_page_gain_nothing() {
        check(&[second(&[(Doing::Computing, 2), (Doing::FoughtPage, 62)], 500, 0)], 1.0, "one");
    }
}
