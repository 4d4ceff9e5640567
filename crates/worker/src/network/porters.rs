//! Threads that do the copying for long runs of pages.
//!
//! An extent takes as long to send or to install as dozens of faults do. Handing that work on keeps
//! the receivers free for those, and lets several extents be worked on at once.

use std::collections::VecDeque;

use antidote::{Condvar, Mutex};
use tessellate_protocol::coherence::Message;
use tessellate_types::NodeId;

use crate::memory::Content;
use crate::node::Node;
use crate::tracing;

/// Fewer pages are dealt with sooner than another thread could be woken.
const LEAST_PAGES: u32 = 32;
/// More would only queue for the connections.
const MOST_PORTERS: usize = 4;

pub struct Porters {
    /// Bounded by the frames that requesters have reserved.
    loads: Mutex<VecDeque<(NodeId, Message<Content>)>>,
    has_load: Condvar,
}

impl Default for Porters {
    fn default() -> Porters {
        Porters { loads: Mutex::default(), has_load: Condvar::new() }
    }
}

impl Node {
    pub fn start_porters(&'static self) {
        (0..self.porter_count()).for_each(|_| self.spawn("porter", || self.work_as_porter()));
    }

    /// The protocol lets these messages overtake each other.
    pub fn on_coherence(&'static self, from: NodeId, message: Message<Content>) {
        tracing::received(from, &message);
        self.stats.note_arrival(&message);
        if message.pages_to_copy() < LEAST_PAGES || self.porter_count() == 0 {
            return self.handle(from, message);
        }
        self.porters.loads.lock().push_back((from, message));
        self.porters.has_load.notify_one();
    }

    fn porter_count(&self) -> usize {
        let is_useful = self.plan.shortcuts.porters && self.plan.nodes > 1 && self.cores.len() > 1;
        if is_useful { self.cores.len().min(MOST_PORTERS) } else { 0 }
    }

    fn work_as_porter(&'static self) {
        tessellate_sys::thread::mark_latency_critical();
        loop {
            let (from, message) = self.porters.next();
            self.handle(from, message);
        }
    }

    fn handle(&'static self, from: NodeId, message: Message<Content>) {
        let _span = tracing::handling(from, &message);
        let extent = message.extent;
        self.shard(extent).step(extent, |shard, host| shard.receive(host, from, message));
    }
}

impl Porters {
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
