//! Fetching just what a visit lacks, with no guesses.

use tessellate_pager::Form;
use tessellate_protocol::coherence::PinSet;
use tessellate_types::{Access, Extent, PAGE_SIZE, Region, Sharing, Span};

use super::direct::check_not_direct;
use super::{Faults, Miss};
use crate::mailbox::Patience;

/// `span` lies in one page, and may have gone again when this returns. Returns false if it is not in
/// a region that is `suitable`, or cannot be had.
pub fn fetch_bare(
    faults: &mut Faults,
    span: Span,
    access: Access,
    suitable: impl Fn(Region) -> bool,
) -> bool {
    let region = faults.pinner.region_allowing(span.start, access, false);
    region.is_ok_and(|it| suitable(it) && check_not_direct(faults, it).is_ok())
        && fetch(faults, span, access, true).is_ok()
}

/// How well it is known that the thread will use all of a span.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Evidence {
    Exact,
    /// A long one leaves split pages out. Those hold many threads' records, and it would take them all.
    Guess,
}

/// The same for all of these, which are asked for at once. Each ends with its region.
pub fn fetch_all(
    faults: &mut Faults,
    spans: &[(Span, Access)],
    evidence: Evidence,
    suitable: fn(Region, Access) -> bool,
) {
    let (memory, mut lacking) = (faults.parts.memory, Vec::new());
    for &(span, access) in spans.iter().filter(|it| !it.0.is_empty()) {
        let region = faults.pinner.region_allowing(span.start, access, false).ok();
        let region =
            region.filter(|&it| it.mapping.sharing == Sharing::Private && suitable(it, access));
        let Some(span) = region.map(|it| it.span.intersect(span)) else { continue };
        for extent in Extent::covering(span.page_aligned()) {
            let has = memory.holdings(extent);
            let ready = (has.meeting(access.into()) & has.resident) - has.split;
            let pages = extent.pages_in(span.page_aligned()) - ready;
            lacking.push((extent, pages, pages - has.split, span, access));
        }
    }
    memory.with_actions(|actions| {
        for &(extent, _, whole, _, access) in lacking.iter().filter(|it| !it.2.is_empty()) {
            memory.prefetch_with(actions, extent, access.into(), whole);
        }
    });
    for (extent, pages, _, span, access) in lacking {
        let wants_parts = evidence == Evidence::Exact || span.len() <= PAGE_SIZE;
        for page in pages.slots().map(|slot| extent.page(slot)) {
            if faults.mailbox.status.is_wanted()
                || fetch(faults, span.intersect(page.span()), access, wants_parts).is_err()
            {
                return;
            }
        }
    }
}

fn fetch(faults: &mut Faults, span: Span, access: Access, wants_parts: bool) -> Result<(), Miss> {
    let (memory, page) = (faults.parts.memory, span.start.page());
    let is_split = || memory.holdings(page.extent()).split.contains(page.slot());
    let mut use_once = |units: Vec<_>| {
        let needs = PinSet::needs(units.iter().map(|&(unit, _)| (unit, access.into())));
        // Pins are taken one after another.
        needs.iter().skip(1).for_each(|it| _ = memory.prefetch(it.extent, it.goal, it.pages));
        faults.pinner.pin(&needs, Form::Filled, Patience::UntilDone).map(|it| it.resume(&units))
    };
    if !is_split() {
        use_once(vec![(page, access)])?;
    }
    if wants_parts && is_split() {
        let parts = span.parts().flat_map(|(at, parts)| parts.slots().map(move |it| at.page(it)));
        use_once(parts.map(|part| (part, access)).collect())?;
    }
    Ok(())
}
