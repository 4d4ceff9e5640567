use super::*;

const MS: Duration = Duration::from_millis(1);

fn at(time: Duration) -> JobTime {
    JobTime(0) + time
}

fn started(cores: usize, threads: usize) -> Scheduler<usize> {
    let mut scheduler = Scheduler::new(cores);
    for thread in 0..threads {
        let grant = scheduler.request(thread, History::default(), Wake::Start, JobTime(0));
        assert_eq!(grant.is_some(), thread < cores);
    }
    scheduler
}

#[test]
fn computing_threads_share_the_cores_evenly_in_long_slices() {
    let (mut scheduler, mut now) = (started(4, 10), JobTime(0));
    let (mut used, mut switches) = ([Duration::ZERO; 10], 0);
    while now < at(10_000 * MS) {
        match scheduler.review(None, now) {
            Review::Preempt(thread) => {
                scheduler.preempt(&thread, None, false, now).unwrap();
                switches += 1;
            }
            Review::Again(then) => {
                scheduler.cores.iter().flatten().for_each(|it| used[it.thread] += then.since(now));
                now = then;
            }
            Review::Nothing => panic!("six threads are waiting"),
        }
    }
    assert!(used.iter().all(|used| used.abs_diff(4000 * MS) <= 2 * SLICE), "{used:?}");
    assert!(switches <= 4 * 500 + 4, "{switches}");
}

#[test]
fn a_reply_takes_the_nearest_core_ahead_of_all_that_wait() {
    let mut scheduler = started(2, 5);
    assert_eq!(scheduler.request(9, History::default(), Wake::Reply, at(MS)), None);
    assert_eq!(scheduler.review(Some(1), at(MS)), Review::Preempt(1));
    assert_eq!(scheduler.review(Some(1), at(MS)), Review::Again(at(SLICE)));
    assert_eq!(scheduler.preempt(&1, None, false, at(MS)).unwrap().thread, 9);
}

#[test]
fn a_thread_that_has_slept_does_not_wait_for_a_slice_to_end() {
    let mut scheduler = started(1, 1);
    scheduler.request(9, History::default(), Wake::Signal, at(MS));
    assert_eq!(scheduler.review(None, at(MS)), Review::Preempt(0));
}

#[test]
fn a_thread_that_has_just_got_its_core_gets_to_run() {
    let mut scheduler = started(1, 1);
    scheduler.request(9, History::default(), Wake::Reply, JobTime(1));
    assert_eq!(scheduler.review(None, JobTime(1)), Review::Again(at(SHORTEST_RUN)));
}

#[test]
fn a_woken_thread_has_time_to_leave_its_critical_section() {
    let mut scheduler = started(1, 1);
    let (past, _) = scheduler.release(&0, None, at(3 * SLICE));
    scheduler.request(0, past, Wake::Signal, at(3 * SLICE));
    scheduler.request(9, History::default(), Wake::Signal, at(3 * SLICE));
    assert_eq!(scheduler.review(None, at(3 * SLICE)), Review::Again(at(3 * SLICE + JUST_WOKEN)));
}

#[test]
fn a_thread_that_a_reply_stops_when_just_woken_goes_next_but_only_once() {
    let mut scheduler = started(1, 2);
    for (now, next) in [(at(SHORTEST_RUN), 0), (at(2 * SHORTEST_RUN), 1)] {
        scheduler.request(9, History::default(), Wake::Reply, now);
        assert_eq!(scheduler.preempt(&0, None, false, now).unwrap().thread, 9);
        assert_eq!(scheduler.release(&9, None, now).1.unwrap().thread, next);
    }
}

#[test]
fn replies_cannot_starve_the_rest() {
    let (mut scheduler, mut running) = (started(1, 2), 0);
    scheduler.request(2, History::default(), Wake::Reply, JobTime(0));
    let turns = (1..).map(|turn| at(turn * MS)).take_while(|&now| now <= at(SLICE));
    for now in turns {
        let (past, next) = scheduler.release(&running, None, now);
        scheduler.request(running, past, Wake::Reply, now);
        running = next.unwrap().thread;
    }
    assert_eq!(running, 1);
}

#[test]
fn a_spinning_thread_goes_behind_all_that_wait_and_a_signalled_one_ahead() {
    let mut scheduler = started(1, 4);
    scheduler.hurry(&3);
    let next = |running: &usize| Some(scheduler.preempt(running, None, true, JobTime(1))?.thread);
    assert_eq!(Vec::from_iter(std::iter::successors(Some(0), next).take(5)), [0, 3, 1, 2, 0]);
}

#[test]
fn the_core_that_is_handed_on_is_the_one_that_the_host_frees() {
    let mut scheduler = started(2, 3);
    let (_, next) = scheduler.release(&0, Some(1), at(MS));
    assert_eq!(next, Some(Grant { thread: 2, core: 1, has_moved: true }));
    assert_eq!(scheduler.release(&1, None, at(MS)).0.last_core, 0);
}

