//! Lent lines, driven against the network and the node's pages: see [`tessellate_lines`].
//!
//! - A thread's [`borrowing`] turns its faults into needs and guesses. Its loans are in an [`account`].
//! - Its [`foresight`] says which faults those are, and what to guess.
//! - Nodes agree on the [`tables`], and hold a [`trial`] of lines against pages.
//! - At a line that many write, it has a [`proxy`] on the keeper's node run its instructions.
//! - The keepers are with the node's memory. Threads of the runtime's [`fetch`] the pages that they wish for.
//!
//! No lock is held while records are delivered, since those for this node are handled on the spot.

mod account;
mod borrowing;
mod fetch;
mod foresight;
mod proxy;
mod tables;
mod trial;

use std::sync::Arc;

use account::Accounts;
pub use borrowing::{Borrowed, Borrowing};
use fetch::Fetchers;
use proxy::{FIRST_PROXY, Proxies};
use tables::Tables;
use tessellate_lines::{Body, News, Post, Record};
use tessellate_net::Lane;
use tessellate_protocol::mapping::Asker;
use tessellate_types::{Backing, Extent, NodeId, Prot, Region, Registers, Span};

use crate::faults::Parts;
use crate::lease::Lease;
use crate::mailbox::Mailboxes;
use crate::memory::KeptShard;
use crate::messages::{LinesMessage, Peer, PeerReply};

const PREFETCHED_LINES: usize = 64;

pub struct LentLines {
    parts: Parts,
    mailboxes: &'static Mailboxes,
    lease: Arc<Lease>,
    accounts: Accounts,
    fetchers: Fetchers,
    proxies: Proxies,
    tables: Tables,
}

/// What is left to do once keepers and borrowers are unlocked.
#[derive(Default)]
struct Outbox {
    post: Post,
    news: Vec<News>,
    homecomings: Vec<(Asker, Option<Registers>)>,
}

/// Whether the region's pages may be kept.
fn is_lendable(region: Region) -> bool {
    region.mapping.backing == Backing::Zeroes && region.mapping.prot == Prot::READ_WRITE
}

impl LentLines {
    pub fn new(parts: Parts, mailboxes: &'static Mailboxes, lease: Arc<Lease>) -> LentLines {
        LentLines {
            parts,
            mailboxes,
            lease,
            accounts: Accounts::default(),
            fetchers: Fetchers::default(),
            proxies: Proxies::default(),
            tables: Tables::default(),
        }
    }

    pub fn on_message(&'static self, from: NodeId, message: LinesMessage) {
        self.with_outbox(|out| match message {
            LinesMessage::Frame(records) => self.receive(from, &records, out),
            LinesMessage::Visit(visit) => {
                self.tables.trial.lines_written.add(1);
                self.proxies.on_visit(self, visit, out)
            }
            LinesMessage::Table(instruction, span) => {
                self.tables.add(&self.parts, instruction, span)
            }
            LinesMessage::Report(report) => self.tables.trial.judge(&self.parts, from, *report),
            LinesMessage::Verdict(verdict) => self.tables.obey(&self.parts, verdict),
            LinesMessage::Close(extent, pages) => out
                .step(&mut self.parts.memory.kept.shard(extent), |it, post| {
                    it.keeper.close(extent, pages, &it.frames, post)
                }),
        });
    }

    /// The node has just given up its rights to `span`. When this returns, no thread uses a line there.
    pub fn revoke(&'static self, span: Span) {
        self.with_outbox(|out| {
            self.accounts.revoke(span, &mut out.post);
            self.proxies.revoke(span, &mut out.post);
        });
    }

    /// Before a cut. Returns whether every line that this node keeps is at home, to stay until `resume`.
    pub fn suspend(&'static self) -> bool {
        let shards = self.parts.memory.kept.shards();
        self.with_outbox(|out| {
            let answers =
                shards.map(|mut it| out.step(&mut it, |it, post| it.keeper.suspend(post)));
            answers.filter(|is_at_home| !is_at_home).count() == 0
        })
    }

