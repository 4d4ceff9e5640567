//! The home's side: whose turn it is for each page of an extent, and who must be asked.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tessellate_types::{NodeId, PageSet};

use super::holders::Holders;
use super::message::{Body, Done, Goal, Grant, Recall, Request, Response};
use super::successors::{self, Successor, Successors};
use super::supply::Supply;
use super::{Context, Host, tree};
use crate::futex::FutexRequest;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Entry {
    holders: Holders,
    /// Granted, and not yet done. In order of requester.
    active: Vec<Transaction>,
    /// The pages of the active transfers that are not reads.
    moving: PageSet,
    /// In order of arrival.
    queued: VecDeque<(NodeId, Request)>,
    /// At least what the queued requests need.
    awaited: Awaited,
    /// Futex operations on pages that are between owners.
    futex_requests: Vec<FutexRequest>,
    /// Most entries never have any.
    successors: Option<Box<Successors>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Transaction {
    grant: Grant,
    /// The pages of the grant whose content the requester must be sent.
    lacks: PageSet,
    supply: Option<Supply>,
    is_chained: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Awaited {
    to_read: PageSet,
    to_take: PageSet,
}

impl Awaited {
    fn add(&mut self, request: Request) {
        match request.goal {
            Goal::Read => self.to_read |= request.need,
            _ => self.to_take |= request.need,
        }
    }

    fn all(self) -> PageSet {
        self.to_read | self.to_take
    }
}

/// Room for an entry's active and queued requests.
#[derive(Debug, Default)]
pub(super) struct Lists(Vec<Transaction>, VecDeque<(NodeId, Request)>);

type Recalled = SmallVec<[(NodeId, PageSet); 4]>;

impl Entry {
    pub fn on_request(&mut self, from: NodeId, request: Request) {
        self.queued.push_back((from, request));
        self.awaited.add(request);
    }

    pub fn on_route(&mut self, request: FutexRequest) {
        self.futex_requests.push(request);
    }

    pub fn on_done(&mut self, from: NodeId, done: Done) {
        if self.successors.as_mut().is_some_and(|successors| successors.keep(from, done)) {
            return;
        }
        let index = self.find(from, done.need).expect("done with a transfer that was not granted");
        let Transaction { grant, supply, .. } = self.active.remove(index);
        assert!(grant.pages.covers(done.gained) && done.gained.covers(grant.need | done.sole));

        if let Some(supply) = supply {
            *self.holders.load_mut(supply.supplier) -= supply.weight();
        }
        self.moving -= grant.pages;
        self.holders.record(from, grant.goal, done);

        if let Some(successor) =
            self.successors.as_mut().and_then(|successors| successors.take_next(done.need))
        {
            let Successor { grant, done } = successor;
            self.activate(Transaction {
                grant,
                lacks: grant.pages,
                supply: None,
                is_chained: false,
            });
            done.into_iter().for_each(|done| self.on_done(grant.requester, done));
        }
    }

    pub fn route_futex_requests<H: Host>(&mut self, cx: &mut Context<H>) {
        for request in
            self.futex_requests.extract_if(.., |request| !self.moving.contains(request.slot()))
        {
            match self.holders.owner_of(PageSet::single(request.slot())) {
                Some((owner, _)) => cx.send(owner, Body::Futex(request)),
                None => request.answer_untouched(cx),
            }
        }
        if !self.futex_requests.is_empty() || self.successors.is_some() {
            let waiting =
                self.futex_requests.iter().map(|request| PageSet::single(request.slot())).collect();
            let busy = self.moving | self.awaited.all();
            self.successors.get_or_insert_default().note_futex_requests(waiting, busy);
        }
    }

    /// Grants every request that conflicts with no active transfer and no earlier request.
    pub fn start_transfers<H: Host>(&mut self, cx: &mut Context<H>) {
        let (mut index, mut passed) = (0, Awaited::default());
        while let Some(&(requester, request)) = self.queued.get(index) {
            if !passed.all().overlaps(request.need)
                && let Some(grant) = self.decide(requester, request)
                && let Some(transaction) = self.find_content(cx, grant, request)
            {
                self.queued.remove(index);
                self.start(cx, transaction);
                continue;
            }
            if !passed.all().overlaps(request.need) && self.name_successor(cx, index) {
                self.queued.remove(index);
                continue;
            }
            passed.add(request);
            index += 1;
            // A crowd behind one page is not looked through again at every message.
            if passed.all() == self.awaited.all() && index < self.queued.len() {
                return;
            }
        }
        self.awaited = passed;
    }

    /// Returns whether the queued request has been put in line behind a write of its page.
    fn name_successor<H: Host>(&mut self, cx: &mut Context<H>, index: usize) -> bool {
        let (node, request) = self.queued[index];
        if !self.moving.covers(request.need) {
            return false;
        }
        let writes =
            |it: &&Transaction| (it.grant.goal, it.grant.need) == (Goal::Write, request.need);
        let Some(writer) = self.active.iter().find(writes) else { return false };
        let owner = self.holders.owner_of(request.need).map(|(owner, _)| owner);
        successors::suits(request, self.queued.range(index + 1..).map(|(_, request)| request))
            && self.successors.get_or_insert_default().name(cx, node, writer.grant, owner)
    }

    /// Chooses the goal and the pages, or returns `None` if the request has to wait. Wanted pages
    /// are left out if they would hold up a queued request.
    fn decide(&self, requester: NodeId, request: Request) -> Option<Grant> {
        let (need, untouched) = (request.need, self.holders.untouched());
        let first_touch = need.overlaps(untouched) && request.goal != Goal::Discard;
        let (goal, want) = match request.goal {
            // Somebody has to own a page, so its first reader does.
            Goal::Read if first_touch => (Goal::Write, untouched),
            Goal::Read => (Goal::Read, request.want - untouched),
            goal if first_touch => (goal, request.want | untouched),
            goal => (goal, request.want),
        };

        // Reads can overlap, but not one node's: its `Done` may have been overtaken.
        let (rivals, awaited) = match goal {
            Goal::Read => (self.transactions_of(requester), self.awaited.to_take),
            _ => (&self.active[..], self.awaited.all()),
        };
        let busy = rivals.iter().map(|transaction| transaction.grant.pages).chain([self.moving]);
        if busy.clone().any(|pages| pages.overlaps(need)) {
            return None;
        }
        let pages = need | (want - busy.collect() - awaited);
        Some(Grant { requester, goal, need, pages, still_shared: PageSet::EMPTY, responses: 0 })
    }

    /// Works out what the requester lacks. Returns `None` if a read has to wait for a supplier.
    fn find_content<H: Host>(
        &self,
        cx: &Context<H>,
        mut grant: Grant,
        Request { has: claimed, is_chained, .. }: Request,
    ) -> Option<Transaction> {
        let is_chained = is_chained && cx.fan_out.supplied_pages > 0;
        if is_chained && self.active.iter().any(|it| it.is_chained) {
            return None;
        }
        let requester = grant.requester;
        let listed = self.holders.get(requester).map_or(PageSet::EMPTY, |holder| holder.copies);
        let lacks = match grant.goal {
            Goal::Discard => PageSet::EMPTY,
            // A copy is good if the requester still had it when it asked, and has not been
            // invalidated since.
            _ => grant.pages - self.holders.owned_by(requester) - (listed & claimed),
        };

        let mut supply = None;
        if grant.goal == Goal::Read
            && cx.fan_out.supplied_pages > 0
            && let Some((owner, owns)) = self.holders.owner_of(lacks & grant.need)
        {
            let pages = (lacks & owns & grant.need, lacks & owns);
            let link = self.holders.next_link(requester, owner, pages.1).filter(|_| is_chained);
            let chosen =
                link.or_else(|| self.holders.choose_supplier(cx, requester, owner, pages))?;
            grant.pages -= (lacks & owns) - chosen.pages;
            supply = Some(chosen);
        }
        Some(Transaction { grant, lacks: lacks & grant.pages, supply, is_chained })
    }

    fn start<H: Host>(&mut self, cx: &mut Context<H>, transaction: Transaction) {
        let Transaction { mut grant, lacks, supply, is_chained } = transaction;
        if is_chained {
            self.holders.chain_end = Some(grant.requester);
        }
        let (owners, sharers) = self.to_recall(&mut grant, lacks);
        let branches = tree::branches(&sharers, cx.fan_out.recalls);
        let responses = owners.len() + branches.len();
        grant.responses = responses.max(1).try_into().expect("a node holds an extent once");

        self.activate(Transaction { grant, ..transaction });
        if let Some(supply) = supply {
            *self.holders.load_mut(supply.supplier) += supply.weight();
        }

        if responses == 0 {
            cx.send(grant.requester, Body::Response(Response::empty(grant)));
        }
        for (owner, pages) in owners {
            let send = pages & self.holders.owned_by(owner) & lacks;
            let recall = Recall { grant, pages, send };
            match supply.filter(|supply| supply.owner == owner && supply.supplier != owner) {
                Some(supply) => cx.send(supply.supplier, Body::Supply { owner, recall }),
                None => cx.send(owner, Body::Recall(recall)),
            }
        }
        branches.for_each(|branch| cx.send_branch(grant, None, branch));
    }

    fn activate(&mut self, transaction: Transaction) {
        let grant = transaction.grant;
        let index = self.find(grant.requester, grant.need).expect_err("a page was granted twice");
        self.active.insert(index, transaction);
        if grant.goal != Goal::Read {
            self.moving |= grant.pages;
        }
    }

    /// The nodes that own some of the pages to be recalled from them, and the rest. Notes the
    /// copies that an adoption leaves in place.
    fn to_recall(&self, grant: &mut Grant, lacks: PageSet) -> (Recalled, Recalled) {
        let (mut owners, mut sharers) = (Recalled::new(), Recalled::new());
        if grant.goal == Goal::Read {
            let suppliers = self.holders.owners().filter(|(_, owns)| owns.overlaps(lacks));
            owners.extend(suppliers.map(|(owner, owns)| (owner, owns & lacks)));
            return (owners, sharers);
        }
        for holder in self.holders.all().iter().filter(|it| it.copies.overlaps(grant.pages)) {
            let owns = self.holders.owned_by(holder.node);
            let pages = match grant.goal {
                Goal::Discard => holder.copies,
                _ if holder.node == grant.requester => continue,
                Goal::Adopt => {
                    grant.still_shared |= (holder.copies - owns) & grant.pages;
                    owns
                }
                _ => holder.copies,
            } & grant.pages;
            if pages.overlaps(owns) {
                owners.push((holder.node, pages));
            } else if !pages.is_empty() {
                sharers.push((holder.node, pages));
            }
        }
        (owners, sharers)
    }

    fn find(&self, requester: NodeId, need: PageSet) -> Result<usize, usize> {
        let name =
            |transaction: &Transaction| (transaction.grant.requester, transaction.grant.need);
        self.active.binary_search_by_key(&(requester, need), name)
    }

    fn transactions_of(&self, node: NodeId) -> &[Transaction] {
        let start = self.active.partition_point(|transaction| transaction.grant.requester < node);
        let end = self.active.partition_point(|transaction| transaction.grant.requester <= node);
        &self.active[start..end]
    }

    /// See [`Shard::list_sharer`](super::Shard::list_sharer).
    pub fn list_sharer(&mut self, sharer: NodeId, pages: PageSet) -> Vec<(NodeId, PageSet)> {
        let owners = self.holders.owners().map(|(owner, owns)| (owner, owns & pages));
        let owners = Vec::from_iter(owners.filter(|it| self.is_settled() && !it.1.is_empty()));
        for &(_, gained) in &owners {
            self.holders.record(
                sharer,
                Goal::Read,
                Done { need: gained, gained, sole: PageSet::EMPTY },
            );
        }
        owners
    }

    pub fn is_settled(&self) -> bool {
        self.active.is_empty() && self.queued.is_empty() && self.futex_requests.is_empty()
    }

    /// Most entries are used a few times and then only kept, so a settled one has no lists.
    pub fn open(&mut self, lists: Lists) {
        Lists(self.active, self.queued) = lists;
    }

    pub fn close(&mut self) -> Lists {
        (self.futex_requests, self.successors) = Default::default();
        Lists(std::mem::take(&mut self.active), std::mem::take(&mut self.queued))
    }

    pub fn is_empty(&self) -> bool {
        self.is_settled() && self.holders.all().is_empty()
    }
}
