//! This node's part in the guest's mappings: see [`tessellate_protocol::mapping`].
//!
//! It is the authority for some zones. Each thread makes its own
//! requests through a [`client`].

mod client;

use std::sync::mpsc::{self, Receiver, SyncSender};

pub use client::MappingClient;
use parking_lot::Mutex;
use tessellate_protocol::Ticket;
use tessellate_protocol::mapping::{Asker, Authority, Effect, Reply};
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
    sweeps: SyncSender<Sweep>,
}

impl Mappings {
    pub fn start(mailboxes: &'static Mailboxes, discarder: &'static Discarder) -> Mappings {
        let &Discarder { link, queries, memory, directory } = discarder;
        let (sweeps, to_sweep) = mpsc::sync_channel(MOST_SWEEPS);
        link.spawn("sweeper", move || sweep(link, discarder, mailboxes.open(), to_sweep));
        let authority = Mutex::new(Authority::new(link.id, link.plan.nodes));
        Mappings { link, mailboxes, queries, memory, directory, discarder, authority, sweeps }
    }

    pub fn on_revoke(&self, asker: Asker, span: Span) {
        self.memory.cached_mappings.revoke(span);
        self.link.reply(asker, PeerReply::Ack);
    }

    pub fn on_reply(&self, ticket: Ticket, reply: Reply) {
        // Here and not in the thread that asked, or a revocation could come between.
        if let Reply::Rights(Some(region)) = reply {
            self.memory.cached_mappings.grant(region);
        }
        self.mailboxes.deliver(ticket, Mail::Peer(PeerReply::Mapping(reply)));
    }

    /// The effects are sent under the lock, which keeps them in order.
    pub fn with_authority(&self, step: impl FnOnce(&mut Authority, &mut Vec<Effect>)) {
        let (mut authority, mut effects) = (self.authority.lock(), Vec::new());
        step(&mut authority, &mut effects);
        for effect in effects {
            match effect {
                Effect::Reply(asker, reply) => self.link.reply(asker, PeerReply::Mapping(reply)),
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
