//! Fetching all of a set of pages, because a thread has missed one.

use tessellate_linux::Interrupted;
use tessellate_pager::Form;
use tessellate_protocol::coherence::Need;
use tessellate_types::{Access, Addr, Page, PageSet};

use super::{Faults, Miss, Parts};
use crate::mailbox::Patience::UntilWanted;

/// It waits only for the page of `word`, which is joined if it is split. `pages` are in ascending order.
/// Returns false unless that page is plain memory. The access may be a guess, so no refusal comes of it.
pub fn take_pages(
    faults: &mut Faults,
    word: Addr,
    access: Access,
    pages: &[Page],
) -> Result<bool, Interrupted> {
    let (Parts { memory, .. }, page) = (*faults.parts, word.page());
    let mut need = Need {
        extent: page.extent(),
        goal: access.into(),
        pages: page.as_set(),
        want: PageSet::EMPTY,
    };
    if !faults.pinner.region_allowing(word, access, false).is_ok_and(|it| it.mapping.is_plain()) {
        return Ok(false);
    }
    for pages in pages.chunk_by(|one, next| one.extent() == next.extent()) {
        let extent = pages[0].extent();
        let plain = memory.cached_mappings.pages(extent, |it| it.mapping.is_plain());
        let pages = plain & pages.iter().map(|it| it.as_set()).collect();
        match extent == need.extent {
            true => need.want = pages,
            false => _ = memory.prefetch(extent, need.goal, pages),
        }
    }
    faults.pinner.last_fault = word;
    match faults.pinner.pin(&[need], Form::Whole, UntilWanted) {
        Ok(pins) => pins.resume(&[(page, access)]),
        Err(Miss::Interrupted) => return Err(Interrupted),
        Err(Miss::Refused(_) | Miss::Direct) => return Ok(false),
    }
    Ok(true)
}
