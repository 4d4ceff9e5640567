//! How long a run would take on other machines.
//!
//! Each slice of the trial's timeline is estimated by itself. Its *work* is the CPU time in which the
//! program got on, and that alone gives the native time. The time on other machines starts from what
//! the slice really took: more cores shorten only the queueing for cores, and a longer round trip
//! lengthens every miss. Where spreading would then lose, the slice counts as gathered.

use serde::Serialize;
use tessellate_figures::{Doing, Totals};

use crate::run::{BUSY, Run};
use crate::words::ratio;

/// A fault goes to the page's home, on to its holder and back.
const ROUND_TRIPS_PER_FAULT: f64 = 1.5;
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
    /// The rest are its parts. These two are spread work, by what there was too little of.
    pub by_cores_s: f64,
    pub by_threads_s: f64,
    /// These two are what sharing adds to that.
    pub by_round_trips_s: f64,
    pub by_bandwidth_s: f64,
    /// Many threads had work and were best left on one machine, or an attempt to spread them lost.
    pub gathered_s: f64,
    /// No more threads had work than one machine has cores.
    pub serial_s: f64,
}

impl Machines {
    /// The trial's own nodes, on an ordinary 10-gigabit network unless theirs was slower.
    pub fn like(run: &Run) -> Machines {
        let cores = run.nodes.first().map_or(1, |node| node.cores.max(1));
        let round_trip_s = run.round_trip_s.unwrap_or(0.0).max(200e-6);
        Machines { count: 32, cores, round_trip_s, bytes_per_s: 1e9 }
    }

    /// Those that the trial had.
    pub fn of(run: &Run) -> Machines {
        let (count, round_trip_s) = (run.nodes.len() as u32, run.round_trip_s.unwrap_or(0.0));
        Machines { count, round_trip_s, bytes_per_s: f64::INFINITY, ..Machines::like(run) }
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

    pub fn parallel_s(&self) -> f64 {
        self.by_cores_s + self.by_threads_s
    }

    pub fn limit(&self) -> &'static str {
        let largest = |parts: &[(f64, &'static str)]| {
            parts.iter().max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are some").1
        };
        let parallel =
            [(self.by_cores_s, "the number of cores"), (self.by_threads_s, "too few threads")];
        let sharing = [
            (self.by_round_trips_s, "waits for shared memory"),
            (self.by_bandwidth_s, "the network's bandwidth"),
            (self.gathered_s, "sharing that keeps it on one machine"),
        ];
        largest(&[
            (self.parallel_s(), largest(&parallel)),
            (self.sharing_s(), largest(&sharing)),
            (self.serial_s, "serial work"),
        ])
    }
}

/// `None` if the trial had one node, or its work was in a child, so that nothing was learnt about sharing.
pub fn estimate(run: &Run, machines: Machines) -> Option<Estimate> {
    if run.nodes.len() < 2 || run.timeline.is_empty() || run.children.outweigh(run.cpu_s).is_some()
    {
        return None;
    }
    let (trial, share_of_host) = (Machines::of(run), run.share_of_host());
    let hub_share = run.traffic.hub_share();
    let slices = |correction| {
        run.timeline.iter().filter(|it| it.watched_micros > 0).map(move |totals| {
            let span_s = totals.watched_micros as f64 / 1e6 / f64::from(trial.count);
            Slice { run, trial, totals, span_s, share_of_host, hub_share, correction }
        })
    };
    let guessed_s = slices(1.0).map(|it| it.ideal_s(trial.cores)).sum();
    let mut estimate = Estimate::default();
    for slice in slices(run.native_s.map_or(1.0, |timed_s| ratio(timed_s, guessed_s))) {
        slice.add_to(&mut estimate, machines);
    }
    Some(estimate)
}

struct Slice<'a> {
    run: &'a Run,
    trial: Machines,
    totals: &'a Totals,
    span_s: f64,
    share_of_host: f64,
    hub_share: f64,
    /// A timed native run over what the trial suggests. Cores slow each other down, and more threads
    /// may do more work, but neither shows in the trial.
    correction: f64,
}

