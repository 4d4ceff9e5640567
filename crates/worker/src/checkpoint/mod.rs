//! This node's part in saving and restoring the job: see [`tessellate_wire::Step`].

mod index;
mod load;
mod save;

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::Duration;

use index::Index;
use parking_lot::Mutex;
pub use save::Saving;
use tessellate_protocol::coherence::ExtentSnapshot;
use tessellate_store::{Home, Writer};
use tessellate_types::Checkpoint;
use tessellate_wire::{Answer, NodeImage, Progress, Share, Step};

use crate::guest;
use crate::node::Node;

/// What is left in flight once threads have stopped takes a round trip or two.
const SETTLE_POLL: Duration = Duration::from_micros(100);

/// The thread that takes the launcher's steps, one after another.
pub fn serve(node: &'static Node, store: Home, steps: Receiver<Step>) {
    let mut checkpointer =
        Checkpointer { node, store, round: None, shares: Vec::new(), last_saved: Arc::default() };
    steps.into_iter().for_each(|step| checkpointer.take(step));
}

struct Checkpointer {
    node: &'static Node,
    store: Home,
    /// From `Stop` until `Cut`.
    round: Option<(Checkpoint, Result<Writer, String>)>,
    /// From `Shares` until `Load`.
    shares: Vec<Share>,
    /// Emptied by each cut, and set again if saving it succeeds.
    last_saved: Arc<Mutex<Option<(Checkpoint, Index)>>>,
}

impl Checkpointer {
    fn take(&mut self, step: Step) {
        let node = self.node;
        match step {
            Step::Stop(checkpoint) => {
                let writer = self.store.writer(checkpoint).map_err(|error| error.to_string());
                self.round = Some((checkpoint, writer));
                report(node, Progress::Stopped { sent: node.threads.stop_all() });
            }
            Step::Settle { arrivals } => {
                node.threads.await_arrivals(arrivals);
                node.memory.refuse_offers(true);
                node.return_leases(None);
                while !(node.memory.awaits_nothing() && node.authority.lock().is_settled()) {
                    thread::sleep(SETTLE_POLL);
                }
                report(node, Progress::Settled);
            }
            Step::Cut { replica, partner, base } => {
                // Otherwise a split between two idle nodes would fail every checkpoint for ever.
                node.probe(partner);
                self.cut(replica, base);
            }
            Step::Resume => {
                self.round = None;
                node.memory.refuse_offers(false);
                node.threads.resume_all();
            }
            Step::Shares(shares) => self.shares = shares,
            Step::Load(load) => {
                let shares = std::mem::take(&mut self.shares);
                report(node, Progress::Loaded(load::load(node, &self.store, *load, shares)))
            }
            Step::Start(threads) => threads.into_iter().for_each(|it| guest::restore(node, it)),
        }
    }

    fn cut(&mut self, replica: String, base: Option<Checkpoint>) {
        let node = self.node;
        let (checkpoint, writer) = self.round.take().expect("a cut follows a stop");
        probe_in_turn(node, checkpoint);
        // An uncommitted checkpoint's segments may be collected at any time.
        let previous = self.last_saved.lock().take().filter(|(saved, _)| Some(*saved) == base);
        let previous = previous.map(|(_, index)| index.worth_keeping()).unwrap_or_default();

        let started = writer.map(|writer| {
            let saving = Arc::new(Saving::new(writer));
            let snapshots: Vec<ExtentSnapshot> =
                node.cut(saving.clone(), |extent| previous.has(extent));
            (saving, snapshots)
        });
        let (regions, heap) = node.authority.lock().save();
        let threads = node.threads.parked_threads();
        let cpu_time = node.lifetime_usage().cpu;
        report(node, Progress::Cut(NodeImage { threads, regions, heap, cpu_time }));

        let last_saved = self.last_saved.clone();
        node.spawn("saver", move || {
            let saved = started.and_then(|(saving, snapshots)| {
                let (index, part) = saving.finish(node, &snapshots, previous, &replica)?;
                *last_saved.lock() = Some((checkpoint, index));
                Ok(part)
            });
            report(node, Progress::Saved(saved));
        });
    }
}

/// A split between any two idle nodes is found in the end, and not first by a recovery.
fn probe_in_turn(node: &Node, checkpoint: Checkpoint) {
    let others = Vec::from_iter(node.all().filter(|peer| *peer != node.id));
    let turn = (node.id.index() + checkpoint.0 as usize).checked_rem(others.len());
    turn.into_iter().for_each(|turn| node.probe(others[turn]));
}

fn report(node: &Node, progress: Progress) {
    node.relay.answer(Answer::Checkpoint(progress));
}

/// Does `work` for each item on several threads, and stops at an error.
fn in_parallel<T: Sync>(
    threads: usize,
    items: &[T],
    work: impl Fn(&T) -> Result<(), String> + Sync,
) -> Result<(), String> {
    let next = Mutex::new(items.iter());
    let take = || next.lock().next();
    thread::scope(|scope| {
        let run = || std::iter::from_fn(take).try_for_each(&work);
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(run)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a panic ends the process"))
    })
}
