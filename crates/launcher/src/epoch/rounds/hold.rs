//! For a change of members the threads stay stopped while their last checkpoint is saved, so that no work
//! is done twice. They are let go if a disk stands still, on a node or here. And an order that
//! waits for any checkpoint fails in the end if a node's disk is stuck.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, mem, thread};

use parking_lot::Mutex;
use tessellate_rollback::Sink;
use tessellate_types::Block;
use tessellate_wire::{self as wire, Step};

use crate::board::Board;
use crate::live::LiveEpoch;
use crate::order::{Operation, Order};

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
    pub job: Arc<LiveEpoch>,
    pub board: Arc<Board>,
    /// The change of members for which the threads are held, if they are.
    pub change: Option<Arc<Order>>,
    pub patience: Duration,
}

impl Hold {
    /// How long a node's saving may stand still before it says so.
    pub fn nodes_patience(&self) -> Duration {
        if self.change.is_some() { self.patience } else { self.patience + HOPELESS }
    }

    /// Also returns whether the threads were let go.
    pub fn during<T>(&self, save: impl FnOnce(&Stall) -> T) -> (T, bool) {
        *self.job.save_stall.lock() = Duration::ZERO;
        let stall = &Stall::default();
        watching(|| save(stall), |over| self.watch(stall, over))
    }

    fn watch(&self, own: &Stall, over: Over) -> bool {
        let mut has_let_go = false;
        while over.recv_timeout(LOOK) == Err(RecvTimeoutError::Timeout) {
            let on_nodes = mem::take(&mut *self.job.save_stall.lock());
            let stall = own.look().max(on_nodes);
            if self.change.is_some() && stall >= self.patience && !has_let_go {
                has_let_go = let_go(&self.job);
            }
            // A stop outwaits the launcher's own part, in which one sync of a large file can take minutes.
            let is_hopeless = |order: &Arc<Order>| match order.operation {
                Operation::Checkpoint => false,
                _ if self.change.as_ref().is_some_and(|it| Arc::ptr_eq(it, order)) => {
                    stall >= self.patience + HOPELESS
                }
                _ => on_nodes >= self.patience + HOPELESS,
            };
            for order in self.board.waiting_orders().into_iter().filter(is_hopeless) {
                let why =
                    "a disk is stuck, so no checkpoint can be made; mend it, or stop its node";
                self.job.warn(why);
                self.board.answer(&order, Err(why.into()));
            }
        }
        has_let_go
    }
}

/// Does `work` for stopped threads, and lets them go if it outlasts `patience`. Also returns whether it did.
pub fn for_at_most<T>(
    job: &LiveEpoch,
    patience: Option<Duration>,
    work: impl FnOnce() -> T,
) -> (T, bool) {
    let Some(patience) = patience else { return (work(), false) };
    watching(work, |over| {
        over.recv_timeout(patience) == Err(RecvTimeoutError::Timeout) && let_go(job)
    })
}

/// Is closed when the work is done.
type Over = mpsc::Receiver<()>;

/// With no thread to spare, the work is done unwatched.
fn watching<T>(work: impl FnOnce() -> T, watch: impl FnOnce(Over) -> bool + Send) -> (T, bool) {
    let (until_done, over) = mpsc::channel();
    thread::scope(|scope| {
        let watcher = thread::Builder::new().spawn_scoped(scope, || watch(over));
        let done = work();
        drop(until_done);
        (done, watcher.is_ok_and(|it| it.join().expect("a panic ends the process")))
    })
}

fn let_go(job: &LiveEpoch) -> bool {
    job.tell_all(wire::Order::Checkpoint(Step::Resume));
    job.warn("a disk is slow or stuck, so the threads go on while it is waited for");
    true
}
