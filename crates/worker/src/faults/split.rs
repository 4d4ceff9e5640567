//! A miss on parts of a split page.

use smallvec::SmallVec;
use tessellate_protocol::coherence::{Goal, Need};
use tessellate_types::{Access, Extent, PageSet, Span};

use super::{Faults, Miss, Parts, Pins};
use crate::mailbox::Patience;

/// `span` lies in one page. Returns `None` if that has been joined or discarded.
pub fn pin_parts(
    faults: &mut Faults,
    span: Span,
    access: Access,
    patience: Patience,
) -> Result<Option<Pins>, Miss> {
    let (Parts { memory, splitter, .. }, page) = (faults.parts, span.start.page());
    let (mut shard, mut is_repeat) = (memory.shard(page.extent()), false);
    let has_marker = shard.holdings(page.extent()).split.contains(page.slot());
    let need = |(extent, pages): (Extent, PageSet)| {
        let missing = pages - shard.holdings(extent).meeting(access.into());
        let used = shard.part_use(extent).filter(|_| !missing.is_empty());
        let (want, again) =
            used.map(|it| it.on_miss(missing, access, memory.now())).unwrap_or_default();
        is_repeat |= again;
        Need { extent, goal: access.into(), pages, want }
    };
    let needs: SmallVec<[Need; 2]> = span.parts().map(need).collect();
    drop(shard);

    // Without it the shadow would go with the last part, and the next miss would be for the page.
    if !has_marker {
        memory.prefetch(page.extent(), Goal::Read, page.as_set());
    }
    // An instruction that keeps missing them stalls, and is then given pins of its own.
    faults.pinner.shares_pins = patience == Patience::UntilWanted && needs.len() == 1;
    let pins = faults.pinner.pin_filled(&needs, patience);
    faults.pinner.shares_pins = false;
    let pins = pins?;
    if !pins.waited.is_zero() {
        splitter.on_part_wait(page, pins.waited, is_repeat);
    }
    Ok((!pins.were_unpopulated).then_some(pins))
}
