//! The controller against made-up programs, on a cluster that does what it is told.

mod crowds;

use tessellate_types::{Capacity, NodeId};

use crate::placement::balance::balance;
use crate::placement::*;

const GIB: u64 = 1 << 30;

/// A stretch of a program, and what becomes of its threads' time while it is spread.
#[derive(Clone, Copy)]
struct Phase {
    code: u32,
    threads: f64,
    /// The time that it takes on one node.
    seconds: f64,
    /// The share of a thread's time that is useful when spread, after `warm_up` seconds of none.
    efficiency: f64,
    warm_up: f64,
    /// Whether the rest is spent spinning, and not stalled.
    spins: bool,
    /// Whether the same pages keep coming back.
    repeats: bool,
    heap_bytes: u64,
    /// The same share while it is gathered.
    paging_efficiency: f64,
    /// Whether the efficiency is for two nodes, and falls with the square of their number.
    has_hot_locks: bool,
    /// Whether the warm-up is a copy in bulk.
    has_table: bool,
    /// On each node, in each tick.
    brief_exits: u32,
    send_rate: f64,
}

const COMPUTE: Phase = Phase {
    code: 1,
    threads: 32.0,
    seconds: 60.0,
    efficiency: 1.0,
    warm_up: 0.0,
    spins: false,
    repeats: false,
    heap_bytes: 0,
    paging_efficiency: 1.0,
    has_hot_locks: false,
    has_table: false,
    brief_exits: 0,
    send_rate: 0.0,
};
const THRASH: Phase = Phase { code: 2, efficiency: 0.005, repeats: true, ..COMPUTE };

struct Job {
    controller: Controller,
    nodes: Vec<Capacity>,
    width: usize,
    scouts: Option<u32>,
    scoutings: u32,
    /// Those of all threads.
    widths: Vec<usize>,
}

impl Job {
    fn on(nodes: usize) -> Job {
        let nodes = vec![Capacity { cores: 8, memory_bytes: 16 * GIB }; nodes];
        let controller = Controller::new(nodes.clone());
        Job { controller, nodes, width: 1, scouts: None, scoutings: 0, widths: Vec::new() }
    }

    /// Returns how long the phase took.
    fn run(&mut self, phase: Phase) -> f64 {
        let (tick, mut work) = (TICK.as_secs_f64(), phase.seconds * phase.threads.min(8.0));
        let (mut took, mut spread_for) = (0.0, 0.0);
        while work > 0.0 {
            // Copies stay where they are between trials.
            spread_for += if self.width > 1 { tick } else { 0.0 };
            let sample = |phase, threads| self.sample(phase, threads, spread_for);
            let samples = match self.scouts.map(f64::from) {
                // Only pages that bounce hold up the first node.
                Some(scouts) if phase.repeats => {
                    vec![sample(phase, phase.threads - scouts), sample(phase, scouts)]
                }
                Some(scouts) => {
                    let at_home = Phase { efficiency: 1.0, warm_up: 0.0, ..phase };
                    vec![sample(at_home, phase.threads - scouts), sample(phase, scouts)]
                }
                None => vec![sample(phase, phase.threads / self.width as f64); self.width],
            };
            let reading = Reading::of(tick, &samples, &self.nodes);
            work -= reading.all.useful * tick;
            if let Some(layout) = self.controller.on_tick(&reading) {
                let is_for_all =
                    layout.scouts.is_none() && (self.scouts.is_none() || layout.width > 1);
                (self.width, self.scouts) = (layout.width.into(), layout.scouts);
                self.scoutings += u32::from(self.scouts.is_some());
                self.widths.extend(is_for_all.then_some(self.width));
            }
            took += tick;
        }
        took
    }

    fn sample(&self, phase: Phase, threads: f64, spread_for: f64) -> Sample {
        let efficiency = match self.width {
            1 => phase.paging_efficiency,
            _ if spread_for < phase.warm_up => 0.0,
            width if phase.has_hot_locks => phase.efficiency * (2.0 / width as f64).powi(2),
            _ => phase.efficiency,
        };
        let stalled = if phase.spins { 0.0 } else { threads * (1.0 - efficiency) };
        let cpu = (threads - stalled).min(8.0);
        let useful = if phase.spins { cpu * efficiency } else { cpu };
        Sample {
            useful,
            wasted: cpu - useful,
            awake: (threads - stalled) as u32,
            stalled: stalled.ceil() as u32,
            cold_waits: if phase.repeats { 0.0 } else { stalled },
            copy_waits: if spread_for < phase.warm_up && !phase.repeats { stalled } else { 0.0 },
            take_waits: if spread_for < phase.warm_up || phase.repeats { 0.0 } else { stalled },
            repeat_waits: if phase.repeats { stalled } else { 0.0 },
            is_streaming: phase.has_table && self.width > 1 && spread_for < phase.warm_up,
            brief_exits: phase.brief_exits,
            send_rate: phase.send_rate,
            busy: threads as u32,
            movable: threads.ceil() as u32,
            owned_bytes: phase.heap_bytes / self.width as u64,
            spots: vec![Spot(phase.code)],
            ..Sample::default()
        }
    }
}

