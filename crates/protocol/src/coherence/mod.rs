//! Write-invalidate coherence for pages, and the futex queues that travel with them.
//!
//! # States
//!
//! A page that anyone has touched has exactly one *owner*, and perhaps some *sharers*. It is
//! Modified if the owner may write it, and then there are no sharers. Otherwise every copy is
//! Shared. The owner supplies the content and keeps the page's futex queue, so it never drops its
//! copy unasked; a sharer may do so silently, and the directory's list of sharers is a superset.
//!
//! A copy may be *blank*: held, but with no frame behind it, because nobody has given the page
//! content yet. Blank pages cost no memory and travel without data. One that is filled
//! while it is Shared is *clean* until it is next Modified, and may be made blank again.
//!
//! # A transfer
//!
//! ```text
//! requester --Request--> home --Recall--> each holder --Part--> requester --Done--> home
//! ```
//!
//! From `Recall` to `Done` the home keeps conflicting requests for those pages waiting. The
//! requester gains nothing until it has every `Part`, so a write is allowed only once each other
//! copy is gone. Messages may overtake each other freely, but must arrive exactly once.
//!
//! A request names pages of one extent: some that it *needs*, and more that it *wants*, which the
//! home or a holder may leave out.
//!
//! No node deals with every sharer of a widely read page: they are recalled over a `tree`, and they
//! `supply` further readers. [`FanOut`] sets the limits.
//!
//! Writers that queue for a page pass it straight on to their `heirs`.
//!
//! A job that runs on one node has that node do every home's work: see `custody`.
//!
//! # Progress
//!
//! Pages are handed to a waiter *pinned*, and recalls wait for the pin's release. That cannot
//! deadlock as long as whoever waits in an extent holds pins only in lower extents: every wait in
//! the highest extent depends only on pins whose holders are not waiting at all.

mod custody;
mod cut;
mod directory;
mod heirs;
mod holder;
mod holders;
mod host;
mod line;
mod message;
mod requester;
mod supply;
mod tree;
mod visit;

use std::collections::BTreeMap;

use custody::Custody;
pub use custody::{Ledger, SEAT, towards};
pub use cut::Piece;
use directory::Entry;
pub use host::{Host, NoRoom, Outcome};
pub use line::Holdings;
use line::{Line, Standing};
pub use message::{Body, Goal, Message, Need, Request};
use tessellate_types::{Extent, FanOut, NodeId, PageSet};

use crate::Ticket;

/// One node's side of the protocol for some of the extents.
///
/// Extents are independent, so a node may run many shards side by side, provided that it always
/// takes an extent to the same one. `C` is the content of some pages.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Shard<C> {
    me: NodeId,
    nodes: u16,
    fan_out: FanOut,
    /// For every extent that is held. With a large heap this is most of the runtime's memory.
    standings: BTreeMap<Extent, Standing>,
    /// Only those with something under way. Their standings count, rather than their own copies.
    lines: BTreeMap<Extent, Line<C>>,
    directory: BTreeMap<Extent, Entry>,
    custody: Custody,
}

/// A host, and what each step of the protocol needs to know about where it is.
struct Site<'a, H> {
    host: &'a mut H,
    me: NodeId,
    /// This node, if it keeps the extent's entry.
    home: NodeId,
    fan_out: FanOut,
    extent: Extent,
}

impl<H: Host> Site<'_, H> {
    fn send(&mut self, to: NodeId, body: Body<H::Content>) {
        self.host.send(to, Message { extent: self.extent, body });
    }
}

impl<C> Shard<C> {
    pub fn new(me: NodeId, nodes: u16, fan_out: FanOut) -> Self {
        let custody = Custody::of_own(me);
        let (standings, lines, directory) = Default::default();
        Shard { me, nodes, fan_out, standings, lines, directory, custody }
    }

    /// Asks for pages. The host's `resolve` tells when they are here, perhaps before this returns.
    /// Waiters for the same pages share one request.
    pub fn acquire(&mut self, host: &mut impl Host<Content = C>, ticket: Ticket, need: Need) {
        assert!(!need.pages.is_empty());
        self.with_line(host, need.extent, |line, _| line.waiting.push((ticket, need)));
    }

    /// Ends an `acquire`: unpins its pages, or stops waiting for them. A transfer under way still
    /// completes. A discard cannot be given up.
    pub fn release(&mut self, host: &mut impl Host<Content = C>, extent: Extent, ticket: Ticket) {
        self.with_line(host, extent, |line, _| {
            line.pins.retain(|pin| pin.ticket != ticket);
            line.waiting.retain(|(waiter, _)| *waiter != ticket);
        });
    }

    /// Starts to fetch those of `pages` that are neither here nor on their way, as far as there
    /// is room, and returns them.
    pub fn prefetch(
        &mut self,
        host: &mut impl Host<Content = C>,
        extent: Extent,
        goal: Goal,
        pages: PageSet,
    ) -> PageSet {
        assert_ne!(goal, Goal::Discard);
        self.with_line(host, extent, |line, site| line.prefetch(site, goal, pages))
    }

    /// Gives blank pages their first content: those in `need`, and those in `want` for which there
    /// is room. `content` must cover both. Pages that are not held, or not blank, are left alone.
    pub fn fill(
        &mut self,
        host: &mut impl Host<Content = C>,
        extent: Extent,
        need: PageSet,
        want: PageSet,
        content: &C,
    ) -> Result<(), NoRoom> {
        self.with_line(host, extent, |line, site| line.fill(site, need, want, content))
    }

