//! Serving a fault by sending the access to its page, and doing the rest of the instruction here.
//!
//! The thread waits for each answer, whoever wants it. So when it stops or moves, an instruction
//! has either been done or not been begun.

use std::time::Duration;

use tessellate_emulator::{Step, next_access};
use tessellate_figures::Doing;
use tessellate_policy::delegation::{Habits, Tab, TrapCost};
use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Delegation, Ran};
use tessellate_protocol::futex::Op;
use tessellate_sys::{Cause, PageFault};
use tessellate_types::{Addr, JobTime, NodeId, Page, Registers, Update};
use tessellate_wire::Delegating;

use crate::guest::Guest;
use crate::mailbox::{Mail, unpack};
use crate::memory::by_chance;

/// How much code is looked through for further accesses to the page.
const NEARBY_BYTES: usize = 64;
const MOST_DELEGATIONS_IN_A_TRAP: u32 = 8;

/// What a thread remembers from one delegation to the next.
#[derive(Default)]
pub struct Experience {
    habits: Habits,
    trap_cost: TrapCost,
    tab: Tab,
}

impl Guest {
    /// Returns false, with nothing changed, if the thread must have the page after all.
    pub fn run_delegations(&mut self, registers: &mut Registers, fault: PageFault) -> bool {
        let (node, page, text) = (self.node, fault.addr.page(), Addr(registers.rip).page());
        let is_hot = node.plan.shortcuts.delegating == Delegating::Random
            || node.memory.hot.might_have(page);
        // A forked child's stores must go through its undo log.
        let is_plain = fault.cause == Cause::Absent && !fault.fetch && self.undo.is_none();
        // Code that is in the page itself might be changed by it.
        if !is_hot || !is_plain || text == page {
            return false;
        }
        let began = node.now();
        let mut next = self.next_access_to(page, text, registers);
        let is_under_way = self.experience.tab.is_open(page);
        if is_under_way && self.experience.trap_cost.on_trap(registers, began) {
            return true;
        }

        let (mut done, mut waited) = (0, Duration::ZERO);
        while let Some((step, mut reached, (addr, update))) = next.take()
            && let Some(found) = self.delegate(addr, update, &mut waited)
        {
            step.finish(&mut reached, found);
            (*registers, done) = (reached, done + 1);
            if done < MOST_DELEGATIONS_IN_A_TRAP && !self.attention.is_wanted() {
                next = self.next_access_to(page, text, registers);
            }
        }
        self.book_trap(page, done, began, waited);
        done > 0
    }

    /// The code is read afresh each time, and only from `text`, which is known to be executable.
    fn next_access_to(
        &self,
        page: Page,
        text: Page,
        from: &Registers,
    ) -> Option<(Step, Registers, (Addr, Update))> {
        let (start, mut code) = (Addr(from.rip), [0; NEARBY_BYTES]);
        let left = (start.page() == text).then(|| text.span().end - start)? as usize;
        let code = &mut code[..NEARBY_BYTES.min(left)];
        self.node.window.try_read(start, code).ok()?;
        let (step, reached) = next_access(code, *from)?;
        let access = step.access.filter(|(addr, _)| addr.page() == page)?;
        Some((step, reached, access))
    }

    /// Returns what the access found, if it was made.
    fn delegate(&mut self, addr: Addr, update: Update, waited: &mut Duration) -> Option<u64> {
        let (page, extent) = (addr.page(), addr.page().extent());
        let run_here =
            || self.node.shard(extent).step(extent, |it, host| it.run_here(host, addr, update));
        let is_routine = self.experience.tab.is_open(page) && !update.change.is_swap();
        if let Some(found) = is_routine.then(run_here).flatten() {
            return Some(found);
        }
        self.sends(page, update).then(|| self.send(addr, update, waited))?
    }

    /// Charges a trap to the page's account, which says whether delegating goes on.
    fn book_trap(&mut self, page: Page, done: u32, began: JobTime, waited: Duration) {
        let (node, ended) = (self.node, self.node.now());
        let Experience { tab, trap_cost, .. } = &mut self.experience;
        let Some((bill, done)) = tab.add(page, trap_cost.bill(began, waited, ended), done) else {
            return;
        };
        node.stats.delegations.add(done);
        if let Some(meter) = node.placer.meter.as_ref().filter(|_| done > 0) {
            meter.on_delegation_traps(bill.trap);
        }
        let goes_on = node.memory.hot.get(page).is_some_and(|mut hot| {
            hot.last_used = ended;
            hot.account.on_bill(bill, ended);
            hot.account.is_trying(ended)
        });
        if goes_on || (node.plan.shortcuts.delegating == Delegating::Random && by_chance(1)) {
            tab.open(page);
        }
    }