#[test]
fn threads_that_fit_one_node_stay_there() {
    let mut job = Job::on(4);
    job.run(Phase { threads: 9.0, ..COMPUTE });
    assert_eq!(job.widths, []);
}

#[test]
fn a_crowd_soon_follows_scouts_that_do_well() {
    let mut job = Job::on(32);
    let took = job.run(Phase { threads: 1024.0, seconds: 960.0, ..COMPUTE });
    // It would take 30 s if it began on all the nodes.
    assert!((30.3..31.5).contains(&took) && job.widths == [32], "{took} {:?}", job.widths);
}

#[test]
fn failed_trials_cost_a_bounded_share() {
    let streaming = Phase { repeats: false, ..THRASH };
    let spinning = Phase { spins: true, ..THRASH };
    for phase in [THRASH, streaming, spinning] {
        for (seconds, most) in [(30.0, 1.1), (300.0, 1.05), (3600.0, 1.04)] {
            let took = Job::on(4).run(Phase { seconds, ..phase });
            assert!(took < seconds * most, "{took} for {seconds}");
        }
    }
}

#[test]
fn each_failure_doubles_the_wait() {
    let mut job = Job::on(4);
    job.run(THRASH);
    assert!(job.widths.len() <= 2 * 6, "{:?}", job.widths);
}

#[test]
fn ever_new_code_that_thrashes_costs_a_bounded_share_too() {
    let mut job = Job::on(4);
    let took: f64 = (0..200).map(|code| job.run(Phase { code, seconds: 0.5, ..THRASH })).sum();
    assert!(took < 110.0, "{took}");
}

#[test]
fn a_good_phase_does_not_wait_out_a_bad_ones_failures() {
    let mut job = Job::on(4);
    for _ in 0..3 {
        let (bad, good) = (job.run(THRASH), job.run(COMPUTE));
        assert!(bad < 63.0 && good < 17.0, "{bad} {good}");
    }
}

#[test]
fn warming_up_is_borne_where_thrashing_is_not() {
    for repeats in [false, true] {
        let mut job = Job::on(32);
        job.run(Phase { threads: 1024.0, warm_up: 3.0, repeats, ..COMPUTE });
        assert!(job.widths == [32] && (job.scoutings > 1) == repeats, "{:?}", job.widths);
    }
}

#[test]
fn a_large_cluster_is_not_left_idle_for_what_earlier_phases_cost() {
    let mut job = Job::on(32);
    for code in 10..14 {
        job.run(Phase { code, threads: 1024.0, seconds: 1.0, ..THRASH });
    }
    let took = job.run(Phase { threads: 1024.0, seconds: 960.0, ..COMPUTE });
    assert!(took < 34.0, "{took}");
}

#[test]
fn a_long_phase_does_not_wait_for_old_debts_to_be_paid() {
    let mut job = Job::on(6);
    let crowd = Phase { threads: 256.0, ..COMPUTE };
    for code in 10..14 {
        job.run(Phase { code, seconds: 1.0, efficiency: 0.001, ..crowd });
    }
    let took = job.run(Phase { seconds: 600.0, warm_up: 3.0, ..crowd });
    assert!(took < 135.0, "{took}");
}

#[test]
fn a_long_job_can_afford_a_long_warm_up() {
    let took = Job::on(4).run(Phase { seconds: 36_000.0, warm_up: 20.0, ..COMPUTE });
    assert!(took < 11_000.0, "{took}");
}

#[test]
fn a_heap_that_does_not_fit_is_gathered_only_for_thrashing() {
    let paging = Phase { heap_bytes: 20 * GIB, paging_efficiency: 0.01, ..COMPUTE };
    for (efficiency, repeats) in [(0.1, true), (0.005, false)] {
        let mut job = Job::on(4);
        job.run(Phase { efficiency, repeats, ..paging });
        assert_eq!(job.widths, [4]);
    }
    let took = Job::on(4).run(Phase { heap_bytes: 20 * GIB, seconds: 600.0, ..THRASH });
    assert!(took < 660.0, "{took}");
}

