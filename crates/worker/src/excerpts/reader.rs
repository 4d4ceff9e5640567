//! One thread's way from a miss in a list to an excerpt that it can use.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessellate_figures::Doing;
use tessellate_linux::Interrupted;
use tessellate_policy::lists::{Lists, Usage, Walk};
use tessellate_policy::prefetch::PAGE_WORDS;
use tessellate_protocol::Ticket;
use tessellate_protocol::futex::{Answer, Op};
use tessellate_sys::{Cause, ExcerptTable, PageFault, Vcpu};
use tessellate_types::{
    Access, Addr, Backing, JobTime, NodeId, PAGE_SIZE, Page, Prot, Region, Registers, Span,
};
use tessellate_wire::Binning;

use super::{Borrowed, Excerpts};
use crate::faults::Parts;
use crate::mailbox::{Mail, Mailbox, Patience};
use crate::messages::{ExcerptMessage, PeerReply, unpack};

/// A thread that has asked for nothing for this long returns to native code.
const IDLE: Duration = Duration::from_millis(200);
/// All of a node's threads together ask for no more than this share of its memory.
const BUDGET_SHARE: u64 = 32;

pub struct Reader {
    all: &'static Excerpts,
    mailbox: Rc<Mailbox>,
    lists: Lists,
    table: Option<Arc<ExcerptTable>>,
    loan: Option<Loan>,
    /// Where it last asked. If it misses there again, the page must serve.
    tried: Option<Page>,
    /// A block, and the node that is likely to have it.
    lead: Option<(Addr, NodeId)>,
    asked_at: JobTime,
}

struct Loan {
    ticket: Ticket,
    blocks: Vec<Span>,
    since: JobTime,
}

/// Whether its pages change only by stores and discards, which wait for a seal.
fn is_plain(region: &Region) -> bool {
    region.mapping.backing == Backing::Zeroes && region.mapping.prot == Prot::READ_WRITE
}

impl Reader {
    pub fn new(all: &'static Excerpts, mailbox: Rc<Mailbox>) -> Reader {
        all.threads.fetch_add(1, Relaxed);
        let (lists, table, loan, tried, lead, asked_at) = Default::default();
        Reader { all, mailbox, lists, table, loan, tried, lead, asked_at }
    }

    /// Returns whether the thread should run its instruction again.
    pub fn on_fault(
        &mut self,
        vcpu: &mut Vcpu,
        registers: &Registers,
        fault: PageFault,
    ) -> Result<bool, Interrupted> {
        let (Parts { link, memory, directory, .. }, page) = (self.all.parts, fault.addr.page());
        let mode = link.plan.shortcuts.bins;
        if mode == Binning::Never
            || fault.fetch
            || !matches!(fault.cause, Cause::Absent | Cause::Line { .. })
            || directory.is_here() && memory.frames.reserved() < memory.frames.marks.roomy()
        {
            return Ok(false);
        }
        if self.table.as_ref().is_some_and(|it| it.covers(Span::at(fault.addr, 1))) {
            // It stores there, or its instruction cannot use a copy. Either will happen at each block.
            self.end_loan(false);
            self.tried = Some(page);
        }
        if fault.access != Access::Read || self.tried == Some(page) {
            return Ok(false);
        }
        let Some(region) = memory.cached_mappings.region(fault.addr).filter(is_plain) else {
            return Ok(false);
        };
        let is_away = || !memory.holdings(page.extent()).held.contains(page.slot());
        if mode == Binning::Random && rand::random_ratio(1, 2) {
            let walk = walk_at_random(fault.addr, region.span);
            let can = is_away() && vcpu.can_use_excerpt(memory.window, registers, fault);
            self.end_loan(true);
            self.tried = Some(page);
            return if can { self.borrow(vcpu, walk) } else { Ok(false) };
        }
        let read = |page| words_of(&self.all.parts, page);
        let Some(first) = self.lists.on_miss(Addr(registers.rip), fault.addr, read) else {
            return Ok(false);
        };
        if !is_away() || !vcpu.can_use_excerpt(memory.window, registers, fault) {
            return Ok(false);
        }
        self.end_loan(true);
        self.tried = Some(page);
        if self.all.beginnings.lock().is_repeat(first) {
            (0..16).for_each(|_| self.lists.on_used(Usage::default()));
            return Ok(false);
        }
        let threads = u64::from(self.all.threads.load(Relaxed));
        let most_bytes = link.plan.memory_budget_bytes / BUDGET_SHARE / threads;
        match self.lists.walk(first, region.span, most_bytes.min(ExcerptTable::MOST_BYTES)) {
            Some(walk) => self.borrow(vcpu, walk),
            None => Ok(false),
        }
    }

    pub fn give_back_if_idle(&mut self, vcpu: &mut Vcpu) {
        if self.table.is_some() && self.all.parts.link.now() > self.asked_at + IDLE {
            self.give_back(vcpu);
        }
    }

    /// Before the thread sleeps, stops, leaves the node, or stands in for a forked child.
    pub fn give_back(&mut self, vcpu: &mut Vcpu) {
        if self.table.is_some() {
            self.end_loan(true);
            vcpu.set_excerpt(None);
            self.table = None;
        }
    }

