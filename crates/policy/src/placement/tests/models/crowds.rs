//! Teams of a thousand threads, and the serial stretches between them.

use super::*;

#[test]
fn a_crowd_that_would_only_wait_for_its_data_stays_with_them() {
    let mut job = Job::on(32);
    let sort =
        Phase { threads: 1024.0, seconds: 10.0, efficiency: 0.02, send_rate: 190e6, ..COMPUTE };
    let took = job.run(Phase { heap_bytes: 29 * GIB / 2, threads: 3.0, ..sort })
        + job.run(Phase { heap_bytes: 29 * GIB / 2, ..sort });
    assert!(took < 20.1 && job.widths.is_empty() && job.scoutings > 0, "{took} {:?}", job.widths);
}

#[test]
fn teams_of_brief_threads_are_gathered_however_large_the_heap_and_not_tried_again() {
    let crowd = Phase { threads: 1024.0, heap_bytes: 12 * GIB, ..COMPUTE };
    let brief = Phase { code: 2, seconds: 0.1, efficiency: 0.002, brief_exits: 50, ..crowd };
    let (mut job, mut took) = (Job::on(32), 0.0);
    job.run(crowd);
    for _ in 0..300 {
        assert_eq!(job.controller.on_team(Site::at(2)), None);
        took += job.run(brief);
    }
    assert!(took < 38.0 && job.widths == [32, 1] && job.scoutings == 1, "{took} {:?}", job.widths);
}

#[test]
fn small_blocks_are_copied_only_while_a_serial_stretch_misses_here_and_there() {
    let verdicts = |solo: &mut Solo, send_rate, busy| {
        let home = Sample { busy: 1, stalled: 1, cold_waits: 0.9, ..Sample::default() };
        let samples = [home, Sample { busy, awake: busy, send_rate, ..Sample::default() }];
        let tick = |_| solo.on_tick(TICK.as_secs_f64(), &samples, with_cores([8])[0]);
        Vec::from_iter((0..100).filter_map(tick))
    };
    let solo = &mut Solo::default();
    assert!(verdicts(solo, 150e6, 0).is_empty());
    assert_eq!(verdicts(solo, 2e6, 0), [true]);
    assert!(verdicts(solo, 150e6, 0).is_empty());
    assert_eq!(verdicts(solo, 2e6, 8), [false]);
}

#[test]
fn a_crowd_that_has_gained_and_then_stalls_is_not_moved_to_and_fro() {
    let (mut job, crowd) = (Job::on(32), Phase { threads: 1024.0, ..COMPUTE });
    job.run(Phase { seconds: 200.0, ..crowd });
    for _ in 0..3000 {
        job.run(Phase { efficiency: 0.005, repeats: true, seconds: 1e-6, ..crowd });
    }
    let gatherings = job.widths.iter().filter(|&&width| width == 1).count();
    assert!(gatherings <= 2, "{:?} in a minute", job.widths);
}

#[test]
fn a_pipeline_that_follows_a_large_team_starts_on_the_first_node() {
    let (nodes, mut team) = (with_cores([1; 8]), Team::default());
    let mut make = |site, ordinal| {
        team.add(Site::at(site), ordinal, nodes[0], Default::default());
        team.deal(&nodes).0
    };
    (1..=100).for_each(|ordinal| _ = make(1, ordinal));
    assert_eq!([101, 102, 103].map(|ordinal| make(2, ordinal)), [0; 3]);
}

#[test]
fn a_heap_just_over_one_node_leaves_at_once_only_if_its_threads_stall() {
    for (paging_efficiency, leaves) in [(1.0, false), (0.001, true)] {
        let mut job = Job::on(32);
        let fill = Phase { threads: 3.0, heap_bytes: 33 * GIB / 2, ..COMPUTE };
        job.run(fill);
        let sort = Phase { threads: 1024.0, efficiency: 0.02, send_rate: 190e6, ..fill };
        job.run(Phase { seconds: 5.0, paging_efficiency, ..sort });
        assert_eq!(!job.widths.is_empty(), leaves, "{:?}", job.widths);
    }
}