#[test]
fn failures_are_forgotten_when_the_heap_outgrows_a_node() {
    let mut job = Job::on(4);
    job.run(Phase { seconds: 600.0, ..THRASH });
    let took = job.run(Phase { code: THRASH.code, heap_bytes: 20 * GIB, ..COMPUTE });
    assert!(took < 20.0, "{took}");
}

#[test]
fn a_restored_job_is_left_spread() {
    let mut job = Job { width: 4, ..Job::on(4) };
    job.run(COMPUTE);
    assert_eq!(job.widths, [4]);
}

fn with_cores<const N: usize>(cores: [u32; N]) -> [Capacity; N] {
    cores.map(|cores| Capacity { cores, memory_bytes: GIB })
}

#[test]
fn threads_are_shared_by_cores() {
    let nodes = with_cores([1, 3]);
    assert_eq!([0, 1, 2, 3, 4].map(|ordinal| deal(ordinal, &nodes).0), [0, 1, 1, 1, 0]);
    let to_second = |threads| {
        [Move { from: NodeId(0), to: NodeId(1), threads, are_busy: true, spares_oldest: true }]
    };
    assert_eq!(balance(vec![4, 0], &nodes, true), to_second(3));
    assert_eq!(balance(vec![2, 2], &nodes, true), to_second(1));
}

#[test]
fn a_heap_of_many_nodes_is_never_gathered() {
    let mut job = Job::on(32);
    job.run(Phase { heap_bytes: 240 * GIB, seconds: 5.0, ..THRASH });
    assert_eq!((job.width, job.widths.len()), (32, 1), "{:?}", job.widths);
}

#[test]
fn a_large_heap_stays_on_few_nodes_only_if_those_are_faster() {
    let large = Phase { threads: 1024.0, heap_bytes: 27 * GIB, seconds: 960.0, ..COMPUTE };
    let mut job = Job::on(32);
    let took = job.run(Phase { efficiency: 0.3, repeats: true, has_hot_locks: true, ..large });
    assert!(took < 320.0 && job.widths.starts_with(&[6, 32, 6]), "{took} {:?}", job.widths);

    let mut job = Job::on(32);
    let took = job.run(large);
    assert!(took < 40.0 && job.widths == [6, 32], "{took} {:?}", job.widths);
}

#[test]
fn a_large_heap_is_not_fetched_for_a_short_phase() {
    for (heap_bytes, is_gathered) in [(GIB, true), (12 * GIB, false)] {
        let mut job = Job::on(4);
        job.run(Phase { heap_bytes, ..COMPUTE });
        job.run(Phase { heap_bytes, seconds: 0.05, ..THRASH });
        assert_eq!(job.widths.contains(&1), is_gathered, "{:?}", job.widths);
    }
}

#[test]
fn threads_leave_a_node_that_overflows_until_it_has_room_or_none_has() {
    let (mut overflow, nodes) = (Overflow::default(), with_cores([8, 8]));
    let mut moved = |percents: [u64; 2]| {
        let samples =
            percents.map(|it| Sample { owned_bytes: GIB * it / 100, ..Sample::default() });
        let moves = balance(vec![50, 50], &overflow.usable(&nodes, &samples), false);
        moves.iter().map(|it| it.threads).sum::<u32>()
    };
    let states = [[90, 10], [96, 10], [85, 10], [85, 80], [70, 10]];
    assert_eq!(states.map(&mut moved), [0, 50, 50, 0, 0]);
}

#[test]
fn threads_are_not_moved_for_little() {
    for busy in [[8, 0], [9, 8], [33, 30], [40, 16]] {
        assert_eq!(balance(busy.into(), &with_cores([8, 8]), false), []);
    }
}

#[test]
fn threads_get_no_more_nodes_than_they_can_fill() {
    let mut job = Job::on(32);
    job.run(Phase { threads: 33.0, ..COMPUTE });
    job.run(Phase { threads: 64.0, ..COMPUTE });
    assert_eq!(job.widths, [4, 8]);
}

#[test]
fn a_phase_that_comes_round_again_is_remembered() {
    let mut job = Job::on(4);
    let (index, correct) = (Phase { seconds: 0.8, ..THRASH }, Phase { seconds: 8.0, ..COMPUTE });
    let serial = Phase { threads: 1.0, code: 3, seconds: 60.0, ..COMPUTE };
    job.run(index);
    job.run(serial);
    job.run(index);
    assert_eq!(job.widths, [4, 1]);
    for _ in 0..3 {
        assert!(job.run(correct) < 2.3);
        job.run(index);
    }
    assert_eq!(job.widths, [4, 1].repeat(4), "only to find that each round is over");
}

