//! Having a node's threads take their next tasks together.
//!
//! Tasks that follow each other in a queue tend to use neighbouring bytes: the slices of a shuffle, or the
//! columns of a matrix. If nodes take turns at the queue, each fetches whole pages for a few bytes of them.
//!
//! So a thread that has waited for pages of arrays *stops* when it next misses at a lock, until a *cohort* of its node's
//! threads has gathered. That costs nothing while the others keep the link or the cores busy. There is
//! no telling which lock is the queue's, so the cohort meets again at each, until its threads are back at their data.

use std::cmp::Reverse;
use std::time::Duration;

use tessellate_types::{Addr, Tid};

/// Fewer misses between two locks are no part of a task's data.
const LEAST_MISSES: u32 = 3;
/// A page holds this many slices of 128 bytes.
const LARGEST: usize = 32;
/// Threads that take more locks than this without fetching data are doing something else.
const MOST_LOCKS: usize = 16;

/// How many of a node's threads make a cohort. As many again are left to keep it busy.
pub fn quorum(threads: usize) -> usize {
    (threads / 2).clamp(1, LARGEST)
}

/// A thread's misses since its last lock.
#[derive(Clone, Copy, Default)]
pub struct Stretch {
    pub waited: Duration,
    misses: u32,
    /// Those at an instruction where another thread had missed last.
    in_company: u32,
    /// Those that fewer threads would have got through as fast: they shared the page, or the node was busy.
    redundant: u32,
}

impl Stretch {
    pub fn on_miss(&mut self, waited: Duration, is_in_company: bool, is_redundant: bool) {
        self.waited += waited;
        self.misses = self.misses.saturating_add(1);
        self.in_company = self.in_company.saturating_add(is_in_company.into());
        self.redundant = self.redundant.saturating_add(is_redundant.into());
    }

    pub fn is_long(&self) -> bool {
        self.misses >= LEAST_MISSES
    }

    /// A thread with work of its own kind may be the one that all others wait for, so it never stops.
    pub fn is_worth_stopping(&self) -> bool {
        self.is_long()
            && self.in_company >= self.misses.div_ceil(2)
            && self.redundant >= self.misses / 3
    }
}

/// `W` is whatever wakes a thread. Each call returns those that may go on.
pub struct Cohort<W> {
    /// Until it has gathered, its quorum.
    size: usize,
    members: Vec<Tid>,
    /// It meets only once at each.
    passed: Vec<Addr>,
    /// Members that go different ways wait at different locks.
    stops: Vec<Stop<W>>,
}

struct Stop<W> {
    lock: Addr,
    /// How many had been passed when the first came.
    round: usize,
    waiting: Vec<(Tid, W)>,
}

impl<W> Cohort<W> {
    pub fn new(size: usize) -> Cohort<W> {
        Cohort { size, members: Vec::new(), passed: Vec::new(), stops: Vec::new() }
    }

    /// Returns whether it was still gathering.
    pub fn join(&mut self, thread: Tid) -> bool {
        let has_room = self.passed.is_empty() && self.members.len() < self.size;
        self.members.extend(has_room.then_some(thread));
        has_room
    }

    pub fn stop(&mut self, thread: Tid, lock: Addr, waker: W) -> Vec<W> {
        let round = self.passed.len();
        if round >= MOST_LOCKS || self.passed.contains(&lock) || !self.members.contains(&thread) {
            return vec![waker];
        }
        match self.stops.iter_mut().find(|it| it.lock == lock) {
            Some(stop) => stop.waiting.push((thread, waker)),
            None => self.stops.push(Stop { lock, round, waiting: vec![(thread, waker)] }),
        }
        self.go_on_if_whole()
    }

    pub fn leave(&mut self, thread: Tid) -> Vec<W> {
        self.size -= self.members.extract_if(.., |it| *it == thread).count();
        self.go_on_if_whole()
    }

    /// If that thread is still waiting, the cohort goes on without those who have not come.
    pub fn give_up(&mut self, thread: Tid) -> Vec<W> {
        if !self.stops.iter().flat_map(|it| &it.waiting).any(|it| it.0 == thread) {
            return Vec::new();
        }
        self.passed.extend(self.stops.iter().map(|it| it.lock));
        let wakers;
        (self.members, wakers) = self.stops.drain(..).flat_map(|it| it.waiting).unzip();
        self.size = self.members.len();
        wakers
    }

    /// Those who have waited longest are behind, and a few are likelier to be on a detour than many.
    fn go_on_if_whole(&mut self) -> Vec<W> {
        let is_whole = self.stops.iter().map(|it| it.waiting.len()).sum::<usize>() >= self.size;
        self.stops.sort_by_key(|it| Reverse((it.round, it.waiting.len())));
        let Some(stop) = self.stops.pop_if(|_| is_whole) else { return Vec::new() };
        self.passed.push(stop.lock);
        stop.waiting.into_iter().map(|(_, waker)| waker).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COUNTER: Addr = Addr(1);
    const DETOUR: Addr = Addr(2);
    const TALLY: Addr = Addr(3);
    const QUEUE: Addr = Addr(4);

    fn stop(cohort: &mut Cohort<i32>, threads: &[i32], lock: Addr) -> Vec<i32> {
        threads.iter().flat_map(|&it| cohort.stop(Tid(it), lock, it)).collect()
    }

    fn gathered() -> Cohort<i32> {
        let mut cohort = Cohort::new(3);
        assert_eq!([1, 2, 3, 4].map(|it| cohort.join(Tid(it))), [true, true, true, false]);
        assert_eq!(stop(&mut cohort, &[1, 2], COUNTER), [0; 0]);
        assert_eq!(stop(&mut cohort, &[3], COUNTER), [1, 2, 3]);
        cohort
    }

    #[test]
    fn members_that_go_different_ways_come_to_the_queue_together() {
        let cohort = &mut gathered();
        assert_eq!(stop(cohort, &[1, 2], DETOUR), [0; 0]);
        assert_eq!(stop(cohort, &[3], TALLY), [3]);
        assert_eq!(stop(cohort, &[3], QUEUE), [1, 2]);
        assert_eq!(stop(cohort, &[1], TALLY), [1]);
        assert_eq!(stop(cohort, &[1], QUEUE), [0; 0]);
        assert_eq!(stop(cohort, &[2], QUEUE), [3, 1, 2]);
    }

    #[test]
    fn nobody_waits_for_those_that_left_or_were_left() {
        let cohort = &mut gathered();
        assert_eq!(stop(cohort, &[1, 2], TALLY), [0; 0]);
        assert_eq!(cohort.give_up(Tid(1)), [1, 2]);
        assert_eq!(stop(cohort, &[1, 3], QUEUE), [3]);
        assert_eq!([cohort.give_up(Tid(2)), cohort.leave(Tid(3))], [[0; 0]; 2]);
        assert_eq!(cohort.leave(Tid(2)), [1]);
    }

    #[test]
    fn only_one_of_many_alike_stops_and_only_if_that_is_free() {
        let stops = |misses, is_in_company, is_redundant| {
            let mut stretch = Stretch::default();
            (0..misses).for_each(|_| stretch.on_miss(Duration::ZERO, is_in_company, is_redundant));
            stretch.is_worth_stopping()
        };
        assert!(stops(100, true, true));
        assert!(!stops(100, true, false) && !stops(100, false, true) && !stops(2, true, true));
    }
}
