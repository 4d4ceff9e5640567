//! Threads that do the copying for long runs of pages.
//!
//! An extent takes as long to send or to install as dozens of faults do. Handing that work on keeps
//! the receivers free for those, and lets several extents be worked on at once.

use std::collections::VecDeque;

use antidote::{Condvar, Mutex};
use tessellate_protocol::coherence::Message;
use tessellate_types::NodeId;

use super::Memory;
use crate::link::Link;
use crate::messages::Content;
use crate::tracing;

/// Fewer pages are dealt with sooner than another thread could be woken.
const LEAST_PAGES: u32 = 32;
/// More would only queue for the connections.
const MOST_PORTERS: usize = 4;

pub struct Porters {
    memory: &'static Memory,
    count: usize,
    /// Bounded by the frames that requesters have reserved.
    loads: Mutex<VecDeque<(NodeId, Message<Content>)>>,
    has_load: Condvar,
}

impl Porters {
    pub fn start(memory: &'static Memory) -> &'static Porters {
        let Link { plan, cores, .. } = memory.link;
        let is_useful = plan.shortcuts.porters && plan.nodes > 1 && cores.len() > 1;
        let count = if is_useful { cores.len().min(MOST_PORTERS) } else { 0 };
        let porters = Porters { memory, count, loads: Mutex::default(), has_load: Condvar::new() };
        let porters: &Porters = Box::leak(Box::new(porters));
        (0..count).for_each(|_| memory.link.spawn("porter", || porters.work()));
        porters
    }

    /// The protocol lets these messages overtake each other.
    pub fn on_coherence(&self, from: NodeId, message: Message<Content>) {
        tracing::received(from, &message);
        self.memory.stats.note_arrival(&message);
        if message.pages_to_copy() < LEAST_PAGES || self.count == 0 {
            return self.memory.receive(from, message);
        }
        self.loads.lock().push_back((from, message));
        self.has_load.notify_one();
    }

    fn work(&self) {
        tessellate_sys::thread::mark_latency_critical();
        loop {
            let (from, message) = self.next();
            self.memory.receive(from, message);
        }
    }

    fn next(&self) -> (NodeId, Message<Content>) {
        let mut loads = self.loads.lock();
        loop {
            match loads.pop_front() {
                Some(load) => return load,
                None => loads = self.has_load.wait(loads),
            }
        }
    }
}
