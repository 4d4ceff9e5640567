//! One thread's way from a fault to a line that it can use, with the lines that it will need next.

use std::rc::Rc;
use std::time::Duration;

use tessellate_figures::Doing;
use tessellate_lines::{Line, Post, Progress};
use tessellate_linux::Interrupted;
use tessellate_sys::{Cause, PageFault, Trap, Vcpu, expect_whole};
use tessellate_types::{Access, Addr, JobTime, Page, Region, Registers, Span, USER_SPACE};
use tessellate_wire::Lending;

use super::account::{Account, Books, Table};
use super::foresight::Foresight;
use super::{LentLines, is_lendable};
use crate::faults::{Parts, step_once};
use crate::mailbox::{Mailbox, Patience};
use crate::memory::Memory;
use crate::messages::{LineVisit, LinesMessage, Peer, PeerReply, unpack};

/// A thread that has borrowed nothing for this long gives all back, and so returns to native code.
const IDLE: Duration = Duration::from_millis(200);
/// For each line that it has listed. A thread that would make more is in a loop over a few, and borrows them.
const MOST_VISITS: usize = 4;

/// What became of a fault.
pub enum Borrowed {
    /// It is for the page to serve.
    Not,
    /// The thread should run its instruction again.
    Ready,
    /// It has been tried already, since somebody waited for the line.
    Ran(Trap),
}

pub struct Borrowing {
    lines: &'static LentLines,
    mailbox: Rc<Mailbox>,
    account: Option<&'static Account>,
    foresight: Foresight,
    /// The thread's next fault is for this page to serve, if it is there.
    refused: Option<Page>,
    /// When the thread last got a line, and its registers then.
    last: (JobTime, Registers),
    /// Since its last look ahead.
    visits: usize,
}

