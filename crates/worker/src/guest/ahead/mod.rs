//! Acting on policy's guesses about which pages a fault will be followed by.

mod arrival;
mod walk;

use tessellate_policy::{Heat, HugeSpeculation};
use tessellate_protocol::coherence::{Goal, Need};
use tessellate_sys::PageFault;
use tessellate_types::{
    Access, Addr, Backing, Extent, PAGE_SIZE, Page, PageSet, Prot, Region, Registers, Span, WINDOW,
};

use super::{Guest, Patience};

/// Read-ahead never has more than this share of the node's budget on its way for one thread.
const BUDGET_SHARE: u64 = 64;
/// This many resident pages just below a first touch show that memory is being filled in order.
const UNBROKEN_RUN: u64 = 8;

/// What to ask for, and what to start fetching once that request has gone.
pub struct FaultPlan {
    pub need: Need,
    /// Whether `need` is a whole extent of a table that is read at random.
    pub copies_table: bool,
    /// What a scan will reach beyond the fault's extent.
    further: Span,
    /// Untouched extents that a run of first touches is heading for.
    claims: Vec<Extent>,
    /// What the next entries of a table of pointers lead to.
    steps: Vec<Span>,
}

impl Guest {
    /// For a fault of the guest's own instruction.
    pub fn plan_fault(
        &mut self,
        registers: &Registers,
        fault: PageFault,
        region: Region,
    ) -> FaultPlan {
        let (instruction, page) = (Addr(registers.rip), fault.addr.page());
        if !self.node.plan.shortcuts.read_ahead {
            return self.plan_access(fault, region, page.span());
        }
        let is_squeezed = self.node.is_squeezed(page.extent(), region);
        if !region.mapping.prot.allows(Access::Write) && !is_squeezed {
            // Nobody can be writing it, so more of it can do no harm.
            let mut plan = self.plan_access(fault, region, page.extent().span());
            plan.need.want = page.extent().pages_in(region.span);
            return plan;
        }

        let access = self.foresee_store(instruction, fault);
        let pages = self.read_ahead.on_fault(instruction, page);
        let ahead = Span::at(page.addr(), u64::from(pages) * PAGE_SIZE);
        let mut plan = self.plan_access(PageFault { access, ..fault }, region, ahead);

        if is_squeezed {
            return plan;
        }
        let shard = self.node.shard(page.extent());
        let (has, heat) = (shard.holdings(page.extent()), shard.heat(page.extent()));
        drop(shard);
        let mut near = heat.neighbours(page.slot(), access);
        if access == Access::Write {
            // A store takes back what this node has shared out, but not what others are writing.
            near &= has.held;
        }
        if self.node.plan.nodes > 1 && !has.held.contains(page.slot()) {
            if let Some(steps) = self.foresee_steps(registers, fault.addr) {
                plan.steps = steps;
            } else if self.is_lookup(instruction, page, access, &heat) {
                plan.copies_table = access == Access::Read;
                near = PageSet::ALL - heat.bouncing().page();
            }
        }
        plan.need.want |= near & page.extent().pages_in(region.span);
        plan
    }

    fn is_lookup(&self, instruction: Addr, page: Page, access: Access, heat: &Heat) -> bool {
        let visit = heat.visit(page.slot(), access, self.node.now());
        self.node.plan.shortcuts.copy_tables
            && self.node.memory.lookups.lock().on_fault(instruction, visit)
    }

    /// May serve a first touch, and the 511 that would follow it, with one huge frame.
    pub fn speculate_on_block(&self, fault: PageFault, region: Region) {
        // A forked child's stores must each be seen.
        if HugeSpeculation::suits(region) && self.undo.is_none() {
            self.node.speculate_on_block(region, fault.addr);
        }
    }