    /// Whether to send this access rather than fetch its page.
    fn sends(&self, page: Page, update: Update) -> bool {
        let node = self.node;
        let wants = match node.plan.shortcuts.delegating {
            Delegating::Random => by_chance(6),
            _ => (node.memory.hot.get(page))
                .is_some_and(|mut hot| hot.account.on_access(update.change, node.now())),
        };
        // It may have arrived meanwhile, or be blank or sealed.
        wants && !node.shard(page.extent()).holds_whole(page, update.access())
    }

    fn send(&mut self, addr: Addr, update: Update, waited: &mut Duration) -> Option<u64> {
        let (node, ticket) = (self.node, self.mailbox.ticket());
        let borrow = match node.plan.shortcuts.delegating {
            Delegating::Random => by_chance(4),
            _ => self.experience.habits.is_own(addr),
        };
        let began = node.now();
        let shown = self.attention.show(Doing::FoughtPage, addr);
        let has_left = self.visit(ticket, addr, Op::Delegation(Delegation { update, borrow }));
        let at_once = if has_left { None } else { self.mailbox.take() };
        let was_here = at_once.is_some();
        let mail = at_once.unwrap_or_else(|| {
            let _stalled = self.attention.activity.stall();
            self.mailbox.wait()
        });
        drop(shown);
        let ran = unpack!(mail, Mail::Delegation(ran) => ran);
        if !was_here || ran == Ran::Unwilling {
            *waited += self.book_journey(addr.page(), ran, began);
        }
        let Ran::Done { found, .. } = ran else { return None };
        self.experience.habits.on_delegation(addr, update, found);
        Some(found)
    }

    /// Returns how long it took.
    fn book_journey(&self, page: Page, ran: Ran, began: JobTime) -> Duration {
        let (node, now) = (self.node, self.node.now());
        node.stats.remote_fault(now.since(began));
        node.placer.meter.iter().for_each(|meter| meter.on_delegation(now.since(began)));
        self.excuse_wait(page, began, now);
        match (node.memory.hot.get(page), ran) {
            (Some(mut hot), Ran::Done { owner, .. }) if owner != node.id => {
                hot.owner = Some(owner);
                hot.convoy.on_answer(now.since(began));
            }
            (Some(mut hot), Ran::Unwilling) => hot.account.give_up(now),
            _ => {}
        }
        now.since(began)
    }

    /// A futex wait on a page that delegations are sent to goes the same way. Returns whether it did.
    pub fn wait_as_delegation(&self, ticket: Ticket, word: Addr, op: Op) -> bool {
        let (node, now) = (self.node, self.node.now());
        let is_trying =
            node.memory.hot.get(word.page()).is_some_and(|mut hot| hot.account.is_trying(now));
        let goes = is_trying || node.plan.shortcuts.delegating == Delegating::Random;
        if goes {
            self.visit(ticket, word, op);
        }
        goes
    }

    /// Returns whether anything was sent to another node.
    fn visit(&self, ticket: Ticket, addr: Addr, op: Op) -> bool {
        let (node, page, extent) = (self.node, addr.page(), addr.page().extent());
        let guess = match node.plan.shortcuts.delegating {
            Delegating::Random => {
                by_chance(4).then(|| NodeId(node.now().0 as u16 % node.plan.nodes))
            }
            _ => node.memory.hot.get(page).and_then(|hot| hot.owner),
        };
        let outgoing = node.shard(extent).step(extent, |shard, host| {
            host.divert(|host| shard.visit_via(host, guess, (ticket, addr, op)))
        });
        let has_left = !outgoing.is_empty();
        if has_left {
            let _stalled = self.attention.activity.stall();
            node.send_in_convoy(page, outgoing, |time| self.mailbox.doze(Some(time)));
        }
        has_left
    }

    pub fn book_sleep(&self, page: Page, began: JobTime) {
        if let Some(mut hot) = self.node.memory.hot.get(page) {
            let now = self.node.now();
            hot.account.on_sleep(now.since(began), now);
        }
    }

    /// The thread has waited since `began` for the whole page.
    pub fn book_fetch(&self, page: Page, began: JobTime) {
        let (node, extent) = (self.node, page.extent());
        if node.plan.nodes == 1 || node.plan.shortcuts.delegating != Delegating::Auto {
            return;
        }
        let ended = node.now();
        if node.shard(extent).is_hot(page) {
            node.memory.hot.admit(page, node.cores.len() as u32, ended);
        }
        if let Some(mut hot) = node.memory.hot.get(page) {
            hot.last_used = ended;
            hot.account.on_fetch(began, ended);
        }
        self.excuse_wait(page, began, ended);
    }

    /// Tells placement that this wait may soon be cured. Otherwise it would gather the threads
    /// before delegation had begun.
    fn excuse_wait(&self, page: Page, began: JobTime, ended: JobTime) {
        if let Some(meter) = &self.node.placer.meter
            && self
                .node
                .memory
                .hot
                .get(page)
                .is_some_and(|mut it| it.account.may_soon_be_cured(ended))
        {
            meter.on_curable_wait(ended.since(began));
        }
    }
}
