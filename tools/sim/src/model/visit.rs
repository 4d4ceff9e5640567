//! A thread's visit: it lends some pages, has its accesses made at a host, and takes the pages back.

use tessellate_protocol::coherence::Afterwards;
use tessellate_protocol::futex::ANY_BITSET;
use tessellate_protocol::mapping::Asker;
use tessellate_types::{Access, Extent, NodeId, Page};

use super::page::{Words, index_of};
use super::program::{Op, Visit};
use super::thread::State;
use super::{Event, Note, Step, ThreadId};
use crate::coverage::Mark;

/// Pages or parts that are out, with their content.
pub type Out = Vec<(Page, Words)>;

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Stage {
    Arrive(ThreadId, Out),
    /// And whether it has committed.
    Return(ThreadId, Out, bool),
    /// The host has finished with these.
    PutBack(Out, Afterwards),
    /// As before a cut.
    MapKept(Extent),
}

/// A node answers no revocation while it has pages out.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Reliances {
    count: u32,
    unanswered: Vec<Asker>,
}

impl Step<'_> {
    pub(super) fn begin_visit(&mut self, id: ThreadId, visit: &Visit) {
        let home = self.threads[id].node;
        self.nodes[home.index()].reliances.count += 1;
        let lent = Out::from_iter(visit.lends.iter().filter_map(|&page| self.withdraw(home, page)));
        self.threads[id].state = State::Visiting;
        let owns_any = |node: &NodeId| {
            let shard = &self.nodes[node.index()].pager.protocol;
            let mut units = visit.accesses.iter().map(|it| shard.place_of(it.0).page());
            units.any(|it| {
                shard.holdings(it.extent()).owned.contains(it.slot())
                    && lent.iter().all(|lent| lent.0 != it)
            })
        };
        // There may be fewer nodes after a restart.
        let guess = visit.host.filter(|guess| guess.0 < self.node_count());
        let host = guess.or(NodeId::all(self.node_count()).find(owns_any)).unwrap_or(home);
        self.driver.post(Event::Visit(host, Stage::Arrive(id, lent)));
    }

    pub(super) fn on_stage(&mut self, me: NodeId, stage: Stage) {
        match stage {
            Stage::Arrive(id, mut lent) => {
                let Op::Visit(visit) = self.op(id) else { unreachable!("it is visiting") };
                let mut out = Out::new();
                let commits = self.gather(me, visit, &lent, &mut out);
                if commits {
                    self.commit(me, visit, &mut lent, &mut out);
                }
                let afterwards = if commits { Afterwards::Kept } else { Afterwards::Mapped };
                self.driver.post(Event::Visit(me, Stage::PutBack(out, afterwards)));
                let home = self.threads[id].node;
                self.driver.post(Event::Visit(home, Stage::Return(id, lent, commits)));
            }
            Stage::Return(id, lent, has_committed) => {
                self.put_back(me, lent, Afterwards::Mapped);
                self.driver.note_if(!has_committed, Mark::VisitTurnedAway);
                self.threads[id].must_fetch = true;
                if has_committed { self.retire(id) } else { self.make_ready(id) }
            }
            Stage::PutBack(out, afterwards) => self.put_back(me, out, afterwards),
            Stage::MapKept(extent) => {
                self.call(me, &[extent], |shard, host| shard.map_kept(host, extent))
            }
        }
    }

    pub(super) fn acknowledge_revocation(&mut self, me: NodeId, asker: Asker) {
        match &mut self.nodes[me.index()].reliances {
            Reliances { count: 0, .. } => self.tell(me, asker.node, Note::Revoked(asker.ticket)),
            Reliances { unanswered, .. } => {
                unanswered.push(asker);
                self.driver.note(Mark::RevocationHeldUpByVisit);
            }
        }
    }

    /// Returns whether the host has all that the visit needs.
    fn gather(&mut self, me: NodeId, visit: &Visit, lent: &Out, out: &mut Out) -> bool {
        self.nodes[me.index()].reliances.count += 1;
        visit.accesses.iter().all(|&(word, access)| {
            let node = &self.nodes[me.index()];
            let is_mapped =
                node.memory.is_usable(word, access) && node.memory.has_right(word, access);
            let unit = node.pager.protocol.place_of(word).page();
            lent.iter().chain(&*out).any(|(unit, _)| unit.guest_span().contains(word))
                || access == Access::Read && is_mapped
                || self.withdraw(me, unit).map(|it| out.push(it)).is_some()
        })
    }

    fn commit(&mut self, me: NodeId, visit: &Visit, lent: &mut Out, out: &mut Out) {
        let memory = &mut self.nodes[me.index()].memory;
        self.driver.note_if(memory.halted, Mark::VisitedStoppedNode);
        self.driver.note_if(memory.saving.is_some(), Mark::VisitedWhileSaving);
        self.driver.note_if(!lent.is_empty(), Mark::VisitedWithLoan);
        for &(word, access) in &visit.accesses {
            let has_word = |it: &&mut (Page, Words)| it.0.guest_span().contains(word);
            let Some((_, words)) = lent.iter_mut().chain(&mut *out).find(has_word) else {
                memory.access(self.oracle, word, |_| None);
                continue;
            };
            self.oracle.on_load(word, words[index_of(word)]);
            if access == Access::Write {
                words[index_of(word)] += 1;
                self.oracle.on_store(word, words[index_of(word)]);
            }
        }
        let Some(&(unit, _)) = out.first() else { return };
        self.driver.note(if unit.is_part() { Mark::VisitedPart } else { Mark::VisitedPage });
        self.call(me, &[unit.extent()], |shard, host| {
            let asleep = shard.sleepers(unit.addr(), ANY_BITSET);
            shard.wake_withdrawn(host, unit.addr(), ANY_BITSET, 1);
            host.machine.driver.note_if(asleep > 0, Mark::WokenByVisitor);
            host.machine.oracle.on_visitors_wake(unit.guest_span().start, asleep.min(1));
        });
    }

    fn withdraw(&mut self, me: NodeId, unit: Page) -> Option<(Page, Words)> {
        let (node, extent) = (&self.nodes[me.index()], unit.extent());
        node.memory.has_right(unit.guest_span().start, Access::Write).then_some(())?;
        self.driver
            .note_if(node.pager.protocol.kept(extent).contains(unit.slot()), Mark::KeptPageUsed);
        let taken =
            self.call(me, &[extent], |shard, host| shard.withdraw(host, extent, unit.as_set()));
        taken.map(|(_, content)| (unit, content[0].1))
    }

    fn put_back(&mut self, me: NodeId, out: Out, afterwards: Afterwards) {
        for (unit, words) in out {
            let (extent, taken) = (unit.extent(), (unit.as_set(), vec![(unit.slot(), words)]));
            self.call(me, &[extent], |shard, host| shard.put_back(host, extent, taken, afterwards));
            if afterwards == Afterwards::Kept {
                self.driver.post(Event::Visit(me, Stage::MapKept(extent)));
            }
        }
        let reliances = &mut self.nodes[me.index()].reliances;
        reliances.count -= 1;
        for asker in std::mem::take(&mut reliances.unanswered) {
            self.acknowledge_revocation(me, asker);
        }
    }
}
