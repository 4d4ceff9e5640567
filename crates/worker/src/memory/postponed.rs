//! Back-pressure. While the mesh is congested, a message that asks for a run of pages waits here,
//! where it takes a few words, and not as the pages themselves in a send buffer.
//!
//! To the protocol that is only a slow network. The queue is bounded by what nodes have asked for
//! and not yet got, and their threads wait for that. Single pages are never put off.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tessellate_protocol::coherence::{Body, Message};
use tessellate_types::NodeId;

use super::Porters;
use crate::link::Link;
use crate::messages::{Content, MOST_URGENT_PAGES};
use crate::stats::Stats;

pub struct Postponed {
    link: &'static Link,
    stats: &'static Stats,
    /// `Some` while a thread is working it off.
    queue: Mutex<Option<Queue>>,
    porters: &'static Porters,
}

type Queue = VecDeque<(NodeId, Message<Content>)>;

impl Postponed {
    pub fn new(link: &'static Link, stats: &'static Stats, porters: &'static Porters) -> Postponed {
        Postponed { link, stats, queue: Mutex::default(), porters }
    }

    /// Where every coherence message from another node goes first.
    pub fn on_coherence(&'static self, from: NodeId, message: Message<Content>) {
        match self.must_postpone(&message) {
            true => self.postpone(from, message),
            false => self.porters.on_coherence(from, message),
        }
    }

    fn must_postpone(&self, message: &Message<Content>) -> bool {
        let pages = match &message.body {
            // The home may hold them itself.
            Body::Request(request) => request.need | request.want,
            Body::Recall(recall) | Body::Supply { recall, .. } => recall.send,
            _ => return false,
        };
        // Later ones must not take the room that earlier ones wait for.
        pages.count() > MOST_URGENT_PAGES
            && (self.link.mesh.is_congested() || self.queue.lock().is_some())
    }

    fn postpone(&'static self, from: NodeId, message: Message<Content>) {
        self.stats.postponed.add(1);
        let start = || {
            self.link.spawn("postponed", || self.work_off());
            VecDeque::new()
        };
        self.queue.lock().get_or_insert_with(start).push_back((from, message));
    }

    fn work_off(&self) {
        tessellate_sys::thread::mark_latency_critical();
        loop {
            self.link.mesh.await_room();
            let mut queue = self.queue.lock();
            let Some((from, message)) = queue.as_mut().and_then(VecDeque::pop_front) else {
                return *queue = None;
            };
            drop(queue);
            self.porters.on_coherence(from, message);
        }
    }
}
