//! Stopping all of the job's threads but one, for a fork or for a change of mappings that takes steps.
//!
//! One node takes turns for forks and sends both `Freeze` and `Thaw`, so that every node sees them
//! in the same order.
//!
//! A thread may be in a call to a disk that has stopped. So a freeze gives up after a while, and is
//! refused until that thread has come out. Only the one that asked for it waits meanwhile.

use std::time::Duration;

use parking_lot::Mutex;
use tessellate_linux::Interrupted;
use tessellate_protocol::mapping::Asker;
use tessellate_types::{NodeId, Tid};

use crate::cores::Wake;
use crate::link::Link;
use crate::mailbox::{Mail, Mailbox, Patience};
use crate::messages::{Peer, PeerReply, unpack};

const FORK_TURNS: NodeId = NodeId(0);
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(100);

pub struct Forks {
    link: &'static Link,
    /// Only on the node that takes turns.
    turn: Mutex<Option<Tid>>,
    /// It doubles when it runs out, or calls that are only slow might never all end in time.
    patience: Mutex<Duration>,
}

impl Forks {
    pub fn new(link: &'static Link) -> Forks {
        Forks { link, turn: Mutex::new(None), patience: Mutex::new(FIRST_PATIENCE) }
    }

    pub fn stop_other_threads(&self, mailbox: &Mailbox, tid: Tid) -> Result<(), Interrupted> {
        let asker = mailbox.asker();
        self.link.tell(FORK_TURNS, Peer::BeginFork(asker, tid));
        let (deadline, mut is_late) = (self.link.now() + *self.patience.lock(), false);
        for _ in self.link.all() {
            let Some(mail) = mailbox.next(Wake::Reply, Patience::UntilDone, Some(deadline))? else {
                *self.patience.lock() *= 2;
                return self.give_up(mailbox, tid);
            };
            match unpack!(mail, Mail::Peer(reply) => reply) {
                // The call is made again once the other fork has stopped and released this thread.
                PeerReply::Busy => return Err(Interrupted),
                PeerReply::Late => is_late = true,
                reply => unpack!(reply, PeerReply::Ack => ()),
            }
        }
        if is_late {
            return self.give_up(mailbox, tid);
        }
        *self.patience.lock() = FIRST_PATIENCE;
        Ok(())
    }

    fn give_up(&self, mailbox: &Mailbox, tid: Tid) -> Result<(), Interrupted> {
        self.resume_other_threads(tid);
        mailbox.sleep(Patience::UntilWanted, Some(self.link.now() + RETRY_AFTER))?;
        Err(Interrupted)
    }

    pub fn resume_other_threads(&self, tid: Tid) {
        self.link.tell(FORK_TURNS, Peer::EndFork(tid));
    }

    pub fn on_begin(&self, asker: Asker, tid: Tid) {
        let mut turn = self.turn.lock();
        if turn.is_some() {
            return self.link.reply(asker, PeerReply::Busy);
        }
        *turn = Some(tid);
        self.link.all().for_each(|node| self.link.tell(node, Peer::Freeze(asker, tid)));
    }

    /// A thread that has given up may never have had the turn.
    pub fn on_end(&self, tid: Tid) {
        let mut turn = self.turn.lock();
        if turn.take_if(|it| *it == tid).is_some() {
            self.link.all().for_each(|node| self.link.tell(node, Peer::Thaw));
        }
    }
}