    /// An allocator grows a heap by making its next pages writable, and touches them at once.
    /// Filling them now saves that trap.
    pub fn foresee_growth(&mut self, span: Span, prot: Prot) {
        let is_growth = |region: &Region| {
            region.mapping.backing == Backing::Zeroes
                && region.span.start < span.start
                && region.span.end == span.end
        };
        let may_be_growth = self.node.plan.shortcuts.read_ahead
            && prot == Prot::READ_WRITE
            && span.len() <= Extent::SIZE
            && self.node.cached_mappings.region(span.start - 1).is_some();
        if may_be_growth && self.node.plan.shortcuts.open_ahead {
            self.node.open_ahead(span);
        }
        if may_be_growth
            && self.node.keeps_directory()
            && self.ask_rights(span.start).is_some_and(|region| is_growth(&region))
        {
            // Its header for the space that is left goes at the new end.
            let (page, extent) = ((span.end - 1).page(), (span.end - 1).page().extent());
            let need = Need {
                extent,
                goal: Goal::Write,
                pages: page.as_set(),
                want: extent.pages_in(span),
            };
            let _ = self.pin_filled(&[need], Patience::UntilWanted);
        }
    }

    /// A page that is filled on a guess keeps its frame even if it is never used. So a node that is
    /// half full guesses only at the end of an unbroken run.
    pub fn may_fill_ahead(&self, page: Page) -> bool {
        let is_resident = |back: u64| {
            let page = Page(page.0.saturating_sub(back));
            self.node.shard(page.extent()).holdings(page.extent()).resident.contains(page.slot())
        };
        let frames = &self.node.memory.frames;
        frames.reserved() < frames.marks.roomy() || (1..=UNBROKEN_RUN).all(is_resident)
    }

    /// A load may be served as the store that is about to follow it.
    fn foresee_store(&mut self, instruction: Addr, fault: PageFault) -> Access {
        let (page, is_store) = (fault.addr.page(), fault.access == Access::Write);
        let updates = &self.node.memory.updates;
        if let Some((loaded, load)) = self.last_load.take() {
            updates.lock().learn(load, is_store && loaded == page);
        }
        if is_store || self.has_hot_lock(page) || updates.lock().expects_store(instruction) {
            return Access::Write;
        }
        self.last_load = Some((page, instruction));
        Access::Read
    }

    /// For an access that is known, or guessed, to go on to the end of `span`.
    pub fn plan_access(&mut self, fault: PageFault, region: Region, span: Span) -> FaultPlan {
        let (node, page, extent) = (self.node, fault.addr.page(), fault.addr.page().extent());
        let most = (node.plan.memory_budget_bytes / BUDGET_SHARE).max(Extent::SIZE);
        let span = Span::at(page.addr(), most).intersect(span).intersect(region.span);
        let (goal, want) = (fault.access.into(), extent.pages_in(span));

        let is_new = || node.shard(extent).holdings(extent).held.is_empty();
        let may_claim = node.plan.shortcuts.read_ahead && region.mapping.backing == Backing::Zeroes;
        let claims = match may_claim && goal == Goal::Write && is_new() && !node.keeps_directory() {
            true => self.read_ahead.on_first_touch(extent).collect(),
            false => Vec::new(),
        };
        let further = Span { start: extent.span().end, ..span };
        FaultPlan {
            need: Need { extent, goal, pages: page.as_set(), want },
            copies_table: false,
            further,
            claims,
            steps: Vec::new(),
        }
    }

    /// Starts on the pages beyond the fault's extent. `was_unpopulated` says whether the fault turned out
    /// to be a first touch.
    pub fn fetch_further(&self, plan: &FaultPlan, was_unpopulated: bool) {
        self.fetch_steps(&plan.steps, plan.need.goal);
        for extent in Extent::covering(plan.further) {
            self.prefetch(extent, plan.need.goal, extent.pages_in(plan.further));
        }
        // Reading one untouched page wins all the others. If it is in use, only a copy is made.
        for &extent in plan.claims.iter().filter(|_| was_unpopulated) {
            let is_new = self.node.shard(extent).holdings(extent).held.is_empty();
            if is_new && WINDOW.covers(extent.span()) {
                self.prefetch(extent, Goal::Read, PageSet::single(0));
            }
        }
    }

    /// Returns the pages that it asked for. A stop waits for this thread, and then for its
    /// transfers, so they cannot cross a cut.
    pub fn prefetch(&self, extent: Extent, goal: Goal, pages: PageSet) -> PageSet {
        self.node.shard(extent).prefetch(extent, goal, pages)
    }
}