#[test]
fn a_node_is_saturated_only_by_replies_that_no_thread_is_making_way_for() {
    let mut scheduler = started(1, 3);
    assert!(!scheduler.is_saturated());
    scheduler.request(8, History::default(), Wake::Reply, at(MS));
    assert_eq!(scheduler.review(None, at(MS)), Review::Preempt(0));
    assert!(!scheduler.is_saturated());
    scheduler.request(9, History::default(), Wake::Reply, at(MS));
    assert!(scheduler.is_saturated());
}

#[test]
fn a_core_takes_a_reply_that_last_ran_on_it_first() {
    let mut scheduler = started(2, 2);
    for (thread, last_core) in [(7, 0), (8, 0), (9, 1)] {
        scheduler.request(thread, History { last_core, ..History::default() }, Wake::Reply, at(MS));
    }
    assert_eq!(scheduler.release(&1, None, at(MS)).1.unwrap().thread, 9);
    assert_eq!(scheduler.release(&9, None, at(MS)).1.unwrap().thread, 7);
}

#[test]
fn threads_that_keep_starting_others_leave_an_old_one_its_share() {
    let (mut scheduler, mut now) = (started(1, 5), JobTime(0));
    let (mut running, mut turns) = (0, 0);
    for new in 5..1000 {
        let next = if running == 0 {
            (now, turns) = (now + SLICE, turns + 1);
            scheduler.preempt(&0, None, false, now)
        } else {
            now = now + 5 * MS;
            scheduler.request(new, History::default(), Wake::Start, now);
            scheduler.release(&running, None, now).1
        };
        running = next.unwrap().thread;
    }
    assert!(turns > 30, "{turns}");
}

#[test]
fn a_displaced_thread_gets_a_core_though_replies_never_stop() {
    let (mut scheduler, mut now, mut running) = (started(1, 1), JobTime(0), 0);
    scheduler.request(1, History::default(), Wake::Reply, now);
    assert!(scheduler.preempt(&running, None, false, now).is_some());
    running = 1;
    for replied in 2..50 {
        now = now + MS;
        scheduler.request(replied, History::default(), Wake::Reply, now);
        running = scheduler.release(&running, None, now).1.unwrap().thread;
        if running == 0 {
            return;
        }
    }
    panic!("it has waited for {now:?}");
}

#[test]
fn a_thread_that_ran_for_a_slice_need_not_wait_until_hundreds_have_caught_up() {
    let (mut scheduler, mut now) = (started(1, 256), at(2 * SLICE));
    let mut running = 0;
    while now < at(2 * LONGEST_ROUND) {
        running = scheduler.preempt(&running, None, false, now).unwrap().thread;
        if running == 0 {
            return;
        }
        now = now + SHORTEST_RUN;
    }
    panic!("it has waited for {now:?}");
}

#[test]
fn a_sleeper_waits_for_one_turn_at_most_though_all_others_have_missed_a_round() {
    let (mut scheduler, now) = (started(1, 256), at(2 * LONGEST_ROUND));
    scheduler.request(256, History::default(), Wake::Signal, now);
    let mut running = 0;
    let mut turn = || {
        running = scheduler.release(&running, None, now).1.unwrap().thread;
        running
    };
    assert!([turn(), turn()].contains(&256));
}

#[test]
fn a_thread_that_the_host_was_slow_to_wake_still_gets_to_run() {
    let (mut scheduler, woke) = (started(1, 1), at(5 * MS));
    scheduler.request(1, History::default(), Wake::Reply, JobTime(0));
    assert_eq!(scheduler.review(None, at(MS)), Review::Preempt(0));
    scheduler.begin_late(&0, woke);
    assert_eq!(scheduler.review(None, woke), Review::Again(woke + SHORTEST_RUN));
    assert_eq!(scheduler.review(None, woke + SHORTEST_RUN), Review::Preempt(0));
}

#[test]
fn a_thread_that_is_woken_for_a_shared_mutex_goes_first_and_keeps_its_core_until_it_unlocks() {
    let mut scheduler = started(1, 3);
    scheduler.request(8, History::default(), Wake::Reply, at(MS));
    scheduler.request(9, History::default(), Wake::Lock, at(MS));
    assert_eq!(scheduler.review(None, at(MS)), Review::Preempt(0));
    assert_eq!(scheduler.preempt(&0, None, false, at(MS)).unwrap().thread, 9);
    assert_eq!(scheduler.review(None, at(MS)), Review::Again(at(MS + SECTION)));
    scheduler.note_section(&9, Section::Over);
    assert_eq!(scheduler.review(None, at(MS)), Review::Preempt(9));
}

#[test]
fn a_holder_is_never_away_for_long_and_starves_nobody() {
    let (mut scheduler, mut now) = (started(1, 5), JobTime(0));
    let mut used = [Duration::ZERO; 5];
    while now < at(10_000 * MS) {
        match scheduler.review(None, now) {
            Review::Preempt(thread) => {
                scheduler.note_section(&0, Section::Inside);
                scheduler.preempt(&thread, None, false, now).unwrap();
            }
            Review::Again(then) => {
                let running = scheduler.cores[0].as_ref().unwrap().thread;
                assert!(running == 0 || then.since(now) <= SHORTEST_RUN);
                (used[running], now) = (used[running] + then.since(now), then);
            }
            Review::Nothing => panic!("four threads are waiting"),
        }
    }
    assert!(used.iter().all(|&used| used >= 10 * MS), "{used:?}");
}

