//! Finds the node that holds the others back.
//!
//! Each worker is asked for an *echo* ten times a second. One that is busy answers at once, since a
//! message interrupts the program. One that is starved of its CPU, or whose link loses packets, is late.

use std::time::{Duration, Instant};

use tessellate_figures::Totals;
use tessellate_types::NodeId;

use crate::trial::{Backoff, Progress, Terms};

pub const BETWEEN_ECHOES: Duration = Duration::from_millis(100);
/// One that takes longer tells of a pause, which must not outweigh all the others.
const LONGEST_ECHO: Duration = Duration::from_millis(250);
/// So many are asked at a time. In a larger job they take turns.
const ASKED_AT_ONCE: usize = 32;
const WINDOW: Duration = Duration::from_secs(10);
/// A node must be late in so many windows, with hardly a break, if the job has slowed down since.
const WINDOWS_AFTER_SLOWING: u32 = 6;
/// The same, if it has been late all along.
const WINDOWS_FROM_THE_START: u32 = 12;
/// The same, if the job has kept its pace. It may have come to a phase in which it could be quicker.
const WINDOWS_AT_FULL_PACE: u32 = 60;
/// The job has slowed down if it has less of its pace than this.
const SLOWED: f64 = 0.7;
/// On average. A link that loses 5% of its packets is twice as late.
const LATE: Duration = Duration::from_millis(3);
/// And it must be this many times as late as the middle one of the others.
const TIMES_THE_OTHERS: u32 = 4;
/// A node that uses more of its cores than this is getting them.
const BUSY: f64 = 0.5;
/// If the others get more work than this out of theirs, nothing is holding them back. Spinning is none.
const UNHINDERED: f64 = 0.8;
/// So many pages a second may fill a link, if that is twice as many as the others move.
const HEAVY_TRAFFIC: f64 = 1000.0;
/// A node that moves fewer pages a second than this is in nobody's way, unless it has work of its own
/// for more than this share of the time.
const LEAST_TRAFFIC: f64 = 2.0;
const OCCUPIED: f64 = 0.5;

/// To drain a node, all pages are saved and loaded again. On machines that has gone at this many bytes a second for each.
const RESTART_RATE: f64 = 100e6;

/// For trying without a node. One good window of nine is enough, but no two are alike, so it must be clearly quicker.
pub const TERMS: Terms = Terms {
    warm_up: Duration::ZERO,
    term: WINDOW.saturating_mul(9),
    averaged: WINDOW,
    worthwhile: 1.2,
    backoff: Backoff::THRIFTY,
};

/// One node's, since its epoch began.
#[derive(Clone, Copy, Default)]
pub struct Echoes {
    count: u32,
    time: Duration,
}

impl Echoes {
    pub fn add(&mut self, took: Duration) {
        *self = Echoes { count: self.count + 1, time: self.time + took.min(LONGEST_ECHO) };
    }
}

/// One node's figures, since its epoch began.
#[derive(Clone, Copy, Default)]
pub struct Reading {
    pub echoes: Echoes,
    pub totals: Totals,
    pub cores: u32,
    pub has_threads: bool,
}

/// What one node did in a window.
struct Showing {
    lateness: Duration,
    /// These two are shares of its cores.
    busy: f64,
    useful: f64,
    /// The share of the time in which a thread was at work, or would have been if it had a CPU.
    occupied: f64,
    traffic: f64,
    useful_cores: f64,
}

pub struct Finding {
    /// Of the whole job.
    pub progress: Progress,
    pub window: Duration,
    pub slow: Vec<Slow>,
}

pub struct Slow {
    pub node: NodeId,
    pub lateness: Duration,
    /// That of the others.
    pub usual: Duration,
    /// What the job has lost since it became late.
    pub loss: Duration,
}

/// How long it would take to drain a node and take it back, if the fullest holds so much. A try waits until the
/// node has cost as much, so it at worst doubles the loss.
pub fn cost_of_a_try(fullest_bytes: u64) -> Duration {
    Duration::from_secs_f64(2.0 * fullest_bytes as f64 / RESTART_RATE)
}

/// For one epoch.
pub struct Gauge {
    since: Instant,
    before: Vec<Reading>,
    cases: Vec<Case>,
}

#[derive(Clone, Default)]
struct Case {
    late_windows: u32,
    /// The job's pace in the last two windows before those. The lateness may have begun in the last.
    former_paces: [f64; 2],
    loss: Duration,
}

