//! Which addresses this node's threads may touch, apart from which pages are here.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use antidote::{Mutex, RwLock};
use rustc_hash::FxHashSet;
use tessellate_protocol::Ticket;
use tessellate_protocol::mapping::{Asker, Regions, Request, authorities};
use tessellate_sys::{PageFault, Passage, Window, limits};
use tessellate_types::{
    Access, Addr, Extent, Mapping, NodeId, Page, PageSet, Prot, Region, Sharing, Span, USER_SPACE,
};

use super::block_of;
use crate::link::Link;
use crate::messages::Peer;

/// The rights that this node has cached, and the host protections that enforce them.
///
/// Everything else in the window is inaccessible, so the first touch of a region traps.
///
/// Its lock comes after a shard's.
pub struct CachedMappings {
    link: &'static Link,
    window: &'static Window,
    /// Taken before `state`. It is apart so that work which holds it can still look at the rights.
    revocations: RwLock<()>,
    /// The waits for pages that must end if the rights to those do.
    pub dependent_waits: Mutex<Vec<(Page, Ticket)>>,
    /// Generated code is searched before it runs.
    guards_code: AtomicBool,
    state: RwLock<State>,
}

#[derive(Default)]
struct State {
    regions: Regions,
    /// Private memory is kept read-only, so that the first store to each page traps.
    watching_stores: bool,
    /// Where rights have been given up, by the blocks that one page table covers.
    revoked: FxHashSet<Addr>,
    /// Host threads, which need some of the same mappings.
    threads: usize,
}

impl CachedMappings {
    /// No mailbox issues this ticket.
    pub(crate) const NOBODY: Ticket = Ticket(0);

    pub fn new(link: &'static Link, window: &'static Window) -> CachedMappings {
        CachedMappings {
            link,
            window,
            revocations: RwLock::new(()),
            dependent_waits: Mutex::default(),
            guards_code: AtomicBool::new(false),
            state: RwLock::new(State::default()),
        }
    }

    /// Has `node` cache its rights to the region at `addr`. Nobody waits for that.
    pub(crate) fn send_for(&self, addr: Addr, node: NodeId) {
        let asker = Asker { node, ticket: Self::NOBODY };
        for authority in authorities(Span::at(addr, 1), self.link.plan.nodes) {
            self.link.tell(authority, Peer::Mapping(asker, Request::Rights(addr)));
        }
    }

    pub fn region(&self, addr: Addr) -> Option<Region> {
        self.state.read().regions.at(addr)
    }

    pub fn readable(&self, extent: Extent) -> PageSet {
        self.pages(extent, |region| region.mapping.prot.allows(Access::Read))
    }

    /// Those that are in a region of some kind, which is shown whole.
    pub fn pages(&self, extent: Extent, is_of_kind: impl Fn(Region) -> bool) -> PageSet {
        let regions = &self.state.read().regions;
        let whole = regions.within(extent.span()).filter_map(|it| regions.at(it.span.start));
        whole.filter(|it| is_of_kind(*it)).map(|it| extent.pages_in(it.span)).collect()
    }

    /// Does `work` if `region` is still mapped as it was, and holds off revocations meanwhile.
    pub fn while_mapped<T>(&self, region: Region, work: impl FnOnce() -> T) -> Option<T> {
        let _none = self.revocations.read();
        let current = self.region(region.span.start)?;
        (current.clip(region.span) == region).then(work)
    }

    /// If all of `span` is data with one protection in the window, does `work` with that, and lets
    /// no protection change meanwhile. The work must not look at the rights.
    pub fn while_protected_alike<T>(&self, span: Span, work: impl FnOnce(Prot) -> T) -> Option<T> {
        let state = self.state.read();
        let prot = state.regions.at(span.start).filter(|it| it.span.covers(span))?.mapping.prot;
        (!state.watching_stores && [Prot::READ, Prot::READ_WRITE].contains(&prot))
            .then(|| work(prot))
    }

