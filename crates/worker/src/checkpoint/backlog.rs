//! A queue in front of a disk, which may stick. Those who add to it keep it short by waiting their turn.

use std::collections::VecDeque;

use parking_lot::{Condvar, Mutex, MutexGuard};

pub struct Backlog<T> {
    capacity: usize,
    state: Mutex<State<T>>,
    has_work: Condvar,
    has_room: Condvar,
}

struct State<T> {
    items: VecDeque<T>,
    /// The number of the last of them.
    pushed: u64,
    /// Those, and the ones that are being worked on.
    unfinished: usize,
    is_closed: bool,
    is_abandoned: bool,
}

impl<T> State<T> {
    fn place_of(&self, item: u64) -> usize {
        self.items.len().saturating_sub((self.pushed.saturating_sub(item)) as usize)
    }
}

impl<T> Backlog<T> {
    pub fn new(capacity: usize) -> Backlog<T> {
        let (items, pushed, unfinished, is_closed, is_abandoned) = Default::default();
        let state = State { items, pushed, unfinished, is_closed, is_abandoned };
        let (has_work, has_room) = Default::default();
        Backlog { capacity, state: Mutex::new(state), has_work, has_room }
    }

    /// Never waits. Returns the item's number, from 1. It is dropped if the backlog is closed.
    pub fn push(&self, item: T) -> u64 {
        let mut state = self.state.lock();
        if !state.is_closed {
            state.items.push_back(item);
            state.pushed += 1;
            state.unfinished += 1;
            self.has_work.notify_one();
        }
        state.pushed
    }

    /// 1 if that item is next, and 0 once it has been taken.
    pub fn place_of(&self, item: u64) -> usize {
        self.state.lock().place_of(item)
    }

    pub fn is_overfull(&self) -> bool {
        self.state.lock().items.len() > self.capacity
    }

    pub fn await_room_for(&self, item: u64) {
        self.has_room.wait_while(&mut self.state.lock(), |it| it.place_of(item) > self.capacity);
    }

    /// For one who is in no hurry, and so leaves the room to others.
    pub fn await_fewer_than(&self, count: usize) {
        let must_wait = |state: &mut State<T>| state.unfinished >= count && !state.is_abandoned;
        self.has_room.wait_while(&mut self.state.lock(), must_wait);
    }

    /// Returns once the backlog is closed and empty.
    pub fn serve(&self, work: impl Fn(T)) {
        let mut state = self.state.lock();
        loop {
            self.has_work.wait_while(&mut state, |it| it.items.is_empty() && !it.is_closed);
            let Some(item) = state.items.pop_front() else { return };
            self.has_room.notify_all();
            MutexGuard::unlocked(&mut state, || work(item));
            state.unfinished -= 1;
            self.has_room.notify_all();
        }
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.has_work.notify_all();
    }

    /// Closes it, and drops what has not been taken. What has been is no longer waited for.
    pub fn abandon(&self) {
        self.close();
        let mut state = self.state.lock();
        state.unfinished -= std::mem::take(&mut state.items).len();
        state.is_abandoned = true;
        self.has_room.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn every_item_is_served_once_however_little_room_there_is() {
        let (backlog, served) = (Backlog::new(1), Mutex::new(Vec::new()));
        thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| backlog.serve(|item| served.lock().push(item)));
            }
            for item in 0..1000 {
                backlog.await_room_for(backlog.push(item));
                assert!(!backlog.is_overfull());
            }
            backlog.close();
        });
        served.lock().sort();
        assert_eq!(served.into_inner(), Vec::from_iter(0..1000));
    }

    #[test]
    fn a_stuck_disk_is_waited_for_only_once() {
        let backlog = Backlog::new(2);
        let numbers = [1, 2, 3].map(|item| backlog.push(item));
        assert_eq!(numbers.map(|it| backlog.place_of(it)), [1, 2, 3]);
        thread::scope(|scope| {
            scope.spawn(|| backlog.await_room_for(numbers[2]));
            backlog.abandon();
        });
        backlog.await_room_for(backlog.push(4));
        backlog.await_fewer_than(1);
        backlog.serve(|item| panic!("{item} was kept"));
    }
}