impl Case {
    /// Says whether the node is slow.
    fn add(&mut self, is_late: bool, pace: f64) -> bool {
        self.late_windows = if is_late { self.late_windows + 1 } else { self.late_windows * 2 / 3 };
        if self.late_windows == 0 {
            self.former_paces = [self.former_paces[1], pace];
            self.loss = Duration::ZERO;
        }
        let former = self.former_paces[0].max(self.former_paces[1]);
        if is_late {
            // It is taken to cost at least what a try must gain.
            self.loss += WINDOW.mul_f64(1.0 - (pace / former).min(1.0 / TERMS.worthwhile));
        }
        let needed = match former {
            0.0 => WINDOWS_FROM_THE_START,
            former if pace < former * SLOWED => WINDOWS_AFTER_SLOWING,
            _ => WINDOWS_AT_FULL_PACE,
        };
        is_late && self.late_windows >= needed
    }
}

/// Those that are asked for an echo in this turn.
pub fn asked(turn: usize, nodes: u16) -> impl Iterator<Item = NodeId> {
    let groups = usize::from(nodes).div_ceil(ASKED_AT_ONCE);
    NodeId::all(nodes).skip(turn % groups).step_by(groups)
}

impl Gauge {
    pub fn new(nodes: usize) -> Gauge {
        Gauge {
            since: Instant::now(),
            before: vec![Reading::default(); nodes],
            cases: vec![Case::default(); nodes],
        }
    }

    /// `None` until a window is over.
    pub fn read(&mut self, readings: impl FnOnce() -> Vec<Reading>) -> Option<Finding> {
        let length = Some(self.since.elapsed()).filter(|&it| it >= WINDOW)?;
        self.since = Instant::now();
        Some(self.judge(readings(), length))
    }

    fn judge(&mut self, now: Vec<Reading>, length: Duration) -> Finding {
        let all = Vec::from_iter(self.before.iter().zip(&now).map(|it| Showing::of(it, length)));
        let (pace, mut slow) = (all.iter().map(|it| it.useful_cores).sum(), Vec::new());
        for (index, own) in all.iter().enumerate() {
            let others = || {
                (0..all.len()).filter(|&it| it != index && now[it].has_threads).map(|it| &all[it])
            };
            let usual =
                Duration::from_secs_f64(median(others().map(|it| it.lateness.as_secs_f64())));
            let is_loaded = own.busy > BUSY
                || own.traffic > HEAVY_TRAFFIC.max(2.0 * median(others().map(|it| it.traffic)));
            // An idle virtual machine is often slow to wake, and nobody is waiting for it.
            let takes_part =
                now[index].has_threads && (own.traffic > LEAST_TRAFFIC || own.occupied > OCCUPIED);
            let is_late = own.lateness > LATE.max(usual * TIMES_THE_OTHERS)
                && takes_part
                && !is_loaded
                && others().next().is_some()
                && median(others().map(|it| it.useful)) < UNHINDERED;
            if self.cases[index].add(is_late, pace) {
                let (node, loss) = (NodeId(index as u16), self.cases[index].loss);
                slow.push(Slow { node, lateness: own.lateness, usual, loss });
            }
        }
        self.before = now;
        Finding { progress: Progress { useful: pace, ..Progress::default() }, window: length, slow }
    }
}

impl Showing {
    fn of((before, now): (&Reading, &Reading), length: Duration) -> Showing {
        let rate = |of: fn(&Totals) -> u64| {
            (of(&now.totals) - of(&before.totals)) as f64 / length.as_secs_f64()
        };
        let waited = now.echoes.time - before.echoes.time;
        Showing {
            lateness: waited
                .checked_div(now.echoes.count - before.echoes.count)
                .unwrap_or_default(),
            busy: rate(|it| it.useful_micros + it.wasted_micros) / 1e6 / f64::from(now.cores),
            useful: rate(|it| it.useful_micros) / 1e6 / f64::from(now.cores),
            occupied: rate(|it| it.occupied_micros) / rate(|it| it.watched_micros).max(1.0),
            traffic: rate(|it| it.pages_sent + it.remote_faults),
            useful_cores: rate(|it| it.useful_micros) / 1e6,
        }
    }
}