    fn borrow(&mut self, vcpu: &mut Vcpu, walk: Walk) -> Result<bool, Interrupted> {
        let (link, status) = (self.all.parts.link, self.mailbox.status.clone());
        let _waiting = (status.stall(), status.show(Doing::Page, walk.first));
        self.asked_at = link.now();
        let lead = self.lead.take().filter(|it| it.0 == walk.first).map(|it| it.1);
        let guess = lead.or_else(|| self.all.owners.lock().guess(walk.first));
        if let Some(lender) = guess.filter(|&it| it != link.id)
            && self.ask(vcpu, lender, walk)?
        {
            return Ok(true);
        }
        let Some(owner) = self.locate(walk.first) else { return Ok(false) };
        self.all.owners.lock().on_found(walk.first, owner);
        Ok(owner != link.id && Some(owner) != guess && self.ask(vcpu, owner, walk)?)
    }

    fn ask(&mut self, vcpu: &mut Vcpu, lender: NodeId, walk: Walk) -> Result<bool, Interrupted> {
        let (Parts { link, memory, stats, meter, .. }, mailbox) =
            (self.all.parts, self.mailbox.clone());
        if self.table.is_none() {
            self.table = ExcerptTable::new().ok().map(Arc::new);
            vcpu.set_excerpt(self.table.clone());
        }
        let Some(table) = self.table.clone() else { return Ok(false) };
        let (ticket, within) = (mailbox.ticket(), walk.within);
        table.open();
        self.all.borrowed.lock().insert(ticket, Borrowed { lender, table: table.clone(), within });
        self.loan = Some(Loan { ticket, blocks: Vec::new(), since: self.asked_at });
        // Any later revocation will find the loan.
        if !memory
            .cached_mappings
            .region(within.start)
            .is_some_and(|it| is_plain(&it) && it.span.covers(within))
        {
            self.end_loan(true);
            return Ok(false);
        }
        self.all.tell(lender, ExcerptMessage::Ask(ticket, walk));
        let mail = mailbox.wait_with(Patience::UntilWanted).inspect_err(|_| self.end_loan(true))?;
        let excerpt = unpack!(mail, Mail::Peer(PeerReply::Excerpt(it)) => it);
        let now = link.now();
        stats.remote_fault(now.since(self.asked_at));
        meter.inspect(|meter| meter.on_repeat(now.since(self.asked_at)));
        self.asked_at = now;
        assert!(excerpt.blocks.iter().all(|it| within.covers(*it)), "an excerpt is out of bounds");
        if excerpt.blocks.is_empty() || !table.fill(&excerpt.blocks, &excerpt.bytes) {
            self.end_loan(true);
            return Ok(false);
        }
        self.lists.on_lent(excerpt.next, excerpt.block_len);
        self.lead = excerpt.is_full.then_some((excerpt.next, lender));
        self.loan = Some(Loan { ticket, blocks: excerpt.blocks, since: now });
        Ok(true)
    }

    fn locate(&self, block: Addr) -> Option<NodeId> {
        let (ticket, word) = (self.mailbox.ticket(), block - block.0 % 8);
        let memory = self.all.parts.memory;
        memory
            .step(word.page().extent(), |shard, host| shard.futex(host, ticket, word, Op::Locate));
        match unpack!(self.mailbox.wait(), Mail::Futex(answer) => answer) {
            Answer::Owner(owner, true) => Some(owner),
            _ => None,
        }
    }

    fn end_loan(&mut self, has_served: bool) {
        let (Some(Loan { ticket, blocks, since }), Some(table)) = (self.loan.take(), &self.table)
        else {
            return;
        };
        let used = &blocks[..table.close().min(if has_served { blocks.len() } else { 0 })];
        // Whoever has removed it instead is done with the table by now.
        let borrowed = self.all.borrowed.lock().remove(&ticket);
        borrowed.inspect(|it| self.all.tell(it.lender, ExcerptMessage::Back(ticket)));
        let (bytes, took) =
            (used.iter().map(|it| it.len()).sum(), self.all.parts.link.now().since(since));
        self.lists.on_used(Usage { blocks: used.len(), bytes, took });
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.end_loan(true);
        self.all.threads.fetch_sub(1, Relaxed);
    }
}

fn words_of(Parts { memory, .. }: &Parts, page: Page) -> Option<[u64; PAGE_WORDS]> {
    // Anything else would cost a signal.
    let is_here = memory.holdings(page.extent()).framed().contains(page.slot());
    let mut bytes = is_here.then_some([0; PAGE_SIZE as usize])?;
    memory.window.try_read(page.addr(), &mut bytes).ok()?;
    Some(std::array::from_fn(|nth| u64::from_le_bytes(bytes.as_chunks().0[nth])))
}

/// For tests: any load is taken to be in a list.
fn walk_at_random(addr: Addr, within: Span) -> Walk {
    let (link, block_len) = (8 * rand::random_range(0..4), 1 << rand::random_range(3..14));
    Walk { first: addr - addr.0 % 8, link, block_len, most_bytes: 32 << 10, within }
}
