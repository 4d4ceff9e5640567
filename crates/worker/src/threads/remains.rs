//! What an inspection wants of the node's threads.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tessellate_types::Tid;
use tessellate_wire::ThreadImage;
use tessellate_wire::inspection::{Crash, LastState};

use super::ThreadTable;
use crate::mailbox::Interrupt;

/// Of the threads that have ended with their process.
#[derive(Default)]
pub struct Remains {
    pub threads: Vec<LastState>,
    pub crash: Option<Box<Crash>>,
    /// The launcher has asked for them, so the program has ended.
    pub are_taken: bool,
}

/// A poke with no signal behind it is one that the program cannot tell.
pub fn ask_for_portraits(table: &ThreadTable, wanted: &[Tid]) {
    let state = table.state.lock();
    for thread in wanted.iter().filter_map(|tid| state.threads.get(tid)) {
        thread.owes_portrait.store(true, SeqCst);
        thread.raise(Interrupt::Poke);
    }
}

/// Stops the threads, and leaves out those that take longer than `patience`.
pub fn take(table: &ThreadTable, patience: Duration) -> (Vec<LastState>, Option<Box<Crash>>) {
    table.halt();
    let mut state = table.state.lock();
    table.fewer_running.wait_while_for(&mut state, |state| !state.is_quiet(None), patience);
    let parked = state.parked.values().filter(|it| it.thread.separate_child.is_none());
    let last = |ThreadImage { thread, vector_state, .. }: &ThreadImage| LastState {
        thread: thread.tid,
        registers: thread.registers,
        vector_state: vector_state.clone(),
    };
    let mut remains = table.remains.lock();
    remains.are_taken = true;
    (parked.map(last).chain(remains.threads.iter().cloned()).collect(), remains.crash.clone())
}