    pub fn grant(&self, region: Region) {
        let mut prot = region.mapping.prot;
        if prot == Prot::NONE {
            return;
        }
        let mut state = self.state.write();
        self.leave_room(&mut state);
        if state.watching_stores && region.mapping.sharing == Sharing::Private {
            prot = Prot(prot.0 & !Prot::WRITE.0 | Prot::READ.0);
        }
        if self.set_prot(&mut state, region.span, prot, Some(region.mapping)) {
            state.regions.insert(region);
        }
    }

    pub fn revoke(&self, span: Span) {
        let _revoking = self.revocations.write();
        let (mut state, span) = (self.state.write(), span.intersect(USER_SPACE));
        let State { regions, revoked, .. } = &mut *state;
        // Only the ends, since the tables in between were well used, and will be again.
        let ends = regions.within(span).flat_map(|it| [it.span.start, it.span.end - 1]);
        revoked.extend(ends.map(|addr| block_of(addr).start));
        regions.remove(span);
        self.set_prot(&mut state, span, Prot::NONE, None);
    }

    /// Of the blocks where rights have been given up since the last call, those that have none now.
    pub fn take_abandoned(&self) -> Vec<Span> {
        let revoked = std::mem::take(&mut self.state.write().revoked);
        let is_abandoned = |block: &Span| self.state.read().regions.within(*block).next().is_none();
        revoked.into_iter().map(block_of).filter(is_abandoned).collect()
    }

    /// Comes before a host thread is made, and after one has ended.
    pub fn count_threads(&self, change: isize) {
        let mut state = self.state.write();
        state.threads = state.threads.saturating_add_signed(change);
        self.leave_room(&mut state);
    }

    /// The worker's own calls for mappings must never be the ones to fail.
    fn leave_room(&self, state: &mut State) {
        if state.regions.count() + self.window.open_pages() >= limits::guest_regions(state.threads)
        {
            self.forget_all(state);
        }
    }

    pub fn watch_stores(&self, watching: bool) {
        let mut state = self.state.write();
        state.watching_stores = watching;
        self.forget_all(&mut state);
    }

    pub fn guards_code(&self) -> bool {
        self.guards_code.load(SeqCst)
    }

    /// From now on, generated code runs only by way of [`Self::pass_gate`].
    pub fn guard_code(&self) {
        let mut state = self.state.write();
        if !self.guards_code() {
            self.forget_all(&mut state);
            self.guards_code.store(true, SeqCst);
        }
    }

    /// See [`Window::pass_gate`].
    pub fn pass_gate(&self, fault: PageFault, rip: Addr) -> Option<Passage> {
        let mut state = self.window.is_at_gate(fault).then(|| self.state.write())?;
        self.leave_room(&mut state);
        self.window.pass_gate(fault, rip)
    }

    /// Stops watching one page.
    pub fn allow_stores(&self, page: Page) {
        let mut state = self.state.write();
        if let Some(region) = state.regions.at(page.addr()) {
            self.set_prot(&mut state, page.span(), region.mapping.prot, Some(region.mapping));
        }
    }

    /// If the host has run out of mappings, starts again from nothing and returns false.
    fn set_prot(&self, state: &mut State, span: Span, prot: Prot, of: Option<Mapping>) -> bool {
        let is_guarded = self.guards_code() && of.is_some_and(Mapping::may_have_generated_code);
        let set = if is_guarded { Window::guard } else { Window::set_prot };
        if set(self.window, span, prot).is_ok() {
            return true;
        }
        if state.regions.count() == 0 && prot != Prot::NONE {
            let cure = match limits::has_address_limit() {
                true => &format!("`ulimit -v` is too low: {}", limits::LIFT_ADDRESS_LIMIT),
                false => "raise `ulimit -d` or vm.max_map_count, or set vm.overcommit_memory to 0",
            };
            self.link.fail(format!("cannot map {} MiB for the program: {cure}", span.len() >> 20));
        }
        self.forget_all(state);
        false
    }

    fn forget_all(&self, state: &mut State) {
        state.regions = Regions::default();
        self.window.set_prot(USER_SPACE, Prot::NONE).expect("one range needs no new mapping");
    }
}
