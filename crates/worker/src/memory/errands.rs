//! The system calls that follow from a step of the protocol: sending messages and waking threads.
//!
//! Either may cost the caller its core, and on a crowded node it is then milliseconds before a guest
//! thread runs again. So they wait until the shard is unlocked, and on such a node a guest thread
//! leaves the sending, with the connection's lock, to the *courier*. A thread that receives
//! messages saves up its errands until it has dealt with all that have come.

use std::cell::RefCell;
use std::mem;
use std::sync::OnceLock;
use std::thread::{self, Thread};

use antidote::Mutex;
use tessellate_net::{Batch, Lane};
use tessellate_types::NodeId;

use super::Memory;
use crate::messages::Peer;

/// A receiver holds nothing back for more steps than this.
const MOST_SAVED_STEPS: u32 = 64;

thread_local!(static ERRANDS: RefCell<Errands> = RefCell::default());

#[derive(Default)]
struct Errands {
    role: Role,
    messages: Vec<(NodeId, Peer)>,
    sleepers: Vec<Thread>,
    batch: Batch,
    saved_steps: u32,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Role {
    Guest,
    /// It promises to call [`on_lull`] before it next waits.
    Receiver,
    #[default]
    Other,
}

#[derive(Default)]
pub struct Courier {
    bag: Mutex<Vec<(NodeId, Peer)>>,
    thread: OnceLock<Thread>,
}

/// Has the calling thread's errands seen to when it is dropped.
pub struct Due(pub &'static Memory);

pub fn take_role(role: Role) {
    ERRANDS.with_borrow_mut(|errands| errands.role = role);
}

/// The message may be overtaken by any other.
pub fn send(to: NodeId, message: Peer) {
    ERRANDS.with_borrow_mut(|errands| errands.messages.push((to, message)));
}

pub fn wake(sleeper: Option<Thread>) {
    ERRANDS.with_borrow_mut(|errands| errands.sleepers.extend(sleeper));
}

/// A receiver has dealt with all that has come.
pub fn on_lull(memory: &Memory) {
    ERRANDS.with_borrow_mut(|errands| errands.run(memory));
}

impl Drop for Due {
    fn drop(&mut self) {
        let memory = self.0;
        ERRANDS.with_borrow_mut(|errands| match errands.role {
            _ if !memory.link.plan.shortcuts.batching => errands.run(memory),
            Role::Receiver if errands.saved_steps < MOST_SAVED_STEPS && !errands.has_bulk() => {
                errands.saved_steps += 1;
                errands.queue_messages(memory);
            }
            Role::Guest if !errands.messages.is_empty() && memory.mailboxes.is_crowded() => {
                memory.courier.take(&mut errands.messages);
                errands.run(memory);
            }
            _ => errands.run(memory),
        });
    }
}

impl Errands {
    fn has_bulk(&self) -> bool {
        self.messages.iter().any(|(_, message)| message.lane() == Lane::Bulk)
    }

    fn queue_messages(&mut self, memory: &Memory) {
        for (to, message) in self.messages.drain(..) {
            memory.link.mesh.queue(&mut self.batch, to, message.lane(), &message);
        }
    }

    fn run(&mut self, memory: &Memory) {
        self.saved_steps = 0;
        self.sleepers.drain(..).for_each(|sleeper| sleeper.unpark());
        self.queue_messages(memory);
        memory.link.mesh.send_batch(&mut self.batch);
    }
}

impl Courier {
    fn take(&self, messages: &mut Vec<(NodeId, Peer)>) {
        self.bag.lock().append(messages);
        // If it has yet to start, it looks before it first sleeps.
        self.thread.get().inspect(|courier| courier.unpark());
    }
}

/// The courier's thread.
pub fn carry(memory: &'static Memory) {
    tessellate_sys::thread::mark_latency_critical();
    memory.courier.thread.get_or_init(thread::current);
    let mut errands = Errands::default();
    loop {
        mem::swap(&mut errands.messages, &mut memory.courier.bag.lock());
        errands.run(memory);
        thread::park();
    }
}
