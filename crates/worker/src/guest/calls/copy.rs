//! The runtime's own accesses to guest memory.
//!
//! They go through the same page tables as the guest's, so they are coherent for the same reason.

use tessellate_linux::Errno;
use tessellate_protocol::coherence::{Goal, Need};
use tessellate_sys::{PageFault, PartialCopy, Window};
use tessellate_types::{Addr, PageSet, Span};

use crate::guest::{Guest, Patience};
use crate::memory::MOST_NEEDED_PAGES;

impl Guest {
    pub fn copy_in(&mut self, from: Addr, into: &mut [u8]) -> Result<(), Errno> {
        let (span, mut done) = (Span::at(from, into.len() as u64), 0);
        self.access(span, |window| {
            advance(window.try_read(from + done as u64, &mut into[done..]), &mut done)
        })
    }

    pub fn copy_to(&mut self, to: Addr, bytes: &[u8]) -> Result<(), Errno> {
        let (span, mut done) = (Span::at(to, bytes.len() as u64), 0);
        self.access(span, |window| {
            advance(window.try_write(to + done as u64, &bytes[done..]), &mut done)
        })
    }

    /// Repeats `attempt` until it stops faulting. Each try has the last fault's page pinned.
    pub fn access<T>(
        &mut self,
        span: Span,
        mut attempt: impl FnMut(&Window) -> Result<T, PageFault>,
    ) -> Result<T, Errno> {
        let mut outcome = attempt(self.node.window);
        while let Err(fault) = outcome {
            let region = self.region_allowing(fault.addr, fault.access, false);
            let region = region.or(Err(Errno::EFAULT))?;
            self.speculate_on_block(fault, region);
            let plan = self.plan_access(fault, region, span);
            let pins = self.fault_in(fault, region, &plan, Patience::UntilDone);
            let _pins = pins.or(Err(Errno::EFAULT))?;
            outcome = attempt(self.node.window);
        }
        outcome.or(Err(Errno::EFAULT))
    }

    pub fn move_touched_pages(&mut self, from: Span, to: Addr) -> Result<(), Errno> {
        for extent in self.node.maybe_touched(&self.mailbox, &[from]) {
            let mut left = extent.pages_in(from);
            while !left.is_empty() {
                let pages = left.take(MOST_NEEDED_PAGES);
                let need = Need { extent, goal: Goal::Read, pages, want: left };
                left -= pages;

                let pins = self.pin_as_is(need).or(Err(Errno::EFAULT))?;
                let touched: PageSet = pages & self.node.shard(extent).holdings(extent).resident;
                let read = |span: Span| {
                    let mut bytes = vec![0; span.len() as usize];
                    self.node.window.copy_out(span.start, &mut bytes);
                    (span.start, bytes)
                };
                let runs: Vec<_> = touched.runs().map(|run| read(extent.span_of(run))).collect();
                drop(pins);

                for (start, bytes) in runs {
                    self.copy_to(to + (start - from.start), &bytes)?;
                }
            }
            self.node.discard(&self.mailbox, &[extent.span().intersect(from)]);
        }
        Ok(())
    }
}

fn advance(result: Result<(), PartialCopy>, done: &mut usize) -> Result<(), PageFault> {
    result.map_err(|partial| {
        *done += partial.done;
        partial.fault
    })
}
