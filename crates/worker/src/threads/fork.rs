//! Stopping all of the job's threads but one, for a fork or for a change of mappings that takes steps.
//!
//! One node takes turns for forks and sends both `Freeze` and `Thaw`, so that every node sees them
//! in the same order.

use parking_lot::Mutex;
use tessellate_linux::Interrupted;
use tessellate_protocol::mapping::Asker;
use tessellate_types::{NodeId, Tid};

use crate::link::Link;
use crate::mailbox::Mailbox;
use crate::messages::{Peer, PeerReply, unpack};

const FORK_TURNS: NodeId = NodeId(0);

pub struct Forks {
    link: &'static Link,
    /// Only on the node that takes turns.
    turn_taken: Mutex<bool>,
}

impl Forks {
    pub fn new(link: &'static Link) -> Forks {
        Forks { link, turn_taken: Mutex::new(false) }
    }

    pub fn stop_other_threads(&self, mailbox: &Mailbox, tid: Tid) -> Result<(), Interrupted> {
        let asker = mailbox.asker();
        self.link.tell(FORK_TURNS, Peer::BeginFork(asker, tid));
        for _ in self.link.all() {
            match mailbox.peer_reply() {
                // The call is made again once the other fork has stopped and released this thread.
                PeerReply::Busy => return Err(Interrupted),
                reply => unpack!(reply, PeerReply::Ack => ()),
            }
        }
        Ok(())
    }

    pub fn resume_other_threads(&self) {
        self.link.tell(FORK_TURNS, Peer::EndFork);
    }

    pub fn on_begin(&self, asker: Asker, tid: Tid) {
        let mut taken = self.turn_taken.lock();
        if std::mem::replace(&mut *taken, true) {
            return self.link.reply(asker, PeerReply::Busy);
        }
        self.link.all().for_each(|node| self.link.tell(node, Peer::Freeze(asker, tid)));
    }

    pub fn on_end(&self) {
        let mut taken = self.turn_taken.lock();
        self.link.all().for_each(|node| self.link.tell(node, Peer::Thaw));
        *taken = false;
    }
}