impl Slice<'_> {
    fn threads(&self, doings: &[Doing]) -> f64 {
        self.totals.seconds(doings) / self.span_s
    }

    /// What it would have taken on a host that had nothing else to do.
    fn took_s(&self) -> f64 {
        let busy = self.threads(&BUSY).min(1.0);
        self.span_s * (1.0 - busy * (1.0 - self.share_of_host))
    }

    fn cpu_s(&self) -> f64 {
        (self.totals.useful_micros + self.totals.wasted_micros) as f64 / 1e6
    }

    /// Threads that miss nothing spend their time as they would natively, even if they spin.
    fn work_s(&self) -> f64 {
        let is_native = self.totals.seconds(&[Doing::Page, Doing::FoughtPage]) == 0.0;
        if is_native { self.cpu_s() } else { self.totals.useful_micros as f64 / 1e6 }
    }

    /// With nothing lost to sharing.
    fn ideal_s(&self, cores: u32) -> f64 {
        let busy = self.threads(&BUSY);
        // With no thread busy the program is reading, writing or asleep, which no machine speeds up.
        let idle_s = self.span_s * (1.0 - busy).max(0.0);
        self.correction * (self.work_s() / busy.clamp(1.0, cores.max(1).into()) + idle_s)
    }

    /// How many more misses there would be, by the chance that a page was last used elsewhere.
    fn growth(&self, machines: Machines) -> f64 {
        let elsewhere = |nodes: u32| 1.0 - 1.0 / f64::from(nodes);
        elsewhere(machines.count) / elsewhere(self.trial.count)
    }

    /// What the misses would wait for the network, beyond what they did. Summed over threads.
    fn added_waits_s(&self, machines: Machines) -> f64 {
        let longer_s = self.run.round_trip_s.map_or(0.0, |had| machines.round_trip_s - had);
        let faults = self.totals.remote_faults as f64 * self.growth(machines);
        faults * ROUND_TRIPS_PER_FAULT * longer_s.max(0.0)
    }

    /// The least that the cores and the threads allow.
    fn bound_s(&self, machines: Machines) -> f64 {
        let cpu_s = self.work_s() + (self.cpu_s() - self.work_s()) * self.growth(machines);
        let (busy, queued) = (self.threads(&BUSY).max(1.0), self.threads(&[Doing::Core]));
        let added_s = self.added_waits_s(machines);
        let threads_s = if queued < self.threads(&[Doing::Computing]) {
            self.took_s() * (1.0 - queued / busy) + added_s / busy
        } else {
            // The trial's waits were mostly for a core to answer on, and say nothing. But threads
            // that queue for a lock or a contended page would not get through it any faster.
            (cpu_s + added_s) / self.threads(&[Doing::Computing, Doing::Core, Doing::Page]).max(1.0)
        };
        threads_s.max(cpu_s / f64::from(machines.count * machines.cores))
    }

    fn spread_s(&self, machines: Machines) -> f64 {
        let cores = |it: Machines| f64::from(it.count * it.cores);
        let unexplained_s = (self.took_s() - self.bound_s(self.trial)).max(0.0);
        self.bound_s(machines) + unexplained_s * (cores(self.trial) / cores(machines)).min(1.0)
    }

    /// By the busiest link.
    fn sending_s(&self, machines: Machines) -> f64 {
        let bytes = self.totals.pages_sent as f64 * PAGE_BYTES * self.growth(machines);
        let senders = self.threads(&BUSY).clamp(1.0, machines.count.into());
        bytes * (self.hub_share + (1.0 - self.hub_share) / senders) / machines.bytes_per_s
    }

    /// Against one node. A real run would lose that too, in finding out that it should gather.
    fn lost_s(&self, machines: Machines) -> f64 {
        let lost_s = self.took_s() - self.ideal_s(self.trial.cores);
        match lost_s > 0.0 && !self.run.is_always_spread {
            true => lost_s + self.added_waits_s(machines) / self.threads(&BUSY).max(1.0),
            false => 0.0,
        }
    }

    fn add_to(&self, estimate: &mut Estimate, machines: Machines) {
        let (busy, all_cores) = (self.threads(&BUSY), machines.count * machines.cores);
        let (native_s, lost_s) = (self.ideal_s(machines.cores), self.lost_s(machines));
        let (waiting_s, sending_s) = (self.spread_s(machines), self.sending_s(machines));
        let spread_s = waiting_s.max(sending_s);
        let is_serial = busy < f64::from(machines.cores) + 0.5;
        let was_spread = self.totals.occupied_micros as f64 / 1e6 >= SPREAD_NODES * self.span_s;

        let Estimate { by_cores_s, by_threads_s, by_round_trips_s, by_bandwidth_s, .. } = estimate;
        if was_spread && !is_serial && spread_s < native_s + lost_s {
            let ideal_s = self.ideal_s(all_cores).min(spread_s);
            *(if busy + 0.5 >= all_cores.into() { by_cores_s } else { by_threads_s }) += ideal_s;
            *(if sending_s > waiting_s { by_bandwidth_s } else { by_round_trips_s }) +=
                spread_s - ideal_s;
            estimate.spread_s += spread_s;
        } else {
            // A shuffle may lose to one machine, but is not kept on one.
            let is_fetching = was_spread && self.threads(&[Doing::Page]) > busy / 2.0;
            let shared_s = if is_fetching { by_round_trips_s } else { &mut estimate.gathered_s };
            *(if is_serial { &mut estimate.serial_s } else { &mut *shared_s }) += native_s;
            let is_sharing = !is_serial || self.totals.remote_faults > 0;
            *(if is_sharing { shared_s } else { &mut estimate.serial_s }) += lost_s;
            estimate.spread_s += native_s + lost_s;
        }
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
        (totals.watched_micros, totals.useful_micros) = (4_000_000, totals[Doing::Computing]);
        totals.occupied_micros = threads.iter().map(|it| it.1).sum::<u64>().min(4) * 1_000_000;
        (totals.remote_faults, totals.pages_sent) = (remote_faults, pages_sent);
        totals
    }

    fn trial(timeline: &[Totals]) -> Run {
        let (nodes, timeline) = (vec![Node { cores: 2, ..Node::default() }; 4], timeline.to_vec());
        Run { nodes, timeline, cpu_s: f64::MAX, round_trip_s: Some(0.0), ..Run::default() }
    }

    #[track_caller]
    fn check(timeline: &[Totals], speed_up: f64, limit: &str) {
        let estimate = estimate(&trial(timeline), MACHINES).unwrap();
        assert!((estimate.speed_up() - speed_up).abs() < 0.05, "{}", estimate.speed_up());
        assert!(estimate.limit().contains(limit), "{estimate:?}");
    }

    #[test]
    fn each_limit_is_found() {
        let wide = [(Doing::Computing, 8), (Doing::Core, 56)];
        check(&[second(&wide, 0, 0)], 8.0, "cores");
        check(&[second(&wide[..1], 0, 0)], 4.0, "threads");
        check(&[second(&wide, 40_000, 0)], 3.28, "waits");
        check(&[second(&wide, 0, 300_000)], 2.23, "bandwidth");
        check(&[second(&wide, 0, 0), second(&[(Doing::Computing, 1)], 0, 0)], 3.33, "serial");
    }

    #[test]
    fn more_machines_do_not_widen_the_link_of_one_that_feeds_the_rest() {
        let mut run = trial(&[second(&[(Doing::Computing, 8), (Doing::Core, 56)], 0, 40_000)]);
        run.traffic.bytes = [vec![0, 1, 1, 1], vec![0; 4], vec![0; 4], vec![0; 4]].into();
        assert!((estimate(&run, MACHINES).unwrap().speed_up() - 2.09).abs() < 0.01);
    }

    #[test]
    fn a_running_job_is_not_blamed_for_its_serial_start() {
        let wide = second(&[(Doing::Computing, 8), (Doing::Core, 56)], 0, 0);
        let serial = second(&[(Doing::Computing, 1)], 0, 0);
        let finished = trial(&[vec![serial; 6], vec![wide; 2]].concat());
        let running = Run { state: "running".into(), ..finished.clone() };
        let blames_it = |run| crate::advice::verdict(run, MACHINES).reason.contains("serial");
        assert_eq!([&finished, &running].map(blames_it), [true, false]);
    }

    #[test]
    fn a_running_job_is_not_judged_by_one_shuffle_which_counts_as_waits() {
        let wide = second(&[(Doing::Computing, 8), (Doing::Core, 56)], 0, 0);
        let shuffle = second(&[(Doing::Computing, 1), (Doing::Page, 63)], 500, 0);
        let finished = trial(&[vec![wide; 6], vec![shuffle; 2]].concat());
        let running = Run { state: "running".into(), ..finished.clone() };
        let reason = |run| crate::advice::verdict(run, MACHINES).reason;
        assert_eq!(reason(&running), reason(&finished));
        check(&[shuffle], 0.5, "waits");
    }

    #[test]
    fn the_real_jobs_time_is_by_the_lower_of_the_estimate_and_the_ceiling() {
        let wide = trial(&[second(&[(Doing::Computing, 8), (Doing::Core, 56)], 0, 0)]);
        let mut run = Run { native_s: Some(4.0), whole_job_s: Some(800.0), ..wide };
        let expected = |run: &Run| crate::Outlook::of(run, MACHINES).expected_s.unwrap().round();
        assert_eq!(expected(&run), 100.0);
        run.second_native = Some(crate::NativeRun { cores: 16, seconds: 2.0 });
        assert_eq!(expected(&run), 400.0);
    }

    #[test]
    fn waits_that_were_measured_are_not_estimated_away() {
        check(&[second(&[(Doing::Computing, 4), (Doing::Page, 12)], 0, 0)], 2.0, "waits");
    }

    #[test]
    fn threads_that_take_turns_at_a_page_gain_nothing() {
        check(&[second(&[(Doing::Computing, 2), (Doing::FoughtPage, 62)], 500, 0)], 1.0, "one");
    }

    #[test]
    fn the_trials_own_machines_take_as_long_as_it_did_and_wasted_time_is_no_work() {
        let mut totals = second(&[(Doing::Computing, 6), (Doing::Core, 9), (Doing::Page, 1)], 9, 0);
        (totals.useful_micros, totals.wasted_micros) = (3_000_000, 3_000_000);
        let run = trial(&[totals]);
        let Estimate { native_s, spread_s, .. } = estimate(&run, Machines::of(&run)).unwrap();
        assert_eq!((native_s, spread_s), (1.5, 1.0));

        let timed = Run { native_s: Some(0.75), ..run };
        let Estimate { native_s, spread_s, .. } = estimate(&timed, Machines::of(&timed)).unwrap();
        assert_eq!((native_s, spread_s), (0.75, 1.0));
    }

    #[test]
    fn a_serial_walk_is_named_but_neither_a_scan_nor_a_walk_by_many_threads() {
        let is_named = |threads, pages_sent| {
            let mut totals = second(&[(Doing::Page, threads)], 4000, 0);
            totals.pages_sent = pages_sent;
            crate::advice::advice(&Run { slice_s: 1.0, ..trial(&[totals; 8]) }, MACHINES)
                .concat()
                .contains("serial walk")
        };
        assert_eq!([is_named(1, 0), is_named(1, 256_000), is_named(32, 0)], [true, false, false]);
    }

    #[test]
    fn a_shared_part_that_fits_no_node_is_named_with_the_threads_that_would_hide_it() {
        let advice = |refetches| {
            let mut totals = second(&[(Doing::Page, 30), (Doing::Computing, 2)], 4000, 0);
            totals.refetches = refetches;
            crate::advice::advice(&Run { slice_s: 1.0, ..trial(&[totals; 8]) }, MACHINES).concat()
        };
        assert!(advice(3000).contains("did not fit a node"));
        assert!(advice(3000).contains("about 16 threads for each core"));
        assert!(!advice(100).contains("did not fit a node"));
    }

    #[test]
    fn a_lone_threads_misses_count_as_sharing_and_not_as_serial_work() {
        let mut totals = second(&[(Doing::Computing, 1)], 1000, 0);
        (totals[Doing::Computing], totals[Doing::Page]) = (250_000, 750_000);
        totals.useful_micros = 250_000;
        let run = trial(&[totals]);
        let estimate = estimate(&run, Machines::of(&run)).unwrap();
        assert_eq!((estimate.serial_s, estimate.sharing_s()), (0.25, 0.75));
    }
}
