//! Copies that wait for a disk, which may stick. Those who add them keep them few by waiting their turn.

use std::collections::VecDeque;

use parking_lot::{Condvar, Mutex, MutexGuard};

/// How many bytes had been added to a queue, up to and including one item. It is never 0.
pub type Position = u64;

pub struct Queue<T> {
    room_bytes: u64,
    state: Mutex<State<T>>,
    has_work: Condvar,
    has_room: Condvar,
}

struct State<T> {
    items: VecDeque<(T, Position)>,
    added: Position,
    taken: Position,
    /// The items, and those that are being worked on.
    unfinished: usize,
    is_closed: bool,
    is_abandoned: bool,
}

impl<T> Queue<T> {
    pub fn new(room_bytes: u64) -> Queue<T> {
        let (items, added, taken, unfinished, is_closed, is_abandoned) = Default::default();
        let state = State { items, added, taken, unfinished, is_closed, is_abandoned };
        let (has_work, has_room) = Default::default();
        Queue { room_bytes, state: Mutex::new(state), has_work, has_room }
    }

    /// Never waits. The item is dropped if the queue is closed.
    pub fn push(&self, item: T, bytes: u64) -> Position {
        let state = &mut *self.state.lock();
        if !state.is_closed {
            state.added += bytes;
            state.items.push_back((item, state.added));
            state.unfinished += 1;
            self.has_work.notify_one();
        }
        state.added
    }

    /// How many bytes wait, up to and including that item.
    pub fn bytes_through(&self, item: Position) -> u64 {
        item.saturating_sub(self.state.lock().taken)
    }

    pub fn is_overfull(&self) -> bool {
        let state = self.state.lock();
        state.added - state.taken > self.room_bytes
    }

    /// Waits until there is room for what has been added so far. What comes later is not waited for.
    pub fn await_room(&self) {
        let mut state = self.state.lock();
        let added = state.added;
        self.has_room.wait_while(&mut state, |it| added > it.taken + self.room_bytes);
    }

    /// For one who is in no hurry, and so leaves the room to others.
    pub fn await_fewer_than(&self, count: usize) {
        let must_wait = |state: &mut State<T>| state.unfinished >= count && !state.is_abandoned;
        self.has_room.wait_while(&mut self.state.lock(), must_wait);
    }

    /// Returns once the queue is closed and empty.
    pub fn serve(&self, work: impl Fn(T)) {
        let mut state = self.state.lock();
        loop {
            self.has_work.wait_while(&mut state, |it| it.items.is_empty() && !it.is_closed);
            let Some((item, position)) = state.items.pop_front() else { return };
            state.taken = position;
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
        let state = &mut *self.state.lock();
        state.unfinished -= std::mem::take(&mut state.items).len();
        (state.taken, state.is_abandoned) = (state.added, true);
        self.has_room.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn every_item_is_served_once_however_little_room_there_is() {
        let (queue, served) = (Queue::new(2), Mutex::new(Vec::new()));
        thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| queue.serve(|item| served.lock().push(item)));
            }
            for item in 0..1000 {
                queue.push(item, 1 + item % 3);
                queue.await_room();
                assert!(!queue.is_overfull());
            }
            queue.close();
        });
        served.lock().sort();
        assert_eq!(served.into_inner(), Vec::from_iter(0..1000));
    }

    #[test]
    fn a_stuck_disk_is_waited_for_only_once() {
        let queue = Queue::new(50);
        let positions = [10, 20, 30].map(|bytes| queue.push(bytes, bytes));
        assert_eq!(positions.map(|it| queue.bytes_through(it)), [10, 30, 60]);
        assert!(queue.is_overfull());
        thread::scope(|scope| {
            scope.spawn(|| queue.await_room());
            queue.abandon();
        });
        assert_eq!(queue.bytes_through(queue.push(100, 100)), 0);
        queue.await_room();
        queue.await_fewer_than(1);
        queue.serve(|item| panic!("{item} was kept"));
    }
}