/// Remembers the last region that it found.
struct Rights(&'static Memory, Option<Region>);

impl Borrowing {
    pub fn new(lines: &'static LentLines, mailbox: Rc<Mailbox>) -> Borrowing {
        let (account, refused, last) = Default::default();
        let foresight = Foresight::new(&lines.parts, &lines.tables, mailbox.clone());
        Borrowing { lines, mailbox, account, foresight, refused, last, visits: 0 }
    }

    pub fn on_fault(
        &mut self,
        vcpu: &mut Vcpu,
        registers: &mut Registers,
        fault: PageFault,
        may_borrow: bool,
    ) -> Borrowed {
        let page = fault.addr.page();
        let may_borrow = may_borrow && self.refused.take() != Some(page);
        if let Some(borrowed) = may_borrow.then(|| self.borrow(vcpu, registers, fault)).flatten() {
            self.foresight.on_resume();
            return borrowed;
        }
        let Cause::Line { .. } = fault.cause else { return Borrowed::Not };
        expect_whole(page, true);
        self.refused = Some(page);
        Borrowed::Ready
    }

    /// The thread's miss has been served by a page.
    pub fn on_resume(&mut self, vcpu: &Vcpu, registers: &Registers) {
        self.foresight.on_resume();
        self.foresight.survey(vcpu, registers);
    }

    fn unpin(&self) {
        self.with_account(|books, table, post| books.borrower.unpin(table, post));
    }

    pub fn give_back_if_idle(&mut self, vcpu: &mut Vcpu) {
        if self.account.is_some() && self.lines.parts.link.now() > self.last.0 + IDLE {
            self.give_back(vcpu);
        }
    }

    /// Before the thread leaves the node, or stands in for a forked child.
    pub fn give_back(&mut self, vcpu: &mut Vcpu) {
        let Some(account) = self.account else { return };
        self.with_account(|books, table, post| books.borrower.revoke(USER_SPACE, table, post));
        vcpu.set_lines(None);
        self.foresight.listed.clear();
        self.account = None;
        self.lines.accounts.close(account);
    }

    fn borrow(
        &mut self,
        vcpu: &mut Vcpu,
        registers: &mut Registers,
        fault: PageFault,
    ) -> Option<Borrowed> {
        let Parts { link, memory, .. } = self.lines.parts;
        self.wants_line(vcpu, registers, fault).then_some(())?;
        let touch = vcpu.lendable(memory.window, registers, fault)?;
        if self.account.is_none() {
            let account = self.account.insert(self.lines.accounts.open(link.plan.nodes)?);
            vcpu.set_lines(Some(account.table.clone()));
        }
        let line = Line::of(touch.span.end - 1);
        let find = |listed: &[(Line, Access)]| listed.iter().find(|it| it.0 == line).map(|it| it.1);
        let has_looked = find(&self.foresight.listed).is_none();
        if has_looked {
            self.look(vcpu, registers, fault);
            self.visits = 0;
        }
        let access = find(&self.foresight.listed).map_or(touch.access, |it| it.max(touch.access));
        // A line that was listed and is missed has been refused or recalled, so others want it too.
        let should_visit = match link.plan.shortcuts.lines {
            Lending::Random => rand::random_ratio(1, 4),
            _ => {
                !has_looked
                    && access == Access::Write
                    && self.visits < MOST_VISITS * self.foresight.listed.len()
            }
        };
        if should_visit && let Some(after) = self.visit(line, *registers) {
            *registers = *after;
            return Some(Borrowed::Ready);
        }
        let progress = self.await_line(touch.span, access, has_looked);

        let is_repeat = std::mem::replace(&mut self.last, (link.now(), *registers)).1 == *registers;
        let is_contended = || self.with_account(|books, _, _| books.borrower.is_recalled());
        let borrowed = match progress {
            Ok(Progress::Pinned) => {
                expect_whole(fault.addr.page(), false);
                Some(match is_repeat || is_contended() {
                    true => self.step(vcpu, registers),
                    false => Borrowed::Ready,
                })
            }
            Ok(_) => None,
            Err(Interrupted) => Some(Borrowed::Ready),
        };
        self.unpin();
        borrowed
    }

    /// Returns the thread's registers, unless the line's keeper could not run its instruction.
    fn visit(&mut self, line: Line, registers: Registers) -> Option<Box<Registers>> {
        let (Parts { link, stats, meter, .. }, status) = (self.lines.parts, &self.mailbox.status);
        let (began, _waiting) =
            (link.now(), (status.stall(), status.show(Doing::FoughtPage, line.addr())));
        let visit = Box::new(LineVisit { asker: self.mailbox.asker(), line, registers });
        let keeper = line.extent().home(link.plan.nodes);
        self.lines.send([(keeper, Peer::Lines(LinesMessage::Visit(visit)))]);
        let after = unpack!(self.mailbox.peer_reply(), PeerReply::Registers(it) => it);
        (self.visits, self.last.0) = (self.visits + 1, link.now());
        stats.line_visits.add(after.is_some().into());
        meter.inspect(|meter| meter.on_repeat(self.last.0.since(began)));
        after
    }

    fn step(&mut self, vcpu: &mut Vcpu, registers: &mut Registers) -> Borrowed {
        let LentLines { parts, lease, .. } = self.lines;
        match step_once(&self.mailbox, vcpu, parts.memory.window, registers, || lease.is_valid()) {
            Trap::Fault(fault) => {
                self.refused = Some(fault.addr.page());
                Borrowed::Ready
            }
            trap => Borrowed::Ran(trap),
        }
    }

    fn wants_line(&mut self, vcpu: &Vcpu, registers: &Registers, fault: PageFault) -> bool {
        let (Parts { link, memory, .. }, page) = (self.lines.parts, fault.addr.page());
        let mode = link.plan.shortcuts.lines;
        if mode == Lending::Never || !matches!(fault.cause, Cause::Absent | Cause::Line { .. }) {
            return false;
        }
        if !memory.cached_mappings.region(fault.addr).is_some_and(is_lendable) {
            return false;
        }
        let is_here = || {
            let (shard, extent) = (memory.shard(page.extent()), page.extent());
            let here = shard.holdings(extent).meeting(fault.access.into());
            (here - shard.protocol.lent(extent)).contains(page.slot())
        };
        match mode {
            Lending::Random => rand::random_ratio(7, 8) && !is_here(),
            _ => self.foresight.wants_line(vcpu, registers, fault, is_here),
        }
    }

    fn look(&mut self, vcpu: &Vcpu, registers: &Registers, fault: PageFault) {
        let held = &self.account.expect("the thread borrows").table;
        match self.lines.parts.link.plan.shortcuts.lines {
            Lending::Random if rand::random_ratio(1, 8) => {
                self.foresight.look_in(fault.addr.page().extent().span(), vcpu, registers)
            }
            Lending::Random => self.foresight.listed = guess_at_random(fault.addr).collect(),
            _ => self.foresight.look(vcpu, registers, held),
        }
    }

    /// Returns once the need is met or refused. Either way it must be unpinned.
    fn await_line(
        &self,
        span: Span,
        access: Access,
        has_looked: bool,
    ) -> Result<Progress, Interrupted> {
        let Parts { link, memory, stats, meter, .. } = self.lines.parts;
        let (ticket, began) = (self.mailbox.ticket(), link.now());
        let advance = |books: &mut Books, table: &mut Table, post: &mut Post| {
            let mut rights = Rights(memory, None);
            let progress = match rights.cover(span.start) && rights.cover(span.end - 1) {
                true => books.borrower.advance(table, post),
                false => Progress::Refused,
            };
            books.waiter = (progress == Progress::Waiting).then_some(ticket);
            progress
        };
        let mut progress = self.with_account(|books, table, post| {
            books.borrower.need([span.start, span.end - 1].map(Line::of), access);
            if has_looked {
                books.borrower.retain(&self.foresight.listed, table, post);
            }
            let (progress, mut rights) = (advance(books, table, post), Rights(memory, None));
            let guesses =
                self.foresight.listed.iter().filter(|it| has_looked && rights.cover(it.0.addr()));
            guesses.for_each(|&(line, access)| books.borrower.guess(line, access, table, post));
            progress
        });
        let status = &self.mailbox.status;
        let _waiting = (status.stall(), status.show(Doing::Page, span.start));
        while progress == Progress::Waiting {
            self.mailbox.wait_with(Patience::UntilWanted)?;
            progress = self.with_account(advance);
        }
        stats.line_misses.add(1);
        stats.remote_fault(link.now().since(began));
        meter.inspect(|meter| meter.on_repeat(link.now().since(began)));
        Ok(progress)
    }

    fn with_account<T>(&self, work: impl FnOnce(&mut Books, &mut Table, &mut Post) -> T) -> T {
        let account = self.account.expect("the thread borrows");
        self.lines.with_outbox(|out| account.with(|books, table| work(books, table, &mut out.post)))
    }
}

impl Rights {
    fn cover(&mut self, addr: Addr) -> bool {
        if !self.1.is_some_and(|region| region.span.contains(addr)) {
            self.1 = self.0.cached_mappings.region(addr);
        }
        self.1.is_some_and(is_lendable)
    }
}

/// For tests: some lines nearby, in the same page or at the same place in others.
fn guess_at_random(near: Addr) -> impl Iterator<Item = (Line, Access)> {
    let steps =
        [-128, -64, -2, -1, 0, 1, 2, 64, 128].into_iter().filter(|_| rand::random_ratio(1, 4));
    let access = || if rand::random() { Access::Read } else { Access::Write };
    steps.map(move |step| (Line(Line::of(near).0.saturating_add_signed(step)), access()))
}
