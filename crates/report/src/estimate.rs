//! How long a run would take on other machines.
//!
//! The model uses what a trial counts: CPU time, threads with work to do, faults and bytes. It uses
//! none of the trial's latencies, which say more about its host than about the program. Each slice
//! of the timeline is estimated by itself, both gathered and spread, and the faster counts.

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
    pub gathered_s: f64,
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

    pub fn limit(&self) -> &'static str {
        let limits = [
            (self.by_cores_s, "cores"),
            (self.by_threads_s, "too few threads can work at once"),
            (self.by_round_trips_s, "round trips"),
            (self.by_bandwidth_s, "bandwidth"),
            (self.gathered_s, "work that stays on one machine"),
        ];
        limits.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are five").1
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
        Slice { totals, span_s, share_of_host, growth }.add_to(&mut estimate, machines);
    }
    Some(estimate)
}

struct Slice<'a> {
    totals: &'a Totals,
    span_s: f64,
    share_of_host: f64,
    growth: f64,
}

impl Slice<'_> {
    fn threads(&self, doings: &[Doing]) -> f64 {
        self.totals.seconds(doings) / self.span_s
    }

    fn add_to(&self, estimate: &mut Estimate, machines: Machines) {
        let Slice { totals, span_s, growth, .. } = *self;
        let (count, cores) = (f64::from(machines.count), f64::from(machines.cores));
        let work_s = totals.seconds(&[Doing::Computing]) * self.share_of_host;
        let busy = self.threads(&BUSY);
        // With no thread busy the program is reading, writing or asleep, which no machine speeds up.
        let native_s = work_s / busy.clamp(1.0, cores) + span_s * (1.0 - busy).max(0.0);

        // Those that queue for a lock or a fought page would not get through it any faster.
        let free = self.threads(&[Doing::Computing, Doing::Core, Doing::Page]).max(1.0);
        let faults = totals.remote_faults as f64 * growth;
        let waits_s = faults * (ROUND_TRIPS_PER_FAULT * machines.round_trip_s + FAULT_CPU_S);
        let bytes = totals.pages_sent as f64 * PAGE_BYTES * growth;
        let Estimate {
            by_cores_s, by_threads_s, by_round_trips_s, by_bandwidth_s, gathered_s, ..
        } = estimate;
        let limits = [
            ((work_s + faults * FAULT_CPU_S) / (count * cores), by_cores_s),
            (
                (work_s + waits_s) / free,
                if waits_s > work_s { by_round_trips_s } else { by_threads_s },
            ),
            (bytes / (count.min(free) * machines.bytes_per_s), by_bandwidth_s),
        ];
        let slowest =
            limits.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are three");

        let was_spread = totals.occupied_micros as f64 / 1e6 >= SPREAD_NODES * span_s;
        let (time_s, limit) =
            if was_spread && slowest.0 < native_s { slowest } else { (native_s, gathered_s) };
        *limit += time_s;
        estimate.spread_s += time_s;
        estimate.native_s += native_s;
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
        check(&[second(&wide, 60_000, 0)], 2.13, "round trips");
        check(&[second(&wide, 0, 300_000)], 2.23, "bandwidth");
        check(&[second(&wide, 0, 0), second(&[(Doing::Computing, 1)], 0, 0)], 3.33, "one machine");
    }

    #[test]
    fn threads_that_take_turns_at_a_page_gain_nothing() {
        check(&[second(&[(Doing::Computing, 2), (Doing::FoughtPage, 62)], 500, 0)], 1.0, "one");
    }
}
