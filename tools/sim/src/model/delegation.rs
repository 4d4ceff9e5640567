//! Accesses that go to their page, and the checks on pages that are split.

use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Delegation, Ran};
use tessellate_protocol::futex;
use tessellate_types::{Change, Extent, NodeId, Page, Update, Word};

use super::node::{ModelHost, Node};
use super::page::{Words, word};
use super::program::Op;
use super::thread::{State, owner_of, ticket};
use super::{Cluster, Step, ThreadId};
use crate::coverage::Mark;
use crate::oracle::require;

/// A delegation has one answer, so its ticket can be used again.
const DELEGATION_SERIAL: u32 = u32::MAX - 1;

fn parts_of(page: Page) -> [Word; 2] {
    [0, 2].map(|index| Word::around(word(page, index)))
}

impl Node {
    pub fn has_split(&self, page: Page) -> bool {
        self.shard.split_pages(page.extent()).contains(page.slot())
    }

    fn kept(&self, part: Word) -> Option<u64> {
        self.shard.kept::<ModelHost>(part)
    }
}

impl Step<'_> {
    /// Returns whether the instruction, which would fault, has become a delegation.
    pub(super) fn send_delegation(&mut self, id: ThreadId, op: &Op) -> bool {
        let (node, register) = (self.threads[id].node, self.threads[id].register);
        let (addr, change) = match *op {
            Op::Load(addr) => (addr, Change::Keep),
            Op::Swap(addr, new) => (addr, Change::Swap(new.into())),
            Op::Increment(addr) => (addr, Change::Add(1)),
            Op::StoreNext(addr) => (addr, Change::Set(u64::from(register) + 1)),
            Op::CompareSwap(addr, expected, new) => {
                (addr, Change::CompareSwap { expected: expected.into(), new: new.into() })
            }
            _ => return false,
        };
        let Some(borrow) = self.driver.delegation() else { return false };
        let update = Update { bytes: 4, change };
        let delegation = futex::Op::Delegation(Delegation { update, borrow });
        let guess = self.driver.pick(2 * self.nodes.len());
        let guess = guess.checked_sub(self.nodes.len()).map(|index| NodeId(index as u16));

        let here = &self.nodes[node.index()];
        let is_borrowed = here.kept(Word::around(addr)).is_some() && !here.has_split(addr.page());
        self.driver.note_if(is_borrowed, Mark::DelegationRanOnBorrowedWord);
        self.threads[id].state = State::OnDelegation;
        let extents = [addr.page().extent()];
        if self.driver.pick(2) == 1
            && let Some(found) =
                self.call(node, &extents, |it, host| it.run_here(host, addr, update))
        {
            self.on_ran(ticket(id, DELEGATION_SERIAL), Ran::Done { found, owner: node });
            return true;
        }
        let visit = (ticket(id, DELEGATION_SERIAL), addr, delegation);
        self.call(node, &extents, |shard, host| shard.visit_via(host, guess, visit));
        true
    }

    pub(super) fn on_ran(&mut self, ticket: Ticket, ran: Ran) {
        let id = owner_of(ticket);
        let thread = &mut self.threads[id];
        require!(
            self.oracle,
            thread.state == State::OnDelegation,
            "thread {id} was on no delegation"
        );
        if let Ran::Done { found, owner } = ran {
            self.driver.note_if(owner != thread.node, Mark::DelegationRanElsewhere);
            thread.register = found as u32;
            self.retire(id);
        } else {
            self.driver.note(Mark::DelegationDeclined);
            thread.must_fill = true;
            self.make_ready(id);
        }
    }

    pub(super) fn mend_all(&mut self, me: NodeId) {
        let split = self.plan.pages.iter().filter(|page| self.nodes[me.index()].has_split(**page));
        let extents: Vec<_> = split.map(|page| page.extent()).collect();
        if !extents.is_empty() {
            self.driver.note(Mark::MendedForCut);
            self.call(me, &extents, |shard, host| shard.mend_all(host));
        }
    }

    /// No word that this node keeps has another keeper, or is in a page that is mapped.
    pub(super) fn check_keepers(&mut self, me: NodeId, extent: Extent) {
        for &page in self.plan.pages.iter().filter(|page| page.extent() == extent) {
            let is_kept = |part: &Word| self.nodes[me.index()].kept(*part).is_some();
            for part in parts_of(page).into_iter().filter(is_kept) {
                let keepers = self.nodes.iter().filter(|node| node.kept(part).is_some()).count();
                require!(self.oracle, keepers == 1, "{part:?} has {keepers} keepers");
                let is_mapped = self.nodes.iter().any(|it| it.memory.frames.contains_key(&page));
                require!(self.oracle, !is_mapped, "{page:?} is both split and mapped");
            }
        }
    }
}

impl Cluster {
    /// The content of a split page, if no word of it is on its way.
    pub(super) fn gather_words(&self, page: Page) -> Option<Words> {
        let [low, high] = parts_of(page).map(|it| self.nodes.iter().find_map(|node| node.kept(it)));
        Some([low?, low? >> 32, high?, high? >> 32].map(|half| half as u32))
    }
}