#[test]
fn an_index_that_took_long_to_build_is_copied_without_a_retreat() {
    let mut job = Job::on(32);
    let build =
        Phase { has_table: true, threads: 1.0, heap_bytes: 12 * GIB, seconds: 80.0, ..COMPUTE };
    job.run(build);
    let took = job.run(Phase { threads: 1024.0, warm_up: 50.0, seconds: 960.0, ..build });
    assert!(took < 85.0 && job.widths == [32], "{took} {:?}", job.widths);
}

#[test]
fn a_heap_that_has_needed_all_nodes_keeps_them() {
    let mut job = Job::on(32);
    let crowd = Phase { threads: 1024.0, ..COMPUTE };
    job.run(Phase { heap_bytes: 240 * GIB, ..crowd });
    job.run(Phase { heap_bytes: 20 * GIB, efficiency: 0.005, repeats: true, ..crowd });
    assert_eq!(job.widths, [32]);
}

#[test]
fn a_pool_is_dealt_whole_and_its_helpers_stay() {
    let moved = |busy, movable| {
        let samples = [Sample { busy, movable, ..Sample::default() }, Sample::default()];
        let moves = Leveller::default().on_layout(&samples, &with_cores([8, 8]));
        Vec::from_iter(moves.iter().map(|it| (it.threads, it.are_busy)))
    };
    assert_eq!(moved(16, 20), [(8, true)]);
    assert_eq!(moved(16, 224), [(8, true), (100, false)]);
}

#[test]
fn a_load_that_swings_between_nodes_is_not_chased() {
    let (mut leveller, mut moved) = (Leveller::default(), 0);
    for tick in 0..5000 {
        let busy = if tick / 10 % 2 == 0 { [64, 0] } else { [0, 64] };
        let samples = busy.map(|busy| Sample { busy, ..Sample::default() });
        let moves = leveller.on_tick(TICK.as_secs_f64(), &samples, &with_cores([8, 8]));
        moved += moves.iter().map(|it| it.threads).sum::<u32>();
    }
    assert!((1..=2020).contains(&moved), "{moved} in 100 s");
}

#[test]
fn a_team_starts_where_the_last_from_its_site_should_have() {
    let (mut job, mut births) = (Job::on(4), Vec::new());
    for phase in [COMPUTE, THRASH].repeat(3) {
        let layout = job.controller.on_team(Site::at(phase.code.into()));
        job.width = layout.map_or(job.width, |it| it.width.into());
        births.push(job.width);
        job.run(Phase { seconds: 4.0, ..phase });
    }
    assert_eq!(births, [1, 4, 4, 1, 4, 1]);
}

#[test]
fn threads_in_calls_are_spread_only_while_they_load_a_large_heap() {
    for (owned_bytes, is_growing, width) in
        [(GIB, true, None), (5 * GIB, false, None), (5 * GIB, true, Some(4))]
    {
        let Job { mut controller, nodes, .. } = Job::on(4);
        let (calling, movable, spots) = (256, 256, vec![Spot(1)]);
        let sample =
            Sample { calling, movable, spots, owned_bytes, is_growing, ..Sample::default() };
        let reading = Reading::of(TICK.as_secs_f64(), &[sample], &nodes);
        assert_eq!((0..100).find_map(|_| controller.on_tick(&reading)).map(|it| it.width), width);
    }
}

#[test]
fn a_long_shuffle_that_is_ending_is_not_held_against_the_next_phase() {
    let crowd = Phase { threads: 1024.0, ..COMPUTE };
    let stall = |job: &mut Job, threads, seconds: u32| {
        for _ in 0..50 * seconds {
            job.run(Phase { code: 7, threads, efficiency: 1e-4, seconds: 1e-9, ..crowd });
        }
    };
    let mut job = Job::on(32);
    job.run(crowd);
    for (threads, seconds) in [(1024.0, 12), (96.0, 2), (1024.0, 8)] {
        stall(&mut job, threads, seconds);
    }
    assert_eq!(job.widths, [32]);
    stall(&mut job, 96.0, 2);
    stall(&mut job, 1024.0, 8);
    assert_eq!(job.widths[..2], [32, 1], "only one loss in a row is written off");
}
