//! Back-pressure. While the mesh is congested, a message that asks for a run of pages waits here,
//! where it takes a few words, and not as the pages themselves in a send buffer.
//!
//! To the protocol that is only a slow network. The queue is bounded by what nodes have asked for
//! and not yet got, and their threads wait for that. Single pages are never put off.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tessellate_protocol::coherence::{Body, Message};
use tessellate_types::NodeId;

use super::peer::Peer;
use crate::memory::Content;
use crate::node::{MOST_URGENT_PAGES, Node};

/// `Some` while a thread is working it off.
#[derive(Default)]
pub struct Postponed(Mutex<Option<Queue>>);

type Queue = VecDeque<(NodeId, Message<Content>)>;

impl Node {
    pub fn must_postpone(&self, message: &Message<Content>) -> bool {
        let pages = match &message.body {
            // The home may hold them itself.
            Body::Request(request) => request.need | request.want,
            Body::Recall(recall) | Body::Supply { recall, .. } => recall.send,
            _ => return false,
        };
        // Later ones must not take the room that earlier ones wait for.
        pages.count() > MOST_URGENT_PAGES
            && (self.mesh.is_congested() || self.postponed.0.lock().is_some())
    }

    pub fn postpone(&'static self, from: NodeId, message: Message<Content>) {
        self.stats.postponed.add(1);
        let start = || {
            self.spawn("postponed", || self.work_off());
            VecDeque::new()
        };
        self.postponed.0.lock().get_or_insert_with(start).push_back((from, message));
    }

    fn work_off(&'static self) {
        tessellate_sys::thread::mark_latency_critical();
        loop {
            self.mesh.await_room();
            let mut queue = self.postponed.0.lock();
            let Some((from, message)) = queue.as_mut().and_then(VecDeque::pop_front) else {
                return *queue = None;
            };
            drop(queue);
            self.on_peer(from, Peer::Coherence(message));
        }
    }
}
