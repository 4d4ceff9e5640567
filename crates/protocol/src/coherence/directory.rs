//! The home's side: whose turn it is for each page of an extent, and who must be asked.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tessellate_types::{NodeId, PageSet};

use super::heirs::{self, Heir, Heirs};
use super::holders::Holders;
use super::message::{Body, Done, Goal, Grant, Part, Recall, Request};
use super::supply::Supply;
use super::{Host, Site, tree};
use crate::futex::Visit;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Entry {
    holders: Holders,
    /// Granted, and not yet done. In order of requester.
    active: Vec<Turn>,
    /// The pages of the active transfers that are not reads.
    moving: PageSet,
    /// In order of arrival.
    queued: VecDeque<(NodeId, Request)>,
    /// At least what the queued requests need.
    awaited: Awaited,
    /// Futex operations on pages that are between owners.
    visits: Vec<Visit>,
    /// Most entries never have any.
    heirs: Option<Box<Heirs>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Turn {
    grant: Grant,
    /// The pages of the grant whose content the requester must be sent.
    lacks: PageSet,
    supply: Option<Supply>,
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

type Recalled = SmallVec<[(NodeId, PageSet); 4]>;

impl Entry {
    pub fn on_request(&mut self, from: NodeId, request: Request) {
        self.queued.push_back((from, request));
        self.awaited.add(request);
    }

    pub fn on_route(&mut self, visit: Visit) {
        self.visits.push(visit);
    }

    pub fn on_done(&mut self, from: NodeId, done: Done) {
        if self.heirs.as_mut().is_some_and(|heirs| heirs.keep(from, done)) {
            return;
        }
        let index = self.find(from, done.need).expect("done with a transfer that was not granted");
        let Turn { grant, supply, .. } = self.active.remove(index);
        assert!(grant.pages.covers(done.gained) && done.gained.covers(grant.need | done.sole));

        if let Some(supply) = supply {
            *self.holders.load_mut(supply.supplier) -= supply.weight();
        }
        self.moving -= grant.pages;
        self.holders.record(from, grant.goal, done);

        if let Some(heir) = self.heirs.as_mut().and_then(|heirs| heirs.take_next(done.need)) {
            let Heir { grant, done } = heir;
            self.activate(Turn { grant, lacks: grant.pages, supply: None });
            done.into_iter().for_each(|done| self.on_done(grant.requester, done));
        }
    }

    pub fn route_visits<H: Host>(&mut self, site: &mut Site<H>) {
        for visit in self.visits.extract_if(.., |visit| !self.moving.contains(visit.slot())) {
            match self.holders.owner_of(PageSet::single(visit.slot())) {
                Some((owner, _)) => site.send(owner, Body::Visit(visit)),
                None => visit.answer_untouched(site),
            }
        }
        if !self.visits.is_empty() || self.heirs.is_some() {
            let waiting = self.visits.iter().map(|visit| PageSet::single(visit.slot())).collect();
            let busy = self.moving | self.awaited.all();
            self.heirs.get_or_insert_default().note_visits(waiting, busy);
        }
    }

    /// Grants every request that conflicts with no active transfer and no earlier request.
    pub fn start_transfers<H: Host>(&mut self, site: &mut Site<H>) {
        let (mut index, mut passed) = (0, Awaited::default());
        while let Some(&(requester, request)) = self.queued.get(index) {
            if !passed.all().overlaps(request.need)
                && let Some(grant) = self.decide(requester, request)
                && let Some(turn) = self.find_content(site, grant, request.has)
            {
                self.queued.remove(index);
                self.start(site, turn);
                continue;
            }
            if !passed.all().overlaps(request.need) && self.name_heir(site, index) {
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
    fn name_heir<H: Host>(&mut self, site: &mut Site<H>, index: usize) -> bool {
        let (node, request) = self.queued[index];
        if request.need.count() > 1 || !self.moving.covers(request.need) {
            return false;
        }
        let writes = |it: &&Turn| (it.grant.goal, it.grant.need) == (Goal::Write, request.need);
        let Some(writer) = self.active.iter().find(writes) else { return false };
        let owner = self.holders.owner_of(request.need).map(|(owner, _)| owner);
        heirs::suits(request, self.queued.range(index + 1..).map(|(_, request)| request))
            && self.heirs.get_or_insert_default().name(site, node, writer.grant, owner)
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
            Goal::Read => (self.turns_of(requester), self.awaited.to_take),
            _ => (&self.active[..], self.awaited.all()),
        };
        let busy = rivals.iter().map(|turn| turn.grant.pages).chain([self.moving]);
        if busy.clone().any(|pages| pages.overlaps(need)) {
            return None;
        }
        let pages = need | (want - busy.collect() - awaited);
        Some(Grant { requester, goal, need, pages, still_shared: PageSet::EMPTY, parts: 0 })
    }

    /// Works out what the requester lacks. Returns `None` if a read has to wait for a supplier.
    fn find_content<H: Host>(
        &self,
        site: &Site<H>,
        mut grant: Grant,
        claimed: PageSet,
    ) -> Option<Turn> {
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
            && site.fan_out.supplied_pages > 0
            && let Some((owner, owns)) = self.holders.owner_of(lacks & grant.need)
        {
            let pages = (lacks & owns & grant.need, lacks & owns);
            let chosen = self.holders.choose_supplier(site, requester, owner, pages)?;
            grant.pages -= (lacks & owns) - chosen.pages;
            supply = Some(chosen);
        }
        Some(Turn { grant, lacks: lacks & grant.pages, supply })
    }

    fn start<H: Host>(&mut self, site: &mut Site<H>, turn: Turn) {
        let Turn { mut grant, lacks, supply } = turn;
        let (owners, sharers) = self.to_recall(&mut grant, lacks);
        let branches = tree::branches(&sharers, site.fan_out.recalls);
        let parts = owners.len() + branches.len();
        grant.parts = parts.max(1).try_into().expect("a node holds an extent once");

        self.activate(Turn { grant, ..turn });
        if let Some(supply) = supply {
            *self.holders.load_mut(supply.supplier) += supply.weight();
        }

        if parts == 0 {
            site.send(grant.requester, Body::Part(Part::empty(grant)));
        }
        for (owner, pages) in owners {
            let send = pages & self.holders.owned_by(owner) & lacks;
            let recall = Recall { grant, pages, send };
            match supply.filter(|supply| supply.owner == owner && supply.supplier != owner) {
                Some(supply) => site.send(supply.supplier, Body::Supply { owner, recall }),
                None => site.send(owner, Body::Recall(recall)),
            }
        }
        branches.for_each(|branch| site.send_branch(grant, None, branch));
    }

    fn activate(&mut self, turn: Turn) {
        let grant = turn.grant;
        let index = self.find(grant.requester, grant.need).expect_err("a page was granted twice");
        self.active.insert(index, turn);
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
        let name = |turn: &Turn| (turn.grant.requester, turn.grant.need);
        self.active.binary_search_by_key(&(requester, need), name)
    }

    fn turns_of(&self, node: NodeId) -> &[Turn] {
        let start = self.active.partition_point(|turn| turn.grant.requester < node);
        let end = self.active.partition_point(|turn| turn.grant.requester <= node);
        &self.active[start..end]
    }

    pub fn is_settled(&self) -> bool {
        self.active.is_empty() && self.queued.is_empty() && self.visits.is_empty()
    }

    /// Most entries are used a few times and then only kept.
    pub fn shrink(&mut self) {
        if self.is_settled() {
            (self.active, self.queued, self.visits, self.heirs) = Default::default();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.is_settled() && self.holders.all().is_empty()
    }
}
