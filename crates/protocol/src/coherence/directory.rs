//! The home's side: who holds each page of an extent, and whose turn it is.

use smallvec::SmallVec;
use tessellate_types::{NodeId, PageSet};

use super::message::{Body, Done, Goal, Grant, Part, Recall, Request};
use super::{Host, Site};
use crate::futex::Visit;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Entry {
    /// In order of node.
    holders: SmallVec<[Holder; 1]>,
    /// Granted, and not yet done.
    active: Vec<Grant>,
    /// In order of arrival.
    queued: Vec<(NodeId, Request)>,
    /// Futex operations on pages that are between owners.
    visits: Vec<Visit>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Holder {
    node: NodeId,
    /// It may have dropped those that it does not own.
    copies: PageSet,
    owns: PageSet,
}

impl Holder {
    fn empty(node: NodeId) -> Holder {
        Holder { node, copies: PageSet::EMPTY, owns: PageSet::EMPTY }
    }
}

impl Entry {
    pub fn on_request(&mut self, from: NodeId, request: Request) {
        self.queued.push((from, request));
    }

    pub fn on_route(&mut self, visit: Visit) {
        self.visits.push(visit);
    }

    pub fn on_done(&mut self, from: NodeId, done: Done) {
        let index = self.active.iter().position(|g| (g.requester, g.need) == (from, done.need));
        let grant = self.active.remove(index.expect("done with a transfer that was not granted"));
        assert!(grant.pages.covers(done.gained) && done.gained.covers(grant.need | done.sole));

        let moved = if grant.goal == Goal::Read { PageSet::EMPTY } else { done.gained };
        for holder in &mut self.holders {
            holder.copies -= done.sole | (moved & holder.owns);
            holder.owns -= moved;
        }
        if grant.goal != Goal::Discard {
            let requester = self.holder_mut(from);
            requester.copies |= done.gained;
            requester.owns |= moved;
        }
        self.holders.retain(|holder| !holder.copies.is_empty());
    }

    pub fn route_visits<H: Host>(&mut self, site: &mut Site<H>) {
        if self.visits.is_empty() {
            return;
        }
        let moving = self.busy(|grant| grant.goal != Goal::Read);
        for visit in self.visits.extract_if(.., |visit| !moving.contains(visit.slot())) {
            match self.holders.iter().find(|holder| holder.owns.contains(visit.slot())) {
                Some(owner) => site.send(owner.node, Body::Visit(visit)),
                None => visit.answer_untouched(site),
            }
        }
    }

    /// Grants every request that conflicts with no active transfer and no earlier request.
    pub fn start_transfers<H: Host>(&mut self, site: &mut Site<H>) {
        let mut spoken_for = PageSet::EMPTY;
        let mut index = 0;
        while let Some(&(requester, request)) = self.queued.get(index) {
            let grant = match spoken_for.overlaps(request.need) {
                true => None,
                false => self.decide(requester, request),
            };
            if let Some(grant) = grant {
                self.queued.remove(index);
                self.start(site, grant, request.has);
            } else {
                spoken_for |= request.need;
                index += 1;
            }
        }
    }

    /// Chooses the goal and the pages, or returns `None` if the request has to wait.
    fn decide(&self, requester: NodeId, request: Request) -> Option<Grant> {
        let untouched = PageSet::ALL - self.holders.iter().map(|holder| holder.owns).collect();
        let first_touch = request.need.overlaps(untouched) && request.goal != Goal::Discard;
        let (goal, want) = match request.goal {
            // Somebody has to own a page, so its first reader does.
            Goal::Read if first_touch => (Goal::Write, untouched),
            Goal::Read => (Goal::Read, request.want - untouched),
            goal if first_touch => (goal, request.want | untouched),
            goal => (goal, request.want),
        };

        // Reads can overlap, but not one node's: its `Done` may have been overtaken.
        let busy = self.busy(|active| {
            goal != Goal::Read || active.goal != Goal::Read || active.requester == requester
        });
        if request.need.overlaps(busy) {
            return None;
        }
        let needed_by_others = self.queued.iter().map(|(_, queued)| queued.need).collect();
        let pages = request.need | (want - busy - needed_by_others);
        let still_shared = PageSet::EMPTY;
        Some(Grant { requester, goal, need: request.need, pages, still_shared, parts: 0 })
    }

    fn start<H: Host>(&mut self, site: &mut Site<H>, mut grant: Grant, claimed: PageSet) {
        let requester = self.holder(grant.requester);
        let lacks = match grant.goal {
            Goal::Discard => PageSet::EMPTY,
            // A copy is good if the requester still had it when it asked, and has not been
            // invalidated since.
            _ => grant.pages - requester.owns - (requester.copies & claimed),
        };

        let mut recalls: SmallVec<[(NodeId, PageSet, PageSet); 4]> = SmallVec::new();
        for holder in &self.holders {
            let pages = match grant.goal {
                Goal::Discard => holder.copies,
                _ if holder.node == grant.requester => continue,
                Goal::Read => holder.owns & lacks,
                Goal::Write => holder.copies,
                Goal::Adopt => {
                    grant.still_shared |= (holder.copies - holder.owns) & grant.pages;
                    holder.owns
                }
            } & grant.pages;
            if !pages.is_empty() {
                recalls.push((holder.node, pages, pages & holder.owns & lacks));
            }
        }

        grant.parts = recalls.len().max(1).try_into().expect("a node holds an extent once");
        self.active.push(grant);
        if recalls.is_empty() {
            site.send(grant.requester, Body::Part(Part::empty(grant)));
        }
        for (node, pages, send) in recalls {
            site.send(node, Body::Recall(Recall { grant, pages, send }));
        }
    }

    fn busy(&self, counts: impl Fn(&Grant) -> bool) -> PageSet {
        self.active.iter().filter(|grant| counts(grant)).map(|grant| grant.pages).collect()
    }

    fn find(&self, node: NodeId) -> Result<usize, usize> {
        self.holders.binary_search_by_key(&node, |holder| holder.node)
    }

    fn holder(&self, node: NodeId) -> Holder {
        self.find(node).map_or(Holder::empty(node), |index| self.holders[index])
    }

    fn holder_mut(&mut self, node: NodeId) -> &mut Holder {
        let index = self.find(node).unwrap_or_else(|index| {
            self.holders.insert(index, Holder::empty(node));
            index
        });
        &mut self.holders[index]
    }

    pub fn is_settled(&self) -> bool {
        self.active.is_empty() && self.queued.is_empty() && self.visits.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.is_settled() && self.holders.is_empty()
    }
}
