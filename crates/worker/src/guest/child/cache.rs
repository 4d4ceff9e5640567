//! Which of a child's private pages its runner has, and which of those it may have changed.

use std::collections::BTreeMap;

use serde_bytes::ByteBuf;
use tessellate_linux::Machine;
use tessellate_linux::calls::Area;
use tessellate_types::{Access, Addr, Extent, PAGE_SIZE, Span};

use super::runner::{Order, Runner};
use crate::faults::Refusal;
use crate::guest::Guest;

/// A fault brings the pages up to the next multiple of this.
const BLOCK_BYTES: u64 = 16 * PAGE_SIZE;
/// The runner's pages are beyond the node's budget, so they may be only this share of it.
const SHARE_OF_BUDGET: u64 = 8;

pub struct Cache {
    pub runner: Runner,
    /// By their addresses in the child.
    pages: BTreeMap<Addr, Cached>,
}

#[derive(Clone, Copy)]
struct Cached {
    kept_at: Addr,
    is_dirty: bool,
}

impl Cache {
    pub fn new(runner: Runner) -> Cache {
        Cache { runner, pages: BTreeMap::new() }
    }

    pub fn is_full(&self, guest: &Guest) -> bool {
        let budget = guest.link.plan.memory_budget_bytes / SHARE_OF_BUDGET;
        // However small that is, one instruction must have room for all of its pages.
        self.pages.len() as u64 * PAGE_SIZE > budget.max(16 * BLOCK_BYTES)
    }

    pub fn is_dirty(&self, addr: Addr) -> bool {
        self.pages.get(&addr.page_floor()).is_some_and(|it| it.is_dirty)
    }

    /// Makes an access to `addr`, which is in `area`, possible.
    pub fn fill(
        &mut self,
        guest: &mut Guest,
        area: Area,
        addr: Addr,
        access: Access,
    ) -> Result<(), Refusal> {
        let page = addr.page().span();
        if !self.pages.contains_key(&page.start) {
            let block_end =
                Addr(page.end.0.next_multiple_of(BLOCK_BYTES)).min(area.region.span.end);
            let end = self.pages.range(page.start..block_end).next().map_or(block_end, |it| *it.0);
            // The block may run past the end of a file.
            self.load(guest, area, Span { end, ..page })
                .or_else(|_| self.load(guest, area, page))?;
        }
        let cached = self.pages.get_mut(&page.start).expect("it has been loaded");
        if access == Access::Write && !std::mem::replace(&mut cached.is_dirty, true) {
            self.runner.tell(Order::AllowStores(page));
        }
        Ok(())
    }

    fn load(&mut self, guest: &mut Guest, area: Area, span: Span) -> Result<(), Refusal> {
        let mut bytes = ByteBuf::from(vec![0; span.len() as usize]);
        guest.read(area.kept_address(span.start), &mut bytes).or(Err(Refusal::BeyondFile))?;
        self.runner.tell(Order::Install { at: span.start, bytes, writable: false });
        for page in (span.start.0..span.end.0).step_by(PAGE_SIZE as usize).map(Addr) {
            self.pages.insert(page, Cached { kept_at: area.kept_address(page), is_dirty: false });
        }
        Ok(())
    }

    /// Puts what has changed in the job's memory, and drops the pages.
    pub fn write_back(&mut self, guest: &mut Guest, span: Span) {
        let span = span.page_aligned();
        // Neighbours in both address spaces go together.
        let mut runs: Vec<(Span, Addr)> = Vec::new();
        for (&page, cached) in self.pages.range(span.start..span.end).filter(|it| it.1.is_dirty) {
            match runs.last_mut() {
                Some((run, kept_at))
                    if (run.end, *kept_at + run.len()) == (page, cached.kept_at)
                        && run.len() < Extent::SIZE =>
                {
                    run.end = run.end + PAGE_SIZE;
                }
                _ => runs.push((page.page().span(), cached.kept_at)),
            }
        }
        for (run, kept_at) in runs {
            let bytes: ByteBuf = self.runner.ask(&guest.mailbox, Order::Read(run));
            if guest.write(kept_at, &bytes).is_err() {
                // Its file has been cut short. As on Linux, the pages past its end lose their stores.
                for (page, nth) in bytes.chunks(PAGE_SIZE as usize).zip(0..) {
                    let _ = guest.write(kept_at + nth * PAGE_SIZE, page);
                }
            }
        }
        self.forget(span);
    }

    /// Drops whole pages, with any changes.
    pub fn forget(&mut self, span: Span) {
        if self.pages.extract_if(span.start..span.end, |_, _| true).count() > 0 {
            self.runner.tell(Order::Drop(span));
        }
    }
}
