//! Acting on policy's guesses about which pages a fault will be followed by.

mod arrival;

use antidote::Mutex;
pub use arrival::fetch_stack_and_tls;
use tessellate_policy::{Heat, Lookups, ReadAhead, Updates, Walks};
use tessellate_protocol::coherence::{Goal, Need};
use tessellate_sys::PageFault;
use tessellate_types::{
    Access, Addr, Backing, Extent, PAGE_SIZE, Page, PageSet, Prot, Region, Registers, Span, WINDOW,
};

use crate::directory::Directory;
use crate::link::Link;
use crate::mappings::MappingClient;
use crate::memory::Memory;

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

/// What all of a node's threads learn together about the program's instructions.
#[derive(Default)]
pub struct Predictors {
    updates: Mutex<Updates>,
    lookups: Mutex<Lookups>,
}

/// One thread's guesses.
pub struct Prefetcher {
    link: &'static Link,
    memory: &'static Memory,
    directory: &'static Directory,
    shared: &'static Predictors,
    mappings: MappingClient,
    read_ahead: ReadAhead,
    walks: Walks,
    /// The page and instruction of the last fault, if it was served as a load.
    last_load: Option<(Page, Addr)>,
}

impl Prefetcher {
    pub fn new(
        link: &'static Link,
        memory: &'static Memory,
        directory: &'static Directory,
        shared: &'static Predictors,
        mappings: MappingClient,
    ) -> Prefetcher {
        let (read_ahead, walks, last_load) = Default::default();
        Prefetcher { link, memory, directory, shared, mappings, read_ahead, walks, last_load }
    }

    /// For a fault of the guest's own instruction.
    pub fn plan_fault(
        &mut self,
        registers: &Registers,
        fault: PageFault,
        region: Region,
    ) -> FaultPlan {
        let (instruction, page) = (Addr(registers.rip), fault.addr.page());
        if !self.link.plan.shortcuts.read_ahead {
            return self.plan_access(fault, region, page.span());
        }
        let is_squeezed = self.memory.is_squeezed(page.extent(), region);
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
        let shard = self.memory.shard(page.extent());
        let (has, heat) = (shard.holdings(page.extent()), shard.heat(page.extent()));
        drop(shard);
        let mut near = heat.neighbours(page.slot(), access);
        if access == Access::Write {
            // A store takes back what this node has shared out, but not what others are writing.
            near &= has.held;
        }
        if self.link.plan.nodes > 1 && !has.held.contains(page.slot()) {
            if let Some(steps) = self.foresee_steps(registers, fault.addr) {
                plan.steps = steps;
            } else if self.is_lookup(instruction, page, access, &heat) {
                plan.copies_table = access == Access::Read;
                near = PageSet::ALL
                    - self.memory.shard(page.extent()).contention().hot_pages(page.extent());
            }
        }
        plan.need.want |= near & page.extent().pages_in(region.span);
        plan
    }

    fn is_lookup(&self, instruction: Addr, page: Page, access: Access, heat: &Heat) -> bool {
        let visit = heat.visit(page.slot(), access, self.link.now());
        self.link.plan.shortcuts.copy_tables
            && self.shared.lookups.lock().on_fault(instruction, visit)
    }

    /// An allocator grows a heap by making its next pages writable, and touches them at once.
    /// Filling them now saves that trap, so this returns those that should be.
    pub fn foresee_growth(&self, span: Span, prot: Prot) -> Option<Need> {
        let is_growth = |region: &Region| {
            region.mapping.backing == Backing::Zeroes
                && region.span.start < span.start
                && region.span.end == span.end
        };
        let may_be_growth = self.link.plan.shortcuts.read_ahead
            && prot == Prot::READ_WRITE
            && span.len() <= Extent::SIZE
            && self.memory.cached_mappings.region(span.start - 1).is_some();
        if may_be_growth
            && self.directory.is_here()
            && self.mappings.ask_rights(span.start).is_some_and(|region| is_growth(&region))
        {
            // Its header for the space that is left goes at the new end.
            let (page, extent) = ((span.end - 1).page(), (span.end - 1).page().extent());
            return Some(Need {
                extent,
                goal: Goal::Write,
                pages: page.as_set(),
                want: extent.pages_in(span),
            });
        }
        None
    }