    /// Gives up the right to write those of `pages` that are blank, so that they are clean once
    /// they are filled. A store to one then costs a request.
    pub fn expect_only_reads(
        &mut self,
        host: &mut impl Host<Content = C>,
        extent: Extent,
        pages: PageSet,
    ) {
        self.with_line(host, extent, |line, _| line.expect_only_reads(pages));
    }

    /// Of the `pages` that nobody here is using, drops those that another node owns, makes clean
    /// ones blank again, and returns both. To be rid of any other page, a node has another one
    /// prefetch it with [`Goal::Adopt`].
    pub fn drop_spares(
        &mut self,
        host: &mut impl Host<Content = C>,
        extent: Extent,
        pages: PageSet,
    ) -> PageSet {
        self.with_line(host, extent, |line, site| line.drop_spares(site, pages))
    }

    pub fn receive(
        &mut self,
        host: &mut impl Host<Content = C>,
        from: NodeId,
        message: Message<C>,
    ) {
        let extent = message.extent;
        let home = extent.home(self.nodes);
        match message.body {
            Body::Forwarded(from, body) => {
                self.receive(host, from, Message { extent, body: *body })
            }
            body @ (Body::Request(_) | Body::Done(_) | Body::Route(_)) if !self.keeps(home) => {
                let body = Body::Forwarded(from, Box::new(body));
                host.send(towards(home, self.me), Message { extent, body });
            }
            Body::Request(request) => {
                self.with_entry(host, extent, |entry| entry.on_request(from, request));
            }
            Body::Done(done) => self.with_entry(host, extent, |entry| entry.on_done(from, done)),
            Body::Route(visit) => self.with_entry(host, extent, |entry| entry.on_route(visit)),
            Body::Recall(recall) => {
                self.with_line(host, extent, |line, _| line.recalls.push(recall))
            }
            Body::Bequest(recall) => self.with_line(host, extent, |line, _| {
                line.bequests.push(recall);
                line.honour_bequests();
            }),
            Body::Supply { owner, recall } => {
                self.with_line(host, extent, |line, site| line.on_supply(site, owner, recall));
            }
            Body::Branch(branch) => {
                self.with_line(host, extent, |line, site| line.on_branch(site, branch));
            }
            Body::Ack { grant, still_shared } => {
                self.with_line(host, extent, |line, site| line.on_ack(site, grant, still_shared));
            }
            Body::Part(part) => self.with_line(host, extent, |line, site| line.on_part(site, part)),
            Body::Visit(visit) => {
                self.with_line(host, extent, |line, site| line.visit(site, visit))
            }
            Body::Answer(tickets, answer) => {
                tickets.into_iter().for_each(|ticket| host.answer(ticket, answer));
            }
        }
    }

    pub fn holdings(&self, extent: Extent) -> Holdings {
        self.standings.get(&extent).map(|standing| standing.has).unwrap_or_default()
    }

    pub fn all_holdings(&self) -> impl Iterator<Item = (Extent, Holdings)> {
        self.standings.iter().map(|(extent, standing)| (*extent, standing.has))
    }

    /// Whether another node is waiting for a pin in this extent to be released.
    pub fn is_contended(&self, extent: Extent) -> bool {
        self.lines.get(&extent).is_some_and(|line| !line.recalls.is_empty())
    }

    /// The extents from `first` to `last` that have been touched, and whose entries are here.
    pub fn touched(&self, first: Extent, last: Extent) -> impl Iterator<Item = Extent> {
        self.directory.range(first..=last).map(|(extent, _)| *extent)
    }

    /// Whether no transfer, recall or request is under way here.
    pub fn is_settled(&self) -> bool {
        self.lines.values().all(Line::is_settled) && self.directory.values().all(Entry::is_settled)
    }

    fn site<'a, H>(&self, host: &'a mut H, extent: Extent) -> Site<'a, H> {
        let home = extent.home(self.nodes);
        let home = if self.keeps(home) { self.me } else { home };
        Site { host, me: self.me, home, fan_out: self.fan_out, extent }
    }

    /// Makes a change to a line, and then does whatever that has made possible.
    fn with_line<H: Host<Content = C>, T>(
        &mut self,
        host: &mut H,
        extent: Extent,
        change: impl FnOnce(&mut Line<C>, &mut Site<H>) -> T,
    ) -> T {
        let site = &mut self.site(host, extent);
        let standing = self.standings.entry(extent).or_default();
        let line = self.lines.entry(extent).or_default();
        (line.has, line.last_cut) = (standing.has, standing.last_cut);
        let result = change(line, site);
        line.serve_recalls(site);
        line.serve_waiters(site);
        line.check();
        *standing = Standing { has: line.has, last_cut: line.last_cut };
        if line.is_empty() {
            self.standings.remove(&extent);
        }
        if line.is_at_rest() {
            self.lines.remove(&extent);
        }
        result
    }

    /// The same, for a directory entry.
    fn with_entry<H: Host<Content = C>>(
        &mut self,
        host: &mut H,
        extent: Extent,
        change: impl FnOnce(&mut Entry),
    ) {
        let site = &mut self.site(host, extent);
        let entry = self.directory.entry(extent).or_default();
        change(entry);
        // Visits go first, or they would chase a page that is always about to leave.
        entry.route_visits(site);
        entry.start_transfers(site);
        if entry.is_empty() {
            self.directory.remove(&extent);
        } else {
            entry.shrink();
        }
    }
}
