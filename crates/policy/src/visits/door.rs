//! The queue of threads that have come to a lock in person.
//!
//! The runtime keeps it, so the lock itself sees one or two threads, however it is made and however many wait.
//! Those near the front fetch their needs meanwhile, and run in the order in which they are ready. The rest sleep
//! until they are called.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_types::{JobTime, Tid};

/// Enough to keep a lock busy while each fetches for a dozen round trips.
const MOST_PREPARING: usize = 128;
/// If nobody leaves for so long, more and more are let in, since the front may be waiting for one of them.
const STALL: Duration = Duration::from_millis(50);

/// `T` is how to call a thread.
pub struct Door<T> {
    queue: VecDeque<(Tid, Option<T>)>,
    /// So many at the front have prepared.
    ready: usize,
    /// So many of those have been let in.
    running: usize,
    /// How many have left.
    passed: usize,
    /// Since one last did. However long all threads were stopped, that counts as one.
    stalls: usize,
    /// When either last changed.
    moved_at: JobTime,
    /// If not, only a thread that runs alone can tell whether it is inside.
    pub names_holder: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// It asks again when it is called, or at that time.
    Wait(JobTime),
    Prepare,
    Run,
}

impl<T> Default for Door<T> {
    fn default() -> Door<T> {
        let (queue, ready, running, passed, stalls, moved_at, names_holder) = Default::default();
        Door { queue, ready, running, passed, stalls, moved_at, names_holder }
    }
}

impl<T> Door<T> {
    pub fn join(&mut self, thread: Tid, now: JobTime) {
        if self.queue.is_empty() {
            (self.stalls, self.moved_at) = (0, now);
        }
        self.queue.push_back((thread, None));
    }

    /// It will be called by `bell`, if it must wait.
    pub fn ask(&mut self, thread: Tid, is_ready: bool, bell: T, now: JobTime) -> Turn {
        if now.since(self.moved_at) >= STALL {
            (self.stalls, self.moved_at) = (self.stalls + 1, now);
            // They may be past the lock, and asleep.
            self.queue.drain(..self.running);
            self.ready -= std::mem::take(&mut self.running);
        }
        let Some(mut place) = self.place_of(thread) else { return Turn::Run };
        if is_ready && place >= self.ready {
            self.queue.swap(place, self.ready);
            (place, self.ready) = (self.ready, self.ready + 1);
            if place == 0 {
                (self.stalls, self.moved_at) = (0, now);
            }
        }
        let admitted = if is_ready { self.most_running() } else { self.preparing() };
        let stalls = place.checked_sub(admitted).map_or(0, |ahead| 1 + ahead.isqrt());
        self.queue[place].1 = (stalls > self.stalls).then_some(bell);
        match stalls.saturating_sub(self.stalls) {
            0 if is_ready => {
                self.queue.swap(place, self.running.min(place));
                self.running += usize::from(place >= self.running);
                Turn::Run
            }
            0 => Turn::Prepare,
            more => Turn::Wait(self.moved_at + STALL * more as u32),
        }
    }

    /// Returns whom to call. If it `has_taught` more needs, that is all who have fetched theirs.
    pub fn leave(&mut self, thread: Tid, has_taught: bool, now: JobTime) -> Vec<T> {
        // Even if it had been given up on. Otherwise a queue at the lock itself would keep letting more in.
        (self.stalls, self.moved_at) = (0, now);
        let Some(place) = self.place_of(thread) else { return Vec::new() };
        self.queue.remove(place);
        self.ready -= usize::from(place < self.ready);
        self.running -= usize::from(place < self.running);
        self.passed += 1;
        let (running, ready, preparing) = (self.most_running(), self.ready, self.preparing());
        let near = self.queue.iter_mut().take(preparing).enumerate();
        let due = near.filter(|&(place, _)| place < running || place >= ready || has_taught);
        due.filter_map(|(_, it)| it.1.take()).collect()
    }

    fn place_of(&self, thread: Tid) -> Option<usize> {
        self.queue.iter().position(|it| it.0 == thread)
    }

    fn most_running(&self) -> usize {
        1 + usize::from(self.names_holder)
    }

    /// Little is known of their needs at first.
    fn preparing(&self) -> usize {
        MOST_PREPARING.min(8 + 4 * self.passed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: JobTime = JobTime(1 << 30);

    fn door(threads: i32) -> Door<i32> {
        let mut door = Door::default();
        (0..threads).for_each(|thread| door.join(Tid(thread), START));
        door
    }

    /// It prepares at once, if it may.
    fn runs(door: &mut Door<i32>, thread: i32, now: JobTime) -> bool {
        let is_ready = door.place_of(Tid(thread)).is_some_and(|place| place < door.ready);
        (is_ready || door.ask(Tid(thread), false, thread, now) == Turn::Prepare)
            && door.ask(Tid(thread), true, thread, now) == Turn::Run
    }

    #[test]
    fn each_thread_is_called_twice_at_most_however_long_the_queue() {
        let (mut door, mut calls) = (door(1000), [0; 1000]);
        let mut awake = Vec::from_iter(0..1000);
        for next in 0..1000 {
            awake.retain(|&thread| runs(&mut door, thread, START));
            assert_eq!(awake, [next]);
            awake = door.leave(Tid(next), false, START);
            awake.iter().for_each(|&thread| calls[thread as usize] += 1);
        }
        assert_eq!(calls.into_iter().max(), Some(2));
    }

    #[test]
    fn one_that_is_ready_passes_those_that_are_not() {
        let mut door = door(3);
        assert_eq!([2, 0].map(|thread| runs(&mut door, thread, START)), [true, false]);
        assert_eq!(door.leave(Tid(2), false, START), [0]);
    }

    #[test]
    fn all_are_let_in_if_the_front_waits_for_one_of_them() {
        let (mut door, mut waiting) = (door(1000), Vec::from_iter(0..1000));
        for stalls in 0..=32 {
            waiting.retain(|&thread| !runs(&mut door, thread, START + stalls * STALL));
        }
        assert_eq!(waiting, []);
    }

    #[test]
    fn a_checkpoints_pause_lets_in_few() {
        let mut door = door(100);
        assert_eq!((0..100).filter(|&it| runs(&mut door, it, START)).count(), 1);
        assert_eq!((1..100).filter(|&it| runs(&mut door, it, START + 1000 * STALL)).count(), 2);
    }

    #[test]
    fn one_that_never_leaves_holds_the_rest_up_once() {
        let (mut door, later) = (door(5), START + STALL);
        (0..5).for_each(|thread| _ = runs(&mut door, thread, START));
        assert!(runs(&mut door, 1, later));
        assert_eq!(door.leave(Tid(1), false, later), [2]);
    }

    #[test]
    fn no_more_are_let_in_while_those_of_a_stall_get_through() {
        let (mut door, mut waiting, mut now) = (door(120), Vec::from_iter(0..120), START);
        let mut inside = Vec::new();
        for _ in 0..5 {
            inside.extend(waiting.extract_if(.., |&mut thread| runs(&mut door, thread, now)));
            now = now + STALL;
        }
        assert!(inside.len() > 20, "{inside:?}");
        for &thread in &inside[..20] {
            door.leave(Tid(thread), false, now);
            now = now + STALL / 2;
            assert!(!waiting.iter().any(|&thread| runs(&mut door, thread, now)));
        }
    }

    #[test]
    fn a_lesson_calls_those_that_have_prepared() {
        let mut door = door(5);
        (0..5).for_each(|thread| _ = runs(&mut door, thread, START));
        assert_eq!(door.leave(Tid(0), true, START), [1, 2, 3, 4]);
    }
}