    pub fn resume(&'static self) {
        let shards = self.parts.memory.kept.shards();
        self.with_outbox(|out| {
            shards.for_each(|mut it| out.step(&mut it, |it, _| it.keeper.resume()));
        });
    }

    /// Does `work`, and then all that follows from it here. It never waits.
    fn with_outbox<T>(&'static self, work: impl FnOnce(&mut Outbox) -> T) -> T {
        let (link, mut out) = (self.parts.link, Outbox::default());
        let result = work(&mut out);
        loop {
            let own = out.post.take(link.id);
            let frames =
                out.post.drain().map(|(to, it)| (to, Peer::Lines(LinesMessage::Frame(it))));
            let replies = out.homecomings.drain(..).map(|(Asker { node, ticket }, registers)| {
                (node, Peer::Reply(ticket, PeerReply::Registers(registers.map(Box::new))))
            });
            self.send(replies.chain(frames));
            out.news.sort_unstable();
            out.news.dedup();
            for news in out.news.drain(..) {
                match news {
                    News::Wished { extent, is_needed } => {
                        self.fetchers.add(self, extent, is_needed)
                    }
                    News::Closed(extent) => self.make_whole(extent),
                }
            }
            if own.is_empty() {
                return result;
            }
            self.receive(link.id, &own, &mut out);
        }
    }

    fn send(&self, messages: impl IntoIterator<Item = (NodeId, Peer)>) {
        let (link, mut has_queued) = (self.parts.link, false);
        for (to, message) in messages {
            match to == link.id {
                true => link.tell(to, message),
                false => link.mesh.queue(to, Lane::Urgent, &message),
            }
            has_queued |= to != link.id;
        }
        if has_queued && !link.cores.is_coalescing() {
            link.mesh.send_queued();
        }
    }

    fn receive(&self, from: NodeId, records: &[Record], out: &mut Outbox) {
        let addressee = |it: &Record| (!it.is_for_keeper()).then_some(it.borrower);
        for run in records.chunk_by(|one, next| addressee(one) == addressee(next)) {
            match addressee(&run[0]) {
                Some(FIRST_PROXY..) => self.proxies.receive(self, run, out),
                Some(borrower) => self.accounts.get(borrower).receive(self, run, &mut out.post),
                None => self.receive_as_keeper(from, run, out),
            }
        }
    }

    fn receive_as_keeper(&self, from: NodeId, records: &[Record], out: &mut Outbox) {
        let shard = |record: &Record| self.parts.memory.kept.shard(record.line.extent());
        let written = records.iter().filter(|it| matches!(it.body, Body::Written(_)));
        self.tables.trial.lines_written.add(written.count() as u32);
        for records in records.chunks(PREFETCHED_LINES) {
            records[1..].iter().for_each(|record| shard(record).frames.prefetch(record.line));
            for record in records {
                out.step(&mut shard(record), |it, post| {
                    it.keeper.receive(from, record, &mut it.frames, post)
                });
            }
        }
    }

    /// Gives the pager those of the extent's closing pages whose lines are all at home.
    fn make_whole(&self, extent: Extent) {
        let Parts { memory, stats, .. } = self.parts;
        memory.as_handler(|actions| {
            let (mut pager, mut kept) = (memory.shard(extent), memory.kept.shard(extent));
            let pages = kept.keeper.take_closed(extent);
            if !pages.is_empty() {
                let content = kept.frames.remove(extent, pages);
                drop(kept);
                memory.frames.vacate(pages.count());
                pager.step(actions, |shard, host| shard.end_loan(host, extent, (pages, content)));
                stats.pages_closed.add(pages.count());
            }
        });
    }
}

impl Outbox {
    fn step<T>(
        &mut self,
        shard: &mut KeptShard,
        step: impl FnOnce(&mut KeptShard, &mut Post) -> T,
    ) -> T {
        let result = step(shard, &mut self.post);
        self.news.extend(shard.keeper.take_news());
        result
    }
}
