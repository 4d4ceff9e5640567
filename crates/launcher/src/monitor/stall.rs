//! Says what a stalled job is waiting for.

use tessellate_figures::{Doing, LongWait};
use tessellate_report::{BUSY, Live, Node, time};

use crate::board::Board;

pub fn diagnose(board: &Board, live: &Live) -> Option<String> {
    // The nodes are let go when the program ends, though its children may go on for long.
    if live.state != "running" || board.job().is_some_and(|job| job.origin().has_ended()) {
        return None;
    }
    // A lock may be held for long by a thread that is at work, or is waiting for its input.
    let is_deadlock = Doing::ALL.iter().all(|&it| it.is_for_futex() || live.now(&[it]) == 0.0);
    let waits = board.watch.history.lock().waits();
    let wait = waits.iter().find(|it| it.doing.is_for_page() || is_deadlock);
    let reasons = [silence(&live.nodes), wait.map(|wait| describe(board, wait))];
    reasons.into_iter().flatten().reduce(|first, second| format!("{first}; {second}"))
}

/// Notices a program that may be waiting for something that it was refused.
#[derive(Default)]
pub struct Idleness {
    ticks: u64,
}

impl Idleness {
    /// Whether the program has now done next to nothing for exactly `limit` ticks.
    pub fn has_reached(&mut self, limit: u64, live: &Live) -> bool {
        /// A loop that sleeps between looks is now and then found computing.
        const IDLE_THREADS: f64 = 0.1;
        let is_idle = live.state == "running"
            && live.now(&BUSY) < IDLE_THREADS
            && live.now(&Doing::ALL) > 0.0;
        self.ticks = if is_idle { self.ticks + 1 } else { 0 };
        self.ticks == limit
    }
}

/// A node passes on the heartbeats of later ones, so the first that is silent is the likeliest cause.
fn silence(nodes: &[Node]) -> Option<String> {
    let mut silent = nodes.iter().enumerate().filter(|(_, it)| it.silent_s >= Node::SILENT_S);
    let (index, Node { address, silent_s, .. }) = silent.next()?;
    let others = match silent.count() {
        0 => String::new(),
        count => format!(" and {count} more"),
    };
    Some(format!("waiting for node {index} ({address}){others}, silent for {}", time(*silent_s)))
}

fn describe(board: &Board, wait: &LongWait) -> String {
    let watch = &board.watch;
    board.job().inspect(|job| watch.note_files(job.origin.get()));
    let LongWait { node, thread, doing, waited, data } = wait;
    let (files, _) = watch.history.lock().files_and_first_slice();
    // Instructions tell where the program was loaded, which a variable alone may not.
    let hot = watch.history.lock().recently_hot();
    let mut symbols = watch.symbols.lock();
    symbols.learn(&files, hot.places().chain([*data]));
    let (location, waited) = (symbols.locate(*data), time(waited.as_secs_f64()));
    let what = match doing {
        Doing::Lock => format!("the lock at {location}, and no thread is running"),
        _ => format!("page {:#x} ({location})", data.addr.page_floor().0),
    };
    format!("{thread} on {node} has waited {waited} for {what}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unbroken_idleness_is_noticed_and_only_once() {
        let live = |doing| {
            let mut node = Node::default();
            (node.recent[doing], node.recent.watched_micros) = (1, 1);
            Live { state: "running".into(), nodes: vec![node], ..Live::default() }
        };
        let mut idleness = Idleness::default();
        let ticks = [Doing::Threads, Doing::Computing, Doing::Call, Doing::Sleep, Doing::Threads];
        let noticed = ticks.map(|doing| idleness.has_reached(2, &live(doing)));
        assert_eq!(noticed, [false, false, false, true, false]);
    }
}
