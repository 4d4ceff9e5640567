//! Our allocator has reserved addresses that natively are free, and a program may insist on those.

use tessellate_allocator::{HEAPS_BYTES, HEAPS_START, is_given_out};
use tessellate_types::{Addr, Mapping, PAGE_SIZE, Prot, Span};

use crate::Machine;

/// Halts if `span`, which the program is about to replace or unmap, is the allocator's. Otherwise
/// `malloc` might give out the same memory. What it has given out is the program's to map over.
pub fn guard(machine: &mut dyn Machine, span: Span) {
    if !span.overlaps(Span::at(Addr(HEAPS_START), HEAPS_BYTES)) || !are_mapped(machine) {
        return;
    }
    if !is_given_out(span.start.0, span.end.0, |at| machine.read_value(Addr(at)).unwrap_or(0)) {
        machine.halt(&format!(
            "the program wants the address {:#x}, where our allocator has its heaps; run it with \
             --no-allocator",
            span.start.0
        ));
    }
}

/// A program without the allocator may have mapped these addresses, but hardly from or to just here.
fn are_mapped(machine: &mut dyn Machine) -> bool {
    let mut is_like_them = |addr| {
        let regions = machine.regions(Span::at(Addr(addr), PAGE_SIZE));
        regions.iter().any(|it| it.mapping == Mapping::anonymous(Prot::READ_WRITE))
    };
    let end = HEAPS_START + HEAPS_BYTES;
    is_like_them(HEAPS_START)
        && is_like_them(HEAPS_START + HEAPS_BYTES / 2)
        && (!is_like_them(HEAPS_START - PAGE_SIZE)
            || is_like_them(end - PAGE_SIZE) && !is_like_them(end))
}
