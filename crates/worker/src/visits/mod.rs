//! Sending a critical section to its lock, so that the lock stays where it is: see [`tessellate_visit`].
//!
//! A thread that misses becomes a [`traveller`], with a [`loan`] of the pages in its [`luggage`]. The word's owner is
//! its [`host`], and runs it on a [`bench`] of withdrawn pages. What it must wait for there is an [`errand`].
//!
//! The thread waits for its answer whatever happens, so it neither moves, stops nor takes a signal
//! while it is away. No visit is under way, then, at a checkpoint or a fork. If either node is lost,
//! the whole job goes back to a checkpoint.
//!
//! A visit that waits may be in another's way, through its loan. So its thread calls it back after a time.

mod bench;
mod errand;
mod host;
mod loan;
mod luggage;
mod traveller;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::fence;

use antidote::Mutex;
use crossbeam_queue::SegQueue;
use errand::{Errand, Errands};
use host::Host;
use tessellate_policy::visits::Habits;
use tessellate_protocol::futex::{Answer, Op};
use tessellate_protocol::mapping::Asker;
use tessellate_types::{Access, Addr, NodeId, Region, Sharing};
use tessellate_wire::Placement;
pub use traveller::Traveller;

use crate::faults::Parts;
use crate::lease::Lease;
use crate::mailbox::{Mail, Mailbox, Mailboxes};
use crate::memory::Memory;
use crate::messages::{SHARDS, Visit, unpack};
use crate::placement::Placer;

pub struct Visits {
    parts: Parts,
    mailboxes: &'static Mailboxes,
    placer: &'static Placer,
    lease: Arc<Lease>,
    /// No other lock is taken while this one is held.
    habits: Mutex<Habits>,
    /// Its lock comes before all others.
    host: Mutex<Host>,
    /// For whoever has the host's lock, so that no handler waits for it.
    inbox: SegQueue<Work>,
    errands: Errands,
}

enum Work {
    Serve(Box<Visit>),
    SendBack(Asker),
    /// And whether it could be done.
    FinishErrand(Errand, bool),
}

impl Visits {
    pub fn new(
        parts: Parts,
        mailboxes: &'static Mailboxes,
        placer: &'static Placer,
        lease: Arc<Lease>,
    ) -> Visits {
        let (habits, host, inbox, errands) = Default::default();
        Visits { parts, mailboxes, placer, lease, habits, host, inbox, errands }
    }

    pub fn on_visit(&'static self, visit: Visit) {
        self.inbox.push(Work::Serve(Box::new(visit)));
        self.work();
    }

    /// Ignored unless that visit is waiting here.
    pub fn on_call_back(&'static self, asker: Asker) {
        self.inbox.push(Work::SendBack(asker));
        self.work();
    }

    /// Then every lock belongs on the one node that has threads.
    fn is_gathered(&self) -> bool {
        self.parts.link.plan.placement != Placement::Spread && !self.placer.is_spread()
    }

    fn work(&'static self) {
        // Either the holder of the lock sees what was pushed, or whoever pushed it gets the lock.
        let has_work = || {
            fence(SeqCst);
            !self.inbox.is_empty()
        };
        while has_work()
            && let Ok(mut host) = self.host.try_lock()
        {
            let mut batch = Vec::new();
            while let Some(work) = self.inbox.pop() {
                match work {
                    Work::Serve(visit) => batch.push(*visit),
                    Work::SendBack(asker) => host.send_back(self, asker),
                    Work::FinishErrand(errand, is_done) => {
                        host.on_errand_done(self, errand, is_done)
                    }
                }
            }
            if !batch.is_empty() {
                host.serve(self, batch, None);
            }
        }
    }

    /// For a cut, once all threads have stopped. Returns whether nothing is left of any visit.
    pub fn settle(&'static self) -> bool {
        self.work();
        let (host, memory) = (self.host.lock(), self.parts.memory);
        for index in 0..SHARDS {
            for extent in memory.with_shard(index, |it| Vec::from_iter(it.extents_with_kept())) {
                memory.as_handler(|actions| {
                    memory.shard(extent).step(actions, |shard, host| shard.map_kept(host, extent))
                });
            }
        }
        host.is_idle()
    }
}

/// The word's owner, if it has one, and whether its page has been stored to.
fn locate(memory: &'static Memory, mailbox: &Mailbox, word: Addr) -> Option<(NodeId, bool)> {
    let ticket = mailbox.ticket();
    memory.step(word.page().extent(), |shard, host| shard.futex(host, ticket, word, Op::Locate));
    match unpack!(mailbox.wait(), Mail::Futex(answer) => answer) {
        Answer::Owner(owner, is_dirty) => Some((owner, is_dirty)),
        _ => None,
    }
}

/// Whether visitors may store there. Other processes may use a shared mapping.
fn is_plain(region: Region) -> bool {
    region.mapping.sharing == Sharing::Private && region.mapping.prot.allows(Access::Write)
}

fn is_known_plain(memory: &Memory, addr: Addr) -> bool {
    memory.cached_mappings.region(addr).is_some_and(is_plain)
}

fn is_fixed_code(region: Region) -> bool {
    let prot = region.mapping.prot;
    prot.covers(tessellate_types::Prot::EXEC)
        && !prot.allows(Access::Write)
        && region.mapping.sharing == Sharing::Private
}
