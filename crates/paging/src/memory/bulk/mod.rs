//! Messages about long runs of pages, which wait here so that they hold up no miss behind them.
//!
//! An extent takes as long to send or to install as dozens of single pages, so each is a job for
//! whichever core comes next. This is the back-pressure too: while the mesh is congested, a request
//! waits here as a few words, and not as its pages in a send buffer. To the protocol that is only a
//! slow network. The queues are bounded by the frames that requesters have reserved.

mod intake;

use std::collections::VecDeque;

use antidote::Mutex;
use intake::Intake;
use tessellate_net::Class;
use tessellate_protocol::coherence::Message;
use tessellate_types::NodeId;

use crate::link::Link;
use crate::messages::Content;
use crate::stats::Stats;

/// Fewer pages are dealt with sooner than another core could take them over.
const LEAST_PAGES: u32 = 16;

type Received = (NodeId, Message<Content>);

pub struct BulkQueue {
    pub intake: Intake,
    link: &'static Link,
    stats: &'static Stats,
    queues: Mutex<Queues>,
}

#[derive(Default)]
struct Queues {
    to_install: Queue,
    to_send: Queue,
    arrivals: u64,
}

/// Each with its place among the arrivals.
type Queue = VecDeque<(u64, Received)>;

impl Queues {
    fn push(&mut self, asks: bool, received: Received) {
        self.arrivals += 1;
        let queue = if asks { &mut self.to_send } else { &mut self.to_install };
        queue.push_back((self.arrivals, received));
    }

    /// The oldest goes first. A node in a chain that preferred to install would pass nothing on.
    fn ready(&mut self, may_send: bool) -> &mut Queue {
        let place = |queue: &Queue| queue.front().map_or(u64::MAX, |(place, _)| *place);
        let sends = may_send && place(&self.to_send) < place(&self.to_install);
        if sends { &mut self.to_send } else { &mut self.to_install }
    }
}

impl BulkQueue {
    pub fn new(link: &'static Link, stats: &'static Stats) -> BulkQueue {
        BulkQueue {
            intake: Intake::new(link.cores.allowed().len()),
            link,
            stats,
            queues: Mutex::default(),
        }
    }

    /// Gives the message back if it is to be handled at once.
    pub fn offer(&self, from: NodeId, message: Message<Content>) -> Option<Message<Content>> {
        let (pages, asks) = (message.pages_to_copy(), message.content_pages() == 0);
        if !asks && pages > 1 {
            self.intake.on_arrival(pages, self.link.now());
        }
        let is_postponed = asks && !self.link.mesh.may_send(Class::of_pages(pages));
        if pages < LEAST_PAGES && !is_postponed {
            return Some(message);
        }
        self.stats.postponed.add(is_postponed.into());
        self.queues.lock().push(asks, (from, message));
        None
    }

    /// For any message that there is no time for now. It does not wait for the link.
    pub fn push(&self, from: NodeId, message: Message<Content>) {
        self.queues.lock().push(false, (from, message));
    }

    pub fn has_work(&self) -> bool {
        self.with_ready(|queue| !queue.is_empty())
    }

    pub fn take(&self) -> Option<Received> {
        self.with_ready(VecDeque::pop_front).map(|(_, received)| received)
    }

    fn with_ready<T>(&self, work: impl FnOnce(&mut Queue) -> T) -> T {
        work(self.queues.lock().ready(self.link.mesh.may_send(Class::Copy)))
    }
}
