//! For a change of members the threads stay stopped while their checkpoint is saved, so that no work
//! is done twice. They are let go if a disk stands still, on a node or here.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use tessellate_origin::Sink;
use tessellate_types::Block;
use tessellate_wire::{self as wire, Step};

use crate::board::{Board, Order};
use crate::epoch::job::Job;

/// Time is counted in these, so that a pause of this process is only one.
const LOOK: Duration = Duration::from_millis(250);
/// A disk that stands still for this much longer than threads would wait is not just slow.
const HOPELESS: Duration = Duration::from_secs(30);

/// How long the launcher's own part of the saving has got no further. `None` while it has none.
#[derive(Default)]
pub struct Stall(Mutex<Option<Duration>>);

impl Stall {
    pub fn on_progress(&self) {
        *self.0.lock() = Some(Duration::ZERO);
    }

    pub fn on_wait_for_nodes(&self) {
        *self.0.lock() = None;
    }

    fn look(&self) -> Duration {
        let mut time = self.0.lock();
        *time = time.map(|time| time + LOOK);
        time.unwrap_or_default()
    }
}

/// Counts each block as progress.
pub struct Watched<'a>(pub &'a mut dyn Sink, pub &'a Stall);

impl Sink for Watched<'_> {
    fn append(&mut self, bytes: &[u8]) -> io::Result<Block> {
        self.0.append(bytes).inspect(|_| self.1.on_progress())
    }
}

pub struct Hold {
    pub job: Arc<Job>,
    pub board: Arc<Board>,
    pub order: Arc<Order>,
    pub patience: Duration,
}

impl Hold {
    /// Also returns whether the threads are still stopped.
    pub fn during<T>(&self, save: impl FnOnce(&Stall) -> T) -> (T, bool) {
        *self.job.save_stall.lock() = Duration::ZERO;
        let (stall, (until_saved, over)) = (&Stall::default(), mpsc::channel());
        thread::scope(|scope| {
            let watcher = scope.spawn(move || self.watch(stall, over));
            let saved = save(stall);
            drop(until_saved);
            (saved, watcher.join().expect("a panic ends the process"))
        })
    }

    fn watch(&self, own: &Stall, over: mpsc::Receiver<()>) -> bool {
        let mut is_held = true;
        while over.recv_timeout(LOOK) == Err(RecvTimeoutError::Timeout) {
            let stall = own.look().max(*self.job.save_stall.lock());
            if stall >= self.patience && std::mem::take(&mut is_held) {
                self.job.tell_all(wire::Order::Checkpoint(Step::Resume));
                self.job
                    .warn("a disk is slow or stuck, so the threads go on while it is waited for");
            }
            if stall >= self.patience + HOPELESS {
                let why =
                    "a disk is stuck, so no checkpoint can be made; mend it, or stop its node";
                self.board.answer(&self.order, Err(why.into()));
                break;
            }
        }
        is_held
    }
}
