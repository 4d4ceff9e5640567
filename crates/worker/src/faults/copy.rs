//! The runtime's own accesses to guest memory.
//!
//! They go through the same page tables as the guest's, so they are coherent for the same reason.

use tessellate_linux::Errno;
use tessellate_protocol::coherence::{Goal, Need};
use tessellate_sys::{PageFault, PartialCopy};
use tessellate_types::{Addr, PageSet, Span};

use super::Faults;
use crate::memory::MOST_NEEDED_PAGES;

pub fn copy_in(faults: &mut Faults, from: Addr, into: &mut [u8]) -> Result<(), Errno> {
    let (span, mut done) = (Span::at(from, into.len() as u64), 0);
    faults.access(span, |window| {
        advance(window.try_read(from + done as u64, &mut into[done..]), &mut done)
    })
}

pub fn copy_to(faults: &mut Faults, to: Addr, bytes: &[u8]) -> Result<(), Errno> {
    let (span, mut done) = (Span::at(to, bytes.len() as u64), 0);
    faults.access(span, |window| {
        advance(window.try_write(to + done as u64, &bytes[done..]), &mut done)
    })
}

/// What becomes of the pages that have been copied.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Originals {
    Kept,
    Discarded,
}

pub fn copy_touched_pages(
    faults: &mut Faults,
    from: Span,
    to: Addr,
    originals: Originals,
) -> Result<(), Errno> {
    let discarder = faults.parts.discarder;
    for extent in discarder.maybe_touched(&faults.mailbox, &[from]) {
        let piece = extent.span().intersect(from);
        for (start, bytes) in read_touched_pages(faults, piece)? {
            copy_to(faults, to + (start - from.start), &bytes)?;
        }
        if originals == Originals::Discarded {
            discarder.discard(&faults.mailbox, &[piece]);
        }
    }
    Ok(())
}

/// The runs of pages that have content, in a piece of one extent.
pub fn read_touched_pages(faults: &mut Faults, piece: Span) -> Result<Vec<(Addr, Vec<u8>)>, Errno> {
    let (memory, extent) = (faults.parts.memory, piece.start.page().extent());
    let (mut left, mut runs) = (extent.pages_in(piece), Vec::new());
    while !left.is_empty() {
        let pages = left.take(MOST_NEEDED_PAGES);
        let need = Need { extent, goal: Goal::Read, pages, want: left };
        left -= pages;

        let _pins = faults.pinner.pin_whole_as_is(need).or(Err(Errno::EFAULT))?;
        let touched: PageSet = pages & memory.holdings(extent).resident;
        for span in touched.runs().map(|run| extent.span_of(run)) {
            let mut bytes = vec![0; span.len() as usize];
            memory.window.copy_out(span.start, &mut bytes);
            runs.push((span.start, bytes));
        }
    }
    Ok(runs)
}

fn advance(result: Result<(), PartialCopy>, done: &mut usize) -> Result<(), PageFault> {
    result.map_err(|partial| {
        *done += partial.done;
        partial.fault
    })
}
