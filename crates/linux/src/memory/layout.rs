//! The few things that are at the same address in every guest. Nothing is randomised.

use tessellate_types::{Addr, Mapping, Prot, Span};

use crate::calls::{Caller, Limit, ProcessCall};
use crate::context::query;
use crate::{Errno, Machine, Place};

/// Where a position-independent program goes, with its `brk` heap after it. No program that picks
/// an address for itself would think of this one.
pub const PIE_BASE: Addr = Addr(0x555_4000_0000);

/// Where Linux looks for room when asked for `MAP_32BIT`.
pub const LOW_AREA: Span = Span { start: Addr(1 << 30), end: Addr(1 << 31) };

/// The first thread's stack is at the top of this. The rest stays unmapped, and is its guard.
pub const STACK_AREA: Span = Span { start: Addr((1 << 44) - (1 << 40)), end: Addr(1 << 44) };

/// A page that names our allocator to the dynamic linker. No stack reaches this far.
pub const ALLOCATOR_NOTE: Addr = STACK_AREA.start;

/// The first thread's stack under an `RLIMIT_STACK`. All of it is mapped at once, which is free.
pub fn stack(limit: u64) -> Span {
    // The least holds any arguments that Linux would accept with so small a limit.
    let len = limit.clamp(256 << 10, 64 << 30);
    Span { start: (STACK_AREA.end - len).page_ceil(), end: STACK_AREA.end }
}

/// What a stack `limit` comes to. Under `ulimit -v` the mapping is not free, and must leave room for the heap.
pub fn stack_allowance(
    machine: &mut dyn Machine,
    caller: Caller,
    limit: u64,
) -> Result<u64, Errno> {
    const USUAL: u64 = 8 << 20;
    let call = ProcessCall::SwapLimit { resource: libc::RLIMIT_AS, new: None };
    let [addresses, _]: Limit = query(machine, caller, call)?;
    Ok(limit.min(USUAL.max(addresses / 16)))
}

/// Lets the first thread use a stack limit that has been raised while it runs.
pub fn extend_stack(machine: &mut dyn Machine, limit: u64) {
    let wanted = stack(limit);
    if let Some(lowest) = machine.regions(wanted).first()
        && wanted.start < lowest.span.start
    {
        let mapping = Mapping::anonymous(Prot(lowest.mapping.prot.0 | Prot::READ_WRITE.0));
        // If something has been put in the way, the stack cannot grow, as on Linux.
        let _ = machine.map(Place::Vacant(wanted.start), lowest.span.start - wanted.start, mapping);
    }
}
