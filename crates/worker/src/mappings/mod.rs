//! This node's part in the guest's mappings: see [`tessellate_protocol::mapping`].
//!
//! It is the authority for some zones, and may hold range leases in others. Each thread makes its
//! own requests through a [`client`].

mod client;

use std::sync::mpsc::{self, Receiver, SyncSender};

pub use client::MappingClient;
use parking_lot::Mutex;
use tessellate_protocol::Ticket;
use tessellate_protocol::mapping::{Asker, Authority, Effect, Leaseholder, Reply};
use tessellate_types::{NodeId, Span};

use crate::directory::Directory;
use crate::discard::Discarder;
use crate::link::{Link, Queries};
use crate::mailbox::{Mail, Mailbox, Mailboxes};
use crate::memory::Memory;
use crate::messages::{Peer, PeerReply};

/// With more sweeps than this waiting, threads do their own.
const MOST_SWEEPS: usize = 64;

/// What is left of a `munmap` once no node has rights to its span. The authority keeps those addresses
/// from all use, and a checkpoint from being cut, until it hears that this is done.
struct Sweep {
    authority: NodeId,
    asker: Asker,
    spans: Vec<Span>,
}

pub struct Mappings {
    link: &'static Link,
    mailboxes: &'static Mailboxes,
    queries: &'static Queries,
    memory: &'static Memory,
    directory: &'static Directory,
    discarder: &'static Discarder,
    pub authority: Mutex<Authority>,
    leaseholder: Mutex<Leaseholder>,
    sweeps: SyncSender<Sweep>,
}

impl Mappings {
    pub fn start(mailboxes: &'static Mailboxes, discarder: &'static Discarder) -> Mappings {
        let &Discarder { link, queries, memory, directory } = discarder;
        let (sweeps, to_sweep) = mpsc::sync_channel(MOST_SWEEPS);
        link.spawn("sweeper", move || sweep(link, discarder, mailboxes.open(), to_sweep));
        let (authority, leaseholder) =
            (Mutex::new(Authority::new(link.id, link.plan.nodes)), Mutex::default());
        Mappings {
            link,
            mailboxes,
            queries,
            memory,
            directory,
            discarder,
            authority,
            leaseholder,
            sweeps,
        }
    }

    pub fn on_revoke(&self, asker: Asker, span: Span) {
        self.memory.cached_mappings.revoke(span);
        self.link.reply(asker, PeerReply::Ack);
    }

    pub fn on_reply(&self, from: NodeId, ticket: Ticket, reply: Reply) {
        match reply {
            Reply::RangeLease(region) => {
                return self.leaseholder.lock().on_lease(from, self.link.asker(ticket), region);
            }
            // Here and not in the thread that asked, or a revocation could come between.
            Reply::Rights(Some(region)) => self.memory.cached_mappings.grant(region),
            _ => {}
        }
        self.mailboxes.deliver(ticket, Mail::Peer(PeerReply::Mapping(reply)));
    }

    /// See [`tessellate_protocol::mapping::Leaseholder::return_leases`].
    pub fn return_leases(&self, which: Option<Asker>) {
        let lease_returns = self.leaseholder.lock().return_leases(which);
        lease_returns.into_iter().for_each(|(to, it)| self.link.tell(to, Peer::LeaseReturn(it)));
    }

    /// The effects are sent under the lock, which keeps them in order.
    pub fn with_authority(&self, step: impl FnOnce(&mut Authority, &mut Vec<Effect>)) {
        let (mut authority, mut effects) = (self.authority.lock(), Vec::new());
        step(&mut authority, &mut effects);
        for effect in effects {
            match effect {
                Effect::Reply(asker, reply) => self.link.reply(asker, PeerReply::Mapping(reply)),
                Effect::RecallLease(asker) => self.link.tell(asker.node, Peer::RecallLease(asker)),
                Effect::Revoke { node, span, asker } => {
                    self.link.tell(node, Peer::Revoke(asker, span))
                }
            }
        }
    }
}

/// The thread that finishes unmappings. Those that have queued up share their round trips.
fn sweep(link: &Link, discarder: &Discarder, mailbox: Mailbox, sweeps: Receiver<Sweep>) {
    while let Ok(first) = sweeps.recv() {
        let batch: Vec<Sweep> =
            [first].into_iter().chain(sweeps.try_iter().take(MOST_SWEEPS)).collect();
        let spans: Vec<Span> = batch.iter().flat_map(|sweep| &sweep.spans).copied().collect();
        discarder.discard(&mailbox, &spans);
        for Sweep { authority, asker, .. } in batch {
            link.tell(authority, Peer::FinishMapping(asker));
        }
    }
}