#[test]
fn a_crowd_that_has_just_followed_its_scouts_may_fight_for_some_seconds() {
    let (mut job, crowd) = (Job::on(32), Phase { threads: 1024.0, seconds: 1e-6, ..COMPUTE });
    while job.width < 32 {
        job.run(crowd);
    }
    for width in [32, 1] {
        (0..350).for_each(|_| _ = job.run(Phase { efficiency: 1e-3, repeats: true, ..crowd }));
        assert_eq!(job.widths.last(), Some(&width));
    }
}

#[test]
fn scouts_that_get_nothing_done_call_the_rest_only_in_a_long_phase() {
    let bin = Phase { threads: 1024.0, seconds: 8.0, ..THRASH };
    let mut job = Job::on(32);
    let took = job.run(bin) + job.run(Phase { code: 3, ..bin });
    assert!(took < 20.0 && job.widths.is_empty() && job.scoutings > 1, "{took} {:?}", job.widths);
    job.run(Phase { seconds: 60.0, ..bin });
    assert!(job.widths.starts_with(&[32, 1]), "{:?}", job.widths);
}

#[test]
fn a_crowd_that_cannot_use_one_node_is_slow_to_overrule_its_scouts() {
    let bin = Phase { threads: 1024.0, spins: true, paging_efficiency: 0.2, ..THRASH };
    let mut job = Job::on(32);
    let took = job.run(Phase { seconds: 8.0, ..bin });
    assert!(took > 30.0 && job.widths.is_empty() && job.scoutings > 1, "{took} {:?}", job.widths);
}

#[test]
fn scouts_take_a_small_share_of_phases_that_cannot_use_one_node() {
    let bin =
        Phase { threads: 1024.0, spins: true, paging_efficiency: 0.2, seconds: 2.0, ..THRASH };
    for nodes in [4, 32, 128] {
        let mut job = Job::on(nodes);
        let took: f64 = (0..10).map(|code| job.run(Phase { code, ..bin })).sum();
        assert!(took < 105.0 && job.widths.is_empty(), "{took} {}", job.scoutings);
        let took = job.run(Phase { code: 20, threads: 1024.0, seconds: 1280.0, ..COMPUTE });
        let floor = 1280.0 / nodes as f64;
        assert!(took < floor + 3.0, "{took} on {nodes}");
    }
}

#[test]
fn scouts_that_only_wait_for_copies_call_the_rest_once_the_phase_has_outlasted_their_moves() {
    for nodes in [32, 128] {
        let (mut job, mut waited) = (Job::on(nodes), 0.0);
        while job.width < nodes {
            waited += job.run(Phase { threads: 1024.0, warm_up: 9.0, seconds: 1e-6, ..COMPUTE });
        }
        assert!((3.0..4.0).contains(&waited), "{waited} on {nodes}");
    }
}

#[test]
fn a_heap_is_gathered_only_for_a_standstill_as_long_as_its_way_there_and_back() {
    let crowd = Phase { threads: 1024.0, heap_bytes: 6 * GIB, ..COMPUTE };
    let (mut job, mut stood) = (Job::on(32), 0.0);
    job.run(crowd);
    while job.width > 1 {
        stood += job.run(Phase { efficiency: 1e-4, repeats: true, seconds: 1e-9, ..crowd });
    }
    // Each way takes 31 s, and the first 10 s of a fight count for little.
    assert!((62.0..72.0).contains(&stood), "{stood}");
}

#[test]
fn resting_scouts_do_not_put_off_the_first_trial_of_a_long_phase() {
    let fight = Phase { threads: 1024.0, spins: true, seconds: 1e-6, ..THRASH };
    for (paging_efficiency, most) in [(1.0, 15.0), (0.5, 28.0)] {
        let (mut job, mut waited) = (Job::on(128), 0.0);
        while job.width < 128 {
            waited += job.run(Phase { paging_efficiency, ..fight });
        }
        assert!((12.0..most).contains(&waited), "{waited}");
    }
}
