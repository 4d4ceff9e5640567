//! This node's part in the guest's mappings: see [`tessellate_protocol::mapping`].
//!
//! It is the authority for some zones. Each thread makes its own
//! requests through a [`client`], and may leave the end of an unmapping to the [`sweeper`].

mod client;
mod sweeper;

use std::sync::mpsc::Sender;
mod reliance;

pub use client::MappingClient;
use parking_lot::Mutex;
pub use reliance::Reliance;
use reliance::Reliances;
use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::Outcome;
use tessellate_protocol::mapping::{Asker, Authority, Effect, Reply};
use tessellate_types::{Addr, NodeId, Span};

use crate::discard::Discarder;
use crate::link::{Link, Queries};
use crate::mailbox::{Mail, Mailbox, Mailboxes};
use crate::memory::{CachedMappings, Memory};
use crate::messages::{Peer, PeerReply, unpack};

pub struct Mappings {
    link: &'static Link,
    mailboxes: &'static Mailboxes,
    queries: &'static Queries,
    memory: &'static Memory,
    discarder: &'static Discarder,
    sweeper: Sender<sweeper::Sweep>,
    pub authority: Mutex<Authority>,
    pub reliances: Reliances,
}

impl Mappings {
    /// Returns once the sweeper has done all that it has been given so far.
    pub fn await_sweeper(&self, mailbox: &Mailbox) {
        self.sweeper.send(sweeper::Sweep::Marker(mailbox.asker())).expect("the sweeper never ends");
        unpack!(mailbox.peer_reply(), PeerReply::Ack => ());
    }

    pub fn new(mailboxes: &'static Mailboxes, discarder: &'static Discarder) -> Mappings {
        let &Discarder { link, queries, memory, .. } = discarder;
        let authority = Mutex::new(Authority::new(link.id, link.plan.nodes));
        let reliances = Reliances::default();
        link.spawn("discards", || discarder.serve_as_home(&mailboxes.open()));
        let sweeper = sweeper::start(mailboxes, discarder);
        Mappings { link, sweeper, mailboxes, queries, memory, discarder, authority, reliances }
    }

    /// Has `node` cache its rights to the region at `addr`. Nobody waits for that.
    pub fn send_rights(&self, addr: Addr, node: NodeId) {
        self.memory.cached_mappings.send_for(addr, node);
    }

    pub fn on_revoke(&self, asker: Asker, span: Span, revoke_lines: impl FnOnce()) {
        self.memory.cached_mappings.revoke(span);
        self.end_dependent_waits(span);
        revoke_lines();
        self.reliances.acknowledge(self.link, asker, span);
    }

    /// Each is answered as if there were no room, and so begins again. What it sent for is then only a guess.
    fn end_dependent_waits(&self, span: Span) {
        let waits = self.memory.cached_mappings.dependent_waits.lock().clone();
        for (page, ticket) in waits.into_iter().filter(|it| span.contains(it.0.addr())) {
            let was_waiting = self.memory.as_handler(|actions| {
                self.memory.shard(page.extent()).step(actions, |shard, host| {
                    let is_waiting = !shard.is_pinned(page.extent(), ticket);
                    is_waiting.then(|| shard.release(host, page.extent(), ticket)).is_some()
                })
            });
            if was_waiting {
                self.mailboxes.deliver(ticket, Mail::Pages(Outcome::NoRoom));
            }
        }
    }

    pub fn on_reply(&self, ticket: Ticket, reply: Reply) {
        // Here and not in the thread that asked, or a revocation could come between.
        if let Reply::Rights(Some(region)) = reply {
            self.memory.cached_mappings.grant(region);
        }
        if ticket != CachedMappings::NOBODY {
            self.mailboxes.deliver(ticket, Mail::Peer(PeerReply::Mapping(reply)));
        }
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