/// The lower, if there are two. 0 if there is none.
fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    let Some(last) = values.len().checked_sub(1) else { return 0.0 };
    *values.select_nth_unstable_by(last / 2, f64::total_cmp).1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is how many milliseconds late, what percentage of a core, and how many pages a second.
    type Node = (u64, u64, u64);
    const WORKING: Node = (1, 45, 2000);
    const WAITING: Node = (1, 10, 2000);
    const LAGGING: Node = (40, 10, 2000);

    /// In which window node 2 of four is found slow. Each says how that is, and how the others are.
    fn found(windows: &[(Node, Node)]) -> Option<usize> {
        found_beside(windows, false)
    }

    /// If the others `spin`, they do so for all the time that they do not work.
    fn found_beside(windows: &[(Node, Node)], spin: bool) -> Option<usize> {
        let mut gauge = Gauge::new(4);
        let mut readings = vec![Reading { cores: 1, has_threads: true, ..Reading::default() }; 4];
        windows.iter().position(|&(odd, others)| {
            for (reading, (late, busy, pages)) in
                readings.iter_mut().zip([others, others, odd, others])
            {
                reading.echoes.count += 100;
                reading.echoes.time += Duration::from_millis(100 * late);
                reading.totals.useful_micros += busy * 100_000;
                reading.totals.pages_sent += pages * 10;
            }
            for other in [0, 1, 3].into_iter().filter(|_| spin) {
                readings[other].totals.wasted_micros += (100 - others.1) * 100_000;
            }
            let slow = gauge.judge(readings.clone(), WINDOW).slow;
            slow.iter().inspect(|it| assert_eq!(it.node, NodeId(2))).count() > 0
        })
    }

    #[test]
    fn a_late_node_is_found_slow_soonest_if_the_job_has_slowed_down() {
        let after = |first| found(&[&[first][..], &[(LAGGING, WAITING); 70]].concat());
        assert_eq!(after((WORKING, WORKING)), Some(6));
        assert_eq!(after((LAGGING, WAITING)), Some(11));
        assert_eq!(after((WAITING, WAITING)), Some(60));
        assert_eq!(found(&[(WORKING, WORKING), (LAGGING, WAITING)].repeat(50)), None);
    }

    #[test]
    fn a_large_heap_is_restarted_only_once_the_node_has_cost_as_much() {
        let windows_until_due = |former: f64, pace: f64, bytes: u64| {
            let mut case = Case::default();
            case.add(false, former);
            (1..).find(|_| case.add(true, pace) && case.loss >= cost_of_a_try(bytes)).unwrap()
        };
        assert_eq!([1 << 20, 8_100_000_000].map(|it| windows_until_due(10.0, 5.0, it)), [6, 33]);
        assert_eq!([1 << 20, 8_100_000_000].map(|it| windows_until_due(0.0, 5.0, it)), [12, 98]);
        assert_eq!(windows_until_due(0.0, 0.0, 1 << 20), 12);
    }

    #[test]
    fn a_job_has_nine_windows_to_be_a_fifth_quicker_in_one() {
        use crate::trial::{Setting, Standing, Trial};
        let verdict = |paces: &[f64]| {
            let (mut trial, setting) = (Trial::default(), Setting::default());
            let at = |useful| Progress { useful, ..Progress::default() };
            trial.begin(TERMS, at(10.0), setting);
            let judge = |&pace| trial.judge(at(pace), WINDOW, setting, Default::default());
            paces.iter().map(judge).enumerate().find(|it| it.1 != Standing::Open)
        };
        assert_eq!(verdict(&[0.0, 1.0, 12.5]), Some((2, Standing::Ahead)));
        assert_eq!(verdict(&[11.5; 20]), Some((8, Standing::Lost)));
    }

    #[test]
    fn nodes_that_spin_are_held_back_too() {
        let windows = [&[(WORKING, WORKING)][..], &[(LAGGING, WAITING); 70]].concat();
        assert_eq!(found_beside(&windows, true), Some(6));
    }

    #[test]
    fn no_node_is_slow_for_being_busy_or_idle_or_like_the_others() {
        assert_eq!(found(&[((40, 0, 0), WAITING); 99]), None);
        assert_eq!(found(&[((40, 95, 2000), WAITING); 99]), None);
        assert_eq!(found(&[((40, 10, 9000), WAITING); 99]), None);
        assert_eq!(found(&[(LAGGING, (20, 10, 2000)); 99]), None);
        assert_eq!(found(&[(LAGGING, (1, 95, 2000)); 99]), None);
    }
}
