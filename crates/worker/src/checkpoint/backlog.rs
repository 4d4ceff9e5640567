//! A bounded queue in front of a disk, which may stick.

use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

pub struct Backlog<T> {
    capacity: usize,
    patience: Duration,
    state: Mutex<State<T>>,
    has_work: Condvar,
    has_room: Condvar,
}

struct State<T> {
    items: Vec<T>,
    /// Those, and the ones that are being worked on.
    unfinished: usize,
    is_closed: bool,
}

/// No item was finished for too long. The rest have been dropped, and no more are taken.
#[derive(Debug, PartialEq)]
pub struct Stuck;

impl<T> Backlog<T> {
    pub fn new(capacity: usize, patience: Duration) -> Backlog<T> {
        let state = Mutex::new(State { items: Vec::new(), unfinished: 0, is_closed: false });
        Backlog { capacity, patience, state, has_work: Condvar::new(), has_room: Condvar::new() }
    }

    /// Waits for room, for as long as items are being finished.
    pub fn push(&self, item: T) -> Result<(), Stuck> {
        const LOOKS: u32 = 8;
        let (mut state, mut idle_looks) = (self.state.lock(), 0);
        while state.items.len() >= self.capacity {
            // Counted and not timed, so that a pause of the whole process is only one look.
            let is_idle = self.has_room.wait_for(&mut state, self.patience / LOOKS).timed_out();
            idle_looks = if is_idle { idle_looks + 1 } else { 0 };
            if idle_looks == LOOKS {
                state.unfinished -= std::mem::take(&mut state.items).len();
                state.is_closed = true;
                self.has_room.notify_all();
            }
        }
        if state.is_closed {
            return Err(Stuck);
        }
        state.items.push(item);
        state.unfinished += 1;
        self.has_work.notify_one();
        Ok(())
    }

    /// For one who is in no hurry, and so leaves the room to others.
    pub fn await_fewer_than(&self, count: usize) {
        self.has_room.wait_while(&mut self.state.lock(), |state| state.unfinished >= count);
    }

    /// Returns once the backlog is closed and empty.
    pub fn serve(&self, work: impl Fn(T)) {
        let mut state = self.state.lock();
        loop {
            self.has_work.wait_while(&mut state, |it| it.items.is_empty() && !it.is_closed);
            let Some(item) = state.items.pop() else { return };
            MutexGuard::unlocked(&mut state, || work(item));
            state.unfinished -= 1;
            self.has_room.notify_all();
        }
    }

    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.has_work.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn every_item_is_served_once_however_little_room_there_is() {
        let (backlog, served) = (Backlog::new(1, Duration::from_secs(60)), Mutex::new(Vec::new()));
        thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| backlog.serve(|item| served.lock().push(item)));
            }
            (0..1000).for_each(|item| backlog.push(item).unwrap());
            backlog.close();
        });
        served.lock().sort();
        assert_eq!(served.into_inner(), Vec::from_iter(0..1000));
    }

    #[test]
    fn a_stuck_disk_is_waited_for_only_once() {
        let backlog = Backlog::new(2, Duration::from_millis(40));
        let outcomes = [1, 2, 3, 4].map(|item| backlog.push(item));
        assert_eq!(outcomes, [Ok(()), Ok(()), Err(Stuck), Err(Stuck)]);
        backlog.await_fewer_than(1);
        backlog.serve(|item| panic!("{item} was kept"));
    }
}