#[test]
fn a_service_core_goes_first_and_is_never_taken_away() {
    let mut scheduler = started(2, 4);
    scheduler.request(8, History::default(), Wake::Reply, at(MS));
    scheduler.request(9, History::default(), Wake::Service, at(MS));
    assert_eq!(scheduler.review(Some(0), at(MS)), Review::Preempt(0));
    assert_eq!(scheduler.preempt(&0, None, false, at(MS)).unwrap().thread, 9);
    let much_later = at(1000 * MS);
    assert_eq!(scheduler.review(Some(0), much_later), Review::Preempt(1));
    assert_eq!(scheduler.review(Some(0), much_later), Review::Nothing);
}

#[test]
fn the_maker_of_a_team_waits_for_one_turn_and_not_for_a_round() {
    let mut scheduler = started(1, 100);
    scheduler.lead(0);
    assert_eq!(scheduler.preempt(&0, None, false, at(SLICE)).unwrap().thread, 1);
    assert_eq!(scheduler.preempt(&1, None, false, at(2 * SLICE)).unwrap().thread, 0);
    assert_eq!(scheduler.preempt(&0, None, false, at(3 * SLICE)).unwrap().thread, 2);
}

#[test]
fn a_maker_that_gave_way_to_a_reply_does_not_wait_for_that_threads_slice() {
    let mut scheduler = started(1, 100);
    scheduler.lead(0);
    scheduler.request(200, History::default(), Wake::Reply, at(2 * MS));
    assert_eq!(scheduler.preempt(&0, None, false, at(2 * MS)).unwrap().thread, 200);
    assert_eq!(scheduler.review(None, at(4 * MS)), Review::Preempt(200));
    assert_eq!(scheduler.preempt(&200, None, false, at(4 * MS)).unwrap().thread, 0);
}

#[test]
fn a_reply_does_not_wait_for_a_service_core_that_it_last_ran_on() {
    let mut scheduler = started(2, 1);
    assert_eq!(scheduler.request(9, History::default(), Wake::Service, at(MS)).unwrap().core, 1);
    for (thread, last_core) in [(7, 1), (8, 0)] {
        scheduler.request(thread, History { last_core, ..History::default() }, Wake::Reply, at(MS));
    }
    assert_eq!(scheduler.release(&0, None, at(MS)).1.unwrap().thread, 7);
}

#[test]
fn beside_a_service_core_a_long_queue_of_replies_preempts_later() {
    let mut scheduler = started(2, 1);
    scheduler.request(99, History::default(), Wake::Service, JobTime(0)).unwrap();
    for (threads, grace) in [(1..3, SHORTEST_RUN), (3..40, SECTION)] {
        threads
            .for_each(|it| _ = scheduler.request(it, History::default(), Wake::Reply, JobTime(0)));
        assert_eq!(scheduler.review(None, JobTime(0)), Review::Again(at(grace)));
    }
}

/// What each thread gets of one core in 20 s, if all compute and are stopped every 200 ms. They
/// always come back in the same order.
fn shares_between_stops(threads: usize, leaders: usize) -> Vec<Duration> {
    let (mut scheduler, mut now) = (started(1, threads), JobTime(0));
    (0..leaders).for_each(|it| scheduler.lead(it));
    let mut used = vec![Duration::ZERO; threads];
    for stop in (1..=100).map(|it| at(it * 200 * MS)) {
        while now < stop {
            let running = scheduler.cores[0].as_ref().unwrap().thread;
            match scheduler.review(None, now) {
                Review::Preempt(thread) => _ = scheduler.preempt(&thread, None, false, now),
                Review::Again(then) => {
                    used[running] += then.min(stop).since(now);
                    now = then.min(stop);
                }
                Review::Nothing => panic!("threads are waiting"),
            }
        }
        (0..threads).for_each(|it| scheduler.hurry(&it));
        let mut stopped = BTreeMap::new();
        while let Some(Running { thread, .. }) = scheduler.cores[0] {
            stopped.insert(thread, scheduler.release(&thread, None, now).0);
        }
        stopped
            .into_iter()
            .for_each(|(it, past)| _ = scheduler.request(it, past, Wake::Resume, now));
    }
    used
}

#[test]
fn stops_cost_no_thread_its_place() {
    let used = shares_between_stops(200, 0);
    assert!(used.iter().all(|&it| it >= 2 * SLICE), "{used:?}");
}

#[test]
fn makers_that_compute_do_not_keep_the_core_among_themselves() {
    for leaders in 1..=LEADERS {
        let used = shares_between_stops(7, leaders);
        assert!(used.iter().all(|&it| it >= 500 * MS), "{used:?}");
    }
}
