//! The runtime's own accesses to guest memory.
//!
//! They go through the same page tables as the guest's, so they are coherent for the same reason.

use std::ops::Range;
use std::time::{Duration, Instant};

use tessellate_linux::Errno;
use tessellate_linux::calls::DirectAccess;
use tessellate_pager::Form;
use tessellate_protocol::coherence::{Goal, Holdings, Need};
use tessellate_sys::{PageFault, PartialCopy};
use tessellate_types::{Addr, Extent, PageSet, Span};

use super::direct::{Declined, access_directly, access_word};
use super::{Faults, Miss};
use crate::mailbox::Patience;
use crate::memory::{MOST_NEEDED_PAGES, Memory};

/// A mapping that moves is fetched and discarded so many extents at a time, to share round trips.
const MOST_EXTENTS_AT_ONCE: u64 = 32;
/// But only one for so many of the node's frames, since a batch is there twice for a while.
const BUDGET_PER_EXTENT: u64 = 4096;
/// Each time that a move goes on, it asks all nodes what is left.
const LEAST_MOVING: Duration = Duration::from_millis(100);

pub fn copy_in(faults: &mut Faults, from: Addr, into: &mut [u8]) -> Result<(), Errno> {
    let (span, mut done) = (Span::at(from, into.len() as u64), 0);
    while let Err(obstacle) = faults.access(span, |window| {
        advance(window.try_read(from + done as u64, &mut into[done..]), &mut done)
    }) {
        let piece = direct_piece(span, done, obstacle)?;
        copy_in(faults, from + done as u64, &mut into[done..piece.start])?;
        let load = DirectAccess::Load(piece.len() as u16);
        done = piece.start;
        if let Some(bytes) = if_direct(access_directly(faults, from + done as u64, load))? {
            done = piece.end;
            into[piece].copy_from_slice(&bytes);
        }
    }
    Ok(())
}

pub fn copy_to(faults: &mut Faults, to: Addr, bytes: &[u8]) -> Result<(), Errno> {
    let (span, mut done) = (Span::at(to, bytes.len() as u64), 0);
    while let Err(obstacle) = faults.access(span, |window| {
        advance(window.try_write(to + done as u64, &bytes[done..]), &mut done)
    }) {
        let piece = direct_piece(span, done, obstacle)?;
        copy_to(faults, to + done as u64, &bytes[done..piece.start])?;
        let store = DirectAccess::Store(bytes[piece.clone()].to_vec().into());
        let stored = if_direct(access_directly(faults, to + piece.start as u64, store))?;
        done = if stored.is_some() { piece.end } else { piece.start };
    }
    Ok(())
}

/// For an aligned word of four bytes or eight. Returns what it held.
pub fn compare_exchange(
    faults: &mut Faults,
    word: Span,
    expected: u64,
    new: u64,
) -> Result<u64, Errno> {
    loop {
        let found = faults.access(word, |window| match word.len() {
            4 => window
                .try_compare_exchange_u32(word.start, expected as u32, new as u32)
                .map(u64::from),
            _ => window.try_compare_exchange_u64(word.start, expected, new),
        });
        let Err((Miss::Direct, _)) = found else { return found.or(Err(Errno::EFAULT)) };
        let exchange = DirectAccess::Exchange { len: word.len() as u8, expected, new };
        if let Some(found) = if_direct(access_word(faults, word.start, exchange))? {
            return Ok(found);
        }
    }
}

/// Which of the bytes that are left of `span` lie in the direct page that stopped a copy.
fn direct_piece(span: Span, done: usize, obstacle: (Miss, Addr)) -> Result<Range<usize>, Errno> {
    let (Miss::Direct, addr) = obstacle else { return Err(Errno::EFAULT) };
    let piece = addr.page().span().intersect(span);
    Ok(done.max((piece.start - span.start) as usize)..(piece.end - span.start) as usize)
}

fn if_direct<T>(outcome: Result<T, Declined>) -> Result<Option<T>, Errno> {
    match outcome {
        Err(Declined::NotDirect) => Ok(None),
        outcome => outcome.map(Some).or(Err(Errno::EFAULT)),
    }
}

/// What becomes of the pages that have been copied.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Originals {
    Kept,
    Discarded,
}

/// Leaves out the clean ones, which `to` can have from its own mapping.
pub fn copy_touched_pages(
    faults: &mut Faults,
    from: Span,
    to: Addr,
    originals: Originals,
) -> Result<(), Errno> {
    copy_until(faults, from, to, originals, |_| false).map(drop)
}

/// Returns how much of `from` has moved.
pub fn move_until_wanted(faults: &mut Faults, from: Span, to: Addr) -> Result<u64, Errno> {
    let began = Instant::now();
    let ends = |it: &Faults| it.mailbox.status.is_wanted() && began.elapsed() > LEAST_MOVING;
    copy_until(faults, from, to, Originals::Discarded, ends)
}

fn copy_until(
    faults: &mut Faults,
    from: Span,
    to: Addr,
    originals: Originals,
    ends: impl Fn(&Faults) -> bool,
) -> Result<u64, Errno> {
    let discarder = faults.parts.discarder;
    let memory = faults.parts.memory;
    let mut extents = discarder.maybe_touched(&faults.mailbox, &[from]);
    // All before the place where it ends must have been done.
    extents.sort_unstable();
    let batch_size =
        (memory.frames.marks.budget / BUDGET_PER_EXTENT).clamp(1, MOST_EXTENTS_AT_ONCE);
    for batch in extents.chunks(batch_size as usize) {
        let pieces = Vec::from_iter(batch.iter().map(|extent| extent.span().intersect(from)));
        if faults.parts.link.plan.shortcuts.read_ahead {
            for piece in &pieces[1..] {
                ask_ahead(memory, *piece, Goal::Read);
                ask_ahead(
                    memory,
                    Span::at(to + (piece.start - from.start), piece.len()),
                    Goal::Write,
                );
            }
        }
        for &piece in &pieces {
            for (start, bytes) in read_pages(faults, piece, |has| has.resident - has.clean)? {
                copy_to(faults, to + (start - from.start), &bytes)?;
            }
        }
        if originals == Originals::Discarded {
            discarder.discard(&faults.mailbox, &pieces);
        }
        if let Some(last) = pieces.last().filter(|_| ends(faults)) {
            return Ok(last.end - from.start);
        }
    }
    Ok(from.len())
}

fn ask_ahead(memory: &'static Memory, span: Span, goal: Goal) {
    for extent in Extent::covering(span) {
        memory.as_handler(|it| memory.prefetch_with(it, extent, goal, extent.pages_in(span)));
    }
}

/// The runs of pages that have content, in a piece of one extent.
pub fn read_touched_pages(faults: &mut Faults, piece: Span) -> Result<Vec<(Addr, Vec<u8>)>, Errno> {
    read_pages(faults, piece, |has| has.resident)
}

fn read_pages(
    faults: &mut Faults,
    piece: Span,
    which: fn(Holdings) -> PageSet,
) -> Result<Vec<(Addr, Vec<u8>)>, Errno> {
    let (memory, extent) = (faults.parts.memory, piece.start.page().extent());
    let (mut left, mut runs) = (extent.pages_in(piece), Vec::new());
    while !left.is_empty() {
        let pages = left.take(MOST_NEEDED_PAGES);
        let need = Need { extent, goal: Goal::Read, pages, want: left };
        left -= pages;

        let _pins = faults
            .pinner
            .pin(&[need], Form::WholeAsIs, Patience::UntilDone)
            .or(Err(Errno::EFAULT))?;
        let touched = pages & which(memory.holdings(extent));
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