    /// A load may be served as the store that is about to follow it.
    pub fn foresee_store(&mut self, instruction: Addr, fault: PageFault) -> Access {
        let (page, is_store) = (fault.addr.page(), fault.access == Access::Write);
        let updates = &self.shared.updates;
        if let Some((loaded, load)) = self.last_load.take() {
            updates.lock().learn(load, is_store && loaded == page);
        }
        if is_store
            || self.memory.shard(page.extent()).contention().has_hot_mutex(page)
            || updates.lock().expects_store(instruction)
        {
            return Access::Write;
        }
        self.last_load = Some((page, instruction));
        Access::Read
    }

    /// If a fault on a page that is elsewhere is a step of a walk, returns the next steps.
    fn foresee_steps(&mut self, registers: &Registers, addr: Addr) -> Option<Vec<Span>> {
        let window = self.memory.window;
        let peek = |at, into: &mut [u8]| window.try_read(at, into).is_ok();
        self.link.plan.shortcuts.follow_pointers.then_some(())?;
        self.walks.on_fault(registers, addr, peek)
    }

    /// For an access that is known, or guessed, to go on to the end of `span`.
    pub fn plan_access(&mut self, fault: PageFault, region: Region, span: Span) -> FaultPlan {
        let Prefetcher { link, memory, .. } = *self;
        let (page, extent) = (fault.addr.page(), fault.addr.page().extent());
        let most = (link.plan.memory_budget_bytes / BUDGET_SHARE).max(Extent::SIZE);
        let span = Span::at(page.addr(), most).intersect(span).intersect(region.span);
        let (goal, want) = (fault.access.into(), extent.pages_in(span));

        let is_new = || memory.holdings(extent).held.is_empty();
        let may_claim = link.plan.shortcuts.read_ahead && region.mapping.backing == Backing::Zeroes;
        let claims = match may_claim && goal == Goal::Write && is_new() && !self.directory.is_here()
        {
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
            let is_new = self.memory.holdings(extent).held.is_empty();
            if is_new && WINDOW.covers(extent.span()) {
                self.prefetch(extent, Goal::Read, PageSet::single(0));
            }
        }
    }

    /// The thread must not be waiting for any mail.
    fn fetch_steps(&self, steps: &[Span], goal: Goal) {
        for &step in steps {
            let fetch =
                |extent: Extent| !self.prefetch(extent, goal, extent.pages_in(step)).is_empty();
            // Whoever is first to ask for the pages sees to the rights.
            let is_first = Extent::covering(step).map(fetch).fold(false, |a, b| a | b);
            if is_first && self.memory.cached_mappings.region(step.start).is_none() {
                self.mappings.send_for_rights(step.start);
            }
        }
    }

    /// Returns the pages that it asked for. A stop waits for this thread, and then for its
    /// transfers, so they cannot cross a cut.
    fn prefetch(&self, extent: Extent, goal: Goal, pages: PageSet) -> PageSet {
        self.memory.prefetch(extent, goal, pages)
    }
}

/// A page that is filled on a guess keeps its frame even if it is never used. So a node that is
/// half full guesses only at the end of an unbroken run.
pub fn may_fill_ahead(memory: &'static Memory, page: Page) -> bool {
    let is_resident = |back: u64| {
        let page = Page(page.0.saturating_sub(back));
        memory.holdings(page.extent()).resident.contains(page.slot())
    };
    let frames = &memory.frames;
    frames.reserved() < frames.marks.roomy() || (1..=UNBROKEN_RUN).all(is_resident)
}
