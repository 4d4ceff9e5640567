//! Fetching just what a visit lacks, with no guesses.

use tessellate_pager::Form;
use tessellate_protocol::coherence::PinSet;
use tessellate_types::{Access, Region, Span};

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
        && fetch(faults, span, access).is_ok()
}

fn fetch(faults: &mut Faults, span: Span, access: Access) -> Result<(), Miss> {
    let (memory, page) = (faults.parts.memory, span.start.page());
    let is_split = || memory.holdings(page.extent()).split.contains(page.slot());
    let mut use_once = |units: Vec<_>| {
        let needs = PinSet::needs(units.iter().map(|&(unit, _)| (unit, access.into())));
        // Pins are taken one after another.
        needs[1..].iter().for_each(|it| _ = memory.prefetch(it.extent, it.goal, it.pages));
        faults.pinner.pin(&needs, Form::Filled, Patience::UntilDone).map(|it| it.resume(&units))
    };
    if !is_split() {
        use_once(vec![(page, access)])?;
    }
    if is_split() {
        let parts = span.parts().flat_map(|(at, parts)| parts.slots().map(move |it| at.page(it)));
        use_once(parts.map(|part| (part, access)).collect())?;
    }
    Ok(())
}
