//! A reading that may be slow to take, for a thread that must keep time.

use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::Scope;
use std::time::Duration;

pub struct Gauge<T> {
    ask: SyncSender<()>,
    readings: Receiver<T>,
    last: T,
}

impl<T: Copy + Default + Send> Gauge<T> {
    /// `read` runs on a thread of its own.
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        read: impl Fn() -> T + Send + 'scope,
    ) -> Gauge<T>
    where
        T: 'scope,
    {
        let ((ask, requests), (tell, readings)) = (mpsc::sync_channel(1), mpsc::channel());
        let serve = move || requests.iter().for_each(|()| _ = tell.send(read()));
        tessellate_sys::thread::start_in(scope, serve);
        Gauge { ask, readings, last: T::default() }
    }

    /// A new reading, or the last one if that takes longer than `patience`.
    pub fn read(&mut self, patience: Duration) -> T {
        let late = self.readings.try_iter().last();
        let _ = self.ask.try_send(());
        self.last = self.readings.recv_timeout(patience).ok().or(late).unwrap_or(self.last);
        self.last
    }
}

#[test]
fn a_reading_that_is_stuck_gives_way_to_the_last() {
    std::thread::scope(|scope| {
        let (supply, values) = mpsc::channel();
        let mut gauge = Gauge::start(scope, move || values.recv().unwrap_or(2));
        supply.send(1).unwrap();
        assert_eq!(gauge.read(Duration::MAX), 1);
        assert_eq!([(); 3].map(|()| gauge.read(Duration::ZERO)), [1; 3]);
        drop(supply);
        assert_eq!(gauge.read(Duration::MAX), 2);
    });
}
