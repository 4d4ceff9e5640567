//! `brk`.

use tessellate_types::{Addr, Mapping, Prot, Span, USER_SPACE};

use super::layout::STACK_AREA;
use super::{Contents, commit, limits, map};
use crate::Place;
use crate::context::{Context, SysResult};

/// It reports failure by returning the old break.
pub fn brk(cx: &mut Context, wanted: Addr) -> SysResult {
    let heap = cx.machine.heap();
    // An adopted process may have its heap above the window.
    let limit = if heap.start < STACK_AREA.start { STACK_AREA.start } else { USER_SPACE.end };
    let is_possible = (heap.start..limit).contains(&wanted) && wanted != heap.end;
    if !is_possible || resize(cx, heap.end.page_ceil(), wanted.page_ceil()).is_err() {
        return Ok(heap.end.0);
    }
    cx.machine.set_heap(Span { end: wanted, ..heap });
    Ok(wanted.0)
}

fn resize(cx: &mut Context, old_end: Addr, new_end: Addr) -> SysResult<()> {
    if new_end > old_end {
        let len = new_end - old_end;
        commit(cx, len)?;
        let marks = limits::current_terms(cx).future_lock;
        let mapping = Mapping { marks, ..Mapping::anonymous(Prot::READ_WRITE) };
        limits::admit(cx, (limits::sizes(mapping, len), &[]), |cx| {
            Ok(cx.machine.map(Place::Vacant(old_end), len, mapping)?)
        })?;
    } else {
        let freed = Contents::of(cx.machine, Span { start: new_end, end: old_end });
        map::unmap(cx, &freed);
    }
    Ok(())
}
