//! Excerpts: a list's blocks come to the thread that follows it many at a time, and without the rest of their pages.
//!
//! The [`reader`] asks the owner of the block that it has missed. That node is the [`lender`]. It follows
//! the list for as long as it has the blocks, and seals their pages, so that the copies stay true until they are back.
//!
//! ```text
//! reader --Ask--> lender --Lent--> reader --Back--> lender
//!                    \--Recall--> reader, if a page must change or the loan is old
//! ```
//!
//! A reader says `Back` only once its thread can neither use the excerpt nor come to.

mod lender;
mod reader;

use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use antidote::Mutex;
use lender::Lender;
pub use reader::Reader;
use rustc_hash::FxHashMap;
use tessellate_policy::lists::{Beginnings, Owners};
use tessellate_protocol::Ticket;
use tessellate_protocol::mapping::Asker;
use tessellate_sys::ExcerptTable;
use tessellate_types::{NodeId, Span};

use crate::faults::Parts;
use crate::mailbox::{Mail, Mailboxes};
use crate::messages::{ExcerptMessage, Peer, PeerReply};

pub struct Excerpts {
    parts: Parts,
    mailboxes: &'static Mailboxes,
    lender: Lender,
    /// Those that this node's threads have or have asked for. Its lock comes before any table's.
    borrowed: Mutex<FxHashMap<Ticket, Borrowed>>,
    beginnings: Mutex<Beginnings>,
    owners: Mutex<Owners>,
    threads: AtomicU32,
}

struct Borrowed {
    lender: NodeId,
    table: Arc<ExcerptTable>,
    /// All of its blocks are in this.
    within: Span,
}

impl Excerpts {
    pub fn new(parts: Parts, mailboxes: &'static Mailboxes) -> Excerpts {
        let (borrowed, beginnings, owners, threads) = Default::default();
        Excerpts {
            parts,
            mailboxes,
            lender: Lender::new(parts),
            borrowed,
            beginnings,
            owners,
            threads,
        }
    }

    pub fn on_message(&'static self, from: NodeId, message: ExcerptMessage) {
        let asker = |ticket| Asker { node: from, ticket };
        match message {
            ExcerptMessage::Ask(ticket, walk) => self.lender.on_ask(asker(ticket), walk),
            ExcerptMessage::Back(ticket) => self.lender.on_back(asker(ticket)),
            ExcerptMessage::Lent(ticket, excerpt) if self.borrowed.lock().contains_key(&ticket) => {
                self.mailboxes.deliver(ticket, Mail::Peer(PeerReply::Excerpt(excerpt)))
            }
            // The first `Back` may have come before the loan was made.
            ExcerptMessage::Lent(ticket, _) => self.tell(from, ExcerptMessage::Back(ticket)),
            ExcerptMessage::Recall(ticket) => self.take_away(ticket),
        }
    }

    /// The node has just given up its rights to `span`. When this returns, no thread uses an excerpt there.
    pub fn revoke(&self, span: Span) {
        let borrowed = self.borrowed.lock();
        let affected = borrowed.iter().filter(|(_, it)| it.within.overlaps(span));
        let tickets = Vec::from_iter(affected.map(|(&ticket, _)| ticket));
        drop(borrowed);
        tickets.into_iter().for_each(|ticket| self.take_away(ticket));
    }

    /// Its thread may be running, or still waiting for it.
    fn take_away(&self, ticket: Ticket) {
        let mut borrowed = self.borrowed.lock();
        let Some(Borrowed { lender, table, .. }) = borrowed.remove(&ticket) else { return };
        table.close();
        drop(borrowed);
        self.tell(lender, ExcerptMessage::Back(ticket));
        self.mailboxes.deliver(ticket, Mail::Peer(PeerReply::Excerpt(Box::default())));
    }

    fn tell(&self, to: NodeId, message: ExcerptMessage) {
        self.parts.link.tell(to, Peer::Excerpts(message));
    }
}
